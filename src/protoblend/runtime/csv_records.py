"""Splits CSV text into records and cells, for every reader of files that users save.

It reads one line at a time, so that it works on a pipe and an invalid line affects no other.
"""

import collections
import csv
import io
import itertools
import select
import unicodedata
from collections.abc import Iterable, Iterator, Sequence
from os import PathLike, fspath
from typing import Any, NamedTuple, Self, TextIO

from protoblend.runtime.text import normalize_name as normalize_name

MAX_RECORD_LENGTH = 1 << 20
DELIMITERS = ",;\t|"
ENCODING_ADVICE = "save the file as CSV UTF-8"
_BLANK_CHARACTERS = DELIMITERS + ' "\r\n\0\x1a\N{NO-BREAK SPACE}'
_MAX_RECORD_LINE_COUNT = 100
# Titles and notes may precede the header of a file.
_MAX_HEADER_RECORD = 50


class Record(NamedTuple):
    # The number of its first line, from 1.
    line_number: int
    # Cut off at `MAX_RECORD_LENGTH` characters.
    text: str
    # False if the input ends within the line.
    has_line_end: bool = True


class RecordReader:
    """Iterates over the records that are not blank. A quoted cell may span several lines.

    With `isolates_rows`, a quoted cell never extends over a line that is a complete row. A stray
    quote then costs only its own row, and does not delay the next one.
    """

    def __init__(self, stream: TextIO, *, isolates_rows: bool = False) -> None:
        self.delimiter = ","
        self._lines = _read_lines(stream)
        self._isolates_rows = isolates_rows
        self._unread_lines = collections.deque[Record]()
        self._unread_records = collections.deque[Record]()
        self._column_count = self._named_column_count = 0
        self._has_padded_rows = False
        self._has_null_characters = False

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Record:
        if self._unread_records:
            return self._unread_records.popleft()
        if record := self._read_record():
            return record
        raise StopIteration

    def peek_records(self) -> Iterator[Record]:
        """Yield the next records without consuming them."""
        for index in itertools.count():
            if index == len(self._unread_records):
                if not (record := self._read_record()):
                    return
                self._unread_records.append(record)
            yield self._unread_records[index]

    def unread_records(self, records: Sequence[Record]) -> None:
        self._unread_records.extendleft(reversed(records))

    def match_header(self, text: str, names: Iterable[str]) -> list[str] | None:
        """If a cell of `text` is one of the normalized `names`, set `delimiter` and return all."""
        self._has_null_characters |= "\0" in text
        for delimiter in sorted(DELIMITERS, key=text.count, reverse=True):
            cells = split_cells(text.replace("\0", ""), delimiter)
            if not set(map(normalize_name, cells)).isdisjoint(names):
                if text.strip("\0").count("\0") > len(text) / 3:
                    raise ValueError(f"the text is UTF-16; {ENCODING_ADVICE}")
                self.delimiter = delimiter
                return cells
        return None

    def find_header(self, names: Sequence[str], advice: str = "add a header row") -> list[str]:
        """Skip to the first record that has a column of `names`, and return its cells."""
        for _, record in zip(range(_MAX_HEADER_RECORD), self, strict=False):
            if cells := self.match_header(record.text, names):
                self.set_header(cells)
                return cells
        raise self.create_header_error(
            f"there is no {names[0]} column in the first {_MAX_HEADER_RECORD} rows; {advice}"
        )

    def create_header_error(self, message: str) -> ValueError:
        """Return the error for a missing header: `message`, unless the encoding is the cause."""
        return ValueError(
            f"the input is not UTF-8 text; {ENCODING_ADVICE}"
            if self._has_null_characters
            else message
        )

    def set_header(self, cells: Sequence[str]) -> None:
        self._column_count, self._has_padded_rows = len(cells), False
        named_indices = (index for index, cell in enumerate(cells) if normalize_name(cell))
        self._named_column_count = max(named_indices, default=-1) + 1

    def split_row(self, text: str) -> list[str]:
        """Return the cells of a row. Raises `ValueError` unless they match the header's columns.

        A spreadsheet may pad the header with unnamed columns. Once a row is padded too, a shorter
        one has lost a cell.
        """
        if len(text) >= MAX_RECORD_LENGTH:
            raise ValueError(f"more than {MAX_RECORD_LENGTH} characters")
        cells, named_count = split_cells(text, self.delimiter), self._named_column_count
        is_padded = self._has_padded_rows or len(cells) == self._column_count
        if len(cells) != (self._column_count if is_padded else named_count):
            raise ValueError(f"{len(cells)} columns; the header has {self._column_count}")
        if "".join(cells[named_count:]).strip():
            raise ValueError(f"{len(cells)} columns; the header names {named_count}")
        if '"' in text and _has_open_quote(text, self.delimiter):
            raise ValueError("a quoted cell has no closing quote")
        self._has_padded_rows = is_padded
        return cells

    def _read_record(self) -> Record | None:
        while line := self._read_line():
            record = self._join_lines(line) if '"' in line.text else line
            if record.text.strip(_BLANK_CHARACTERS):
                return record
        return None

    def _read_line(self) -> Record | None:
        return self._unread_lines.popleft() if self._unread_lines else next(self._lines, None)

    def _join_lines(self, first_line: Record) -> Record:
        """Return the record that starts with `first_line`, or only that line if none is valid."""
        text, lines = first_line.text, list[Record]()
        delimiter = self.delimiter if self._column_count else max(DELIMITERS, key=text.count)
        is_open = _has_open_quote(text, delimiter)
        while is_open and len(lines) < _MAX_RECORD_LINE_COUNT and len(text) < MAX_RECORD_LENGTH:
            if not (line := self._read_line()):
                break
            lines.append(line)
            text += "\n" + line.text
            if '"' in line.text:
                delimiter = delimiter if self._column_count else max(DELIMITERS, key=text.count)
                is_open = _has_open_quote(text, delimiter)
            elif self._isolates_rows and line.text.count(delimiter) >= max(
                self._named_column_count - 1, 1
            ):
                break
        if lines and not is_open and _has_valid_quotes(text, delimiter):
            return Record(first_line.line_number, text, lines[-1].has_line_end)
        self._unread_lines.extendleft(reversed(lines))
        return first_line


