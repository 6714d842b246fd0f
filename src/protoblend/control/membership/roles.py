"""What differs between a worker, an embedded node and an aggregator with an etcd member."""

import abc
import asyncio
import contextlib
import time
from collections.abc import Coroutine
from typing import Any, NoReturn

import msgspec

from protoblend.config.node import ConfigError, NodeBundle
from protoblend.control.archive.checkpointer import Checkpointer
from protoblend.control.archive.record_writer import RecordWriter
from protoblend.control.archive.repair import Repairer
from protoblend.control.consensus.follower import LogFollower
from protoblend.control.etcd.client import EtcdClient
from protoblend.control.etcd.comparison import MemberComparator
from protoblend.control.etcd.members import EtcdMembers
from protoblend.control.etcd.process import find_etcd_program
from protoblend.control.log.interface import Checkpoint
from protoblend.control.log.sqlite_log import SqliteLog
from protoblend.control.membership.admission import Admission
from protoblend.control.membership.disk.founding import Founding
from protoblend.control.membership.disk.guard import DiskReport
from protoblend.control.membership.disk.history import (
    has_history,
    has_segments_after,
    read_restore_snapshot,
)
from protoblend.control.membership.disk.identity import Disk, DiskRecord
from protoblend.control.membership.disk.level_4 import (
    LEVEL_4_WRITE_INTERVAL_SECONDS,
    Level4Writer,
    WalWitness,
)
from protoblend.control.membership.disk.probe import PROBE_INTERVAL_SECONDS, DiskProbe
from protoblend.control.membership.disk.reserve import DiskReserve
from protoblend.control.membership.disk.wal_rotation import WAL_CHECK_INTERVAL_SECONDS, WalRotator
from protoblend.control.membership.disk_recorder import DiskStateRecorder
from protoblend.control.membership.etcd_monitor import (
    MemberMonitor,
    describe_alarms,
)
from protoblend.control.membership.heartbeats import FailureDetector
from protoblend.control.membership.leadership import LeadershipMonitor
from protoblend.control.membership.removals import RemovalMonitor
from protoblend.control.membership.slow_members import SAMPLE_INTERVAL_SECONDS
from protoblend.control.membership.supervisor import Supervisor
from protoblend.control.state.initial_state import create_initial_state
from protoblend.control.state.snapshots import iterate_state_chunks
from protoblend.protocol.admin import NodeAddress
from protoblend.protocol.errors import UnavailableError
from protoblend.replication.disk import SegmentDisk
from protoblend.replication.replicator import Replicator
from protoblend.replication.voters import Membership, Voter
from protoblend.runtime.files import is_disk_full_error
from protoblend.runtime.tasks import run_periodically
from protoblend.storage.segments import SegmentKey
from protoblend.storage.uploads import get_upload_segment

Loop = Coroutine[Any, Any, NoReturn]

_EMBEDDED_DISK_ID = "embedded"
_UNVERIFIED_REASON = "waiting for a majority to confirm the data of this node's etcd member"
_PROGRESS_INTERVAL_SECONDS = 1.0
# Every site request needs this check, which costs more than that of its token.
_FORK_CHECK_SECONDS = 0.005
_SUPERVISION_INTERVAL_SECONDS = 0.2
# The other aggregators judge this node by its last two flushes.
_FLUSH_INTERVAL_SECONDS = 0.5
_RECONCILE_INTERVAL_SECONDS = 0.5
_START_RECORD_INTERVAL_SECONDS = 0.1
_ALARM_INTERVAL_SECONDS = 1.0
_RESERVE_INTERVAL_SECONDS = 1.0
# For this long after the start of an etcd member, a full disk gets reserved space at this interval.
_MEMBER_START_SECONDS, _RELEASE_INTERVAL_SECONDS = 3.0, 0.005
_VERSION_INTERVAL_SECONDS = 5.0
_RECORD_MAINTENANCE_INTERVAL_SECONDS = 10.0


