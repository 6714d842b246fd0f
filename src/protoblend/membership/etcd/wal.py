"""Reads etcd's write-ahead log, and keeps a checksum of its current file.

etcd takes a truncated or zeroed WAL for a torn write, repairs it silently, and then votes without
the entries that it had acknowledged. The checksum lets the guard notice first. etcd itself
refuses to start if an earlier file is damaged.
"""

import contextlib
import functools
import itertools
import operator
import os
import zlib
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import BinaryIO, NamedTuple

import msgspec

from protoblend.commit_log.etcd_log import RaftPosition
from protoblend.membership.etcd.protobuf import Message, encode_message, parse_message
from protoblend.runtime.files import create_directory, open_atomically

# A frame is a little-endian u64 (low 56 bits: record size; next 3 bits: padding), then the record.
_FRAME_HEADER_SIZE_BYTES = 8
_FILE_SIZE_BYTES = 64_000_000
# Far above etcd's limit for a request.
_MAX_RECORD_SIZE_BYTES = 64 << 20
_METADATA_RECORD, _ENTRY_RECORD, _STATE_RECORD, _CRC_RECORD, _SNAPSHOT_RECORD = 1, 2, 3, 4, 5
# Field numbers in etcd's `Record`, `Metadata` and `Snapshot`, and Raft's `Entry` and `HardState`.
_RECORD_TYPE, _RECORD_CRC, _RECORD_DATA = 1, 2, 3
_METADATA_MEMBER_ID, _METADATA_CLUSTER_ID = 1, 2
_SNAPSHOT_INDEX, _SNAPSHOT_TERM = 1, 2
_ENTRY_TYPE, _ENTRY_TERM, _ENTRY_INDEX, _ENTRY_DATA = 1, 2, 3, 4
_STATE_TERM, _COMMIT_INDEX = 1, 3
_POSITION_FIELDS = {
    _ENTRY_RECORD: (_ENTRY_TERM, _ENTRY_INDEX),
    _SNAPSHOT_RECORD: (_SNAPSHOT_TERM, _SNAPSHOT_INDEX),
}
_LOCATIONS_PER_FILE = 2**32

_get_raft_index = operator.attrgetter("raft_index")


class WalPosition(msgspec.Struct, frozen=True):
    """The start of a frame, and the CRC-32 of the file up to there."""

    file_name: str
    offset: int
    checksum: int


class WalEnd(NamedTuple):
    # Of the last entry or snapshot record: its file's sequence number times 2**32, plus its offset.
    location: int = 0
    position: RaftPosition = RaftPosition(0, 0)


class _ChainedRecord(NamedTuple):
    """A record's checksum continues that of the record before it."""

    previous: Message
    current: Message

    def is_intact(self) -> bool:
        data = self.current.strings.get(_RECORD_DATA, b"")
        checksum = _compute_crc32c(data, self.previous.integers.get(_RECORD_CRC, 0))
        return checksum == self.current.integers.get(_RECORD_CRC)


def find_wal_position(directory: Path, previous: WalPosition | None) -> WalPosition:
    """Return the start of the last frame, after making everything before it durable.

    If that frame is a complete `HardState`, which holds the member's vote, return its end.
    """
    path = _find_newest_file(directory)
    start = previous if previous and previous.file_name == path.name else WalPosition("", 0, 0)
    offset = start.offset
    with path.open("rb") as file:
        if frame := max(_iterate_frames(file, offset), default=None):
            offset, size_bytes = frame
            if _is_complete_state(file, frame):
                offset += _FRAME_HEADER_SIZE_BYTES + size_bytes + _get_padding_size(size_bytes)
        os.fdatasync(file.fileno())
    return WalPosition(path.name, offset, _extend_checksum(path, start, offset))


def verify_wal_position(directory: Path, position: WalPosition | None) -> bool:
    if position is None or not (path := directory / position.file_name).exists():
        return False
    return _extend_checksum(path, WalPosition("", 0, 0), position.offset) == position.checksum


def find_intact_end(directory: Path, verified: WalPosition) -> WalEnd:
    """Return the end that remains once etcd has cut off a damaged end of the log."""
    path = _find_newest_file(directory)
    with path.open("rb") as file:
        frames = _list_intact_frames(path, file, verified)
        start = WalEnd(_get_file_location(path), RaftPosition(0, _parse_first_index(path) - 1))
        with contextlib.suppress(ValueError):
            return _advance_end(start, path, file, frames[1:])
    return WalEnd()


