"""Content-addressed records in append-only segment files. Blocking and thread-safe.

Invariants: `append` returns only after fsync, and `read` returns only payloads that match their
digest. A record that is missing or damaged is absent; the caller fetches it from another node.
An unreadable block in a readable file is damage. Any other failure, such as EMFILE or EIO for a
whole file, raises `OSError`: the record may still be intact.
"""

import contextlib
import errno
import functools
import os
import shutil
import threading
import time
import weakref
from collections.abc import Callable, Collection, Hashable, Iterable, Iterator, Mapping
from pathlib import Path
from typing import Literal, NamedTuple, TypeVar

from protoblend.runtime.files import create_directory, evict_page_cache, sync_path, write_file
from protoblend.storage.blocks import DISK_BLOCK_SIZE_BYTES, append_parts
from protoblend.storage.index import FileVersion, SegmentIndex, get_prefix
from protoblend.storage.records import (
    Location,
    Locations,
    RawBlock,
    Records,
    encode_records,
    read_records,
    request_locations,
    scan_records,
    verify_records,
)

_Identifier = TypeVar("_Identifier")

# In a node's data directory.
SEGMENT_DIRECTORY = "segments"
# With these, ext4 and XFS report damaged metadata. Such a file may not even be deletable.
DAMAGED_FILE_ERRNOS = (errno.EBADMSG, errno.EUCLEAN)
# A node retries after EIO. A recovery cannot wait for the device, and uses what it can read.
UNREADABLE_FILE_ERRNOS = (*DAMAGED_FILE_ERRNOS, errno.EIO)
# Ends the name of a segment whose first file has damaged metadata.
_REPLACEMENT_SUFFIX = ".replacement"
# The open round and one old round can each refer to 144 segments.
_CACHED_INDEX_COUNT = 512
# The limit for the indexes of all older segments together: 320 MB.
_CACHED_RECORD_COUNT = 16_000_000
# Bounds the memory of a growing index.
_MAX_UNSORTED_RECORD_COUNT = 32768
# An index is due for saving once its segment has grown by this much, and by 16 times its own size.
_MIN_UNSAVED_SIZE_BYTES = 4 << 20
_UNSAVED_SIZE_BYTES_PER_RECORD = 320
_CACHED_TAIL_SIZE_BYTES = 4 << 20
# Confirmations are scattered, so reading the gaps between them would take much of the bandwidth.
_CONFIRMED_GAP_SIZE_BYTES = 32 << 10
# Every write to a segment waits while a repeated record is read back. After a slow read, repeated
# records are therefore written again for a while, until the index lists `_MAX_COPY_COUNT` copies.
# See journal/bugs/bug-slow-reads-block-repeated-writes.md.
_SLOW_COMPARISON_SECONDS = 0.25
_COMPARISON_BACKOFF_SECONDS = 60.0
_MAX_COPY_COUNT = 4

SegmentKind = Literal["uploads", "manifest", "checkpoint", "manifest-copy", "checkpoint-copy"]


class SegmentKey(NamedTuple):
    kind: SegmentKind
    # The round, or a checkpoint's log index.
    number: int


class IndexSummary(NamedTuple):
    # None if the file is absent.
    identifier: bytes | None
    scan_age_seconds: float


@contextlib.contextmanager
def suppress_file_damage(errnos: Collection[int] = DAMAGED_FILE_ERRNOS) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        if error.errno not in errnos:
            raise


def _get_file_version(status: os.stat_result) -> FileVersion:
    return status.st_ino, status.st_size, status.st_mtime_ns, status.st_ctime_ns


def _release_page_cache(descriptor: int, file_size_bytes: int) -> None:
    """Uploads are rarely read again, and a recycled page costs less than a fresh one.

    The end of the file stays cached, because the next append continues its last page.
    """
    if (size_bytes := file_size_bytes - _CACHED_TAIL_SIZE_BYTES) > 0:
        os.posix_fadvise(descriptor, 0, size_bytes, os.POSIX_FADV_DONTNEED)


