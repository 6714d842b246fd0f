"""Chooses the recorded periods whose true counts would teach a site the most. No I/O.

Each period has a level: its position along the direction in which the periods differ most, from 0
for the lowest occupancy to 1 for the highest. The counter's error is a Gaussian process over level
and time. Each request is the period whose label lowers that error's variance most on the next day
(Cohn, Ghahramani and Jordan, 1996). See journal/label-requests.md.
"""

from collections.abc import Iterable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from protoblend.protocol.limits import MAX_OPEN_REQUEST_COUNT, MAX_REQUEST_COUNT
from protoblend.site.arrays import Booleans, Floats, Integers, Rows, select_spaced_indices
from protoblend.site.model.fit.features import FeatureScaler, fit_scaler

PERIOD_SECONDS = 300
MIN_PERIOD_ROW_COUNT = 3
_DAY_SECONDS = 86400
# Periods of the empty room have a log variance within this range of the quietest ones.
_QUIET_RANGE = 0.7
# If that does not tell them apart, they lie within this share of the range of all positions.
_EMPTY_SHARE = 0.08
# So do all periods within this multiple of the usual deviation within an empty period.
_EMPTY_NOISE_RATIO = 6.0
_END_QUANTILES = 0.02, 0.98
_POWER_STEP_COUNT = 16
# The width of the kernel with which the levels' frequencies are smoothed.
_LEVEL_BANDWIDTH = 0.08
# The error's correlation length in levels, the share of its variance that changes from day to day,
# and the correlation times of that share and of the rest.
_LEVEL_SCALE, _DAILY_SHARE, _DAILY_SECONDS, _SLOW_SECONDS = 0.35, 0.3, 60_000, 30 * _DAY_SECONDS
# An answer's variance, and the weights of its level's variance and squared trend within the period.
_ANSWER_VARIANCE, _VARIANCE_WEIGHT, _TREND_WEIGHT = 0.05, 60.0, 10.0
# The variance of an answer doubles if it has only this many samples.
_HALF_SAMPLE_COUNT = 5
# Shares of the error that matter: the empty room's, and that of the highest level, because a site
# without a blend counts no higher than its highest label.
_EMPTY_WEIGHT, _TOP_WEIGHT = 0.1, 0.15
# A request is open if its answer removes this share of the variance of a site without labels.
_MIN_OPEN_VALUE = 0.025
_MAX_CANDIDATE_COUNT, _MAX_ANSWERS_PER_LABEL = 512, 8


class LabelRequest(NamedTuple):
    """A period in Unix seconds. `end` is excluded."""

    start: float
    end: float


class RecordedPeriod(NamedTuple):
    # The start, divided by `PERIOD_SECONDS`.
    number: int
    # At least `MIN_PERIOD_ROW_COUNT`, in order of time.
    rows: Rows
    # Whether no row has a label yet, and a label would match the rows.
    is_requestable: bool


class _Points(NamedTuple):
    """Periods or groups of samples, as inputs of the Gaussian process."""

    levels: Floats
    is_empty: Booleans
    times: Floats
    # Of a label there.
    variances: Floats

    def select(self, indices: Integers) -> "_Points":
        return _Points(*(column[indices] for column in self))  # type: ignore[arg-type]


