"""The read barrier, against a log whose reads the test completes one by one."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from protoblend.control.consensus import follower as follower_module
from protoblend.control.consensus.follower import LogFollower
from protoblend.control.log.interface import Checkpoint, CompactedError, LogPage
from protoblend.control.state.commands import (
    NEWEST_VERSIONS,
    AdmitDisk,
    CloseRound,
    CommitReceipts,
    encode_command,
)
from protoblend.control.state.initial_state import create_initial_state
from protoblend.control.state.machine import ClusterState
from protoblend.protocol.admin import NodeAddress
from protoblend.protocol.errors import UnavailableError
from protoblend.protocol.rounds import RoundSettings
from protoblend.replication.voters import Membership


class SteppedLog:
    def __init__(self):
        self.reads = asyncio.Queue()
        self.linearizable_read_count = 0

    async def read(self, after_index):
        answer = asyncio.get_running_loop().create_future()
        self.reads.put_nowait(answer)
        return await answer

    async def read_linearizable(self, after_index):
        self.linearizable_read_count += 1
        return await self.read(after_index)

    async def append(self, entry, after_index):
        return LogPage({after_index + 1: entry}, after_index + 1, after_index + 1)


@pytest.fixture
async def follower():
    follower = LogFollower(SteppedLog(), None, lambda: 0, AsyncMock())
    follower.current_state = create_initial_state(RoundSettings(), Membership(voters={}), 0, None)
    task = asyncio.create_task(follower.run())
    (await follower.log.reads.get()).set_result(LogPage({}, 0, 0))
    yield follower
    task.cancel()


async def test_a_request_does_not_share_a_read_that_began_before_it(follower):
    earlier_read = await follower.log.reads.get()
    barrier = asyncio.create_task(follower.synchronize())
    await asyncio.sleep(0)
    earlier_read.set_result(LogPage({}, 0, 0))
    later_read = await follower.log.reads.get()
    assert not barrier.done()
    close = CloseRound(round=1, closed_at=0, is_scheduled=False)
    later_read.set_result(LogPage({1: encode_command(close)}, 1, 1))
    assert (await barrier).round == 2


async def test_a_request_does_not_wait_for_a_slow_earlier_read(follower):
    await follower.log.reads.get()
    barrier = asyncio.create_task(follower.synchronize())
    (await follower.log.reads.get()).set_result(LogPage({}, 0, 0))
    await barrier


async def test_an_overlapping_read_that_stops_short_of_the_head_releases_nobody(follower):
    await follower.log.reads.get()
    barrier = asyncio.create_task(follower.synchronize())
    (await follower.log.reads.get()).set_result(LogPage({}, 1, 2))
    await asyncio.wait([barrier], timeout=0.05)
    assert not barrier.done()


async def test_a_failed_read_fails_the_request(follower):
    read = await follower.log.reads.get()
    barrier = asyncio.create_task(follower.synchronize())
    await asyncio.sleep(0)
    read.set_exception(UnavailableError("no quorum"))
    with pytest.raises(UnavailableError, match="no quorum"):
        await barrier


async def test_only_a_read_that_a_request_waits_for_is_linearizable(follower):
    (await follower.log.reads.get()).set_result(LogPage({}, 0, 0))
    assert follower.log.linearizable_read_count == 1
    barrier = asyncio.create_task(follower.synchronize())
    (await follower.log.reads.get()).set_result(LogPage({}, 0, 0))
    await barrier
    assert follower.log.linearizable_read_count == 2


async def test_a_read_that_finds_a_membership_change_is_repeated(follower):
    barrier = asyncio.create_task(follower.synchronize())
    address = NodeAddress(name="d", host="d", port=1, peer_port=2)
    entry = encode_command(AdmitDisk(epoch=0, address=address, disk_id="d"))
    (await follower.log.reads.get()).set_result(LogPage({1: entry}, 1, 1))
    second_read = await follower.log.reads.get()
    assert not barrier.done()
    second_read.set_result(LogPage({}, 1, 1))
    await barrier


async def test_a_lazy_barrier_shares_the_next_append(follower, monkeypatch):
    monkeypatch.setattr(follower_module, "_POLL_INTERVAL_SECONDS", 3600)
    barrier = asyncio.create_task(follower.synchronize_lazily())
    await asyncio.sleep(0)
    await follower.submit(CommitReceipts(round=1, epoch=0, new=[], unchanged=[]))
    await barrier
    assert follower.log.reads.empty()


async def test_an_announced_close_ends_a_lazy_barrier_without_a_poll(follower, monkeypatch):
    monkeypatch.setattr(follower_module, "_POLL_INTERVAL_SECONDS", 3600)
    barrier = asyncio.create_task(follower.synchronize_lazily())
    announcement = asyncio.create_task(follower.apply_entries(1))
    close = CloseRound(round=1, closed_at=0, is_scheduled=False)
    (await follower.log.reads.get()).set_result(LogPage({1: encode_command(close)}, 1, 1))
    assert ((await barrier).round, await announcement) == (2, 1)


async def test_a_close_is_announced_and_receipts_are_not(follower):
    follower.state.raise_versions(NEWEST_VERSIONS)
    await follower.submit(CommitReceipts(round=1, epoch=0, new=[], unchanged=[]))
    await follower.submit(CloseRound(round=1, closed_at=0, is_scheduled=False))
    await asyncio.sleep(0)
    follower._announce_index.assert_awaited_once_with(2)


async def test_a_request_waits_for_the_next_append_only_while_batches_are_paced(follower):
    await follower.submit(CommitReceipts(round=1, epoch=0, new=[], unchanged=[]))
    barrier = asyncio.create_task(follower.synchronize())
    for _ in range(10):
        await asyncio.sleep(0)
    follower.log.reads.get_nowait().set_result(LogPage({}, 1, 1))
    await barrier
    follower.batch_interval_seconds = 3600
    barrier = asyncio.create_task(follower.synchronize())
    for _ in range(10):
        await asyncio.sleep(0)
    await follower.submit(CommitReceipts(round=1, epoch=0, new=[], unchanged=[]))
    await barrier
    assert follower.log.reads.empty()


async def test_a_lagging_member_does_not_end_a_catch_up_below_the_linearizable_head():
    close = encode_command(CloseRound(round=1, closed_at=0, is_scheduled=False))
    log = AsyncMock()
    log.read_linearizable.side_effect = [LogPage({}, 1, 3), LogPage({3: close}, 3, 3)]
    log.read.return_value = LogPage({}, 2, 2)
    follower = LogFollower(log, None, lambda: 0, AsyncMock())
    follower.current_state = create_initial_state(RoundSettings(), Membership(voters={}), 0, None)
    follower.failure = None
    barrier = asyncio.create_task(follower.synchronize())
    await asyncio.sleep(0)
    await follower.read_to_head()
    assert (await barrier).round == 2


async def test_an_unexpected_error_of_a_read_is_reported_and_the_loop_continues(follower):
    barrier = asyncio.create_task(follower.synchronize())
    (await follower.log.reads.get()).set_exception(KeyError("injected"))
    with pytest.raises(UnavailableError, match="injected"):
        await asyncio.wait_for(barrier, 30)
    (await follower.log.reads.get()).set_result(LogPage({}, 0, 0))
    await follower.log.reads.get()
    assert follower.failure is None


async def test_a_state_with_a_partly_applied_entry_is_not_used_again(follower, monkeypatch):
    read = await follower.log.reads.get()
    with monkeypatch.context() as patch:
        patch.setattr(ClusterState, "start_round", Mock(side_effect=KeyError("injected")))
        with pytest.raises(UnavailableError, match="log entry 1 failed with KeyError"):
            await follower.submit(CloseRound(round=1, closed_at=0, is_scheduled=False))
    read.set_result(LogPage({}, 0, 0))
    await follower.round_signal.wait(30)
    with pytest.raises(UnavailableError, match="restart this node"):
        await follower.synchronize()


async def test_a_request_ends_while_every_read_hangs(follower, monkeypatch):
    monkeypatch.setattr(follower_module, "_BARRIER_TIMEOUT_SECONDS", 0.05, raising=False)
    with pytest.raises(UnavailableError, match="did not read the commit log"):
        await asyncio.wait_for(follower.synchronize_lazily(), 5)


@pytest.mark.parametrize("is_overtaken", [True, False])
async def test_a_compacted_read_is_no_failure_if_an_append_has_overtaken_it(follower, is_overtaken):
    slow_read = await follower.log.reads.get()
    if is_overtaken:
        await follower.submit(CloseRound(round=1, closed_at=0, is_scheduled=False))
    follower.log.get_checkpoint = AsyncMock(return_value=Checkpoint(follower.applied_index, b""))
    follower._replicator = Mock(replica=Mock(find_checkpoint=AsyncMock(return_value=None)))
    slow_read.set_exception(CompactedError())
    await follower.log.reads.get()
    assert follower.failure == (None if is_overtaken else "the log was compacted past checkpoint 0")
