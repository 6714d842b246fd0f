"""Every label that a sample's key has been given, in an append-only log-structured merge tree."""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from protoblend.site.arrays import Integers

# A key without an entry has this label. Given to a sample, it withdraws the sample.
NO_LABEL = -1
# An entry is a key, with a label or one of the codes below in these low bits.
LABEL_BITS = 5
LABEL_MASK = (1 << LABEL_BITS) - 1
# The label was taken back.
WITHDRAWN = 28
# From this code on, an entry stands for a label that version 0.3.1 did not store.
MIN_UNKNOWN_LABEL = 29
# An append rebuilds only the short chunks at the end, so an entry is stored a few times at most.
_CHUNK_SIZES = (65_536, 8192, 1024, 128, 16)


class LogChunk(NamedTuple):
    """Consecutive entries from the index `start` on."""

    start: int
    # By key, and then in order of arrival.
    sorted_entries: Integers
    # The index of each of `sorted_entries`, minus `start`.
    offsets: NDArray[np.uint16]
    checksum: int

    def to_array(self) -> Integers:
        """Return the entries in order of arrival."""
        entries = np.empty_like(self.sorted_entries)
        entries[self.offsets] = self.sorted_entries
        return entries


class LabelLog(NamedTuple):
    """Immutable. The chunks depend only on the sequence of entries, not on how calls split it."""

    chunks: tuple[LogChunk, ...] = ()
    length: int = 0

    def append_entries(self, entries: Integers) -> "LabelLog":
        bounds = [*_list_chunk_bounds(self.length + len(entries))]
        chunks = [
            chunk
            for chunk, bound in zip(self.chunks, bounds, strict=False)
            if (chunk.start, chunk.start + len(chunk.offsets)) == bound
        ]
        tail = np.concatenate([*(old.to_array() for old in self.chunks[len(chunks) :]), entries])
        for start, stop in bounds[len(chunks) :]:
            values, tail = np.split(tail, [stop - start])
            order = np.argsort(values & ~LABEL_MASK, kind="stable")
            checksum = int(values.view(np.uint64).sum())
            chunks.append(LogChunk(start, values[order], order.astype(np.uint16), checksum))
        return LabelLog(tuple(chunks), self.length + len(entries))

    def find_labels(self, keys: Integers, mask: int = LABEL_MASK) -> Integers:
        """Return each key's latest label or code, or `NO_LABEL`. The low `mask` is not compared."""
        labels = np.full(len(keys), NO_LABEL)
        for chunk in self.chunks:
            entries = chunk.sorted_entries[
                chunk.sorted_entries.searchsorted(keys | mask, "right") - 1
            ]
            np.copyto(labels, entries & LABEL_MASK, where=entries | mask == keys | mask)
        return labels

    def find_first_entries(self, keys: Integers) -> tuple[Integers, Integers]:
        """Return the index of each key's first entry, or -1, and that entry's label or code."""
        indices, codes = np.full((2, len(keys)), -1)
        for start, entries, offsets, _ in reversed(self.chunks):
            positions = entries.searchsorted(keys).clip(max=len(entries) - 1)
            is_found = entries[positions] & ~LABEL_MASK == keys
            indices[is_found] = start + offsets[positions[is_found]].astype(np.int64)
            codes[is_found] = entries[positions[is_found]] & LABEL_MASK
        return indices, codes

    def to_array(self) -> Integers:
        """Return all entries in order of arrival."""
        return np.concatenate([np.empty(0, np.int64), *(chunk.to_array() for chunk in self.chunks)])


def _list_chunk_bounds(length: int) -> Iterator[tuple[int, int]]:
    start = 0
    for size in _CHUNK_SIZES:
        while start + size <= length:
            yield start, start + size
            start += size
    if start < length:
        yield start, length
