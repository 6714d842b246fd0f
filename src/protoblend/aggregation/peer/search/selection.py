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
    RANK_STEP,
    count_trailing_zeros,
    find_lane_minimums,
    get_address,
    match_bits,
    match_range,
    prefetch_line,
    rank_lanes,
)
from protoblend.aggregation.peer.search.distances import NO_PEER_KEY, SITE_MASK, insert_lanes
from protoblend.protocol.limits import CLASS_COUNT

# A batch's index fits in the low bits of an int32, below the leading bits of its key.
_INDEX_BIT_COUNT = 8
_MAX_BATCH_SIZE = 1 << _INDEX_BIT_COUNT
_WORD_SIZE = 64
_KEY_SIZE_BYTES = 8
_ALL_CLASSES = (1 << CLASS_COUNT) - 1
# Far keys are dropped if the others are at most this share.
_MAX_NEAR_SHARE = 0.2
# The median of this many rows is between two correct ones, whatever the third is.
MIN_MEDIAN_COUNT = 3


class ClassMasks(NamedTuple):
    """Bit c of a mask is set if the peer holds class c."""

    by_site: NDArray[np.int32]
    # In the order of the keys, and the union over each group of LANE_COUNT, padded with zeros.
    by_column: NDArray[np.int32]
    by_group: NDArray[np.int32]


class Selection(NamedTuple):
    """The result of `select_holders` for each site of a tile, and its scratch space."""

    # `[label, query, rank]` and `[label, query]`.
    keys: Integers
    counts: Integers
    # `[label, query, MIN_MEDIAN_COUNT]`: see `find_median_holders`.
    median_keys: Integers
    # `[group]`: the key and the mask of its first column. Then the minimum of each of their lanes.
    sample_keys: Integers
    sample_masks: NDArray[np.int32]
    minimums: Integers
    matches: Integers
    batch: Integers
    sorted_batch: Integers
    short_keys: NDArray[np.int32]
    batch_masks: NDArray[np.int32]
    near_masks: NDArray[np.int32]
    near_group_masks: NDArray[np.int32]


