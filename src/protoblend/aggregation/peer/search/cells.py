"""Partitions a large space into cells of similar sites, each with a bounded list of candidates.

| Distance to the nearest centroid | The site is compared with |
|---|---|
| Ordinary | The `candidate_count` peers nearest to it, holders of rarer classes, its outliers |
| Outlier | Those, and the outliers of nearby centroids |
| Remote: too far for an ordinary peer | Only outliers: all of them, or those in its direction |

The last two find the cohorts that are too small to have a centroid. From algorithm version 5,
remote sites that are linked by short distances share one list, whatever their directions.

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
from protoblend.aggregation.peer.rule import (
    PeerParameters,
    compute_distance_limits,
    compute_finite_median,
)
from protoblend.aggregation.peer.search.distances import (
    NO_PEER_KEY,
    SITE_BIT_COUNT,
    SITE_MASK,
    Comparison,
    compare_rows,
    decode_distance,
    decode_distances,
    encode_key,
)
from protoblend.aggregation.peer.search.selection import list_smallest_keys
from protoblend.aggregation.peer.search.signatures import Centroids, Signatures
from protoblend.aggregation.peer.search.space_statistics import SpaceStatistics
from protoblend.aggregation.quantization import SiteRows, quantize_peers
from protoblend.aggregation.sites import (
    ROW_COUNT,
    TILE_SIZE,
    sample_evenly,
    sample_irregularly,
    split_evenly,
)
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
# Links are searched in this share of a remote list, and a site has up to this many.
_LINK_SEARCH_SHARE = 1 / 2
_LINK_COUNT = 4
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
        self._signatures, self._peer_rows = signatures, statistics.peer_rows
        self._parameters = parameters
        self._thread_count = thread_count

    def map_blocks(
        self, sites: Integers, function: Callable[[Integers, Integers], Result]
    ) -> list[Result]:
        """Return `function(block, keys)` for consecutive blocks of the reference `sites`."""

        def compare_block(start: int, stop: int) -> Result:
            block = sites[start:stop]
            queries = self._signatures.select_queries(block)
            return function(block, self._compare_rows(queries, block).keys)

        return map_ranges(compare_block, len(sites), _BLOCK_SIZE, self._thread_count)

    def find_nearest(self, queries: SiteRows, thread_count: int) -> Integers:
        """Return the key from each site of `queries` to its nearest centroid."""
        nearest = np.empty(len(queries.masks), np.int64)

        def compare_block(start: int, stop: int) -> None:
            rows = queries.select_sites(np.arange(start, stop))
            nearest[start:stop] = self._compare_rows(rows, np.full(stop - start, -1)).nearest_keys[
                :, 0
            ]

        map_ranges(compare_block, len(nearest), _BLOCK_SIZE, thread_count)
        return nearest

    def find_reference_keys(self, sites: Integers) -> Integers:
        """Like `find_nearest`, for some reference `sites`."""
        return np.concatenate(self.map_blocks(sites, lambda _, keys: keys.min(axis=1)))

    def _compare_rows(self, queries: SiteRows, own_sites: Integers) -> Comparison:
        return compare_rows(self._panels, queries, own_sites, self._parameters, self._peer_rows)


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
        self._fleet_scale, self._peer_rows = statistics.fleet_scale, statistics.peer_rows
        self._parameters = parameters
        units = self._compute_units(relative_noise)

        def create_search(centroids: SiteRows) -> CentroidSearch:
            return CentroidSearch(signatures, centroids, statistics, parameters, thread_count)

        count = min(math.ceil(len(peers) / (candidate_count * _CELL_SHARE)), _MAX_CENTROID_COUNT)
        sample = sample_irregularly(peers, count * _TRAINING_SITES_PER_CENTROID)
        search = create_search(signatures.rows.select_sites(sample_irregularly(peers, count)))
        for _ in range(_ITERATION_COUNT):
            keys = search.find_reference_keys(sample)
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
        # `[remote cell]` and `[site]`: see `_join_linked_sites`.
        self._link_lists: list[Integers] = []
        self._linked_cells = np.full(len(keys), -1)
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
        lists = _list_by_rank(search, remote_peers, max_count)
        self._lists += [[sites] for sites in lists]
        if signatures.stages.links_remote_sites:
            self._link_lists = [sites[: int(max_count * _LINK_SEARCH_SHARE)] for sites in lists]
            self._join_linked_sites(signatures, remote_peers, relative_noise, thread_count)

    @property
    def has_links(self) -> bool:
        return bool(self._link_lists)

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
        if self._remote_search and self._link_lists:
            # Links apply to every site that a remote list could hold.
            radii = _compute_remote_radii(units, self._min_remote_radius) / _REMOTE_OVERLAP
            remote = np.flatnonzero(distances > radii)
            links = reference_indices[remote]
            others = remote[links < 0]
            rows, noise = queries.select_sites(others), relative_noise[others]
            directions = self._remote_search.find_nearest(rows, thread_count) & SITE_MASK
            own_sites = np.full(len(others), -1)
            found = self._find_links(rows, directions, own_sites, noise, thread_count)
            links[links < 0] = found[:, 0]
            linked_cells = np.append(self._linked_cells, -1)[links]
            cells[remote] = np.where(linked_cells < 0, cells[remote], linked_cells)
        return cells

    def list_candidates(self, cell: int) -> Integers:
        """Return the peers with which the sites of `cell` are compared, ascending."""
        sites = np.sort(np.concatenate(self._lists[cell]))
        candidates: Integers = sites[np.diff(sites, prepend=-1) > 0]
        return candidates

    def _join_linked_sites(
        self, signatures: Signatures, peers: Integers, relative_noise: Floats, thread_count: int
    ) -> None:
        """Give each small connected component of `peers` one cell, whose list has all of it.

        Two sites of a cohort that hold different classes may lie in different directions. But each
        finds some others of the cohort in its own direction, so links connect them.
        """
        assert self._remote_search is not None
        queries, candidate_count = (
            signatures.select_queries(peers),
            self._parameters.candidate_count,
        )
        peer_cells = self._remote_search.find_reference_keys(peers) & SITE_MASK
        links = self._find_links(queries, peer_cells, peers, relative_noise[peers], thread_count)
        roots = np.arange(len(self._linked_cells))
        _find_components(peers, links, roots)
        sizes = np.bincount(roots)[roots]
        sites = np.flatnonzero((sizes > 1) & (sizes <= candidate_count * _CELL_SHARE))
        cells = np.full(len(roots), -1)
        cells[peers] = peer_cells
        first_cell = 2 * self._search.count
        groups = _group_sites(cells[roots[sites]], sites, self._remote_search.count)
        for cell, members in enumerate(groups, first_cell):
            # A list takes whole components, by ascending root, up to a bound.
            member_roots = np.append(np.sort(roots[members]), len(roots))
            stop_root = member_roots[min(int(candidate_count * _MAX_NEAR_SHARE), len(members))]
            members = members[roots[members] < stop_root]
            (ranked,) = self._lists[cell]
            max_count = int(candidate_count * _MAX_REMOTE_SHARE) - len(members)
            self._lists[cell] = [members, ranked[:max_count]]
            self._linked_cells[members] = cell

    def _find_links(
        self,
        queries: SiteRows,
        cells: Integers,
        own_sites: Integers,
        relative_noise: Floats,
        thread_count: int,
    ) -> Integers:
        """Return `[query, rank]`: the nearest remote peers within the distance limit, or -1.

        `cells` has each query's nearest centroid of the remote search.
        """
        assert self._remote_search is not None
        groups = _group_sites(cells, np.arange(len(cells)), self._remote_search.count)
        keys = np.empty((len(cells), _LINK_COUNT), np.int64)

        def search_cell(cell: int, _: int) -> None:
            if not len(groups[cell]):
                return
            panels = build_panels(self._peer_rows, np.sort(self._link_lists[cell]))
            for tile in split_evenly(groups[cell], TILE_SIZE):
                rows = queries.select_sites(tile)
                tile_keys = compare_rows(panels, rows, own_sites[tile], self._parameters).keys
                keys[tile] = list_smallest_keys(tile_keys, _LINK_COUNT)

        map_ranges(search_cell, len(groups), 1, thread_count)
        limits = compute_distance_limits(self._fleet_scale, relative_noise, self._parameters)
        return np.where(decode_distances(keys) <= limits[:, None], keys & SITE_MASK, -1)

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
def _find_components(sites: Integers, links: Integers, roots: Integers) -> None:
    """Turn the identity `roots` into the smallest site of each site's connected component."""
    for index in range(len(sites)):
        for other in links[index]:
            site = sites[index]
            while other >= 0 and roots[site] != roots[other]:
                if roots[site] < roots[other]:
                    site, other = other, site
                # Rem's algorithm: splice the larger path into the smaller one.
                parent, roots[site] = roots[site], roots[other]
                site = parent
    for site in range(len(roots)):
        roots[site] = roots[roots[site]]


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
