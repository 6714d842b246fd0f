"""Restarts a cluster one node at a time."""

import asyncio
import shlex
import subprocess
import sys
from collections.abc import Callable

from protoblend.admin.client.api import AdminClient
from protoblend.admin.client.status import ClusterStatus, wait_for_status
from protoblend.admin.errors import AdminError
from protoblend.admin.provisioning.launcher import READY_TIMEOUT_SECONDS, LocalCluster
from protoblend.protocol.admin import NodeAddress

_HEALTH_TIMEOUT_SECONDS = 10.0
# Sites avoid a node for a while after it has failed. See journal/operations.md.
_SETTLE_SECONDS = 5.0
# An upload that is retried so near to the close may miss its round.
_CLOSE_MARGIN_SECONDS = 10.0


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

    def are_all_ready(status: ClusterStatus) -> bool:
        return all(status.is_ready(node.name) for node in cluster.nodes)

    goal = "every node is ready, which the next restart requires"
    status = await wait_for_status(client, are_all_ready, goal, _HEALTH_TIMEOUT_SECONDS)
    leader_names = {node.name for node in status.nodes if node.is_etcd_leader}
    # With the leader last, the whole restart costs one election.
    for index, node in enumerate(sorted(cluster.nodes, key=lambda n: n.name in leader_names)):
        await asyncio.sleep(_SETTLE_SECONDS if index else 0)
        seconds_until_close = (await client.get_current_round()).seconds_until_close
        if seconds_until_close < _CLOSE_MARGIN_SECONDS:
            await asyncio.sleep(seconds_until_close + 1)
        await wait_for_status(client, are_all_ready, goal, _HEALTH_TIMEOUT_SECONDS)
        report(f"Restarting {node.name}...")
        if command is None:
            local = LocalCluster(cluster.directory)
            local.stop([node.name])
            local.start_node(node.name)
            local.wait_until_ready([node.name])
        else:
            _run_command(command, node)
        await wait_for_status(client, are_all_ready, goal, READY_TIMEOUT_SECONDS)


def _run_command(template: str, node: NodeAddress) -> None:
    try:
        words = shlex.split(template)
    except ValueError as error:
        raise AdminError(f"cannot parse --command {template!r}: {error}") from None
    if "{host}" not in template and "{name}" not in template:
        raise AdminError(f"--command {template!r} must name the node with {{host}} or {{name}}")
    arguments = [word.replace("{host}", node.host).replace("{name}", node.name) for word in words]
    exit_status = subprocess.run(arguments, stdout=sys.stderr).returncode
    if exit_status != 0:
        raise AdminError(
            f"{shlex.join(arguments)} exited with status {exit_status}; no further node restarts"
        )
