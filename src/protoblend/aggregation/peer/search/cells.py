"""Partitions a large space into cells of similar sites, each with a bounded list of candidates.

| Distance to the nearest centroid | The site is compared with |
|---|---|
| Ordinary | The `candidate_count` peers nearest to it, holders of rarer classes, its outliers |
| Outlier | Those, and the outliers of nearby centroids |
| Remote: too far for an ordinary peer | Only outliers: all of them, or those in its direction |

The last two find the cohorts that are too small to have a centroid.

Every choice compares unique integer keys, so the result is a function of the closed round alone.
The cell count and every list are bounded, so time and memory are linear in the site count.
"""

import math
from collections.abc import Callable
from typing import TypeVar

import numpy as np
from numpy.typing import NDArray

from protoblend.aggregation.arithmetic import Floats, Integers
from protoblend.aggregation.native.jit import compile_kernel, map_ranges
from protoblend.aggregation.panels import build_panels
from protoblend.aggregation.peer.rule import PeerParameters, compute_finite_median
from protoblend.aggregation.peer.search.distances import (
    NO_PEER_KEY,
    SITE_BIT_COUNT,
    SITE_MASK,
    compute_keys,
    decode_distance,
    decode_distances,
    encode_key,
)
from protoblend.aggregation.peer.search.signatures import Centroids, Signatures
from protoblend.aggregation.peer.search.space_statistics import SpaceStatistics
from protoblend.aggregation.quantization import SiteRows, quantize_peers
from protoblend.aggregation.sites import ROW_COUNT, sample_evenly, sample_irregularly
from protoblend.protocol.limits import CLASS_COUNT

Result = TypeVar("Result")

# As shares of `candidate_count`: the peers for each centroid, the holders of each class in a list,
# and the most near peers, outliers and candidates of a remote site in a list.
_CELL_SHARE = 1 / 4
_CLASS_SHARE = 1 / 8
_MAX_NEAR_SHARE = 4
_MAX_OUTLIER_SHARE = 2
_MAX_REMOTE_SHARE = 8
# If the remote sites need several lists, each site is in about this many.
_LISTS_PER_REMOTE_SITE = 32
_MAX_CENTROID_COUNT = 1024
_TRAINING_SITES_PER_CENTROID = 32
_ITERATION_COUNT = 2
# Distances to the nearest centroid, in fleet scales, or larger units for a site with few samples.
# Each kind of list reaches past that kind's bounds, so that a cohort on a bound stays whole.
_OUTLIER_RATIO = 1.3
_LISTED_OUTLIER_RATIO = 1.0
_REMOTE_RATIO = 4.0
_REMOTE_OVERLAP = 2.0
# The largest remote radius, as a share of the median distance between two sites.
_MAX_REMOTE_RADIUS_SHARE = 1 / 3
_RANK_BIT_COUNT = 16
# The sites that one thread compares with the centroids at a time.
_BLOCK_SIZE = 768


class CentroidSearch:
    """Compares sites with `centroids`. Keys name a centroid by its index."""

    def __init__(
        self,
        signatures: Signatures,
        centroids: SiteRows,
        statistics: SpaceStatistics,
        parameters: PeerParameters,
        thread_count: int,
    ) -> None:
        self.count = len(centroids.masks)
        self.weights = centroids.weights
        rows = quantize_peers(centroids, statistics.peer_rows.quantizer)
        self._panels = build_panels(rows, np.arange(self.count))
        # The centroid of each column of keys, or -1 for padding.
        self.columns = self._panels.group_sites.ravel()
        self._signatures = signatures
        self._parameters = parameters
        self._thread_count = thread_count

    def map_blocks(
        self, sites: Integers, function: Callable[[Integers, Integers], Result]
    ) -> list[Result]:
        """Return `function(block, keys)` for consecutive blocks of the reference `sites`."""

        def compare_block(start: int, stop: int) -> Result:
            block = sites[start:stop]
            return function(block, self._compare_rows(self._signatures.select_queries(block)))

        return map_ranges(compare_block, len(sites), _BLOCK_SIZE, self._thread_count)

    def find_nearest(self, queries: SiteRows, thread_count: int) -> Integers:
        """Return the key from each site of `queries` to its nearest centroid."""
        nearest = np.empty(len(queries.masks), np.int64)

        def compare_block(start: int, stop: int) -> None:
            keys = self._compare_rows(queries.select_sites(np.arange(start, stop)))
            nearest[start:stop] = keys.min(axis=1, initial=NO_PEER_KEY)

        map_ranges(compare_block, len(nearest), _BLOCK_SIZE, thread_count)
        return nearest

    def _compare_rows(self, queries: SiteRows) -> Integers:
        own_sites = np.full(len(queries.masks), -1)
        return compute_keys(self._panels, queries, own_sites, self._parameters)


