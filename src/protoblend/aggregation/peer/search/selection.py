"""Each class's nearest holders for one site, found without sorting all peers.

Keys are consumed in small ascending batches. A batch takes only peers that hold an unfilled
class, so a rare class costs no more than a common one.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from protoblend.aggregation.arithmetic import Integers
from protoblend.aggregation.native.jit import compile_kernel, compile_subroutine
from protoblend.aggregation.native.simd import (
    LANE_COUNT,
    count_trailing_zeros,
    match_bits,
    match_range,
    prefetch_line,
)
from protoblend.aggregation.peer.search.distances import (
    NO_PEER_KEY,
    SITE_MASK,
    insert_key,
    insert_keys,
)
from protoblend.protocol.limits import CLASS_COUNT

# The pivot is the key of this rank among one key of each group, so a batch has about 96 keys.
_PIVOT_RANK = 6
_MAX_BATCH_SIZE = 224
# The ranking loop is fastest on a multiple of this many keys.
_PADDING_SIZE = 32


class ClassMasks(NamedTuple):
    """Bit c of a mask is set if the peer holds class c."""

    by_site: NDArray[np.int32]
    # In the order of the keys.
    by_column: NDArray[np.int32]


class Selection(NamedTuple):
    """The result of `select_holders` for each site of a tile, and its scratch space."""

    # `[label, query, rank]` and `[label, query]`.
    keys: Integers
    counts: Integers
    matches: Integers
    batch: Integers
    sorted_batch: Integers


def allocate_selection(query_count: int, peer_count: int, list_size: int) -> Selection:
    return Selection(
        np.empty((CLASS_COUNT, query_count, list_size), np.int64),
        np.empty((CLASS_COUNT, query_count), np.int64),
        np.empty(peer_count + 1, np.int64),
        np.empty(peer_count + _MAX_BATCH_SIZE, np.int64),
        np.empty(_MAX_BATCH_SIZE, np.int64),
    )


@compile_subroutine
def select_holders(
    keys: Integers, max_key: int, masks: ClassMasks, selection: Selection, query: int
) -> None:
    """Fill `selection` for `query` with each label's smallest `keys` up to `max_key`."""
    batch, sorted_batch = selection.batch, selection.sorted_batch
    list_size = selection.keys.shape[2]
    selection.counts[:, query] = 0
    unfilled_mask = (1 << CLASS_COUNT) - 1
    last_key = -1
    while unfilled_mask != 0 and last_key < max_key:
        sorted_batch[:_PIVOT_RANK] = max_key
        for column in range(0, len(keys), LANE_COUNT):
            is_eligible = (keys[column] > last_key) & (masks.by_column[column] & unfilled_mask != 0)
            insert_key(keys[column] if is_eligible else max_key, sorted_batch, _PIVOT_RANK)
        pivot = sorted_batch[_PIVOT_RANK - 1]
        batch_size = _collect_keys(keys, last_key, pivot, masks.by_column, unfilled_mask, selection)
        while batch_size > _MAX_BATCH_SIZE:
            batch_size, pivot = _shrink_batch(batch, batch_size, sorted_batch)
        _sort_batch(batch, batch_size, sorted_batch)
        for index in range(batch_size):
            batch[index] = masks.by_site[np.uint64(sorted_batch[index] & SITE_MASK)]
        for label in range(CLASS_COUNT):
            if unfilled_mask >> label & 1:
                holders, count = selection.keys[label, query], selection.counts[label, query]
                for index in range(batch_size):
                    holders[np.uint64(count)] = sorted_batch[index]
                    count += batch[index] >> label & 1
                    if count == list_size:
                        unfilled_mask -= 1 << label
                        break
                selection.counts[label, query] = count
        last_key = pivot


def list_smallest_keys(keys: Integers, count: int) -> Integers:
    """Return each row's `count` smallest `keys`, ascending and padded with NO_PEER_KEY."""
    smallest = np.empty((len(keys), count), np.int64)
    _list_smallest_keys(keys, smallest)
    return smallest


@compile_kernel
def _list_smallest_keys(keys: Integers, smallest: Integers) -> None:
    for query in range(len(keys)):
        find_smallest_keys(keys[query], NO_PEER_KEY - 1, smallest[query])


@compile_subroutine
def find_smallest_keys(keys: Integers, max_key: int, smallest: Integers) -> int:
    """Write the smallest `keys` up to `max_key` to `smallest`, ascending. Return their count."""
    smallest[:] = max_key + 1
    insert_keys(keys, smallest)
    count = 0
    for key in smallest:
        count += key <= max_key
    return count


@compile_subroutine
def _collect_keys(
    keys: Integers,
    lower: int,
    upper: int,
    masks: NDArray[np.int32],
    bits: int,
    selection: Selection,
) -> int:
    """Fill the batch with the keys in (`lower`, `upper`] whose mask has one of `bits`.

    Returns their count. Matches are rare and random, so neither loop branches on them.
    """
    # A match is a group's first column, shifted above a bit for each matching lane.
    matches, batch = selection.matches, selection.batch
    # The next query's keys follow these, and a tile's keys exceed the L2 cache.
    match_count, next_address = 0, np.int64(keys.ctypes.data) + keys.nbytes
    for column in range(0, len(keys), LANE_COUNT):
        lanes = match_range(keys, column, lower, upper) & match_bits(masks, column, bits)
        prefetch_line(next_address + column * keys.itemsize)
        prefetch_line(next_address + (column + LANE_COUNT // 2) * keys.itemsize)
        matches[np.uint64(match_count)] = column << LANE_COUNT | lanes
        match_count += lanes != 0
    index = 0
    while index < match_count:
        match = matches[index]
        batch[index] = keys[np.uint64((match >> LANE_COUNT) + count_trailing_zeros(match))]
        match &= match - 1
        matches[np.uint64(match_count)] = match
        match_count += match & (1 << LANE_COUNT) - 1 != 0
        index += 1
    return match_count


@compile_subroutine
def _shrink_batch(batch: Integers, batch_size: int, smallest: Integers) -> tuple[int, int]:
    """Drop the keys above a new pivot. Return the new size and the pivot."""
    smallest[:_PIVOT_RANK] = NO_PEER_KEY
    for index in range(0, batch_size, LANE_COUNT):
        insert_key(batch[index], smallest, _PIVOT_RANK)
    pivot, count = smallest[_PIVOT_RANK - 1], 0
    for index in range(batch_size):
        batch[count] = key = batch[index]
        count += key <= pivot
    return count, pivot


@compile_subroutine
def _sort_batch(batch: Integers, batch_size: int, output: Integers) -> None:
    """Keys are unique, so the count of smaller keys is a key's index. Counting vectorizes."""
    padded_size = (batch_size + _PADDING_SIZE - 1) // _PADDING_SIZE * _PADDING_SIZE
    batch[batch_size:padded_size] = NO_PEER_KEY
    for index in range(batch_size):
        rank = 0
        for other in range(padded_size):
            rank += batch[other] < batch[index]
        output[rank] = batch[index]
