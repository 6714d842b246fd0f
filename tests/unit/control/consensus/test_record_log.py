"""Followers on the commit record, with real files. etcd is a list, and the network is calls."""

import asyncio
import contextlib
import errno
import os
from unittest.mock import AsyncMock, Mock, patch

import msgspec
import pytest

from protoblend.control.archive.checkpointer import Checkpointer
from protoblend.control.archive.payload_writer import write_local_payload
from protoblend.control.archive.record_writer import RecordWriter
from protoblend.control.consensus import record_log
from protoblend.control.consensus.follower import LogFollower
from protoblend.control.consensus.record_log import ContradictionError, RecordLog
from protoblend.control.log.interface import Checkpoint, LogPage
from protoblend.control.log.record.chain import Chain, Position
from protoblend.control.log.record.files import RecordFiles
from protoblend.control.state import commands
from protoblend.control.state.initial_state import create_initial_state
from protoblend.control.state.snapshots import encode_state
from protoblend.protocol.admin import NodeAddress, Versions
from protoblend.protocol.errors import UnavailableError
from protoblend.protocol.rounds import RoundSettings
from protoblend.replication.voters import Membership, Voter
from protoblend.runtime.tasks import run_periodically
from protoblend.storage.segments import SegmentKey, SegmentStore
from tests.support.cluster import wait_until
from tests.support.replicas import create_replica
from tests.support.scripted import MemoryLog

ADDRESSES = {
    name: NodeAddress(name=name, host=name, port=1, peer_port=2, role=role)
    for name, role in zip("abcw", ["aggregator"] * 3 + ["worker"], strict=True)
}


def create_close(round_number=1):
    return commands.CloseRound(round=round_number, closed_at=600.0, is_scheduled=False)


def create_plain_command():
    return commands.ConfirmRound(round=0, confirmed_at=0.0)


class Network:
    def __init__(self):
        self.followers, self.writers, self.tasks, self.calls = {}, {}, [], []
        self.etcd, self.silent_names = MemoryLog(), ""
        self.etcd.get_checkpoint = AsyncMock()
        self.etcd.get_raft_position = AsyncMock(side_effect=lambda index, term: (index, term, 0))

    async def start_node(self, name, directory, feature_level):
        aggregators = [ADDRESSES[other] for other in "abc"]
        voters = {address.name: Voter(address, address.name) for address in aggregators}
        state = create_initial_state(RoundSettings(), Membership(voters=voters), 0, None)
        state.feature_level, state.checkpoint_digests = feature_level, {0: b""}
        log = RecordLog(ADDRESSES[name], self, self.etcd, lambda: aggregators)
        follower = self.followers[name] = LogFollower(log, Mock(), lambda: 0, AsyncMock())
        follower.current_state, follower.failure, follower.announce_entries = (
            state,
            None,
            AsyncMock(),
        )
        log.set_state(0, state)
        await log.get_checkpoint()
        if name != "w":
            replica = create_replica(name, SegmentStore(directory / "segments"))
            writer = self.writers[name] = RecordWriter(directory, follower, replica)
            log.level_4.record_index = AsyncMock(return_value=0)
            await writer.create_files()
            writer.start_voting(name)
            self.tasks.append(asyncio.create_task(run_periodically(writer.write_entries, 0)))

    async def call(self, address, method, request, response_type, timeout_seconds):
        self.calls.append((address.name, method))
        if address.name in self.silent_names:
            await asyncio.sleep(timeout_seconds)
            raise UnavailableError("timeout")
        log = self.followers[address.name].log
        answer = {
            "exchange-record": log.answer_request,
            "witness-log": log.level_4.answer_request,
            "read-published-log": log.level_4.answer_read,
        }[method]
        body = msgspec.msgpack.encode(await answer(request))
        return msgspec.msgpack.decode(body, type=response_type)

    def roll_back_majority(self):
        """The devices of a and b are rolled back, and confirm another history of one entry."""
        for name in "ab":
            (record := self.followers[name].log.record).replace_chain(Chain(Position(1, b"other")))
            record.set_applied(Position(1, b"other"), "abc")

    def fail_writes(self, names):
        for name in names:
            self.writers[name]._files.append_frame = Mock(side_effect=OSError(errno.EIO, "failed"))

    async def read_round(self, name):
        await self.followers[name].read_to_head()
        return self.followers[name].state.round


