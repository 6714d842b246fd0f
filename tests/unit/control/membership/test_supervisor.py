"""One script for each race of an aggregator's life cycle. The disk is real, and etcd is not."""

import asyncio
import errno
import itertools
import shutil
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock, patch

import pytest
from msgspec.structs import replace

from protoblend.config.node import load_node_bundle
from protoblend.control.archive.record_writer import RecordWriter
from protoblend.control.consensus.record_log import RecordLog
from protoblend.control.etcd.comparison import Verdict
from protoblend.control.etcd.members import Learner
from protoblend.control.etcd.process import EtcdProgram
from protoblend.control.membership import learner_handshake, supervisor
from protoblend.control.membership.disk.founding import Founding
from protoblend.control.membership.disk.guard import DiskReport
from protoblend.control.membership.disk.identity import Disk, Progress
from protoblend.control.membership.disk_recorder import DiskStateRecorder
from protoblend.protocol.errors import UnavailableError
from protoblend.replication.voters import Membership, Voter
from tests.support.cluster import create_test_cluster, wait_until
from tests.support.scripted import Gate

DAMAGE_MESSAGE = "panic: failed to open database"


class Aggregator:
    """A supervisor with an intact disk, whose other aggregators confirm it."""

    def __init__(self, directory, monkeypatch):
        cluster = create_test_cluster(directory).cluster
        bundle = load_node_bundle(cluster.get_bundle_directory("node1"))
        self.disk = Disk(bundle.data_directory, bundle.config.cluster_id)
        self.disk.load()
        self._create_wal()
        self.disk.advance(self.disk.record)
        self.disk_id = self.disk.record.progress.disk_id
        self.program_version = (3, 5)
        # (exit status, message) of each process that starts from now on. None lets it run.
        self.exit = None
        self.processes = []
        report = DiskReport("intact", Progress("other"), {}, etcd_program_version=(3, 5))
        self.reports = {"node2": report, "node3": report}
        heartbeats = AsyncMock(
            get_disk_reports=lambda since_time: self.reports, has_answered_live_nodes=Mock()
        )
        self.address, self.follower = bundle.config.node, Mock(current_state=None)
        self.follower.record_log = RecordLog(self.address, Mock(), Mock(), list)
        writer = RecordWriter(bundle.data_directory, self.follower, Mock())
        self.recorder = DiskStateRecorder(
            self.disk, Founding(bundle), "node1", heartbeats, self.follower, writer
        )
        self.members = AsyncMock()
        self.members.get_cluster_version.return_value = (3, 5)
        self.members.replace_own_member.return_value = Learner(7, 1, {})
        self.set_member_id(7)
        self.admission = AsyncMock(has_quorum=Mock(return_value=True), is_removed=lambda: False)
        self.admission.begin_admission.return_value = 1
        self.log, self.comparator = AsyncMock(conflict_count=0), AsyncMock()
        self.comparator.compare_members.return_value = Verdict.EQUAL
        self.ignores_leader = AsyncMock(return_value=False)
        self.supervisor = supervisor.Supervisor(
            bundle,
            self.recorder,
            heartbeats,
            self.log,
            self.members,
            self.admission,
            lambda: bundle.config.aggregators,
            self.comparator,
            self.ignores_leader,
        )
        monkeypatch.setattr(supervisor, "EtcdProcess", self._start_process)
        monkeypatch.setattr(
            supervisor, "find_etcd_program", lambda _: EtcdProgram("etcd", self.program_version)
        )
        for name in ("HEARTBEAT", "_POLL", "_WATCH", "_CHECK", "_ADMISSION"):
            monkeypatch.setattr(supervisor, f"{name}_INTERVAL_SECONDS", 0.001)
        monkeypatch.setattr(learner_handshake, "_CONFIRMATION_TIMEOUT_SECONDS", 0.001)

    def set_member_id(self, member_id):
        status = SimpleNamespace(header=SimpleNamespace(member_id=member_id), is_learner=True)
        self.members.get_own_status.return_value = status

    async def make_attempts(self, count):
        for _ in range(count):
            await self.supervisor.supervise_member()

    def _create_wal(self):
        (self.disk.etcd_directory / "member/wal").mkdir(parents=True, exist_ok=True)
        (self.disk.etcd_directory / "member/wal/0.wal").touch()

    def _start_process(self, *arguments, **options):
        self._create_wal()
        process = AsyncMock(
            get_exit_status=lambda: self.exit and self.exit[0], is_outdated=lambda: False
        )
        process.read_exit_message.side_effect = lambda: self.exit[1]
        self.processes.append(process)
        return process


@pytest.fixture
def node(tmp_path, monkeypatch):
    return Aggregator(tmp_path, monkeypatch)


