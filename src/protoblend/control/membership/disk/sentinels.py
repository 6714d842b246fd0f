"""Empty files by which a directory proves that it is no copy. Blocking.

A copy of a file has a later birth time, which no program can set. `chown` and `chmod` change only
the ctime. See journal/disk-guard.md.
"""

import secrets
from pathlib import Path

import msgspec

from protoblend.runtime.files import is_disk_full_error, read_birth_time_ns, sync_path

SENTINEL_PREFIX = "mark-"
# The creation of a file sets its birth time, mtime and ctime within this period.
_CREATION_NS = 10**9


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


def renew_sentinel(directory: Path, previous: Sentinel | None) -> Sentinel:
    """Return a new sentinel, or a valid `previous` if the disk has no space for another file."""
    try:
        return create_sentinel(directory)
    except OSError as error:
        if previous and is_disk_full_error(error) and verify_sentinel(directory, previous):
            return previous
        raise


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
    times_ns = read_birth_time_ns(path), status.st_mtime_ns
    return status.st_ctime_ns == sentinel.ctime_ns or all(
        0 <= sentinel.ctime_ns - time_ns < _CREATION_NS for time_ns in times_ns
    )
