import asyncio
import socket
import time

import msgspec
import pytest
from aiohttp import web

from protoblend import BlendExpiredError, ClusterUnavailableError
from protoblend.protocol.errors import ErrorCode
from protoblend.protocol.messages import RETRY_HERE_HEADER
from protoblend.site.client import connections, polling, routing, transport
from tests.support.cluster import wait_until
from tests.support.mock_cluster import (
    answer_with,
    build_message_response,
    build_problem_response,
    delay_responses,
    never_answer,
)


async def run_round(cluster, client, upload, fault=None, round_seconds=0.5):
    """Upload, then give the owner `fault` and close the round on schedule."""
    cluster.schedule_close(round_seconds)
    await client.get_current_round()
    await client.send_upload(upload)
    cluster.nodes[0].fault = fault
    return await client.wait_for_blend(timeout_seconds=20)


@pytest.fixture
async def connected_client(cluster, client):
    """A client that has connections to its owner and its standby."""
    await client.schedule.probe_current_round(cluster.urls[1])
    return client


def count_polls(cluster):
    return [node.count_requests("GET", "/blend") for node in cluster.nodes]


async def test_blend_comes_from_the_owner_and_survives_a_restart(
    cluster, client, create_client, uploads
):
    blend = await run_round(cluster, client, uploads[0])
    assert blend == cluster.build_blend(1)
    restarted = create_client()
    assert restarted.last_blend == await restarted.wait_for_blend() == blend
    assert count_polls(cluster) == [1, 0, 0]


def count_handshakes(cluster):
    return [len(node.client_ports) for node in cluster.nodes]


async def test_first_blend_needs_one_handshake_and_the_others_precede_the_next_close(
    cluster, create_client, uploads
):
    client = create_client(urls=cluster.urls[2])
    await run_round(cluster, client, uploads[0])
    assert count_handshakes(cluster) == [0, 0, 1]
    cluster.close_time -= 596
    await wait_until(lambda: cluster.count_requests("GET", "/current") == 4, 20, 0.05)
    await run_round(cluster, client, uploads[1])
    assert (count_handshakes(cluster), count_polls(cluster)) == ([1, 1, 1], [1, 0, 1])
    await wait_until(lambda: cluster.nodes[2].connection_count == 0, timeout_seconds=5)


async def test_early_poll_moves_to_the_owner_before_the_first_close(
    cluster, create_client, uploads
):
    await run_round(cluster, create_client(urls=cluster.urls[2]), uploads[0], round_seconds=7)
    assert (count_handshakes(cluster), count_polls(cluster)) == ([1, 1, 1], [1, 0, 1])


async def test_site_without_a_standby_probes_its_connection_and_opens_no_other(
    cluster, create_client, uploads
):
    def is_probing():
        return connection.getsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE)

    async def answer_once_probed(request, handler):
        nonlocal connection
        (connection,) = (
            value for task, value in transport._request_sockets.items() if not task.done()
        )
        await wait_until(is_probing, 10, 0.05)
        return await handler(request)

    connection = None
    await run_round(cluster, create_client(urls=cluster.urls[0]), uploads[0], answer_once_probed)
    assert (count_handshakes(cluster), is_probing()) == ([1, 0, 0], False)


@pytest.mark.parametrize(
    ("headers", "expected"), [({RETRY_HERE_HEADER: "1"}, [2, 0, 0]), ({}, [1, 1, 0])]
)
async def test_refused_poll_stays_on_its_connection_if_the_node_says_so(
    cluster, client, uploads, headers, expected
):
    async def refuse_once(request, handler):
        cluster.nodes[0].fault = None
        return build_problem_response(ErrorCode.UNAVAILABLE, headers | {"Retry-After": "1"})

    await run_round(cluster, client, uploads[0], refuse_once)
    assert count_polls(cluster) == expected