@pytest.fixture
async def start_attempt(node):
    tasks = []
    yield lambda: tasks.append(asyncio.create_task(node.make_attempts(1))) or tasks[-1]
    for task in tasks:
        task.cancel()


async def wait_briefly(condition):
    await wait_until(condition, interval_seconds=0.001)


@pytest.mark.parametrize(
    "exit_result",
    [
        (1, "invalid downgrade; server version is lower than determined cluster version"),
        (1, "failed to open database: open /data/wal/0.tmp: no space left on device"),
        (2, "fatal error: runtime: out of memory"),
        (1, "listen tcp 127.0.0.1:2380: bind: address already in use"),
        (1, "a message of a future etcd about /data/snap"),
        (-9, DAMAGE_MESSAGE),
    ],
)
async def test_an_exit_for_another_reason_than_damage_keeps_the_disk(node, exit_result):
    node.exit = exit_result
    await node.make_attempts(6)
    assert (len(node.processes), node.disk.load()[0]) == (6, "intact")


@pytest.mark.parametrize("is_removed", [False, True])
async def test_a_damaged_or_removed_member_is_replaced_after_three_exits(node, is_removed):
    node.exit = (0, "") if is_removed else (2, DAMAGE_MESSAGE)
    node.members.has_own_member.return_value = not is_removed
    async with Gate(node.admission, "backfill").hold(node.make_attempts(4)):
        assert (len(node.processes), node.disk.load()[0]) == (3, "lost")


async def test_a_crashing_member_keeps_its_disk_until_an_admission_is_committed(node):
    """When every member crashes, as on full disks, `has_quorum` stays true for some seconds."""
    node.exit = (1, "failed to repair WAL: unexpected EOF")
    node.admission.begin_admission.side_effect = UnavailableError("no quorum")
    await node.make_attempts(6)
    assert node.admission.begin_admission.await_count
    assert (node.recorder.get_disk_id(), node.disk.load()[0]) == (node.disk_id, "intact")
    node.admission.has_quorum.return_value = False
    await node.make_attempts(1)
    assert len(node.processes) == 4


@pytest.mark.parametrize("has_quorum", [False, True])
async def test_crashes_of_an_older_program_do_not_count_once_it_is_replaced(
    node, start_attempt, has_quorum
):
    node.exit, node.program_version = (2, DAMAGE_MESSAGE), (3, 4)
    node.admission.has_quorum.return_value = has_quorum
    await node.make_attempts(6)
    assert ("the cluster runs etcd 3.5" in node.supervisor.waiting_reason) == has_quorum
    node.exit, node.program_version = None, (3, 5)
    node.admission.has_quorum.return_value = True
    start_attempt()
    await wait_briefly(lambda: node.recorder.get_disk_id() == node.disk_id)


@pytest.mark.parametrize("is_lost", [False, True])
@pytest.mark.parametrize("program_version", [(3, 4), (3, 7), (4, 5)])
async def test_an_incompatible_program_never_starts(node, program_version, is_lost):
    await node.recorder.load_disk()
    if is_lost:
        await node.recorder.invalidate_disk()
    node.program_version = program_version
    await node.make_attempts(5)
    assert "the cluster runs etcd 3.5; install 3.5 or 3.6" in node.supervisor.waiting_reason
    assert (node.processes, node.admission.begin_admission.await_count) == ([], 0)
    assert node.disk.has_wal()


async def test_the_cluster_version_is_remembered_through_a_full_outage(node):
    await node.recorder.load_disk()
    await node.supervisor.record_cluster_version()
    await node.recorder.save_progress()
    await node.recorder.load_disk()
    node.admission.has_quorum.return_value = False
    node.program_version = (3, 7)
    node.reports = {"node2": DiskReport("intact", Progress("other"), {}, (), (3, 7))}
    await node.make_attempts(1)
    assert "the cluster runs etcd 3.5" in node.supervisor.waiting_reason


@pytest.mark.parametrize(("program_version", "process_count"), [((3, 6), 1), ((3, 7), 0)])
async def test_without_a_cluster_version_the_oldest_program_decides(
    node, program_version, process_count
):
    node.admission.has_quorum.return_value = False
    node.exit, node.program_version = (-9, ""), program_version
    await node.make_attempts(1)
    assert len(node.processes) == process_count


@pytest.mark.parametrize("has_quorum", [False, True])
@pytest.mark.parametrize(("program_version", "process_count"), [((3, 5), 1), ((3, 7), 0)])
async def test_the_initial_version_of_a_new_cluster_counts_as_unknown(
    node, has_quorum, program_version, process_count
):
    """etcd reports version 3.0 for as long as a member that failed at the first start is down."""
    node.members.get_cluster_version.return_value = (3, 0)
    await node.recorder.load_disk()
    await node.supervisor.record_cluster_version()
    await node.recorder.save_progress()
    node.admission.has_quorum.return_value = has_quorum
    node.exit, node.program_version = (-9, ""), program_version
    await node.make_attempts(1)
    assert len(node.processes) == process_count


