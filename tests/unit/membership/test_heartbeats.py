"""A node that is stalled by a large round stays live, and one that refuses connections does not."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from protoblend.membership import heartbeats
from protoblend.protocol.admin import NodeAddress
from protoblend.protocol.errors import UnavailableError
from tests.support.scripted import Clock


@pytest.mark.parametrize(
    ("stall_seconds", "is_refusing", "is_live"),
    [(0, False, False), (10, False, True), (10, True, False)],
)
async def test_liveness_after_five_silent_seconds(monkeypatch, stall_seconds, is_refusing, is_live):
    monkeypatch.setattr(heartbeats, "time", clock := Clock())
    own, other = (NodeAddress(name=name, host=name, port=1, peer_port=2) for name in "ab")
    client = AsyncMock()
    client.call.side_effect = [Mock(address=other, live_peers=[]), UnavailableError("refused")]
    detector = heartbeats.FailureDetector(
        own, client, Mock(), lambda: [own, other], lambda: stall_seconds
    )
    for _ in range(1 + is_refusing):
        await detector.send_heartbeats()
        await asyncio.sleep(0)
    assert detector.list_live_nodes() == [other]
    clock.seconds += 5
    assert bool(detector.list_live_nodes()) == is_live
