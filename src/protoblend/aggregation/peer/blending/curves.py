"""How far apart a site's adjacent classes are, and may be. All distances are squared."""

import functools
from typing import NamedTuple

import numpy as np

from protoblend.aggregation.arithmetic import Floats, Integers, compute_row_distance
from protoblend.aggregation.native.jit import compile_kernel, compile_subroutine, map_ranges
from protoblend.aggregation.sites import SiteTable
from protoblend.protocol.limits import CLASS_COUNT

# Before squaring: consecutive counts may be this many typical slopes apart, and each count that is
# missing between two classes adds this many.
_MAX_SLOPE_COUNT = 5.0
_SLOPES_PER_MISSING_CLASS = 1.5
# Any two classes may be this many typical steps apart: one person can cause most of a step.
_MAX_STEP_RATIO = 4.0
# If the slopes of two peers differ by more, one of them is faulty.
_MAX_PAIR_SLOPE_RATIO = 1024.0
# The rounding and masking errors of a peer grow with its values. They are negligible up to this
# distance from a site, in multiples of the site's step.
_MAX_LIMIT_STEP_RATIO = 2.0**20
_MIN_SITES_PER_THREAD = 256


class Curves(NamedTuple):
    """The reference sites' prototypes, and the results of `measure_curve` for each site."""

    # `[site, class]`
    addresses: Integers
    sample_counts: Floats
    step_sizes: Floats
    # `[site]`
    steps: Floats
    class_slopes: Floats
    first_labels: Floats
    # As `class_slopes`, but the site's unlabelled mean counts too.
    slopes: Floats
    feature_weights: Floats


class TypicalCurve(NamedTuple):
    """The medians of `measure_curve` over a site and its peers, and the distance between them."""

    step: float
    slope: float
    first_label: float
    spacing: float


