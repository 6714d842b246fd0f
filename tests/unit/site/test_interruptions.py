"""A site keeps taking part, and keeps its rows, through errors, new encoders and power losses."""

import asyncio
import os
import shutil
import subprocess
import sys
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import AsyncMock, MagicMock

import numpy as np
import pytest

from protoblend import Site, create_encoder
from protoblend.protocol.errors import ProblemError
from protoblend.site.labels import create_periods
from protoblend.site.state import maintenance
from protoblend.site.state.remote_calls import submit_labels
from protoblend.site.state.row_history import RowHistory
from tests.support.agent_rows import FEATURE_COUNT, draw_features, format_rows
from tests.support.cluster import wait_until
from tests.support.mock_cluster import SITE_ID, TOKEN
from tests.support.onnx_models import build_model
from tests.support.promises import BrokenPromiseError, check_promise

START_TIME = 1_800_000_000
LABELS = np.repeat([0, 3, 6], 10)
TIMES = START_TIME + 60 * np.arange(len(LABELS))
ENCODER = create_encoder(FEATURE_COUNT)
# The kernel discards a signal to PID 1 unless it has a handler.
AGENT_AS_PID_1 = """
import runpy, signal
set_handler = signal.signal
signal.signal = lambda number, handler: set_handler(
    number, signal.SIG_IGN if handler == signal.SIG_DFL else handler
)
signal.signal(signal.SIGTERM, signal.SIG_DFL)
runpy.run_module("protoblend.cli", run_name="__main__")
"""
# The default of `docker stop`.
STOP_TIMEOUT_SECONDS = 10


@pytest.fixture
def logarithm_encoder(tmp_path):
    (tmp_path / "encoder.onnx").write_bytes(build_model())
    return tmp_path / "encoder.onnx"


def create_amplitudes(has_zero):
    features = 1 + draw_features(LABELS, 0)
    features[3, 2] *= not has_zero
    return features


def label_rows(site):
    site.add_labels(TIMES[::10], LABELS[::10], TIMES[::10] + 600)


async def count_published_samples(cluster, site):
    await asyncio.to_thread(site.send_upload)
    return sum(cluster.uploads[max(cluster.uploads)].sample_counts)


async def test_error_in_the_token_function_does_not_end_the_rounds(cluster, tmp_path):
    errors = []

    def fetch_token():
        if errors:
            raise errors.pop()
        return TOKEN

    options = {"ca": cluster.ca_path, "encoder": ENCODER, "state_directory": tmp_path}
    with Site(SITE_ID, fetch_token, cluster.urls, **options) as site:
        errors.append(subprocess.CalledProcessError(1, "secret-store"))
        site.start()
        await wait_until(lambda: cluster.uploads or site._background_rounds.done())
    assert not errors
    with check_promise():
        assert cluster.uploads


async def test_sample_that_a_new_encoder_cannot_encode_does_not_stop_uploads(
    cluster, create_site, logarithm_encoder
):
    with create_site(encoder=ENCODER) as site:
        site.add_samples(create_amplitudes(has_zero=True), LABELS)
        assert await count_published_samples(cluster, site) == 27
    site = create_site(encoder=logarithm_encoder)
    with check_promise(ProblemError):
        assert await count_published_samples(cluster, site) >= 24


async def test_row_that_a_new_encoder_cannot_encode_does_not_refuse_other_labels(
    cluster, create_site, logarithm_encoder
):
    with create_site(encoder=ENCODER) as site:
        site.add_unlabelled_rows(create_amplitudes(has_zero=True), TIMES)
    site = create_site(encoder=logarithm_encoder)
    with check_promise(ValueError):
        label_rows(site)
    assert await count_published_samples(cluster, site) == 27


async def test_power_loss_keeps_confirmed_labels_and_the_rows_to_correct_them(
    create_site, tmp_path
):
    periods = TIMES[:1], [1], TIMES[9:10]
    with create_site(encoder=ENCODER, state_directory=tmp_path / "closed") as site:
        site.add_unlabelled_rows(rows := create_amplitudes(has_zero=False), TIMES)
        assert site.add_labels(*periods, source="door").changed_sample_count == 9
        assert site.add_samples(rows + 1, LABELS) == len(LABELS)
        shutil.copytree(tmp_path / "closed", tmp_path / "interrupted")
    site = create_site(encoder=ENCODER, state_directory=tmp_path / "interrupted")
    assert site.add_samples(rows + 1, LABELS) == 0
    assert site.add_labels(*periods, source="door")[2:4] == (9, 0)
    assert site.add_labels(periods[0], [2], periods[2], source="door")[2:4] == (9, 9)


