"""Turns a door counter's entries and exits into the room's occupancy."""

from datetime import datetime, timedelta, tzinfo
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from protoblend.protocol.limits import CLASS_COUNT
from protoblend.site.agent.label_table import LabelOptions

# People pass at unknown moments of an interval, so its closing count labels only its end: this
# share of the mean time between its passages, up to the limit. See journal/label-exports.md.
_CLOSING_SHARE, _MAX_CLOSING_SECONDS = 0.2, 60
# Running totals may restart once in each day, and this often besides.
_MAX_EXTRA_RESTART_COUNT = 1
# Two columns that never fall, and that rise this often, are running totals.
_MIN_CUMULATIVE_RISE_COUNT = 5
# The totals after a restart are at most this many times the largest other step, or a full room.
_MAX_RESTART_FACTOR = 2
_GLITCH_ERROR = "its totals differ from those around it, but the counter may not have restarted"
_GAP_ERROR = "the counter or the day restarts before it, and nothing tells who left before that"


class Occupancy(NamedTuple):
    """One entry for each distinct time, in ascending order."""

    # The index of the last line with that time.
    line_indices: NDArray[np.intp]
    starts: NDArray[np.float64]
    ends: NDArray[np.float64] | None
    # Negative where the balance first is, and NaN from there or an invalid line to the next reset.
    counts: NDArray[np.float64]
    # By the index of a line, why the balance is unknown from there.
    errors: dict[int, str]
    # The start of the last line with a passage, or else of the first line.
    last_passage_time: float


def compute_occupancy(
    starts: NDArray[np.float64],
    ends: NDArray[np.float64] | None,
    passages: NDArray[np.float64],
    options: LabelOptions,
    time_zone: tzinfo | None,
) -> Occupancy:
    """`passages` has each line's entries and exits, or NaN. Raises `ValueError`."""
    order = np.argsort(starts, kind="stable")
    starts, passages = starts[order], passages[order]
    passages = np.where((passages >= 0) & (passages % 1 == 0), passages, np.nan)
    is_glitch = is_restart = np.zeros(len(starts), np.bool_)
    if options.is_cumulative:
        passages, is_restart, is_glitch = _compute_increments(
            starts, passages, options.initial_count
        )
    elif options.is_cumulative is None and _may_be_cumulative(passages):
        raise ValueError(
            "the entries and exits only rise, as running totals do; if they are, pass "
            "--cumulative, and otherwise --no-cumulative"
        )
    errors = dict.fromkeys(order[is_glitch].tolist(), _GLITCH_ERROR)
    is_last = np.append(np.diff(starts) > 0, True)
    first_indices = np.flatnonzero(np.append(True, is_last[:-1]))
    entries, exits = np.add.reduceat(passages, first_indices).T
    is_valid = ~np.isnan(entries + exits)
    order, starts, counts = order[is_last], starts[is_last], np.empty(len(entries))
    # A line's passages lie between these times. Running totals also have those of absent lines.
    first_times = last_times = starts
    if ends is not None:
        ends = ends[order]
        last_times = np.maximum(ends - 1, starts)
        if options.is_cumulative:
            read_times = np.maximum.accumulate(np.where(is_valid, ends, starts[0]))
            first_times = np.minimum(np.append(starts[0], read_times[:-1]), starts)
    days, first_days = (_find_days(t, options, time_zone) for t in (last_times, first_times))
    may_lack_exits = is_restart[is_last] & (first_times < starts - 1)
    last_passage_time = float(starts[entries + exits > 0].max(initial=starts[0]))
    count = float(options.initial_count or 0)
    for index, change in enumerate((entries - exits).tolist()):
        is_new_day = index and days[index] != days[index - 1]
        if is_new_day and first_days[index] == days[index]:
            count = 0
        elif count and (is_new_day or may_lack_exits[index]):
            # The earlier balance is the counter's error, or people whose exits are in this line.
            if is_new_day and not (entries[index] and exits[index]):
                count, change = 0, max(change, 0)
            else:
                count = np.nan
                errors.setdefault(order.item(index), _GAP_ERROR)
        elif count < 0:
            # The counter has missed somebody, so every later balance is wrong too.
            count = np.nan
        counts[index] = count = count + change
    if ends is not None:
        seconds = _CLOSING_SHARE * (ends - starts) / np.maximum(entries + exits, 1)
        starts = np.where(
            entries + exits > 0, ends - seconds.clip(max=_MAX_CLOSING_SECONDS), starts
        )
    return Occupancy(order, starts, ends, counts, errors, last_passage_time)


