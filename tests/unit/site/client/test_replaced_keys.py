"""What a site sends to a server with a replaced key, or with a certificate of an expired CA."""

import asyncio
import contextlib
import functools
import shutil
from datetime import timedelta

import aiofastnet
import pytest

from protoblend import ClusterUnavailableError
from protoblend.admin.provisioning import bundles, certificates
from tests.support.mock_cluster import MockCluster, write_server_certificates


@pytest.mark.parametrize("uses_aiofastnet", [False, True])
async def test_slow_clock_still_refuses_an_expired_ca(
    create_client, tmp_path, monkeypatch, uses_aiofastnet
):
    if uses_aiofastnet:
        loop = asyncio.get_running_loop()
        create_connection = functools.partial(aiofastnet.create_connection, loop)
        monkeypatch.setattr(loop, "create_connection", create_connection)

    def create_cluster(name, start_days, end_days):
        monkeypatch.setattr(certificates, "CLOCK_SKEW_ALLOWANCE", timedelta(days=-start_days))
        monkeypatch.setattr(certificates, "AUTHORITY_LIFETIME", timedelta(days=end_days))
        (tmp_path / name).mkdir()
        return MockCluster(write_server_certificates(tmp_path / name), node_count=1)

    # A CA that has not started proves that the site's clock is slow.
    async with create_cluster("old", -9, -1) as expired, create_cluster("new", 30, 900) as current:
        ca_path = tmp_path / "trusted.pem"
        ca_path.write_bytes(expired.ca_path.read_bytes() + current.ca_path.read_bytes())
        assert (await create_client(urls=current.urls, ca=ca_path).get_current_round()).round == 1
        with pytest.raises(ClusterUnavailableError, match="certificate has expired"):
            await create_client(urls=expired.urls, ca=ca_path).get_current_round(2)
    assert expired.nodes[0].requests == []


@pytest.mark.parametrize(("name", "is_accepted"), [("server", True), ("node", False)])
async def test_node_certificate_is_refused_without_a_cutoff_time(
    create_client, tmp_path, name, is_accepted
):
    """Nodes that present certificates of the operator's own CA announce no cutoff time."""
    bundles.create_cluster(tmp_path, ["127.0.0.1"])
    for suffix in ("pem", "key"):
        shutil.copy(tmp_path / f"node1/{name}.{suffix}", tmp_path / f"server.{suffix}")
    async with MockCluster(tmp_path, node_count=1) as server:
        client = create_client(urls=server.urls, ca=server.ca_path)
        with contextlib.suppress(ClusterUnavailableError):
            await client.get_current_round(30 if is_accepted else 1)
    assert bool(server.nodes[0].requests) == is_accepted
