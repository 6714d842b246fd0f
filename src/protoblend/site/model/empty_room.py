"""Finds the rows of an empty room without labels: nothing moves, so they hardly vary."""

from typing import NamedTuple

import numpy as np

from protoblend.site.model.arrays import Booleans, Floats, compute_squared_distances
from protoblend.site.model.noise import Scatter
from protoblend.site.model.parameters import Parameters
from protoblend.site.model.unlabelled import RUN_LENGTH, split_runs

_WINDOW_LENGTH = 6
# `[window, row]`: the weights of the mean of each window of a run.
_WINDOWS = np.triu(np.tri(RUN_LENGTH - _WINDOW_LENGTH + 1, RUN_LENGTH, _WINDOW_LENGTH - 1))
_WINDOWS /= _WINDOW_LENGTH
# A feature that is constant in quiet rows gets this share of its variance in all rows.
_MIN_VARIANCE_SHARE = 0.003


class EmptyRoom(NamedTuple):
    """The rows of the empty room, divided by `scales`. Two of them are about 1 apart."""

    rows: Floats
    scales: Floats

    def compute_evidence(self, rows: Floats, is_sequence: bool, parameters: Parameters) -> Floats:
        """Return each row's log likelihood ratio for the count 0.

        A row is quiet if it is near a known empty row or, in a sequence, near the row before it.
        """
        rows = rows / self.scales
        distances = compute_squared_distances(rows, self.rows).min(axis=1)
        if is_sequence:
            steps = 2 * np.square(np.diff(rows, axis=0)).sum(axis=1)
            np.minimum(distances[1:], steps, out=distances[1:], where=steps > 0)
        margins = parameters.quiet_range - np.log(np.maximum(distances, 1e-9))
        return np.asarray(parameters.quiet_evidence * np.clip(margins, -0.5, 1))


def find_empty_room(
    rows: Floats, motion: Floats, positions: Floats, occupied: Scatter, parameters: Parameters
) -> tuple[EmptyRoom | None, Booleans]:
    """Return the empty room, and which `rows` show it.

    `motion` rises with the movement in the room. `positions` are 0 and 1 at the ends of the
    labelled curve. `occupied` is the noise of the samples with a count above 0.
    """
    activities, variances = _measure_activities(rows)
    is_quiet = activities < np.sort(activities)[2 * _WINDOW_LENGTH - 1] + parameters.quiet_range
    level, gap = np.median(activities[is_quiet]), 0.0
    # Bursts of interference are loud too, but lie on both sides of the other rows.
    is_beyond = motion[~is_quiet] > np.median(motion[is_quiet])
    if len(is_beyond) >= RUN_LENGTH and is_beyond.mean() > 0.75:
        gap = np.median(activities[~is_quiet]) - level
    is_low = positions[is_quiet].mean() < 0.45
    if is_low and is_quiet.mean() > 0.5 and occupied.row_count >= _WINDOW_LENGTH:
        ratio = np.mean(np.diag(occupied.matrix) / variances) / occupied.row_count
        gap = max(gap, np.log(ratio + 1e-30) - level)
    if gap < parameters.min_quiet_gap * (1 if is_low else 2):
        return None, np.zeros(len(rows), bool)
    scales = np.sqrt(2 * len(variances) * np.exp(level) * variances)
    return EmptyRoom(rows[is_quiet] / scales, scales), is_quiet


def _measure_activities(rows: Floats) -> tuple[Floats, Floats]:
    """Return each row's activity, and each feature's variance in the quietest windows.

    activity = min over the row's windows of log mean(variance in the window / quiet variance)
    """
    runs = split_runs(rows)
    variances = _WINDOWS @ np.square(runs) - np.square(_WINDOWS @ runs)
    variances = np.maximum(variances, 1e-12).reshape(-1, rows.shape[1])
    typical = variances.mean(axis=0)
    quietest = np.argsort(variances @ (1 / typical))[: len(_WINDOWS)]
    quiet = variances[quietest].mean(axis=0) + _MIN_VARIANCE_SHARE * typical
    activities = np.log(variances @ (1 / quiet) / len(quiet)).reshape(len(runs), -1, 1)
    return np.where(_WINDOWS > 0, activities, np.inf).min(axis=1).ravel(), quiet
