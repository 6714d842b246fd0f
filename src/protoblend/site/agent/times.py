"""Converts the text of a time column to Unix seconds, and finds times that cannot be right."""

import contextlib
import itertools
import math
import re
from collections.abc import Iterable, Sequence
from datetime import UTC, datetime, timedelta, tzinfo

import numpy as np
from numpy.typing import NDArray

from protoblend.site.agent.columns import split_name
from protoblend.site.agent.dates import (
    ZONE_STEP_SECONDS,
    MidnightDetector,
    RangeDetector,
    parse_datetime,
    starts_with_date,
)
from protoblend.site.agent.repeated_hours import compute_fold_seconds

RANGE_REASON = (
    "may be a range or have an offset; use the columns `start` and `end` for a range, or pass "
    "--time-format with %z"
)
_UNITS_PER_SECOND = {"ms": 1e3, "millis": 1e3, "us": 1e6, "micros": 1e6, "ns": 1e9, "nanos": 1e9}
_SECOND_UNITS = {"s", "sec", "secs", "seconds"}
# The year 5138. A larger value has a smaller unit.
_MAX_UNIX_SECONDS = 1e11
# The year 2001. A smaller value is no Unix time.
_MIN_UNIX_SECONDS = 1e9
# Spreadsheets round a Unix time to 10,000 s. A program's shortest notation is rarely that short.
_MAX_RESOLUTION_SECONDS = 900
_SPREADSHEET_EPOCH = datetime(1899, 12, 30)
# The years 2020 to 2049.
_SPREADSHEET_DAYS = 43831, 54789
# A smaller step is over 100 rows a second, or under 15 minutes in day numbers.
_MIN_UPTIME_STEP = 0.01
# Values are day numbers if an uptime would have their decimals with a lower probability.
_MIN_UPTIME_PROBABILITY = 1e-6
# YYYYMMDD, YYYYMMDDhhmm or YYYYMMDDhhmmss.
_COMPACT_TIME = re.compile(r"(20\d{6})(\d{4}|\d{6}(?:\.\d+)?)?")
_COMPACT_DATE_LENGTH = 8
# Unlike `float`, this excludes `20270108_1325`.
_NUMBER = re.compile(
    r"[-+]?(?=[.,]?\d)\d*(?:[.,](?P<decimals>\d*))?(?:[eE](?P<exponent>[-+]?\d+))?"
)
_UTC_SUFFIX = re.compile(r"(\dZ|UTC|GMT)\b")
_CLOCK_CELL = re.compile(r"\d\d?:\d\d(:\d\d([.,]\d+)?)?( ?[AP]M)?", re.IGNORECASE)
# This many rows of a file show whether its date column has other times than midnight.
_INSPECTED_ROW_COUNT = 100
# An outlier is this far from the other times, and at most this share of them are outliers.
_OUTLIER_GAP_SECONDS = 6 * 3600
_MAX_OUTLIER_SHARE = 0.01
# With fewer times, none stands out.
_MIN_ORDERED_COUNT, _MIN_ISOLATED_COUNT = 10, 20


class AmbiguousTimeError(ValueError):
    """The unit of a whole column is unknown, so skipping one row does not help."""


class IncompleteTimeError(ValueError):
    """A row has a date, whose midnight is `day_start`, but no known time of day."""

    def __init__(self, message: str, day_start: float) -> None:
        super().__init__(message)
        self.day_start = day_start


class _UnusableTimeError(Exception):
    """The text has a known format, but no single meaning. The argument says why."""


