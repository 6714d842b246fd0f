"""Commands from a cluster directory that is out of date, or that another command uses too."""

import asyncio
import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest
from cryptography import x509

from protoblend.admin.client.api import AdminClient
from protoblend.admin.provisioning.bundles import issue_node_keys, update_cluster
from protoblend.admin.provisioning.certificates import load_authority
from protoblend.admin.provisioning.launcher import LocalCluster
from protoblend.admin.provisioning.node_rotation import rotate_node_keys
from protoblend.admin.provisioning.nodes import add_node
from protoblend.config.cluster import load_cluster
from protoblend.config.generations import get_generations
from protoblend.errors import ExpectedError
from tests.support.cluster import run_cli, run_cli_json
from tests.support.credentials import list_open_ports
from tests.support.operations import call_node, enroll_sites, run_round


def copy_directory(local, directory):
    """Return a copy from which the nodes of `local` look like separate machines."""
    shutil.copytree(local.directory, directory, ignore=shutil.ignore_patterns("data", "logs", ".*"))
    return update_cluster(load_cluster(directory), is_local=False)


def test_a_node_that_another_directory_removed_gets_no_new_keys(start_cluster, tmp_path):
    local = start_cluster(1, 1)
    copy = copy_directory(local, tmp_path / "copy")
    assert call_node(copy, copy.admin_token, "DELETE", "/v1/admin/nodes/worker1")[0] == 202
    result = run_cli("secrets", "rotate", "nodes", "--cluster", copy.directory)
    for directory in (local.directory, copy.directory):
        assert (
            list_open_ports(update_cluster(copy, nodes=copy.aggregators), directory / "worker1")
            == []
        )
    assert "worker1 was removed" in result.stderr


def test_commands_refuse_a_directory_that_lacks_a_node(start_cluster, tmp_path):
    local = start_cluster(1, 1)
    copy = copy_directory(local, tmp_path / "copy")
    update_cluster(copy, nodes=copy.aggregators)
    shutil.rmtree(copy.directory / "worker1")
    for command in (
        ("nodes", "add", "--worker", "--host", "127.0.0.2", "--cluster"),
        ("secrets", "rotate", "nodes", "--cluster"),
        ("cluster", "restart", "--command", "false {name}"),
    ):
        assert (
            "does not list worker1" in run_cli(*command, copy.directory, expected_status=1).stderr
        )
    run_cli("nodes", "remove", "worker1", "--cluster", copy.directory)
    assert list_open_ports(load_cluster(copy.directory), local.directory / "worker1") == []


def test_a_node_joins_after_a_rotation_from_another_directory(start_cluster, tmp_path, request):
    local = start_cluster(1, 1)
    request.addfinalizer(lambda: LocalCluster(local.directory).stop())
    copy = copy_directory(local, tmp_path / "copy")
    run_cli("secrets", "rotate", "nodes", "--cluster", copy.directory)
    result = run_cli("nodes", "add", "--worker", "--cluster", local.directory, timeout_seconds=120)
    assert "worker2 has joined" in result.stdout


def test_rotations_from_one_directory_run_in_turn(start_cluster):
    local = start_cluster()
    tokens = enroll_sites(local.cluster)
    command = "secrets", "rotate", "nodes", "--cluster", local.directory
    with ThreadPoolExecutor() as executor:
        results = list(executor.map(lambda _: run_cli(*command), range(2)))
    assert sum("Waiting for another command" in result.stderr for result in results) == 1
    local.wait_until_ready()
    run_round(local.cluster, tokens)


async def test_a_rotation_that_another_has_overtaken_changes_no_node(start_cluster, tmp_path):
    local = start_cluster(1, 1)
    first, second = (copy_directory(local, tmp_path / name) for name in ("first", "second"))
    key_paths, expected_keys = list(local.directory.glob("*/node.key")), []
    async with AdminClient(first) as admin:
        set_node_keys = admin.set_node_keys

        async def set_keys_late(node, keys):
            await asyncio.to_thread(
                run_cli, "secrets", "rotate", "nodes", "--cluster", second.directory
            )
            expected_keys.extend(path.read_bytes() for path in key_paths)
            # Keys that were issued before the node's present ones are refused for their age.
            authority = load_authority(second.directory).prepare_cutoff()
            chain = x509.load_pem_x509_certificates(keys.node.certificate.encode())
            await set_node_keys(
                node, issue_node_keys(authority, first.config, node, get_generations(chain))
            )
            pytest.fail(f"{node.name} accepted the keys of the overtaken rotation")

        admin.set_node_keys = set_keys_late
        with pytest.raises(ExpectedError, match="another rotation has replaced the keys"):
            await rotate_node_keys(admin, print)
    assert [path.read_bytes() for path in key_paths] == expected_keys
    local.wait_until_ready()


@pytest.mark.parametrize("progress", ["saved", "committed", "installed"])
def test_an_admin_rotation_never_reuses_an_earlier_attempts_token(start_cluster, progress):
    local = start_cluster(1, start=False)
    cluster, command = local.cluster, ("secrets", "rotate", "admin", "--cluster", local.directory)
    run_cli(*command, expected_status=1)
    stale_token = (local.directory / "admin.token.next").read_text()
    run_cli(*command, expected_status=1)
    local.start()
    local.wait_until_ready()
    if progress != "saved":
        request = "PUT", "/v1/admin/secrets/admin", {"token": stale_token}
        assert call_node(cluster, cluster.admin_token, *request)[0] == 204
    if progress == "installed":
        (local.directory / "admin.token").write_text(stale_token)
    run_cli(*command)
    tokens = cluster.admin_token, stale_token, load_cluster(local.directory).admin_token
    statuses = [call_node(cluster, token, "GET", "/v1/admin/operators")[0] for token in tokens]
    assert statuses == [401, 401, 200]
    assert not list(local.directory.glob("admin.token.*"))


def test_no_change_reaches_a_restored_cluster_from_the_old_directory(
    start_cluster, tmp_path, request
):
    local = start_cluster(1)
    enroll_sites(local.cluster)
    option, restored = ("--cluster", local.directory), tmp_path / "restored"
    run_cli("backup", tmp_path / "backup.zip", *option)
    local.stop()
    run_cli("restore", tmp_path / "backup.zip", restored)
    request.addfinalizer(LocalCluster(restored).stop)
    expected = run_cli_json("audit", "--cluster", restored)
    for command in ("sites revoke bus-0", "secrets rotate admin", "rounds close", "audit"):
        result = run_cli(*command.split(), *option, expected_status=1)
        assert f"of cluster {load_cluster(restored).config.cluster_id}" in result.stderr
    assert run_cli_json("audit", "--cluster", restored) == expected


def test_a_replaced_single_machine_does_not_start_without_its_data(start_cluster, tmp_path):
    machine = start_cluster(1, start=False)
    cluster = copy_directory(machine, tmp_path / "operator")
    with machine:
        enroll_sites(cluster)
    bundle_directory = cluster.directory / "node1"
    result = run_cli("node", "run", bundle_directory, expected_status=1, timeout_seconds=60)
    assert "has run before" in result.stderr


def test_a_repeated_addition_finishes_the_interrupted_one(start_cluster, request):
    local = start_cluster(1, 1)
    request.addfinalizer(lambda: LocalCluster(local.directory).stop())
    add_node(local.cluster, "worker")
    for name in ("worker2", "worker3"):
        result = run_cli("nodes", "add", "--worker", "--cluster", local.directory)
        assert f"{name} has joined" in result.stdout
