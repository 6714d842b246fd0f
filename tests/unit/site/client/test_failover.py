import asyncio
import itertools
import random
import socket
import time
from types import SimpleNamespace

import pytest

from protoblend import ClusterUnavailableError
from protoblend.protocol.errors import ErrorCode
from protoblend.protocol.messages import RETRY_HERE_HEADER
from protoblend.site.client import failover, routing, transport
from protoblend.site.client.failover import RetryPlan
from protoblend.site.client.routing import NodeRanking
from protoblend.site.client.timing import (
    LatencyEstimate,
    draw_backoff_seconds,
    draw_retry_seconds,
)
from tests.support.cluster import wait_until
from tests.support.mock_cluster import (
    TOKEN,
    answer_with,
    build_problem_response,
    delay_responses,
    never_answer,
)
from tests.support.promises import BrokenPromiseError, check_promise
from tests.support.scripted import Clock


def refuse_with(code, retry_after_seconds):
    headers = {"Retry-After": str(retry_after_seconds)}
    return answer_with(lambda: build_problem_response(code, headers))


async def test_dead_nodes_are_skipped(cluster, client, uploads):
    await cluster.nodes[0].stop()
    await cluster.nodes[1].stop()
    await client.send_upload(uploads[0])
    assert cluster.nodes[2].count_requests("PUT") == 1


async def test_silent_node_is_hedged_and_then_avoided(cluster, client, uploads):
    cluster.nodes[0].fault = never_answer
    await client.send_upload(uploads[0], timeout_seconds=20)
    await client.send_upload(uploads[1], timeout_seconds=20)
    assert [node.count_requests("PUT") for node in cluster.nodes] == [1, 2, 0]


async def test_silent_connection_to_the_only_url_is_hedged(cluster, create_client, uploads):
    node = cluster.nodes[0]
    cluster.owners = [node]
    client = create_client(urls=node.url)
    await client.get_current_round()

    async def stall_once(request, handler):
        node.fault = None
        await never_answer(request, handler)

    node.fault = stall_once
    await client.send_upload(uploads[0], timeout_seconds=20)
    assert len(node.client_ports) == 2


async def test_slow_link_is_hedged_once_and_keeps_connections(cluster, client, uploads, attempts):
    await client.schedule.probe_current_round(cluster.urls[1])
    cluster.set_fault(delay_responses(1.6))
    for upload in uploads[:2]:
        await client.send_upload(upload)
    await wait_until(lambda: sum(attempt.method == "PUT" for attempt in attempts) == 3)
    assert [node.count_requests("PUT") for node in cluster.nodes] == [2, 1, 0]
    assert [len(node.client_ports) for node in cluster.nodes[:2]] == [1, 1]
    assert all(attempt.error is None for attempt in attempts)


async def test_overloaded_cluster_gets_no_third_attempt(cluster, client, uploads):
    cluster.set_fault(delay_responses(5.5))
    await client.send_upload(uploads[0])
    assert [node.count_requests("PUT") for node in cluster.nodes] == [1, 1, 0]


async def test_two_silent_nodes_are_passed(cluster, client, uploads):
    cluster.nodes[0].fault = cluster.nodes[1].fault = never_answer
    await client.send_upload(uploads[0], timeout_seconds=30)
    assert [node.count_requests("PUT") for node in cluster.nodes] == [1, 1, 1]


async def test_new_connection_gets_longer_before_a_hedge(cluster, create_client):
    cluster.set_fault(delay_responses(1.3))
    await create_client().get_current_round()
    assert cluster.count_requests("GET") == 1


async def test_stall_of_the_site_is_not_hedged(cluster, client, uploads):
    async def stall_event_loop(request, handler):
        time.sleep(1.2)
        await asyncio.sleep(0.05)
        return await handler(request)

    cluster.nodes[0].fault = stall_event_loop
    await client.send_upload(uploads[0])
    assert cluster.count_requests("PUT") == 1


async def test_retry_after_is_honoured_for_each_node(cluster, client, uploads, attempts):
    cluster.set_fault(refuse_with(ErrorCode.UNAVAILABLE, 1))
    task = asyncio.create_task(client.send_upload(uploads[0]))
    await wait_until(lambda: cluster.count_requests("PUT") >= 6)
    cluster.set_fault(None)
    await task
    for url in cluster.urls:
        puts = [item for item in attempts if (item.method, item.node_url) == ("PUT", url)]
        assert len(puts) >= 2
        for earlier, later in itertools.pairwise(puts):
            assert later.started_monotonic - earlier.finished_monotonic >= 1


async def test_rate_limit_is_not_evaded_through_another_node(cluster, client, uploads, attempts):
    cluster.nodes[0].fault = refuse_with(ErrorCode.RATE_LIMITED, 1)
    await client.send_upload(uploads[0])
    refused, accepted = attempts[-2:]
    assert (refused.status, accepted.status) == (429, 201)
    assert accepted.started_monotonic - refused.finished_monotonic >= 1


