"""Labels that arrive after their rows."""

import asyncio
import io
import os
import threading
from pathlib import Path
from zoneinfo import ZoneInfo

import msgspec
import numpy as np
import pytest

from protoblend import StateError, create_encoder
from protoblend.csv_input.columns import ColumnOptions
from protoblend.site.agent.label_file import read_label_file
from protoblend.site.labels import (
    SAMPLES_PER_LABEL_AND_HOUR,
    LabelPeriods,
    convert_to_clock_times,
    create_periods,
)
from protoblend.site.state import maintenance, remote_calls
from protoblend.site.state.label_table import LabelTable
from protoblend.site.state.store import SiteStore
from tests.support.agent_rows import draw_features, format_rows, parse_counts
from tests.support.cluster import run_cli, wait_until
from tests.support.promises import BrokenPromiseError, check_promise

START = 1_800_000_000
# Six rows of each count, a minute apart.
COUNTS = np.repeat([0, 1, 2, 3], 6)
TIMES = START + 60 * np.arange(len(COUNTS))
STARTS = TIMES[::6]
FEATURES = draw_features(COUNTS, seed=0, feature_count=8)


def get_labels(site):
    """Return the label of each row of `FEATURES`, or None."""
    features, labels, _ = site._store.model.get_samples()
    labels_by_row = dict(zip(map(bytes, features), labels.tolist(), strict=True))
    return [labels_by_row.get(bytes(row)) for row in FEATURES]


@pytest.fixture
def site(create_site):
    site = create_site()
    site.add_unlabelled_rows(FEATURES, TIMES)
    return site


async def test_labels_match_rows_from_before_a_restart(site, create_site):
    site.close()
    site = create_site()
    assert site.add_labels([*STARTS, START + 9000], [0, 1, 2, 3, 4])[:4] == (5, 4, 24, 24)
    assert site.add_labels(STARTS, [0, 1, 2, 3]).changed_sample_count == 0
    site.close()
    assert create_site().predict(FEATURES).tolist() == COUNTS.tolist()


async def test_value_under_a_mask_is_never_learned(site):
    for features, labels in [
        (FEATURES, np.ma.masked_equal(COUNTS, 0)),
        (np.ma.masked_equal(FEATURES, FEATURES[0, 0]), COUNTS),
        ([*np.ma.masked_equal(FEATURES, FEATURES[0, 0])], COUNTS),
    ]:
        with pytest.raises(ValueError, match=r"\[0\] is nan"):
            site.add_samples(features, labels)
    with pytest.raises(ValueError, match="its time is not finite"):
        site.add_labels(np.ma.masked_equal(STARTS, START), range(4))
    site.add_labels(STARTS, np.ma.masked_equal(range(4), 0))
    assert get_labels(site) == [label or None for label in COUNTS]


async def test_corrections_can_be_undone(site):
    for labels in [0, 1, 2, 3], [0, 7, 2, 3], [0, 1, 2, 3]:
        site.add_labels(STARTS, labels)
        assert get_labels(site) == np.repeat(labels, 6).tolist()


async def test_new_version_of_a_source_removes_only_its_own_labels(site):
    site.add_labels(STARTS, [0, 1, 2, 3], STARTS + 360, source="door")
    site.add_labels([TIMES[14]], [2], [TIMES[15]], source="staff")
    # The first line has left a rolling export, the third is deleted, and the last is shortened.
    new_version = STARTS[[1, 3]], [1, 3], STARTS[[1, 3]] + [360, 60]
    site.add_labels(*new_version, source="door")
    expected = 6 * [1] + [None, None, 2, None, None, None] + [3]
    # The rest of the last line is outside the time that the new version covers.
    assert get_labels(site) == 6 * [0] + expected + 5 * [3]
    site.add_labels(*new_version, source="door", replace=True)
    assert get_labels(site) == 6 * [None] + expected + 5 * [None]


async def test_other_days_of_a_source_are_kept(site):
    for index in 2, 3, 0, 1:
        site.add_labels([STARTS[index]], [index], [STARTS[index] + 360], source="today.csv")
    assert get_labels(site) == COUNTS.tolist()


@pytest.mark.parametrize("first_time", [0, START - 3600, START, START + 120])
async def test_one_early_time_removes_no_earlier_import(site, first_time):
    site.add_labels(TIMES[:12], COUNTS[:12], source="today.csv")
    with pytest.raises(ValueError, match="the earliest label is"):
        site.add_labels(
            [first_time, *TIMES[13:]], COUNTS[12:], max_hold_seconds=60, source="today.csv"
        )
    assert get_labels(site) == COUNTS[:12].tolist() + 12 * [None]


