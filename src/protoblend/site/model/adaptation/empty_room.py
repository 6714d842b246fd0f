"""Finds the rows of an empty room without labels: nothing moves, so they hardly vary."""

from typing import NamedTuple

import numpy as np

from protoblend.site.arrays import Booleans, Floats, Integers, compute_squared_distances
from protoblend.site.model.fit.curve import (
    LabelledCurve,
    compute_class_positions,
    compute_count_axis,
    compute_motion_axis,
)
from protoblend.site.model.fit.features import find_sparse_columns
from protoblend.site.model.fit.labelled import ScaledSite
from protoblend.site.model.fit.metric import Metric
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
    # The count of the rows if they show people who keep still; 0 if their position rules that out.
    alternative_count: int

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
    rows: Floats, curve: LabelledCurve, metric: Metric, site: ScaledSite, parameters: Parameters
) -> tuple[EmptyRoom | None, Booleans]:
    """Return the empty room, and which `rows` show it.

    A window's motion is its position in steps of the first person, and its activity is the mean log
    variance of its features.
    """
    positions, runs = compute_class_positions(len(curve.means)), split_runs(rows)
    direction = compute_motion_axis(curve.means, metric)
    direction /= max((curve.means[1] - curve.means[0]) @ direction, positions[1])
    motions = runs @ direction @ _WINDOWS.T
    variances = _WINDOWS @ np.square(runs) - (_WINDOWS @ runs) ** 2
    floors = _MIN_VARIANCE_SHARE * variances.mean(axis=(0, 1)) + 1e-9
    variances += floors
    # A sparse feature, as after a ReLU, is constant below its threshold even while people move.
    weights = ~find_sparse_columns(rows) / rows.shape[1]
    activities, labelled_activity = np.log(variances) @ weights, -np.inf
    occupied, empty_activity = site.occupied_scatter, np.inf
    if (empty_count := site.scatter.row_count - occupied.row_count) >= _WINDOW_LENGTH:
        squares = np.abs(np.diag(site.scatter.matrix) - np.diag(occupied.matrix))
        empty_activity = np.log(squares / empty_count + floors) @ weights
    if occupied.row_count >= _WINDOW_LENGTH:
        labelled_activity = np.log(np.diag(occupied.matrix) / occupied.row_count + floors) @ weights
    quietest = np.sort(activities, None)[_WINDOW_LENGTH]
    quietest = max(quietest, labelled_activity - 2 * parameters.wide_quiet_gap)
    is_quiet = activities < quietest + parameters.quiet_range
    # One person can be nearly as quiet as none.
    is_quiet &= motions <= np.quantile(motions[is_quiet], 0.1) + parameters.max_empty_motion
    is_empty = (is_quiet @ _WINDOWS).ravel() > 0
    level, motion, gap = np.median(activities[is_quiet]), np.median(motions[is_quiet]), 0.0
    # Bursts of interference are loud too, but lie on both sides of the other rows.
    is_beyond = (rows @ direction)[~is_empty] > motion
    if len(is_beyond) >= RUN_LENGTH and is_beyond.mean() > 0.75:
        gap = np.median(activities[~is_quiet]) - level
    rise = is_empty @ rows / is_empty.sum() - curve.means[0]
    is_still = rise @ direction < parameters.max_empty_motion
    # A few people are quieter than a labelled crowd too, but louder than the labelled empty room.
    is_loud = level > empty_activity + parameters.wide_quiet_gap
    is_occupied = is_loud and 2 * rise @ direction > (curve.means[1] - curve.means[0]) @ direction
    if is_empty.mean() > 0.5 and not is_occupied:
        is_vacant = is_still and estimate_vacancy_log_odds(rows, curve, metric, parameters) > 0
        gap = np.inf if is_vacant else max(gap, labelled_activity - level)
    is_low = is_still or rise @ compute_count_axis(curve.means, metric) < 0.45 * positions[-2]
    # Without labels, a high position is only half an objection. People also pause, but briefly.
    support = max(is_low, curve.label_deficit / 2) * (is_quiet.all(axis=1).sum() >= 2)
    if gap < np.interp(support, (0, 1), (parameters.wide_quiet_gap, parameters.min_quiet_gap)):
        return None, np.zeros(len(rows), bool)
    labels = site.own_labels
    nearest_count, log_odds = _find_nearest_count(rise, curve, metric, labels, parameters)
    # People who keep still are quiet too, but their rows lie at the labelled mean of their count.
    if log_odds > parameters.quiet_evidence and nearest_count <= labels.max(initial=0):
        return None, np.zeros(len(rows), bool)
    alternative_count = nearest_count if len(labels) or not is_low else 0
    scales = np.sqrt(2 * len(floors) * variances[is_quiet].mean(axis=0))
    room = EmptyRoom(rows[is_empty] / scales, scales, direction, float(motion), alternative_count)
    return room, is_empty


def _find_nearest_count(
    rise: Floats,
    curve: LabelledCurve,
    metric: Metric,
    labels: Integers,
    parameters: Parameters,
) -> tuple[int, float]:
    """Return the count nearest to the row `curve.means[0] + rise`, and its log odds against 0.

    Drift has an unknown size and no preferred direction, so it rarely ends at another class mean:

        odds = (distance to class 0 / distance to the nearest class) ** effective_dimension
    """
    residuals = metric.whiten_noise(curve.means[:-1] - curve.means[0] - rise)
    distances = np.linalg.norm(residuals, axis=1) + 1e-30
    empty_distance = distances[0]
    if lowest := int(labels.min(initial=len(distances) - 1)):
        # An unlabelled class 0 may lie anywhere from half a step off the lowest labelled class.
        step = np.linalg.norm(metric.whiten_noise(curve.means[lowest + 1] - curve.means[lowest]))
        empty_distance = min(distances[:lowest].min(), max(distances[lowest], step / 2))
    dimension = min(parameters.effective_dimension, len(rise))
    return int(distances.argmin()), float(dimension * np.log(empty_distance / distances.min()))


def estimate_vacancy_log_odds(
    rows: Floats, curve: LabelledCurve, metric: Metric, parameters: Parameters
) -> float:
    """Return the evidence that all `rows` are empty, for a site that knows no occupied room."""
    step = np.median(np.abs(np.diff(rows @ compute_motion_axis(curve.means, metric)))) + 1e-30
    stillness = np.tanh(np.log(parameters.vacant_step / step))
    return float(_MAX_VACANCY_LOG_ODDS * stillness) if curve.label_deficit == 1 else 0.0
