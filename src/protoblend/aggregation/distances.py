"""The pooled distance from each site of a tile to every peer.

A distance and the peer's site index are packed into one int64 key: the top 40 bits of the float64
distance, then the index. Keys are unique, and they order by distance with ties by site id.
"""

from typing import NamedTuple

import numpy as np

from protoblend.aggregation.arithmetic import Floats, Integers
from protoblend.aggregation.jit import compile_kernel, compile_subroutine
from protoblend.aggregation.panels import Panels, Queries, allocate_queries, quantize_queries
from protoblend.aggregation.rule import PeerParameters, pool_distance
from protoblend.aggregation.simd import (
    BLOCK_PANEL_COUNT,
    BLOCK_ROW_COUNT,
    LANE_COUNT,
    load_lanes,
    multiply_block,
    store_lanes,
)
from protoblend.protocol.limits import CLASS_COUNT

SITE_MASK = (1 << 24) - 1
# The key of a site itself, of padding and of a peer with no shared class. Its distance is infinite.
NO_PEER_KEY = 0x7FF << 52
# The sums of a tile against this many groups stay in the L2 cache.
_CHUNK_GROUP_COUNT = 12
_CHUNK_SIZE = _CHUNK_GROUP_COUNT * LANE_COUNT


class _Sums(NamedTuple):
    """`[query, peer in the chunk]`: the arguments of `pool_distance`."""

    weighted: Floats
    evidence: Floats


def compute_keys(
    panels: Panels,
    sites: Integers,
    addresses: Integers,
    reliabilities: Floats,
    parameters: PeerParameters,
) -> Integers:
    """Return `[query, peer]` keys, with peers in the order of `panels.group_sites`."""
    keys = np.empty((len(sites), panels.group_sites.size), np.int64)
    queries = allocate_queries(addresses, panels.centers.shape[1])
    sums = _Sums(np.empty((len(sites), _CHUNK_SIZE)), np.empty((len(sites), _CHUNK_SIZE)))
    _compute_keys(panels, sites, queries, reliabilities, parameters, sums, keys)
    return keys


def decode_distances(keys: Integers) -> Floats:
    return (keys & ~SITE_MASK).view(np.float64)


@compile_subroutine
def decode_distance(key: int) -> float:
    return np.int64(key & ~SITE_MASK).view(np.float64)


@compile_subroutine
def encode_key(distance: float, site: int) -> int:
    return np.float64(distance).view(np.int64) & ~SITE_MASK | site  # type: ignore[return-value]


@compile_kernel
def _compute_keys(
    panels: Panels,
    sites: Integers,
    queries: Queries,
    reliabilities: Floats,
    parameters: PeerParameters,
    sums: _Sums,
    keys: Integers,
) -> None:
    quantize_queries(queries, panels.centers)
    group_count = len(panels.group_sites)
    for first_group in range(0, group_count, _CHUNK_GROUP_COUNT):
        stop_group = min(first_group + _CHUNK_GROUP_COUNT, group_count)
        for query in range(len(sites)):
            for column in range(_CHUNK_SIZE):
                sums.weighted[query, column] = 0.0
                sums.evidence[query, column] = 0.0
        for label in range(CLASS_COUNT):
            _add_class(panels, queries, reliabilities, label, first_group, stop_group, sums)
        peers = panels.group_sites[first_group:stop_group].flat
        for query in range(len(sites)):
            own_site, own_evidence = sites[query], 0.0
            for label in range(CLASS_COUNT):
                own_evidence += reliabilities[query, label]
            weighted, evidence = sums.weighted[query], sums.evidence[query]
            chunk_keys = keys[query, first_group * LANE_COUNT : stop_group * LANE_COUNT]
            for column in range(len(chunk_keys)):
                distance = pool_distance(
                    weighted[column], evidence[column], own_evidence, parameters
                )
                # Rounding can leave the distance between near-identical sites below zero.
                key = encode_key(distance if distance > 0 else 0.0, peers[column])
                is_peer = (evidence[column] > 0) & (peers[column] != own_site)
                chunk_keys[column] = key if is_peer else NO_PEER_KEY


@compile_subroutine
def _add_class(
    panels: Panels,
    queries: Queries,
    reliabilities: Floats,
    label: int,
    first_group: int,
    stop_group: int,
    sums: _Sums,
) -> None:
    """Add one class's terms to `sums`, for the queries and groups that hold the class."""
    row_count = queries.row_counts[label]
    stop_panel = panels.offsets[label, stop_group]
    for first_panel in range(panels.offsets[label, first_group], stop_panel, BLOCK_PANEL_COUNT):
        block = panels.values[first_panel : min(first_panel + BLOCK_PANEL_COUNT, stop_panel)]
        for first_row in range(0, row_count, BLOCK_ROW_COUNT):
            multiply_block(queries.values[label, first_row:], block, queries.products)
            for panel in range(first_panel, first_panel + len(block)):
                scales = load_lanes(panels.scales, panel * LANE_COUNT)
                squared_norms = load_lanes(panels.squared_norms, panel * LANE_COUNT)
                weights = load_lanes(panels.weights, panel * LANE_COUNT)
                column = (panels.groups[panel] - first_group) * LANE_COUNT
                for row in range(first_row, min(first_row + BLOCK_ROW_COUNT, row_count)):
                    block_index = (row - first_row) * BLOCK_PANEL_COUNT + panel - first_panel
                    products = load_lanes(queries.products, block_index * LANE_COUNT)
                    cross_terms = scales * (2.0 * queries.scales[label, row]) * products
                    distances = squared_norms + queries.squared_norms[label, row] - cross_terms
                    query = queries.members[label, row]
                    evidence = weights * reliabilities[query, label]
                    index = query * _CHUNK_SIZE + column
                    weighted = load_lanes(sums.weighted, index) + evidence * distances
                    store_lanes(sums.weighted, index, weighted)
                    store_lanes(sums.evidence, index, load_lanes(sums.evidence, index) + evidence)
