"""Measure durable uploads a second and acknowledgement latency, open-loop.

    python benchmarks/ingest.py --cores-per-node 4 --rates 500 12000 30000
    python benchmarks/ingest.py --cores-per-node 4 --rates 100000 --seconds 30 --close-every 10

Each rate is one phase of uploads over TLS, by default new and full (21 classes, dimension 256).
Arrivals are Poisson and never wait for a response, and each latency counts from the scheduled
arrival. A refused upload is offered again later. Every receipt is compared with its upload and with
its round's manifest. The last line is the highest rate of receipts in any phase.
"""

import argparse
import asyncio
import collections
import itertools
import multiprocessing
import time

import numpy as np
import uvloop
from node_usage import NodeUsage, add_cluster_arguments, open_cluster
from upload_driver import run_driver, verify_manifests

from protoblend.admin.client.api import AdminClient

ROUND_INTERVAL_SECONDS = 3600


def format_latencies(seconds):
    p50, p99, maximum = 1000 * np.quantile(seconds, [0.5, 0.99, 1])
    return f"p50 {p50:.1f} ms, p99 {p99:.1f} ms, maximum {maximum:.1f} ms"


async def run_drivers(admin, usage, arguments, sites, rate):
    """Return each driver's results, the start time, and the time at which each round closed."""
    round_number, count = (await admin.close_round()).round, arguments.processes
    context, pipes = multiprocessing.get_context("spawn"), []
    for index in range(count):
        own_end, other_end = context.Pipe()
        load = arguments.connections // count, rate / count, arguments.seconds
        cluster = admin.cluster.urls, admin.cluster.ca_path, sites[index::count], round_number
        context.Process(target=run_driver, args=(other_end, *load, *cluster), daemon=True).start()
        pipes.append(own_end)
    for pipe in pipes:
        pipe.recv()
    start_time, close_times = time.monotonic() + 0.2, {}
    for pipe in pipes:
        pipe.send(start_time)
    usage.restart()
    for second in range(1, arguments.seconds + 1):
        await asyncio.sleep(start_time + second - time.monotonic())
        if (
            arguments.close_every
            and second % arguments.close_every == 0 < arguments.seconds - second
        ):
            close_times[round_number] = time.monotonic()
            round_number = (await admin.close_round(round_number)).round
        await asyncio.to_thread(usage.take_sample)
    return [pipe.recv() for pipe in pipes], start_time, close_times


async def measure_phase(admin, usage, arguments, sites, rate):
    """Return the receipts a second within the phase."""
    results, start_time, close_times = await run_drivers(admin, usage, arguments, sites, rate)
    await verify_manifests(admin, results)
    seconds = arguments.seconds
    times, latencies = np.array([row for part in results for row in part.acknowledgements]).T
    receipt_rate = np.count_nonzero(times < start_time + seconds) / seconds
    print(f"offered {rate:,.0f}/s: {receipt_rate:,.0f} receipts/s, {format_latencies(latencies)}")
    if refusals := [value for part in results for value in part.refusal_seconds]:
        print(f"  refusals: {format_latencies(refusals)}")
    if failures := sum((part.failure_counts for part in results), collections.Counter()):
        print(f"  not acknowledged: {dict(failures)}")
    if close_times:
        blends = [row for part in results for row in part.blends if row[0] in close_times]
        poll_count = sum(part.poll_counts[number] for part in results for number in close_times)
        delays = [arrival - close_times[number] for number, arrival in blends] or [np.inf]
        print(f"  {len(blends)} of {poll_count} blends: {format_latencies(delays)}")
    print(
        f"  {sum(part.opened_connection_count for part in results):,} new connections; busiest "
        f"driver process {max(part.cpu_seconds for part in results) / seconds:.0%} of a core"
    )
    usage.print_usage()
    return receipt_rate


async def measure_ingest(local, arguments):
    async with AdminClient(local.cluster) as admin:
        site_ids = (f"{arguments.site_prefix}-{index:06d}" for index in range(arguments.sites))
        tokens = await admin.change_sites(site_ids)

        def list_sites(kind):
            return [(i, *entry, kind, arguments.size) for i, entry in enumerate(tokens.items())]

        interval_seconds = (await admin.get_settings()).round_interval_seconds
        await admin.update_settings(round_interval_seconds=ROUND_INTERVAL_SECONDS)
        usage = NodeUsage(local)
        try:
            rates = [
                await measure_phase(admin, usage, arguments, list_sites(kind), rate)
                for rate, kind in zip(arguments.rates, itertools.cycle(arguments.uploads))
            ]
        finally:
            await admin.update_settings(round_interval_seconds=interval_seconds)
            await admin.close_round()
    print(f"throughput: {max(rates):.0f} durable uploads/s")


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add_cluster_arguments(parser)
    parser.add_argument("--sites", type=int, default=4000)
    parser.add_argument(
        "--uploads",
        choices=["new", "unchanged", "deltas"],
        nargs="+",
        default=["new"],
        help="for each phase: new content, or unchanged content whole or as deltas",
    )
    parser.add_argument("--size", choices=["full", "typical"], default="full")
    parser.add_argument("--site-prefix", default="ingest")
    parser.add_argument("--processes", type=int, default=4, help="driver processes")
    parser.add_argument("--connections", type=int, default=4000, help="opened before each phase")
    parser.add_argument("--rates", type=float, nargs="+", default=[500, 12_000], help="uploads/s")
    parser.add_argument("--seconds", type=int, default=10, help="length of each phase")
    parser.add_argument("--close-every", type=int, help="seconds between closes within a phase")
    arguments = parser.parse_args()
    if not 1 <= arguments.processes <= arguments.sites:
        parser.error("--processes must be at least 1, and each needs a site")
    with open_cluster(arguments) as local:
        uvloop.run(measure_ingest(local, arguments))


if __name__ == "__main__":
    main()
