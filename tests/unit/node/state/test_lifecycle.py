"""What the status tells the front ends about other nodes."""

from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from protoblend.node.state import lifecycle
from protoblend.protocol.rounds import RoundSettings
from tests.support.scripted import Clock


class Node:
    """Stands in for everything around the `SiteLifecycle` of node `a`."""

    def __init__(self):
        self.failure = self.current_state = None
        self.is_read_only = False
        self.round_signal, self.has_backlog = AsyncMock(), False
        self.state, self.computed_round = SimpleNamespace(newest_closed_round=1), 1
        self.state.settings, self.has_busy_front_ends = RoundSettings(), False
        self.serving_nodes = {
            name: SimpleNamespace(
                address=SimpleNamespace(name=name, url=name), computed_round=1, is_serving=True
            )
            for name in "abc"
        }
        self.nodes = {name: self.serving_nodes[name] for name in "bc"}
        self.live_names = "bc"
        self._lifecycle = lifecycle.SiteLifecycle(*[self] * 8)

    async def get_status(self, delay_seconds):
        lifecycle.time.seconds += delay_seconds
        await self._lifecycle.publish_status()
        return self._status

    def send_statuses(self, record, reason, urls, *, site_count, is_outage_shared, is_cut_off):
        self._status = SimpleNamespace(urls=urls, is_outage_shared=is_outage_shared)

    def get_disk_failure(self):
        return None

    def is_saturated(self):
        return self.has_busy_front_ends

    def is_overloaded(self):
        return self.has_busy_front_ends

    def get_waiting_reason(self):
        return None

    def get_seconds_until_close(self):
        return 600

    def get_live_heartbeats(self):
        return {name: self.nodes[name] for name in self.live_names}

    def get_majority_failure(self):
        return None if self.live_names else "no majority"


@pytest.fixture
def node(monkeypatch):
    monkeypatch.setattr(lifecycle, "time", Clock())
    return Node()


async def test_a_node_counts_as_computing_until_it_finishes_or_is_late(node):
    assert (await node.get_status(100)).urls == set()
    node.state.newest_closed_round = 2
    assert (await node.get_status(10)).urls == set("abc")
    for finished in (node, node.serving_nodes["a"], node.serving_nodes["b"]):
        finished.computed_round = 2
    assert (await node.get_status(10)).urls == {"c"}
    assert (await node.get_status(2)).urls == set()


async def test_one_slow_delivery_does_not_raise_the_expected_blend_time(node):
    """The third includes a pause of 80 s, and the last three are those of a larger fleet."""
    results = []
    for round_number, seconds in enumerate([2, 3, 80, 3, 12, 11, 12], 2):
        await node.get_status(100)
        node.state.newest_closed_round = round_number
        await node.get_status(seconds)
        node.computed_round = round_number
        await node.get_status(1)
        # A later backlog of blends is no delivery of its own.
        for node.has_backlog in (True, False):
            await node.get_status(0.25)
        results.append(node.delivery_seconds)
    assert results == [0, 2, 3, 3, 3, 11, 11]


@pytest.mark.parametrize(
    ("live_names", "is_serving", "expected"),
    [("b", False, True), ("b", True, False), ("", False, False)],
)
async def test_a_lasting_outage_is_shared_only_if_a_majority_has_it(
    node, live_names, is_serving, expected
):
    assert not (await node.get_status(100)).is_outage_shared
    node.failure, node.live_names, node.nodes["b"].is_serving = "no quorum", live_names, is_serving
    assert (await node.get_status(1)).is_outage_shared
    assert (await node.get_status(10)).is_outage_shared == expected


@pytest.mark.parametrize("cause", ["has_backlog", "has_busy_front_ends"])
async def test_batches_are_paced_during_a_long_delivery_or_saturation(node, cause):
    for is_active in (False, True, False):
        setattr(node, cause, is_active)
        for _ in range(12):
            await node.get_status(0.25)
        assert (node.batch_interval_seconds > 0) is is_active


@pytest.mark.parametrize(("closed_site_count", "expected_seconds"), [(0, 6.25), (24_000, 0.5)])
def test_node_that_has_delivered_no_round_estimates_the_blend_time_from_the_fleet(
    monkeypatch, closed_site_count, expected_seconds
):
    monkeypatch.setattr(lifecycle, "get_cpu_count", lambda: 4)
    node = Node()
    closed_rounds = {1: SimpleNamespace(site_count=closed_site_count)}
    node.current_state = SimpleNamespace(round=2, closed_rounds=closed_rounds, sites=range(300_000))
    node._lifecycle._list_computing_urls()
    assert node.delivery_seconds == expected_seconds


@pytest.mark.parametrize("is_overloaded", [False, True])
async def test_handshakes_after_a_delivery_defer_maintenance_for_a_bounded_time(
    node, is_overloaded
):
    await node.get_status(100)
    node.state.newest_closed_round, node.has_busy_front_ends = 2, is_overloaded
    await node.get_status(1)
    assert node._lifecycle.should_defer_maintenance()
    node.computed_round = 2
    await node.get_status(50)
    assert node._lifecycle.should_defer_maintenance() == is_overloaded
    await node.get_status(10)
    assert not node._lifecycle.should_defer_maintenance()
