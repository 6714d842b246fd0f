"""Measures every etcd member, and moves the leadership off a slow one. See `slow_members.py`."""

import logging
import time
from collections.abc import Callable
from dataclasses import dataclass

from protoblend.control.etcd.members import EtcdMembers, MemberStatus
from protoblend.control.membership.heartbeats import FailureDetector
from protoblend.control.membership.slow_members import (
    LatencyWindow,
    TransferBackoff,
    choose_successor,
)
from protoblend.protocol.admin import NodeAddress
from protoblend.protocol.errors import UnavailableError
from protoblend.runtime.tasks import spawn_task

logger = logging.getLogger(__name__)

# A call that fails sooner was refused, so its member is down and not slow.
_MIN_TIMEOUT_SECONDS = 1.0
# A transfer takes two round trips, so with longer ones it would only run into its timeout.
_MAX_TRANSFER_ROUND_TRIP_SECONDS = 1.0
# With fewer aggregators, a majority includes the slow one.
_MIN_AGGREGATOR_COUNT = 3


@dataclass
class _MemberProbe:
    address: NodeAddress
    # Of the last successful call.
    member_id: int = 0
    # Of the last finished call. The status is None if that call failed.
    status: MemberStatus | None = None
    duration_seconds: float = 0.0
    # The monotonic start time of the call in flight.
    start_time: float | None = None

    def get_latency_seconds(self, now: float) -> float | None:
        """Return None if the member is down."""
        seconds = max(self.duration_seconds, now - (self.start_time or now))
        return seconds if self.status or seconds > _MIN_TIMEOUT_SECONDS else None


