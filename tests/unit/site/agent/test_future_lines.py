"""A counter's report may have lines for intervals that had not ended at its export."""

import io
import os
import time
from datetime import UTC

import msgspec
import numpy as np
import pytest

from protoblend import create_encoder
from protoblend.csv_input.columns import ColumnOptions
from protoblend.site.agent.future_lines import FileTimes
from protoblend.site.agent.label_file import read_label_file
from protoblend.site.agent.label_table import LabelOptions
from protoblend.site.labels import NO_LABEL
from protoblend.site.state.label_table import LabelTable
from protoblend.site.state.store import SiteStore
from tests.support.cluster import run_cli
from tests.support.promises import BrokenPromiseError, check_promise

START, STEP_SECONDS = 1_799_402_400, 900
PASSAGES = LabelOptions(in_columns=["in"], out_columns=["out"])


def format_report(header, cells, start=START):
    starts = start + STEP_SECONDS * np.arange(len(cells))
    lines = (f"{x},{x + STEP_SECONDS},{cell}\n" for x, cell in zip(starts, cells, strict=True))
    return f"start,end,{header}\n" + "".join(lines)


def read_labels(text, options, *steps):
    """Return the labels and their end. That end and `steps` count intervals since `START`."""
    file_times = FileTimes(*(START + STEP_SECONDS * step for step in steps))
    columns = ColumnOptions(time_zone=UTC)
    labels = read_label_file(io.StringIO(text), columns, options, file_times=file_times)
    count = len(labels.labels) - (labels.labels[-1] == NO_LABEL)
    return labels.labels[:count], (labels.periods[count - 1][1] - START) / STEP_SECONDS


@pytest.mark.parametrize(
    ("modification_step", "import_step", "expected"),
    [
        (4, 4, ([0, 2, 5, 5], 4)),
        (3.5, 20, ([0, 2, 5], 3)),
        # The last interval with passages is still open.
        (2.5, 2.5, ([0, 2], 2)),
        # One clock or both are wrong.
        (-100, 4, ([0, 2, 5, 5], 4)),
        (100, 4, ([0, 2, 5, 5], 4)),
        (-100, -100, ([0, 2, 5, 5, 5, 5], 6)),
    ],
)
@pytest.mark.parametrize("is_cumulative", [False, True])
def test_balance_ends_at_the_export(modification_step, import_step, expected, is_cumulative):
    entries = [0, 2, 5, 5, 5, 5] if is_cumulative else [0, 2, 3, 0, 0, 0]
    text = format_report("in,out", [f"{count},0" for count in entries])
    options = PASSAGES._replace(is_cumulative=is_cumulative)
    assert read_labels(text, options, modification_step, import_step) == expected


@pytest.mark.parametrize("modification_step", [0.99, 1, 1.5])
@pytest.mark.parametrize(("import_step", "expected_end"), [(1.75, 1.75), (9, 2)])
@pytest.mark.parametrize("future_count", [0, 3])
def test_balance_after_the_last_event_holds_until_the_import_or_its_usual_end(
    modification_step, import_step, expected_end, future_count
):
    entries = enumerate([2, 1, *future_count * [0]])
    text = "time,in,out\n" + "".join(f"{START + STEP_SECONDS * i},{x},0\n" for i, x in entries)
    options = PASSAGES._replace(time_marks="event")
    assert read_labels(text, options, modification_step, import_step) == ([2, 3], expected_end)


def test_interval_of_a_counter_whose_clock_is_slightly_ahead_has_ended():
    assert read_labels(format_report("in,out", ["2,0"]), PASSAGES, 0.99, 0.99) == ([2], 1)


@pytest.mark.xfail(strict=True, raises=BrokenPromiseError, reason="report_hides_its_export_time")
@pytest.mark.parametrize(
    ("header", "cells", "steps"),
    [
        # The report was copied later, or the device's clock is behind.
        ("in,out", ["2,0", "3,0", *4 * ["0,0"]], (9, 9)),
        ("in,out", ["2,0", "3,0", *4 * ["0,0"]], (-100, -100)),
        # A report of counts is imported later.
        ("label", [2, 5, *4 * [0]], (2, 9)),
    ],
)
def test_report_labels_nothing_after_its_export(header, cells, steps):
    """Each was exported after two intervals."""
    options = LabelOptions() if header == "label" else PASSAGES
    result = read_labels(format_report(header, cells), options, *steps)
    with check_promise():
        assert result == ([2, 5], 2)


