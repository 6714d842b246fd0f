"""Node clocks that are an hour off, from the start or after a step."""

import time

import pytest

from tests.support.faults.load import ROUND_INTERVAL_SECONDS, run_load
from tests.support.faults.scenarios import create_matrix

OFFSETS_SECONDS = {"ahead": 3600, "behind": -3600}


async def require_regular_rounds(load, round_count):
    """Serve `round_count` full rounds. A wrong clock must not close rounds in quick succession."""
    first_round, started_at = await load.get_open_round(), time.monotonic()
    for _ in range(round_count):
        await load.wait_for_full_round()
    closed_count = await load.get_open_round() - first_round
    # The first round had begun already, and a step of a majority's clocks may shorten two more.
    assert closed_count <= (time.monotonic() - started_at) / ROUND_INTERVAL_SECONDS + 3


@pytest.mark.parametrize(
    ("node_count", "direction", "scope"),
    create_matrix(
        (3, 5), OFFSETS_SECONDS, ("minority", "majority", "all"), quick=["3-ahead-minority"]
    ),
)
async def test_clocks_are_stepped_and_corrected(create_cluster, node_count, direction, scope):
    cluster = await create_cluster(node_count)
    count = {"minority": node_count // 2, "majority": node_count // 2 + 1, "all": node_count}[scope]
    async with run_load(cluster) as load:
        faulty_nodes = await cluster.choose_nodes("leader", count)
        await load.wait_for_moment("before-close")
        for name in faulty_nodes:
            offset_seconds = OFFSETS_SECONDS[direction]
            await cluster.injectors[name].inject_faults(clock_offset_seconds=offset_seconds)
        await require_regular_rounds(load, 2)
        for name in faulty_nodes:
            cluster.injectors[name].set_faults()
        await require_regular_rounds(load, 2)


@pytest.mark.fault_matrix
async def test_cluster_starts_with_three_different_clocks(create_cluster):
    cluster = await create_cluster(start=False)
    faulty_nodes = cluster.random.sample(cluster.names, 2)
    for name, offset_seconds in zip(faulty_nodes, OFFSETS_SECONDS.values(), strict=True):
        cluster.injectors[name].set_faults(clock_offset_seconds=offset_seconds)
    cluster.start_nodes(*cluster.local.node_names)
    await cluster.wait_until_ready()
    async with run_load(cluster) as load:
        await require_regular_rounds(load, 1)
        await cluster.kill_nodes(*cluster.list_others(*faulty_nodes))
        await require_regular_rounds(load, 3)
    assert all(
        cluster.injectors[name].was_triggered("clock_offset_seconds") for name in faulty_nodes
    )


@pytest.mark.parametrize("direction", create_matrix(OFFSETS_SECONDS))
async def test_node_restarts_with_a_wrong_clock_while_another_is_down(create_cluster, direction):
    cluster = await create_cluster()
    async with run_load(cluster) as load:
        faulty_node, absent = cluster.random.sample(cluster.names, 2)
        with load.declare_outage():
            await cluster.kill_nodes(faulty_node, absent)
            cluster.injectors[faulty_node].set_faults(
                clock_offset_seconds=OFFSETS_SECONDS[direction]
            )
            cluster.start_nodes(faulty_node)
        await cluster.wait_until_ready()
        await require_regular_rounds(load, 5)
    assert cluster.injectors[faulty_node].was_triggered("clock_offset_seconds")
