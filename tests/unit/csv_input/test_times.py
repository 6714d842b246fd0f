"""A time says what it measures, and one that has two readings is refused."""

import io
import shlex
from datetime import UTC, datetime
from zoneinfo import ZoneInfo

import pytest

from protoblend.csv_input.cells import AmbiguousInputError
from protoblend.csv_input.columns import ColumnOptions
from protoblend.csv_input.rows import RowReader
from protoblend.csv_input.times import TimeKind, TimeParser
from tests.support.agent_rows import PipeInput

# 2027-01-08 13:25 UTC, and that day's start.
TIME, DAY = 1799414700, 1799366400
ABSOLUTE, NAIVE, DATE, RELATIVE = TimeKind


def read_times(names, *lines, stream_type=PipeInput, **options):
    text = f"{names},label,a\n" + "".join(f"{line},3,1\n" for line in lines)
    return [row.time[:2] for row in RowReader(stream_type(text), ColumnOptions(**options))]


@pytest.mark.parametrize(
    ("names", "cells", "expected"),
    [
        ("time", "1801011012", (1801011012, ABSOLUTE)),
        # ISO 8601 would read this as 1801-01-10T23:45.
        ("time", "1801011012345", (1801011012.345, ABSOLUTE)),
        ("time", "1801011012000000", (1801011012, ABSOLUTE)),
        ("time", "1801011012000000000", (1801011012, ABSOLUTE)),
        ("time", "202701081325", (TIME, NAIVE)),
        ("time", "20270108132500", (TIME, NAIVE)),
        ("time", "2027-1-8 1:25 PM", (TIME, NAIVE)),
        ("time", "08.01.2027 13:25", (TIME, NAIVE)),
        ("time", '"Jan 8, 2027 13:25"', (TIME, NAIVE)),
        ("time", "18/01/2027 13:25", (TIME + 864000, NAIVE)),
        ("time", "1/18/2027 13:25", (TIME + 864000, NAIVE)),
        ("time", "2027-01-07 24:00", (DAY, NAIVE)),
        ("time", "2027-01-08 13:24:00", (TIME - 60, NAIVE)),
        ("time", "2027-01-08 13:25:00 UTC", (TIME, ABSOLUTE)),
        ("time", "2027-01-08 14:25:00 +0100", (TIME, ABSOLUTE)),
        ("time", "2027-01-08 03:25:00-10:00", (TIME, ABSOLUTE)),
        ("Date,Time (UTC)", "2027-01-08,13:25", (TIME, ABSOLUTE)),
        ("service_date,time", "20270107,37:25:00", (TIME, NAIVE)),
        ("date,timestamp", f"2027-01-08 00:00:00,{TIME}", (TIME, ABSOLUTE)),
        ("date,millis", f"{TIME},1234", (TIME, ABSOLUTE)),
        ("time", "2027/01/08", (DAY, DATE)),
        ("date", "20270108", (DAY, DATE)),
        ("date,millis", "2027-01-08,1234", (DAY, DATE)),
        ("date,time", "2027-01-08,", (DAY, DATE)),
        ("time,build_date", "60,2026-12-01", (60, RELATIVE)),
        ("time", "60", (60, RELATIVE)),
        ("Time (ms)", "1500000000", (1500000, RELATIVE)),
        ("timestamp,date", "5,01/01/70", (5, RELATIVE)),
        pytest.param("timestamp", "20250108", (20250108, RELATIVE), id="uptime_read_as_date"),
    ],
)
def test_spellings_and_kinds(names, cells, expected):
    assert read_times(names, cells) == [expected]