class TimeParser:
    """Parses the values of the column `name`, in `time_format` (of `strptime`) if it is given.

    The format "excel" means a spreadsheet's day numbers. A time without an offset is in
    `time_zone`, unless `name` or that of the date column, `date_name`, says UTC. A number is in
    seconds with the format "seconds", in the unit that `name` ends with, or else in the largest of
    seconds, milliseconds, microseconds and nanoseconds that gives a year before 5138.

    A column that starts with a possible day number is ambiguous if `is_file`. Otherwise it is a
    sensor's uptime, unless its first step is too small for that or its decimals are times of day.
    With `is_explicit`, the user named the column, so no date column changes a number in it.
    Otherwise a complete time in an earlier date column has priority, unless `name` is `time`,
    or the start or end of a period that `shares_date`.
    Without `refuses_ranges`, the caller checks `ranges` after the last value.
    """

    def __init__(
        self,
        name: str,
        time_format: str | None = None,
        time_zone: tzinfo = UTC,
        *,
        is_file: bool = False,
        is_explicit: bool = False,
        date_name: str = "",
        refuses_ranges: bool = True,
        shares_date: bool = False,
    ) -> None:
        # Whether a time without an offset has been parsed.
        self.has_used_time_zone = False
        # Whether a time with another offset than that of UTC has been parsed.
        self.has_local_time = False
        self.has_only_dates = True
        # Whether the last parsed time was only a date.
        self.is_date = False
        self.is_midnight = False
        # How much later the clock shows the last parsed time again, or 0.
        self.fold_seconds = 0.0
        self.ranges, self._refuses_ranges = RangeDetector(time_zone), refuses_ranges
        self._time_zone = time_zone
        self._has_seconds_format = time_format == "seconds"
        self._time_format = None if self._has_seconds_format else time_format
        self._column_names = name, date_name
        self._set_column(name, date_name)
        self._is_file, self._is_explicit = is_file, is_explicit
        words = split_name(name)
        unit = "".join(words[-1:])
        self._may_be_days = not self._units_per_second and unit not in _SECOND_UNITS
        # Beside a date, `1430` is a time of day in `time`, but may be an uptime in `timestamp`.
        self._may_be_clock = self._may_be_days and "time" in words
        self._uptime_probability = 1.0
        # Of the distinct numbers since the last compact time, and of the recent compact times.
        self._number_count = self._compact_time_count = 0
        self._last_number: float | None = None
        # Present if the date column may replace this one.
        self._date_parser: TimeParser | None = None
        if date_name not in ("", name) and name != "time" and not (is_explicit or shares_date):
            self._date_parser = TimeParser(date_name, time_format, time_zone, refuses_ranges=False)
        self._has_valid_dates = self._has_complete_dates = False
        self._midnights = MidnightDetector()

    def inspect_rows(self, rows: Iterable[Sequence[str]], indices: Sequence[int]) -> None:
        """Read ahead in a file, whose date column may have complete times from midnight on."""
        if self._date_parser:
            for cells in itertools.islice(rows, _INSPECTED_ROW_COUNT):
                if len(cells) > indices[0]:
                    self._has_complete_date(cells, indices)

    def parse_cells(self, cells: Sequence[str], indices: Sequence[int]) -> float:
        """Parse the time of a row. Two `indices` are those of a date and a time."""
        if self._has_complete_date(cells, indices):
            name, date_name = self._column_names
            self._set_column(date_name, date_name)
            try:
                seconds = self.parse_time(cells[indices[0]].strip())
            finally:
                self._set_column(name, date_name)
            self._validate_complete_date(seconds, cells[indices[-1]].strip())
            return seconds
        if self._date_parser and indices[0] > indices[-1] and not self._has_valid_dates:
            # A later date column in an unknown format does not invalidate a number.
            is_uptime = not self._may_be_clock and self._is_uptime(cells[indices[-1]].strip())
            indices = indices[-1:] if is_uptime else indices
        seconds = self.parse_time(*(cells[index].strip() for index in reversed(indices)))
        if self.has_only_dates and not self._is_explicit:
            for cell in filter(_CLOCK_CELL.fullmatch, map(str.strip, cells)):
                raise IncompleteTimeError(
                    f"{self._name[:40]} has no time of day, and another column has {cell!r}; "
                    "pass --time-column",
                    seconds,
                )
        return seconds

    def parse_time(self, text: str, date_text: str = "") -> float:
        """Raises `ValueError` if `text` is no time, or an ambiguous one such as 01/02/2027.

        `date_text` is the cell of a date column, which completes a `text` without a date.
        """
        previous_number, self.fold_seconds = self._last_number, 0.0
        self.is_date = False
        try:
            if self._time_format:
                seconds = self._parse_formatted(text, date_text, self._time_format)
            else:
                seconds = self._parse_text(self._join_texts(text, date_text))
        except IncompleteTimeError:
            raise
        except (ValueError, OverflowError, _UnusableTimeError) as error:
            reason = (
                "; expected Unix time or a date that starts with the year, or pass --time-format"
            )
            if isinstance(error, _UnusableTimeError):
                reason = f", which {error}"
            elif self._time_format:
                reason = f"; expected the format {self._time_format!r}"
            text = f"{date_text} {text}".strip()
            raise ValueError(f"{self._name[:40]} is {text[:40]!r}{reason}") from None
        is_new_number = self._last_number != previous_number
        if self._may_be_days and is_new_number and self._is_day_number(seconds, previous_number):
            raise AmbiguousTimeError(
                f"{self._name[:40]} is {text[:40]!r}, which may be a spreadsheet's day number "
                "or seconds; pass --time-format excel or --time-format seconds"
            )
        return seconds

    def _set_column(self, name: str, date_name: str) -> None:
        """Take the time zone and the unit from the names of the columns."""
        self._name, words = name, split_name(name)
        zone_words = words if "local" in words else words + split_name(date_name)
        self._is_utc = bool({"utc", "gmt"} & set(zone_words))
        self._is_utc &= not any(map(str.isdecimal, zone_words))
        unit = "".join(words[-1:])
        self._units_per_second = 1.0 if self._has_seconds_format else _UNITS_PER_SECOND.get(unit)

    def _has_complete_date(self, cells: Sequence[str], indices: Sequence[int]) -> bool:
        """Whether the date column has the row's time. Exports also write a date as its midnight."""
        if not (parser := self._date_parser):
            return False
        if indices[0] > indices[-1] and not self._is_uptime(cells[indices[-1]].strip()):
            return False
        try:
            seconds = parser.parse_time(cells[indices[0]].strip())
        except ValueError:
            return False
        self._has_valid_dates = True
        if seconds < _MIN_UNIX_SECONDS or parser.is_date:
            return False
        self._has_complete_dates |= not parser.is_midnight
        return self._has_complete_dates

    def _validate_complete_date(self, seconds: float, text: str) -> None:
        """Raise `IncompleteTimeError` if `seconds` may be only the date of the time `text`."""
        if not self._midnights.may_be_midnights:
            return
        name, date_name = self._column_names
        try:
            other_seconds = TimeParser(name, self._time_format).parse_time(text)
        except ValueError:
            return
        if other_seconds >= _MIN_UNIX_SECONDS and self._midnights.add_times(seconds, other_seconds):
            raise IncompleteTimeError(
                f"{date_name[:40]} stays at {format_time(seconds)} while {name[:40]} advances, so "
                "it may be only a date; pass --time-column",
                seconds,
            )

    def _is_uptime(self, text: str) -> bool:
        if self._time_format or not _NUMBER.fullmatch(text):
            return False
        return float(text.replace(",", ".")) / (self._units_per_second or 1) < _MIN_UNIX_SECONDS

    def _is_day_number(self, value: float, previous_value: float | None) -> bool:
        self._may_be_days = _SPREADSHEET_DAYS[0] <= value < _SPREADSHEET_DAYS[1]
        step = math.inf if previous_value is None else abs(value - previous_value)
        self._uptime_probability *= _compute_uptime_probability(value)
        return self._may_be_days and (
            self._is_file
            or (self._number_count == 2 and step < _MIN_UPTIME_STEP)
            or (self._number_count > 1 and self._uptime_probability < _MIN_UPTIME_PROBABILITY)
        )

    def _join_texts(self, text: str, date_text: str) -> str:
        """Return the one of the two cells that is a complete time, or else both together."""
        if not date_text:
            return text
        if number := _NUMBER.fullmatch(text):
            if self._is_explicit or not self._is_uptime(text):
                return text
        elif starts_with_date(text):
            return text
        is_clock = bool(text) and not number
        if _NUMBER.fullmatch(date_text) and len(date_text) > _COMPACT_DATE_LENGTH:
            return date_text
        day = parse_datetime(date_text)
        if _has_time_of_day(date_text, day) and not is_clock:
            return date_text
        if not text and (self._may_be_clock or not self.has_only_dates):
            raise _UnusableTimeError("has no time of day; check the row, or pass --time-column")
        if not text or (number and not self._may_be_clock):
            raise IncompleteTimeError(
                f"{self._name[:40]} is {f'{date_text} {text}'.strip()[:40]!r}, which has no time "
                "of day; check the row, or pass --time-column",
                day.replace(tzinfo=day.tzinfo or self._time_zone).timestamp(),
            )
        # Exports write a date as its midnight.
        time = parse_datetime(text := f"{day.date()} {text}")
        if time.tzinfo:
            return text
        time = time.replace(tzinfo=day.tzinfo)
        is_utc_time = day.utcoffset() == timedelta() and day.time() != datetime.min.time()
        if is_utc_time and not self._is_utc and _is_zone_offset((time - day).total_seconds()):
            raise _UnusableTimeError("are the times of two zones; pass the date as --time-column")
        return time.isoformat()

    def _parse_formatted(self, text: str, date_text: str, time_format: str) -> float:
        if time_format == "excel":
            if (days := float(text.replace(",", "."))) < 1 and date_text:
                days += int(date_text)
            time = _SPREADSHEET_EPOCH + timedelta(seconds=round(86400 * days))
            return self._convert_time(time, text)
        for candidate in f"{date_text} {text}".strip(), text, date_text:
            with contextlib.suppress(ValueError, re.error):
                time = datetime.strptime(candidate, time_format)
                # The default of `strptime`, for a format without a year.
                if time.year == 1900 and date_text:
                    time = datetime.combine(parse_datetime(date_text), time.timetz())
                if _UTC_SUFFIX.search(candidate):
                    time = time.replace(tzinfo=time.tzinfo or UTC)
                if candidate != date_text or _has_time_of_day(candidate, time):
                    return self._convert_time(time, candidate)
        raise ValueError

    def _parse_text(self, text: str) -> float:
        if number := _NUMBER.fullmatch(text.replace(",", ".")):
            if time := self._match_compact_time(number[0]):
                has_clock = len(text) > _COMPACT_DATE_LENGTH
                self._compact_time_count = min(self._compact_time_count + has_clock, 3)
                self._number_count = 0
                return self._convert_time(time, text)
            return self._parse_number(number)
        time = parse_datetime(text)
        if self.ranges.add_time(text, time) and self._refuses_ranges:
            raise _UnusableTimeError(RANGE_REASON)
        return self._convert_time(time, text)

    def _match_compact_time(self, text: str) -> datetime | None:
        if self._units_per_second or not (match := _COMPACT_TIME.fullmatch(text)):
            return None
        day, clock = match.groups()
        # An uptime must not turn into a date as it grows. One number may be a garbled time.
        is_continued = float(text) / 2 < (self._last_number or 0) < 2 * float(text)
        if is_continued and self._number_count > bool(clock):
            return None
        # Eight digits are also 5.6 hours in milliseconds. The device may not know the date.
        if not clock and int(day[:4]) > max(datetime.now(UTC).year, 2027) + 1:
            return None
        try:
            return parse_datetime(f"{day}T{clock}" if clock else day)
        except ValueError:
            return None

    def _parse_number(self, number: re.Match[str]) -> float:
        # Among compact times, a number is garbled. Several in a row are an uptime.
        self._compact_time_count = max(self._compact_time_count - 1, 0)
        value = float(number[0])
        divisors = [self._units_per_second] if self._units_per_second else [1, 1e3, 1e6, 1e9]
        divisor = next((n for n in divisors if abs(value / n) <= _MAX_UNIX_SECONDS), None)
        if divisor is None or self._compact_time_count:
            raise ValueError
        if number["exponent"] and value / divisor >= _MIN_UNIX_SECONDS:
            resolution = 10.0 ** (int(number["exponent"]) - len(number["decimals"] or ""))
            step = abs(value - (self._last_number or 0))
            if min(resolution, step) / divisor > _MAX_RESOLUTION_SECONDS:
                raise _UnusableTimeError("is rounded; export it with all of its digits")
        self._number_count += value != self._last_number
        self._last_number, self.has_only_dates = value, False
        self.is_midnight = value / divisor % 86400 == 0
        return value / divisor

    def _convert_time(self, time: datetime, text: str) -> float:
        self.is_date = not _has_time_of_day(text, time)
        self.is_midnight = time.time() == datetime.min.time()
        self.has_only_dates &= self.is_date
        if time.tzinfo is None:
            self.has_used_time_zone |= not self._is_utc
            time = time.replace(tzinfo=UTC if self._is_utc else self._time_zone)
            fold_seconds = compute_fold_seconds(time)
            # A period may end at the time from which the clock jumps.
            if fold_seconds < 0 and compute_fold_seconds(time - timedelta(seconds=1)) < 0:
                raise _UnusableTimeError(f"the clocks of {self._time_zone} skip; check --time-zone")
            self.fold_seconds = max(fold_seconds, 0)
        self.has_local_time |= bool(time.utcoffset())
        return time.timestamp()


