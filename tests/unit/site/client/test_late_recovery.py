"""A client gets past paused nodes in time, also after an early close or another failure."""

import asyncio
import random
import time

import pytest

from protoblend.site.client import polling
from tests.support.cluster import wait_until
from tests.support.mock_cluster import delay_responses, never_answer


async def upload_after_failure(cluster, client, upload, failed_node):
    async def reset_connection(request, handler):
        request.transport.abort()
        await never_answer(request, handler)

    failed_node.fault = reset_connection
    assert await client.schedule.probe_current_round(failed_node.url) is None
    failed_node.fault, cluster.close_time = None, time.monotonic()
    await client.schedule.probe_current_round(cluster.urls[0])
    await client.send_upload(upload)


async def test_paused_owner_is_left_within_4_seconds_soon_after_another_failure(
    cluster, client, uploads
):
    await cluster.nodes[2].stop()
    assert await client.schedule.probe_current_round(cluster.urls[2]) is None
    cluster.close_time = time.monotonic()
    await client.schedule.probe_current_round(cluster.urls[0])
    await client.send_upload(uploads[0])
    cluster.nodes[0].fault, cluster.owners = never_answer, cluster.nodes[1:2]
    cluster.close_round()
    assert (await asyncio.wait_for(client.wait_for_blend(), 4)).round == 1


@pytest.mark.parametrize(
    ("failed_indices", "expected_blend_seconds"),
    [([0], 0.51), ([1, 2], 0.51), ([2], 0.51), ([2], 14)],
)
async def test_restarted_or_large_cluster_gets_no_handshake_for_a_late_blend(
    cluster, client, uploads, failed_indices, expected_blend_seconds
):
    cluster.expected_blend_seconds = expected_blend_seconds
    for index in failed_indices:
        await upload_after_failure(cluster, client, uploads[0], cluster.nodes[index])
    ports = cluster.nodes[1].client_ports | cluster.nodes[2].client_ports
    cluster.nodes[0].fault = delay_responses(3.5, "/blend")
    cluster.close_round()
    await client.wait_for_blend()
    assert cluster.nodes[1].client_ports | cluster.nodes[2].client_ports == ports


@pytest.mark.parametrize(("has_standby", "paused_count"), [(True, 1), (False, 1), (True, 2)])
async def test_paused_nodes_are_left_after_an_early_close(
    cluster, client, uploads, monkeypatch, has_standby, paused_count
):
    limits = polling.MAX_POLL_SECONDS, polling.MAX_OVERDUE_SECONDS, polling.CHECK_TIMEOUT_SECONDS
    assert sum(limits) < 55
    monkeypatch.setattr(polling, "MAX_POLL_SECONDS", 1)
    monkeypatch.setattr(polling, "MAX_OVERDUE_SECONDS", 3)
    if has_standby:
        await client.schedule.probe_current_round(cluster.urls[1])
    await client.send_upload(uploads[0])
    for node in cluster.nodes[:paused_count]:
        node.fault = never_answer
    task = asyncio.create_task(client.wait_for_blend(timeout_seconds=30))
    await wait_until(lambda: cluster.count_requests("GET", "/blend"))
    cluster.close_round()
    assert (await task).round == 1
    assert cluster.count_requests("GET", "/blend") == 2


async def test_paused_owner_and_standby_are_left_at_the_compute_limit(
    cluster, client, uploads, monkeypatch
):
    monkeypatch.setattr(random, "uniform", max)
    monkeypatch.setattr(polling, "COMPUTE_LIMIT_SECONDS", 3)
    monkeypatch.setattr(polling, "LAST_WATCH_SPREAD_SECONDS", 0)
    cluster.close_time = time.monotonic()
    await client.schedule.probe_current_round(cluster.urls[1])
    await client.send_upload(uploads[0])
    cluster.nodes[0].fault = cluster.nodes[1].fault = never_answer
    cluster.close_round()
    assert (await client.wait_for_blend(timeout_seconds=20)).round == 1