@pytest.mark.parametrize("stream_type", [io.StringIO, PipeInput])
@pytest.mark.parametrize(
    ("names", "cells", "advice", "options"),
    [
        pytest.param(
            "time",
            "2027-01-08 07:10-06:15",
            "line 2: .* may be a range .* --time-zone",
            {"time_zone": datetime.strptime("-06:15", "%z").tzinfo},
            id="overnight_range_read_as_offset",
        ),
        pytest.param(
            "time",
            "46395.5590278",
            "line 2: .* --time-format excel",
            {"time_format": "excel"},
            id="piped_day_numbers_read_as_uptime",
        ),
        pytest.param(
            "date,timestamp",
            f"2027-01-07T23:00:00Z,{TIME}",
            "line 2: .* two times; .* --time-column",
            {"time": "timestamp"},
            id="local_midnight_date_replaces_time",
        ),
        ("date,time", "2027-01-08T13:25Z,14:25", "two times; .* --time-column", {"time": "date"}),
        (
            "local_timestamp,timestamp",
            f"1500000000,{TIME}",
            "line 1: each of 'local_timestamp', 'timestamp' may be the time; .* --time-column",
            {"time": "timestamp"},
        ),
        (
            "date,created_date,time",
            "2027-01-08,2027-01-09,13:25",
            "may be the date; pass one as --date-column",
            {"date": "date"},
        ),
    ],
)
def test_ambiguous_time_is_refused_and_the_advice_settles_it(
    stream_type, names, cells, advice, options
):
    with pytest.raises(AmbiguousInputError, match=advice):
        read_times(names, cells, stream_type=stream_type)
    assert read_times(names, cells, stream_type=stream_type, **options)[0][0] == TIME


@pytest.mark.parametrize(
    ("names", "cells"),
    [
        ("time", "08/01/2027 13:25"),
        ("time", "8-1-2027 13:25:00.000"),
        ("time", "08/01/2027 1:25:00 PM"),
        ("time", "08/01/2027 14:25:00+01:00"),
        ("date,time", "08/01/2027,13:25"),
        ("date,time", "07/01/2027,37:25:00"),
        ("time", "08/01/2027 1:25\u202fPM"),
    ],
)
def test_advised_format_gives_the_order_of_day_and_month(names, cells):
    with pytest.raises(AmbiguousInputError, match="day or its month first") as error:
        read_times(names, cells)
    day_first = shlex.split(str(error.value).partition("--time-format ")[2])[0]
    assert read_times(names, cells, time_format=day_first)[0][0] == TIME


def test_uptime_stays_one_through_day_numbers_and_unix_times():
    values = [43830, 43831.5, 20270108, 999_999_999, 1_000_000_001, 1_799_414_700]
    assert read_times("time", *values) == [(value, RELATIVE) for value in values]


@pytest.mark.parametrize(
    "clock", ["9:00:00 PM GMT+9", "9:00 p.m.", "21:00-21:10", "09h30", "9 PM", "9:00 EST"]
)
def test_no_format_is_advised_that_ignores_a_part_of_the_time(clock):
    with pytest.raises(AmbiguousInputError, match="month first; write it like"):
        read_times("time", f"08/01/2027 {clock}")


def test_an_offset_in_a_format_is_not_read_as_utc():
    times = read_times("time", "08/01/2027 13:25 GMT+9", time_format="%d/%m/%Y %H:%M GMT+9")
    assert times == [(TIME, NAIVE)]


@pytest.mark.parametrize("factor", [1, 1000])
def test_clock_that_starts_in_the_year_2000_gives_unix_times_once_it_is_set(factor):
    assert read_times("time", 946_684_805 * factor, TIME * factor)[1] == (TIME, ABSOLUTE)


def test_clock_that_is_set_after_boot_gives_unix_times():
    assert read_times("time", 5, 6, TIME) == [(5, RELATIVE), (6, RELATIVE), (TIME, ABSOLUTE)]


@pytest.mark.parametrize(("name", "time_format"), [("time", "seconds"), ("time_s", None)])
def test_format_or_name_makes_a_day_number_an_uptime(name, time_format):
    assert read_times(name, 46395.5, time_format=time_format) == [(46395.5, RELATIVE)]


def test_only_a_rounded_time_in_exponent_notation_is_invalid():
    assert read_times("time", "1.79999994e+09", "1.8e+09")[1] == (1_800_000_000, ABSOLUTE)
    parser = TimeParser("time")
    for _ in range(2):
        with pytest.raises(ValueError, match="is rounded"):
            parser.parse_time("1.79941E+09")


def test_service_day_counts_hours_from_noon_through_a_change_of_offset():
    parser = TimeParser("time", time_zone=ZoneInfo("Europe/Paris"), date_name="date")
    times = [parser.parse_time(f"{hour}:30", "2026-10-24").seconds for hour in range(23, 29)]
    first_time = datetime(2026, 10, 24, 21, 30, tzinfo=UTC).timestamp()
    assert times == [first_time + 3600 * index for index in range(6)]