class SegmentStore:
    def __init__(self, directory: Path, *, is_read_only: bool = False) -> None:
        """A recovery's store `is_read_only`: its reads neither sync nor delete a file."""
        self.directory = directory
        self._next_comparison_time = 0.0
        self._is_read_only = is_read_only
        if not is_read_only:
            create_directory(directory)
        # One writer at a time for each file: Linux reports a failed fsync to only one caller.
        self._locks = weakref.WeakValueDictionary[Hashable, "threading.Lock"]()
        # The segments in which a read has found damage since `verify_segment` last scanned them.
        self.damaged_keys: set[SegmentKey] = set()
        # When a read of the disk last returned, on the monotonic clock.
        self.progress_time = 0.0
        self._indexes: dict[SegmentKey, SegmentIndex] = {}
        self._indexes_lock = threading.Lock()
        self._replaced_names: set[str] = set()
        # A directory that cannot be listed fails its first use instead.
        with contextlib.suppress(OSError):
            self._replaced_names = {path.stem for path in directory.glob(f"*{_REPLACEMENT_SUFFIX}")}

    def append(self, key: SegmentKey, records: Records) -> None:
        """Store `records` durably. Raises `OSError`.

        A record that the device returns intact is not written again, except for a few copies
        while the device reads slowly. A failed write is cut off.
        """
        with self._get_lock(key), self._get_path(key).open("a+b", buffering=0) as file:
            index = self._load_index(key, file.fileno())
            records = self._remove_stored_records(key, index, file.fileno(), records)
            parts, locations = encode_records(records, index.version[1])
            try:
                append_parts(file.fileno(), parts, index.version[1])
                os.fdatasync(file.fileno())
                if not index:
                    sync_path(self.directory)
            except OSError:
                with contextlib.suppress(OSError):
                    file.truncate(index.version[1])
                raise
            finally:
                index.version = _get_file_version(os.fstat(file.fileno()))
            index.add_locations(locations)
            if index.unsorted_count > _MAX_UNSORTED_RECORD_COUNT:
                index.sort_rows()
            if key.kind == "uploads":
                _release_page_cache(file.fileno(), index.version[1])

    def _remove_stored_records(
        self, key: SegmentKey, index: SegmentIndex, descriptor: int, records: Records
    ) -> Records:
        """Return those of `records` that the device lacks. `index` lists only fsynced records."""
        prefixes = {d: prefix for d in records if index.find_location(prefix := get_prefix(d))}
        if (start_time := time.monotonic()) < self._next_comparison_time:
            prefixes = {
                digest: prefix
                for digest, prefix in prefixes.items()
                if len(list(index.iterate_locations(prefix))) >= _MAX_COPY_COUNT
            }
        if not prefixes:
            return records
        stored: set[bytes] = set()
        # A copy that cannot be read does not count.
        with contextlib.suppress(OSError):
            evict_page_cache(descriptor)
            os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_RANDOM)
            read = functools.partial(
                read_records, descriptor, max_gap_size_bytes=_CONFIRMED_GAP_SIZE_BYTES
            )
            stored = {item[0] for item in self._iterate_records(key, read, index, prefixes, bytes)}
        if time.monotonic() > start_time + _SLOW_COMPARISON_SECONDS:
            self._next_comparison_time = time.monotonic() + _COMPARISON_BACKOFF_SECONDS
        return {digest: payload for digest, payload in records.items() if digest not in stored}

    def read(self, key: SegmentKey, digests: Iterable[bytes]) -> dict[bytes, bytes]:
        """Return those of `digests` that are intact."""
        with contextlib.suppress(FileNotFoundError), self._get_path(key).open("rb", 0) as file:
            prefixes, lock = {digest: get_prefix(digest) for digest in digests}, self._get_lock(key)
            read = functools.partial(read_records, file.fileno())

            def read_payloads(index: SegmentIndex) -> dict[bytes, bytes]:
                records = self._iterate_records(key, read, index, prefixes, bytes)
                return {digest: payload.tobytes() for digest, payload in records}

            # Reads that waited for a stalled append or flush would take every disk thread.
            if (index := self._indexes.get(key)) and (lock.locked() or not index.is_durable):
                records = read_payloads(index)
                if len(records) == len(prefixes):
                    return records
            with lock:
                index = self._load_index(key, file.fileno())
            return read_payloads(index)
        return {}

    def read_durable(self, key: SegmentKey, digests: Iterable[bytes]) -> dict[bytes, bytes]:
        """Like `read`, but only records that are fsynced."""
        self.load_index(key)
        return self.read(key, digests)

    def read_unflushed(self, key: SegmentKey, digests: Iterable[bytes]) -> dict[bytes, bytes]:
        """Like `read`, but a new process does not flush the file first, which may stall or fail."""
        self.load_unflushed_index(key)
        return self.read(key, digests)

    def load_unflushed_index(self, key: SegmentKey) -> SegmentIndex | None:
        """Return the index that `read_unflushed` uses first, which may be outdated."""
        if key not in self._indexes:
            with contextlib.suppress(FileNotFoundError), self._get_path(key).open("rb", 0) as file:
                self._load_unflushed_index(key, file.fileno())
        return self._indexes.get(key)

    def request_records(
        self, key: SegmentKey, index: SegmentIndex, prefixes: Iterable[int]
    ) -> None:
        """Make the device read the records for `confirm_records`, and do not wait for it."""
        with self._get_path(key).open("rb", 0) as file, self._get_lock((key, "confirmation")):
            evict_page_cache(file.fileno())
            request_locations(file.fileno(), filter(None, map(index.find_location, prefixes)))

    def confirm_records(
        self,
        key: SegmentKey,
        index: SegmentIndex,
        prefixes: Iterable[int],
        is_requested: bool = False,
    ) -> set[int]:
        """Return those of `prefixes` whose records the device returns intact.

        `index` may be outdated, so that a confirmation does not wait for an append.
        `is_requested` means that `request_records` has just succeeded.
        """
        with contextlib.suppress(FileNotFoundError), self._get_path(key).open("rb", 0) as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_RANDOM)

            def read_device(locations: list[Location]) -> list[RawBlock]:
                # Another thread's eviction would discard the pages that this one has requested.
                with self._get_lock((key, "confirmation")):
                    if not is_requested:
                        evict_page_cache(file.fileno())
                    return list(read_records(file.fileno(), locations, _CONFIRMED_GAP_SIZE_BYTES))

            expected = {prefix: prefix for prefix in prefixes}
            records = self._iterate_records(key, read_device, index, expected, get_prefix)
            return {prefix for prefix, _ in records}
        return set()

    def _iterate_records(
        self,
        key: SegmentKey,
        read: Callable[[list[Location]], Iterable[RawBlock]],
        index: SegmentIndex,
        prefixes: Mapping[_Identifier, int],
        identify: Callable[[bytes], _Identifier],
    ) -> Iterator[tuple[_Identifier, memoryview]]:
        """Yield each key of `prefixes` that `identify` gives an intact digest, with its payload."""
        remaining, tried_offsets = dict(prefixes), set[int]()
        locations = index.find_first_locations(list(remaining.values()))
        while locations:
            for offset, digest, payload in verify_records(read(locations), self._record_progress):
                if digest is None:
                    index.damaged_offsets.add(offset)
                    self.damaged_keys.add(key)
                elif remaining.pop(name := identify(digest), None) is not None:
                    yield name, payload
            # The next pass tries another copy of each damaged record.
            if remaining:
                tried_offsets.update(offset for offset, _ in locations)
            copies = (
                (each for each in index.iterate_locations(prefix) if each[0] not in tried_offsets)
                for prefix in remaining.values()
            )
            locations = [found for each in copies if (found := next(each, None))]

    def read_range(self, key: SegmentKey, offset: int, size_bytes: int) -> bytes:
        """Return up to `size_bytes` unverified bytes of the file, or none if it is absent."""
        try:
            with self._get_path(key).open("rb", buffering=0) as file:
                return os.pread(file.fileno(), size_bytes, offset)
        except FileNotFoundError:
            return b""

    def copy_readable_blocks(self, key: SegmentKey, target: "SegmentStore") -> None:
        """Copy the file to `target`, with zeros for each block that the device cannot read."""
        version = self.get_versions([key])[key]
        with target._get_path(key).open("xb") as file:
            for offset in range(0, version[1] if version else 0, DISK_BLOCK_SIZE_BYTES):
                block = bytes(DISK_BLOCK_SIZE_BYTES)
                with suppress_file_damage(UNREADABLE_FILE_ERRNOS):
                    block = self.read_range(key, offset, DISK_BLOCK_SIZE_BYTES)
                file.write(block)

    def list_digests(self, key: SegmentKey) -> set[bytes]:
        """Scan the file, and return the digests of the intact records.

        A read-only store raises `OSError` at any unreadable block, so that a recovery names it.
        """
        try:
            with self._get_path(key).open("rb", 0) as file:
                size_bytes = os.fstat(file.fileno()).st_size
                return set(scan_records(file.fileno(), size_bytes, is_strict=self._is_read_only))
        except FileNotFoundError:
            return set()

    def load_index(self, key: SegmentKey) -> SegmentIndex | None:
        """Return the index of the file as it is now, or None if the file is absent."""
        if (index := self.get_cached_index(key)) and index.version == self.get_version(key):
            return index
        try:
            with self._get_lock(key), self._get_path(key).open("rb", 0) as file:
                return self._load_index(key, file.fileno())
        except FileNotFoundError:
            return None

    def summarize_index(self, key: SegmentKey) -> IndexSummary:
        if (index := self.load_index(key)) is None:
            return IndexSummary(None, 0.0)
        return IndexSummary(index.identifier, index.get_scan_age_seconds())

    def get_cached_index(self, key: SegmentKey) -> SegmentIndex | None:
        """Return an index that may be outdated. This method does not block."""
        index = self._indexes.get(key)
        return index if index is not None and index.is_durable else None

    def find_missing(self, key: SegmentKey, digests: Iterable[bytes]) -> set[bytes]:
        """Return those of `digests` that the index lacks."""
        if (index := self.load_index(key)) is None:
            return {digest for digest in digests}  # noqa: C416 (a call would hold the GIL)
        return index.select_missing(digests)

    def verify_segment(self, key: SegmentKey, is_forced: bool) -> None:
        """Scan the file again if `is_forced` or its index is doubtful. Reads go on meanwhile."""
        is_damaged = key in self.damaged_keys
        index = self.load_index(key)
        if index is not None and (is_forced or is_damaged or not index.is_verified):
            with contextlib.suppress(FileNotFoundError), self._get_path(key).open("rb", 0) as file:
                with self._get_lock(key):
                    version = index.version
                scanned = SegmentIndex(version, self._scan_durably(file.fileno(), version[1], 0))
                with self._get_lock(key):
                    # Otherwise the file has changed in another way, and was scanned for that.
                    if self._load_index(key, file.fileno()) is index:
                        size_bytes = index.version[1]
                        appended = self._scan_durably(file.fileno(), size_bytes, version[1])
                        scanned.add_locations(appended)
                        scanned.version = index.version
                        self._cache_index(key, scanned)
        if is_damaged:
            self.damaged_keys.discard(key)

    def is_complete(self, key: SegmentKey) -> bool:
        """Return whether the segment was saved as complete, and shows no damage since."""
        if (index := self.load_index(key)) is None or key in self.damaged_keys:
            return False
        return index.is_complete and index.is_verified

    def is_index_due(self, key: SegmentKey) -> bool:
        if (index := self.get_cached_index(key)) is None:
            return False
        limit_bytes = max(_MIN_UNSAVED_SIZE_BYTES, _UNSAVED_SIZE_BYTES_PER_RECORD * len(index))
        return index.version[1] - index.saved_size_bytes > limit_bytes

    def save_index(self, key: SegmentKey, complete_digests: Iterable[bytes] | None = None) -> None:
        """Write the index file, with which the next start need not scan the segment.

        The segment is complete if it holds `complete_digests`.
        """
        if key.kind != "uploads" or (index := self.load_index(key)) is None:
            return
        if complete_digests is not None:
            index.is_complete = not index.select_missing(complete_digests)
        with self._get_lock(key):
            content, index.saved_size_bytes = index.encode(), index.version[1]
        path = self._get_index_path(key)
        # A failure only costs a scan.
        with contextlib.suppress(OSError):
            if not path.exists() or path.read_bytes() != content:
                write_file(path, content)
            os.utime(path, (index.scan_time, index.scan_time))

    def get_version(self, key: SegmentKey) -> FileVersion | None:
        try:
            return _get_file_version(self._get_path(key).stat())
        except FileNotFoundError:
            return None

    def get_versions(self, keys: Iterable[SegmentKey]) -> dict[SegmentKey, FileVersion | None]:
        """A file whose status cannot be read counts as absent, so that it hides no other."""
        versions: dict[SegmentKey, FileVersion | None] = dict.fromkeys(keys)
        for key in versions:
            with contextlib.suppress(OSError):
                versions[key] = self.get_version(key)
        return versions

    def inspect_segments(
        self, keys: Iterable[SegmentKey]
    ) -> tuple[dict[SegmentKey, FileVersion | None], set[SegmentKey]]:
        """Return the versions of `keys`, and `damaged_keys`."""
        return self.get_versions(keys), self.damaged_keys.copy()

    def list_numbers(self, kind: SegmentKind) -> list[int]:
        # `Path.glob` would report an unreadable directory as empty.
        try:
            names = {name.removesuffix(_REPLACEMENT_SUFFIX) for name in os.listdir(self.directory)}
        except FileNotFoundError:
            return []
        stems = [name.removesuffix(f".{kind}") for name in names if name.endswith(f".{kind}")]
        return sorted(int(stem) for stem in stems if stem.isdecimal())

    def delete_below(
        self, kind: SegmentKind, oldest_number: int, kept_numbers: Collection[int] = ()
    ) -> None:
        """A file that cannot be deleted raises `OSError` only after all others are deleted."""
        failures = []
        for number in self.list_numbers(kind):
            if number < oldest_number and number not in kept_numbers:
                try:
                    self.delete_segment(SegmentKey(kind, number))
                    # The next call deletes the first file, if fsck has made that possible.
                    self._replaced_names.discard(f"{number}.{kind}")
                except OSError as error:
                    failures.append(error)
        if failures:
            raise failures[0]

    def limit_cached_uploads(self) -> None:
        """Delete a worker's oldest uploads, until they take at most half of the available space."""
        versions = self.get_versions(SegmentKey("uploads", n) for n in self.list_numbers("uploads"))
        sizes = {key: version[1] for key, version in versions.items() if version}
        excess_bytes = (sum(sizes.values()) - self.get_free_bytes()) // 2
        for key, size_bytes in sizes.items():
            if excess_bytes > 0:
                self.delete_segment(key)
                excess_bytes -= size_bytes

    def delete_segment(self, key: SegmentKey) -> None:
        try:
            self._delete_saved_index(key)
        finally:
            self._get_path(key).unlink(missing_ok=True)
            with self._indexes_lock:
                self._indexes.pop(key, None)

    def replace_segment(self, key: SegmentKey) -> None:
        """Empty the segment. If only fsck can delete its file, it continues under another name."""
        try:
            self.delete_segment(key)
        except OSError as error:
            path = self._get_path(key)
            if error.errno not in UNREADABLE_FILE_ERRNOS or path.suffix == _REPLACEMENT_SUFFIX:
                raise
            self._replaced_names.add(path.name)
            self.delete_segment(key)

    def _delete_saved_index(self, key: SegmentKey) -> None:
        """A damaged file may stay, because it cannot be read either."""
        with suppress_file_damage():
            self._get_index_path(key).unlink(missing_ok=True)

    def get_free_bytes(self) -> int:
        return shutil.disk_usage(self.directory).free

    def _get_path(self, key: SegmentKey) -> Path:
        name = f"{key.number}.{key.kind}"
        return self.directory / (
            name + _REPLACEMENT_SUFFIX if name in self._replaced_names else name
        )

    def _get_index_path(self, key: SegmentKey) -> Path:
        return self.directory / f"{key.number}.{key.kind}-index"

    def _get_lock(self, key: Hashable) -> threading.Lock:
        with self._indexes_lock:
            return self._locks.setdefault(key, threading.Lock())

    def _load_index(self, key: SegmentKey, descriptor: int) -> SegmentIndex:
        version = _get_file_version(os.fstat(descriptor))
        if (index := self.get_cached_index(key)) is None:
            scan = functools.partial(self._scan_durably, descriptor, version[1])
            index = self._read_saved_index(key, version, scan)
        if index is None or index.version != version:
            if not version[1] and not self._is_read_only:
                # A new file can get the inode of a deleted one, whose index must not describe it.
                self._delete_saved_index(key)
            index = SegmentIndex(version, self._scan_durably(descriptor, version[1], 0))
        self._cache_index(key, index)
        return index

    def _load_unflushed_index(self, key: SegmentKey, descriptor: int) -> None:
        """Cache an index for reads. `_load_index` replaces it if it may list unflushed records."""
        with self._get_lock((key, "scan")):
            if key in self._indexes:
                return
            version, is_durable = _get_file_version(os.fstat(descriptor)), True

            def scan_file(offset: int) -> Locations:
                nonlocal is_durable
                is_durable = False
                return scan_records(descriptor, version[1], offset, self._record_progress)

            index = self._read_saved_index(key, version, scan_file)
            if index is None or index.version != version:
                index = SegmentIndex(version, scan_file(0))
            index.is_durable = is_durable
            with self._indexes_lock:
                self._indexes.setdefault(key, index)
                self._evict_indexes(key)

    def _read_saved_index(
        self, key: SegmentKey, version: FileVersion, scan_file: Callable[[int], Locations]
    ) -> SegmentIndex | None:
        """Return the saved index, with the records that `scan_file` finds from its end on."""
        path = self._get_index_path(key)
        try:
            if (index := SegmentIndex.decode(path.read_bytes())) is None:
                return None
            index.scan_time = path.stat().st_mtime
        except OSError:
            return None
        if index.version[0] == version[0] and index.version[1] < version[1]:
            index.add_locations(scan_file(index.version[1]))
            index.sort_rows()
            index.version, index.is_verified = version, False
        return index

    def _scan_durably(self, descriptor: int, file_size_bytes: int, offset: int) -> Locations:
        """Return the records from `offset` on that the device holds."""
        if offset >= file_size_bytes:
            return {}
        if not self._is_read_only:
            # A killed process may have left records in the page cache alone.
            os.fdatasync(descriptor)
            sync_path(self.directory)
            evict_page_cache(descriptor)
        return scan_records(descriptor, file_size_bytes, offset, self._record_progress)

    def _record_progress(self) -> None:
        self.progress_time = time.monotonic()

    def _cache_index(self, key: SegmentKey, index: SegmentIndex) -> None:
        with self._indexes_lock:
            previous = self._indexes.pop(key, None)
            self._indexes[key] = index
            if previous is not index:
                self._evict_indexes(key)

    def _evict_indexes(self, used_key: SegmentKey) -> None:
        """Evict the least recently used, but never the two rounds still being written."""
        kept = [*sorted(key for key in self._indexes if key.kind == "uploads")[-2:], used_key]
        keys = [key for key in self._indexes if key not in kept]
        record_count = sum(len(self._indexes[key]) for key in keys)
        for key in keys:
            if len(self._indexes) > _CACHED_INDEX_COUNT or record_count > _CACHED_RECORD_COUNT:
                record_count -= len(self._indexes.pop(key))
