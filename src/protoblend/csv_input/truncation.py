"""Tells a last line that was cut short from one that only lacks its line end, as in many files."""

import re

from protoblend.csv_input.records import MAX_RECORD_LENGTH, Record

# With fewer rows in a file, a short cell does not stand out.
_MIN_ROW_COUNT = 8
# A number that only lost decimals, or a time that only lost seconds, is still near its value.
_USABLE_CELL = re.compile(r'[-+]?\d*[.,]\d+|.*:\d\d|.*"|')


class TruncationDetector:
    """Compares the last cell of an unterminated line with that of the earlier rows.

    A pipe that ends within a line has probably lost its writer, so less evidence is enough there.
    """

    def __init__(self, *, is_file: bool) -> None:
        self._is_file = is_file
        self._row_count, self._min_length, self._max_length = 0, MAX_RECORD_LENGTH, 0
        self._last_cell = ""

    def check_record(self, record: Record, delimiter: str) -> None:
        """Call this for each valid row. Raises `ValueError` if `record` seems incomplete."""
        cell = record.text.rpartition(delimiter)[2].strip()
        if not record.has_line_end and self._is_truncated(cell):
            raise ValueError(
                f"the input ends within this line, so {cell[:40]!r} may be incomplete; if it is "
                "complete, add a line end"
            )
        self._row_count, self._last_cell = self._row_count + 1, cell
        if not self._min_length <= len(cell) <= self._max_length:
            self._min_length = min(self._min_length, len(cell))
            self._max_length = max(self._max_length, len(cell))

    def _is_truncated(self, cell: str) -> bool:
        if _USABLE_CELL.fullmatch(cell) and "e" not in self._last_cell.lower():
            return False
        if self._is_file:
            return self._row_count >= _MIN_ROW_COUNT and len(cell) < self._min_length
        return len(cell) < self._max_length
