"""Peers' quantized rows, laid out for `multiply_block`."""

from typing import NamedTuple

import numpy as np

from protoblend.aggregation.arithmetic import Floats, Integers
from protoblend.aggregation.native.jit import compile_kernel, map_ranges
from protoblend.aggregation.native.products import LEVEL_OFFSETS
from protoblend.aggregation.native.simd import (
    LANE_COUNT,
    allocate_aligned,
    get_address,
    prefetch_row,
    transpose_words,
)
from protoblend.aggregation.quantization import PeerRows, Words
from protoblend.aggregation.sites import ROW_BITS, ROW_COUNT
from protoblend.protocol.limits import CLASS_COUNT

_MIN_GROUPS_PER_THREAD = 16


class Panels(NamedTuple):
    """Some peers' rows. Peers form groups of LANE_COUNT, with a panel for each row they hold."""

    rows: PeerRows
    # `[group, lane]`: the site index, or -1 for padding.
    group_sites: Integers
    # `[row, group + 1]`: the first panel of the row in this group or a later one.
    offsets: Integers
    # `[panel]`
    groups: Integers
    # `[panel, word, lane]`
    values: Words
    # `[panel, lane]`, 0 where the lane's site lacks the row.
    scales: Floats
    squared_norms: Floats
    # `[group, row, lane]`: 0 where the lane's site lacks the row.
    weights: Floats


def build_panels(rows: PeerRows, peers: Integers, thread_count: int = 1) -> Panels:
    """Pack the `rows` of `peers`."""
    quantizer = rows.quantizer
    peers, masks = peers.copy(), rows.masks[peers]
    _order_peers(masks, peers, np.empty(CLASS_COUNT + 1, np.int64))
    group_count = -(-len(peers) // LANE_COUNT)
    group_sites = np.full((group_count, LANE_COUNT), -1)
    group_sites.ravel()[: len(peers)] = peers
    group_masks = np.bitwise_or.reduceat(masks, np.arange(0, len(peers), LANE_COUNT))
    has_panel = ROW_BITS[:, None] & group_masks != 0
    starts = np.concatenate([[0], has_panel.cumsum()])
    panel_count = int(starts[-1])
    panels = Panels(
        rows,
        group_sites,
        starts[np.arange(ROW_COUNT)[:, None] * group_count + np.arange(group_count + 1)],
        np.nonzero(has_panel)[1].copy(),
        allocate_aligned((panel_count, quantizer.word_count, LANE_COUNT), np.int32),
        allocate_aligned((panel_count, LANE_COUNT), np.float64),
        allocate_aligned((panel_count, LANE_COUNT), np.float64),
        allocate_aligned((group_count, ROW_COUNT, LANE_COUNT), np.float64),
    )

    def pack_range(start: int, stop: int) -> None:
        _pack_groups(panels, start, stop, *np.empty((2, LANE_COUNT), np.int64))

    range_size = max(-(-group_count // thread_count), _MIN_GROUPS_PER_THREAD)
    map_ranges(pack_range, group_count, range_size, thread_count)
    return panels


@compile_kernel
def _order_peers(masks: Integers, peers: Integers, stops: Integers) -> None:
    """Reorder `peers` and their class `masks` so that a group's sites hold nearly the same classes.

    Each range is split by the class that the fewest of its peers hold, since that class would
    waste the most lanes. `stops` is the stack of the ends of the pending ranges.
    """
    start, depth = 0, 1
    stops[0] = len(peers)
    while depth > 0:
        stop = stops[depth - 1]
        split_label, split_count = -1, stop - start
        part, any_mask, all_mask = masks[start:stop], 0, -1
        for index in range(len(part)):
            any_mask, all_mask = any_mask | part[index], all_mask & part[index]
        for label in range(CLASS_COUNT):
            count = 0
            for index in range(len(part) if (any_mask & ~all_mask) >> label & 1 else 0):
                count += part[index] >> label & 1
            if 0 < count < split_count:
                split_label, split_count = label, count
        if split_label < 0:
            start, depth = stop, depth - 1
            continue
        middle = start
        for index in range(start, stop):
            if masks[index] >> split_label & 1:
                masks[index], masks[middle] = masks[middle], masks[index]
                peers[index], peers[middle] = peers[middle], peers[index]
                middle += 1
        stops[depth] = middle
        depth += 1


@compile_kernel
def _pack_groups(
    panels: Panels, start: int, stop: int, indices: Integers, addresses: Integers
) -> None:
    """`indices` and `addresses` are scratch space: each lane's next row in `rows.values`."""
    rows = panels.rows
    level_offset = LEVEL_OFFSETS[rows.quantizer.layout]
    base_address, stride = get_address(rows.values), rows.values.strides[0]
    for group in range(start, stop):
        sites = panels.group_sites[group]
        for lane in range(LANE_COUNT):
            indices[lane] = rows.starts[sites[lane]]
            later_site = panels.group_sites[min(group + 1, stop - 1), lane]
            prefetch_row(base_address + rows.starts[later_site] * stride, rows.values.shape[1])
            for values in rows.scales, rows.squared_norms, rows.weights:
                prefetch_row(get_address(values[later_site]), 2 * ROW_COUNT + LANE_COUNT)
        for label in range(ROW_COUNT):
            for lane in range(LANE_COUNT):
                panels.weights[group, label, lane] = 0.0
            panel = panels.offsets[label, group]
            if panel == panels.offsets[label, group + 1]:
                continue
            for lane in range(LANE_COUNT):
                # An absent lane gets the levels of row 0: its scale of 0 cancels any product.
                site, addresses[lane] = sites[lane], base_address
                panels.scales[panel, lane] = panels.squared_norms[panel, lane] = 0.0
                if site >= 0 and rows.masks[site] >> label & 1:
                    panels.scales[panel, lane] = rows.scales[site, label]
                    panels.squared_norms[panel, lane] = rows.squared_norms[site, label]
                    panels.weights[group, label, lane] = rows.weights[site, label]
                    addresses[lane] += indices[lane] * stride
                    indices[lane] += 1
                    prefetch_row(addresses[lane] + stride, rows.values.shape[1])
            transpose_words(addresses, level_offset, panels.values[panel])
