"""The read barrier, against a log whose reads the test completes one by one."""

import asyncio
from unittest.mock import AsyncMock

import pytest

from protoblend.commit_log.commands import CloseRound, encode_command
from protoblend.commit_log.initial_state import create_initial_state
from protoblend.commit_log.interface import LogPage
from protoblend.commit_log.voters import Membership
from protoblend.protocol.errors import UnavailableError
from protoblend.protocol.rounds import RoundSettings
from protoblend.replication.follower import LogFollower


class SteppedLog:
    def __init__(self):
        self.reads = asyncio.Queue()

    async def read(self, after_index):
        answer = asyncio.get_running_loop().create_future()
        self.reads.put_nowait(answer)
        return await answer

    read_linearizable = read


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