@pytest.mark.parametrize("is_killed", [False, True])
async def test_owner_that_fails_while_it_computes_is_replaced_without_a_handshake(
    cluster, connected_client, uploads, is_killed
):
    cluster.computing_nodes = cluster.nodes
    task = asyncio.create_task(run_round(cluster, connected_client, uploads[0], never_answer))
    await wait_until(lambda: len(cluster.nodes[1].requests) == 2, 20, 0.05)
    if is_killed:
        await cluster.nodes[0].stop()
    cluster.owners = cluster.computing_nodes = cluster.nodes[1:]
    assert (await task).round == 1
    assert (count_polls(cluster), count_handshakes(cluster)) == ([1, 1, 0], [1, 1, 0])


async def test_site_without_a_standby_connects_to_one_when_its_blend_is_late(
    cluster, client, uploads
):
    task = asyncio.create_task(run_round(cluster, client, uploads[0], never_answer))
    await wait_until(lambda: cluster.round == 2)
    cluster.owners = cluster.nodes[1:]
    assert (await task).round == 1
    assert count_polls(cluster) == [1, 1, 0]


async def test_owner_that_only_this_site_cannot_reach_is_hedged(cluster, connected_client, uploads):
    await run_round(cluster, connected_client, uploads[0])
    assert (await run_round(cluster, connected_client, uploads[1], never_answer)).round == 2
    assert count_polls(cluster) == [2, 1, 0]


async def test_killed_owner_fails_over(cluster, client, uploads):
    task = asyncio.create_task(run_round(cluster, client, uploads[0], round_seconds=1))
    await wait_until(lambda: count_polls(cluster)[0], interval_seconds=0.01)
    await cluster.nodes[0].stop()
    assert (await task).round == 1
    assert count_polls(cluster)[1:] == [1, 0]


async def test_owner_that_computes_far_longer_than_usual_costs_one_watch(
    cluster, connected_client, uploads
):
    await run_round(cluster, connected_client, uploads[0])
    cluster.computing_nodes = cluster.nodes
    cluster.nodes[1].requests.clear()
    await run_round(cluster, connected_client, uploads[1], delay_responses(4.5, "/blend"))
    assert cluster.nodes[1].requests == [("GET", "/v1/rounds/current")]
    assert (count_polls(cluster), count_handshakes(cluster)) == ([2, 0, 0], [1, 1, 0])


async def test_overdue_close_is_not_hedged(cluster, connected_client, uploads):
    client = connected_client
    await run_round(cluster, client, uploads[0])
    cluster.close_time = 0
    await client.send_upload(uploads[1])
    asyncio.get_running_loop().call_later(2.6, cluster.close_round)
    assert (await client.wait_for_blend()).round == 2
    assert count_polls(cluster) == [2, 0, 0]


async def test_long_round_renews_its_poll_on_one_connection(cluster, client, uploads, monkeypatch):
    monkeypatch.setattr(polling, "MAX_POLL_SECONDS", 1)
    await client.send_upload(uploads[0])
    task = asyncio.create_task(client.wait_for_blend())
    await wait_until(lambda: count_polls(cluster)[0] == 3)
    cluster.close_round()
    assert (await task).round == 1
    assert len(cluster.nodes[0].client_ports) == 1


async def test_poll_continues_after_a_change_of_network(cluster, client, uploads):
    await client.send_upload(uploads[0])
    task = asyncio.create_task(client.wait_for_blend())
    await wait_until(lambda: sum(count_polls(cluster)) == 1)
    await client.disconnect()
    await wait_until(lambda: sum(count_polls(cluster)) == 2, timeout_seconds=10)
    cluster.close_round()
    assert (await task).round == 1


async def test_abandoned_poll_is_cancelled(client, uploads, attempts):
    await client.send_upload(uploads[0])
    with pytest.raises(ClusterUnavailableError, match="no blend for round 1"):
        await client.wait_for_blend(timeout_seconds=0.2)
    await wait_until(lambda: attempts[-1].error == "cancelled", timeout_seconds=5)


