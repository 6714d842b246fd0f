"""Measure the time from a round's scheduled close until each site holds its blend.

    env -u OPENBLAS_CORETYPE python benchmarks/round_latency.py --sites 4000 --cores-per-node 4
    python benchmarks/round_latency.py --uploads full --scenario burst --fault kill
    python benchmarks/round_latency.py --scenario storm --plain-fraction 1 --interval 60 --rounds 2

Sites run the SDK over TLS, and the whole history is checked: the exit status is 1 on a violation.
The last line is the headline figure.
"""

import argparse
import asyncio
import json
import sys

import msgspec
import uvloop
from node_usage import NodeUsage, add_cluster_arguments, open_cluster

from protoblend.cli.output import print_notice
from protoblend.cli.simulation_output import print_report
from protoblend.simulation.load.options import NodeFault, SimulationOptions
from protoblend.simulation.load.simulation import Simulation


def parse_arguments():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add_cluster_arguments(parser)
    parser.add_argument("--sites", type=int, default=4000)
    parser.add_argument("--processes", type=int, help="driver processes")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--warmup-rounds", type=int, default=1, help="checked but not measured")
    parser.add_argument("--interval", type=float, default=15, help="seconds in a round")
    parser.add_argument("--uploads", choices=["typical", "full", "model"], default="typical")
    parser.add_argument("--scenario", choices=["steady", "burst", "storm"], default="steady")
    parser.add_argument("--plain-fraction", type=float, default=0.0)
    parser.add_argument("--json-fraction", type=float, default=0.5, help="of the plain clients")
    parser.add_argument("--offline-rounds", type=int, default=48)
    parser.add_argument(
        "--fault",
        choices=["kill", "pause"],
        help="of the etcd leader's node, at the close of the middle round",
    )
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--json", type=argparse.FileType("w"), help="also write every figure here")
    return parser.parse_args()


async def run_simulation(options, usage):
    simulation = Simulation(options, print_notice)

    async def sample_nodes():
        await simulation.wait_for_round(0)
        while True:
            usage.take_sample()
            await asyncio.sleep(2)

    sampling_task = asyncio.create_task(sample_nodes())
    try:
        return await simulation.run()
    finally:
        sampling_task.cancel()


def main():
    arguments = parse_arguments()
    with open_cluster(arguments) as local:
        options = SimulationOptions(
            cluster_directory=local.directory,
            site_count=arguments.sites,
            process_count=arguments.processes,
            round_count=arguments.rounds,
            warmup_round_count=arguments.warmup_rounds,
            round_interval_seconds=arguments.interval,
            uploads=arguments.uploads,
            scenario=arguments.scenario,
            plain_fraction=arguments.plain_fraction,
            json_fraction=arguments.json_fraction,
            offline_round_count=arguments.offline_rounds,
            fault=NodeFault(arguments.fault, "close") if arguments.fault else None,
            seed=arguments.seed,
        )
        usage = NodeUsage(local)
        report = uvloop.run(run_simulation(options, usage))
    print_report(report)
    usage.print_usage()
    if arguments.json:
        json.dump(msgspec.to_builtins(report) | {"nodes": usage.summarize_usage()}, arguments.json)
    if not report.passed:
        sys.exit(1)
    worst_p99 = max(row.close_to_blend.p99_seconds for row in report.rounds if row.close_to_blend)
    print(f"close-to-blend p99 of the worst round: {worst_p99:.3f} s")
    print(f"close-to-blend p99: {report.close_to_blend.p99_seconds:.3f} s")


if __name__ == "__main__":
    main()
