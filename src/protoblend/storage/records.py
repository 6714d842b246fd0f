"""The segment file format, version 1: a sequence of self-verifying records.

A record is the magic bytes, a u32 payload size, the payload's SHA-256 and the payload. A reader
skips a torn or damaged record and resumes at the next magic bytes, so damage stays local.
"""

import itertools
import os
import struct
import threading
from collections.abc import Callable, Iterable, Iterator, Mapping

from protoblend.protocol.uploads import CANONICAL_MAGICS, MAX_CANONICAL_SIZE_BYTES, compute_digest
from protoblend.storage.blocks import read_range

RECORD_MAGIC = b"\xf7PBSEG1\n"
_HEADER = struct.Struct("<8sI32s")
# After this many damaged records that overlap a later header, a scan skips the other overlapping
# ones that cannot be uploads, which makes it linear.
# See journal/bugs/bug-forged-headers-make-scan-quadratic.md.
_MAX_OVERLAP_COUNT = 8
_BLOCK_SIZE_BYTES = 4 << 20
# Records that are at most this far apart share one read.
_MAX_GAP_SIZE_BYTES = 128 << 10
# Each hash releases the GIL, so two verifying threads would wake each other for every record.
_verification_lock = threading.Lock()

# Payloads by digest.
Records = Mapping[bytes, bytes]
# (offset, size_bytes) of a payload.
Location = tuple[int, int]
# By digest.
Locations = dict[bytes, Location]
# An offset, the unverified bytes from there on, and the locations within them.
RawBlock = tuple[int, bytes, list[Location]]
# A payload's offset, its digest or None if it is damaged, and the payload.
_VerifiedRecord = tuple[int, bytes | None, memoryview]


def encode_records(records: Records, offset: int) -> tuple[list[bytes], Locations]:
    """Return the parts to write at `offset`, and where their payloads will be."""
    parts: list[bytes] = []
    locations = {}
    for digest, payload in records.items():
        parts += (_HEADER.pack(RECORD_MAGIC, len(payload), digest), payload)
        locations[digest] = (offset + _HEADER.size, len(payload))
        offset += _HEADER.size + len(payload)
    return parts, locations


class _BlockReader:
    def __init__(self, descriptor: int, on_progress: Callable[[], None], is_strict: bool) -> None:
        self._is_strict = is_strict
        self._on_progress = on_progress
        self._descriptor = descriptor
        self._block, self._offset = b"", 0

    def read_bytes(self, offset: int, size_bytes: int) -> memoryview:
        """Return fewer than `size_bytes` at the end of the file."""
        if not 0 <= offset - self._offset <= len(self._block) - size_bytes:
            block = read_range(
                self._descriptor, max(size_bytes, _BLOCK_SIZE_BYTES), offset, self._is_strict
            )
            self._block, self._offset = block, offset
            self._on_progress()
        return memoryview(self._block)[offset - self._offset :][:size_bytes]

    def find_magic(self, offset: int, end_offset: int) -> int | None:
        """Return the offset of the first magic bytes that lie wholly within the range."""
        size_bytes = len(RECORD_MAGIC)
        while offset + size_bytes <= end_offset:
            if len(self.read_bytes(offset, size_bytes)) < size_bytes:
                break
            start = self._offset
            if (index := self._block.find(RECORD_MAGIC, offset - start, end_offset - start)) >= 0:
                return start + index
            offset = start + len(self._block) - size_bytes + 1
        return None


def request_locations(descriptor: int, locations: Iterable[Location]) -> None:
    for offset, size_bytes in locations:
        start = offset - _HEADER.size
        os.posix_fadvise(descriptor, start, _HEADER.size + size_bytes, os.POSIX_FADV_WILLNEED)


def read_records(
    descriptor: int, locations: list[Location], max_gap_size_bytes: int = _MAX_GAP_SIZE_BYTES
) -> Iterator[RawBlock]:
    groups = _group_locations(locations, max_gap_size_bytes)
    # The device then works on all ranges at once.
    for start, stop, _ in groups[1:]:
        os.posix_fadvise(descriptor, start, stop - start, os.POSIX_FADV_WILLNEED)
    for start, stop, group in groups:
        yield start, read_range(descriptor, stop - start, start), group


