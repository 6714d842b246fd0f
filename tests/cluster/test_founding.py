"""A cluster is founded once, from one state, whatever its nodes' `node.toml` lists."""

import random
import shutil

import pytest

from protoblend.admin.provisioning.addresses import PORTS_PER_NODE
from protoblend.admin.provisioning.launcher import LocalCluster
from protoblend.admin.provisioning.ports import allocate_ports
from protoblend.config.node import STARTED_FILE
from tests.support.cluster import run_cli, wait_until
from tests.support.operations import assert_receipts_exist, call_node, enroll_sites, run_round


async def wait_for_reason(local, name, text):
    """Wait until the node is unready because of `text`. It must not become ready instead."""

    def has_reason():
        try:
            status, body = call_node(local.cluster, "", "GET", "/readyz", node_name=name)
        except OSError:
            return False
        assert status != 200, f"{name} is ready"
        return text in body["detail"]

    await wait_until(has_reason)


def run_nodes_command(local, *arguments):
    run_cli("nodes", *arguments, "--cluster", local.directory)
    return LocalCluster(local.directory)


def start_nodes(local):
    local.start()
    local.wait_until_ready(local.node_names, timeout_seconds=90)


def assert_nodes_have_receipts(local, tokens, receipts):
    for name in local.node_names:
        assert_receipts_exist(local.cluster, tokens, receipts, name)


def grow_cluster(start_cluster):
    """Return three aggregators, of which `node1` founded the cluster alone."""
    local = start_cluster(1, 1)
    for _ in range(2):
        local = run_nodes_command(local, "add")
    tokens = enroll_sites(local.cluster)
    receipts = run_round(local.cluster, tokens)
    local.stop()
    return local, tokens, receipts


async def test_the_emptied_founder_of_a_grown_cluster_waits_for_the_others(start_cluster):
    local, tokens, receipts = grow_cluster(start_cluster)
    shutil.rmtree(local.directory / "node1/data")
    local.start_node("node1")
    await wait_for_reason(local, "node1", "has run before")
    start_nodes(local)
    assert_nodes_have_receipts(local, tokens, receipts)


async def test_a_second_founding_never_mixes_with_the_first(start_cluster):
    local, tokens, receipts = grow_cluster(start_cluster)
    shutil.rmtree(local.directory / "node1/data")
    (local.directory / "node1" / STARTED_FILE).unlink(missing_ok=True)
    local.start_node("node1")
    local.wait_until_ready(["node1"])
    for name in ("node2", "node3"):
        local.start_node(name)
    local.wait_until_ready(["node2", "node3"])
    await wait_for_reason(local, "node1", "two foundings")
    local.stop(["node1"])
    shutil.rmtree(local.directory / "node1/data")
    start_nodes(local)
    assert_nodes_have_receipts(local, tokens, receipts)


async def test_disks_that_are_mounted_late_on_every_node_lose_nothing(start_cluster, tmp_path):
    local = start_cluster()
    tokens = enroll_sites(local.cluster)
    receipts = run_round(local.cluster, tokens)
    local.stop()
    for name in local.node_names:
        (local.directory / name / "data").rename(tmp_path / name)
    local.start()
    for name in local.node_names:
        await wait_for_reason(local, name, "has run before")
    for name in local.node_names:
        local.stop([name])
        shutil.rmtree(local.directory / name / "data")
        (tmp_path / name).rename(local.directory / name / "data")
        local.start_node(name)
        await wait_until(lambda name=name: "status is intact" in read_last_start(local, name))
    start_nodes(local)
    assert_nodes_have_receipts(local, tokens, receipts)


def read_last_start(local, name):
    """Return the node's log since it last found an empty disk."""
    return local.get_log_path(name).read_text().rpartition("disk status is new")[2]


async def test_a_restored_cluster_starts_only_from_its_snapshot(
    start_cluster, new_directory, tmp_path
):
    old = start_cluster(1)
    tokens = enroll_sites(old.cluster)
    receipts = run_round(old.cluster, tokens)
    run_cli("backup", tmp_path / "backup.zip", "--cluster", old.directory)
    old.stop()
    # With hosts, the command does not start the nodes.
    hosts = [f"--host=127.0.0.1:{allocate_ports(PORTS_PER_NODE)}" for _ in range(3)]
    options = "--cluster", old.directory, *hosts
    run_cli("restore", tmp_path / "backup.zip", new_directory, *options)
    local = LocalCluster(new_directory)
    shutil.rmtree(new_directory / "node1/data")
    local.start_node("node1")
    await wait_for_reason(local, "node1", "this cluster was restored")
    start_nodes(local)
    assert_nodes_have_receipts(local, tokens, receipts)


def test_a_shrunk_cluster_replaces_a_disk_and_restarts_with_a_bare_majority(start_cluster):
    local = start_cluster(5)
    tokens = enroll_sites(local.cluster)
    receipts = run_round(local.cluster, tokens)
    for name in ("node5", "node4"):
        local = run_nodes_command(local, "remove", name)
    local.stop(["node1"])
    shutil.rmtree(local.directory / "node1/data")
    start_nodes(local)
    local.stop()
    for name in ("node1", "node2"):
        local.start_node(name)
    local.wait_until_ready(timeout_seconds=90)
    assert_receipts_exist(local.cluster, tokens, receipts)


@pytest.mark.parametrize(
    "seed", [0, *(pytest.param(seed, marks=pytest.mark.fault_matrix) for seed in range(1, 6))]
)
def test_random_changes_of_nodes_lose_nothing(start_cluster, tmp_path, request, seed):
    generator, local = random.Random(seed), start_cluster()
    tokens = enroll_sites(local.cluster, 3)
    receipts = run_round(local.cluster, tokens)
    for step in generator.sample(["add", "remove", "replace", "restore", "wipe"], 5):
        name = generator.choice(local.node_names)
        is_tolerant = len(local.node_names) > 2
        if step == "add" or (step != "restore" and not is_tolerant):
            local = run_nodes_command(local, "add")
        if step in ("remove", "replace"):
            local = run_nodes_command(local, step, name)
        elif step == "wipe":
            local.stop()
            shutil.rmtree(local.directory / name / "data")
            local.start_node(name)
        elif step == "restore":
            run_cli("backup", tmp_path / "backup.zip", "--cluster", local.directory)
            local.stop()
            options = "--cluster", local.directory, "--nodes", 3
            run_cli("restore", tmp_path / "backup.zip", tmp_path / "new", *options)
            local = LocalCluster(tmp_path / "new")
            request.addfinalizer(lambda: LocalCluster(tmp_path / "new").stop())
        start_nodes(local)
        newer_receipts = run_round(local.cluster, tokens)
        assert newer_receipts[0]["round"] > receipts[-1]["round"]
        receipts += newer_receipts
        assert_nodes_have_receipts(local, tokens, receipts)
