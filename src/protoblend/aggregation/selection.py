"""Each class's nearest holders for one site, found without sorting all peers.

Keys are consumed in small ascending batches. After each batch, the peers that hold no unfilled
class are dropped, so a rare class scans only its own holders.
"""

from typing import NamedTuple

import numpy as np

from protoblend.aggregation.arithmetic import Integers
from protoblend.aggregation.distances import NO_PEER_KEY, SITE_MASK
from protoblend.aggregation.jit import compile_subroutine
from protoblend.protocol.limits import CLASS_COUNT

# Every peer holds this extra label, so its list is the nearest peers overall.
ANY_CLASS = CLASS_COUNT
_BATCH_SIZE = 96
_MAX_BATCH_SIZE = 192
# The pivot is the key of this rank among every (_BATCH_SIZE / _PIVOT_RANK)th key.
_PIVOT_RANK = 6


class Selection(NamedTuple):
    """The result of `select_holders` for each site of a tile, and its scratch space."""

    # `[query, label, rank]` and `[query, label]`, for the classes and ANY_CLASS.
    keys: Integers
    counts: Integers
    remaining: Integers
    batch: Integers
    sorted_batch: Integers


def allocate_selection(query_count: int, peer_count: int, list_size: int) -> Selection:
    return Selection(
        np.empty((query_count, CLASS_COUNT + 1, list_size), np.int64),
        np.empty((query_count, CLASS_COUNT + 1), np.int64),
        np.empty(peer_count + 1, np.int64),
        np.empty(peer_count + 1, np.int64),
        np.empty(_MAX_BATCH_SIZE, np.int64),
    )


@compile_subroutine
def select_holders(
    keys: Integers, max_key: int, class_masks: Integers, selection: Selection, query: int
) -> None:
    """Fill `selection` for `query` with each label's smallest `keys` up to `max_key`.

    Bit c of `class_masks[site]` is set if the site holds label c.
    """
    lists, counts = selection.keys[query], selection.counts[query]
    counts[:] = 0
    remaining, batch = selection.remaining, selection.batch
    remaining_count = _copy_smaller(keys, len(keys), min(max_key, NO_PEER_KEY - 1), remaining)
    unfilled_mask = (1 << len(counts)) - 1
    while remaining_count > 0:
        pivot = _choose_pivot(remaining, remaining_count, selection.sorted_batch)
        batch_size = _copy_smaller(remaining, remaining_count, pivot, batch)
        while batch_size > _MAX_BATCH_SIZE:
            pivot = _choose_pivot(batch, batch_size, selection.sorted_batch)
            batch_size = _copy_smaller(batch, batch_size, pivot, batch)
        # Keys are unique, so the count of smaller keys is a key's index. This loop vectorizes.
        for index in range(batch_size):
            rank = 0
            for other in range(batch_size):
                rank += batch[other] < batch[index]
            selection.sorted_batch[rank] = batch[index]
        for label in range(len(counts)):
            count = counts[label]
            for index in range(batch_size):
                if count == lists.shape[1]:
                    break
                key = selection.sorted_batch[index]
                lists[label, count] = key
                count += class_masks[key & SITE_MASK] >> label & 1
            counts[label] = count
            if count == lists.shape[1]:
                unfilled_mask &= ~(1 << label)
        if unfilled_mask == 0:
            return
        kept_count = 0
        for index in range(remaining_count):
            key = remaining[index]
            remaining[kept_count] = key
            kept_count += (key > pivot) & (class_masks[key & SITE_MASK] & unfilled_mask != 0)
        remaining_count = kept_count


@compile_subroutine
def _copy_smaller(keys: Integers, key_count: int, max_key: int, output: Integers) -> int:
    """Copy the keys up to `max_key` to `output` without a branch, and return their count."""
    count = 0
    for index in range(key_count):
        key = keys[index]
        output[np.uint64(count)] = key
        count += key <= max_key
    return count


@compile_subroutine
def _choose_pivot(keys: Integers, key_count: int, smallest: Integers) -> int:
    """Return a key with about _BATCH_SIZE keys up to it, or NO_PEER_KEY if there are few keys."""
    if key_count <= _BATCH_SIZE + _BATCH_SIZE // 2:
        return NO_PEER_KEY
    smallest[:_PIVOT_RANK] = NO_PEER_KEY
    for index in range(0, key_count, _BATCH_SIZE // _PIVOT_RANK):
        key = keys[index]
        if key < smallest[_PIVOT_RANK - 1]:
            for rank in range(_PIVOT_RANK):
                smallest[rank], key = min(smallest[rank], key), max(smallest[rank], key)
    return smallest[_PIVOT_RANK - 1]  # type: ignore[no-any-return]
