"""When a child is replaced, and how soon."""

import asyncio
import os
import signal
import subprocess
import sys
from unittest.mock import AsyncMock, MagicMock, Mock

import pytest

from protoblend.serving.ipc import supervisor
from tests.support.cluster import wait_until

CHILD = """
from protoblend.node.logs import configure_logging
from protoblend.serving.ipc.supervisor import run_child
run_child(None, int, configure_logging)
"""
PARENT = """
import json, os, subprocess, sys
argument = json.dumps({"parent_pid": os.getpid(), "version": "9.0.0"})
subprocess.run([sys.executable, "-c", sys.argv[1], argument])
"""


def test_a_child_that_hangs_before_its_first_answer_is_killed_after_4_seconds():
    with subprocess.Popen(["sleep", "60"]) as process:
        os.kill(process.pid, signal.SIGSTOP)
        os.waitpid(process.pid, os.WUNTRACED)
        child = supervisor.ChildProcess("child", process.pid, kill := Mock())
        for _ in range(17):
            child.count_ping()
        process.kill()
    kill.assert_called_once()


async def test_a_killed_child_that_does_not_exit_loses_its_connection(monkeypatch):
    """It is like one with a thread that waits for a stalled disk."""

    def start_process(*arguments, pass_fds, **options):
        descriptors.append(os.dup(pass_fds[0]))
        return process

    process, descriptors = Mock(pid=0, poll=Mock(return_value=None)), []
    monkeypatch.setattr(supervisor, "subprocess", Mock(Popen=MagicMock(side_effect=start_process)))
    async with supervisor.start_child("stuck", "", Mock(directory="", config=None)) as started:
        child, connection = started
        for _ in range(17):
            child.count_ping()
        with connection:
            connection.setblocking(False)
            assert connection.recv(1) == b""
    assert supervisor.has_killed_child("stuck")
    os.close(*descriptors)
    process.poll.return_value = -9
    await wait_until(lambda: not supervisor.has_killed_child("stuck"))


async def test_killed_children_that_do_not_exit_do_not_accumulate(monkeypatch, caplog):
    """Each of the two loops, like those of two front ends, has its own limit."""

    def start_process(*arguments, **options):
        processes.append(Mock(pid=len(processes), poll=Mock(return_value=None)))
        return processes[-1]

    async def run_process():
        async with supervisor.start_child("stuck", "", Mock(directory="", config=None)) as started:
            started[1].close()

    processes = []
    monkeypatch.setattr(supervisor, "subprocess", Mock(Popen=MagicMock(side_effect=start_process)))
    tasks = [asyncio.create_task(supervisor.restart_child(run_process)) for _ in range(2)]
    try:
        await wait_until(lambda: caplog.text.count("the next stuck") == 2 or len(processes) > 4)
        assert len(processes) == 4
        processes[0].poll.return_value = -9
        await wait_until(lambda: caplog.text.count("the next stuck") == 3)
        assert len(processes) == 5
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.wait(tasks)
        for process in processes:
            process.poll.return_value = -9
    await wait_until(lambda: not supervisor.has_killed_child("stuck"))


async def test_the_delay_grows_while_children_end_at_once(monkeypatch):
    durations, times = iter([0] * 6 + [60, 0]), [0.0]

    async def run_process():
        times[0] += next(durations)

    sleep = AsyncMock(side_effect=[None] * 7 + [asyncio.CancelledError])
    monkeypatch.setattr(supervisor, "time", Mock(monotonic=lambda: times[0]))
    monkeypatch.setattr(supervisor, "asyncio", Mock(sleep=sleep))
    with pytest.raises(asyncio.CancelledError):
        await supervisor.restart_child(run_process)
    assert [call.args[0] for call in sleep.call_args_list] == [0.1, 0.2, 0.4, 0.8, 1.6, 2, 0.1, 0.2]


def test_a_child_of_another_release_stops_its_node():
    result = subprocess.run([sys.executable, "-c", PARENT, CHILD], capture_output=True, text=True)
    assert result.returncode == -signal.SIGTERM
    assert "it runs 9.0.0" in result.stderr


async def test_only_the_first_start_takes_the_prestarted_process(monkeypatch):
    processes = [Mock(pid=pid, poll=Mock(return_value=-9)) for pid in (1, 2)]
    monkeypatch.setattr(supervisor, "subprocess", Mock(Popen=Mock(side_effect=processes)))
    bundle = Mock(directory="", config=None)
    supervisor.prestart_child("early", bundle, None, ())
    for expected_pid in (1, 2):
        async with supervisor.start_child("early", "early", bundle) as (child, connection):
            connection.close()
            assert child.pid == supervisor.subprocess.Popen.call_count == expected_pid
    await wait_until(lambda: not supervisor.has_killed_child("early"))
