import io
import itertools
from datetime import time, timedelta, timezone

import pytest

from protoblend.csv_input.columns import ColumnOptions
from protoblend.site.agent.label_file import read_label_file
from protoblend.site.agent.label_table import LabelOptions
from tests.support.promises import BrokenPromiseError, check_promise

START = 1799402400
PASSAGES = {"in_columns": ["in"], "out_columns": ["out"]}
DIRECTIONS = {"in_columns": ["way=in"], "out_columns": ["way=out"]}


def read_labels(text, columns=None, **options):
    columns = ColumnOptions(time_zone=timezone(timedelta(hours=1)), **columns or {})
    return read_label_file(io.StringIO(text), columns, LabelOptions(**options))


def format_lines(header, *rows, step_seconds=300):
    """Start each row with a time."""
    lines = (f"{START + step_seconds * index},{row}\n" for index, row in enumerate(rows))
    return f"{header}\n" + "".join(lines)


def list_labels(labels):
    """Return (start, end, label) of each labelled period, in seconds since `START`."""
    pairs = zip(labels.periods, labels.labels, strict=True)
    return [(start - START, end - START, label) for (start, end), label in pairs if label >= 0]


@pytest.mark.parametrize(
    "text",
    [
        f"time,label\n{START},3\n{START + 300},0\n",
        "Door 2\n\nLabel;Timestamp;Note\n0;08.01.2027 11:05;\n# a note\n3,0;08.01.2027 11:00;x\n",
        f"room,start,end,label\n#4,{START},{START + 300},3\n#4,{START + 300},{START + 600},0\n",
        'Date,From,To,Label,Remark\n2027-01-08,11:00,11:05,3,"A\nB"\n2027-01-08,11:05,11:10,0,\n',
        "date,time,label\n2027/01/08,11:00 AM,3\ndate,time,label\n2027/01/08,10:05Z,0\n",
        "Start date,Start time,End date,End time,label\n"
        "2027-01-08,11:00,2027-01-08,11:05,3\n2027-01-08,11:05,2027-01-08,11:10,0\n",
        f"end_time,label\n{START + 300},3\n{START + 600},0\n",
        "Date,Interval End,label\n2027-01-08,11:05,3\n2027-01-08,11:10,0\n",
        "service_date,time,label\n20270107,35:00:00,3\n20270107,35:05:00,0\n",
        f"id,vehicle,time,in,out,label\n1,17,{START},3,0,3\n2,17,{START + 300},0,3,0\n",
    ],
)
def test_spellings_of_one_file_give_the_same_periods(text):
    labels = read_labels(text)
    assert labels.periods == [(START, START + 300), (START + 300, START + 600)]
    assert labels.labels == [3, 0]


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("time,count\n1,2\n", "names the column 'label'.* occupancy, pass --label-column"),
        ("when,label\n1,2\n", "pass --time-column"),
        ("time,label\n", "no row"),
        ("date,time,label\n2027-01-08,09:00,1\n,09:05,4\n", "line 3: time is '09:05'"),
        ("time,label\n2027-01-08 09:00,1\n2027-01-08,4\n", "line 3: 'time' has no time of day"),
        (f"time,label\n{START},2\n2\n", "line 3: 1 columns"),
        (f"time,label\n{START},-1\n", "no line has a valid count; line 2: the count is -1"),
        ("time,label\n01/02/2027 10:00,1\n", "line 2: .* pass --time-format"),
        ("time,label\n1,2\n".encode("utf-16").decode(errors="replace"), "CSV UTF-8"),
        (f"start,end,label\n{START},{START + 90000},2\n", "line 2: .* longer than 24 hours"),
        (
            f"start,end,label\n{START},{START + 90},2\n{START + 60},{START + 120},3\n",
            "line 3: its period overlaps",
        ),
        (
            "time,label\n" + "".join(f"{START + 60 * n + 86400 * (n == 5)},1\n" for n in range(12)),
            "line 7: 2027-01-09T10:05:00 UTC is far from",
        ),
        (format_lines("stop_time,label", 1, 2), "--time-marks event or --time-marks end"),
        (format_lines("time,direction,label", "in,1"), "--in-column direction=in"),
        (
            "date,time,label\n" + "".join(f"2027-01-08,{n % 24}:00,1\n" for n in range(21, 26)),
            "line 5: its time of day may have passed midnight",
        ),
        (
            "time,label\n" + "".join(f"{START + n // 2 * 60},{n % 2}\n" for n in range(8)),
            "line 3: every time has 2 lines",
        ),
        (format_lines("time,duration,label", "60,1"), "how long a label holds"),
        (format_lines("time,label,left", "1,11:30"), "another time"),
    ],
)
def test_invalid_file_names_the_cause(text, message):
    with pytest.raises(ValueError, match=message):
        read_labels(text)


