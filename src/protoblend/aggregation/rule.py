"""The `peer` rule: how distances become weights, support and abstention.

Everything here uses IEEE add, multiply, divide and square root in a fixed order. Distances are
squared Euclidean, and every constant is a ratio, so none depends on the scale of the features.
"""

from typing import NamedTuple

import numpy as np

from protoblend.aggregation.arithmetic import Floats, compute_decay
from protoblend.aggregation.jit import compile_subroutine

# A site's bandwidth is its distance to the peer of this rank, or to the farthest of fewer peers.
BANDWIDTH_RANK = 3
# The fleet scale is the median bandwidth of this many evenly spaced peers.
SCALE_SAMPLE_SIZE = 96
# A holder whose weight would decay by more than exp(-MAX_EXPONENT) is left out.
MAX_EXPONENT = 12.0
# The typical magnitude of a class is the median over this many nearest holders.
_MAGNITUDE_SAMPLE_SIZE = 5


class PeerParameters(NamedTuple):
    """The parameters of `peer`, with their defaults."""

    # The number of nearest holders that each class blends.
    peer_count: float = 64.0
    # A prototype of n samples has reliability n / (n + half_weight_samples).
    half_weight_samples: float = 10.0
    # A holder's weight decays as exp(-sharpness * (distance - nearest distance) / bandwidth).
    sharpness: float = 4.0
    # A site farther than this multiple of the fleet scale is not a peer.
    abstention_ratio: float = 4.0
    # The distance to a site that shares almost no evidence grows by this fraction.
    overlap_penalty: float = 0.5
    # A prototype loses weight once its squared magnitude exceeds this multiple of the typical one.
    outlier_ratio: float = 4.0


PARAMETER_RANGES = {
    "peer_count": (1, 256),
    "half_weight_samples": (0.0, 1e6),
    "sharpness": (0.0, 1e3),
    "abstention_ratio": (1.0, 1e12),
    "overlap_penalty": (0.0, 1e3),
    "outlier_ratio": (1.0, 1e12),
}


class Holders(NamedTuple):
    """The nearest holders of one class for one site, by ascending distance."""

    distances: Floats
    reliabilities: Floats
    # 1 / min(sample count, SAMPLE_COUNT_CAP).
    inverse_counts: Floats
    # The squared distance of each holder's prototype from the fleet's median for the class.
    squared_norms: Floats


def compute_reliabilities(sample_counts: Floats, parameters: PeerParameters) -> Floats:
    """Return the weight of each prototype as evidence: 0 for an absent class, at most 1."""
    return sample_counts / np.maximum(sample_counts + parameters.half_weight_samples, 1.0)


def compute_distance_limit(bandwidths: Floats, parameters: PeerParameters) -> float:
    """Return the distance past which a site is not a peer, from sampled sites' `bandwidths`."""
    known = np.sort(bandwidths[np.isfinite(bandwidths)])
    if len(known) == 0:
        return 0.0
    return float(parameters.abstention_ratio * known[(len(known) - 1) // 2])


@compile_subroutine
def pool_distance(
    weighted_sum: float, evidence: float, own_evidence: float, parameters: PeerParameters
) -> float:
    """Return the distance from site i to site j.

    Over their shared classes c, `weighted_sum` adds w_ic w_jc |p_ic - p_jc|^2 and `evidence` adds
    w_ic w_jc, where w is the reliability. `own_evidence` adds w_ic over all classes of site i.
    """
    penalty = 1.0 + parameters.overlap_penalty * (1.0 - evidence * (1.0 / own_evidence))
    return weighted_sum / evidence * penalty


@compile_subroutine
def weigh_holders(
    holders: Holders, count: int, bandwidth: float, parameters: PeerParameters, weights: Floats
) -> float:
    """Write the `weights` of the first `count` holders, which sum to 1, and return the support.

    `count` is at least 1. A support of 0 leaves the class out.
    """
    nearest = holders.distances[0]
    decay_rate = parameters.sharpness / max(bandwidth, 1e-150)
    for k in range(count):
        exponent = (holders.distances[k] - nearest) * decay_rate
        decay = compute_decay(min(exponent, MAX_EXPONENT))
        weights[k] = holders.reliabilities[k] * decay if exponent <= MAX_EXPONENT else 0.0
    _cap_influence(holders, count, bandwidth, parameters, weights)
    total = variance = 0.0
    for k in range(count):
        total += weights[k]
    for k in range(count):
        weights[k] *= 1.0 / total
    for k in range(count):
        variance += weights[k] * weights[k] * holders.inverse_counts[k]
    return 1.0 / variance


@compile_subroutine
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
        if smaller_count <= (sample_size - 1) // 2:
            median = max(median, norms[k])
    limit = max(parameters.outlier_ratio * (median + bandwidth), 1e-150)
    for k in range(count):
        weights[k] *= limit / max(norms[k], limit)