def list_class_masks(site_masks: NDArray[np.int32], peers: Integers) -> ClassMasks:
    masks = site_masks[peers]
    group_masks = np.zeros(len(peers) // LANE_COUNT + LANE_COUNT, np.int32)
    np.bitwise_or.reduce(masks.reshape(-1, LANE_COUNT), 1, out=group_masks[:-LANE_COUNT])
    return ClassMasks(site_masks, masks, group_masks)


def allocate_selection(query_count: int, peer_count: int, list_size: int) -> Selection:
    group_count = peer_count // LANE_COUNT + LANE_COUNT
    return Selection(
        np.empty((CLASS_COUNT, query_count, list_size), np.int64),
        np.empty((CLASS_COUNT, query_count), np.int64),
        np.empty((CLASS_COUNT, query_count, MIN_MEDIAN_COUNT), np.int64),
        np.empty(group_count, np.int64),
        np.empty(group_count, np.int32),
        np.empty(LANE_COUNT, np.int64),
        np.empty(peer_count + 1, np.int64),
        np.empty(peer_count + _MAX_BATCH_SIZE, np.int64),
        np.empty(_MAX_BATCH_SIZE, np.int64),
        np.empty(_MAX_BATCH_SIZE, np.int32),
        np.empty(_MAX_BATCH_SIZE + _WORD_SIZE, np.int32),
        np.empty(peer_count, np.int32),
        np.empty(group_count, np.int32),
    )


@compile_subroutine
def drop_far_keys(
    keys: Integers, max_key: int, masks: ClassMasks, selection: Selection
) -> tuple[Integers, ClassMasks]:
    """Return `keys` and `masks`, or if few keys are up to `max_key`, only those. Changes `keys`."""
    near_count = 0
    for column in range(0, len(keys), LANE_COUNT):
        near_count += keys[np.uint64(column)] <= max_key
    if near_count * LANE_COUNT > _MAX_NEAR_SHARE * len(keys):
        return keys, masks
    count = _collect_keys(keys, -1, max_key, masks, _ALL_CLASSES, selection)
    group_count = -(-count // LANE_COUNT)
    keys, near_masks = keys[: group_count * LANE_COUNT], selection.near_masks
    for index in range(count):
        keys[index] = key = selection.batch[index]
        near_masks[index] = masks.by_site[np.uint64(key & SITE_MASK)]
    keys[count:] = NO_PEER_KEY
    group_masks = selection.near_group_masks
    group_masks[:group_count], group_masks[group_count : group_count + LANE_COUNT] = _ALL_CLASSES, 0
    return keys, ClassMasks(masks.by_site, near_masks, group_masks)


@compile_subroutine
def select_holders(
    keys: Integers, max_key: int, masks: ClassMasks, selection: Selection, query: int
) -> None:
    """Fill `selection` for `query` with each label's smallest `keys` up to `max_key`."""
    batch, minimums, group_count = selection.batch, selection.minimums, len(keys) // LANE_COUNT
    sample_keys, sample_masks = selection.sample_keys[:group_count], selection.sample_masks
    for group in range(group_count):
        column = np.uint64(group * LANE_COUNT)
        sample_keys[group], sample_masks[group] = keys[column], masks.by_column[column]
    sample_masks[group_count : group_count + LANE_COUNT] = 0
    selection.counts[:, query] = 0
    unfilled_mask, last_key = _ALL_CLASSES, -1
    while unfilled_mask != 0 and last_key < max_key:
        # The pivot is about the seventh of one key from each group, so a batch has about 112 keys.
        minimums[:] = max_key
        find_lane_minimums(sample_keys, sample_masks, unfilled_mask, last_key, minimums)
        pivot = _find_pivot(minimums, max_key)
        batch_size = _collect_keys(keys, last_key, pivot, masks, unfilled_mask, selection)
        while batch_size > _MAX_BATCH_SIZE:
            batch_size, pivot = _shrink_batch(batch, batch_size)
        _sort_batch(batch[:batch_size], selection)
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


@compile_inline
def _collect_keys(
    keys: Integers, lower: int, upper: int, masks: ClassMasks, bits: int, selection: Selection
) -> int:
    """Fill the batch with the keys in (`lower`, `upper`] whose mask has one of `bits`.

    Returns their count. Matches are rare and random, so no loop branches on them.
    """
    # A match is a group's first column, shifted above a bit for each matching lane.
    matches, batch, match_count = selection.matches, selection.batch, 0
    # The next query's keys follow these, and a tile's keys exceed the L2 cache.
    next_address = get_address(keys) + keys.nbytes
    for first_group in range(0, len(keys) // LANE_COUNT, LANE_COUNT):
        groups = match_bits(masks.by_group, first_group, bits)
        while groups != 0:
            column = (first_group + count_trailing_zeros(groups)) * LANE_COUNT
            lanes = match_range(keys, column, lower, upper)
            lanes &= match_bits(masks.by_column, column, bits)
            prefetch_line(next_address + column * _KEY_SIZE_BYTES)
            prefetch_line(next_address + (column + LANE_COUNT // 2) * _KEY_SIZE_BYTES)
            matches[np.uint64(match_count)] = column << LANE_COUNT | lanes
            match_count += lanes != 0
            groups &= groups - 1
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


@compile_inline
def _sort_batch(batch: Integers, selection: Selection) -> None:
    """Write `sorted_batch`. A short key is unique, so the count of smaller ones is its index."""
    short_keys, ranks, output = selection.short_keys, selection.batch_masks, selection.sorted_batch
    lowest, highest, shift = NO_PEER_KEY, 0, 0
    for index in range(len(batch)):
        lowest, highest = min(lowest, batch[index]), max(highest, batch[index])
    if highest > lowest:
        # The exponent of the range, as a float64, is at least its bit length minus 1.
        bit_count = (np.float64(highest - lowest).view(np.int64) >> 52) - 1022
        shift = max(int(bit_count) + _INDEX_BIT_COUNT - 31, 0)
    for index in range(len(batch)):
        short_keys[index] = (batch[index] - lowest) >> shift << _INDEX_BIT_COUNT | index
    for start in range(0, len(batch), RANK_STEP):
        rank_lanes(short_keys[: len(batch)], start, ranks)
    for index in range(len(batch)):
        output[np.uint64(ranks[index])] = batch[index]
    # Keys with equal leading bits are rare, and still in the order of `batch`.
    is_sorted = True
    for index in range(len(batch) - 1):
        is_sorted &= output[index] < output[np.uint64(index + 1)]
    for index in range(1, 0 if is_sorted else len(batch)):
        position, key = index, output[index]
        while position > 0 and output[position - 1] > key:
            output[position], position = output[position - 1], position - 1
        output[position] = key