@pytest.fixture
def copy_synced_files(monkeypatch):
    """Return a function that copies only the directory entries and the content that were synced."""
    contents, entries, sync_descriptor = {}, {}, os.fsync

    def record_sync(descriptor):
        if (path := Path(f"/proc/self/fd/{descriptor}")).is_dir():
            entries[path.stat().st_ino] = {entry.name: entry.inode() for entry in os.scandir(path)}
        else:
            contents[path.stat().st_ino] = path.read_bytes()
        sync_descriptor(descriptor)

    def copy_files(source, destination):
        destination.mkdir()
        for name, inode in entries[source.stat().st_ino].items():
            (destination / name).write_bytes(contents.get(inode, b""))

    monkeypatch.setattr(os, "fsync", record_sync)
    return copy_files


@pytest.fixture
def disable_periodic_sync(monkeypatch):
    monkeypatch.setattr("protoblend.site.state.maintenance._write_rows", AsyncMock())


@pytest.mark.usefixtures("disable_periodic_sync")
@pytest.mark.parametrize("operation", ["add_samples", "add_labels", "import", "upload"])
async def test_nothing_confirmed_depends_on_the_periodic_sync(
    cluster, create_site, tmp_path, copy_synced_files, operation
):
    rows, periods = create_amplitudes(has_zero=False)[:9], (TIMES[:1], [1], TIMES[9:10])
    with create_site(encoder=ENCODER, state_directory=tmp_path / "running") as site:
        site.add_unlabelled_rows(rows, TIMES[:9])
        if operation == "add_labels":
            site.add_labels(*periods)
        elif operation == "import":
            assert submit_labels(site.state_directory, create_periods(*periods, 900))
        else:
            site.add_samples(rows, 9 * [1], TIMES[:9], save=operation != "upload")
        if operation == "upload":
            assert await count_published_samples(cluster, site) == 9
        copy_synced_files(site.state_directory, tmp_path / "interrupted")
    earlier_uploads = dict(cluster.uploads)
    site = create_site(encoder=ENCODER, state_directory=tmp_path / "interrupted")
    assert site.add_samples(rows, 9 * [1], TIMES[:9]) == 0
    if operation in ("add_labels", "import"):
        assert site.add_labels(periods[0], [2], periods[2]).changed_sample_count == 9
    site.add_samples(rows + 1, 9 * [3])
    assert await count_published_samples(cluster, site) == 18
    assert len(cluster.uploads) == len(earlier_uploads) + 1


@pytest.mark.parametrize("is_read_first", [False, True])
async def test_running_site_syncs_its_rows(create_site, tmp_path, monkeypatch, is_read_first):
    def record_sync(path):
        # A power loss keeps only the content that a file had at its last sync.
        synced_contents[path] = path.is_file() and path.read_bytes()

    synced_contents, directory = {}, tmp_path / "running"
    monkeypatch.setattr("protoblend.site.state.row_history.sync_path", record_sync)
    site = create_site(encoder=ENCODER, state_directory=directory)
    shutil.copytree(directory, tmp_path / "interrupted")
    site.add_unlabelled_rows(create_amplitudes(has_zero=False)[:1], TIMES[:1])
    if is_read_first:
        # A read writes the pending rows, as their expiry does, without a sync.
        site._store.row_history.read_times()
    await wait_until(lambda: directory in synced_contents, 30)
    (tmp_path / "interrupted/rows.bin").write_bytes(synced_contents[directory / "rows.bin"])
    site = create_site(encoder=ENCODER, state_directory=tmp_path / "interrupted")
    assert site.add_labels(TIMES[:1], [3]).changed_sample_count == 1


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="power_loss_drops_recent_rows: recorded rows are synced at most every 30 s",
)
@pytest.mark.usefixtures("disable_periodic_sync")
async def test_rows_from_before_a_power_loss_take_labels(
    cluster, create_site, tmp_path, copy_synced_files
):
    with create_site(encoder=ENCODER, state_directory=tmp_path / "closed") as site:
        site.add_unlabelled_rows(create_amplitudes(has_zero=False), TIMES)
        copy_synced_files(tmp_path / "closed", tmp_path / "interrupted")
    sample_counts = {}
    for name in ("closed", "interrupted"):
        site = create_site(encoder=ENCODER, state_directory=tmp_path / name)
        label_rows(site)
        sample_counts[name] = await count_published_samples(cluster, site)
    assert sample_counts["closed"] == 27
    with check_promise():
        assert sample_counts["interrupted"] == 27


