"""Counts a batch of a site's rows with a fit, and marks those of a faulty sensor."""

import numpy as np
from numpy.typing import NDArray

from protoblend.site.arrays import (
    MIN_CHECKED_FEATURE_COUNT,
    Booleans,
    Rows,
    find_finite_rows,
    select_spaced_indices,
)
from protoblend.site.model.counting.classifier import (
    MOVED,
    OK,
    UNCALIBRATED,
    UNCERTAIN,
    CountEstimates,
)
from protoblend.site.model.fit.features import compute_resolutions
from protoblend.site.model.fitting import find_class_mean_rows
from protoblend.site.model.state import ModelState
from protoblend.site.model.state_fit import Fit, collect_data

# A sensor with few features is precise if this share of its samples differ, and the values of one
# feature resolve this many levels. Samples without times are always distinct.
_MIN_DISTINCT_SHARE, _MIN_LEVEL_COUNT = 0.95, 500
_MAX_COMPARED_SAMPLE_COUNT = 128


def are_repeats_faults(state: ModelState, new_rows: NDArray[np.float32]) -> Booleans | bool:
    """Return whether a healthy sensor never repeats a row, for all `new_rows` or for each.

    It does if it has few features, and either few digits or a labelled limit, such as 0 for an
    empty room. The result does not matter, and may be false, if none of `new_rows` is a repeat.
    """
    samples = state.window.samples["features"]
    if samples.shape[1] >= MIN_CHECKED_FEATURE_COUNT:
        return True
    earlier_rows = np.concatenate([state.unlabelled.last_row[None], new_rows])[:-1]
    if not len(samples) or not (new_rows == earlier_rows).all(axis=1).any():
        return False
    rows = samples[select_spaced_indices(len(samples), _MAX_COMPARED_SAMPLE_COUNT)].astype(float)
    if len(set(map(tuple, rows.tolist()))) < _MIN_DISTINCT_SHARE * len(rows):
        return False
    if not (np.ptp(rows, axis=0) > _MIN_LEVEL_COUNT * compute_resolutions(rows)).any():
        return False
    is_at_limit = (new_rows == samples.min(axis=0)) | (new_rows == samples.max(axis=0))
    return np.asarray(~is_at_limit.all(axis=1))


def check_rows(
    state: ModelState, rows: NDArray[np.float32], inputs: Rows, adds_rows: bool
) -> tuple[Booleans, ModelState]:
    """Mark the faulty `rows`, which are `inputs` in the classifier's coordinates.

    With `adds_rows`, the returned state has them in its unlabelled stream.
    """
    unlabelled, is_stuck, is_flat = state.unlabelled.check_rows(
        rows, adds_rows, checks_repeats=are_repeats_faults(state, rows)
    )
    is_dead = ~find_finite_rows(inputs)
    if (is_flat := is_flat & ~is_dead).any():
        is_dead[is_flat] = ~find_class_mean_rows(collect_data(state), inputs[is_flat])
    return is_dead | is_stuck, state._replace(unlabelled=unlabelled)


def filter_counts(state: ModelState, fit: Fit, inputs: Rows) -> tuple[CountEstimates, ModelState]:
    """Count the consecutive `inputs[1:]`. The returned state has the filter's belief."""
    if fit.classifier is None:
        return _create_unknown_counts(state, len(inputs) - 1), state
    rows, history = _make_finite(inputs), state.signal_history
    estimates, belief = fit.classifier.filter_counts(rows, state.belief)
    if fit.signal_check:
        faults, history = fit.signal_check.find_faults(rows[1:], estimates.counts, history)
        estimates.status[faults.is_suspect & (estimates.status == OK)] = UNCERTAIN
        estimates.low[faults.is_invalid] = 0
        estimates.high[faults.is_invalid] = state.max_occupancy
    if fit.is_moved:
        estimates.status[:] = MOVED
    return estimates, state._replace(belief=belief, signal_history=history)


def count_separately(state: ModelState, fit: Fit, inputs: Rows) -> CountEstimates:
    if fit.classifier is None:
        return _create_unknown_counts(state, len(inputs))
    return fit.classifier.estimate_counts(_make_finite(inputs))


def _create_unknown_counts(state: ModelState, row_count: int) -> CountEstimates:
    counts, low, high = np.zeros((3, row_count), np.int64)
    return CountEstimates(counts, low, high + state.max_occupancy, UNCALIBRATED)


def _make_finite(rows: Rows) -> Rows:
    return rows if np.isfinite(rows).all() else np.where(np.isfinite(rows), rows, 0)
