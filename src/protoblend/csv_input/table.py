"""Classifies each line as a header, a row, a comment or invalid, from that line alone."""

import abc
import collections
import fnmatch
import glob
import logging
import re
from collections.abc import Collection, Iterator, Sequence
from typing import Generic, NamedTuple, TextIO, TypeVar

from protoblend.csv_input.cells import ENCODING_ADVICE, AmbiguousInputError, normalize_text
from protoblend.csv_input.columns import ColumnOptions, ColumnPool
from protoblend.csv_input.headers import Header, match_header, may_be_header, parse_headers
from protoblend.csv_input.names import format_names, format_option
from protoblend.csv_input.records import (
    DELIMITERS,
    MAX_RECORD_LENGTH,
    Record,
    has_open_quote,
    read_records,
    split_cells,
)
from protoblend.runtime.text import normalize_name

# A sensor's boot log may precede its header, but few of its rows.
_MAX_LINES_BEFORE_HEADER, _MAX_ROWS_BEFORE_HEADER = 1000, 20
_BLANK_CHARACTERS = DELIMITERS + ' "\r\n\0\x1a\N{NO-BREAK SPACE}'
_NUMERIC_LINE = re.compile(r'[-+\d.:/eETZ",;\t| ]+')
_TIME_CELL = re.compile(r"\d:\d\d|\d{9}")
# A spreadsheet's error value, or its `###` for a narrow column, as the first cell of a row.
_ERROR_CELL = re.compile(r"#(n/a|n/?[vd]|div/0!|[a-z]+[!?]|##+) *[,;\t|]", re.IGNORECASE)

# The header or a packet of an ESP32, whose other columns describe the radio and not the room.
_ESP32_LINE = re.compile(r"\blocal_timestamp\b.*\b(data|CSI_DATA)\b|\bCSI_DATA,[^\[]*\[")

_Row = TypeVar("_Row")

_logger = logging.getLogger("protoblend.site")


def format_raw_csi_message(format_name: str) -> str:
    return (
        f"the input is raw CSI in the format {format_name}, not rows of features. Pass `--csi "
        f"{format_name}` to `site run`. For `evaluate`, label it as docs/csi.md shows"
    )


class InvalidLine(NamedTuple):
    # Starts with the line's number.
    message: str
    error: ValueError


class WidthError(ValueError):
    """The cells of a line do not match the header's columns."""


class _FilteredLineError(ValueError):
    """The line has another value than `ColumnOptions.filters` selects."""

    def __init__(self, has_only_values: bool) -> None:
        # Whether it has no word in place of a number or a time, and so is no header.
        self.has_only_values = has_only_values


