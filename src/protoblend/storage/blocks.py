"""Appends whole blocks past the page cache, and reads around unreadable ones. Blocking."""

import errno
import fcntl
import mmap
import os

import numpy as np

DISK_BLOCK_SIZE_BYTES = 4096
# A file without a readable block among its first ones is taken to be on a failing device.
_PROBED_BLOCK_COUNT = 64
# A direct write takes a third of the CPU time for each byte, but waits for the device once more.
_MIN_DIRECT_SIZE_BYTES = 256 << 10


def append_parts(descriptor: int, parts: list[bytes], file_size_bytes: int) -> None:
    """Append `parts` to a file that is open with `O_APPEND`. The caller must still fsync it."""
    size_bytes = sum(map(len, parts))
    if size_bytes < _MIN_DIRECT_SIZE_BYTES:
        _write_all(descriptor, memoryview(b"".join(parts)))
        return
    # Direct I/O needs whole pages, both in the file and in memory.
    array = np.empty(size_bytes + mmap.PAGESIZE, np.uint8)
    content, offset = array.data[(file_size_bytes - array.ctypes.data) % mmap.PAGESIZE :], 0
    for part in parts:
        content[offset : offset + len(part)] = part
        offset += len(part)
    start = -file_size_bytes % mmap.PAGESIZE
    stop = size_bytes - (file_size_bytes + size_bytes) % mmap.PAGESIZE
    _write_all(descriptor, content[:start])
    flags = fcntl.fcntl(descriptor, fcntl.F_GETFL)
    try:
        fcntl.fcntl(descriptor, fcntl.F_SETFL, flags | os.O_DIRECT)
        start += os.write(descriptor, content[start:stop])
    except OSError as error:
        # The file system has no direct I/O, or needs a larger alignment.
        if error.errno != errno.EINVAL:
            raise
    finally:
        fcntl.fcntl(descriptor, fcntl.F_SETFL, flags)
    _write_all(descriptor, content[start:size_bytes])


def _write_all(descriptor: int, content: memoryview) -> None:
    while content:
        content = content[os.write(descriptor, content) :]


def read_range(descriptor: int, size_bytes: int, offset: int, is_strict: bool = False) -> bytes:
    """Like `os.pread`, but with zeros for each unreadable block, which makes it local damage.

    Raises `OSError` instead if `is_strict`, or if the whole file is unreadable.
    """
    # Linux ends a read early at an unreadable block.
    content = _try_read(descriptor, size_bytes, offset) or b""
    if len(content) == size_bytes:
        return content
    parts, start = [content], offset + len(content)
    stop = min(offset + size_bytes, os.fstat(descriptor).st_size)
    while start < stop:
        length = min(DISK_BLOCK_SIZE_BYTES - start % DISK_BLOCK_SIZE_BYTES, stop - start)
        part = _try_read(descriptor, length, start)
        if part is None and (is_strict or not _has_readable_block(descriptor)):
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        parts.append((part or b"").ljust(length, b"\0"))
        start += length
    return b"".join(parts)


def _has_readable_block(descriptor: int) -> bool:
    offsets = (index * DISK_BLOCK_SIZE_BYTES for index in range(_PROBED_BLOCK_COUNT))
    return any(_try_read(descriptor, 1, offset) for offset in offsets)


def _try_read(descriptor: int, size_bytes: int, offset: int) -> bytes | None:
    """Return None after EIO."""
    try:
        return os.pread(descriptor, size_bytes, offset)
    except OSError as error:
        if error.errno != errno.EIO:
            raise
    return None
