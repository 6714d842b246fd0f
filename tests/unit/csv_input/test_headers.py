"""A line is a header by its own text. One that may be another header ends the input."""

import contextlib
import io
import itertools
import os
import select
import shlex

import pytest

from protoblend.csv_input.cells import AmbiguousInputError
from protoblend.csv_input.columns import ColumnOptions
from protoblend.csv_input.records import open_csv
from protoblend.csv_input.rows import Row, RowReader
from tests.support.agent_rows import PipeInput
from tests.support.promises import BrokenPromiseError, check_promise

VALUES = {"time": "1800000060", "label": "12", "a": "-13.5", "b": "2e3", "note": "ok", "seq": "7"}
EXPECTED_ROW = ({"a": -13.5, "b": 2000}, 12, 1800000060)
ROWS = 3 * "4,5,6\n"


def format_run(names, delimiter=",", quote=""):
    header = delimiter.join(quote + name + quote for name in names)
    return header + "\n" + 3 * (delimiter.join(map(VALUES.get, names)) + "\n")


def read_rows(text, saved_names=(), **options):
    """Return the valid rows, and the refusal or else the number of invalid rows."""
    reader, rows = RowReader(PipeInput(text), ColumnOptions(**options), saved_names=saved_names), []
    try:
        for row in reader:
            if isinstance(row, Row):
                features = dict(zip(reader.feature_names, row.features, strict=True))
                rows.append((features, row.label, row.time and row.time.seconds))
    except AmbiguousInputError as error:
        return rows, str(error)
    return rows, reader.invalid_row_count


@pytest.mark.parametrize("first_name", ["time", "label", "a"])
@pytest.mark.parametrize(("delimiter", "quote"), [(",", ""), (";", ""), (",", '"')])
def test_restart_at_any_character_of_a_row_costs_only_that_row(first_name, delimiter, quote):
    names = list(dict.fromkeys([first_name, "time", "label", "a", "b"]))
    run = format_run(names, delimiter, quote)
    row = run.splitlines()[1]
    for length in range(len(row) + 1):
        assert read_rows(run + row[:length] + run) == (6 * [EXPECTED_ROW], 0), row[:length]


@pytest.mark.parametrize("delimiter", ",;\t|")
@pytest.mark.parametrize("extra_names", [[], ["seq"], ["note", "seq"]])
def test_later_header_may_have_any_order_delimiter_and_identifiers(delimiter, extra_names):
    first_run = format_run(["time", "label", "a", "b", "note"])
    for names in itertools.permutations(["time", "label", "a", "b"]):
        text = first_run + format_run([*extra_names, *names], delimiter)
        assert read_rows(text) == (6 * [EXPECTED_ROW], 0)


def test_later_header_may_lack_an_ignored_column():
    names = ["time", "label", "a", "b"]
    text = format_run([*names, "seq"]) + format_run(names)
    assert read_rows(text, ignored=["seq"]) == (6 * [EXPECTED_ROW], 0)


@pytest.mark.parametrize(
    ("header", "line"),
    [
        pytest.param("label,a,b", "label,checked,ok", id="note_taken_for_header"),
        pytest.param("label,a,b", "# label,b,a", id="column_list_taken_for_header"),
        pytest.param("# label,a,b2", "# label,a,b", id="cut_header_renames_feature"),
        pytest.param("label,0,1", "unknown,1,0", id="row_taken_for_numeric_header"),
        pytest.param("label,a,b", "people,x,y", id="renamed_label_hides_header"),
        pytest.param("# label,f 0,f 1", "# label,f 2,f 3", id="spaced_names_hide_header"),
        pytest.param("label,0,1", "bootlabel,2,3", id="torn_text_hides_header"),
        pytest.param("label,a,b", "4,5label,2412.5,2413.5", id="torn_decimal_header_is_overlooked"),
        pytest.param("a,b,label", "wifi disconna,b,label", id="torn_word_renames_column"),
        pytest.param("a,b,label", "# gain set to b,a,label", id="torn_comment_resembles_list"),
        pytest.param("a,b,label", "# seq,a,b,label", id="cut_row_hides_commented_header"),
        pytest.param("seq,label,a", "1,4,label,a,", id="padded_torn_header_drops_first_column"),
        pytest.param("label,a,b", "# label, a, b, in this order", id="wide_comment_stalls_pipe"),
        ("label,a,b", "label,a,b,rssi"),
        ("label,a,b", "rssi,label,a,b"),
        ("label,a,b", "label;a;c"),
        ("label,a,b", "label,a"),
        ("a,b,label", "delta,b,label"),
        ("label,a,b", "[x],label,*"),
    ],
)
def test_line_that_may_be_another_header_is_refused_until_it_is_ignored(header, line):
    expected_rows, _ = read_rows(f"{header}\n{ROWS}")
    rows, message = read_rows(text := f"{header}\n{ROWS}{line}\n{ROWS}")
    assert rows == expected_rows
    assert message.startswith("line 5 may be a header with other columns than line 1")
    (pattern,) = shlex.split(message.partition("--ignore-line ")[2])
    assert read_rows(text, ignored_lines=[pattern]) == (2 * expected_rows, 0)


