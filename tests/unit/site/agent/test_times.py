"""An option beats a guess, no part of a time is dropped, and an ambiguous one is refused."""

import contextlib
import io
from datetime import UTC, datetime
from zoneinfo import ZoneInfo

import numpy as np
import pytest
from msgspec.structs import replace

from protoblend.site.agent.columns import ColumnOptions
from protoblend.site.agent.label_file import read_label_file
from protoblend.site.agent.rows import RowReader
from protoblend.site.agent.times import AmbiguousTimeError, TimeParser
from protoblend.site.state.label_import import import_labels
from protoblend.site.state.store import SiteStore
from tests.support.agent_rows import PipeInput, draw_features, format_rows, parse_counts
from tests.support.promises import BrokenPromiseError, check_promise

PARIS = ZoneInfo("Europe/Paris")
TIME = int(datetime(2027, 1, 8, 14, 30, tzinfo=PARIS).timestamp())
# The clocks of Paris show 02:00 one and two hours later.
AUTUMN_TIME = int(datetime(2026, 10, 25, 1, tzinfo=PARIS).timestamp())


def read_labels(text, zone=PARIS, row_zone=None, **options):
    return read_label_file(io.StringIO(text), ColumnOptions(**options), 900, zone, row_zone).labels


def format_local_time(seconds):
    return f"{datetime.fromtimestamp(seconds, PARIS):%Y-%m-%d %H:%M}"


@pytest.mark.parametrize(
    ("names", "values", "options"),
    [
        ("time", "2027-01-08 13:30:00 UTC", {}),
        ("time", "8 Jan 2027 1:30 PM GMT", {}),
        ("time", "2027-01-08 15:30 UTC+02:00", {}),
        ("time", "08/01/2027 13:30 UTC", {"time_format": "%d/%m/%Y %H:%M %Z"}),
        ("time", "2027-01-08T13:30Z", {"time_format": "%Y-%m-%dT%H:%MZ"}),
        ("time", "8.1.2027 14.30", {}),
        ("time", "2027-01-08T14.30.00", {}),
        ("date,time", "2027-01-08,14.30", {}),
        ("time", "20270108_1430", {}),
        ("time", "20270108_143000", {}),
        ("time", "2027_01_08_14_30_00", {}),
        ("time", "2027-01-08_14-30-00", {}),
        ("time", "20270108T133000Z", {}),
        ("time", "2027-W01-5T14:30", {}),
        ("time", "2027-01-08T03:30-10:00", {}),
        ("time", "2027-01-08 03:30:00-10:00", {}),
        ("time", "2027-01-08 08:30-05:00", {}),
        ("time", "2027-01-08 03:30-10:00", {"zone": ZoneInfo("Pacific/Honolulu")}),
        ("Date,Time (UTC)", "2027-01-08,13:30", {}),
        ("Date (UTC),Time", "2027-01-08,13:30", {}),
        *(("time", f"2027-01-08{separator}14:30", {}) for separator in "\xa0/:.@"),
        ("time", "2027-01-08 14:30:00+01:00:00", {}),
        ("Date Created,Date,Time", "2027-01-09,2027-01-08,14:30", {}),
        ("Date Created,Date,Seen", "2027-01-09,2027-01-08,14:30", {"time": "seen"}),
        ("Date Created,Date,Start,End", "2027-01-09,2027-01-08,14:30,14:45", {}),
        ("Local time,Local date", "14:30,2027-01-08", {}),
        ("Date,Event time", "2027-01-08 00:00:00,14:30", {}),
        ("date,timestamp", f"2027-01-08,{TIME}", {}),
        ("date,datetime", "2027-01-08,2027-01-08 14:30", {}),
        ("date,millis", "2027-01-08 14:30,1234", {}),
        ("date,Uhrzeit", "2027-01-08,14:30", {"time": "uhrzeit"}),
        ("date,time", "2027-01-08,14h30m", {"time_format": "%Hh%Mm"}),
        ("date,local_time", "08/01/2027,14:30", {"time_format": "%d/%m/%Y %H:%M"}),
        ("date,time", "46395,0.6041667", {"time_format": "excel"}),
        ("start_time,timestamp", f"{TIME - 600},{TIME}", {"time": "timestamp"}),
        ("start,end,seen", f"{TIME - 600},{TIME + 60},{TIME}", {"time": "seen"}),
        ("start,end", f"{TIME - 600},{TIME}", {"time": "end"}),
        ("Start time,Start date,End time", "14:30,2027-01-08,14:45", {}),
        ("time,stop", f"{TIME},Central Station", {}),
        ("time,stop", f"{TIME},12", {"time": "time"}),
        ("time,from,to", f"{TIME},11,12", {}),
    ],
)
def test_spellings_of_one_time(names, values, options):
    assert read_labels(f"{names},label\n{values},3\n", **options).periods == [(TIME, TIME + 900)]


