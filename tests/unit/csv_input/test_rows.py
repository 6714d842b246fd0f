import io

import numpy as np
import pytest

from protoblend.csv_input.cells import AmbiguousInputError
from protoblend.csv_input.columns import ColumnOptions
from protoblend.csv_input.records import MAX_RECORD_LENGTH
from protoblend.csv_input.rows import InvalidRow, RowReader, find_counter_columns
from tests.support.agent_rows import PipeInput

CLEAN_TEXT = "time,a,b,label\n60,0.5,-2,3\n120,1,4,\n"
CLEAN_ROWS = [(1, [0.5, -2], 3, 60), (2, [1, 4], None, 120)]


def parse_rows(text, **options):
    return [
        row
        if isinstance(row, InvalidRow)
        else (row.number, row.features.tolist(), row.label, row.time and row.time.seconds)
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
        'time,note,a,b,label,remark\n60,"wet, cold",0.5,-2,3,\n120,dry,1,4,,x\n',
        "sep=,\n# The label, time and features\nrst:0x1 (POWERON),boot:0x13\n" + CLEAN_TEXT,
        "# time,a,b,label\n60,0.5,-2,3\n# 90,7,7,7\n120,1,4,\n",
        "time,a,b,label\n60,0.5,-2,3\nb,label,a,time\n4,,1,120\n",
        'time,a,b,label,"sample\nnote"\n60,0.5,-2,3,"wet,\n\n# ""cold""\n"\n120,1,4,,dry\n',
        "device,time,a,b,label\n#4 bus,60,0.5,-2,3\n# x,90,7,7,7\n#end, ok\n#4 bus,120,1,4,\n",
        "vehicle,time,a,b,label\n#4 bus,60,0.5,-2,3\n#4 bus,120,1,4,\n",
        "time,a,,b,label\n60,0.5,,\N{MINUS SIGN}2,3\n120,1,,4,\n",
        'time,a,b,label\n60,"0,5",-2,3\n120,1,4,\n',
        "time\ta\tb\tlabel\n60\t0,5\t-2\t3\n120\t1\t4\t\n",
        "id,time,a,b,label\n1,60,0.5,-2,3\n2,120,1,4,\n",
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
        ("1,oops,2,9", "a is 'oops'; expected one finite number"),
        ("1,nan,2,0", "a is 'nan'; expected one finite number"),
        ("1,1,1e39,0", "b is '1e39'; expected one finite number"),
        ("1,1,2", "3 columns; the header has 4"),
        ('1,"1,2,0', "2 columns; the header has 4"),
        ('1,1,2,"0', "a quoted cell has no closing quote"),
        ("1,1,2,0,", "5 columns; the header has 4"),
        ("1,1,2,01/02/27", "time is '01/02/27'; expected Unix time or a date that starts"),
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


@pytest.mark.parametrize("stream_type", [io.StringIO, PipeInput])
@pytest.mark.parametrize("cell", ["dry", "", "1.2.3", "24:0a:c4:00:00:01"])
def test_column_without_numbers_is_refused_until_it_is_ignored(stream_type, cell):
    text = "label,a,extra\n" + 3 * f"1,2,{cell}\n"
    reader = RowReader(stream_type(text))
    messages = [row.message for row in reader]
    assert messages[0].startswith(f"line 2: extra is {cell!r}")
    assert messages[0].endswith("pass --ignore-column extra")
    assert reader.invalid_row_count == 3
    assert [row[1] for row in parse_rows(text, ignored=["extra"])] == 3 * [[2]]


@pytest.mark.parametrize("cell", ["1 234", "(5)", "5-", "1+2j", "(1-2j)", "[1 2 3]", "5 dB", "1_0"])
def test_measurement_in_another_notation_is_never_dropped(cell):
    for row in parse_rows("label,a,csi\n" + 3 * f"1,2,{cell}\n"):
        assert f"csi is {cell!r}; expected one finite number" in row.message
        assert "--ignore-column" not in row.message


def test_separator_that_may_group_thousands_is_refused():
    (row,) = parse_rows(text := "label\ta\n1\t1,234\n")
    assert "pass --decimal-comma" in row.message
    assert parse_rows(text, has_decimal_comma=True)[0][1] == [1.234]
    assert "a is '1.234'" in parse_rows("label;a;b\n1;1.234;0,5\n")[0].message
    assert parse_rows("label;a;b\n1;1.234;0.5\n")[0][1] == [1.234, 0.5]


@pytest.mark.parametrize("name", ["room", "device_id", "Vehicle", "mac", "id", "entity_id"])
def test_rows_of_two_sites_are_refused_until_one_is_selected(name):
    text = f"{name},label,a\n" + 2 * "17,1,2\n18,3,4\n"
    message = f"line [34]: {name.lower()} is .* --where {name.lower()}=17; otherwise pass --ignore"
    with pytest.raises(AmbiguousInputError, match=message):
        parse_rows(text)
    assert parse_rows(text, filters=[(name, "18")]) == [(2, [4], 3, None), (4, [4], 3, None)]
    assert len(parse_rows(text, ignored=[name])) == 4
    with pytest.raises(AmbiguousInputError, match=r"no line has '.*=19'; check --where"):
        parse_rows(text, filters=[(name, "19")])


def test_filter_hides_no_header_and_takes_no_row_for_one():
    text = "room,label,a\nAula,1,2\nclassroom,NA,inf\nx,3,4\na,room,label\n5,x,6\n"
    assert [row[1:3] for row in parse_rows(text, filters=[("room", "x")])] == [([4], 3), ([5], 6)]


def test_saved_features_are_read_whatever_else_the_header_has(caplog):
    text = "room,weather,zone,label,a,timestamp,time\n1,wet,5,3,4,1,2\n2,dry,6,3,4,1,9\n"
    reader = RowReader(io.StringIO(text), saved_names=["a", "zone"], is_strict=False)
    rows = [(row.features.tolist(), row.time and row.time.seconds) for row in reader]
    assert rows == [([4, 5], 2), ([4, 6], None)]
    assert reader.list_unused_names() == ["room", "weather", "timestamp"]
    assert "--where room=1" in caplog.text
    assert "pass one of them as --time-column" in caplog.text


def test_warm_up_that_never_ends_is_invalid():
    reader = RowReader(io.StringIO("label,a,b\n" + 5 * "1,2,nan\n"))
    assert len(list(reader)) == reader.invalid_row_count == 5


def test_padded_row_that_lost_a_cell_is_invalid():
    rows = parse_rows("a,b,label,\n1,2,3,\n1,3,\n")
    assert rows[1].message == "line 3: 3 columns; the header has 4"


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("", "no header that names the column 'label'"),
        (1000 * "1,0.5,2\n", "no header"),
        ("people,a\n1,2\n", "'people,a'. If the label column has another name"),
        ("label,time\n", "no feature column"),
        ("label,a,A\n", "repeats 'a'"),
        (
            CLEAN_TEXT.encode("utf-16").decode(errors="replace"),
            "UTF-16; save the file as CSV UTF-8",
        ),
    ],
    ids=["empty", "numbers", "label", "features", "repeated", "utf-16"],
)
def test_invalid_header_is_refused(text, message):
    with pytest.raises(ValueError, match=message):
        parse_rows(text)


def test_counters_are_found_by_their_values():
    random = np.random.default_rng(0)
    steps = random.uniform(1, 9, 32)
    counters = [np.arange(32) / 10, np.cumsum(steps.round()), 1.8e9 + np.cumsum(steps)]
    features = [random.integers(0, 60, 32), np.cumsum(steps), np.zeros(32)]
    is_counter = find_counter_columns(np.column_stack(counters + features))
    assert is_counter.tolist() == 3 * [True] + 3 * [False]
