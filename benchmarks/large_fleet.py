"""Times each step of a large fleet's life, and the longest stall of a node during that step.

    python benchmarks/large_fleet.py --sites 200000 [--nodes 3] [--uploads fleet]

Every upload is new. Typical ones take 18 kB of each node's disk for a site. A stall is the slowest
answer to a heartbeat, which the state process gives. /readyz would also wait for a front end.
"""

import argparse
import asyncio
import contextlib
import multiprocessing
import shutil
import ssl
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import uvloop
from stored_round import UploadGenerator, format_site_id
from upload_driver import ConnectionPool

from protoblend.admin.client.api import AdminClient
from protoblend.admin.provisioning.launcher import LocalCluster
from protoblend.config.node import load_node_bundle
from protoblend.config.tls import NodeTls
from protoblend.control.membership.heartbeats import Heartbeat
from protoblend.protocol.errors import UnavailableError
from protoblend.protocol.rounds import RoundSettings
from protoblend.protocol.uploads import encode_upload
from protoblend.replication.http_client import HttpClient
from protoblend.replication.node_client import NodeClient

CONCURRENT_REQUEST_COUNT = 400


async def probe_nodes(cluster, max_stall):
    bundle = load_node_bundle(cluster.get_bundle_directory("node1"))
    client = NodeClient(HttpClient(NodeTls(bundle).node_client), bundle.config.cluster_id)
    while True:
        for node in cluster.nodes:
            start_time = time.monotonic()
            with contextlib.suppress(UnavailableError):
                await client.call(node, "heartbeat", node, Heartbeat, timeout_seconds=600)
                max_stall.value = max(max_stall.value, time.monotonic() - start_time)
        await asyncio.sleep(0.01)


async def send_requests(cluster, requests):
    """Send each request until it is answered with 200 or 201."""
    context = ssl.create_default_context(cafile=cluster.ca_path)
    pools = [ConnectionPool(url, context) for url in cluster.urls]

    async def send_next_requests(pool):
        for request in requests:
            while True:
                status = asyncio.get_running_loop().create_future()
                pool.send_request(
                    request, lambda code, body, status=status: status.set_result(code)
                )
                if await status in (200, 201):
                    break
                assert status.result() in (0, 503), (status.result(), request[:100])
                await asyncio.sleep(0.2)

    indexes = range(CONCURRENT_REQUEST_COUNT)
    await asyncio.gather(*(send_next_requests(pools[index % len(pools)]) for index in indexes))


def build_request(method, site_id, token, path, body=b""):
    head = (
        f"{method} /v1/sites/{site_id}/{path} HTTP/1.1\r\nHost: node\r\n"
        f"Authorization: Bearer {token}\r\nAccept: application/msgpack\r\n"
        f"Content-Type: application/msgpack\r\nContent-Length: {len(body)}\r\n\r\n"
    )
    return head.encode() + body


def build_uploads(generator, tokens, round_number):
    site_ids = list(tokens)
    for index in np.random.default_rng(round_number).permutation(len(site_ids)).tolist():
        body = encode_upload(generator.create_upload(index))
        site_id = site_ids[index]
        yield build_request(
            "PUT", site_id, tokens[site_id], f"rounds/{round_number}/uploads/1", body
        )


def read_memory_mib(local):
    lines = Path(f"/proc/{local.get_pid('node1')}/status").read_text().splitlines()
    return next(int(line.split()[1]) >> 10 for line in lines if line.startswith("VmRSS"))


async def measure_steps(local, site_count, generator, max_stall):
    cluster = local.cluster

    @contextlib.contextmanager
    def record_step(name):
        max_stall.value, start_time = 0.0, time.monotonic()
        yield
        seconds = time.monotonic() - start_time
        print(
            f"{name:32} {seconds:7.1f} s, longest stall {max_stall.value:5.2f} s, "
            f"state process {read_memory_mib(local)} MiB",
            flush=True,
        )

    def run_command(*arguments):
        with record_step(" ".join(word for word in arguments[:2] if word.isalpha())):
            command = [sys.executable, "-m", "protoblend.cli", *arguments]
            options = ["--cluster", str(local.directory)]
            subprocess.run([*command, *options], check=True, stdout=subprocess.DEVNULL)

    async with AdminClient(cluster, retry_seconds=120) as admin:
        with record_step("enroll"):
            tokens = await admin.change_sites(map(format_site_id, range(site_count)))
        sample = list(tokens.items())[:: max(site_count // 2000, 1)]
        for round_number in (1, 2):
            with record_step(f"upload to round {round_number}"):
                await send_requests(cluster, build_uploads(generator, tokens, round_number))
            with record_step(f"close, {len(sample)} blends"):
                await admin.close_round()
                await send_requests(
                    cluster, (build_request("GET", *site, "blend") for site in sample)
                )
        with record_step("compute, seal and checkpoint"):
            while not (local.directory / "node1/data/segments/2.manifest").exists():
                await asyncio.sleep(0.5)
            await asyncio.sleep(10)
    run_command("explain", "site-0000001")
    run_command("sites", "revoke", "site-0000002")
    run_command("rounds", "verify", "--sample", "1000")
    run_command("backup", str(local.directory / "backup.zip"))
    name = local.node_names[-1]
    for step in ("restart", "rejoin")[: len(local.node_names)]:
        local.kill_node(name)
        if step == "rejoin":
            shutil.rmtree(local.directory / name / "data")
        with record_step(step):
            local.start_node(name)
            local.wait_until_ready([name], 600)


def main():
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("--sites", type=int, default=200_000)
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--uploads", choices=["typical", "fleet"], default="typical")
    arguments = parser.parse_args()
    generator = UploadGenerator(arguments.uploads)
    settings = RoundSettings(round_interval_seconds=86_400)
    options = {"compute_thread_count": 2, "front_end_count": 1}
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalCluster.create(Path(directory), arguments.nodes, 0, settings, options) as local,
    ):
        max_stall = multiprocessing.Value("d", 0.0)
        multiprocessing.Process(
            target=lambda: uvloop.run(probe_nodes(local.cluster, max_stall)), daemon=True
        ).start()
        uvloop.run(measure_steps(local, arguments.sites, generator, max_stall))


if __name__ == "__main__":
    main()