def test_midnight_may_be_written_as_a_date():
    text = "time,label\n2027-01-07 22:00,1\n2027-01-07 23:00,2\n2027-01-08{},0\n"
    assert read_labels(text.format("")) == read_labels(text.format(" 00:00"))


@pytest.mark.parametrize("name", ["room", "vehicle_id", "Room Name", "area", "Raum", "id", "line"])
def test_file_of_several_rooms_is_refused_until_one_is_selected(name):
    text = format_lines(f"time,{name},label", "A,1", "B,unavailable", "A,3", "B,12")
    with pytest.raises(ValueError, match=f"line [34]: {name.lower()} is .* --where"):
        read_labels(text)
    labels = read_labels(text, {"filters": [(name, "A")]})
    assert list_labels(labels) == [(0, 600, 1), (600, 1200, 3)]


@pytest.mark.parametrize("cell", ["21", "-1", "2.5", "unavailable", "#REF!"])
def test_invalid_count_labels_nothing_and_spares_the_other_lines(cell, caplog):
    labels = read_labels(format_lines("time,label", 3, cell, 5))
    assert list_labels(labels) == [(0, 300, 3), (600, 900, 5)]
    assert "line 3: " in caplog.text
    assert cell in caplog.text


def test_interval_that_is_stamped_with_its_end_covers_no_absent_line():
    text = "time,label\n" + "".join(f"{START + 300 * n},{n}\n" for n in (1, 2, 3, 6))
    expected = [(0, 300, 1), (300, 600, 2), (600, 900, 3), (1500, 1800, 6)]
    assert list_labels(read_labels(text, time_marks="end")) == expected
    assert list_labels(read_labels(text.replace("time", "until"), {"time": "until"})) == expected
    assert list_labels(read_labels(text, end_column="time")) == expected


def test_hour_24_may_end_a_day():
    text = "date,hour ending,label\n2027-01-08,23,1\n2027-01-08,24,2\n"
    labels = read_labels(text, {"time": "hour ending", "time_format": "%H"})
    assert list_labels(labels) == [(42300, 43200, 1), (45900, 46800, 2)]


@pytest.mark.parametrize("end", ["24:00", "00:00", "24:00:00"])
def test_last_interval_of_a_day_ends_at_midnight(end):
    labels = read_labels(f"date,start,end,label\n2027-01-08,23:45,{end},2\n")
    assert list_labels(labels) == [(45900, 46800, 2)]


@pytest.mark.parametrize("name", ["in", "Entries", "boardings", "count_in", "Shoppers In"])
def test_entries_are_no_occupancy(name):
    with pytest.raises(ValueError, match="counts passages, not occupancy"):
        read_labels(format_lines(f"time,{name},count_out,shoppers_out", "1,0,0"), {"label": name})


