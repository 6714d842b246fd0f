"""A request for the open round does not name a round whose close is being committed."""

import asyncio
from types import SimpleNamespace
from unittest import mock

import pytest

from protoblend.control.state.commands import CloseRound
from protoblend.node.state.dispatcher import Dispatcher
from protoblend.serving.calls import SiteCall
from protoblend.serving.ipc import messages
from tests.support.scripted import ScriptedCluster


def request_round(follower, overdue_seconds):
    clock = SimpleNamespace(
        get_overdue_seconds=lambda: overdue_seconds, get_current_round=lambda: follower.state.round
    )
    future = asyncio.get_running_loop().create_future()
    caller = SimpleNamespace(send_reply=lambda _, reply: future.set_result(reply.current_round))
    dispatcher = Dispatcher(mock.Mock(), follower, clock, None, None)
    dispatcher.handle_call(
        SiteCall(caller, 0, ""), messages.Call(0, "", None, True, messages.GetRound())
    )
    return future


@mock.patch("protoblend.node.state.dispatcher._CLOSE_TIMEOUT_SECONDS", 3600)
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
