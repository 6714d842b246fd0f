"""Statistics of a whole space, estimated from a sample of its sites before any blend."""

from typing import NamedTuple

import numpy as np

from protoblend.aggregation.arithmetic import Floats, Integers, compute_lower_median
from protoblend.aggregation.native.jit import compile_kernel, map_ranges
from protoblend.aggregation.native.simd import view_row
from protoblend.aggregation.panels import Panels, build_panels
from protoblend.aggregation.peer import rule
from protoblend.aggregation.peer.search.distances import (
    NO_PEER_KEY,
    SITE_MASK,
    compare_rows,
    decode_distances,
)
from protoblend.aggregation.peer.search.pair_variances import bound_pair_squares
from protoblend.aggregation.peer.search.selection import list_smallest_keys
from protoblend.aggregation.peer.search.signatures import Signatures
from protoblend.aggregation.peer.search.small_cohorts import MIN_GAP_RATIO, remove_keys_past_gap
from protoblend.aggregation.quantization import (
    PeerRows,
    Precision,
    Quantizer,
    SiteRows,
    create_quantizer,
    quantize_peers,
)
from protoblend.aggregation.sites import ROW_COUNT, sample_evenly

_SAMPLE_SIZE = 96
# Below this many peers, 8-bit levels would save a few milliseconds at most.
_MIN_COARSE_PEER_COUNT = 512
# 8-bit levels are kept only if, for 95% of the sampled sites, the squared rounding error of every
# class is below this share of the site's bandwidth. See journal/exact-arithmetic.md.
_MAX_COARSE_ERROR = 0.01
_COARSE_SITE_SHARE = 0.95
# In order of speed. The first needs `tries_narrow_levels`.
_COARSE_PRECISIONS: tuple[Precision, ...] = ("narrow", "coarse")
# The peers that one thread packs at a time, if the space's panels are not kept.
_BLOCK_SIZE = 2048
# Of up to four sites, one does not set the scale if it is this many times as far as the others.
_REMOTE_PEER_RATIO = 64.0
# For the masking noise, the median variance adds at most this multiple of a feature's own.
_MAX_NOISE_RATIO = 4.0


class SpaceStatistics(NamedTuple):
    # Evenly spaced peers, in an order that keeps similar ones together.
    sample: Integers
    peer_rows: PeerRows
    # Every peer's rows, if they were requested.
    panels: Panels | None
    # `[site]`, with `panels`: the position in `sample` of the nearest sampled site, or -1.
    nearest_samples: Integers
    fleet_scale: float
    # The median distance between sampled sites.
    typical_distance: float
    # The masking noise is even once each feature is multiplied by these.
    noise_weights: Floats


