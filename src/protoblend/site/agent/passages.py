"""Turns a door counter's entries and exits into the room's occupancy."""

from datetime import datetime, timedelta, tzinfo
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from protoblend.site.agent.label_table import LabelOptions

# People pass at unknown moments of an interval, so its closing count labels only its end: this
# share of the mean time between its passages, up to the limit. See journal/label-exports.md.
_CLOSING_SHARE, _MAX_CLOSING_SECONDS = 0.2, 60
# Running totals may restart once in each day, and this often besides.
_MAX_EXTRA_RESTART_COUNT = 1
# Two columns that never fall, and that rise this often, are running totals.
_MIN_CUMULATIVE_RISE_COUNT = 5


class Occupancy(NamedTuple):
    """One entry for each distinct time, in ascending order."""

    # The index of the last line with that time.
    line_indices: NDArray[np.intp]
    starts: NDArray[np.float64]
    ends: NDArray[np.float64] | None
    # Negative where the balance first is, and NaN from there or an invalid line to the next reset.
    counts: NDArray[np.float64]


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
    days = _find_days(starts, options, time_zone)
    passages = np.where((passages >= 0) & (passages % 1 == 0), passages, np.nan)
    if options.is_cumulative:
        passages = _compute_increments(starts, passages, options.initial_count)
    elif _may_be_cumulative(passages):
        raise ValueError(
            "the entries and exits only rise, as running totals do; if they are, pass --cumulative"
        )
    is_last = np.append(np.diff(starts) > 0, True)
    first_indices = np.flatnonzero(np.append(True, is_last[:-1]))
    entries, exits = np.add.reduceat(passages, first_indices).T
    starts, days, counts = starts[is_last], days[is_last], np.empty(len(entries))
    count = float(options.initial_count or 0)
    for index, change in enumerate((entries - exits).tolist()):
        if index and days[index] != days[index - 1]:
            count = 0
        elif count < 0:
            # The counter has missed somebody, so every later balance is wrong too.
            count = np.nan
        counts[index] = count = count + change
    if ends is not None:
        ends = ends[order][is_last]
        seconds = _CLOSING_SHARE * (ends - starts) / np.maximum(entries + exits, 1)
        starts = np.where(
            entries + exits > 0, ends - seconds.clip(max=_MAX_CLOSING_SECONDS), starts
        )
    return Occupancy(order[is_last], starts, ends, counts)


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
) -> NDArray[np.float64]:
    """The first totals are the baseline. A total that falls has restarted at 0."""
    increments = np.full_like(totals, np.nan)
    is_valid = ~np.isnan(totals).any(axis=1)
    totals = totals[is_valid]
    steps = np.diff(totals, axis=0, prepend=totals[:1])
    is_restart = (steps < 0).any(axis=1, keepdims=True)
    max_restart_count = np.ceil(np.ptp(times) / 86400) + _MAX_EXTRA_RESTART_COUNT
    if not np.diff(times).all() or is_restart.sum() > max_restart_count:
        raise ValueError(
            "--cumulative needs the totals of one counter, but a time repeats or the totals "
            "fall too often. For several doors, export their sums or their interval totals"
        )
    if initial_count is None and np.diff(totals[:1]).any():
        raise ValueError(
            f"the first totals differ by {totals[0, 0] - totals[0, 1]:g}, which may be people "
            "or the counter's earlier errors; pass the room's count at that time as --initial-count"
        )
    increments[is_valid] = np.where(is_restart, totals, steps)
    return increments


def _may_be_cumulative(passages: NDArray[np.float64]) -> bool:
    """A counter may restart its totals, as at midnight, so a few of the steps may fall."""
    steps = np.diff(passages, axis=0)
    rise_count, fall_count = (steps > 0).sum(), (steps < 0).any(axis=1).sum()
    return bool(rise_count >= _MIN_CUMULATIVE_RISE_COUNT * (1 + 2 * fall_count))
