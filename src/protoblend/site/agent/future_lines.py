"""Removes the lines that a counter's report has for intervals that had not ended at its export.

Only a timetable can state a future count. See journal/label-exports.md.
"""

import logging
import math
from typing import NamedTuple

import msgspec
import numpy as np

from protoblend.csv_input.times import format_time
from protoblend.site.labels import NO_LABEL, LabelPeriods, convert_periods

# A passage that is later than a clock by more than this shows that the clock is wrong.
_MAX_CLOCK_SKEW_SECONDS = 900
# A counter exports an interval as it ends, by a clock that may be this far ahead.
_TOLERANCE_SECONDS = 60
# A timetable seldom ends with this many adjacent periods of one count.
_MIN_PLACEHOLDER_COUNT = 3
# A longer period is a timetable's, not a report's.
_MAX_INTERVAL_SECONDS = 3600

_logger = logging.getLogger("protoblend.site")


class FileTimes(NamedTuple):
    """Unix times. For a pipe, both are equal."""

    modification_time: float
    import_time: float


def remove_future_balances(
    labels: LabelPeriods, last_passage_time: float, file_times: FileTimes
) -> LabelPeriods:
    """End a door counter's `labels` at the first of `file_times` that its passages allow."""
    times = [time for time in file_times if last_passage_time <= time + _MAX_CLOCK_SKEW_SECONDS]
    if not times:
        return labels
    export_time = min(times)
    if labels.has_open_ends:
        # A log is modified by its last event, and that event's balance holds on.
        starts = (start for start, _ in labels.periods if start > export_time + _TOLERANCE_SECONDS)
        end_time = min(next(starts, math.inf), times[-1])
    else:
        # A counter may report an interval's passages only once it has ended.
        starts = (start for start, end in labels.periods if end > export_time + _TOLERANCE_SECONDS)
        end_time = next(starts, math.inf)
    cause = f"the file was exported by {format_time(export_time)}"
    if end_time <= labels.periods[0][0]:
        raise ValueError(f"{cause}, before its first interval ended; check the counter's clock")
    return _truncate_periods(labels, end_time, cause)


def remove_placeholders(labels: LabelPeriods, file_times: FileTimes) -> LabelPeriods:
    """Remove the periods after the import, if they are adjacent and repeat one count."""
    starts, ends = convert_periods(labels.periods).T
    index = int(starts.searchsorted(end_time := file_times.import_time))
    has_placeholders = (
        0 < index <= len(starts) - _MIN_PLACEHOLDER_COUNT
        # A file that is older than all its periods has measured none.
        and file_times.modification_time >= starts[0]
        and len(set(labels.labels[index:])) == 1
        and labels.labels[index] != NO_LABEL
        and np.array_equal(starts[index:], ends[index - 1 : -1])
    )
    if not has_placeholders:
        return labels
    # A zero in the present interval may be a placeholder too. Any other count has been stated.
    is_zero = index > 1 and labels.labels[index - 1] == labels.labels[index] == 0
    if is_zero and end_time < starts[index] <= starts[index - 1] + _MAX_INTERVAL_SECONDS:
        end_time = float(starts[index - 1])
    cause = "they look like a report's placeholders. In a timetable, merge them into longer periods"
    result = _truncate_periods(labels, end_time, cause)
    # The lines still take back what an earlier version of a timetable has stated for their time.
    periods = [*result.periods, (end_time, labels.periods[-1][1])]
    return msgspec.structs.replace(result, periods=periods, labels=[*result.labels, NO_LABEL])


def _truncate_periods(labels: LabelPeriods, end_time: float, cause: str) -> LabelPeriods:
    periods = [(start, min(end, end_time)) for start, end in labels.periods if start < end_time]
    if removed_count := len(labels.periods) - len(periods):
        _logger.warning("The last lines (%d) label nothing, because %s", removed_count, cause)
    return msgspec.structs.replace(
        labels,
        periods=periods,
        labels=labels.labels[: len(periods)],
        unknown_indices=[index for index in labels.unknown_indices if index < len(periods)],
    )
