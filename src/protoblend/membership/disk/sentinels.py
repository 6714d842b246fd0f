"""Empty files by which a directory proves that it is no copy. Blocking.

A copy of a file has a later birth time, which no program can set. `chown` and `chmod` change only
the ctime. See journal/disk-guard.md.
"""

import ctypes
import os
import secrets
import struct
from pathlib import Path

import msgspec

from protoblend.runtime.files import sync_path

SENTINEL_PREFIX = "mark-"
# The creation of a file sets its birth time, mtime and ctime within this period.
_CREATION_NS = 10**9
_AT_FDCWD, _STATX_BTIME = -100, 0x800
# Of Linux's `struct statx`: stx_mask, and the seconds and nanoseconds of stx_btime.
_STATX = struct.Struct("I76xqI164x")
_libc = ctypes.CDLL(None)


class Sentinel(msgspec.Struct, frozen=True):
    name: str
    inode: int
    # At the file's creation.
    ctime_ns: int


def create_sentinel(directory: Path) -> Sentinel:
    path = directory / f"{SENTINEL_PREFIX}{secrets.token_hex(8)}"
    path.write_bytes(b"")
    status = path.stat()
    sync_path(path)
    return Sentinel(path.name, status.st_ino, status.st_ctime_ns)


def has_sentinel_inode(directory: Path, sentinel: Sentinel | None) -> bool:
    try:
        return sentinel is not None and (directory / sentinel.name).stat().st_ino == sentinel.inode
    except FileNotFoundError:
        return False


def verify_sentinel(directory: Path, sentinel: Sentinel | None) -> bool:
    """Return whether `directory` has the very file that `create_sentinel` made."""
    if sentinel is None or not has_sentinel_inode(directory, sentinel):
        return False
    # A file system may give the number of a deleted inode to its copy.
    status = (path := directory / sentinel.name).stat()
    times_ns = _read_birth_time_ns(path), status.st_mtime_ns
    return status.st_ctime_ns == sentinel.ctime_ns or all(
        0 <= sentinel.ctime_ns - time_ns < _CREATION_NS for time_ns in times_ns
    )


def _read_birth_time_ns(path: Path) -> int:
    """Return 0 if the file system or the C library has none. `os.stat` omits it on Linux."""
    buffer = ctypes.create_string_buffer(_STATX.size)
    if hasattr(_libc, "statx"):
        _libc.statx(_AT_FDCWD, os.fsencode(path), 0, _STATX_BTIME, buffer)
    mask, seconds, nanoseconds = _STATX.unpack(buffer)
    return int(seconds * 10**9 + nanoseconds) if mask & _STATX_BTIME else 0