def choose_requests(
    periods: Iterable[RecordedPeriod],
    typical_rows: Rows,
    samples: NDArray[np.void],
    count: int | None = None,
) -> list[LabelRequest]:
    """Return the best `count` requests in order of time, or else the open ones.

    `periods` are in ascending order. `typical_rows` are a few hundred of their rows, in order of
    time, and `samples` are those of the site's `SampleStore`.
    """
    if count is not None and count not in range(1, MAX_REQUEST_COUNT + 1):
        raise ValueError(f"count is {count!r}; expected an integer from 1 to {MAX_REQUEST_COUNT}")
    if not len(typical_rows):
        return []
    scaler = fit_scaler(typical_rows[:0], np.empty(0, np.int64), typical_rows, np.empty(0))
    summaries = [_summarize_period(period, scaler) for period in periods if scaler.is_used.any()]
    if not summaries:
        return []
    numbers, is_requestable, activities, parts = map(np.array, zip(*summaries, strict=True))
    del summaries
    axis, origin, is_empty = _find_level_axis(parts, activities)
    part_levels = parts @ axis.astype(np.float32) - origin
    # The steadiest periods of all would hide the signal's noise, so only an excess counts.
    spreads = part_levels.var(axis=1, dtype=np.float64)
    usual_spread = np.median(spreads[~is_empty]) if (~is_empty).any() else 0
    variances = _ANSWER_VARIANCE + _VARIANCE_WEIGHT * np.maximum(spreads - usual_spread, 0)
    variances += _TREND_WEIGHT * np.square(part_levels[:, -1] - part_levels[:, 0])
    levels = np.clip(part_levels.mean(axis=1, dtype=np.float64), 0, 1)
    points = _Points(levels, is_empty, (numbers + 0.5) * PERIOD_SECONDS, variances)

    answer_numbers, labels, sizes, answer_means = _group_samples(samples, scaler)
    indices = numbers.searchsorted(answer_numbers).clip(max=len(numbers) - 1)
    answers = _Points(
        np.clip(answer_means @ axis - origin, 0, 1),
        # The quietest periods of a room that is never empty have another label than 0.
        np.where(numbers[indices] == answer_numbers, is_empty[indices], labels == 0),
        np.nan_to_num((answer_numbers + 0.5) * PERIOD_SECONDS, nan=points.times[0]),
        _ANSWER_VARIANCE * (1 + (_HALF_SAMPLE_COUNT / sizes) ** 2),
    )
    candidates = np.concatenate(
        [_thin_indices(is_requestable & (is_empty == value)) for value in (False, True)]
    )
    chosen = _choose_points(points.select(candidates), answers, _list_targets(points), count)
    starts = np.sort(numbers[candidates[chosen]]) * float(PERIOD_SECONDS)
    return [LabelRequest(start, start + PERIOD_SECONDS) for start in starts.tolist()]


def _summarize_period(
    period: RecordedPeriod, scaler: FeatureScaler
) -> tuple[int, bool, float, NDArray[np.float32]]:
    """Also return the mean log variance of the features, and the mean row of each third."""
    rows = scaler.scale_rows(period.rows)
    activity = np.log(np.square(np.diff(rows, axis=0)).mean(axis=0) + 1e-3).mean()
    parts = [part.mean(axis=0) for part in np.array_split(rows, MIN_PERIOD_ROW_COUNT)]
    return period.number, period.is_requestable, float(activity), np.array(parts, np.float32)


def _find_level_axis(parts: Rows, activities: Floats) -> tuple[Floats, float, Booleans]:
    """Return `axis` and `origin` with `level = mean @ axis - origin`, and the empty periods."""
    means = parts.mean(axis=1)
    # The start makes the axis point toward the periods with more variance.
    axis = _find_principal_axis(means, (activities - activities.mean()) @ means)
    positions = means @ axis
    is_empty = activities < np.quantile(activities, 0.02) + _QUIET_RANGE
    low, high = np.quantile(positions, _END_QUANTILES)
    if np.ptp(np.quantile(positions[is_empty], _END_QUANTILES)) > (high - low) / 2:
        # People add little variance to these features, so only the position shows an empty room.
        is_empty = positions <= low + _EMPTY_SHARE * (high - low)
    # Noise puts a few empty periods beyond either limit, and each would waste an answer.
    noise = np.median((parts @ axis.astype(np.float32))[is_empty].std(axis=1))
    is_empty |= positions <= np.median(positions[is_empty]) + _EMPTY_NOISE_RATIO * noise
    if is_empty.all():
        return 0 * axis, 0.0, is_empty
    low, high = np.quantile(positions[~is_empty], _END_QUANTILES)
    # With a single occupied period, both are equal.
    span = (high - low) or np.ptp(positions) or 1.0
    return axis / span, float(low / span), is_empty


def _find_principal_axis(rows: Rows, start: Floats) -> Floats:
    """Turn `start` toward the direction in which `rows` vary most, by power iteration."""
    centered, axis = rows - rows.mean(axis=0), start
    for _ in range(_POWER_STEP_COUNT):
        axis = axis / (np.linalg.norm(axis) + 1e-30)
        axis = centered @ axis.astype(rows.dtype) @ centered + 1e-9 * axis
    return np.asarray(axis / (np.linalg.norm(axis) + 1e-30))


def _estimate_densities(levels: Floats) -> Floats:
    grid = np.linspace(0, 1, 51)
    kernel = np.exp(-np.square((grid[:, None] - levels) / _LEVEL_BANDWIDTH) / 2)
    return np.asarray(np.interp(levels, grid, kernel.sum(axis=1)))