def has_torn_end(directory: Path, verified: WalPosition) -> bool:
    """Return whether a frame after `verified` is damaged or incomplete."""
    path = _find_newest_file(directory)
    with path.open("rb") as file:
        frame_count = sum(1 for _ in _iterate_frames(file, 0))
        return len(_list_intact_frames(path, file, verified)) < frame_count


def find_written_end(directory: Path, end: WalEnd) -> WalEnd:
    """Advance `end` over the records that a running member has written completely."""
    # Only the newest file can be without an entry.
    for path in sorted(directory.glob("*.wal"))[-2:]:
        if (offset := end.location - _get_file_location(path)) < _LOCATIONS_PER_FILE:
            with path.open("rb") as file:
                frames = list(_iterate_frames(file, max(offset, 0)))
            # A buffer could hold a frame as it was before etcd finished it.
            with path.open("rb", buffering=0) as file:
                is_complete = len(frames) < 2 or _is_last_frame_complete(file, frames)
                end = _advance_end(end, path, file, frames[1 : None if is_complete else -1])
    return end


def find_outdated_last_index(directory: Path) -> int:
    """Return the Raft index of the last entry if the member knows a later term, or else 0."""
    term = 0
    with contextlib.suppress(OSError, ValueError), _find_newest_file(directory).open("rb") as file:
        for frame in reversed(list(_iterate_frames(file, 0))):
            record_type, message = _parse_content(_read_record(file, *frame))
            if record_type == _STATE_RECORD:
                term = max(term, message.integers.get(_STATE_TERM, 0))
            elif fields := _POSITION_FIELDS.get(record_type):
                last = RaftPosition(*(message.integers.get(field, 0) for field in fields))
                return last.raft_index if last.term < term else 0
    return 0


def find_committed_position(directory: Path, max_index: int) -> RaftPosition:
    """Return the last committed entry up to `max_index` in the file of that index, or (0, 0)."""
    with contextlib.suppress(OSError, ValueError):
        path = max(
            item for item in directory.glob("*.wal") if _parse_first_index(item) <= max_index
        )
        entries, commit_index = _read_file_entries([path], 0)
        index = min(commit_index, max_index)
        if (record := entries.get(index)) and record.is_intact():
            entry = _parse_content(record.current)[1]
            return RaftPosition(entry.integers.get(_ENTRY_TERM, 0), index)
    return RaftPosition(0, 0)


def sync_wal(directory: Path, location: int) -> None:
    """etcd has fsynced the files before that of `location`."""
    pattern = f"{location // _LOCATIONS_PER_FILE:016x}-*.wal"
    with max(directory.glob(pattern), default=directory / pattern).open("rb", buffering=0) as file:
        os.fdatasync(file.fileno())


def _find_newest_file(directory: Path) -> Path:
    return max(directory.glob("*.wal"), default=directory / "missing.wal")


def _list_intact_frames(path: Path, file: BinaryIO, verified: WalPosition) -> list[tuple[int, int]]:
    """Return the frames before the first damaged one."""
    verified_offset = verified.offset if verified.file_name == path.name else 0
    frames = list(_iterate_frames(file, 0))
    # The first record only holds the CRC of the files before it.
    count = max(sum(offset < verified_offset for offset, _ in frames), 1)
    records = (_read_record(file, *frame) for frame in frames[count - 1 :])
    with contextlib.suppress(ValueError):
        for previous, record in itertools.pairwise(records):
            if not _ChainedRecord(previous, record).is_intact():
                break
            count += 1
    return frames[:count]


def _has_last_byte(file: BinaryIO, offset: int, size_bytes: int) -> bool:
    """etcd writes in order into a zeroed file, so a nonzero last byte spares the slow checksum."""
    file.seek(offset + _FRAME_HEADER_SIZE_BYTES + min(size_bytes, _MAX_RECORD_SIZE_BYTES) - 1)
    return any(file.read(1))


def _is_complete_state(file: BinaryIO, frame: tuple[int, int]) -> bool:
    with contextlib.suppress(ValueError):
        record_type = _read_record(file, *frame).integers.get(_RECORD_TYPE)
        return record_type == _STATE_RECORD and _has_last_byte(file, *frame)
    return False


