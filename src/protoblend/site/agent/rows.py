"""Reads rows of features from CSV, as they arrive. An invalid row affects no other."""

import collections
import contextlib
import logging
import struct
from collections.abc import Iterator, Sequence
from typing import NamedTuple, TextIO

import msgspec
import numpy as np
from numpy.typing import NDArray

from protoblend.runtime.csv_records import (
    MAX_RECORD_LENGTH,
    Record,
    RecordReader,
    normalize_name,
    split_cells,
)
from protoblend.site.agent.cells import is_missing, is_number, parse_label, parse_number
from protoblend.site.agent.columns import (
    DECIDING_CELL_COUNT,
    ColumnOptions,
    ColumnTypes,
    Header,
    format_names,
)
from protoblend.site.agent.headers import find_first_header, has_other_features, match_later_header
from protoblend.site.agent.times import (
    AmbiguousTimeError,
    IncompleteTimeError,
    TimeParser,
    find_clock_time,
    is_shifted_by_zone,
    parse_uptime,
)
from protoblend.site.agent.truncation import TruncationDetector
from protoblend.site.encoder import MAX_FEATURE_COUNT

_MAX_FEATURE_VALUE = float(np.finfo(np.float32).max)
# A pipe is unusable if this many rows under a header are invalid, and none is valid.
_MAX_UNUSABLE_ROW_COUNT = 1000
# How far to read ahead for the first value of a column. On a pipe, the first counts wait for it.
_MAX_LOOKAHEAD_LENGTH = 16 << 20
_MAX_PIPE_LOOKAHEAD_ROW_COUNT = 1000
_LOOKAHEAD_WARNING_ROW_COUNT = 4
# Without a bound, a winter at UTC+0 would hide the offset of summer time.
_MIN_LOCAL_TIME_VOTES = -100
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
    # Why `time` is only the start of the row's day. Empty if it is complete.
    time_warning: str = ""
    # If `time` is only a date: the row's uptime or probable time, for periods within a day.
    period_time: float | None = None
    # Those of `features`. On a pipe, the first rows may have more than later ones.
    feature_names: Sequence[str] = ()


class InvalidRow(NamedTuple):
    message: str
    # Whether the row only lacks values and precedes its site's first complete row, as it does
    # while the window of a rolling feature fills.
    is_warm_up: bool = False


class UnusableInputError(ValueError):
    """Skipping more rows does not help."""


class _MissingValueError(ValueError):
    """Every feature of the row is either valid or missing."""

    def __init__(self, message: str, site: str | None) -> None:
        super().__init__(message)
        self.site = site