def _find_days(
    times: NDArray[np.float64], options: LabelOptions, time_zone: tzinfo | None
) -> NDArray[np.int64]:
    """Number the days, each of which starts at the daily reset."""
    if not (reset := options.daily_reset):
        return np.zeros(len(times), np.int64)
    if not time_zone:
        raise ValueError("--daily-reset is a local time; pass its zone as --time-zone")
    offset = timedelta(hours=reset.hour, minutes=reset.minute)
    local_times = (datetime.fromtimestamp(seconds, time_zone) for seconds in times.tolist())
    return np.maximum.accumulate([(time - offset).toordinal() for time in local_times])


def _compute_increments(
    times: NDArray[np.float64], totals: NDArray[np.float64], initial_count: int | None
) -> tuple[NDArray[np.float64], NDArray[np.bool_], NDArray[np.bool_]]:
    """Return each line's passages, whether its totals have restarted at 0, and whether they are a
    glitch. The first totals are the baseline.
    """
    increments, is_valid = np.full_like(totals, np.nan), ~np.isnan(totals).any(axis=1)
    fall_count = (np.diff(totals[is_valid], axis=0) < 0).any(axis=1).sum()
    max_restart_count = np.ceil(np.ptp(times) / 86400) + _MAX_EXTRA_RESTART_COUNT
    if not np.diff(times).all() or fall_count > max_restart_count:
        raise ValueError(
            "--cumulative needs the totals of one counter, but a time repeats or the totals "
            "fall too often. For several doors, export their sums or their interval totals"
        )
    if initial_count is None and np.diff(first_totals := totals[is_valid][:1]).any():
        raise ValueError(
            f"the first totals differ by {-np.diff(first_totals).item():g}, which may be people "
            "or the counter's earlier errors; pass the room's count at that time as --initial-count"
        )
    is_glitch, is_restart = np.zeros((2, len(totals)), np.bool_)
    is_glitch[is_valid] = _find_glitches(totals[is_valid])
    is_valid &= ~is_glitch
    steps = np.diff(totals[is_valid], axis=0, prepend=totals[is_valid][:1])
    is_restart[is_valid] = (steps < 0).any(axis=1)
    limit = _MAX_RESTART_FACTOR * steps[~is_restart[is_valid]].max(initial=CLASS_COUNT)
    increments[is_valid] = np.where(is_restart[is_valid, None], totals[is_valid], steps)
    # A total that has not fallen from above 0 may or may not have restarted with the other.
    is_glitch[is_valid] = is_restart[is_valid] & ((steps >= 0) & (steps < totals[is_valid])).any(1)
    is_glitch |= is_restart & (totals > limit).any(axis=1)
    increments[is_glitch] = np.nan
    return increments, is_restart, is_glitch


def _find_glitches(totals: NDArray[np.float64]) -> NDArray[np.bool_]:
    """Mark the readings before or after a fall without which the totals would only have risen."""
    is_changed = np.diff(totals, axis=0, prepend=np.nan).any(axis=1)
    values = totals[is_changed]
    is_glitch = np.zeros(len(values), np.bool_)
    for fall_index in np.flatnonzero((np.diff(values, axis=0) < 0).any(axis=1)).tolist():
        for index in (fall_index, fall_index + 1):
            # After zeros, any totals have risen, also those of a counter that has restarted.
            if 0 < index < len(values) - 1 and values[index - 1].any():
                is_glitch[index] |= (values[index + 1] >= values[index - 1]).all()
    return np.asarray(is_glitch[np.cumsum(is_changed) - 1])


def _may_be_cumulative(passages: NDArray[np.float64]) -> bool:
    """A counter may restart its totals, as at midnight, so a few of the steps may fall."""
    steps = np.diff(passages, axis=0)
    rise_count, fall_count = (steps > 0).sum(), (steps < 0).any(axis=1).sum()
    return bool(rise_count >= _MIN_CUMULATIVE_RISE_COUNT * (1 + 2 * fall_count))