def is_shifted_by_zone(seconds: float, name: str, text: str) -> bool | None:
    """Whether `text` differs from `seconds` by a zone's offset. None if it is no absolute time."""
    parser = TimeParser(name)
    try:
        difference = seconds - parser.parse_time(text.strip())
    except ValueError:
        return None
    if parser.has_used_time_zone or parser.has_only_dates:
        return None
    return _is_zone_offset(difference)


def parse_uptime(name: str, text: str) -> float:
    """Return seconds. `text` has the unit that `name` ends with, if any. Raises `ValueError`."""
    units_per_second = _UNITS_PER_SECOND.get("".join(split_name(name)[-1:]), 1)
    if not abs(seconds := float(text.replace(",", ".")) / units_per_second) <= _MAX_UNIX_SECONDS:
        raise ValueError(f"{name[:40]} is {text[:40]!r}; expected an uptime")
    return seconds


def find_clock_time(cells: Sequence[str], day_start: float) -> float | None:
    """Return the first time of day in `cells`, on the day that starts at `day_start`."""
    for cell in filter(_CLOCK_CELL.fullmatch, map(str.strip, cells)):
        with contextlib.suppress(ValueError):
            return day_start + parse_datetime(f"1970-01-01 {cell}Z").timestamp()
    return None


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


