"""The append-only table of imported labels. No I/O. See journal/sample-keys.md.

A source's label for a time is that of its last entry there. Of several sources' labels, the one
with the highest rank holds. Every argument `times` has the times of recorded rows, ascending.
"""

import math
from collections import defaultdict
from collections.abc import Iterator, Mapping
from typing import NamedTuple, Self

import msgspec
import numpy as np
from numpy.typing import NDArray

from protoblend.protocol.limits import CLASS_COUNT
from protoblend.site.labels import NO_LABEL, Coverage, LabelPeriods, find_periods

# The source gave a label with version 0.3.0, which did not store it.
UNKNOWN_LABEL = -2
# `NO_LABEL` takes the source's label back. A presumed label was derived from the state of version
# 0.3.0, so the source's next import may repeat it or change it.
_LABEL_FIELDS = [("label", "i1"), ("rank", "<i4"), ("is_presumed", "?")]
_LABEL_NAMES = [name for name, _ in _LABEL_FIELDS]
ENTRY_DTYPE = np.dtype([("start", "<f8"), ("end", "<f8"), *_LABEL_FIELDS])
# A new version of a shorter import may have only its first time in common with the previous one.
_MIN_LONG_IMPORT_SIZE = 10

# An array with `_LABEL_FIELDS`, and one element for each of `times`.
RowLabels = NDArray[np.void]


class Batch(msgspec.Struct, frozen=True, array_like=True):
    """The entries that one import has appended. A label without a source is never taken back."""

    source: str | None
    # An array of `ENTRY_DTYPE`. Its periods are disjoint and ascending, and exclude their ends.
    content: bytes

    def __post_init__(self) -> None:
        labels = self.entries["label"]
        if not len(labels) or labels.min() < UNKNOWN_LABEL or labels.max() >= CLASS_COUNT:
            raise ValueError("a batch of labels is empty, or has an invalid label")

    @property
    def entries(self) -> NDArray[np.void]:
        return np.frombuffer(self.content, ENTRY_DTYPE)


