"""An aggregator's life cycle: guard the disk, rejoin if needed, run the etcd member, repeat."""

import asyncio
import contextlib
import logging
import time
from collections.abc import Awaitable, Callable, Mapping

from protoblend.config.node import ConfigError, NodeBundle
from protoblend.control.consensus.record_log import RecordLog
from protoblend.control.etcd.comparison import MemberComparator, Verdict
from protoblend.control.etcd.empty_wal import create_empty_wal
from protoblend.control.etcd.exits import is_damage_message, is_environment_message
from protoblend.control.etcd.members import EtcdMembers, Learner
from protoblend.control.etcd.process import EtcdProcess, find_etcd_program
from protoblend.control.etcd.versions import find_version_conflict
from protoblend.control.membership.admission import Admission
from protoblend.control.membership.disk.guard import (
    Action,
    Decision,
    decide_start,
    has_lost_majority,
)
from protoblend.control.membership.disk.identity import MEMBER_DIRECTORY, Progress, create_disk_id
from protoblend.control.membership.disk_recorder import DiskStateRecorder
from protoblend.control.membership.heartbeats import HEARTBEAT_INTERVAL_SECONDS, FailureDetector
from protoblend.control.membership.learner_handshake import LearnerHandshake
from protoblend.protocol.admin import NodeAddress
from protoblend.protocol.errors import ProblemError
from protoblend.runtime.tasks import sleep_coarsely, spawn_task

logger = logging.getLogger(__name__)

_POLL_INTERVAL_SECONDS = 0.05
_WATCH_INTERVAL_SECONDS = 0.1
# A member that exits this often without an outside cause, and this soon after each start, is
# replaced. An exit with a storage error counts `_DAMAGE_WEIGHT` times.
_MAX_CRASH_COUNT = 30
_DAMAGE_WEIGHT = 10
_CRASH_WINDOW_SECONDS = 30.0
_ADMISSION_INTERVAL_SECONDS = 5.0
# A member that fails this many status checks in a row is restarted.
_MAX_FAILED_CHECK_COUNT = 5
_CHECK_INTERVAL_SECONDS = 1.0
_COMPARISON_INTERVAL_SECONDS = 60.0
# A member that ignores a reachable leader in this many checks in a row is replaced.
_MAX_DIVERGENCE_COUNT = 6
_DIVERGENCE_INTERVAL_SECONDS = 3.0
# One stale read of a deposed leader must not cost a rejoin.
_MAX_DIFFERENCE_COUNT = 3
_LOST_MAJORITY_ADVICE = (
    "no majority of the aggregators has its data, so put their data directories back, or run "
    "`protoblend recover`, or `protoblend restore` if no disk survives"
)


