"""Offer a burst of uploads between two phases at a normal rate, and print the receipts over time.

    python -m benchmarks.overload --rates 30 500 30 --seconds 5 8 50 --link-mbit 12
    python -m benchmarks.overload --rates 30 500 30 --seconds 5 8 50 --disk-mb 2.2
    python -m benchmarks.overload --rates 200 5000 200 --seconds 2 2 26 --one-core --sites 12000

Each site has connections to two nodes, and hedges and retries its upload of 21 KB as the SDK does.
A latency counts from the scheduled time. Every receipt is compared with its upload and with the
manifest. journal/overload.md has the command for each resource. --link-mbit needs root and `tc`.
"""

import argparse
import asyncio
import collections
import contextlib
import multiprocessing
import os
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
import uvloop

from benchmarks.node_usage import (
    NodeUsage,
    add_cluster_arguments,
    list_node_processes,
    open_cluster,
)
from benchmarks.overload.sites import run_sites
from benchmarks.upload_driver import verify_manifests
from protoblend.admin.client.api import AdminClient
from protoblend.config.node import load_node_bundle

_ROUND_INTERVAL_SECONDS = 3600
# For the blends of the round in which unchanged uploads are stored.
_COMPUTE_SECONDS = 5
_EVENTS = "attempts", "copies", "refusals", "failures", "handshakes"
# The share of a burst's uploads over whose receipts its rate is averaged.
_BURST_FRACTION = 0.9


def limit_links(local, mbit_per_second):
    """Limit what each node receives from the others, with a queue of 50 ms."""
    commands = ["qdisc add dev lo root handle 1: htb"]
    for index, name in enumerate(local.node_names, 1):
        node = load_node_bundle(local.cluster.directory / name).config.node
        queue_size_bytes = round(mbit_per_second * 1e6 / 8 * 0.05) + (64 << 10)
        commands += [
            f"class add dev lo parent 1: classid 1:{index} htb rate {mbit_per_second}mbit",
            f"qdisc add dev lo parent 1:{index} bfifo limit {queue_size_bytes}",
            *(
                f"filter add dev lo parent 1: protocol ip u32 match ip {side} {port} 0xffff "
                f"flowid 1:{index}"
                for side in ("dport", "sport")
                for port in (node.peer_port, node.etcd_peer_port)
            ),
        ]
    subprocess.run(["tc", "-batch", "-"], input="\n".join(commands), text=True, check=True)


def share_one_core(local):
    """Move all nodes to one core, so that few sites and little CPU time suffice for a burst."""
    core, *other_cores = sorted(os.sched_getaffinity(0))
    for process in multiprocessing.active_children():
        os.sched_setaffinity(process.pid, other_cores)
    for name in local.node_names:
        for pid in list_node_processes(local.get_pid(name)):
            for path in Path(f"/proc/{pid}/task").iterdir():
                with contextlib.suppress(ProcessLookupError):
                    os.sched_setaffinity(int(path.name), [core])


@contextlib.contextmanager
def steal_cpu_time(local, process_count):
    """Run `process_count` busy processes on each node's cores."""
    processes = []
    try:
        for name in local.node_names * process_count:
            command = "sh", "-c", "while :; do :; done"
            processes.append(subprocess.Popen(command, start_new_session=True))
            os.sched_setaffinity(processes[-1].pid, os.sched_getaffinity(local.get_pid(name)))
        yield
    finally:
        for process in processes:
            process.kill()


def print_results(results, arguments):
    due_times, times = np.array([row for part in results for row in part.uploads]).T
    counts = sum((part.event_counts for part in results), collections.Counter())
    step, columns = arguments.step_seconds, ("offered", "receipts", *_EVENTS)
    print("second", *(f"{name + '/s':>12}" for name in columns), "   p50 s    p99 s")
    for start in range(0, sum(arguments.seconds), step):
        is_due = due_times // step == start // step
        values = [is_due.sum(), np.count_nonzero((start <= times) & (times < start + step))]
        values += [sum(counts[name, start + each] for each in range(step)) for name in _EVENTS]
        latencies = (times - due_times)[is_due] if is_due.any() else [np.nan]
        p50, p99 = np.percentile(latencies, [50, 99], method="inverted_cdf")
        print(f"{start:6}", *(f"{each / step:12.0f}" for each in values), f"{p50:8.3f} {p99:8.3f}")
    failures = sum((part.failure_counts for part in results), collections.Counter())
    print(f"without a receipt at the end: {np.isinf(times).sum()}; {dict(failures)}")
    share = max(part.cpu_seconds for part in results) / sum(arguments.seconds)
    print(f"busiest driver process: {share:.0%} of a core")
    index = np.argmax(arguments.rates)
    start, stop = sum(arguments.seconds[:index]), sum(arguments.seconds[: index + 1])
    burst_times = times[(start <= due_times) & (due_times < stop)]
    end = min(np.quantile(burst_times, _BURST_FRACTION, method="lower"), sum(arguments.seconds))
    during, until_end = (
        np.count_nonzero((start <= times) & (times < each)) / (each - start) for each in (stop, end)
    )
    print(
        f"{during:.0f} receipts/s during the burst, and {until_end:.0f} until {end:.0f} s, when "
        f"{np.mean(burst_times <= end):.0%} of it had one; the last at {burst_times.max():.0f} s"
    )


