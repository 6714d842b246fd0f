"""Decides whether this node can serve, for `/readyz` and for its heartbeats."""

import asyncio
import logging
import os
import time

from protoblend.aggregation import SUPPORTED_ALGORITHM_VERSIONS, verify_version_once
from protoblend.control.consensus.follower import LogFollower
from protoblend.control.membership.heartbeats import Heartbeat
from protoblend.control.membership.roles import Role
from protoblend.control.membership.upgrades import get_upgrade_reason
from protoblend.control.state.commands import NEWEST_VERSIONS
from protoblend.ingest.storage.client import StorageClient
from protoblend.node.state.front_ends import FrontEndPool
from protoblend.protocol.admin import NodeAddress
from protoblend.replication.replica import Replica
from protoblend.rounds.scheduler import Scheduler

logger = logging.getLogger(__name__)

_MAX_KERNEL_RETRY_SECONDS = 300
# After this long, `/readyz` no longer waits for a repair, although the status does. The node serves
# meanwhile, and a load balancer must not lose every node after a power failure.
_MAX_REPAIR_WAIT_SECONDS = 5.0


class KernelCheck:
    """Until its kernel passes this check, a node stores and votes, but never computes."""

    def __init__(self) -> None:
        self.is_verified = asyncio.Event()
        self.unready_reason: str | None = "compiling and checking the aggregation kernel"
        self._has_failed = False

    def get_failure(self) -> str | None:
        """Return why the last check failed, or None if it passed or the first is running."""
        return self.unready_reason if self._has_failed else None

    async def verify_kernel(self) -> None:
        """Compare the kernel's output with the golden digest, and retry until they match."""
        delay_seconds = 1
        while True:
            try:
                # An earlier version is checked before its first round is prepared.
                await asyncio.to_thread(verify_version_once, NEWEST_VERSIONS.algorithm_version)
                self.unready_reason = None
                self.is_verified.set()
                return
            except Exception as error:
                self.unready_reason = f"this node refuses to compute: {str(error) or repr(error)}"
                self._has_failed = True
                logger.exception(self.unready_reason)
            await asyncio.sleep(delay_seconds)
            delay_seconds = min(2 * delay_seconds, _MAX_KERNEL_RETRY_SECONDS)


class Readiness:
    def __init__(
        self,
        address: NodeAddress,
        role: Role,
        follower: LogFollower,
        replica: Replica,
        kernel_check: KernelCheck,
        scheduler: Scheduler,
        front_ends: FrontEndPool,
        storage: StorageClient,
    ) -> None:
        self._address = address
        self._role = role
        self._follower = follower
        self._replica = replica
        self._kernel_check = kernel_check
        self._scheduler = scheduler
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
            computed_round=self._scheduler.computed_round,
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
        if reason := (
            self._role.get_waiting_reason()
            or self._follower.failure
            or self._kernel_check.unready_reason
            or get_upgrade_reason(self._follower.state)
        ):
            return reason
        version = self._follower.state.open_round.record.algorithm_version
        if version not in SUPPORTED_ALGORITHM_VERSIONS:
            return f"this node lacks algorithm version {version}; upgrade it"
        return self._scheduler.get_kernel_failure() or self._front_ends.get_unready_reason()
