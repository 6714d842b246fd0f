"""Reads a site's rows, to keep its samples in step with them and with its statements."""

import contextlib
import itertools
import math
import time
from collections.abc import Collection, Iterator

import numpy as np
from numpy.typing import NDArray

from protoblend.site.arrays import Booleans, Floats, Integers
from protoblend.site.labels import Coverage, find_periods
from protoblend.site.samples.store import create_samples
from protoblend.site.state.content import SiteContent
from protoblend.site.state.label_join import (
    JoinedRows,
    derive_samples,
    find_stated_samples,
    join_samples,
    state_direct_labels,
)
from protoblend.site.state.label_table import LabelTable
from protoblend.site.state.row_history import RETENTION_SECONDS, RowHistory

Lock = contextlib.AbstractContextManager[object]

NO_LOCK: Lock = contextlib.nullcontext()
_BATCH_SIZE = 1024
# The rows between the clock and a later row make it valid if they have this share of the mean rate.
_MIN_FUTURE_RATE_RATIO = 0.125


class SampleUpdate:
    """Call `join_rows`, and pass `table` or a successor to `apply_table`. All raise `OSError`.

    `label_time` is the latest time of any new labels. Other threads may count meanwhile if they
    hold `model_lock`, but must change neither the samples nor the table.
    """

    def __init__(
        self,
        content: SiteContent,
        history: RowHistory,
        label_time: float = -math.inf,
        model_lock: Lock = NO_LOCK,
    ) -> None:
        assert content.model
        self._content, self._model, self._history = content, content.model, history
        self._model_lock = model_lock
        self.table, samples = content.label_table, content.model.sample_store.samples
        is_stated, recorded_times = find_stated_samples(self.table, samples), history.read_times()
        times = np.append(recorded_times, samples["time"][is_stated])
        self.week_start = _find_week_start(times, label_time)
        # A sample stands in for its row, which a restored device lacks.
        self._stated_samples = samples[["time", "key", "digest"]][
            is_stated & (samples["time"] >= self.week_start)
        ]
        self.times = np.union1d(recorded_times, self._stated_samples["time"])

    def join_rows(self, *coverages: Coverage | Floats) -> JoinedRows:
        """Return the rows in `coverages`. Whole hours, because the limit applies to each."""
        hours = self.times // 3600
        is_covered = np.any([find_periods(periods, self.times) >= 0 for periods in coverages], 0)
        times = self.times[np.isin(hours, np.unique(hours[is_covered]))]
        keys, digests = np.zeros((2, len(times)), np.int64)
        is_ambiguous = np.zeros(len(times), bool)
        for indices, rows, marks in self._read_rows(times):
            keys[indices], digests[indices], is_ambiguous[indices] = (
                rows["key"],
                rows["digest"],
                marks,
            )
        stated = self._stated_samples[np.isin(self._stated_samples["time"], times)]
        indices = times.searchsorted(stated["time"])
        is_absent = digests[indices] != stated["digest"]
        indices, stated = indices[is_absent], stated[is_absent]
        keys[indices], digests[indices] = stated["key"], stated["digest"]
        samples, row_indices = join_samples(self._model.sample_store, times, digests, self.times)
        joined = JoinedRows(times, keys, digests, is_ambiguous, samples, row_indices)
        self.table = state_direct_labels(self.table, joined)
        return joined

    def apply_table(self, table: LabelTable, rows: JoinedRows) -> int:
        """`table` may differ only for `rows`. Returns the number of changed samples."""
        self._history.sync_rows()
        store = self._model.sample_store
        store, changed_count = derive_samples(table, rows, store, self._read_encodable_rows)
        week_start = 3600 * np.floor(self.week_start / 3600)
        old_hours = np.unique(self.times[self.times < week_start] // 3600)
        table = table.select_periods(
            np.vstack([_list_hour_periods(old_hours), (week_start, np.inf)])
        )
        with self._model_lock:
            self._content.label_table, self._model.sample_store = table, store
        return changed_count

    def _read_encodable_rows(self, times: Floats) -> Iterator[tuple[Integers, NDArray[np.void]]]:
        for indices, samples, _ in self._read_rows(times):
            # A program's own encoder need not be thread-safe.
            with self._model_lock:
                is_encodable = np.array([*map(self._model.can_encode, samples["features"])], bool)
            yield indices[is_encodable], samples[is_encodable]

    def _read_rows(self, times: Floats) -> Iterator[tuple[Integers, NDArray[np.void], Booleans]]:
        """Yield batches of the rows at `times`: their indices in it, samples and ambiguity."""
        recorded_rows = self._history.read_marked_rows(times)
        while batch := list(itertools.islice(recorded_rows, _BATCH_SIZE)):
            row_times, rows, is_ambiguous = map(np.array, zip(*batch, strict=True))
            indices = times.searchsorted(row_times).clip(max=len(times) - 1)
            samples = create_samples(rows, np.zeros(len(rows)), row_times, is_direct=False)
            # A slot may have another week's row.
            is_current = times[indices] == row_times
            yield indices[is_current], samples[is_current], is_ambiguous[is_current]


def label_new_rows(
    content: SiteContent, history: RowHistory, hours: Collection[float], model_lock: Lock = NO_LOCK
) -> int:
    """Apply the earlier statements to the rows of `hours`. Returns the number of new samples."""
    periods = _list_hour_periods(np.array(sorted(hours), np.float64))
    if not len(periods := periods[content.label_table.find_stated_periods(periods)]):
        return 0
    update = SampleUpdate(content, history, model_lock=model_lock)
    rows = update.join_rows(periods)
    return update.apply_table(update.table, rows)


def _find_week_start(row_times: Floats, label_time: float) -> float:
    """Return the start of the last 7 days of rows. A device may have been off for weeks since.

    A row that is ahead of the clock has a wrong time, unless enough rows lead up to it. If most
    rows are ahead, only one that is far ahead of `label_time` too is wrong.
    """
    now = time.time()
    future_times = np.sort(row_times[row_times > now])
    if 2 * len(future_times) <= len(row_times):
        rates = np.arange(len(future_times)) / (future_times - now)
        is_valid = rates >= _MIN_FUTURE_RATE_RATIO * len(row_times) / RETENTION_SECONDS
        end_time = min(row_times.max(initial=-math.inf), future_times[is_valid].max(initial=now))
        return float(end_time) - RETENTION_SECONDS
    row_times = row_times[row_times < max(now, label_time) + RETENTION_SECONDS]
    return float(row_times.max(initial=-math.inf)) - RETENTION_SECONDS


def _list_hour_periods(hours: Floats) -> Floats:
    return np.column_stack([3600 * hours, 3600 * (hours + 1)])
