"""Counts a batch of a site's rows with a fit, and marks those of a faulty sensor."""

import numpy as np
from numpy.typing import NDArray

from protoblend.site.arrays import Booleans, Rows, find_finite_rows
from protoblend.site.model.counting.classifier import MOVED, UNCALIBRATED, CountEstimates
from protoblend.site.model.fitting import find_class_mean_rows
from protoblend.site.model.state import ModelState
from protoblend.site.model.state_fit import Fit, collect_data


def check_rows(
    state: ModelState, rows: NDArray[np.float32], inputs: Rows, adds_rows: bool
) -> tuple[Booleans, ModelState]:
    """Mark the faulty `rows`, which are `inputs` in the classifier's coordinates.

    With `adds_rows`, the returned state has them in its unlabelled stream.
    """
    unlabelled, is_stuck, is_flat = state.unlabelled.check_rows(rows, adds_rows)
    is_dead = ~find_finite_rows(inputs)
    if (is_flat := is_flat & ~is_dead).any():
        is_dead[is_flat] = ~find_class_mean_rows(collect_data(state), inputs[is_flat])
    return is_dead | is_stuck, state._replace(unlabelled=unlabelled)


def filter_counts(state: ModelState, fit: Fit, inputs: Rows) -> tuple[CountEstimates, ModelState]:
    """Count the consecutive `inputs[1:]`. The returned state has the filter's belief."""
    if fit.classifier is None:
        return _create_unknown_counts(state, len(inputs) - 1), state
    estimates, belief = fit.classifier.filter_counts(_make_finite(inputs), state.belief)
    if fit.is_moved:
        estimates.status[:] = MOVED
    return estimates, state._replace(belief=belief)


def count_separately(state: ModelState, fit: Fit, inputs: Rows) -> CountEstimates:
    if fit.classifier is None:
        return _create_unknown_counts(state, len(inputs))
    return fit.classifier.estimate_counts(_make_finite(inputs))


def _create_unknown_counts(state: ModelState, row_count: int) -> CountEstimates:
    counts, low, high = np.zeros((3, row_count), np.int64)
    return CountEstimates(counts, low, high + state.max_count, UNCALIBRATED)


def _make_finite(rows: Rows) -> Rows:
    return rows if np.isfinite(rows).all() else np.where(np.isfinite(rows), rows, 0)
