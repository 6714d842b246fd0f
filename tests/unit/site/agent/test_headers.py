"""No single line decides how the later ones are read."""

import io
import itertools
import os
import select

import pytest

from protoblend.runtime.csv_records import open_csv
from protoblend.site.agent.columns import ColumnOptions
from protoblend.site.agent.rows import Row, RowReader
from tests.support.agent_rows import PipeInput

VALUES = {"time": "1800000060", "label": "12", "a": "-13.5", "b": "2e3", "note": "ok", "seq": "7"}
EXPECTED_ROW = ({"a": -13.5, "b": 2000}, 12, 1800000060)


def format_run(names, delimiter=",", quote=""):
    header = delimiter.join(quote + name + quote for name in names)
    return header + "\n" + 3 * (delimiter.join(map(VALUES.get, names)) + "\n")


def read_rows(text, **options):
    reader = RowReader(io.StringIO(text), ColumnOptions(**options))
    rows = [
        (dict(zip(reader.feature_names, row.features, strict=True)), row.label, row.time)
        for row in reader
        if isinstance(row, Row)
    ]
    return rows, reader.invalid_row_count


@pytest.mark.parametrize("first_name", ["time", "label", "a", "note"])
@pytest.mark.parametrize(("delimiter", "quote"), [(",", ""), (";", ""), (",", '"')])
def test_restart_at_any_character_of_a_row_costs_only_that_row(first_name, delimiter, quote):
    names = list(dict.fromkeys([first_name, "time", "label", "a", "note", "b"]))
    first_run = format_run(names)
    row = first_run.splitlines()[1]
    shorter_names = [name for name in names if name != "note"]
    for later_names in names, names[::-1], ["seq", *names], shorter_names:
        for length in range(len(row) + 1):
            text = first_run + row[:length] + format_run(later_names, delimiter, quote)
            # `ok` and `b` give `okb`, which may be the name of another feature.
            if first_name == "note" and length in (1, 2) and later_names != names:
                continue
            rows, invalid_count = read_rows(text)
            assert rows == 6 * [EXPECTED_ROW], text
            assert invalid_count <= bool(length), text


@pytest.mark.parametrize(
    "line",
    [
        "label",
        "warning,label,missing",
        "1800000060,3,oops,1,label",
        "time,label,a,b",
        "time,label,time,label,a,b,note",
        "time,label,a,b,note1800000060,3,1,2,ok",
        "time,label,\N{REPLACEMENT CHARACTER},b,note",
    ],
)
def test_line_that_resembles_a_header_is_one_invalid_row(line):
    header, rows = format_run(["time", "label", "a", "b", "note"]).split("\n", 1)
    assert read_rows(f"{header}\n{rows}{line}\n{rows}") == (6 * [EXPECTED_ROW], 1)


def test_short_first_row_does_not_shorten_a_new_header():
    header, rows = format_run(["seq", "time", "a", "b", "label"]).split("\n", 1)
    text = format_run(["time", "a", "b", "label"]) + f"{header}\n7,1800000060,1,3\n{rows}"
    assert read_rows(text) == (6 * [EXPECTED_ROW], 1)


def test_later_header_may_lack_an_ignored_column():
    names = ["time", "label", "a", "b"]
    text = format_run([*names, "seq"]) + format_run(names)
    assert read_rows(text, ignored=["seq"]) == (6 * [EXPECTED_ROW], 0)


def test_moved_features_are_not_read_by_position_without_a_label_column():
    text = format_run(["time", "label", "a", "b"]) + "time,people,b,a\n1,2,3,4\n"
    assert read_rows(text) == (3 * [EXPECTED_ROW], 2)


@pytest.mark.parametrize("later_value", ["", "dry"])
def test_number_in_only_the_first_row_of_a_file_makes_no_feature(later_value):
    text = "label,a,weather\n1,2,5\n" + 9 * f"1,2,{later_value}\n"
    assert read_rows(text) == (10 * [({"a": 2}, 1, None)], 0)


