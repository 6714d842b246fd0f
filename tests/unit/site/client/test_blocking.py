import asyncio
import concurrent.futures
import inspect
import threading

import numpy as np
import pytest

from protoblend import AsyncSiteClient, AuthenticationError, SiteClient, create_upload
from protoblend.protocol.deltas import DELTA_UPLOADS_HEADER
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


def test_blocking_client_takes_every_option_of_the_asynchronous_one():
    assert list(inspect.signature(SiteClient).parameters) == list(
        inspect.signature(AsyncSiteClient).parameters
    )


async def test_blocking_client_sends_deltas(cluster):
    cluster.extra_round_headers = {DELTA_UPLOADS_HEADER: "1"}
    upload = create_upload("space", [0], [3], np.random.default_rng(0).normal(size=(1, 256)))
    options = {"ca": cluster.ca_path, "state_path": None, "sends_deltas": True}
    with SiteClient(SITE_ID, TOKEN, cluster.urls, **options) as client:
        for _ in range(2):
            await asyncio.to_thread(client.send_upload, upload)
            cluster.close_round()
    assert cluster.uploads[2, 1] == upload
    assert len(cluster.bodies[-1]) < 200


async def call_in_daemon_thread(function):
    """Unlike `asyncio.to_thread`, a deadlock fails the test and does not hang the exit."""
    results = []
    (thread := threading.Thread(target=lambda: results.append(function()), daemon=True)).start()
    await wait_until(lambda: not thread.is_alive())
    return results[0]


async def test_upload_function_may_call_its_client(cluster, uploads):
    def send_upload():
        with SiteClient(
            SITE_ID, TOKEN, cluster.urls, ca=cluster.ca_path, state_path=None
        ) as client:
            return client.send_upload(lambda: uploads[client.get_current_round().round])

    assert (await call_in_daemon_thread(send_upload)).round == 1
    assert cluster.uploads[1, 1] == uploads[1]


async def test_token_function_that_calls_its_client_gets_an_error(cluster):
    def fetch_blend():
        options = {"ca": cluster.ca_path, "state_path": None}
        client = SiteClient(SITE_ID, lambda: client.fetch_blend(), cluster.urls, **options)
        with client, pytest.raises(AuthenticationError) as error:
            client.fetch_blend()
        return str(error.value)

    assert "cannot wait for its own client" in await call_in_daemon_thread(fetch_blend)