async def test_no_member_starts_on_a_disk_that_fails_writes(node):
    node.disk.save = Mock(side_effect=OSError(errno.EIO, "Input/output error"))
    await node.make_attempts(2)
    assert "data directory: Input/output error" in node.supervisor.waiting_reason
    assert node.processes == []


async def test_a_disk_votes_again_after_its_invalidation_has_failed(node):
    await node.recorder.load_disk()
    with patch.object(node.disk, "save", side_effect=TimeoutError), pytest.raises(TimeoutError):
        await node.recorder.invalidate_disk()
    node.exit = (-9, "")
    await node.make_attempts(1)
    assert node.recorder.get_disk_id() == node.disk_id


async def test_a_rejoin_changes_nothing_until_its_admission_is_committed(node):
    await node.recorder.load_disk()
    await node.recorder.invalidate_disk()
    node.admission.begin_admission.side_effect = UnavailableError("no quorum")
    await node.make_attempts(2)
    assert node.disk.has_wal()
    assert (node.recorder.get_disk_id(), node.disk.record.progress.disk_id) == (None, node.disk_id)


async def test_a_rejoining_disk_takes_writes_during_the_backfill_and_keeps_its_wal(node):
    await node.recorder.load_disk()
    await node.recorder.invalidate_disk()
    node.exit = (1, "")
    async with Gate(node.admission, "backfill").hold(node.make_attempts(1)):
        assert node.recorder.get_disk_id() not in (None, node.disk_id)
        assert node.disk.has_wal()
        assert not node.recorder.is_disk_trusted


async def test_a_learner_with_the_identifier_of_the_removed_member_is_not_trusted(
    node, start_attempt
):
    await node.recorder.load_disk()
    await node.recorder.invalidate_disk()
    node.set_member_id(6)
    start_attempt()
    await wait_briefly(lambda: node.log.etcd_log.write_filler.await_count > 5)
    assert not node.recorder.is_disk_trusted
    node.set_member_id(7)
    await wait_briefly(lambda: node.recorder.is_disk_trusted)


async def test_a_directory_that_is_deleted_in_use_stops_counting_at_once(node, start_attempt):
    attempt = start_attempt()
    await wait_briefly(lambda: node.recorder.is_disk_trusted)
    shutil.rmtree(node.disk.directory)
    await node.recorder.save_progress()
    assert node.recorder.get_disk_id() is None
    await attempt
    node.processes[0].stop.assert_awaited_once()


async def test_a_directory_that_is_replaced_just_after_its_approval_is_not_trusted(node):
    async with Gate(node.recorder, "trust_disk").hold(node.make_attempts(1)):
        (node.disk.directory / "progress").unlink()
        await node.recorder.save_progress()
    assert not (node.disk.directory / "progress").exists()


async def test_a_member_that_stops_answering_is_restarted(node, start_attempt):
    attempt = start_attempt()
    await wait_briefly(lambda: node.members.get_own_status.await_count)
    node.members.get_own_status.side_effect = UnavailableError("timeout")
    await attempt
    node.processes[0].stop.assert_awaited_once()
    assert node.disk.load()[0] == "intact"


@pytest.mark.parametrize(
    ("message", "has_quorum", "is_replaced"),
    [
        ("a message of a future etcd", True, True),
        ("a message of a future etcd", False, False),
        ("bind: address already in use", True, False),
    ],
)
async def test_a_member_that_always_exits_for_an_unknown_reason_is_replaced(
    node, message, has_quorum, is_replaced
):
    node.exit, node.admission.has_quorum.return_value = (1, message), has_quorum
    await node.make_attempts(40)
    assert bool(node.admission.begin_admission.await_count) == is_replaced


@pytest.mark.parametrize("pattern", [[True], [True] * 5 + [False], [False]])
async def test_a_member_is_replaced_only_if_it_keeps_ignoring_a_reachable_leader(
    node, start_attempt, monkeypatch, pattern
):
    node.ignores_leader.side_effect = itertools.cycle(pattern)
    monkeypatch.setattr(supervisor, "_DIVERGENCE_INTERVAL_SECONDS", 0)
    node.comparator.compare_members.return_value = Verdict.UNKNOWN
    attempt = start_attempt()
    await wait_briefly(lambda: attempt.done() or node.ignores_leader.await_count > 30)
    assert attempt.done() == all(pattern)