@pytest.mark.parametrize(("row_offset", "row_zone"), [(0, "UTC"), (3600, "+01:00")])
async def test_local_labels_need_the_zone_of_rows_without_an_offset(
    call_agent, tmp_path, row_offset, row_zone
):
    await call_agent(format_rows(FEATURES, time=(TIMES + row_offset).astype("M8[s]")))
    local_times = (STARTS + 3600).astype("M8[s]")
    text = "time,label\n" + "".join(f"{time},{label}\n" for label, time in enumerate(local_times))
    command = "site", "label", "-", "--state", tmp_path / "state", "--time-zone", "+01:00"
    assert "--row-time-zone" in run_cli(*command, input=text, expected_status=1).stderr
    run_cli(*command, "--row-time-zone", row_zone, input=text)
    assert parse_counts(await call_agent(format_rows(FEATURES, time=TIMES))) == COUNTS.tolist()
    result = run_cli(*command, "--row-time-zone", "+01:00", input=text, expected_status=1)
    assert "need no zone" in result.stderr


async def test_long_period_gives_few_samples_and_all_of_them_are_corrected(create_site):
    site, times = create_site(), START + 3 * np.arange(1200)
    site.add_unlabelled_rows(draw_features(1200 * [2], seed=0, feature_count=8), times)
    assert site.add_labels([START], [5], [START + 600])[2:4] == (200, SAMPLES_PER_LABEL_AND_HOUR)
    site.add_labels([START], [2], [START + 3600])
    assert set(site._store.model.get_samples()[1]) == {2}


@pytest.mark.usefixtures("disable_noise")
@pytest.mark.parametrize("seed", range(3))
async def test_no_sequence_of_imports_isolates_a_sample(cluster, create_site, seed):
    random, site = np.random.default_rng(seed), create_site(encoder=create_encoder(40))
    site.add_unlabelled_rows(features := draw_features(COUNTS, seed, 40, slope=0.05), TIMES)
    for _ in range(12):
        starts = np.sort(random.choice(TIMES, 4, replace=False))
        site.add_labels(
            starts, random.integers(3, size=4), source="a", replace=random.random() < 0.3
        )
        await asyncio.to_thread(site.send_upload)
    prototypes = [row for upload in cluster.uploads.values() for row in upload.get_prototypes()]
    weights = np.linalg.lstsq(features.T, np.transpose(prototypes), rcond=None)[0].T
    _, singular_values, directions = np.linalg.svd(weights, full_matrices=False)
    assert 0 < np.square(directions[singular_values > 1e-3]).sum(axis=0).max() < 1 / 3 + 0.01


def test_label_holds_until_the_next_for_a_bounded_time():
    expected = [(0, 60), (60, 60), (60, 120), (120, 1020), (5000, 5060)], [1, 9, 2, -1, 4]
    for step in 1, -1:
        result = create_periods(
            [0, 60, 60, 120, 5000][::step], [1, 9, 2, None, 4][::step], None, 900
        )
        assert (result.periods, result.labels) == expected


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (([0, 1], [1, 21], None), r"labels\[1\]: expected an integer from 0 to 20"),
        (([0], [1, 2], None), "times has shape"),
        (([0, np.nan], [1, 2], None), "not finite"),
        (([5], [1], [5]), "not after its start"),
        (([50, 0, 10], [2, 1, 1], [60, 55, 20]), r"labels\[0\]: its period overlaps"),
    ],
)
def test_invalid_labels_are_refused(arguments, message):
    with pytest.raises(ValueError, match=message):
        create_periods(*arguments, 900)


@pytest.mark.parametrize("is_running", [False, True])
async def test_command_works_whether_or_not_the_site_runs(site, create_site, tmp_path, is_running):
    text = "time,label\n" + "".join(f"{time},{label}\n" for label, time in enumerate(STARTS))
    if not is_running:
        site.close()
    result = await asyncio.to_thread(run_cli, "site", "label", "-", "--state", tmp_path, input=text)
    assert result.stdout == "4 of 4 labels matched 24 recorded rows. 24 samples changed.\n"
    assert get_labels(site if is_running else create_site()) == COUNTS.tolist()
    assert not list(tmp_path.glob("labels-*"))


async def test_times_without_an_offset_need_their_zone(site, tmp_path):
    text = "start,end,label\n2027-01-15 08:00,2027-01-15 08:30,2\n"
    command = "site", "label", "-", "--state", tmp_path
    result = await asyncio.to_thread(run_cli, *command, input=text, expected_status=1)
    assert "--time-zone" in result.stderr
    assert set(get_labels(site)) == {None}
    await asyncio.to_thread(run_cli, *command, "--time-zone", "UTC", input=text)
    assert get_labels(site).count(2) == 15