class RowReader:
    """Reads the header at once, and each row when iterated. Raises `ValueError` on a bad header.

    Lines before the header are skipped. A later header, as after a restart of the sensor, replaces
    it. Features are always returned in the order of `feature_names`. Without `reads_ahead`, these
    include columns of text until `drop_text_columns` is called. Iterating raises only
    `AmbiguousTimeError` and, on a pipe, `UnusableInputError`.
    """

    def __init__(
        self, stream: TextIO, options: ColumnOptions | None = None, *, reads_ahead: bool = True
    ) -> None:
        self._options = options = options or ColumnOptions()
        self.is_file = stream.seekable()
        self._records = RecordReader(stream, isolates_rows=True)
        # By other time column: the rows in which it shows a zone's offset, minus its other rows.
        self._local_time_votes = collections.Counter[str]()
        self._error_count = 0
        # For this many more rows, a feature may still turn out to be text.
        self._provisional_row_count = 0
        # By site. A site leaves the second with its first complete row.
        self._warm_sites: set[str | None] = set()
        self._warm_up_counts = collections.Counter[str | None]()
        # None once a row under the latest header has been valid.
        self._unusable_row_count: int | None = 0
        self.header, self._has_comment_headers = find_first_header(
            self._records, options, is_file=self.is_file
        )
        self._has_valid_header = True
        names = options.features or [self.header.names[i] for i in self.header.candidate_indices]
        self.select_features([normalize_name(name) for name in names])
        if reads_ahead:
            self.drop_text_columns(has_live_rows=False)
        self._time_parser = self._create_time_parser()

    @property
    def invalid_row_count(self) -> int:
        """Rows of a warm-up count only until it ends."""
        return self._error_count + self._warm_up_counts.total()

    @property
    def has_local_times(self) -> bool:
        """Whether most absolute times of another column show that the rows' times are local."""
        return bool(+self._local_time_votes)

    @property
    def has_naive_times(self) -> bool:
        """Whether a row has had a date without an offset."""
        return self._time_parser.has_used_time_zone

    def select_features(self, names: Sequence[str]) -> None:
        """Read the columns `names` as features from the next row on."""
        if not names:
            raise ValueError("the header names no numeric feature column")
        if len(names) > MAX_FEATURE_COUNT:
            raise ValueError(
                f"the header names {len(names):,} features; the limit is {MAX_FEATURE_COUNT:,}"
            )
        self._feature_indices = indices = self.header.get_indices(names)
        self._feature_offsets = np.array(indices) - min(indices)
        is_adjacent = self._feature_offsets.max() < len(indices)
        self._feature_span = range(min(indices), max(indices) + 1) if is_adjacent else None
        self.feature_names = list(names)
        last_index, label_index = len(self.header.names) - 1, self.header.label_index
        self._truncation_detector = None
        if last_index in (label_index, *self.header.time_indices, *indices):
            is_time = last_index in self.header.time_indices
            self._truncation_detector = TruncationDetector(
                self._records.delimiter,
                "label" if last_index == label_index else "time" if is_time else "feature",
                is_file=self.is_file,
            )

    def drop_text_columns(self, *, has_live_rows: bool = True, may_revise: bool = False) -> None:
        """Remove the features that hold text or nothing. Waits for as many rows as that takes.

        With `has_live_rows`, one number in a pipe's column is enough, so that no count waits. With
        `may_revise`, the next rows can still remove such a column: see `Row.feature_names`.
        """
        if self._options.features:
            return
        is_live = has_live_rows and not self.is_file
        self._provisional_row_count = DECIDING_CELL_COUNT if is_live and may_revise else 0
        indices = self._find_numeric_columns(
            ColumnTypes(self._feature_indices, is_file=not is_live)
        )
        self.select_features([self.header.names[index] for index in indices])

    def _revise_features(self, record: Record) -> bool:
        """Check again the features without a number in the invalid `record`.

        Returns whether one was removed. `record` is then read again.
        """
        try:
            cells = self._records.split_row(record.text)
        except ValueError:
            return False
        indices = [index for index in self._feature_indices if not is_number(cells[index])]
        if not (self._has_valid_header and 0 < len(indices) < len(self._feature_indices)):
            return False
        self._records.unread_records([record])
        types = ColumnTypes(indices, is_file=False, has_numbers=True)
        text_indices = set(indices).difference(self._find_numeric_columns(types))
        if not text_indices:
            next(self._records)
            self._provisional_row_count -= 1
            return False
        kept_indices = [index for index in self._feature_indices if index not in text_indices]
        self.select_features([self.header.names[index] for index in kept_indices])
        return True

    def _find_numeric_columns(self, types: ColumnTypes) -> list[int]:
        records, length = list[Record](), 0
        for record in self._records:
            records.append(record)
            length += len(record.text)
            if not self.header.is_comment(record.text, self._records.delimiter):
                with contextlib.suppress(ValueError):
                    types.add_row(self._records.split_row(record.text))
            is_late = not self.is_file and len(records) == _MAX_PIPE_LOOKAHEAD_ROW_COUNT
            if not types.undecided_indices or is_late or length > _MAX_LOOKAHEAD_LENGTH:
                break
            if not self.is_file and len(records) == _LOOKAHEAD_WARNING_ROW_COUNT:
                _logger.warning(
                    "waiting for a value in the column %s; if it is no feature, pass "
                    "--ignore-column",
                    self._format_columns(types.undecided_indices),
                )
        self._records.unread_records(records)
        indices = types.list_numeric_indices()
        if empty_indices := sorted(set(types.undecided_indices).difference(indices)):
            _logger.warning(
                "ignoring the column %s, which has no numbers in the first %d rows",
                self._format_columns(empty_indices),
                len(records),
            )
        return indices

    def __iter__(self) -> Iterator[Row | InvalidRow]:
        row_number = 0
        for record in self._records:
            line_number, text, _ = record
            if self.header.is_comment(text, self._records.delimiter, self._feature_indices):
                self._replace_header(text.lstrip("# "), is_comment=True)
                continue
            try:
                row = self._parse_row(row_number + 1, text)
                if self._truncation_detector:
                    self._truncation_detector.check_record(record)
            except AmbiguousTimeError as error:
                raise AmbiguousTimeError(f"line {line_number}: {error}") from None
            except ValueError as error:
                if self._replace_header(text, is_comment=False):
                    continue
                if not (self._provisional_row_count > 0 and self._revise_features(record)):
                    row_number += 1
                    yield self._reject_row(line_number, error)
            else:
                row_number += 1
                self._provisional_row_count -= 1
                self._unusable_row_count = None
                self._warm_sites.add(row.site)
                self._warm_up_counts.pop(row.site, None)
                yield row

    def _reject_row(self, line_number: int, error: ValueError) -> InvalidRow:
        message = f"line {line_number}: {error}"
        if isinstance(error, _MissingValueError) and error.site not in self._warm_sites:
            self._warm_up_counts[error.site] += 1
            return InvalidRow(message, is_warm_up=True)
        self._error_count += 1
        if self._unusable_row_count is not None and not self.is_file:
            self._unusable_row_count += 1
            if self._unusable_row_count > _MAX_UNUSABLE_ROW_COUNT:
                raise UnusableInputError(
                    f"none of {_MAX_UNUSABLE_ROW_COUNT:,} rows under the header is valid; {message}"
                )
        return InvalidRow(message)

    def _format_columns(self, indices: Sequence[int]) -> str:
        return format_names([self.header.names[index] for index in indices])

    def _create_time_parser(self) -> TimeParser:
        name, options = "".join(self.header.time_names[-1:]), self._options
        parser = TimeParser(
            name,
            options.time_format,
            is_file=self.is_file,
            is_explicit=bool(options.time),
            date_name="".join(self.header.time_names[:1]),
        )
        if self.is_file:
            records, delimiter = self._records.peek_records(), self._records.delimiter
            rows = (split_cells(record.text, delimiter) for record in records)
            parser.inspect_rows(rows, self.header.time_indices)
        return parser

    def _replace_header(self, text: str, *, is_comment: bool) -> bool:
        """Adopt a header in `text` that has every column in use. Returns whether that is all."""
        line = match_later_header(
            self._records, text, self.header, self.feature_names, is_comment=is_comment
        )
        if not line:
            return False
        is_plain_comment = is_comment and not self._has_comment_headers
        names = set(map(normalize_name, line.cells))
        ignored = [name for name in self._options.ignored if normalize_name(name) in names]
        try:
            header = Header(
                line.cells, self._options._replace(features=self.feature_names, ignored=ignored)
            )
        except ValueError:
            if not is_plain_comment and has_other_features(
                line, self.header, self._feature_indices, is_comment=is_comment
            ):
                # With another number of columns, rows of the two headers cannot be confused.
                column_counts = len(self.header.names), self.header.named_column_count
                self._has_valid_header &= len(line.cells) not in column_counts
                self._unusable_row_count = self._unusable_row_count or 0
            return False
        # A comment such as `seconds, label, a` only describes the columns `time,label,a`.
        if (
            is_plain_comment
            and not header.time_indices
            and (line.delimiter, len(line.cells))
            == (self._records.delimiter, len(self.header.names))
            and header.label_index == self.header.label_index
            and header.get_indices(self.feature_names) == self._feature_indices
        ):
            return False
        previous_header, self.header, self._has_valid_header = self.header, header, True
        if header.time_names != previous_header.time_names:
            self._time_parser = self._create_time_parser()
        self._records.delimiter = line.delimiter
        self._records.set_header(line.cells)
        self._warm_sites.clear()
        self._unusable_row_count = self._unusable_row_count or 0
        self.select_features(self.feature_names)
        return not line.is_torn

    def _parse_row(self, row_number: int, text: str) -> Row:
        if not self._has_valid_header:
            raise ValueError("the latest header lacks a feature column")
        header = self.header
        cells, features = self._parse_plain_row(text) or self._parse_any_row(text)
        label = parse_label(cells[header.label_index], self._records.delimiter)
        seconds, time_warning = None, ""
        if header.time_indices:
            try:
                seconds = self._time_parser.parse_cells(cells, header.time_indices)
            except IncompleteTimeError as error:
                seconds, time_warning = error.day_start, str(error)
            if self.has_naive_times and not self._time_parser.has_only_dates:
                self._add_local_time_votes(cells, seconds)
        return Row(
            row_number,
            features,
            label,
            seconds,
            self._get_site(cells),
            tuple(
                (name, value)
                for name, i in header.tag_indices.items()
                if (value := cells[i].strip())
            ),
            time_warning,
            None if seconds is None else self._find_period_time(cells, seconds),
            self.feature_names,
        )

    def _add_local_time_votes(self, cells: Sequence[str], seconds: float) -> None:
        for index in self.header.other_time_indices:
            name = self.header.names[index]
            if (is_shifted := is_shifted_by_zone(seconds, name, cells[index])) is not None:
                votes = self._local_time_votes[name] + (1 if is_shifted else -1)
                self._local_time_votes[name] = max(votes, _MIN_LOCAL_TIME_VOTES)

    def _find_period_time(self, cells: Sequence[str], day_start: float) -> float | None:
        if not self._time_parser.has_only_dates or self._options.time:
            return None
        ignored_names = set(map(normalize_name, self._options.ignored))
        named_cells = zip(self.header.names, cells, strict=False)
        used_cells = [cell for name, cell in named_cells if name not in ignored_names]
        # An uptime's unit may be unknown.
        if (seconds := find_clock_time(used_cells, day_start)) is not None:
            return seconds
        for index in self.header.time_indices[1:] + self.header.other_time_indices:
            with contextlib.suppress(ValueError):
                return parse_uptime(self.header.names[index], cells[index])
        return find_clock_time(cells, day_start)

    def _parse_plain_row(self, text: str) -> tuple[list[str], NDArray[np.float64]] | None:
        """Parse adjacent features as one JSON array, which is several times faster than `float`.

        Returns the other cells and the features, or None unless the row is plain and valid.
        """
        span, delimiter = self._feature_span, self._records.delimiter
        column_count = len(self.header.names)
        is_plain = '"' not in text and len(text) < MAX_RECORD_LENGTH
        if span is None or not is_plain or column_count != self.header.named_column_count:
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
        cells, delimiter = self._records.split_row(text), self._records.delimiter
        texts = [cells[index] for index in self._feature_indices]
        features = np.array([parse_number(text, delimiter) for text in texts])
        if indices := np.flatnonzero(~(np.abs(features) <= _MAX_FEATURE_VALUE)).tolist():
            index = min(indices, key=lambda index: is_missing(texts[index]))
            name, text = self.feature_names[index], texts[index].strip()
            message = f"{name[:40]} is {text[:40]!r}; expected a finite float32"
            if is_missing(text) and self._get_site(cells) != "":
                raise _MissingValueError(message, self._get_site(cells))
            raise ValueError(message)
        return cells, features

    def _get_site(self, cells: Sequence[str]) -> str | None:
        return None if self.header.site_index is None else cells[self.header.site_index].strip()
