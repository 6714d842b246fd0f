"""Feeds rows to a `Site` in their order, so that no count depends on where a batch ends."""

import contextlib
import itertools
import logging
import math
import time
from collections.abc import Sequence
from datetime import tzinfo

import numpy as np
from numpy.typing import NDArray

from protoblend.csv_input.names import format_names, format_option
from protoblend.csv_input.rows import COUNTER_ROW_COUNT, Row, RowReader, find_counter_columns
from protoblend.csv_input.times import TimeKind, format_time
from protoblend.site.agent.output import Count, CountFormatter
from protoblend.site.agent.repeated_hours import RepeatedHourTracker
from protoblend.site.agent.zone_change import (
    OffsetTracker,
    check_saved_zone,
    select_zone_of_naive_rows,
)
from protoblend.site.errors import StateError
from protoblend.site.labels import decode_time_zone, encode_time_zone
from protoblend.site.site import Site
from protoblend.site.state.store import SiteStore

# The status of a row while the site has neither a label nor a blend that its mode uses.
_NO_MODEL_STATUS = "no_model"
# A larger step between the times of two rows is reported.
_MAX_BACKWARD_STEP_SECONDS, _MAX_FORWARD_STEP_SECONDS = 3600, 7 * 86400

_logger = logging.getLogger("protoblend.site")