class Table(abc.ABC, Generic[_Row]):
    """Reads the header at once, and each row on demand. A subclass gives the columns their roles.

    The header is the first line with one of `key_names`. `missing_header_advice` ends the
    `ValueError` if there is none. `known_names` are other names that the header probably has.
    """

    # Whether a line that is a complete row may be part of a quoted cell.
    allows_rows_in_cells = True
    allows_repeated_names = False

    def __init__(
        self,
        stream: TextIO,
        options: ColumnOptions,
        key_names: Sequence[str],
        missing_header_advice: str,
        known_names: Collection[str] = (),
    ) -> None:
        self.options = options
        # The number of lines so far that are rows, valid or not.
        self.row_count = 0
        # The columns in which a row has a number or a time, and the others that it must have.
        self._value_indices: list[int] = []
        self._text_indices: list[int] = []
        self._filters: list[tuple[int, str]] = []
        self._min_delimiter_count = MAX_RECORD_LENGTH
        self._has_padded_rows = False
        self._records = read_records(stream, self._is_complete_row)
        if options.ignored_lines:
            pattern = re.compile("|".join(map(fnmatch.translate, options.ignored_lines)))
            self._records = (item for item in self._records if not pattern.match(item.text.strip()))
        self.header, self.header_line_number = self._find_header(
            [*map(normalize_name, key_names)], known_names, missing_header_advice
        )
        try:
            self._set_header(self.header, is_first=True)
        except ValueError as error:
            raise type(error)(f"line {self.header_line_number}: {error}") from None

    @property
    def has_decimal_comma(self) -> bool:
        return self.options.has_decimal_comma or self.header.delimiter == ";"

    def list_unused_names(self) -> list[str]:
        """Return the columns that are not read, although no option names them."""
        used_indices = {*self._value_indices, *self._text_indices}
        reserved_names = self.options.collect_reserved_names()
        return [
            name
            for index, name in enumerate(self.header.names)
            if index not in used_indices and name not in reserved_names
        ]

    def read_lines(self) -> Iterator[_Row | InvalidLine]:
        """Raises `AmbiguousInputError` at a line after which rows could be misread."""
        filtered_count = 0
        for record in self._records:
            if not record.text.strip(_BLANK_CHARACTERS):
                continue
            is_comment = record.text[0] == "#" and self._is_comment(record.text)
            try:
                if is_comment:
                    raise ValueError
                row = self._parse_row(record)
            except ValueError as error:
                is_other_row = isinstance(error, _FilteredLineError) and error.has_only_values
                if (not is_other_row and self._adopt_header(record)) or is_comment:
                    continue
                message = f"line {record.line_number}: {error}"
                if isinstance(error, AmbiguousInputError):
                    raise type(error)(message) from None
                self.row_count += 1
                if isinstance(error, _FilteredLineError):
                    filtered_count += 1
                else:
                    yield InvalidLine(message, error)
            else:
                self.row_count += 1
                yield row
        if filtered_count == self.row_count > 0:
            values = " and ".join(f"{name}={value}" for name, value in self.options.filters)
            raise AmbiguousInputError(f"no line has {values!r}; check --where")

    @abc.abstractmethod
    def _assign_roles(self, pool: ColumnPool) -> None:
        """Take the columns of `self.header`, and set `_value_indices` and `_text_indices`."""

    @abc.abstractmethod
    def _parse_row(self, record: Record) -> _Row:
        """Raises `ValueError` unless `record` is a valid row."""

    def _split_row(self, text: str) -> list[str]:
        """A header may end with empty cells. Once a row does too, a shorter one has lost a cell."""
        if len(text) >= MAX_RECORD_LENGTH:
            raise WidthError(f"more than {MAX_RECORD_LENGTH} characters")
        header = self.header
        cells, width = split_cells(text, header.delimiter), len(header.names)
        is_padded = self._has_padded_rows or len(cells) == header.padded_width
        if len(cells) != (header.padded_width if is_padded else width):
            raise WidthError(f"{len(cells)} columns; the header has {header.padded_width}")
        if "".join(cells[width:]).strip():
            raise WidthError(f"{len(cells)} columns; the header names {width}")
        if '"' in text and has_open_quote(text, header.delimiter):
            raise ValueError("a quoted cell has no closing quote")
        self._has_padded_rows = is_padded
        self._apply_filters(cells)
        return cells

    def _apply_filters(self, cells: list[str]) -> None:
        for index, value in self._filters:
            if normalize_text(cells[index]) != value:
                texts = (cells[index] for index in self._value_indices)
                raise _FilteredLineError(not any(text.strip()[:1].isalpha() for text in texts))

    def _is_complete_row(self, text: str) -> bool:
        if self.allows_rows_in_cells or text.count('"') % 2:
            return False
        return max(map(text.count, DELIMITERS)) >= self._min_delimiter_count

    def _is_comment(self, text: str) -> bool:
        """A line such as `#4 bus,...` is a row if the first column holds names."""
        cells, header = split_cells(text, self.header.delimiter), self.header
        is_row = len(cells) in (len(header.names), header.padded_width)
        if _ERROR_CELL.match(text):
            return not (is_row and any(cell.strip()[:1].isdecimal() for cell in cells))
        return not (is_row and self._may_start_with_marker(text))

    def _may_start_with_marker(self, text: str) -> bool:
        """Whether the first cell of the row `text` may start with `#`."""
        return 0 in self._text_indices or (0 not in self._value_indices and text[1:2] != " ")

    def _find_header(
        self, key_names: list[str], known_names: Collection[str], advice: str
    ) -> tuple[Header, int]:
        row_count, found, has_null = 0, "", False
        for line_count, (line_number, text, _) in enumerate(self._records, 1):
            has_null |= "\0" in text
            if not self.options.features and _ESP32_LINE.search(text[:1000]):
                raise ValueError(format_raw_csi_message("esp32"))
            for header in parse_headers(text, {*key_names, *known_names, "time", "timestamp"}):
                if {*key_names}.intersection(header.names) and self._is_first_header(header):
                    if text.strip("\0").count("\0") > len(text) / 3:
                        raise ValueError(f"the text is UTF-16; {ENCODING_ADVICE}")
                    return header, line_number
            has_cells = any(map(text.count, DELIMITERS)) and text.strip(_BLANK_CHARACTERS)
            if has_cells and _NUMERIC_LINE.fullmatch(text):
                if not row_count:
                    _logger.warning("skipping rows from line %d until a header", line_number)
                row_count += 1
            elif has_cells and not row_count and not _TIME_CELL.search(text):
                found = text.strip()[:80]
            if row_count == _MAX_ROWS_BEFORE_HEADER or line_count == _MAX_LINES_BEFORE_HEADER:
                break
            if line_count == _MAX_ROWS_BEFORE_HEADER:
                self._report_missing_header()
        if has_null:
            raise ValueError(f"the input is not UTF-8 text; {ENCODING_ADVICE}")
        found = f"; the last line of names was {found!r}" if found else ""
        raise ValueError(
            f"the input has no header that names the column {key_names[0]!r}, with "
            f"commas, semicolons, tabs or `|` between the names{found}. {advice}"
        )

    def _is_first_header(self, header: Header) -> bool:
        return len(header.names) > 1

    def _may_be_header(self, text: str) -> bool:
        return may_be_header(text, self.header, self._value_indices)

    def _report_missing_header(self) -> None:
        """Called once while the header is overdue."""

    def _set_header(self, header: Header, *, is_first: bool) -> None:
        counts = collections.Counter(header.names)
        repeated = [name for name, count in counts.items() if count > 1]
        if repeated and not self.allows_repeated_names:
            raise ValueError(f"the header repeats {format_names(repeated)}; name each column once")
        self.header, self._has_padded_rows, pool = header, False, ColumnPool(header)
        self._min_delimiter_count = max(len(header.names) - 1, 1)
        for item in self.options.ignored:
            for name in [item] if normalize_name(item) in counts else item.split(","):
                if is_first or normalize_name(name) in counts:
                    pool.take_column(name, "--ignore-column")
        self._filters = [
            (pool.take_column(name, "--where"), normalize_text(value))
            for name, value in self.options.filters
        ]
        self._assign_roles(pool)

    def _adopt_header(self, record: Record) -> bool:
        """Return whether `record`, which is no valid row, repeats the header."""
        text, current = record.text, self.header
        indices = *self._value_indices, *self._text_indices, *(item[0] for item in self._filters)
        if header := match_header(text, current, [current.names[index] for index in indices]):
            if header is not current:
                self._set_header(header, is_first=False)
            return True
        if self._value_indices and self._may_be_header(text):
            pattern = _create_line_pattern(text.strip(), current)
            raise AmbiguousInputError(
                f"line {record.line_number} may be a header with other columns than line "
                f"{self.header_line_number}. If it is, pass the input from this line on by "
                f"itself; otherwise pass {format_option('--ignore-line', pattern)}"
            )
        return False


def _create_line_pattern(text: str, header: Header) -> str:
    """Return a shell pattern for `text` with other numbers too, unless it could hide a header."""
    pattern = glob.escape(text[:80]) + "*" * (len(text) > 80)
    pattern = "".join(character if character.isprintable() else "?" for character in pattern)
    cells = text.replace('"', "").replace("#", "").split(header.delimiter)
    has_name = any(normalize_name(cell) in header.names for cell in cells)
    return pattern if has_name else re.sub(r"\d+([-:. T]\d+)*", "[0-9]*", pattern)