@pytest.fixture
async def create_network(tmp_path, monkeypatch):
    network = Network()

    async def start_nodes(feature_level=commands.FEATURE_LEVEL):
        for name in ADDRESSES:
            (tmp_path / name / "segments").mkdir(parents=True)
            await network.start_node(name, tmp_path / name, feature_level)
        return network

    yield start_nodes
    for task in network.tasks:
        task.cancel()


@pytest.fixture
def short_timeouts(monkeypatch):
    monkeypatch.setattr(record_log, "_TIMEOUT_SECONDS", 0.3)
    monkeypatch.setattr(record_log, "_READ_ONLY_TIMEOUT_SECONDS", 0.3)


async def test_a_batch_takes_one_round_trip_and_a_worker_reads_it_without_etcd(create_network):
    network = await create_network()
    await network.followers["a"].submit(create_plain_command())
    assert sorted(network.calls) == [("b", "exchange-record"), ("c", "exchange-record")]
    await network.followers["a"].submit(create_close())
    network.etcd.entries = None
    assert await network.read_round("w") == 2


@pytest.mark.parametrize("fault", ["own disk", "other disk", "other node"])
async def test_the_fastest_majority_confirms_an_entry(create_network, fault):
    network = await create_network()
    network.silent_names = "b" if fault == "other node" else ""
    async with network.writers["a" if fault == "own disk" else "b"]._lock:
        await network.followers["a"].submit(create_close())
        assert await network.read_round("c") == 2


@pytest.mark.parametrize("silent_names", ["", "c"])
async def test_blends_are_served_while_a_close_cannot_be_confirmed(
    create_network, short_timeouts, silent_names
):
    """With c silent, it may have voted for the close. It has not published it, though."""
    network = await create_network()
    network.fail_writes("b" if silent_names else "bc")
    network.silent_names = silent_names
    with pytest.raises(UnavailableError, match="not b, c"):
        await network.followers["a"].submit(create_close())
    for name in "abw":
        assert await network.followers[name].confirm_state()
        assert network.followers[name].state.round == 1


@pytest.mark.parametrize("silent_names", ["", "c"])
async def test_receipts_are_read_without_writes_unless_a_silent_vote_may_confirm_one(
    create_network, short_timeouts, silent_names
):
    network = await create_network()
    await network.followers["a"].submit(create_plain_command())
    await wait_until(lambda: network.followers["c"].log.record.durable_index == 1)
    network.fail_writes("bc")
    with pytest.raises(UnavailableError, match="not b, c"):
        await network.followers["a"].submit(create_plain_command())
    network.silent_names = silent_names
    for follower in map(network.followers.get, "abw"):
        follower.failure = "no majority votes"
        assert await follower.confirm_state()
        if silent_names:
            with pytest.raises(UnavailableError, match="no majority votes"):
                await follower.synchronize_receipts()
        else:
            await follower.synchronize_receipts()
            assert follower.applied_index == 1


async def test_a_node_that_is_cut_off_refuses_a_read_of_receipts_without_waiting(create_network):
    network = await create_network()
    network.silent_names = "bc"
    (follower := network.followers["a"]).failure = "no majority answers"
    read = asyncio.create_task(follower.synchronize_receipts())
    await asyncio.sleep(0)
    with pytest.raises(UnavailableError, match="no majority answers"):
        read.result()


