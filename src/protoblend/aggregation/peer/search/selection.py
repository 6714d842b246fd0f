"""Each class's nearest holders for one site, found without sorting all peers.

Keys are consumed in small ascending batches. A batch takes only peers that hold an unfilled
class, so a rare class costs no more than a common one.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from protoblend.aggregation.arithmetic import Integers
from protoblend.aggregation.native.jit import compile_inline, compile_kernel, compile_subroutine
from protoblend.aggregation.native.simd import (
    LANE_COUNT,
    count_trailing_zeros,
    get_address,
    match_bits,
    match_range,
    prefetch_line,
    rank_lanes,
)
from protoblend.aggregation.peer.search.distances import NO_PEER_KEY, SITE_MASK, insert_lanes
from protoblend.protocol.limits import CLASS_COUNT

_MAX_BATCH_SIZE = 224
_WORD_SIZE = 64
_ALL_CLASSES = (1 << CLASS_COUNT) - 1
# Far keys are dropped if the others are at most this share.
_MAX_NEAR_SHARE = 0.2
# The median of this many rows is between two correct ones, whatever the third is.
MIN_MEDIAN_COUNT = 3


class ClassMasks(NamedTuple):
    """Bit c of a mask is set if the peer holds class c."""

    by_site: NDArray[np.int32]
    # In the order of the keys, and the union over each group of LANE_COUNT.
    by_column: NDArray[np.int32]
    by_group: NDArray[np.int32]


class Selection(NamedTuple):
    """The result of `select_holders` for each site of a tile, and its scratch space."""

    # `[label, query, rank]` and `[label, query]`.
    keys: Integers
    counts: Integers
    # `[label, query, MIN_MEDIAN_COUNT]`: see `find_median_holders`.
    median_keys: Integers
    # The first column of each group that holds an unfilled class.
    columns: Integers
    matches: Integers
    batch: Integers
    sorted_batch: Integers
    batch_masks: NDArray[np.int32]
    near_masks: NDArray[np.int32]
    near_group_masks: NDArray[np.int32]


def list_class_masks(site_masks: NDArray[np.int32], peers: Integers) -> ClassMasks:
    masks = site_masks[peers]
    return ClassMasks(site_masks, masks, np.bitwise_or.reduce(masks.reshape(-1, LANE_COUNT), 1))


def allocate_selection(query_count: int, peer_count: int, list_size: int) -> Selection:
    return Selection(
        np.empty((CLASS_COUNT, query_count, list_size), np.int64),
        np.empty((CLASS_COUNT, query_count), np.int64),
        np.empty((CLASS_COUNT, query_count, MIN_MEDIAN_COUNT), np.int64),
        np.empty(peer_count // LANE_COUNT, np.int64),
        np.empty(peer_count + 1, np.int64),
        np.empty(peer_count + _MAX_BATCH_SIZE, np.int64),
        np.empty(_MAX_BATCH_SIZE, np.int64),
        np.empty(_MAX_BATCH_SIZE + _WORD_SIZE, np.int32),
        np.empty(peer_count, np.int32),
        np.full(peer_count // LANE_COUNT, _ALL_CLASSES, np.int32),
    )


@compile_subroutine
def drop_far_keys(
    keys: Integers, max_key: int, masks: ClassMasks, selection: Selection
) -> tuple[Integers, ClassMasks]:
    """Return `keys` and `masks`, or if few keys are up to `max_key`, only those. Changes `keys`."""
    columns, near_count = selection.columns, 0
    for group in range(len(columns)):
        columns[group] = group * LANE_COUNT
        near_count += keys[group * LANE_COUNT] <= max_key
    if near_count > _MAX_NEAR_SHARE * len(columns):
        return keys, masks
    count = _collect_keys(keys, -1, max_key, masks.by_column, _ALL_CLASSES, columns, selection)
    group_count = -(-count // LANE_COUNT)
    keys, near_masks = keys[: group_count * LANE_COUNT], selection.near_masks
    for index in range(count):
        keys[index] = key = selection.batch[index]
        near_masks[index] = masks.by_site[np.uint64(key & SITE_MASK)]
    keys[count:] = NO_PEER_KEY
    return keys, ClassMasks(masks.by_site, near_masks, selection.near_group_masks[:group_count])


@compile_subroutine
def select_holders(
    keys: Integers, max_key: int, masks: ClassMasks, selection: Selection, query: int
) -> None:
    """Fill `selection` for `query` with each label's smallest `keys` up to `max_key`."""
    batch, sorted_batch, columns = (
        selection.batch,
        selection.sorted_batch,
        selection.columns[: len(masks.by_group)],
    )
    selection.counts[:, query] = 0
    unfilled_mask, last_key = _ALL_CLASSES, -1
    for group in range(len(columns)):
        columns[group] = group * LANE_COUNT
    while unfilled_mask != 0 and last_key < max_key:
        group_count = 0
        for column in columns:
            columns[np.uint64(group_count)] = column
            group_count += (
                masks.by_group[np.uint64(column) // np.uint64(LANE_COUNT)] & unfilled_mask != 0
            )
        columns = columns[:group_count]
        # The pivot is the sixth of one key from each group, so a batch has about 96 keys.
        count = 0
        for column in columns:
            batch[np.uint64(count)] = key = keys[np.uint64(column)]
            is_unfilled = masks.by_column[np.uint64(column)] & unfilled_mask != 0
            count += (key > last_key) & (key <= max_key) & is_unfilled
        pivot = _find_pivot(batch[:count], max_key)
        batch_size = _collect_keys(
            keys, last_key, pivot, masks.by_column, unfilled_mask, columns, selection
        )
        while batch_size > _MAX_BATCH_SIZE:
            batch_size, pivot = _shrink_batch(batch, batch_size)
        _sort_batch(batch, batch_size, selection.batch_masks, sorted_batch)
        unfilled_mask = _append_holders(batch_size, unfilled_mask, masks.by_site, selection, query)
        last_key = pivot


@compile_subroutine
def find_median_holders(
    keys: Integers, max_key: int, masks: ClassMasks, selection: Selection, query: int
) -> None:
    """Set `median_keys` for each class that has selected holders, but too few for a median.

    They are the smallest `keys` up to `max_key`, padded with NO_PEER_KEY.
    """
    for label in range(CLASS_COUNT):
        if 0 < selection.counts[label, query] < MIN_MEDIAN_COUNT:
            smallest = selection.median_keys[label, query]
            smallest[:] = NO_PEER_KEY
            for start in range(0, len(keys), LANE_COUNT):
                lanes = match_range(keys, start, -1, max_key)
                lanes &= match_bits(masks.by_column, start, 1 << label)
                insert_lanes(keys, start, lanes, smallest)


@compile_inline
def _find_pivot(sample: Integers, upper: int) -> int:
    """Return the sixth smallest key of `sample`, at most `upper`."""
    # Without a branch, each key passes through a sorting network that stays in registers.
    first = second = third = fourth = fifth = sixth = upper
    for key in sample:
        first, key = min(first, key), max(first, key)
        second, key = min(second, key), max(second, key)
        third, key = min(third, key), max(third, key)
        fourth, key = min(fourth, key), max(fourth, key)
        fifth, sixth = min(fifth, key), min(sixth, max(fifth, key))
    return sixth


@compile_inline
def _append_holders(
    batch_size: int,
    unfilled_mask: int,
    site_masks: NDArray[np.int32],
    selection: Selection,
    query: int,
) -> int:
    """Append the sorted batch to the lists of `unfilled_mask`. Return those that are not full."""
    batch, masks, list_size = selection.sorted_batch, selection.batch_masks, selection.keys.shape[2]
    for index in range(batch_size):
        masks[index] = site_masks[np.uint64(batch[index] & SITE_MASK)]
    masks[batch_size : batch_size + _WORD_SIZE] = 0
    labels = unfilled_mask
    while labels != 0:
        label = count_trailing_zeros(labels)
        holders, count = selection.keys[label, query], selection.counts[label, query]
        for start in range(0, batch_size, _WORD_SIZE):
            lanes = 0
            for offset in range(0, _WORD_SIZE, LANE_COUNT):
                lanes |= match_bits(masks, start + offset, 1 << label) << offset
            while (lanes != 0) & (count < list_size):
                holders[np.uint64(count)] = batch[np.uint64(start + count_trailing_zeros(lanes))]
                lanes, count = lanes & lanes - 1, count + 1
        selection.counts[label, query] = count
        unfilled_mask -= (count == list_size) << label
        labels &= labels - 1
    return unfilled_mask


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
    for start in range(0, len(keys), LANE_COUNT):
        insert_lanes(keys, start, match_range(keys, start, -1, smallest[-1]), smallest)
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
    columns: Integers,
    selection: Selection,
) -> int:
    """Fill the batch with the keys in (`lower`, `upper`] whose mask has one of `bits`.

    Returns their count. Matches are rare and random, so neither loop branches on them.
    """
    # A match is a group's first column, shifted above a bit for each matching lane.
    matches, batch = selection.matches, selection.batch
    # The next query's keys follow these, and a tile's keys exceed the L2 cache.
    match_count, next_address = 0, get_address(keys) + keys.nbytes
    for column in columns:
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
def _shrink_batch(batch: Integers, batch_size: int) -> tuple[int, int]:
    """Drop the keys above a new pivot. Return the new size and the pivot."""
    pivot, count = _find_pivot(batch[:batch_size:LANE_COUNT], NO_PEER_KEY), 0
    for index in range(batch_size):
        batch[count] = key = batch[index]
        count += key <= pivot
    return count, pivot


@compile_subroutine
def _sort_batch(
    batch: Integers, batch_size: int, ranks: NDArray[np.int32], output: Integers
) -> None:
    """Keys are unique, so the count of smaller keys is a key's index."""
    for start in range(0, batch_size, LANE_COUNT):
        rank_lanes(batch[:batch_size], start, ranks)
    for index in range(batch_size):
        output[np.uint64(ranks[index])] = batch[index]