class RowProcessor:
    """A row whose time is uncertain is counted or learned, but no later label matches it.

    With `checks_counters`, a new site refuses a feature that counts its first rows.
    """

    def __init__(
        self,
        site: Site,
        reader: RowReader,
        store: SiteStore,
        formatter: CountFormatter,
        *,
        checks_counters: bool,
    ) -> None:
        self.has_unsaved_samples = False
        self.invalid_row_count = 0
        self._site, self._reader, self._store = site, reader, store
        self._checks_counters = checks_counters
        self._reports_arrival_times = formatter.needs_times and not reader.is_file
        self._needs_time_of_day = bool((formatter.period_seconds or 0) % 86400)
        self._reported_causes: set[str] = set()
        self._last_time: float | None = None
        self._repeated_hours, self._offsets = RepeatedHourTracker(), OffsetTracker()
        # ABSOLUTE or NAIVE: that of this run's first row with either.
        self._time_kind: TimeKind | None = None
        self._first_features: list[NDArray[np.float64]] = []

    def process_rows(self, rows: Sequence[Row]) -> list[Count]:
        """Learn from the labelled rows, without saving. Returns a count for each other row."""
        # Only a restart counts with the labels of a state that has replaced this one.
        self._store.validate_directory()
        if self._store.settings.column_check == "pending":
            self._check_first_rows(rows)
        self._report_time_jump(rows)
        counts = []
        for is_labelled, group in itertools.groupby(rows, lambda row: row.label is not None):
            if is_labelled:
                self._learn_rows(list(group))
            else:
                counts += self._count_rows(list(group))
        return counts

    def _check_first_rows(self, rows: Sequence[Row]) -> None:
        self._first_features += [row.features for row in rows[:COUNTER_ROW_COUNT]]
        if len(self._first_features) < COUNTER_ROW_COUNT:
            return
        is_counter = find_counter_columns(np.array(self._first_features))
        if self._checks_counters and is_counter.any():
            names = list(itertools.compress(self._reader.feature_names, is_counter))
            raise ValueError(
                f"the column {format_names(names)} rises in each of the first {COUNTER_ROW_COUNT} "
                f"rows, as a counter or a clock does; pass "
                f"{format_option('--ignore-column', ','.join(names))}, or --feature-columns if it "
                "is a feature"
            )
        self._store.settings.column_check, self._first_features = "passed", []

    def _report_time_jump(self, rows: Sequence[Row]) -> None:
        """Warn about the first jump of `rows` only, because a shuffled file has many."""
        times = np.array([self._last_time, *(row.time and row.time[0] for row in rows)], np.float64)
        steps, self._last_time = np.diff(times), times[-1]
        is_jump = (steps < -_MAX_BACKWARD_STEP_SECONDS) | (steps > _MAX_FORWARD_STEP_SECONDS)
        for index in np.flatnonzero(is_jump)[:1]:
            previous, current = map(format_time, times[index : index + 2])
            _logger.warning(
                "row %d: the time jumps from %s to %s", rows[index].number, previous, current
            )

    def _learn_rows(self, rows: Sequence[Row]) -> None:
        # The time is part of a sample's key, so an uptime serves, but not the time of arrival.
        times = [
            row.time.seconds if row.time and row.time.kind is not TimeKind.DATE else math.nan
            for row in rows
        ]
        features, labels = np.array([row.features for row in rows]), [row.label for row in rows]
        try:
            if self._site.add_samples(features, np.array(labels), times, save=False):
                self.has_unsaved_samples = True
        except ValueError as error:
            # The encoder refused a row, and none was added.
            if len(rows) == 1:
                self.invalid_row_count += 1
                _logger.error("skipped row %d: %s", rows[0].number, error)
            else:
                for row in rows:
                    self._learn_rows([row])

    def _count_rows(self, rows: Sequence[Row]) -> list[Count]:
        features, now = np.array([row.features for row in rows]), round(time.time(), 3)
        output_times = [self._get_output_time(row, now) for row in rows]
        recorded_times = np.array([self._get_recorded_time(row) for row in rows])
        results = len(rows) * [(None, None, None, _NO_MODEL_STATUS)]
        if self._site.can_predict:
            estimates = self._site.estimate_counts(features, recorded_times)
            columns = (values.tolist() for values in (*estimates, estimates.status))
            results = list(zip(*columns, strict=True))
        else:
            self._site.add_unlabelled_rows(features, recorded_times)
        return [
            Count(row.number, seconds, *result)
            for row, seconds, result in zip(rows, output_times, results, strict=True)
        ]

    def _get_output_time(self, row: Row, now: float) -> float | None:
        if row.time is None:
            is_known = row.arrival_time and row.arrival_time > 0
            return (row.arrival_time if is_known else now) if self._reports_arrival_times else None
        if row.time.kind is TimeKind.DATE and self._needs_time_of_day and not self._time_kind:
            if not self._reader.is_file:
                return now
            if self._store.settings.column_check != "none":
                raise ValueError(
                    f"row {row.number} has a date, but --every needs a time of day or an uptime; "
                    "pass its column as --time-column"
                )
        return self._repeated_hours.resolve_time(row.time, None if self._reader.is_file else now)

    def _get_recorded_time(self, row: Row) -> float:
        """Return the time by which labels match `row`, or NaN and say why they cannot."""
        reader = self._reader
        if row.time:
            seconds, kind, fold_seconds = row.time
        elif row.arrival_time and math.isnan(row.arrival_time):
            return self._report_uncertain_time(
                row, "it has no time, and preceded the agent's start"
            )
        elif row.arrival_time:
            seconds, kind, fold_seconds = row.arrival_time, TimeKind.ABSOLUTE, 0
        elif reader.is_file or reader.has_time_column:
            # The reader has reported an ambiguous time.
            return math.nan
        else:
            return self._report_uncertain_time(
                row,
                "it arrived together with other rows, so its age is unknown. Make the sensor print "
                "a time, or flush each row",
            )
        if self._time_kind is None and kind in (TimeKind.ABSOLUTE, TimeKind.NAIVE):
            self._set_time_kind(kind, seconds)
        if kind is self._time_kind and not fold_seconds:
            is_live = kind is TimeKind.NAIVE and not reader.is_file
            if is_live and (offset := self._offsets.measure_offset(seconds, time.time())):
                self._store.settings.row_clock_offset = offset
            return seconds
        name = reader.time_name or ""
        if kind is TimeKind.RELATIVE:
            cause = f"{name[:40]!r} is no Unix time, but probably an uptime"
            if not reader.is_file:
                cause += (
                    f". To use the device's clock, pass {format_option('--ignore-column', name)}"
                )
        elif kind is TimeKind.DATE:
            cause = "it has a date, but no time of day. Pass --time-column or --time-format"
        elif fold_seconds:
            cause = "its time occurs twice as daylight saving time ends"
        else:
            cause = "only some rows' times have an offset. Pass the others' zone as --time-zone"
        return self._report_uncertain_time(row, cause)

    def _report_uncertain_time(self, row: Row, cause: str) -> float:
        if cause not in self._reported_causes:
            self._reported_causes.add(cause)
            _logger.warning("later labels cannot match rows like row %d: %s", row.number, cause)
        return math.nan

    def _set_time_kind(self, kind: TimeKind, seconds: float) -> None:
        """Later labels need it, so it must be on disk before the rows are."""
        self._time_kind, is_naive = kind, kind is TimeKind.NAIVE
        if is_naive != self._store.settings.has_naive_times:
            with contextlib.suppress(StateError):
                self._site.set_naive_times(is_naive, self._select_time_zone(is_naive, seconds))
        if zone := self._reader.options.time_zone:
            self._store.settings.row_time_zone = encode_time_zone(zone)

    def _select_time_zone(self, is_naive: bool, seconds: float) -> tzinfo | None:
        """Return the zone by which to convert the recorded rows, given the next row's `seconds`."""
        history, reader = self._store.row_history, self._reader
        zone = decode_time_zone(self._store.settings.row_time_zone)
        if not is_naive:
            offset = self._store.settings.row_clock_offset
            return select_zone_of_naive_rows(seconds, reader.options.time_zone, zone, offset)
        with contextlib.suppress(OSError):
            if (
                history
                and zone
                and check_saved_zone(seconds, history.read_times(), zone, reader.is_file)
            ):
                return zone
        return None
