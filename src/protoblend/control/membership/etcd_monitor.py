"""Checks that etcd accepts writes and that this node's member votes, and clears a NOSPACE alarm.

Reads of the commit log fail over to other members, so they prove neither.
"""

import logging
import math
import time

from protoblend.control.archive.checkpointer import Checkpointer
from protoblend.control.etcd.members import EtcdMembers, MemberStatus
from protoblend.control.log.interface import CommitLog
from protoblend.protocol.errors import UnavailableError
from protoblend.runtime.tasks import sleep_coarsely

logger = logging.getLogger(__name__)

_CHECK_INTERVAL_SECONDS = 1.0
_RETRY_INTERVAL_SECONDS = 0.1
# Longer than an election.
_VOTE_TIMEOUT_SECONDS = 3.0
_MIN_DEFRAGMENT_SIZE_BYTES = 128 << 20
# The alarm returns at the next write unless every member has had time to defragment.
_RECLAIM_INTERVAL_SECONDS = 3.0


def describe_alarms(status: MemberStatus) -> str | None:
    if "NOSPACE" in status.alarms:
        return "the commit log is full (etcd's NOSPACE alarm); the aggregators are freeing space"
    if status.alarms:
        return f"the commit log refuses writes (etcd's {status.alarms[0]} alarm)"
    return None


class MemberMonitor:
    def __init__(self, members: EtcdMembers, log: CommitLog, checkpointer: Checkpointer) -> None:
        self._members = members
        self._log = log
        self._checkpointer = checkpointer
        # None while the member does not answer.
        self._status: MemberStatus | None = None
        self._vote_time = -math.inf
        self._reclaim_time = -math.inf

    @property
    def is_leader(self) -> bool:
        return self._status is not None and self._status.is_leader

    def get_failure(self) -> str | None:
        """Return why the member cannot vote or commit."""
        if self._status is not None and (alarm := describe_alarms(self._status)):
            return alarm
        if time.monotonic() - self._vote_time > _VOTE_TIMEOUT_SECONDS:
            return "this node's etcd member cannot reach a leader; check the etcd peer ports"
        return None

    async def watch_member(self) -> None:
        """Check the member, and wait until the next check is due."""
        start_time = time.monotonic()
        await self.check_member()
        has_voted = self._vote_time >= start_time
        await sleep_coarsely(_CHECK_INTERVAL_SECONDS if has_voted else _RETRY_INTERVAL_SECONDS)

    async def check_member(self) -> None:
        try:
            self._status = status = await self._members.get_own_status()
        except UnavailableError:
            self._status = None
            return
        try:
            await self._members.verify_own_vote(_VOTE_TIMEOUT_SECONDS)
        except UnavailableError:
            # The member may be waiting for a snapshot. Before etcd 3.4.38, 3.5.23 and 3.6.5, one
            # that arrives during a defragmentation can corrupt the database.
            return
        self._vote_time = time.monotonic()
        if "NOSPACE" in status.alarms:
            await self._reclaim_space()
        # Compaction frees pages for reuse, so the file is mostly empty only after a long burst.
        elif status.db_size > max(_MIN_DEFRAGMENT_SIZE_BYTES, 4 * status.db_size_in_use):
            await self._members.defragment_own_member()

    async def _reclaim_space(self) -> None:
        if time.monotonic() - self._reclaim_time < _RECLAIM_INTERVAL_SECONDS:
            return
        logger.warning("etcd has raised its NOSPACE alarm; compacting and defragmenting")
        try:
            # etcd refuses to record this checkpoint until the space is free. Meanwhile,
            # aggregators that need it find it on their disks.
            checkpoint = await self._checkpointer.store_checkpoint()
            await self._log.compact(checkpoint.log_index)
            await self._members.defragment_own_member()
            await self._members.clear_space_alarms()
            await self._checkpointer.write_checkpoint()
        finally:
            self._reclaim_time = time.monotonic()
