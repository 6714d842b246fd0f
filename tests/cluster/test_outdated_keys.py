"""Nodes and sites that have missed a rotation of the node keys."""

import contextlib
import shutil

import pytest

from protoblend import AsyncSiteClient, ClusterUnavailableError
from protoblend.admin.provisioning.launcher import LocalCluster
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


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="new_site_trusts_replaced_key: a site learns of a rotation only from a node with a "
    "new certificate",
)
async def test_new_site_sends_no_token_to_a_server_with_a_replaced_key(
    local, machine_directory, tmp_path
):
    for name in ("server.pem", "server.key"):
        shutil.copy(machine_directory / "node3" / name, tmp_path)
    shutil.copy(local.cluster.ca_path, tmp_path / "ca.pem")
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


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="trust_outdated_fails_after_admin_rotation: a node without the log answers the new "
    "admin token with 503",
)
def test_node_that_also_missed_the_admin_rotation_is_readmitted(local, machine_directory):
    machine = LocalCluster(machine_directory)
    machine.start_node("node3")
    wait_until_listening(local.cluster.get_node("node3"))
    old_key = (machine_directory / "node3/node.key").read_bytes()
    run_cli("secrets", "rotate", "nodes", "--trust-outdated", "node3", "--cluster", local.directory)
    has_new_key = (machine_directory / "node3/node.key").read_bytes() != old_key
    with check_promise():
        assert has_new_key
    machine.wait_until_ready(["node3"])
