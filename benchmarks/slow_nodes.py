"""Measure the receipts of the other nodes while one aggregator is slow.

    python -m benchmarks.slow_nodes link:0.9 disk:0.5 cpu:0.45 core:30

Each case gives a one-way delay, the delay of each flush, or the length of repeated pauses, in
seconds, or the number of busy processes that share one core with the node. The disk needs strace.
With `--role all`, every node is slow, and all of them get uploads.
"""

import argparse
import asyncio
import contextlib
import itertools
import statistics
import sys
import tempfile
import time
from pathlib import Path
from typing import NamedTuple

from protoblend.admin.client.api import AdminClient
from protoblend.protocol.uploads import encode_upload
from protoblend.simulation.load.http_session import format_upload_path
from tests.support.cluster import create_test_cluster
from tests.support.faults.cluster import FaultCluster
from tests.support.faults.etcd import get_raft_term
from tests.support.faults.network import LISTEN_HOST, Network
from tests.support.faults.slowness import SLOWDOWNS

UPLOAD_INTERVAL_SECONDS = 0.03
BASELINE_SECONDS, RECOVERY_SECONDS = 3.0, 10.0
# A receipt is late above this latency, which is about ten times the usual one.
LATE_SECONDS = 0.15


class Result(NamedTuple):
    start_time: float
    latency_seconds: float
    status: int | None


@contextlib.asynccontextmanager
async def start_cluster(options, has_proxies):
    async with contextlib.AsyncExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        node_options = {"etcd_election_timeout_seconds": options.election_timeout}
        node_options |= {"listen_host": LISTEN_HOST} if has_proxies else {}
        local = create_test_cluster(directory, options.nodes, node_options=node_options)
        network = stack.enter_context(Network(local.cluster, 0)) if has_proxies else None
        stack.callback(lambda: [local.kill_node(name) for name in local.node_names])
        admin = await stack.enter_async_context(AdminClient(local.cluster, retry_seconds=60))
        cluster = FaultCluster(local, admin, network, 0)
        cluster.start_nodes(*cluster.names)
        await cluster.wait_until_ready()
        yield cluster


async def send_uploads(cluster, names, end_event):
    """Uploads start at a constant rate, whether or not the earlier ones have ended."""
    tokens = await cluster.admin.change_sites([f"site-{index}" for index in range(1000)])
    bodies = [encode_upload(cluster.create_upload()) for _ in range(7)]

    async def send_upload(sequence, site_id, body):
        path, start_time = format_upload_path(site_id, 1, sequence), time.monotonic()
        attempt = await session.send_request(site_id, tokens[site_id], path, body, 30)
        return Result(start_time, time.monotonic() - start_time, attempt.status)

    tasks = []
    async with cluster.open_session(*names) as session:
        for arguments in zip(itertools.count(1), itertools.cycle(tokens), itertools.cycle(bodies)):
            if end_event.is_set():
                break
            tasks.append(asyncio.create_task(send_upload(*arguments)))
            await asyncio.sleep(UPLOAD_INTERVAL_SECONDS)
        return await asyncio.gather(*tasks)


async def measure_case(options, resource, severity):
    async with start_cluster(options, resource == "link") as cluster:
        slow_names = names = cluster.names
        if options.role != "all":
            slow_names = await cluster.choose_nodes(options.role)
            names = cluster.list_others(*slow_names)
        uploads = asyncio.create_task(send_uploads(cluster, names, end_event := asyncio.Event()))
        await asyncio.sleep(BASELINE_SECONDS)
        first_term, onset_time = await get_raft_term(cluster, *names), time.monotonic()
        async with contextlib.AsyncExitStack() as stack:
            for name in slow_names:
                await stack.enter_async_context(SLOWDOWNS[resource](cluster, name, severity))
            await asyncio.sleep(options.duration)
            end_event.set()
            results = await uploads
        term_count = await get_raft_term(cluster, *names) - first_term
        transfer_count, restart_count = (
            sum(cluster.count_log_lines(name, text) for name in cluster.names)
            for text in ("transferring etcd's", "restarting the slow")
        )
    return (
        f"{describe_results(results, onset_time)}; {term_count} new terms, "
        f"{transfer_count} transfer calls, {restart_count} restarts"
    )


def describe_results(results, onset_time):
    """The recovery ends with the last second in which most uploads were late or refused."""
    late_seconds = 0.0
    seconds = itertools.groupby(results, lambda item: (item.start_time - onset_time) // 1)
    for group in (list(group) for _, group in seconds):
        late = [item for item in group if item.status != 201 or item.latency_seconds > LATE_SECONDS]
        if 2 * len(late) > len(group):
            late_seconds = max(item.start_time + item.latency_seconds for item in late) - onset_time
    before = [item.latency_seconds for item in results if item.start_time < onset_time]
    after = [item for item in results if item.start_time > onset_time + RECOVERY_SECONDS]
    percentiles = statistics.quantiles([item.latency_seconds for item in after], n=100)
    return (
        f"late until {late_seconds:.1f} s; median {statistics.median(before) * 1e3:.0f} ms before; "
        f"from {RECOVERY_SECONDS:g} s on, median {percentiles[49] * 1e3:.0f} ms, "
        f"p99 {percentiles[98] * 1e3:.0f} ms, "
        f"{sum(item.status != 201 for item in after)} of {len(after)} refused"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+", metavar="RESOURCE:SEVERITY")
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--role", choices=("leader", "follower", "all"), default="leader")
    parser.add_argument("--duration", type=float, default=20, help="seconds of slowness")
    parser.add_argument("--election-timeout", type=float, default=0.6, help="seconds")
    options = parser.parse_args()
    for case in options.cases:
        resource, severity = case.split(":")
        with contextlib.redirect_stdout(sys.stderr):
            description = asyncio.run(measure_case(options, resource, float(severity)))
        print(f"{options.nodes} nodes, {options.role}, {case}: {description}", flush=True)


if __name__ == "__main__":
    main()