@pytest.fixture
def time_scale(monkeypatch):
    """Divide the limits of a poll by 4, and make each random delay the longest."""
    monkeypatch.setattr(random, "uniform", max)
    for name, value in list(vars(polling).items()):
        if name.endswith("_SECONDS"):
            monkeypatch.setattr(polling, name, value / 4)
    return 1 / 4


@pytest.mark.parametrize(
    ("silent_count", "lead_seconds", "idle_seconds", "blend_seconds"),
    [
        (2, 40, 0, 0),
        (1, 40, 0, 0),
        (2, 40, 32, 0),
        (2, 60, 24, 0),
        (2, 40, 0, 20),
        (1, 40, 0, 20),
    ],
)
async def test_silent_nodes_are_left_in_time_after_a_slightly_early_close(
    cluster, client, uploads, time_scale, silent_count, lead_seconds, idle_seconds, blend_seconds
):
    cluster.expected_blend_seconds = blend_seconds * time_scale
    await client.send_upload(uploads[0])
    cluster.close_time = time.monotonic() + lead_seconds * time_scale
    await client.schedule.probe_current_round(cluster.urls[1])
    for node in cluster.nodes[:silent_count]:
        node.fault = never_answer
    cluster.close_round()
    async with asyncio.timeout(60 * time_scale):
        await asyncio.sleep(idle_seconds * time_scale)
        assert (await client.wait_for_blend()).round == 1


async def test_a_held_watch_counts_from_an_early_close(cluster, client, uploads, time_scale):
    """Only this site cannot reach its owner, which the standby sees computing."""
    cluster.expected_blend_seconds = 20 * time_scale
    cluster.computing_nodes = cluster.nodes[:1]
    await client.send_upload(uploads[0])
    cluster.close_time = time.monotonic() + 40 * time_scale
    await client.schedule.probe_current_round(cluster.urls[1])
    cluster.nodes[0].fault = never_answer
    cluster.close_round()
    async with asyncio.timeout(60 * time_scale):
        assert (await client.wait_for_blend()).round == 1


@pytest.mark.parametrize("is_watch_held", [True, False])
async def test_slow_blend_after_a_long_last_poll_is_not_hedged(
    cluster, client, uploads, time_scale, monkeypatch, is_watch_held
):
    monkeypatch.setattr(polling, "CHECK_TIMEOUT_SECONDS", 30)
    monkeypatch.setattr(polling, "MAX_SILENCE_LIMIT_SECONDS", 30)
    cluster.computing_nodes = cluster.nodes if is_watch_held else []
    cluster.expected_blend_seconds = 0 if is_watch_held else 24 * time_scale
    await client.send_upload(uploads[0])
    cluster.schedule_close(40 * time_scale)
    await client.schedule.probe_current_round(cluster.urls[1])
    cluster.nodes[0].fault = delay_responses(10 * time_scale, "/blend")
    assert (await client.wait_for_blend()).round == 1
    assert cluster.count_requests("GET", "/blend") == 1


@pytest.mark.parametrize(("expected_seconds", "has_watch"), [(0, True), (10, False)])
async def test_no_watch_is_sent_while_the_blend_is_not_later_than_expected(
    cluster, client, uploads, time_scale, expected_seconds, has_watch
):
    cluster.expected_blend_seconds = expected_seconds * time_scale
    await client.send_upload(uploads[0])
    cluster.close_time = time.monotonic()
    await client.schedule.probe_current_round(cluster.urls[1])
    cluster.nodes[0].fault = delay_responses(5 * time_scale, "/blend")
    cluster.close_round()
    await client.wait_for_blend()
    assert (cluster.nodes[1].count_requests("GET", "/current") > 1) is has_watch


async def test_paused_owner_is_left_within_4_seconds_after_a_full_restart(cluster, client, uploads):
    """This is the largest fleet whose sites may all open a second connection after a failure."""
    cluster.expected_blend_seconds = 0.5
    for node in cluster.nodes:
        await upload_after_failure(cluster, client, uploads[0], node)
    cluster.nodes[0].fault, cluster.owners = never_answer, cluster.nodes[1:2]
    cluster.close_round()
    assert (await asyncio.wait_for(client.wait_for_blend(), 4)).round == 1
