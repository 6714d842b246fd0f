"""Reads rows of features from CSV, one line at a time, so that an invalid line affects no other."""

import collections
import contextlib
import csv
import logging
import math
import struct
from collections.abc import Iterator, Sequence
from typing import NamedTuple, TextIO

import msgspec
import numpy as np
from numpy.typing import NDArray

from protoblend.protocol.limits import CLASS_COUNT
from protoblend.site.agent.columns import ColumnOptions, Header, normalize_name
from protoblend.site.agent.times import TimeParser

MAX_LINE_LENGTH = 1 << 20
_DELIMITERS = ",;\t|"
_BLANK_CHARACTERS = _DELIMITERS + ' "\r\n\0\x1a'
_MAX_FEATURE_VALUE = float(np.finfo(np.float32).max)
# After this many lines of numbers, the input evidently has no header.
_MAX_ROWS_BEFORE_HEADER = 20
# A column is text if this many first rows hold no number in it. One row may just be garbled.
_TEXT_ROW_COUNT = 3
_MAX_LOOKAHEAD_LINE_COUNT = 32
# How R, spreadsheets and databases write an absent label.
_ABSENT_LABELS = frozenset(["", "na", "n/a", "nan", "null", "none", "-"])
_NUMBERS_DECODER = msgspec.json.Decoder(list[float])

_logger = logging.getLogger("protoblend.site")


class Row(NamedTuple):
    # 1 for the first row after the header. Empty lines and comments do not count.
    number: int
    features: NDArray[np.float64]
    label: int | None
    # Unix seconds.
    time: float | None
    site: str | None = None
    # (name, value) of each tag column that is not empty.
    tags: tuple[tuple[str, str], ...] = ()


class InvalidRow(NamedTuple):
    message: str


class _Line(NamedTuple):
    number: int
    # None if the line is longer than `MAX_LINE_LENGTH`.
    text: str | None