async def test_reset_forgets_the_rows_and_the_command_says_so(call_agent, tmp_path):
    await call_agent(format_rows(FEATURES, time=TIMES))
    options = {"input": "time,label\n2020-01-01 10:00+01:00,1\n", "expected_status": 1}
    error = run_cli("site", "label", "-", "--state", tmp_path / "state", **options).stderr
    assert "span 2020-01-01T09:00:00 UTC" in error
    assert "recorded rows from 2027-01-15T08:00:00 UTC to 2027-01-15T08:23:00 UTC" in error
    with SiteStore(tmp_path / "state") as store:
        store.reset(keeps_labels=False)
        store.save()
    # A file without times is not recorded.
    assert parse_counts(await call_agent(format_rows(FEATURES))) == 24 * [None]
    error = run_cli("site", "label", "-", "--state", tmp_path / "state", **options).stderr
    assert "recorded no row" in error


async def test_piped_spot_counts_remove_no_labels_between_them(site, create_site, tmp_path):
    site.close()
    for periods in (
        zip(STARTS, STARTS + 360, range(4), strict=True),
        [
            (TIMES[1], TIMES[2], 7),
            (TIMES[20], TIMES[21], 8),
        ],
    ):
        text = "start,end,label\n" + "".join("{},{},{}\n".format(*period) for period in periods)
        await asyncio.to_thread(run_cli, "site", "label", "-", "--state", tmp_path, input=text)
    expected = COUNTS.copy()
    expected[[1, 20]] = 7, 8
    assert get_labels(create_site()) == expected.tolist()


@pytest.mark.parametrize("is_named_pipe", [False, True])
async def test_pipe_with_a_path_is_no_new_version_of_a_file(
    site, create_site, tmp_path, is_named_pipe
):
    site.close()
    os.mkfifo(pipe_path := tmp_path / "pipe")
    for indices in [1, 2], [0, 3]:
        lines = [f"{STARTS[index]},{STARTS[index] + 360},{index}\n" for index in indices]
        text, path = "start,end,label\n" + "".join(lines), "/dev/stdin"
        if is_named_pipe:
            threading.Thread(
                target=(path := pipe_path).write_text, args=[text], daemon=True
            ).start()
        await asyncio.to_thread(run_cli, "site", "label", path, "--state", tmp_path, input=text)
    assert get_labels(create_site()) == COUNTS.tolist()


@pytest.mark.parametrize("trigger", ["delay", "close", "kill"])
async def test_label_reaches_the_rows_that_are_recorded_after_it(create_site, monkeypatch, trigger):
    monkeypatch.setattr(maintenance, "LABEL_DELAY_SECONDS", 0.1 if trigger == "delay" else 3600)
    site = create_site()
    site.add_labels(STARTS, [0, 1, 2, 3])
    site.add_unlabelled_rows(FEATURES, TIMES)
    if trigger == "kill":
        site._store.row_history.sync_rows()
        monkeypatch.setattr(site, "save_checkpoint", lambda: None)
    if trigger != "delay":
        site.close()
        site = create_site()
    await wait_until(lambda: get_labels(site) == COUNTS.tolist())


async def test_label_reaches_every_hour_of_a_backlog_after_a_kill(create_site, monkeypatch):
    site, times = create_site(), TIMES + 3600 * COUNTS
    site.add_labels(times[::6], [0, 1, 2, 3])
    site.add_unlabelled_rows(FEATURES, times)
    site._store.row_history.sync_rows()
    monkeypatch.setattr(site, "save_checkpoint", lambda: None)
    site.close()
    assert get_labels(create_site()) == COUNTS.tolist()


async def test_label_reaches_a_backlog_after_a_scan_and_a_kill(create_site, monkeypatch):
    site, times = create_site(), TIMES + 3600 * COUNTS
    site.add_labels(times[::6], [0, 1, 2, 3])
    site.add_unlabelled_rows(FEATURES, times)
    site._state.expire_rows()
    site.save()
    monkeypatch.setattr(site, "save_checkpoint", lambda: None)
    site.close()
    assert get_labels(create_site()) == COUNTS.tolist()


