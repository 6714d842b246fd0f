"""How far from its empty room a cohort's rows may be, from algorithm version 5.

The screening compares a blend's holders with each other, so it cannot tell which of two is wrong.
But every site of a room type and hardware shows where its empty room is, and its holders show how
far a count is from there.

The sites without a room type that share a hardware may be rooms of several kinds. So among them,
two sites outside the range that agree with each other are another kind, and not faulty.
See journal/algorithm-version-5.md.
"""

import numpy as np
from numpy.typing import NDArray

from protoblend.aggregation.arithmetic import (
    Floats,
    Integers,
    compute_lower_median,
    compute_row_distance,
    read_rows,
)
from protoblend.aggregation.native.jit import compile_kernel
from protoblend.aggregation.peer.search.cohorts import Cohorts
from protoblend.aggregation.peer.search.selection import MIN_MEDIAN_COUNT
from protoblend.aggregation.peer.search.type_classifier import NO_TYPE
from protoblend.aggregation.sites import CLASS_BITS, ROW_COUNT, SiteTable, sample_evenly
from protoblend.protocol.limits import CLASS_COUNT

# The limit of a row's squared distance from the empty room, over the typical one for its count.
_MAX_DISTANCE_RATIO = 64.0
# A site is inside a range if its rows are within this share of the limits. The margin keeps a limit
# from separating a group of similar sites.
_INSIDE_SHARE = 0.25
# The number of a cohort's sites from which each median is taken.
_SAMPLE_SIZE = 31
# Two rows agree if their squared distance is within this share of that from the empty room.
_AGREEMENT_SHARE = 0.25
# `[row, occupied class]`: the count of the row over that of the class. Row 0 counts as one person.
_COUNT_RATIOS = np.maximum(np.arange(ROW_COUNT), 1.0)[:, None] / np.arange(1, CLASS_COUNT)
# Predicts a row's squared distance from that of a class. Upwards it grows as on a straight curve,
# because the classes that most holders share may be a slow start. Downwards it falls in proportion
# to the count, which is within a factor of 20 of both a straight and a saturated curve.
_GROWTH = _COUNT_RATIOS * np.maximum(_COUNT_RATIOS, 1.0)


