"""Reads around the blocks of a file that its device cannot read. Blocking."""

import errno
import os

DISK_BLOCK_SIZE_BYTES = 4096
# A file without a readable block among its first ones is taken to be on a failing device.
_PROBED_BLOCK_COUNT = 64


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