@pytest.mark.parametrize(("name", "option"), [("time", None), ("start", None), ("start", "start")])
def test_stop_column_with_times_is_the_end(name, option):
    text = f"{name},stop,label\n{TIME},{TIME + 60},3\n"
    assert read_labels(text, time=option).periods == [(TIME, TIME + 60)]


@pytest.mark.parametrize(
    ("names", "values", "message"),
    [
        ("time", "2027-01-08 09:00-10:00", "line 2: .* may be a range"),
        ("date,time", "2027-01-08,23:00-00:00", "may be a range"),
        ("date,time", "2027-01-08,08:00-21:00", "may be a range"),
        ("date,time", "2027-01-08,0900-1000", "may be a range"),
        ("time", "2027-01-08T09:00-10:00,3\n2027-01-08T10:00-11:00", "line 3: .* may be a range"),
        ("time", "2027-01-08 09:00:00-10:00:00", "pass --time-format"),
        ("date,time", "2027-01-08,09-10", "pass --time-format"),
        ("date,time", "2027-01-08,14.3", "pass --time-format"),
        ("date,time", "2027-01-08,", "no time of day"),
        ("Date,Time (CET)", "2027-01-08,14:30", "another column has '14:30'"),
        ("date,timestamp", "2027-01-08,1234", "no time of day"),
        ("Date,Hour", "2027-01-08,14", "line 2: date has no time of day"),
        ("time", "1.8E+09", "is rounded"),
        ("time", "1.79941E+12", "is rounded"),
        ("start_time,timestamp", f"{TIME - 600},{TIME}", "may be the time; pass --time-column"),
        ("time", "2026-10-25 02:30", "line 2: its time occurs twice"),
        ("time", "2026-10-25 01:30,1\n2026-10-25 02:30,2\n2026-10-25 03:30", "line 3: .* twice"),
        ("time", "2027-03-28 02:30", "the clocks of Europe/Paris skip"),
    ],
)
def test_ambiguous_time_is_refused(names, values, message):
    with pytest.raises(ValueError, match=message):
        read_labels(f"{names},label\n{values},3\n")


def test_date_column_hides_no_time_of_a_row():
    def read_row(name):
        return next(iter(RowReader(io.StringIO(f"Date,{name},label,a\n2027-01-08,13:30,,1\n"))))

    assert read_row("Time (UTC)").time == TIME
    assert "pass --time-column" in read_row("Uhrzeit").time_warning


@pytest.mark.parametrize(("name", "cell"), [("millis", "5000"), ("time_of_day", "09:00:00")])
async def test_row_without_a_time_of_day_is_counted_but_not_recorded(
    call_agent, tmp_path, name, cell
):
    labels = np.repeat([0, 3], 9)
    columns = {"date": 18 * ["2027-01-08"], name: 18 * [cell]}
    await call_agent(format_rows(draw_features(labels, 0), labels, **columns))
    output = await call_agent(format_rows(draw_features(labels, 1), **columns))
    assert parse_counts(output) == labels.tolist()
    with SiteStore(tmp_path / "state") as store:
        assert not len(store.row_history.read_times())