def _get_padding_size(record_size_bytes: int) -> int:
    return -record_size_bytes % _FRAME_HEADER_SIZE_BYTES


def _is_last_frame_complete(file: BinaryIO, frames: list[tuple[int, int]]) -> bool:
    if _has_last_byte(file, *frames[-1]):
        return True
    try:
        return _ChainedRecord(*(_read_record(file, *frame) for frame in frames[-2:])).is_intact()
    except ValueError:
        return False


def _advance_end(end: WalEnd, path: Path, file: BinaryIO, frames: list[tuple[int, int]]) -> WalEnd:
    """Return the end after `frames`. A member's own snapshot is older than its last entry."""
    location, position = end.location, RaftPosition(0, 0)
    for offset, size_bytes in reversed(frames):
        record_type, message = _parse_content(_read_record(file, offset, size_bytes))
        if fields := _POSITION_FIELDS.get(record_type):
            location = max(location, _get_file_location(path) + offset)
            values = (message.integers.get(field, 0) for field in fields)
            position = max(position, RaftPosition(*values), key=_get_raft_index)
            if record_type == _ENTRY_RECORD:
                return WalEnd(location, position)
    return WalEnd(location, max(position, end.position, key=_get_raft_index))


def create_empty_wal(directory: Path, member_id: int, cluster_id: int) -> None:
    """Write the log that a new member creates once it has learned these identifiers."""
    metadata = encode_message({_METADATA_MEMBER_ID: member_id, _METADATA_CLUSTER_ID: cluster_id})
    snapshot = encode_message({_SNAPSHOT_INDEX: 0, _SNAPSHOT_TERM: 0})
    records = {_CRC_RECORD: b"", _METADATA_RECORD: metadata, _SNAPSHOT_RECORD: snapshot}
    create_directory(directory)
    with open_atomically(directory / f"{0:016x}-{0:016x}.wal") as file:
        os.posix_fallocate(file.fileno(), 0, _FILE_SIZE_BYTES)
        checksum = 0
        for record_type, data in records.items():
            checksum = _compute_crc32c(data, checksum)
            record = encode_message(
                {_RECORD_TYPE: record_type, _RECORD_CRC: checksum, _RECORD_DATA: data}
            )
            padding = _get_padding_size(len(record))
            header = len(record) | (padding and 0x80 | padding) << 56
            file.write(
                header.to_bytes(_FRAME_HEADER_SIZE_BYTES, "little") + record + bytes(padding)
            )


def read_committed_requests(directory: Path, after_index: int) -> Iterator[bytes]:
    """Yield the requests above Raft index `after_index` whose commit the member has recorded.

    Raises `ValueError` at a missing or damaged entry.
    """
    entries, commit_index = _read_entries(directory, after_index)
    return _iterate_requests(entries, range(after_index + 1, commit_index + 1))


def read_later_requests(directory: Path, after_index: int, location: int) -> Iterator[bytes]:
    """Yield the requests after those of `read_committed_requests`. They may be uncommitted.

    Raises `ValueError` at the end, or at once unless the log is intact up to `location`, because
    a damaged entry may have replaced an earlier one.
    """
    if find_intact_end(directory, WalPosition("", 0, 0)).location < location:
        raise ValueError("etcd's write-ahead log is damaged before its last confirmed entry")
    entries, commit_index = _read_entries(directory, after_index)
    return _iterate_requests(entries, itertools.count(max(after_index, commit_index) + 1))


def read_applied_requests(directory: Path, applied_index: int) -> Iterator[bytes]:
    """Yield the requests up to Raft index `applied_index`, newest first.

    Raises `ValueError` at a missing or damaged entry.
    """
    return _iterate_requests(_read_entries(directory, 0)[0], range(applied_index, 0, -1))


def _read_entries(directory: Path, after_index: int) -> tuple[dict[int, _ChainedRecord], int]:
    """Return the entries above Raft index `after_index`, and the recorded commit index."""
    paths = sorted(directory.glob("*.wal"))
    while len(paths) > 1 and _parse_first_index(paths[1]) <= after_index:
        del paths[0]
    return _read_file_entries(paths, after_index)


