"""Load a cluster with a large fleet over TLS, check every answer, and print where the time goes.

    python -m benchmarks.fleet_load --cores-per-node 4 --sites 400000
    python -m benchmarks.fleet_load --cores-per-node 4 --sites 400000 --fault pause
    python -m benchmarks.fleet_load --cores-per-node 4 --sites 20000 --interval 40 --mode new

It needs a C++20 compiler and the headers of zlib and of OpenSSL 3, or of BoringSSL with its paths
in CXXFLAGS, which a restart of a large fleet needs. A latency counts from the scheduled upload or
close, through every refusal, timeout and retry. The exit status is 1 on a violation.
journal/load-driver.md describes the traffic and the checks.

On separate machines, give each a copy of a new cluster's directory as --cluster, an --output
directory and the same other arguments. Run --node on each node's machine, and then --site-range
with one --start-time on the others. Copy the outputs and the nodes' logs to one machine for
--report, while the nodes still run.
"""

import argparse
import asyncio
import contextlib
import math
import resource
import sys
import tempfile
import time
from pathlib import Path

import uvloop

from benchmarks.fleet_load.node_host import FAULTS, NodeHost
from benchmarks.fleet_load.report import Report
from benchmarks.fleet_load.run import SiteRun
from benchmarks.node_usage import add_cluster_arguments, open_cluster
from protoblend.admin.client.api import AdminClient

# A front end needs some descriptors for files, and connections are not spread evenly.
_USABLE_DESCRIPTOR_FRACTION = 0.85
# The default `front_end_count` of a node that has 4 cores to itself.
_MIN_FRONT_END_COUNT = 4


def add_traffic_arguments(add):
    add("--sites", type=int, default=4000)
    add("--sdk-sites", type=int, default=20, help="run beside the driver, with a checked history")
    add("--rounds", type=int, default=2, help="in the first, sites connect and all uploads are new")
    add("--interval", type=float, default=600, help="seconds in a round")
    add(
        "--mode",
        choices=["fleet", "new", "unchanged"],
        default="fleet",
        help="`new` and `unchanged` offer 21 KB uploads at --rate, and request no blends",
    )
    add("--rate", type=float, default=16_000, help="uploads a second, for 40%% of the last round")
    add("--connections-per-site", type=int, choices=[1, 2], default=2, help="2 includes a standby")
    add("--poll-seconds", type=int, default=40, help="`wait` of a poll long before the close")
    add(
        "--upload-window",
        type=float,
        default=0.95,
        help="the fraction of a round with a fleet's uploads; after it, nodes can compute early",
    )
    add(
        "--upload-start",
        type=float,
        default=0,
        help="the fraction of each round but the first that passes before a fleet's uploads",
    )
    add(
        "--overlap-seconds",
        type=float,
        default=60,
        help="of the next round's uploads, while the last round's blends are outstanding",
    )
    add("--changed-fraction", type=float, default=0.03, help="of a fleet's later uploads")
    add("--replay-fraction", type=float, default=0.02, help="duplicates and stale replays")
    add("--dimension", type=int, choices=[256, 512, 1024], default=256)
    add("--cohorts", type=int, default=20, help="rounded up to a multiple of 20")
    add(
        "--client",
        choices=["0.4.0", "0.4.1", "plain"],
        default="0.4.0",
        help="an agent of that release; `plain` has 3 s timeouts, retries after 1 s, neither "
        "hedges nor watches, and sends no joins, definitions or deltas",
    )
    add(
        "--schedule",
        choices=["agent", "window"],
        default="agent",
        help="of uploads after a site's first: `agent` is a random time in the first half of the "
        "round, after the blend; busy sites and plain clients always use the window",
    )
    add(
        "--start-fraction",
        type=float,
        default=1,
        help="of the agents start in the first round, and so ask for a blend and a definition",
    )
    add("--join-fraction", type=float, default=0.01, help="of the sites start with a join token")
    add("--tls-group", default="X25519", help="the driver's key share")
    add("--blend-timeout", type=float, default=180, help="seconds after the last close")
    add("--seed", type=int, default=0)


def add_fault_arguments(add):
    add(
        "--fault",
        nargs="+",
        choices=FAULTS,
        default=[],
        help="one for each successive close: pause or kill the etcd leader's node, kill all nodes "
        "and start them again, or drop the connections of 37.5%% of the sites",
    )
    add("--fault-round", type=int, default=1, help="the round whose close has the first, from 1")
    add("--outage-seconds", type=float, default=5, help="from the kill to the start of a restart")
    add("--fault-seconds", type=float, default=math.inf, help="of a pause or a kill")


