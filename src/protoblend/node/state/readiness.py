"""Decides whether this node can serve, for `/readyz` and for its heartbeats."""

import os
import time

from protoblend.control.consensus.follower import LogFollower
from protoblend.control.membership.heartbeats import Heartbeat
from protoblend.control.membership.roles import Role
from protoblend.control.membership.upgrades import get_upgrade_reason
from protoblend.control.state.commands import NEWEST_VERSIONS
from protoblend.ingest.storage.client import StorageClient
from protoblend.node.state.front_ends import FrontEndPool
from protoblend.protocol.admin import NodeAddress
from protoblend.replication.replica import Replica
from protoblend.rounds.compute_client import ComputeClient

# After this long, `/readyz` no longer waits for a repair, although the status does. The node serves
# meanwhile, and a load balancer must not lose every node after a power failure.
_MAX_REPAIR_WAIT_SECONDS = 5.0


class Readiness:
    def __init__(
        self,
        address: NodeAddress,
        role: Role,
        follower: LogFollower,
        replica: Replica,
        compute: ComputeClient,
        front_ends: FrontEndPool,
        storage: StorageClient,
    ) -> None:
        self._address = address
        self._role = role
        self._follower = follower
        self._replica = replica
        self._compute = compute
        self._front_ends = front_ends
        self._storage = storage
        self._repair_deadline: float | None = None

    def get_unready_reason(self) -> str | None:
        """Return why this node cannot vote, commit or compute, or None if it can."""
        if reason := self._get_serving_failure() or self._role.get_commit_failure():
            return reason
        if reason := self._storage.get_unready_reason():
            return reason
        if (reason := self._get_repair_reason()) is None:
            self._repair_deadline = None
            return None
        self._repair_deadline = self._repair_deadline or time.monotonic() + _MAX_REPAIR_WAIT_SECONDS
        return reason if time.monotonic() < self._repair_deadline else None

    def create_heartbeat(self) -> Heartbeat:
        reason = self.get_unready_reason() or self._get_repair_reason()
        disk_failure = self._replica.failure
        return Heartbeat(
            address=self._address,
            pid=os.getpid(),
            ready=reason is None,
            disk_failure=self._role.get_disk_failure(),
            is_serving=self._get_serving_failure() is None,
            detail=reason or (f"serving, but {disk_failure}" if disk_failure else "serving"),
            unix_time=time.time(),
            computed_round=self._compute.computed_round,
            is_etcd_leader=self._role.is_etcd_leader(),
            is_member_unverified=self._role.is_member_unverified(),
            disk=self._role.get_disk_report(),
            versions=NEWEST_VERSIONS,
        )

    def _get_repair_reason(self) -> str | None:
        """An operator replaces the next disk once every node is ready, and relies on this one."""
        is_replica = self._address.role == "aggregator" and len(self._role.list_aggregators()) > 1
        return self._replica.get_repair_reason() if is_replica else None

    def _get_serving_failure(self) -> str | None:
        return (
            self._role.get_waiting_reason()
            or self._follower.failure
            or get_upgrade_reason(self._follower.state)
            or self._compute.get_unready_reason()
            or self._front_ends.get_unready_reason()
        )