class Supervisor:
    def __init__(
        self,
        bundle: NodeBundle,
        recorder: DiskStateRecorder,
        heartbeats: FailureDetector,
        log: RecordLog,
        members: EtcdMembers,
        admission: Admission,
        list_aggregators: Callable[[], list[NodeAddress]],
        comparator: MemberComparator,
        ignores_leader: Callable[[], Awaitable[bool]],
    ) -> None:
        # What the node waits for, or None while its member runs on a trusted disk.
        self.waiting_reason: str | None = "reading the disk"
        # Until then, no node uses the member for the commit log.
        self.is_member_verified = False
        self._process: EtcdProcess | None = None
        self._bundle = bundle
        self._comparator = comparator
        self._verdict = Verdict.UNKNOWN
        self._ignores_leader = ignores_leader
        self._recorder = recorder
        self._heartbeats = heartbeats
        self._log = log
        self._members = members
        self._admission = admission
        self._list_aggregators = list_aggregators
        self._handshake = LearnerHandshake(recorder, heartbeats, members)
        # How many learners in a row have stopped before they answered with their identifiers.
        self._failed_learner_count = 0
        self._crash_count = 0
        # If so, the others' databases may not be what a replay of their Raft log gives.
        self._has_new_member_differed = False
        self._admission_time = time.monotonic() - _ADMISSION_INTERVAL_SECONDS

    async def supervise_member(self) -> None:
        """Make one attempt to start the member, and return when it has stopped."""
        if self._recorder.status is None:
            await self._recorder.load_disk()
        await self._wait_for_reports()
        if self._admission.is_removed():
            self._set_waiting_reason("this node was removed from the cluster; stop it")
            return
        if self._handshake.confirm_stopped_member():
            self._set_waiting_reason("waiting for another node's new etcd member to start")
            return
        action, reason = self._decide_start()
        if action is Action.START:
            self._recorder.approve_disk()
        if action is Action.WAIT:
            self._set_waiting_reason(reason)
        elif action is Action.INVALIDATE:
            logger.warning("the disk is behind: %s", reason)
            await self._recorder.invalidate_disk()
        elif action is Action.REJOIN:
            await self._rejoin(reason)
        else:
            try:
                await self._verify_program()
                await self._recorder.verify_writable()
            except ConfigError as error:
                self._set_waiting_reason(str(error))
                return
            except OSError as error:
                self._set_waiting_reason(
                    f"cannot start etcd in the data directory: {error.strerror}"
                )
                return
            logger.info("starting the etcd member: %s", reason)
            peer_urls = {
                address.name: address.format_url(address.etcd_peer_port)
                for address in [*self._bundle.config.aggregators, self._bundle.config.node]
            }
            await self._run_member(peer_urls, is_new=action is Action.BOOTSTRAP)

    def kill_member(self) -> None:
        """The member restarts as after any other signal."""
        if self._process is not None:
            self._process.kill()

    def distrust_member(self) -> None:
        """Stop using the member until the next comparison, because it may hold undone entries."""
        self.is_member_verified = False

    async def record_cluster_version(self) -> None:
        """After a full outage, no member can be asked before the first one starts."""
        self._recorder.etcd_cluster_version = await self._members.get_cluster_version()

    async def _wait_for_reports(self) -> None:
        """Let every reachable aggregator answer, not only the quickest majority.

        Every live node also hears that the member is unverified, before it starts.
        """
        loaded_time = self._recorder.loaded_time
        names = {address.name for address in self._list_aggregators()}
        names.discard(self._bundle.config.node.name)
        while time.monotonic() < loaded_time + 2 * HEARTBEAT_INTERVAL_SECONDS:
            has_reports = names <= self._heartbeats.get_disk_reports(loaded_time).keys()
            if has_reports and self._heartbeats.has_answered_live_nodes(loaded_time):
                return
            await self._heartbeats.send_heartbeats()
            await asyncio.sleep(_POLL_INTERVAL_SECONDS)

    async def _verify_program(self) -> None:
        """Raise `ConfigError` unless the installed etcd can run beside the other members."""
        recorder = self._recorder
        program = await asyncio.to_thread(find_etcd_program, self._bundle)
        recorder.etcd_program_version = program.version
        reports = self._heartbeats.get_disk_reports(recorder.loaded_time).values()
        program_versions = [report.etcd_program_version for report in reports]
        saved_versions = [report.etcd_cluster_version for report in reports]
        cluster_version = max([recorder.disk.record.etcd_cluster_version, *saved_versions])
        # A member without a quorum would not answer until the call times out.
        if self._admission.has_quorum() or not all(program_versions):
            with contextlib.suppress(ProblemError):
                cluster_version = await self._members.get_cluster_version() or cluster_version
        if conflict := find_version_conflict(program.version, cluster_version, program_versions):
            raise ConfigError(f"etcd_program {program.path} {conflict}")

    def _decide_start(self) -> Decision:
        own = self._recorder.get_report()
        if own is None:
            return Decision(Action.WAIT, "reading the disk")
        if fork := self._recorder.find_fork():
            return Decision(Action.WAIT, fork)
        name = self._bundle.config.node.name
        names = {address.name for address in self._list_aggregators()}
        if own.status == "intact":
            # The node may have stopped before its admission finished.
            names.add(name)
        reports = self._heartbeats.get_disk_reports(self._recorder.loaded_time)
        decision = decide_start(name, own, sorted(names), reports)
        if conflict := self._recorder.get_owner_conflict():
            decision = Decision(Action.REJOIN, conflict)
        is_crashing = self._crash_count >= _MAX_CRASH_COUNT
        if decision.action is Action.START and is_crashing and self._admission.has_quorum():
            # Only a committed admission proves that the others have a quorum without this member.
            return Decision(Action.REJOIN, "the etcd member crashes on these files, or differs")
        if decision.action is Action.REJOIN and has_lost_majority(names, {**reports, name: own}):
            return Decision(Action.REJOIN, f"{decision.reason}; {_LOST_MAJORITY_ADVICE}")
        return decision

    async def _rejoin(self, reason: str) -> None:
        """Nothing on disk changes until the others have committed the admission."""
        disk_id = create_disk_id()
        # Each admission makes the commits in flight start again, so a failing node must pause.
        await asyncio.sleep(self._admission_time + _ADMISSION_INTERVAL_SECONDS - time.monotonic())
        try:
            await self._recorder.verify_writable()
            await self._verify_program()
            disk_epoch = await self._admission.begin_admission(disk_id)
        except (ProblemError, OSError, ConfigError) as error:
            self._set_waiting_reason(f"{reason}; waiting to rejoin: {error}")
            return
        self._admission_time = time.monotonic()
        await self._recorder.invalidate_disk(Progress(disk_id, disk_epoch))
        self._crash_count = 0
        self._set_waiting_reason(f"{reason}; rejoining: fetching the retained data")
        await self._admission.backfill()
        # The program may have been replaced during a long backfill.
        await self._verify_program()
        if self._has_new_member_differed:
            await self._members.force_first_snapshot()
        await asyncio.to_thread(self._recorder.disk.delete_etcd_state)
        learner = await self._members.replace_own_member()
        try:
            # The handshake may stop a member that is only slow, so the first attempt omits it.
            if self._failed_learner_count:
                await self._exclude_stale_members(learner)
            await self._run_member(learner.peer_urls, is_new=False, learner_id=learner.member_id)
        finally:
            self._handshake.end_announcement()

    async def _exclude_stale_members(self, learner: Learner) -> None:
        """If a node does not confirm `learner`, give it a log, with which it asks no member.

        etcd does not document such a start, so every second attempt is an ordinary one.
        """
        names = {
            self._bundle.config.node.name,
            *await self._handshake.announce_learner(learner.member_id),
        }
        is_confirmed = all(address.name in names for address in self._list_aggregators())
        if not is_confirmed and self._failed_learner_count % 2:
            directory = self._bundle.data_directory / MEMBER_DIRECTORY / "wal"
            await asyncio.to_thread(
                create_empty_wal, directory, learner.member_id, learner.cluster_id
            )

    async def _run_member(
        self, peer_urls: Mapping[str, str], *, is_new: bool, learner_id: int | None = None
    ) -> None:
        """A new learner's disk stays `lost` until the member answers as `learner_id`.

        etcd reads its identifier from any member. A stale one gives out that of the removed member,
        and a WAL with it can never join.
        """
        recorder, is_replacement = self._recorder, learner_id is not None
        start_time = time.monotonic()
        process = EtcdProcess(self._bundle, recorder.disk.etcd_directory, peer_urls, is_new=is_new)
        self._process = process
        watchdog = spawn_task(self._wait_until_member_hangs())
        comparison = spawn_task(self._wait_until_member_differs())
        divergence = spawn_task(self._wait_until_member_diverges(learner_id))
        filler = spawn_task(self._write_while_learner(learner_id))
        staleness = spawn_task(self._handshake.wait_until_member_is_stale())
        try:
            while (exit_status := process.get_exit_status()) is None:
                if recorder.status is None or watchdog.done() or process.is_outdated():
                    break
                if recorder.find_fork() or staleness.done():
                    break
                if comparison.done() or divergence.done():
                    break
                if learner_id is not None and recorder.disk.has_wal():
                    self._handshake.end_announcement()
                if learner_id is not None and learner_id == await self._get_member_id():
                    self._handshake.end_announcement()
                    learner_id = None
                if learner_id is None and not recorder.is_disk_trusted and recorder.disk.has_wal():
                    await recorder.trust_disk()
                    self.waiting_reason = None if recorder.is_disk_trusted else self.waiting_reason
                is_started = recorder.is_disk_trusted
                await sleep_coarsely(
                    _WATCH_INTERVAL_SECONDS if is_started else _POLL_INTERVAL_SECONDS
                )
            self.waiting_reason = self.waiting_reason or "the etcd member is restarting"
        finally:
            self.is_member_verified = False
            is_different = any(
                task.done() and task.exception() is None for task in (comparison, divergence)
            )
            comparison.cancel()
            divergence.cancel()
            watchdog.cancel()
            filler.cancel()
            staleness.cancel()
            self._failed_learner_count = 0 if learner_id is None else self._failed_learner_count + 1
            recorder.distrust_disk()
            await process.stop()
        if is_different:
            self._has_new_member_differed |= is_replacement
            self._crash_count = _MAX_CRASH_COUNT
            self._set_waiting_reason("the etcd member's data differs from that of the majority")
        # A negative status means an external signal, which does not indicate damaged files.
        elif exit_status is None or exit_status < 0:
            self._crash_count = 0
            self._set_waiting_reason(f"the etcd member stopped (exit status {exit_status})")
        else:
            await self._record_exit(process, time.monotonic() - start_time)

    async def _record_exit(self, process: EtcdProcess, uptime_seconds: float) -> None:
        """Count the exit as a crash only if a new member could run where this one cannot."""
        message = await process.read_exit_message()
        weight = 0
        try:
            if uptime_seconds < _CRASH_WINDOW_SECONDS and self._admission.has_quorum():
                await self._verify_program()
                # A removed member exits without a message.
                if is_damage_message(message) or not await self._members.has_own_member():
                    weight = _DAMAGE_WEIGHT
                elif not is_environment_message(message):
                    weight = 1
        except (ProblemError, ConfigError) as error:
            message = f"{message}; {error}"
        self._crash_count = self._crash_count + weight if weight else 0
        self._set_waiting_reason(
            f"the etcd member stopped (exit status {process.get_exit_status()}) {message}".rstrip()
        )

    async def _write_while_learner(self, learner_id: int | None) -> None:
        """With etcd 3.6, a learner of an idle cluster does not catch up until the next write."""
        while learner_id is not None:
            await asyncio.sleep(_CHECK_INTERVAL_SECONDS)
            with contextlib.suppress(ProblemError):
                await self._log.etcd_log.write_filler()
                if not (await self._members.get_own_status()).is_learner:
                    return

    async def _get_member_id(self) -> int | None:
        try:
            return (await self._members.get_own_status()).header.member_id
        except ProblemError:
            return None

    async def _wait_until_member_differs(self) -> None:
        """Keep `is_member_verified` current, and return once the others can replace the member."""
        difference_count = 0
        while difference_count < _MAX_DIFFERENCE_COUNT or not self._admission.has_quorum():
            # An unanswered call would be retried only after a longer delay.
            is_started = await self._get_member_id() is not None
            self._recorder.disk.has_member_started |= is_started
            conflict_count = self._log.conflict_count
            verdict = await self._comparator.compare_members() if is_started else Verdict.UNKNOWN
            self._verdict = verdict
            if verdict is Verdict.EQUAL:
                self.is_member_verified, difference_count = True, 0
            elif verdict is Verdict.DIFFERENT:
                self.is_member_verified, difference_count = False, difference_count + 1
            elif verdict is Verdict.SPLIT and self._log.is_active:
                self.is_member_verified = self._is_sole_proposer()
            await asyncio.sleep(_WATCH_INTERVAL_SECONDS)
            # An entry of etcd that contradicts the commit record may come from this member.
            is_settled = self.is_member_verified and verdict is not Verdict.SPLIT
            deadline = time.monotonic() + _COMPARISON_INTERVAL_SECONDS * is_settled
            while time.monotonic() < deadline and conflict_count == self._log.conflict_count:
                await sleep_coarsely(_CHECK_INTERVAL_SECONDS)

    def _is_sole_proposer(self) -> bool:
        """If no majority of the members is equal, one must still order the entries that replace
        the others. The commit record makes any order safe, but two would split its votes.
        """
        names = [
            name
            for name, heartbeat in self._heartbeats.get_live_heartbeats().items()
            if heartbeat.disk is not None and not heartbeat.is_member_unverified
        ]
        own_name = self._bundle.config.node.name
        return not names or (self.is_member_verified and own_name < min(names))

    async def _wait_until_member_diverges(self, learner_id: int | None) -> None:
        """Return once the member has not followed a leader that it can reach, for a long time.

        A member that has committed an entry which etcd then lost follows no later leader, and after
        a restart it answers no request that could prove that. A new member may wait for a snapshot.
        """
        failure_count = 0
        while failure_count < _MAX_DIVERGENCE_COUNT or learner_id is not None:
            await asyncio.sleep(_DIVERGENCE_INTERVAL_SECONDS)
            is_suspect = self._verdict is not Verdict.EQUAL and self._admission.has_quorum()
            failure_count = failure_count + 1 if is_suspect and await self._ignores_leader() else 0

    async def _wait_until_member_hangs(self) -> None:
        # A starting member is silent until it has a quorum, and may replay its WAL for a while.
        failure_count, max_failure_count = 0, 12 * _MAX_FAILED_CHECK_COUNT
        while failure_count < max_failure_count:
            await asyncio.sleep(_CHECK_INTERVAL_SECONDS)
            try:
                await self._members.get_own_status(max_age_seconds=2 * _CHECK_INTERVAL_SECONDS)
                failure_count, max_failure_count = 0, _MAX_FAILED_CHECK_COUNT
            except ProblemError:
                failure_count += 1
        logger.error("restarting the etcd member: it failed %d status checks", failure_count)

    def _set_waiting_reason(self, reason: str) -> None:
        if reason != self.waiting_reason:
            logger.warning("%s", reason)
        self.waiting_reason = reason