def find_partial_times(
    times: NDArray[np.float64], is_date: NDArray[np.bool_], min_gap_seconds: float
) -> NDArray[np.bool_]:
    """Mark the times without a date among dated ones, and those of `is_date` without a time of day.

    R writes midnight as a date, so one is valid if an adjacent time is no farther than usual.
    """
    is_dated, gaps = times >= _MIN_UNIX_SECONDS, np.abs(np.diff(times))
    usual_gaps = np.abs(np.diff(times[~is_date]))
    limit_seconds = max(min_gap_seconds, float(np.median(usual_gaps)) if len(usual_gaps) else 0)
    is_far = np.minimum(np.append(gaps, np.inf), np.append(np.inf, gaps)) > limit_seconds
    # An uptime may pass `_MIN_UNIX_SECONDS`.
    return np.asarray(is_date & is_far | (times < _MIN_UNIX_SECONDS / 10) & is_dated.any())


def find_isolated_times(times: NDArray[np.float64]) -> NDArray[np.bool_]:
    """Mark the few times that are hours from all but a few others, in any order."""
    order = np.argsort(times)
    groups = np.empty(len(times), np.int64)
    groups[order] = np.cumsum(np.diff(times[order], prepend=-np.inf) > _OUTLIER_GAP_SECONDS)
    is_isolated = np.bincount(groups)[groups] <= 2
    return np.asarray(is_isolated & (_is_rare(is_isolated) and len(times) >= _MIN_ISOLATED_COUNT))


