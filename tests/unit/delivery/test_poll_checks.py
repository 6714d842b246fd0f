"""A request for the open round does not name a round whose close is being committed."""

import asyncio
from types import SimpleNamespace
from unittest import mock

import pytest

from protoblend.control.state.commands import CloseRound
from protoblend.delivery.messages import CheckRoundRequests
from protoblend.delivery.poll_checks import PollChecker
from protoblend.protocol.messages import CurrentRound
from tests.support.scripted import ScriptedCluster


def request_round(follower, overdue_seconds):
    clock = SimpleNamespace(
        get_overdue_seconds=lambda: overdue_seconds,
        get_current_round=lambda: CurrentRound(follower.state.round, 0.0, 0.0),
    )

    async def get_round():
        checker = PollChecker(follower, mock.Mock(), clock, None)
        return (await checker.check_round_requests(CheckRoundRequests(0, [""]))).rounds[0].round

    return asyncio.create_task(get_round())


@mock.patch("protoblend.delivery.poll_checks._CLOSE_TIMEOUT_SECONDS", 3600)
async def test_a_request_during_the_close_gets_the_next_round(tmp_path):
    async with ScriptedCluster(tmp_path) as cluster:
        follower = cluster.nodes["a"].follower
        round_number, reply = follower.state.round, request_round(follower, 0.001)
        assert await request_round(follower, 0) == round_number
        await cluster.submit(CloseRound(round=round_number, closed_at=1.0, is_scheduled=True))
        assert await reply == round_number + 1


@pytest.mark.parametrize("overdue_seconds", [0.49, 10])
async def test_a_close_that_stalls_withholds_no_answer(tmp_path, overdue_seconds):
    async with ScriptedCluster(tmp_path) as cluster:
        follower = cluster.nodes["a"].follower
        assert await request_round(follower, overdue_seconds) == follower.state.round
