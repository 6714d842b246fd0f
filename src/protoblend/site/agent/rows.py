"""Parses the site agent's input: CSV with a `label` column, an optional `time`, and features."""

import contextlib
import csv
import itertools
import math
from collections.abc import Iterable, Iterator
from datetime import UTC, datetime
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from protoblend.protocol.limits import CLASS_COUNT

LABEL_COLUMN = "label"
TIME_COLUMN = "time"
_DELIMITERS = ",;\t"
_MAX_FEATURE_VALUE = float(np.finfo(np.float32).max)
# The year 5138. A larger value is a time in milliseconds.
_MAX_UNIX_SECONDS = 1e11


class Row(NamedTuple):
    # 1 for the first row after the header. Empty lines do not count.
    number: int
    features: NDArray[np.float32]
    label: int | None
    # Unix seconds.
    time: float | None


class InvalidRow(NamedTuple):
    message: str


class RowReader:
    """Reads the header at once, and each row when iterated. Raises `ValueError` on a bad header."""

    def __init__(self, lines: Iterable[str]) -> None:
        self._lines = (
            (line_number, line)
            for line_number, line in enumerate(lines, 1)
            if line.strip(_DELIMITERS + ' "\r\n')
        )
        line_number, header = next(self._lines, (1, ""))
        self._delimiter = max(_DELIMITERS, key=header.count)
        self._names = [name.casefold() for name in self._split_line(header.strip("\r\n"))]
        while self._names and not self._names[-1]:
            self._names.pop()
        self._feature_indices = [
            index
            for index, name in enumerate(self._names)
            if name not in (LABEL_COLUMN, TIME_COLUMN)
        ]
        self.feature_count = len(self._feature_indices)
        has_unique_names = all(self._names) and len(set(self._names)) == len(self._names)
        if LABEL_COLUMN not in self._names or not self.feature_count or not has_unique_names:
            raise ValueError(
                f"line {line_number} is {header.strip()[:80]!r}; expected a header that names "
                f"each column once: {LABEL_COLUMN}, optionally {TIME_COLUMN}, and the features"
            )

    def __iter__(self) -> Iterator[Row | InvalidRow]:
        for row_number, (line_number, line) in enumerate(self._lines, 1):
            try:
                yield self._parse_row(row_number, self._split_line(line))
            except ValueError as error:
                yield InvalidRow(f"line {line_number}: {error}")

    def _split_line(self, line: str) -> list[str]:
        # Line by line, so that an unbalanced quote cannot swallow the rest of a stream.
        try:
            cells = next(csv.reader([line], delimiter=self._delimiter, skipinitialspace=True))
        except csv.Error as error:
            raise ValueError(str(error)) from None
        return [cell.strip() for cell in cells]

    def _parse_row(self, row_number: int, cells: list[str]) -> Row:
        if any(cells[len(self._names) :]):
            raise ValueError(f"{len(cells)} columns; the header has {len(self._names)}")
        values = dict(itertools.zip_longest(self._names, cells, fillvalue=""))
        label_text, time_text = values[LABEL_COLUMN], values.get(TIME_COLUMN)
        names = [self._names[index] for index in self._feature_indices]
        features = np.array([self._parse_number(name, values[name]) for name in names], np.float32)
        return Row(
            row_number,
            features,
            self._parse_label(label_text) if label_text else None,
            None if time_text is None else self._parse_time(time_text),
        )

    def _parse_number(self, name: str, text: str) -> float:
        try:
            # Spreadsheets that separate columns with semicolons write decimal commas.
            value = float(text.replace(",", ".") if self._delimiter == ";" else text)
        except ValueError:
            value = math.nan
        if not abs(value) <= _MAX_FEATURE_VALUE:
            raise ValueError(f"{name[:40]} is {text[:40]!r}; expected a finite float32")
        return value

    def _parse_label(self, text: str) -> int:
        value = self._parse_number(LABEL_COLUMN, text)
        if value not in range(CLASS_COUNT):
            raise ValueError(f"label is {text[:40]!r}; expected 0 to {CLASS_COUNT - 1}, or nothing")
        return int(value)

    def _parse_time(self, text: str) -> float:
        with contextlib.suppress(ValueError):
            seconds = self._parse_number(TIME_COLUMN, text)
            if abs(seconds) <= _MAX_UNIX_SECONDS:
                return seconds
        try:
            time = datetime.fromisoformat(text)
        except ValueError:
            raise ValueError(f"time is {text[:40]!r}; expected Unix seconds or ISO 8601") from None
        return time.replace(tzinfo=time.tzinfo or UTC).timestamp()
