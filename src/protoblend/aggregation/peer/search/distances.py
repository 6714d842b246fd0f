"""The pooled distance from each site of a tile to every candidate peer.

A distance and the peer's site index are packed into one int64 key: the top 40 bits of the float64
distance, then the index. Keys are unique, and they order by distance with ties by site id.
"""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from protoblend.aggregation.arithmetic import Floats, Integers
from protoblend.aggregation.native.amx import AMX_BLOCK_SIZE, multiply_amx
from protoblend.aggregation.native.jit import compile_inline, compile_kernel, compile_subroutine
from protoblend.aggregation.native.products import (
    AMX_LAYOUT,
    BLOCK_PANEL_COUNT,
    BLOCK_ROW_COUNT,
    multiply_block,
)
from protoblend.aggregation.native.simd import (
    LANE_COUNT,
    allocate_aligned,
    are_lanes_equal,
    count_trailing_zeros,
    fill_lanes,
    get_address,
    load_lanes,
    prefetch_line,
    prefetch_row,
    store_keys,
)
from protoblend.aggregation.panels import Panels
from protoblend.aggregation.peer.rule import BANDWIDTH_RANK, PeerParameters, pool_distance
from protoblend.aggregation.quantization import (
    PeerRows,
    Queries,
    SiteRows,
    Words,
    allocate_queries,
    quantize_queries,
)
from protoblend.aggregation.sites import ROW_COUNT, TILE_SIZE, split_evenly

SITE_BIT_COUNT = 24
SITE_MASK = (1 << SITE_BIT_COUNT) - 1
# The key of a site itself, of padding and of a peer with no shared class. Its distance is infinite.
NO_PEER_KEY = 0x7FF << 52
# A chunk is BLOCK_PANEL_COUNT groups of peers. It is multiplied with a block of queries at a time,
# which have about this many rows, so that the products stay in the L2 cache.
_CHUNK_SIZE = BLOCK_PANEL_COUNT * LANE_COUNT
_QUERY_BLOCK_ROW_COUNT = 1024
_QUERY_BLOCK_STEP = math.lcm(BLOCK_ROW_COUNT, AMX_BLOCK_SIZE)
_PREFETCH_PARTS_PER_PANEL = 8
# One row of a query. `product_index` is the flat index of its first product in `products`.
_ROW_DTYPE = np.dtype(
    [("double_scale", "f8"), ("squared_norm", "f8"), ("reliability", "f8"), ("product_index", "i8")]
)
# Bounds the memory of a part's keys.
_MAX_DOUBLED_PART_PEER_COUNT = 8192


class _Workspace(NamedTuple):
    queries: Queries
    # `[query]`: 1 over the sum of its reliabilities, and a bit for each of its rows.
    inverse_evidence: Floats
    query_masks: Integers
    # `[query, row]` of _ROW_DTYPE.
    query_rows: NDArray[np.void]
    # The queries in a block, and `[block + 1, row]`: the block's first index into `queries`.
    block_size: int
    block_starts: Integers
    # `[row of any query of the block, _CHUNK_SIZE]`
    products: Words
    # `[group of the chunk]`: a bit for each row that has a panel.
    group_masks: Integers
    # `[group of the chunk, row]`: the flat index of the panel's first lane, and its column in
    # `products`.
    panel_indices: Integers
    # The addresses of the next chunk's panels.
    next_addresses: Integers
    nearest_keys: Integers


class Comparison(NamedTuple):
    # `[query, peer]`, with peers in the order of `Panels.group_sites`.
    keys: Integers
    # `[query, BANDWIDTH_RANK]`: the smallest keys, ascending.
    nearest_keys: Integers
    queries: Queries


