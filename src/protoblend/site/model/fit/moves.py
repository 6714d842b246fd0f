"""Detects that a device was moved to another room, from runs of its unlabelled rows."""

import numpy as np

from protoblend.site.arrays import Floats, compute_quantiles, compute_squared_distances
from protoblend.site.model.fit.curve import compute_axes, remove_directions
from protoblend.site.model.unlabelled import RUN_LENGTH, split_runs

# Rows are steady only if their variance is below this multiple of the noise.
_MAX_STEADY_RATIO = 1.5
# A device was moved if all of its latest runs have this mean squared difference from the
# labelled means, relative to the variance within runs.
_MOVE_RATIO = 0.9
# The occupancy varies if consecutive runs differ by this much. White noise gives 2 / RUN_LENGTH.
_MIN_VARIATION_RATIO = 0.2
MOVE_ROW_COUNT = 12 * RUN_LENGTH
# The mean of this many rows that are nearest to the labelled curve counts as one more run.
_VISIT_ROW_COUNT = 4
# One feature adds at most this much to a mean squared difference, relative to its noise.
_MAX_FEATURE_RATIO = 25.0
# With fewer features, another count cannot be told from another signal.
_MIN_DIMENSION = 8


def is_other_room(
    rows: Floats,
    origin: Floats,
    curve: Floats,
    noise_scales: Floats,
    gains: Floats,
    has_empty_label: bool,
) -> bool:
    """Return whether `rows` are not from the room whose `curve` passes `origin`.

    `noise_scales` are those of the samples, and `gains` the directions in which a gain moves a row.
    """
    if rows.shape[1] < _MIN_DIMENSION:
        return False
    run_means, deviations = _summarize_runs(rows, noise_scales)
    limit = np.sqrt(_MAX_FEATURE_RATIO)
    directions = np.concatenate([compute_axes(curve / deviations), gains / deviations])
    offsets = (run_means - origin) / deviations
    # A few faulty features must not leak into the others through the projection.
    is_typical = np.abs(offsets).min(axis=0) <= limit * max(np.median(np.abs(offsets)), 1.0)
    residuals = remove_directions(offsets[:, is_typical], directions[:, is_typical])
    distances, min_distance = np.square(residuals).mean(axis=1), _MOVE_RATIO
    if _is_steady(rows, noise_scales):
        if not has_empty_label:
            return False
        # A count that was never labelled leaves the curve, but by less than the curve's length
        # or than its own distance along the curve. Only the empty room can be farther.
        means = (curve / deviations)[:, is_typical]
        extent = compute_squared_distances(means, means).max() / means.shape[1]
        along = np.square(offsets[:, is_typical] - residuals).mean(axis=1)
        min_distance = min_distance + np.maximum(extent, along)
    elif not has_empty_label:
        # Every run may mix short visits with the empty room, which is far from the labelled curve.
        offsets = ((rows - origin) / deviations)[:, is_typical]
        residuals = remove_directions(offsets, directions[:, is_typical])
        nearest = np.square(residuals).sum(axis=1).argsort()[:_VISIT_ROW_COUNT]
        distances = np.append(distances, np.square(residuals[nearest].mean(axis=0)).mean())
    return bool((distances > min_distance).all())


def _is_steady(rows: Floats, noise_scales: Floats) -> bool:
    """One count that was never labelled, such as an empty room, is far from the curve too."""
    run_means, deviations = _summarize_runs(rows, noise_scales)
    steps = np.square(np.diff(run_means, axis=0) / deviations).mean(axis=1)
    is_narrow = np.median(rows.var(axis=0) / np.square(noise_scales)) < _MAX_STEADY_RATIO
    return bool(is_narrow and np.median(steps) < _MIN_VARIATION_RATIO)


def _summarize_runs(rows: Floats, noise_scales: Floats) -> tuple[Floats, Floats]:
    """Return the mean of each run, and each feature's standard deviation within noisy runs."""
    runs = split_runs(rows)
    return runs.mean(axis=1), np.maximum(compute_quantiles(runs.std(axis=1), 0.9), noise_scales)
