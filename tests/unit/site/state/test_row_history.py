import time

import numpy as np
import pytest

from protoblend import create_encoder
from protoblend.site.labels import create_periods
from protoblend.site.state import maintenance
from protoblend.site.state.label_import import import_labels
from protoblend.site.state.row_history import (
    FILE_NAME,
    MAX_SIZE_BYTES,
    RETENTION_SECONDS,
    RowHistory,
)
from protoblend.site.state.store import SiteStore
from tests.support.cluster import wait_until
from tests.support.promises import BrokenPromiseError, check_promise


def add_rows(history, times, feature_count=4):
    times = np.array(times, np.float64)
    history.add_rows(
        np.broadcast_to(np.float32(times)[:, None], (len(times), feature_count)), times
    )
    history.write_rows()


@pytest.mark.parametrize("feature_count", [256, 4000])
def test_last_seven_days_fit_into_the_limit(tmp_path, feature_count):
    history = RowHistory(tmp_path, feature_count)
    add_rows(history, np.arange(0, 9 * 86400, 10), feature_count)
    times = RowHistory(tmp_path, feature_count).read_times()
    assert np.ptp(times) == pytest.approx(RETENTION_SECONDS, abs=history.interval_seconds)
    assert times[-1] >= 9 * 86400 - history.interval_seconds
    assert all(row[-1] == seconds for seconds, row in history.read_rows(times))
    assert 0.9 * MAX_SIZE_BYTES < (tmp_path / FILE_NAME).stat().st_size <= MAX_SIZE_BYTES
    assert (tmp_path / FILE_NAME).stat().st_mode & 0o777 == 0o600


def test_wrong_time_and_repeated_interval_displace_no_row(tmp_path):
    add_rows(RowHistory(tmp_path, 4), [10, 4e9, 20])
    add_rows(history := RowHistory(tmp_path, 4), [20.5, 30, np.nan])
    assert history.read_times().tolist() == [10, 20, 30, 4e9]


def test_damage_loses_only_its_row(tmp_path):
    add_rows(history := RowHistory(tmp_path, 4), [0, 1, 2])
    content = (tmp_path / FILE_NAME).read_bytes()
    (tmp_path / FILE_NAME).write_bytes(content[:50] + b"\xff" + content[51:])
    assert history.read_times().tolist() == [0, 2]
    assert RowHistory(tmp_path, 5).read_times().tolist() == []


@pytest.mark.parametrize("week_count", [-1, -2, 2, 500])
def test_rows_of_another_week_displace_no_recent_row(tmp_path, week_count):
    times = int(time.time()) - 600 + np.arange(10)
    add_rows(history := RowHistory(tmp_path, 4), times)
    add_rows(history, times + week_count * RETENTION_SECONDS)
    assert history.read_times().tolist() == times.tolist()


@pytest.mark.parametrize("week_count", [-1, -2, 1, 500])
def test_recent_row_displaces_one_of_another_week(tmp_path, week_count):
    times = int(time.time()) - 600 + np.arange(10)
    add_rows(history := RowHistory(tmp_path, 4), times + week_count * RETENTION_SECONDS)
    add_rows(history, times)
    assert history.read_times().tolist() == times.tolist()


def test_older_row_displaces_no_later_one_whatever_the_clock_says(tmp_path):
    add_rows(history := RowHistory(tmp_path, 4), [2 * RETENTION_SECONDS, 5, 0])
    assert history.read_times().tolist() == [5, 2 * RETENTION_SECONDS]


def test_file_of_another_layout_is_kept(tmp_path):
    add_rows(RowHistory(tmp_path, 4), [0, 1, 2])
    content = (tmp_path / FILE_NAME).read_bytes()
    add_rows(history := RowHistory(tmp_path, 5), [7], 5)
    assert history.read_times().tolist() == [7]
    assert (tmp_path / f"{FILE_NAME}.replaced-1").read_bytes() == content


@pytest.mark.parametrize(("row_count", "min_count", "max_count"), [(3, 3, 3), (20_000, 1000, 4000)])
def test_latest_rows_of_a_failed_write_are_written_later(tmp_path, row_count, min_count, max_count):
    is_writable = False
    add_rows(history := RowHistory(tmp_path, 4, None, lambda: is_writable), range(row_count))
    is_writable = True
    times = history.read_times().tolist()
    assert times[-min_count:] == list(range(row_count - min_count, row_count))
    assert len(times) <= max_count


