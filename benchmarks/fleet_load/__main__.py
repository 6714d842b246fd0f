"""Load three nodes with a large fleet over TLS, check every answer, and print the figures.

    python -m benchmarks.fleet_load --cores-per-node 4 --sites 400000
    python -m benchmarks.fleet_load --cores-per-node 4 --sites 400000 --fault pause
    python -m benchmarks.fleet_load --cores-per-node 4 --sites 20000 --interval 40 --mode new

It needs a C++20 compiler and the headers of OpenSSL 3. Uploads are open-loop, and a latency counts
from the scheduled upload or close, through every refusal, timeout and retry. The exit status is 1
on a violation. journal/load-driver.md describes the traffic and the checks.
"""

import argparse
import math
import resource
import sys
import tempfile
from pathlib import Path

import uvloop

from benchmarks.fleet_load.run import LoadTest
from benchmarks.node_usage import add_cluster_arguments, open_cluster

# A front end needs some descriptors for files, and connections are not spread evenly.
_USABLE_DESCRIPTOR_FRACTION = 0.85
# The default `front_end_count` of a node that has 4 cores to itself.
_MIN_FRONT_END_COUNT = 4


def parse_arguments(words=None):
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add_cluster_arguments(parser)
    add = parser.add_argument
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
    add(
        "--fault",
        choices=["pause", "kill", "restart", "reconnect"],
        help="at a close: pause or kill the etcd leader's node until the end, kill all nodes and "
        "start them 5 s later, or drop the connections of 37.5%% of the sites",
    )
    add("--fault-round", type=int, default=1, help="the round whose close has the fault, from 1")
    add("--connections-per-site", type=int, choices=[1, 2], default=2, help="2 includes a standby")
    add("--poll-seconds", type=int, default=40, help="`wait` of a poll long before the close")
    add(
        "--upload-window",
        type=float,
        default=0.95,
        help="the fraction of a round with a fleet's uploads; after it, nodes can compute early",
    )
    add("--replay-fraction", type=float, default=0.02, help="duplicates and stale replays")
    add("--tls-group", default="X25519", help="the driver's key share")
    add("--front-ends", type=int, help="of each node; by default enough for one node's loss")
    add("--blend-timeout", type=float, default=180, help="seconds after the last close")
    add(
        "--output", type=Path, help="a new directory that keeps records, samples, logs and profiles"
    )
    add(
        "--profile",
        action="append",
        default=[],
        metavar="OFFSET:SECONDS",
        help="profile a node with perf and py-spy, from OFFSET seconds after the last close",
    )
    add("--seed", type=int, default=0)
    arguments = parser.parse_args(words)
    if not 1 <= arguments.fault_round <= arguments.rounds:
        parser.error(f"--fault-round is {arguments.fault_round}; expected 1 to {arguments.rounds}")
    if arguments.mode != "fleet":
        # The window is 40% of a round, and a round takes 64 uploads of a site.
        min_site_count = math.ceil(arguments.rate * 0.4 * arguments.interval / 64)
        if arguments.rounds < 2 or arguments.sites < min_site_count:
            parser.error(f"this --rate needs at least --rounds 2 and --sites {min_site_count}")
    return arguments


def choose_node_options(arguments):
    """Return enough front ends for every connection after the loss of one node, or the default."""
    limit = _USABLE_DESCRIPTOR_FRACTION * resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    surviving_node_count = max(arguments.nodes + arguments.workers - 1, 1)
    connection_count = arguments.sites * arguments.connections_per_site / surviving_node_count
    count = math.ceil(connection_count / limit)
    if arguments.front_ends or count > _MIN_FRONT_END_COUNT:
        return {"front_end_count": arguments.front_ends or count}
    return {}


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
        violations = uvloop.run(LoadTest(arguments, local, output_directory).run_test())
    sys.exit(bool(violations))


if __name__ == "__main__":
    main()