async def test_timeout_names_the_last_failure(cluster, client):
    cluster.set_fault(refuse_with(ErrorCode.DISK_FULL, 30))
    with pytest.raises(ClusterUnavailableError, match=r"no open round within 1 s.*503 disk_full"):
        await client.get_current_round(timeout_seconds=1)
    assert cluster.count_requests("GET") == 1 + 3


async def test_observer_sees_every_attempt_but_no_token(cluster, client, uploads, attempts):
    await cluster.nodes[0].stop()
    cluster.nodes[1].fault = never_answer
    await client.send_upload(uploads[0])
    await client.close()
    failed, accepted, cancelled = attempts[1:]
    assert (failed.node_url, failed.status, bool(failed.error)) == (cluster.urls[0], None, True)
    assert (accepted.status, accepted.path) == (201, "/v1/sites/bus-17/rounds/1/uploads/1")
    assert accepted.request_body == cluster.bodies[-1]
    assert (cancelled.node_url, cancelled.error) == (cluster.urls[1], "cancelled")
    assert cancelled.started_monotonic < accepted.started_monotonic < cancelled.finished_monotonic
    assert TOKEN not in repr(attempts)


def fail_attempts(monkeypatch, failures, expected_blend_seconds=0.0):
    """Return the node index and the longest next delay, for each (error, duration_seconds).

    An integer error is a response's status.
    """
    monkeypatch.setattr(random, "uniform", max)
    clock = SimpleNamespace(monotonic=lambda: now)
    monkeypatch.setattr(failover, "time", clock)
    now, urls = 0.0, [f"https://node{index}" for index in range(3)]
    ranking = NodeRanking(urls)
    ranking.record_answer(urls[0], ",".join(urls[:2]))
    ranking.expected_blend_seconds = expected_blend_seconds
    plan, results = RetryPlan(ranking), []
    for error, seconds in failures:
        ranking.record_failure(url := plan.choose_node(()))
        status = error if isinstance(error, int) else None
        attempt = SimpleNamespace(
            node_url=url, status=status, headers={}, body=b"", error=error, duration_seconds=seconds
        )
        now += seconds
        delay_seconds = plan.record_failure(attempt, is_sent=bool(status))
        now += delay_seconds
        results.append((urls.index(url), round(delay_seconds, 1)))
    return results


def test_every_timeout_is_followed_by_a_backoff_that_grows_after_the_blend_deadline(monkeypatch):
    results = fail_attempts(monkeypatch, 7 * [("timeout", 10)])
    assert results == [(0, 2), (1, 4), (2, 6), (0, 2), (1, 2), (2, 15), (0, 15)]


def test_site_returns_within_a_third_of_the_time_for_which_nodes_have_refused(monkeypatch):
    delays = [delay for _, delay in fail_attempts(monkeypatch, 150 * [(503, 0)])]
    for elapsed_seconds, delay_seconds in zip(
        itertools.accumulate(delays), delays[1:], strict=False
    ):
        assert delay_seconds <= max(0.4, elapsed_seconds / 3 + 0.2)
    assert delays[-1] == 15


@pytest.mark.parametrize(("expected_blend_seconds", "limit_seconds"), [(0.3, 3), (8, 8), (40, 15)])
def test_larger_fleet_retries_refused_connections_less_often(
    monkeypatch, expected_blend_seconds, limit_seconds
):
    results = fail_attempts(monkeypatch, 300 * [("refused", 0)], expected_blend_seconds)
    assert results[-3:] == [(0, 0), (1, 0), (2, limit_seconds)]


async def test_large_fleet_opens_no_connection_for_a_hedge_of_a_busy_node(cluster, client, uploads):
    cluster.expected_blend_seconds = 10
    await client.get_current_round()
    cluster.nodes[0].fault = delay_responses(2.5)
    await client.send_upload(uploads[0])
    assert [len(node.client_ports) for node in cluster.nodes] == [1, 0, 0]


def test_after_hours_of_timeouts_a_site_still_tries_a_node_every_25_seconds(monkeypatch):
    """Nodes without power time out as a saturated link does, and owe blends 60 s after a start."""
    results = fail_attempts(monkeypatch, 1000 * [("timeout", 10)])
    assert {delay_seconds for _, delay_seconds in results[6:]} == {15}


def test_shed_handshake_after_an_outage_backs_off_anew_and_stays_with_the_owner(monkeypatch):
    results = fail_attempts(monkeypatch, 150 * [("refused", 1e-3)] + 3 * [("reset", 1.1)])
    assert results[147:] == [(0, 0), (1, 0), (2, 3), (0, 2), (0, 2), (0, 2.1)]


@pytest.mark.parametrize(("retry_count", "limit_seconds"), [(1, 0.4), (3, 1.6), (10_000, 3.0)])
def test_backoff_has_full_jitter(retry_count, limit_seconds):
    random.seed(0)
    delays = [draw_backoff_seconds(retry_count, 3.0) for _ in range(500)]
    assert 0 <= min(delays) < 0.05 * limit_seconds
    assert 0.95 * limit_seconds < max(delays) <= limit_seconds


def test_overload_delay_grows_with_the_overload(monkeypatch):
    monkeypatch.setattr(random, "uniform", max)
    delays = [draw_retry_seconds(seconds, 2) for seconds in (0, 21, 29, 40, 60, 600)]
    assert delays == [2, 7, 5, 2, 15, 15]


