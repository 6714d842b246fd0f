"""Numbers that say how far a log must reach, format version 1. Blocking.

A damaged frame at the end of a log looks like a torn write, which is silently dropped. Only a
number outside the log tells them apart. The file holds two copies in separate blocks, and each copy
has one slot for each number.
"""

import contextlib
import errno
import os
import struct
import zlib
from pathlib import Path

from protoblend.runtime.files import evict_page_cache, write_file

_MAGIC = b"PBHEAD01"
# The magic bytes, the index, and the CRC-32 of the index in decimal.
_SLOT = struct.Struct("<8sQI")
_SECOND_COPY_OFFSET = 4096


def read_head_index(path: Path, slot_index: int = 0) -> int:
    """Return 0 if the file is missing. Raises `ValueError` if no copy of the slot is intact."""
    try:
        file = path.open("rb", buffering=0)
    except FileNotFoundError:
        return 0
    indexes: list[int] = []
    with file:
        for offset in (0, _SECOND_COPY_OFFSET):
            with contextlib.suppress(OSError, struct.error):
                content = os.pread(file.fileno(), _SLOT.size, offset + slot_index * _SLOT.size)
                if content == _encode_slot(index := _SLOT.unpack(content)[1]):
                    indexes.append(index)
    if not indexes:
        raise ValueError(f"{path} is damaged or unreadable")
    return max(indexes)


def is_head_file_intact(path: Path, *indexes: int) -> bool:
    """Return whether the device returns both copies of `indexes`."""
    content = _encode_file(indexes)
    with contextlib.suppress(OSError), path.open("rb") as file:
        # Only a clean page is evicted.
        os.fdatasync(file.fileno())
        evict_page_cache(file.fileno())
        return file.read(len(content)) == content
    return False


def create_head_file(path: Path, *indexes: int) -> None:
    write_file(path, _encode_file(indexes))


def write_head_file(path: Path, *indexes: int, is_durable: bool = True) -> None:
    """Overwrite the file in place, which needs one flush and no free space."""
    try:
        descriptor = os.open(path, os.O_WRONLY)
    except FileNotFoundError:
        return create_head_file(path, *indexes)
    content, offset = _encode_file(indexes), 0
    try:
        while offset < len(content):
            offset += os.pwrite(descriptor, content[offset:], offset)
    except OSError as error:
        # A write to part of a block first reads it.
        if error.errno != errno.EIO:
            raise
        create_head_file(path, *indexes)
    else:
        if is_durable:
            os.fdatasync(descriptor)
    finally:
        os.close(descriptor)


def _encode_file(indexes: tuple[int, ...]) -> bytes:
    slots = b"".join(map(_encode_slot, indexes))
    return slots.ljust(_SECOND_COPY_OFFSET, b"\0") + slots


def _encode_slot(index: int) -> bytes:
    return _SLOT.pack(_MAGIC, index, zlib.crc32(b"%d" % index))
