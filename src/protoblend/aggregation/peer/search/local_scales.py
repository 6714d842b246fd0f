"""Distance limits for a cohort whose sites differ more than those of the space's majority.

From algorithm version 4, a site whose peers are far by the fleet scale also gets the scale of the
nearest sites of its room type. Those of a one-of-a-kind site are much nearer to others than to it,
or belong to no cohort themselves, so it still abstains.
"""

import functools
from typing import NamedTuple

import numpy as np

from protoblend.aggregation.arithmetic import Floats, Integers
from protoblend.aggregation.native.jit import compile_kernel
from protoblend.aggregation.native.simd import LANE_COUNT, count_trailing_zeros, match_range
from protoblend.aggregation.panels import Panels
from protoblend.aggregation.peer import rule
from protoblend.aggregation.peer.search.cohorts import Cohorts
from protoblend.aggregation.peer.search.distances import (
    NO_PEER_KEY,
    SITE_MASK,
    decode_distances,
    insert_key,
    split_queries,
)
from protoblend.aggregation.peer.search.refinement import compute_refined_keys
from protoblend.aggregation.peer.search.selection import list_smallest_keys
from protoblend.aggregation.peer.search.signatures import Signatures
from protoblend.aggregation.peer.search.space_statistics import compute_bandwidths
from protoblend.aggregation.peer.search.type_classifier import NO_TYPE, Flags
from protoblend.aggregation.peer.search.type_limits import is_type_match
from protoblend.aggregation.peer.search.unlike_curves import mark_comparable, remove_unlike_curves
from protoblend.aggregation.quantization import SiteRows
from protoblend.aggregation.sites import SiteTable, sample_evenly

# A site needs a local scale if its bandwidth exceeds this share of its distance limit.
_MAX_BANDWIDTH_SHARE = 0.5
_NEIGHBOR_COUNT = 5
_SCALE_SAMPLE_SIZE = 96
# A neighbor is within this multiple of the nearest one's distance. The next sites of a cohort of
# two or three belong to another cohort, and must not set its scale.
_MAX_NEIGHBOR_RATIO = 4.0
# However uniform a room type is, its scale is at least this share of the squared distance that
# one person adds.
_MIN_SLOPE_SHARE = 1 / 32
# This many peers with one room type and hardware are a cohort unless their curves differ.
_MIN_UNCHECKED_COHORT_SIZE = 3
# This many are one even if they do: noise can hide the common curve from every pair.
_MIN_NOISY_COHORT_SIZE = 6


class Candidates(NamedTuple):
    """The peers with which the sites of one cell are compared."""

    cell: int
    panels: Panels


class ScaleQueries(NamedTuple):
    """`[query]`: the sites whose limits may be raised."""

    rows: SiteRows
    class_masks: Integers
    types: Integers
    # The result of `compute_noise`.
    noise: Floats
    # The distance limits by the fleet scale.
    limits: Floats
    # See `Reach`. A key beyond this multiple of the final limit has no effect.
    limit_factors: Floats


class ScaleSites(NamedTuple):
    """`[reference site]`"""

    class_masks: Integers
    types: Integers
    noise: Floats
    slopes: Floats
    # `[feature]`
    feature_weights: Floats