async def test_a_conflict_with_the_record_starts_a_comparison(node, start_attempt):
    start_attempt()
    await wait_briefly(lambda: node.supervisor.is_member_verified)
    node.comparator.compare_members.return_value = Verdict.DIFFERENT
    node.log.conflict_count += 1
    await wait_until(lambda: not node.supervisor.is_member_verified, 10, interval_seconds=0.001)


@pytest.mark.parametrize(("has_record", "is_other_used"), [(1, 0), (1, 1), (0, 0)])
async def test_one_of_the_members_that_all_differ_proposes_entries_to_the_record(
    node, start_attempt, has_record, is_other_used
):
    heartbeats = {"node2": Mock(is_member_unverified=not is_other_used)}
    node.supervisor._heartbeats.get_live_heartbeats = lambda: heartbeats
    node.log.is_active, node.comparator.compare_members.return_value = has_record, Verdict.SPLIT
    start_attempt()
    await wait_briefly(lambda: node.comparator.compare_members.await_count > 1)
    assert node.supervisor.is_member_verified == (has_record and not is_other_used)


async def test_an_intact_disk_votes_while_its_member_cannot_run(node):
    node.exit = (1, "bind: address already in use")
    await node.make_attempts(2)
    assert node.follower.record_log.record.disk_id == node.recorder.get_disk_id() == node.disk_id


async def test_a_disk_whose_record_is_behind_its_progress_does_not_vote(node):
    node.disk.save(replace(node.disk.record, record_location=1 << 41))
    node.admission.begin_admission.side_effect = UnavailableError("no quorum")
    await node.make_attempts(2)
    assert (node.processes, node.recorder.status) == ([], "lost")
    assert node.follower.record_log.record.disk_id is None


@pytest.mark.parametrize("is_admitted", [False, True])
async def test_a_disk_gets_the_nodes_name_only_from_the_commit_log(node, is_admitted):
    voter = Voter(node.address, node.disk_id if is_admitted else "other")
    node.follower.current_state = Mock(membership=Membership(voters={"node1": voter}))
    await node.recorder.load_disk()
    await node.recorder.trust_disk()
    assert node.disk.load()[0] == "intact"
    assert node.disk.record.node_name == ("node1" if is_admitted else None)


@pytest.mark.parametrize(
    "records",
    [{}, {"node1": Progress("own")}, {"node1": Progress("own", disk_epoch=1)}],
    ids=["unknown", "same-epoch", "later-epoch"],
)
async def test_another_nodes_disk_stays_unchanged_without_a_quorum(node, records):
    node.disk.save(expected_record := replace(node.disk.record, node_name="node2"))
    node.reports["node3"] = replace(node.reports["node3"], progress_by_node=records)
    node.admission.begin_admission.side_effect = UnavailableError("no quorum")
    node.exit = (-9, "")
    await node.make_attempts(2)
    await node.recorder.save_progress()
    assert (node.processes, node.recorder.get_report().status) == ([], "lost")
    assert (node.disk.load()[0], node.disk.record) == ("intact", expected_record)
    assert "is the data directory of node2, not of node1" in node.supervisor.waiting_reason


async def test_another_nodes_disk_rejoins_through_a_quorum(node, start_attempt):
    node.disk.save(replace(node.disk.record, node_name="node2"))
    start_attempt()
    await wait_briefly(lambda: node.recorder.is_disk_trusted)
    assert node.disk.record.node_name == "node1"
    assert node.disk.record.progress.disk_id != node.disk_id


@pytest.mark.parametrize(
    ("recorded_names", "is_foreign"),
    [
        pytest.param(["node1", "node3"], True, id="swapped"),
        pytest.param(["node2", "node3"], False, id="own"),
        pytest.param(["node1", "node2", "node3"], False, id="own-after-a-rejoin-from-a-copy"),
    ],
)
async def test_a_disk_of_an_earlier_release_stays_intact_for_its_owner(
    node, recorded_names, is_foreign
):
    voters = [replace(node.address, name=f"node{number}") for number in (1, 2, 3)]
    records = {name: Progress(name) for name in recorded_names}
    node.disk.save(replace(node.disk.record, voters=voters, progress_by_node=records))
    if is_foreign:
        records = {"node1": Progress("own"), "node2": node.disk.record.progress}
        node.reports["node3"] = replace(node.reports["node3"], progress_by_node=records)
    node.admission.begin_admission.side_effect = UnavailableError("no quorum")
    node.exit = (-9, "")
    await node.make_attempts(1)
    assert node.disk.load()[0] == "intact"
    assert (node.processes == []) == is_foreign
    assert ("data directory of node2, not" in node.supervisor.waiting_reason) == is_foreign
