import asyncio
import functools
import ssl
from datetime import timedelta

import aiofastnet
import pytest
from aiohttp import web

from protoblend import ClusterUnavailableError, create_ssl_context
from protoblend.admin.provisioning import certificates
from protoblend.protocol.errors import ErrorCode
from protoblend.protocol.messages import OWNERS_HEADER
from tests.support.certificates import set_released_clock
from tests.support.cluster import wait_until
from tests.support.mock_cluster import (
    MockCluster,
    answer_with,
    build_problem_response,
    write_server_certificates,
)


@pytest.fixture
async def foreign_cluster(tmp_path):
    """Nodes whose certificates come from another CA."""
    async with MockCluster(write_server_certificates(tmp_path), node_count=1) as cluster:
        yield cluster


async def test_advertised_node_of_another_ca_gets_no_request(
    cluster, foreign_cluster, create_client, uploads, attempts
):
    cluster.owners = [foreign_cluster.nodes[0], cluster.nodes[0]]
    client = create_client()
    await client.get_current_round()
    cluster.set_fault(answer_with(lambda: build_problem_response(ErrorCode.UNAVAILABLE)))
    task = asyncio.create_task(client.send_upload(uploads[0]))
    await wait_until(lambda: len(attempts) > 2, 20, 0.01)
    task.cancel()
    assert "certificate verify failed" in attempts[2].error
    assert foreign_cluster.nodes[0].requests == []


async def test_advertised_plain_http_url_is_ignored(cluster, create_client, uploads, attempts):
    async def advertise_http(request, handler):
        response = await handler(request)
        response.headers[OWNERS_HEADER] = cluster.urls[1].replace("https", "http")
        return response

    cluster.set_fault(advertise_http)
    await create_client(urls=cluster.urls[0]).send_upload(uploads[0])
    assert {attempt.node_url for attempt in attempts} == {cluster.urls[0]}


async def test_redirect_and_proxy_settings_are_not_followed(cluster, create_client, monkeypatch):
    monkeypatch.setenv("HTTPS_PROXY", cluster.urls[2])
    monkeypatch.setenv("NO_PROXY", "")
    location = {"Location": cluster.urls[1] + "/v1/rounds/current"}
    cluster.nodes[0].fault = answer_with(lambda: web.Response(status=307, headers=location))
    with pytest.raises(ClusterUnavailableError, match="status 307"):
        await create_client(urls=cluster.urls[0]).get_current_round(timeout_seconds=0.5)
    assert cluster.nodes[1].requests == cluster.nodes[2].requests == []


@pytest.mark.parametrize("uses_aiofastnet", [False, True])
async def test_clock_before_the_ca_still_connects_only_to_that_ca(
    create_client, cluster, tmp_path, monkeypatch, uses_aiofastnet
):
    if uses_aiofastnet:
        loop = asyncio.get_running_loop()
        create_connection = functools.partial(aiofastnet.create_connection, loop)
        monkeypatch.setattr(loop, "create_connection", create_connection)
    # Certificates that start in 50 years are what a site sees when it boots in 1970.
    monkeypatch.setattr(certificates, "CLOCK_SKEW_ALLOWANCE", timedelta(days=-50 * 365))
    monkeypatch.setattr(certificates, "AUTHORITY_LIFETIME", timedelta(days=70 * 365))
    monkeypatch.setattr(certificates, "CERTIFICATE_LIFETIME", timedelta(days=52 * 365))
    async with MockCluster(write_server_certificates(tmp_path)) as future:
        context = create_ssl_context(future.ca_path)
        assert (await create_client(urls=future.urls, ca=context).get_current_round()).round == 1
        with pytest.raises(ClusterUnavailableError, match="CERTIFICATE_VERIFY_FAILED"):
            await create_client(urls=cluster.urls, ca=context).get_current_round(0.5)
        strict_context = ssl.create_default_context(cafile=future.ca_path)
        with pytest.raises(ClusterUnavailableError, match="not yet valid"):
            await create_client(urls=future.urls, ca=strict_context).get_current_round(0.5)


async def test_expired_certificate_is_refused_once_the_clock_is_set(
    create_client, tmp_path, monkeypatch
):
    monkeypatch.setattr(certificates, "CERTIFICATE_LIFETIME", timedelta(days=-1))
    async with MockCluster(write_server_certificates(tmp_path)) as expired:
        client = create_client(urls=expired.urls, ca=expired.ca_path)
        with monkeypatch.context() as patch:
            patch.setattr("time.time", lambda: 5.0)
            await client.get_current_round()
        await client.disconnect()
        with pytest.raises(ClusterUnavailableError, match="certificate has expired"):
            await client.get_current_round(timeout_seconds=0.5)


async def test_clock_before_a_renewal_connects_but_refuses_expired_and_foreign_certificates(
    create_client, cluster, tmp_path, monkeypatch
):
    def create_cluster(start_days, end_days):
        issuer = set_released_clock(authority, start_days + 7)
        monkeypatch.setattr(certificates, "CERTIFICATE_LIFETIME", timedelta(days=end_days))
        certificate = issuer.issue_certificate(key, "mock", [], certificates.SERVER_USAGES)
        certificates.write_certificates(tmp_path / "server.pem", [certificate])
        return MockCluster(tmp_path)

    authority = certificates.create_authority(tmp_path)
    key = certificates.create_key(tmp_path / "server.key")
    context, foreign_context = map(create_ssl_context, (tmp_path / "ca.pem", cluster.ca_path))
    default_flags = foreign_context.verify_flags
    # A site whose clock is a month slow sees a certificate that starts in a month.
    async with create_cluster(30, 700) as renewed:
        assert (await create_client(urls=renewed.urls, ca=context).get_current_round(2)).round == 1
        with pytest.raises(ClusterUnavailableError, match="CERTIFICATE_VERIFY_FAILED"):
            await create_client(urls=renewed.urls, ca=foreign_context).get_current_round(1)
    assert foreign_context.verify_flags == default_flags
    async with create_cluster(-5, -1) as expired:
        with pytest.raises(ClusterUnavailableError, match="certificate has expired"):
            await create_client(urls=expired.urls, ca=context).get_current_round(1)
        assert expired.count_requests("GET") == 0
    with pytest.raises(ClusterUnavailableError, match="CERTIFICATE_VERIFY_FAILED"):
        await create_client(ca=context).get_current_round(1)


def create_unverified_context():
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    return context


@pytest.mark.parametrize(
    ("overrides", "message"),
    [
        ({"urls": "http://127.0.0.1:1"}, "must have the form https://"),
        ({"urls": ["127.0.0.1:1"]}, "must have the form https://"),
        ({"urls": "https://127.0.0.1:port"}, "must have the form https://"),
        ({"urls": []}, "at least one node"),
        ({"ca": create_unverified_context()}, "verifies certificates"),
        ({"ca": "missing.pem"}, "cannot load the CA certificate missing.pem"),
        ({"token": "first\nsecond"}, "token must be"),
        ({"proxy": "socks5://127.0.0.1:1"}, "proxy must have the form"),
        ({"token": ""}, "token must be"),
        ({"site_id": "../bus"}, "site_id '../bus' must be"),
    ],
)
async def test_unsafe_or_invalid_argument_is_refused(create_client, overrides, message):
    with pytest.raises(ValueError, match=message):
        create_client(**overrides)