async def test_a_node_that_missed_a_close_applies_it_without_a_write(create_network):
    network = await create_network()
    network.silent_names = "c"
    await network.followers["a"].submit(create_close())
    network.fail_writes("abc")
    network.silent_names = "a"
    assert await network.followers["c"].confirm_state()
    assert network.followers["c"].state.round == 2


@pytest.mark.parametrize("stops_voting", [False, True])
async def test_a_minority_confirms_no_read(create_network, short_timeouts, stops_voting):
    network = await create_network()
    network.silent_names = "c" if stops_voting else "bc"
    network.writers["b"].stop_voting()
    assert not await network.followers["a"].confirm_state()
    with pytest.raises(UnavailableError, match="not b, c"):
        await network.read_round("a")


async def test_an_entry_that_etcd_has_undone_stays_and_its_replacement_is_skipped(create_network):
    network = await create_network()
    network.silent_names = "c"
    await network.followers["a"].submit(create_close())
    network.etcd.entries[:] = [commands.encode_command(create_plain_command())]
    network.silent_names = "a"
    await network.followers["b"].submit(create_close(2))
    assert [await network.read_round(name) for name in "bcw"] == [3] * 3


@pytest.mark.parametrize("finder", ["read", "append"])
async def test_a_contradicted_state_is_discarded_whichever_call_finds_that(create_network, finder):
    network = await create_network()
    stale = network.followers["c"]
    await network.followers["a"].submit(create_close())
    await network.followers["a"].submit(create_plain_command())
    await network.read_round("c")
    network.roll_back_majority()
    stale._load_checkpoint = AsyncMock(side_effect=UnavailableError("no checkpoint"))
    if finder == "read":
        assert not await stale.confirm_state()
    else:
        stale.synchronize = AsyncMock()
        with pytest.raises(UnavailableError, match="did not find its entry"):
            await stale.submit(create_plain_command())
    assert not await stale.confirm_state()
    with pytest.raises(UnavailableError, match="no checkpoint"):
        await stale.read_to_head()
    assert (stale.current_state, stale.log.contradiction) == (None, None)


@pytest.mark.parametrize("is_etcd_running", [True, False])
async def test_a_contradicted_node_loads_no_checkpoint_of_its_disk(create_network, is_etcd_running):
    network = await create_network()
    stale, replica = network.followers["c"], network.writers["c"]._replica
    initial_payload = encode_state(stale.state)
    for _ in range(2):
        await stale.submit(create_plain_command())
    for index, payload in ((0, initial_payload), (2, encode_state(stale.state))):
        await write_local_payload(replica, SegmentKey("checkpoint", index), [payload])
    network.roll_back_majority()
    stale._replicator = Mock(replica=replica, read_payload=AsyncMock(return_value=initial_payload))
    answer = Checkpoint(0, b"") if is_etcd_running else UnavailableError("etcd is down")
    network.etcd.get_checkpoint = AsyncMock(side_effect=[answer])
    assert not await stale.confirm_state()
    stale._apply_pages = AsyncMock(side_effect=[ContradictionError("undone"), None])
    with contextlib.suppress(UnavailableError):
        await stale.read_to_head()
    assert (stale.applied_index, stale.current_state is not None) == (0, is_etcd_running)
    # The supervisor compares the etcd member when this count changes.
    assert stale.log.conflict_count == 1
    if is_etcd_running:
        assert replica.store.list_numbers("checkpoint") == [0]


@pytest.mark.parametrize("is_during_write", [False, True])
async def test_a_checkpoint_of_an_undone_history_is_not_proposed(create_network, is_during_write):
    network = await create_network()
    stale = network.followers["c"]
    for _ in range(2):
        await stale.submit(create_plain_command())
    network.etcd.get_checkpoint = AsyncMock(return_value=Checkpoint(0, b""))
    stale.log.append = AsyncMock(side_effect=UnavailableError("proposed"))

    async def write_payload(key, chunks, membership):
        network.roll_back_majority()
        return b"digest"

    replicator = AsyncMock(write_payload=AsyncMock(side_effect=write_payload))
    if not is_during_write:
        network.roll_back_majority()
    with pytest.raises(UnavailableError, match="confirmed this node's state"):
        await Checkpointer(stale, replicator, Mock(), lambda: True).write_checkpoint()
    assert replicator.write_payload.await_count == is_during_write


