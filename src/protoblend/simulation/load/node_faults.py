"""Kills or pauses a node that runs on this machine."""

import signal

from protoblend.admin.client.api import AdminClient
from protoblend.admin.errors import AdminError
from protoblend.admin.provisioning.launcher import LocalCluster
from protoblend.simulation.load.options import NodeFault


class FaultInjector:
    """Raises `AdminError` at once if the cluster could not carry on after the fault."""

    def __init__(self, admin: AdminClient, fault: NodeFault) -> None:
        self._admin = admin
        self._fault = fault
        self._local = LocalCluster(admin.cluster.directory)
        self._node_name = fault.node_name
        self._is_paused = False
        aggregators = admin.cluster.aggregators
        if len(aggregators) < 3:
            raise AdminError(
                f"cannot {fault.action} a node: the cluster has {len(aggregators)} aggregators, "
                "and needs 3 to keep a majority"
            )
        for node in [admin.cluster.get_node(fault.node_name)] if fault.node_name else aggregators:
            if self._local.get_pid(node.name) is None:
                raise AdminError(
                    f"cannot {fault.action} a node: {node.name} is not running on this machine"
                )

    async def choose_node(self) -> None:
        """Select the etcd leader, unless the fault names a node."""
        if self._fault.node_name is None:
            nodes = (await self._admin.get_status()).nodes
            self._node_name = max(nodes, key=lambda node: (node.is_etcd_leader, node.is_voter)).name

    def inject_fault(self) -> str:
        """Send the signal to the chosen node, and return a description of the fault."""
        assert self._node_name
        self._is_paused = self._fault.action == "pause"
        self._local.signal_node(
            self._node_name, signal.SIGSTOP if self._is_paused else signal.SIGKILL
        )
        return f"{'paused' if self._is_paused else 'killed'} {self._node_name}"

    def resume_node(self) -> None:
        if self._is_paused and self._node_name:
            self._local.signal_node(self._node_name, signal.SIGCONT)
            self._is_paused = False
