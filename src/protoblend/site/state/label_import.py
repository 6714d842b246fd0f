"""Imports periods of labels into a site's state, and reports what they match."""

import logging
import math

import numpy as np

from protoblend.site.arrays import Floats
from protoblend.site.errors import StateError
from protoblend.site.labels import (
    NO_LABEL,
    LabelPeriods,
    LabelResult,
    convert_periods,
    find_periods,
)
from protoblend.site.state.label_update import NO_LOCK, Lock, SampleUpdate
from protoblend.site.state.store import SiteStore

_logger = logging.getLogger("protoblend.site")


def import_labels(
    store: SiteStore, labels: LabelPeriods, model_lock: Lock = NO_LOCK
) -> LabelResult:
    """Change the statements and samples, without saving. Raises `StateError`, `ValueError`."""
    has_row_zone = labels.is_wall_clock or labels.has_utc_rows
    if store.settings.has_naive_times and labels.periods and not has_row_zone:
        raise ValueError(
            "the times of the sensor's rows have no offset. If they are local, pass their zone as "
            "--row-time-zone; otherwise pass --row-time-zone UTC"
        )
    if labels.is_wall_clock and not store.settings.has_naive_times:
        raise ValueError("the times of the sensor's rows need no zone; leave out --row-time-zone")
    if not np.isfinite(periods := convert_periods(labels.periods)).all():
        raise ValueError("a label's time is not finite")
    line_labels = np.array([*labels.labels, NO_LABEL], np.int8)
    label_count = int(np.count_nonzero(line_labels != NO_LABEL))
    if store.row_history is None:
        return LabelResult(label_count, 0, 0, 0, None)
    try:
        store.expire_rows()
        label_time = periods.max(initial=-math.inf)
        update = SampleUpdate(store, store.row_history, label_time, model_lock)
        rows = update.join_rows(periods, labels.list_cleared_periods(update.week_start))
        line_indices = find_periods(periods, rows.times)
        is_labelled = line_labels[line_indices] != NO_LABEL
        is_matched, changed_count = is_labelled & rows.find_matchable_rows(), 0
        if is_matched.any() or not (label_count and labels.requires_match):
            table = update.table.add_import(labels, update.week_start, store.requested_starts)
            changed_count = update.apply_table(table, rows)
            if store.settings.has_naive_times and labels.periods:
                store.settings.row_time_zone = labels.row_time_zone
            is_other = table.find_labels(rows.times)["label"] != line_labels[line_indices]
            if replaced_count := np.count_nonzero(is_labelled & is_other):
                _logger.warning(
                    "%d rows keep the newer label of another source; to override it, pass "
                    "--replace",
                    replaced_count,
                )
    except OSError as error:
        raise StateError(f"cannot read the recorded rows in {store.directory}: {error}") from error
    if ambiguous_count := np.count_nonzero(is_labelled & rows.is_ambiguous):
        _logger.warning(
            "%d rows get no label, because the clock has passed their time twice", ambiguous_count
        )
    matched_indices, is_unmatched = (
        np.unique(line_indices[is_matched]),
        line_labels[:-1] != NO_LABEL,
    )
    is_unmatched[matched_indices] = False
    _report_unmatched_labels(periods[is_unmatched], store.row_history.interval_seconds)
    span = (float(update.times[0]), float(update.times[-1])) if len(update.times) else None
    return LabelResult(
        label_count, len(matched_indices), int(is_matched.sum()), changed_count, span
    )


def _report_unmatched_labels(periods: Floats, row_interval_seconds: float) -> None:
    """A period of up to `row_interval_seconds` may lie between two rows, and is not reported."""
    start_times = periods[periods[:, 1] - periods[:, 0] > row_interval_seconds, 0]
    if len(start_times):
        _logger.warning(
            "%d of the labels matched no recorded row, the first at Unix time %.0f",
            len(start_times),
            start_times[0],
        )
