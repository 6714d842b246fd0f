"""Rotations of node keys after a fast clock, with nodes or commands of release 0.3.0."""

import contextlib
import shutil
import time
from datetime import UTC, datetime, timedelta
from types import SimpleNamespace

import pytest

from protoblend import AsyncSiteClient, AuthenticationError, ClusterUnavailableError, create_upload
from protoblend.admin.client.api import AdminClient
from protoblend.admin.errors import AdminError
from protoblend.admin.provisioning import certificates
from protoblend.admin.provisioning.bundles import plan_cluster
from protoblend.admin.provisioning.launcher import LocalCluster
from protoblend.admin.provisioning.node_rotation import rotate_node_keys
from tests.support.cluster import run_cli
from tests.support.mock_cluster import MockCluster
from tests.support.operations import enroll_sites
from tests.support.promises import BrokenPromiseError, check_promise
from tests.support.released import create_released_environment


def advance_clock(monkeypatch, day_count):
    clock_time = datetime.now(UTC) + timedelta(days=day_count)
    clock = SimpleNamespace(now=lambda _: clock_time, fromtimestamp=datetime.fromtimestamp)
    monkeypatch.setattr(certificates, "datetime", clock)


async def test_a_fast_clock_rotates_no_key_of_a_released_node(tmp_path, monkeypatch):
    directory, environment = tmp_path / "cluster", create_released_environment("0.3.0")
    (node,) = plan_cluster([None], []).nodes
    run_cli("cluster", "init", directory, f"--host={node.host}:{node.port}", env=environment)
    local, key_path = LocalCluster(directory), directory / node.name / "server.key"
    key = key_path.read_bytes()
    with contextlib.ExitStack() as stack:
        stack.callback(local.stop)
        local.start_node(node.name, environment)
        local.wait_until_ready()
        advance_clock(monkeypatch, 8)
        async with AdminClient(local.cluster) as client:
            balancer_status = await client.get_balancer_status(node.url, timeout_seconds=30)
            assert balancer_status.unix_time == pytest.approx(time.time(), abs=60)
            with pytest.raises(AdminError, match="clock is 8 days ahead of the cluster's"):
                await rotate_node_keys(client, pytest.fail)
        assert key_path.read_bytes() == key
        run_cli("secrets", "rotate", "nodes", "--cluster", directory)
        assert key_path.read_bytes() != key


DROPS_REVOCATIONS = pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="released_renewal_drops_revocations: 0.3.0 issues no `.revoked.invalid` names",
)


@pytest.mark.parametrize("is_renewed_again", [True, pytest.param(False, marks=DROPS_REVOCATIONS)])
async def test_a_site_refuses_a_revoked_certificate_after_a_renewal_by_0_3_0(
    start_cluster, tmp_path, monkeypatch, is_renewed_again
):
    local = start_cluster(1)
    option, ca_path = ("--cluster", local.directory), shutil.copy(local.cluster.ca_path, tmp_path)
    token = enroll_sites(local.cluster, 1)["bus-0"]
    with monkeypatch.context() as patch:
        advance_clock(patch, 30)
        key = certificates.create_key(tmp_path / "server.key")
        authority = certificates.load_authority(local.directory)
        replaced = authority.issue_certificate(key, "node1", [], certificates.SERVER_USAGES)
    certificates.write_certificates(tmp_path / "server.pem", [replaced])
    run_cli("secrets", "rotate", "nodes", *option)
    run_cli("certificates", "renew", *option, env=create_released_environment("0.3.0"))
    if is_renewed_again:
        run_cli("certificates", "renew", *option)
    # The node must present the last certificate before the site connects.
    local.stop()
    local.start()
    local.wait_until_ready()

    options = {"ca": ca_path, "state_path": tmp_path / "state"}
    async with AsyncSiteClient("bus-0", token, local.cluster.urls, **options) as client:
        await client.send_upload(create_upload("test", [0], [9], [[1.0] * 4]))
    async with (
        MockCluster(tmp_path, node_count=1) as server,
        AsyncSiteClient("bus-0", token, server.urls, **options) as client,
    ):
        with contextlib.suppress(ClusterUnavailableError, AuthenticationError):
            await client.get_current_round(3)
    with check_promise():
        assert server.nodes[0].requests == []
