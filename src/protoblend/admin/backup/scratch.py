"""The temporary directory of a restore, which holds secrets and must not outlast its process."""

import contextlib
import fcntl
import shutil
import tempfile
from collections.abc import Iterator
from pathlib import Path

from protoblend.admin.locks import lock_directory

_PREFIX = ".restore-"


@contextlib.contextmanager
def open_scratch_directory(parent: Path) -> Iterator[Path]:
    """Yield a private directory in `parent`, after deleting those of killed processes."""
    parent.mkdir(parents=True, exist_ok=True)
    with contextlib.ExitStack() as stack:
        # While `parent` is locked, every live process holds the lock of its directory.
        with lock_directory(parent, fcntl.LOCK_EX):
            for path in parent.glob(f"{_PREFIX}*"):
                with (
                    contextlib.suppress(OSError),
                    lock_directory(path, fcntl.LOCK_EX | fcntl.LOCK_NB),
                ):
                    shutil.rmtree(path)
            directory = Path(tempfile.mkdtemp(prefix=_PREFIX, dir=parent))
            stack.enter_context(lock_directory(directory, fcntl.LOCK_EX))
        stack.callback(shutil.rmtree, directory)
        yield directory