def test_number_in_only_the_first_row_of_a_pipe_makes_no_feature():
    reader = RowReader(PipeInput("label,a,weather\n1,2,5\n" + 9 * "1,2,dry\n"))
    assert reader.feature_names == ["a"]


def test_first_header_may_continue_a_torn_line():
    text = "1800000000,,13.03,1" + format_run(["time", "label", "a", "b"])
    assert read_rows(text)[0] == 3 * [EXPECTED_ROW]


@pytest.mark.parametrize("header", ["label,a,b", "# label,a,b"])
def test_spreadsheet_error_in_the_first_cell_is_no_comment(header):
    text = f"{header}\n#N/A,1,2\n#REF!,1,2\n#3,1,2\n####\n"
    assert read_rows(text) == ([({"a": 1, "b": 2}, None, None)], 1)


@pytest.mark.parametrize(
    ("line", "max_line_count"),
    [("60 nan 0.5 2", 20), ('{"time": 60, "label": null, "a": 0.5}', 20), ("QUJD", 1000)],
)
def test_pipe_in_another_format_is_refused(line, max_line_count, caplog):
    stream = PipeInput((max_line_count + 1) * f"{line}\n")
    with pytest.raises(ValueError, match=r"no header .* separated by commas"):
        RowReader(stream)
    assert stream.read() == f"{line}\n"
    assert "header" in caplog.text


@pytest.mark.parametrize("start", ["", "1,2\nlabel,b,c\n"])
def test_pipe_without_a_valid_row_under_its_header_is_refused(start):
    reader = RowReader(PipeInput(f"label,a\n{start}" + 2000 * "1,2,3\n"), reads_ahead=False)
    with pytest.raises(ValueError, match=r"none of 1,000 rows .* 3 columns; the header has 2"):
        list(reader)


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
        reader = RowReader(stream, reads_ahead=False)
        reader.drop_text_columns(may_revise=True)
        assert [row.label for row in itertools.islice(reader, 2)] == [12, 3]


@pytest.mark.parametrize(
    ("stream_type", "line"),
    [
        *itertools.product([io.StringIO, PipeInput], ["subcarrier 3: gain 1.03", "gain[3]=6"]),
        (io.StringIO, "1.03 0.98"),
    ],
)
def test_settings_may_precede_the_header(stream_type, line):
    (row,) = RowReader(stream_type(256 * f"{line}\n" + "label,a\n3,1\n"))
    assert row.label == 3


@pytest.mark.parametrize(
    "line",
    [
        '\ufeff"time","label","a","b"',
        "#####, recording 2",
        "#restart!, run 2",
        "# columns: a, b, label, time",
    ],
)
def test_repeated_header_or_comment_changes_no_row(line):
    header, rows = format_run(["time", "label", "a", "b"]).split("\n", 1)
    assert read_rows(f"{header}\n{rows}{line}\n{rows}") == (6 * [EXPECTED_ROW], 0)


@pytest.mark.parametrize("line", ['{"level": 30, "pid": 1}', '{"label": "radio", "channel": 3}'])
def test_json_log_may_precede_the_header(line):
    (row,) = RowReader(PipeInput(256 * f"{line}\n" + "label,a\n3,1\n"))
    assert row.label == 3


@pytest.mark.parametrize("line", ["# time;label;a;b", "# label,a,b", "time;label;a;b", "a,moved,,"])
def test_comment_or_note_delays_no_row_of_a_pipe(line):
    header, row, *_ = format_run(["time", "label", "a", "b"]).splitlines(keepends=True)
    stream = PipeInput(f"{header}{line}\n{row}{row}")
    next(item for item in RowReader(stream, reads_ahead=False) if isinstance(item, Row))
    assert stream.read() == row


@pytest.mark.parametrize("line", ["# time;label;a;b", "# label,a,b"])
def test_list_of_columns_may_start_a_long_comment(line):
    header, rows = format_run(["time", "label", "a", "b"]).split("\n", 1)
    text = f"{header}\n{line}\n" + 40 * "# setting\n" + rows
    assert read_rows(text) == (3 * [EXPECTED_ROW], 0)