@pytest.mark.parametrize("step", [1, -1])
@pytest.mark.parametrize(
    ("header", "cells", "options"),
    [
        ("in,out", ["2,0", "0,1", "4,0"], {}),
        ("in,out", ["2,", ",1", "4,"], {}),
        ("in,out", ["2,0", "2,1", "6,1"], {"is_cumulative": True, "initial_count": 2}),
        ("in,out", ["19,7", "19,8", "4,0"], {"is_cumulative": True, "initial_count": 2}),
        ("in,out", ["0,1", "0,1", "4,0"], {"initial_count": 3}),
        ("way,count", ["In,2", "out,1", "in,4"], DIRECTIONS | {"amount_column": "count"}),
    ],
)
def test_entries_and_exits_are_summed(header, cells, options, step):
    lines = [f"{START + n},{cell}\n" for n, cell in zip([0, 70, 100], cells, strict=True)]
    options = PASSAGES | {"time_marks": "event"} | options
    labels = read_labels(f"time,{header}\n" + "".join(lines[::step]), **options)
    assert list_labels(labels) == [(0, 70, 2), (70, 100, 1), (100, 150, 5)]


def test_events_with_one_time_count_together():
    text = f"time,way\n{START},out\n{START},in\n{START},in\n{START + 9},out\n"
    labels = read_labels(text, in_columns=["way=in"], out_columns=["way=out"])
    assert list_labels(labels) == [(0, 9, 1), (9, 18, 0)]


def test_interval_totals_label_only_the_times_whose_count_is_known():
    text, options = (
        format_lines("time,in,out", "3,0", "0,0", "0,2", "0,0"),
        {"in_columns": ["in"], "out_columns": ["out"]},
    )
    with pytest.raises(ValueError, match="--time-marks start or --time-marks end"):
        read_labels(text, **options)
    expected = [(280, 300, 3), (300, 600, 3), (870, 900, 1), (900, 1200, 1)]
    assert list_labels(read_labels(text, time_marks="start", **options)) == expected
    shifted = [(start - 300, end - 300, label) for start, end, label in expected]
    assert list_labels(read_labels(text.replace("time", "end"), **options)) == shifted


@pytest.mark.parametrize("cells", ["0,3", "NA,0", "0,", "unavailable,0", "-1,0"])
def test_wrong_balance_labels_nothing_until_the_daily_reset(cells, caplog):
    text = format_lines("time,in,out", "2,0", cells, "4,0", "1,0", "20,0", "0,5")
    options = {"in_columns": ["in"], "out_columns": ["out"], "time_marks": "event"}
    assert list_labels(read_labels(text, **options)) == [(0, 300, 2)]
    assert "line 3: " in caplog.text
    labels = read_labels(text, daily_reset=time(11, 12), **options)
    assert list_labels(labels) == [(0, 300, 2), (900, 1200, 1), (1500, 1800, 16)]


def test_running_totals_are_refused_until_they_are_declared():
    text = format_lines("time,in,out", *(f"{n + 1},{n // 2}" for n in range(8)))
    options = {"in_columns": ["in"], "out_columns": ["out"], "time_marks": "event"}
    with pytest.raises(ValueError, match="pass --cumulative"):
        read_labels(text, **options)
    with pytest.raises(ValueError, match=r"differ by 1, .* --initial-count"):
        read_labels(text, is_cumulative=True, **options)
    labels = read_labels(text, is_cumulative=True, initial_count=1, **options)
    assert labels.labels == [1, 2, 2, 3, 3, 4, 4, 5]


def test_rising_totals_of_intervals_can_be_declared():
    text = format_lines("time,in,out", *(f"{n + 1},{n}" for n in range(8)))
    with pytest.raises(ValueError, match="--no-cumulative"):
        read_labels(text, time_marks="end", **PASSAGES)
    labels = read_labels(text, time_marks="end", is_cumulative=False, **PASSAGES)
    assert labels.labels == list(range(1, 9))


