import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from protoblend.control.membership import heartbeats
from protoblend.protocol.admin import NodeAddress
from protoblend.protocol.errors import UnavailableError
from tests.support.scripted import Clock


@pytest.mark.parametrize(("elapsed_seconds", "is_live"), [(1.5, True), (2.5, False)])
async def test_only_the_time_since_the_last_answer_decides_liveness(
    monkeypatch, elapsed_seconds, is_live
):
    monkeypatch.setattr(heartbeats, "time", clock := Clock())
    own, other = (NodeAddress(name=name, host=name, port=1, peer_port=2) for name in "ab")
    client, heartbeat = AsyncMock(), Mock(address=other, live_nodes=[], slow_names=[])
    client.call.side_effect = [heartbeat, UnavailableError("refused")]
    detector = heartbeats.FailureDetector(own, client, Mock(), lambda: [own, other])
    for _ in range(2):
        await detector.send_heartbeats()
        await asyncio.sleep(0)
    assert detector.list_live_nodes() == [other]
    clock.seconds += elapsed_seconds
    assert bool(detector.list_live_nodes()) == is_live
