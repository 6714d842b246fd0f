"""The locations of one segment's records, at 20 bytes for each record.

Records are indexed by the first 64 bits of their digests. Every read verifies the whole digest, so
an index can make a record absent, but never wrong. An index file (format version 1) is a cache: a
CRC-32, the header, and the three columns in the machine's byte order. The file's mtime is
`SegmentIndex.scan_time`.
"""

import array
import bisect
import itertools
import secrets
import struct
import time
import zlib
from collections.abc import Iterable, Iterator

import numpy as np
from numpy.typing import NDArray

from protoblend.storage.records import Location, Locations

# (inode, size_bytes, mtime_ns, ctime_ns). It differs after any write, by this process or another.
FileVersion = tuple[int, int, int, int]

_MAGIC = b"PBINDEX1"
_CHECKSUM = struct.Struct("=I")
_HEADER = struct.Struct("=8sQQqq??")
# The prefixes in ascending order, their offsets and their sizes.
_COLUMN_TYPES = "QQI"
_ROW_SIZE_BYTES = 20
_MIN_VECTORIZED_COUNT = 8
# A step holds the GIL for a few milliseconds.
_DIGESTS_PER_STEP = 16384


def get_prefix(digest: bytes) -> int:
    return int.from_bytes(digest[:8])


def get_prefixes(digests: NDArray[np.void]) -> NDArray[np.uint64]:
    return digests.view(">u8")[:: digests.itemsize // 8].astype(np.uint64)


class SegmentIndex:
    """One thread at a time may change it, while any others read it."""

    def __init__(self, version: FileVersion, locations: Locations) -> None:
        # The version of the segment file that this index describes.
        self.version = version
        # Differs from that of any other index, also after a restart.
        self.identifier = secrets.token_bytes(8)
        # The Unix time since which every one of these records was written or read from the device.
        self.scan_time = time.time()
        # How much of the segment the index file describes.
        self.saved_size_bytes = 0
        # False if the file may have been modified since some of these records were verified.
        self.is_verified = True
        # False if some of these records may be in the page cache alone. It is then never saved.
        self.is_durable = True
        # Whether the segment was found to hold every record that its round's receipts name.
        self.is_complete = False
        # The offsets of records that failed a read.
        self.damaged_offsets: set[int] = set()
        self._columns: list[array.array[int]] = [array.array(code) for code in _COLUMN_TYPES]
        self._unsorted: dict[int, list[Location]] = {}
        self._insert_rows([get_prefix(digest) for digest in locations], list(locations.values()))

    def __len__(self) -> int:
        return len(self._columns[0]) + len(self._unsorted)

    @property
    def unsorted_count(self) -> int:
        return len(self._unsorted)

    def get_scan_age_seconds(self) -> float:
        """A `scan_time` in the future, after a step of the clock, must not postpone a scan."""
        return abs(time.time() - self.scan_time)

    def add_locations(self, locations: Locations) -> None:
        for digest, location in locations.items():
            self._unsorted.setdefault(get_prefix(digest), []).append(location)

    def iterate_locations(self, prefix: int) -> Iterator[Location]:
        for location in self._unsorted.get(prefix, ()):
            if location[0] not in self.damaged_offsets:
                yield location
        prefixes, offsets, sizes = self._columns
        row = bisect.bisect_left(prefixes, prefix)
        while row < len(prefixes) and prefixes[row] == prefix:
            if offsets[row] not in self.damaged_offsets:
                yield offsets[row], sizes[row]
            row += 1

    def find_location(self, prefix: int) -> Location | None:
        return next(self.iterate_locations(prefix), None)

    def find_first_locations(self, prefixes: list[int]) -> list[Location]:
        """Like `find_location` for each prefix that has one, in any order."""
        if len(prefixes) < _MIN_VECTORIZED_COUNT or self._unsorted or self.damaged_offsets:
            return list(filter(None, map(self.find_location, prefixes)))
        _, offsets, sizes = self._search_columns(np.array(prefixes, np.uint64))
        return list(zip(offsets.tolist(), sizes.tolist(), strict=True))

    def estimate_offsets(self, prefixes: NDArray[np.uint64]) -> NDArray[np.uint64]:
        """Return a record's offset, or the file's size if it is absent or was added recently."""
        positions, known_offsets, _ = self._search_columns(prefixes)
        offsets = np.full(len(prefixes), self.version[1], np.uint64)
        offsets[positions] = known_offsets
        return offsets

    def select_missing(self, digests: Iterable[bytes]) -> set[bytes]:
        """Return those of `digests` for which `find_location` finds nothing."""
        missing, iterator = set[bytes](), iter(digests)
        while batch := list(itertools.islice(iterator, _DIGESTS_PER_STEP)):
            positions, offsets, _ = self._search_columns(get_prefixes(np.array(batch, "V32")))
            is_unresolved = np.ones(len(batch), bool)
            is_unresolved[positions] = np.isin(offsets, list(self.damaged_offsets))
            unresolved = itertools.compress(batch, is_unresolved.tolist())
            missing.update(item for item in unresolved if not self.find_location(get_prefix(item)))
        return missing

    def _search_columns(
        self, prefixes: NDArray[np.uint64]
    ) -> tuple[NDArray[np.intp], NDArray[np.uint64], NDArray[np.uint32]]:
        """Return the positions of the `prefixes` that the columns have, their offsets and sizes."""
        known_prefixes, offsets, sizes = map(np.asarray, self._columns)
        # Ascending keys make the search five times as fast.
        positions = np.argsort(prefixes)[: len(prefixes) if len(known_prefixes) else 0]
        rows = known_prefixes.searchsorted(keys := prefixes[positions])
        is_found = known_prefixes.take(rows, mode="clip") == keys
        return positions[is_found], offsets[rows[is_found]], sizes[rows[is_found]]

    def sort_rows(self) -> None:
        """Move the locations that `add_locations` has added into the compact columns."""
        prefixes = [prefix for prefix, group in self._unsorted.items() for _ in group]
        self._insert_rows(prefixes, [item for group in self._unsorted.values() for item in group])
        self._unsorted = {}

    def encode(self) -> bytes:
        self.sort_rows()
        is_verified = self.is_verified and not self.damaged_offsets
        header = _HEADER.pack(_MAGIC, *self.version, is_verified, self.is_complete)
        body = b"".join([header, *self._columns])
        return _CHECKSUM.pack(zlib.crc32(body)) + body

    @classmethod
    def decode(cls, content: bytes) -> "SegmentIndex | None":
        """Invert `encode`. Return None if `content` is damaged or has another format."""
        body = memoryview(content)[_CHECKSUM.size :]
        row_count, remainder = divmod(len(body) - _HEADER.size, _ROW_SIZE_BYTES)
        expected_start = _CHECKSUM.pack(zlib.crc32(body)) + _MAGIC
        if row_count < 0 or remainder or not content.startswith(expected_start):
            return None
        _, inode, size_bytes, mtime_ns, ctime_ns, *flags = _HEADER.unpack_from(body)
        index, body = cls((inode, size_bytes, mtime_ns, ctime_ns), {}), body[_HEADER.size :]
        index.is_verified, index.is_complete = flags
        for column in index._columns:
            column.frombytes(body[: row_count * column.itemsize])
            body = body[row_count * column.itemsize :]
        return index

    def _insert_rows(self, prefixes: list[int], locations: list[Location]) -> None:
        if not prefixes:
            return
        values = prefixes, [offset for offset, _ in locations], [size for _, size in locations]
        added = [np.array(column, code) for column, code in zip(values, _COLUMN_TYPES, strict=True)]
        order = np.argsort(added[0])
        rows = np.searchsorted(np.asarray(self._columns[0]), added[0][order])
        self._columns = [
            array.array(old.typecode, np.insert(np.asarray(old), rows, new[order]).tobytes())
            for old, new in zip(self._columns, added, strict=True)
        ]
