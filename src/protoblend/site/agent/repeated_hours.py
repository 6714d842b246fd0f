"""Handles the hour that a local clock shows twice, at the end of daylight saving time."""

import logging
import math
from datetime import UTC, datetime, tzinfo

import numpy as np
from numpy.typing import NDArray

from protoblend.csv_input.times import Time, compute_fold_seconds
from protoblend.site.labels import PeriodError

_MAX_JITTER_SECONDS = 60

_logger = logging.getLogger("protoblend.site")


class RepeatedHourTracker:
    """Resolves the times of a stream, without the later rows that a label file has."""

    def __init__(self) -> None:
        # The previous row's time, which is the earlier one if it is not known.
        self._previous_seconds, self._previous_step_seconds = math.nan, 0.0
        self._is_known = False

    def resolve_time(self, time: Time, arrival_time: float | None) -> float | None:
        """Call this for each row in order. Returns None if either hour may be meant."""
        seconds, _, fold_seconds = time
        step_seconds = seconds - self._previous_seconds
        if not fold_seconds:
            self._is_known = True
        elif arrival_time and abs(arrival_time - seconds - fold_seconds) < fold_seconds / 4:
            seconds, self._is_known = seconds + fold_seconds, True
        elif arrival_time and abs(arrival_time - seconds) < fold_seconds / 4:
            self._is_known = True
        elif abs(step_seconds) > 2 * fold_seconds:
            self._is_known = False
        elif step_seconds < -_MAX_JITTER_SECONDS or (
            step_seconds == 0 and self._previous_step_seconds == fold_seconds
        ):
            # The clock has stepped back, or an hourly time is repeated.
            seconds, self._is_known = seconds + fold_seconds, True
        self._previous_step_seconds = seconds - self._previous_seconds
        self._previous_seconds = seconds
        return seconds if self._is_known else None


def resolve_repeated_times(
    times: NDArray[np.float64], fold_seconds: NDArray[np.float64]
) -> NDArray[np.float64]:
    """Add `fold_seconds` to those of `times` that the order of the rows puts in the second hour.

    A row is a time, or a start and an end. Raises `PeriodError` unless one choice sorts them.
    """
    if not fold_seconds.any():
        return times
    step = -1 if np.sign(np.diff(times[:, 0])).sum() < 0 else 1
    first, second = times[::step].ravel(), (times + fold_seconds)[::step].ravel()
    # Whether each time must exceed the previous one: an end does, and so does an hourly time.
    is_strict = np.arange(1, len(first)) % times.shape[1] == 1
    if times.shape[1] == 1:
        is_strict |= (np.diff(first) % fold_seconds.max() == 0).all()
    earliest = _select_earliest(first, second, is_strict)
    latest = -_select_earliest(-second[::-1], -first[::-1], is_strict[::-1])[::-1]
    is_ambiguous = ((earliest != latest) & (first != second)).reshape(times.shape)[::step]
    if is_ambiguous.any():
        raise PeriodError(
            int(is_ambiguous.any(axis=1).argmax()),
            "its time occurs twice as daylight saving time ends, and the order of the rows does "
            "not tell which is meant; add its offset, such as +01:00",
        )
    return earliest.reshape(times.shape)[::step]


def convert_to_wall_clock(
    periods: list[tuple[float, float]], time_zone: tzinfo
) -> list[tuple[float, float]]:
    """Return what a clock in `time_zone` shows during `periods`, read as UTC.

    The rows of a repeated hour have the same times as those of the hour before, so a period keeps
    them only if it covers both hours.
    """

    def convert_time(seconds: float, direction: int) -> float:
        time = datetime.fromtimestamp(seconds, time_zone).replace(tzinfo=UTC)
        while compute_fold_seconds(time.replace(tzinfo=time_zone)) > 0:
            repeated_dates.add(time.date())
            minute = time.timestamp() // 60 + direction
            time = datetime.fromtimestamp(60 * minute, UTC)
        return time.timestamp()

    repeated_dates = set[object]()
    bounds = [(convert_time(start, 1), convert_time(end, -1)) for start, end in periods]
    for day in repeated_dates:
        _logger.warning("The hour that the sensor's clock repeats on %s gets no labels.", day)
    return [(start, max(start, end)) for start, end in bounds]


def _select_earliest(
    first: NDArray[np.float64], second: NDArray[np.float64], is_strict: NDArray[np.bool_]
) -> NDArray[np.float64]:
    """Return the earliest sorted choice of `first` or `second`, or NaN if there is none."""
    selected = [first[0]]
    for *candidates, must_exceed in zip(first[1:], second[1:], is_strict, strict=True):
        minimum = np.nextafter(selected[-1], np.inf) if must_exceed else selected[-1]
        if max(candidates) < minimum:
            return np.full(len(first), np.nan)
        selected.append(min(time for time in candidates if time >= minimum))
    return np.array(selected)