@pytest.mark.parametrize("zone", ["Asia/Kolkata", "-08:00"])
async def test_rows_without_an_offset_stay_correctable_once_the_agent_gets_their_zone(
    call_agent, tmp_path, zone
):
    def import_file(labels, *options):
        lines = "".join(f"{time},{label}\n" for time, label in zip(STARTS, labels, strict=True))
        (path := tmp_path / "staff.csv").write_text("time,label\n" + lines)
        run_cli("site", "label", path, "--state", tmp_path / "state", *options)

    local_times = (TIMES + (19800 if zone == "Asia/Kolkata" else -28800)).astype("M8[s]")
    await call_agent(format_rows(FEATURES[:-1], time=local_times[:-1]))
    import_file([0, 13, "", 9], "--row-time-zone", zone)
    await call_agent(format_rows(FEATURES[-1:], time=local_times[-1:]), "--time-zone", zone)
    import_file([0, 1, 2, ""])
    with SiteStore(tmp_path / "state") as store:
        _, labels, times = store.model.get_samples()
    assert (times.tolist(), labels.tolist()) == (TIMES[:18].tolist(), COUNTS[:18].tolist())


@pytest.mark.parametrize(
    ("first_zone", "second_zone", "second_offset_seconds", "is_converted"),
    [
        ("Asia/Kolkata", None, 19800, True),
        ("+05:30", None, 19800, True),
        # The sensor's clock is set to UTC at the same time.
        ("Asia/Kolkata", None, 0, False),
        (None, "UTC", 0, True),
        (None, "+05:00", 18000, False),
    ],
)
async def test_a_change_of_the_zone_option_moves_no_label_to_other_rows(
    call_agent, tmp_path, first_zone, second_zone, second_offset_seconds, is_converted
):
    def import_file(labels, *options):
        lines = "".join(f"{time},{label}\n" for time, label in zip(STARTS, labels, strict=True))
        (path := tmp_path / "staff.csv").write_text("time,label\n" + lines)
        run_cli("site", "label", path, "--state", tmp_path / "state", *options)

    async def record_rows(rows, offset_seconds, zone):
        times = (TIMES[rows] + offset_seconds).astype("M8[s]")
        times = np.char.add(times.astype(str), "Z") if zone == "UTC" else times
        options = ["--time-zone", zone] if zone and zone != "UTC" else []
        await call_agent(format_rows(FEATURES[rows], time=times), *options)

    await record_rows(slice(-1), 19800, first_zone)
    import_file([0, 13, "", ""], *([] if first_zone else ["--row-time-zone", "Asia/Kolkata"]))
    await record_rows(slice(-1, None), second_offset_seconds, second_zone)
    row_zone = "Asia/Kolkata" if second_offset_seconds else "UTC"
    import_file([0, 1, 2, 3], *([] if second_zone else ["--row-time-zone", row_zone]))
    with SiteStore(tmp_path / "state") as store:
        features, labels, _ = store.model.get_samples()
    labels_by_row = dict(zip(map(bytes, features), labels.tolist(), strict=True))
    expected = COUNTS.tolist() if is_converted else [*6 * [0], *6 * [13], *11 * [None], 3]
    assert [labels_by_row.get(bytes(row)) for row in FEATURES] == expected


@pytest.mark.xfail(strict=True, raises=BrokenPromiseError, reason="added_zone_shifts_earlier_rows")
async def test_a_sensor_that_changes_its_zone_as_the_option_is_added_gets_no_wrong_label(
    call_agent, tmp_path
):
    """The sensor's clock is in UTC, and then 15 minutes ahead. No import has stated a zone."""
    await call_agent(format_rows(FEATURES[:-1], time=TIMES[:-1].astype("M8[s]")))
    last_row = format_rows(FEATURES[-1:], time=(TIMES[-1:] + 900).astype("M8[s]"))
    await call_agent(last_row, "--time-zone", "+00:15")
    lines = "".join(f"{time},{label}\n" for label, time in enumerate(STARTS))
    (path := tmp_path / "staff.csv").write_text("time,label\n" + lines)
    run_cli("site", "label", path, "--state", tmp_path / "state")
    with SiteStore(tmp_path / "state") as store:
        features, labels, _ = store.model.get_samples()
    counts_by_row = dict(zip(map(bytes, FEATURES), COUNTS.tolist(), strict=True))
    expected = [counts_by_row[bytes(row)] for row in features]
    with check_promise():
        assert labels.tolist() == expected


def test_statements_keep_their_order_in_the_clock_times_of_a_repeated_hour():
    # The clocks of Paris show 02:00 one and two hours later.
    start, zone = 1792882800, ZoneInfo("Europe/Paris")
    starts = start + 1800.0 * np.arange(8)
    table = LabelTable().add_import(create_periods(starts, range(8), starts + 1800, 900, "a"))
    table = table.convert_times(lambda times: convert_to_clock_times(times, zone))
    labels = table.find_labels(starts[:6] + 7200)["label"]
    assert labels.tolist() == [0, 1, 2, 3, 6, 7]


