"""Distances without rounding, for the sites whose levels cannot resolve them.

A row's step grows with its distance from the fleet's median, and a space's precision suits 95% of
its sites. So rounding can exceed every distance within a small, distant cohort.
"""

import numpy as np

from protoblend.aggregation.arithmetic import Floats, Integers, compute_row_distance, sum_columns
from protoblend.aggregation.native.jit import compile_kernel
from protoblend.aggregation.panels import Panels
from protoblend.aggregation.peer.rule import BANDWIDTH_RANK, PeerParameters, pool_distance
from protoblend.aggregation.peer.search.distances import (
    NO_PEER_KEY,
    SITE_MASK,
    compare_rows,
    decode_distances,
    encode_key,
)
from protoblend.aggregation.peer.search.selection import list_smallest_keys
from protoblend.aggregation.peer.search.signatures import Signatures
from protoblend.aggregation.quantization import Queries, SiteRows
from protoblend.aggregation.sites import ROW_COUNT

# The largest squared rounding error, as a share of the distance to the second nearest peer.
_MAX_ERROR_SHARE = 0.05
# Bounds the cost for one site. Its other keys stay rounded.
_REFINED_PEER_COUNT = 256


def compute_refined_keys(
    signatures: Signatures,
    panels: Panels,
    queries: SiteRows,
    own_sites: Integers,
    parameters: PeerParameters,
) -> tuple[Integers, Integers]:
    """Return the keys and the smallest keys of `compare_rows`, refined if the stage applies."""
    keys, nearest_keys, levels = compare_rows(panels, queries, own_sites, parameters)
    if not signatures.stages.refines_distances or not keys.size:
        return keys, nearest_keys
    squared_steps = np.zeros(len(keys))
    _sum_squared_steps(levels, queries.weights, squared_steps)
    # Rounding to a step of `scale` has variance scale^2 / 12 in each coordinate.
    errors = squared_steps / sum_columns(queries.weights) * (signatures.dimension / 12)
    first, second = nearest_keys[:, :2].T
    distances = decode_distances(np.where(second < NO_PEER_KEY, second, first))
    count, weights = min(_REFINED_PEER_COUNT, keys.shape[1]), panels.rows.quantizer.feature_weights
    for query in np.flatnonzero(errors > _MAX_ERROR_SHARE * distances).tolist():
        max_key = min(int(np.partition(keys[query], count - 1)[count - 1]), NO_PEER_KEY - 1)
        _refine_keys(keys[query], max_key, queries, query, signatures.rows, weights, parameters)
        nearest_keys[query] = list_smallest_keys(keys[query : query + 1], BANDWIDTH_RANK)
    return keys, nearest_keys


@compile_kernel
def _sum_squared_steps(levels: Queries, reliabilities: Floats, totals: Floats) -> None:
    for label in range(ROW_COUNT):
        for row in range(levels.row_counts[label]):
            query, step = levels.members[label, row], levels.scales[label, row]
            totals[query] += reliabilities[query, label] * (step * step)


@compile_kernel
def _refine_keys(
    keys: Integers,
    max_key: int,
    queries: SiteRows,
    query: int,
    peers: SiteRows,
    feature_weights: Floats,
    parameters: PeerParameters,
) -> None:
    """Recompute one query's `keys` up to `max_key` from the float32 rows."""
    for column in range(len(keys)):
        if keys[column] > max_key:
            continue
        site, total, evidence, own_evidence = keys[column] & SITE_MASK, 0.0, 0.0, 0.0
        for label in range(ROW_COUNT):
            own_evidence += queries.weights[query, label]
            weight = queries.weights[query, label] * peers.weights[site, label]
            if weight > 0:
                evidence += weight
                total += weight * compute_row_distance(
                    queries.addresses[query, label], peers.addresses[site, label], feature_weights
                )
        keys[column] = encode_key(
            pool_distance(total, evidence, 1.0 / own_evidence, parameters), site
        )