def verify_records(
    blocks: Iterable[RawBlock], on_progress: Callable[[], None]
) -> Iterator[_VerifiedRecord]:
    """Verify several blocks in each turn at the lock, but keep only a few megabytes in memory."""
    group: list[RawBlock] = []
    size_bytes = 0
    for block in itertools.chain(blocks, [None]):
        if block is not None:
            on_progress()
            group.append(block)
            size_bytes += len(block[1])
        if block is None or size_bytes > _BLOCK_SIZE_BYTES:
            with _verification_lock:
                records = [record for each in group for record in _verify_block(each)]
            yield from records
            group, size_bytes = [], 0


def _verify_block(block: RawBlock) -> list[_VerifiedRecord]:
    start, content, locations = block
    view, records = memoryview(content), []
    for offset, size_bytes in locations:
        position = offset - start
        digest = compute_digest(payload := view[position : position + size_bytes])
        header = _HEADER.pack(RECORD_MAGIC, len(payload), digest)
        is_intact = content.startswith(header, position - _HEADER.size)
        records.append((offset, digest if is_intact else None, payload))
    return records


def _group_locations(
    locations: list[Location], max_gap_size_bytes: int
) -> list[tuple[int, int, list[Location]]]:
    """Return the start, the stop and the locations of each read."""
    groups: list[tuple[int, int, list[Location]]] = []
    start = stop = 0
    for location in sorted(locations):
        offset, end = location[0], location[0] + location[1]
        if groups and offset - stop <= max_gap_size_bytes and end - start <= _BLOCK_SIZE_BYTES:
            group = groups.pop()[2]
        else:
            start, group = offset - _HEADER.size, []
        group.append(location)
        groups.append((start, stop := max(stop, end), group))
    return groups


def split_records(content: bytes) -> tuple[list[bytes], int]:
    """Return the unverified payloads of the whole records that `content` starts with, and the
    size of those records in bytes.
    """
    payloads, offset = [], 0
    while (payload_offset := offset + _HEADER.size) <= len(content):
        magic, size_bytes, _ = _HEADER.unpack_from(content, offset)
        if magic != RECORD_MAGIC or payload_offset + size_bytes > len(content):
            break
        offset = payload_offset + size_bytes
        payloads.append(content[payload_offset:offset])
    return payloads, offset


def _may_be_upload(reader: _BlockReader, offset: int, size_bytes: int) -> bool:
    """A site chooses its upload's bytes, so an intact upload may contain headers."""
    is_small = size_bytes <= MAX_CANONICAL_SIZE_BYTES
    return is_small and bytes(reader.read_bytes(offset, 4)) in CANONICAL_MAGICS


def scan_records(
    descriptor: int,
    file_size_bytes: int,
    offset: int = 0,
    on_progress: Callable[[], None] = lambda: None,
    *,
    is_strict: bool = False,
) -> Locations:
    """Return the location of every intact record from `offset` on. See `read_range`."""
    locations, reader = {}, _BlockReader(descriptor, on_progress, is_strict)
    search_offset, overlap_count = offset + 1, 0
    while offset < file_size_bytes:
        header = bytes(reader.read_bytes(offset, _HEADER.size))
        magic, size_bytes, digest = _HEADER.unpack(header.ljust(_HEADER.size))
        start, end = offset + _HEADER.size, offset + _HEADER.size + size_bytes
        if (
            magic == RECORD_MAGIC
            and end <= file_size_bytes
            and (
                overlap_count < _MAX_OVERLAP_COUNT
                or _may_be_upload(reader, start, size_bytes)
                or reader.find_magic(start, end) is None
            )
        ):
            if compute_digest(reader.read_bytes(start, size_bytes)) == digest:
                locations[digest] = start, size_bytes
                # A torn record passes its check if the next one begins with its missing bytes.
                offset, search_offset = end, offset + 1
                continue
            overlap_count += reader.find_magic(start, end) is not None
        offset = reader.find_magic(search_offset, file_size_bytes) or file_size_bytes
        search_offset = offset + 1
    return locations