def estimate_space_statistics(
    signatures: Signatures, parameters: rule.PeerParameters, keeps_panels: bool, thread_count: int
) -> SpaceStatistics:
    """Quantize the space with as few bits as resolve its distances, and measure its scale."""
    sample = sample_evenly(signatures.peers, _SAMPLE_SIZE)
    centers = signatures.compute_medians(signatures.peers).astype(np.float64)
    variances, ranks = _compare_sample(signatures, sample, centers, parameters)
    # Without weights, the features with the largest units would decide every distance.
    median = compute_lower_median(variances[variances > 0], default=1.0)
    feature_weights = noise_weights = 1 / np.sqrt(variances + median)
    if signatures.stages.masks_in_own_units and variances.any():
        with np.errstate(divide="ignore"):
            noise_weights = 1 / np.sqrt(
                variances + np.minimum(median, _MAX_NOISE_RATIO * variances)
            )
    sample = sample[np.argsort(ranks)]

    def build_statistics(precision: Precision) -> tuple[SpaceStatistics, bool]:
        """Return the statistics, and whether its levels resolve the sample's distances."""
        quantizer = create_quantizer(centers, feature_weights, precision)
        peer_rows = quantize_peers(signatures.rows, quantizer, thread_count)
        panels, nearest_samples, keys = _scan_peers(
            signatures, sample, peer_rows, parameters, keeps_panels, thread_count
        )
        bandwidths = compute_bandwidths(keys)
        if signatures.stages.separates_small_cohorts:
            keys = remove_keys_past_gap(signatures, sample, keys, quantizer.feature_weights)
            inner_bandwidths = compute_bandwidths(keys)
            # Gaps at a minority of the sites would only shift the median within the cohorts.
            inner_scale = rule.compute_finite_median(inner_bandwidths)
            if MIN_GAP_RATIO * inner_scale < rule.compute_finite_median(bandwidths):
                bandwidths = inner_bandwidths
        pair_keys = _compare_pairs(signatures, sample, quantizer, parameters)
        fleet_scale, typical_distance = map(
            rule.compute_finite_median, (bandwidths, decode_distances(pair_keys.ravel()))
        )
        # Rounding to a step of `scale` has variance scale^2 / 12 in each coordinate.
        errors = np.square(peer_rows.scales[sample].max(axis=1)) * (signatures.dimension / 12)
        resolved_count = np.count_nonzero(errors <= _MAX_COARSE_ERROR * bandwidths)
        statistics = SpaceStatistics(
            sample, peer_rows, panels, nearest_samples, fleet_scale, typical_distance, noise_weights
        )
        return statistics, bool(resolved_count >= _COARSE_SITE_SHARE * len(sample))

    if len(signatures.peers) >= _MIN_COARSE_PEER_COUNT:
        for precision in _COARSE_PRECISIONS[not signatures.stages.tries_narrow_levels :]:
            statistics, is_resolved = build_statistics(precision)
            if is_resolved:
                return statistics
            del statistics
    return build_statistics("fine")[0]


def compute_bandwidths(sorted_keys: Integers) -> Floats:
    """Return each row's distance of rank BANDWIDTH_RANK, its largest of fewer, or infinity."""
    nearest = sorted_keys[:, : rule.BANDWIDTH_RANK]
    largest = np.where(nearest < NO_PEER_KEY, nearest, -1).max(axis=1, initial=-1)
    return decode_distances(np.where(largest < 0, NO_PEER_KEY, largest))


