"""Partitions, one-way cuts, loss and delay between nodes. Sites reach every node throughout."""

import pytest

from tests.support.cluster import wait_until
from tests.support.faults.load import MOMENTS, run_delta_load
from tests.support.faults.network import Network
from tests.support.faults.scenarios import create_matrix, verify_recovery

CUTS = {
    "isolated": Network.partition_nodes,
    "cannot-send": Network.block_data,
    "cannot-receive": lambda network, names, others: network.block_data(others, names),
    "cannot-connect": Network.block_connections,
    "cannot-accept": lambda network, names, others: network.block_connections(others, names),
    "bridged": lambda network, names, others: network.partition_nodes(names, others[1:]),
}


@pytest.mark.parametrize(
    ("node_count", "cut", "role", "moment"),
    create_matrix(
        (3, 5), ["isolated"], ("leader", "follower"), MOMENTS, quick=["3-isolated-leader-at-close"]
    )
    + create_matrix([3], list(CUTS)[1:], ("leader", "follower"), ["before-close"])
    + create_matrix([5], list(CUTS)[1:], ["leader"], ["before-close"]),
)
async def test_minority_is_cut_off(create_cluster, node_count, cut, role, moment):
    cluster = await create_cluster(node_count, has_proxies=True)
    async with run_delta_load(cluster) as load:
        faulty_nodes = await cluster.choose_nodes(role, node_count // 2)
        await load.wait_for_moment(moment)
        CUTS[cut](cluster.network, faulty_nodes, cluster.list_others(*faulty_nodes))
        await load.wait_for_full_round()
        if cut == "isolated":
            await cluster.require_refusal(faulty_nodes[0], await load.get_open_round())
        assert cluster.network.affected_chunk_count
        cluster.network.heal_links()
        await verify_recovery(cluster, load, *faulty_nodes)


@pytest.mark.parametrize(("node_count", "moment"), create_matrix((3, 5), MOMENTS))
async def test_no_side_has_a_majority(create_cluster, node_count, moment):
    cluster = await create_cluster(node_count, has_proxies=True)
    async with run_delta_load(cluster) as load:
        round_number = await load.wait_for_moment(moment)
        with load.declare_outage():
            for name in cluster.names:
                cluster.network.partition_nodes([name], cluster.list_others(name))
            for name in cluster.names:
                await cluster.require_refusal(name, round_number + 1)
            cluster.network.heal_links()
        await cluster.wait_until_ready()
        await load.wait_for_full_round()


@pytest.mark.parametrize(
    ("node_count", "delay_seconds", "loss_probability"),
    create_matrix((3, 5), (0.005, 0.1), [0.05], quick=["3-0.1-0.05"]),
)
async def test_links_are_slow_and_lossy(
    create_cluster, node_count, delay_seconds, loss_probability
):
    cluster = await create_cluster(node_count, has_proxies=True)
    async with run_delta_load(cluster) as load:
        cluster.network.degrade_links(delay_seconds, loss_probability)
        await load.wait_for_full_round()
        await cluster.kill_nodes(*await cluster.choose_nodes("leader"))
        await load.wait_for_full_round()
        assert cluster.network.affected_chunk_count


@pytest.mark.fault_matrix
async def test_rounds_are_sealed_while_the_first_node_cannot_replicate(create_cluster):
    """That node still follows the log and answers heartbeats, so the others see it as ready."""
    cluster = await create_cluster(has_proxies=True)
    first, *others = cluster.names
    async with run_delta_load(cluster) as load:
        cluster.network.block_connections([first], others, ["peer_port"])
        round_number = await load.get_open_round() + 1
        segments = cluster.get_data_directory(others[0]) / "segments"
        await wait_until((segments / f"{round_number}.manifest").exists)
        await load.wait_for_full_round()
        cluster.network.heal_links()