@pytest.mark.parametrize("feature_count", [4, 48])
@pytest.mark.parametrize(
    ("is_shuffled", "call_count"),
    [
        (False, 1),
        (False, 20),
        (True, 1),
        (True, 20),
    ],
)
def test_order_of_a_live_batch_makes_no_row_ambiguous(
    tmp_path, monkeypatch, feature_count, is_shuffled, call_count
):
    history, random = RowHistory(tmp_path, feature_count), np.random.default_rng(0)
    for start in range(1000, 1080, 20):
        monkeypatch.setattr(time, "time", lambda now=start + 20: now)
        offsets = random.permutation(20) if is_shuffled else np.arange(20)[::-1]
        for times in np.split(start + offsets, call_count):
            add_rows(history, times, feature_count)
    times = history.read_times()
    assert len(times) == 80 // history.interval_seconds
    assert not history.find_ambiguous_rows(times).any()


@pytest.mark.parametrize("period_seconds", [1, 7])
def test_rows_are_ambiguous_if_only_the_sensor_clock_is_set_back(
    tmp_path, monkeypatch, period_seconds
):
    history = RowHistory(tmp_path, 4)
    for now in range(1000, 1200, period_seconds):
        monkeypatch.setattr(time, "time", lambda now=now: now)
        add_rows(history, [now + 40.5 * (now < 1100)])
    times = history.read_times()
    is_ambiguous = history.find_ambiguous_rows(times)
    assert is_ambiguous[(times >= 1100) & (times < 1140)].all()
    assert not is_ambiguous[(times < 1090) | (times > 1150)].any()


def test_late_batch_does_not_make_its_successor_ambiguous(tmp_path, monkeypatch):
    history = RowHistory(tmp_path, 4)
    for now, start in (1040, 1020), (1041, 1000), (1060, 1040):
        monkeypatch.setattr(time, "time", lambda now=now: now)
        add_rows(history, range(start, start + 20))
    times = np.float64([*range(1000, 1009), *range(1025, 1060)])
    assert np.isin(times, history.read_times()).all()
    assert not history.find_ambiguous_rows(times).any()


def test_late_rows_between_recorded_ones_get_no_label_and_are_reported(
    tmp_path, monkeypatch, caplog
):
    """A sensor whose clock is set back by 20 s, after a delayed batch, sends the same bytes."""
    with SiteStore(tmp_path) as store:
        store.set_encoder(create_encoder(4))
        store.save()
        for now, start in (1020, 1000), (1030, 1001):
            monkeypatch.setattr(time, "time", lambda now=now: now)
            add_rows(store.row_history, range(start, 1020, 2))
        assert import_labels(store, create_periods([1000], [3], [1020], 900))[2:4] == (0, 0)
    assert "the clock has passed their time twice" in caplog.text


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="late_rows_get_no_labels: they look like those of a clock that was set back",
)
def test_late_rows_between_recorded_ones_take_labels(tmp_path, monkeypatch):
    history = RowHistory(tmp_path, 4)
    for now, start in (1020, 1000), (1030, 1001):
        monkeypatch.setattr(time, "time", lambda now=now: now)
        add_rows(history, range(start, 1020, 2))
    assert len(times := history.read_times())
    with check_promise():
        assert not history.find_ambiguous_rows(times).any()


@pytest.mark.parametrize(
    ("period_seconds", "offset_seconds", "has_restart"),
    [(1, 0.5, False), (20, 0, False), (20, 7, False), (20, 0, True)],
)
def test_period_that_a_recording_passes_twice_is_ambiguous(
    tmp_path, caplog, period_seconds, offset_seconds, has_restart
):
    history = RowHistory(tmp_path, 4)
    for value, start in enumerate([0, 600 + offset_seconds]):
        times = np.arange(start, start + 1200, period_seconds, np.float64)
        history.add_rows(np.full((len(times), 4), value, np.float32), times)
        history.write_rows()
        history = RowHistory(tmp_path, 4) if has_restart else history
    times = history.read_times()
    is_ambiguous = history.find_ambiguous_rows(times)
    assert is_ambiguous[(times > 600) & (times <= 1180)].all()
    assert not is_ambiguous[(times < 590) | (times > 1210)].any()
    assert caplog.text.count("has passed its time twice") == 1


