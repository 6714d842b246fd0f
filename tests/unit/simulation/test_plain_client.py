"""A simulated plain site uploads again once its blend has expired."""

import asyncio
from unittest.mock import AsyncMock, Mock

from protoblend.simulation.load.plain_client import PlainClient


async def test_only_a_410_after_the_close_ends_the_wait():
    session = Mock(send_until_answered=AsyncMock(return_value=Mock(status=410)))
    session.decode_answer.side_effect = [Mock(round=5), Mock(round=6)]
    client = PlainClient.__new__(PlainClient)
    vars(client).update(_session=session, _schedule=AsyncMock(), _site_id="a", _token="", _round=5)
    assert await asyncio.wait_for(client.wait_for_blend(5), 20) is None
    paths = [call.args[2] for call in session.send_until_answered.call_args_list]
    assert paths.count("/v1/sites/a/blend") == 3
