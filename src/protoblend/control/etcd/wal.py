"""Keeps a checksum of the newest file of etcd's write-ahead log. Blocking.

etcd takes a truncated or zeroed WAL for a torn write, repairs it silently, and then votes without
the entries that it had acknowledged. The guard replaces such a member before it can split etcd into
two histories. From feature level 5 on, no commit depends on that, because the record decides.
"""

import functools
import os
import zlib
from pathlib import Path

import msgspec

# A frame is a little-endian u64 (low 56 bits: record size; next 3 bits: padding), then the record.
FRAME_HEADER_SIZE_BYTES = 8


class WalPosition(msgspec.Struct, frozen=True, order=True):
    """The start of a frame, and the CRC-32 of the file up to there."""

    file_name: str
    offset: int = 0
    checksum: int = 0


def find_wal_start(directory: Path, previous: WalPosition | None = None) -> WalPosition:
    """Return `previous` if it is in the newest file, and otherwise the start of that file."""
    name = max(directory.glob("*.wal"), default=Path("missing.wal")).name
    return previous if previous and previous.file_name == name else WalPosition(name)


def find_last_frame(directory: Path, start: WalPosition) -> range:
    """Return the offsets of the last frame from `start` on. It may be incomplete."""
    with (directory / start.file_name).open("rb") as file:
        offset = next_offset = file.seek(start.offset)
        while header := int.from_bytes(file.read(FRAME_HEADER_SIZE_BYTES), "little"):
            offset = next_offset
            next_offset += FRAME_HEADER_SIZE_BYTES + header % 2**56 + (header >> 56 & 7)
            file.seek(min(next_offset, 2**40))
    return range(offset, next_offset)


def extend_wal_position(directory: Path, start: WalPosition, offset: int) -> WalPosition:
    """Return the position at `offset`, after making everything before it durable."""
    with (directory / start.file_name).open("rb") as file:
        os.fdatasync(file.fileno())
        file.seek(start.offset)
        checksum = zlib.crc32(file.read(offset - start.offset), start.checksum)
    return WalPosition(start.file_name, offset, checksum)


def advance_wal_position(directory: Path, previous: WalPosition) -> WalPosition:
    """Return the start of the last frame, after making everything before it durable."""
    start = find_wal_start(directory, previous)
    return extend_wal_position(directory, start, find_last_frame(directory, start).start)


def verify_wal_position(directory: Path, position: WalPosition | None) -> bool:
    if position is None or not (path := directory / position.file_name).exists():
        return False
    with path.open("rb") as file:
        return zlib.crc32(file.read(position.offset)) == position.checksum


def compute_crc32c(data: bytes, checksum: int) -> int:
    """Continue `checksum`, as etcd does from record to record."""
    value, table = checksum ^ 0xFFFFFFFF, _create_crc32c_table()
    for byte in data:
        value = value >> 8 ^ table[value & 0xFF ^ byte]
    return value ^ 0xFFFFFFFF


@functools.cache
def _create_crc32c_table() -> list[int]:
    table = list(range(256))
    for _ in range(8):
        table = [value >> 1 ^ (0x82F63B78 if value & 1 else 0) for value in table]
    return table
