"""The spellings of a date and a time of day that need no `--time-format`.

`datetime.fromisoformat` gets only normalized text. It reads `14.30` as 0.3 s after 14:00, and
`14-05` as 14:00 with an offset.
"""

import re
from datetime import date, datetime, tzinfo

from protoblend.csv_input.cells import AmbiguousInputError

_PLAIN_TIME = re.compile(r"\d{4}-\d\d-\d\d[T ]\d\d:\d\d:\d\d(\.\d{1,6})?(Z|[-+]\d\d:\d\d)?")
_DATE_PATTERNS = [
    re.compile(pattern + r"(?!\d)")
    for pattern in (
        r"(?P<year>\d{4})[-/._](?P<month>\d\d?)[-/._](?P<day>\d\d?)",
        r"(?P<year>\d{4})(?P<month>\d\d)(?P<day>\d\d)",
        # With dots, the day comes first in every locale.
        r"(?P<day>\d\d?)\.(?P<month>\d\d?)\.(?P<year>\d{4})",
        r"(?P<day>\d\d?)(?P<unordered>[-/])(?P<month>\d\d?)[-/](?P<year>\d{4})",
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
_DATE_ORDERS = ("%d", "%m", "%Y"), ("%m", "%d", "%Y")


def is_clock(text: str) -> bool:
    return _CLOCK.fullmatch(f" {text}") is not None


def parse_datetime(text: str, time_zone: tzinfo | None) -> datetime | date:
    """Return a `date` if `text` has no time of day. Raises `ValueError`.

    `time_zone` only tells an offset from the end of a range, as in `09:00-10:00`.
    """
    if _PLAIN_TIME.fullmatch(text):
        return datetime.fromisoformat(text)
    day, rest = _split_date(text)
    if not rest:
        return day
    if not (clock := _CLOCK.fullmatch(rest)):
        raise ValueError(f"{rest!r} is no time of day")
    if clock["separator"] == "-" and not clock["second"] and clock["prefix"] not in "_-":
        raise ValueError(f"{rest!r} may be a range of hours")
    fields = clock.groupdict("00")
    hour, half_day = int(fields["hour"]), fields["half_day"].upper()
    if half_day == "PM" or (half_day == "AM" and hour == 12):
        hour = hour % 12 + 12 * (half_day == "PM")
    offset = clock["offset"] or ("Z" if clock["utc"] else "")
    time = datetime.fromisoformat(
        f"{day}T{hour:02}:{fields['minute']}:{fields['second']}.{fields['fraction']}{offset}"
    )
    if _may_be_range(clock) and not (time_zone and time.astimezone(time_zone).hour == time.hour):
        raise AmbiguousInputError(
            "may be a range or have an offset. Give a range the columns `start` and `end`; for an "
            "offset, pass its zone as --time-zone"
        )
    return time


def _split_date(text: str) -> tuple[date, str]:
    match = next(filter(None, (pattern.match(text) for pattern in _DATE_PATTERNS)), None)
    if not match:
        raise ValueError(f"{text!r} starts with no date")
    rest = text[match.end() :]
    if not match.groups():
        return date.fromisoformat(match[0]), rest
    day, name = int(match["day"]), match["month"]
    month = int(name) if name.isdecimal() else datetime.strptime(name, "%b").month
    if (separator := match.groupdict().get("unordered")) and day != month:
        if max(day, month) <= 12:
            if (clock_format := _describe_clock(rest)) is None:
                raise AmbiguousInputError(
                    "may have its day or its month first; write it like 2027-01-08 21:00+01:00"
                )
            formats = (separator.join(order) + clock_format for order in _DATE_ORDERS)
            raise AmbiguousInputError(
                "may have its day or its month first; pass "
                + " or ".join(f"--time-format {text!r}" for text in formats)
            )
        day, month = max(day, month), min(day, month)
    return date(int(match["year"]), month, day), rest


def _describe_clock(text: str) -> str | None:
    """Return the format of `strptime` for the time of day `text`, if one reads all of it."""
    if text and (not (clock := _CLOCK.fullmatch(text)) or _may_be_range(clock)):
        return None
    hour = "%I" if re.search("[AaPp][Mm]", text) else "%H"
    for pattern, field in [
        (r"\d+:\d+", f"{hour}:%M"),
        (r"(?<=%M:)\d+", "%S"),
        (r"(?<=%S[.,])\d+", "%f"),
        (r"[AaPp][Mm]", "%p"),
        (r"[-+]\d\d:?\d\d", "%z"),
    ]:
        text = re.sub(pattern, field, text, count=1)
    return None if re.search(r"\d", text) else re.sub(r"\s+", " ", text)[:40]


def _may_be_range(clock: re.Match[str]) -> bool:
    return (clock["offset"] or "").startswith("-") and not (clock["second"] or clock["utc"])
