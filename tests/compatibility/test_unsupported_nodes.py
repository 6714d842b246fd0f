"""A rolling upgrade that skips release 0.3.1 stops at its first node, and changes nothing."""

import contextlib

from protoblend.admin.provisioning.launcher import LocalCluster
from tests.support.cluster import (
    MANUAL_ROUND_SECONDS,
    print_node_logs,
    run_cli,
    run_cli_json,
    wait_until,
)
from tests.support.operations import call_node, run_round
from tests.support.released import create_released_environment


async def test_a_node_beside_release_0_3_0_serves_once_that_has_stopped(tmp_path):
    directory, released = tmp_path / "cluster", create_released_environment("0.3.0")
    options = "--round-interval", MANUAL_ROUND_SECONDS, "--detach"
    with contextlib.ExitStack() as stack:
        stack.callback(lambda: LocalCluster(directory).stop())
        run_cli("cluster", "up", directory, *options, env=released, timeout_seconds=300)
        local = LocalCluster(directory)
        stack.callback(print_node_logs, local)
        cluster, option = local.cluster, ("--cluster", directory)
        tokens = run_cli_json("sites", "enroll", "bus-0", "bus-1", *option, env=released)
        run_round(cluster, tokens)
        for command in (
            "sites revoke bus-0 --cluster",
            "secrets rotate nodes --cluster",
            "cluster restart",
        ):
            assert "0.3.1 first" in run_cli(*command.split(), directory, expected_status=1).stderr

        local.stop(["node1"])
        local.start_node("node1")
        await wait_until(lambda: "0.3.1 first" in run_cli("status", *option).stdout, 120)
        status, problem = call_node(cluster, tokens["bus-0"], "GET", "/v1/sites/bus-0/blend")
        assert status == 503
        assert "upgrade to 0.3.1 first" in problem["detail"]
        assert "Feature level 3" in run_cli("settings", "show", *option, env=released).stdout

        local.stop(["node2", "node3"])
        local.start_node("node2")
        local.wait_until_ready(["node1", "node2"])
        assert call_node(cluster, tokens["bus-0"], "GET", "/v1/sites/bus-0/blend")[0] == 200
        assert "Feature level 4" in run_cli("settings", "show", *option).stdout
