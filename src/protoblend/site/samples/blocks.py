"""Groups samples into blocks, and decides which leave a full window.

Each label has a queue, whose open block new samples join in order of arrival. The block is complete
once it has `BLOCK_SIZE` distinct rows, so a repeated row has its full weight, but fills no block.
No correction moves a sample. A site that restores an older state and reads the same samples again
therefore forms the same blocks.
"""

import bisect
import heapq
from collections.abc import Iterable
from dataclasses import dataclass

import numpy as np

from protoblend.protocol.limits import CLASS_COUNT
from protoblend.site.arrays import Integers
from protoblend.site.samples.block_log import (
    BLOCK_SIZE,
    NO_BLOCK,
    NORMAL_NOISE,
    WITHHELD_ROW,
    encode_entry,
)
from protoblend.site.samples.keys import compute_member_keys
from protoblend.site.samples.label_log import LABEL_BITS, NO_LABEL, LabelLog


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
    # The label that the sample arrived with.
    queue: int
    # Whether `add_samples` gave the label, and the table of imported labels does not know it yet.
    is_direct: int
    # Not stored, because the log of blocks has it.
    block: int = NO_BLOCK


class BlockIndex:
    """Sets the field `block` of the samples that it holds."""

    def __init__(
        self, samples: Iterable[Sample], vacancies: Integers, log_length: int, max_extension: int
    ) -> None:
        """A block's life is extended by a pseudorandom number of samples below `max_extension`."""
        self._log_length, self._max_extension = log_length, max_extension
        self._new_entries: list[int] = []
        # By key: the block of each withdrawn member in `_new_entries`.
        self._vacated_blocks: dict[int, int] = {}
        self._open_blocks: list[list[Sample]] = [[] for _ in range(CLASS_COUNT)]
        # By key: the withdrawn members of open blocks.
        self._vacancies = {
            key: Sample(index, NO_LABEL, np.nan, key, digest, queue, False)
            for index, key, digest, queue in vacancies.tolist()
        }
        # By class: its members of each complete block, a heap of (expiry, block), and their number.
        self._groups: list[dict[int, list[Sample]]] = [{} for _ in range(CLASS_COUNT)]
        self._expiries: list[list[tuple[int, int]]] = [[] for _ in range(CLASS_COUNT)]
        self._class_sizes = CLASS_COUNT * [0]
        # By class: the index of each group's first member, ascending.
        self._first_indices: list[list[int]] = [[] for _ in range(CLASS_COUNT)]
        # By class: a heap of (first index, expiry, block) of the expired groups that are too new.
        self._deferred: list[list[tuple[int, int, int]]] = [[] for _ in range(CLASS_COUNT)]
        for sample in sorted([*samples, *self._vacancies.values()], key=_get_index):
            if sample.block == NO_BLOCK:
                self._join_open_block(sample)
            else:
                self._join_group(sample)

    def add_sample(self, sample: Sample) -> None:
        """A sample that has a `block` returns to it."""
        sample.block = self._vacated_blocks.pop(sample.key, sample.block)
        if sample.block != NO_BLOCK:
            self._join_group(sample)
            return
        if vacancy := self._fill_vacancy(sample.key):
            sample.queue = vacancy.queue
        self._join_open_block(sample)

    def withhold_sample(self, sample: Sample) -> None:
        """Add a sample that is never published."""
        key = compute_member_keys(sample.key, sample.digest)
        self._record_block([sample], [encode_entry(key, WITHHELD_ROW, NORMAL_NOISE)])

    def set_label(self, sample: Sample, label: int) -> None:
        """`NO_LABEL` removes the sample."""
        if sample.block == NO_BLOCK:
            sample.label = label
            if label == NO_LABEL:
                self._vacancies[sample.key] = sample
            return
        for member in self._remove_group(sample.label, sample.block):
            if member is not sample:
                self._join_group(member)
        sample.label = label
        if label != NO_LABEL:
            self._join_group(sample)

    def set_key(self, sample: Sample, key: int) -> None:
        """The caller renames the sample in the log of blocks, and then builds a new index."""
        sample.key = key
        self._fill_vacancy(key)
        if sample.block != NO_BLOCK:
            # The key decides the expiry.
            self.set_label(sample, sample.label)

    def evict_samples(self) -> list[Sample]:
        """Remove the largest class's members of its first block to expire, and return them.

        The newer half of the class's blocks stays, however early they expire.
        If an open block is larger than that class, its oldest member leaves instead.
        """
        size, longest = max(self._class_sizes), max(self._open_blocks, key=len)
        if len(longest) > size:
            oldest = longest.pop(0)
            return [] if self._vacancies.pop(oldest.key, None) else [oldest]
        label = self._class_sizes.index(size)
        first_indices, deferred = self._first_indices[label], self._deferred[label]
        max_index = first_indices[(len(first_indices) - 1) // 2]
        while deferred and deferred[0][0] <= max_index:
            heapq.heappush(self._expiries[label], heapq.heappop(deferred)[1:])
        while True:
            expiry, block = heapq.heappop(self._expiries[label])
            members = self._groups[label].get(block)
            if members and self._compute_expiry(members[0]) == expiry:
                if members[0].index <= max_index:
                    return self._remove_group(label, block)
                heapq.heappush(deferred, (members[0].index, expiry, block))

    def flush_blocks(self, log: LabelLog) -> LabelLog:
        """Return `log` with the blocks that were completed since the last call."""
        entries, self._new_entries, self._vacated_blocks = self._new_entries, [], {}
        return log.append_entries(np.array(entries, np.int64)) if entries else log

    def export_vacancies(self) -> Integers:
        """Return the index, key, digest and queue of each withdrawn member of an open block."""
        rows = [(old.index, old.key, old.digest, old.queue) for old in self._vacancies.values()]
        return np.array(sorted(rows), np.int64).reshape(-1, 4)

    def _fill_vacancy(self, key: int) -> Sample | None:
        if vacancy := self._vacancies.pop(key, None):
            self._open_blocks[vacancy.queue].remove(vacancy)
        return vacancy

    def _join_open_block(self, sample: Sample) -> None:
        members = self._open_blocks[sample.queue]
        members.append(sample)
        # A repeat of the previous row completes nothing, and an open block may be long.
        if len(members) < BLOCK_SIZE or members[-2].digest == sample.digest:
            return
        if len(digests := [*{member.digest: None for member in members}]) == BLOCK_SIZE:
            self._open_blocks[sample.queue] = []
            entries = [
                encode_entry(
                    compute_member_keys(member.key, member.digest),
                    digests.index(member.digest),
                    NORMAL_NOISE,
                )
                for member in members
            ]
            self._record_block(members, entries)

    def _record_block(self, members: list[Sample], entries: list[int]) -> None:
        for member in members:
            member.block = self._log_length
            if member.label == NO_LABEL:
                self._vacated_blocks[member.key] = self._vacancies.pop(member.key).block
            else:
                self._join_group(member)
        self._new_entries += entries
        self._log_length += len(entries)

    def _join_group(self, sample: Sample) -> None:
        """The oldest member of a group is its first, and gives it its expiry."""
        members = self._groups[sample.label].setdefault(sample.block, [])
        members.append(sample)
        if sample.index < members[0].index:
            self._remove_first_index(sample.label, members[0].index)
            members[0], members[-1] = sample, members[0]
        if members[0] is sample:
            bisect.insort(self._first_indices[sample.label], sample.index)
            expiry = self._compute_expiry(sample)
            heapq.heappush(self._expiries[sample.label], (expiry, sample.block))
        self._class_sizes[sample.label] += 1

    def _remove_group(self, label: int, block: int) -> list[Sample]:
        members = self._groups[label].pop(block)
        self._class_sizes[label] -= len(members)
        self._remove_first_index(label, members[0].index)
        return members

    def _remove_first_index(self, label: int, index: int) -> None:
        first_indices = self._first_indices[label]
        del first_indices[bisect.bisect_left(first_indices, index)]

    def _compute_expiry(self, sample: Sample) -> int:
        return sample.index + (sample.key >> LABEL_BITS) % self._max_extension


def _get_index(sample: Sample) -> int:
    return sample.index
