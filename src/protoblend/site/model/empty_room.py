"""Finds the rows of an empty room without labels: nothing moves, so they hardly vary."""

from typing import NamedTuple

import numpy as np

from protoblend.site.model.arrays import Booleans, Floats, compute_squared_distances
from protoblend.site.model.curve import (
    LabelledCurve,
    compute_class_positions,
    compute_count_axis,
    compute_motion_axis,
)
from protoblend.site.model.noise import Metric, Scatter
from protoblend.site.model.parameters import Parameters
from protoblend.site.model.unlabelled import RUN_LENGTH, split_runs

_WINDOW_LENGTH = 6
# `[window, row]`: the weights of the mean of each window of a run.
_WINDOWS = np.triu(np.tri(RUN_LENGTH - _WINDOW_LENGTH + 1, RUN_LENGTH, _WINDOW_LENGTH - 1))
_WINDOWS /= _WINDOW_LENGTH
# A feature that is constant in quiet rows gets this share of its variance in all rows.
_MIN_VARIANCE_SHARE = 0.003
_MAX_VACANCY_LOG_ODDS = 20.0


class EmptyRoom(NamedTuple):
    """The rows of the empty room, divided by `scales`. Two of them are about 1 apart."""

    rows: Floats
    scales: Floats
    # `row @ direction - motion` is 0 for the empty room, and about 1 for one person.
    direction: Floats
    motion: float

    def compute_evidence(self, rows: Floats, is_sequence: bool, parameters: Parameters) -> Floats:
        """Return each row's log likelihood ratio for the count 0.

        A row is quiet if it is near a known empty row or, in a sequence, near the row before it.
        """
        motions, rows = rows @ self.direction - self.motion, rows / self.scales
        distances = compute_squared_distances(rows, self.rows).min(axis=1)
        if is_sequence:
            steps = 2 * np.square(np.diff(rows, axis=0)).sum(axis=1)
            np.minimum(distances[1:], steps, out=distances[1:], where=steps > 0)
        margins = parameters.quiet_range - np.log(np.maximum(distances, 1e-9))
        margins = np.minimum(margins, 3 * (1 - motions / parameters.max_empty_motion))
        return np.asarray(parameters.quiet_evidence * np.clip(margins, -0.5, 1))


def find_empty_room(
    rows: Floats, curve: LabelledCurve, metric: Metric, occupied: Scatter, parameters: Parameters
) -> tuple[EmptyRoom | None, Booleans]:
    """Return the empty room, and which `rows` show it.

    `occupied` is the noise of the samples with a count above 0.
    """
    positions = compute_class_positions(len(curve.means))
    direction = compute_motion_axis(curve.means, metric)
    direction /= max((curve.means[1] - curve.means[0]) @ direction, positions[1])
    motions = split_runs(rows) @ direction @ _WINDOWS.T
    activities, variances = _measure_activities(rows)
    is_quiet = activities < np.sort(activities, None)[_WINDOW_LENGTH] + parameters.quiet_range
    # One person can be nearly as quiet as none.
    is_quiet &= motions <= np.quantile(motions[is_quiet], 0.1) + parameters.max_empty_motion
    is_empty = (is_quiet @ _WINDOWS).ravel() > 0
    level, motion, gap = np.median(activities[is_quiet]), np.median(motions[is_quiet]), 0.0
    # Bursts of interference are loud too, but lie on both sides of the other rows.
    is_beyond = (rows @ direction)[~is_empty] > motion
    if len(is_beyond) >= RUN_LENGTH and is_beyond.mean() > 0.75:
        gap = np.median(activities[~is_quiet]) - level
    if is_empty.mean() > 0.5 and occupied.row_count >= _WINDOW_LENGTH:
        ratio = np.mean(np.diag(occupied.matrix) / variances) / occupied.row_count
        labelled_gap = np.log(ratio + 1e-30) - level
        # The curve's first mean may be extrapolated, so it cannot reject a wide gap.
        is_still = motion - curve.means[0] @ direction < 2 * parameters.max_empty_motion
        if is_still or labelled_gap >= 2 * parameters.min_quiet_gap:
            gap = max(gap, labelled_gap)
    rise = is_empty @ rows / is_empty.sum() - curve.means[0]
    is_low = rise @ compute_count_axis(curve.means, metric) < 0.45 * positions[-2]
    # People also pause, but briefly.
    is_lasting = is_quiet.all(axis=1).sum() >= 2
    if gap < parameters.min_quiet_gap * (1 if is_low and is_lasting else 2):
        return None, np.zeros(len(rows), bool)
    scales = np.sqrt(2 * len(variances) * np.exp(level) * variances)
    return EmptyRoom(rows[is_empty] / scales, scales, direction, float(motion)), is_empty


def estimate_vacancy_log_odds(
    rows: Floats, curve: LabelledCurve, metric: Metric, parameters: Parameters
) -> float:
    """Return the evidence that all `rows` are empty, for a site that knows no occupied room."""
    step = np.median(np.abs(np.diff(rows @ compute_motion_axis(curve.means, metric)))) + 1e-30
    stillness = np.tanh(np.log(parameters.vacant_step / step))
    return float(_MAX_VACANCY_LOG_ODDS * stillness) if curve.label_deficit == 1 else 0.0


def _measure_activities(rows: Floats) -> tuple[Floats, Floats]:
    """Return the `[run, window]` activities, and each feature's quiet variance.

    activity = log mean(variance in the window / quiet variance)
    """
    runs = split_runs(rows)
    variances = _WINDOWS @ np.square(runs)
    variances -= (_WINDOWS @ runs) ** 2
    variances = np.maximum(variances, 1e-12, out=variances).reshape(-1, rows.shape[1])
    typical = variances.mean(axis=0)
    quietest = np.argsort(variances @ (1 / typical))[: len(_WINDOWS)]
    quiet = variances[quietest].mean(axis=0) + _MIN_VARIANCE_SHARE * typical
    return np.log(variances @ (1 / quiet) / len(quiet)).reshape(len(runs), -1), quiet
