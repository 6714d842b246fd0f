"""Decides which blocks leave a full sample window.

Each decision depends only on the samples that the window holds at that moment. The result is
therefore the same however calls split a sequence of arrivals and corrections.
"""

import bisect
from collections import Counter, defaultdict
from collections.abc import Mapping

import numpy as np

from protoblend.protocol.limits import CLASS_COUNT, MIN_SAMPLE_COUNT
from protoblend.site.model.arrays import Booleans, Integers

# By the number of samples that arrived before them: each sample's index and new label.
Corrections = Mapping[int, list[tuple[int, int]]]
# The expiry, and the indices of the samples.
_Block = tuple[int, list[int]]


def select_retained(
    queues: Integers,
    labels: Integers,
    is_retired: Booleans,
    expiries: Integers,
    corrections: Corrections,
    window_size: int,
) -> Booleans:
    """Replay the arrivals and `corrections`, and evict a complete block at each overflow.

    `queues` form the blocks, and the current labels their classes. A negative label is withdrawn.
    Samples with `is_retired` have separate classes. A block has the expiry of its first sample.
    """
    is_retained, sample_count = np.ones(len(queues), bool), 0
    offsets = CLASS_COUNT * is_retired
    blocks = _BlockIndex(np.where(labels < 0, labels, labels + offsets).tolist())
    pending = defaultdict[int, list[int]](list)
    for index, queue in enumerate(queues.tolist()):
        pending[queue].append(index)
        if len(pending[queue]) == MIN_SAMPLE_COUNT:
            blocks.add_block((int(expiries[pending[queue][0]]), pending.pop(queue)))
        sample_count += 1
        if sample_count > window_size:
            is_retained[blocks.evict_block()] = False
            sample_count -= MIN_SAMPLE_COUNT
        for sample_index, label in corrections.get(index + 1, ()):
            if sample_index <= index:
                offset = 0 if label < 0 else int(offsets[sample_index])
                blocks.set_class(sample_index, label + offset)
    return is_retained


class _BlockIndex:
    """The complete blocks, grouped by the set of their samples' classes and sorted by expiry."""

    def __init__(self, sample_classes: list[int]) -> None:
        self._sample_classes = sample_classes
        self._sample_blocks: dict[int, _Block] = {}
        self._groups: dict[frozenset[int], list[_Block]] = {}
        self._block_counts = Counter[int]()

    def add_block(self, block: _Block) -> None:
        classes = self._get_classes(block)
        bisect.insort(self._groups.setdefault(classes, []), block)
        for class_index in classes:
            self._block_counts[class_index] += 1
        for index in block[1]:
            self._sample_blocks[index] = block

    def set_class(self, sample_index: int, class_index: int) -> None:
        if block := self._sample_blocks.get(sample_index):
            self._remove_block(block)
        self._sample_classes[sample_index] = class_index
        if block:
            self.add_block(block)

    def evict_block(self) -> list[int]:
        """Remove a withdrawn block, or else the first to expire whose rarest class is largest."""
        if withdrawn := self._groups.get(frozenset()):
            block = withdrawn[0]
        else:
            ranks = {index: (-count, index) for index, count in self._block_counts.items()}
            groups = [
                (max(classes, key=ranks.__getitem__), blocks)
                for classes, blocks in self._groups.items()
            ]
            # A class's size omits the blocks that it cannot lose, or it would lose all its others.
            sizes = Counter[int]()
            for index, blocks in groups:
                sizes[index] += len(blocks)
            _, _, block = min((-sizes[index], index, blocks[0]) for index, blocks in groups)
        self._remove_block(block)
        return block[1]

    def _remove_block(self, block: _Block) -> None:
        classes = self._get_classes(block)
        self._groups[classes].remove(block)
        if not self._groups[classes]:
            del self._groups[classes]
        self._block_counts.subtract(classes)
        for index in block[1]:
            del self._sample_blocks[index]

    def _get_classes(self, block: _Block) -> frozenset[int]:
        classes = self._sample_classes
        return frozenset([classes[index] for index in block[1] if classes[index] >= 0])