def _read_file_entries(
    paths: list[Path], after_index: int
) -> tuple[dict[int, _ChainedRecord], int]:
    entries: dict[int, _ChainedRecord] = {}
    terms: dict[int, int | None] = {}
    commit_index = 0
    for previous, record in itertools.pairwise(_iterate_records(paths)):
        try:
            record_type, message = _parse_content(record)
        except ValueError:
            break
        if record_type == _STATE_RECORD:
            # No checksum covers a record's type, but only an entry has data.
            if _ChainedRecord(previous, record).is_intact() and not message.strings:
                commit_index = message.integers.get(_COMMIT_INDEX, 0)
        elif record_type == _ENTRY_RECORD:
            if (index := message.integers.get(_ENTRY_INDEX, 0)) > after_index:
                # A new leader's entry replaces an uncommitted one with the same index.
                entries[index] = _ChainedRecord(previous, record)
                terms[index] = message.integers.get(_ENTRY_TERM)
        elif record_type == _SNAPSHOT_RECORD:
            if not _ChainedRecord(previous, record).is_intact():
                # It may have replaced the entries that were not committed yet.
                entries = {key: item for key, item in entries.items() if key <= commit_index}
                continue
            index = message.integers.get(_SNAPSHOT_INDEX, 0)
            term = terms[index] if index in entries else None
            # A leader's snapshot replaces the whole log.
            if index > after_index and term != message.integers.get(_SNAPSHOT_TERM):
                entries.clear()
    return entries, commit_index


def _iterate_requests(
    entries: dict[int, _ChainedRecord], indexes: Iterable[int]
) -> Iterator[bytes]:
    for index in indexes:
        if (record := entries.get(index)) is None:
            raise ValueError(f"etcd's write-ahead log lacks entry {index}")
        if not record.is_intact():
            raise ValueError(f"entry {index} of etcd's write-ahead log fails its checksum")
        entry = _parse_content(record.current)[1]
        # The other types change etcd's membership.
        if not entry.integers.get(_ENTRY_TYPE):
            yield entry.strings.get(_ENTRY_DATA, b"")
        elif not entry.strings:
            raise ValueError(f"entry {index} of etcd's write-ahead log has a damaged record type")


def _iterate_records(paths: Iterable[Path]) -> Iterator[Message]:
    """Yield each record, up to the first that is torn."""
    with contextlib.suppress(ValueError):
        for path in paths:
            with path.open("rb") as file:
                for frame in _iterate_frames(file, 0):
                    yield _read_record(file, *frame)


def _read_record(file: BinaryIO, offset: int, size_bytes: int) -> Message:
    file.seek(offset + _FRAME_HEADER_SIZE_BYTES)
    return parse_message(file.read(min(size_bytes, _MAX_RECORD_SIZE_BYTES)))


def _parse_content(record: Message) -> tuple[int, Message]:
    data = record.strings.get(_RECORD_DATA, b"")
    return record.integers.get(_RECORD_TYPE, 0), parse_message(data)


def _iterate_frames(file: BinaryIO, offset: int) -> Iterator[tuple[int, int]]:
    """Yield each frame's offset and record size."""
    file.seek(offset)
    while header := int.from_bytes(file.read(_FRAME_HEADER_SIZE_BYTES), "little"):
        yield offset, header % 2**56
        offset += _FRAME_HEADER_SIZE_BYTES + header % 2**56 + (header >> 56 & 7)
        file.seek(min(offset, 2**40))


def _extend_checksum(path: Path, start: WalPosition, end_offset: int) -> int:
    with path.open("rb") as file:
        file.seek(start.offset)
        return zlib.crc32(file.read(end_offset - start.offset), start.checksum)


def _compute_crc32c(data: bytes, checksum: int) -> int:
    """The standard library lacks this polynomial. A start checks only a second of records."""
    table, value = _create_crc32c_table(), checksum ^ 0xFFFFFFFF
    for byte in data:
        value = table[(value ^ byte) & 0xFF] ^ value >> 8
    return value ^ 0xFFFFFFFF


@functools.cache
def _create_crc32c_table() -> list[int]:
    table = list(range(256))
    for _ in range(8):
        table = [value >> 1 ^ (0x82F63B78 if value & 1 else 0) for value in table]
    return table


def _get_file_location(path: Path) -> int:
    """A file's name starts with its sequence number."""
    return int(path.stem.partition("-")[0], 16) * _LOCATIONS_PER_FILE


def _parse_first_index(path: Path) -> int:
    """A file's name ends with the Raft index after the last entry of the file before it."""
    return int(path.stem.rpartition("-")[2], 16)
