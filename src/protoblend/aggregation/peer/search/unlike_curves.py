"""Abstention in a small space in which most room types have only a few labelled sites.

Its fleet scale is a distance between room types, and so admits any of them. From algorithm
version 4, a site of another type is then a peer only if its count curve resembles the site's own.
"""

import numpy as np

from protoblend.aggregation.arithmetic import Floats, Integers
from protoblend.aggregation.native.jit import compile_kernel, compile_subroutine
from protoblend.aggregation.native.simd import view_row
from protoblend.aggregation.peer.rule import BANDWIDTH_RANK
from protoblend.aggregation.peer.search.distances import NO_PEER_KEY, SITE_MASK
from protoblend.aggregation.peer.search.type_classifier import NO_TYPE, Flags
from protoblend.aggregation.quantization import SiteRows
from protoblend.protocol.limits import CLASS_COUNT

# Bounds the cost for one site.
_MAX_PEER_COUNT = 96


def is_scale_between_types(peer_types: Integers) -> bool:
    """Return whether the bandwidths of most peers must be distances to other room types."""
    if len(peer_types) > _MAX_PEER_COUNT:
        return False
    sizes = np.unique(peer_types[peer_types != NO_TYPE], return_counts=True)[1]
    return bool(2 * sizes[sizes <= BANDWIDTH_RANK].sum() > len(peer_types))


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
def _is_curve_similar(
    queries: SiteRows, query: int, peers: SiteRows, site: int, feature_weights: Floats
) -> bool:
    """Return whether each site's shared classes predict the other's better than a constant."""
    dimension = len(feature_weights)
    own_variance = peer_variance = residual_variance = 0.0
    weights, peer_weights = queries.weights[query], peers.weights[site]
    # A variance is a sum over pairs of classes, in which each site's offset cancels.
    for upper in range(CLASS_COUNT):
        for lower in range(upper):
            weight = weights[upper] * peer_weights[upper] * weights[lower] * peer_weights[lower]
            if weight == 0:
                continue
            own_upper = view_row(queries.addresses[query, upper], dimension)
            own_lower = view_row(queries.addresses[query, lower], dimension)
            peer_upper = view_row(peers.addresses[site, upper], dimension)
            peer_lower = view_row(peers.addresses[site, lower], dimension)
            for index in range(dimension):
                factor = weight * feature_weights[index] * feature_weights[index]
                step = np.float64(own_upper[index]) - own_lower[index]
                peer_step = np.float64(peer_upper[index]) - peer_lower[index]
                own_variance += factor * (step * step)
                peer_variance += factor * (peer_step * peer_step)
                residual_variance += factor * ((step - peer_step) * (step - peer_step))
    return residual_variance < min(own_variance, peer_variance)
