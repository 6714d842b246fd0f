"""Rotations of secrets, also under load. No site may notice them."""

import asyncio
import itertools
import shutil

import pytest

from protoblend.admin.client.api import AdminClient
from protoblend.admin.provisioning.bundles import update_cluster
from protoblend.admin.provisioning.launcher import LocalCluster
from protoblend.admin.provisioning.node_rotation import rotate_node_keys
from protoblend.config.cluster import TOKEN_VARIABLE, load_cluster
from protoblend.control.state.commands import NEWEST_VERSIONS
from protoblend.protocol.admin import Versions
from tests.support.api_client import create_upload_body
from tests.support.cluster import MANUAL_ROUND_SECONDS, run_cli, run_cli_json, wait_until
from tests.support.credentials import copy_bundle, find_exposed_tokens, list_open_ports
from tests.support.faults.load import run_load
from tests.support.faults.scenarios import create_matrix
from tests.support.operations import call_until_answered, enroll_sites, get_nodes, run_round
from tests.support.released import create_released_environment


async def rotate_secrets(directory, *secrets):
    for secret in secrets:
        await asyncio.to_thread(run_cli, "secrets", "rotate", secret, "--cluster", directory)


@pytest.mark.parametrize("has_down_node", create_matrix((False, True), quick=["True"]))
async def test_secrets_rotate_under_load(create_cluster, monkeypatch, tmp_path, has_down_node):
    cluster = await create_cluster(worker_count=1)
    directory = cluster.local.directory
    stolen_bundle = copy_bundle(directory / "worker1", tmp_path / "stolen")
    monkeypatch.setenv(TOKEN_VARIABLE, await cluster.admin.add_operator("load", "admin"))
    async with AdminClient(load_cluster(directory), 60) as cluster.admin, run_load(cluster) as load:
        if has_down_node:
            await cluster.kill_nodes("node2")
        await rotate_secrets(directory, "nodes", "admin", "sites")
        await load.wait_for_full_round()
        if has_down_node:
            cluster.start_nodes("node2")
        await cluster.wait_until_ready()
        await load.wait_for_full_round()
        assert await asyncio.to_thread(list_open_ports, cluster.local.cluster, stolen_bundle) == []


@pytest.fixture
def released_cluster(tmp_path):
    """Three aggregators and a worker, created and run by version 0.1.0."""
    directory = tmp_path / "cluster"
    arguments = ["--workers", 1, "--round-interval", MANUAL_ROUND_SECONDS, "--detach"]
    try:
        run_cli("cluster", "up", directory, *arguments, env=create_released_environment("0.1.0"))
        yield LocalCluster(directory)
    finally:
        LocalCluster(directory).stop()


@pytest.mark.fault_matrix
async def test_a_released_cluster_upgrades_and_recovers_from_a_theft(released_cluster, tmp_path):
    local, cluster = released_cluster, released_cluster.cluster
    option = ["--cluster", local.directory]
    site_ids, released = (
        [f"bus-{index}" for index in range(6)],
        create_released_environment("0.1.0"),
    )
    tokens = run_cli_json("sites", "enroll", *site_ids, *option, env=released)
    path = "/v1/sites/bus-0/rounds/1/uploads/0"
    upload = create_upload_body()
    assert call_until_answered(cluster, tokens["bus-0"], "PUT", path, upload, "worker1")[0] == 201
    stolen_bundle = copy_bundle(local.directory / "worker1", tmp_path / "stolen")
    all_tokens = [*tokens.values(), cluster.admin_token]
    assert find_exposed_tokens(stolen_bundle, all_tokens) == all_tokens

    # The worker stays down at first, and holds the cluster at feature level 4.
    local.stop()
    aggregator_names = [node.name for node in cluster.aggregators]
    for name in aggregator_names:
        local.start_node(name)
    local.wait_until_ready(aggregator_names)
    tokens |= enroll_sites(cluster, 8)
    run_cli("settings", "set", "--algorithm-version", 1, *option)
    run_round(cluster, tokens)
    output = run_cli("settings", "show", *option).stdout
    assert "Feature level 4" in output
    assert "Waiting for worker1: start it" in output

    local.start_node("worker1")
    local.wait_until_ready()
    await wait_until(lambda: not list(local.directory.glob("*/token.secret")))
    async with AdminClient(cluster) as admin:

        async def has_versions(expected):
            return (await admin.get_versions()).current == expected

        await wait_until(lambda: has_versions(Versions(NEWEST_VERSIONS.feature_level, 1)))
        run_cli("settings", "set", "--algorithm-version", "auto", *option)
        await wait_until(lambda: has_versions(NEWEST_VERSIONS))
    await wait_until(lambda: not list(local.directory.glob("*/admin.token")))
    for name in local.node_names:
        assert find_exposed_tokens(local.directory / name, all_tokens) == []

    assert len(list_open_ports(cluster, stolen_bundle)) == 10
    await rotate_secrets(local.directory, "nodes", "admin", "sites")
    cluster = load_cluster(local.directory)
    assert list_open_ports(cluster, stolen_bundle) == []
    assert enroll_sites(cluster, 8) == tokens
    run_round(cluster, tokens)
    new_tokens = run_cli_json("sites", "rotate", "bus-0", *option)
    assert find_exposed_tokens(stolen_bundle, new_tokens.values()) == []


