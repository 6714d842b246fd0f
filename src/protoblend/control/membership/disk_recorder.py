"""Keeps an aggregator's disk record current: its own counter, and what it hears of the others."""

import asyncio
import logging
import math
import time

import msgspec

from protoblend.control.archive.record_writer import RecordWriter
from protoblend.control.consensus.follower import LogFollower
from protoblend.control.etcd.versions import MinorVersion
from protoblend.control.membership.disk.founding import Founding
from protoblend.control.membership.disk.guard import DiskReport, find_fork_observer
from protoblend.control.membership.disk.identity import Disk, DiskRecord, DiskStatus, Progress
from protoblend.control.membership.heartbeats import FailureDetector
from protoblend.replication.voters import Membership

logger = logging.getLogger(__name__)


class DiskStateRecorder:
    """The only writer of `Disk` and its status. Nothing is advertised before it is fsynced."""

    def __init__(
        self,
        disk: Disk,
        founding: Founding,
        name: str,
        heartbeats: FailureDetector,
        follower: LogFollower,
        writer: RecordWriter,
    ) -> None:
        self.disk = disk
        # None until the disk is read, and after it is found changed.
        self.status: DiskStatus | None = None
        self.loaded_time = 0.0
        # The monotonic time of the last `verify_writable`, which precedes each start of the member.
        self.member_start_time = -math.inf
        # Why the last `load_disk` failed, or None if it succeeded.
        self.load_failure: str | None = None
        # True from the start of the etcd member until it stops.
        self.is_disk_trusted = False
        # True from the commit of an admission until the disk is read again.
        self._is_admitted = False
        # Set by the supervisor. The cluster's version is saved with the next progress.
        self.etcd_program_version: MinorVersion = ()
        self.etcd_cluster_version: MinorVersion = ()
        # Set by `LearnerHandshake`, and not saved.
        self.learner_id = self.confirmed_learner_id = 0
        self._founding = founding
        self._has_started = self._has_snapshot = False
        self._founding_obstacle: str | None = None
        self._fork_observer: str | None = None
        self._fork_check_time = -math.inf
        self._name = name
        self._heartbeats = heartbeats
        self._follower = follower
        self._writer = writer
        self._lock = asyncio.Lock()

    @property
    def is_disk_approved(self) -> bool:
        """Whether the guard has approved the disk. That outlasts a stop of the etcd member."""
        return self._writer.disk_id is not None

    def get_report(self) -> DiskReport | None:
        record = self.disk.record
        return self.status and DiskReport(
            self.status,
            record.progress,
            record.progress_by_node,
            record.etcd_cluster_version,
            self.etcd_program_version,
            record.voters,
            record.membership_epoch,
            self._has_started,
            self._has_snapshot,
            self._founding_obstacle,
            self.learner_id,
            self.confirmed_learner_id,
        )

    def find_fork(self, max_age_seconds: float = 0.0) -> str | None:
        """Return why this disk must stay apart from the other nodes, until the process ends.

        The heartbeats of the last `max_age_seconds` may be ignored.
        """
        is_due = (now := time.monotonic()) >= self._fork_check_time + max_age_seconds
        if is_due and self._fork_observer is None and (own := self.get_report()):
            self._fork_check_time = now
            reports = self._heartbeats.get_disk_reports(since_time=0.0)
            self._fork_observer = find_fork_observer(self._name, own, reports)
        return self._fork_observer and (
            f"{self.disk.directory} and the disk of {self._fork_observer} come from two foundings "
            "of this cluster; stop the nodes of the wrong one, move their data directories away, "
            "and restart every node that shows this message"
        )

    def get_owner_conflict(self) -> str | None:
        """Return why this node must not start from the disk, if it is another node's.

        Such a disk is `lost` only in memory, so it stays intact for its owner unless a quorum
        admits it for this node.
        """
        if (owner_name := self.disk.record.find_owner_name(self._name)) in (None, self._name):
            return None
        return f"{self.disk.directory} is the data directory of {owner_name}, not of {self._name}"

    def get_disk_id(self) -> str | None:
        """Return the identifier under which writes count toward a quorum, if they do."""
        is_counted = self.is_disk_approved or self._is_admitted
        return self.disk.record.progress.disk_id if is_counted else None

    def distrust_disk(self) -> None:
        """Require `load_disk` and the guard's decision before the etcd member starts again."""
        self.status, self.is_disk_trusted, self._is_admitted = None, False, False

    async def load_disk(self) -> None:
        """Raises `OSError`. An approved disk stays approved then.

        Its record in memory has every vote that it has cast, and a further vote needs an fsync.
        """
        async with self._lock:
            self.distrust_disk()
            try:
                status, reason = await asyncio.to_thread(self._read_disk)
                if status != "intact":
                    self._writer.stop_voting()
                if status == "lost":
                    self._writer.close_files()
                elif damage := await self._writer.open_files(self.disk.record.record_location):
                    status, reason = "lost", damage
                elif status == "intact" and self._writer.is_copy:
                    status, reason = "copied", "the commit record was copied or restored"
            except OSError as error:
                self.load_failure = f"this node cannot use {self.disk.directory}: {error.strerror}"
                raise
            except Exception:
                self._writer.stop_voting()
                raise
            self.status, self.loaded_time, self.load_failure = status, time.monotonic(), None
            logger.info("disk status is %s: %s", self.status, reason)

    def _read_disk(self) -> tuple[DiskStatus, str]:
        status, reason = self.disk.load()
        if conflict := self.get_owner_conflict():
            status, reason = "lost", conflict
        elif status == "lost" and self.is_disk_approved:
            # Unreadable files count as lost only if the device works, so that it can rejoin.
            self.disk.save(self.disk.record)
        self._has_started = self._founding.has_started()
        self._has_snapshot = self._founding.has_snapshot()
        self._founding_obstacle = self._founding.find_obstacle() if status == "new" else None
        return status, reason

    async def invalidate_disk(self, progress: Progress | None = None) -> None:
        """Record that the disk must rejoin, and with `progress` that it has been admitted."""
        async with self._lock:
            self._writer.close_files()
            # If a write fails, only `load_disk` opens the record again.
            self.distrust_disk()
            record = msgspec.structs.replace(self.disk.record, phase="lost", record_location=0)
            if progress is not None:
                record = msgspec.structs.replace(record, progress=progress, node_name=self._name)
            await asyncio.to_thread(self.disk.save, record)
            if progress is not None:
                await self._writer.create_files()
            self.status, self._is_admitted = "lost", progress is not None

    async def verify_writable(self) -> None:
        self.member_start_time = time.monotonic()
        async with self._lock:
            if await asyncio.to_thread(self.disk.is_unchanged):
                await asyncio.to_thread(self.disk.save, self.disk.record)

    def approve_disk(self) -> None:
        """Let an intact disk vote. That needs no write, so its record answers during a stall."""
        if self.status == "intact":
            self._writer.start_voting(self.disk.record.progress.disk_id)

    async def trust_disk(self) -> None:
        """Record that the disk is trusted. etcd's WAL must exist."""
        async with self._lock:
            # The guard's approval is void if the directory was found replaced meanwhile.
            if self.status is None:
                return
            await self._writer.adopt_files()
            await asyncio.to_thread(
                self.disk.advance, self._merge_heartbeats(), renew_sentinels=True
            )
            self.status, self.is_disk_trusted = "intact", True
            self.approve_disk()

    async def save_progress(self) -> None:
        async with self._lock:
            if self.find_fork():
                self._writer.stop_voting()
            if self.status is None or self.find_fork():
                return
            if not (
                await asyncio.to_thread(self._verify_disk) and await self._writer.is_unchanged()
            ):
                logger.error("the data directory was deleted or replaced while in use")
                self._writer.close_files()
                self.distrust_disk()
            elif self.get_owner_conflict():
                return
            elif self.is_disk_approved:
                await asyncio.to_thread(self.disk.advance, self._merge_heartbeats())
            elif (record := self._merge_heartbeats()) != self.disk.record:
                await asyncio.to_thread(self.disk.save, record)

    def _verify_disk(self) -> bool:
        return self.disk.is_unchanged() and (
            not self.is_disk_approved or self.disk.is_member_unchanged()
        )

    def _merge_heartbeats(self) -> DiskRecord:
        record = self.disk.record
        known = dict(record.progress_by_node)
        for name, report in self._heartbeats.get_disk_reports(since_time=0.0).items():
            previous = known.get(name)
            if report.status != "lost" and not (previous and report.progress.is_behind(previous)):
                known[name] = report.progress
        record = msgspec.structs.replace(
            record,
            progress_by_node=known,
            etcd_cluster_version=self.etcd_cluster_version or record.etcd_cluster_version,
            record_location=max(record.record_location, self._writer.location),
        )
        state = self._follower.current_state
        return record if state is None else self._merge_membership(record, state.membership)

    def _merge_membership(self, record: DiskRecord, membership: Membership) -> DiskRecord:
        """The commit log overrides heartbeats on which disk a node has."""
        known, own = dict(record.progress_by_node), record.progress
        for name, voter in membership.voters.items():
            admitted = Progress(voter.disk_id, voter.disk_epoch)
            if name == self._name:
                if voter.disk_id == own.disk_id:
                    record = msgspec.structs.replace(record, node_name=name)
                    if own.is_behind(admitted):
                        own = msgspec.structs.replace(own, disk_epoch=voter.disk_epoch)
            elif name not in known or _is_superseded(known[name], admitted):
                known[name] = admitted
        record = msgspec.structs.replace(record, progress=own, progress_by_node=known)
        # A node that replays the log passes through earlier memberships.
        if membership.epoch < record.membership_epoch:
            return record
        voters = [voter.address for voter in membership.voters.values()]
        return msgspec.structs.replace(record, voters=voters, membership_epoch=membership.epoch)


def _is_superseded(known: Progress, admitted: Progress) -> bool:
    return known.disk_id != admitted.disk_id and known.disk_epoch <= admitted.disk_epoch
