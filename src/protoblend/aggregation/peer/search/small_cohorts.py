"""Keeps the gap between cohorts out of a small cohort's bandwidths, from algorithm version 6.

A bandwidth is the distance of rank BANDWIDTH_RANK. In a cohort with fewer peers, that is a distance
to another cohort, whose sites would then get almost full weight.
See journal/algorithm-version-6.md.
"""

import numpy as np

from protoblend.aggregation.arithmetic import Floats, Integers
from protoblend.aggregation.native.jit import compile_inline
from protoblend.aggregation.peer.rule import (
    BANDWIDTH_RANK,
    MAX_WELL_LABELLED_PENALTY,
    OCCUPIED_MASK,
)
from protoblend.aggregation.peer.search.cohorts import Cohorts
from protoblend.aggregation.peer.search.distances import NO_PEER_KEY, SITE_MASK, decode_distances
from protoblend.aggregation.peer.search.signatures import Signatures
from protoblend.aggregation.peer.search.type_classifier import Flags
from protoblend.aggregation.peer.search.unlike_curves import (
    is_scale_between_types,
    mark_comparable,
    remove_unlike_curves,
)
from protoblend.aggregation.sites import MEAN_ROW, ROW_BITS, SiteTable

NO_COHORT = -1
# The least ratio of two consecutive distances between which a cohort can end.
MIN_GAP_RATIO = 16.0


class SmallCohorts:
    """The cohorts in which up to BANDWIDTH_RANK sites of `table` hold an occupied class."""

    def __init__(self, table: SiteTable, types: Integers, peer_penalties: Floats) -> None:
        self._cohorts = Cohorts(table, types, np.flatnonzero(table.class_masks & OCCUPIED_MASK))
        # A site with few labels cannot replace the classes that other cohorts would supply.
        is_counted = peer_penalties <= MAX_WELL_LABELLED_PENALTY
        is_counted &= self._cohorts.sizes <= BANDWIDTH_RANK
        # `[reference site]`: 0 unless the site is a well-labelled holder in a small cohort.
        self.indices: Integers = self._cohorts.indices * is_counted
        self._sizes = np.bincount(
            self.indices[self.indices > 0], minlength=self._cohorts.array_size
        )
        # Whether most holders are alone in their cohorts, so that no distance is within one.
        self.are_singletons = is_scale_between_types(
            self._cohorts.indices[self._cohorts.indices > 0], max_size=1
        )

    def find_indices(
        self, table: SiteTable, sites: Integers, types: Integers, reference_indices: Integers
    ) -> Integers:
        """Return the cohort of each of `sites` that has too few peers in it, or else NO_COHORT."""
        cohorts = self._cohorts.find_indices(table, sites, types)
        is_member = (reference_indices >= 0) & (self.indices[reference_indices] > 0)
        peer_counts = self._sizes[cohorts] - is_member
        # A site with fewer than two classes has no curve against which to check a sole peer.
        min_counts = np.where(np.count_nonzero(table.addresses[sites], axis=1) >= 2, 1, 2)
        is_small = (peer_counts >= min_counts) & (peer_counts < BANDWIDTH_RANK)
        return np.where(is_small, cohorts, NO_COHORT)

    def mark_other_cohorts(
        self, table: SiteTable, sites: Integers, types: Integers, peers: Integers
    ) -> Flags:
        """Return `[site, peer]`: whether their room types or hardware differ."""
        cohorts = self._cohorts.find_indices(table, sites, types)
        return np.asarray(cohorts[:, None] != self._cohorts.indices[peers])


@compile_inline
def count_bandwidth_peers(nearest_keys: Integers, cohort: int, site_cohorts: Integers) -> int:
    """Return how many of the ascending `nearest_keys` reach the last site of `cohort` among them.

    Without such a site, the tags may be wrong, so all of them count. A copy has distance 0.
    """
    count = len(nearest_keys)
    for rank in range(len(nearest_keys) if cohort != NO_COHORT else 0):
        key = nearest_keys[rank]
        if key > SITE_MASK and site_cohorts[key & SITE_MASK] == cohort:
            count = rank + 1
    return count


def remove_keys_past_gap(
    signatures: Signatures, sites: Integers, sorted_keys: Integers, feature_weights: Floats
) -> Integers:
    """Return the `sorted_keys` of `sites` without those from the first gap between cohorts on.

    A gap needs no tag. The peer after it is much farther than the one before, and has an unlike
    curve: sensors in one room are also much nearer to each other than to the rest of their cohort.
    """
    distances, masks = decode_distances(sorted_keys), signatures.rows.masks & ~ROW_BITS[MEAN_ROW]
    is_gap = np.zeros(sorted_keys.shape, np.bool_)
    is_gap[:, 1:] = (distances[:, 1:] > MIN_GAP_RATIO * distances[:, :-1]) & (distances[:, :-1] > 0)
    is_gap &= mark_comparable(masks[sites], masks[sorted_keys & SITE_MASK])
    keys, queries = sorted_keys.copy(), signatures.select_queries(sites)
    remove_unlike_curves(keys, is_gap, queries, signatures.rows, feature_weights)
    return np.where(np.logical_or.accumulate(keys != sorted_keys, axis=1), NO_PEER_KEY, keys)