@pytest.mark.parametrize("order", ["repeated", "blocks", "shuffled", "reversed"])
def test_recording_in_another_order_is_not_ambiguous(tmp_path, order):
    history, times = RowHistory(tmp_path, 4), np.arange(0, 3600, 10)
    batches = {
        "repeated": [times, times],
        "blocks": [times[times // 300 % 2 == index] for index in range(2)],
        "shuffled": np.split(np.random.default_rng(0).permutation(times), 6),
        "reversed": np.split(times[::-1], 6),
    }
    for batch in batches[order]:
        add_rows(history, batch)
    assert history.read_times().tolist() == times.tolist()
    assert not history.find_ambiguous_rows(history.read_times()).any()


NOW = 1_800_000_000


def expire_rows(directory, monkeypatch, now, times=()):
    """Record rows and expire others at the device's time `now`. Returns the remaining times."""
    monkeypatch.setattr(time, "time", lambda: now)
    with SiteStore(directory) as store:
        store.set_encoder(create_encoder(4))
        store.save()
        add_rows(store.row_history, times)
        store.expire_rows()
        store.save()
        return store.row_history.read_times().tolist()


@pytest.mark.parametrize("age_seconds", [0, 400 * 86400, -400 * 86400])
def test_rows_are_erased_seven_days_after_they_were_recorded(tmp_path, monkeypatch, age_seconds):
    times = [NOW - age_seconds, NOW - age_seconds + 1, NOW - age_seconds + 60]
    expire_rows(tmp_path, monkeypatch, NOW, times)
    later = NOW + RETENTION_SECONDS - 100
    assert expire_rows(tmp_path, monkeypatch, later, [later]) == sorted([*times, later])
    assert expire_rows(tmp_path, monkeypatch, later + 3700) == [later]
    assert expire_rows(tmp_path, monkeypatch, later + RETENTION_SECONDS + 3600) == []
    assert not any((tmp_path / FILE_NAME).read_bytes()[12:])


@pytest.mark.parametrize(("day_count", "expected_count"), [(6, 1), (8, 0)])
@pytest.mark.parametrize("age_seconds", [0, 400 * 86400])
async def test_rows_of_a_killed_site_expire_from_their_arrival(
    create_site, monkeypatch, age_seconds, day_count, expected_count
):
    monkeypatch.setattr(time, "time", lambda: NOW)
    site = create_site()
    site.add_unlabelled_rows([range(8)], [NOW - age_seconds])
    site._store.row_history.sync_rows()
    monkeypatch.setattr(site, "save_checkpoint", lambda: None)
    site.close()
    monkeypatch.setattr(time, "time", lambda: NOW + day_count * 86400)
    assert len(create_site()._store.row_history.read_times()) == expected_count


def test_corrected_device_clock_erases_no_recent_row(tmp_path, monkeypatch):
    for now, times in (1000, [NOW - 7200]), (NOW, []), (1000, []), (NOW + 86400, []):
        assert expire_rows(tmp_path, monkeypatch, now, times) == [NOW - 7200]


def test_rows_from_before_a_reset_are_deleted_after_seven_days(tmp_path, monkeypatch):
    now = time.time()
    expire_rows(tmp_path, monkeypatch, now, [now])
    with SiteStore(tmp_path) as store:
        store.reset(keeps_labels=False)
        store.save()
    for day_count in 6, 8:
        expire_rows(tmp_path, monkeypatch, now + day_count * 86400)
        assert (tmp_path / f"{FILE_NAME}.replaced-1").exists() == (day_count == 6)


async def test_running_site_erases_rows_without_new_ones_and_retries_a_failure(
    create_site, monkeypatch, caplog
):
    def fail_erasure(*_):
        raise OSError("disk failed")

    monkeypatch.setattr(maintenance, "EXPIRY_INTERVAL_SECONDS", 0.05)
    site = create_site()
    site.add_unlabelled_rows([range(8)], [time.time() - 7200])
    await wait_until(lambda: site._store.row_arrival_times)
    with monkeypatch.context() as patch:
        patch.setattr(RowHistory, "_erase_slots", fail_erasure)
        monkeypatch.setattr("protoblend.site.state.row_history.RETENTION_SECONDS", 0)
        await wait_until(lambda: "cannot erase the expired rows" in caplog.text)
    await wait_until(lambda: not len(site._store.row_history.read_times()))


def test_rows_with_the_other_kind_of_time_match_no_label(tmp_path):
    with SiteStore(tmp_path) as store:
        store.set_encoder(create_encoder(4))
        store.save()
        for has_naive_times, seconds, expected in (
            (False, 1, [1]),
            (False, 2, [1, 2]),
            (True, 3, [3]),
        ):
            store.set_naive_times(has_naive_times)
            store.save()
            add_rows(store.row_history, [seconds])
            assert store.row_history.read_times().tolist() == expected