class LocalScales:
    """Scales among the peers that hold a class of `class_mask`. Thread-safe."""

    def __init__(
        self,
        table: SiteTable,
        signatures: Signatures,
        sites: ScaleSites,
        parameters: rule.PeerParameters,
        class_mask: int | None = None,
    ) -> None:
        self._signatures, self._sites, self._parameters = signatures, sites, parameters
        self._class_mask = class_mask
        # A site that the search omits cannot confirm that two holders are one cohort.
        is_member = (table.class_masks & (class_mask or ~0) != 0) & (sites.types != NO_TYPE)
        self.cohorts = Cohorts(table, sites.types, np.flatnonzero(is_member))
        # By cell and reference site: the site's bandwidth among the cell's candidates.
        self._bandwidths: dict[int, dict[int, float]] = {}
        # By cell: the results of `measure_scale`.
        self._scales: dict[int, float] = {}

    def compute_keys(
        self, panels: Panels, queries: SiteRows, own_sites: Integers
    ) -> tuple[Integers, Integers]:
        """Return the result of `compute_refined_keys` for the holders of `class_mask`."""
        keys, nearest_keys = compute_refined_keys(
            self._signatures, panels, queries, own_sites, self._parameters
        )
        if self._class_mask is not None:
            masks = self._sites.class_masks[panels.group_sites.ravel()]
            keys[:, masks & self._class_mask == 0] = NO_PEER_KEY
            nearest_keys = list_smallest_keys(keys, rule.BANDWIDTH_RANK)
        return keys, nearest_keys

    def mark_cohorts(self, cohorts: Integers, panels: Panels) -> Flags:
        """Return `[query, column]`: whether the peer is in the query's cohort."""
        return np.asarray(cohorts[:, None] == self.cohorts.indices[panels.group_sites.ravel()])

    @functools.cached_property
    def cohort_class_masks(self) -> Integers:
        """`[cohort]`: the classes that the cohort's peers hold. Index -1 has none."""
        masks = np.zeros(self.cohorts.array_size, np.int64)
        np.bitwise_or.at(masks, self.cohorts.indices, self._sites.class_masks)
        return masks

    def measure_scale(self, candidates: Candidates) -> float:
        """Return the fleet scale that the cell would have with only the holders of `class_mask`."""
        cell, panels = candidates
        if cell not in self._scales:
            peers = np.sort(panels.group_sites[panels.group_sites >= 0])
            peers = peers[self._sites.class_masks[peers] & (self._class_mask or ~0) != 0]
            sample = sample_evenly(peers, _SCALE_SAMPLE_SIZE)
            _, keys = self.compute_keys(panels, self._signatures.select_queries(sample), sample)
            self._scales[cell] = rule.compute_finite_median(compute_bandwidths(keys))
        return self._scales[cell]

    def raise_limits(
        self, queries: ScaleQueries, keys: Integers, nearest_keys: Integers, candidates: Candidates
    ) -> Floats:
        """Return the distance limits of `queries`, which have `keys` to the `candidates`.

        Also removes the `keys` to unlike sites that the limit of a small cohort would admit.
        """
        bandwidths = decode_distances(nearest_keys[:, -1])
        far = np.flatnonzero(bandwidths > _MAX_BANDWIDTH_SHARE * queries.limits)
        if not len(far) or not keys.size:
            return queries.limits
        types, peers = queries.types[far], candidates.panels.group_sites.ravel()
        far_keys = _list_neighbors(keys, far, types, self._sites.types[peers], _NEIGHBOR_COUNT)
        is_neighbor = _mark_neighbors(far_keys)
        sites = far_keys & SITE_MASK
        # Without a room type, only the curves show that a site belongs to its neighbors' cohort.
        is_untyped = (types[:, None] == NO_TYPE) | (self._sites.types[sites] == NO_TYPE)
        rows = queries.rows.select_sites(far)
        unlike_counts = self._mark_unlike(rows, far_keys, is_neighbor & is_untyped).sum(axis=1)
        is_neighbor &= ~is_untyped | (2 * unlike_counts <= is_neighbor.sum(axis=1))[:, None]
        bandwidths = self._measure_bandwidths(sites[is_neighbor], candidates)
        is_neighbor[np.nonzero(is_neighbor)] = bandwidths > 0
        sites, neighbor_counts = sites[is_neighbor], is_neighbor.sum(axis=1)
        scales = _compute_medians(bandwidths[bandwidths > 0], is_neighbor, 0.0)
        slopes = _compute_medians(self._sites.slopes[sites], is_neighbor, 0.0)
        # The slope of a sole neighbor may be faulty.
        slopes[(neighbor_counts < 2) | (types == NO_TYPE)] = 0.0
        scales = np.maximum(scales, _MIN_SLOPE_SHARE * slopes)
        noise = queries.noise[far] / _compute_medians(self._sites.noise[sites], is_neighbor, 1.0)
        limits = np.zeros(len(queries.limits))
        limits[far] = rule.compute_distance_limits(scales, noise, self._parameters)
        is_small = (neighbor_counts < rule.BANDWIDTH_RANK) & (limits[far] > queries.limits[far])
        if len(small := far[is_small]):
            self._remove_unlike_peers(queries, small, keys, peers, limits)
        return np.maximum(queries.limits, limits)

    def _remove_unlike_peers(
        self,
        queries: ScaleQueries,
        indices: Integers,
        keys: Integers,
        peers: Integers,
        local_limits: Floats,
    ) -> None:
        """For the queries at `indices`, remove the `keys` past the fleet limit to unlike curves."""
        selected_keys = keys[indices]
        distances = decode_distances(selected_keys)
        is_checked = (
            (distances > queries.limits[indices, None])
            & (distances <= (local_limits * queries.limit_factors)[indices, None])
            & mark_comparable(queries.class_masks[indices], self._sites.class_masks[peers])
        )
        is_unlike = self._mark_unlike(queries.rows.select_sites(indices), selected_keys, is_checked)
        keys[indices] = np.where(is_unlike, NO_PEER_KEY, selected_keys)

    def _mark_unlike(self, queries: SiteRows, keys: Integers, is_checked: Flags) -> Flags:
        similar_keys, weights = keys.copy(), self._sites.feature_weights
        remove_unlike_curves(similar_keys, is_checked, queries, self._signatures.rows, weights)
        return np.asarray(similar_keys != keys)

    def _measure_bandwidths(self, sites: Integers, candidates: Candidates) -> Floats:
        """Return the bandwidth of each of `sites` within its cohort, or 0 if it has no cohort."""
        cell, panels = candidates
        known = self._bandwidths.setdefault(cell, {})
        missing = sorted({site for site in sites.tolist() if site not in known})
        for block in split_queries(np.array(missing, np.int64), panels):
            all_keys, keys = self.compute_keys(
                panels, self._signatures.select_queries(block), block
            )
            copies = np.flatnonzero(keys[:, 0] <= SITE_MASK)
            types, peer_types = np.full(len(copies), NO_TYPE), np.full(all_keys.shape[1], NO_TYPE)
            keys[copies] = _list_neighbors(all_keys, copies, types, peer_types, rule.BANDWIDTH_RANK)
            is_member = self._mark_members(block, keys, _mark_neighbors(keys))
            bandwidths = decode_distances((keys * is_member).max(axis=1))
            known.update(zip(block.tolist(), bandwidths.tolist(), strict=True))
        return np.array([known[site] for site in sites.tolist()])

    def _mark_members(self, sites: Integers, keys: Integers, is_neighbor: Flags) -> Flags:
        """Mark the neighbors whose curves or tags put them in the cohort of each of `sites`."""
        masks, cohorts, neighbors = self._sites.class_masks, self.cohorts.indices, keys & SITE_MASK
        is_comparable = mark_comparable(masks[sites], masks[neighbors])
        rows = self._signatures.select_queries(sites)
        sizes = self.cohorts.sizes[neighbors] * (cohorts[sites, None] == cohorts[neighbors])
        is_checked = is_neighbor & is_comparable & (sizes < _MIN_NOISY_COHORT_SIZE)
        is_unlike = self._mark_unlike(rows, keys, is_checked)
        is_member = np.where(is_comparable, ~is_unlike, sizes >= _MIN_UNCHECKED_COHORT_SIZE)
        return np.asarray(is_neighbor & (is_member | (sizes >= _MIN_NOISY_COHORT_SIZE)))