@pytest.mark.parametrize("line", ["12label,x,y", "label,,x", ",label,x", "label,0,1"])
def test_rows_under_a_torn_or_padded_header_with_other_features_are_invalid(line):
    rows = 3 * ("1,,3\n" if ",," in line else "1,2,3\n")
    text = f"label,a,b\n4,5,6\n{line}\n{rows}"
    assert read_rows(text, features=["a", "b"]) == ([({"a": 5, "b": 6}, 4, None)], 4)


@pytest.mark.parametrize("line", ["lalabel,x,y", "label,a,label,x,y", "label,a,x,y,label"])
def test_rows_under_a_header_with_other_features_that_continues_a_header_are_invalid(line):
    text = "label,a,b\n" + 3 * "4,5,6\n" + f"{line}\n" + 3 * "1,2,3\n"
    assert read_rows(text) == (3 * [({"a": 5, "b": 6}, 4, None)], 4)


def test_header_with_numeric_names_may_continue_a_header_with_another_delimiter():
    text = "label,0,1,2\n" + 3 * "4,5,6,7\n" + "label,0,label;2;1;0\n" + 3 * "4;7;6;5\n"
    assert read_rows(text) == (6 * [({"0": 5, "1": 6, "2": 7}, 4, None)], 1)


def test_absent_label_may_end_with_the_name_of_its_column():
    text = "n,a,b\n4,5,6\nnan,nan,7\n4,5,6\n"
    assert read_rows(text, label="n") == (2 * [({"a": 5, "b": 6}, 4, None)], 1)


@pytest.mark.parametrize(
    ("label", "line"),
    [
        ("y", "lobby,NA,NA"),
        ("y", "lobby,2027-01-08 09:00:00,lost"),
        ("count", "headcount,dB,dB"),
        ("pax", "3pax,5.5,6"),
        ("n", "nan,9.1,9.nan,5.5,6.5"),
    ],
)
def test_row_whose_cell_ends_with_the_name_of_the_label_affects_no_row(label, line):
    text = f"{label},a,b\n4,5,6\n{line}\n" + 2 * "4,5,6\n"
    assert read_rows(text, label=label) == (3 * [({"a": 5, "b": 6}, 4, None)], 1)


def test_torn_header_with_other_decimal_names_is_no_row():
    text = "n,2412.0,2412.5\n4,5,6\n4,5n,2462.0,2462.5\n" + 3 * "1,2,3\n"
    assert read_rows(text, label="n") == ([({"2412.0": 5, "2412.5": 6}, 4, None)], 4)


@pytest.mark.parametrize("settings", ["channel,6\nbandwidth,40\n", "42\n43\n"])
@pytest.mark.parametrize(
    ("names", "delimiter"),
    [
        (["time", "label", "b", "a"], ","),
        (["time", "label", "a", "b", "seq"], ","),
        (["time", "label", "a", "b"], ";"),
    ],
)
def test_settings_under_a_later_header_do_not_hide_it(settings, names, delimiter):
    later_run = format_run(names, delimiter).replace("\n", "\n" + settings, 1)
    assert read_rows(format_run(["time", "label", "a", "b"]) + later_run)[0] == 6 * [EXPECTED_ROW]


STALLS_PIPE = pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="wide_comment_stalls_pipe: a row that starts with `#` cannot refute a wider header",
)


@pytest.mark.parametrize(
    "comment",
    [
        "# counter offline, rows have no label",
        pytest.param("# device, label, a, b, in this order", marks=STALLS_PIPE),
    ],
)
def test_comment_withholds_no_row_whose_first_cell_starts_like_a_comment(comment):
    row = "#4 bus,4,5,6\n"
    text = f"device,label,a,b\n{row}{comment}\n" + 2000 * row
    stream = PipeInput(text)
    reader = RowReader(stream, ColumnOptions(features=["a", "b"]), reads_ahead=False)
    assert all(isinstance(row, Row) for row in itertools.islice(reader, 2))
    assert text[: stream.tell()].count(row) <= 3