class RowReader:
    """Reads the header at once, and each row when iterated. Raises `ValueError` on a bad header.

    Lines before the header are skipped. A later header, as after a restart of the sensor, replaces
    it. Features are always returned in the order of `feature_names`. Without `reads_ahead`, these
    include columns of text until `drop_text_columns` is called.
    """

    def __init__(
        self, stream: TextIO, options: ColumnOptions | None = None, *, reads_ahead: bool = True
    ) -> None:
        self._options = options = options or ColumnOptions()
        self.is_file = stream.seekable()
        self._lines = _read_lines(stream)
        self._peeked_lines = collections.deque[_Line]()
        self._delimiter = ","
        self.header = self._find_header()
        self._has_valid_header = True
        names = options.features or [self.header.names[i] for i in self.header.candidate_indices]
        self.select_features([normalize_name(name) for name in names])
        if reads_ahead:
            self.drop_text_columns()
        time_name = "".join(self.header.names[index] for index in self.header.time_indices[-1:])
        self._time_parser = TimeParser(time_name, options.time_format)

    def select_features(self, names: Sequence[str]) -> None:
        """Read the columns `names` as features from the next row on."""
        if not names:
            raise ValueError("the header names no numeric feature column")
        self._feature_indices = indices = self.header.get_indices(names)
        self._feature_offsets = np.array(indices) - min(indices)
        is_adjacent = self._feature_offsets.max() < len(indices)
        self._feature_span = range(min(indices), max(indices) + 1) if is_adjacent else None
        self.feature_names = list(names)

    def drop_text_columns(self) -> None:
        """Remove the features that hold no number in the first rows, which it may wait for."""
        if not self._options.features:
            self.select_features([self.header.names[i] for i in self._find_numeric_columns()])

    def __iter__(self) -> Iterator[Row | InvalidRow]:
        row_number = 0
        while line := self._read_line():
            text = line.text or ""
            if text.startswith("#"):
                self._replace_header(text.lstrip("# "), is_comment=True)
                continue
            try:
                row = self._parse_row(row_number + 1, line.text)
            except ValueError as error:
                if not self._replace_header(text, is_comment=False):
                    row_number += 1
                    yield InvalidRow(f"line {line.number}: {error}")
            else:
                row_number += 1
                yield row

    def _read_line(self) -> _Line | None:
        return self._peeked_lines.popleft() if self._peeked_lines else next(self._lines, None)

    def _find_header(self) -> Header:
        # NumPy's `savetxt` writes the header as a comment. A comment counts only if rows follow.
        commented_header: list[str] | None = None
        first_text, row_count = None, 0
        while row_count < _MAX_ROWS_BEFORE_HEADER and (line := self._read_line()):
            text = line.text or ""
            delimiter = max(_DELIMITERS, key=text.count)
            cells = _split_line(text.lstrip("# "), delimiter) if delimiter in text else []
            if self._is_header(cells):
                self._delimiter = delimiter
                if not text.startswith("#"):
                    return Header(_split_line(text, delimiter), self._options)
                commented_header = cells
            elif sum(map(_is_number, cells)) > len(cells) / 2 and not text.startswith("#"):
                if commented_header:
                    self._peeked_lines.append(line)
                    return Header(commented_header, self._options)
                row_count += 1
                _logger.warning("skipped line %d, which precedes the header", line.number)
            elif cells and not row_count:
                first_text = text
        found = f"; the last line of names was {first_text.strip()[:80]!r}" if first_text else ""
        raise ValueError(
            f"the input has no header that names the column {self._options.label!r} and the "
            f"features{found}. If the label column has another name, pass --label-column"
        )

    def _is_header(self, cells: Sequence[str]) -> bool:
        return normalize_name(self._options.label) in map(normalize_name, cells)

    def _replace_header(self, text: str, *, is_comment: bool) -> bool:
        """Return whether `text` is a header with every column in use, and adopt it if so."""
        cells = _split_line(text, self._delimiter)
        if not self._is_header(cells) or len(cells) < self.header.named_column_count:
            return False
        try:
            header = Header(cells, self._options._replace(features=self.feature_names))
        except ValueError:
            # The columns of the next rows are unknown, so none may be read by position.
            self._has_valid_header &= is_comment
            return False
        self.header, self._has_valid_header = header, True
        self.select_features(self.feature_names)
        return True

    def _find_numeric_columns(self) -> list[int]:
        """Read ahead only while some column has held no number."""
        indices = self.header.get_indices(self.feature_names)
        text_indices = set(indices)
        lines: list[_Line] = []
        row_count = 0
        while text_indices and row_count < _TEXT_ROW_COUNT:
            if len(lines) == _MAX_LOOKAHEAD_LINE_COUNT or not (line := self._read_line()):
                break
            lines.append(line)
            with contextlib.suppress(ValueError):
                cells = self._split_row(line.text or "")
                # A line without any number, such as one of units, does not decide a column's type.
                row_count += any(map(_is_number, cells))
                text_indices = {index for index in text_indices if not _is_number(cells[index])}
        self._peeked_lines.extendleft(reversed(lines))
        return [index for index in indices if index not in text_indices or not row_count]

    def _split_row(self, text: str) -> list[str]:
        cells = _split_line(text, self._delimiter)
        named_count = self.header.named_column_count
        is_in_range = named_count <= len(cells) <= len(self.header.names)
        if not is_in_range or "".join(cells[named_count:]).strip():
            raise ValueError(f"{len(cells)} columns; the header has {named_count}")
        return cells

    def _parse_row(self, row_number: int, text: str | None) -> Row:
        if text is None:
            raise ValueError(f"more than {MAX_LINE_LENGTH} characters")
        if not self._has_valid_header:
            raise ValueError("the latest header lacks a feature column")
        header = self.header
        cells, features = self._parse_plain_row(text) or self._parse_any_row(text)
        time_text = " ".join(cells[index].strip() for index in header.time_indices)
        return Row(
            row_number,
            features,
            self._parse_label(cells[header.label_index].strip()),
            self._time_parser.parse_time(time_text) if header.time_indices else None,
            None if header.site_index is None else cells[header.site_index].strip(),
            tuple(
                (name, value)
                for name, i in header.tag_indices.items()
                if (value := cells[i].strip())
            ),
        )

    def _parse_plain_row(self, text: str) -> tuple[list[str], NDArray[np.float64]] | None:
        """Parse adjacent features as one JSON array, which is several times faster than `float`.

        Returns the other cells and the features, or None unless the row is plain and valid.
        """
        span, delimiter, column_count = self._feature_span, self._delimiter, len(self.header.names)
        if span is None or '"' in text or column_count != self.header.named_column_count:
            return None
        *head, rest = text.split(delimiter, span.start)
        numbers, *tail = rest.rsplit(delimiter, column_count - span.stop)
        if delimiter != ",":
            numbers = numbers.replace(",", "." if delimiter == ";" else "?").replace(delimiter, ",")
        try:
            values = _NUMBERS_DECODER.decode(f"[{numbers}]")
        except msgspec.DecodeError:
            return None
        if len(values) != len(span) or len(head) + len(span) + len(tail) != column_count:
            return None
        features = np.frombuffer(struct.pack(f"{len(values)}d", *values))[self._feature_offsets]
        is_valid = np.abs(features).max() <= _MAX_FEATURE_VALUE
        return (head + len(span) * [""] + tail, features) if is_valid else None

    def _parse_any_row(self, text: str) -> tuple[list[str], NDArray[np.float64]]:
        cells = self._split_row(text)
        features = np.array([self._parse_number(cells[index]) for index in self._feature_indices])
        if not np.abs(features).max() <= _MAX_FEATURE_VALUE:
            index = int(np.argmin(np.abs(features) <= _MAX_FEATURE_VALUE))
            name, text = self.feature_names[index], cells[self._feature_indices[index]].strip()
            raise ValueError(f"{name[:40]} is {text[:40]!r}; expected a finite float32")
        return cells, features

    def _parse_number(self, text: str) -> float:
        try:
            # Spreadsheets that separate columns with semicolons write decimal commas.
            return float(text.replace(",", ".") if self._delimiter == ";" else text)
        except ValueError:
            return math.nan

    def _parse_label(self, text: str) -> int | None:
        if text.casefold() in _ABSENT_LABELS:
            return None
        value = self._parse_number(text)
        if value not in range(CLASS_COUNT):
            raise ValueError(f"label is {text[:40]!r}; expected 0 to {CLASS_COUNT - 1}, or nothing")
        return int(value)


def _read_lines(stream: TextIO) -> Iterator[_Line]:
    """Yield the lines that are not blank. Memory is bounded by `MAX_LINE_LENGTH`."""
    line_number = 0
    while text := stream.readline(MAX_LINE_LENGTH):
        line_number += 1
        if len(text) == MAX_LINE_LENGTH and not text.endswith("\n"):
            yield _Line(line_number, None)
            while text and not text.endswith("\n"):
                text = stream.readline(MAX_LINE_LENGTH)
        elif text.strip(_BLANK_CHARACTERS):
            yield _Line(line_number, text.rstrip("\r\n"))


def _split_line(text: str, delimiter: str) -> list[str]:
    if '"' not in text:
        return text.split(delimiter)
    try:
        return next(csv.reader([text], delimiter=delimiter, skipinitialspace=True))
    except csv.Error:
        return [text]


def _is_number(text: str) -> bool:
    """Also true of a number that is ambiguous or not finite, which makes its row invalid."""
    try:
        float(text.replace(",", ""))
    except ValueError:
        return False
    return True