def compare_rows(
    panels: Panels,
    queries: SiteRows,
    own_sites: Integers,
    parameters: PeerParameters,
    own_rows: PeerRows | None = None,
) -> Comparison:
    """Query q is site `own_sites[q]` of `panels.rows`, and not its own peer, unless that is -1.

    With `own_rows`, it is that site of those instead, which only saves quantizing it again.
    """
    query_count = len(own_sites)
    keys = allocate_aligned((query_count, panels.group_sites.size), np.int64)
    row_count = int(np.count_nonzero(queries.addresses))
    step_count = _QUERY_BLOCK_ROW_COUNT * query_count // (_QUERY_BLOCK_STEP * max(row_count, 1))
    block_size = _QUERY_BLOCK_STEP * max(step_count, 1)
    workspace = _Workspace(
        allocate_queries(query_count, panels.rows.quantizer),
        np.empty(query_count),
        np.zeros(query_count, np.int64),
        allocate_aligned((query_count, ROW_COUNT), _ROW_DTYPE),
        block_size,
        np.zeros((-(-query_count // block_size) + 1, ROW_COUNT), np.int64),
        allocate_aligned((row_count + AMX_BLOCK_SIZE, _CHUNK_SIZE), np.int32),
        np.empty(BLOCK_PANEL_COUNT, np.int64),
        np.empty((BLOCK_PANEL_COUNT, ROW_COUNT, 2), np.int64),
        np.empty(BLOCK_PANEL_COUNT * ROW_COUNT, np.int64),
        np.full((query_count, BANDWIDTH_RANK), NO_PEER_KEY),
    )
    _quantize_queries(workspace.queries, queries.addresses, own_sites, own_rows or panels.rows)
    omitted_sites = np.full(query_count, -1) if own_rows else own_sites
    _compute_keys(panels, queries.weights, omitted_sites, parameters, workspace, keys)
    return Comparison(keys, workspace.nearest_keys, workspace.queries)


def split_queries(sites: Integers, panels: Panels) -> list[Integers]:
    """Return `sites` in parts for `compare_rows`, which reads all `panels` once for each."""
    is_large = panels.group_sites.size > _MAX_DOUBLED_PART_PEER_COUNT
    return split_evenly(sites, TILE_SIZE if is_large else 2 * TILE_SIZE)


def decode_distances(keys: Integers) -> Floats:
    return (keys & ~SITE_MASK).view(np.float64)


@compile_subroutine
def decode_distance(key: int) -> float:
    return np.int64(key & ~SITE_MASK).view(np.float64)


@compile_subroutine
def encode_key(distance: float, site: int) -> int:
    return np.float64(distance).view(np.int64) & ~SITE_MASK | site  # type: ignore[return-value]


@compile_subroutine
def insert_key(key: int, smallest: Integers) -> None:
    """Keep the `smallest` keys in ascending order."""
    if key < smallest[-1]:
        for rank in range(len(smallest)):
            smallest[rank], key = min(smallest[rank], key), max(smallest[rank], key)


@compile_inline
def insert_lanes(keys: Integers, start: int, lanes: int, smallest: Integers) -> None:
    """Insert the `keys` from `start` whose bit is set in `lanes` into the ascending `smallest`."""
    while lanes != 0:
        insert_key(keys[start + count_trailing_zeros(lanes)], smallest)
        lanes &= lanes - 1


@compile_kernel
def _quantize_queries(
    queries: Queries, addresses: Integers, own_sites: Integers, own_rows: PeerRows
) -> None:
    quantize_queries(queries, addresses, own_sites, own_rows)


@compile_kernel
def _compute_keys(
    panels: Panels,
    reliabilities: Floats,
    sites: Integers,
    parameters: PeerParameters,
    work: _Workspace,
    keys: Integers,
) -> None:
    _describe_queries(reliabilities, work)
    group_count, part_size = len(panels.group_sites), panels.values.strides[0]
    part_size //= _PREFETCH_PARTS_PER_PANEL
    for first_group in range(0, group_count, BLOCK_PANEL_COUNT):
        stop_group = min(first_group + BLOCK_PANEL_COUNT, group_count)
        part_count = _describe_chunk(panels, first_group, stop_group, work)
        part_count, block = part_count * _PREFETCH_PARTS_PER_PANEL, 0
        for query in range(len(sites)):
            if query == block * work.block_size:
                _multiply_chunk(panels, first_group, stop_group, block, work)
                block += 1
            part = query
            while part < part_count:
                panel, offset = divmod(part, _PREFETCH_PARTS_PER_PANEL)
                prefetch_row(work.next_addresses[panel] + offset * part_size, part_size // 4)
                part += len(sites)
            query_keys, nearest = keys[query], work.nearest_keys[query]
            for group in range(first_group, stop_group):
                column = group * LANE_COUNT
                # The next query's keys are a whole row away, which the CPU does not predict.
                address = get_address(query_keys) + 2 * keys.strides[0] + column * keys.itemsize
                prefetch_line(address)
                prefetch_line(address + LANE_COUNT // 2 * keys.itemsize)
                total, evidence = _pool_rows(panels, query, group, group - first_group, work)
                inverse = work.inverse_evidence[query]
                # Sites that share only the mean have an evidence of 1, which needs no division.
                if are_lanes_equal(evidence, 1.0):
                    distances = pool_distance(total, 1.0, inverse, parameters)
                else:
                    distances = pool_distance(total, evidence, inverse, parameters)
                # Rounding can leave the distance between near-identical sites below zero.
                rule = SITE_MASK, sites[query], NO_PEER_KEY, nearest[BANDWIDTH_RANK - 1]
                lanes = store_keys(
                    query_keys, column, distances, evidence, panels.group_sites, rule
                )
                insert_lanes(query_keys, column, lanes, nearest)


@compile_subroutine
def _describe_queries(reliabilities: Floats, work: _Workspace) -> None:
    queries, starts = work.queries, work.block_starts
    for query in range(len(reliabilities)):
        evidence = 0.0
        for label in range(ROW_COUNT):
            evidence += reliabilities[query, label]
        work.inverse_evidence[query] = 1.0 / evidence
    for block in range(len(starts) - 1):
        product_index, stop_query = 0, (block + 1) * work.block_size
        for label in range(ROW_COUNT):
            row, members = starts[block, label], queries.members[label]
            while row < queries.row_counts[label] and members[row] < stop_query:
                work.query_masks[members[row]] |= 1 << label
                record = work.query_rows[members[row], label]
                record["double_scale"] = 2.0 * queries.scales[label, row]
                record["squared_norm"] = queries.squared_norms[label, row]
                record["reliability"] = reliabilities[members[row], label]
                record["product_index"] = product_index
                row, product_index = row + 1, product_index + _CHUNK_SIZE
            starts[block + 1, label] = row


@compile_subroutine
def _describe_chunk(panels: Panels, first_group: int, stop_group: int, work: _Workspace) -> int:
    """Fill the fields of `work` that describe a chunk. Return the number of `next_addresses`."""
    next_stop_group = min(stop_group + BLOCK_PANEL_COUNT, len(panels.group_sites))
    work.group_masks[:] = next_count = 0
    for label in range(ROW_COUNT):
        if work.queries.row_counts[label] == 0:
            continue
        offsets = panels.offsets[label]
        for panel in range(offsets[first_group], offsets[stop_group]):
            position = panels.groups[panel] - first_group
            work.group_masks[position] |= 1 << label
            work.panel_indices[position, label, 0] = panel * LANE_COUNT
            work.panel_indices[position, label, 1] = (panel - offsets[first_group]) * LANE_COUNT
        for panel in range(offsets[stop_group], offsets[next_stop_group]):
            work.next_addresses[next_count] = get_address(panels.values[panel])
            next_count += 1
    return next_count


@compile_subroutine
def _multiply_chunk(
    panels: Panels, first_group: int, stop_group: int, block: int, work: _Workspace
) -> None:
    """Fill `work.products` for one `block` of queries."""
    queries, layout, first_row = work.queries, panels.rows.quantizer.layout, 0
    for label in range(ROW_COUNT):
        start, stop = work.block_starts[block, label], work.block_starts[block + 1, label]
        values = panels.values[
            panels.offsets[label, first_group] : panels.offsets[label, stop_group]
        ]
        # A product's last rows overwrite the first ones of later labels, which follow.
        products, first_row = work.products[first_row:], first_row + stop - start
        if len(values) == 0 or start == stop:
            continue
        if layout == AMX_LAYOUT:
            multiply_amx(queries.values[label, start:stop], values, products)
            continue
        for row in range(start, stop, BLOCK_ROW_COUNT):
            rows, biases = queries.values[label, row:], queries.biases[label, row:]
            multiply_block(rows, biases, values, products[row - start :], layout)


@compile_inline
def _pool_rows(
    panels: Panels, query: int, group: int, position: int, work: _Workspace
) -> tuple[float, float]:
    """Return the lanes of both sums of `pool_distance`. `group` is at `position` in the chunk."""
    total = evidence = fill_lanes(0.0)
    labels = work.query_masks[query] & work.group_masks[position]
    while labels != 0:
        label = count_trailing_zeros(labels)
        row = work.query_rows[np.uint64(query), np.uint64(label)]
        indices = work.panel_indices[np.uint64(position), np.uint64(label)]
        products = load_lanes(work.products, row["product_index"] + indices[1])
        cross_terms = load_lanes(panels.scales, indices[0]) * row["double_scale"] * products
        norms = load_lanes(panels.squared_norms, indices[0]) + row["squared_norm"]
        weights = load_lanes(panels.weights, (group * ROW_COUNT + label) * LANE_COUNT)
        weights = weights * row["reliability"]
        total, evidence = total + weights * (norms - cross_terms), evidence + weights
        labels &= labels - 1
    return total, evidence