def _scan_peers(
    signatures: Signatures,
    sample: Integers,
    peer_rows: PeerRows,
    parameters: rule.PeerParameters,
    keeps_panels: bool,
    thread_count: int,
) -> tuple[Panels | None, Integers, Integers]:
    """Return the panels if `keeps_panels`, the nearest samples, and `sample`'s smallest keys."""
    peers, nearest_samples = signatures.peers, np.full(len(peer_rows.masks), -1)

    queries = signatures.select_queries(sample)

    def scan_block(start: int, stop: int) -> Integers:
        panels = build_panels(peer_rows, peers[start:stop])
        return compare_rows(panels, queries, sample, parameters).nearest_keys

    if not keeps_panels:
        parts = map_ranges(scan_block, len(peers), _BLOCK_SIZE, thread_count)
        keys = np.sort(np.concatenate(parts, axis=1))
        return None, nearest_samples, keys[:, : rule.BANDWIDTH_RANK]
    panels = build_panels(peer_rows, peers, thread_count)
    if not len(sample):
        return panels, nearest_samples, np.empty((0, rule.BANDWIDTH_RANK), np.int64)

    def compare_part(start: int, stop: int) -> Integers:
        rows = queries.select_sites(np.arange(start, stop))
        return compare_rows(panels, rows, sample[start:stop], parameters).keys

    part_size = -(-len(sample) // thread_count)
    keys = np.concatenate(map_ranges(compare_part, len(sample), part_size, thread_count))
    nearest_samples[panels.group_sites.ravel()[: len(peers)]] = keys.argmin(axis=0)[: len(peers)]
    keys = list_smallest_keys(keys, rule.BANDWIDTH_RANK)
    if signatures.stages.screens_holders and 2 < len(peers) <= rule.BANDWIDTH_RANK + 1:
        keys = _remove_remote_peer(keys[:, : len(peers) - 1])
    return panels, nearest_samples, keys


def _remove_remote_peer(sorted_keys: Integers) -> Integers:
    """Remove each row's last key if it is far beyond the others.

    Among so few sites, the bandwidth is the distance to the farthest, which may be faulty.
    """
    previous, last = decode_distances(sorted_keys[:, -2:]).T
    sorted_keys[(previous > 0) & (last > _REMOTE_PEER_RATIO * previous), -1] = NO_PEER_KEY
    return sorted_keys


def _compare_pairs(
    signatures: Signatures, sample: Integers, quantizer: Quantizer, parameters: rule.PeerParameters
) -> Integers:
    """Return the keys within `sample`, which name a site by its position."""
    positions = np.arange(len(sample))
    rows = quantize_peers(signatures.rows.select_sites(sample), quantizer)
    queries = signatures.select_queries(sample)
    return compare_rows(build_panels(rows, positions), queries, positions, parameters).keys


def _compare_sample(
    signatures: Signatures, sample: Integers, centers: Floats, parameters: rule.PeerParameters
) -> tuple[Floats, Integers]:
    """Return the features' variances and the sites' ranks, from the distances within `sample`."""
    quantizer = create_quantizer(centers, np.ones(signatures.dimension), "fine")
    keys = _compare_pairs(signatures, sample, quantizer, parameters)
    ranks = np.full(len(keys), -1)
    _rank_sites(keys, np.full(len(keys), NO_PEER_KEY), ranks)
    rows = signatures.rows.select_sites(sample)
    return _estimate_variances(signatures, rows, keys), ranks


@compile_kernel
def _rank_sites(keys: Integers, distances: Integers, ranks: Integers) -> None:
    """Replace `ranks` of -1 by a traversal that always takes the site nearest to a visited one.

    Such a traversal finishes a cohort before it starts the next.
    """
    for rank in range(len(keys)):
        site = -1
        for other in range(len(keys)):
            if ranks[other] < 0 and (site < 0 or distances[other] < distances[site]):
                site = other
        ranks[site] = rank
        for key in keys[site]:
            distances[key & SITE_MASK] = min(distances[key & SITE_MASK], key)


def _estimate_variances(signatures: Signatures, sample: SiteRows, keys: Integers) -> Floats:
    """Return each feature's median squared difference between nearest neighbors in `sample`."""
    nearest_keys = keys.min(axis=1, initial=NO_PEER_KEY)
    sites = np.flatnonzero(nearest_keys < NO_PEER_KEY)
    others, dimension = nearest_keys[sites] & SITE_MASK, signatures.dimension
    squares = np.zeros((len(sites), dimension))
    _pool_squares(sample.addresses, sample.weights, sites, others, squares)
    if signatures.stages.bounds_pair_scales:
        bound_pair_squares(sample.addresses, sites, others, squares)
    return np.zeros(dimension) + compute_lower_median(squares, default=0.0)


@compile_kernel
def _pool_squares(
    addresses: Integers, reliabilities: Floats, sites: Integers, others: Integers, squares: Floats
) -> None:
    """Add each pair's squared differences, averaged over its shared rows, to `squares`."""
    for pair in range(len(sites)):
        site, other, total, evidence = sites[pair], others[pair], squares[pair], 0.0
        for label in range(ROW_COUNT):
            weight = reliabilities[site, label] * reliabilities[other, label]
            if weight > 0:
                evidence += weight
                row = view_row(addresses[site, label], len(total))
                other_row = view_row(addresses[other, label], len(total))
                for index in range(len(total)):
                    difference = np.float64(row[index]) - other_row[index]
                    total[index] += weight * (difference * difference)
        for index in range(len(total)):
            total[index] /= evidence
