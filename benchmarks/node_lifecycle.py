"""Measure an idle node's CPU use, its time from start to ready, and how soon its pause is noticed.

python benchmarks/node_lifecycle.py --cores-per-node 4
"""

import argparse
import asyncio
import os
import signal
import statistics
import time

import uvloop
from node_usage import NodeUsage, add_cluster_arguments, open_cluster

from protoblend.admin.client.api import AdminClient

POLL_INTERVAL_SECONDS = 0.02


def print_durations(label, seconds):
    median = statistics.median(seconds)
    print(f"{label}: {median:.2f} s ({min(seconds):.2f} to {max(seconds):.2f})")


def measure_idle_cpu(local, seconds):
    usage = NodeUsage(local)
    usage.take_sample()
    time.sleep(seconds)
    usage.take_sample()
    for name, summary in usage.summarize_usage().items():
        parts = summary["cpu_seconds_by_part"].items()
        details = ", ".join(f"{part} {cpu_seconds / seconds:.1%}" for part, cpu_seconds in parts)
        print(f"idle {name}: {summary['cpu_seconds'] / seconds:.1%} of a core ({details})")


def measure_restart(local, names):
    """Kill the nodes, and return the seconds from their start until all are ready."""
    own_cores = os.sched_getaffinity(0)
    cores = {name: os.sched_getaffinity(local.get_pid(name)) for name in names}
    for name in names:
        local.kill_node(name)
    time.sleep(1)
    start_time = time.monotonic()
    for name in names:
        os.sched_setaffinity(0, cores[name])
        local.start_node(name)
    os.sched_setaffinity(0, own_cores)
    while not all(map(local.is_ready, names)):
        time.sleep(POLL_INTERVAL_SECONDS)
    seconds = time.monotonic() - start_time
    local.wait_until_ready()
    return seconds


async def measure_detection(local, admin):
    """Pause a node, and return the seconds until another node reports it as not ready."""
    observer, paused = local.node_names[:2]

    async def wait_for_readiness(expected):
        while True:
            nodes = (await admin.get_status(observer)).nodes
            if any(node.name == paused and node.ready == expected for node in nodes):
                return
            await asyncio.sleep(POLL_INTERVAL_SECONDS)

    await wait_for_readiness(True)
    start_time = time.monotonic()
    local.signal_node(paused, signal.SIGSTOP)
    try:
        await wait_for_readiness(False)
        return time.monotonic() - start_time
    finally:
        local.signal_node(paused, signal.SIGCONT)


async def measure_lifecycle(local, arguments):
    repeats = range(arguments.repeats)
    async with AdminClient(local.cluster) as admin:
        await admin.change_sites(f"site-{index}" for index in range(arguments.sites))
        await asyncio.sleep(3)
        measure_idle_cpu(local, arguments.idle_seconds)
        print_durations("pause to notice", [await measure_detection(local, admin) for _ in repeats])
    for label, names in ("one node", local.node_names[:1]), ("all nodes", local.node_names):
        print_durations(
            f"start to ready, {label}", [measure_restart(local, names) for _ in repeats]
        )


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add_cluster_arguments(parser)
    parser.add_argument("--sites", type=int, default=4000)
    parser.add_argument("--idle-seconds", type=float, default=15)
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    with open_cluster(arguments) as local:
        uvloop.run(measure_lifecycle(local, arguments))


if __name__ == "__main__":
    main()