class CohortRanges:
    """The ranges of the reference sites in `table`, which have the room `types`."""

    def __init__(self, table: SiteTable, types: Integers, feature_weights: Floats) -> None:
        self._feature_weights = feature_weights
        self._cohorts = Cohorts(table, types, np.flatnonzero(table.class_masks))
        # Cohorts with too few sites have no limits.
        self._centers = np.zeros((self._cohorts.array_size, table.dimension), np.float32)
        self._limits = np.full((self._cohorts.array_size, ROW_COUNT), np.inf)
        cohorts = self._cohorts.indices
        sites = np.argsort(cohorts, kind="stable")
        for members in np.split(sites, np.flatnonzero(np.diff(cohorts[sites])) + 1):
            if len(members) >= MIN_MEDIAN_COUNT and (cohort := int(cohorts[members[0]])):
                self._measure_range(cohort, table.addresses[members])
        distances = self._measure_distances(table.addresses, cohorts)
        limits, is_held = self._limits[cohorts, :CLASS_COUNT], table.addresses != 0
        is_outside = distances > limits
        # A class without a limit is outside if all of its holder's other classes are.
        is_offset = is_outside.any(axis=1) & (is_outside == is_held & (limits < np.inf)).all(axis=1)
        is_outside[is_offset] = is_held[is_offset]
        # It is also outside if it is much farther than its holder's lowest class.
        lowest = np.take_along_axis(distances, is_held.argmax(axis=1)[:, None], axis=1)
        bounds = _MAX_DISTANCE_RATIO * lowest + self._limits.min(axis=1)[cohorts, None]
        is_outside |= (limits == np.inf) & (distances > bounds)
        # `[site]`: bit c is set if the site's class c is outside its cohort's range.
        self.outside_masks: Integers = is_outside @ CLASS_BITS
        untyped = np.flatnonzero((self.outside_masks != 0) & (types == NO_TYPE))
        for cohort in np.unique(cohorts[untyped]).tolist():
            sites = untyped[cohorts[untyped] == cohort]
            rows = table.addresses[sites] * is_outside[sites]
            is_confirmed = np.full(len(sites), len(sites) > _SAMPLE_SIZE)
            if len(sites) <= _SAMPLE_SIZE:
                _confirm_sites(rows, distances[sites], feature_weights, is_confirmed)
            self.outside_masks[sites[is_confirmed]] = 0
        # `[site]`: a wrong row can inflate the fleet scale, so its cohort gets this bound.
        is_affected = np.isin(cohorts, cohorts[self.outside_masks != 0])
        self.max_scales: Floats = np.where(
            is_affected, self._limits.min(axis=1)[cohorts] / _MAX_DISTANCE_RATIO, np.inf
        )

    def mark_inside(
        self, table: SiteTable, sites: Integers, addresses: Integers, types: Integers
    ) -> NDArray[np.bool_]:
        """Mark the `sites` whose `[site, row]` `addresses` are well inside their cohorts' ranges.

        Any other site may belong to a distant group with the same tags, and keeps its peers there.
        """
        cohorts = self._cohorts.find_indices(table, sites, types)
        limits = _INSIDE_SHARE * self._limits[cohorts]
        is_inside = (self._measure_distances(addresses, cohorts) <= limits).all(axis=1)
        return np.asarray(is_inside & (limits[:, -1] < np.inf))

    def _measure_range(self, cohort: int, addresses: Integers) -> None:
        first_labels = (addresses != 0).argmax(axis=1)
        sites = np.flatnonzero(first_labels == 0)
        if len(sites) < MIN_MEDIAN_COUNT:
            # The median of every site's lowest class replaces the empty room.
            sites = np.arange(len(addresses))
        sites = sample_evenly(sites, _SAMPLE_SIZE)
        empty_rooms = addresses[sites, first_labels[sites], None]
        origin = int(compute_lower_median(first_labels[sites], 0))
        addresses = np.pad(addresses[:, origin:], [(0, 0), (0, origin)])
        if not len(holders := sample_evenly(addresses[addresses[:, 1:].any(axis=1)], _SAMPLE_SIZE)):
            return
        rows = read_rows(empty_rooms.ravel(), len(self._feature_weights))
        self._centers[cohort] = compute_lower_median(rows, 0.0)
        spread, distances = (
            self._measure_distances(sample, np.full(len(sample), cohort))
            for sample in (empty_rooms, holders)
        )
        # A median within each holder, and then over the holders: neither a row nor a site moves it.
        is_held = holders[:, 1:] != 0
        predictions = np.sort(np.where(is_held[:, None], distances[:, None, 1:] * _GROWTH, np.inf))
        medians = predictions[range(len(holders)), :, (is_held.sum(axis=1) - 1) // 2]
        typical_distances = compute_lower_median(spread, 0.0) + compute_lower_median(medians, 0.0)
        # A saturating signal can take any step below `origin`, so those classes have no limit.
        self._limits[cohort, origin:] = (
            _MAX_DISTANCE_RATIO * typical_distances[: ROW_COUNT - origin]
        )

    def _measure_distances(self, addresses: Integers, cohorts: Integers) -> Floats:
        """Return each row's squared distance from its cohort's empty room, or 0 if it is absent."""
        centers = (
            self._centers.ctypes.data + cohorts % len(self._centers) * self._centers.strides[0]
        )
        distances = np.zeros(addresses.shape)
        _measure_distances(addresses, centers, self._feature_weights, distances)
        return distances


@compile_kernel
def _confirm_sites(
    addresses: Integers, distances: Floats, feature_weights: Floats, is_confirmed: NDArray[np.bool_]
) -> None:
    """Mark the sites that agree with another on a class. `distances` are from the empty room."""
    for site in range(len(addresses)):
        for other in range(len(addresses)):
            for label in range(CLASS_COUNT if other != site else 0):
                row, other_row = addresses[site, label], addresses[other, label]
                if row != 0 and other_row != 0:
                    distance = compute_row_distance(row, other_row, feature_weights)
                    is_confirmed[site] |= distance <= _AGREEMENT_SHARE * distances[site, label]


@compile_kernel
def _measure_distances(
    addresses: Integers, center_addresses: Integers, feature_weights: Floats, distances: Floats
) -> None:
    for site in range(len(addresses)):
        for row in range(addresses.shape[1]):
            if addresses[site, row] != 0:
                distances[site, row] = compute_row_distance(
                    addresses[site, row], center_addresses[site], feature_weights
                )
