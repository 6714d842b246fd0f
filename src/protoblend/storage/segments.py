"""Content-addressed records in append-only segment files. Blocking and thread-safe.

Invariants: `append` returns only after fsync, and `read` returns only payloads that match their
digest. A record that is missing or damaged is absent; the caller fetches it from another node.
Any other failure, such as EIO or EMFILE, raises `OSError`: the record may still be intact.
"""

import contextlib
import os
import shutil
import threading
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Literal, NamedTuple

from protoblend.runtime.files import create_directory, sync_path
from protoblend.storage.records import (
    Locations,
    Records,
    encode_records,
    read_payload,
    scan_records,
)

# In a node's data directory.
SEGMENT_DIRECTORY = "segments"
_CACHED_INDEX_COUNT = 8
# The limit for the indexes of all older segments together: about 128 MiB.
_CACHED_RECORD_COUNT = 500_000
_LOCK_COUNT = 64
_MAX_WRITE_PART_COUNT = os.sysconf("SC_IOV_MAX")
_CACHED_TAIL_SIZE_BYTES = 4 << 20

SegmentKind = Literal["uploads", "manifest", "checkpoint"]
# (inode, size_bytes, mtime_ns). It differs after any write, by this process or another.
FileVersion = tuple[int, int, int]


class SegmentKey(NamedTuple):
    kind: SegmentKind
    # The round, or a checkpoint's log index.
    number: int


@dataclass
class _Index:
    version: FileVersion
    locations: Locations = field(default_factory=dict)


def _get_file_version(status: os.stat_result) -> FileVersion:
    return status.st_ino, status.st_size, status.st_mtime_ns


def _write_parts(descriptor: int, parts: list[bytes]) -> None:
    """Append `parts` without joining them, which would copy them while holding the GIL."""
    for start in range(0, len(parts), _MAX_WRITE_PART_COUNT):
        group = parts[start : start + _MAX_WRITE_PART_COUNT]
        if (size_bytes := os.writev(descriptor, group)) < sum(map(len, group)):
            unwritten = memoryview(b"".join(group))[size_bytes:]
            while unwritten:
                unwritten = unwritten[os.write(descriptor, unwritten) :]


def _release_page_cache(descriptor: int, file_size_bytes: int) -> None:
    """Uploads are rarely read again, and a recycled page costs less than a fresh one.

    The end of the file stays cached, because the next append continues its last page.
    """
    if (size_bytes := file_size_bytes - _CACHED_TAIL_SIZE_BYTES) > 0:
        os.posix_fadvise(descriptor, 0, size_bytes, os.POSIX_FADV_DONTNEED)


class SegmentStore:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        create_directory(directory)
        # One writer at a time for each file: Linux reports a failed fsync to only one caller.
        self._locks = [threading.Lock() for _ in range(_LOCK_COUNT)]
        self._indexes: dict[SegmentKey, _Index] = {}
        self._indexes_lock = threading.Lock()

    def append(self, key: SegmentKey, records: Records) -> None:
        """Store `records` durably. Raises `OSError`.

        A record that the file already holds is written again, because after a failed fsync the
        page cache shows data that the disk lacks.
        """
        with self._get_lock(key), self._get_path(key).open("a+b", buffering=0) as file:
            index = self._load_index(key, file.fileno())
            parts, locations = encode_records(records, index.version[1])
            try:
                _write_parts(file.fileno(), parts)
                os.fdatasync(file.fileno())
                if not index.locations:
                    sync_path(self.directory)
            finally:
                index.version = _get_file_version(os.fstat(file.fileno()))
            index.locations.update(locations)
            if key.kind == "uploads":
                _release_page_cache(file.fileno(), index.version[1])

    def read(self, key: SegmentKey, digests: Iterable[bytes]) -> dict[bytes, bytes]:
        """Return those of `digests` that are intact."""
        records = {}
        with contextlib.suppress(FileNotFoundError), self._get_path(key).open("rb") as file:
            with self._get_lock(key):
                locations = self._load_index(key, file.fileno()).locations
            for digest in digests:
                if (location := locations.get(digest)) is None:
                    continue
                if (payload := read_payload(file.fileno(), digest, location)) is None:
                    locations.pop(digest, None)
                else:
                    records[digest] = payload
        return records

    def read_range(self, key: SegmentKey, offset: int, size_bytes: int) -> bytes:
        """Return up to `size_bytes` unverified bytes of the file, or none if it is absent."""
        try:
            with self._get_path(key).open("rb", buffering=0) as file:
                return os.pread(file.fileno(), size_bytes, offset)
        except FileNotFoundError:
            return b""

    def list_digests(self, key: SegmentKey, *, rescan: bool = False) -> set[bytes]:
        """Return the digests of the intact records. `rescan` verifies the file again."""
        try:
            with self._get_lock(key), self._get_path(key).open("rb") as file:
                return set(self._load_index(key, file.fileno(), rescan).locations)
        except FileNotFoundError:
            return set()

    def get_version(self, key: SegmentKey) -> FileVersion | None:
        try:
            return _get_file_version(self._get_path(key).stat())
        except FileNotFoundError:
            return None

    def list_numbers(self, kind: SegmentKind) -> list[int]:
        # `Path.glob` would report an unreadable directory as empty.
        try:
            stems = [path.stem for path in self.directory.iterdir() if path.suffix == f".{kind}"]
        except FileNotFoundError:
            return []
        return sorted(int(stem) for stem in stems if stem.isdecimal())

    def delete_below(self, kind: SegmentKind, oldest_number: int) -> None:
        for number in self.list_numbers(kind):
            if number < oldest_number:
                self.delete_segment(SegmentKey(kind, number))

    def delete_segment(self, key: SegmentKey) -> None:
        self._get_path(key).unlink(missing_ok=True)

    def get_free_bytes(self) -> int:
        return shutil.disk_usage(self.directory).free

    def _get_path(self, key: SegmentKey) -> Path:
        return self.directory / f"{key.number}.{key.kind}"

    def _get_lock(self, key: SegmentKey) -> threading.Lock:
        # The open round must not share a lock with recent rounds, whose scans take seconds.
        return self._locks[key.number % (_LOCK_COUNT - 1) if key.kind == "uploads" else -1]

    def _load_index(self, key: SegmentKey, descriptor: int, rescan: bool = False) -> _Index:
        version = _get_file_version(os.fstat(descriptor))
        index = self._indexes.get(key)
        if index is None or index.version != version or rescan:
            index = _Index(version, scan_records(descriptor, version[1]))
            if index.locations:
                # A killed process may have left these records in the page cache alone.
                os.fdatasync(descriptor)
                sync_path(self.directory)
        with self._indexes_lock:
            self._indexes.pop(key, None)
            self._indexes[key] = index
            self._evict_indexes(key)
        return index

    def _evict_indexes(self, used_key: SegmentKey) -> None:
        """Evict the least recently used, but never the two rounds still being written."""
        kept = [*sorted(key for key in self._indexes if key.kind == "uploads")[-2:], used_key]
        keys = [key for key in self._indexes if key not in kept]
        record_count = sum(len(self._indexes[key].locations) for key in keys)
        for key in keys:
            if len(self._indexes) > _CACHED_INDEX_COUNT or record_count > _CACHED_RECORD_COUNT:
                record_count -= len(self._indexes.pop(key).locations)
