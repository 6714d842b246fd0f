"""The lock that gives one process the right to write a site's state directory."""

import contextlib
import fcntl
import os
import time
from pathlib import Path

from protoblend.runtime.files import create_directory, remove_abandoned_files
from protoblend.runtime.forks import register_fork_handler
from protoblend.site.errors import StateError

LOCK_FILE_NAME = "lock"
_WAIT_TIMEOUT_SECONDS = 60.0
_POLL_INTERVAL_SECONDS = 0.05


class DirectoryLockedError(StateError):
    """Another process uses the state directory."""


class DirectoryLock:
    """A forked process does not inherit the lock.

    Whoever takes the lock first locks the directory itself. A holder that `is_temporary` keeps that
    second lock, so that others wait for it instead of failing.
    """

    def __init__(self, directory: Path, *, is_temporary: bool) -> None:
        self._directory, self._is_temporary = directory, is_temporary
        # Of the lock file and, while it is locked, of the directory.
        self._descriptors: list[int] = []
        # Of the locked directory. A mount or a rename can put another one at its path.
        self._directory_status: os.stat_result | None = None
        register_fork_handler(self, DirectoryLock._close_descriptors)

    def is_held(self) -> bool:
        """Return whether the directory that is now at the path is the locked one. Thread-safe."""
        with contextlib.suppress(OSError):
            if status := self._directory_status:
                return os.path.samestat(status, self._directory.stat())
        return False

    def acquire(self) -> None:
        """Lock the directory that is now at the path. Raises `OSError`, `DirectoryLockedError`."""
        path = self._directory / LOCK_FILE_NAME
        if not self._descriptors:
            create_directory(self._directory)
        elif self.is_held():
            with contextlib.suppress(FileNotFoundError):
                if os.path.samestat(os.fstat(self._descriptors[0]), path.stat()):
                    return
        descriptor = os.open(path, os.O_RDONLY | os.O_CREAT, 0o600)
        self.release()
        self._descriptors = [descriptor]
        try:
            self._descriptors.append(os.open(self._directory, os.O_RDONLY))
            status = os.fstat(self._descriptors[1])
            _wait_for_lock(self._descriptors[1])
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            self.release()
            raise DirectoryLockedError(
                f"state directory {self._directory} is in use by another site"
            ) from None
        except BaseException:
            self.release()
            raise
        if not self._is_temporary:
            _release_lock(self._descriptors.pop())
        self._directory_status = status
        remove_abandoned_files(self._directory)

    def release(self) -> None:
        self._directory_status = None
        while self._descriptors:
            _release_lock(self._descriptors.pop(0))

    def _close_descriptors(self) -> None:
        self._directory_status = None
        while self._descriptors:
            os.close(self._descriptors.pop())


def _wait_for_lock(descriptor: int) -> None:
    """Returns without the lock after the timeout, or if the file system cannot lock a directory."""
    deadline = time.monotonic() + _WAIT_TIMEOUT_SECONDS
    with contextlib.suppress(OSError):
        while time.monotonic() < deadline:
            with contextlib.suppress(BlockingIOError):
                fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
                return
            time.sleep(_POLL_INTERVAL_SECONDS)


def _release_lock(descriptor: int) -> None:
    # A process that was just forked may not have closed its copy of the descriptor yet.
    with contextlib.suppress(OSError):
        fcntl.flock(descriptor, fcntl.LOCK_UN)
    os.close(descriptor)
