"""Converts the text of a time column to Unix seconds."""

import contextlib
import logging
import re
from datetime import UTC, datetime, timedelta

from protoblend.site.agent.columns import split_name

_UNITS_PER_SECOND = {"ms": 1e3, "millis": 1e3, "us": 1e6, "micros": 1e6, "ns": 1e9, "nanos": 1e9}
# The year 5138. A larger value has a smaller unit.
_MAX_UNIX_SECONDS = 1e11
_SPREADSHEET_EPOCH = datetime(1899, 12, 30)
# The years 2020 to 2049.
_SPREADSHEET_DAYS = 43831, 54789
# YYYYMMDD, YYYYMMDDhhmm or YYYYMMDDhhmmss.
_COMPACT_TIME = re.compile(r"(20\d\d)(0[1-9]|1[0-2])([0-3]\d)(?:(\d\d)(\d\d)(\d\d(?:\.\d+)?)?)?")
_YEAR_FIRST_DATE = re.compile(r"(?P<year>\d{4})[-/.](?P<month>\d\d?)[-/.](?P<day>\d\d?)")
# With dots, the day comes first in every locale.
_DOTTED_DATE = re.compile(r"(?P<day>\d\d?)\.(?P<month>\d\d?)\.(?P<year>\d{4})")
_MONTH_NAME_DATES = (
    re.compile(r"(?P<day>\d\d?)[- ](?P<month>[A-Za-z]{3})[a-z]*[- ](?P<year>\d{4})"),
    re.compile(r"(?P<month>[A-Za-z]{3})[a-z]* (?P<day>\d\d?),? (?P<year>\d{4})"),
)
_CLOCK = re.compile(r"[T ,]+(\d\d?)(:[\d:.,]+) ?([AP]M)? ?(?:UTC|GMT)?(Z|[-+][\d:]+)?", re.I)

_logger = logging.getLogger("protoblend.site")


class TimeParser:
    """Parses the values of the column `name`, in `time_format` (of `strptime`) if it is given.

    The format "excel" means a spreadsheet's day numbers. A time without an offset is UTC. A number
    is in the unit that `name` ends with, or else in the largest of seconds, milliseconds,
    microseconds and nanoseconds that gives a year before 5138.
    """

    def __init__(self, name: str, time_format: str | None = None) -> None:
        self._name = name
        self._time_format = time_format
        self._units_per_second = _UNITS_PER_SECOND.get("".join(split_name(name)[-1:]))
        # Decided by the first number, so that an uptime cannot turn into a date as it grows.
        self._is_compact: bool | None = False if self._units_per_second else None

    def parse_time(self, text: str) -> float:
        """Raises `ValueError` if `text` is no time, or an ambiguous one such as 01/02/2027."""
        try:
            if self._time_format == "excel":
                days = float(text.replace(",", "."))
                return float(round(_convert_time(_SPREADSHEET_EPOCH + timedelta(days))))
            if self._time_format:
                return _convert_time(datetime.strptime(text, self._time_format))
            with contextlib.suppress(ValueError):
                return self._parse_number(text.replace(",", "."))
            if text.isdecimal():
                raise ValueError
            return _convert_time(datetime.fromisoformat(_convert_to_iso(text)))
        except (ValueError, OverflowError):
            expected = (
                f"the format {self._time_format!r}"
                if self._time_format
                else "Unix time or a date that starts with the year, or pass --time-format"
            )
            raise ValueError(f"{self._name[:40]} is {text[:40]!r}; expected {expected}") from None

    def _parse_number(self, text: str) -> float:
        value = float(text)
        if self._is_compact is None and _SPREADSHEET_DAYS[0] <= value < _SPREADSHEET_DAYS[1]:
            _logger.warning(
                "reading %s %s as seconds; for spreadsheet days, pass --time-format excel",
                self._name[:40],
                text[:40],
            )
        if self._is_compact is not False:
            match = _COMPACT_TIME.fullmatch(text)
            self._is_compact = self._is_compact or match is not None
            if match:
                year, month, day, hour, minute, second = match.groups("00")
                iso_text = f"{year}-{month}-{day}T{hour}:{minute}:{second}"
                return _convert_time(datetime.fromisoformat(iso_text))
        for divisor in [self._units_per_second] if self._units_per_second else [1, 1e3, 1e6, 1e9]:
            if abs(value / divisor) <= _MAX_UNIX_SECONDS and not self._is_compact:
                return value / divisor
        raise ValueError


def _convert_time(time: datetime) -> float:
    return time.replace(tzinfo=time.tzinfo or UTC).timestamp()


def _convert_to_iso(text: str) -> str:
    """Return `text` in ISO 8601, or unchanged if its format is unknown."""
    for pattern in (_YEAR_FIRST_DATE, _DOTTED_DATE, *_MONTH_NAME_DATES):
        if date := pattern.match(text):
            break
    else:
        return text
    month = date["month"]
    month_number = int(month) if month.isdecimal() else datetime.strptime(month, "%b").month
    rest = text[date.end() :]
    if clock := _CLOCK.fullmatch(rest):
        hour_text, minutes, half_day, offset = clock.groups("")
        hour = int(hour_text) % 12 + 12 * (half_day.upper() == "PM") if half_day else int(hour_text)
        rest = f"T{hour:02}{minutes}{offset.upper()}"
    return f"{date['year']}-{month_number:02}-{int(date['day']):02}{rest}"
