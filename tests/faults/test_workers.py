"""Workers that fail, join and leave. No blend may change, and no worker counts toward a quorum."""

import pytest

from tests.support.faults.load import MOMENTS, run_load
from tests.support.faults.process_faults import PROCESS_FAULTS
from tests.support.faults.scenarios import create_matrix


def count_served_blends(cluster, load, name):
    url = cluster.local.cluster.get_node(name).url
    return sum(
        exchange.kind == "blend" and exchange.is_success and exchange.node_url == url
        for exchange in load.list_exchanges()
    )


@pytest.mark.parametrize(
    ("fault", "moment"), create_matrix(("kill", "pause"), MOMENTS, quick=["kill-at-close"])
)
async def test_worker_leaves_and_returns(create_cluster, fault, moment):
    cluster = await create_cluster(worker_count=2)
    async with run_load(cluster) as load:
        await load.wait_for_moment(moment)
        async with PROCESS_FAULTS[fault](cluster, "worker1"):
            await load.wait_for_full_round()
        await cluster.wait_until_ready()
        await cluster.stop_nodes("worker2")
        await load.wait_for_full_round()
    assert count_served_blends(cluster, load, "worker1")


@pytest.mark.fault_matrix
async def test_worker_joins_while_an_aggregator_is_down(create_cluster):
    cluster = await create_cluster(start=False)
    initial_names, worker = cluster.local.node_names, cluster.add_node("worker")
    cluster.start_nodes(*initial_names)
    await cluster.wait_until_ready()
    async with run_load(cluster) as load:
        await cluster.kill_nodes(*await cluster.choose_nodes("leader"))
        await load.wait_for_full_round()
        cluster.start_nodes(worker)
        await cluster.wait_until_ready()
        for _ in range(2):
            await load.wait_for_full_round()
    assert count_served_blends(cluster, load, worker)


@pytest.mark.fault_matrix
async def test_workers_do_not_make_a_quorum(create_cluster):
    """etcd keeps its quorum, so only the segment quorum can refuse the upload."""
    cluster = await create_cluster(worker_count=2)
    async with run_load(cluster, round_interval_seconds=15) as load:
        round_number = await load.get_open_round()
        with load.declare_outage():
            async with cluster.pause_nodes(*cluster.random.sample(cluster.names, 2), etcd=False):
                await cluster.require_refusal("worker1", round_number)
