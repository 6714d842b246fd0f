"""Prototypes as int16 vectors, laid out for exact products.

Each row is centred and scaled by itself, so a huge row costs no other row precision. The scale
keeps every dot product below 2^31, so it is exact in any order of summation.
"""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from protoblend.aggregation.arithmetic import Floats, Integers
from protoblend.aggregation.jit import compile_kernel, compile_subroutine, map_ranges
from protoblend.aggregation.simd import BLOCK_PANEL_COUNT, BLOCK_ROW_COUNT, LANE_COUNT, view_row
from protoblend.aggregation.sites import SiteTable
from protoblend.protocol.limits import CLASS_COUNT

# Two int16 values in each element.
Pairs = NDArray[np.int32]
_CACHE_LINE_SIZE_BYTES = 64
_MIN_GROUPS_PER_THREAD = 16


class Panels(NamedTuple):
    """Every shared row. Peers form groups of LANE_COUNT, with a panel for each class they hold."""

    # `[class, dimension]`: subtracted from each row before it is quantized.
    centers: Floats
    # `[group, lane]`: the site index, or -1 for padding.
    group_sites: Integers
    # `[class, group + 1]`: the first panel of the class in this group or a later one.
    offsets: Integers
    # `[panel]`
    groups: Integers
    # `[panel, pair, lane]`
    values: Pairs
    # `[panel, lane]`, all 0 where the lane's site lacks the class.
    scales: Floats
    squared_norms: Floats
    weights: Floats
    # `[site, class]`: `squared_norms` by site.
    site_squared_norms: Floats


class Queries(NamedTuple):
    """The rows of one tile's sites, packed class by class, and the scratch space for products."""

    # `[query, class]`
    addresses: Integers
    # `[class]`
    row_counts: Integers
    # `[class, row]`: the query that the row belongs to.
    members: Integers
    # `[class, row, pair]`
    values: Pairs
    # `[class, row]`
    scales: Floats
    squared_norms: Floats
    centered_row: Floats
    products: NDArray[np.int32]