@pytest.mark.parametrize("interval_seconds", [300, 1800, 3600])
@pytest.mark.parametrize("step", [1, -1])
@pytest.mark.parametrize("names", [["time"], ["start", "end"]])
def test_order_of_rows_resolves_the_repeated_hour(interval_seconds, step, names):
    starts = range(AUTUMN_TIME, AUTUMN_TIME + 4 * 3600, interval_seconds)
    rows = [
        [*map(format_local_time, [start, start + interval_seconds][: len(names)]), str(index % 9)]
        for index, start in enumerate(starts)
    ]
    labels = read_labels(
        "".join(",".join(row) + "\n" for row in [[*names, "label"], *rows[::step]])
    )
    assert [start for start, _ in labels.periods] == list(starts)
    assert labels.labels == [index % 9 for index in range(len(starts))]


def test_hour_that_the_sensor_repeats_gets_no_label(caplog):
    text = "time,label\n" + "".join(f"{AUTUMN_TIME + 900 * n},{n // 4}\n" for n in range(16))
    labels = read_labels(text, row_zone=PARIS)
    hours = {
        (datetime.fromtimestamp(time, UTC).hour, label)
        for (start, end), label in zip(labels.periods, labels.labels, strict=True)
        for time in np.arange(start, end, 30)
    }
    assert hours == {(1, 0), (3, 3)}
    assert "repeats on 2026-10-25" in caplog.text


def test_shortest_notation_of_an_exact_time_is_not_rounded():
    times = map(TimeParser("time").parse_time, ["1.79999994e+09", "1.8e+09"])
    assert list(times) == [1_799_999_940, 1_800_000_000]


@pytest.mark.parametrize(
    ("start", "step", "max_wrong_count"),
    [
        (20450517, 1000, 0),
        (20450517, 1, 0),
        (20270230, 1000, 0),
        (20270108, 1000, 2),
        (20270108, 10, 5),
    ],
)
def test_uptime_that_starts_like_a_date_stays_an_uptime(start, step, max_wrong_count):
    values = range(start, start + 2000 * step, step)
    reader = RowReader(io.StringIO("timestamp,label,a\n" + "".join(f"{n},,1\n" for n in values)))
    assert [row.time for row in list(reader)[max_wrong_count:]] == list(values[max_wrong_count:])


def test_garbled_compact_time_affects_no_other():
    parser = TimeParser("time")
    parser.parse_time("20271308133000")
    assert parser.parse_time("20270108133000") == TIME


@pytest.mark.parametrize("decimal_count", [5, 7, 10])
@pytest.mark.parametrize("interval_minutes", [15, 20, 60, 480])
def test_piped_day_numbers_with_long_steps_are_refused(interval_minutes, decimal_count):
    texts = [f"{46395 + n * interval_minutes / 1440:.{decimal_count}f}" for n in range(6)]
    with pytest.raises(AmbiguousTimeError, match="--time-format excel"):
        list(map(TimeParser("time").parse_time, texts))


@pytest.mark.parametrize("decimal_count", [0, 2, 3, 6, 9])
@pytest.mark.parametrize("dtype", [np.float32, np.float64])
def test_piped_uptimes_are_no_day_numbers(decimal_count, dtype):
    random = np.random.default_rng(0)
    for start in random.uniform(43831, 54000, 200):
        values = dtype(start + np.cumsum(random.uniform(0.1, 2, 20)))
        texts = [f"{value:.{decimal_count}f}" for value in values]
        assert list(map(TimeParser("time").parse_time, texts)) == list(map(float, texts))


def test_evening_with_a_negative_offset_is_no_range():
    assert TimeParser("time").parse_time("2027-01-08 18:30-05:00") == TIME + 10 * 3600


