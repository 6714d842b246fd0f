"""Reads rows of features as they arrive. An invalid row affects no other."""

import collections
import logging
import re
import struct
from collections.abc import Iterator, Sequence
from typing import NamedTuple, TextIO

import msgspec
import numpy as np
from numpy.typing import NDArray

from protoblend.csv_input import names
from protoblend.csv_input.cells import (
    AmbiguousInputError,
    format_cell,
    is_missing,
    may_group_thousands,
    parse_label,
    parse_number,
)
from protoblend.csv_input.columns import ColumnOptions, ColumnPool, SourceChecker, SourceError
from protoblend.csv_input.headers import Header, is_log_line, names_columns
from protoblend.csv_input.records import MAX_RECORD_LENGTH, Record
from protoblend.csv_input.table import InvalidLine, Table, WidthError
from protoblend.csv_input.time_columns import TimeColumns
from protoblend.csv_input.times import Time
from protoblend.csv_input.truncation import TruncationDetector
from protoblend.protocol.uploads import HARDWARE_TAG, ROOM_TYPE_TAG
from protoblend.runtime.text import normalize_name

# Noise is strictly increasing over this many rows with a probability of 1 / 32!.
COUNTER_ROW_COUNT = 32
_MAX_FEATURE_VALUE = float(np.finfo(np.float32).max)
# The input is unusable after this many invalid rows without a valid one, or lines of other widths.
_MAX_UNUSABLE_ROW_COUNT = 1000
_NUMBERS_DECODER = msgspec.json.Decoder(list[float])
# A complex number, an array, or a number with a unit, grouped digits or another sign.
_MEASUREMENT = re.compile(r"(?!\d+[-./]\d+[-./]\d|\d+:\d)[-+(\[{<$€£ ]*\.?\d(?![\da-f]:)")

_logger = logging.getLogger("protoblend.site")


class Row(NamedTuple):
    # 1 for the first row after the header. Empty lines and comments do not count.
    number: int
    features: NDArray[np.float64]
    label: int | None
    # None without a time column, or if the time is ambiguous.
    time: Time | None
    site: str | None = None
    # (name, value) of each tag column that is not empty.
    tags: tuple[tuple[str, str], ...] = ()
    # For the caller to set: the Unix time at which a row without a time was measured, if known.
    # NaN if the row was waiting before the first read.
    arrival_time: float | None = None


class InvalidRow(NamedTuple):
    message: str
    # Whether the row only lacks values and precedes its site's first complete row, as it does
    # while the window of a rolling feature fills.
    is_warm_up: bool = False


class _MissingValueError(ValueError):
    """Every feature of the row is either valid or missing."""

    def __init__(self, message: str, site: str | None) -> None:
        super().__init__(message)
        self.site = site


