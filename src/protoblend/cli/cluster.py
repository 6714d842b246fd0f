"""`protoblend cluster`."""

import signal
import time
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from protoblend.admin.errors import AdminError
from protoblend.cli.certificates import ExtraNamesOption
from protoblend.cli.options import call_cluster, create_group
from protoblend.cli.output import format_count, print_line, print_notice, print_table

if TYPE_CHECKING:
    from protoblend.admin.provisioning.launcher import LocalCluster
    from protoblend.config.cluster import Cluster

app = create_group("Create, start and stop a cluster.")

DirectoryArgument = Annotated[Path, typer.Argument(metavar="DIR", help="The cluster directory.")]
IntervalOption = Annotated[
    float | None,
    typer.Option(metavar="SECONDS", help="The time between round closes.  [default: 600]"),
]
WorkerHostsOption = Annotated[
    list[str] | None,
    typer.Option("--worker", metavar="HOST[:PORT]", help="A node without a vote. Repeatable."),
]
PublicUrlsOption = Annotated[
    list[str] | None,
    typer.Option(
        "--public-url",
        metavar="URL",
        help="Where sites reach a node, if not at HOST:PORT. One for each node, in order, or "
        "a load balancer's for all.",
    ),
]


@app.command("up")
def start_cluster(
    directory: DirectoryArgument,
    nodes: Annotated[
        int | None, typer.Option(min=1, max=7, help="Aggregators: 1, 3, 5 or 7.  [default: 3]")
    ] = None,
    workers: Annotated[
        int | None, typer.Option(min=0, max=256, help="Nodes without a vote.  [default: 0]")
    ] = None,
    round_interval: IntervalOption = None,
    detach: Annotated[
        bool, typer.Option("--detach", help="Return once the cluster is ready.")
    ] = False,
) -> None:
    """Start a cluster on this machine. An existing DIR keeps its data."""
    from protoblend.admin.client.settings import parse_settings
    from protoblend.admin.provisioning.launcher import LocalCluster
    from protoblend.config.cluster import CLUSTER_CONFIG_FILE

    settings = parse_settings({"round_interval_seconds": round_interval})
    is_restart = (directory / CLUSTER_CONFIG_FILE).exists()
    if is_restart:
        local = LocalCluster(directory)
        _validate_restart(local, nodes, workers)
    else:
        local = LocalCluster.create(directory, nodes or 3, workers or 0, settings)
    for signal_number in (signal.SIGTERM, signal.SIGHUP):
        if signal.getsignal(signal_number) != signal.SIG_IGN:
            signal.signal(signal_number, signal.default_int_handler)
    names_to_stop = [name for name in local.node_names if local.get_pid(name) is None]
    try:
        node_count = format_count(len(local.node_names), "node")
        print_notice(f"Waiting for {node_count}; the first start after an install is slower...")
        if failures := local.start_majority():
            names_to_stop = []
        if is_restart and round_interval is not None:
            changes = {"round_interval_seconds": round_interval}
            call_cluster(directory, lambda client: client.update_settings(changes))
        _print_nodes(local)
        if failures:
            message = f"{'; '.join(failures)}; the other nodes keep running"
            if detach:
                raise AdminError(message)
            print_notice(f"Warning: {message}.")
        else:
            _print_access(local)
        if detach:
            names_to_stop = []
            return
        names_to_stop = local.node_names
        _wait_in_foreground(local)
    finally:
        local.stop(names_to_stop)


@app.command("down")
def stop_cluster(directory: DirectoryArgument) -> None:
    """Stop every node that runs from DIR. The data stays."""
    from protoblend.admin.provisioning.launcher import LocalCluster

    local = LocalCluster(directory)
    print_line(f"Stopped {format_count(len(local.stop()), 'node')}.")
    if not local.cluster.config.is_local:
        print_notice("Nodes on other machines keep running; stop each one there.")


@app.command("init")
def initialize_cluster(
    directory: DirectoryArgument,
    hosts: Annotated[
        list[str],
        typer.Option("--host", metavar="HOST[:PORT]", help="An aggregator: give 1, 3, 5 or 7."),
    ],
    more_hosts: Annotated[
        list[str] | None, typer.Argument(metavar="[HOST]...", help="More aggregators.")
    ] = None,
    workers: WorkerHostsOption = None,
    public_urls: PublicUrlsOption = None,
    extra_names: ExtraNamesOption = None,
    round_interval: IntervalOption = None,
) -> None:
    """Write one bundle for each machine. A node uses PORT (default 7443) to PORT+3."""
    from protoblend.admin.client.settings import parse_settings
    from protoblend.admin.provisioning.bundles import create_cluster

    settings = parse_settings({"round_interval_seconds": round_interval})
    cluster = create_cluster(
        directory,
        hosts + (more_hosts or []),
        workers or [],
        settings,
        None,
        public_urls or [],
        extra_names or [],
    )
    print_bundles(cluster)


@app.command("restart")
def restart_cluster(
    directory: DirectoryArgument,
    command: Annotated[
        str | None,
        typer.Option(
            help="Restarts one node on another machine, such as 'ssh {host} sudo systemctl "
            "restart protoblend'. {host} and {name} are replaced."
        ),
    ] = None,
) -> None:
    """Restart one node at a time, each only while all others are ready."""
    from protoblend.admin.provisioning.restart import restart_nodes

    call_cluster(directory, lambda client: restart_nodes(client, command, print_notice))
    print_line("Every node has restarted and is ready.")


def print_bundles(cluster: "Cluster") -> None:
    print_table(
        ["BUNDLE", "ROLE", "URL"],
        ([cluster.get_bundle_directory(node.name), node.role, node.url] for node in cluster.nodes),
    )
    print_line("Copy each bundle to its machine and start it there: protoblend node run BUNDLE")
    print_line(f"Sites need {cluster.ca_path}. Keep the other files private.")


def _validate_restart(local: "LocalCluster", nodes: int | None, workers: int | None) -> None:
    cluster = local.cluster
    if not cluster.config.is_local:
        raise AdminError(
            f"the nodes of {local.directory} run on their own machines; start each one there "
            "with `protoblend node run`"
        )
    node_count = len(cluster.aggregators)
    worker_count = len(cluster.nodes) - node_count
    if nodes not in (None, node_count) or workers not in (None, worker_count):
        raise AdminError(
            f"{local.directory} holds a cluster with --nodes {node_count} --workers "
            f"{worker_count}; change it with `protoblend nodes add` or `protoblend nodes remove`"
        )


def _print_nodes(local: "LocalCluster") -> None:
    print_table(
        ["NAME", "ROLE", "URL", "PID"],
        (
            [node.name, node.role, node.url, local.get_pid(node.name)]
            for node in local.cluster.nodes
        ),
    )


def _print_access(local: "LocalCluster") -> None:
    from protoblend.config.cluster import DEFAULT_FILES

    print_line(f"The cluster is ready. CA certificate: {local.cluster.ca_path}")
    token_path = local.directory / DEFAULT_FILES.admin_token
    print_line(f"Dashboard: {local.cluster.urls[0]} (its token is in {token_path})")


def _wait_in_foreground(local: "LocalCluster") -> None:
    """Return on a signal, or once no node runs."""
    try:
        print_notice("Press Ctrl-C to stop it.")
        while any(local.get_pid(name) for name in local.node_names):
            time.sleep(0.5)
    except KeyboardInterrupt:
        print_notice("Stopping the cluster...")