def test_overnight_range_that_contradicts_the_time_zone_is_refused():
    text = "time,label\n2027-01-08 22:00-06:00,0\n"
    with pytest.raises(ValueError, match="may be a range"):
        read_labels(text, ZoneInfo("Asia/Tokyo"))
    parser = TimeParser("time", time_zone=ZoneInfo("America/Chicago"))
    assert parser.parse_time("2027-01-08 22:30-06:00") == TIME + 15 * 3600


@pytest.mark.parametrize(("name", "cell"), [("time", "13:30"), ("timestamp", TIME)])
def test_empty_cell_among_complete_times_is_invalid(name, cell):
    lines = [f"2027-01-08,{value},3,1\n" for value in (cell, "", cell)]
    first, invalid, last = RowReader(io.StringIO(f"date,{name},label,a\n" + "".join(lines)))
    assert first.time == last.time == TIME
    assert "no time of day" in invalid.message


async def test_incomplete_time_removes_no_time_of_another_sample(call_agent, tmp_path):
    labels, cells = np.repeat([0, 3], 9), [5000, *range(TIME, TIME + 17)]
    columns = {"date": 18 * ["2027-01-08"], "timestamp": list(map(str, cells))}
    await call_agent(format_rows(draw_features(labels, 0), labels, **columns))
    with SiteStore(tmp_path / "state") as store:
        assert store.model.get_current_samples()["time"][1:].tolist() == cells[1:]


@pytest.mark.parametrize(
    ("name", "cells"),
    [
        ("timestamp", range(6000, 6180, 10)),
        ("uptime", range(6000, 6180, 10)),
        ("millis", range(0, 180_000, 10_000)),
        ("Uhrzeit", [f"09:0{n // 6}:{n % 6}0" for n in range(18)]),
    ],
)
async def test_date_beside_an_uptime_gives_every_period(call_agent, name, cells):
    labels = np.repeat([0, 3], 9)
    columns = {"date": 18 * ["2027-01-08"], name: cells}
    await call_agent(format_rows(draw_features(labels, 0), labels))
    output = await call_agent(format_rows(draw_features(labels, 1), **columns), "--every", "60")
    times = [float(line.split(",")[1]) for line in output.splitlines()[1:]]
    assert np.diff(times).tolist() == [60, 60]


@pytest.mark.parametrize("hours", ["22:00-06:15", "18:00-08:15"])
@pytest.mark.parametrize("day_count", [1, 3])
def test_file_of_only_overnight_ranges_is_refused(hours, day_count):
    lines = [f"2027-01-1{day} {hours},0\n" for day in range(day_count)]
    with pytest.raises(ValueError, match=r"line 2: .* may be a range"):
        read_labels("time,label\n" + "".join(lines), UTC)


@pytest.mark.parametrize("hour", [0, 3, 4, 13, 18, 23])
@pytest.mark.parametrize("interval_seconds", [300, 3600])
def test_other_lines_confirm_a_negative_offset(hour, interval_seconds):
    zone = ZoneInfo("America/New_York")
    times = datetime(2027, 1, 8, hour, tzinfo=zone).timestamp() + interval_seconds * np.arange(3)
    cells = [datetime.fromtimestamp(time, zone).isoformat(" ", "minutes") for time in times]
    text = "time,label,a\n" + "".join(f"{cell},3,1\n" for cell in cells)
    assert [start for start, _ in read_labels(text, UTC).periods] == times.tolist()
    assert list(RowReader(io.StringIO(text)))[-1].time == times[-1]
    text = f"start,end,label\n{cells[0]},{cells[1]},3\n"
    assert read_labels(text, UTC).periods == [tuple(times[:2])]


@pytest.mark.parametrize("zone", [UTC, PARIS])
async def test_unix_time_beside_a_local_time_requires_its_zone(call_agent, tmp_path, zone):
    labels, times = np.repeat([0, 3], 6), TIME + 600 * np.arange(12)
    local_times = [datetime.fromtimestamp(time, zone) for time in times]
    dates, clocks = zip(*((time.date(), time.time()) for time in local_times), strict=True)
    rows = draw_features(labels, 0)
    await call_agent(format_rows(rows, timestamp=times, date=dates, time=clocks))
    text = f"start,end,label\n{times[6]},{times[-1] + 1},3\n"
    with SiteStore(tmp_path / "state") as store:
        if zone is PARIS:
            with pytest.raises(ValueError, match="--row-time-zone"):
                import_labels(store, read_labels(text))
        periods = read_labels(text, row_zone=zone)
        import_labels(store, replace(periods, is_wall_clock=zone is PARIS))
        assert np.array_equal(store.model.get_samples()[0], rows[6:])