@pytest.mark.parametrize(
    "text",
    [
        pytest.param(
            "a,label\n5,4\n1,2a,label,seq,\n5,4,7\n5,4,7\n",
            id="trailing_delimiter_shifts_changed_header",
        ),
        pytest.param(
            "a,label\n5,4\nseq,a,label\nconfig,6,40\nconfig,7,40\n" + 2 * "7,5,4\n",
            id="wide_settings_hide_header",
        ),
        pytest.param(
            "a,label,\n5,4,\n5,a,label,\n5,4,\n5,4,\n", id="padded_header_after_second_cell"
        ),
        pytest.param("5a,label\n5,4\na,label\n5,4\n5,4\n", id="first_header_after_first_cell"),
        pytest.param(
            "9,2,3,4,5,6,7a,label\n" + 3 * "5,4\n", id="wide_torn_row_before_first_header"
        ),
        "a,label,\n5,4\n5,4a,label,\n5,4\n5,4\n",
        "seq,a,label,\n1,5,4,\na,label,\n5,4,\n5,4,\n",
        "# a,label\n5,4\n# gain: 1# label,a\n4,5\n4,5\n",
        "# the columns, label, and more\na,label\n" + 3 * "5,4\n",
    ],
)
def test_every_row_of_a_saved_site_is_read_around_a_torn_or_changed_header(text):
    assert read_rows(text, saved_names=["a"])[0] == 3 * [({"a": 5}, 4, None)]


def test_first_header_of_a_new_site_may_continue_a_row_only_before_a_documented_name():
    text = "1800000000,,13.03,1" + format_run(["time", "label", "a", "b"])
    assert read_rows(text) == (3 * [EXPECTED_ROW], 0)
    assert read_rows("9,2,3,4,5,6,7a,b,label\n" + ROWS) == ([], 3)
    assert "may be a header" in read_rows("5a,label\n5,4\na,label\n5,4\n")[1]


def test_numbers_may_be_names():
    text = "-2,-1,1,2,label\nchannel,6\nbandwidth,40\n" + 3 * "5,6,7,8,4\n"
    assert read_rows(text) == (3 * [({"-2": 5, "-1": 6, "1": 7, "2": 8}, 4, None)], 2)


def test_header_of_only_numbers_is_a_row():
    assert read_rows("label,0,1\n3,0,1\n") == ([({"0": 0, "1": 1}, 3, None)], 0)


def test_renamed_label_beside_two_numeric_names_is_a_garbled_row():
    """`1,people,0` is a header only by its author's intent, and `1,ERR,0` is common."""
    assert read_rows(f"label,a,b\n{ROWS}1,people,0\n")[1] == 1
    assert "may be a header" in read_rows("label,a,b,c\n1,2,3,4\n0,people,1,2\n")[1]


