"""Feeds rows to a `Site` in their order, so that no count depends on where a batch ends."""

import contextlib
import hashlib
import itertools
import logging
import math
import time
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from protoblend.site.agent.columns import COUNTER_ROW_COUNT, find_counter_columns, format_names
from protoblend.site.agent.output import Count
from protoblend.site.agent.rows import Row, RowReader
from protoblend.site.agent.times import format_time
from protoblend.site.errors import StateError
from protoblend.site.site import Site
from protoblend.site.state.store import SiteStore

# The status of a row while the site has neither a label nor a blend.
_NO_MODEL_STATUS = "no_model"
# A larger step between the times of two rows is reported.
_MAX_BACKWARD_STEP_SECONDS, _MAX_FORWARD_STEP_SECONDS = 3600, 7 * 86400

# In the saved rows, a counter increases in this share of the steps. It may restart with the sensor.
_MIN_INCREASING_SHARE = 0.9
_EVIDENCE_ROW_COUNT = 256

_logger = logging.getLogger("protoblend.site")


class RowProcessor:
    """With `drops_columns`, a feature that turns out to be text or a counter leaves the site,
    unless the site's saved samples or rows show otherwise.
    """

    def __init__(
        self,
        site: Site,
        reader: RowReader,
        store: SiteStore,
        *,
        drops_columns: bool,
        reports_arrival_times: bool,
    ) -> None:
        self.has_unsaved_samples = False
        self.invalid_row_count = 0
        self._site = site
        self._reader = reader
        self._store = store
        self._legacy_row_digests = np.frombuffer(store.legacy_row_digests or b"", "S8")
        self._reports_arrival_times = reports_arrival_times and not reader.is_file
        self._has_reported_incomplete_time = False
        self._last_time: float | None = None
        self._column_names: Sequence[str] = reader.feature_names
        self._feature_indices: slice | list[int] = slice(None)
        # None once counters are no longer looked for.
        self._first_rows: list[Row] | None = [] if drops_columns else None
        # Marks the features that the saved data allow to be counters. None without saved data.
        self._may_be_counter = _find_increasing_features(store) if drops_columns else None

    def drop_text_columns(self) -> None:
        """Call this before the first row is read. A site with data has already found them."""
        if self._first_rows is not None and self._may_be_counter is None:
            self._reader.drop_text_columns(may_revise=True)
            self._select_columns(self._reader.feature_names)

    def process_rows(self, rows: Sequence[Row]) -> list[Count]:
        """Learn from the labelled rows, without saving. Returns a count for each other row."""
        # Only a restart counts with the labels of a state that has replaced this one.
        self._store.validate_directory()
        self._report_time_jump(rows)
        counts = []
        for names, group in itertools.groupby(rows, lambda row: row.feature_names):
            self._select_columns(names)
            counts += self._process_group(list(group))
        return counts

    def _select_columns(self, names: Sequence[str]) -> None:
        """Remove the features that the reader has found to be text."""
        if len(names) == len(self._column_names):
            return
        text_names = sorted(set(self._column_names).difference(names))
        _logger.info("ignoring the column %s, without numbers", format_names(text_names))
        indices, self._column_names = list(map(self._column_names.index, names)), names
        self._site.select_features(indices)
        if rows := self._first_rows:
            self._first_rows = [row._replace(features=row.features[indices]) for row in rows]

    def _process_group(self, rows: Sequence[Row]) -> list[Count]:
        if self._first_rows is None:
            return self._process_runs(rows)
        head_count = COUNTER_ROW_COUNT - len(self._first_rows)
        self._first_rows += rows[:head_count]
        counts = self._process_runs(rows[:head_count])
        if len(self._first_rows) == COUNTER_ROW_COUNT:
            self._drop_counters(self._first_rows)
            self._first_rows = None
        return counts + self._process_runs(rows[head_count:])

    def _report_time_jump(self, rows: Sequence[Row]) -> None:
        """Warn about the first jump of `rows` only, because a shuffled file has many."""
        times = np.array([self._last_time, *(row.time for row in rows)], np.float64)
        steps, self._last_time = np.diff(times), times[-1]
        is_jump = (steps < -_MAX_BACKWARD_STEP_SECONDS) | (steps > _MAX_FORWARD_STEP_SECONDS)
        for index in np.flatnonzero(is_jump)[:1]:
            previous, current = map(format_time, times[index : index + 2])
            _logger.warning(
                "row %d: the time jumps from %s to %s", rows[index].number, previous, current
            )

    def _drop_counters(self, rows: Sequence[Row]) -> None:
        is_counter = find_counter_columns(self._stack_features(rows))
        if self._may_be_counter is not None:
            is_counter &= self._may_be_counter
        if is_counter.any():
            _logger.warning(
                "ignoring the column %s, which counts rows or time",
                format_names(list(itertools.compress(self._reader.feature_names, is_counter))),
            )
            self._feature_indices = indices = np.flatnonzero(~is_counter).tolist()
            self._site.select_features(indices)

    def _process_runs(self, rows: Sequence[Row]) -> list[Count]:
        if len(self._legacy_row_digests):
            rows = self._remove_evicted_rows(rows)
        counts = []
        for is_labelled, group in itertools.groupby(rows, lambda row: row.label is not None):
            if is_labelled:
                for _, batch in itertools.groupby(group, _has_complete_time):
                    self._learn_rows(list(batch))
            else:
                counts += self._count_rows(list(group))
        return counts

    def _learn_rows(self, rows: Sequence[Row]) -> None:
        labels = np.array([row.label for row in rows])
        times = np.array([row.time for row in rows]) if _has_complete_time(rows[0]) else None
        try:
            if self._site.add_samples(self._stack_features(rows), labels, times, save=False):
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
        features = self._stack_features(rows)
        self._save_time_flags()
        # The rows of a file were measured at an unknown time.
        arrival_time = math.nan if self._reader.is_file else round(time.time(), 3)
        times = [arrival_time if row.time is None else row.time for row in rows]
        recorded_times = np.where([bool(row.time_warning) for row in rows], np.nan, times)
        for row in rows:
            if row.time_warning and not self._has_reported_incomplete_time:
                self._has_reported_incomplete_time = True
                _logger.warning(
                    "later labels cannot match rows like row %d: %s", row.number, row.time_warning
                )
        results = len(rows) * [(None, None, None, _NO_MODEL_STATUS)]
        if self._site.can_predict:
            estimates = self._site.estimate_counts(features, recorded_times)
            columns = (values.tolist() for values in (*estimates, estimates.status))
            results = list(zip(*columns, strict=True))
        else:
            self._site.add_unlabelled_rows(features, recorded_times)
        return [
            Count(
                row.number,
                seconds if self._reports_arrival_times else row.time,
                *result,
                row.period_time,
            )
            for row, seconds, result in zip(rows, times, results, strict=True)
        ]

    def _save_time_flags(self) -> None:
        """Later labels need them, so they must be on disk before the rows are."""
        settings = self._store.settings
        flags = self._reader.has_naive_times, bool(self._reader.has_local_times)
        if flags != (settings.has_naive_times, settings.has_local_times):
            settings.has_naive_times, settings.has_local_times = flags
            with contextlib.suppress(StateError):
                self._site.save()

    def _stack_features(self, rows: Sequence[Row]) -> NDArray[np.float64]:
        return np.array([row.features for row in rows])[:, self._feature_indices]

    def _remove_evicted_rows(self, rows: Sequence[Row]) -> Sequence[Row]:
        """Leave out the rows that version 0.1 learned, unless they may correct a sample."""
        is_legacy = [row.label is not None and self._is_legacy_row(row) for row in rows]
        if not any(is_legacy):
            return rows
        assert self._store.model
        times = [math.nan if row.time is None else row.time for row in rows]
        samples = self._store.model.find_samples(self._stack_features(rows), times)
        return [
            row
            for index, row in enumerate(rows)
            if samples[index] is not None or not is_legacy[index]
        ]

    def _is_legacy_row(self, row: Row) -> bool:
        content = f"{row.label} {row.time} ".encode() + row.features.astype(np.float32).tobytes()
        digest = hashlib.blake2b(content, digest_size=8).digest()
        digests = self._legacy_row_digests
        index = np.searchsorted(digests, np.frombuffer(digest, digests.dtype))[0]
        return bool(digests[index : index + 1].tobytes() == digest)


def _has_complete_time(row: Row) -> bool:
    return row.time is not None and not row.time_warning


def _find_increasing_features(store: SiteStore) -> NDArray[np.bool_] | None:
    """Mark the features that increase in the saved data. Returns None if the site has none."""
    assert store.model
    assert store.row_history
    rows = store.model.get_samples()[0]
    if len(rows) < _EVIDENCE_ROW_COUNT:
        recorded = []
        with contextlib.suppress(OSError):
            first_rows = itertools.islice(store.row_history.list_rows(), _EVIDENCE_ROW_COUNT)
            recorded = [row for _, row in first_rows]
        rows = np.array(recorded) if len(recorded) > len(rows) else rows
    if not len(rows):
        return np.zeros(rows.shape[1], bool) if store.model.can_predict else None
    # float32 may not resolve a step of a large counter, such as a Unix time.
    is_increasing = (rows[1:] > rows[:-1]) | ((rows[1:] == rows[:-1]) & (rows[1:] >= 2**24))
    return np.asarray(is_increasing.sum(axis=0) >= _MIN_INCREASING_SHARE * (len(rows) - 1))