def _group_samples(
    samples: NDArray[np.void], scaler: FeatureScaler
) -> tuple[Floats, Integers, Integers, Floats]:
    """Return the period number or NaN, label, size and mean of each label's latest periods."""
    numbers, groups = np.nan_to_num(samples["time"] // PERIOD_SECONDS, nan=-1), []
    for label in np.unique(samples["label"]):
        is_label = samples["label"] == label
        for number in np.unique(numbers[is_label])[-_MAX_ANSWERS_PER_LABEL:]:
            rows = samples["features"][is_label & (numbers == number)]
            groups.append((number, label, len(rows), scaler.scale_rows(rows).mean(axis=0)))
    group_numbers, labels, sizes, means = (np.array([x[i] for x in groups]) for i in range(4))
    group_numbers = np.where(group_numbers == -1, np.nan, group_numbers)
    return group_numbers, labels, sizes, means.reshape(-1, len(scaler.scales))


def _thin_indices(is_selected: Booleans) -> Integers:
    indices = np.flatnonzero(is_selected)
    return np.asarray(indices[select_spaced_indices(len(indices), _MAX_CANDIDATE_COUNT)])


def _list_targets(points: _Points) -> tuple[_Points, Floats]:
    """Return the next day's levels, and their weights. A rare level counts more than its share."""
    levels = points.levels[_thin_indices(~points.is_empty)]
    weights = _estimate_densities(levels) ** -0.5
    weights *= (1 - _TOP_WEIGHT - _EMPTY_WEIGHT) / max(weights.sum(), 1e-30)
    weights = np.append(weights, [_TOP_WEIGHT, _EMPTY_WEIGHT])
    is_empty = np.arange(len(weights)) == len(weights) - 1
    times = np.full(len(weights), points.times[-1] + _DAY_SECONDS)
    return _Points(np.append(levels, [1, 0]), is_empty, times, 0 * times), weights


def _compute_covariances(first: _Points, second: _Points) -> Floats:
    """The error is a line plus a smooth curve. That of the empty room is independent of both."""
    smooth = np.exp(-np.square(np.subtract.outer(first.levels, second.levels) / _LEVEL_SCALE) / 2)
    shapes = (smooth + 0.5 + 6 * np.outer(first.levels - 0.5, second.levels - 0.5)) / 2
    shapes = np.where(np.outer(~first.is_empty, ~second.is_empty), shapes, 0)
    shapes += np.outer(first.is_empty, second.is_empty)
    gaps = np.abs(np.subtract.outer(first.times, second.times))
    daily, slow = np.exp(-gaps / _DAILY_SECONDS), np.exp(-gaps / _SLOW_SECONDS)
    return np.asarray(shapes * (_DAILY_SHARE * daily + (1 - _DAILY_SHARE) * slow))


def _choose_points(
    candidates: _Points, answers: _Points, targets: tuple[_Points, Floats], count: int | None
) -> list[int]:
    """Return indices of `candidates`, each chosen as if the earlier ones had been answered."""
    target_points, weights = targets
    known = _compute_covariances(answers, answers) + np.diag(answers.variances)
    gains = np.linalg.solve(known, _compute_covariances(answers, candidates))

    def condition_covariances(points: _Points, index: int) -> Floats:
        # One row at a time, because the temporary arrays of a whole matrix take 10 MB.
        point = points.select(np.array([index]))
        explained = _compute_covariances(point, answers) @ gains
        return np.asarray((_compute_covariances(point, candidates) - explained)[0])

    variances, cross = candidates.variances.copy(), np.empty((len(weights), gains.shape[1]))
    for index in range(len(variances)):
        variances[index] += condition_covariances(candidates, index)[index]
    for index in range(len(weights)):
        cross[index] = condition_covariances(target_points, index)
    # The rows of a Cholesky factor, one for each chosen candidate.
    factors: list[Floats] = []
    chosen, lacks_empty_room = list[int](), not answers.is_empty.any()
    while len(chosen) < min(count or MAX_OPEN_REQUEST_COUNT, len(variances)):
        values = np.einsum("t,tc,tc->c", weights, cross, cross) / variances
        values[candidates.is_empty] += lacks_empty_room and not chosen
        values[chosen] = -1
        index = int(values.argmax())
        if count is None and values[index] < _MIN_OPEN_VALUE:
            break
        chosen.append(index)
        row, deviation = condition_covariances(candidates, index), np.sqrt(variances[index])
        factors.append((row - sum(factor[index] * factor for factor in factors)) / deviation)
        for target_row in cross:
            target_row[:] -= target_row[index] / deviation * factors[-1]
        variances -= np.square(factors[-1])
    return chosen
