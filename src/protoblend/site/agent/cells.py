"""Reads a number or a label from one CSV cell."""

import math
import re

from protoblend.protocol.limits import CLASS_COUNT

# How R, pandas, spreadsheets and databases write an absent value.
_MISSING_VALUES = frozenset(
    ["", "na", "n/a", "<na>", "#n/a", "#div/0!", "nan", "-nan", "null", "none", "-"]
)
# A spreadsheet's error value, or its `###` for a narrow column, as the first cell of a row.
_ERROR_CELL = re.compile(
    r"#(n/a|n/?[vd]|div/0!|[a-z]+[!?]|##+) *(?=[,;\t|]).*[,;\t|][^\w,;\t|]*\d", re.IGNORECASE
)


def has_comment_marker(line: str) -> bool:
    return line.startswith("#") and not _ERROR_CELL.match(line)


def is_missing(text: str) -> bool:
    return text.strip().casefold() in _MISSING_VALUES


def is_number(text: str) -> bool:
    """Also true of a number that is ambiguous or not finite, which makes its row invalid."""
    try:
        float(text.replace(",", "").replace("\N{MINUS SIGN}", "-"))
    except ValueError:
        return False
    return True


def parse_number(text: str, delimiter: str) -> float:
    """Return NaN if `text` is not a number."""
    text = text.replace("\N{MINUS SIGN}", "-")
    try:
        # Spreadsheets that separate columns with semicolons write decimal commas.
        return float(text.replace(",", ".") if delimiter == ";" else text)
    except ValueError:
        return math.nan


def parse_label(text: str, delimiter: str) -> int | None:
    """Return None for an absent label. Raises `ValueError` for an invalid one."""
    if is_missing(text):
        return None
    value = parse_number(text, delimiter)
    if value not in range(CLASS_COUNT):
        raise ValueError(
            f"label is {text.strip()[:40]!r}; expected 0 to {CLASS_COUNT - 1}, or nothing"
        )
    return int(value)