def test_latency_estimate_ignores_one_outlier_and_follows_a_change():
    estimate = LatencyEstimate()
    results = []
    for sample in (0.3, 9.0, 0.2, 10.0, 11.0):
        estimate.add_sample(sample)
        results.append(estimate.get_seconds())
    assert results == [0.3, 0.3, 0.3, 9.0, 10.0]


async def test_a_connection_that_keeps_refusing_is_replaced(cluster, create_client, uploads):
    """Behind a TCP balancer, the only URL leads to another node on a new connection."""
    node, refuse = cluster.nodes[0], refuse_with(ErrorCode.UNAVAILABLE, 0)
    cluster.owners = [node]

    async def refuse_first_connection(request, handler):
        return await (refuse(request, handler) if len(node.client_ports) == 1 else handler(request))

    node.fault = refuse_first_connection
    await create_client(urls=node.url).send_upload(uploads[0], timeout_seconds=20)
    assert len(node.client_ports) == 2


async def test_site_opens_one_connection_at_a_time_after_a_handshake_has_timed_out(
    cluster, create_client, attempts, monkeypatch
):
    """Two requests run, and each would otherwise be hedged on three connections."""
    monkeypatch.setattr(transport, "CONNECT_TIMEOUT_SECONDS", 1.05)
    monkeypatch.setattr(failover, "MIN_HEDGE_DELAY_SECONDS", 0.05)
    monkeypatch.setattr(failover, "MIN_SECOND_HEDGE_DELAY_SECONDS", 0.05)
    monkeypatch.setattr(failover, "HANDSHAKE_ALLOWANCE_SECONDS", 0)
    monkeypatch.setattr(random, "uniform", min)
    with socket.create_server(("127.0.0.1", 0)) as silent_server:
        url = f"https://127.0.0.1:{silent_server.getsockname()[1]}"
        client = create_client(urls=url, observer=attempts.append)
        assert await client.schedule.probe_current_round(url) is None
        calls = asyncio.gather(client.get_current_round(), client.fetch_blend())
        await wait_until(lambda: len(attempts) >= 3)
        calls.cancel()
        await asyncio.gather(calls, return_exceptions=True)
    for earlier, later in itertools.pairwise(attempts[:3]):
        assert later.started_monotonic >= earlier.finished_monotonic


async def test_site_keeps_a_new_connection_on_which_a_node_asks_it_to_retry(
    cluster, client, uploads
):
    """After a restart, every node has failed recently, and the owner would rank first."""
    await client.get_current_round()
    for url in cluster.urls:
        client.ranking.record_failure(url)

    async def refuse_once(request, handler):
        cluster.nodes[1].fault = None
        return build_problem_response(ErrorCode.UNAVAILABLE, {RETRY_HERE_HEADER: "1"})

    cluster.nodes[1].fault = refuse_once
    assert await client.schedule.probe_current_round(cluster.urls[1]) is None
    await client.send_upload(uploads[0])
    assert [node.count_requests("PUT", "/uploads/1") for node in cluster.nodes] == [0, 1, 0]


def test_shed_handshake_does_not_send_a_site_back_to_a_silent_owner(monkeypatch):
    failures = [("timeout", 10), *3 * [("reset", 1.1)]]
    assert [index for index, _ in fail_attempts(monkeypatch, failures)] == [0, 1, 2, 1]


def test_second_refusal_of_a_hedged_upload_opens_no_connection_to_a_third_node():
    urls = [f"https://node{index}" for index in range(3)]
    ranking = NodeRanking(urls)
    plan, headers = RetryPlan(ranking), {RETRY_HERE_HEADER: "1", "Retry-After": "2"}
    for url in urls[:2]:
        ranking.record_connection(url)
        plan.record_start(url)
    for url in urls[:2]:
        attempt = SimpleNamespace(
            node_url=url, status=503, headers=headers, body=b"", error=None, duration_seconds=1.5
        )
        assert plan.record_failure(attempt, is_sent=True) >= 2


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="retries_keep_a_narrow_link_saturated: after an hour of failures, a site still tries "
    "all three nodes in each backoff of at most 15 s",
)
def test_site_slows_down_to_two_attempts_a_minute_while_every_node_refuses(monkeypatch):
    """A cut-off node closes the connection after its 503, so each attempt is a handshake."""
    delays = [delay for _, delay in fail_attempts(monkeypatch, 1500 * [(503, 0)])]
    with check_promise():
        assert sum(delays[-6:]) >= 180


def test_successive_requests_reach_a_saved_node_behind_many_silent_ones(monkeypatch):
    monkeypatch.setattr(routing, "time", clock := Clock())
    ranking = NodeRanking([f"https://retired{index}" for index in range(7)])
    ranking.import_urls(ranking.export_urls()[0], ["https://saved"])
    for _ in range(7):
        clock.seconds += 15
        ranking.record_failure(RetryPlan(ranking).choose_node(()))
    assert RetryPlan(ranking).choose_node(()) == "https://saved"