async def test_immediate_204_is_not_polled_in_a_busy_loop(cluster, client, uploads):
    await client.send_upload(uploads[0])
    cluster.set_fault(answer_with(lambda: web.Response(status=204)))
    with pytest.raises(ClusterUnavailableError, match="204 arrived long before"):
        await client.wait_for_blend(timeout_seconds=1)
    assert sum(count_polls(cluster)) <= 30


@pytest.mark.parametrize("changes", [{"round": 1}, {"round": 3, "site_id": "bus-18"}])
async def test_older_or_foreign_blend_is_rejected_after_a_restart(
    cluster, client, create_client, uploads, changes
):
    cluster.close_round()
    blend = await run_round(cluster, client, uploads[0])
    wrong_blend = msgspec.structs.replace(blend, **changes)
    cluster.set_fault(answer_with(lambda: build_message_response(wrong_blend)))
    restarted = create_client()
    with pytest.raises(ClusterUnavailableError, match="a round above 2"):
        await restarted.fetch_blend(timeout_seconds=0.5)
    assert restarted.last_blend == blend


async def test_recreated_cluster_is_explained(cluster, client, create_client, uploads):
    await run_round(cluster, client, uploads[0])
    cluster.round = 1
    with pytest.raises(ClusterUnavailableError, match="site reset --keep-labels"):
        await create_client().send_upload(uploads[1], timeout_seconds=0.5)


async def test_fetch_blend_waits_for_no_close(cluster, client, uploads):
    await client.send_upload(uploads[0])
    assert await client.fetch_blend() is None
    cluster.close_round()
    assert await client.fetch_blend() == await client.fetch_blend() == cluster.build_blend(1)


async def test_expired_blend_keeps_the_last_one(cluster, client, uploads):
    blend = await run_round(cluster, client, uploads[0])
    await client.send_upload(uploads[1])
    cluster.set_fault(answer_with(lambda: build_problem_response(ErrorCode.BLEND_EXPIRED)))
    assert await client.fetch_blend() == blend
    with pytest.raises(BlendExpiredError):
        await client.wait_for_blend()


async def test_waiting_without_an_upload_is_an_error(client):
    with pytest.raises(ValueError, match="call send_upload"):
        await client.wait_for_blend()


async def test_no_optional_connection_is_opened_soon_after_a_shed_handshake(
    cluster, create_client, uploads, monkeypatch
):
    def shed_connection(reader, writer):
        asyncio.get_running_loop().call_later(1.1, writer.close)

    monkeypatch.setattr(routing, "OVERLOAD_SECONDS", 5)
    monkeypatch.setattr(connections, "WINDOW_FRACTION", 0)
    client, start_time = create_client(urls=cluster.urls[0]), time.monotonic()
    async with await asyncio.start_server(shed_connection, "127.0.0.1", 0) as server:
        url = f"https://127.0.0.1:{server.sockets[0].getsockname()[1]}"
        assert await client.schedule.probe_current_round(url) is None
    await run_round(cluster, client, uploads[0])
    await wait_until(lambda: count_handshakes(cluster) == [1, 1, 0], 20, 0.05)
    assert time.monotonic() - start_time > 1.1 + 5


@pytest.mark.parametrize(("idle_seconds", "expected_seconds"), [(0.1, 40), (23, 17), (300, 1)])
async def test_a_late_poll_expires_when_an_immediate_one_would(
    cluster, client, uploads, attempts, monkeypatch, idle_seconds, expected_seconds
):
    await client.send_upload(uploads[0])
    monkeypatch.setattr(routing.NodeRanking, "get_idle_seconds", lambda self, url: idle_seconds)
    cluster.close_round()
    assert (await client.wait_for_blend()).round == 1
    paths = [attempt.path for attempt in attempts if "/blend" in attempt.path]
    assert [path.partition("wait=")[2] for path in paths] == [str(expected_seconds)]
