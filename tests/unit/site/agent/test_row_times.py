"""A row whose time is uncertain is counted, but no label can match it."""

import os
import select
import time
from datetime import UTC, datetime

import numpy as np
import pytest

from protoblend.csv_input.times import Time, TimeKind
from protoblend.site.agent import arrivals
from protoblend.site.agent.repeated_hours import RepeatedHourTracker
from protoblend.site.state.store import SiteStore
from tests.support.agent_rows import draw_features, format_rows, parse_counts

LABELS = np.repeat([0, 3], 9)
TRAINING_TEXT = format_rows(draw_features(LABELS, 0), LABELS)
FEATURES = draw_features(LABELS, 1)
TIMES = int(time.time()) - 600 + 10 * np.arange(len(LABELS))
DATES = len(LABELS) * ["2027-01-08"]


def read_recorded_times(tmp_path):
    with SiteStore(tmp_path / "state") as store:
        return store.row_history.read_times().tolist()


@pytest.mark.parametrize(
    ("columns", "options", "cause"),
    [
        ({"time": range(0, 180, 10)}, [], "probably an uptime"),
        ({"date": DATES, "millis": range(18)}, [], "no time of day"),
        (
            {"time": [f"2026-10-25 02:{minute}0" for minute in 3 * [*range(6)]]},
            ["--time-zone", "Europe/Paris"],
            "occurs twice",
        ),
    ],
)
async def test_uncertain_time_is_reported(call_agent, tmp_path, caplog, columns, options, cause):
    await call_agent(TRAINING_TEXT)
    output = await call_agent(format_rows(FEATURES, **columns), *options)
    assert parse_counts(output) == LABELS.tolist()
    assert caplog.text.count(cause) == 1
    assert read_recorded_times(tmp_path) == []


@pytest.mark.parametrize(
    ("clocks", "expected_minutes"),
    [
        ("01:30 02:00 02:30 02:30 02:00 02:30 03:00", [30, 60, 90, 90, 120, 150, 180]),
        ("01:00 02:00 02:00 03:00", [0, 60, 120, 180]),
        ("02:10 02:50 02:10 02:50 03:00", [None, None, 130, 170, 180]),
        ("02:50 03:00", [None, 180]),
    ],
)
async def test_repeated_hour_is_printed_with_its_true_times(call_agent, clocks, expected_minutes):
    await call_agent(TRAINING_TEXT)
    cells = [f"2026-10-25 {clock}" for clock in clocks.split()]
    text = format_rows(FEATURES[: len(cells)], time=cells)
    output = await call_agent(text, "--time-zone", "Europe/Paris")
    start_time = datetime.fromisoformat("2026-10-25 01:00+02:00").timestamp()
    times = [line.split(",")[1] for line in output.splitlines()[1:]]
    assert [(int(x) - start_time) / 60 if x else None for x in times] == expected_minutes


@pytest.mark.parametrize("offset", [0, 3600])
def test_the_devices_clock_resolves_a_live_row_of_a_repeated_hour(offset):
    row_time = Time(1.8e9, TimeKind.ABSOLUTE, 3600)
    assert RepeatedHourTracker().resolve_time(row_time, 1.8e9 + offset + 2) == 1.8e9 + offset


async def test_declared_zone_gives_unix_times(call_agent, tmp_path):
    text = format_rows(FEATURES, time=(TIMES + 3600).astype("M8[s]"))
    await call_agent(text, "--time-zone", "+01:00")
    assert read_recorded_times(tmp_path) == TIMES.tolist()


async def test_time_without_an_offset_is_not_recorded_among_others(call_agent, tmp_path, caplog):
    naive_time = datetime.fromtimestamp(TIMES[-1], UTC).strftime("%F %T")
    await call_agent(format_rows(FEATURES, time=[*TIMES[:-1], naive_time]))
    assert read_recorded_times(tmp_path) == TIMES[:-1].tolist()
    assert "--time-zone" in caplog.text


async def test_periods_of_a_date_need_the_column_that_they_follow(call_agent):
    await call_agent(TRAINING_TEXT)
    text = format_rows(FEATURES, date=DATES, Departure=18 * ["07:30"], uptime=range(0, 180, 10))
    await call_agent(text, "--every", "60", expected_error="--time-column")
    output = await call_agent(text, "--every", "60", "--time-column", "uptime")
    assert [line.split(",")[1] for line in output.splitlines()[1:]] == ["0", "60", "120"]


@pytest.fixture
def read_bursts(monkeypatch):
    """A function that takes (gap in seconds, bytes), and returns whether each read has a time."""

    def read(bursts, waiting_content=b""):
        read_descriptor, write_descriptor = os.pipe()
        os.set_blocking(read_descriptor, False)
        os.write(write_descriptor, waiting_content)
        pending, clock, real_select = list(bursts), [0.0], select.select

        def wait_for_input(*arguments):
            if len(arguments) == 3:
                gap_seconds, content = pending.pop(0)
                clock[0] += gap_seconds
                os.write(write_descriptor, content)
            return real_select(*arguments)

        monkeypatch.setattr(select, "select", wait_for_input)
        monkeypatch.setattr(arrivals.time, "monotonic", lambda: clock[0])
        with arrivals.TimedFile(read_descriptor) as file, open(write_descriptor, "wb"):
            results = []
            while pending:
                file.readinto(bytearray(8192))
                results.append((file.arrival_time or 0) > 0)
        monkeypatch.undo()
        return results

    return read


def test_only_a_prompt_row_has_its_arrival_time(read_bursts):
    bursts = {
        (600, b",1\n"): True,
        (0.5, b",1\n,2\n,3\n"): True,
        (7, b",1\n,2\n,3\n"): False,
        (7, b",1\n,2"): False,
        (7, b",1\r\n"): True,
    }
    assert read_bursts(bursts) == list(bursts.values())


def test_rows_that_waited_in_the_pipe_have_no_arrival_time(read_bursts):
    assert read_bursts([(9, b",2\n")], waiting_content=b",1\n") == [False, True]
