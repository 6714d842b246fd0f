"""The files of an aggregator's commit record, format version 1. Blocking.

`commit-record/N.entries` is a sequence of frames, and then preallocated zeros. A frame is a 32-bit
size, a CRC-32 that continues the previous frame's, and a `Frame` in MessagePack. One frame is one
write and one fdatasync, so it replaces entries atomically.

`commit-record.head` is written after that fdatasync and before the vote. A frame that is invalid
below the head is therefore damage, and one above it is a torn write. A restore into the existing
files overwrites the head, which `end_file.py` detects.
"""

import contextlib
import os
import shutil
import struct
import zlib
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

import msgspec

from protoblend.control.log.head_file import (
    create_head_file,
    is_head_file_intact,
    read_head_index,
    write_head_file,
)
from protoblend.control.log.record import end_file
from protoblend.control.log.record.chain import NULL_POSITION, Chain, Frame, apply_frame
from protoblend.runtime.files import (
    create_directory,
    evict_page_cache,
    is_disk_full_error,
    is_path_present,
    sync_path,
    write_file,
)

RECORD_DIRECTORY, HEAD_FILE = "commit-record", "commit-record.head"
_ENTRIES_SUFFIX = ".entries"
_MAGIC = b"PBCOMM01"
_FRAME_HEADER = struct.Struct("<II")
_LOCATION_SLOT, _FIRST_FILE_SLOT = 0, 1
# A location is a file's number times this, plus an offset in that file.
_LOCATIONS_PER_FILE = 1 << 40
_FILE_SIZE_BYTES = 16 << 20
# At least this much is allocated ahead, so that rounds keep closing on a full disk.
_RESERVE_SIZE_BYTES = 4 << 20


class StoredRecord(NamedTuple):
    chain: Chain
    # The entries up to here are known to be fsynced. -1 if there is no such frame.
    durable_index: int
    confirmed_index: int
    published_index: int
    # Why this disk may have lost a vote, or None. `chain` then ends before the damage.
    damage: str | None
    # Whether the files were copied or restored, so that they may lack the newest votes.
    is_copy: bool
    # The chains that a base frame has replaced, oldest first. Only `recover` needs them.
    earlier_chains: list[Chain]


def decode_frames(content: bytes) -> Iterator[tuple[Frame, int, int]]:
    """Yield each valid frame of a file, with the offset and the checksum after it."""
    offset, checksum = len(_MAGIC), zlib.crc32(_MAGIC)
    while content.startswith(_MAGIC) and offset + _FRAME_HEADER.size <= len(content):
        size_bytes, expected_checksum = _FRAME_HEADER.unpack_from(content, offset)
        offset += _FRAME_HEADER.size + size_bytes
        body = memoryview(content)[offset - size_bytes : offset]
        if (checksum := zlib.crc32(body, checksum)) != expected_checksum:
            return
        try:
            frame = msgspec.msgpack.decode(body, type=Frame)
        except (msgspec.DecodeError, RecursionError):
            return
        yield frame, offset, checksum


