"""Runs simulated packets through real agents and a temporary cluster to counts."""

import asyncio
import concurrent.futures
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, NamedTuple

from protoblend.admin.client.api import AdminClient
from protoblend.admin.provisioning.launcher import LocalCluster
from protoblend.config.cluster import Cluster, load_cluster
from protoblend.errors import ExpectedError
from protoblend.simulation.csi.room import Period, Room
from protoblend.simulation.csi.writers import DEVICES, generate_capture
from protoblend.site.csi.features import WINDOW_SECONDS
from protoblend.site.csi.reader import FORMAT_NAMES

# The site on this hardware gets no label.
UNLABELLED_FORMAT = "esp32"
_PERIOD_SECONDS = 30
_FIRST_DAY = [Period(_PERIOD_SECONDS, count) for count in (0, 2, 5, 1, 3, 6, 4)]
_SECOND_DAY = [Period(_PERIOD_SECONDS, count) for count in (0, 1, 4, 6, 2)]
_SECOND_DAY.append(Period(_PERIOD_SECONDS, still_count=2))


class DemoResult(NamedTuple):
    format: str
    is_labelled: bool
    # For each period of the second day: its people, and the agent's middle line within it.
    counts: list[tuple[Period, dict[str, Any]]]


class _DemoSite(NamedTuple):
    format: str
    token: str
    cluster: Cluster

    def run_command(self, *arguments: object) -> str:
        directory = self.cluster.directory.parent / self.format
        environment = {k: v for k, v in os.environ.items() if not k.startswith("PROTOBLEND_")}
        result = subprocess.run(
            [
                sys.executable,
                "-m",
                "protoblend.cli",
                "site",
                *map(str, [*arguments, "--state", directory]),
            ],
            env=environment | {"PROTOBLEND_TOKEN": self.token},
            capture_output=True,
            text=True,
        )
        if result.returncode:
            raise ExpectedError(f"the {self.format} site failed: {result.stderr.strip()[-500:]}")
        return result.stdout

    def count_capture(self, day: int, periods: list[Period], start_time: int) -> str:
        path = self.cluster.directory.parent / f"{self.format}.capture"
        room = Room(FORMAT_NAMES.index(self.format), day)
        with path.open("wb") as file:
            file.writelines(generate_capture(self.format, room, periods))
        return self.run_command(
            *("run", path, "--csi", DEVICES[self.format].format, "--start-time", start_time),
            *("--site-id", self.format, "--url", ",".join(self.cluster.urls), "--format", "jsonl"),
            *("--ca", self.cluster.ca_path, "--tag", "room_type=classroom"),
        )

    def run_first_day(self, start_time: int) -> None:
        self.count_capture(0, _FIRST_DAY, start_time)
        if self.format == UNLABELLED_FORMAT:
            return
        lines = ["start,end,label"]
        for index, period in enumerate(_FIRST_DAY):
            start = start_time + index * _PERIOD_SECONDS
            lines += [f"{start + WINDOW_SECONDS},{start + _PERIOD_SECONDS},{period.walking_count}"]
        path = self.cluster.directory.parent / f"{self.format}.csv"
        path.write_text("\n".join(lines) + "\n")
        self.run_command("label", path)
        # The next run uploads what the labels have taught.
        self.count_capture(0, [Period(12)], start_time + 1000)

    def run_second_day(self, start_time: int) -> DemoResult:
        rows = [json.loads(x) for x in self.count_capture(1, _SECOND_DAY, start_time).splitlines()]
        counts = []
        for index, period in enumerate(_SECOND_DAY):
            middle = start_time + (index + 0.5) * _PERIOD_SECONDS + WINDOW_SECONDS / 2
            counts.append((period, next(row for row in rows if row["time"] >= middle)))
        return DemoResult(self.format, self.format != UNLABELLED_FORMAT, counts)


def run_csi_demo(report_progress: Callable[[str], None]) -> list[DemoResult]:
    """Run one site for each format through two days. Every process and file is gone on return."""
    node_count = 3 if shutil.which("etcd") else 1
    report_progress(
        f"Starting a cluster of {node_count}" + " (etcd is not on PATH)" * (node_count < 3)
    )
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with (
        tempfile.TemporaryDirectory(prefix="protoblend-demo-") as directory,
        LocalCluster.create(Path(directory, "cluster"), node_count) as local_cluster,
        concurrent.futures.ThreadPoolExecutor(len(FORMAT_NAMES)) as pool,
    ):
        cluster, now = load_cluster(local_cluster.directory), int(time.time())

        async def enroll_sites() -> dict[str, str]:
            async with AdminClient(cluster) as client:
                return await client.change_sites(FORMAT_NAMES)

        async def close_round() -> None:
            async with AdminClient(cluster) as client:
                await client.close_round()

        tokens = asyncio.run(enroll_sites())
        sites = [_DemoSite(name, tokens[name], cluster) for name in FORMAT_NAMES]
        report_progress("Day 1: five agents read packets, and four of them get labels by time")
        list(pool.map(lambda site: site.run_first_day(now - 90_000), sites))
        asyncio.run(close_round())
        report_progress("Day 2: each agent fetches its blend, and counts new packets")
        return list(pool.map(lambda site: site.run_second_day(now - 3600), sites))
