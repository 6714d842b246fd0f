"""The periods that a site asks about, and the commands that print and answer them."""

import asyncio
import re
import time
from datetime import datetime

import numpy as np
import pytest

from protoblend import create_encoder
from protoblend.protocol.uploads import REQUESTS_TAG
from protoblend.site.errors import StateError
from protoblend.site.state import remote_calls
from protoblend.site.state.open_requests import RequestQuery
from protoblend.site.state.store import SiteStore
from tests.support.agent_rows import draw_features
from tests.support.cluster import run_cli
from tests.support.recorded_rooms import START, RecordedRoom


@pytest.fixture
def open_room(create_site):
    """A function that returns a room, and its site after the first day."""

    def open_site(site_options=(), **options):
        room = RecordedRoom(**options)
        site = create_site(encoder=create_encoder(room.feature_count), **dict(site_options))
        site.add_unlabelled_rows(*room.draw_day(0)[:2])
        return room, site

    return open_site


def answer_requests(site, room, count=None):
    requests = site.get_label_requests(count)
    labels = [room.get_usual_count(*request) for request in requests]
    if requests:
        starts, ends = zip(*requests, strict=True)
        assert site.add_labels(starts, labels, ends).matched_label_count == len(requests)
    return labels


def get_sample_count(site):
    return len(site._store.model.get_samples()[1])


async def call_cli(*arguments, **options):
    return await asyncio.to_thread(run_cli, "site", *arguments, **options)


@pytest.mark.parametrize("generator", ["motion", "latent", "multipath"])
async def test_four_answers_have_the_empty_room_and_span_the_counts(open_room, generator):
    room, site = open_room(generator=generator)
    labels = sorted(answer_requests(site, room, 4))
    # The room holds 10. The signal saturates, so its highest counts look alike.
    assert labels[0] == 0 < labels[1] <= 4
    assert labels[-1] >= 6
    rows, times, counts = room.draw_day(1)
    errors = np.abs(site.predict_in_order(rows, times) - counts)
    assert errors[counts > 0].mean() < 1.5
    assert errors[counts == 0].mean() < 0.2


async def test_a_sensor_too_wide_for_requests_gets_advice_that_works(create_site):
    site = create_site(encoder=create_encoder(2048))
    times = START + 156.0 * np.arange(120)
    site.add_unlabelled_rows(np.random.default_rng(0).normal(size=(120, 2048)), times)
    with pytest.raises(StateError, match=r"one row in 156 s.* at least 468 s"):
        site.get_label_requests()
    site.add_labels([START + 600], [2], [START + 600 + 468])
    assert get_sample_count(site) == 3


async def test_answers_close_the_requests_and_later_days_open_others(open_room):
    room, site = open_room()
    assert 3 <= len(answer_requests(site, room)) <= 5
    assert site.get_label_requests() == []
    # A count still gets requests, but none that has an answer.
    first, second = site.get_label_requests(3), site.get_label_requests(3)
    assert first == second
    answer_requests(site, room, 3)
    assert not set(first) & set(site.get_label_requests(100))
    for day in range(14, 21):
        site.add_unlabelled_rows(*room.draw_day(day)[:2])
    later = site.get_label_requests()
    assert 1 <= len(later) <= 5
    assert later[-1].start >= START + 20 * 86400


@pytest.mark.parametrize("schedule", ["vacant", "crowded", "lobby"])
async def test_requests_end_in_a_room_that_is_always_or_never_empty(open_room, schedule):
    room, site = open_room(schedule=schedule)
    assert 1 <= len(answer_requests(site, room)) <= 5
    assert site.get_label_requests() == []


@pytest.mark.parametrize(
    "rows",
    [np.empty((0, 8)), draw_features([3] * 2, 0, 8), np.tile(np.arange(8.0), (600, 1))],
    ids=["none", "two", "stuck"],
)
async def test_site_without_usable_rows_has_no_request(create_site, rows):
    site = create_site()
    site.add_unlabelled_rows(rows, START + np.arange(len(rows)))
    assert site.get_label_requests(4) == []