def build_panels(table: SiteTable, centers: Floats, weights: Floats, thread_count: int) -> Panels:
    """Quantize and pack the shared rows of `table`. `weights` is `[site, class]`."""
    peers = _order_peers(table.is_shared)
    group_count = -(-len(peers) // LANE_COUNT)
    group_sites = np.full((group_count, LANE_COUNT), -1)
    group_sites.ravel()[: len(peers)] = peers
    # Padding repeats the last peer here, so it adds no class to its group.
    has_panel = table.is_shared[np.where(group_sites < 0, peers[-1:], group_sites)].any(axis=1).T
    starts = np.concatenate([[0], has_panel.cumsum()])
    panel_count = int(starts[-1])
    panels = Panels(
        centers,
        group_sites,
        starts[np.arange(CLASS_COUNT)[:, None] * group_count + np.arange(group_count + 1)],
        np.nonzero(has_panel)[1].copy(),
        _allocate_aligned((panel_count, (table.dimension + 1) // 2, LANE_COUNT)),
        np.empty((panel_count, LANE_COUNT)),
        np.empty((panel_count, LANE_COUNT)),
        np.empty((panel_count, LANE_COUNT)),
        np.zeros(table.addresses.shape),
    )

    def pack_range(start: int, stop: int) -> None:
        scratch = allocate_queries(np.empty((LANE_COUNT, CLASS_COUNT), np.int64), table.dimension)
        _pack_groups(panels, table.addresses, weights, start, stop, scratch)

    range_size = max(-(-group_count // thread_count), _MIN_GROUPS_PER_THREAD)
    map_ranges(pack_range, group_count, range_size, thread_count)
    return panels


def allocate_queries(addresses: Integers, dimension: int) -> Queries:
    """Return the buffers that `quantize_queries` fills for the rows at `addresses`."""
    shape = (CLASS_COUNT, len(addresses) + BLOCK_ROW_COUNT)
    return Queries(
        addresses,
        np.empty(CLASS_COUNT, np.int64),
        np.empty(shape, np.int64),
        np.empty((*shape, (dimension + 1) // 2), np.int32),
        np.empty(shape),
        np.empty(shape),
        np.empty(dimension),
        np.empty((BLOCK_ROW_COUNT, BLOCK_PANEL_COUNT * LANE_COUNT), np.int32),
    )


def _order_peers(is_shared: NDArray[np.bool_]) -> Integers:
    """Return the peers, ordered so that a group's sites hold nearly the same classes."""
    # A rare class wastes the most lanes, so it is the most significant bit.
    bits = np.empty(CLASS_COUNT, np.int64)
    bits[np.argsort(-is_shared.sum(axis=0), kind="stable")] = 1 << np.arange(CLASS_COUNT)
    masks = is_shared @ bits
    peers = np.flatnonzero(masks)
    return peers[np.argsort(masks[peers], kind="stable")]


def _allocate_aligned(shape: tuple[int, ...]) -> Pairs:
    size_bytes = 4 * math.prod(shape)
    buffer = np.empty(size_bytes + _CACHE_LINE_SIZE_BYTES, np.uint8)
    start = -buffer.ctypes.data % _CACHE_LINE_SIZE_BYTES
    return buffer[start : start + size_bytes].view(np.int32).reshape(shape)


@compile_subroutine
def quantize_queries(queries: Queries, centers: Floats) -> None:
    """Fill `queries` from its addresses."""
    centered = queries.centered_row
    dimension = len(centered)
    max_level = np.floor(min(32767.0, np.sqrt((2.0**31 - 1) / dimension)))
    queries.row_counts[:] = 0
    for query in range(len(queries.addresses)):
        for label in range(CLASS_COUNT):
            if queries.addresses[query, label] == 0:
                continue
            row = view_row(queries.addresses[query, label], dimension)
            center = centers[label]
            # Magnitudes order like their bit patterns, and an integer maximum vectorizes.
            max_bits = 0
            for index in range(dimension):
                centered[index] = row[index] - center[index]
                max_bits = max(max_bits, np.float64(abs(centered[index])).view(np.int64))
            scale = np.int64(max_bits).view(np.float64) / max_level
            inverse_scale = 1.0 / scale if scale > 0 else 0.0
            row_index = queries.row_counts[label]
            levels = queries.values[label, row_index].view(np.int16)
            levels[-1] = 0
            squared_norm = 0
            for index in range(dimension):
                level = np.int32(np.rint(centered[index] * inverse_scale))
                levels[index] = level
                squared_norm += level * level
            queries.members[label, row_index] = query
            queries.scales[label, row_index] = scale
            queries.squared_norms[label, row_index] = scale * scale * squared_norm
            queries.row_counts[label] += 1


@compile_kernel
def _pack_groups(
    panels: Panels, addresses: Integers, weights: Floats, start: int, stop: int, rows: Queries
) -> None:
    for group in range(start, stop):
        sites = panels.group_sites[group]
        for lane in range(LANE_COUNT):
            for label in range(CLASS_COUNT):
                rows.addresses[lane, label] = (
                    addresses[sites[lane], label] if sites[lane] >= 0 else 0
                )
        quantize_queries(rows, panels.centers)
        for label in range(CLASS_COUNT):
            if rows.row_counts[label] == 0:
                continue
            panel = panels.offsets[label, group]
            # The values of absent lanes stay uninitialized: their scale of 0 cancels any product.
            for lane in range(LANE_COUNT):
                panels.scales[panel, lane] = 0.0
                panels.squared_norms[panel, lane] = 0.0
                panels.weights[panel, lane] = 0.0
            for row in range(rows.row_counts[label]):
                lane = rows.members[label, row]
                panels.scales[panel, lane] = rows.scales[label, row]
                panels.squared_norms[panel, lane] = rows.squared_norms[label, row]
                panels.weights[panel, lane] = weights[sites[lane], label]
                panels.site_squared_norms[sites[lane], label] = rows.squared_norms[label, row]
                source, target = rows.values[label, row], panels.values[panel, :, lane]
                for pair in range(len(source)):
                    target[pair] = source[pair]