@pytest.mark.parametrize("cell", ["", "0", "ERR", TIME + 3600])
@pytest.mark.parametrize("index", range(3))
def test_one_unix_time_does_not_hide_that_times_are_local(cell, index):
    lines = [f"{cell if n == index else TIME + n},2027-01-08,14:30:0{n},,1\n" for n in range(3)]
    reader = RowReader(io.StringIO("timestamp,date,time,label,a\n" + "".join(lines)))
    assert len(list(reader)) == 3
    assert reader.has_local_times


@pytest.mark.parametrize(
    "options",
    [
        ["--ignore-column", "Departure"],
        pytest.param(
            [],
            marks=pytest.mark.xfail(
                strict=True,
                raises=BrokenPromiseError,
                reason="departure_time_merges_periods: a constant time of day overrides an uptime",
            ),
        ),
    ],
)
async def test_periods_follow_an_uptime_rather_than_a_departure_time(call_agent, options):
    labels, uptimes = np.repeat([0, 3], 9), range(0, 180, 10)
    columns = {"date": 18 * ["2027-01-08"], "Departure": 18 * ["07:30"], "uptime": uptimes}
    await call_agent(format_rows(draw_features(labels, 0), labels))
    text = format_rows(draw_features(labels, 1), **columns)
    output = await call_agent(text, "--every", "60", *options)
    with check_promise():
        assert len(output.splitlines()[1:]) == 3


async def test_periods_follow_a_time_of_day_rather_than_an_uptime(call_agent):
    labels, clocks = np.repeat([0, 3], 9), [f"09:0{n // 6}:{n % 6}0" for n in range(18)]
    columns = {"date": 18 * ["2027-01-08"], "Uhrzeit": clocks, "uptime": range(0, 180_000, 10_000)}
    await call_agent(format_rows(draw_features(labels, 0), labels))
    output = await call_agent(format_rows(draw_features(labels, 1), **columns), "--every", "60")
    times = [float(line.split(",")[1]) for line in output.splitlines()[1:]]
    assert np.diff(times).tolist() == [60, 60]


