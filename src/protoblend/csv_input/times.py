"""Converts a time cell, with or without a date cell, to seconds and says what they measure."""

import contextlib
import enum
import re
from datetime import UTC, date, datetime, timedelta, tzinfo
from typing import NamedTuple

import numpy as np

from protoblend.csv_input.cells import AmbiguousInputError, format_cell
from protoblend.csv_input.dates import is_clock, parse_datetime
from protoblend.csv_input.names import is_date_name, split_name

_UNITS_PER_SECOND = {"ms": 1e3, "millis": 1e3, "us": 1e6, "micros": 1e6, "ns": 1e9, "nanos": 1e9}
_UNITS_PER_SECOND |= dict.fromkeys(["s", "sec", "secs", "seconds"], 1.0)
# The years 2001 and 5138. A smaller value is no Unix time, and a larger one has a smaller unit.
_MIN_UNIX_SECONDS, _MAX_UNIX_SECONDS = 1e9, 1e11
# A clock that starts in the year 2000 jumps to after 2023 when it is set.
_YEAR_2000_SECONDS, _MIN_SET_CLOCK_SECONDS = (946_684_800, 978_307_200), 1.7e9
# Spreadsheets round a Unix time to 10,000 s. A program's shortest notation is rarely that short.
_MAX_RESOLUTION_SECONDS = 900
_SPREADSHEET_EPOCH = datetime(1899, 12, 30)
# The years 2020 to 2049.
_SPREADSHEET_DAYS = 43831, 54789
# YYYYMMDDhhmm or YYYYMMDDhhmmss.
_COMPACT_TIME = re.compile(r"(20\d{6})(\d{4}|\d{6}(?:\.\d+)?)")
# Unlike `float`, this excludes `20270108_1325`.
_NUMBER = re.compile(
    r"[-+]?(?=[.,]?\d)\d*(?:[.,](?P<decimals>\d*))?(?:[eE](?P<exponent>[-+]?\d+))?"
)
_UTC_SUFFIX = re.compile(r"(\dZ|UTC|GMT)\b(?!\s?[-+\u2212]0?[1-9])")
# An hour of the next day: in a time of day by itself, or as `24:00` after a date.
_LATE_HOUR = re.compile(r"^(2[4-9]|3\d|4[0-7])(?=:\d\d|$)|(?<=[ T])24(?=:00(:00)?(?![:.\d]))")


class TimeKind(enum.Enum):
    # Unix seconds.
    ABSOLUTE = enum.auto()
    # A date and a time of day in an unknown zone, read as UTC.
    NAIVE = enum.auto()
    # The start of a day, whose time of day is unknown.
    DATE = enum.auto()
    # Seconds since an unknown moment, such as an uptime.
    RELATIVE = enum.auto()


class Time(NamedTuple):
    seconds: float
    kind: TimeKind
    # How much later the zone's clock shows this time again as daylight saving time ends, or 0.
    fold_seconds: float = 0.0


