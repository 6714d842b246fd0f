"""The latency histogram has every site that waited for its blend to be computed."""

import asyncio
from unittest.mock import Mock

from protoblend.delivery.long_poll import Delivery
from protoblend.runtime.tasks import run_periodically
from tests.unit.delivery.test_long_poll import Node, run_iterations


async def count_observations(is_poll_early, is_computing=True, seconds_since_close=2.0):
    node, metrics = Node(has_live_job=True), Mock()
    node.state.closed_rounds[1] = Mock(closes_at=600.0, closed_at=602.0)
    node.is_computing = lambda _: is_computing
    clock = Mock(get_seconds_since_close=lambda _: seconds_since_close)
    node.delivery = Delivery(node, node, node, node, clock, metrics, 900)
    if is_poll_early:
        node.start_poll("a")
        await run_iterations()
    task = asyncio.create_task(run_periodically(node.delivery.release_polls, 0))
    node.close_round("a")
    if not is_poll_early:
        node.start_poll("a")
    await run_iterations()
    node.finish_blend(1, "a")
    await run_iterations()
    task.cancel()
    assert node.replies == {"a": [1]}
    return metrics.observe_close_to_blend.call_count


async def test_poll_that_arrives_during_the_computation_is_measured():
    assert await count_observations(is_poll_early=True) == 1
    observation_count = await count_observations(is_poll_early=False)
    assert observation_count == 1


async def test_poll_that_arrives_after_the_computation_is_not_measured():
    assert await count_observations(is_poll_early=False, is_computing=False) == 0


async def test_restarted_node_does_not_measure_a_round_that_closed_before_its_start():
    assert await count_observations(is_poll_early=False, seconds_since_close=500.0) == 0