@pytest.mark.parametrize(
    "glitch",
    [["0,0"], ["0,0", "0,0"], ["1005,0"], ["990,990"], ["65535,65535"], ["990,990", "991,990"]],
)
def test_a_glitch_of_running_totals_gives_no_wrong_label(glitch, caplog):
    cells = ["1000,1000", "1005,1000", *glitch, "1006,1002", "1006,1006", "1006,1006", "1007,1006"]
    options = PASSAGES | {"is_cumulative": True, "time_marks": "end"}
    text = format_lines("time,in,out", *cells, step_seconds=3600)
    labels = list_labels(read_labels(text, daily_reset=time(14 + len(glitch)), **options))
    expected = {0: 0, 3600: 5} | {3600 * (4 + len(glitch)): 0, 3600 * (5 + len(glitch)): 1}
    assert {end: label for _, end, label in labels} == expected
    assert "line 4: its totals differ" in caplog.text


@pytest.mark.parametrize(
    ("evening", "morning", "expected"),
    [
        ("4,0", "10,4", None),
        ("4,4", "11,5", 6),
        ("4,0", "4,4", 0),
        ("4,3", "10,3", 6),
        ("4,0", "3,0", 3),
    ],
)
def test_running_totals_with_a_gap_across_the_reset(evening, morning, expected, caplog):
    lines = zip([0, 900, 86400, 87300], ["0,0", evening, morning, morning], strict=True)
    text = "time,in,out\n" + "".join(f"{START + seconds},{cells}\n" for seconds, cells in lines)
    options = PASSAGES | {"is_cumulative": True, "time_marks": "end", "daily_reset": time(3)}
    labels = {end: label for _, end, label in list_labels(read_labels(text, **options))}
    assert labels.get(87300) == expected
    assert ("line 4: the counter or the day restarts" in caplog.text) == (expected is None)


def test_exits_before_a_restart_in_a_gap_are_not_ignored():
    lines = zip([0, 900, 86400, 87300], ["0,0", "4,0", "3,0", "3,0"], strict=True)
    text = "time,in,out\n" + "".join(f"{START + seconds},{cells}\n" for seconds, cells in lines)
    labels = read_labels(text, is_cumulative=True, time_marks="end", **PASSAGES)
    assert [label for *_, label in list_labels(labels)] == [0, 4]


def test_the_columns_of_all_doors_count():
    text = format_lines("time,on_1,off_1,on_2,off_2", "4,0,0,0", "2,0,,1", "0,1,1,2")
    with pytest.raises(ValueError, match="Repeat --in-column and --out-column"):
        read_labels(text, time_marks="event", in_columns=["on_1"], out_columns=["off_1"])
    options = {"time_marks": "event", "in_columns": ["on_1", "on_2"]}
    assert read_labels(text, out_columns=["off_1", "off_2"], **options).labels == [4, 5, 3]
    with pytest.raises(ValueError, match="same passages twice"):
        read_labels(text, out_columns=["off_1", "OFF_1"], **options)


def test_running_totals_of_two_doors_are_refused():
    text = format_lines("time,in,out", "10,10", "5,5", "11,10", "6,5", "12,10", "7,5")
    with pytest.raises(ValueError, match="totals of one counter"):
        read_labels(text, is_cumulative=True, time_marks="event", **PASSAGES)


def test_totals_without_their_empty_intervals_are_no_events():
    text = "time,in,out\n" + "".join(f"{START + 300 * n},1,0\n" for n in (1, 2, 5, 10, 11, 17))
    with pytest.raises(ValueError, match="--time-marks"):
        read_labels(text, **PASSAGES)
    text = text.replace("in,out", "label,out")
    assert {end - start for start, end in read_labels(text, time_marks="end").periods} == {300}


def test_closing_count_of_an_hour_labels_a_minute_at_most():
    labels = read_labels(f"start,end,in,out\n{START},{START + 3600},2,0\n", **PASSAGES)
    assert list_labels(labels) == [(3540, 3600, 2)]


def test_count_beside_a_direction_needs_its_meaning():
    text = format_lines("time,way,count", "in,1", "in,2", "out,1")
    with pytest.raises(ValueError, match=r"line 3: .*--amount-column count.*--ignore-column count"):
        read_labels(text, **DIRECTIONS)
    assert read_labels(text, {"ignored": ["count"]}, **DIRECTIONS).labels == [1, 2, 1]
    labels = read_labels(text, amount_column="count", time_marks="event", **DIRECTIONS)
    assert labels.labels == [1, 3, 2]


