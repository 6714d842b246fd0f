"""Applies periods of labels to a site's recorded rows."""

import logging
import math
import time

import msgspec
import numpy as np
from numpy.typing import NDArray

from protoblend.site.errors import StateError
from protoblend.site.label_requests import PERIOD_SECONDS
from protoblend.site.labels import (
    NO_LABEL,
    LabelPeriods,
    LabelResult,
    find_periods,
)
from protoblend.site.state.label_join import derive_samples, join_samples
from protoblend.site.state.row_history import RETENTION_SECONDS
from protoblend.site.state.store import SiteStore

_logger = logging.getLogger("protoblend.site")


def import_labels(store: SiteStore, labels: LabelPeriods) -> LabelResult:
    """Change the samples of `store.model`, without saving. Raises `StateError`, `ValueError`."""
    if store.settings.has_naive_times and not (labels.is_wall_clock or labels.has_utc_rows):
        raise ValueError(
            "the times of the sensor's rows have no offset. If they are local, pass their zone as "
            "--row-time-zone; otherwise pass --row-time-zone UTC"
        )
    if labels.is_wall_clock and not store.settings.has_naive_times:
        raise ValueError("the times of the sensor's rows need no zone; leave out --row-time-zone")
    requested = {(start, start + PERIOD_SECONDS) for start in store.requested_starts}
    if labels.periods and requested.issuperset(labels.periods):
        # A file of answers is no new version of the earlier answers that had the same path.
        labels = msgspec.structs.replace(labels, clears_gaps=False)
    label_count = len(labels.labels) - labels.labels.count(NO_LABEL)
    try:
        store.expire_rows()
        times = store.row_history.read_times() if store.row_history else np.empty(0)
        if not len(times):
            _report_unmatched_labels(labels, set(), 0)
            return LabelResult(label_count, 0, 0, 0, None)
        matched_times, changed_count = _apply_labels(store, labels, times)
    except OSError as error:
        raise StateError(f"cannot read the recorded rows in {store.directory}: {error}") from error
    assert store.row_history
    matched_indices = set(find_periods(labels.periods, matched_times).tolist())
    _report_unmatched_labels(labels, matched_indices, store.row_history.interval_seconds)
    return LabelResult(
        label_count,
        len(matched_indices),
        len(matched_times),
        changed_count,
        (float(times[0]), float(times[-1])),
    )


def _report_unmatched_labels(
    labels: LabelPeriods, matched_indices: set[int], row_interval_seconds: float
) -> None:
    """A period of up to `row_interval_seconds` may lie between two rows, and is not reported."""
    start_times = [
        start
        for index, (start, end) in enumerate(labels.periods)
        if index not in matched_indices
        and labels.labels[index] != NO_LABEL
        and end - start > row_interval_seconds
    ]
    if start_times:
        _logger.warning(
            "%d of the labels matched no recorded row, the first at Unix time %.0f",
            len(start_times),
            start_times[0],
        )


def _apply_labels(
    store: SiteStore, labels: LabelPeriods, all_times: NDArray[np.float64]
) -> tuple[NDArray[np.float64], int]:
    """Return the times of the rows that `labels` match, and the number of changed samples."""
    model, history, table = store.model, store.row_history, store.label_table
    assert model
    assert history
    cleared_periods = labels.list_cleared_periods(_find_week_start(labels, all_times))
    is_cleared = find_periods(cleared_periods, all_times) >= 0
    imported = np.array([*labels.labels, NO_LABEL], np.int8)[
        find_periods(labels.periods, all_times)
    ]
    # Whole hours, because the limit on samples applies to each.
    hours = all_times // 3600
    is_read = np.isin(hours, np.unique(hours[is_cleared | (imported != NO_LABEL)]))
    if not is_read.any():
        return all_times[:0], 0
    times, is_cleared, imported = all_times[is_read], is_cleared[is_read], imported[is_read]
    rows = join_samples(model.sample_store, history, times, all_times)

    # The labels that only samples know came from `add_samples`, after the table's last entry.
    sample_times, sample_labels = times[rows.row_indices], rows.samples["label"]
    is_direct = table.find_labels(sample_times)["label"] != sample_labels
    is_direct |= rows.samples["is_direct"] != 0
    table = table.add_direct_labels(sample_times[is_direct], sample_labels[is_direct])
    table = table.add_import(labels, times, is_cleared).remove_obsolete_batches(all_times)
    row_labels = np.maximum(table.find_labels(times)["label"], NO_LABEL).astype(np.int64)
    if replaced_count := np.count_nonzero((imported != NO_LABEL) & (row_labels != imported)):
        _logger.warning(
            "%d rows keep the newer label of another source; to override it, pass --replace",
            replaced_count,
        )

    is_ambiguous = history.find_ambiguous_rows(times)
    if ambiguous_count := np.count_nonzero(is_ambiguous & (imported != NO_LABEL)):
        _logger.warning(
            "%d rows get no label, because the clock has passed their time twice", ambiguous_count
        )
    # If two labels disagree about such a row, either may be wrong.
    is_contradicted = is_ambiguous[rows.row_indices] & (
        row_labels[rows.row_indices] != sample_labels
    )
    row_labels[rows.row_indices[is_contradicted]] = NO_LABEL
    is_matched = (imported != NO_LABEL) & ~is_ambiguous
    history.sync_rows()
    samples, changed_count = derive_samples(model, history, rows, row_labels, is_matched)
    store.label_table, model.sample_store = table, samples
    return times[is_matched], changed_count


def _find_week_start(labels: LabelPeriods, times: NDArray[np.float64]) -> float:
    """Return the start of the last 7 days of rows. A device may have been off for weeks since."""
    # A row that is far ahead of both the clock and the labels has a wrong time.
    max_time = max([time.time(), *(end for _, end in labels.periods[-1:])]) + RETENTION_SECONDS
    return float(times[times < max_time].max(initial=-math.inf)) - RETENTION_SECONDS
