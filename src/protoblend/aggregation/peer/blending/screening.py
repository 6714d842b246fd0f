"""Keeps a peer's wrong rows out of a site's blend. It applies from algorithm version 4.

The distance covers only the rows that two sites share, so a near peer's other rows can be anything.
Each is checked against the site's other peers, never against the fleet, whose majority may be of
another kind. One faulty peer cannot raise any of the limits. See journal/algorithm-version-4.md.

| Holders within the distance limit | A row is removed if |
|---|---|
| Three or more | It is far from the median of the nearest three |
| One or two | Its holder's count curve is much steeper than those of the site and its peers |
| Any | It is outside its cohort's range, and the site is inside its own: see `cohort_ranges` |

The alignment would carry a wrong row to its holder's other classes. So a holder is *suspect*, and
is not aligned, if it fails a check, or has a doubtful row that nothing can check.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from protoblend.aggregation.arithmetic import Floats, Integers, Rows, compute_row_distance
from protoblend.aggregation.native.jit import compile_inline, compile_kernel, compile_subroutine
from protoblend.aggregation.native.simd import get_address, view_row
from protoblend.aggregation.peer.blending.curves import (
    Curves,
    TypicalCurve,
    is_class_connected,
    is_curve_steep,
    measure_curve,
)
from protoblend.aggregation.peer.blending.fleet import Fleet
from protoblend.aggregation.peer.blending.prescreening import (
    MAX_DEVIATION_RATIO,
    Pivot,
    allocate_pivot,
    is_class_clean,
    select_median,
)
from protoblend.aggregation.peer.search.distances import (
    NO_PEER_KEY,
    SITE_MASK,
    decode_distance,
    insert_key,
)
from protoblend.aggregation.peer.search.selection import MIN_MEDIAN_COUNT, Selection
from protoblend.protocol.limits import CLASS_COUNT

# The following are ratios of squared distances.
# MAX_DEVIATION_RATIO grows by up to this factor for fewer samples than the nearest holders have.
_MAX_NOISE_RATIO = 16.0
# The limits of a curve grow by this factor for a row on which two holders agree. It is finite,
# since two sites can have the same fault.
_CONFIRMED_TOLERANCE = 64.0
# Without a typical step, a holder is suspect beyond this slope over the distance between sites.
_MAX_UNCHECKED_SLOPE_RATIO = 1024.0
# The typical step is the median over this many nearest peers that have two classes.
_STEP_SAMPLE_SIZE = 7


class _Workspace(NamedTuple):
    # `[site]`: 1 plus the last query for which the site was suspect.
    suspect_marks: NDArray[np.int32]
    # The smallest keys of all selected peers, and of those that have two classes.
    nearest_keys: Integers
    curve_keys: Integers
    median_row: Rows
    values: Floats
    # `[result of measure_curve, sampled site]`
    curve_sample: Floats
    # `[query]`: the fields of each TypicalCurve.
    typical_curves: Floats
    # `[query]`: bit c is set if `is_class_clean`.
    clean_masks: Integers
    pivot: Pivot


def screen_holders(
    fleet: Fleet,
    own_addresses: Integers,
    is_inside: NDArray[np.bool_],
    selection: Selection,
    is_suspect: NDArray[np.bool_],
) -> None:
    """Remove wrong rows from `selection`, and mark suspect holders by `[class, query, rank]`.

    See `CohortRanges` for `is_inside`.
    """
    curves = fleet.curves
    work = _Workspace(
        np.zeros(len(curves.steps), np.int32),
        np.empty(2, np.int64),
        np.empty(_STEP_SAMPLE_SIZE, np.int64),
        np.empty(len(curves.feature_weights), np.float32),
        np.empty(max(selection.keys.shape[2], CLASS_COUNT)),
        np.empty((3, _STEP_SAMPLE_SIZE + 1)),
        np.empty((len(own_addresses), len(TypicalCurve._fields))),
        np.zeros(len(own_addresses), np.int64),
        allocate_pivot(len(curves.steps), len(curves.feature_weights), selection.keys.shape[2]),
    )
    _screen_holders(fleet, own_addresses, is_inside, selection, is_suspect, work)


@compile_kernel
def _screen_holders(
    fleet: Fleet,
    own_addresses: Integers,
    is_inside: NDArray[np.bool_],
    selection: Selection,
    is_suspect: NDArray[np.bool_],
    work: _Workspace,
) -> None:
    curves = fleet.curves
    for query in range(len(own_addresses)):
        typical = _measure_neighborhood(curves, own_addresses[query], selection, query, work)
        for field in range(len(typical)):
            work.typical_curves[query, field] = typical[field]
    # Class by class, so that consecutive sites find their common peers' levels in the cache.
    for label in range(CLASS_COUNT):
        for query in range(len(own_addresses)):
            keys = selection.keys[label, query, : selection.counts[label, query]]
            is_clean = len(keys) >= MIN_MEDIAN_COUNT and is_class_clean(
                fleet.holders,
                fleet.peer_rows,
                label,
                keys,
                _get_typical_curve(work, query),
                work.pivot,
            )
            for key in keys[: len(keys) * is_inside[query]]:
                is_clean &= fleet.outside_masks[key & SITE_MASK] == 0
            work.clean_masks[query] |= is_clean << label
    for query in range(len(own_addresses)):
        own, mark, typical = own_addresses[query], query + 1, _get_typical_curve(work, query)
        spacing, step, has_suspect = typical.spacing, typical.step, False
        for label in range(CLASS_COUNT):
            if work.clean_masks[query] >> label & 1:
                continue
            keys = selection.keys[label, query, : selection.counts[label, query]]
            has_median, count = len(keys) >= MIN_MEDIAN_COUNT, 0
            are_agreed, median_keys = False, selection.median_keys[label, query]
            if has_median:
                _measure_excesses(curves, keys, label, spacing, work)
            elif len(keys) > 0 and median_keys[-1] < NO_PEER_KEY:
                # Holders beyond the cutoff are less similar, so a row may differ by one more step.
                wide_spacing = max(spacing, decode_distance(median_keys[1]))
                wide_spacing += step / MAX_DEVIATION_RATIO
                _measure_excesses(curves, median_keys, label, wide_spacing, work)
                has_median = True
            elif len(keys) > 0 and median_keys[1] < NO_PEER_KEY:
                are_agreed = _are_rows_close(curves, median_keys, label, typical)
            for rank in range(len(keys)):
                site, is_wrong = keys[rank] & SITE_MASK, False
                if step > 0:
                    is_steep = is_curve_steep(curves, site, typical, 0.0, 1.0)
                else:
                    is_steep = curves.slopes[site] > _MAX_UNCHECKED_SLOPE_RATIO * spacing
                if has_median:
                    is_wrong = work.values[rank] > 0
                # The distance has already checked a class that the site holds.
                elif (
                    is_steep
                    and step > 0
                    and not is_class_connected(curves, site, label, own, typical)
                ):
                    tolerance = _CONFIRMED_TOLERANCE if are_agreed else 1.0
                    is_wrong = is_curve_steep(curves, site, typical, typical.first_label, tolerance)
                outside_mask = fleet.outside_masks[site] * is_inside[query]
                is_wrong |= outside_mask >> label & 1 != 0
                if is_steep or is_wrong or outside_mask != 0:
                    work.suspect_marks[site], has_suspect = mark, True
                if not is_wrong:
                    keys[count] = keys[rank]
                    count += 1
            selection.counts[label, query] = count
            if count == 2 and not _are_rows_close(curves, keys, label, typical):
                for key in keys[:count]:
                    work.suspect_marks[key & SITE_MASK], has_suspect = mark, True
        for label in range(CLASS_COUNT if has_suspect else 0):
            for rank in range(selection.counts[label, query]):
                site = selection.keys[label, query, rank] & SITE_MASK
                is_suspect[label, query, rank] = work.suspect_marks[site] == mark


@compile_inline
def _get_typical_curve(work: _Workspace, query: int) -> TypicalCurve:
    fields = work.typical_curves[query]
    return TypicalCurve(fields[0], fields[1], fields[2], fields[3])


@compile_subroutine
def _are_rows_close(curves: Curves, keys: Integers, label: int, typical: TypicalCurve) -> bool:
    """Return whether the holders of the first two `keys` agree on the class `label`."""
    rows, first, second = curves.addresses[:, label], keys[0] & SITE_MASK, keys[1] & SITE_MASK
    distance = compute_row_distance(rows[first], rows[second], curves.feature_weights)
    return distance <= MAX_DEVIATION_RATIO * typical.spacing + typical.step


@compile_subroutine
def _measure_neighborhood(
    curves: Curves, own_addresses: Integers, selection: Selection, query: int, work: _Workspace
) -> TypicalCurve:
    """Return the typical curve, with the distance to the second nearest peer or the only one.

    Its step and slope are at least the site's own. They are 0 unless two sites have a step.
    """
    nearest_keys, curve_keys, sample = work.nearest_keys, work.curve_keys, work.curve_sample
    nearest_keys[:], curve_keys[:] = NO_PEER_KEY, NO_PEER_KEY
    for label in range(CLASS_COUNT):
        for key in selection.keys[label, query, : selection.counts[label, query]]:
            if key >= curve_keys[-1]:
                break
            _insert_distinct_key(key, nearest_keys)
            if curves.steps[key & SITE_MASK] > 0:
                _insert_distinct_key(key, curve_keys)
    step, slope, first_label = measure_curve(own_addresses, curves.feature_weights, work.values)
    # The count of classes from the first one up, which is large where the step is.
    span = float(CLASS_COUNT - first_label) if step > 0 else 0.0
    sample[0, 0], sample[1, 0], sample[2, 0] = step, slope, span
    count = 1 if step > 0 else 0
    for key in curve_keys:
        if key < NO_PEER_KEY:
            site = key & SITE_MASK
            sample[0, count], sample[1, count] = curves.steps[site], curves.class_slopes[site]
            sample[2, count] = CLASS_COUNT - curves.first_labels[site]
            count += 1
    spacing = decode_distance(nearest_keys[1 if nearest_keys[1] < NO_PEER_KEY else 0])
    if count < 2:
        return TypicalCurve(0.0, 0.0, 0.0, spacing)
    return TypicalCurve(
        max(step, _find_lower_median(sample[0, :count])),
        max(slope, _find_lower_median(sample[1, :count])),
        CLASS_COUNT - max(span, _find_lower_median(sample[2, :count])),
        spacing,
    )


@compile_subroutine
def _measure_excesses(
    curves: Curves, keys: Integers, label: int, spacing: float, work: _Workspace
) -> None:
    """Set `work.values` to the amount by which each holder's deviation exceeds its limit."""
    addresses, sample_counts = curves.addresses[:, label], curves.sample_counts[:, label]
    median_row, deviations = work.median_row, work.values[: len(keys)]
    first, second, third = keys[0] & SITE_MASK, keys[1] & SITE_MASK, keys[2] & SITE_MASK
    first_row = view_row(addresses[first], len(median_row))
    second_row = view_row(addresses[second], len(median_row))
    third_row = view_row(addresses[third], len(median_row))
    for index in range(len(median_row)):
        median_row[index] = select_median(first_row[index], second_row[index], third_row[index])
    median_address = get_address(median_row)
    for rank in range(len(keys)):
        address = addresses[keys[rank] & SITE_MASK]
        deviations[rank] = compute_row_distance(address, median_address, curves.feature_weights)
    limit = MAX_DEVIATION_RATIO * (_find_lower_median(deviations) + spacing)
    sample_count = select_median(sample_counts[first], sample_counts[second], sample_counts[third])
    for rank in range(len(keys)):
        noise_ratio = sample_count / sample_counts[keys[rank] & SITE_MASK]
        deviations[rank] -= limit * min(max(noise_ratio, 1.0), _MAX_NOISE_RATIO)


@compile_subroutine
def _find_lower_median(values: Floats) -> float:
    """Return the lower median of a few nonnegative `values`."""
    median = 0.0
    for index in range(len(values)):
        smaller_count = 0
        for other in range(len(values)):
            smaller_count += values[other] < values[index]
        median = max(median, values[index] if 2 * smaller_count < len(values) else 0.0)
    return median


@compile_subroutine
def _insert_distinct_key(key: int, smallest: Integers) -> None:
    for known_key in smallest:
        if known_key == key:
            return
    insert_key(key, smallest)
