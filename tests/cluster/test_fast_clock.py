"""Commands that issue certificates while their own clock, or every clock, is fast."""

import time

import pytest
from msgspec.structs import replace

from protoblend.admin.client.api import AdminClient
from protoblend.admin.errors import AdminError
from protoblend.admin.provisioning import certificates
from protoblend.admin.provisioning.cluster_keys import fetch_cluster_keys
from protoblend.admin.provisioning.node_rotation import rotate_node_keys
from protoblend.cli.certificates import issue_certificate, renew_certificates
from protoblend.cli.nodes import add_node, set_public_url
from protoblend.cli.secrets import rotate_node_keys as run_rotation
from protoblend.config.generations import get_start_time
from tests.cluster.test_directory_copies import copy_directory
from tests.support.certificates import DAY_SECONDS, is_token_sent, write_server_pair
from tests.support.cluster import run_cli
from tests.support.operations import enroll_sites, run_round

COMMANDS = {
    "renew": lambda directory: renew_certificates(directory, ["localhost"]),
    "issue": lambda directory: issue_certificate(directory, ["lb"], directory / "node1/lb.pem"),
    "add": lambda directory: add_node(directory, worker=True, host="127.0.0.1:7990"),
    "set-public-url": lambda directory: set_public_url("https://localhost", directory),
    "rotate": run_rotation,
}


def advance_clock(patch, day_count):
    """Only this process has the fast clock."""
    get_time = time.time
    patch.setattr(time, "time", lambda: get_time() + day_count * DAY_SECONDS)


def read_certificates(directory):
    paths = (path for path in directory.glob("*/*.pem") if path.name != "ca.pem")
    return {certificates.load_certificates(path)[0] for path in paths}


@pytest.mark.parametrize("command", COMMANDS)
def test_certificate_times_come_from_the_cluster(start_cluster, tmp_path, monkeypatch, command):
    directory = copy_directory(start_cluster(1, 1), tmp_path / "operator").directory
    old_certificates = read_certificates(directory)
    with monkeypatch.context() as patch:
        advance_clock(patch, 400)
        with pytest.raises(AdminError, match=r"differs from the cluster's by \+400 days"):
            COMMANDS[command](directory)
    assert read_certificates(directory) == old_certificates
    with monkeypatch.context() as patch:
        advance_clock(patch, 30)
        COMMANDS[command](directory)
    new_certificates = read_certificates(directory) - old_certificates
    assert new_certificates
    for certificate in new_certificates:
        assert get_start_time(certificate) < time.time() - 6 * DAY_SECONDS
        lifetime_days = (certificate.not_valid_after_utc.timestamp() - time.time()) / DAY_SECONDS
        assert lifetime_days == pytest.approx(730, abs=0.1)


def test_a_renewal_that_reaches_no_node_writes_no_future_certificate(
    start_cluster, tmp_path, monkeypatch
):
    directory = copy_directory(start_cluster(1, start=False), tmp_path / "operator").directory
    old_certificates = read_certificates(directory)
    with monkeypatch.context() as patch:
        advance_clock(patch, 30)
        renew_certificates(directory)
    assert len(new_certificates := read_certificates(directory) - old_certificates) == 2
    assert max(map(get_start_time, new_certificates)) < time.time()


async def test_a_rotation_under_a_shared_fast_clock_locks_out_nobody(start_cluster, monkeypatch):
    local = start_cluster(1)
    tokens = enroll_sites(local.cluster)
    async with AdminClient(local.cluster) as admin:
        get_status = admin.get_status

        async def get_fast_status(*arguments):
            return replace(await get_status(*arguments), unix_time=time.time())

        admin.get_status = get_fast_status
        with monkeypatch.context() as patch:
            advance_clock(patch, 500)
            await rotate_node_keys(admin, print)
    run_round(local.cluster, tokens)
    run_cli("secrets", "rotate", "nodes", "--cluster", local.directory)


async def test_a_rotation_refuses_another_directorys_certificate_from_a_fast_clock(
    start_cluster, tmp_path, monkeypatch
):
    local = start_cluster(1)
    other = copy_directory(local, tmp_path / "other")
    async with AdminClient(other) as admin:
        with monkeypatch.context() as patch:
            advance_clock(patch, 3)
            authority = (await fetch_cluster_keys(admin)).load_authority()
            server_directory = write_server_pair(tmp_path / "balancer", authority)
    assert await is_token_sent(server_directory, local.cluster.ca_path)
    run_cli("secrets", "rotate", "nodes", "--cluster", local.directory)
    assert not await is_token_sent(server_directory, local.cluster.ca_path)