def test_report_without_an_ended_interval_is_refused():
    with pytest.raises(ValueError, match="before its first interval ended"):
        read_labels(format_report("in,out", ["2,0", "0,0"]), PASSAGES, 0.5, 0.5)


@pytest.mark.parametrize(
    ("counts", "import_step", "expected_end"),
    [
        ([3, 8, 0, 0, 0], 1.5, 1.5),
        ([3, 8, 8, 8, 8], 2, 2),
        ([3, 0, 0, 0, 0], 1.5, 1),
        ([3, 8, 8, 8, 8], 1.5, 1.5),
        # These are timetables.
        ([3, 8, 0, 0, 4], 1.5, 5),
        ([3, 8, 8, 0, 0], 2.5, 5),
        ([8, 8, 8, 8, 8], -1, 5),
        ([3, 8, 8, 8, 8], 9, 5),
    ],
)
def test_future_periods_with_one_count_are_placeholders(counts, import_step, expected_end):
    text = format_report("label", counts)
    assert read_labels(text, LabelOptions(), 0.5, import_step)[1] == expected_end


def test_timetable_that_is_older_than_its_periods_has_no_placeholders():
    assert read_labels(format_report("label", [3, 0, 0, 0, 0]), LabelOptions(), -1, 1.5)[1] == 5


def test_present_day_of_a_closed_room_keeps_its_label():
    lines = (f"{START + 86400 * i},{START + 86400 * (i + 1)},{4 * (not i)}\n" for i in range(5))
    text = "start,end,label\n" + "".join(lines)
    assert read_labels(text, LabelOptions(), 150, 150) == ([4, 0], 150)


@pytest.mark.xfail(strict=True, raises=BrokenPromiseError, reason="timetable_looks_like_report")
def test_new_timetable_that_ends_with_equal_periods_labels_them():
    result = read_labels(format_report("label", [3, 0, 0, 0, 0]), LabelOptions(), 1.5, 1.5)
    with check_promise():
        assert result == ([3, 0, 0, 0, 0], 5)


@pytest.mark.parametrize("new_count", [0, ""])
def test_placeholders_take_back_the_future_counts_of_a_timetable(new_count):
    table, file_times = LabelTable(), FileTimes(*2 * [START + STEP_SECONDS])
    for counts in [3, 8, 8, 5], [3, *3 * [new_count]]:
        stream = io.StringIO(format_report("label", counts))
        labels = read_label_file(stream, ColumnOptions(), file_times=file_times)
        table = table.add_import(msgspec.structs.replace(labels, source="timetable"))
    times = START + STEP_SECONDS * np.arange(4.0)
    assert table.find_labels(times)["label"].tolist() == [3, *3 * [NO_LABEL]]


def test_command_labels_no_row_after_the_modification_of_a_report(tmp_path):
    start = int(time.time()) - 8 * STEP_SECONDS
    times = start + 300.0 * np.arange(24)
    with SiteStore(tmp_path / "state") as store:
        store.set_encoder(create_encoder(8))
        store.save()
        store.row_history.add_rows(np.random.default_rng(0).normal(size=(24, 8)), times)
        store.row_history.sync_rows()
    path = tmp_path / "door.csv"
    path.write_text(format_report("in,out", ["8,0", *15 * ["0,0"]], start))
    os.utime(path, 2 * (start + 2 * STEP_SECONDS,))
    options = "--in-column", "in", "--out-column", "out", "--state", tmp_path / "state"
    run_cli("site", "label", path, *options)
    with SiteStore(tmp_path / "state") as store:
        assert sorted(store.model.get_samples()[2]) == times[3:6].tolist()
        assert not store.label_table.find_stated_periods(np.array([[times[6], np.inf]])).any()