class RecordFiles:
    """For one thread at a time. Call `load` or `delete_files` before the first write."""

    def __init__(self, data_directory: Path) -> None:
        self._directory = data_directory / RECORD_DIRECTORY
        self._head_path = data_directory / HEAD_FILE
        self._forget_files()

    def _forget_files(self) -> None:
        # The end of the fsynced frames. It only rises, until `delete_files`.
        self.location = 0
        # By file number, the index at which its first frame starts, or None if it has none yet.
        self._start_indexes: dict[int, int | None] = {}
        # The frames at `location` that are not known to be fsynced, and the checksum after them.
        self._pending, self._checksum = b"", 0
        self._inode = 0
        # Whether the next frame should start a file, so that the earlier ones can expire.
        self.is_rotation_due = False
        # By file number, the size and the CRC-32 of its fsynced part.
        self._extents: dict[int, tuple[int, int]] = {}

    def load(self, min_location: int = 0) -> StoredRecord:
        """Read the record without a write. It is damaged unless it reaches `min_location`."""
        self._forget_files()
        chain, durable_index, last = Chain(NULL_POSITION), -1, Frame(NULL_POSITION, [], 0, 0)
        head_location, first_number, damage = self._read_head()
        is_copy, earlier_chains = False, []
        try:
            end_location = end_file.read_end_location(self._directory)
            head_location = max(head_location, min_location, end_location)
            for number in (number for number in self._list_numbers() if number >= first_number):
                if number != first_number + len(self._start_indexes):
                    raise ValueError(f"a file before {self._get_path(number)} is missing")
                for frame, is_durable in self._load_file(number, head_location):
                    previous, chain, last = chain, apply_frame(chain, frame), frame
                    if previous is not chain and previous.last_index > previous.base_index:
                        earlier_chains.append(previous)
                    kept_index = min(durable_index, frame.start.log_index)
                    durable_index = chain.last_index if is_durable else kept_index
            if self.location < head_location:
                raise ValueError(f"{self._directory} lacks entries that this node has confirmed")
            is_copy = end_file.is_end_file_copied(self._directory, head_location)
        except (OSError, ValueError) as error:
            damage = str(error)
        indexes = durable_index, last.confirmed_index, last.published_index
        return StoredRecord(chain, *indexes, damage, is_copy, earlier_chains)

    def renew_end_file(self) -> None:
        """Make these files the original, once the disk guard has approved them."""
        end_file.renew_end_file(self._directory, self.location)

    def _read_head(self) -> tuple[int, int, str | None]:
        """Return its location and its first file, and the damage to it, if any."""
        first_number = 0
        try:
            first_number = min(self._list_numbers(), default=0)
            if first_number and not is_path_present(self._head_path):
                raise ValueError(f"{self._head_path} is missing")
            slots = _LOCATION_SLOT, _FIRST_FILE_SLOT
            location, first_number = (read_head_index(self._head_path, slot) for slot in slots)
        except (OSError, ValueError) as error:
            return 0, first_number, str(error)
        return location, first_number, None

    def _load_file(self, number: int, head_location: int) -> Iterator[tuple[Frame, bool]]:
        """Yield each frame, and whether it is known to be fsynced."""
        path, file_location = self._get_path(number), number * _LOCATIONS_PER_FILE
        content, is_last = path.read_bytes(), number == self._list_numbers()[-1]
        self._start_file(number)
        end_offset = durable_offset = len(_MAGIC)
        for frame, end_offset, self._checksum in decode_frames(content):
            if self._start_indexes[number] is None:
                self._start_indexes[number] = frame.start.log_index
            if is_durable := not is_last or file_location + end_offset <= head_location:
                durable_offset = end_offset
            yield frame, is_durable
        is_complete = len(_MAGIC) < end_offset == len(content)
        if not content.startswith(_MAGIC) or not (is_last or is_complete):
            raise ValueError(f"{path} is damaged at offset {end_offset}")
        self.location = file_location + durable_offset
        self._pending = content[durable_offset:end_offset]
        self._extents[number] = durable_offset, zlib.crc32(memoryview(content)[:durable_offset])

    def append_frame(self, frame: Frame) -> None:
        """Return once `frame` is fsynced. After an `OSError`, a later call may still store it."""
        self._flush_frames()
        if not self.location:
            create_directory(self._directory)
            create_head_file(self._head_path, 0, 1)
            self._create_file(1)
        if self.is_rotation_due or self.location % _LOCATIONS_PER_FILE >= _FILE_SIZE_BYTES:
            self._rotate_file()
        number = self.location // _LOCATIONS_PER_FILE
        body = msgspec.msgpack.encode(frame)
        self._checksum = zlib.crc32(body, self._checksum)
        self._pending = _FRAME_HEADER.pack(len(body), self._checksum) + body
        if self._start_indexes[number] is None:
            self._start_indexes[number] = frame.start.log_index
        self._flush_frames()

    def _rotate_file(self) -> None:
        """Start the next file, unless the disk is full: the newest has the only reserved space."""
        number, offset = divmod(self.location, _LOCATIONS_PER_FILE)
        # After a failed attempt, the next file may exist, and the earlier one must then not grow.
        next_path = self._get_path(number + 1)
        has_space = shutil.disk_usage(self._directory).free > _FILE_SIZE_BYTES
        try:
            if (has_space and offset > len(_MAGIC)) or is_path_present(next_path):
                self._create_file(number + 1)
        except OSError as error:
            if not is_disk_full_error(error) or is_path_present(next_path):
                raise
        self.is_rotation_due = False

    def replace_frames(self, frame: Frame) -> None:
        """Store the base frame `frame` in a new file, and delete every earlier file."""
        self._create_file(number := self.location // _LOCATIONS_PER_FILE + 1)
        self._pending = b""
        self.append_frame(frame)
        self._delete_files_before(number)

    def _flush_frames(self) -> None:
        """Write the pending frames again, because a failed fsync leaves their pages clean."""
        if not self._pending:
            return
        number, offset = divmod(self.location, _LOCATIONS_PER_FILE)
        with self._get_path(number).open("r+b", buffering=0) as file:
            status, end_offset = os.fstat(file.fileno()), offset + len(self._pending)
            if status.st_ino != self._inode:
                raise OSError(f"{file.name} was replaced")
            if status.st_size < end_offset + _RESERVE_SIZE_BYTES:
                with contextlib.suppress(OSError):
                    os.posix_fallocate(file.fileno(), end_offset, 2 * _RESERVE_SIZE_BYTES)
            while offset < end_offset:
                offset += os.pwrite(file.fileno(), self._pending[offset - end_offset :], offset)
            os.fdatasync(file.fileno())
        location = self.location + len(self._pending)
        write_head_file(self._head_path, location, min(self._start_indexes), is_durable=False)
        self._extents[number] = end_offset, zlib.crc32(self._pending, self._extents[number][1])
        self.location, self._pending = location, b""
        # A full disk may refuse the new name, and must keep voting.
        with contextlib.suppress(OSError):
            end_file.rename_end_file(self._directory, location)

    def find_damaged_file(self) -> Path | None:
        """Return a file whose fsynced part differs on the device. Another thread may append."""
        extents = self._extents.copy()
        for number, (size_bytes, checksum) in extents.items():
            with contextlib.suppress(OSError), self._get_path(number).open("rb") as file:
                evict_page_cache(file.fileno())
                # Only the newest file may continue after its frames.
                content = file.read(size_bytes if number == max(extents) else size_bytes + 1)
                if zlib.crc32(content) == checksum:
                    continue
            return self._get_path(number)
        return None

    def repair_position_files(self) -> Path | None:
        """Write the head and the end file again if they differ. Return the first that did."""
        if not self.location:
            return None
        indexes = self.location, min(self._start_indexes)
        if not is_head_file_intact(self._head_path, *indexes):
            write_head_file(self._head_path, *indexes)
            return self._head_path
        if end_file.is_end_file_copied(self._directory, self.location):
            self.renew_end_file()
            return self._directory
        return None

    def is_unchanged(self) -> bool:
        """Return whether the newest file is still the one that was last read or written."""
        path = self._get_path(self.location // _LOCATIONS_PER_FILE)
        return not self.location or (is_path_present(path) and path.stat().st_ino == self._inode)

    def find_expired_number(self, last_index: int) -> int:
        """Return the last file that is needed only for entries up to `last_index`, or 0."""
        items = list(self._start_indexes.items())[1:]
        return max((n - 1 for n, index in items if index and index <= last_index), default=0)

    def delete_expired_files(self, last_index: int) -> None:
        """A checkpoint on this disk must have the state at `last_index` or later."""
        if last_number := self.find_expired_number(last_index):
            self._delete_files_before(last_number + 1)

    def _delete_files_before(self, first_number: int) -> None:
        write_head_file(self._head_path, self.location, first_number)
        self._start_indexes = {n: i for n, i in self._start_indexes.items() if n >= first_number}
        self._extents = {n: extent for n, extent in self._extents.items() if n >= first_number}
        for number in self._list_numbers():
            if number < first_number:
                self._get_path(number).unlink()

    def delete_files(self) -> None:
        """For a disk that has been admitted under a new identifier."""
        self._forget_files()
        if is_path_present(self._directory):
            shutil.rmtree(self._directory)
        self._head_path.unlink(missing_ok=True)
        sync_path(self._head_path.parent)

    def _create_file(self, number: int) -> None:
        if number > 1:
            # Only the newest file may end with anything but a valid frame.
            os.truncate(previous := self._get_path(number - 1), self.location % _LOCATIONS_PER_FILE)
            sync_path(previous)
        write_file(self._get_path(number), _MAGIC)
        self._start_file(number)

    def _start_file(self, number: int) -> None:
        self._inode = self._get_path(number).stat().st_ino
        self._start_indexes[number], self._checksum = None, zlib.crc32(_MAGIC)
        self._extents[number] = len(_MAGIC), self._checksum
        self.location = number * _LOCATIONS_PER_FILE + len(_MAGIC)

    def _list_numbers(self) -> list[int]:
        names = os.listdir(self._directory) if is_path_present(self._directory) else []
        stems = (
            name.removesuffix(_ENTRIES_SUFFIX) for name in names if name.endswith(_ENTRIES_SUFFIX)
        )
        return sorted(int(stem) for stem in stems if stem.isdecimal())

    def _get_path(self, number: int) -> Path:
        return self._directory / f"{number}{_ENTRIES_SUFFIX}"