@pytest.mark.parametrize(
    "line",
    [
        "label",
        "warning,label,missing",
        "1800000060,3,oops,1,ok",
        "1800000060,3,nan,nan,ok",
        "I (812) wifi: new:<6,0>, old:<1,0>, ap:<255,255>, sta:<6,0>, prof:1",
        '{"label": "radio", "channel": 3}',
        '1800000060,3,1,2,"stray',
    ],
)
def test_line_that_cannot_be_a_header_is_one_invalid_row(line):
    header, rows = format_run(["time", "label", "a", "b", "note"]).split("\n", 1)
    assert read_rows(f"{header}\n{rows}{line}\n{rows}") == (6 * [EXPECTED_ROW], 1)


@pytest.mark.parametrize(
    "line",
    [
        '\ufeff"time","label","a","b"',
        "#####, recording 2",
        "#restart!, run 2",
        "# time,label,a,b",
        "# columns: time, label, a, b",
        "# counter offline, rows have no label",
        "#1800000060,3,1,2",
    ],
)
def test_repeated_header_or_comment_changes_no_row(line):
    header, rows = format_run(["time", "label", "a", "b"]).split("\n", 1)
    assert read_rows(f"{header}\n{rows}{line}\n{rows}") == (6 * [EXPECTED_ROW], 0)


@pytest.mark.parametrize("line", ["# time;label;a;b", "time,label,a,b", "42", '1,"open'])
def test_no_line_delays_the_next_row_of_a_pipe(line):
    header, row, *_ = format_run(["time", "label", "a", "b"]).splitlines(keepends=True)
    stream = PipeInput(f"{header}{line}\n{row}{row}")
    reader = RowReader(stream)
    assert stream.tell() == len(header)
    next(item for item in reader if isinstance(item, Row))
    assert stream.read() == row


@pytest.mark.parametrize("header", ["label,a,b", "# label,a,b"])
def test_spreadsheet_error_in_the_first_cell_is_no_comment(header):
    text = f"{header}\n#N/A,1,2\n#REF!,1,2\n#3,1,2\n####\n"
    assert read_rows(text) == ([({"a": 1, "b": 2}, None, None)], 1)


@pytest.mark.parametrize(
    ("line", "max_line_count"),
    [("60,,0.5,2", 20), ('{"time": 60, "label": null, "a": 0.5}', 1000), ("QUJD", 1000)],
)
def test_pipe_without_a_header_is_refused(line, max_line_count, caplog):
    stream = PipeInput((max_line_count + 1) * f"{line}\n")
    with pytest.raises(ValueError, match=r"no header .* with commas"):
        RowReader(stream)
    assert stream.read() == f"{line}\n"
    assert "header" in caplog.text


@pytest.mark.parametrize(
    "line", ["subcarrier 3: gain 1.03", "1.03 0.98", '{"level": 30, "pid": 1}']
)
def test_settings_may_precede_the_header(line):
    (row,) = RowReader(PipeInput(256 * f"{line}\n" + "label,a\n3,1\n"))
    assert row.label == 3


@pytest.mark.parametrize(("start", "line"), [("", "1,wet\n"), ("1,2\n", "1,2,3\n")])
def test_pipe_without_a_valid_row_or_with_another_width_is_refused(start, line):
    assert "none of the last 1,000 rows is valid" in read_rows(f"label,a\n{start}" + 2000 * line)[1]


def test_pipe_outlasts_a_long_fault_of_its_sensor():
    rows = list(RowReader(PipeInput("label,a\n1,2\n" + 2000 * "1,inf\n" + "3,4\n")))
    assert rows[-1].label == 3


def test_pause_of_a_nonblocking_input_is_not_its_end(monkeypatch):
    read_descriptor, write_descriptor = os.pipe()
    os.set_blocking(read_descriptor, False)
    # Each part arrives only once the reader waits for it.
    parts = iter([b"a,label\n0.5,1", b"2\n", b"0.5,3\n"])
    monkeypatch.setattr(select, "select", lambda *_: os.write(write_descriptor, next(parts)))
    with open_csv(read_descriptor) as stream, open(write_descriptor, "wb"):
        assert [row.label for row in itertools.islice(RowReader(stream), 2)] == [12, 3]


def test_file_and_pipe_give_the_same_rows():
    text = (
        format_run(["time", "label", "a", "b"]) + "oops\n" + format_run(["b", "a", "label", "time"])
    )
    assert repr(list(RowReader(io.StringIO(text)))) == repr(list(RowReader(PipeInput(text))))


