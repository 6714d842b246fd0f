"""The lock that keeps two nodes out of one data directory."""

import asyncio
import contextlib
import fcntl
import os
from pathlib import Path
from typing import BinaryIO

from protoblend.config.node import ConfigError

# `protoblend status` holds a shared lock for a moment, and a killed node takes time to exit.
_LOCK_ATTEMPT_COUNT = 40
_LOCK_RETRY_SECONDS = 0.05


class PidFile:
    def __init__(self, path: Path) -> None:
        self._path = path
        self._file: BinaryIO | None = None

    async def acquire(self) -> None:
        """Lock the file and write the pid. Does so again if the file was deleted or replaced."""
        if self._file is not None:
            if os.fstat(self._file.fileno()).st_nlink:
                return
            self._file.close()
            self._file = None
        with contextlib.ExitStack() as stack:
            file = stack.enter_context(self._path.open("a+b", buffering=0))
            for _ in range(_LOCK_ATTEMPT_COUNT):
                with contextlib.suppress(BlockingIOError):
                    fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                    break
                await asyncio.sleep(_LOCK_RETRY_SECONDS)
            else:
                raise ConfigError(f"another node is running in {self._path.parent}")
            stack.pop_all()
        self._file = file
        # A node must start on a full disk too.
        with contextlib.suppress(OSError):
            file.truncate(0)
            file.write(b"%d\n" % os.getpid())
