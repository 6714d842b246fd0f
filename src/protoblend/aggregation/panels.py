"""Peers' quantized rows, laid out for `multiply_block`."""

from typing import NamedTuple

import numpy as np

from protoblend.aggregation.arithmetic import Floats, Integers
from protoblend.aggregation.native.jit import compile_kernel, map_ranges
from protoblend.aggregation.native.simd import LANE_COUNT, allocate_aligned
from protoblend.aggregation.quantization import (
    Quantizer,
    Queries,
    Words,
    allocate_queries,
    quantize_queries,
)
from protoblend.aggregation.sites import ROW_BITS, ROW_COUNT
from protoblend.protocol.limits import CLASS_COUNT

# XOR with this adds BYTE_OFFSET to each of the four int8 levels in a word.
_BYTE_SIGN_BITS = 0x80808080
_MIN_GROUPS_PER_THREAD = 16


class SiteRows(NamedTuple):
    """Rows to pack. A site has one for each class, and may have one more at MEAN_ROW."""

    # `[site, row]`: both are 0 for an absent row.
    addresses: Integers
    weights: Floats
    # `[site]`: bit r is set if other sites may use the site's row r.
    masks: Integers


class Panels(NamedTuple):
    """Some peers' rows. Peers form groups of LANE_COUNT, with a panel for each row they hold."""

    quantizer: Quantizer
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

    def scatter_to_sites(self, values: Floats, output: Floats) -> None:
        """Copy the `[panel, lane]` `values` to the `[site, row]` `output`."""
        rows = np.repeat(np.arange(ROW_COUNT), self.offsets[:, -1] - self.offsets[:, 0])
        indices = self.group_sites[self.groups] * ROW_COUNT + rows[:, None]
        is_site = indices >= 0
        output.ravel()[indices[is_site]] = values[is_site]


def build_panels(
    rows: SiteRows, peers: Integers, quantizer: Quantizer, thread_count: int = 1
) -> Panels:
    """Quantize and pack the `rows` of `peers`."""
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
        quantizer,
        group_sites,
        starts[np.arange(ROW_COUNT)[:, None] * group_count + np.arange(group_count + 1)],
        np.nonzero(has_panel)[1].copy(),
        allocate_aligned((panel_count, quantizer.word_count, LANE_COUNT), np.int32),
        allocate_aligned((panel_count, LANE_COUNT), np.float64),
        allocate_aligned((panel_count, LANE_COUNT), np.float64),
        allocate_aligned((group_count, ROW_COUNT, LANE_COUNT), np.float64),
    )

    def pack_range(start: int, stop: int) -> None:
        scratch = allocate_queries(LANE_COUNT, quantizer)
        _pack_groups(panels, rows.addresses, rows.weights, start, stop, scratch)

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
        for label in range(CLASS_COUNT):
            count = 0
            for mask in masks[start:stop]:
                count += mask >> label & 1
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
    panels: Panels, addresses: Integers, weights: Floats, start: int, stop: int, rows: Queries
) -> None:
    sign_bits = _BYTE_SIGN_BITS if panels.quantizer.uses_bytes else 0
    for group in range(start, stop):
        sites = panels.group_sites[group]
        quantize_queries(rows, sites, addresses, panels.quantizer)
        for label in range(ROW_COUNT):
            for lane in range(LANE_COUNT):
                panels.weights[group, label, lane] = 0.0
            if rows.row_counts[label] == 0:
                continue
            panel = panels.offsets[label, group]
            # The values of absent lanes stay uninitialized: their scale of 0 cancels any product.
            for lane in range(LANE_COUNT):
                panels.scales[panel, lane] = 0.0
                panels.squared_norms[panel, lane] = 0.0
            for row in range(rows.row_counts[label]):
                lane = rows.members[label, row]
                panels.scales[panel, lane] = rows.scales[label, row]
                panels.squared_norms[panel, lane] = rows.squared_norms[label, row]
                panels.weights[group, label, lane] = weights[sites[lane], label]
                source, target = rows.values[label, row], panels.values[panel, :, lane]
                for word in range(len(source)):
                    target[word] = source[word] ^ sign_bits