class LabelTable(NamedTuple):
    """Immutable."""

    # By serial number, in ascending order.
    batches: Mapping[int, Batch] = {}
    # The span of each source's latest import.
    latest_spans: Mapping[str, tuple[float, float]] = {}

    def find_labels(self, times: NDArray[np.float64]) -> RowLabels:
        """Return the label that holds for each of `times`."""
        result = _create_row_labels(len(times))
        for rows, labels, _ in self._list_source_labels(times):
            is_higher = (labels["label"] != NO_LABEL) & (labels["rank"] > result["rank"][rows])
            result[rows][is_higher] = labels[is_higher]
        return result

    def add_direct_labels(self, times: NDArray[np.float64], labels: NDArray[np.int64]) -> Self:
        """Append the labels that `add_samples` has given to the rows at `times`."""
        row_labels = _create_row_labels(len(times))
        row_labels["label"], row_labels["rank"] = labels, self._get_next_rank()
        indices = np.arange(len(times))
        return self._append_rows(None, times, row_labels, indices, indices)

    def add_import(
        self, labels: LabelPeriods, times: NDArray[np.float64], is_cleared: NDArray[np.bool_]
    ) -> Self:
        """Append what `labels` change, and take back their source's other `is_cleared` labels.

        A repeated label keeps its rank, unless it has no source or replaces its source's labels.
        Raises `ValueError`.
        """
        source, period_indices = labels.source, find_periods(labels.periods, times)
        batches = {key: batch for key, batch in self.batches.items() if batch.source == source}
        old, new = _apply_batches(batches, times)[0], _create_row_labels(len(times))
        new["label"] = np.array([*labels.labels, NO_LABEL], np.int8)[period_indices]
        new["rank"] = self._get_next_rank()
        is_changed = (new["label"] != old["label"]) | old["is_presumed"]
        is_labelled = new["label"] != NO_LABEL
        if source is None or labels.replaces_source:
            is_changed |= is_labelled & (old["rank"] != self.find_labels(times)["rank"])
        else:
            if labels.clears_gaps:
                self._validate_start(source, labels.periods, times[old["label"] != NO_LABEL])
            # A period is an edit if any of its known labels changes. Otherwise it may be a repeat.
            is_edit = is_changed & ~old["is_presumed"] & (old["label"] != NO_LABEL)
            is_repeat = old["is_presumed"] & ~np.isin(period_indices, period_indices[is_edit])
            new["rank"][is_repeat] = old["rank"][is_repeat]
        indices = np.flatnonzero(is_changed & (is_labelled | is_cleared & (source is not None)))
        table = self._append_rows(source, times, new, indices, period_indices[indices])
        if source is not None and labels.periods:
            span = labels.periods[0][0], labels.periods[-1][1]
            table = table._replace(latest_spans={**self.latest_spans, source: span})
        return table

    def remove_obsolete_batches(self, times: NDArray[np.float64]) -> Self:
        """Keep the batches that have a source's last entry for a recorded row."""
        used = {key for _, _, keys in self._list_source_labels(times) for key in np.unique(keys)}
        batches = {key: batch for key, batch in self.batches.items() if key in used}
        sources = {batch.source for batch in batches.values()}
        spans = {source: span for source, span in self.latest_spans.items() if source in sources}
        return self._replace(batches=batches, latest_spans=spans)

    def append_entries(self, source: str | None, entries: NDArray[np.void]) -> Self:
        if not len(entries):
            return self
        serial, batch = max(self.batches, default=0) + 1, Batch(source, entries.tobytes())
        return self._replace(batches={**self.batches, serial: batch})

    def _append_rows(
        self,
        source: str | None,
        times: NDArray[np.float64],
        labels: RowLabels,
        indices: NDArray[np.intp],
        groups: NDArray[np.intp],
    ) -> Self:
        """Append the rows `indices`, with one entry for adjacent rows of one label and group."""
        times, labels = times[indices], labels[indices]
        is_first = np.ones(len(indices), bool)
        is_first[1:] = (np.diff(indices) > 1) | (np.diff(groups) != 0) | (labels[1:] != labels[:-1])
        entries = np.empty(np.count_nonzero(is_first), ENTRY_DTYPE)
        entries["start"], entries[_LABEL_NAMES] = times[is_first], labels[is_first]
        entries["end"] = np.nextafter(times[np.roll(is_first, -1)], np.inf)
        return self.append_entries(source, entries)

    def _get_next_rank(self) -> int:
        ranks = (int(batch.entries["rank"].max()) for batch in self.batches.values())
        return max(ranks, default=0) + 1

    def _list_source_labels(
        self, times: NDArray[np.float64]
    ) -> Iterator[tuple[slice, RowLabels, NDArray[np.int32]]]:
        """Yield the rows within each source's span, and the result of `_apply_batches` for them."""
        sources = defaultdict[str | None, dict[int, Batch]](dict)
        for key, batch in self.batches.items():
            sources[batch.source][key] = batch
        for batches in sources.values():
            spans = [_find_rows(batch, times) for batch in batches.values()]
            rows = slice(min(span.start for span in spans), max(span.stop for span in spans))
            yield rows, *_apply_batches(batches, times[rows])

    def _validate_start(
        self, source: str, periods: Coverage, labelled_times: NDArray[np.float64]
    ) -> None:
        """One time that is too early must not remove the labels of earlier imports."""
        if len(periods) < 2:
            return
        (start, gap_start), (gap_end, _) = periods[:2]
        latest_start, latest_end = self.latest_spans.get(source, (math.inf, -math.inf))
        is_new_version = latest_start <= start and gap_end < latest_end
        is_new_version |= latest_start == start and len(periods) < _MIN_LONG_IMPORT_SIZE
        if (
            not is_new_version
            and ((gap_start <= labelled_times) & (labelled_times < gap_end)).any()
        ):
            raise ValueError(
                f"the earliest label is {(gap_end - start) / 3600:,.1f} hours before the next, so "
                "the labels that earlier imports gave between them would be removed. Correct its "
                "time, import it by itself, or replace all earlier labels (--replace)"
            )


def _create_row_labels(row_count: int) -> RowLabels:
    labels = np.zeros(row_count, _LABEL_FIELDS)
    labels["label"] = NO_LABEL
    return labels


def _find_rows(batch: Batch, times: NDArray[np.float64]) -> slice:
    entries = batch.entries
    return slice(*times.searchsorted([entries["start"][0], entries["end"][-1]]))


def _apply_batches(
    batches: Mapping[int, Batch], times: NDArray[np.float64]
) -> tuple[RowLabels, NDArray[np.int32]]:
    """Return the last entry for each of `times`, and the serial number of its batch, or 0."""
    labels, keys = _create_row_labels(len(times)), np.zeros(len(times), np.int32)
    for key, batch in batches.items():
        rows, entries = _find_rows(batch, times), batch.entries
        indices = entries["start"].searchsorted(times[rows], "right") - 1
        is_covered = times[rows] < entries["end"][indices]
        labels[rows][is_covered] = entries[_LABEL_NAMES][indices[is_covered]]
        keys[rows][is_covered] = key
    return labels, keys
