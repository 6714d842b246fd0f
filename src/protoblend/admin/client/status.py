"""The state of every node, also of those that do not answer."""

import asyncio
import contextlib
import os
import statistics
import time
from collections.abc import Callable, Sequence
from pathlib import Path

import msgspec

from protoblend.admin.client.api import AdminClient
from protoblend.admin.errors import AdminError
from protoblend.admin.processes import find_node_pid
from protoblend.config.cluster import CLUSTER_CONFIG_FILE, Cluster
from protoblend.config.node import STARTED_FILE
from protoblend.protocol.admin import NodeAddress, NodeStatus, NodeSummary
from protoblend.protocol.errors import ErrorCode, ProblemError, UnavailableError
from protoblend.runtime.files import PUBLIC_MODE, write_file

_TOKEN_ERROR_CODES = (ErrorCode.UNAUTHORIZED, ErrorCode.FORBIDDEN)
# To check a token, a node waits up to 3 s for an etcd that has no leader. An attempt lasts 1.5 s.
_STATUS_ATTEMPT_COUNT = 3


class ClusterStatus(msgspec.Struct, kw_only=True):
    """`round` is the open round, or None if no node that knows it answers."""

    cluster_id: str | None
    round: int | None
    closes_at: float | None
    # As in `NodeStatus`, from the node with the best view.
    has_quorum: bool
    has_commit_log: bool
    # The names of the nodes that did not answer.
    silent_aggregators: list[str]
    silent_workers: list[str]
    nodes: list[NodeSummary]
    # `cluster.toml` may still list them.
    removed_names: list[str] = []
    # As in `NodeStatus`. Empty if the commit log is read, but only by nodes of release 0.3.1.
    pending_removal_names: list[str] = []
    # The median of the nodes' clocks.
    unix_time: float | None = None
    has_unfinished_rotation: bool = False
    # As in `NodeStatus`, by node name.
    certificate_expiries: dict[str, dict[str, float]] = {}

    def get_node(self, name: str) -> NodeSummary | None:
        return next((node for node in self.nodes if node.name == name), None)

    def is_ready(self, name: str) -> bool:
        """Return whether the node serves sites and, if it is an aggregator, votes."""
        node = self.get_node(name)
        return node is not None and node.ready and (node.is_voter or node.role == "worker")


async def collect_status(client: AdminClient) -> ClusterStatus:
    """Ask all nodes at once. A node is ready only if it says so itself.

    Raises `ProblemError` if the nodes refuse the token, which says nothing about their health.
    """
    nodes = client.cluster.nodes
    answers = await asyncio.gather(*(_request_status(client, node) for node in nodes))
    views = [answer for answer in answers if isinstance(answer, NodeStatus)]
    if not views:
        views = await _request_balancer_views(client)
        view = max(views, key=_rank_view, default=None)
        _raise_token_error([] if view else answers)
        # Each summary of a live node is that node's own heartbeat.
        live_names = {summary.name for summary in view.nodes if summary.pid} if view else set()
        answers = [
            view if view and node.name in live_names else answer
            for node, answer in zip(nodes, answers, strict=True)
        ]
    unix_times = [item.unix_time for item in views if item.unix_time]
    best_view = max(
        views,
        key=_rank_view,
        default=NodeStatus(
            name="",
            cluster_id=None,
            round=None,
            closes_at=None,
            has_quorum=False,
            has_commit_log=False,
            nodes=[],
        ),
    )
    if best_view.round is not None:
        _mark_bundles_started(client.cluster)
    reported = {summary.name: summary for summary in best_view.nodes}
    summaries = [
        _summarize_node(client, node, answer, reported.pop(node.name, None))
        for node, answer in zip(nodes, answers, strict=True)
    ]
    hidden_names = {*best_view.removed_names, *client.cluster.config.removed_node_names}
    # Nodes that were added from another copy of the cluster directory.
    summaries += [node for name, node in reported.items() if name not in hidden_names]
    silent = [
        node
        for node, answer in zip(nodes, answers, strict=True)
        if isinstance(answer, ProblemError)
    ]
    return ClusterStatus(
        cluster_id=best_view.cluster_id,
        round=best_view.round,
        closes_at=best_view.closes_at,
        has_quorum=best_view.has_quorum,
        has_commit_log=best_view.has_commit_log,
        silent_aggregators=[node.name for node in silent if node.role == "aggregator"],
        silent_workers=[node.name for node in silent if node.role == "worker"],
        nodes=summaries,
        removed_names=best_view.removed_names,
        pending_removal_names=_list_pending_removals(best_view, views),
        unix_time=statistics.median_low(unix_times) if unix_times else None,
        has_unfinished_rotation=any(item.has_unfinished_rotation for item in views),
        certificate_expiries={node.name: node.certificate_expiries for node in best_view.nodes}
        | {item.name: item.certificate_expiries for item in views},
    )


async def collect_status_with_retries(client: AdminClient) -> ClusterStatus:
    """Ask again if no node answers, because they may all be waiting for etcd."""
    for _ in range(_STATUS_ATTEMPT_COUNT):
        if (status := await collect_status(client)).cluster_id is not None:
            break
    return status


