"""Every node goes from the released version to this one while sites keep running."""

import pytest

from protoblend.admin.client.api import AdminClient
from protoblend.admin.provisioning.bundles import plan_cluster
from protoblend.admin.provisioning.launcher import LocalCluster
from protoblend.protocol.rounds import NEWEST_ALGORITHM_VERSION
from protoblend.simulation.history.files import History
from tests.support.cluster import MANUAL_ROUND_SECONDS, print_node_logs, run_cli, wait_until
from tests.support.faults.cluster import FaultCluster
from tests.support.faults.load import run_load
from tests.support.released import create_released_environment


@pytest.mark.fault_matrix
@pytest.mark.parametrize("stop", [FaultCluster.stop_nodes, FaultCluster.kill_nodes])
async def test_an_upgrade_loses_nothing_and_fails_no_round(tmp_path, seed, stop):
    directory, environment = tmp_path / "cluster", create_released_environment("0.1.0")
    nodes = plan_cluster([None] * 3, [None]).nodes
    hosts = [f"--host={node.host}:{node.port}" for node in nodes[:3]]
    options = f"--worker={nodes[3].host}:{nodes[3].port}", "--round-interval", MANUAL_ROUND_SECONDS
    run_cli("cluster", "init", directory, *hosts, *options, env=environment)
    local = LocalCluster(directory)
    try:
        for name in local.node_names:
            local.start_node(name, environment)
        local.wait_until_ready()
        async with AdminClient(local.cluster, retry_seconds=60) as admin:
            cluster = FaultCluster(local, admin, None, seed)
            async with run_load(cluster, round_interval_seconds=4) as load:
                for name in cluster.random.sample(local.node_names, len(local.node_names)):
                    await load.wait_for_moment("before-close")
                    await stop(cluster, name)
                    cluster.start_nodes(name)
                    await cluster.wait_until_ready()
                    await load.wait_for_full_round()

                async def is_upgraded():
                    settings = await admin.get_settings()
                    return settings.algorithm_version == NEWEST_ALGORITHM_VERSION

                await wait_until(is_upgraded)
                await load.wait_for_full_round()
    finally:
        local.stop()
        print_node_logs(local)
    # An upload that misses the last round enters the next one, whose blends nobody waits for.
    last_round = History(directory / "history").read_header().last_round
    assert all(row.checked_blend_count for row in load.report.rounds if row.round <= last_round)