class LeadershipMonitor:
    def __init__(
        self,
        own_name: str,
        members: EtcdMembers,
        heartbeats: FailureDetector,
        list_aggregators: Callable[[], list[NodeAddress]],
        get_flush_seconds: Callable[[], float],
        kill_member: Callable[[], None],
    ) -> None:
        self._own_name = own_name
        self._members = members
        self._heartbeats = heartbeats
        self._list_aggregators = list_aggregators
        self._get_flush_seconds = get_flush_seconds
        self._kill_member = kill_member
        self._probes: dict[str, _MemberProbe] = {}
        self._window = LatencyWindow()
        self._sample_time = time.monotonic()
        self._backoff = TransferBackoff()
        self._is_replacing_leader = False

    async def check_members(self) -> None:
        """Take one sample, act on it, and start the calls for the next."""
        self._add_sample()
        if not self._is_replacing_leader and (leader_name := self._find_leader_name()):
            self._check_leader(leader_name)
        self._start_probes()

    def _check_leader(self, leader_name: str) -> None:
        self._window.record_leader(leader_name)
        successor_name, now = self._choose_successor(leader_name), time.monotonic()
        self._backoff.record_leader(leader_name, successor_name is not None, now)
        if successor_name is None or not self._backoff.is_transfer_allowed(now):
            return
        # The leader's node has the faster link to its member, and the successor's the free CPU.
        if self._own_name in (leader_name, successor_name):
            self._is_replacing_leader = True
            spawn_task(
                self._replace_leader(self._probes[leader_name], self._probes[successor_name])
            )

    def _add_sample(self) -> None:
        heartbeats, now = self._heartbeats.get_live_heartbeats(), time.monotonic()
        flush_seconds = {name: heartbeat.flush_seconds for name, heartbeat in heartbeats.items()}
        flush_seconds[self._own_name] = self._heartbeats.flush_seconds = self._get_flush_seconds()
        sample = {}
        for name, probe in self._probes.items():
            seconds = probe.get_latency_seconds(now)
            sample[name] = None if seconds is None else seconds + flush_seconds.get(name, 0.0)
        self._window.add_sample(sample, now - self._sample_time)
        self._sample_time = now
        for name in self._window.slow_names - self._heartbeats.own_slow_names:
            seconds_by_name = {key: value and round(value, 3) for key, value in sample.items()}
            logger.warning("%s is slow; seconds for a call and a flush: %s", name, seconds_by_name)
        self._heartbeats.own_slow_names = self._window.slow_names

    def _start_probes(self) -> None:
        self._probes = {
            address.name: self._probes.get(address.name) or _MemberProbe(address)
            for address in self._list_aggregators()
        }
        for address in self._list_aggregators():
            if (probe := self._probes[address.name]).start_time is None:
                probe.address, probe.start_time = address, time.monotonic()
                spawn_task(self._probe_member(probe, probe.start_time))

    async def _probe_member(self, probe: _MemberProbe, start_time: float) -> None:
        try:
            probe.status = await self._members.get_status(probe.address)
            probe.member_id = probe.status.header.member_id
        except UnavailableError:
            probe.status = None
        finally:
            probe.duration_seconds, probe.start_time = time.monotonic() - start_time, None

    def _find_leader_name(self) -> str | None:
        """A deposed leader may not know it yet, so the member with the newest term decides."""
        statuses = [probe.status for probe in self._probes.values() if probe.status]
        leader_id = max(((item.raft_term, item.leader) for item in statuses), default=(0, 0))[1]
        names = (name for name, probe in self._probes.items() if probe.member_id == leader_id != 0)
        return next(names, None)

    def _choose_successor(self, leader_name: str) -> str | None:
        if len(self._probes) < _MIN_AGGREGATOR_COUNT:
            return None
        heartbeats = self._heartbeats.get_live_heartbeats()
        reports = self._heartbeats.get_slow_reports()
        if leader_name == self._own_name:
            # Raft's heartbeats pass at any constant delay, but these nodes' reports time out.
            for name in self._window.find_unreachable_names(leader_name) - heartbeats.keys():
                reports[name] = [leader_name]
        heartbeats[self._own_name] = self._heartbeats.create_heartbeat()
        unfit_names = {
            name
            for name, heartbeat in heartbeats.items()
            if heartbeat.disk_failure or heartbeat.is_member_unverified
        }
        eligible_names = {
            name
            for name, probe in self._probes.items()
            if probe.member_id and probe.get_latency_seconds(time.monotonic()) is not None
        }
        return choose_successor(
            leader_name, reports, len(self._probes), eligible_names - unfit_names
        )

    async def _replace_leader(self, leader: _MemberProbe, successor: _MemberProbe) -> None:
        try:
            failure = await self._try_transfer(leader, successor)
            if failure and leader.address.name == self._own_name and await self._must_stop(leader):
                logger.warning("restarting the slow etcd member, which still leads: %s", failure)
                self._kill_member()
        finally:
            # These may predate the change.
            for probe in self._probes.values():
                probe.status = None
            self._is_replacing_leader = False

    async def _try_transfer(self, leader: _MemberProbe, successor: _MemberProbe) -> str | None:
        """Return why the transfer failed, or None if it succeeded."""
        names = leader.address.name, successor.address.name
        seconds = successor.get_latency_seconds(time.monotonic()) or 0.0
        if seconds > _MAX_TRANSFER_ROUND_TRIP_SECONDS:
            return f"a round trip to {successor.address.name} takes {seconds:.1f} s"
        logger.warning("transferring etcd's leadership from %s, which is slow, to %s", *names)
        try:
            await self._members.transfer_leadership(leader.address, successor.member_id)
        except UnavailableError as error:
            return f"the transfer failed: {error}"
        return None

    async def _must_stop(self, own: _MemberProbe) -> bool:
        """The successor's own call may have won meanwhile, or its death may have left this member
        in the majority. Raises `UnavailableError`.
        """
        is_leader = (await self._members.get_status(own.address)).is_leader
        is_deposed = self._find_leader_name() != self._own_name
        return is_leader and not is_deposed and self._choose_successor(self._own_name) is not None
