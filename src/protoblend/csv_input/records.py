"""Splits text into records and cells, one line at a time, so that it works on a pipe."""

import csv
import io
import select
from collections.abc import Callable, Iterator
from os import PathLike, fspath
from typing import Any, NamedTuple, TextIO

MAX_RECORD_LENGTH = 1 << 20
DELIMITERS = ",;\t|"
_MAX_RECORD_LINE_COUNT = 100


class Record(NamedTuple):
    # The number of its first line, from 1.
    line_number: int
    # Cut off at `MAX_RECORD_LENGTH` characters.
    text: str
    # False if the input ends within the line.
    has_line_end: bool = True


class BlockingFile(io.FileIO):
    """Waits for data despite `O_NONBLOCK`, a flag that other processes share and may rely on."""

    def readinto(self, buffer: Any, /) -> int:
        while (byte_count := super().readinto(buffer)) is None:
            select.select([self], [], [])
        return byte_count


def open_csv(source: str | PathLike[str] | int | BlockingFile) -> TextIO:
    """Bytes that are not UTF-8 matter only in a cell that is used."""
    if not isinstance(source, BlockingFile):
        source = BlockingFile(source if isinstance(source, int) else fspath(source))
    return io.TextIOWrapper(io.BufferedReader(source), "utf-8-sig", "replace")


def read_records(stream: TextIO, is_complete_row: Callable[[str], bool]) -> Iterator[Record]:
    """Yield each line, or several lines that a quoted cell spans.

    No cell spans a line that `is_complete_row`, so a stray quote costs only its own line.
    """
    open_lines: list[Record] = []
    for line in _read_lines(stream):
        if open_lines:
            text = "\n".join(record.text for record in (*open_lines, line))
            is_bounded = len(open_lines) < _MAX_RECORD_LINE_COUNT and len(text) < MAX_RECORD_LENGTH
            if is_bounded and not is_complete_row(line.text):
                if _ends_within_quotes(text):
                    open_lines.append(line)
                    continue
                if any(_has_valid_quotes(text, delimiter) for delimiter in DELIMITERS):
                    yield Record(open_lines[0].line_number, text, line.has_line_end)
                    open_lines = []
                    continue
            yield from open_lines
            open_lines = []
        if '"' in line.text and _ends_within_quotes(line.text):
            open_lines.append(line)
        else:
            yield line
    yield from open_lines


def split_cells(text: str, delimiter: str) -> list[str]:
    if '"' not in text:
        return text.split(delimiter)
    try:
        return next(csv.reader([text], delimiter=delimiter, skipinitialspace=True))
    except csv.Error:
        return [text]


def has_open_quote(text: str, delimiter: str) -> bool:
    reader = csv.reader([text, ""], delimiter=delimiter, skipinitialspace=True)
    try:
        next(reader)
    except csv.Error:
        return False
    return reader.line_num > 1


def _ends_within_quotes(text: str) -> bool:
    return text.count('"') % 2 == 1 and any(has_open_quote(text, item) for item in DELIMITERS)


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