class Role(abc.ABC):
    def __init__(
        self,
        bundle: NodeBundle,
        follower: LogFollower,
        replicator: Replicator,
        heartbeats: FailureDetector,
    ) -> None:
        self._bundle = bundle
        self._heartbeats = heartbeats
        self._founding = Founding(bundle)
        self._reserve = DiskReserve(bundle.data_directory, bundle.config.min_free_disk_bytes)
        self._follower = follower
        self._replicator = replicator
        self._removals: RemovalMonitor | None = None
        self._upload_failure: str | None = None

    @abc.abstractmethod
    async def start(self) -> list[Loop]:
        """Check the configuration and the disk, and return the role's background loops."""

    @abc.abstractmethod
    def get_commit_failure(self) -> str | None:
        """Return why this node cannot take part in a commit, or None if it can."""

    def get_disk_id(self) -> str | None:
        """Return the identifier under which local writes count toward a quorum, if they do."""
        return None

    def get_waiting_reason(self) -> str | None:
        """Return why this node must not answer sites, or None if it may."""
        return None

    def get_disk_report(self) -> DiskReport | None:
        return None

    def get_disk_failure(self) -> str | None:
        """Return why this node's disk cannot store an upload, if a quorum would need it."""
        return None

    def is_etcd_leader(self) -> bool:
        return False

    def list_aggregators(self) -> list[NodeAddress]:
        """Return the voters of the newest membership that this node has read, saved or heard of.

        A checkpoint, a disk and `node.toml` can each list voters of which no majority remains.
        """
        sources: list[DiskRecord | DiskReport] = [*self._list_disk_records()]
        sources += self._heartbeats.list_last_disk_reports()
        memberships = [(item.membership_epoch, item.voters) for item in sources if item.voters]
        if (state := self._follower.current_state) is not None:
            voters = [voter.address for voter in state.membership.voters.values()]
            memberships.insert(0, (state.membership.epoch, voters))
        if not memberships:
            return self._bundle.config.aggregators
        return max(memberships, key=lambda membership: membership[0])[1]

    def list_pending_removals(self) -> list[str]:
        """Return the names of the removed nodes that etcd's quorum may still count."""
        return self._removals.list_pending_names() if self._removals else []

    def list_etcd_nodes(self) -> list[NodeAddress]:
        """This node comes first. Live nodes cover a changed membership."""
        live_nodes = self._heartbeats.list_live_nodes()
        return [self._bundle.config.node, *live_nodes, *self.list_aggregators()]

    def list_verified_etcd_nodes(self) -> list[NodeAddress]:
        """Return those whose members may answer for the commit log."""
        own, *others = self.list_etcd_nodes()
        is_unverified = self._heartbeats.is_member_unverified
        others = [node for node in others if node.name != own.name and not is_unverified(node.name)]
        return others if self.is_member_unverified() else [own, *others]

    def is_member_unverified(self) -> bool:
        return False

    def is_forked(self) -> bool:
        """Whether the other nodes come from another founding of this cluster."""
        return False

    def _list_disk_records(self) -> list[DiskRecord]:
        return []

    def _monitor_removals(self, members: EtcdMembers) -> Loop:
        self._removals = RemovalMonitor(self._follower, members, self.list_aggregators)
        return run_periodically(self._removals.confirm_removals, _RECONCILE_INTERVAL_SECONDS)

    async def _check_upload_writes(self) -> None:
        """The probe has its own files, so it misses a fault of the open round's segment."""
        if (state := self._follower.current_state) is not None:
            disk, key = self._replicator.replica.upload_disk, get_upload_segment(state.round)
            # A missing storage process is reported by itself.
            with contextlib.suppress(UnavailableError):
                self._upload_failure = await disk.call(SegmentDisk.retry_failed_write, key)

    async def _allocate_reserve(self) -> None:
        await asyncio.to_thread(self._reserve.allocate_space)

    async def _initialize_cluster(self, disk_ids: dict[str, str], now: float) -> None:
        """Store the first state as checkpoint 0, unless there is one. The first writer wins."""
        config, log = self._bundle.config, self._follower.log
        if self._follower.current_state is not None or await log.get_checkpoint() is not None:
            return
        if obstacle := await asyncio.to_thread(self._founding.find_obstacle):
            raise ConfigError(obstacle)
        membership = Membership(
            voters={node.name: Voter(node, disk_ids[node.name]) for node in config.aggregators}
        )
        snapshot = read_restore_snapshot(self._bundle.data_directory)
        state = create_initial_state(config.initial_settings, membership, now, snapshot)
        key = SegmentKey("checkpoint", 0)
        digest = await self._replicator.write_payload(
            key, iterate_state_chunks(state), state.membership
        )
        await log.set_checkpoint(Checkpoint(0, digest))


