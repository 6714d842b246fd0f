"""Changing the nodes and certificates of a running cluster."""

import ssl

from protoblend.config.cluster import load_cluster
from protoblend.config.node import load_node_bundle
from tests.support.cluster import create_own_certificate, run_cli, run_cli_json, wait_until
from tests.support.credentials import list_open_ports
from tests.support.operations import assert_receipts_exist, enroll_sites, get_nodes, run_round


def assert_round_is_served(cluster, round_number, node_names):
    arguments = ["--cluster", cluster.directory, "--round", round_number]
    result = run_cli_json("rounds", "verify", *arguments)
    assert result["mismatches"] == {name: [] for name in node_names}


def test_nodes_are_added_removed_and_replaced_without_loss(start_cluster):
    local = start_cluster()
    cluster, option = local.cluster, ["--cluster", local.directory]
    tokens = enroll_sites(cluster)
    receipts = run_round(cluster, tokens)

    local.kill_node("node1")
    result = run_cli("nodes", "replace", "node2", *option, expected_status=1)
    assert "not a majority" in result.stderr
    run_cli("nodes", "remove", "node1", *option)
    assert list_open_ports(load_cluster(local.directory), local.directory / "node1") == []
    assert "node4 has joined" in run_cli("nodes", "add", *option).stdout
    assert "worker1 has joined" in run_cli("nodes", "add", "--worker", *option).stdout
    run_cli("nodes", "replace", "node2", *option)
    cluster = load_cluster(local.directory)
    assert_round_is_served(cluster, 1, ["node2", "node3", "node4", "worker1"])

    # Only disks that were empty during round 1 remain.
    run_cli("nodes", "remove", "node3", *option)
    worker_config = load_node_bundle(local.directory / "worker1").config
    assert [node.name for node in worker_config.aggregators] == ["node2", "node4"]
    run_cli("nodes", "remove", "worker1", *option)
    cluster = load_cluster(local.directory)
    assert list(get_nodes(cluster)) == ["node2", "node4"]
    assert local.get_pid("node3") is None
    assert_receipts_exist(cluster, tokens, receipts)
    run_round(cluster, tokens)
    assert_round_is_served(cluster, 1, ["node2", "node4"])


async def test_certificates_change_live_and_nodes_restart_one_by_one(start_cluster, tmp_path):
    local = start_cluster()
    cluster, option = local.cluster, ["--cluster", local.directory]
    tokens = enroll_sites(cluster)

    def are_files_served():
        return all(
            ssl.get_server_certificate((node.host, node.port))
            == (local.directory / node.name / "server.pem").read_text()
            for node in cluster.nodes
        )

    assert run_cli("certificates", "renew", *option).stdout.count("Wrote") == 6
    await wait_until(are_files_served)
    certificate, key, ca = create_own_certificate(tmp_path / "own", "127.0.0.1")
    files = ["--certificate", certificate, "--key", key, "--ca", ca]
    run_cli("certificates", "install", "node1", *files, *option)
    await wait_until(are_files_served)
    cluster = load_cluster(local.directory)
    assert all(row["expires_at"] for row in run_cli_json("certificates", "list", *option))
    receipts = run_round(cluster, tokens)

    old_pids = {node["pid"] for node in get_nodes(cluster).values()}
    run_cli("cluster", "restart", local.directory, timeout_seconds=500)
    assert all(
        node["ready"] and node["pid"] not in old_pids for node in get_nodes(cluster).values()
    )
    assert_receipts_exist(cluster, tokens, receipts)
    run_round(cluster, tokens)

    local.kill_node("node3")
    pid = local.get_pid("node1")
    assert (
        "node3: Not running"
        in run_cli("cluster", "restart", local.directory, expected_status=1).stderr
    )
    assert local.get_pid("node1") == pid
