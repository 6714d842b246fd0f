"""Removes the lines that a counter's report has for intervals that had not ended at its export.

Only a timetable can state a future count. See journal/label-exports.md.
"""

import logging
from typing import NamedTuple

import msgspec
import numpy as np

from protoblend.csv_input.times import format_time
from protoblend.site.labels import NO_LABEL, LabelPeriods, convert_periods

# A passage that is later than a clock by more than this shows that the clock is wrong.
_MAX_CLOCK_SKEW_SECONDS = 900
# A timetable seldom ends with this many adjacent periods of one count.
_MIN_PLACEHOLDER_COUNT = 3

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
    end_time = export_time = min(times)
    if not labels.has_open_ends:
        # A counter may report an interval's passages only once it has ended.
        end_time = next((start for start, end in labels.periods if end > export_time), export_time)
    return _truncate_periods(labels, min(end_time, export_time), export_time)


def remove_placeholders(labels: LabelPeriods, import_time: float) -> LabelPeriods:
    """Remove the periods after `import_time`, if they are adjacent and repeat one count."""
    starts, ends = convert_periods(labels.periods).T
    index = int(starts.searchsorted(import_time))
    has_placeholders = (
        0 < index <= len(starts) - _MIN_PLACEHOLDER_COUNT
        and len(set(labels.labels[index:])) == 1
        and labels.labels[index] != NO_LABEL
        and np.array_equal(starts[index:], ends[index - 1 : -1])
    )
    if not has_placeholders:
        return labels
    # The present interval may be a placeholder too.
    is_placeholder = index > 1 and labels.labels[index - 1] == labels.labels[index]
    end_time = starts[index - 1] if is_placeholder and import_time < starts[index] else import_time
    result = _truncate_periods(labels, float(end_time), import_time)
    # The lines still take back what an earlier version of a timetable has stated for their time.
    periods = [*result.periods, (float(end_time), labels.periods[-1][1])]
    return msgspec.structs.replace(result, periods=periods, labels=[*result.labels, NO_LABEL])


def _truncate_periods(labels: LabelPeriods, end_time: float, export_time: float) -> LabelPeriods:
    periods = [(start, min(end, end_time)) for start, end in labels.periods if start < end_time]
    message = f"the file was exported by {format_time(export_time)}"
    if not periods:
        raise ValueError(f"{message}, before its first interval ended")
    if removed_count := len(labels.periods) - len(periods):
        _logger.warning("The last lines (%d) label nothing, because %s", removed_count, message)
    return msgspec.structs.replace(
        labels,
        periods=periods,
        labels=labels.labels[: len(periods)],
        unknown_indices=[index for index in labels.unknown_indices if index < len(periods)],
    )
