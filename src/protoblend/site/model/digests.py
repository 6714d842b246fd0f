"""The digests of every sample that a site has added, in a log-structured merge tree."""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from protoblend.site.model.arrays import Booleans, Integers

# A digest is the hash of a row, with the label in these low bits.
LABEL_BITS = 5
LABEL_MASK = (1 << LABEL_BITS) - 1
# An append rebuilds only the short chunks at the end, so a digest is stored a few times at most.
_CHUNK_SIZES = (65_536, 8192, 1024, 128)


class DigestChunk(NamedTuple):
    """Consecutive digests from the index `start` on."""

    start: int
    sorted_digests: Integers
    # The index of each of `sorted_digests`, minus `start`.
    offsets: NDArray[np.uint16]
    checksum: int

    def to_array(self) -> Integers:
        """Return the digests in order of arrival."""
        digests = np.empty_like(self.sorted_digests)
        digests[self.offsets] = self.sorted_digests
        return digests


class DigestLog(NamedTuple):
    """Immutable. The chunks depend only on the sequence of digests, not on how calls split it."""

    chunks: tuple[DigestChunk, ...] = ()
    length: int = 0

    def append_digests(self, digests: Integers) -> "DigestLog":
        bounds = [*_list_chunk_bounds(self.length + len(digests))]
        chunks = [
            chunk
            for chunk, bound in zip(self.chunks, bounds, strict=False)
            if (chunk.start, chunk.start + len(chunk.offsets)) == bound
        ]
        tail = np.concatenate([*(old.to_array() for old in self.chunks[len(chunks) :]), digests])
        for start, stop in bounds[len(chunks) :]:
            values, tail = np.split(tail, [stop - start])
            order = np.argsort(values)
            checksum = int(values.view(np.uint64).sum())
            chunks.append(DigestChunk(start, values[order], order.astype(np.uint16), checksum))
        return DigestLog(tuple(chunks), self.length + len(digests))

    def find_same_rows(self, digests: Integers, mask: int = LABEL_MASK) -> Integers:
        """Return the logged digests that differ from one of `digests` only in the low `mask`."""
        lowest = np.unique(digests & ~mask)
        matches = [lowest[:0]]
        for _, values, _, _ in self.chunks:
            starts = values.searchsorted(lowest)
            is_found = values.take(starts, mode="clip") & ~mask == lowest
            stops = values.searchsorted(lowest[is_found] | mask, "right")
            matches += map(values.__getitem__, map(slice, starts[is_found], stops))
        return np.concatenate(matches)

    def contains_rows(self, digests: Integers, mask: int) -> Booleans:
        """Mark the `digests` from which a logged one differs only in the low `mask`."""
        lowest, is_found = digests & ~mask, np.zeros(len(digests), bool)
        for _, values, _, _ in self.chunks:
            is_found |= values.take(values.searchsorted(lowest), mode="clip") & ~mask == lowest
        return is_found

    def get_last_digests(self, count: int) -> Integers:
        """Return up to `count` of the latest digests, in order of arrival."""
        start = self.length - count
        chunks = tuple(chunk for chunk in self.chunks if chunk.start + len(chunk.offsets) > start)
        return DigestLog(chunks).to_array()[-count:]

    def to_array(self) -> Integers:
        """Return all digests in order of arrival."""
        return np.concatenate([np.empty(0, np.int64), *(chunk.to_array() for chunk in self.chunks)])


def _list_chunk_bounds(length: int) -> Iterator[tuple[int, int]]:
    start = 0
    for size in _CHUNK_SIZES:
        while start + size <= length:
            yield start, start + size
            start += size
    if start < length:
        yield start, length
