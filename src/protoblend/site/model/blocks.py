"""Groups the samples of each class into blocks, which are published whole and evicted whole.

A class has one open block, which its samples join in order of arrival. The block is complete once
it has `BLOCK_SIZE` distinct rows, so a repeated row has its full weight, but fills no block.
"""

import heapq
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from protoblend.protocol.limits import CLASS_COUNT, MIN_SAMPLE_COUNT
from protoblend.site.model.arrays import Booleans, Integers
from protoblend.site.model.label_log import LABEL_BITS

BLOCK_SIZE = MIN_SAMPLE_COUNT
NO_BLOCK = -1
# A sample's exposure, which decides its noise: its block was published without noise by a version
# up to 0.3.1; its block is its first; or it may have been published in another block.
EXACT, FIRST_BLOCK, LATER_BLOCK = range(3)


@dataclass(slots=True, eq=False)
class Sample:
    """The fields of a sample other than its features."""

    # Ascending in order of arrival, and never reused.
    index: int
    label: int
    # Unix seconds, or NaN.
    time: float
    key: int
    # The hash of the features.
    digest: int
    block: int
    exposure: int
    # Whether `add_samples` gave the label, and the table of imported labels does not know it yet.
    is_direct: int


def find_complete_blocks(blocks: Integers, digests: Integers) -> Booleans:
    """Mark the samples whose block is complete."""
    order = np.lexsort((digests, blocks))
    is_distinct = np.ones(len(order), bool)
    is_distinct[1:] = (np.diff(blocks[order]) != 0) | (np.diff(digests[order]) != 0)
    ids, row_counts = np.unique(blocks[order][is_distinct], return_counts=True)
    return np.isin(blocks, ids[(row_counts >= BLOCK_SIZE) & (ids != NO_BLOCK)])


def validate_blocks(samples: NDArray[np.void], block_count: int) -> None:
    """Raises `ValueError` unless `BlockIndex` could have formed the blocks of `samples`."""
    blocks = defaultdict[int, set[tuple[int, int]]](set)
    for block, label, digest in samples[["block", "label", "digest"]].tolist():
        blocks[block].add((label, digest))
    open_labels = [min(rows)[0] for rows in blocks.values() if len(rows) < BLOCK_SIZE]
    is_valid = len(open_labels) == len(set(open_labels)) and all(
        0 <= block < block_count
        and len(rows) <= BLOCK_SIZE
        and 0 <= min(rows)[0] == max(rows)[0] < CLASS_COUNT
        for block, rows in blocks.items()
    )
    if not (is_valid and np.isin(samples["exposure"], (EXACT, FIRST_BLOCK, LATER_BLOCK)).all()):
        raise ValueError("the samples have invalid blocks")


class BlockIndex:
    """Sets the fields `block` and `exposure` of the samples that it holds."""

    def __init__(self, samples: Iterable[Sample], block_count: int, max_extension: int) -> None:
        """A block's life is extended by a pseudorandom number of samples below `max_extension`."""
        # The number of blocks ever opened, which is the identifier of the next one.
        self.block_count, self._max_extension = block_count, max_extension
        self._complete_blocks: dict[int, list[Sample]] = {}
        # The samples that have joined a block since the caller last emptied this set.
        self.changed_samples = set[Sample]()
        # By class: the open block, a heap of (expiry, block), and the size of the complete blocks.
        self._open_blocks: list[list[Sample]] = [[] for _ in range(CLASS_COUNT)]
        self._expiries: list[list[tuple[int, int]]] = [[] for _ in range(CLASS_COUNT)]
        self._complete_sizes = CLASS_COUNT * [0]
        groups = defaultdict[int, list[Sample]](list)
        for sample in samples:
            groups[sample.block].append(sample)
        unassigned = groups.pop(NO_BLOCK, [])
        for members in groups.values():
            if _is_complete(members):
                self._add_block(members)
            else:
                self._open_blocks[members[0].label] = members
        for sample in unassigned:
            self.add_sample(sample)

    def add_sample(self, sample: Sample) -> None:
        self.changed_samples.add(sample)
        members = self._open_blocks[sample.label]
        if members:
            sample.block = members[0].block
        else:
            sample.block, self.block_count = self.block_count, self.block_count + 1
        # A repeat of the previous row completes nothing, and an open block may be long.
        is_repeat = bool(members) and members[-1].digest == sample.digest
        members.append(sample)
        if not is_repeat and _is_complete(members):
            self._open_blocks[sample.label] = []
            self._add_block(members)

    def remove_sample(self, sample: Sample) -> None:
        """The other samples of a complete block join new blocks."""
        if sample.block not in self._complete_blocks:
            self._open_blocks[sample.label].remove(sample)
            return
        for member in self._remove_block(sample.block):
            member.exposure = LATER_BLOCK
            if member is not sample:
                self.add_sample(member)

    def evict_samples(self) -> list[Sample]:
        """Remove the first block to expire from the largest class, and return its samples.

        If an open block is larger than that class, its oldest sample leaves instead.
        """
        size, longest = max(self._complete_sizes), max(self._open_blocks, key=len)
        if len(longest) > size:
            return [longest.pop(0)]
        expiries = self._expiries[self._complete_sizes.index(size)]
        while (block := heapq.heappop(expiries)[1]) not in self._complete_blocks:
            pass
        return self._remove_block(block)

    def _add_block(self, members: list[Sample]) -> None:
        first = min(members, key=_get_index)
        expiry = first.index + (first.key >> LABEL_BITS) % self._max_extension
        heapq.heappush(self._expiries[first.label], (expiry, first.block))
        self._complete_blocks[first.block] = members
        self._complete_sizes[first.label] += len(members)

    def _remove_block(self, block: int) -> list[Sample]:
        members = self._complete_blocks.pop(block)
        self._complete_sizes[members[0].label] -= len(members)
        return members


def _get_index(sample: Sample) -> int:
    return sample.index


def _is_complete(members: list[Sample]) -> bool:
    return len({sample.digest for sample in members}) >= BLOCK_SIZE
