"""`cluster up`, `cluster down`, `node run` and `status`, as an operator types them."""

import os
import resource
import signal
import subprocess
import sys

import pytest

from protoblend.admin.provisioning.launcher import LocalCluster
from protoblend.admin.provisioning.ports import is_listening
from tests.support.cluster import print_node_logs, run_cli, run_cli_json, wait_until
from tests.support.operations import assert_receipts_exist, enroll_sites, get_nodes, run_round

COMMAND = [sys.executable, "-m", "protoblend.cli"]


@pytest.fixture
def directory(tmp_path):
    yield tmp_path / "a cluster"
    local = LocalCluster(tmp_path / "a cluster")
    local.stop()
    print_node_logs(local)


async def test_cluster_is_managed_through_kills_pauses_and_restarts(directory):
    run_cli("cluster", "up", directory, "--detach")
    local = LocalCluster(directory)
    cluster = local.cluster
    nodes = get_nodes(cluster)
    assert [(node["url"], node["ready"]) for node in nodes.values()] == [
        (url, True) for url in cluster.urls
    ]
    tokens = enroll_sites(cluster)
    receipts = run_round(cluster, tokens)

    os.kill(nodes["node1"]["pid"], signal.SIGSTOP)
    assert run_cli_json("rounds", "close", "--cluster", directory)["closed_round"] == 2
    local.kill_node("node2")
    await wait_until(lambda: not run_cli_json("status", "--cluster", directory)["has_quorum"])
    states = [(node["pid"], node["ready"]) for node in get_nodes(cluster).values()]
    assert states[:2] == [(nodes["node1"]["pid"], False), (None, False)]
    assert states[2][0] == nodes["node3"]["pid"]
    output = run_cli("status", "--cluster", directory).stdout
    assert "No quorum" in output
    assert "Start or reconnect" in output

    # The bundle records where etcd is.
    environment = os.environ | {"PATH": ""}
    restarted = subprocess.Popen([*COMMAND, "node", "run", directory / "node2"], env=environment)
    try:
        await wait_until(lambda: get_nodes(cluster)["node2"]["ready"], timeout_seconds=180)
        assert "Stopped 3 nodes" in run_cli("cluster", "down", directory).stdout
        assert restarted.wait(10) == 0
    finally:
        restarted.kill()
    ports = [port for node in cluster.nodes for port in range(node.port, node.port + 4)]
    await wait_until(
        lambda: not any(is_listening("127.0.0.1", port) for port in ports), timeout_seconds=10
    )

    result = run_cli("cluster", "up", directory, "--nodes", 5, expected_status=1)
    assert "--nodes 3" in result.stderr
    run_cli("cluster", "up", directory, "--detach", "--round-interval", 900)
    assert_receipts_exist(cluster, tokens, receipts)
    assert run_cli_json("status", "--cluster", directory)["round"] == 3
    settings = run_cli_json("settings", "show", "--cluster", directory)
    assert settings["round_interval_seconds"] == 900


def test_foreground_cluster_needs_no_etcd_for_one_node_and_stops_on_sigterm(directory):
    with subprocess.Popen(
        [*COMMAND, "cluster", "up", directory, "--nodes", "1"],
        env=os.environ | {"PATH": ""},
        stderr=subprocess.PIPE,
        text=True,
    ) as process:
        try:
            assert any("Ctrl-C" in line for line in process.stderr)
            assert LocalCluster(directory).is_ready("node1")
        finally:
            process.terminate()
        assert process.wait(60) == 0
    assert LocalCluster(directory).get_pid("node1") is None


async def test_a_node_that_aborts_logs_its_stack(start_cluster):
    local = start_cluster(1)
    assert local.get_exit_status("node1") is None
    pid = local.get_pid("node1")
    resource.prlimit(pid, resource.RLIMIT_CORE, (0, 0))
    os.kill(pid, signal.SIGABRT)
    assert await wait_until(lambda: local.get_exit_status("node1")) == -signal.SIGABRT
    assert "Fatal Python error: Aborted" in local.get_log_path("node1").read_text()