async def test_three_histories_with_one_vote_each_end_as_one(create_network):
    network = await create_network()
    for name in "abc":
        log = network.followers[name].log
        log._propose_page(0, LogPage({1: commands.encode_command(create_close())}, 1, 1))
        log._polled_index = 1
    assert await asyncio.gather(*map(network.read_round, "abc")) == [2] * 3
    assert len({network.followers[name].state.log_digest for name in "abc"}) == 1


async def test_a_change_of_the_voters_needs_no_earlier_voter_after_a_restart(
    create_network, tmp_path
):
    network = await create_network()
    await network.followers["a"].submit(commands.ConfirmBackfill(epoch=0, disk_id="d"))
    await wait_until(lambda: RecordFiles(tmp_path / "a").load().published_index == 1, 10)


async def test_a_record_that_is_damaged_in_use_is_written_again(create_network, tmp_path):
    network = await create_network()
    network.silent_names = "c"
    await network.followers["a"].submit(create_close())
    os.truncate(tmp_path / "b/commit-record/1.entries", 20)
    await network.writers["b"].maintain_files()
    await wait_until(lambda: RecordFiles(tmp_path / "b").load().durable_index == 1, 10)
    await network.followers["a"].submit(create_close(2))
    stored = RecordFiles(tmp_path / "b").load(network.writers["b"].location)
    assert (stored.damage, stored.chain.list_entries(0)) == (None, network.etcd.entries)


async def test_a_disk_that_fails_past_a_compaction_retries_slowly_and_keeps_the_shared_base(
    create_network, tmp_path
):
    """A node that loses its own checkpoint at index 3 can only fetch the cluster's, at index 2."""
    network = await create_network()
    writer, follower = network.writers["c"], network.followers["c"]
    writer.stop_voting()
    for _ in range(3):
        await network.followers["a"].submit(create_plain_command())
    await follower.read_to_head()
    follower.state.checkpoint_digests = {2: b""}
    follower.log.set_state(3, follower.state)
    with patch.object(writer._replica.store, "append", side_effect=OSError(errno.EIO, "")) as write:
        writer.start_voting("c")
        await asyncio.sleep(1.5)
        await wait_until(lambda: writer.failure, 10)
    assert write.call_count <= 4
    await wait_until(lambda: not writer.failure, 10)
    assert writer._replica.store.list_numbers("checkpoint") == [3]
    stored = RecordFiles(tmp_path / "c").load()
    assert (stored.chain.base_index, stored.durable_index) == (2, 3)


async def test_a_node_that_reaches_only_etcd_holds_a_bounded_number_of_entries(
    create_network, monkeypatch
):
    monkeypatch.setattr(record_log, "_MAX_UNCONFIRMED_COUNT", 5)
    monkeypatch.setattr(record_log, "_ETCD_POLL_INTERVAL_SECONDS", 0)
    network = await create_network()
    log = network.followers["w"].log
    for round_number in range(1, 10):
        await network.followers["a"].submit(create_close(round_number))
        await log.poll_etcd()
    assert log.record.chain.last_index == 5
    assert await network.read_round("w") == 10


async def test_the_record_starts_after_the_entry_that_raises_the_feature_level(create_network):
    network = await create_network(commands.FEATURE_LEVEL_0_3_1)
    await network.followers["a"].submit(create_close())
    assert {method for _, method in network.calls} == {"witness-log"}
    versions = Versions(commands.FEATURE_LEVEL_0_4_0)
    await network.followers["a"].submit(commands.RaiseVersions(epoch=0, versions=versions))
    submission = asyncio.create_task(network.followers["a"].submit(create_close(2)))
    await asyncio.gather(submission, network.read_round("b"))
    assert [await network.read_round(name) for name in "abcw"] == [3] * 4
    assert len({follower.state.log_digest for follower in network.followers.values()}) == 1
    assert network.writers["b"]._replica.store.list_numbers("checkpoint")


