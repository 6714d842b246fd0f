"""Nodes and sites that have missed a rotation of the node keys."""

import asyncio
import contextlib
import shutil
import subprocess
import sys

import pytest

from protoblend import AsyncSiteClient, ClusterUnavailableError
from protoblend.admin.client.api import AdminClient
from protoblend.admin.client.status import ClusterStatus
from protoblend.admin.provisioning import certificates
from protoblend.admin.provisioning.certificates import generate_key, load_authority
from protoblend.admin.provisioning.launcher import LocalCluster
from protoblend.admin.provisioning.node_rotation import rotate_node_keys
from protoblend.config.ca_signatures import create_ca_signature, is_ca_signature_valid
from protoblend.config.cluster import load_cluster
from protoblend.config.node import load_node_bundle
from protoblend.protocol.errors import ProblemError
from tests.cluster.test_dashboard import wait_until_listening
from tests.support.cluster import create_own_certificate, run_cli
from tests.support.mock_cluster import SITE_ID, TOKEN, MockCluster
from tests.support.promises import BrokenPromiseError, check_promise
from tests.support.released import create_released_environment


@pytest.fixture(scope="module")
def machine_directory(tmp_path_factory):
    """Holds the bundle from which node3 runs, which no command can write."""
    return tmp_path_factory.mktemp("machine")


@pytest.fixture(scope="module")
def local(start_module_cluster, machine_directory):
    """node3 is down, and has missed the rotations of the node keys and of the admin token."""
    local = start_module_cluster()
    run_cli("sites", "enroll", "bus", "--cluster", local.directory)
    local.kill_node("node3")
    shutil.copytree(
        local.directory,
        machine_directory,
        ignore=shutil.ignore_patterns("data", "node[12]"),
        dirs_exist_ok=True,
    )
    (local.directory / "node3/data").rename(machine_directory / "node3/data")
    for secret in ("nodes", "admin"):
        run_cli("secrets", "rotate", secret, "--cluster", local.directory)
    yield local
    LocalCluster(machine_directory).stop(["node3"])


OLD_CA_FILE_FAILS = pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="new_site_trusts_replaced_key: a site with an older ca.pem learns of a rotation only "
    "from a node with a new certificate",
)


@pytest.mark.parametrize("is_ca_file_current", [True, pytest.param(False, marks=OLD_CA_FILE_FAILS)])
async def test_new_site_sends_no_token_to_a_server_with_a_replaced_key(
    local, machine_directory, tmp_path, is_ca_file_current
):
    for name in ("server.pem", "server.key"):
        shutil.copy(machine_directory / "node3" / name, tmp_path)
    shutil.copy(
        (local.directory if is_ca_file_current else machine_directory) / "ca.pem",
        tmp_path / "ca.pem",
    )
    async with (
        MockCluster(tmp_path, node_count=1) as outdated,
        AsyncSiteClient(
            SITE_ID, TOKEN, outdated.urls, ca=outdated.ca_path, state_path=None
        ) as client,
    ):
        with contextlib.suppress(ClusterUnavailableError):
            await client.get_current_round()
    with check_promise():
        assert outdated.nodes[0].requests == []


