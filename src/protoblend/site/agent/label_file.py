"""Turns a label file into periods with labels."""

import collections
import logging
from collections.abc import Callable
from datetime import UTC, datetime, tzinfo
from typing import TextIO

import msgspec
import numpy as np
from numpy.typing import NDArray

from protoblend.csv_input.columns import ColumnOptions
from protoblend.csv_input.outliers import find_misplaced_times
from protoblend.csv_input.table import InvalidLine
from protoblend.csv_input.times import TimeKind, format_time
from protoblend.protocol.limits import CLASS_COUNT
from protoblend.site.agent.future_lines import (
    FileTimes,
    remove_future_balances,
    remove_placeholders,
)
from protoblend.site.agent.label_table import LabelLine, LabelOptions, LabelTable
from protoblend.site.agent.passages import compute_occupancy
from protoblend.site.agent.repeated_hours import convert_to_wall_clock, resolve_repeated_times
from protoblend.site.agent.repeated_intervals import refuse_repeated_intervals
from protoblend.site.labels import (
    DEFAULT_MAX_HOLD_SECONDS,
    NO_LABEL,
    LabelPeriods,
    PeriodError,
    create_periods,
)

# A label every 10 s for 7 days fits. The agent holds all of them in memory.
MAX_LABEL_COUNT = 65_536
# A room may be empty for a week. A longer period, or a day with one count, has a wrong date.
_MAX_EMPTY_SECONDS, _MAX_OCCUPIED_SECONDS = 7 * 86400, 86400
_MIN_PARALLEL_TIME_COUNT = 4
# On a 12-hour timetable, an earlier hour than this that follows a later one is in the afternoon.
_MORNING_HOUR = 8
# The year 5138.
_MAX_UNIX_SECONDS = 1e11

_logger = logging.getLogger("protoblend.site")


def read_label_file(
    stream: TextIO,
    options: ColumnOptions,
    label_options: LabelOptions | None = None,
    max_hold_seconds: float = DEFAULT_MAX_HOLD_SECONDS,
    row_time_zone: tzinfo | None = None,
    file_times: FileTimes | None = None,
) -> LabelPeriods:
    """Raises `ValueError` for a line without a valid time, since the previous label would hold on.

    A line with an invalid count only ends that label. `row_time_zone` is the true zone of a
    sensor's times, which the agent has recorded as UTC. Without `file_times`, no line is in the
    future.
    """
    label_options = label_options or LabelOptions()
    table = LabelTable(stream, options, label_options)
    lines = _read_lines(table)
    try:
        starts, ends = _find_bounds(table, lines, max_hold_seconds)
        counts = np.array([line.counts for line in lines])
        counts[[bool(line.count_error) for line in lines]] = np.nan
        if label_options.in_columns:
            if table.time_marks is None and ends is None and not table.has_single_passages:
                raise ValueError(
                    f"say what {table.time_name[:40]!r} marks: pass --time-marks start or "
                    "--time-marks end for totals of intervals, or --time-marks event if people "
                    "passed at those moments"
                )
            if ends is None and table.time_marks == "start":
                ends = starts + _find_lengths(-starts, np.median)
            if ends is not None and not label_options.is_cumulative:
                refuse_repeated_intervals(lines, starts.tolist(), table.other_names)
            indices, starts, ends, counts, errors, last_passage_time = compute_occupancy(
                starts, ends, counts, label_options, options.time_zone
            )
            for index, error in errors.items():
                lines[index] = lines[index]._replace(count_error=error)
            lines = [lines[index] for index in indices]
        else:
            _refuse_parallel_series(starts, counts.ravel())
            if table.time_marks == "end" and ends is not None:
                starts = np.maximum(starts, ends - max_hold_seconds)
        periods = _create_periods(
            lines, starts, ends, counts.ravel(), max_hold_seconds, bool(label_options.in_columns)
        )
    except PeriodError as error:
        raise ValueError(f"line {lines[error.index].line_number}: {error.reason}") from None
    if file_times and label_options.in_columns:
        periods = remove_future_balances(periods, last_passage_time, file_times)
    elif file_times:
        periods = remove_placeholders(periods, file_times)
    if row_time_zone:
        wall_clock_periods = convert_to_wall_clock(periods.periods, row_time_zone)
        periods = msgspec.structs.replace(periods, periods=wall_clock_periods)
    return periods


