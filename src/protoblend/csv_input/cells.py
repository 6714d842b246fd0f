"""Reads a number, a count or text from one cell."""

import math
import re
import unicodedata

from protoblend.protocol.limits import CLASS_COUNT
from protoblend.runtime.text import escape_text

ENCODING_ADVICE = "save the file as CSV UTF-8"
# How R, pandas, spreadsheets and databases write an absent value.
_MISSING_VALUES = frozenset(
    ["", "na", "n/a", "<na>", "#n/a", "#div/0!", "nan", "-nan", "null", "none", "-"]
)
_LABELS = {str(count): count for count in range(CLASS_COUNT)}
# Its separator is a decimal one in some locales, and groups thousands in others.
_GROUPED_NUMBER = re.compile(r"\s*[-+]?[1-9]\d{0,2}[.,]\d{3}\s*")


class AmbiguousInputError(ValueError):
    """Only an option or another input settles the cause, so skipping the line does not help."""


def is_missing(text: str) -> bool:
    return text.strip().casefold() in _MISSING_VALUES


def may_group_thousands(text: str) -> bool:
    return _GROUPED_NUMBER.fullmatch(text) is not None


def parse_number(text: str, has_decimal_comma: bool = False) -> float:
    """Return NaN if `text` is no number, or one such as `1,234` without `has_decimal_comma`."""
    if "_" in text or ("," in text and not has_decimal_comma and may_group_thousands(text)):
        return math.nan
    try:
        return float(text.replace("\N{MINUS SIGN}", "-").replace(",", "."))
    except ValueError:
        return math.nan


def parse_label(name: str, text: str, has_decimal_comma: bool) -> int | None:
    """Return None for an absent label. Raises `ValueError` for an invalid one."""
    if (label := _LABELS.get(text)) is not None or is_missing(text):
        return label
    if (value := parse_number(text, has_decimal_comma)) not in range(CLASS_COUNT):
        raise ValueError(f"{format_cell(name, text)}; expected 0 to {CLASS_COUNT - 1}, or nothing")
    return int(value)


def normalize_text(text: str) -> str:
    """Return one spelling for all Unicode forms, and for all kinds of space and line break."""
    return unicodedata.normalize("NFC", " ".join(text.split()))


def parse_text(name: str, text: str) -> str:
    if "\N{REPLACEMENT CHARACTER}" in text:
        raise ValueError(f"{name} {text[:40]!r} is not UTF-8; {ENCODING_ADVICE}")
    return normalize_text(text)


def format_cell(name: str, text: str) -> str:
    """Return the start of a message about the cell `text` of the column `name`."""
    return f"{escape_text(name[:40])} is {text.strip()[:40]!r}"