class WorkerRole(Role):
    """A non-voting node, which needs no disk guard."""

    def __init__(
        self,
        bundle: NodeBundle,
        follower: LogFollower,
        replicator: Replicator,
        heartbeats: FailureDetector,
        etcd: EtcdClient,
    ) -> None:
        super().__init__(bundle, follower, replicator, heartbeats)
        self._members = EtcdMembers(etcd, bundle.config.node)
        self._alarm: str | None = None

    async def start(self) -> list[Loop]:
        return [
            run_periodically(self._check_alarms, _ALARM_INTERVAL_SECONDS),
            self._monitor_removals(self._members),
        ]

    def get_commit_failure(self) -> str | None:
        return self._alarm or self._heartbeats.get_majority_failure()

    async def _check_alarms(self) -> None:
        self._alarm = describe_alarms(await self._members.get_any_status())


class EmbeddedRole(Role):
    """The only aggregator, with the commit log in SQLite."""

    def __init__(
        self,
        bundle: NodeBundle,
        follower: LogFollower,
        replicator: Replicator,
        heartbeats: FailureDetector,
    ) -> None:
        super().__init__(bundle, follower, replicator, heartbeats)
        self._probe = DiskProbe(bundle.data_directory, bundle.config.min_free_disk_bytes)
        assert isinstance(follower.log, SqliteLog)
        self._log = follower.log

    async def start(self) -> list[Loop]:
        try:
            await self._verify_log()
        except UnavailableError as error:
            raise ConfigError(f"cannot read {self._bundle.data_directory}: {error}") from None
        await self._initialize_cluster(
            {self._bundle.config.node.name: _EMBEDDED_DISK_ID}, time.time()
        )
        self._founding.record_start()
        return [
            run_periodically(self._probe.probe_disk, PROBE_INTERVAL_SECONDS),
            run_periodically(self._probe_log, PROBE_INTERVAL_SECONDS),
            run_periodically(self._check_upload_writes, PROBE_INTERVAL_SECONDS),
            run_periodically(self._allocate_reserve, _RESERVE_INTERVAL_SECONDS),
        ]

    def get_commit_failure(self) -> str | None:
        return self.get_disk_failure() or self._log.write_failure

    def get_disk_failure(self) -> str | None:
        return self._probe.get_failure() or self._upload_failure

    def get_disk_id(self) -> str | None:
        return _EMBEDDED_DISK_ID

    async def _probe_log(self) -> None:
        if self._log.write_failure is not None:
            await asyncio.to_thread(self._reserve.release_space)
        await self._log.probe_writes()

    async def _verify_log(self) -> None:
        """A lost or old log would reuse round numbers and accept revoked tokens."""
        directory, follower = self._bundle.data_directory, self._follower
        if await follower.log.get_checkpoint() is None:
            is_behind = has_history(directory)
        else:
            await follower.read_to_head()
            is_behind = has_segments_after(directory, follower.applied_index, follower.state.round)
        if is_behind:
            raise ConfigError(
                f"the commit log in {directory} is missing or older than the segments beside it; "
                "put commit-log.sqlite and its -wal file back, or run `protoblend recover`"
            )


