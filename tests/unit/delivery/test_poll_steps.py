"""Events between the steps in which a front end releases and answers its polls."""

import itertools
import time
from unittest.mock import AsyncMock

import pytest

from protoblend.protocol.errors import ErrorCode
from tests.unit.delivery.test_long_poll import (
    node,  # noqa: F401
    request_first_blend,
    run_iterations,
)

SITE_IDS = [f"site-{index}" for index in range(3000)]
# ruff: noqa: F811


async def start_fleet(node):
    for site_id in SITE_IDS:
        node.start_poll(site_id)
    await run_iterations()


async def test_a_revocation_between_the_blend_and_its_reply_withholds_it(node):
    await request_first_blend(node)
    node.finish_blends(1, "a")
    node.revoke_site("a")
    await run_iterations()
    assert node.replies == {"a": [ErrorCode.UNAUTHORIZED]}


async def test_a_client_that_disconnects_before_the_close_causes_no_computation(node):
    poll = node.start_poll("a")
    await run_iterations()
    node.polls.end_poll(poll)
    node.close_round("a")
    await run_iterations()
    assert (node.requests, node.replies) == ({}, {})


async def test_a_client_that_disconnects_between_the_blend_and_its_reply_gets_none(node):
    poll = await request_first_blend(node)
    node.finish_blends(1, "a")
    node.polls.end_poll(poll)
    await run_iterations()
    assert node.replies == {}


@pytest.mark.parametrize("node", [False], indirect=True)
async def test_the_retry_of_a_fetch_starts_no_second_lookup(node):
    node.call = AsyncMock(side_effect=node.call)
    node.polls.end_poll(await request_first_blend(node, wait_seconds=0))
    node.start_poll("a", wait_seconds=0)
    await run_iterations()
    assert node.call.call_count == 1


@pytest.mark.parametrize("iteration_count", [0, 2, 4, 8])
async def test_a_handover_during_a_release_answers_each_poll_once(node, iteration_count):
    await start_fleet(node)
    node.close_round(SITE_IDS)
    await run_iterations(iteration_count)
    node.relay.refuse_waiting_polls(1.0, "stopping")
    await run_iterations()
    node.finish_blends(1, requested_ids := {site_id for _, site_id in node.requests})
    await run_iterations()
    assert requested_ids
    assert node.replies == {
        site_id: [1 if site_id in requested_ids else ErrorCode.UNAVAILABLE] for site_id in SITE_IDS
    }


@pytest.mark.parametrize("is_log_stalled", [False, True])
@pytest.mark.parametrize(("reply_seconds", "max_count"), [(0.0005, 256), (0.00005, 2048)])
async def test_no_iteration_of_the_loop_answers_a_whole_fleet(
    node, is_log_stalled, monkeypatch, reply_seconds, max_count
):
    """The CPU times are those of a full blend in JSON, and of one in MessagePack."""
    monkeypatch.setattr(time, "thread_time", lambda: reply_seconds * len(node.replies))
    if is_log_stalled:
        node.is_log_readable.clear()
    await start_fleet(node)
    node.close_round(SITE_IDS)
    node.is_log_readable.set()
    await run_iterations()
    node.finish_blends(1, SITE_IDS)
    counts = [0]
    for _ in range(100):
        await run_iterations(1)
        counts.append(len(node.replies))
    assert counts[-1] == len(SITE_IDS)
    assert max(b - a for a, b in itertools.pairwise(counts)) <= max_count
