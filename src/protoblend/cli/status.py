"""`protoblend status`."""

import time
from pathlib import Path
from typing import TYPE_CHECKING

from protoblend.cli.options import ClusterOption, JsonOption, call_cluster
from protoblend.cli.output import format_time, print_json, print_line, print_table

if TYPE_CHECKING:
    from protoblend.admin.client.status import ClusterStatus


def show_status(cluster: ClusterOption, as_json: JsonOption = False) -> None:
    """Show the open round and the state of every node."""
    from protoblend.admin.client.status import collect_status

    status = call_cluster(cluster, collect_status)
    if as_json:
        print_json(status)
        return
    print_line(_describe_cluster(status))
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
    if not status.has_quorum and status.silent_aggregators:
        print_line(
            "Start or reconnect the missing aggregators. Only if most of their disks are lost for "
            "good, see `protoblend recover --help`."
        )
    _warn_of_expiry(cluster)


def _warn_of_expiry(directory: Path) -> None:
    from protoblend.admin.provisioning.expiry import WARNING_SECONDS, list_file_expiries
    from protoblend.config.cluster import load_cluster

    for expiry in list_file_expiries(load_cluster(directory)):
        if expiry.expires_at is not None and expiry.expires_at < time.time() + WARNING_SECONDS:
            print_line(
                f"Warning: {expiry.source} is valid until {format_time(expiry.expires_at)}; "
                "see `protoblend certificates --help`."
            )


def _describe_cluster(status: "ClusterStatus") -> str:
    ready_count = sum(node.ready for node in status.nodes)
    readiness = f"{ready_count} of {len(status.nodes)} nodes are ready."
    if not status.has_quorum or status.closes_at is None:
        return (
            "No quorum: uploads are refused and sites keep their last blend until a majority of "
            f"aggregators is ready. {readiness}"
        )
    remaining_seconds = max(status.closes_at - time.time(), 0)
    return (
        f"Round {status.round} closes in {remaining_seconds:.0f} s "
        f"({format_time(status.closes_at)}). {readiness}"
    )