class RowReader(Table[Row]):
    """Features are returned in the order of `feature_names`, whatever later headers do.

    `saved_names` are the features if the header has all of them and `options` lists none. Without
    `is_strict`, an ambiguous time or source is a warning, and its rows have no time.
    """

    allows_rows_in_cells = False

    def __init__(
        self,
        stream: TextIO,
        options: ColumnOptions | None = None,
        *,
        saved_names: Sequence[str] = (),
        is_strict: bool = True,
    ) -> None:
        options = options or ColumnOptions()
        self.is_file = stream.seekable()
        self.refuses_ambiguous_times = self._is_strict = is_strict
        self.feature_names = [normalize_name(name) for name in options.features or ()]
        reserved_names = options.collect_reserved_names()
        self._saved_names = [name for name in saved_names if name not in reserved_names]
        self._sources, self._warnings = SourceChecker(), set[str]()
        self._time_columns: TimeColumns | None = None
        self._error_count = 0
        # By site. A site leaves the second with its first complete row.
        self._warm_sites: set[str | None] = set()
        self._warm_up_counts = collections.Counter[str | None]()
        advice = (
            "If the label column has another name, pass --label-column. "
            "Rows without labels need the column too, with empty cells"
        )
        known_names = self.feature_names or self._saved_names
        super().__init__(stream, options, [options.label], advice, known_names)

    @property
    def invalid_row_count(self) -> int:
        """Rows of a warm-up count only until it ends."""
        return self._error_count + self._warm_up_counts.total()

    @property
    def time_name(self) -> str | None:
        return self._time_columns.names[0] if self._time_columns else None

    @property
    def has_time_column(self) -> bool:
        return self._time_columns is not None

    def select_features(self, feature_names: Sequence[str]) -> None:
        """Read these columns as the features. Call this before the first row."""
        self.feature_names = list(feature_names)
        self._set_header(self.header, is_first=True)

    def __iter__(self) -> Iterator[Row | InvalidRow]:
        """Raises `AmbiguousInputError` once skipping rows does not help."""
        unusable_count = 0
        for row in self.read_lines():
            if not isinstance(row, InvalidLine):
                unusable_count = 0
                if row.site not in self._warm_sites:
                    self._warm_sites.add(row.site)
                    self._warm_up_counts.pop(row.site, None)
                yield row
            elif isinstance(row.error, _MissingValueError) and (
                row.error.site not in self._warm_sites
            ):
                self._warm_up_counts[row.error.site] += 1
                yield InvalidRow(row.message, is_warm_up=True)
            else:
                self._error_count += 1
                unusable_count += isinstance(row.error, WidthError) or not self._warm_sites
                if unusable_count > _MAX_UNUSABLE_ROW_COUNT and not self.is_file:
                    raise AmbiguousInputError(
                        f"none of the last {_MAX_UNUSABLE_ROW_COUNT:,} rows is valid; {row.message}"
                    )
                yield InvalidRow(row.message)

    def _is_first_header(self, header: Header) -> bool:
        """A comment without the known features is a title, unless it may rename them."""
        known_names = self.feature_names or self._saved_names
        if header.is_comment and known_names and {*known_names}.isdisjoint(header.names):
            has_prose = any(re.search("[a-z] [a-z]", name) for name in header.names)
            return len(header.names) > len(known_names) and not has_prose
        return len(header.names) > 1

    def _may_be_header(self, text: str) -> bool:
        """Without `is_strict`, a sensor's log lines and `# columns: a, b` must not stop it."""
        if not self._is_strict:
            if text.startswith("#") and ": " in text and not self.header.is_comment:
                return False
            has_known_names = names_columns(text, self.header, self._label_index)
            if not has_known_names and is_log_line(text, self.header):
                return False
        return super()._may_be_header(text)

    def _report_missing_header(self) -> None:
        if not self.is_file:
            _logger.warning("waiting for a header that names the column %r", self.options.label)

    def _assign_roles(self, pool: ColumnPool) -> None:
        header, options = self.header, self.options
        self._label_index = pool.take_column(options.label, "--label-column")
        self._site_index: int | None = None
        self._tag_indices: dict[str, int] = {}
        if options.site:
            self._take_site_columns(pool, normalize_name(options.site))
        if not self.feature_names and set(self._saved_names) <= set(header.names):
            self.feature_names = self._saved_names
        indices = [pool.take_column(name, "--feature-columns") for name in self.feature_names]
        previous, time_columns = (
            self._time_columns,
            TimeColumns(header, pool, options, is_strict=self._is_strict),
        )
        if previous and previous.names == time_columns.names:
            time_columns.parser = previous.parser
        self._time_columns = time_columns if time_columns.indices else None
        source_indices = pool.take_columns(names.is_source_name)
        key_indices = pool.take_columns(names.is_key_name)
        pool.take_columns(names.is_identifier_name)
        if not (indices := indices or pool.list_free()):
            raise ValueError("the header names no feature column")
        self._feature_indices, self.feature_names = indices, [header.names[i] for i in indices]
        # Each has its index, and whether it may identify rows instead.
        self.source_columns = [(index, False) for index in source_indices]
        self.source_columns += [(index, True) for index in key_indices]
        for index in key_indices:
            # A sensor that restarts numbers its rows anew.
            self._sources.forget_column(header.names[index])
        self._value_indices = [self._label_index, *time_columns.indices, *indices]
        self._text_indices = [*self._tag_indices.values()]
        self._text_indices += [] if self._site_index is None else [self._site_index]
        self._feature_offsets = np.array(indices) - min(indices)
        is_adjacent = self._feature_offsets.max() < len(indices)
        self._feature_span = range(min(indices), max(indices) + 1) if is_adjacent else None
        self._truncation_detector = None
        last_index = len(header.names) - 1
        # Editors and spreadsheets save a complete file without a last line end.
        if last_index in self._value_indices[self.is_file :]:
            self._truncation_detector = TruncationDetector(is_file=self.is_file)
        # Where numbers are names, a header without the label's name is otherwise a valid row.
        self._name_words = {name for name in header.names if not name[-1:].isdecimal()}
        if not any(name.lstrip("-")[:1].isdecimal() for name in self.feature_names):
            self._name_words = set()
        self._warm_sites.clear()

    def _take_site_columns(self, pool: ColumnPool, site: str) -> None:
        for name in site, f"{site}_id", f"{site} id", f"{site}id":
            if self._site_index is None and name in self.header.names:
                self._site_index = pool.take_column(name, "--site-column")
        if self._site_index is None:
            raise ValueError(f"the header lacks the column {site!r}; pass --site-column")
        for name in self.header.names:
            tag = re.sub("[ -]", "_", name)
            if tag in (ROOM_TYPE_TAG, HARDWARE_TAG) or tag.startswith("tag_"):
                self._tag_indices[tag.removeprefix("tag_")] = pool.take_column(name, "the tags")

    def _report_ambiguity(self, error: AmbiguousInputError, topic: str, is_fatal: bool) -> None:
        if is_fatal:
            raise error
        if topic not in self._warnings:
            self._warnings.add(topic)
            effect = "; until then, rows have no time, and no label matches them"
            _logger.warning("%s%s", error, effect if topic == "time" else "")

    def _parse_row(self, record: Record) -> Row:
        cells, features = self._parse_plain_row(record.text) or self._parse_any_row(record.text)
        header, site = self.header, self._get_site(cells)
        if self._name_words and self._name_words & {normalize_name(x) for x in cells if x}:
            raise ValueError("a cell is the name of a column")
        label_name, label_text = header.names[self._label_index], cells[self._label_index]
        label = parse_label(label_name, label_text, self.has_decimal_comma) if label_text else None
        time = None
        try:
            if self._time_columns:
                time = self._time_columns.parse_time(cells)
        except AmbiguousInputError as error:
            self._report_ambiguity(error, "time", self.refuses_ambiguous_times)
        if self._truncation_detector:
            self._truncation_detector.check_record(record, header.delimiter)
        if self.source_columns:
            self._check_source_cells(cells)
        if not self._tag_indices:
            return Row(self.row_count + 1, features, label, time, site)
        tags = ((name, cells[index].strip()) for name, index in self._tag_indices.items())
        return Row(self.row_count + 1, features, label, time, site, tuple(t for t in tags if t[1]))

    def _check_source_cells(self, cells: list[str]) -> None:
        for index, may_be_key in self.source_columns:
            name = self.header.names[index]
            try:
                self._sources.check_cell(name, cells[index], may_be_key, self._get_site(cells))
            except SourceError as error:
                if self._is_strict and not self.is_file:
                    advice = "If the earlier rows are another site's, run `protoblend site reset`"
                    raise SourceError(f"{error}. {advice}") from None
                self._report_ambiguity(error, f"column {name}", self._is_strict)

    def _parse_plain_row(self, text: str) -> tuple[list[str], NDArray[np.float64]] | None:
        """Parse adjacent features as one JSON array, which is several times faster than `float`.

        Returns the other cells and the features, or None unless the row is plain and valid.
        """
        span, delimiter, width = self._feature_span, self.header.delimiter, len(self.header.names)
        is_plain = '"' not in text and len(text) < MAX_RECORD_LENGTH
        if span is None or not is_plain or width != self.header.padded_width:
            return None
        *head, rest = text.split(delimiter, span.start)
        numbers, *tail = rest.rsplit(delimiter, width - span.stop)
        if delimiter != ",":
            separator = "." if self.has_decimal_comma and "." not in numbers else "?"
            if self.options.has_decimal_comma and "." in numbers:
                return None
            numbers = numbers.replace(",", separator).replace(delimiter, ",")
        try:
            values = _NUMBERS_DECODER.decode(f"[{numbers}]")
        except msgspec.DecodeError:
            return None
        if len(values) != len(span) or len(head) + len(span) + len(tail) != width:
            return None
        features = np.frombuffer(struct.pack(f"{len(values)}d", *values))[self._feature_offsets]
        if not np.abs(features).max() <= _MAX_FEATURE_VALUE:
            return None
        cells = head + len(span) * [""] + tail
        self._apply_filters(cells)
        return cells, features

    def _parse_any_row(self, text: str) -> tuple[list[str], NDArray[np.float64]]:
        cells, has_comma = self._split_row(text), self.has_decimal_comma
        texts = [cells[index] for index in self._feature_indices]
        features = np.array([parse_number(text, has_comma) for text in texts])
        if self.header.delimiter != "," and (
            self.options.has_decimal_comma or "," in "".join(texts)
        ):
            # Beside decimal commas, a point groups thousands.
            features[["." in text and may_group_thousands(text) for text in texts]] = np.nan
        if not (indices := np.flatnonzero(~(np.abs(features) <= _MAX_FEATURE_VALUE)).tolist()):
            return cells, features
        index = min(indices, key=lambda index: is_missing(texts[index]))
        name, text = self.feature_names[index], texts[index].strip()
        message = f"{format_cell(name, text)}; expected one finite number, such as -1234.5"
        if "," in text and may_group_thousands(text):
            message += ". If the comma is a decimal one, pass --decimal-comma"
        elif not _MEASUREMENT.match(text) and self._get_site(cells) not in self._warm_sites:
            option = names.format_option("--ignore-column", name)
            if re.match(r"\d+[-./]\d+[-./]\d|\d+:\d", text):
                message += f". If it is the time, pass {names.format_option('--time-column', name)}"
            elif not is_missing(text):
                option_text = names.format_option("--where", f"{name}={text}")
                message += f". If it tells sites apart, select this one, as with {option_text}"
            message += f". If the column is of no use, pass {option}"
        if is_missing(text) and self._get_site(cells) != "":
            raise _MissingValueError(message, self._get_site(cells))
        raise ValueError(message)

    def _get_site(self, cells: Sequence[str]) -> str | None:
        return None if self._site_index is None else cells[self._site_index].strip()


def find_counter_columns(rows: NDArray[np.float64]) -> NDArray[np.bool_]:
    """Mark the columns that count rows or time in the first `COUNTER_ROW_COUNT` rows of a site.

    Such a column always increases, and holds integers, has a constant step or is a Unix time.
    """
    rows = rows[:COUNTER_ROW_COUNT]
    if len(rows) < COUNTER_ROW_COUNT:
        return np.zeros(rows.shape[1], bool)
    steps = np.diff(rows, axis=0)
    is_regular = steps.max(axis=0) < 1.2 * steps.min(axis=0)
    is_exact = (rows % 1 == 0).all(axis=0) | (rows > 1e9).all(axis=0)
    is_counter = (steps > 0).all(axis=0) & (is_regular | is_exact)
    # Without another feature, the column is the signal itself.
    return np.asarray(is_counter & ~is_counter.all())