def test_site_of_an_earlier_release_is_not_stopped_by_a_list_of_its_columns():
    text = f"label,a,b\n# columns: b, a, label\n{ROWS}"
    assert [row.label for row in RowReader(PipeInput(text), is_strict=False)] == [4, 4, 4]
    assert "may be a header" in read_rows(text)[1]


@pytest.mark.parametrize(
    "line",
    [
        "WARNING: lost sync, resetting, please wait",
        "NTP sync ok, stratum 2, adjusting system time",
        "# sensor v1.2, started, no time sync",
        "status,ok,battery,87",
    ],
)
def test_site_of_an_earlier_release_is_stopped_by_a_header_but_by_no_log_line(line):
    text = f"time,label,a\n{ROWS}{line}\n{ROWS}"
    rows = list(RowReader(PipeInput(text), is_strict=False))
    assert sum(isinstance(row, Row) for row in rows) == 6
    for header in "time,label,b", "time,people,a", "5label,x,y":
        with pytest.raises(AmbiguousInputError, match="may be a header"):
            list(RowReader(PipeInput(f"{text}{header}\n"), is_strict=False))


@pytest.mark.parametrize(
    "header",
    ["x,y,people", "x, y, people", "RSSI 1,RSSI 2,Head count", "# x,y,people", "4,1.x,y,people"],
)
def test_site_of_an_earlier_release_reads_no_row_under_a_wholly_renamed_header(header):
    rows = []
    with pytest.raises(AmbiguousInputError, match="may be a header"):
        rows.extend(RowReader(PipeInput(f"label,a,b\n{ROWS}{header}\n{ROWS}"), is_strict=False))
    assert [type(row) for row in rows] == 3 * [Row]


def test_site_of_an_earlier_release_passes_a_log_line_like_a_header_with_the_advised_option():
    text = f"label,a,b\n{ROWS}INFO,wifi,connected\n{ROWS}"
    with pytest.raises(AmbiguousInputError) as error:
        list(RowReader(PipeInput(text), is_strict=False))
    options = ColumnOptions(ignored_lines=shlex.split(str(error.value).split("--ignore-line ")[1]))
    assert len(list(RowReader(PipeInput(text), options, is_strict=False))) == 6


@pytest.mark.xfail(strict=True, raises=BrokenPromiseError, reason="log_line_stops_narrow_sensor")
def test_log_line_with_commas_does_not_stop_a_new_sensor_of_three_columns():
    reader = RowReader(PipeInput(f"label,a,b\n{ROWS}Link up, channel 1, width 20\n{ROWS}"))
    with check_promise(AmbiguousInputError):
        assert sum(isinstance(row, Row) for row in reader) == 6


@pytest.mark.xfail(strict=True, raises=BrokenPromiseError, reason="prose_header_is_misread")
def test_site_of_an_earlier_release_reads_no_row_under_a_renamed_header_in_prose():
    rows, text = [], f"label,a,b\n{ROWS}RSSI 1, RSSI 2, Head count\n{ROWS}"
    with contextlib.suppress(AmbiguousInputError):
        rows.extend(RowReader(PipeInput(text), is_strict=False))
    assert [type(row) for row in rows[:3]] == 3 * [Row]
    with check_promise():
        assert not any(isinstance(row, Row) and row.label == 4 for row in rows[3:])


def test_line_with_a_unix_time_is_no_header():
    assert read_rows(f"time,label,a\n{ROWS}1800000000,WARN,no signal\n{ROWS}")[1] == 1


def test_advised_pattern_matches_a_log_line_with_other_numbers():
    lines = [f"{time} lost\tsync,resetting,attempt {n}" for n, time in [(9, "9:59"), (10, "10:00")]]
    text = "label,a,b\n" + "".join(f"{ROWS}{line}\n" for line in lines)
    (pattern,) = shlex.split(read_rows(text)[1].partition("--ignore-line ")[2])
    assert read_rows(text, ignored_lines=[pattern]) == read_rows(f"label,a,b\n{2 * ROWS}")
