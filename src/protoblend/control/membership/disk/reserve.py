"""Holds disk space for the commit log, in case another program fills the disk. Blocking.

Every blend needs a read of the log, and etcd exits if a write fails. A failure here only leaves
less in reserve, so it is ignored. See journal/bugs/bug-full-disks-stop-blends.md.
"""

import contextlib
import ctypes
import os
import shutil
from pathlib import Path

from protoblend.runtime.files import is_disk_full_error, sync_path, write_file

_RESERVE_FILE, _INODE_DIRECTORY = "reserve", "reserve-inodes"
_RESERVED_INODE_COUNT = 64
# XFS reserves blocks for each new file, even an empty one.
_MEMBER_START_SIZE_BYTES = 1 << 20
_NEXT_WAL_PATTERN = "etcd/member/wal/*.tmp"
# etcd allocates its write-ahead log in advance, but its database is a sparse file. SQLite allocates
# nothing, and its write-ahead log grows while its database cannot. That database must not be opened
# here, because closing any descriptor of a file releases the process's locks on it.
_DATABASE_FILES = "etcd/member/snap/db", "commit-log.sqlite-wal"
_FALLOC_FL_KEEP_SIZE = 1
_STAT_BLOCK_SIZE_BYTES = 512
_AT_FDCWD, _RENAME_EXCHANGE = -100, 2


def write_reserved_file(path: Path, content: bytes) -> None:
    """Like `write_file`, but keep a spare file, with which a full disk needs no new block."""
    spare_path = path.with_suffix(".spare")
    try:
        write_file(path, content)
    except OSError as error:
        is_full = is_disk_full_error(error)
        if not (is_full and spare_path.exists() and _exchange_file(spare_path, path, content)):
            raise
    with contextlib.suppress(OSError):
        if not spare_path.exists():
            write_file(spare_path, content)


def _exchange_file(spare_path: Path, path: Path, content: bytes) -> bool:
    """Return False if the C library or the file system cannot exchange two files atomically."""
    # After a power failure, an earlier exchange must not give `path` the file being overwritten.
    sync_path(path.parent)
    with spare_path.open("r+b") as file:
        file.write(content)
        file.truncate()
        os.fsync(file.fileno())
    rename = getattr(ctypes.CDLL(None), "renameat2", None)
    if not rename or rename(_AT_FDCWD, bytes(spare_path), _AT_FDCWD, bytes(path), _RENAME_EXCHANGE):
        return False
    sync_path(path.parent)
    return True


class DiskReserve:
    def __init__(self, data_directory: Path, min_free_bytes: int) -> None:
        self._directory = data_directory
        self._min_free_bytes = min_free_bytes
        # By default, half of the file holds one segment of etcd's write-ahead log.
        self._file_size_bytes = min_free_bytes // 4
        self._database_margin_bytes = min_free_bytes // 16

    def allocate_space(self) -> None:
        """Call this periodically. It never leaves fewer than `min_free_bytes` free."""
        for name in _DATABASE_FILES:
            with contextlib.suppress(OSError):
                self._allocate_database_blocks(self._directory / name)
        for allocate in (self._resize_reserve_file, self._allocate_inodes):
            with contextlib.suppress(OSError):
                allocate()

    def release_space(self) -> None:
        """Call this before SQLite's log starts, which creates files, and after a failed write.

        An earlier release would give the space to the program that is filling the disk.
        """
        self._release_blocks(self._file_size_bytes // 2)

    def release_for_member(self) -> None:
        """Call this repeatedly while etcd starts, which needs a few free blocks and inodes.

        Another program may take them at any time, so each call releases little.
        """
        with contextlib.suppress(OSError):
            is_whole = (self._directory / _RESERVE_FILE).stat().st_size == self._file_size_bytes
            next_wal_paths = self._directory.glob(_NEXT_WAL_PATTERN)
            if is_whole and not any(path.stat().st_blocks for path in next_wal_paths):
                self.release_space()
        self._release_blocks(_MEMBER_START_SIZE_BYTES)
        with contextlib.suppress(OSError):
            if not self._has_free_inodes(1):
                for path in [*(self._directory / _INODE_DIRECTORY).iterdir()][:1]:
                    path.unlink()

    def _release_blocks(self, free_bytes: int) -> None:
        """Shorten the reserve file until `free_bytes` are free."""
        with contextlib.suppress(OSError):
            if (missing_bytes := free_bytes - self._get_free_bytes()) > 0:
                path = self._directory / _RESERVE_FILE
                os.truncate(path, max(path.stat().st_size - missing_bytes, 0))

    def _allocate_inodes(self) -> None:
        if self._should_allocate(1) and self._has_free_inodes(2 * _RESERVED_INODE_COUNT):
            (directory := self._directory / _INODE_DIRECTORY).mkdir(0o700, exist_ok=True)
            for name in set(map(str, range(_RESERVED_INODE_COUNT))) - set(os.listdir(directory)):
                (directory / name).touch(0o600)

    def _has_free_inodes(self, inode_count: int) -> bool:
        status = os.statvfs(self._directory)
        # A file system without a limit reports 0 for both.
        return not status.f_files or status.f_favail >= inode_count

    def _allocate_database_blocks(self, path: Path) -> None:
        """Fill the file's holes, and add blocks beyond its end. Its size and content stay."""
        status = path.stat()
        size_bytes = status.st_size + self._database_margin_bytes
        if self._should_allocate(size_bytes - status.st_blocks * _STAT_BLOCK_SIZE_BYTES):
            with path.open("r+b", buffering=0) as file:
                # `os.posix_fallocate` would change the size, or race with etcd by writing zeros.
                offset, length = ctypes.c_int64(0), ctypes.c_int64(size_bytes)
                ctypes.CDLL(None).fallocate(file.fileno(), _FALLOC_FL_KEEP_SIZE, offset, length)

    def _resize_reserve_file(self) -> None:
        path = self._directory / _RESERVE_FILE
        size_bytes = path.stat().st_size if path.exists() else 0
        if size_bytes > self._file_size_bytes:
            os.truncate(path, self._file_size_bytes)
        elif self._should_allocate(self._file_size_bytes - size_bytes):
            path.touch(0o600)
            with path.open("r+b", buffering=0) as file:
                os.posix_fallocate(file.fileno(), 0, self._file_size_bytes)

    def _should_allocate(self, missing_bytes: int) -> bool:
        return 0 < missing_bytes <= self._get_free_bytes() - self._min_free_bytes

    def _get_free_bytes(self) -> int:
        return shutil.disk_usage(self._directory).free