@pytest.mark.parametrize(
    ("options", "message"),
    [({"is_wall_clock": True}, "need no zone"), ({"requires_match": True}, "no label matched")],
)
def test_refusal_of_queued_labels_is_logged(tmp_path, monkeypatch, caplog, options, message):
    monkeypatch.setattr(remote_calls, "RESULT_TIMEOUT_SECONDS", 0)
    with SiteStore(tmp_path) as store:
        store.set_encoder(create_encoder(8))
        assert remote_calls.submit_labels(tmp_path, LabelPeriods([(0, 9)], [1], **options)) is None
        remote_calls.answer_calls(store)
    assert message in caplog.text


async def test_failed_command_keeps_the_queued_labels_of_another_and_leaves_none_of_its_own(
    site, create_site, tmp_path, monkeypatch
):
    def fail_save(*_):
        raise StateError("the disk is full")

    site.close()
    with monkeypatch.context() as patch, SiteStore(tmp_path):
        patch.setattr(remote_calls, "RESULT_TIMEOUT_SECONDS", 0)
        assert not remote_calls.submit_labels(tmp_path, create_periods(STARTS, range(4), None, 900))
    with monkeypatch.context() as patch:
        patch.setattr(SiteStore, "save", fail_save)
        with pytest.raises(StateError, match="the disk is full"):
            remote_calls.submit_labels(tmp_path, create_periods([START], [9], None, 900))
    site = create_site()
    await wait_until(lambda: not remote_calls.list_calls(tmp_path))
    assert get_labels(site) == COUNTS.tolist()


def test_command_saves_no_state_without_a_model(tmp_path):
    """An agent whose disk is mounted late would take it for another site's."""
    assert remote_calls.submit_labels(tmp_path, LabelPeriods([(0, 9)], [1])).has_no_match
    assert [path.name for path in tmp_path.iterdir()] == ["lock"]


async def test_no_argument_makes_the_state_unwritable_or_unreadable(site, create_site):
    site.close()
    with create_site(tags={np.str_("room_type"): np.str_("bus")}) as site:
        with pytest.raises(ValueError, match="source is 1; expected a string"):
            site.add_labels(STARTS, [0, 1, 2, 3], source=1)
        for source in Path("door.csv"), np.str_("door.csv"), "\udcff.csv":
            site.add_labels(STARTS, [0, 1, 2, 3], source=source)
        await asyncio.to_thread(site.send_upload)
    assert get_labels(create_site()) == COUNTS.tolist()


async def test_background_round_defers_no_correction(cluster, create_site):
    labels = np.repeat([0, 1, 2], 60)
    site, features = create_site(encoder=create_encoder(512)), draw_features(labels, 0, 512)
    site.add_samples(features, labels)
    await asyncio.to_thread(site.send_upload)
    cluster.close_round()
    site.add_samples(features[::60], [1, 2, 0])
    site.start()
    await wait_until(lambda: (2, 1) in cluster.uploads)
    assert cluster.uploads[2, 1].sample_counts == (57, 57, 57)


@pytest.mark.parametrize("clears_gaps", [False, True])
@pytest.mark.parametrize("indices", [[0], [1], [3], [0, 1, 3]])
@pytest.mark.parametrize(("cell", "replace"), [("#N/A", False), ("#DIV/0!", True), ("NA", False)])
async def test_spreadsheet_error_takes_back_no_label(site, cell, replace, indices, clears_gaps):
    site.add_labels(STARTS, [0, 1, 2, 3], source="door")
    lines = [f"{start},{cell if n in indices else n}\n" for n, start in enumerate(STARTS)]
    stream = io.StringIO("time,label\n" + "".join(reversed(lines)))
    labels = read_label_file(stream, ColumnOptions())
    options = {"source": "door", "replaces_source": replace, "clears_gaps": clears_gaps}
    site._state.add_labels(msgspec.structs.replace(labels, **options))
    removed_labels = [] if cell == "#N/A" else indices
    assert get_labels(site) == [None if label in removed_labels else label for label in COUNTS]


async def test_label_without_a_recorded_row_is_reported(site, caplog):
    site.add_labels([*STARTS, START + 9000], [0, 1, 2, 3, None])
    assert "no recorded row" not in caplog.text
    site.add_labels([*STARTS, START + 9000], [0, 1, 2, 3, 4])
    assert f"matched no recorded row, the first at Unix time {START + 9000}" in caplog.text