@pytest.mark.fault_matrix
async def test_nodes_on_separate_machines_receive_their_keys(start_cluster, tmp_path):
    machines = start_cluster(worker_count=1)
    # The operator's bundles are now copies, as they are for nodes on other machines.
    ignored = shutil.ignore_patterns("data", "logs")
    directory = shutil.copytree(machines.directory, tmp_path / "operator", ignore=ignored)
    cluster = update_cluster(load_cluster(directory), is_local=False)
    tokens, option = enroll_sites(cluster), ["--cluster", directory]

    machines.kill_node("node3")
    assert "No answer from node3" in run_cli("nodes", "remove", "worker1", *option).stdout
    machines.start_node("node3")
    await wait_until(lambda: "predates the last rotation" in get_nodes(cluster)["node3"]["detail"])
    await asyncio.sleep(3)
    assert not machines.is_ready("node3")
    rotation = "secrets", "rotate", "nodes", *option
    assert "No answer from node3" in run_cli(*rotation).stdout
    assert "No answer" not in run_cli(*rotation, "--trust-outdated", "node3").stdout
    machines.wait_until_ready(["node1", "node2", "node3"])

    cluster = load_cluster(directory)
    run_round(cluster, tokens)
    assert list(get_nodes(cluster)) == ["node1", "node2", "node3"]
    assert machines.get_pid("worker1") is not None
    assert not machines.is_ready("worker1")
    assert list_open_ports(cluster, machines.directory / "worker1") == []
    assert len(list_open_ports(cluster, directory / "node3")) == 9


@pytest.mark.fault_matrix
@pytest.mark.parametrize("step_count", [1, 3, 4, 5, 7])
async def test_an_interrupted_rotation_is_run_again(start_cluster, tmp_path, step_count):
    """Each of the three passes has one step for each node."""
    local = start_cluster()
    tokens = enroll_sites(local.cluster)
    old_bundle = copy_bundle(local.directory / "node1", tmp_path / "old")
    async with AdminClient(local.cluster, retry_seconds=60) as admin:
        set_node_keys, steps = admin.set_node_keys, itertools.count(1)

        async def set_keys_or_interrupt(node, keys):
            await set_node_keys(node, keys)
            if next(steps) == step_count:
                raise InterruptedError

        admin.set_node_keys = set_keys_or_interrupt
        with pytest.raises(InterruptedError):
            await rotate_node_keys(admin, print)
    local.stop()
    local.start()
    local.wait_until_ready()
    run_round(local.cluster, tokens)
    assert (
        "No answer"
        not in run_cli("secrets", "rotate", "nodes", "--cluster", local.directory).stdout
    )
    assert list_open_ports(local.cluster, old_bundle) == []
    run_round(local.cluster, tokens)
