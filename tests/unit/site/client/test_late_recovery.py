"""A client is back in service soon after a second failure, and with a slow clock."""

import asyncio
import time
from datetime import timedelta

import pytest

from protoblend import ClusterUnavailableError
from protoblend.admin.provisioning import certificates
from tests.support.mock_cluster import (
    MockCluster,
    never_answer,
)
from tests.support.promises import BrokenPromiseError, check_promise


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="second_failure_is_noticed_late: soon after a failure, a client opens no standby "
    "connection for 5 to 40 s",
)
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
    with check_promise(TimeoutError):
        await asyncio.wait_for(client.wait_for_blend(), 4)


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="slow_site_clock_stays_offline: a clock between the start of the CA and that of a "
    "certificate rejects it",
)
async def test_site_whose_clock_precedes_a_renewal_connects(create_client, tmp_path, monkeypatch):
    authority, key = (
        certificates.create_authority(tmp_path),
        certificates.create_key(tmp_path / "server.key"),
    )
    # A site whose clock is a month slow sees a certificate that starts in a month.
    monkeypatch.setattr(certificates, "CLOCK_SKEW_ALLOWANCE", timedelta(days=-30))
    certificate = authority.issue_certificate(key, "mock", [], certificates.SERVER_USAGES)
    certificates.write_certificates(tmp_path / "server.pem", [certificate])
    async with MockCluster(tmp_path) as renewed:
        client = create_client(urls=renewed.urls, ca=renewed.ca_path)
        with check_promise(ClusterUnavailableError):
            await client.get_current_round(timeout_seconds=2)
