import io
from datetime import UTC

import pytest

from protoblend.csv_input.columns import ColumnOptions
from protoblend.csv_input.rows import Row, RowReader
from protoblend.site.agent.label_file import read_label_file
from tests.support.agent_rows import PipeInput


@pytest.mark.parametrize("stream_type", [io.StringIO, PipeInput])
@pytest.mark.parametrize(
    ("header", "line", "torn_line"),
    [
        ("label,a", "3,22.45", "3,2"),
        ("label,a", "3,22", "3,2"),
        ("label,a", "3,2.245e+01", "3,2.245"),
        ("label,a,time", "3,0.5,2027-01-08 19:15", "3,0.5,2027-01-08 19"),
        ("label,a,time", "3,0.5,1800000000", "3,0.5,18000"),
    ],
)
def test_torn_last_line_is_invalid(stream_type, header, line, torn_line):
    text = f"{header}\n" + 8 * f"{line}\n"
    assert "ends within this line" in list(RowReader(stream_type(text + torn_line)))[-1].message
    for complete_line in line, f"{torn_line}\n":
        assert isinstance(list(RowReader(stream_type(text + complete_line)))[-1], Row)


@pytest.mark.parametrize("row_count", [8, 3, 1])
def test_label_file_that_ends_within_a_time_is_refused(row_count):
    def read_labels(text):
        return read_label_file(io.StringIO(text), ColumnOptions(time_zone=UTC)).labels

    text = "label,time" + "".join(f"\n{n},{1_800_000_000 + 60 * n}" for n in range(row_count + 1))
    assert read_labels(text) == list(range(row_count + 1))
    with pytest.raises(
        ValueError, match=f"line {row_count + 2}: (the input ends|its time, .* is no Unix)"
    ):
        read_labels(text[:-5])


def test_pipe_that_ends_within_a_label_is_invalid():
    def read_last_row(text):
        return list(RowReader(PipeInput("a,label\n" + text)))[-1]

    assert "ends within this line" in read_last_row("0.5,12\n0.5,1").message
    assert read_last_row("0.5,12\n0.5,12").label == 12
    assert read_last_row("0.5,12\n0.5,1\n").label == read_last_row("0.5,3\n0.5,1").label == 1


@pytest.mark.parametrize("line_end", ["\n", "\r\n"])
@pytest.mark.parametrize("step", [1, -1])
@pytest.mark.parametrize("last_label", ["1", "2", ""])
def test_file_needs_no_last_line_end(line_end, step, last_label):
    rows = [(f"2027-01-08 {hour}:00", "0.5", str(hour - 3)) for hour in range(13, 24)]
    rows = [("time", "a", "label"), *rows, ("2027-01-09 0:00", "0.5", last_label)]
    text = line_end.join(",".join(row[::step]) for row in rows)

    def read_text(text):
        labels = read_label_file(io.StringIO(text, None), ColumnOptions(time_zone=UTC))
        return labels, [(row.label, row.time) for row in RowReader(io.StringIO(text, None))]

    assert read_text(text) == read_text(text + line_end)


@pytest.mark.parametrize(
    "cells",
    [("1800000000.5", "1800000060"), ("2027-01-08 09:00:30", "2027-01-08 9:05")],
)
def test_short_file_may_end_with_a_shorter_complete_time(cells):
    stream = io.StringIO("label,time\n1,{}\n2,{}".format(*cells))
    assert len(read_label_file(stream, ColumnOptions(time_zone=UTC)).labels) == 2


@pytest.mark.parametrize("text", ["a,label\n0.5,12\n0.5,12", "label,a\n3,22\n3,24"])
def test_an_undetectable_cut_changes_only_the_last_row(text):
    """`text[:-1]` is also a complete file. See journal/bugs/bug-short-file-hides-truncation.md."""

    def read_rows(text):
        return [(row.label, list(row.features)) for row in RowReader(io.StringIO(text))]

    assert read_rows(text[:-1]) == read_rows(text[:-1] + "\n")
    assert read_rows(text[:-1])[:-1] == read_rows(text)[:-1] != []


def test_row_that_continues_a_cut_first_cell_changes_no_other_row():
    """The cut row `1` and the row `2,0.5` have the bytes of the row `12,0.5`."""
    rows = RowReader(PipeInput("label,a\n3,0.25\n1" + "2,0.5\n4,0.75\n"))
    assert [(row.label, *row.features) for row in rows] == [(3, 0.25), (12, 0.5), (4, 0.75)]