def add_machine_arguments(add):
    add("--node", help="only run this node, with its sampler and faults, until interrupted")
    add("--site-range", metavar="START:STOP", help="only run these sites")
    add("--start-time", type=float, default=0, help="of the first round, in Unix seconds")
    add("--first-round", type=int, default=2, help="the round after the open one")
    add("--report", type=Path, nargs="+", metavar="DIR", help="only check these outputs")


def parse_arguments(words=None):
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add_cluster_arguments(parser)
    add = parser.add_argument
    add(
        "--front-ends",
        type=int,
        help="of each node; for another installation, by default enough for one node's loss",
    )
    add("--output", type=Path, help="a new directory for records, samples, logs and profiles")
    add(
        "--profile",
        action="append",
        default=[],
        metavar="OFFSET:SECONDS",
        help="profile a node with perf and py-spy, from OFFSET seconds after each close",
    )
    add_traffic_arguments(parser.add_argument_group("traffic").add_argument)
    add_fault_arguments(parser.add_argument_group("faults").add_argument)
    add_machine_arguments(parser.add_argument_group("separate machines").add_argument)
    arguments = parser.parse_args(words)
    max_fault_round = arguments.rounds - len(arguments.fault[1:])
    if not 1 <= arguments.fault_round <= max_fault_round:
        parser.error(f"--fault-round is {arguments.fault_round}; expected 1 to {max_fault_round}")
    if (arguments.node or arguments.site_range) and not (arguments.cluster and arguments.output):
        parser.error("--node and --site-range need --cluster and --output")
    if arguments.mode != "fleet":
        # The window is 40% of a round, and a round takes 64 uploads of a site.
        min_site_count = math.ceil(arguments.rate * 0.4 * arguments.interval / 64)
        if arguments.rounds < 2 or arguments.sites < min_site_count:
            parser.error(f"this --rate needs at least --rounds 2 and --sites {min_site_count}")
    # The fault at the close of each round, by the round's index.
    arguments.faults = dict(enumerate(arguments.fault, arguments.fault_round - 1))
    return arguments


def choose_node_options(arguments):
    """Return enough front ends for every connection after the loss of one node, or the default."""
    limit = _USABLE_DESCRIPTOR_FRACTION * resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    surviving_node_count = max(arguments.nodes + arguments.workers - 1, 1)
    connection_count = arguments.sites * arguments.connections_per_site / surviving_node_count
    count = math.ceil(connection_count / limit)
    # Only earlier versions do not start front ends on demand.
    if arguments.front_ends or (
        count > _MIN_FRONT_END_COUNT and arguments.node_python != sys.executable
    ):
        return {"front_end_count": arguments.front_ends or count}
    return {}


async def run_test(arguments, local, directory, node_ports=None):
    """Run this machine's part. Return the checked `Report`, unless another machine makes it."""
    async with AdminClient(local.cluster, retry_seconds=120) as admin:
        if arguments.node:
            host = NodeHost(arguments, local, [arguments.node], directory)
            await host.start_nodes()
            async with host.observe_rounds(admin, arguments.first_round):
                await asyncio.Future()
        if not arguments.report:
            site_run = SiteRun(arguments, local.cluster, directory, node_ports)
            async with site_run.start_sites(admin) as first_round:
                host = NodeHost(arguments, local, local.node_names, directory)
                observer = host.observe_rounds(admin, first_round)
                async with contextlib.nullcontext() if arguments.site_range else observer:
                    await site_run.finish_sites()
        if arguments.site_range:
            return None
        start_time = time.monotonic()
        report = Report(arguments, local.node_names, arguments.report or [directory])
        report.print_figures()
        sys.stdout.flush()
        await report.check_answers(admin)
        print(f"reported and checked in {time.monotonic() - start_time:.0f} s", flush=True)
        return report


def main():
    arguments = parse_arguments()
    node_options = choose_node_options(arguments)
    print(
        f"{arguments.sites:,} sites, {arguments.interval:g} s rounds, {node_options=}", flush=True
    )
    with (
        open_cluster(arguments, node_options) as local,
        tempfile.TemporaryDirectory(prefix="protoblend-load-") as directory,
    ):
        output_directory = arguments.output or Path(directory)
        output_directory.mkdir(parents=True, exist_ok=True)
        report = uvloop.run(run_test(arguments, local, output_directory))
    sys.exit(bool(report and report.violations))


if __name__ == "__main__":
    main()