SITE_PROGRAM = """
import contextlib, sys, protoblend
site_id, token, url, ca = sys.argv[1:]
with protoblend.SiteClient(site_id, token, url, ca=ca, state_path=None) as client:
    with contextlib.suppress(protoblend.ClusterUnavailableError):
        client.get_current_round()
"""


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="released_site_trusts_replaced_key: 0.2.0 knows no cutoff time, and 0.3.0 does not read "
    "it from ca.pem",
)
@pytest.mark.parametrize("version", ["0.2.0", "0.3.0"])
async def test_released_site_sends_no_token_to_a_server_with_a_replaced_key(
    local, machine_directory, tmp_path, version
):
    for path in (*machine_directory.glob("node3/server.*"), local.directory / "ca.pem"):
        shutil.copy(path, tmp_path)
    environment = create_released_environment(version)
    async with MockCluster(tmp_path, node_count=1) as outdated:
        arguments = SITE_ID, TOKEN, outdated.urls[0], outdated.ca_path
        command = [sys.executable, "-c", SITE_PROGRAM, *arguments]
        await asyncio.to_thread(subprocess.run, command, env=environment, check=True)
    with check_promise():
        assert outdated.nodes[0].requests == []


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="site_trusts_replaced_own_key: only the operator's CA can revoke its certificates",
)
async def test_site_sends_no_token_to_a_replaced_key_of_the_operators_ca(start_cluster, tmp_path):
    local, directory = start_cluster(1), tmp_path / "own"
    chain_path, key_path, ca_path = create_own_certificate(directory, "127.0.0.1")
    options = "--certificate", chain_path, "--key", key_path, "--ca", ca_path
    run_cli("certificates", "install", *options, "--cluster", local.directory)
    chain_path.rename(directory / "server.pem")
    key_path.rename(directory / "server.key")
    certificate = load_authority(directory).issue_certificate(
        certificates.create_key(key_path), "own", [], certificates.SERVER_USAGES
    )
    certificates.write_certificates(chain_path, [certificate])
    run_cli("certificates", "install", *options, "--cluster", local.directory)
    run_cli("secrets", "rotate", "nodes", "--cluster", local.directory)
    trusted_path = local.directory / "trusted.pem"
    async with (
        MockCluster(directory, node_count=1) as outdated,
        AsyncSiteClient(SITE_ID, TOKEN, outdated.urls, ca=trusted_path, state_path=None) as client,
    ):
        with contextlib.suppress(ClusterUnavailableError):
            await client.get_current_round()
    with check_promise():
        assert outdated.nodes[0].requests == []


async def test_node_that_also_missed_the_admin_rotation_is_readmitted(local, machine_directory):
    command = (
        "secrets",
        "rotate",
        "nodes",
        "--trust-outdated",
        "node3",
        "--cluster",
        local.directory,
    )
    assert "does not answer" in run_cli(*command, expected_status=1).stderr
    machine, node = LocalCluster(machine_directory), local.cluster.get_node("node3")
    machine.start_node("node3")
    wait_until_listening(node)
    cutoff_time = load_authority(local.directory).cutoff_time
    key, cluster_id = load_authority(local.directory).key, local.cluster.config.cluster_id
    async with AdminClient(load_cluster(local.directory), outdated_names=["node3"]) as admin:
        for signature in (
            "",
            "not hexadecimal",
            create_ca_signature(key, cluster_id, "node2", cutoff_time),
            create_ca_signature(key, "other", "node3", cutoff_time),
            create_ca_signature(generate_key(), cluster_id, "node3", cutoff_time),
            "9" + create_ca_signature(key, cluster_id, "node3", cutoff_time),
        ):
            admin.ca_signatures = {"node3": signature}
            with pytest.raises(ProblemError):
                await admin.get_node_key_state(node)
        signature = create_ca_signature(key, cluster_id, "node3", cutoff_time)
        admin.ca_signatures = {"node3": signature}
        assert (await admin.get_node_key_state(node)).name == "node3"
    old_key = (machine_directory / "node3/node.key").read_bytes()
    run_cli(*command)
    assert (machine_directory / "node3/node.key").read_bytes() != old_key
    machine.wait_until_ready(["node3"])
    assert not is_ca_signature_valid(load_node_bundle(machine_directory / "node3"), signature)


def test_ca_signature_expires_with_its_own_rotation(local):
    authority, cluster_id = load_authority(local.directory), local.cluster.config.cluster_id
    signature = create_ca_signature(authority.key, cluster_id, "node1", authority.cutoff_time)
    assert not is_ca_signature_valid(load_node_bundle(local.directory / "node1"), signature)


@pytest.mark.parametrize("is_ready", [True, False])
async def test_ca_signature_is_valid_for_every_pass(start_cluster, monkeypatch, is_ready):
    local = start_cluster(1)
    bundle = load_node_bundle(local.directory / "node1")
    if not is_ready:
        monkeypatch.setattr(ClusterStatus, "is_ready", lambda status, name: False)
    async with AdminClient(local.cluster, outdated_names=["node1"]) as admin:
        set_node_keys = admin.set_node_keys

        async def check_signature_and_set_keys(node, keys):
            assert is_ca_signature_valid(bundle, admin.ca_signatures["node1"])
            await set_node_keys(node, keys)

        admin.set_node_keys = check_signature_and_set_keys
        assert await rotate_node_keys(admin, print) == []
    assert not is_ca_signature_valid(bundle, admin.ca_signatures["node1"])