class AggregatorRole(Role):
    def __init__(
        self,
        bundle: NodeBundle,
        follower: LogFollower,
        replicator: Replicator,
        heartbeats: FailureDetector,
        repairer: Repairer,
        checkpointer: Checkpointer,
        etcd: EtcdClient,
    ) -> None:
        super().__init__(bundle, follower, replicator, heartbeats)
        address = bundle.config.node
        disk = Disk(bundle.data_directory, bundle.config.cluster_id)
        members = self._members = EtcdMembers(etcd, address)
        self._name = address.name
        self._is_start_recorded = False
        self._writer = RecordWriter(bundle.data_directory, follower, replicator.replica)
        self._recorder = DiskStateRecorder(
            disk, self._founding, address.name, heartbeats, follower, self._writer
        )
        self._comparator = MemberComparator(etcd, address, self.list_aggregators)
        self._admission = Admission(address, follower, heartbeats, repairer, members)
        log = follower.record_log
        assert log is not None
        log.level_4.record_index = WalWitness(disk.member_directory, members).record_index
        self._level_4_writer = Level4Writer(
            disk.directory, disk.member_directory, log, replicator.replica
        )
        self._supervisor = Supervisor(
            bundle,
            self._recorder,
            heartbeats,
            log,
            members,
            self._admission,
            self.list_aggregators,
            self._comparator,
            self._ignores_leader,
        )
        follower.discard_listeners.append(self._supervisor.distrust_member)
        self._monitor = MemberMonitor(members, log, checkpointer)
        self._etcd, self._record_log = etcd, log
        self._wal_rotator: WalRotator | None = None
        self._probe = DiskProbe(bundle.data_directory, bundle.config.min_free_disk_bytes)
        self._leadership = LeadershipMonitor(
            address.name,
            members,
            heartbeats,
            self.list_aggregators,
            self._probe.get_flush_seconds,
            self._supervisor.kill_member,
        )

    async def start(self) -> list[Loop]:
        self._recorder.etcd_program_version = find_etcd_program(self._bundle).version
        try:
            await self._recorder.load_disk()
        except OSError as error:
            # The supervisor tries again.
            if not is_disk_full_error(error):
                raise
        return [
            run_periodically(self._recorder.save_progress, _PROGRESS_INTERVAL_SECONDS),
            run_periodically(self._writer.write_entries, 0),
            run_periodically(self._writer.maintain_files, _RECORD_MAINTENANCE_INTERVAL_SECONDS),
            run_periodically(self._level_4_writer.write_entries, LEVEL_4_WRITE_INTERVAL_SECONDS),
            run_periodically(self._supervisor.supervise_member, _SUPERVISION_INTERVAL_SECONDS),
            run_periodically(
                self._release_reserve, _RELEASE_INTERVAL_SECONDS, self._is_member_starting
            ),
            run_periodically(self._reconcile_membership, _RECONCILE_INTERVAL_SECONDS),
            self._monitor_removals(self._members),
            run_periodically(
                self._record_start, _START_RECORD_INTERVAL_SECONDS, self._is_start_unrecorded
            ),
            run_periodically(self._monitor.watch_member, 0),
            run_periodically(self._rotate_wal, WAL_CHECK_INTERVAL_SECONDS),
            run_periodically(
                self._leadership.check_members,
                SAMPLE_INTERVAL_SECONDS,
                lambda: not self.is_forked(),
            ),
            run_periodically(
                self._supervisor.record_cluster_version,
                _VERSION_INTERVAL_SECONDS,
                self._admission.has_quorum,
            ),
            run_periodically(self._probe.probe_disk, _FLUSH_INTERVAL_SECONDS),
            run_periodically(self._check_upload_writes, PROBE_INTERVAL_SECONDS),
            run_periodically(self._allocate_reserve, _RESERVE_INTERVAL_SECONDS),
        ]

    def get_commit_failure(self) -> str | None:
        return (
            self.get_disk_failure()
            or self._recorder.load_failure
            or self._supervisor.waiting_reason
            or self._writer.failure
            or self._monitor.get_failure()
            or self._heartbeats.get_majority_failure()
            or (_UNVERIFIED_REASON if self.is_member_unverified() else None)
        )

    def is_member_unverified(self) -> bool:
        return not self._supervisor.is_member_verified

    def get_disk_failure(self) -> str | None:
        return self._probe.get_failure() or self._upload_failure

    def get_disk_id(self) -> str | None:
        return self._recorder.get_disk_id()

    def get_waiting_reason(self) -> str | None:
        """An approved disk serves without its etcd member, as a worker does."""
        state, reason = self._follower.current_state, self._recorder.find_fork(_FORK_CHECK_SECONDS)
        if reason is None and not self._recorder.is_disk_approved:
            reason = self._recorder.load_failure or self._supervisor.waiting_reason
        if reason is not None or state is None:
            return reason
        voter = state.membership.voters.get(self._name)
        if voter is None or voter.disk_id != self.get_disk_id():
            return "this node is not a voter yet, or no longer"
        return None

    def get_disk_report(self) -> DiskReport | None:
        report, epoch = self._recorder.get_report(), self._admission.failing_epoch
        return report and msgspec.structs.replace(
            report, failing_epoch=epoch, is_nearly_full=self._probe.is_nearly_full
        )

    def is_etcd_leader(self) -> bool:
        return self._recorder.is_disk_trusted and self._monitor.is_leader

    def list_etcd_nodes(self) -> list[NodeAddress]:
        """Another founding's log must not be applied to this node's state."""
        nodes = super().list_etcd_nodes()
        return nodes[:1] if self.is_forked() else nodes

    def is_forked(self) -> bool:
        return self._recorder.find_fork() is not None

    def _list_disk_records(self) -> list[DiskRecord]:
        return [self._recorder.disk.record]

    async def _ignores_leader(self) -> bool:
        """A stalled disk also keeps a member from following, and a new member would not help."""
        heartbeats = self._heartbeats.get_live_heartbeats().values()
        leader = next((node.address for node in heartbeats if node.is_etcd_leader), None)
        if leader is None or self.get_disk_failure():
            return False
        return await self._comparator.ignores_leader(leader)

    async def _rotate_wal(self) -> None:
        recorder, rotator, state = self._recorder, self._wal_rotator, self._follower.current_state
        start_time, disk = recorder.member_start_time, recorder.disk

        def can_pad_log() -> bool:
            # A new file needs space on every aggregator. Below feature level 5, `recover` reads it.
            heartbeats = self._heartbeats.get_live_heartbeats().values()
            return (
                start_time == recorder.member_start_time
                and self._record_log.is_active
                and self.get_commit_failure() is None
                and not any(heartbeat.disk and heartbeat.disk_failure for heartbeat in heartbeats)
            )

        if state is None or not can_pad_log():
            return
        if rotator is None or rotator.member_start_time != start_time:
            rotator = self._wal_rotator = WalRotator(disk.wal_directory, self._etcd, start_time)
        is_nearly_full = self._probe.is_nearly_full or any(
            item.disk and item.disk.is_nearly_full
            for item in self._heartbeats.get_live_heartbeats().values()
        )
        await rotator.check_files(
            state.settings, disk.get_wal_position(), is_nearly_full=is_nearly_full
        )
        await rotator.pad_log(can_pad_log)

    def _is_member_starting(self) -> bool:
        is_recent = time.monotonic() < self._recorder.member_start_time + _MEMBER_START_SECONDS
        return is_recent and not self._supervisor.is_member_verified

    async def _release_reserve(self) -> None:
        await asyncio.to_thread(self._reserve.release_for_member)

    def _is_start_unrecorded(self) -> bool:
        return not self._is_start_recorded and self._follower.current_state is not None

    async def _record_start(self) -> None:
        await asyncio.to_thread(self._founding.record_start)
        self._is_start_recorded = True

    async def _reconcile_membership(self) -> None:
        if not self._recorder.is_disk_trusted:
            return
        record = self._recorder.disk.record
        known = record.progress_by_node | {self._name: record.progress}
        if all(node.name in known for node in self._bundle.config.aggregators):
            disk_ids = {name: progress.disk_id for name, progress in known.items()}
            await self._initialize_cluster(disk_ids, self._heartbeats.get_cluster_time())
        await self._admission.reconcile(record.progress.disk_id)
