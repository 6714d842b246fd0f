"""Tells a last line that was cut short from one that only lacks its line end, as in many files."""

import re

from protoblend.runtime.csv_records import MAX_RECORD_LENGTH, Record

# With fewer rows, a short cell does not stand out.
_MIN_ROW_COUNT = 8
_FRACTION = re.compile(r"[-+]?\d*[.,]\d+")
_UNPADDED_FIELD = re.compile(r"(?<![\d:])\d(?=\D)")


class TruncationDetector:
    """Compares the last cell of an unterminated line with that of the earlier rows.

    A pipe that ends within a line has probably lost its writer, so less evidence is enough there.
    """

    def __init__(self, delimiter: str, *, is_label: bool, is_file: bool) -> None:
        self._delimiter, self._is_label, self._is_file = delimiter, is_label, is_file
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
            return self._row_count >= _MIN_ROW_COUNT and _compute_length(cell) < self._min_length
        return _compute_length(cell) < self._max_length


def _compute_length(cell: str) -> int:
    """Return the length as if every day, month and hour had two digits."""
    return len(cell) + (len(_UNPADDED_FIELD.findall(cell)) if ":" in cell else 0)
