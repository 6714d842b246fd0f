"""Parses the spellings of a date and a time of day that have only one meaning.

`datetime.fromisoformat` gets only normalized text. It reads `14.30` as 0.3 s after 14:00, and
`14-05` as 14:00 with an offset.
"""

import math
import re
from datetime import date, datetime, timedelta, tzinfo

_DATE_PATTERNS = [
    re.compile(pattern + r"(?!\d)")
    for pattern in (
        r"(?P<year>\d{4})[-/._](?P<month>\d\d?)[-/._](?P<day>\d\d?)",
        r"(?P<year>\d{4})(?P<month>\d\d)(?P<day>\d\d)",
        # With dots, the day comes first in every locale.
        r"(?P<day>\d\d?)\.(?P<month>\d\d?)\.(?P<year>\d{4})",
        r"(?P<day>\d\d?)[- ](?P<month>[A-Za-z]{3})[a-z]*[- ](?P<year>\d{4})",
        r"(?P<month>[A-Za-z]{3})[a-z]* (?P<day>\d\d?),? (?P<year>\d{4})",
        r"\d{4}-?W\d\d-?\d",
    )
]
_CLOCK = re.compile(
    r"""(?P<prefix>[T\s,@]+|[-_/:.|]) (?P<hour>\d\d|\d(?!\d))
    (?: (?P<separator>[-:._h]?) (?P<minute>\d\d)
        (?: (?P=separator) (?P<second>\d\d) (?:[.,:_](?P<fraction>\d+))? )? )?
    \s? (?P<half_day>[AP]M)? \s? (?P<utc>UTC|GMT|Z)?
    (?P<offset>\+\d\d:\d\d:00|[-+]\d\d(?::?\d\d)?)?""",
    re.IGNORECASE | re.VERBOSE,
)
_MIN_OFFSET, _MAX_RANGE = timedelta(hours=-12), timedelta(hours=16)
_MAX_OVERNIGHT_RANGE = timedelta(hours=3)
ZONE_STEP_SECONDS = 900
_MIN_DAY_SECONDS = 23 * 3600


def starts_with_date(text: str) -> bool:
    return any(pattern.match(text) for pattern in _DATE_PATTERNS)


def parse_datetime(text: str) -> datetime:
    """Raises `ValueError` unless all of `text` is a date, optionally with a clock and an offset."""
    day, rest = _split_date(text)
    if not (clock := _CLOCK.fullmatch(rest or "T00")):
        raise ValueError(f"{rest!r} is no time of day")
    if clock["separator"] == "-" and not clock["second"] and clock["prefix"] not in "_-":
        raise ValueError(f"{rest!r} may be a range of hours")
    fields = clock.groupdict("00")
    hour, half_day = int(fields["hour"]), fields["half_day"].upper()
    if half_day == "PM" or (half_day == "AM" and hour == 12):
        hour = hour % 12 + 12 * (half_day == "PM")
    offset = clock["offset"] or ("Z" if clock["utc"] else "")
    return datetime.fromisoformat(
        f"{day}T{hour:02}:{fields['minute']}:{fields['second']}.{fields['fraction']}{offset}"
    )


class RangeDetector:
    """Tells a negative offset from the end of a range, as in `2027-01-08 09:00-10:00`.

    An offset is confirmed if it is that of `time_zone` or of the device, if a time with it cannot
    be a range, or if two times with it would be overlapping ranges.
    """

    def __init__(self, time_zone: tzinfo) -> None:
        self.confirmed_offsets: set[timedelta | None] = {None}
        self.last_offset: timedelta | None = None
        self._time_zone = time_zone
        self._last_time = datetime.min

    def add_time(self, text: str, time: datetime) -> bool:
        """Return whether `text`, which was parsed as `time`, is more likely a range so far."""
        offset, previous_offset, previous_time = time.utcoffset(), self.last_offset, self._last_time
        self.last_offset, self._last_time = offset, time
        if offset is None or offset in self.confirmed_offsets:
            return False
        if offset < _MIN_OFFSET:
            return True
        start = timedelta(hours=time.hour, minutes=time.minute)
        length, is_adjacent = (-offset - start) % timedelta(1), previous_offset == -start
        zone_offsets = (time.astimezone(zone).utcoffset() for zone in (self._time_zone, None))
        if (
            not (_has_range_syntax(text, is_adjacent) and timedelta() < length <= _MAX_RANGE)
            or (offset and offset in zone_offsets)
            or (offset == previous_offset and timedelta() < abs(time - previous_time) < length)
        ):
            self.confirmed_offsets.add(offset)
            return False
        # An evening with an American offset is more common than a range through the night.
        return start < -offset or is_adjacent or length <= _MAX_OVERNIGHT_RANGE


class MidnightDetector:
    """Finds a column whose Unix times may be dates, each as its midnight in another zone."""

    def __init__(self) -> None:
        self.may_be_midnights = True
        self._last_seconds = -math.inf
        self._first_other_seconds = math.nan

    def add_times(self, seconds: float, other_seconds: float) -> bool:
        """Return whether `seconds` has been one such midnight while `other_seconds` advanced."""
        if step_seconds := abs(seconds - self._last_seconds):
            self.may_be_midnights &= step_seconds >= _MIN_DAY_SECONDS
            self.may_be_midnights &= seconds % ZONE_STEP_SECONDS == 0
            self._last_seconds, self._first_other_seconds = seconds, other_seconds
        has_advanced = abs(other_seconds - self._first_other_seconds) > ZONE_STEP_SECONDS
        return self.may_be_midnights and has_advanced


def _has_range_syntax(text: str, is_adjacent: bool) -> bool:
    clock = _CLOCK.fullmatch(_split_date(text)[1])
    if not clock or clock["second"] or clock["utc"] or not (clock["offset"] or "").startswith("-"):
        return False
    # After `T`, it is ISO 8601 unless it starts where the previous range would end.
    is_iso = clock["prefix"].upper() == "T" and not is_adjacent
    return (":" in clock["offset"]) == bool(clock["separator"]) and not is_iso


def _split_date(text: str) -> tuple[date, str]:
    for pattern in _DATE_PATTERNS:
        if match := pattern.match(text):
            rest = text[match.end() :]
            if not match.groups():
                return date.fromisoformat(match[0]), rest
            name = match["month"]
            month = int(name) if name.isdecimal() else datetime.strptime(name, "%b").month
            return date(int(match["year"]), month, int(match["day"])), rest
    raise ValueError(f"{text!r} starts with no date")
