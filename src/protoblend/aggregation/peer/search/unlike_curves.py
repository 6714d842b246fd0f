"""Compares count curves where distances cannot tell who is similar, from algorithm version 4.

If most room types have only a few labelled sites, the fleet scale is a distance between types. The
distances of a site without occupied labels say nothing about its curve.
"""

import numpy as np

from protoblend.aggregation.arithmetic import Floats, Integers
from protoblend.aggregation.native.jit import compile_inline, compile_kernel, compile_subroutine
from protoblend.aggregation.native.simd import (
    LANE_COUNT,
    fill_lanes,
    load_lanes,
    sum_lanes,
    view_row,
)
from protoblend.aggregation.peer.rule import BANDWIDTH_RANK
from protoblend.aggregation.peer.search.distances import (
    NO_PEER_KEY,
    SITE_MASK,
    encode_key,
    insert_key,
)
from protoblend.aggregation.peer.search.type_classifier import NO_TYPE, Flags
from protoblend.aggregation.quantization import SiteRows
from protoblend.protocol.limits import CLASS_COUNT

# Bounds the cost for one site.
_MAX_PEER_COUNT = 96
# A site of another type may differ from this many nearest sites of a type by this multiple of their
# difference from each other.
TYPE_SAMPLE_SIZE = 4
_MAX_DIFFERENCE_RATIO = 1.5
# The order of its terms changes a sum of squares by much less than this share. Only a comparison
# that is this close is repeated in the order that defines the result.
_MAX_ORDER_ERROR = 1e-9


def is_scale_between_types(peer_types: Integers, max_size: int = BANDWIDTH_RANK) -> bool:
    """Return whether the bandwidths of most peers must be distances to other room types.

    They are those in types of up to `max_size` sites.
    """
    if len(peer_types) > _MAX_PEER_COUNT:
        return False
    sizes = np.unique(peer_types[peer_types != NO_TYPE], return_counts=True)[1]
    return bool(2 * sizes[sizes <= max_size].sum() > len(peer_types))


def mark_comparable(class_masks: Integers, peer_masks: Integers) -> Flags:
    """Return `[query, peer]`: whether both share the two classes that a curve needs."""
    shared = class_masks[:, None] & peer_masks
    return np.asarray(shared & (shared - 1) != 0)


@compile_kernel
def remove_unlike_curves(
    keys: Integers, is_checked: Flags, queries: SiteRows, peers: SiteRows, feature_weights: Floats
) -> None:
    """Of the `keys` that `is_checked` marks, remove those to sites with unlike curves.

    A query without an occupied class has no curve, and keeps its keys.
    """
    for query in range(len(keys)):
        has_curve = False
        for label in range(1, CLASS_COUNT):
            has_curve |= queries.addresses[query, label] != 0
        for column in range(keys.shape[1] if has_curve else 0):
            site = keys[query, column] & SITE_MASK
            if (
                is_checked[query, column]
                and keys[query, column] < NO_PEER_KEY
                and not _is_curve_similar(queries, query, peers, site, feature_weights)
            ):
                keys[query, column] = NO_PEER_KEY


@compile_subroutine
def remove_unlike_types(
    keys: Integers,
    own_type: int,
    peer_types: Integers,
    limit: float,
    peers: SiteRows,
    feature_weights: Floats,
    own_keys: Integers,
) -> None:
    """Remove one query's `keys` to other types, unless their curves could be of `own_type`.

    `peer_types` is in the order of the keys, and `own_keys` is scratch space of TYPE_SAMPLE_SIZE. A
    query with no site of its type within `limit` keeps its keys, since its tag may be wrong.
    """
    own_count, max_key = 0, encode_key(limit, SITE_MASK)
    own_keys[:] = NO_PEER_KEY
    for column in range(len(keys)):
        if peer_types[column] == own_type and keys[column] <= max_key:
            insert_key(keys[column], own_keys)
            own_count += 1
    for column in range(len(keys) if own_count else 0):
        site, peer_type = keys[column] & SITE_MASK, peer_types[column]
        is_checked = keys[column] <= max_key and peer_type != own_type and peer_type != NO_TYPE
        if is_checked and not _is_curve_typical(peers, site, own_keys[:own_count], feature_weights):
            keys[column] = NO_PEER_KEY


