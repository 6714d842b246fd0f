"""A site's label requests, from its recorded rows and its samples.

Nothing here changes the model, so the caller needs only the lock that orders saves.
"""

import contextlib
import time
from collections.abc import Iterator
from typing import Literal, NamedTuple

import msgspec
import numpy as np

from protoblend.site.arrays import Floats
from protoblend.site.errors import StateError
from protoblend.site.label_requests import (
    MIN_PERIOD_ROW_COUNT,
    PERIOD_SECONDS,
    LabelRequest,
    RecordedPeriod,
    choose_requests,
)
from protoblend.site.labels import NO_LABEL
from protoblend.site.state.row_history import RETENTION_SECONDS, RowHistory
from protoblend.site.state.store import SiteStore

# These bound the CPU time: the rows that are read in all, and of one period.
_MAX_ROW_COUNT, _MAX_PERIOD_ROW_COUNT = 20_000, 32
# This bounds the memory. With n times as many features, only every nth period is read.
_MAX_FEATURE_COUNT = 256
_TYPICAL_ROW_COUNT = 256
# A period with fewer rows than this share of the usual number was recorded only in part.
_MIN_ROW_SHARE = 0.8
_MAX_ISSUED_COUNT = 256


class RequestQuery(msgspec.Struct, frozen=True):
    # None asks for the open requests.
    count: int | None = None
    format_version: Literal[1] = 1


class RequestList(NamedTuple):
    requests: list[LabelRequest]
    # See `SiteSettings.has_naive_times`.
    has_naive_times: bool


class OpenRequestCounter:
    """Counts once an hour, and whenever the recorded rows have doubled.

    While a request is open, it also counts after each change of the samples.
    """

    def __init__(self) -> None:
        self._count, self._row_version, self._sample_version = 0, (-1, -1), (0, 0)

    def count_requests(self, store: SiteStore) -> int:
        assert store.model
        assert store.row_history
        samples, hour = store.model.sample_store, int(time.monotonic() // 3600)
        row_version = hour, store.row_history.added_count.bit_length()
        sample_version = samples.added_count, samples.correction_count
        has_answers = self._count and sample_version != self._sample_version
        if has_answers or row_version != self._row_version:
            self._count, self._row_version, self._sample_version = 0, row_version, sample_version
            with contextlib.suppress(StateError):
                self._count = len(_find_requests(store, None))
        return self._count


def issue_requests(store: SiteStore, query: RequestQuery) -> RequestList:
    """Also note the requests in `store`, without saving. Raises `StateError`, `ValueError`."""
    requests = _find_requests(store, query.count)
    starts = dict.fromkeys([request.start for request in requests] + store.requested_starts)
    store.requested_starts = [*starts][:_MAX_ISSUED_COUNT]
    return RequestList(requests, store.settings.has_naive_times)


def _find_requests(store: SiteStore, count: int | None) -> list[LabelRequest]:
    if store.model is None or store.row_history is None:
        return []
    history, samples = store.row_history, store.model.sample_store.samples
    try:
        times = history.scan_times()
        # A wrong clock leaves a few rows that are far from all others.
        times = times[np.abs(times - times[len(times) // 2 :][:1]) <= RETENTION_SECONDS]
        rows = [row for _, row in history.read_rows(_thin_times(times, _TYPICAL_ROW_COUNT))]
        is_labelled = store.label_table.find_labels(times)["label"] != NO_LABEL
        labelled_times = np.append(times[is_labelled], samples["time"])
        periods = _read_periods(history, times, labelled_times, store.model.encoder.feature_count)
        return choose_requests(periods, np.array(rows), samples, count)
    except OSError as error:
        raise StateError(f"cannot read the recorded rows in {store.directory}: {error}") from error


def _read_periods(
    history: RowHistory, times: Floats, labelled_times: Floats, feature_count: int
) -> Iterator[RecordedPeriod]:
    numbers, starts, sizes = np.unique(
        times // PERIOD_SECONDS, return_index=True, return_counts=True
    )
    is_requestable = ~np.isin(numbers, labelled_times // PERIOD_SECONDS)
    is_requestable &= sizes >= np.floor(_MIN_ROW_SHARE * np.median(sizes))
    [indices] = np.nonzero(numbers % -(-feature_count // _MAX_FEATURE_COUNT) == 0)
    row_count = min(_MAX_ROW_COUNT // max(len(indices), 1), _MAX_PERIOD_ROW_COUNT)
    for index in indices:
        period_times = times[starts[index] : starts[index] + sizes[index]]
        rows = [*history.read_unambiguous_rows(_thin_times(period_times, row_count))]
        if len(rows) >= MIN_PERIOD_ROW_COUNT:
            yield RecordedPeriod(int(numbers[index]), np.array(rows), bool(is_requestable[index]))


def _thin_times(times: Floats, max_count: int) -> Floats:
    count = min(len(times), max_count)
    return times[np.arange(count) * len(times) // max(count, 1)]
