"""The `peer` rule: how distances become weights, support and abstention.

Everything here uses IEEE add, multiply, divide and square root in a fixed order. Distances are
squared Euclidean, and every constant is a ratio, so none depends on the scale of the features.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from protoblend.aggregation.arithmetic import (
    Floats,
    Integers,
    compute_decay,
    compute_lower_median,
    sum_columns,
)
from protoblend.aggregation.native.jit import compile_inline, compile_subroutine

# A site's bandwidth is its distance to the peer of this rank, or to the farthest of fewer peers.
BANDWIDTH_RANK = 3
# The class mask of every count but 0.
OCCUPIED_MASK = ~1
# The typical magnitude of a class is the median over this many nearest holders.
_MAGNITUDE_SAMPLE_SIZE = 5
# Stands in for a distance of 0 as a divisor.
_MIN_DISTANCE = 1e-100
# The cutoff may grow to this share of the distance between two typical sites, and its exponent by
# this factor.
_WIDE_CUTOFF_SHARE = 0.25
_MAX_WIDENING = 2.5
# A site whose reliabilities add up to this chooses its peers by distance alone.
_SUFFICIENT_EVIDENCE = 12.0
# For a site without labels, the distance to a peer grows by up to this multiple, the further the
# peer's reliabilities fall short of this sum.
_FEW_LABELS_PENALTY = 3.0
_SUFFICIENT_PEER_EVIDENCE = 6.0
# A peer with at most this penalty is well labelled: its reliabilities add up to 3 or more.
MAX_WELL_LABELLED_PENALTY = 1.5
# For a site without labels, the bandwidth and the distance limit grow by these multiples.
_BANDWIDTH_GROWTH = 1.5
_LIMIT_GROWTH = 3.0
# The share of `room_type_penalty` that applies if the fleet's means do not confirm its tags.
_UNVERIFIED_PENALTY_SHARE = 0.003


class PeerParameters(NamedTuple):
    """The parameters of `peer`, with their defaults."""

    # The number of nearest holders that each class blends.
    peer_count: float = 32.0
    # A prototype of n samples has reliability n / (n + half_weight_samples).
    half_weight_samples: float = 5.0
    # A peer's weight decays as exp(-sharpness * (distance - reference) / bandwidth).
    sharpness: float = 4.0
    # A site whose weight would decay by more than exp(-max_exponent) is not a peer. The limit is
    # higher in a fleet of well-separated cohorts: see `widen_cutoff`.
    max_exponent: float = 3.5
    # Nor is a site farther than this multiple of the fleet scale, which is the median bandwidth.
    abstention_ratio: float = 4.0
    # The distance to a site that shares almost no evidence grows by this fraction.
    overlap_penalty: float = 1.0
    # A prototype loses weight once its squared magnitude exceeds this multiple of the typical one.
    outlier_ratio: float = 4.0
    # The share of each peer's own offset that is removed before blending. See `alignment`.
    alignment: float = 0.8
    # Multiplies the noise in a class where one holder has over half of the weight. See `masking`.
    masking: float = 1.0
    # A site that uploads only tags gets no blend from fewer sites than this.
    min_cold_start_peers: float = 2.0
    # A space of up to this many sites compares all pairs, and a larger one searches by cells.
    all_pairs_limit: float = 16384.0
    # The number of sites nearest to a cell's centroid with which its members are compared.
    candidate_count: float = 2048.0
    # For a site with an unlabelled mean and no labels, the distance to a site of another room type
    # grows by this multiple. See `compute_preferences`.
    room_type_penalty: float = 100.0


class Neighborhood(NamedTuple):
    """The distances that set the weights of one site's peers, in every class."""

    bandwidth: float
    # Peers up to this distance have full weight.
    reference: float
    # Sites past this distance are not peers.
    cutoff: float


class Holders(NamedTuple):
    """The nearest holders of one class for one site, by ascending distance."""

    distances: Floats
    reliabilities: Floats
    # 1 / min(sample count, SAMPLE_COUNT_CAP).
    inverse_counts: Floats
    # The squared distance of each holder's prototype from the fleet's median for the class.
    squared_norms: Floats


def write_reliabilities(sample_counts: Floats, parameters: PeerParameters, output: Floats) -> None:
    """Write the weight of each prototype as evidence: 0 for an absent class, at most 1."""
    np.add(sample_counts, parameters.half_weight_samples, out=output)
    np.divide(sample_counts, np.maximum(output, 1.0, out=output), out=output)


def compute_finite_median(distances: Floats) -> float:
    """Return the median of `distances`, without the infinite ones of sites that share no class."""
    return float(compute_lower_median(distances[np.isfinite(distances)], default=0.0))


def widen_cutoff(
    parameters: PeerParameters, fleet_scale: float, typical_distance: float
) -> PeerParameters:
    """Return `parameters` with a higher `max_exponent` if most sites are far beyond the cutoff.

    A wider cutoff then admits few unlike sites, and reaches the noisy holders of rare classes.
    """
    cutoff = _WIDE_CUTOFF_SHARE * typical_distance / max(fleet_scale, _MIN_DISTANCE)
    exponent = min(parameters.sharpness * (cutoff - 1), _MAX_WIDENING * parameters.max_exponent)
    return parameters._replace(max_exponent=max(exponent, parameters.max_exponent))


