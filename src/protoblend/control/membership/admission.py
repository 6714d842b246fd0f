"""An aggregator's part in membership changes. Each step is derived from the current state, so
the sequence resumes after a crash at any point.
"""

import asyncio
import logging
import math
import time

from protoblend.control.archive.repair import Repairer
from protoblend.control.consensus.follower import LogFollower
from protoblend.control.etcd.members import EtcdMembers
from protoblend.control.membership.heartbeats import FailureDetector, Heartbeat
from protoblend.control.state.commands import AdmitDisk, ConfirmBackfill
from protoblend.protocol.admin import NodeAddress
from protoblend.protocol.errors import ProblemError, UnavailableError

logger = logging.getLogger(__name__)

_BACKFILL_RETRY_SECONDS = 1.0
# Two failing nodes supersede each other's admissions at most this often.
_SUPERSESSION_INTERVAL_SECONDS = 60.0


class Admission:
    def __init__(
        self,
        address: NodeAddress,
        follower: LogFollower,
        heartbeats: FailureDetector,
        repairer: Repairer,
        members: EtcdMembers,
    ) -> None:
        # See `DiskReport`.
        self.failing_epoch: int | None = None
        self._address = address
        self._follower = follower
        self._heartbeats = heartbeats
        self._repairer = repairer
        self._members = members
        self._supersession_time = -math.inf

    def has_quorum(self) -> bool:
        return self._follower.failure is None

    def is_removed(self) -> bool:
        state = self._follower.current_state
        return state is not None and self._address.name in state.membership.removed_names

    async def begin_admission(self, disk_id: str) -> int:
        """Commit the start of this disk's admission, and return its epoch."""
        membership = (await self._follower.synchronize()).membership
        other_name = membership.changing_name
        is_removal = other_name not in (membership.next_voters or {})
        if other_name == self._address.name and is_removal:
            raise UnavailableError("this node is being removed")
        heartbeat = (
            None if is_removal else self._heartbeats.get_live_heartbeats().get(other_name or "")
        )
        if heartbeat and not self._may_supersede(heartbeat, membership.epoch):
            raise UnavailableError(f"node {other_name} is joining first")
        await self._follower.submit_or_raise(
            AdmitDisk(epoch=membership.epoch, address=self._address, disk_id=disk_id)
        )
        if heartbeat:
            self._supersession_time = time.monotonic()
        if other_name == self._address.name:
            self.failing_epoch = membership.epoch + 1
        return membership.epoch + 1

    async def backfill(self) -> None:
        """Fetch every retained record, while the change in progress is this node's."""
        is_complete = False
        while self._follower.state.membership.changing_name == self._address.name:
            if is_complete:
                return
            try:
                await self._fetch_records()
                is_complete = True
            except ProblemError as error:
                logger.warning("the backfill will be retried: %s", error.detail)
                await asyncio.sleep(_BACKFILL_RETRY_SECONDS)
        raise UnavailableError("another membership change superseded this node's admission")

    async def reconcile(self, disk_id: str) -> None:
        """Take the next step, if any, while the member runs on the trusted disk `disk_id`."""
        if self._follower.failure is not None or self._is_settled(disk_id):
            return
        status = await self._members.get_own_status()
        if self.is_removed():
            # Only the leader removes members, and a removed node may be the leader.
            if status.is_leader:
                await self._members.remove_members(self._follower.state.membership.removed_names)
            return
        if status.is_learner:
            await self._members.promote_member(status)
        membership = self._follower.state.membership
        voter = membership.all_voters.get(self._address.name)
        if voter is None or voter.disk_id != disk_id:
            await self.begin_admission(disk_id)
        elif membership.next_voters and disk_id not in membership.backfilled_disk_ids:
            is_removal = membership.changing_name not in membership.next_voters
            if is_removal or membership.changing_name == self._address.name:
                await self._fetch_records()
                await self._follower.submit(
                    ConfirmBackfill(epoch=membership.epoch, disk_id=disk_id)
                )
        elif membership.removed_names and status.is_leader:
            await self._members.remove_members(membership.removed_names)

    async def _fetch_records(self) -> None:
        epoch = self._follower.state.membership.epoch
        try:
            await self._repairer.repair(include_open_round=True)
        except (ProblemError, OSError):
            self.failing_epoch = epoch
            raise

    def _may_supersede(self, heartbeat: Heartbeat, epoch: int) -> bool:
        """`heartbeat` is that of the live node whose admission began at `epoch`."""
        if time.monotonic() < self._supersession_time + _SUPERSESSION_INTERVAL_SECONDS:
            return False
        has_failed = heartbeat.disk is not None and heartbeat.disk.failing_epoch == epoch
        return has_failed or heartbeat.disk_failure is not None

    def _is_settled(self, disk_id: str) -> bool:
        """A disk becomes a voter only after its member's promotion."""
        membership = self._follower.state.membership
        voter = membership.voters.get(self._address.name)
        is_voter = voter is not None and voter.disk_id == disk_id
        return is_voter and not membership.next_voters and not membership.removed_names
