"""`protoblend status`."""

import time
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from protoblend.cli.options import ClusterOption, JsonOption, call_cluster
from protoblend.cli.output import format_time, print_json, print_line, print_table

if TYPE_CHECKING:
    from protoblend.admin.client.status import ClusterStatus
    from protoblend.protocol.health import Health


def show_status(
    cluster: ClusterOption,
    as_json: JsonOption = False,
    check: Annotated[
        bool, typer.Option("--check", help="Exit with 1 unless the cluster is healthy.")
    ] = False,
) -> None:
    """Show the open round and the state of every node."""
    from protoblend.admin.client.settings import describe_unfinished_upgrade
    from protoblend.admin.client.status import collect_status_with_retries
    from protoblend.protocol.health import describe_health

    status = call_cluster(cluster, collect_status_with_retries)
    silent_names = status.silent_aggregators + status.silent_workers
    health = describe_health(status.nodes, silent_names, has_quorum=status.has_quorum)
    if status.has_unfinished_rotation:
        health.details.append(
            "A rotation of the node keys is unfinished, so the old keys still work. Unless it is "
            "running, repeat `protoblend secrets rotate nodes`."
        )
    if as_json:
        print_json(status)
    else:
        if status.has_quorum:
            health.details += call_cluster(cluster, describe_unfinished_upgrade)
        _print_status(status, health)
        _warn_of_expiry(cluster, status)
    if check and (health.level != "good" or status.has_unfinished_rotation):
        raise typer.Exit(1)


def _print_status(status: "ClusterStatus", health: "Health") -> None:
    print_line(_describe_round(status) + health.headline)
    print_table(
        ["NAME", "ROLE", "URL", "PID", "READY", "DETAIL"],
        (
            [
                node.name,
                node.role + (" (leader)" if node.is_etcd_leader else ""),
                *(node.url, node.pid, node.ready, node.detail),
            ]
            for node in status.nodes
        ),
    )
    for sentence in health.details:
        print_line(sentence)


def _warn_of_expiry(directory: Path, status: "ClusterStatus") -> None:
    from protoblend.admin.provisioning.expiry import WARNING_SECONDS, list_expiries
    from protoblend.config.cluster import load_cluster

    for expiry in list_expiries(load_cluster(directory), status.certificate_expiries):
        if expiry.expires_at is not None and expiry.expires_at < time.time() + WARNING_SECONDS:
            print_line(
                f"Warning: {expiry.source} is valid until {format_time(expiry.expires_at)}; "
                "see `protoblend certificates --help`."
            )


def _describe_round(status: "ClusterStatus") -> str:
    if not status.has_quorum or status.closes_at is None:
        return ""
    remaining_seconds = max(status.closes_at - time.time(), 0)
    closes_at = format_time(status.closes_at)
    return f"Round {status.round} closes in {remaining_seconds:.0f} s ({closes_at}). "
