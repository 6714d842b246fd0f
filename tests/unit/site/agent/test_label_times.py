"""An option beats a guess, no part of a time is dropped, and an ambiguous one is refused."""

import io
from datetime import UTC, datetime
from zoneinfo import ZoneInfo

import numpy as np
import pytest

from protoblend.csv_input.columns import ColumnOptions
from protoblend.site.agent.label_file import read_label_file

PARIS = ZoneInfo("Europe/Paris")
TIME = int(datetime(2027, 1, 8, 14, 30, tzinfo=PARIS).timestamp())
# The clocks of Paris show 02:00 one and two hours later.
AUTUMN_TIME = int(datetime(2026, 10, 25, 1, tzinfo=PARIS).timestamp())


def read_labels(text, zone=PARIS, row_zone=None, **options):
    columns = ColumnOptions(time_zone=zone, **options)
    return read_label_file(io.StringIO(text), columns, row_time_zone=row_zone)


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
        ("date,time", "2027-01-08,14.30", {"time_format": "%H.%M"}),
        ("time", "20270108_1430", {}),
        ("time", "20270108_143000", {}),
        ("time", "2027_01_08_14_30_00", {}),
        ("time", "2027-01-08_14-30-00", {}),
        ("time", "20270108T133000Z", {}),
        ("time", "2027-W01-5T14:30", {}),
        ("time", "2027-01-08 03:30:00-10:00", {}),
        ("time", "2027-01-08 08:30-05:00", {"time_format": "%Y-%m-%d %H:%M%z"}),
        ("time", "2027-01-08 03:30-10:00", {"zone": ZoneInfo("Pacific/Honolulu")}),
        ("Date,Time (UTC)", "2027-01-08,13:30", {}),
        ("Date (UTC),Time", "2027-01-08,13:30", {}),
        *(("time", f"2027-01-08{separator}14:30", {}) for separator in "\xa0/:.@"),
        ("time", "2027-01-08 14:30:00+01:00:00", {}),
        ("Date Created,Date,Time", "2027-01-09,2027-01-08,14:30", {"date": "date"}),
        ("Date Created,Date,Seen", "2027-01-09,2027-01-08,14:30", {"time": "seen", "date": "date"}),
        ("Date Created,Date,Start,End", "2027-01-09,2027-01-08,14:30,14:45", {"date": "date"}),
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
        ("start,end", f"{TIME},{TIME + 900}", {"time": "end"}),
        ("Start time,Start date,End time", "14:30,2027-01-08,14:45", {}),
        ("time,stop", f"{TIME},Central Station", {}),
        ("time,stop", f"{TIME},12", {"time": "time"}),
        ("time,from,to", f"{TIME},11,12", {}),
    ],
)
def test_spellings_of_one_time(names, values, options):
    assert read_labels(f"{names},label\n{values},3\n", **options).periods == [(TIME, TIME + 900)]


@pytest.mark.parametrize(("name", "option"), [("start", None), ("start", "start")])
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
        ("time", "2027-01-08T09:00-10:00,3\n2027-01-08T10:00-11:00", "line 2: .* may be a range"),
        ("time", "2027-01-08 09:00:00-10:00:00", "pass --time-format"),
        ("date,time", "2027-01-08,09-10", "pass --time-format"),
        ("date,time", "2027-01-08,14.3", "or --time-format"),
        ("date,time", "2027-01-08,", "no time of day"),
        ("Date,Time (CET)", "2027-01-08,14:30", "'14:30', which is another time.*--time-column"),
        ("date,timestamp", "2027-01-08,1234", "no time of day"),
        ("Date,Hour", "2027-01-08,14", "line 2: 'Date' has no time of day"),
        ("time,stop", f"{TIME},{TIME + 60}", "another time.* --end-column stop"),
        ("time", "3600", "is no Unix time"),
        ("time", "1.8E+09", "is rounded"),
        ("time", "1.79941E+12", "is rounded"),
        (
            "start_time,timestamp",
            f"{TIME - 600},{TIME}",
            "may be the time; pass one as --time-column",
        ),
        ("time", "2026-10-25 02:30", "line 2: its time occurs twice"),
        ("time", "2026-10-25 01:30,1\n2026-10-25 02:30,2\n2026-10-25 03:30", "line 3: .* twice"),
        ("time", "2027-03-28 02:30", "the clocks of Europe/Paris skip"),
    ],
)
def test_ambiguous_time_is_refused(names, values, message):
    with pytest.raises(ValueError, match=message):
        read_labels(f"{names},label\n{values},3\n")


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


@pytest.mark.parametrize("zone", [UTC, ZoneInfo("Asia/Tokyo")])
def test_overnight_range_that_contradicts_the_time_zone_is_refused(zone):
    text = "time,label\n2027-01-08 22:00-06:00,0\n"
    with pytest.raises(ValueError, match="may be a range"):
        read_labels(text, zone)
    assert read_labels(text, ZoneInfo("America/Chicago")).periods[0][0] == TIME + 14.5 * 3600
