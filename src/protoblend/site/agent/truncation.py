"""Tells a last line that was cut short from one that only lacks its line end, as in many files."""

import re
from typing import Literal

from protoblend.runtime.csv_records import MAX_RECORD_LENGTH, Record

# With fewer rows, a short cell does not stand out.
_MIN_ROW_COUNT = 8
_FRACTION = re.compile(r"[-+]?\d*[.,]\d+")
# A time with minutes, or with the digits of a Unix time in one of its units.
_WHOLE_TIME = re.compile(r":\d\d|^\d{10}(\d{3})*(?!\d)")
_UNPADDED_FIELD = re.compile(r"(?<![\d:])\d(?=\D)")


class TruncationDetector:
    """Compares the last cell of an unterminated line with that of the earlier rows.

    A pipe that ends within a line has probably lost its writer, so less evidence is enough there.
    """

    def __init__(
        self, delimiter: str, column: Literal["label", "time", "feature"], *, is_file: bool
    ) -> None:
        self._delimiter, self._is_label, self._is_file = delimiter, column == "label", is_file
        self._has_only_whole_times = column == "time"
        self._row_count, self._min_length, self._max_length = 0, MAX_RECORD_LENGTH, 0
        self._has_only_exponents = True
        # The first digits of the labels with two.
        self._label_prefixes: set[str] = set()

    def check_record(self, record: Record) -> None:
        """Call this for each valid row. Raises `ValueError` if `record` seems incomplete."""
        cell = record.text.rpartition(self._delimiter)[2].strip()
        if not record.has_line_end and self._is_truncated(cell):
            raise ValueError(
                f"the input ends within this line, so {cell[:40]!r} may be incomplete; if it is "
                "complete, add a line end"
            )
        self._row_count += 1
        self._min_length = min(self._min_length, _compute_length(cell))
        self._max_length = max(self._max_length, _compute_length(cell))
        self._has_only_exponents &= "e" in cell.lower()
        self._has_only_whole_times = self._has_only_whole_times and bool(_WHOLE_TIME.search(cell))
        if self._is_label and cell[1:2].isdecimal():
            self._label_prefixes.add(cell[0])

    def _is_truncated(self, cell: str) -> bool:
        if self._is_label:
            # Editors and spreadsheets save a complete file without a last line end.
            return not self._is_file and cell in self._label_prefixes
        # A number that only lost decimals is still close to its value.
        if cell.endswith('"') or (_FRACTION.fullmatch(cell) and not self._has_only_exponents):
            return False
        if self._is_file:
            is_partial_time = self._has_only_whole_times and not _WHOLE_TIME.search(cell)
            min_row_count = 1 if is_partial_time else _MIN_ROW_COUNT
            return self._row_count >= min_row_count and _compute_length(cell) < self._min_length
        return _compute_length(cell) < self._max_length


def _compute_length(cell: str) -> int:
    """Return the length as if every day, month and hour had two digits."""
    return len(cell) + (len(_UNPADDED_FIELD.findall(cell)) if ":" in cell else 0)