def test_settings_do_not_cut_a_first_header_that_starts_with_a_number():
    text = "-2,-1,1,2,label\nchannel,6\nbandwidth,40\n" + 3 * "5,6,7,8,4\n"
    assert read_rows(text)[0] == 3 * [({"-2": 5, "-1": 6, "1": 7, "2": 8}, 4, None)]


@pytest.mark.parametrize(
    "later_lines",
    ["#a,b,label,seq\n" + 3 * "#1,2,3,7\n", "1,2a,b,label\n#gain,1.1\n#offset,0.3\n"],
)
def test_comments_give_no_column_count_to_a_later_header(later_lines):
    rows = 3 * "5,6,4\n"
    text = f"a,b,label\n{rows}{later_lines}{rows}"
    assert read_rows(text)[0] == 6 * [({"a": 5, "b": 6}, 4, None)]


@pytest.mark.parametrize(("marker", "torn_text"), [("# ", ""), ("", "nan,1,2")])
def test_a_pipe_ends_under_a_later_header_with_fewer_features(marker, torn_text):
    text = f"{marker}label,a,b,c\n1,2,3,4\n{torn_text}{marker}label,a\n" + 3000 * "1,2\n"
    with pytest.raises(ValueError, match="rows"):
        list(RowReader(PipeInput(text), reads_ahead=False))


@pytest.mark.parametrize(
    ("line", "row", "expected_count"),
    [("a,x,y,label", "1,2,3,4", 3), ("9.8c,b,a,label", "7,6,5,4", 6)],
)
def test_settings_hide_no_header_that_lacks_an_intact_feature_name(line, row, expected_count):
    text = "a,b,c,label\n" + 3 * "5,6,7,4\n" + f"{line}\nchannel,6\nwidth,40\n" + 3 * f"{row}\n"
    assert read_rows(text)[0] == expected_count * [({"a": 5, "b": 6, "c": 7}, 4, None)]


def test_later_header_may_drop_a_column_if_every_line_has_a_trailing_delimiter():
    text = "seq,a,label,\n1,5,4,\na,label,\n" + 2 * "5,4,\n"
    assert read_rows(text, features=["a"]) == (3 * [({"a": 5}, 4, None)], 0)


def test_many_settings_do_not_cut_a_first_header_that_starts_with_a_number():
    text = "-2,-1,1,label\n" + 20 * "gain,6\n" + 3 * "5,6,7,4\n"
    assert read_rows(text)[0] == 3 * [({"-2": 5, "-1": 6, "1": 7}, 4, None)]


@pytest.mark.xfail(
    strict=True,
    raises=(AssertionError, ValueError),
    reason="wide_torn_row_before_first_header: its rows are as short as settings",
)
def test_first_header_may_continue_a_row_that_is_wider_than_it():
    text = "9,2,3,4,5,6,7a,b,label\n" + 3 * "5,6,4\n"
    assert read_rows(text)[0] == 3 * [({"a": 5, "b": 6}, 4, None)]


def test_comment_of_the_old_width_does_not_cut_a_commented_header():
    text = "#a,b,label\n5,6,4\n#a,b,label,seq\n#gain,1.1,1.2\n" + 3 * "5,6,4,7\n"
    assert read_rows(text)[0] == 4 * [({"a": 5, "b": 6}, 4, None)]


def test_header_with_a_trailing_delimiter_may_continue_a_row():
    run = "label,a,b,\n" + 3 * "4,5,6\n"
    assert read_rows(f"{run}4,5{run}") == (6 * [({"a": 5, "b": 6}, 4, None)], 1)


def mark_ambiguous(name, cause, *values):
    mark = pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"{name}: {cause}")
    return pytest.param(*values, marks=mark, id=name)