class Cells:
    """The cells of a space. `relative_noise` is as in `compute_distance_limits`. Thread-safe."""

    def __init__(
        self,
        signatures: Signatures,
        statistics: SpaceStatistics,
        relative_noise: Floats,
        parameters: PeerParameters,
        thread_count: int,
    ) -> None:
        peers, candidate_count = signatures.peers, int(parameters.candidate_count)
        self._fleet_scale = statistics.fleet_scale
        units = self._compute_units(relative_noise)

        def create_search(centroids: SiteRows) -> CentroidSearch:
            return CentroidSearch(signatures, centroids, statistics, parameters, thread_count)

        count = min(math.ceil(len(peers) / (candidate_count * _CELL_SHARE)), _MAX_CENTROID_COUNT)
        sample = sample_irregularly(peers, count * _TRAINING_SITES_PER_CENTROID)
        search = create_search(signatures.rows.select_sites(sample_irregularly(peers, count)))
        for _ in range(_ITERATION_COUNT):
            keys = search.find_nearest(signatures.select_queries(sample), thread_count)
            distances = decode_distances(keys)
            min_radius = _compute_min_remote_radius(distances, statistics)
            # The median of remote sites is near every site, and would take over the other cells.
            is_member = distances <= _compute_remote_radii(units[sample], min_radius)
            groups = _group_sites((keys & SITE_MASK)[is_member], sample[is_member], search.count)
            if groups := [group for group in groups if len(group)]:
                centroids = Centroids(signatures, groups, thread_count)
                search = create_search(centroids.rows)
        keys, near_peers = _list_near_peers(
            signatures, search, sample, statistics.fleet_scale, parameters, thread_count
        )
        self._search, self._reference_keys, distances = search, keys, decode_distances(keys)
        self._min_remote_radius = _compute_min_remote_radius(distances[sample], statistics)
        remote_radii = _compute_remote_radii(units, self._min_remote_radius)
        is_listed = distances > _LISTED_OUTLIER_RATIO * units
        is_listed &= distances <= remote_radii * _REMOTE_OVERLAP
        outliers = peers[is_listed[peers]]
        # `[cell]`: the site lists whose union is the cell's candidates.
        self._lists: list[list[Integers]] = []
        for near, own_outliers, near_outliers in zip(
            near_peers,
            _group_sites(keys[outliers] & SITE_MASK, outliers, search.count),
            _list_by_rank(search, outliers, candidate_count * _MAX_OUTLIER_SHARE),
            strict=True,
        ):
            own_sample = sample_evenly(own_outliers, int(candidate_count * _CELL_SHARE))
            self._lists += [[near, own_sample], [near, near_outliers]]
        remote_peers = peers[(distances > remote_radii / _REMOTE_OVERLAP)[peers]]
        max_count = candidate_count * _MAX_REMOTE_SHARE
        self._remote_search: CentroidSearch | None = None
        if len(remote_peers) <= max_count:
            self._lists.append([remote_peers])
            return
        # Medians of arbitrary groups lie in random directions from their common centre.
        count = min(_LISTS_PER_REMOTE_SITE * len(remote_peers) // max_count, _MAX_CENTROID_COUNT)
        sample = sample_irregularly(remote_peers, count * _TRAINING_SITES_PER_CENTROID)
        groups = np.array_split(sample, min(count, len(sample)))
        centroids = Centroids(signatures, groups, thread_count)
        search = create_search(centroids.rows._replace(weights=np.sign(centroids.rows.weights)))
        self._remote_search = search
        self._lists += [[sites] for sites in _list_by_rank(search, remote_peers, max_count)]

    def find_cells(
        self,
        queries: SiteRows,
        reference_indices: Integers,
        relative_noise: Floats,
        thread_count: int,
    ) -> Integers:
        """Return the cell of each site of `queries`. See `Recipients` for `reference_indices`."""
        keys, others = (
            self._reference_keys[reference_indices],
            np.flatnonzero(reference_indices < 0),
        )
        keys[others] = self._search.find_nearest(queries.select_sites(others), thread_count)
        distances, units = decode_distances(keys), self._compute_units(relative_noise)
        cells: Integers = 2 * (keys & SITE_MASK) + (distances > _OUTLIER_RATIO * units)
        remote = np.flatnonzero(distances > _compute_remote_radii(units, self._min_remote_radius))
        cells[remote] = 2 * self._search.count
        if self._remote_search:
            keys = self._remote_search.find_nearest(queries.select_sites(remote), thread_count)
            cells[remote] += keys & SITE_MASK
        return cells

    def list_candidates(self, cell: int) -> Integers:
        """Return the peers with which the sites of `cell` are compared, ascending."""
        sites = np.sort(np.concatenate(self._lists[cell]))
        candidates: Integers = sites[np.diff(sites, prepend=-1) > 0]
        return candidates

    def _compute_units(self, relative_noise: Floats) -> Floats:
        return self._fleet_scale * np.maximum(1.0, (1 + relative_noise) / 2)


def _compute_min_remote_radius(sample_distances: Floats, statistics: SpaceStatistics) -> float:
    """Return the distance to the nearest centroid within which no site is remote.

    If sites vary in few dimensions, a typical site is much farther from its centroid than from its
    peers, and still has peers among the centroid's candidates.
    """
    cell_radius = _REMOTE_RATIO * compute_finite_median(sample_distances)
    return min(cell_radius, _MAX_REMOTE_RADIUS_SHARE * statistics.typical_distance)


def _compute_remote_radii(units: Floats, min_radius: float) -> Floats:
    """Return the distance to the nearest centroid beyond which each site is remote."""
    return np.maximum(_REMOTE_RATIO * units, min_radius)


def _group_sites(
    groups: Integers, sites: Integers, group_count: int, ranks: Integers | int = 0
) -> list[Integers]:
    """Return the `sites` of each group, by ascending rank and then index."""
    shift = SITE_BIT_COUNT + _RANK_BIT_COUNT
    entries = np.sort(groups << shift | ranks << SITE_BIT_COUNT | sites)
    return np.split(entries & SITE_MASK, entries.searchsorted(np.arange(1, group_count) << shift))


def _list_near_peers(
    signatures: Signatures,
    search: CentroidSearch,
    sample: Integers,
    fleet_scale: float,
    parameters: PeerParameters,
    thread_count: int,
) -> tuple[Integers, list[Integers]]:
    """Return each site's key to its nearest centroid, and each centroid's near peers.

    The ranks in `sample` give a threshold for each centroid and class. One pass then filters every
    site by them, and keeps no state between blocks.
    """
    rows, penalty = signatures.rows, parameters.overlap_penalty
    nearest_keys = np.empty(len(rows.masks), np.int64)
    sample_keys = np.empty((len(search.columns), len(sample)), np.int64)
    thresholds = np.empty((CLASS_COUNT, len(search.columns)), np.int64)
    near_rank = parameters.candidate_count * len(sample) / len(signatures.peers)
    ranks = math.ceil(near_rank), math.ceil(near_rank * _CLASS_SHARE)

    def add_sample(sites: Integers, keys: Integers) -> None:
        _score_sites(keys, sites, rows.weights, search.weights, penalty, nearest_keys)
        start = sample.searchsorted(sites[0])
        sample_keys[:, start : start + len(sites)] = keys.T

    def find_thresholds(start: int, stop: int) -> None:
        sample_keys[start:stop].sort()
        limit = fleet_scale * parameters.abstention_ratio * (1 + penalty)
        counts = np.empty(CLASS_COUNT, np.int64)
        _find_thresholds(sample_keys, start, stop, rows.masks, *ranks, limit, counts, thresholds)

    def filter_sites(sites: Integers, keys: Integers) -> tuple[Integers, Integers]:
        _score_sites(keys, sites, rows.weights, search.weights, penalty, nearest_keys)
        is_near = np.zeros(keys.shape, np.bool_)
        _apply_thresholds(keys, rows.masks[sites], thresholds, is_near)
        positions, columns = np.divmod(np.flatnonzero(is_near), keys.shape[1])
        return search.columns[columns], sites[positions]

    search.map_blocks(sample, add_sample)
    map_ranges(find_thresholds, len(sample_keys), 16, thread_count)
    parts = search.map_blocks(np.arange(len(rows.masks)), filter_sites)
    centroids, peers = map(np.concatenate, zip(*parts, strict=True))
    max_count = int(parameters.candidate_count * _MAX_NEAR_SHARE)
    lists = _group_sites(centroids, peers, search.count)
    return nearest_keys, [sample_evenly(sites, max_count) for sites in lists]


def _list_by_rank(search: CentroidSearch, peers: Integers, max_count: int) -> list[Integers]:
    """Return for each centroid the `max_count` of `peers` that rank it highest."""
    if len(peers) <= max_count:
        return [peers] * search.count
    rank_count = min(math.ceil(2 * max_count * search.count / len(peers)), search.count)

    def rank_centroids(sites: Integers, keys: Integers) -> tuple[Integers, Integers, Integers]:
        keys.sort()
        positions, ranks = np.nonzero(keys[:, :rank_count] < NO_PEER_KEY)
        return keys[positions, ranks] & SITE_MASK, sites[positions], ranks

    parts = search.map_blocks(peers, rank_centroids)
    centroids, sites, ranks = map(np.concatenate, zip(*parts, strict=True))
    lists = _group_sites(centroids, sites, search.count, ranks)
    return [sites[:max_count].copy() for sites in lists]


@compile_kernel
def _score_sites(
    keys: Integers,
    sites: Integers,
    weights: Floats,
    centroid_weights: Floats,
    overlap_penalty: float,
    nearest_keys: Integers,
) -> None:
    """Set the `nearest_keys` of `sites`, and turn their `keys` into the centroids' keys to them.

    A cell's members penalize a peer that lacks their classes, so its distances grow by the share of
    its nearest centroid's rows that it lacks.
    """
    for position in range(len(sites)):
        site, site_keys, nearest = sites[position], keys[position], NO_PEER_KEY
        for column in range(len(site_keys)):
            nearest = min(nearest, site_keys[column])
        nearest_keys[site] = nearest
        evidence = total = 0.0
        for row in range(ROW_COUNT):
            evidence += centroid_weights[nearest & SITE_MASK, row] * weights[site, row]
            total += centroid_weights[nearest & SITE_MASK, row]
        factor = 1.0 + overlap_penalty * (1.0 - evidence / total)
        for column in range(len(site_keys)):
            site_keys[column] = encode_key(decode_distance(site_keys[column]) * factor, site)


@compile_kernel
def _find_thresholds(
    sorted_keys: Integers,
    start: int,
    stop: int,
    masks: Integers,
    near_rank: int,
    class_rank: int,
    max_distance: float,
    counts: Integers,
    thresholds: Integers,
) -> None:
    """Set each `[class, column]` threshold to the larger of two keys of `sorted_keys[column]`.

    One has `near_rank`. The other has `class_rank` among the class's holders, up to `max_distance`.
    """
    max_key = min(encode_key(max_distance, SITE_MASK), NO_PEER_KEY - 1)
    for column in range(start, stop):
        keys = sorted_keys[column]
        near_key = min(keys[min(near_rank, len(keys)) - 1], NO_PEER_KEY - 1)
        for label in range(CLASS_COUNT):
            counts[label], thresholds[label, column] = 0, max(near_key, max_key)
        unfilled_mask = (1 << CLASS_COUNT) - 1
        for key in keys:
            if key > max_key or unfilled_mask == 0:
                break
            mask = masks[key & SITE_MASK] & unfilled_mask
            for label in range(CLASS_COUNT if mask else 0):
                counts[label] += mask >> label & 1
                if mask >> label & 1 and counts[label] == class_rank:
                    thresholds[label, column] = max(near_key, key)
                    unfilled_mask -= 1 << label


@compile_kernel
def _apply_thresholds(
    keys: Integers, masks: Integers, thresholds: Integers, is_near: NDArray[np.bool_]
) -> None:
    """Set `is_near` where a site's key is within the threshold of any class that it shares."""
    for position in range(len(masks)):
        site_keys, flags = keys[position], is_near[position]
        for label in range(CLASS_COUNT):
            if masks[position] >> label & 1:
                class_thresholds = thresholds[label]
                for column in range(len(site_keys)):
                    flags[column] |= site_keys[column] <= class_thresholds[column]
