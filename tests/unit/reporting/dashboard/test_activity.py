"""The overview's links to the other nodes, and a node's counts after a restart."""

import asyncio
from concurrent.futures import Future
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from protoblend.protocol.admin import NodeSummary
from protoblend.reporting.cache_file import CacheFile
from protoblend.reporting.dashboard import activity as activity_module
from protoblend.reporting.dashboard.activity import ACTIVITY_FILE, Activity, SavedActivity
from protoblend.serving.metrics import Metrics
from tests.support.cluster import wait_until
from tests.support.promises import BrokenPromiseError, check_promise


async def test_the_overview_has_no_url_of_a_removed_worker(tmp_path):
    nodes = [
        NodeSummary(
            name=name,
            url=f"https://{name}",
            role=role,
            pid=1,
            ready=True,
            detail="",
            is_voter=role != "worker",
        )
        for name, role in [("node1", "aggregator"), ("worker1", "worker"), ("worker2", "worker")]
    ]
    status = Mock(nodes=nodes[:2], removed_names=["worker2"], has_quorum=True)
    reader = Mock(read_status=lambda: status, list_addresses=lambda: nodes)
    live_nodes, follower = Mock(call_all=AsyncMock(return_value={})), Mock(current_state=None)
    activity = Activity(
        reader,
        live_nodes,
        follower,
        Mock(),
        Mock(),
        Mock(),
        Metrics(),
        CacheFile(tmp_path / ACTIVITY_FILE, SavedActivity),
    )
    assert list((await activity.create_overview()).node_urls) == ["node1", "worker1"]


def start_activity(directory):
    metrics = Metrics()
    return Activity(
        *[Mock()] * 6, metrics, CacheFile(directory / ACTIVITY_FILE, SavedActivity)
    ), metrics


@pytest.mark.parametrize("restart_interval_minutes", [1, 7, 65, 1000])
async def test_restarts_do_not_change_the_counts(tmp_path, monkeypatch, restart_interval_minutes):
    minute = boot_minute = 0
    clock = SimpleNamespace(time=lambda: 60 * minute, monotonic=lambda: 60 * (minute - boot_minute))
    monkeypatch.setattr(activity_module, "time", clock)
    activity, metrics = start_activity(tmp_path)
    for minute in range(1, 140):
        if minute % restart_interval_minutes == 0:
            boot_minute = minute
            activity, metrics = start_activity(tmp_path)
        await activity.sample_counters()
        if minute <= 70:
            metrics.uploads.labels("created").inc(minute)
            metrics.refusals.labels("unavailable").inc()
            metrics.observe_close_to_blend(1, 0.5)
        await activity.save_counts()
        result = await activity.read_activity()
        expected = range(max(minute - 59, 1), min(minute, 70) + 1)
        assert result.load.upload_count == sum(expected)
        assert sum(result.refusals.values()) == len(expected)
        assert list(result.latency_counts_by_round[1].values()) == [min(minute, 70)]


async def test_a_file_that_cannot_be_read_or_written_is_retried(tmp_path):
    (tmp_path / ACTIVITY_FILE).mkdir()
    activity, metrics = start_activity(tmp_path)
    metrics.uploads.labels("created").inc()
    await activity.save_counts()
    assert (await activity.read_activity()).uploads == {"created": 1}
    (tmp_path / ACTIVITY_FILE).rmdir()
    await activity.save_counts()
    restarted, _ = start_activity(tmp_path)
    assert (await restarted.read_activity()).uploads == {"created": 1}


async def test_counts_expire_while_a_save_stalls(monkeypatch):
    seconds = 0
    clock = SimpleNamespace(time=lambda: seconds, monotonic=lambda: seconds)
    monkeypatch.setattr(activity_module, "time", clock)
    file = Mock(read_content=lambda: None, start_write=Mock(side_effect=lambda _: Future()))
    activity = Activity(*[Mock()] * 6, metrics := Metrics(), file)
    metrics.uploads.labels("created").inc()

    async def has_no_uploads():
        return not (await activity.read_activity()).uploads

    task = asyncio.create_task(activity.maintain_counts(0))
    try:
        await wait_until(lambda: file.start_write.called)
        assert not await has_no_uploads()
        seconds = 7200
        await wait_until(has_no_uploads)
    finally:
        task.cancel()


async def test_a_power_failure_keeps_all_but_the_last_minute(tmp_path, monkeypatch):
    seconds, flushed_descriptors = 0, []
    clock = SimpleNamespace(time=lambda: seconds, monotonic=lambda: seconds)
    monkeypatch.setattr(activity_module, "time", clock)
    monkeypatch.setattr("os.fsync", flushed_descriptors.append)
    activity, metrics = start_activity(tmp_path)
    while (seconds := seconds + 2) <= 150:
        metrics.uploads.labels("created").inc()
        await activity.save_counts()
    (tmp_path / ACTIVITY_FILE).write_bytes(b"")
    # Each of two backups flushes its file and its directory.
    assert len(flushed_descriptors) == 4
    assert (await start_activity(tmp_path)[0].read_activity()).uploads == {"created": 60}


UNSHOWN_COUNTS = pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="crash_drops_unshown_counts: counts are saved when they are read, and every 2 s",
)


@pytest.mark.parametrize("is_shown", [True, pytest.param(False, marks=UNSHOWN_COUNTS)])
async def test_uploads_after_the_last_save_survive_a_crash(tmp_path, is_shown):
    activity, metrics = start_activity(tmp_path)
    metrics.uploads.labels("created").inc()
    await activity.save_counts()
    metrics.uploads.labels("created").inc()
    if is_shown:
        assert (await activity.read_activity()).uploads == {"created": 2}
    restarted, _ = start_activity(tmp_path)
    upload_count = (await restarted.read_activity()).uploads["created"]
    with check_promise():
        assert upload_count == 2