def _list_neighbors(
    keys: Integers, queries: Integers, types: Integers, peer_types: Integers, count: int
) -> Integers:
    """Return the `count` smallest keys of each of `queries` to its type. Copies do not count."""
    smallest = np.full((len(queries), count), NO_PEER_KEY)
    _insert_neighbors(keys, queries, types, peer_types, smallest)
    return smallest


@compile_kernel
def _insert_neighbors(
    keys: Integers, queries: Integers, types: Integers, peer_types: Integers, smallest: Integers
) -> None:
    for index in range(len(queries)):
        query_keys, nearest_keys = keys[queries[index]], smallest[index]
        for start in range(0, len(query_keys), LANE_COUNT):
            lanes = match_range(query_keys, start, SITE_MASK, nearest_keys[-1] - 1)
            while lanes != 0:
                column = start + count_trailing_zeros(lanes)
                if types[index] == NO_TYPE or is_type_match(peer_types[column], types[index]):
                    insert_key(query_keys[column], nearest_keys)
                lanes &= lanes - 1


def _mark_neighbors(keys: Integers) -> Flags:
    """Mark those of each row's ascending `keys` that are near enough to the first."""
    distances = decode_distances(keys)
    return np.asarray((keys < NO_PEER_KEY) & (distances <= _MAX_NEIGHBOR_RATIO * distances[:, :1]))


def _compute_medians(values: Floats, is_present: Flags, default: float) -> Floats:
    """Return the lower median of each row of the matrix that has `values` where `is_present`."""
    rows, counts = np.full(is_present.shape, np.inf), is_present.sum(axis=1)
    rows[is_present] = values
    return np.where(counts > 0, np.sort(rows)[np.arange(len(rows)), (counts - 1) // 2], default)
