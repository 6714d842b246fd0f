import io

import numpy as np
import pytest

from protoblend.runtime.csv_records import MAX_RECORD_LENGTH
from protoblend.site.agent.columns import ColumnOptions, find_counter_columns
from protoblend.site.agent.rows import InvalidRow, RowReader
from protoblend.site.agent.times import TimeParser

CLEAN_TEXT = "time,a,b,label\n60,0.5,-2,3\n120,1,4,\n"
CLEAN_ROWS = [(1, [0.5, -2], 3, 60), (2, [1, 4], None, 120)]


def parse_rows(text, **options):
    return [
        row if isinstance(row, InvalidRow) else (row.number, row.features.tolist(), *row[2:4])
        for row in RowReader(io.StringIO(text), ColumnOptions(**options))
    ]


@pytest.mark.parametrize(
    "text",
    [
        CLEAN_TEXT,
        "Time, A, B, Label\r\n60, 0.5, -2, 3.0\r\n\r\n120, 1, 4,",
        "time;a;b;label\n60;0,5;-2;3\n;;;\n120;1;4;\n",
        "\nlabel\ttime\ta\tb\n3\t60\t5e-1\t-2\nNA\t120\t1\t4\n",
        '"time","a","b","label",,\n"60","0.5","-2","3",,\n"120","1","4","",,\n',
        "time,a,b,label\n1970-01-01 00:01:00,0.5,-2,3\n1970-01-01T01:02:00+01:00,1,4,\n",
        "date,time,a,b,label\n1970/01/01,0:01,0.5,-2,3\n1970/01/01,0:02,1,4,\n",
        ",timestamp,a,b,label\n0,60,0.5,-2,3\n1,120,1,4,\n",
        "Unnamed: 0,deviceId,seq,Time (ms),a,b,label\n0,7,8,60000,0.5,-2,3\n1,7,9,120000,1,4,\n",
        'time,weather,a,b,label,remark\n60,"wet, cold",0.5,-2,3,\n120,dry,1,4,,x\n',
        "sep=,\n# label, time and features\nrst:0x1 (POWERON),boot:0x13\n" + CLEAN_TEXT,
        "# time,a,b,label\n60,0.5,-2,3\n# 90,7,7,7\n120,1,4,\n",
        "time,a,b,label\n60,0.5,-2,3\nb,label,a,time\n4,,1,120\n",
        'time,a,b,label,"the\nweather"\n60,0.5,-2,3,"wet,\n\n# ""cold""\n"\n120,1,4,,dry\n',
        "device,time,a,b,label\n#4 bus,60,0.5,-2,3\n# x,90,7,7,7\n#end, ok\n#4 bus,120,1,4,\n",
        "bus,time,a,b,label\n#4 bus,60,0.5,-2,3\n#4 bus,120,1,4,\n",
        "time,a,spare,b,label\n60,0.5,,\N{MINUS SIGN}2,3\n120,1,,4,\n",
        pytest.param(3 * MAX_RECORD_LENGTH * "x" + "\n" + CLEAN_TEXT, id="long-line"),
    ],
)
def test_spellings_of_one_file_give_the_same_rows(text):
    assert parse_rows(text) == CLEAN_ROWS


def test_user_names_the_columns():
    text = "y,people,when,x,rssi\n-2,3,01/01/1970 00:01,0.5,9\n4,,01/01/1970 00:02,1,9\n"
    options = {"label": "People", "time": "when", "time_format": "%d/%m/%Y %H:%M"}
    assert parse_rows(text, features=["x", "y"], **options) == CLEAN_ROWS
    assert parse_rows(text, ignored=["rssi"], **options)[0][1] == [-2, 0.5]


def test_features_with_words_of_identifiers_stay_features():
    names = ["doppler_index", "sample_1", "rise_time", "t", "id_3"]
    assert RowReader(io.StringIO(",".join(["label", *names]))).feature_names == names


@pytest.mark.parametrize(
    ("line", "message"),
    [
        ("21,1,2,0", "label is '21'; expected 0 to 20"),
        ("1.5,1,2,0", "label is '1.5'; expected 0 to 20"),
        ("1,oops,2,0", "a is 'oops'; expected a finite float32"),
        ("1,nan,2,0", "a is 'nan'; expected a finite float32"),
        ("1,1,1e39,0", "b is '1e39'; expected a finite float32"),
        ("1,1,2", "3 columns; the header has 4"),
        ('1,"1,2,0', "2 columns; the header has 4"),
        ('1,1,2,"0', "a quoted cell has no closing quote"),
        ("1,1,2,0,", "5 columns; the header has 4"),
        ("1,1,2,01/02/2027", "time is '01/02/2027'; expected Unix time or a date that starts"),
        pytest.param(2 * MAX_RECORD_LENGTH * "1", "more than 1048576 characters", id="long-line"),
    ],
)
def test_invalid_row_names_its_line_and_spares_the_next(line, message):
    invalid_row, next_row = parse_rows(f"label,a,b,time\n\n{line}\n4,1,2,0\n")
    assert invalid_row.message.startswith(f"line 3: {message}")
    assert next_row == (2, [1, 2], 4, 0)


