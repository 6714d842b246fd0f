"""Reads etcd's write-ahead log: a checksum of its newest file, and its requests. Blocking.

etcd takes a truncated or zeroed WAL for a torn write, repairs it silently, and then votes without
the entries that it had acknowledged. The guard replaces such a member before it can split etcd into
two histories. From feature level 5 on, no commit depends on that, because the record decides.
"""

import collections
import functools
import io
import itertools
import os
import re
import zlib
from collections.abc import Iterator
from pathlib import Path
from typing import BinaryIO

import msgspec

# With one file, etcd could delete the file that the guard's last checksum covers.
RETAINED_FILE_COUNT = 2
_READ_SIZE_BYTES = 1 << 20
# A frame is a little-endian u64 (low 56 bits: record size; next 3 bits: padding), then the record.
FRAME_HEADER_SIZE_BYTES = 8
# The patterns match Protocol Buffers messages. No checksum covers a record's type, so it is unused.
VARINT = rb"([\x80-\xff]{0,9}[\x00-\x7f])"
_RECORD = re.compile(rb"\x08.\x10%b(?:\x1a%b)?" % (VARINT, VARINT), re.DOTALL)
# The type, term, Raft index and size of the request. Types 1 and 2 change the membership.
_ENTRY = re.compile(rb"\x08([\x00-\x02])\x10%b\x18%b(?:\x22%b)?" % (VARINT, VARINT, VARINT))
# The Raft index and term.
_SNAPSHOT = re.compile(rb"\x08%b\x10%b(?:\x1a|\Z)" % (VARINT, VARINT))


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
        last = collections.deque(_iterate_frames(file, start.offset), maxlen=1)
    return last[0][1] if last else range(start.offset, start.offset)


def extend_wal_position(directory: Path, start: WalPosition, offset: int) -> WalPosition:
    """Return the position at `offset`, after making everything before it durable."""
    with (directory / start.file_name).open("rb") as file:
        os.fdatasync(file.fileno())
        file.seek(start.offset)
        checksum = _compute_checksum(file, offset - start.offset, start.checksum)
    return WalPosition(start.file_name, offset, checksum)


def advance_wal_position(directory: Path, previous: WalPosition) -> WalPosition:
    """Return the start of the last frame, after making everything before it durable."""
    start = find_wal_start(directory, previous)
    return extend_wal_position(directory, start, find_last_frame(directory, start).start)


def verify_wal_position(directory: Path, position: WalPosition | None) -> bool:
    if position is None or not (path := directory / position.file_name).exists():
        return False
    with path.open("rb") as file:
        return _compute_checksum(file, position.offset, 0) == position.checksum


def _compute_checksum(file: BinaryIO, size_bytes: int, checksum: int) -> int:
    """Continue the CRC-32 `checksum` over the next `size_bytes`, or until the end of `file`."""
    while size_bytes > 0 and (content := file.read(min(size_bytes, _READ_SIZE_BYTES))):
        checksum, size_bytes = zlib.crc32(content, checksum), size_bytes - len(content)
    return checksum


def iterate_requests_backward(wal_directory: Path) -> Iterator[bytes]:
    """Yield the requests of consecutive Raft indexes, without those that a leader has replaced."""
    next_index, snapshot_terms = None, {}
    records = _iterate_records_backward(wal_directory)
    for (checksum, data), (previous_checksum, _) in itertools.pairwise(records):
        if compute_crc32c(data, previous_checksum) != checksum:
            # The last record may be torn.
            if next_index is not None:
                return
        elif snapshot := _SNAPSHOT.match(data):
            snapshot_terms[decode_varint(snapshot[1])] = snapshot[2]
        # A Raft state of term 1 or 2 looks like a membership change without a request.
        elif (entry := _ENTRY.match(data)) and (entry[1] == b"\0" or entry[4]):
            index = decode_varint(entry[3])
            if next_index is None or index < next_index:
                # A leader's snapshot replaces the whole log, unless that has its last entry.
                is_replaced = snapshot_terms.get(index, entry[2]) != entry[2]
                if is_replaced or next_index not in (None, index + 1):
                    return
                next_index = index
                yield data[entry.end() :] if entry[1] == b"\0" else b""


def _iterate_records_backward(wal_directory: Path) -> Iterator[tuple[int, bytes]]:
    """Yield each record's data, after the CRC-32C of all data up to it."""
    for path in sorted(wal_directory.glob("*.wal"), reverse=True):
        content, records = path.read_bytes(), []
        for record_offsets, _ in _iterate_frames(io.BytesIO(content), 0):
            start, stop = record_offsets.start, record_offsets.stop
            if not (record := _RECORD.match(content, start, stop)):
                break
            records.append((decode_varint(record[1]) % 2**32, content[record.end() : stop]))
        yield from reversed(records)


def _iterate_frames(file: BinaryIO, offset: int) -> Iterator[tuple[range, range]]:
    """Yield the offsets of each record and of its frame. The last one may be incomplete."""
    file.seek(offset)
    while header := int.from_bytes(file.read(FRAME_HEADER_SIZE_BYTES), "little"):
        record = range(start := offset + FRAME_HEADER_SIZE_BYTES, start + header % 2**56)
        yield record, range(offset, offset := record.stop + (header >> 56 & 7))
        file.seek(min(offset, 2**40))


def decode_varint(content: bytes) -> int:
    return sum((byte & 0x7F) << 7 * index for index, byte in enumerate(content))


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