async def test_huge_values_and_a_wrong_clock_change_no_request(create_site):
    counts = np.repeat([0, 0, 0, 0, 1, 3, 5], 30)
    rows, times = draw_features(counts, 0, 8), START + 10.0 * np.arange(len(counts))
    rows[100, 2] = 3e38
    site = create_site()
    site.add_unlabelled_rows(rows, times)
    site.add_unlabelled_rows(draw_features([9] * 30, 1, 8), 5e9 + 10 * np.arange(30))
    indices = [int(request.start - START) // 10 for request in site.get_label_requests(4)]
    assert counts[indices].tolist() == [0, 1, 3, 5]


@pytest.mark.parametrize("count", [0, -1, 101, 2.5, "4"])
async def test_invalid_count_is_refused(create_site, count):
    with pytest.raises(ValueError, match="expected an integer from 1 to 100"):
        create_site().get_label_requests(count)


async def test_unreadable_rows_fail_the_call_but_no_upload(open_room, tmp_path, monkeypatch):
    _, site = open_room()

    def fail_read(*_):
        raise OSError("Input/output error")

    monkeypatch.setattr(site._store.row_history, "_scan_slots", fail_read)
    with pytest.raises(StateError, match="cannot read the recorded rows"):
        site.get_label_requests()
    await asyncio.to_thread(site.send_upload)
    assert REQUESTS_TAG not in site._store.upload.tags


@pytest.mark.parametrize("shares_mean", [True, False])
async def test_upload_has_the_number_of_open_requests(open_room, shares_mean):
    room, site = open_room({"shares_unlabelled_mean": shares_mean})
    await asyncio.to_thread(site.send_upload)
    expected = str(len(site.get_label_requests())) if shares_mean else None
    assert site._store.upload.tags.get(REQUESTS_TAG) == expected
    answer_requests(site, room)
    await asyncio.to_thread(site.send_upload)
    assert REQUESTS_TAG not in site._store.upload.tags


@pytest.mark.parametrize("is_running", [True, False])
async def test_second_file_of_answers_at_one_path_keeps_the_first(open_room, tmp_path, is_running):
    room, site = open_room()
    if not is_running:
        site.close()
    path = tmp_path / "answers.csv"
    for count in (4, 12):
        options = "--state", tmp_path, "--count", count, "--time-zone", "Asia/Kolkata"
        header, *lines = (await call_cli("label-requests", *options)).stdout.splitlines()
        assert (header, len(lines)) == ("start,end,label", count)
        assert all(line.endswith("+05:30,") for line in lines)
        cells = [line.split(",")[:2] for line in lines]
        periods = [[datetime.fromisoformat(cell).timestamp() for cell in pair] for pair in cells]
        # Nobody knows the count of the last period.
        labels = [room.get_usual_count(*period) for period in periods[:-1]] + [""]
        answers = [f"{line}{label}" for line, label in zip(lines, labels, strict=True)]
        path.write_text("\n".join([header, *answers, ""]))
        output = (await call_cli("label", path, "--state", tmp_path)).stdout
        assert output.startswith(f"{count - 1} of {count - 1} labels matched")
    site.close()
    with SiteStore(tmp_path) as store:
        labels = store.label_table.find_labels(store.row_history.read_times())["label"]
    assert (labels >= 0).sum() == (3 + 11) * 15


async def test_requests_of_local_times_have_no_offset(create_site, tmp_path):
    site = create_site()
    site.set_naive_times(True)
    site.add_unlabelled_rows(draw_features([0] * 30, 0, 8), START + 10.0 * np.arange(30))
    result = await call_cli("label-requests", "--state", tmp_path)
    assert result.stdout == "start,end,label\n2027-01-15T08:00:00,2027-01-15T08:05:00,\n"
    assert "--row-time-zone" in result.stderr
    (path := tmp_path / "answers.csv").write_text(result.stdout.strip() + "0\n")
    zones = "--time-zone", "Europe/Paris", "--row-time-zone", "Europe/Paris"
    await call_cli("label", path, "--state", tmp_path, *zones)
    assert get_sample_count(site) == 15


async def test_now_labels_the_last_minute(create_site, tmp_path):
    site = create_site()
    result = await call_cli("label", "--now", 3, "--state", tmp_path, expected_status=1)
    assert "no label matched. --now labels the last 60 s" in result.stderr
    rows = draw_features([7] * 5 + [3] * 5, 0, 8)
    site.add_unlabelled_rows(rows, time.time() + np.r_[-100:-65:7, -10:0:2])
    for count in (4, 3):
        await call_cli("label", "--now", count, "--state", tmp_path)
    features, labels, _ = site._store.model.get_samples()
    assert (features.tolist(), labels.tolist()) == (rows[5:].tolist(), [3] * 5)


async def test_undo_takes_back_one_now_and_restores_the_label_before(create_site, tmp_path):
    site, label_ids = create_site(), []
    site.add_unlabelled_rows(draw_features([3] * 5, 0, 8), time.time() + np.r_[-10:0:2])
    for count in (3, 13):
        result = await call_cli("label", "--now", count, "--state", tmp_path)
        label_ids.append(re.search(r"--undo (\d+)", result.stderr)[1])
    for label_id, expected in zip(label_ids[::-1], [5 * [3], []], strict=True):
        await call_cli("label", "--undo", label_id, "--state", tmp_path)
        assert site._store.model.get_samples()[1].tolist() == expected
    assert "No sample" in (await call_cli("label", "--undo", 1, "--state", tmp_path)).stderr


@pytest.mark.parametrize("arguments", [[], ["a.csv", "--now", 1], ["--now", 21]])
def test_label_needs_either_a_file_or_a_count(tmp_path, arguments):
    result = run_cli("site", "label", "--state", tmp_path, *arguments, expected_status=2)
    assert "--now" in result.stderr


@pytest.mark.parametrize(
    "arguments",
    [
        ["--replace"],
        ["--max-hold", 600],
        ["--label-column", "people"],
        ["--time-zone", "UTC"],
        ["--where", "room=a"],
        ["--initial-count", 0],
        ["--daily-reset", "03:00"],
    ],
)
async def test_now_refuses_the_options_of_a_file(tmp_path, arguments):
    result = await call_cli("label", "--now", 1, "--state", tmp_path, *arguments, expected_status=2)
    assert f"{arguments[0]} applies only to LABELS.csv" in result.stderr
    assert list(tmp_path.iterdir()) == []


def test_query_without_an_answer_is_withdrawn(tmp_path, monkeypatch):
    monkeypatch.setattr(remote_calls, "RESULT_TIMEOUT_SECONDS", 0.2)
    with SiteStore(tmp_path):
        assert remote_calls.submit_query(tmp_path, RequestQuery()) is None
    assert remote_calls.list_calls(tmp_path) == []
