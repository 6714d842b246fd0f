"""Converts the text of a time column to Unix seconds, and finds times that cannot be right."""

import contextlib
import re
from datetime import UTC, datetime, timedelta, tzinfo

import numpy as np
from numpy.typing import NDArray

from protoblend.site.agent.columns import split_name

_UNITS_PER_SECOND = {"ms": 1e3, "millis": 1e3, "us": 1e6, "micros": 1e6, "ns": 1e9, "nanos": 1e9}
_SECOND_UNITS = {"s", "sec", "secs", "seconds"}
# The year 5138. A larger value has a smaller unit.
_MAX_UNIX_SECONDS = 1e11
_SPREADSHEET_EPOCH = datetime(1899, 12, 30)
# The years 2020 to 2049.
_SPREADSHEET_DAYS = 43831, 54789
# A smaller step is over 100 rows a second, or under 15 minutes in day numbers.
_MIN_UPTIME_STEP = 0.01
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
# An outlier is this far from the other times, and at most this share of them are outliers.
_OUTLIER_GAP_SECONDS = 6 * 3600
_MAX_OUTLIER_SHARE = 0.01
# With fewer times, none stands out.
_MIN_ORDERED_COUNT, _MIN_ISOLATED_COUNT = 10, 20


class AmbiguousTimeError(ValueError):
    """The unit of a whole column is unknown, so skipping one row does not help."""


class TimeParser:
    """Parses the values of the column `name`, in `time_format` (of `strptime`) if it is given.

    The format "excel" means a spreadsheet's day numbers. A time without an offset is in
    `time_zone`. A number is in seconds with the format "seconds", in the unit that `name` ends
    with, or else in the largest of seconds, milliseconds, microseconds and nanoseconds that gives a
    year before 5138.

    A column that starts with a possible day number is ambiguous if `is_file`. Otherwise it is a
    sensor's uptime, unless its first step is too small for that.
    """

    def __init__(
        self,
        name: str,
        time_format: str | None = None,
        time_zone: tzinfo = UTC,
        *,
        is_file: bool = False,
    ) -> None:
        # Whether a time without an offset has been parsed.
        self.has_used_time_zone = False
        # Whether a time with another offset than that of UTC has been parsed.
        self.has_local_time = False
        self._time_zone = time_zone
        self._name = name
        self._is_file = is_file
        self._time_format = None if time_format == "seconds" else time_format
        unit = "".join(split_name(name)[-1:])
        self._units_per_second = 1.0 if time_format == "seconds" else _UNITS_PER_SECOND.get(unit)
        self._may_be_days = not self._units_per_second and unit not in _SECOND_UNITS
        self._has_compact_time = False
        self._last_number: float | None = None

    def parse_time(self, text: str) -> float:
        """Raises `ValueError` if `text` is no time, or an ambiguous one such as 01/02/2027."""
        previous_number = self._last_number
        seconds = self._parse_text(text)
        if self._may_be_days and self._last_number != previous_number:
            self._may_be_days = _SPREADSHEET_DAYS[0] <= seconds < _SPREADSHEET_DAYS[1] and (
                previous_number is None or abs(seconds - previous_number) < _MIN_UPTIME_STEP
            )
            if self._may_be_days and (self._is_file or previous_number is not None):
                raise AmbiguousTimeError(
                    f"{self._name[:40]} is {text[:40]!r}, which may be a spreadsheet's day number "
                    "or seconds; pass --time-format excel or --time-format seconds"
                )
        return seconds

    def _parse_text(self, text: str) -> float:
        try:
            if self._time_format == "excel":
                days = float(text.replace(",", "."))
                return float(round(self._convert_time(_SPREADSHEET_EPOCH + timedelta(days))))
            if self._time_format:
                return self._convert_time(datetime.strptime(text, self._time_format))
            with contextlib.suppress(ValueError):
                return self._parse_number(text.replace(",", "."))
            if text.isdecimal():
                raise ValueError
            return self._convert_time(datetime.fromisoformat(_convert_to_iso(text)))
        except (ValueError, OverflowError):
            expected = (
                f"the format {self._time_format!r}"
                if self._time_format
                else "Unix time or a date that starts with the year, or pass --time-format"
            )
            raise ValueError(f"{self._name[:40]} is {text[:40]!r}; expected {expected}") from None

    def _parse_number(self, text: str) -> float:
        value = float(text)
        # An uptime must not turn into a date as it grows.
        is_continued = value / 2 < (self._last_number or 0) < 2 * value
        match = None if self._units_per_second or is_continued else _COMPACT_TIME.fullmatch(text)
        if match:
            self._has_compact_time = True
            year, month, day, hour, minute, second = match.groups("00")
            iso_text = f"{year}-{month}-{day}T{hour}:{minute}:{second}"
            return self._convert_time(datetime.fromisoformat(iso_text))
        for divisor in [self._units_per_second] if self._units_per_second else [1, 1e3, 1e6, 1e9]:
            if abs(value / divisor) <= _MAX_UNIX_SECONDS and not self._has_compact_time:
                self._last_number = value
                return value / divisor
        raise ValueError

    def _convert_time(self, time: datetime) -> float:
        self.has_used_time_zone |= time.tzinfo is None
        time = time.replace(tzinfo=time.tzinfo or self._time_zone)
        self.has_local_time |= bool(time.utcoffset())
        return time.timestamp()


def convert_to_wall_clock(seconds: float, time_zone: tzinfo) -> float:
    """Return what a clock in `time_zone` shows at Unix time `seconds`, read as UTC."""
    return datetime.fromtimestamp(seconds, time_zone).replace(tzinfo=UTC).timestamp()


def format_time(seconds: float) -> str:
    return f"{np.datetime64(round(seconds), 's')} UTC"


def find_misplaced_times(times: NDArray[np.float64]) -> NDArray[np.bool_]:
    """Mark the times that are hours from their position in otherwise sorted `times`."""
    is_misplaced = np.zeros(len(times), bool)
    if len(times) < _MIN_ORDERED_COUNT:
        return is_misplaced
    times = times if np.sign(np.diff(times)).sum() >= 0 else -times
    previous, current, following = times[:-2], times[1:-1], times[2:]
    distances = np.maximum(previous - current, current - following)
    is_misplaced[1:-1] = (previous <= following) & (distances > _OUTLIER_GAP_SECONDS)
    # A misplaced time is far from both of its neighbours, unlike the end of a run.
    is_misplaced[1:-1] &= following - previous < _OUTLIER_GAP_SECONDS
    return is_misplaced & _is_rare(np.diff(times) < 0)


def find_isolated_times(times: NDArray[np.float64]) -> NDArray[np.bool_]:
    """Mark the few times that are hours from all but a few others, in any order."""
    order = np.argsort(times)
    groups = np.empty(len(times), np.int64)
    groups[order] = np.cumsum(np.diff(times[order], prepend=-np.inf) > _OUTLIER_GAP_SECONDS)
    is_isolated = np.bincount(groups)[groups] <= 2
    return np.asarray(is_isolated & (_is_rare(is_isolated) and len(times) >= _MIN_ISOLATED_COUNT))


def _is_rare(flags: NDArray[np.bool_]) -> bool:
    return bool(flags.sum() <= max(1, _MAX_OUTLIER_SHARE * len(flags)))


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