@compile_subroutine
def _is_curve_typical(
    peers: SiteRows, site: int, member_keys: Integers, feature_weights: Floats
) -> bool:
    """Return whether `site` differs from some sites about as much as they do from each other."""
    for is_exact in False, True:
        outer_evidence = outer_total = inner_evidence = inner_total = 0.0
        for rank in range(len(member_keys)):
            member = member_keys[rank] & SITE_MASK
            outer = _compare_curves(peers, member, peers, site, feature_weights, is_exact)
            outer_evidence, outer_total = outer_evidence + outer[0], outer_total + outer[3]
            for key in member_keys[:rank]:
                inner = _compare_curves(
                    peers, member, peers, key & SITE_MASK, feature_weights, is_exact
                )
                inner_evidence, inner_total = inner_evidence + inner[0], inner_total + inner[3]
        difference = outer_total * inner_evidence
        limit = _MAX_DIFFERENCE_RATIO * inner_total * outer_evidence
        if abs(difference - limit) > _MAX_ORDER_ERROR * limit:
            break
    return difference < limit


@compile_subroutine
def _is_curve_similar(
    queries: SiteRows, query: int, peers: SiteRows, site: int, feature_weights: Floats
) -> bool:
    """Return whether each site's shared classes predict the other's better than a constant."""
    for is_exact in False, True:
        _, own_variance, peer_variance, residual_variance = _compare_curves(
            queries, query, peers, site, feature_weights, is_exact
        )
        limit = min(own_variance, peer_variance)
        if abs(residual_variance - limit) > _MAX_ORDER_ERROR * limit:
            break
    return residual_variance < limit


@compile_subroutine
def _compare_curves(
    queries: SiteRows,
    query: int,
    peers: SiteRows,
    site: int,
    feature_weights: Floats,
    is_exact: bool,
) -> tuple[float, float, float, float]:
    """Return a weight, and its products with the variances of both curves and their difference.

    Unless `is_exact`, the same terms are added in vectors, and so in another order.
    """
    dimension = len(feature_weights)
    vector_stop = 0 if is_exact else dimension - dimension % LANE_COUNT
    evidence = own_variance = peer_variance = residual_variance = 0.0
    own_sums = peer_sums = residual_sums = fill_lanes(0.0)
    weights, peer_weights = queries.weights[query], peers.weights[site]
    # A variance is a sum over pairs of classes, in which each site's offset cancels.
    for upper in range(CLASS_COUNT):
        for lower in range(upper if weights[upper] * peer_weights[upper] > 0 else 0):
            weight = weights[upper] * peer_weights[upper] * weights[lower] * peer_weights[lower]
            if weight == 0:
                continue
            evidence += weight
            own_upper = view_row(queries.addresses[query, upper], dimension)
            own_lower = view_row(queries.addresses[query, lower], dimension)
            peer_upper = view_row(peers.addresses[site, upper], dimension)
            peer_lower = view_row(peers.addresses[site, lower], dimension)
            for index in range(0, vector_stop, LANE_COUNT):
                own_sums, peer_sums, residual_sums = _add_squares(
                    (own_sums, peer_sums, residual_sums),
                    weight,
                    load_lanes(feature_weights, index),
                    load_lanes(own_upper, index) - load_lanes(own_lower, index),
                    load_lanes(peer_upper, index) - load_lanes(peer_lower, index),
                )
            for index in range(vector_stop, dimension):
                own_variance, peer_variance, residual_variance = _add_squares(
                    (own_variance, peer_variance, residual_variance),
                    weight,
                    feature_weights[index],
                    np.float64(own_upper[index]) - own_lower[index],
                    np.float64(peer_upper[index]) - peer_lower[index],
                )
    own_variance, peer_variance = (
        own_variance + sum_lanes(own_sums),
        peer_variance + sum_lanes(peer_sums),
    )
    return evidence, own_variance, peer_variance, residual_variance + sum_lanes(residual_sums)


@compile_inline
def _add_squares(
    sums: tuple[float, float, float],
    weight: float,
    feature_weight: float,
    step: float,
    peer_step: float,
) -> tuple[float, float, float]:
    """All arguments but `weight` may be lanes."""
    factor, residual = weight * feature_weight * feature_weight, step - peer_step
    own_sum, peer_sum = sums[0] + factor * (step * step), sums[1] + factor * (peer_step * peer_step)
    return own_sum, peer_sum, sums[2] + factor * (residual * residual)
