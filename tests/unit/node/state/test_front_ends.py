"""When the state process replaces a front end that does not answer."""

import asyncio
import os
import subprocess
import time
from pathlib import Path
from unittest.mock import Mock

import msgspec
import pytest

from protoblend.node.state import front_ends
from protoblend.node.state.front_ends import FrontEnd, FrontEndPool
from protoblend.serving.ipc import messages
from protoblend.serving.ipc.supervisor import ChildProcess
from tests.support.cluster import wait_until


@pytest.mark.parametrize(
    ("command", "state", "expected_seconds"),
    [(["sleep", "60"], "S", 4), (["sh", "-c", "while :; do :; done"], "R", 60)],
)
async def test_a_busy_front_end_gets_longer_than_a_blocked_one(command, state, expected_seconds):
    with subprocess.Popen(command) as process:
        try:
            status_path = Path(f"/proc/{process.pid}/status")
            # A process also sleeps while it loads.
            await asyncio.sleep(0.5)
            await wait_until(lambda: f"State:\t{state}" in status_path.read_text())
            child, ping_count = ChildProcess("child", process.pid, kill := Mock()), 0
            child.record_answer()
            while not kill.called:
                child.count_ping()
                ping_count += 1
        finally:
            process.kill()
    assert (ping_count - 1) * messages.STATUS_INTERVAL_SECONDS == expected_seconds


def test_a_starved_child_that_is_blocked_at_most_pings_is_kept(monkeypatch):
    child = ChildProcess("child", 0, kill := Mock())
    child.record_answer()
    for index in range(200):
        monkeypatch.setattr(child, "is_runnable", Mock(return_value=index % 10 == 0))
        child.count_ping()
    kill.assert_not_called()


def test_a_child_that_runs_only_between_pings_is_kept(monkeypatch):
    child = ChildProcess("child", os.getpid(), kill := Mock())
    monkeypatch.setattr(child, "is_runnable", lambda: False)
    child.record_answer()
    for _ in range(20):
        end_seconds = time.thread_time() + 0.02
        while time.thread_time() < end_seconds:
            pass
        child.count_ping()
    kill.assert_not_called()


async def test_a_front_end_whose_reports_are_queued_behind_other_messages_is_kept():
    front_end = FrontEnd(ChildProcess("front end", 0, kill := Mock()), None, None, 1)
    front_end.report, front_end.channel = messages.FrontEndReport(0, {}), Mock()
    for call_id in range(100):
        front_end.send_status(None)
        front_end._handle_message(messages.Cancellation(call_id))
    kill.assert_not_called()


@pytest.fixture
def send_statuses(monkeypatch):
    """Yield a function that returns a pool of a node of 4 cores, and its front ends' statuses."""
    monkeypatch.setattr(front_ends, "get_cpu_count", lambda: 4)
    monkeypatch.setattr(front_ends, "get_max_connection_count", lambda: 20_000)

    def send(connection_counts, site_count=400_000, front_end_count=msgspec.UNSET):
        bundle = Mock(config=Mock(front_end_count=front_end_count, aggregators=[]))
        pool = FrontEndPool(bundle, None, None, Mock())
        pool._listener = Mock()
        pool._front_ends = [Mock(connection_count=n, overload_time=-99) for n in connection_counts]
        options = {"is_outage_shared": False, "is_cut_off": False}
        pool.send_statuses(None, None, frozenset(), site_count=site_count, **options)
        return pool, [each.send_status.call_args.args[0] for each in pool._front_ends]

    return send


def test_only_the_emptiest_front_ends_accept(send_statuses):
    _, statuses = send_statuses([9000, 300, 0, 9000, 200, 1000, 0])
    assert [index for index, each in enumerate(statuses) if each.is_accepting] == [1, 2, 4, 5]
    assert statuses[0].mean_connection_count == 375


@pytest.mark.parametrize(
    ("connection_counts", "expected"), [([17_000, 0], [False, True]), ([17_000] * 2, [True] * 2)]
)
def test_a_full_front_end_accepts_only_if_all_are(send_statuses, connection_counts, expected):
    assert [each.is_accepting for each in send_statuses(connection_counts)[1]] == expected


@pytest.mark.parametrize(
    ("options", "expected_count"),
    [({}, 7), ({"site_count": 100}, 5), ({"site_count": 0}, 4), ({"front_end_count": 4}, 4)],
)
def test_each_full_front_end_adds_one_if_the_fleet_needs_it(send_statuses, options, expected_count):
    pool, _ = send_statuses([17_000, 19_000, 18_000, 16_999], **options)
    assert pool._count == expected_count


@pytest.mark.parametrize(
    ("connection_counts", "site_count", "expected"),
    [([17_000] * 5, 100, True), ([17_000] * 4 + [0], 100, False), ([17_000] * 5, 400_000, False)],
)
def test_a_node_is_full_only_if_it_can_add_no_front_end(
    send_statuses, connection_counts, site_count, expected
):
    assert {each.is_full for each in send_statuses(connection_counts, site_count)[1]} == {expected}
