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


async def test_each_new_cause_of_a_failed_heartbeat_is_logged_once(caplog):
    caplog.set_level("INFO")
    own, other = (NodeAddress(name=name, host=name, port=1, peer_port=2) for name in "ab")
    client, causes = AsyncMock(), ["refused", "refused", "expired certificate"]
    client.call.side_effect = map(UnavailableError, causes)
    detector = heartbeats.FailureDetector(own, client, Mock(), lambda: [own, other])
    for _ in causes:
        await detector.send_heartbeats()
        await asyncio.sleep(0)
    assert caplog.messages == [f"a heartbeat failed: {cause}" for cause in causes[1:]]


@pytest.mark.parametrize(("offset_seconds", "expected_seconds"), [(0, 0), (-10, -9.1), (10, 9.1)])
def test_a_delay_moves_no_clock_that_agrees(monkeypatch, offset_seconds, expected_seconds):
    """The cluster's time, and so `closed_at`, would otherwise be early by the answer's delay."""
    monkeypatch.setattr(heartbeats, "time", Mock(time=lambda: 1000.0, monotonic=lambda: 50.0))
    node = heartbeats.RemoteNode(Mock(), 0.0, request_time=48.2, response_time=50.0)
    assert node.extrapolate_time(999.1 + offset_seconds) == pytest.approx(1000 + expected_seconds)
