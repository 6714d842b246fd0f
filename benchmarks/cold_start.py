"""Times the start of every node of a large fleet's cluster, after all failed just after a close.

    python benchmarks/cold_start.py --sites 250000 --workers 9 [--uploads typical]

The segments are dropped from the page cache first. No site connects, so the times exclude
handshakes and delivery. A stall is the slowest answer to /readyz. At the end, every node must give
the same blends for a sample of the sites.
"""

import argparse
import asyncio
import contextlib
import http.client
import os
import re
import shutil
import ssl
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest import mock

import uvloop
from node_usage import NodeUsage
from stored_round import CHANGED_FRACTIONS, format_site_id, store_round

from protoblend.admin.client.api import AdminClient
from protoblend.admin.provisioning.launcher import LocalCluster
from protoblend.protocol.rounds import RoundSettings

PROBE_INTERVAL_SECONDS = 0.1
SAMPLE_SITE_COUNT = 200
COMPUTED_PATTERN = re.compile(r"computed \d+ of \d+ blends of round 2 within .*\)")


def create_files(directory, arguments):
    """Write the cluster, and a copy of its small files from which each run starts."""
    settings = RoundSettings(round_interval_seconds=86_400)
    options = {"compute_thread_count": 2, "front_end_count": 1}
    cluster_directory = directory / "cluster"
    with LocalCluster.create(cluster_directory, 3, arguments.workers, settings, options) as local:
        uvloop.run(store_round(local, arguments.sites, arguments.uploads, arguments.logged))
    ignore = shutil.ignore_patterns("*.uploads", "logs", "*.tmp")
    shutil.copytree(cluster_directory, directory / "copy", ignore=ignore)


def reset_files(directory, has_empty_workers):
    for path in list((directory / "cluster").rglob("*")):
        is_cached = path.match("worker*/data/segments/*.uploads*")
        if is_cached and has_empty_workers:
            path.unlink()
        elif is_cached or path.suffix == ".uploads":
            with path.open("rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        elif not path.is_dir():
            path.unlink()
    shutil.copytree(directory / "copy", directory / "cluster", dirs_exist_ok=True)


def watch_node(local, name, start_time, deadline, pending_names):
    """Probe the node until no node is pending, and return its row of the report."""
    node = local.cluster.get_node(name)
    context = ssl.create_default_context(cafile=local.cluster.ca_path)
    connection = http.client.HTTPSConnection(node.host, node.port, context=context, timeout=60)
    ready_seconds = computed_seconds = float("inf")
    stall_seconds, detail = 0.0, "not computed"
    while pending_names and time.monotonic() < deadline:
        time.sleep(PROBE_INTERVAL_SECONDS)
        request_time, is_connected = time.monotonic(), connection.sock is not None
        try:
            connection.request("GET", "/readyz")
            (response := connection.getresponse()).read()
        except (OSError, http.client.HTTPException):
            connection.close()
            continue
        stall_seconds = max(stall_seconds, is_connected * (time.monotonic() - request_time))
        if response.status == 200:
            ready_seconds = min(ready_seconds, time.monotonic() - start_time)
        if name in pending_names and (
            match := COMPUTED_PATTERN.search(local.get_log_path(name).read_text())
        ):
            computed_seconds, detail = time.monotonic() - start_time, match[0]
            pending_names.remove(name)
    lines = Path(f"/proc/{local.get_pid(name)}/io").read_text().splitlines()
    counters = {key: int(value) / 1e9 for key, value in (line.split(": ") for line in lines)}
    return (
        f"{name:9} {ready_seconds:7.1f} {computed_seconds:10.1f} {stall_seconds:7.2f} "
        f"{counters['read_bytes']:7.2f} {counters['rchar']:7.2f}  {detail}"
    )


async def verify_blends(local, site_count):
    site_ids = list(map(format_site_id, range(0, site_count, site_count // SAMPLE_SITE_COUNT)))
    async with AdminClient(local.cluster) as admin:
        requests = (admin.get_blend_digests(2, site_ids, name) for name in local.node_names)
        first, *others = await asyncio.gather(*requests)
    if len(first) != len(site_ids) or any(digests != first for digests in others):
        raise SystemExit("the nodes' blends are incomplete or differ")


def measure_commands(local):
    """Time the commands that read the fleet's uploads. enrollment.py times the others."""
    for arguments in (
        ["rounds", "replay", "--strategy", "fedapa"],
        ["rounds", "replay", "--parameter", "peer_count=16"],
        ["sites", "list", "--health"],
        ["backup", "-", "--without-secrets"],
    ):
        command = [sys.executable, "-m", "protoblend.cli", *arguments, "--cluster", local.directory]
        start_time = time.monotonic()
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        print(f"{' '.join(arguments)}: {time.monotonic() - start_time:.1f} s", flush=True)


def measure_start(local, arguments):
    start_time, pending_names = time.monotonic(), set(local.node_names)
    with mock.patch.object(sys, "executable", arguments.node_python):
        local.start()
    usage, deadline = NodeUsage(local), start_time + arguments.timeout
    with ThreadPoolExecutor(len(pending_names)) as executor:
        rows = [
            executor.submit(watch_node, local, name, start_time, deadline, pending_names)
            for name in local.node_names
        ]
        while not all(row.done() for row in rows):
            usage.take_sample()
            time.sleep(1)
    usage.take_sample()
    print("node      ready s computed s stall s disk GB read GB")
    print("\n".join(row.result() for row in rows))
    usage.print_usage()
    if pending_names:
        raise SystemExit(f"{len(pending_names)} nodes did not finish within {arguments.timeout} s")
    uvloop.run(verify_blends(local, arguments.sites))
    if arguments.commands:
        measure_commands(local)


def run_trial(local, arguments):
    reset_files(local.directory.parent, arguments.empty_workers)
    try:
        measure_start(local, arguments)
    finally:
        for name in local.node_names:
            local.kill_node(name)


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--sites", type=int, default=250_000)
    parser.add_argument("--workers", type=int, default=9)
    parser.add_argument("--uploads", choices=CHANGED_FRACTIONS, default="fleet")
    parser.add_argument(
        "--logged", type=float, default=1, help="the fraction of the round after the checkpoint"
    )
    parser.add_argument("--empty-workers", action="store_true", help="delete their uploads first")
    parser.add_argument("--commands", action="store_true", help="then time admin commands")
    parser.add_argument("--timeout", type=float, default=600, help="seconds")
    parser.add_argument("--directory", type=Path, help="keep the files here, and reuse them")
    parser.add_argument(
        "--node-python", default=sys.executable, help="start the nodes of another installation"
    )
    arguments = parser.parse_args()
    with contextlib.ExitStack() as stack:
        directory = arguments.directory or Path(stack.enter_context(tempfile.TemporaryDirectory()))
        if not (directory / "copy").exists():
            create_files(directory, arguments)
        local = LocalCluster(directory / "cluster")
        has_uploads = any(local.directory.glob("worker*/**/*.uploads"))
        if arguments.workers and not (arguments.empty_workers or has_uploads):
            print("A first start, in which the workers fetch their uploads:")
            run_trial(local, arguments)
        run_trial(local, arguments)


if __name__ == "__main__":
    main()