def _read_lines(table: LabelTable) -> list[LabelLine]:
    lines: list[LabelLine] = []
    for line in table.read_lines():
        if isinstance(line, InvalidLine):
            raise ValueError(line.message)
        if len(lines) == MAX_LABEL_COUNT:
            raise ValueError(f"it has more than {MAX_LABEL_COUNT:,} rows; split it")
        for time in line.times:
            if time.kind is TimeKind.NAIVE:
                raise ValueError(
                    f"line {line.line_number}: its time has no offset; pass the zone as "
                    "--time-zone, such as Europe/Paris or UTC"
                )
            if time.kind is TimeKind.RELATIVE or not 0 < time.seconds < _MAX_UNIX_SECONDS:
                raise ValueError(
                    f"line {line.line_number}: its time, {time.seconds:g}, is no Unix time after "
                    "2001; pass --time-format, or --time-column for another column"
                )
        lines.append(line)
    if not lines:
        raise ValueError("it has no row under its header")
    return lines


def _find_bounds(
    table: LabelTable, lines: list[LabelLine], max_hold_seconds: float
) -> tuple[NDArray[np.float64], NDArray[np.float64] | None]:
    """Return each line's start, and its end if the file gives one. Raises `PeriodError`."""
    times = np.array([[time.seconds for time in line.times] for line in lines])
    fold_seconds = np.array([[time.fold_seconds for time in line.times] for line in lines])
    is_date = np.array([[time.kind is TimeKind.DATE for time in line.times] for line in lines])
    if is_date.any() and not table.options.time_zone and is_date.shape[1] > 1:
        raise PeriodError(
            int(is_date.any(axis=1).argmax()), "its date has no zone; pass --time-zone"
        )
    if is_date.shape[1] == 1:
        for index in np.flatnonzero(
            _find_partial_times(times[:, 0], is_date[:, 0], max_hold_seconds)
        ):
            raise PeriodError(
                int(index),
                f"{table.time_name[:40]!r} has no time of day; check the line, or pass "
                "--time-column or --time-format",
            )
    elif table.shares_date:
        # The last interval of a day may end at `00:00`.
        for index in np.flatnonzero(times[:, 1] < times[:, 0]):
            times[index, 1] += 86400 * _is_midnight(times[index, 1], table.options.time_zone)
    starts, *ends = resolve_repeated_times(times, fold_seconds).T
    for index in np.flatnonzero(find_misplaced_times(starts)):
        raise PeriodError(int(index), f"{format_time(starts[index])} is far from the adjacent rows")
    steps = np.diff(starts) * np.sign(np.sign(np.diff(starts)).sum())
    for index in np.flatnonzero(table.has_date_column & (steps > -86400) & (steps < -43200)):
        raise PeriodError(
            int(index) + 1,
            "its time of day may have passed midnight without a new date; write such hours as 24 "
            "and above, or sort the lines",
        )
    if all(line.half_day_hour for line in lines) and np.sign(np.diff(starts)).sum() >= 0:
        _refuse_afternoon_hours(lines, starts)
    if table.time_marks == "end":
        return starts - _find_lengths(starts, _find_mode), starts
    return starts, ends[0] if ends else None


def _refuse_afternoon_hours(lines: list[LabelLine], starts: NDArray[np.float64]) -> None:
    """A timetable may go on from 11:00 or 12:00 to 1:00 of the same day."""
    # An export may list all lines of one door before those of the next.
    line_counts = collections.Counter(line.other_cells for line in lines)
    previous_indices = dict[tuple[str, ...], int]()
    for index, line in enumerate(lines):
        door = line.other_cells if line_counts[line.other_cells] > 1 else ()
        previous_index = previous_indices.get(door, index)
        previous, previous_indices[door] = lines[previous_index], index
        is_earlier = -43200 < starts[index] - starts[previous_index] < 0
        if is_earlier and (line.half_day_hour or 0) < _MORNING_HOUR <= (
            previous.half_day_hour or 0
        ):
            raise PeriodError(
                index,
                "its hour may be in the afternoon; if so, write the hours from 13 to 23, and "
                "otherwise sort the lines",
            )


def _is_midnight(seconds: float, time_zone: tzinfo | None) -> bool:
    return datetime.fromtimestamp(seconds, time_zone or UTC).time() == datetime.min.time()


