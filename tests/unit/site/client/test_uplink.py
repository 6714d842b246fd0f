import asyncio
import contextlib

import pytest

from protoblend import ClusterUnavailableError
from protoblend.site.client import failover, requests
from tests.support.cluster import wait_until
from tests.support.mock_cluster import is_upload, never_answer


@pytest.fixture(autouse=True)
def shorten_timeouts(monkeypatch):
    monkeypatch.setattr(requests, "UPLOAD_TIMEOUT_SECONDS", 3)
    monkeypatch.setattr(failover, "MIN_HEDGE_DELAY_SECONDS", 0.2)
    monkeypatch.setattr(failover, "MIN_SECOND_HEDGE_DELAY_SECONDS", 0.4)
    monkeypatch.setattr(failover, "HANDSHAKE_ALLOWANCE_SECONDS", 0)


def create_slow_uplink():
    """Return a fault under which an upload arrives only if it is alone after 1.5 s."""
    upload_count = 0

    async def fault(request, handler):
        nonlocal upload_count
        if is_upload(request):
            upload_count += 1
            try:
                await asyncio.sleep(1.5)
                if upload_count > 1:
                    await never_answer(request, handler)
            finally:
                upload_count -= 1
        return await handler(request)

    return fault


@pytest.mark.parametrize(("call_count", "timeout_seconds"), [(1, 20), (20, 1)])
async def test_upload_that_needs_the_whole_uplink_gets_a_receipt(
    cluster, client, uploads, call_count, timeout_seconds
):
    cluster.set_fault(create_slow_uplink())
    for _ in range(call_count):
        with contextlib.suppress(ClusterUnavailableError):
            await client.send_upload(uploads[0], timeout_seconds)
    assert client.last_receipt
    assert call_count > 1 or cluster.count_requests("PUT") <= 4
    assert cluster.uploads == {(1, 1): uploads[0]}


@pytest.mark.parametrize("silent_count", [1, 3])
async def test_uploads_are_hedged_again_after_timeouts_on_a_fast_uplink(
    cluster, client, uploads, attempts, monkeypatch, silent_count
):
    async def stall_once(request, handler):
        cluster.set_fault(None)
        await never_answer(request, handler)

    for node in cluster.nodes[:silent_count]:
        node.fault = never_answer
    task = asyncio.create_task(client.send_upload(uploads[0]))
    await wait_until(lambda: any(attempt.error == "timeout" for attempt in attempts))
    cluster.set_fault(None)
    await task
    monkeypatch.setattr(requests, "UPLOAD_TIMEOUT_SECONDS", 30)
    cluster.set_fault(stall_once)
    assert (await client.send_upload(uploads[1], timeout_seconds=20)).sequence == 2