def measure_curves(table: SiteTable, feature_weights: Floats, thread_count: int) -> Curves:
    site_count = len(table.addresses)
    steps, class_slopes, first_labels, slopes = np.empty((4, site_count))
    curves = Curves(
        table.addresses,
        table.sample_counts,
        np.empty((site_count, CLASS_COUNT)),
        steps,
        class_slopes,
        first_labels,
        slopes,
        feature_weights,
    )
    measure_range = functools.partial(_measure_curves, curves, table.mean_addresses)
    range_size = max(-(-site_count // thread_count), _MIN_SITES_PER_THREAD)
    map_ranges(measure_range, site_count, range_size, thread_count)
    return curves


def is_faulty_pair(curves: Curves, peers: Integers) -> bool:
    """Return whether `peers` are exactly two sites, of which one is far steeper than the other."""
    if len(peers) != 2:
        return False
    smaller, larger = sorted(curves.class_slopes[peers])
    return bool(larger > _MAX_PAIR_SLOPE_RATIO * smaller > 0)


def is_distant_pair(curves: Curves, peers: Integers) -> bool:
    """Return whether `peers` are exactly two sites that are far more than a step apart.

    One of them may be faulty, and a site without labels cannot remove their offsets.
    """
    if len(peers) != 2 or not (step := curves.steps[peers].max()):
        return False
    distance = _measure_gap(curves.addresses[peers], curves.feature_weights)
    return bool(distance > _MAX_PAIR_SLOPE_RATIO * step)


def bound_limits(curves: Curves, reference_indices: Integers, limits: Floats) -> Floats:
    """Return the distance `limits`, bounded by the step of each reference site that has one.

    A limit can come from the distance to a sole faulty peer, which it would then admit.
    """
    steps = np.zeros(len(limits))
    is_reference = reference_indices >= 0
    steps[is_reference] = curves.steps[reference_indices[is_reference]]
    return np.where(steps > 0, np.minimum(limits, _MAX_LIMIT_STEP_RATIO * steps), limits)


@compile_kernel
def _measure_gap(addresses: Integers, feature_weights: Floats) -> float:
    """Return the smallest distance between a row of site 0 and a row of site 1."""
    gap = np.inf
    for first in addresses[0]:
        for second in addresses[1]:
            if first != 0 and second != 0:
                gap = min(gap, compute_row_distance(first, second, feature_weights))
    return gap


@compile_kernel
def _measure_curves(curves: Curves, mean_addresses: Integers, start: int, stop: int) -> None:
    weights = curves.feature_weights
    for site in range(start, stop):
        addresses = curves.addresses[site]
        step, slope, first_label = measure_curve(addresses, weights, curves.step_sizes[site])
        curves.steps[site], curves.class_slopes[site] = step, slope
        curves.first_labels[site] = first_label
        # A site may be near by its mean alone, which is at most all counts away from any class.
        if addresses[first_label] != 0 and mean_addresses[site] != 0:
            distance = compute_row_distance(addresses[first_label], mean_addresses[site], weights)
            slope = max(slope, distance / (CLASS_COUNT * CLASS_COUNT))
        curves.slopes[site] = slope


@compile_subroutine
def measure_curve(
    addresses: Integers, feature_weights: Floats, step_sizes: Floats
) -> tuple[float, float, int]:
    """Return a site's step and slope, which are 0 with fewer than two classes, and its first class.

    They are the largest distance between its adjacent classes, in all and for each person.
    `step_sizes` gets the distance of each later class from the previous one.
    """
    step, slope, first_label, previous = 0.0, 0.0, 0, -1
    for label in range(CLASS_COUNT):
        if addresses[label] != 0:
            if previous >= 0:
                size = compute_row_distance(addresses[label], addresses[previous], feature_weights)
                step_sizes[label], gap = size, label - previous
                step, slope = max(step, size), max(slope, size / (gap * gap))
            else:
                first_label = label
            previous = label
    return step, slope, first_label


@compile_subroutine
def compute_safe_curve(typical: TypicalCurve) -> tuple[float, float]:
    """Return a slope and a step up to which no curve is steep, whatever its first class is."""
    max_ratio = _MAX_SLOPE_COUNT * _MAX_SLOPE_COUNT
    return max_ratio * (typical.step + typical.spacing), max_ratio * (
        typical.slope + typical.spacing
    )


@compile_subroutine
def is_curve_steep(
    curves: Curves, site: int, typical: TypicalCurve, first_label: float, tolerance: float
) -> bool:
    """Return whether two adjacent classes of `site` are over `tolerance` times their limit apart.

    Signals saturate, so the limit grows for the counts below `first_label`.
    """
    max_ratio, start = _MAX_SLOPE_COUNT * _MAX_SLOPE_COUNT, int(curves.first_labels[site])
    factor = tolerance * _compute_saturation(start, first_label)
    if curves.slopes[site] > factor * max_ratio * (typical.step + typical.spacing):
        return True
    if curves.steps[site] <= max_ratio * (typical.slope + typical.spacing):
        return False
    return _is_range_steep(curves, site, typical, first_label, tolerance, start, CLASS_COUNT - 1)


@compile_subroutine
def is_class_connected(
    curves: Curves, site: int, label: int, own_addresses: Integers, typical: TypicalCurve
) -> bool:
    """Return whether `site` has no steep step between `label` and a class of `own_addresses`."""
    for other in range(CLASS_COUNT):
        if own_addresses[other] != 0 and curves.addresses[site, other] != 0:
            first, last = min(label, other), max(label, other)
            if not _is_range_steep(curves, site, typical, typical.first_label, 1.0, first, last):
                return True
    return False


@compile_subroutine
def _is_range_steep(
    curves: Curves,
    site: int,
    typical: TypicalCurve,
    first_label: float,
    tolerance: float,
    start_label: int,
    last_label: int,
) -> bool:
    """Check the steps of `is_curve_steep` from `start_label`, which `site` holds."""
    max_ratio, previous = _MAX_SLOPE_COUNT * _MAX_SLOPE_COUNT, start_label
    for label in range(start_label + 1, last_label + 1):
        if curves.addresses[site, label] != 0:
            count = _MAX_SLOPE_COUNT + _SLOPES_PER_MISSING_CLASS * (label - previous - 1)
            limit = max(count * count * typical.slope, _MAX_STEP_RATIO * typical.step)
            factor = tolerance * _compute_saturation(previous, first_label)
            if curves.step_sizes[site, label] > factor * (limit + max_ratio * typical.spacing):
                return True
            previous = label
    return False


@compile_subroutine
def _compute_saturation(label: int, first_label: float) -> float:
    """Return a logarithmic curve's step from `label` over that from `first_label`, at least 1."""
    ratio = max((first_label + 0.5) / (label + 0.5), 1.0)
    return ratio * ratio
