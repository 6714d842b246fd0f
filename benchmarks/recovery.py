"""Measure how a fleet recovers when nodes fail at a close.

    python benchmarks/recovery.py --sites 12000 --cores-per-node 4 --faults restart none
    python benchmarks/recovery.py --sites 4000 --plain-fraction 1 --faults none pause kill
    python benchmarks/recovery.py --histories H0 H1    # what `protoblend simulate` recorded

There is one round for each fault. `restart` kills every node, and `pause` and `kill` hit one node
after another. Each fault lasts `--outage` seconds. Times count from the scheduled close, so those
of a restart include the outage. The exit status is 1 if the check of the history fails.
"""

import argparse
import asyncio
import collections
import os
import re
import signal
import statistics
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
import uvloop
from node_usage import add_cluster_arguments, open_cluster
from socket_session import get_socket_session

from protoblend.cli.output import print_notice
from protoblend.cli.simulation_output import print_report
from protoblend.simulation.history.files import HistoryPart
from protoblend.simulation.load.http_session import RoundRobinSession
from protoblend.simulation.load.options import SimulationOptions
from protoblend.simulation.load.simulation import Simulation

TIMELINE_STEP_SECONDS = 2

# At import time, because each driver process imports this module.
RoundRobinSession._get_session = get_socket_session


def parse_arguments():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add_cluster_arguments(parser)
    faults = ["restart", "pause", "kill", "none"]
    parser.add_argument("--faults", nargs="+", choices=faults, default=["restart", "none"])
    parser.add_argument("--outage", type=float, default=15, help="seconds")
    parser.add_argument("--sites", type=int, default=4000)
    parser.add_argument("--processes", type=int, help="driver processes")
    parser.add_argument("--interval", type=float, default=45, help="seconds in a round")
    parser.add_argument("--uploads", choices=["typical", "full", "mixed", "fleet"], default="full")
    parser.add_argument("--scenario", choices=["steady", "burst"], default="steady")
    parser.add_argument("--plain-fraction", type=float, default=0.0)
    parser.add_argument("--plain-timeout", type=float, default=3.0, help="seconds")
    parser.add_argument(
        "--plain-retry-delay", type=float, help="constant seconds, instead of a backoff"
    )
    parser.add_argument("--history", type=Path, help="keep the history in this new directory")
    parser.add_argument("--histories", nargs="+", type=Path, help="only summarize these")
    return parser.parse_args()


async def inject_faults(simulation, local, faults, outage_seconds):
    cores = {name: os.sched_getaffinity(local.get_pid(name)) for name in local.node_names}
    own_cores = os.sched_getaffinity(0)

    async def restart_nodes(names):
        for name in names:
            local.signal_node(name, signal.SIGKILL)
        await asyncio.sleep(outage_seconds)
        for name in names:
            os.sched_setaffinity(0, cores[name])
            local.start_node(name)
        os.sched_setaffinity(0, own_cores)

    for index, fault in enumerate(faults):
        await simulation.wait_for_round(index, 0.0)
        name = local.node_names[index % len(cores)]
        if fault == "restart":
            with simulation.declare_outage():
                await restart_nodes(cores)
        elif fault == "kill":
            await restart_nodes([name])
        elif fault == "pause":
            local.signal_node(name, signal.SIGSTOP)
            await asyncio.sleep(outage_seconds)
            local.signal_node(name, signal.SIGCONT)


def read_part(path):
    """Return by round the close times, the sites and the blend times; and the failed requests."""
    close_times, site_ids = collections.defaultdict(list), collections.defaultdict(set)
    blend_times, failures = collections.defaultdict(dict), collections.Counter()
    for batch in HistoryPart(path).read_batches():
        for exchange in batch.exchanges:
            round_number, end_time = exchange.answer_round, exchange.finished_at
            if exchange.code:
                failures[int(end_time), re.sub(r"\(.*", "", exchange.code)[:40]] += 1
            elif exchange.kind == "round" and exchange.seconds_until_close > 0:
                close_times[round_number].append(end_time + exchange.seconds_until_close)
            elif exchange.kind == "upload":
                site_ids[round_number].add(exchange.site_id)
            elif exchange.kind == "blend" and exchange.status == 200:
                blend_times[round_number].setdefault(exchange.site_id, end_time)
    return (
        {number: [min(times)] for number, times in close_times.items()},
        {number: [len(sites)] for number, sites in site_ids.items()},
        {number: list(times.values()) for number, times in blend_times.items()},
    ), failures


def print_recovery(directories):
    paths = [path for directory in directories for path in directory.glob("part-*.records")]
    tables, failures = [collections.defaultdict(list) for _ in range(3)], collections.Counter()
    with ProcessPoolExecutor(4) as executor:
        for part_tables, part_failures in executor.map(read_part, paths):
            failures += part_failures
            for table, part_table in zip(tables, part_tables, strict=True):
                for round_number, values in part_table.items():
                    table[round_number] += values
    close_times, site_counts, blend_times = tables
    close_times = {number: statistics.median(times) for number, times in close_times.items()}
    for round_number in sorted(site_counts.keys() & close_times.keys()):
        close_time = close_times[round_number]
        seconds = np.maximum(np.array(blend_times[round_number]) - close_time, 0)
        print(
            f"round {round_number}: {sum(site_counts[round_number])} sites, {len(seconds)} blends"
        )
        if len(seconds):
            p50, p99, maximum = np.percentile(seconds, [50, 99, 100])
            print(f"  close to blend: p50 {p50:.2f} s, p99 {p99:.2f} s, maximum {maximum:.2f} s")
            counts = np.bincount((seconds / TIMELINE_STEP_SECONDS).astype(int))
            print(f"  blends in each {TIMELINE_STEP_SECONDS} s:", *counts)
        end_time, code_counts = close_times.get(round_number + 1, np.inf), collections.Counter()
        for (time, code), count in failures.items():
            if close_time - 1 <= time < end_time - 1:
                code_counts[code] += count
        print("  failed requests until the next close:", dict(code_counts.most_common(8)))


async def run_simulation(options, local, arguments):
    simulation = Simulation(options, print_notice)
    faults = inject_faults(simulation, local, arguments.faults, arguments.outage)
    return (await asyncio.gather(simulation.run(), faults))[0]


def main():
    arguments = parse_arguments()
    if arguments.histories:
        return print_recovery(arguments.histories)
    with open_cluster(arguments) as local, tempfile.TemporaryDirectory() as directory:
        options = SimulationOptions(
            cluster_directory=local.directory,
            site_count=arguments.sites,
            process_count=arguments.processes,
            round_count=len(arguments.faults),
            round_interval_seconds=arguments.interval,
            uploads=arguments.uploads,
            plain_fraction=arguments.plain_fraction,
            plain_timeout_seconds=arguments.plain_timeout,
            plain_retry_delay_seconds=arguments.plain_retry_delay,
            scenario=arguments.scenario,
            history_directory=arguments.history or Path(directory),
        )
        report = uvloop.run(run_simulation(options, local, arguments))
        for name in local.node_names:
            lines = local.get_log_path(name).read_text().splitlines()
            print(*(line[:200] for line in lines[-12:]), sep="\n", file=sys.stderr)
        print_report(report)
        print_recovery([options.history_directory])
    sys.exit(not report.passed)


if __name__ == "__main__":
    main()
