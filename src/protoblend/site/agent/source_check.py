"""Refuses a file with the rows of several sites before the agent has learned any of them."""

from typing import TextIO

from protoblend.csv_input.cells import AmbiguousInputError
from protoblend.csv_input.columns import ColumnOptions, SourceError
from protoblend.csv_input.records import Record
from protoblend.csv_input.rows import Row, RowReader


class _SourceReader(RowReader):
    """Parses a row only while its source cells may change the outcome."""

    _repeated_row: Row | None = None
    _last_cells: list[str] | None = None

    def _parse_row(self, record: Record) -> Row:
        cells = self._split_row(record.text)
        source_cells = [cells[index] for index, _ in self.source_columns]
        is_repeat = source_cells == self._last_cells
        # A header must still fail to parse, and has other source cells than a row.
        if is_repeat and self._repeated_row:
            return self._repeated_row
        row = super()._parse_row(record)
        self._last_cells, self._repeated_row = source_cells, row if is_repeat else None
        return row


def check_sources(stream: TextIO, options: ColumnOptions, saved_names: list[str]) -> None:
    """Raises `SourceError`, and otherwise rewinds `stream`. Other errors wait for their turn."""
    position = stream.tell()
    reader = _SourceReader(stream, options, saved_names=saved_names)
    try:
        for _ in reader.read_lines() if reader.source_columns else ():
            pass
    except AmbiguousInputError as error:
        if isinstance(error, SourceError):
            raise
    stream.seek(position)
