"""A checksum of etcd's current write-ahead log file.

etcd takes a truncated or zeroed WAL for a torn write, repairs it silently, and then votes without
the entries that it had acknowledged. The checksum lets the guard notice first. etcd itself
refuses to start if an earlier file is damaged.
"""

import os
import zlib
from pathlib import Path

import msgspec

# A frame is a little-endian u64 (low 56 bits: record size; next 3 bits: padding), then the record.
_FRAME_HEADER_SIZE_BYTES = 8


class WalPosition(msgspec.Struct, frozen=True):
    """The start of a frame, and the CRC-32 of the file up to there."""

    file_name: str
    offset: int
    checksum: int


def find_wal_position(directory: Path, previous: WalPosition | None) -> WalPosition:
    """Return the start of the last frame, after making everything before it durable."""
    path = max(directory.glob("*.wal"), default=directory / "missing.wal")
    start = previous if previous and previous.file_name == path.name else WalPosition("", 0, 0)
    offset = start.offset
    with path.open("rb") as file:
        next_offset = file.seek(offset)
        while header := int.from_bytes(file.read(_FRAME_HEADER_SIZE_BYTES), "little"):
            offset = next_offset
            next_offset += _FRAME_HEADER_SIZE_BYTES + header % 2**56 + (header >> 56 & 7)
            file.seek(min(next_offset, 2**40))
        os.fdatasync(file.fileno())
    return WalPosition(path.name, offset, _extend_checksum(path, start, offset))


def verify_wal_position(directory: Path, position: WalPosition | None) -> bool:
    if position is None or not (path := directory / position.file_name).exists():
        return False
    return _extend_checksum(path, WalPosition("", 0, 0), position.offset) == position.checksum


def _extend_checksum(path: Path, start: WalPosition, end_offset: int) -> int:
    with path.open("rb") as file:
        file.seek(start.offset)
        return zlib.crc32(file.read(end_offset - start.offset), start.checksum)
