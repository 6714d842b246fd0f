"""Enrolls, configures and lists a large fleet, while a site probes the node's latency.

python benchmarks/enrollment.py --sites 1000000
"""

import argparse
import asyncio
import contextlib
import json
import subprocess
import sys
import tempfile
import time
from collections.abc import AsyncIterator
from pathlib import Path

import aiohttp

from protoblend.admin.client.api import AdminClient
from protoblend.admin.client.tls import create_client_context
from protoblend.admin.provisioning.launcher import LocalCluster
from protoblend.config.cluster import Cluster

PROBE_INTERVAL_SECONDS = 0.01


@contextlib.asynccontextmanager
async def probe_latency(cluster: Cluster, token: str) -> AsyncIterator[list[float]]:
    """Collect the latency of each request for the open round. A refusal is an error."""
    latencies: list[float] = []

    async def send_requests(session: aiohttp.ClientSession) -> None:
        while True:
            start_time = time.monotonic()
            async with session.get(f"{cluster.urls[0]}/v1/rounds/current", raise_for_status=True):
                latencies.append(time.monotonic() - start_time)
            await asyncio.sleep(PROBE_INTERVAL_SECONDS)

    connector = aiohttp.TCPConnector(ssl=create_client_context(cluster))
    headers = {"Authorization": f"Bearer {token}"}
    async with (
        aiohttp.ClientSession(connector=connector, headers=headers) as session,
        asyncio.TaskGroup() as group,
    ):
        task = group.create_task(send_requests(session))
        yield latencies
        task.cancel()


async def measure_commands(local: LocalCluster, site_count: int) -> None:
    cluster, path = local.cluster, local.directory / "sites.csv"
    rows = (f"site-{i * 7919 % site_count},room-{i % 4},ap-{i % 5}\n" for i in range(site_count))
    path.write_text("site_id,room_type,hardware\n" + "".join(rows))
    async with AdminClient(cluster) as admin:
        token = (await admin.change_sites(["probe"]))["probe"]
    program, options = [sys.executable, "-m", "protoblend.cli"], ["--cluster", local.directory]
    command = [*program, "sites", "join-token", "create", "--uses", "1", "--json", *options]
    join_token_id = json.loads(subprocess.check_output(command))["token_id"]
    print("command | seconds | output lines | probe p99 ms | probe maximum ms | node MiB")
    for arguments in (
        ["sites", "enroll", "--file", str(path)],
        ["sites", "list"],
        ["sites", "list", "--room-type", "room-1", "--hardware", "ap-1"],
        ["sites", "list", "--health"],
        ["sites", "list", "--health", "--json"],
        ["sites", "configure", "site-1", "--tag", "room_type=room-2"],
        ["sites", "configure", "--room-type", "room-1", "--percent", "10", "--mode", "shadow"],
        ["sites", "configure", "--percent", "100", "--capacity", "12"],
        ["sites", "configure", "--file", str(path), "--mode", "sharing"],
        ["sites", "join-token", "create", "--uses", "10"],
        ["sites", "join-token", "list"],
        ["sites", "join-token", "revoke", join_token_id],
        ["spaces", "list"],
        ["sites", "revoke", "site-1"],
        ["secrets", "rotate", "sites"],
    ):
        command = [*program, *arguments, *options]
        start_time = time.monotonic()
        async with probe_latency(cluster, token) as latencies:
            output = await asyncio.to_thread(subprocess.check_output, command)
        latencies.sort()
        resident_pages = Path(f"/proc/{local.get_pid('node1')}/statm").read_text().split()[1]
        print(
            " ".join(item for item in arguments[:5] if "/" not in item),
            f"{time.monotonic() - start_time:.1f}",
            len(output.splitlines()),
            f"{1000 * latencies[int(0.99 * len(latencies))]:.0f}",
            f"{1000 * latencies[-1]:.0f}",
            int(resident_pages) >> 8,
            sep=" | ",
            flush=True,
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sites", type=int, default=1_000_000)
    parser.add_argument("--nodes", type=int, default=3)
    arguments = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalCluster.create(Path(directory), arguments.nodes) as local,
    ):
        asyncio.run(measure_commands(local, arguments.sites))


if __name__ == "__main__":
    main()