class TimeParser:
    """Parses the column `name`, which the column `date_name` may complete.

    `time_format` is one of `strptime`, "excel" for a spreadsheet's day numbers, or "seconds". A
    time without an offset is in `time_zone`, unless a column's name says UTC. A number has the
    unit that `name` ends with, or else the largest of seconds to nanoseconds that gives a year
    before 5138. With `is_explicit`, the user chose the column, so a date replaces none of its
    values.
    """

    def __init__(
        self,
        name: str,
        time_format: str | None = None,
        time_zone: tzinfo | None = None,
        *,
        date_name: str = "",
        is_explicit: bool = False,
    ) -> None:
        self._name, self._is_explicit, self._is_date = name, is_explicit, is_date_name(name)
        words = split_name(name)
        zone_words = words if "local" in words else words + split_name(date_name)
        is_utc = {"utc", "gmt"} & set(zone_words) and not any(map(str.isdecimal, zone_words))
        self._time_zone = UTC if is_utc else time_zone
        unit = "seconds" if time_format == "seconds" else "".join(words[-1:])
        self._units_per_second = _UNITS_PER_SECOND.get(unit)
        self._time_format = None if time_format == "seconds" else time_format
        self._date_parser = TimeParser(date_name, time_format, time_zone) if date_name else None
        # An uptime passes through the range of day numbers, and then into that of Unix times.
        self._may_be_days, self._is_uptime, self._last_number = True, False, 0.0

    def parse_time(self, text: str, date_text: str = "") -> Time:
        """Raises `AmbiguousInputError` if two readings fit, and `ValueError` if none does."""
        text, date_text = text.strip(), date_text.strip()
        try:
            return self._parse_cells(text, date_text) if date_text else self._parse_cell(text)
        except AmbiguousInputError as error:
            cell = format_cell(self._name, f"{date_text} {text}")
            raise AmbiguousInputError(f"{cell}, which {error}") from None
        except (ValueError, OverflowError, re.error) as error:
            expected = "Unix time or a date that starts with the year, or pass --time-format"
            if text and not any(map(str.isdecimal, text + date_text)):
                expected = "a time. If the line is a total or a remark, pass --ignore-line"
            elif self._time_format:
                expected = f"the format {self._time_format!r}"
            elif is_clock(text) and ":" in text and not date_text:
                expected = "a date too; pass --date-column"
            reason = f", which {error}" if type(error) is _TimeError else f"; expected {expected}"
            raise ValueError(format_cell(self._name, f"{date_text} {text}") + reason) from None

    def _parse_cells(self, text: str, date_text: str) -> Time:
        assert self._date_parser
        clock, is_next_day = _remove_day(text)
        if time := self._join_cells(clock, date_text):
            return self._convert_time(time, is_next_day)
        day = None
        with contextlib.suppress(ValueError):
            day = self._date_parser._parse_date_cell(date_text)
        if day and not text:
            return day
        own_time = self._parse_cell(text)
        if self._is_explicit or not day:
            return own_time
        if own_time.kind is TimeKind.RELATIVE:
            return day
        if day.kind is not TimeKind.DATE and abs(day.seconds - own_time.seconds) >= 1:
            raise AmbiguousInputError("are two times; pass one column as --time-column")
        return own_time

    def _parse_date_cell(self, text: str) -> Time:
        """Exports write a date as its midnight."""
        time = self._parse_cell(text)
        is_midnight = time.seconds % 86400 == 0 or re.search(r"[ T]00:00(:00)?(?![:\d])", text)
        return Time(time.seconds, TimeKind.DATE) if is_midnight else time

    def _join_cells(self, clock: str, date_text: str) -> datetime | None:
        """Return None unless `clock` is only a time of day."""
        time_format, number = self._time_format, _NUMBER.fullmatch(clock)
        if time_format == "excel" and number and (days := _parse_float(clock)) <= 1:
            return _convert_days(int(date_text) + days)
        if time_format and time_format != "excel":
            with contextlib.suppress(ValueError):
                return _parse_formatted(f"{date_text} {clock}", time_format)
            with contextlib.suppress(ValueError):
                # The default year of `strptime`.
                if (time := _parse_formatted(clock, time_format)).year == 1900:
                    return datetime.combine(parse_datetime(date_text, None), time.timetz())
        if number or not is_clock(clock):
            return None
        day = self._parse_text(date_text)
        if isinstance(day, datetime) and day.time() != datetime.min.time():
            raise AmbiguousInputError("are two times; pass the complete one as --time-column")
        joined_time = parse_datetime(f"{day:%Y-%m-%d} {clock}", self._time_zone)
        assert isinstance(joined_time, datetime)
        return joined_time

    def _parse_cell(self, text: str) -> Time:
        if not self._time_format and (number := _NUMBER.fullmatch(text)):
            match = None if self._units_per_second else _COMPACT_TIME.fullmatch(text)
            if not (match or (self._is_date and len(text) == 8)):
                return self._parse_number(number)
            text = f"{match[1]}T{match[2]}" if match else text
        text, is_next_day = _remove_day(text) if "24:00" in text else (text, False)
        time = self._parse_text(text)
        if isinstance(time, datetime):
            return self._convert_time(time, is_next_day)
        midnight = datetime.combine(time, datetime.min.time(), self._time_zone or UTC)
        return Time(midnight.timestamp(), TimeKind.DATE)

    def _parse_text(self, text: str) -> datetime | date:
        if self._time_format == "excel":
            return _convert_days(_parse_float(text))
        if not self._time_format:
            return parse_datetime(text, self._time_zone)
        time = _parse_formatted(text, self._time_format)
        if time.year == 1900:
            raise _TimeError("has no date; pass --date-column")
        return time if re.search("%[HIXc]", self._time_format) else time.date()

    def _parse_number(self, number: re.Match[str]) -> Time:
        value, previous_value = _parse_float(number[0]), self._last_number
        divisor = self._units_per_second or 1.0
        while not self._units_per_second and divisor < 1e9 and value > divisor * _MAX_UNIX_SECONDS:
            divisor *= 1e3
        if not abs(seconds := value / divisor) <= _MAX_UNIX_SECONDS:
            raise ValueError
        self._may_be_days &= _SPREADSHEET_DAYS[0] <= value < _SPREADSHEET_DAYS[1]
        if self._may_be_days and not self._units_per_second:
            raise AmbiguousInputError(
                "may be a spreadsheet's day number or seconds; pass --time-format excel or "
                "--time-format seconds"
            )
        is_set = (
            _YEAR_2000_SECONDS[0] <= previous_value / divisor < _YEAR_2000_SECONDS[1]
            and seconds > _MIN_SET_CLOCK_SECONDS
        )
        is_continued = self._is_uptime and value < 2 * previous_value and not is_set
        self._last_number, self._is_uptime = value, seconds < _MIN_UNIX_SECONDS or is_continued
        if self._is_uptime:
            return Time(seconds, TimeKind.RELATIVE)
        if number["exponent"]:
            resolution = 10.0 ** (int(number["exponent"]) - len(number["decimals"] or ""))
            if min(resolution, abs(value - previous_value)) / divisor > _MAX_RESOLUTION_SECONDS:
                self._last_number = previous_value
                raise _TimeError("is rounded; export it with all of its digits")
        return Time(seconds, TimeKind.ABSOLUTE)

    def _convert_time(self, time: datetime, is_next_day: bool) -> Time:
        if not (is_next_day or time.tzinfo is None):
            return Time(time.timestamp(), TimeKind.ABSOLUTE)
        zone = time.tzinfo or self._time_zone
        kind, time = TimeKind.ABSOLUTE if zone else TimeKind.NAIVE, time.replace(tzinfo=zone or UTC)
        if is_next_day:
            # As GTFS defines it, which also holds in a night that changes the offset.
            noon = time.replace(hour=12)
            return Time(noon.timestamp() + (12 + time.hour) * 3600, kind)
        fold_seconds = compute_fold_seconds(time) if zone else 0
        # A period may end at the time from which the clock jumps.
        if fold_seconds < 0 and compute_fold_seconds(time - timedelta(seconds=1)) < 0:
            raise _TimeError(f"the clocks of {zone} skip; check --time-zone")
        return Time(time.timestamp(), kind, max(fold_seconds, 0))


class _TimeError(ValueError):
    """The text has a known format, but is unusable. The argument says why."""


def compute_fold_seconds(time: datetime) -> float:
    """Return the time between the two occurrences of `time`. It is negative if there is none."""
    return time.replace(fold=1).timestamp() - time.replace(fold=0).timestamp()


def format_time(seconds: float) -> str:
    return f"{np.datetime64(round(seconds), 's')} UTC"


def _remove_day(text: str) -> tuple[str, bool]:
    """Return `text` with an hour below 24, and whether that is on the next day."""
    text, count = _LATE_HOUR.subn(lambda match: f"{int(match[0]) - 24:02}", text, 1)
    return text, bool(count)


def _parse_float(text: str) -> float:
    return float(text.replace(",", "."))


def _parse_formatted(text: str, time_format: str) -> datetime:
    time = datetime.strptime(text, time_format)
    return time.replace(tzinfo=time.tzinfo or UTC) if _UTC_SUFFIX.search(text) else time


def _convert_days(days: float) -> datetime:
    return _SPREADSHEET_EPOCH + timedelta(seconds=round(86400 * days))
