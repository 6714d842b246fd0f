"""What `peer` learns about a whole space from a sample of its sites, before any blend."""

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
    compute_keys,
    decode_distance,
    decode_distances,
)
from protoblend.aggregation.peer.search.selection import find_smallest_keys
from protoblend.aggregation.quantization import create_quantizer
from protoblend.aggregation.sites import SiteTable, compute_class_medians
from protoblend.protocol.limits import CLASS_COUNT

_SAMPLE_SIZE = 96
# Below this many peers, 8-bit levels would save a few milliseconds at most.
_MIN_COARSE_PEER_COUNT = 512
# 8-bit levels are kept only if, for 95% of the sampled sites, the squared rounding error of every
# class is below this share of the site's bandwidth. See journal/exact-arithmetic.md.
_MAX_COARSE_ERROR = 0.01
_COARSE_SITE_SHARE = 0.95


class Survey(NamedTuple):
    # Evenly spaced peers.
    sample: Integers
    panels: Panels
    fleet_scale: float
    # The median distance between sampled sites.
    typical_distance: float
    # `[site]`: the rank of the nearest sampled site. Sites with close keys have peers in common.
    sort_keys: Integers


def estimate_space_statistics(
    table: SiteTable, reliabilities: Floats, parameters: rule.PeerParameters, thread_count: int
) -> Survey:
    """Quantize the space with as few bits as resolve its distances, and measure its scale."""
    peers = np.flatnonzero(table.class_masks)
    sample_size = min(_SAMPLE_SIZE, len(peers))
    sample = peers[np.arange(sample_size) * len(peers) // max(sample_size, 1)]
    centers = compute_class_medians(table, peers).astype(np.float64)
    feature_weights, sample_ranks = _compare_sample(
        table.select_sites(sample), reliabilities[sample], centers, parameters
    )

    def build_survey(is_coarse: bool) -> tuple[Survey, Floats]:
        quantizer = create_quantizer(centers, feature_weights, is_coarse)
        panels = build_panels(table, quantizer, reliabilities, thread_count)
        column_sites = panels.group_sites.ravel()[: len(peers)]
        is_sampled = np.zeros(len(table.addresses), np.bool_)
        is_sampled[sample] = True
        sampled_columns = np.flatnonzero(is_sampled[column_sites])
        bandwidths = np.empty(sample_size)
        pair_keys = np.empty((sample_size, sample_size), np.int64)

        def measure_range(start: int, stop: int) -> Integers:
            sites = sample[start:stop]
            keys = compute_keys(panels, table.addresses, reliabilities, sites, sites, parameters)
            bandwidths[start:stop] = compute_bandwidths(keys)
            nearest = np.empty(len(peers), np.int64)
            _reduce_keys(
                keys, sample_ranks[start:stop], sampled_columns, nearest, pair_keys[start:stop]
            )
            return nearest

        sort_keys = np.full(len(table.addresses), -1)
        if results := map_ranges(
            measure_range, sample_size, -(-sample_size // thread_count), thread_count
        ):
            sort_keys[column_sites] = np.min(results, axis=0) & SITE_MASK
        fleet_scale, typical_distance = map(
            rule.compute_finite_median, (bandwidths, decode_distances(pair_keys.ravel()))
        )
        return Survey(sample, panels, fleet_scale, typical_distance, sort_keys), bandwidths

    if len(peers) >= _MIN_COARSE_PEER_COUNT:
        survey, bandwidths = build_survey(is_coarse=True)
        # Rounding to a step of `scale` has variance scale^2 / 12 in each coordinate.
        scales = survey.panels.site_scales[sample].max(axis=1)
        is_resolved = scales * scales * (table.dimension / 12) <= _MAX_COARSE_ERROR * bandwidths
        if is_resolved.sum() >= _COARSE_SITE_SHARE * sample_size:
            return survey
        del survey
    return build_survey(is_coarse=False)[0]


def compute_bandwidths(keys: Integers) -> Floats:
    """Return each row's distance of rank BANDWIDTH_RANK, its largest of fewer, or infinity."""
    bandwidths = np.empty(len(keys))
    _find_bandwidths(keys, np.empty(rule.BANDWIDTH_RANK, np.int64), bandwidths)
    return bandwidths


@compile_kernel
def _find_bandwidths(keys: Integers, nearest: Integers, bandwidths: Floats) -> None:
    for row in range(len(keys)):
        count = find_smallest_keys(keys[row], NO_PEER_KEY - 1, nearest)
        bandwidths[row] = decode_distance(nearest[count - 1]) if count else np.inf


@compile_kernel
def _reduce_keys(
    keys: Integers, ranks: Integers, columns: Integers, nearest: Integers, column_keys: Integers
) -> None:
    """Set `nearest` to each column's smallest key, labelled with its row's rank. Copy `columns`."""
    nearest[:] = NO_PEER_KEY | SITE_MASK
    for row in range(len(keys)):
        row_keys, rank = keys[row], ranks[row]
        for column in range(len(nearest)):
            nearest[column] = min(nearest[column], row_keys[column] & ~SITE_MASK | rank)
        for index in range(len(columns)):
            column_keys[row, index] = row_keys[columns[index]]


def _compare_sample(
    sample: SiteTable, reliabilities: Floats, centers: Floats, parameters: rule.PeerParameters
) -> tuple[Floats, Integers]:
    """Return the feature weights and the sites' ranks, from the distances within `sample`."""
    quantizer = create_quantizer(centers, np.ones(sample.dimension), False)
    panels = build_panels(sample, quantizer, reliabilities, 1)
    sites = np.arange(len(reliabilities))
    keys = compute_keys(panels, sample.addresses, reliabilities, sites, sites, parameters)
    ranks = np.full(len(keys), -1)
    _rank_sites(keys, np.full(len(keys), NO_PEER_KEY), ranks)
    return _weigh_features(sample, reliabilities, keys), ranks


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


def _weigh_features(sample: SiteTable, reliabilities: Floats, keys: Integers) -> Floats:
    """Return 1 over each feature's spread between nearest neighbors in `sample`.

    Otherwise the features with the largest units would decide every distance.
    """
    nearest_keys = keys.min(axis=1, initial=NO_PEER_KEY)
    sites = np.flatnonzero(nearest_keys < NO_PEER_KEY)
    squares = np.zeros((len(sites), sample.dimension))
    _pool_squares(sample.addresses, reliabilities, sites, nearest_keys[sites] & SITE_MASK, squares)
    variances = np.zeros(sample.dimension) + compute_lower_median(squares, default=0.0)
    return 1 / np.sqrt(variances + compute_lower_median(variances[variances > 0], default=1.0))


@compile_kernel
def _pool_squares(
    addresses: Integers, reliabilities: Floats, sites: Integers, others: Integers, squares: Floats
) -> None:
    """Add each pair's squared differences, averaged over its shared classes, to `squares`."""
    for pair in range(len(sites)):
        site, other, total, evidence = sites[pair], others[pair], squares[pair], 0.0
        for label in range(CLASS_COUNT):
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
