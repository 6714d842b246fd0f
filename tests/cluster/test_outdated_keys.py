"""Nodes and sites that have missed a rotation of the node keys."""

import contextlib
import shutil

import pytest

from protoblend import AsyncSiteClient, ClusterUnavailableError
from protoblend.admin.client.api import AdminClient
from protoblend.admin.provisioning.certificates import generate_key, load_authority
from protoblend.admin.provisioning.launcher import LocalCluster
from protoblend.config.ca_signatures import create_ca_signature
from protoblend.config.cluster import load_cluster
from protoblend.protocol.errors import ProblemError
from tests.cluster.test_dashboard import wait_until_listening
from tests.support.cluster import run_cli
from tests.support.mock_cluster import SITE_ID, TOKEN, MockCluster
from tests.support.promises import BrokenPromiseError, check_promise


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
    key, cluster_id = load_authority(local.directory).key, local.cluster.config.cluster_id
    async with AdminClient(load_cluster(local.directory), outdated_names=["node3"]) as admin:
        for signature in (
            "",
            "not hexadecimal",
            create_ca_signature(key, cluster_id, "node2"),
            create_ca_signature(key, "other", "node3"),
            create_ca_signature(generate_key(), cluster_id, "node3"),
        ):
            admin.ca_signatures = {"node3": signature}
            with pytest.raises(ProblemError):
                await admin.get_node_key_state(node)
        admin.ca_signatures = {"node3": create_ca_signature(key, cluster_id, "node3")}
        assert (await admin.get_node_key_state(node)).name == "node3"
    old_key = (machine_directory / "node3/node.key").read_bytes()
    run_cli(*command)
    assert (machine_directory / "node3/node.key").read_bytes() != old_key
    machine.wait_until_ready(["node3"])
