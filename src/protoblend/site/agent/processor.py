"""Feeds rows to a `Site` in their order, so that no count depends on where a batch ends."""

import hashlib
import itertools
import logging
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from protoblend.site.agent.columns import COUNTER_ROW_COUNT, find_counter_columns, format_names
from protoblend.site.agent.rows import Row, RowReader
from protoblend.site.site import Site

_logger = logging.getLogger("protoblend.site")


class RowProcessor:
    """With `drops_columns`, a feature that turns out to be text or a counter leaves the site."""

    def __init__(
        self,
        site: Site,
        reader: RowReader,
        released_row_digests: bytes | None,
        *,
        drops_columns: bool,
        has_details: bool,
    ) -> None:
        self.header = "row,time,count,low,high" if has_details else "row,time,count"
        self.has_unsaved_samples = False
        self.invalid_row_count = 0
        self._site = site
        self._reader = reader
        self._released_row_digests = np.frombuffer(released_row_digests or b"", "S8")
        self._value_count = 3 if has_details else 1
        self._feature_indices: slice | list[int] = slice(None)
        # None once counters are no longer looked for.
        self._first_rows: list[Row] | None = [] if drops_columns else None

    def drop_text_columns(self) -> None:
        """Call this before the first row is read. A site that counts has already found them."""
        if self._first_rows is not None and not self._site.can_predict:
            names = self._reader.feature_names
            self._reader.drop_text_columns()
            if text_names := sorted(set(names).difference(self._reader.feature_names)):
                _logger.info("ignoring the column %s, without numbers", format_names(text_names))
                self._site.select_features(list(map(names.index, self._reader.feature_names)))

    def process_rows(self, rows: Sequence[Row]) -> list[str]:
        """Learn from the labelled rows, without saving. Returns a line for each other row."""
        if self._first_rows is None:
            return self._process_runs(rows)
        head_count = COUNTER_ROW_COUNT - len(self._first_rows)
        self._first_rows += rows[:head_count]
        lines = self._process_runs(rows[:head_count])
        if len(self._first_rows) == COUNTER_ROW_COUNT:
            self._drop_counters(self._first_rows)
            self._first_rows = None
        return lines + self._process_runs(rows[head_count:])

    def _drop_counters(self, rows: Sequence[Row]) -> None:
        is_counter = find_counter_columns(self._stack_features(rows))
        if is_counter.any():
            _logger.warning(
                "ignoring the column %s, which counts rows or time",
                format_names(list(itertools.compress(self._reader.feature_names, is_counter))),
            )
            self._feature_indices = indices = np.flatnonzero(~is_counter).tolist()
            self._site.select_features(indices)

    def _process_runs(self, rows: Sequence[Row]) -> list[str]:
        if len(self._released_row_digests):
            rows = [row for row in rows if row.label is None or not self._is_released_row(row)]
        lines = []
        for is_labelled, group in itertools.groupby(rows, lambda row: row.label is not None):
            if is_labelled:
                self._learn_rows(list(group))
            else:
                lines += self._count_rows(list(group))
        return lines

    def _learn_rows(self, rows: Sequence[Row]) -> None:
        labels = np.array([row.label for row in rows])
        has_times = all(row.time is not None for row in rows)
        times = np.array([row.time for row in rows]) if has_times else None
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

    def _count_rows(self, rows: Sequence[Row]) -> list[str]:
        features = self._stack_features(rows)
        columns: Sequence[Sequence[int | None]] = self._value_count * [len(rows) * [None]]
        if self._site.can_predict:
            estimates = self._site.estimate_counts(features)
            columns = [values.tolist() for values in estimates[: self._value_count]]
        else:
            self._site.add_unlabelled_rows(features)
        lines = []
        for row, *values in zip(rows, *columns, strict=True):
            time_text = "" if row.time is None else f"{row.time:.16g}"
            value_text = ",".join("" if value is None else str(value) for value in values)
            lines.append(f"{row.number},{time_text},{value_text}\n")
        return lines

    def _stack_features(self, rows: Sequence[Row]) -> NDArray[np.float64]:
        return np.array([row.features for row in rows])[:, self._feature_indices]

    def _is_released_row(self, row: Row) -> bool:
        content = f"{row.label} {row.time} ".encode() + row.features.astype(np.float32).tobytes()
        digest = hashlib.blake2b(content, digest_size=8).digest()
        digests = self._released_row_digests
        index = np.searchsorted(digests, np.frombuffer(digest, digests.dtype))[0]
        return bool(digests[index : index + 1].tobytes() == digest)