def _is_zone_offset(seconds: float) -> bool:
    offset = round(seconds / ZONE_STEP_SECONDS) * ZONE_STEP_SECONDS
    return 0 < abs(offset) < 86400 and abs(seconds - offset) <= 60


def _is_rare(flags: NDArray[np.bool_]) -> bool:
    return bool(flags.sum() <= max(1, _MAX_OUTLIER_SHARE * len(flags)))


def _has_time_of_day(text: str, time: datetime) -> bool:
    return time.time() != datetime.min.time() or ":" in text or text.endswith(("00", "Z"))


def _compute_uptime_probability(value: float) -> float:
    """Return how often a number with the decimals of `value` is as round a time of day.

    That is a whole minute, second or hundredth. The result is infinite if `value` is none of them.
    """
    # Further decimals may be rounding errors, as in 46801.007000000005.
    value = round(value, 9)
    decimal_count = len(repr(value).partition(".")[2])
    resolution_days = 10.0**-decimal_count
    # Any three decimals are a whole minute. A binary clock, or float32, gives round times too.
    if decimal_count <= 3 or abs(math.remainder(value, 1 / 256)) <= resolution_days:
        return 1.0
    for unit_days in 60 / 86400, 1 / 86400, 0.01 / 86400:
        is_round = abs(math.remainder(value % 1, unit_days)) <= 0.6 * resolution_days
        if is_round and (probability := 1.2 * resolution_days / unit_days) < 1:
            return probability
    return math.inf
