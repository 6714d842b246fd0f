"""A site's label requests, from its recorded rows and its samples.

Nothing here changes the model, so the caller needs only the lock that orders saves.
"""

import contextlib
import time
from collections import Counter
from collections.abc import Iterator
from typing import Literal, NamedTuple

import msgspec
import numpy as np

from protoblend.site.arrays import Booleans, Floats, Integers, Rows
from protoblend.site.errors import StateError
from protoblend.site.label_requests import (
    MIN_PERIOD_ROW_COUNT,
    PERIOD_SECONDS,
    LabelRequest,
    RecordedPeriod,
    choose_requests,
)
from protoblend.site.labels import NO_LABEL
from protoblend.site.state.label_table import LabelTable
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
    interval_seconds = store.row_history.interval_seconds if store.row_history else 0
    if not requests and MIN_PERIOD_ROW_COUNT * interval_seconds > PERIOD_SECONDS:
        raise StateError(
            f"the sensor has so many features that the site records one row in {interval_seconds} "
            f"s, but a request needs {MIN_PERIOD_ROW_COUNT} in {PERIOD_SECONDS} s; label periods "
            f"of at least {MIN_PERIOD_ROW_COUNT * interval_seconds} s yourself"
        )
    starts = dict.fromkeys([request.start for request in requests] + store.requested_starts)
    store.requested_starts = [*starts][:_MAX_ISSUED_COUNT]
    return RequestList(requests, store.settings.has_naive_times)


def _find_requests(store: SiteStore, count: int | None) -> list[LabelRequest]:
    if store.model is None or store.row_history is None:
        return []
    history, samples = store.row_history, store.model.sample_store.samples
    try:
        numbers, sizes, is_labelled = _count_period_rows(history, store.label_table)
        is_requestable = ~is_labelled & ~np.isin(numbers, samples["time"] // PERIOD_SECONDS)
        is_requestable &= sizes >= np.floor(_MIN_ROW_SHARE * np.median(sizes if len(sizes) else 0))
        rows = _read_typical_rows(history, numbers, sizes)
        periods = _read_periods(history, numbers, is_requestable, store.model.encoder.feature_count)
        return choose_requests(periods, rows, samples, count)
    except OSError as error:
        raise StateError(f"cannot read the recorded rows in {store.directory}: {error}") from error


def _count_period_rows(history: RowHistory, table: LabelTable) -> tuple[Floats, Integers, Booleans]:
    """Return each period's number, its row count, and whether one of its rows has a label.

    By batch, because a week of times and their temporary arrays would take over 10 MB.
    """
    counts, labelled_numbers = Counter[float](), set[float]()
    for times in map(np.sort, history.scan_times()):
        numbers = times // PERIOD_SECONDS
        counts.update(numbers.tolist())
        labelled_numbers.update(numbers[table.find_labels(times)["label"] != NO_LABEL].tolist())
    numbers, sizes = np.array(sorted(counts.items())).reshape(-1, 2).T
    # A wrong clock leaves a few rows that are far from all others.
    median = numbers[sizes.cumsum() > sizes.sum() // 2][:1]
    is_near = np.abs(numbers - median) <= RETENTION_SECONDS / PERIOD_SECONDS
    numbers, sizes = numbers[is_near], sizes[is_near].astype(np.int64)
    return numbers, sizes, np.isin(numbers, [*labelled_numbers])


def _read_typical_rows(history: RowHistory, numbers: Floats, sizes: Integers) -> Rows:
    count, rows = min(sizes.sum(), _TYPICAL_ROW_COUNT), []
    ends, ranks = sizes.cumsum(), np.arange(count) * sizes.sum() // count
    for rank, index in zip(ranks, ends.searchsorted(ranks, "right"), strict=True):
        times = _scan_period(history, numbers[index])[rank - ends[index] + sizes[index] :][:1]
        rows += [row for _, row in history.read_rows(times)]
    return np.array(rows)


def _read_periods(
    history: RowHistory, numbers: Floats, is_requestable: Booleans, feature_count: int
) -> Iterator[RecordedPeriod]:
    [indices] = np.nonzero(numbers % -(-feature_count // _MAX_FEATURE_COUNT) == 0)
    row_count = min(_MAX_ROW_COUNT // max(len(indices), 1), _MAX_PERIOD_ROW_COUNT)
    for index in indices:
        times = _thin_times(_scan_period(history, numbers[index]), row_count)
        if len(rows := [*history.read_unambiguous_rows(times)]) >= MIN_PERIOD_ROW_COUNT:
            yield RecordedPeriod(int(numbers[index]), np.array(rows), bool(is_requestable[index]))


def _scan_period(history: RowHistory, number: float) -> Floats:
    return history.scan_period(number * PERIOD_SECONDS, (number + 1) * PERIOD_SECONDS)


def _thin_times(times: Floats, max_count: int) -> Floats:
    count = min(len(times), max_count)
    return times[np.arange(count) * len(times) // max(count, 1)]