def require_listed_nodes(cluster: Cluster, status: ClusterStatus) -> None:
    """Raise `AdminError` if a command that goes by `cluster.toml` would miss a node."""
    listed_names = {node.name for node in cluster.nodes}
    if names := [node.name for node in status.nodes if node.name not in listed_names]:
        raise AdminError(
            f"{cluster.directory / CLUSTER_CONFIG_FILE} does not list {', '.join(names)}; use "
            "the cluster directory in which `protoblend nodes add` ran, or copy its cluster.toml"
        )


async def record_cluster_start(client: AdminClient) -> None:
    """Mark the cluster directory's bundles if the cluster has run, unless that is done."""
    if _list_missing_markers(client.cluster):
        with contextlib.suppress(ProblemError):
            await collect_status(client)


def _list_missing_markers(cluster: Cluster) -> list[Path]:
    """An operator's copy of the directory may be read-only, or lack the bundles."""
    paths = (cluster.get_bundle_directory(node.name) / STARTED_FILE for node in cluster.aggregators)
    return [path for path in paths if os.access(path.parent, os.W_OK) and not path.exists()]


def _mark_bundles_started(cluster: Cluster) -> None:
    """Keep a bundle that is copied to a new machine from founding the cluster a second time."""
    for path in _list_missing_markers(cluster):
        with contextlib.suppress(OSError):
            write_file(path, cluster.config.cluster_id.encode(), PUBLIC_MODE)


async def _request_status(client: AdminClient, node: NodeAddress) -> NodeStatus | ProblemError:
    try:
        status = await client.get_status(node.name)
    except ProblemError as error:
        return error
    if (status.cluster_id, status.name) != (client.cluster.config.cluster_id, node.name):
        url = client.cluster.get_direct_url(node)
        return UnavailableError(f"{url} answers as {status.name} of cluster {status.cluster_id}")
    return status


async def _request_balancer_views(client: AdminClient) -> list[NodeStatus]:
    """Return each node's best view through the balancers, which may still choose dead nodes."""
    cluster = client.cluster
    results = await asyncio.gather(
        *(client.get_balancer_status(url) for url in cluster.balancer_urls for _ in cluster.nodes),
        return_exceptions=True,
    )
    views = [result for result in results if isinstance(result, NodeStatus)]
    _raise_token_error([] if views else results)
    own_views = [view for view in views if view.cluster_id == cluster.config.cluster_id]
    return list({view.name: view for view in sorted(own_views, key=_rank_view)}.values())


def _raise_token_error(answers: Sequence[object]) -> None:
    for answer in answers:
        if isinstance(answer, ProblemError) and answer.code in _TOKEN_ERROR_CODES:
            raise answer


def _list_pending_removals(best_view: NodeStatus, views: list[NodeStatus]) -> list[str]:
    """One node's confirmation suffices, because it has asked a majority of etcd's members."""
    upgraded = [view for view in views if view.pending_removal_names is not None]
    if best_view.has_commit_log and not any(view.has_commit_log for view in upgraded):
        return []
    confirmations = [
        {*view.removed_names}.difference(view.pending_removal_names or ()) for view in upgraded
    ]
    return sorted({*best_view.removed_names}.difference(*confirmations))


def _rank_view(view: NodeStatus) -> tuple[bool, bool, int]:
    return view.has_quorum, view.has_commit_log, view.round or 0


def _summarize_node(
    client: AdminClient,
    node: NodeAddress,
    answer: NodeStatus | ProblemError,
    reported: NodeSummary | None,
) -> NodeSummary:
    # A node that is cut off cannot learn of its removal.
    is_voter = reported is not None and reported.is_voter
    if isinstance(answer, NodeStatus):
        summary = next(summary for summary in answer.nodes if summary.name == node.name)
        return msgspec.structs.replace(summary, is_voter=is_voter)
    pid = find_node_pid(client.cluster.get_bundle_directory(node.name))
    if pid is not None:
        detail = f"Running, but starting, paused or overloaded: {answer}."
    elif client.cluster.config.is_local:
        detail = f"Not running ({answer}); `protoblend cluster up` starts it."
    else:
        detail = f"No status: {answer}."
    return NodeSummary(
        name=node.name,
        url=node.url,
        role=node.role,
        pid=pid,
        ready=False,
        detail=detail,
        is_voter=is_voter,
    )


async def wait_for_status(
    client: AdminClient,
    condition: Callable[[ClusterStatus], bool],
    goal: str,
    timeout_seconds: float,
) -> ClusterStatus:
    """Poll until `condition` holds. `goal` completes "timed out waiting until ..."."""
    deadline = time.monotonic() + timeout_seconds
    while not condition(status := await collect_status(client)):
        if time.monotonic() > deadline:
            details = " ".join(f"{n.name}: {n.detail}" for n in status.nodes if not n.ready)
            raise AdminError(
                f"timed out after {timeout_seconds:g} s waiting until {goal}. {details}".strip()
            )
        await asyncio.sleep(0.25)
    return status