@pytest.mark.parametrize("empty_value", ["", "NA", "nan", "#N/A"])
@pytest.mark.parametrize("window_length", [2, 5, 300])
def test_rolling_feature_stays_a_feature(empty_value, window_length):
    text = "label,a,mean\n" + window_length * f"1,2,{empty_value}\n" + 4 * "1,2,3\n"
    reader = RowReader(io.StringIO(text + f"1,2,{empty_value}\n"))
    rows = list(reader)
    assert all(row.is_warm_up for row in rows[:window_length])
    assert [row.features.tolist() for row in rows[window_length:-1]] == 4 * [[2, 3]]
    assert (rows[-1].is_warm_up, reader.invalid_row_count) == (False, 1)


def test_occasional_number_in_an_empty_column_makes_no_feature():
    text = "label,a,battery\n" + 3 * (9 * "1,2,\n" + "1,2,80\n")
    assert [row[1] for row in parse_rows(text)] == 30 * [[2]]


def test_warm_up_that_never_ends_is_invalid():
    reader = RowReader(io.StringIO("label,a,b\n" + 5 * "1,2,nan\n"))
    assert len(list(reader)) == reader.invalid_row_count == 5


def test_padded_row_that_lost_a_cell_is_invalid():
    rows = parse_rows("a,b,label,\n1,2,3,\n1,3,\n")
    assert rows[1].message == "line 3: 3 columns; the header has 4"


def test_rows_under_a_header_with_other_features_are_invalid():
    rows = parse_rows("label,a,b\n1,2,3\nlabel,a,c\n1,2,3\nlabel,b,a\n1,2,3\n")
    assert [isinstance(row, InvalidRow) for row in rows] == [False, True, True, False]


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("", "no header that names the column 'label'"),
        (1000 * "1,0.5,2\n", "no header"),
        ("people,a\n1,2\n", "'people,a'. If the label column has another name"),
        ("label,time\n", "no numeric feature"),
        ("label,a,A\n", "repeats 'a'"),
        (
            CLEAN_TEXT.encode("utf-16").decode(errors="replace"),
            "UTF-16; save the file as CSV UTF-8",
        ),
        (
            "label," + ",".join(f"f{n}" for n in range(51_200)),
            "51,200 features; the limit is 16,384",
        ),
    ],
    ids=["empty", "numbers", "label", "features", "repeated", "utf-16", "wide"],
)
def test_invalid_header_is_refused(text, message):
    with pytest.raises(ValueError, match=message):
        parse_rows(text)


@pytest.mark.parametrize(
    ("text", "expected_seconds"),
    [
        ("1801011012", 1801011012),
        # ISO 8601 would read this as 1801-01-10T23:45.
        ("1801011012345", 1801011012.345),
        ("1801011012000000", 1801011012),
        ("1801011012000000000", 1801011012),
        ("20270108", 1799366400),
        ("202701081325", 1799414700),
        ("20270108132500", 1799414700),
        ("2027/01/08", 1799366400),
        ("2027-1-8 1:25 PM", 1799414700),
        ("2027-01-08 13:25:00 UTC", 1799414700),
        ("2027-01-08 14:25:00 +0100", 1799414700),
        ("08.01.2027 13:25", 1799414700),
        ("Jan 8, 2027 13:25", 1799414700),
    ],
)
def test_time_formats(text, expected_seconds):
    assert TimeParser("time").parse_time(text) == expected_seconds


def test_file_with_day_numbers_is_refused():
    with pytest.raises(ValueError, match=r"line 2: time is '46395\.5'.*--time-format excel"):
        parse_rows("time,label,a\n46395.5,1,0.5\n46396.5,1,0.7\n")


@pytest.mark.parametrize(
    ("name", "time_format", "expected_seconds"),
    [
        ("time", "excel", 1799414700),
        ("time", "seconds", 46395.5590278),
        ("time_s", None, 46395.5590278),
    ],
)
def test_format_or_name_gives_the_unit_of_a_day_number(name, time_format, expected_seconds):
    parser = TimeParser(name, time_format, is_file=True)
    assert parser.parse_time("46395.5590278") == expected_seconds


def test_piped_day_numbers_are_refused_at_their_first_step():
    parser = TimeParser("time")
    for _ in range(2):
        parser.parse_time("46395.5")
    with pytest.raises(ValueError, match="--time-format excel"):
        parser.parse_time("46395.5000694")


@pytest.mark.parametrize(
    ("is_file", "seconds"),
    [(False, [46395.5, 46396, 46396.001]), (True, [43830, 43831, 43831.001])],
)
def test_uptime_is_not_taken_for_day_numbers(is_file, seconds):
    parser = TimeParser("time", is_file=is_file)
    assert [parser.parse_time(str(value)) for value in seconds] == seconds


def test_uptime_never_turns_into_a_date():
    parser = TimeParser("time")
    assert [parser.parse_time(text) for text in ("20270099", "20270101")] == [20270099, 20270101]


def test_wrong_first_time_does_not_decide_the_format():
    parser = TimeParser("time")
    assert [parser.parse_time(text) for text in ("0", "20270108132500")] == [0, 1799414700]


def test_counters_are_found_by_their_values():
    random = np.random.default_rng(0)
    steps = random.uniform(1, 9, 32)
    counters = [np.arange(32) / 10, np.cumsum(steps.round()), 1.8e9 + np.cumsum(steps)]
    features = [random.integers(0, 60, 32), np.cumsum(steps), np.zeros(32)]
    is_counter = find_counter_columns(np.column_stack(counters + features))
    assert is_counter.tolist() == 3 * [True] + 3 * [False]