def test_interval_of_overlapping_exports_is_not_counted_twice():
    text = format_lines("end,in,out", "2,0", "1,0")
    with pytest.raises(ValueError, match="line 5: it repeats line 2"):
        read_labels(2 * text, **PASSAGES)


def test_interval_with_an_empty_total_labels_nothing():
    labels = read_labels(format_lines("end,in,out", "0,0", "2,", "1,"), **PASSAGES)
    assert list_labels(labels) == [(-300, 0, 0)]


def test_merged_cells_cannot_select_a_room():
    text = format_lines("time,room,label", "A,1", ",2", "B,3")
    with pytest.raises(ValueError, match="line 3: 'room' is empty"):
        read_labels(text, {"filters": [("room", "A")]})


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        (
            "start,end,label\nD 11:00,D 11:50,6\nD 12:00,D 12:50,7\nD 1:00,D 1:50,9\n",
            "line 4: .* afternoon",
        ),
        ("time,am/pm,label\nD 1:00,PM,18\nD 1:10,PM,15\n", "line 2: .* after the time"),
        ("start,end,label\nD 1:00,D 1:50 PM,18\n", "line 2: only one of its times"),
    ],
)
def test_hours_of_a_12_hour_clock_reach_no_rows_of_the_night(text, expected):
    with pytest.raises(ValueError, match=expected):
        read_labels(text.replace("D ", "2027-01-08 "))


def test_overlapping_exports_count_nobody_twice():
    events = [f"{index},{START + index},in\n" for index in range(5)]
    with pytest.raises(ValueError, match="line 7: it repeats line 4"):
        read_labels("id,time,way\n" + "".join(events + events[2:]), **DIRECTIONS)
    text = f"time,in,out\n{START},3,0\n{START + 900},4,0\n{START + 900},6,1\n"
    with pytest.raises(ValueError, match="line 4: an earlier line has the same interval"):
        read_labels(text, time_marks="end", **PASSAGES)
    assert read_labels(f"{text}{START},1,0\n", time_marks="end", **PASSAGES).labels == [4, 13]


def test_a_restart_of_one_total_gives_no_wrong_label():
    text = format_lines("time,in,out", "10,10", "13,10", "14,11", "15,1", "15,2")
    labels = read_labels(text, is_cumulative=True, time_marks="end", **PASSAGES)
    assert [label for *_, label in list_labels(labels)] == [0, 3, 3]


@pytest.mark.parametrize("time_prefix", ["2027-01-08T09", "2027-01-08 13"])
def test_initials_beside_a_24_hour_time_are_no_half_day(time_prefix):
    text = f"time,label,counted_by\n{time_prefix}:00,3,AM\n{time_prefix}:10,4,AM\n"
    assert read_labels(text).labels == [3, 4]


def test_doors_that_follow_each_other_have_no_afternoon_hours():
    lines = [f"2027-01-08 {hour:02}:00,{door},1,0\n" for door in "AB" for hour in (7, 8, 9)]
    text, columns = "time,door,in,out\n" + "".join(lines), {"ignored": ["door"]}
    assert read_labels(text, columns, time_marks="end", **PASSAGES).labels == [2, 4, 6]


def test_row_numbers_do_not_hide_a_repeated_interval():
    text = f"id,time,in,out\n1,{START},3,0\n2,{START + 900},4,0\n3,{START + 900},6,1\n"
    with pytest.raises(ValueError, match="line 4: an earlier line has the same interval"):
        read_labels(text, time_marks="end", **PASSAGES)


@pytest.mark.parametrize("columns", [{}, {"ignored": ["note"]}])
def test_remarks_do_not_hide_a_repeated_interval(columns):
    text = f"time,in,out,note\n{START},3,0,\n{START + 900},4,0,open\n{START + 900},6,1,\n"
    with pytest.raises(ValueError, match="line 4: an earlier line has the same interval"):
        read_labels(text, columns, time_marks="end", **PASSAGES)


