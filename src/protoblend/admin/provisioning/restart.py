"""Restarts a cluster one node at a time, and only while it keeps its quorum without that node."""

import asyncio
import shlex
import subprocess
import sys
import time
from collections.abc import Callable

from protoblend.admin.client.api import AdminClient
from protoblend.admin.client.status import collect_status, require_listed_nodes
from protoblend.admin.errors import AdminError
from protoblend.admin.provisioning.launcher import READY_TIMEOUT_SECONDS, LocalCluster
from protoblend.control.state.commands import FEATURE_LEVEL_0_3_1
from protoblend.protocol.admin import NodeAddress, NodeStatus
from protoblend.protocol.errors import ProblemError

_HEALTH_TIMEOUT_SECONDS = 10.0
# Longer than a node needs to notice that it cannot vote or write, and than sites avoid a node
# that has failed. See journal/operations.md.
_SETTLE_SECONDS = 5.0
# An upload that is retried so near to the close may miss its round.
_CLOSE_MARGIN_SECONDS = 10.0
# A health check could outlast a close that is this near, and so miss the next round's opening.
_OPENING_LEAD_SECONDS = 1.5
_OPENING_POLL_INTERVAL_SECONDS = 0.01
_POLL_INTERVAL_SECONDS = 0.25


async def restart_nodes(
    client: AdminClient, command: str | None, report: Callable[[str], None]
) -> None:
    """Restart each node with `command`, or as a local process. Stop at the first failure."""
    cluster = client.cluster
    if command is None and not cluster.config.is_local:
        raise AdminError(
            f"the nodes of {cluster.directory} run on their own machines; pass --command, such "
            "as 'ssh {host} sudo systemctl restart protoblend'"
        )
    if len(cluster.aggregators) == 2:
        raise AdminError(
            "a cluster of 2 aggregators loses its quorum when either restarts; add a third with "
            "`protoblend nodes add` first"
        )
    await _wait_until_healthy(client, 0, _HEALTH_TIMEOUT_SECONDS)
    for name, versions in (await client.get_versions()).nodes.items():
        if versions and versions.feature_level < FEATURE_LEVEL_0_3_1:
            raise AdminError(f"{name} runs a release before 0.3.1; upgrade it to 0.3.1 first")
    leader_names = {n.name for n in (await collect_status(client)).nodes if n.is_etcd_leader}
    # With the leader last, the whole restart costs one election.
    for node in sorted(cluster.nodes, key=lambda node: node.name in leader_names):
        await _wait_until_healthy(client, _SETTLE_SECONDS, _HEALTH_TIMEOUT_SECONDS)
        await _wait_for_early_round(client)
        report(f"Restarting {node.name}...")
        if command is None:
            local = LocalCluster(cluster.directory)
            local.stop([node.name])
            local.start_node(node.name)
            local.wait_until_ready([node.name])
        else:
            await _run_command(client, command, node)
        await _wait_until_healthy(client, 0, READY_TIMEOUT_SECONDS)
    # Release 0.1.0 removed a worker only from `cluster.toml`, so an upgrade would wait for it.
    for name in (await client.get_versions()).nodes.keys() & cluster.config.removed_node_names:
        await client.remove_node(name)


async def _wait_for_early_round(client: AdminClient) -> None:
    """Return while the close is far, or else at the moment at which a round opens."""
    deadline, closing_round = time.monotonic() + READY_TIMEOUT_SECONDS, None
    while True:
        current = await client.get_current_round()
        seconds = current.seconds_until_close
        if seconds >= _CLOSE_MARGIN_SECONDS or closing_round not in (None, current.round):
            return
        if time.monotonic() > deadline:
            raise AdminError(
                f"timed out after {READY_TIMEOUT_SECONDS:g} s waiting for round {current.round} "
                "to close; no further node restarts"
            )
        if seconds > 2 * _OPENING_LEAD_SECONDS:
            await _wait_until_healthy(
                client, seconds - _OPENING_LEAD_SECONDS, _HEALTH_TIMEOUT_SECONDS
            )
        else:
            closing_round = current.round
            await asyncio.sleep(max(seconds, _OPENING_POLL_INTERVAL_SECONDS))


async def _wait_until_healthy(
    client: AdminClient, stable_seconds: float, timeout_seconds: float
) -> None:
    """Return once no check has found a problem for `stable_seconds`."""
    healthy_time = time.monotonic()
    deadline = healthy_time + timeout_seconds
    while True:
        if problem := await _find_problem(client):
            healthy_time = time.monotonic() + _POLL_INTERVAL_SECONDS
            if healthy_time > deadline:
                raise AdminError(
                    f"timed out after {timeout_seconds:g} s waiting until every node is ready, "
                    f"which a restart requires; no further node restarts. {problem}"
                )
        elif time.monotonic() - healthy_time >= stable_seconds:
            return
        await asyncio.sleep(_POLL_INTERVAL_SECONDS)


async def _find_problem(client: AdminClient) -> str | None:
    """Every node must be ready, and every aggregator must hear that from all the others."""
    status = await collect_status(client)
    require_listed_nodes(client.cluster, status)
    if unready := [node for node in status.nodes if not status.is_ready(node.name)]:
        return " ".join(f"{node.name}: {node.detail}" for node in unready)
    for aggregator in client.cluster.aggregators:
        if (view := await _get_view(client, aggregator)) is None:
            return f"{aggregator.name} does not answer."
        for node in view.nodes:
            if node.is_voter and not node.ready:
                return f"{node.name}: {node.detail}"
    return None


async def _get_view(client: AdminClient, node: NodeAddress) -> NodeStatus | None:
    try:
        return await client.get_status(node.name)
    except ProblemError:
        return None


async def _get_start_time(client: AdminClient, node: NodeAddress) -> float | None:
    """The start time identifies a process. In a container, a restart keeps the pid."""
    view = await _get_view(client, node)
    return None if view is None else view.started_at


async def _run_command(client: AdminClient, template: str, node: NodeAddress) -> None:
    """Return once a new process answers, because the command may only schedule the restart."""
    try:
        words = shlex.split(template)
    except ValueError as error:
        raise AdminError(f"cannot parse --command {template!r}: {error}") from None
    if "{host}" not in template and "{name}" not in template:
        raise AdminError(f"--command {template!r} must name the node with {{host}} or {{name}}")
    arguments = [word.replace("{host}", node.host).replace("{name}", node.name) for word in words]
    if (old_start_time := await _get_start_time(client, node)) is None:
        raise AdminError(f"{node.name} does not answer; no further node restarts")
    exit_status = subprocess.run(arguments, stdout=sys.stderr).returncode
    if exit_status != 0:
        raise AdminError(
            f"{shlex.join(arguments)} exited with status {exit_status}; no further node restarts"
        )
    deadline = time.monotonic() + READY_TIMEOUT_SECONDS
    while await _get_start_time(client, node) in (None, old_start_time):
        if time.monotonic() > deadline:
            raise AdminError(
                f"no new process of {node.name} answered within {READY_TIMEOUT_SECONDS:g} s of "
                f"{shlex.join(arguments)}; no further node restarts"
            )
        await asyncio.sleep(_POLL_INTERVAL_SECONDS)
