"""Nodes and sites that have missed a rotation of the node keys."""

import asyncio
import shutil
import subprocess
import sys

import pytest

from protoblend import AsyncSiteClient, create_upload
from protoblend.admin.client.api import AdminClient
from protoblend.admin.client.status import ClusterStatus
from protoblend.admin.provisioning.certificates import (
    SERVER_USAGES,
    generate_key,
    load_authority,
    load_generated_key,
    write_certificates,
)
from protoblend.admin.provisioning.launcher import LocalCluster
from protoblend.admin.provisioning.node_rotation import rotate_node_keys
from protoblend.config.ca_signatures import create_ca_signature, is_ca_signature_valid
from protoblend.config.cluster import load_cluster
from protoblend.config.node import load_node_bundle
from protoblend.protocol.errors import ProblemError
from tests.cluster.test_dashboard import wait_until_listening
from tests.cluster.test_directory_copies import copy_directory
from tests.support.certificates import is_token_sent, write_server_pair
from tests.support.cluster import create_own_certificate, run_cli
from tests.support.mock_cluster import SITE_ID, TOKEN, MockCluster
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


@pytest.mark.parametrize("source", ["ca.pem", "a node", None])
async def test_a_site_that_knows_of_a_rotation_sends_no_token_to_a_replaced_key(
    local, machine_directory, tmp_path, source
):
    """Without a source, the site has exactly the inputs with which it had to accept that key."""
    ca_path = (local.directory if source == "ca.pem" else machine_directory) / "ca.pem"
    if source == "a node":
        async with (
            MockCluster(local.directory / "node1", node_count=1) as server,
            AsyncSiteClient(
                SITE_ID, TOKEN, server.urls, ca=ca_path, state_path=tmp_path / "state"
            ) as client,
        ):
            await client.send_upload(create_upload("test", [0], [9], [[1.0] * 4]))
    is_sent = await is_token_sent(machine_directory / "node3", ca_path, tmp_path / "state")
    assert is_sent == (source is None)


SITE_PROGRAM = """
import contextlib, sys, protoblend
site_id, token, ca, state_path, *urls = sys.argv[1:]
for url in urls:
    with protoblend.SiteClient(site_id, token, url, ca=ca, state_path=state_path) as client:
        with contextlib.suppress(protoblend.ClusterUnavailableError):
            client.get_current_round(3)
            client.send_upload(protoblend.create_upload("test", [0], [9], [[1.0] * 4]))
"""


@pytest.mark.parametrize("is_ca_file_current", [False, True])
async def test_a_site_of_0_3_1_learns_of_a_rotation(
    local, machine_directory, tmp_path, is_ca_file_current
):
    ca_path = (local.directory if is_ca_file_current else machine_directory) / "ca.pem"
    async with (
        MockCluster(local.directory / "node1", node_count=1) as current,
        MockCluster(machine_directory / "node3", node_count=1) as outdated,
    ):
        urls = outdated.urls + current.urls if is_ca_file_current else current.urls + outdated.urls
        command = [sys.executable, "-c", SITE_PROGRAM, SITE_ID, TOKEN, ca_path, tmp_path / "state"]
        environment = create_released_environment("0.3.1")
        await asyncio.to_thread(subprocess.run, command + urls, env=environment, check=True)
    assert current.nodes[0].requests != []
    assert outdated.nodes[0].requests == []


async def test_site_sends_no_token_to_a_replaced_key_of_the_operators_ca(start_cluster, tmp_path):
    local = start_cluster(1, 1)
    ca_path = create_own_certificate(tmp_path / "own", "127.0.0.1")[2]
    old, new = (write_server_pair(tmp_path / name, load_authority(ca_path.parent)) for name in "ab")

    def install_pair(directory, *names, **options):
        files = "--certificate", directory / "server.pem", "--key", directory / "server.key"
        command = "certificates", "install", *names, *files, "--ca", ca_path
        return run_cli(*command, "--cluster", local.directory, **options)

    install_pair(old)
    for name in ("node1", "worker1"):
        install_pair(new, name)
        run_cli("secrets", "rotate", "nodes", "--cluster", local.directory)
        # Until the second installation, the worker serves the old certificate.
        assert await is_token_sent(old, local.directory / "trusted.pem") == (name == "node1")
    run_cli("secrets", "rotate", "nodes", "--cluster", local.directory)
    assert not await is_token_sent(old, local.directory / "trusted.pem")
    assert await is_token_sent(new, local.directory / "trusted.pem")
    assert "sites refuse" in install_pair(old, expected_status=1).stderr
    # The key's holder may have another certificate for it, or can alter an ECDSA signature.
    key, authority = load_generated_key(old / "server.key"), load_authority(ca_path.parent)
    other_certificate = authority.issue_certificate(key, "other", [], SERVER_USAGES)
    write_certificates(old / "server.pem", [other_certificate])
    assert not await is_token_sent(old, local.directory / "trusted.pem")
    assert "sites refuse" in install_pair(old, expected_status=1).stderr


@pytest.mark.parametrize("rotating_name", ["installer", "other"])
async def test_every_copy_of_the_directory_knows_the_withdrawn_keys(
    start_cluster, tmp_path, rotating_name
):
    machines = start_cluster(1)
    ca_path = create_own_certificate(tmp_path / "own", "127.0.0.1")[2]
    old, new = (write_server_pair(tmp_path / name, load_authority(ca_path.parent)) for name in "ab")
    installer, other, late = (tmp_path / name for name in ("installer", "other", "late"))

    def install_pair(directory, cluster_directory, **options):
        files = "--certificate", directory / "server.pem", "--key", directory / "server.key"
        command = "certificates", "install", *files, "--ca", ca_path
        return run_cli(*command, "--cluster", cluster_directory, **options)

    install_pair(old, copy_directory(machines, installer).directory)
    for directory in (other, late):
        shutil.copytree(installer, directory)
    install_pair(new, installer)
    run_cli("secrets", "rotate", "nodes", "--cluster", tmp_path / rotating_name)
    assert not await is_token_sent(old, tmp_path / rotating_name / "trusted.pem")
    assert "sites refuse" in install_pair(old, late, expected_status=1).stderr
    run_cli("secrets", "rotate", "nodes", "--cluster", late)
    assert not await is_token_sent(old, late / "trusted.pem")
    assert await is_token_sent(new, late / "trusted.pem")


async def test_a_rotation_withdraws_the_own_key_of_a_removed_node(start_cluster, tmp_path):
    local = start_cluster(1, 2)
    option, trusted_path = ("--cluster", local.directory), local.directory / "trusted.pem"
    ca_path = create_own_certificate(tmp_path / "own", "127.0.0.1")[2]
    authority = load_authority(ca_path.parent)
    shared, single = (write_server_pair(tmp_path / name, authority) for name in "ab")
    for directory, names in ((shared, ["node1", "worker1"]), (single, ["worker2"])):
        files = "--certificate", directory / "server.pem", "--key", directory / "server.key"
        run_cli("certificates", "install", *names, *files, "--ca", ca_path, *option)
    for name in ("worker1", "worker2"):
        run_cli("nodes", "remove", name, *option)
    # The machine that replaces a failed one may get the same certificate.
    assert await is_token_sent(single, trusted_path)
    run_cli("secrets", "rotate", "nodes", *option)
    assert not await is_token_sent(single, trusted_path)
    assert await is_token_sent(shared, trusted_path)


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