async def test_a_close_waits_for_a_majority_below_level_5(create_network, monkeypatch):
    monkeypatch.setattr("protoblend.control.consensus.level_4._TIMEOUT_SECONDS", 0.1)
    network = await create_network(commands.FEATURE_LEVEL_0_3_1)
    network.silent_names = "bc"
    with pytest.raises(UnavailableError, match="no majority"):
        await network.followers["a"].submit(create_close())
    assert network.followers["a"].state.round == 1


async def test_an_entry_that_etcd_replaces_before_it_is_witnessed_is_not_applied(create_network):
    network = await create_network(commands.FEATURE_LEVEL_0_3_1)

    def replace_entry(index):
        network.etcd.entries[0] = commands.encode_command(create_plain_command())
        return 1

    for name in "abc":
        network.followers[name].log.level_4.record_index.side_effect = replace_entry
    network.etcd.entries.append(commands.encode_command(create_close()))
    assert await network.read_round("w") == 1
    assert network.followers["w"].applied_index == 1


async def test_witnesses_of_two_terms_are_no_majority(create_network, monkeypatch):
    monkeypatch.setattr("protoblend.control.consensus.level_4._TIMEOUT_SECONDS", 0.3)
    network = await create_network(commands.FEATURE_LEVEL_0_3_1)
    network.silent_names = "c"
    network.followers["b"].log.level_4.record_index.return_value = 1
    with pytest.raises(UnavailableError, match="no majority"):
        await network.followers["w"].submit(create_plain_command())


async def test_a_node_gets_a_missed_close_without_etcd_below_level_5(create_network):
    network = await create_network(commands.FEATURE_LEVEL_0_3_1)
    follower = network.followers["c"]
    # After a restart, a node does not know what it has held.
    assert not await follower.confirm_state()
    for name in "abc":
        await network.followers[name].log.read_linearizable(0)
    network.silent_names = "c"
    await network.followers["a"].submit(create_close())
    network.etcd.entries, network.silent_names = None, ""
    assert await follower.confirm_state()
    assert follower.state.round == 2


async def test_old_entries_leave_the_files_of_a_small_fleet(create_network, tmp_path):
    network = await create_network()
    follower, writer = network.followers["a"], network.writers["a"]
    network.silent_names = "c"
    for round_number in range(1, 20):
        await follower.submit(create_close(round_number))
    follower.state.checkpoint_digests = {follower.applied_index: b""}
    follower.log.set_state(follower.applied_index, follower.state)
    writer._replica.archived_index = await writer._store_checkpoint()
    await writer.maintain_files()
    content = b"".join(path.read_bytes() for path in (tmp_path / "a/commit-record").iterdir())
    assert [network.etcd.entries[index] in content for index in (0, -1)] == [False, True]
    assert RecordFiles(tmp_path / "a").load().durable_index == 19


async def test_a_node_catches_up_past_a_compaction_without_etcd(create_network):
    network = await create_network()
    source, follower = network.followers["a"], network.followers["c"]
    network.silent_names = "c"
    await source.submit(create_close())
    follower._replicator.read_payload = AsyncMock(return_value=encode_state(source.state))
    for other in map(network.followers.get, "ab"):
        await other.read_to_head()
        other.state.checkpoint_digests = {1: b"digest"}
        other.log.set_state(1, other.state)
    network.etcd.entries = None
    await wait_until(follower.confirm_state, 10)
    assert follower.state.round == 2
    follower._replicator.read_payload.assert_awaited_once_with(("checkpoint", 1), b"digest")