def compute_distance_limits(
    fleet_scale: float | Floats, relative_noise: Floats, parameters: PeerParameters
) -> Floats:
    """Return the distance past which each site has no peer.

    `relative_noise` is a site's sampling variance over the typical site's. A site with few samples
    is far from every other site for that reason alone.
    """
    return fleet_scale * np.maximum(parameters.abstention_ratio, 1 + relative_noise)


class Preferences(NamedTuple):
    """How sites with few labels depart from the plain distance. See `compute_preferences`."""

    # `[query]`: multiply the distance limit, the bandwidth, and distances to other room types.
    limit_factors: Floats
    bandwidth_factors: Floats
    room_type_factors: Floats
    # `[query]` and `[peer]`: each distance is multiplied by 1 plus their product.
    deficits: Floats
    peer_penalties: Floats

    def select_sites(self, queries: Integers, peers: Integers) -> "Preferences":
        return Preferences._make([*(row[queries] for row in self[:-1]), self.peer_penalties[peers]])


def compute_preferences(
    reliabilities: Floats,
    is_eligible: NDArray[np.bool_],
    peer_penalties: Floats,
    are_types_verified: bool,
    parameters: PeerParameters,
) -> Preferences:
    """Return the preferences of the sites with the `[query, class]` `reliabilities`.

    The distances of a site with few classes measure its offset, which says little about its count
    curve. So it averages over more sites, and prefers well-labelled ones of its room type.
    """
    deficits = _compute_deficits(reliabilities, _SUFFICIENT_EVIDENCE) * is_eligible
    share = 1.0 if are_types_verified else _UNVERIFIED_PENALTY_SHARE
    return Preferences(
        1 + _LIMIT_GROWTH * deficits,
        1 + _BANDWIDTH_GROWTH * deficits,
        1 + parameters.room_type_penalty * share * deficits,
        deficits,
        peer_penalties,
    )


def compute_peer_penalties(reliabilities: Floats) -> Floats:
    """Return the `Preferences.peer_penalties` of peers with the `[peer, class]` `reliabilities`."""
    return _FEW_LABELS_PENALTY * _compute_deficits(reliabilities, _SUFFICIENT_PEER_EVIDENCE)


def _compute_deficits(reliabilities: Floats, sufficient_evidence: float) -> Floats:
    """Return for each site a value from 1 (no labels) to 0 (labels of enough classes)."""
    deficits: Floats = np.maximum(1 - sum_columns(reliabilities) / sufficient_evidence, 0.0)
    return deficits


@compile_inline
def pool_distance(
    weighted_sum: float, evidence: float, inverse_own_evidence: float, parameters: PeerParameters
) -> float:
    """Return the distance from site i to site j.

    Over their shared classes c, `weighted_sum` adds w_ic w_jc |p_ic - p_jc|^2 and `evidence` adds
    w_ic w_jc, where w is the reliability. Site i's own evidence adds w_ic over all its classes.
    """
    penalty = 1.0 + parameters.overlap_penalty * (1.0 - evidence * inverse_own_evidence)
    return weighted_sum / evidence * penalty


@compile_subroutine
def define_neighborhood(
    nearest: float,
    bandwidth: float,
    bandwidth_factor: float,
    limit: float,
    fleet_scale: float,
    parameters: PeerParameters,
) -> Neighborhood:
    """Return a site's neighborhood, given the `nearest` and `bandwidth` distances up to `limit`.

    One cutoff serves all classes, so a class that only unlike sites hold stays unfilled.
    """
    # The lower bound keeps one clone of the site from cutting off all other peers.
    reference = max(nearest, 0.5 * min(bandwidth, fleet_scale))
    bandwidth *= bandwidth_factor
    cutoff = reference + bandwidth * (parameters.max_exponent / parameters.sharpness)
    return Neighborhood(max(bandwidth, _MIN_DISTANCE), reference, min(cutoff, limit))


@compile_inline
def weigh_holders(
    holders: Holders,
    count: int,
    neighborhood: Neighborhood,
    parameters: PeerParameters,
    weights: Floats,
) -> float:
    """Write the `weights` of the first `count` holders, which sum to 1, and return the support.

    `count` is at least 1. The support must be positive: `alignment` relies on every class of a
    peer being filled.
    """
    decay_rate = parameters.sharpness / neighborhood.bandwidth
    for k in range(count):
        exponent = max(holders.distances[k] - neighborhood.reference, 0.0) * decay_rate
        weights[k] = holders.reliabilities[k] * compute_decay(exponent)
    _cap_influence(holders, count, neighborhood.bandwidth, parameters, weights)
    total = variance = 0.0
    for k in range(count):
        total += weights[k]
    for k in range(count):
        weights[k] *= 1.0 / total
    for k in range(count):
        variance += weights[k] * weights[k] * holders.inverse_counts[k]
    return 1.0 / variance


@compile_inline
def _cap_influence(
    holders: Holders, count: int, bandwidth: float, parameters: PeerParameters, weights: Floats
) -> None:
    """Bound how far one holder can move the blend, whatever the magnitude of its prototype."""
    norms = holders.squared_norms
    sample_size = min(count, _MAGNITUDE_SAMPLE_SIZE)
    median = 0.0
    for k in range(sample_size):
        smaller_count = 0
        for other in range(sample_size):
            smaller_count += norms[other] < norms[k]
        median = max(median, norms[k] if smaller_count <= (sample_size - 1) // 2 else 0.0)
    limit = parameters.outlier_ratio * (median + bandwidth)
    for k in range(count):
        weights[k] *= limit / max(norms[k], limit)