class _BlockingFile(io.FileIO):
    """Waits for data despite `O_NONBLOCK`, a flag that other processes share and may rely on."""

    def readinto(self, buffer: Any, /) -> int:
        while (byte_count := super().readinto(buffer)) is None:
            select.select([self], [], [])
        return byte_count


def open_csv(source: str | PathLike[str] | int) -> TextIO:
    """Bytes that are not UTF-8 matter only in a cell that is used: see `parse_text`."""
    file = _BlockingFile(source if isinstance(source, int) else fspath(source))
    return io.TextIOWrapper(io.BufferedReader(file), "utf-8-sig", "replace")


def parse_text(column_name: str, text: str) -> str:
    """Return one spelling for all Unicode forms, and for all kinds of space and line break."""
    if "\N{REPLACEMENT CHARACTER}" in text:
        raise ValueError(f"{column_name} {text[:40]!r} is not UTF-8; {ENCODING_ADVICE}")
    return unicodedata.normalize("NFC", " ".join(text.split()))


def split_cells(text: str, delimiter: str) -> list[str]:
    if '"' not in text:
        return text.split(delimiter)
    try:
        return next(csv.reader([text], delimiter=delimiter, skipinitialspace=True))
    except csv.Error:
        return [text]


def _has_open_quote(text: str, delimiter: str) -> bool:
    reader = csv.reader([text, ""], delimiter=delimiter, skipinitialspace=True)
    try:
        next(reader)
    except csv.Error:
        return False
    return reader.line_num > 1


def _has_valid_quotes(text: str, delimiter: str) -> bool:
    try:
        next(csv.reader([text], delimiter=delimiter, skipinitialspace=True, strict=True))
    except csv.Error:
        return False
    return True


def _read_lines(stream: TextIO) -> Iterator[Record]:
    """Memory is bounded by `MAX_RECORD_LENGTH`."""
    line_number = 0
    while text := stream.readline(MAX_RECORD_LENGTH):
        line_number += 1
        # Each of several concatenated files may start with a byte order mark.
        line = text.removeprefix("\ufeff") if len(text) < MAX_RECORD_LENGTH else text
        yield Record(line_number, line.rstrip("\r\n"), text.endswith(("\r", "\n")))
        while len(text) == MAX_RECORD_LENGTH and not text.endswith("\n"):
            text = stream.readline(MAX_RECORD_LENGTH)