def test_remarks_do_not_hide_a_repeated_export():
    lines = [f"{START + 900 * index},3,0,{note}\n" for note in ("", "copy") for index in range(2)]
    with pytest.raises(ValueError, match="line 4: it repeats line 2"):
        read_labels("time,in,out,note\n" + "".join(lines), time_marks="end", **PASSAGES)


def read_series(name, *series):
    """Each of `series` has the entries of one value of the column `name`, or None for no line."""
    lines = [
        f"{START + 900 * index},{START + 900 * index + 900},{count},0,v{value}\n"
        for value, counts in enumerate(series)
        for index, count in enumerate(counts)
        if count is not None
    ]
    text = f"start,end,in,out,{name}\n" + "".join(lines)
    return read_labels(text, {"ignored": [name]}, is_cumulative=False, **PASSAGES).labels


@pytest.mark.parametrize(
    "series",
    [
        ([3, 4], [None, 6]),
        ([1, 2, None, 3, 1], [None, 2, None, 3, 2, 1]),
        ([1, 2, 3], [1, 2, 3]),
        ([1, 2], [1, 2, 3]),
        # Each line has another value, such as the time of its arrival.
        [*([*index * [None], 1] for index in range(8)), [None, None, 2]],
    ],
)
def test_an_ignored_column_does_not_hide_a_repeated_interval(series):
    with pytest.raises(ValueError, match="an earlier line has the same interval"):
        read_series("export", *series)
    assert read_series("Door no.", *series)[-1] == sum(filter(None, itertools.chain(*series)))


@pytest.mark.parametrize(
    "series",
    [
        ([1, 2, None, 1], [None, 1, 1, 2, 1]),
        ([1, 1, 1], [2, None, 1], [None, None, None, 3]),
        ([1, 2, 0], [0, 2, 1]),
        ([0, 0, 0], [0, 0, 0]),
        ([3, 2, 1], [None, 1]),
    ],
)
def test_doors_add_up_whatever_the_name_of_their_column(series):
    assert read_series("Eingang", *series)[-1] == sum(filter(None, itertools.chain(*series)))


def test_the_two_directions_of_an_interval_are_no_repeat():
    cells = [(0, "in,3"), (1, "in,2"), (1, "out,1"), (2, "out,4")]
    text = "time,way,people\n" + "".join(f"{START + 900 * i},{cell}\n" for i, cell in cells)
    options = {"amount_column": "people", "time_marks": "end", **DIRECTIONS}
    assert read_labels(text, **options).labels == [3, 4, 0]
    with pytest.raises(ValueError, match="line 6: an earlier line has the same interval"):
        read_labels(text + f"{START + 1800},out,3\n", **options)


@pytest.mark.xfail(
    strict=True, raises=BrokenPromiseError, reason="ignored_column_hides_repeated_interval"
)
def test_two_exports_of_a_report_with_future_intervals_do_not_add_up():
    """They have the form of two doors, of which one has been closed."""
    try:
        labels = read_series("export", [1, 2, 0, 0], [1, 2, 3, 1])
    except ValueError:
        return
    with check_promise():
        assert labels == [1, 3, 6, 7]


def test_another_ignored_column_does_not_hide_the_repeated_interval_of_a_door():
    lines = [f"{START + 900 * (i // 2)},{i % 3},0,{'AB'[i % 2]},{90 - i}\n" for i in range(12)]
    text, columns = "time,in,out,door,battery\n" + "".join(lines), {"ignored": ["door", "battery"]}
    assert read_labels(text, columns, time_marks="end", **PASSAGES).labels[-1] == 12
    with pytest.raises(ValueError, match="line 14: an earlier line has the same interval"):
        read_labels(text + f"{START},1,0,A,5\n", columns, time_marks="end", **PASSAGES)