async def run_row_writer(monkeypatch, directory, list_times):
    """Add rows at `list_times(second)` for 100 s. Return the syncs' times and the written rows."""
    seconds, sync_times, written_counts, history = 0, [], [], RowHistory(directory, 1)

    def add_rows():
        times = START_TIME + np.array(list_times(seconds), np.float64)
        history.add_rows(np.ones((len(times), 1), np.float32), times)

    async def advance_clock(delay_seconds):
        nonlocal seconds
        written_counts.append(len(RowHistory(directory, 1).read_times()))
        if (seconds := seconds + delay_seconds) > 100:
            raise asyncio.CancelledError
        add_rows()

    def record_sync(path):
        sync_times.extend([seconds] * path.is_file())

    fake = SimpleNamespace(to_thread=asyncio.to_thread, sleep=advance_clock)
    monkeypatch.setattr(maintenance, "asyncio", fake)
    monkeypatch.setattr(maintenance, "time", SimpleNamespace(monotonic=lambda: seconds))
    monkeypatch.setattr("protoblend.site.state.row_history.sync_path", record_sync)
    add_rows()
    with pytest.raises(asyncio.CancelledError):
        await maintenance._write_rows(MagicMock(), SimpleNamespace(row_history=history))
    return sync_times, written_counts


async def test_rows_are_synced_every_30_seconds_while_they_arrive(monkeypatch, tmp_path):
    """A power loss costs only the rows since. Each sync rewrites a page of flash."""
    sync_times, _ = await run_row_writer(monkeypatch, tmp_path, lambda seconds: [seconds])
    assert sync_times == [0, 30, 60, 90]


async def test_killed_site_keeps_the_rows_of_each_earlier_second(monkeypatch, tmp_path):
    _, written_counts = await run_row_writer(monkeypatch, tmp_path, lambda seconds: [seconds])
    assert written_counts == [*range(1, 102)]


async def test_backlog_is_synced_within_a_second(monkeypatch, tmp_path):
    times = {0: [0], 5: range(60, 3600, 60), 6: [3600]}
    sync_times, _ = await run_row_writer(monkeypatch, tmp_path, lambda x: times.get(x, []))
    assert sync_times == [0, 5, 35]


async def test_power_loss_keeps_the_rows_before_the_last_sync(
    create_site, tmp_path, copy_synced_files, disable_periodic_sync
):
    rows = create_amplitudes(has_zero=False)
    with create_site(encoder=ENCODER, state_directory=tmp_path / "running") as site:
        site.add_unlabelled_rows(rows[:18], TIMES[:18])
        site._store.row_history.sync_rows()
        site.add_unlabelled_rows(rows[18:], TIMES[18:])
        copy_synced_files(site.state_directory, tmp_path / "interrupted")
    site = create_site(encoder=ENCODER, state_directory=tmp_path / "interrupted")
    assert site.add_labels(TIMES[:1], [1], TIMES[-1:] + 1).matched_row_count == 18


@pytest.mark.parametrize("has_header", [False, True])
async def test_agent_exits_on_sigterm_as_pid_1(cluster, tmp_path, has_header):
    (tmp_path / "token").write_text(TOKEN)
    arguments = ["site", "run", "--state", tmp_path / "state", "--site-id", SITE_ID]
    arguments += [
        "--url",
        cluster.urls[0],
        "--ca",
        cluster.ca_path,
        "--token-file",
        tmp_path / "token",
    ]
    agent = await asyncio.create_subprocess_exec(
        sys.executable,
        "-c",
        AGENT_AS_PID_1,
        *arguments,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
    )
    try:
        if has_header:
            agent.stdin.write(
                format_rows(create_amplitudes(has_zero=False), [*LABELS[:-1], None]).encode()
            )
            assert await agent.stdout.readline()
            assert await agent.stdout.readline()
        await wait_until((tmp_path / "state").exists)
        agent.terminate()
        assert await asyncio.wait_for(agent.wait(), STOP_TIMEOUT_SECONDS) == 143
    finally:
        if agent.returncode is None:
            agent.kill()
        await agent.communicate()