@pytest.mark.parametrize(
    ("header", "line"),
    [
        mark_ambiguous(
            "note_taken_for_header",
            "it has the header's width and names the label",
            "label,a,b",
            "label,checked,ok",
        ),
        mark_ambiguous(
            "column_list_taken_for_header",
            "`savetxt` writes a header as such a comment",
            "label,a,b",
            "# label,b,a",
        ),
        mark_ambiguous(
            "cut_header_renames_feature",
            "its last name may be another feature's",
            "# label,a,b2",
            "# label,a,b",
        ),
        mark_ambiguous(
            "row_taken_for_numeric_header",
            "its label is text, and its values are all names",
            "label,0,1",
            "unknown,1,0",
        ),
    ],
)
def test_ambiguous_line_affects_no_row(header, line):
    rows = 3 * "4,5,6\n"
    assert read_rows(f"{header}\n{rows}{line}\n{rows}")[0] == read_rows(f"{header}\n{2 * rows}")[0]


@pytest.mark.parametrize(
    ("header", "line"),
    [
        mark_ambiguous(
            "renamed_label_hides_header", "it keeps too few names", "label,a,b", "people,x,y"
        ),
        mark_ambiguous(
            "spaced_names_hide_header",
            "new names with a space are taken for prose",
            "# label,link 0,link 1",
            "# label,link 2,link 3",
        ),
        mark_ambiguous(
            "torn_text_hides_header",
            "the line is taken for a row with an invalid label",
            "label,0,1",
            "bootlabel,2,3",
        ),
        mark_ambiguous(
            "torn_decimal_header_is_overlooked",
            "its names are taken for a row's values",
            "label,a,b",
            "4,5label,2412.5,2413.5",
        ),
    ],
)
def test_rows_under_an_ambiguous_header_with_other_features_are_skipped(header, line):
    rows = 3 * "4,5,6\n"
    assert read_rows(f"{header}\n{rows}{line}\n{rows}")[0] == read_rows(f"{header}\n{rows}")[0]


@pytest.mark.parametrize(
    "later_lines",
    [
        mark_ambiguous(
            "torn_word_renames_column",
            "`disconna` may be another column's name",
            "wifi disconna,b,label\n5,6,4\n",
        ),
        mark_ambiguous(
            "torn_comment_resembles_column_list",
            "a comment such as `columns b,a` is no header",
            "# gain set to b,a,label\n6,5,4\n",
        ),
        mark_ambiguous(
            "cut_row_hides_commented_header",
            "one row of the old width refutes the comment",
            "# seq,a,b,label\n7,5,\n7,5,6,4\n7,5,6,4\n",
        ),
        mark_ambiguous(
            "trailing_delimiter_shifts_changed_header",
            "its empty last cell counts as a column",
            "1,2a,b,label,seq,\n5,6,4,7\n5,6,4,7\n",
        ),
        mark_ambiguous(
            "wide_settings_hide_header",
            "two lines of equal width are taken for rows under a torn header",
            "b,seq,a,label\nconfig,channel,6\nconfig,bandwidth,40\n6,7,5,4\n6,7,5,4\n",
        ),
    ],
)
def test_rows_under_an_ambiguous_header_with_the_same_features_are_read(later_lines):
    rows, _ = read_rows("a,b,label\n" + 3 * "1,2,3\n" + later_lines)
    assert rows[-1] == ({"a": 5, "b": 6}, 4, None)


@pytest.mark.parametrize(
    "text",
    [
        mark_ambiguous(
            "padded_header_after_second_cell",
            "the rows' trailing delimiter makes them as wide as the torn line's names",
            "a,label,\n5,4,\n5,a,label,\n5,4,\n5,4,\n",
        ),
        mark_ambiguous(
            "padded_torn_header_drops_first_column",
            "the rows' trailing delimiter hides the torn cell",
            "seq,label,a,\n1,4,5,\n1,4,label,a,\n4,5,\n4,5,\n",
        ),
        mark_ambiguous(
            "first_header_after_first_cell",
            "`5a` may be a feature's name",
            "5a,label\n5,4\na,label\n5,4\n5,4\n",
        ),
    ],
)
def test_every_row_is_read_around_a_header_that_continues_a_first_or_second_cell(text):
    rows, _ = read_rows(text)
    assert [(features.get("a"), label) for features, label, _ in rows] == 3 * [(5, 4)]