def _find_partial_times(
    times: NDArray[np.float64], is_date: NDArray[np.bool_], min_gap_seconds: float
) -> NDArray[np.bool_]:
    """R writes midnight as a date, so one is valid if an adjacent time is no farther than usual."""
    gaps, usual_gaps = np.abs(np.diff(times)), np.abs(np.diff(times[~is_date]))
    limit_seconds = max(min_gap_seconds, float(np.median(usual_gaps)) if len(usual_gaps) else 0)
    gaps[is_date[1:] & is_date[:-1]] = np.inf
    nearest_gaps = np.minimum(np.append(gaps, np.inf), np.append(np.inf, gaps))
    return np.asarray(is_date & (nearest_gaps > limit_seconds))


def _find_mode(gaps: NDArray[np.float64]) -> float:
    """Return the shortest of the most frequent gaps. Many counters omit intervals of zeros."""
    seconds, gap_counts = np.unique(np.ceil(gaps), return_counts=True)
    return float(seconds[gap_counts.argmax()])


def _find_lengths(
    ends: NDArray[np.float64], find_limit: Callable[[NDArray[np.float64]], float]
) -> NDArray[np.float64]:
    """Return the time since the previous of `ends`, up to a limit, since lines may be absent."""
    distinct_ends, indices = np.unique(ends, return_inverse=True)
    if len(distinct_ends) == 1:
        raise ValueError("one time gives no interval length; add the columns `start` and `end`")
    gaps = np.diff(distinct_ends)
    return np.asarray(np.minimum(np.append(np.inf, gaps), find_limit(gaps))[indices])


def _refuse_parallel_series(times: NDArray[np.float64], counts: NDArray[np.float64]) -> None:
    """Lines may share a time, but only several rooms give every time equally many counts."""
    distinct_times, line_counts = np.unique(times, return_counts=True)
    if len(distinct_times) < _MIN_PARALLEL_TIME_COUNT or {*line_counts} != {max(2, line_counts[0])}:
        return
    order = np.argsort(times, kind="stable").reshape(len(distinct_times), -1)
    for index in np.flatnonzero(np.ptp(counts[order], axis=1) > 0):
        raise PeriodError(
            int(order[index, -1]),
            f"every time has {line_counts[0]} lines, and their counts differ, as in a file of "
            "several rooms; select this site's lines with --where",
        )


def _create_periods(
    lines: list[LabelLine],
    starts: NDArray[np.float64],
    ends: NDArray[np.float64] | None,
    counts: NDArray[np.float64],
    max_hold_seconds: float,
    is_balance: bool,
) -> LabelPeriods:
    """Report the invalid counts. One that is no number removes no label of an earlier import."""
    is_unknown = np.array([bool(line.count_error) for line in lines]) | is_balance & np.isnan(
        counts
    )
    is_invalid = is_unknown | ~(np.isnan(counts) | np.isin(counts, np.arange(CLASS_COUNT)))
    counts, invalid_counts = np.where(is_invalid, np.nan, counts), counts[is_invalid]
    if ends is not None:
        limit_seconds = np.where(counts == 0, _MAX_EMPTY_SECONDS, _MAX_OCCUPIED_SECONDS)
        for index in np.flatnonzero(ends - starts > limit_seconds):
            hours = limit_seconds[index] // 3600
            raise PeriodError(int(index), f"the period is longer than {hours} hours")
    periods = create_periods(starts, counts, ends, max_hold_seconds)
    if not is_invalid.any():
        return periods
    line, count = lines[is_invalid.argmax()], invalid_counts[0]
    cause = line.count_error or f"the {'balance' if is_balance else 'count'} is {count:g}"
    cause = "its entries or exits are absent or invalid" if cause.endswith("is nan") else cause
    message = f"line {line.line_number}: {cause}; expected 0 to {CLASS_COUNT - 1} people"
    if is_balance and not count > 0:
        message += ". The balance is unknown until --daily-reset; check --initial-count too"
    if np.isnan(counts).all():
        raise ValueError(f"no line has a valid count; {message}")
    _logger.warning("%s. Lines without a valid count (%d) label nothing", message, is_invalid.sum())
    has_unknown_start = np.isin([start for start, _ in periods.periods], starts[is_unknown])
    indices = np.flatnonzero(has_unknown_start & np.equal(periods.labels, NO_LABEL)).tolist()
    return msgspec.structs.replace(periods, unknown_indices=indices)
