"""The latency histogram has every site that waited for its blend to be computed."""

import asyncio
from unittest.mock import Mock

import pytest

from protoblend.node.state.delivery.long_poll import Delivery
from protoblend.runtime.tasks import run_periodically
from tests.support.promises import BrokenPromiseError, check_promise
from tests.unit.node.state.delivery.test_long_poll import Node, run_iterations


async def count_observations(is_poll_early):
    node, metrics = Node(has_live_job=True), Mock()
    node.state.closed_rounds[1] = Mock()
    clock = Mock(get_seconds_since_close=lambda _: 2.0)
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


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="late_blend_is_not_measured: a poll that arrives after the close is left out, even if "
    "it is held",
)
async def test_poll_that_arrives_during_the_computation_is_measured():
    assert await count_observations(is_poll_early=True) == 1
    observation_count = await count_observations(is_poll_early=False)
    with check_promise():
        assert observation_count == 1