@pytest.mark.parametrize("start_time", [TIME, TIME // 86400 * 86400, TIME // 86400 * 86400 - 600])
@pytest.mark.parametrize(
    ("names", "template"),
    [
        ("date,created_at", "{utc:%FT%TZ},{later:%FT%TZ}"),
        ("date,createdAt", "{seconds},{later:%FT%TZ}"),
        ("date,local_time", "{utc:%FT%TZ},{local:%H:%M}"),
        ("date (UTC),local_time", "{utc:%F %T},{local:%H:%M}"),
        ("date,timestamp", "{utc:%FT%TZ},{utc:%d/%m/%Y %H:%M}"),
        ("date,millis", "{seconds},1234"),
        ("millis,date", "1234,{seconds}"),
        ("date,timestamp", "{utc:%F} 00:00:00,{seconds}"),
        ("timestamp,created_date", "{seconds},{later:%FT%TZ}"),
    ],
)
def test_first_complete_time_has_priority(names, template, start_time):
    times, text = list(range(start_time, start_time + 1800, 600)), f"{names},label,a\n"
    for seconds in times:
        utc, later = (datetime.fromtimestamp(seconds + delay, UTC) for delay in (0, 420))
        cells = template.format(seconds=seconds, utc=utc, later=later, local=utc.astimezone(PARIS))
        text += f"{cells},3,1\n"
    assert [start for start, _ in read_labels(text).periods] == times
    assert [row.time for row in RowReader(io.StringIO(text))] == times
    # On a pipe, a first time at midnight may be only a date.
    index = int(start_time % 86400 == 0)
    assert [row.time for row in list(RowReader(PipeInput(text)))[index:]] == times[index:]


def test_local_time_of_day_does_not_get_the_offset_of_a_utc_time():
    text = "date,time,label\n2027-01-08T13:30:00Z,14:30,3\n"
    with pytest.raises(ValueError, match=r"line 2: .* two zones"):
        read_labels(text)
    assert read_labels(text, time="date").periods == [(TIME, TIME + 900)]


@pytest.mark.parametrize(
    "cells",
    [
        pytest.param(
            cells, marks=pytest.mark.xfail(strict=True, raises=BrokenPromiseError, reason=reason)
        )
        for cells, reason in [
            (
                ["2027-01-08 22:00-06:15", "2027-01-09 22:00-06:15"],
                "overnight_range_read_as_offset: it is also a valid time with an offset",
            ),
            (
                ["46395.25", "46395.5", "46395.75"],
                "piped_day_numbers_read_as_uptime: they are also an uptime at four rows a second",
            ),
        ]
    ],
)
def test_ambiguous_times_on_a_pipe_are_refused(cells):
    reader = RowReader(PipeInput("time,label,a\n" + "".join(f"{cell},3,1\n" for cell in cells)))
    with contextlib.suppress(AmbiguousTimeError):
        list(reader)
        with check_promise():
            assert reader.invalid_row_count


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="uptime_read_as_date: its first value is also a valid date",
)
def test_uptime_that_starts_like_a_past_date_gives_its_first_row_the_right_time():
    first, _ = RowReader(PipeInput("timestamp,label,a\n20250108,,1\n20259108,,1\n"))
    with check_promise():
        assert first.time == 20250108


def test_winter_in_utc_does_not_hide_the_offset_of_summer_time():
    cells = 300 * ["13:30"] + 150 * ["14:30"]
    lines = [f"{TIME},2027-01-08,{cell},,1\n" for cell in cells]
    reader = RowReader(io.StringIO("timestamp,date,time,label,a\n" + "".join(lines)))
    assert len(list(reader)) == len(cells)
    assert reader.has_local_times


@pytest.mark.parametrize("units_per_second", [10, 100, 1000])
def test_rounding_errors_of_an_uptime_are_no_decimals(units_per_second):
    steps = np.random.default_rng(0).integers(units_per_second // 2, 2 * units_per_second, 400)
    values = ((46_800 * units_per_second + steps.cumsum()) * (1 / units_per_second)).tolist()
    assert list(map(TimeParser("time").parse_time, map(repr, values))) == values


def test_later_date_in_an_unknown_format_does_not_invalidate_an_uptime():
    (row,) = RowReader(PipeInput("timestamp,date,label,a\n5,01/01/1970,,1\n"))
    assert row.time == 5


@pytest.mark.parametrize("date", ["2027-01-07T23:00:00.000Z", 1000 * (TIME - 52200)])
def test_local_midnight_in_utc_beside_an_advancing_time_is_ambiguous(date):
    times = [TIME, TIME + 1200]
    text = "date,timestamp,label,a\n" + "".join(f"{date},{seconds},3,1\n" for seconds in times)
    with pytest.raises(ValueError, match=r"line 3: .* only a date; pass --time-column"):
        read_labels(text)
    assert "pass --time-column" in list(RowReader(PipeInput(text)))[-1].time_warning
    assert [
        row.time for row in RowReader(PipeInput(text), ColumnOptions(time="timestamp"))
    ] == times


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="local_midnight_date_replaces_time: it is also a complete time",
)
def test_local_midnight_in_utc_does_not_replace_a_timestamp():
    (row,) = RowReader(PipeInput(f"date,timestamp,label,a\n2027-01-07T23:00:00Z,{TIME},3,1\n"))
    with check_promise():
        assert row.time == TIME
