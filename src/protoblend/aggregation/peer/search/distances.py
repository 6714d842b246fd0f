"""The pooled distance from each site of a tile to every candidate peer.

A distance and the peer's site index are packed into one int64 key: the top 40 bits of the float64
distance, then the index. Keys are unique, and they order by distance with ties by site id.
"""

from typing import NamedTuple

import numpy as np

from protoblend.aggregation.arithmetic import Floats, Integers
from protoblend.aggregation.native.jit import compile_inline, compile_kernel, compile_subroutine
from protoblend.aggregation.native.products import (
    BLOCK_PANEL_COUNT,
    BLOCK_ROW_COUNT,
    multiply_block,
)
from protoblend.aggregation.native.simd import (
    LANE_COUNT,
    allocate_aligned,
    count_trailing_zeros,
    fill_lanes,
    get_address,
    load_lanes,
    prefetch_line,
    prefetch_row,
    store_keys,
    store_lanes,
)
from protoblend.aggregation.panels import Panels
from protoblend.aggregation.peer.rule import BANDWIDTH_RANK, PeerParameters, pool_distance
from protoblend.aggregation.quantization import (
    Queries,
    SiteRows,
    allocate_queries,
    quantize_queries,
)
from protoblend.aggregation.sites import ROW_COUNT, TILE_SIZE, split_evenly

SITE_BIT_COUNT = 24
SITE_MASK = (1 << SITE_BIT_COUNT) - 1
# The key of a site itself, of padding and of a peer with no shared class. Its distance is infinite.
NO_PEER_KEY = 0x7FF << 52
# The sums of a tile against this many groups stay in the L2 cache.
_CHUNK_GROUP_COUNT = 16
_CHUNK_SIZE = _CHUNK_GROUP_COUNT * LANE_COUNT
_PREFETCH_SIZE_BYTES = 1024
# Bounds the memory of a part's keys.
_MAX_DOUBLED_PART_PEER_COUNT = 8192


class _Workspace(NamedTuple):
    queries: Queries
    # `[query]`: the sum of its reliabilities.
    own_evidence: Floats
    # `[query]` and `[query, k]`: the rows that each query holds.
    label_counts: Integers
    labels: Integers
    # `[query, peer]`: the weighted sums of `pool_distance` for one chunk of peers.
    sums: Floats
    nearest_keys: Integers


class Comparison(NamedTuple):
    # `[query, peer]`, with peers in the order of `Panels.group_sites`.
    keys: Integers
    # `[query, BANDWIDTH_RANK]`: the smallest keys, ascending.
    nearest_keys: Integers
    queries: Queries


