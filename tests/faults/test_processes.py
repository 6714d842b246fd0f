"""Killed, paused and restarted nodes and etcd members."""

import asyncio

import pytest

from tests.support.cluster import wait_until
from tests.support.faults.load import MOMENTS, run_load
from tests.support.faults.process_faults import PROCESS_FAULTS
from tests.support.faults.scenarios import create_matrix, verify_recovery


@pytest.mark.parametrize(
    ("node_count", "fault", "role", "moment"),
    create_matrix(
        [3],
        PROCESS_FAULTS,
        ("leader", "follower"),
        MOMENTS,
        quick=[
            "3-kill-leader-at-close",
            "3-pause-leader-before-close",
            "3-pause-storage-leader-before-close",
            "3-pause-compute-leader-before-close",
        ],
    )
    + create_matrix([5], ("kill", "pause"), ("leader", "follower"), MOMENTS)
    + create_matrix([5], ("restart", "kill-etcd", "pause-etcd"), ["leader"], ["at-close"]),
)
async def test_minority_fails(create_cluster, node_count, fault, role, moment):
    cluster = await create_cluster(node_count)
    async with run_load(cluster) as load:
        faulty_nodes = await cluster.choose_nodes(role, node_count // 2)
        await load.wait_for_moment(moment)
        async with PROCESS_FAULTS[fault](cluster, *faulty_nodes):
            await load.wait_for_full_round()
        await verify_recovery(cluster, load, *faulty_nodes)


@pytest.mark.parametrize(
    ("node_count", "fault", "moment"),
    create_matrix((3, 5), ("kill", "pause"), MOMENTS, quick=["3-kill-before-close"]),
)
async def test_majority_fails(create_cluster, node_count, fault, moment):
    cluster = await create_cluster(node_count)
    async with run_load(cluster) as load:
        faulty_nodes = cluster.random.sample(cluster.names, node_count // 2 + 1)
        round_number = await load.wait_for_moment(moment)
        with load.declare_outage():
            async with PROCESS_FAULTS[fault](cluster, *faulty_nodes):
                for name in cluster.list_others(*faulty_nodes):
                    await cluster.require_refusal(name, round_number + 1)
        await cluster.wait_until_ready()
        await load.wait_for_full_round()


@pytest.mark.parametrize(
    ("node_count", "fault", "moment"),
    create_matrix((3, 5), ("kill", "kill-etcd"), MOMENTS)
    + create_matrix(
        [3], ["kill-front-ends", "kill-storage", "kill-compute", "pause-compute"], MOMENTS
    ),
)
async def test_every_node_fails(create_cluster, node_count, fault, moment):
    cluster = await create_cluster(node_count)
    async with run_load(cluster) as load:
        await load.wait_for_moment(moment)
        with load.declare_outage():
            async with PROCESS_FAULTS[fault](cluster, *cluster.names):
                await asyncio.sleep(1)
        await cluster.wait_until_ready()
        await load.wait_for_full_round()


@pytest.mark.parametrize(("node_count", "fault"), create_matrix((3, 5), ("kill", "restart")))
async def test_node_restarts_while_a_minority_stays_down(create_cluster, node_count, fault):
    cluster = await create_cluster(node_count)
    async with run_load(cluster) as load:
        faulty_node, *absent = cluster.random.sample(cluster.names, node_count // 2 + 1)
        await cluster.kill_nodes(*absent)
        await load.wait_for_moment("before-close")
        with load.declare_outage():
            async with PROCESS_FAULTS[fault](cluster, faulty_node):
                pass
        await cluster.wait_until_ready(faulty_node)
        await load.wait_for_full_round()


@pytest.mark.fault_matrix
async def test_hung_etcd_member_is_replaced(create_cluster):
    cluster = await create_cluster()
    async with run_load(cluster) as load:
        (faulty_node,) = await cluster.choose_nodes("follower")
        pid = cluster.get_etcd_pid(faulty_node)
        async with cluster.pause_nodes(faulty_node, node=False):
            await wait_until(lambda: cluster.get_etcd_pid(faulty_node) not in (None, pid))
        await verify_recovery(cluster, load, faulty_node)