async def measure_burst(local, arguments):
    async with AdminClient(local.cluster, retry_seconds=120) as admin:
        tokens = await admin.change_sites(f"site-{index:06d}" for index in range(arguments.sites))
        sites = [(i, *entry, arguments.uploads, "full") for i, entry in enumerate(tokens.items())]
        await admin.update_settings(round_interval_seconds=_ROUND_INTERVAL_SECONDS)
        round_number, count = (await admin.close_round()).round, arguments.processes
        rates = [rate / count for rate in arguments.rates]
        load = list(zip(rates, arguments.seconds, strict=True)), arguments.uploads != "new"
        context, pipes = multiprocessing.get_context("spawn"), []
        for index in range(count):
            own_end, other_end = context.Pipe()
            fleet = admin.cluster.urls, sites[index::count], round_number
            context.Process(target=run_sites, args=(other_end, *load, *fleet), daemon=True).start()
            pipes.append(own_end)
        for pipe in pipes:
            await asyncio.to_thread(pipe.recv)
        if arguments.uploads != "new":
            round_number = (await admin.close_round()).round
            await asyncio.sleep(_COMPUTE_SECONDS)
        if arguments.link_mbit:
            limit_links(local, arguments.link_mbit)
        if arguments.one_core:
            share_one_core(local)
        print(f"{len(sites):,} sites are connected", flush=True)
        usage, start_time = NodeUsage(local), time.monotonic() + 1
        with steal_cpu_time(local, arguments.busy_processes):
            for pipe in pipes:
                pipe.send((round_number, start_time))
            usage.restart()
            results = [await asyncio.to_thread(pipe.recv) for pipe in pipes]
        usage.take_sample()
        usage.print_usage()
        if arguments.link_mbit:
            subprocess.run(["tc", "-statistics", "qdisc", "show", "dev", "lo"], check=True)
        print_results(results, arguments)
        if arguments.link_mbit:
            subprocess.run(["tc", "qdisc", "delete", "dev", "lo", "root"], check=True)
        await verify_manifests(admin, results)


def parse_arguments():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add_cluster_arguments(parser)
    add = parser.add_argument
    add("--sites", type=int, default=4000)
    add("--uploads", choices=["new", "unchanged", "deltas"], default="new")
    add("--rates", type=float, nargs="+", required=True, help="uploads/s of each phase")
    add("--seconds", type=int, nargs="+", required=True, help="length of each phase")
    add("--step-seconds", type=int, default=5, help="of each printed row")
    add("--processes", type=int, default=3, help="driver processes")
    add("--link-mbit", type=float, help="what each node can receive from the others in a second")
    add("--disk-mb", type=float, default=np.inf, help="what each disk can write in a second")
    add("--disk-read-mb", type=float, default=np.inf, help="what each disk can read in a second")
    add("--one-core", action="store_true", help="for all nodes, once the sites are connected")
    add("--busy-processes", type=int, default=0, help="that share each node's cores")
    return parser.parse_args()


def main():
    arguments = parse_arguments()
    if arguments.link_mbit:
        if not os.environ.get("IS_IN_NETWORK_NAMESPACE"):
            os.environ["IS_IN_NETWORK_NAMESPACE"] = "1"
            os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.orig_argv[1:]])
        subprocess.run(["ip", "link", "set", "lo", "up", "mtu", "1500"], check=True)
    if min(arguments.disk_mb, arguments.disk_read_mb) < np.inf:
        os.environ["PYTHONPATH"] = os.fspath(Path(__file__).with_name("slow_disk"))
        os.environ["DISK_BYTES_PER_SECOND"] = str(arguments.disk_mb * 1e6)
        os.environ["DISK_READ_BYTES_PER_SECOND"] = str(arguments.disk_read_mb * 1e6)
    with open_cluster(arguments, {"front_end_count": 1} if arguments.one_core else None) as local:
        uvloop.run(measure_burst(local, arguments))


if __name__ == "__main__":
    main()