def compare_rows(
    panels: Panels, queries: SiteRows, own_sites: Integers, parameters: PeerParameters
) -> Comparison:
    """Query q is site `own_sites[q]` of `panels.rows`, and not its own peer, unless that is -1."""
    query_count = len(own_sites)
    keys = allocate_aligned((query_count, panels.group_sites.size), np.int64)
    workspace = _Workspace(
        allocate_queries(query_count, panels.rows.quantizer),
        np.empty(query_count),
        np.empty(query_count, np.int64),
        np.empty((query_count, ROW_COUNT), np.int64),
        allocate_aligned((query_count, _CHUNK_SIZE), np.float64),
        np.full((query_count, BANDWIDTH_RANK), NO_PEER_KEY),
    )
    _compute_keys(
        panels, queries.addresses, queries.weights, own_sites, parameters, workspace, keys
    )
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
def _compute_keys(
    panels: Panels,
    addresses: Integers,
    reliabilities: Floats,
    sites: Integers,
    parameters: PeerParameters,
    workspace: _Workspace,
    keys: Integers,
) -> None:
    queries, own_evidence, label_counts, labels, sums, nearest_keys = workspace
    quantize_queries(queries, addresses, sites, panels.rows)
    for query in range(len(sites)):
        own_evidence[query], label_counts[query] = 0.0, 0
        for label in range(ROW_COUNT):
            reliability = reliabilities[query, label]
            own_evidence[query] += reliability
            labels[query, label_counts[query]] = label
            label_counts[query] += reliability > 0
        for column in range(_CHUNK_SIZE):
            sums[query, column] = 0.0
    group_count = len(panels.group_sites)
    for first_group in range(0, group_count, _CHUNK_GROUP_COUNT):
        stop_group = min(first_group + _CHUNK_GROUP_COUNT, group_count)
        for label in range(ROW_COUNT):
            _add_class(panels, queries, reliabilities, label, first_group, stop_group, sums)
        for query in range(len(sites)):
            query_keys, query_labels = keys[query], labels[query, : label_counts[query]]
            nearest, own_reliabilities = nearest_keys[query], reliabilities[query]
            inverse_evidence, own_site = 1.0 / own_evidence[query], sites[query]
            for group in range(first_group, stop_group):
                column, evidence = group * LANE_COUNT, fill_lanes(0.0)
                # The next query's keys are a whole row away, which the CPU does not predict.
                address = get_address(query_keys) + keys.strides[0] + column * keys.itemsize
                prefetch_line(address)
                prefetch_line(address + LANE_COUNT // 2 * keys.itemsize)
                for label in query_labels:
                    weights = load_lanes(panels.weights, (group * ROW_COUNT + label) * LANE_COUNT)
                    evidence = evidence + weights * own_reliabilities[np.uint64(label)]
                index = query * _CHUNK_SIZE + (group - first_group) * LANE_COUNT
                distances = pool_distance(
                    load_lanes(sums, index), evidence, inverse_evidence, parameters
                )
                store_lanes(sums, index, fill_lanes(0.0))
                # Rounding can leave the distance between near-identical sites below zero.
                rule = SITE_MASK, own_site, NO_PEER_KEY, nearest[-1]
                lanes = store_keys(
                    query_keys, column, distances, evidence, panels.group_sites, rule
                )
                insert_lanes(query_keys, column, lanes, nearest)


@compile_subroutine
def _add_class(
    panels: Panels,
    queries: Queries,
    reliabilities: Floats,
    label: int,
    first_group: int,
    stop_group: int,
    sums: Floats,
) -> None:
    """Add one class's terms to `sums`, for the queries and groups that hold the class."""
    row_count, members = queries.row_counts[label], queries.members[label]
    row_scales, row_norms = queries.scales[label], queries.squared_norms[label]
    stop_panel = panels.offsets[label, stop_group]
    for first_panel in range(panels.offsets[label, first_group], stop_panel, BLOCK_PANEL_COUNT):
        block = panels.values[first_panel : min(first_panel + BLOCK_PANEL_COUNT, stop_panel)]
        groups = panels.groups[first_panel:]
        size_bytes = len(block) * block.strides[0]
        next_address = get_address(block) + size_bytes
        for first_row in range(0, row_count, BLOCK_ROW_COUNT):
            # Each of the first products loads one part of the next block.
            first_byte = first_row // BLOCK_ROW_COUNT * _PREFETCH_SIZE_BYTES
            if first_byte < size_bytes:
                prefetch_row(next_address + first_byte, _PREFETCH_SIZE_BYTES // 4)
            rows, biases = queries.values[label, first_row:], queries.biases[label, first_row:]
            multiply_block(rows, biases, block, queries.products, panels.rows.quantizer.layout)
            for offset in range(len(block)):
                panel_index, group = (first_panel + offset) * LANE_COUNT, groups[offset]
                scales = load_lanes(panels.scales, panel_index)
                squared_norms = load_lanes(panels.squared_norms, panel_index)
                weights = load_lanes(panels.weights, (group * ROW_COUNT + label) * LANE_COUNT)
                for row in range(first_row, min(first_row + BLOCK_ROW_COUNT, row_count)):
                    query = members[np.uint64(row)]
                    block_index = (row - first_row) * BLOCK_PANEL_COUNT + offset
                    products = load_lanes(queries.products, block_index * LANE_COUNT)
                    cross_terms = scales * (2.0 * row_scales[np.uint64(row)]) * products
                    norms = squared_norms + row_norms[np.uint64(row)]
                    terms = weights * reliabilities[np.uint64(query), label] * (norms - cross_terms)
                    index = query * _CHUNK_SIZE + (group - first_group) * LANE_COUNT
                    store_lanes(sums, index, load_lanes(sums, index) + terms)
