"""A fingerprint of the end of etcd's write-ahead log.

etcd takes a truncated or zeroed WAL for a torn write, repairs it silently, and then votes without
the entries that it had acknowledged. The fingerprint lets the guard notice first.
"""

import os
import zlib
from pathlib import Path

import msgspec

# A frame is a little-endian u64 (low 56 bits: record size; next 3 bits: padding), then the record.
_FRAME_HEADER_SIZE_BYTES = 8
_FINGERPRINT_SIZE_BYTES = 512


class WalPosition(msgspec.Struct, frozen=True):
    """The start of a frame, and the CRC-32 of the bytes just before it."""

    file_name: str
    offset: int
    checksum: int


def find_wal_position(directory: Path, previous: WalPosition | None) -> WalPosition:
    """Return the start of the last frame, after making everything before it durable."""
    path = max(directory.glob("*.wal"), default=directory / "missing.wal")
    offset = previous.offset if previous and previous.file_name == path.name else 0
    with path.open("rb") as file:
        next_offset = file.seek(offset)
        while header := int.from_bytes(file.read(_FRAME_HEADER_SIZE_BYTES), "little"):
            offset = next_offset
            next_offset += _FRAME_HEADER_SIZE_BYTES + header % 2**56 + (header >> 56 & 7)
            file.seek(min(next_offset, 2**40))
        os.fdatasync(file.fileno())
    return WalPosition(path.name, offset, _compute_checksum(path, offset))


def verify_wal_position(directory: Path, position: WalPosition | None) -> bool:
    try:
        return position is not None and position.checksum == _compute_checksum(
            directory / position.file_name, position.offset
        )
    except FileNotFoundError:
        return False


def _compute_checksum(path: Path, offset: int) -> int:
    size_bytes = min(offset, _FINGERPRINT_SIZE_BYTES)
    with path.open("rb") as file:
        return zlib.crc32(os.pread(file.fileno(), size_bytes, offset - size_bytes))
