import asyncio
import concurrent.futures

import pytest

from protoblend import SiteClient
from tests.support.cluster import wait_until
from tests.support.mock_cluster import SITE_ID, TOKEN


@pytest.fixture
def blocking_client(cluster):
    with SiteClient(SITE_ID, TOKEN, cluster.urls, ca=cluster.ca_path, state_path=None) as client:
        yield client


async def test_blocking_client_runs_a_round(cluster, blocking_client, uploads):
    cluster.schedule_close(1)
    receipt, blend = await asyncio.to_thread(blocking_client.run_round, uploads[0])
    assert (blocking_client.last_receipt, blocking_client.last_blend) == (receipt, blend)
    assert blend == cluster.build_blend(1)


async def test_close_ends_a_call_in_another_thread(cluster, blocking_client, uploads):
    def run_round():
        with pytest.raises(concurrent.futures.CancelledError):
            blocking_client.run_round(uploads[0])

    task = asyncio.create_task(asyncio.to_thread(run_round))
    await wait_until(lambda: cluster.count_requests("GET", "/blend"))
    blocking_client.close()
    await task
    with pytest.raises(ValueError, match="the client is closed"):
        blocking_client.fetch_blend()
