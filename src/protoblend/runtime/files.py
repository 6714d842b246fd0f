"""Atomic, durable file operations."""

import ctypes
import errno
import fcntl
import os
import struct
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import IO

SECRET_MODE = 0o600
PUBLIC_MODE = 0o644
_TEMPORARY_SUFFIX = ".protoblend-tmp"
_AT_FDCWD, _STATX_BTIME = -100, 0x800
# Of Linux's `struct statx`: stx_mask, and the seconds and nanoseconds of stx_btime.
_STATX = struct.Struct("I76xqI164x")
_libc = ctypes.CDLL(None)


def is_disk_full_error(error: BaseException) -> bool:
    """Return whether `error` reports a lack of blocks or inodes."""
    return isinstance(error, OSError) and error.errno in (errno.ENOSPC, errno.EDQUOT)


def evict_page_cache(descriptor: int) -> None:
    """Make the next reads reach the device, except for dirty pages.

    A cached page hides damage on the device, and outlives a failed fsync that never stored it. A
    range would not do, because Linux keeps the large pages that extend beyond it.
    """
    os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)


def sync_path(path: Path) -> None:
    """Flush a file, or a directory's entries, to disk."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def is_path_present(path: Path) -> bool:
    """Unlike `Path.exists` from Python 3.14 on, this raises `OSError` for an unreadable inode."""
    try:
        path.stat()
    except (FileNotFoundError, NotADirectoryError):
        return False
    return True


def read_birth_time_ns(path: Path) -> int:
    """Return 0 if the file system or the C library has none. `os.stat` omits it on Linux."""
    buffer = ctypes.create_string_buffer(_STATX.size)
    if hasattr(_libc, "statx"):
        _libc.statx(_AT_FDCWD, os.fsencode(path), 0, _STATX_BTIME, buffer)
    mask, seconds, nanoseconds = _STATX.unpack(buffer)
    return int(seconds * 10**9 + nanoseconds) if mask & _STATX_BTIME else 0


def create_directory(path: Path) -> None:
    """Create a private directory and its parents, durably."""
    if not path.is_dir():
        create_directory(path.parent)
        path.mkdir(mode=0o700, exist_ok=True)
        sync_path(path.parent)


def remove_abandoned_files(directory: Path) -> None:
    """Delete the temporary files of killed writers. A live writer holds a lock on its file."""
    with suppress(OSError):
        for path in directory.glob(f".*{_TEMPORARY_SUFFIX}"):
            with suppress(OSError), path.open("rb") as file:
                fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                path.unlink()


def _create_temporary_file(path: Path) -> tuple[int, str]:
    """Return the descriptor and name of a new, locked file beside `path`."""
    while True:
        try:
            descriptor, name = tempfile.mkstemp(_TEMPORARY_SUFFIX, f".{path.name}.", path.parent)
        except OSError as error:
            raise OSError(error.errno, error.strerror, str(path)) from None
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        # Another process may have deleted the file as abandoned before it was locked.
        if os.path.exists(name):
            return descriptor, name
        os.close(descriptor)


def _set_mode(descriptor: int, mode: int, path: Path) -> None:
    try:
        os.fchmod(descriptor, mode)
    except OSError as error:
        reason = f"its file system refuses to set the mode {mode:04o} (fchmod: {error.strerror})"
        raise OSError(error.errno, reason, str(path)) from None


@contextmanager
def open_atomically(
    path: Path, mode: int = SECRET_MODE, *, is_durable: bool = True
) -> Iterator[IO[bytes]]:
    """Yield a file that replaces `path` once it is complete and, if `is_durable`, on disk.

    After a kill, the next write to any file of the same directory deletes the temporary file.
    """
    remove_abandoned_files(path.parent)
    descriptor, temporary_name = _create_temporary_file(path)
    try:
        with open(descriptor, "w+b") as file:
            _set_mode(descriptor, mode, path)
            yield file
            file.flush()
            if is_durable:
                os.fsync(descriptor)
            os.replace(temporary_name, path)
    finally:
        Path(temporary_name).unlink(missing_ok=True)
    if is_durable:
        sync_path(path.parent)


def write_file(path: Path, content: bytes, mode: int = SECRET_MODE) -> None:
    with open_atomically(path, mode) as file:
        file.write(content)
