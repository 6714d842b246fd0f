"""A running agent on three nodes goes from no labels, through four answers, to counts."""

import asyncio
import csv
import os
import queue
import subprocess
import sys
import threading
from datetime import datetime

import numpy as np
import pytest

from tests.support.agent_rows import format_rows
from tests.support.cluster import run_cli, run_cli_json, wait_until
from tests.support.recorded_rooms import RecordedRoom


class Agent:
    def __init__(self, process):
        self.process, self._has_header, self._lines = process, False, queue.Queue()
        threading.Thread(target=lambda: [*map(self._lines.put, process.stdout)]).start()

    def count_rows(self, rows, times):
        """Return the agent's output for each of `rows`."""
        self.process.stdin.write(format_rows(rows, has_header=not self._has_header, time=times))
        self.process.stdin.flush()
        self._has_header = self._has_header or self._lines.get(timeout=60)
        lines = [self._lines.get(timeout=60) for _ in rows]
        return list(csv.DictReader([self._has_header, *lines]))


@pytest.fixture
def local(start_cluster):
    return start_cluster(3, round_interval_seconds=2.0)


@pytest.fixture
def agent(local, tmp_path):
    token = run_cli_json("sites", "enroll", "--cluster", local.directory, "shop")["shop"]
    command = [sys.executable, "-m", "protoblend.cli", "site", "run", "--site-id", "shop"]
    command += ["--url", ",".join(local.cluster.urls), "--ca", local.cluster.ca_path]
    command += ["--state", tmp_path / "state", "--details"]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    environment = os.environ | {"PROTOBLEND_TOKEN": token}
    with subprocess.Popen(command, **pipes, text=True, env=environment) as process:
        yield Agent(process)
        process.kill()


async def test_four_answers_calibrate_a_running_agent(local, agent, tmp_path):
    async def wait_for_visit(condition):
        def has_visit():
            visits = run_cli_json("report", "--visits", "--cluster", local.directory)
            return bool(visits) and condition(visits[0])

        await wait_until(has_visit)

    room, state = RecordedRoom(), ("--state", tmp_path / "state")
    output = await asyncio.to_thread(agent.count_rows, *room.draw_day(0)[:2])
    assert {(line["count"], line["status"]) for line in output} == {("", "no_model")}
    open_count = len(run_cli("site", "label-requests", *state).stdout.splitlines()) - 1
    assert open_count >= 3
    await wait_for_visit(lambda visit: visit.get("open_request_count", 0) >= 3)

    header, *lines = run_cli("site", "label-requests", *state, "--count", 4).stdout.splitlines()
    answers = [header]
    for line in lines:
        start, end = (datetime.fromisoformat(cell).timestamp() for cell in line.split(",")[:2])
        answers.append(f"{line}{room.get_usual_count(start, end)}")
    (path := tmp_path / "answers.csv").write_text("\n".join(answers) + "\n")
    assert run_cli("site", "label", path, *state).stdout.startswith("4 of 4 labels matched")

    rows, times, counts = room.draw_day(1)
    output = await asyncio.to_thread(agent.count_rows, rows, times)
    errors = np.abs([int(line["count"]) for line in output] - counts)
    assert errors[counts > 0].mean() < 1.5
    assert errors[counts == 0].mean() < 0.2

    def get_uploaded_classes():
        site = run_cli_json("explain", "shop", "--cluster", local.directory)
        return [int(label) for label in site.get("sample_counts") or ()]

    expected = sorted({int(line.split(",")[2]) for line in answers[1:]})
    await wait_until(lambda: get_uploaded_classes() == expected)
