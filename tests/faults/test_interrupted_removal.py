"""A node dies while another is being removed, or just after that."""

import asyncio
import contextlib

import pytest

from protoblend.admin.client.api import AdminClient
from protoblend.admin.provisioning.nodes import remove_node
from protoblend.protocol.errors import UnavailableError
from tests.support.cluster import run_cli, wait_until
from tests.support.faults.scenarios import create_matrix
from tests.support.operations import run_round


async def wait_for_heartbeats(cluster, ready_names):
    """A node accepts or refuses a removal by the others' last heartbeats, not by `/readyz`."""

    async def is_readiness_known():
        # A status request waits for an election, which can outlast one attempt.
        with contextlib.suppress(UnavailableError):
            statuses = [await cluster.admin.get_status(name) for name in ready_names]
            views = ({node.name for node in status.nodes if node.ready} for status in statuses)
            return all(view == ready_names for view in views)

    await wait_until(is_readiness_known)


async def test_dead_node_is_removed_instead_of_the_one_whose_removal_waits_for_it(create_cluster):
    cluster = await create_cluster()
    config, tokens = cluster.local.cluster, await cluster.admin.change_sites(["bus"])
    await asyncio.to_thread(run_round, config, tokens)
    await cluster.wait_for_replica("node2")
    await wait_for_heartbeats(cluster, set(cluster.names))
    # The backfill of node2 then cannot end.
    cluster.injectors["node2"].set_faults(upload_fsync_stall=True, fsync_delay_seconds=0)
    await wait_until(lambda: cluster.injectors["node2"].was_triggered("fsync_delay_seconds"))
    await cluster.admin.remove_node("node3")
    await cluster.kill_nodes("node2")
    await wait_for_heartbeats(cluster, {"node1", "node3"})
    await cluster.wait_until_ready()
    await asyncio.to_thread(run_cli, "nodes", "remove", "--cluster", config.directory, "node2")
    status = await cluster.admin.get_status("node1")
    assert [node.name for node in status.nodes if node.is_voter] == ["node1", "node3"]
    await asyncio.to_thread(run_round, config, tokens)


@pytest.mark.parametrize("role", create_matrix(("leader", "follower"), quick=["leader"]))
async def test_one_of_three_nodes_may_die_as_soon_as_a_fourth_is_removed(create_cluster, role):
    cluster = await create_cluster(start=False)
    initial_names, new_node = cluster.local.node_names, cluster.add_node("aggregator")
    for injector in cluster.injectors.values():
        injector.environment["FAULT_DEFECT"] = "late-member-removal"
        injector.set_faults(defect=True)
    cluster.start_nodes(*initial_names)
    await cluster.wait_until_ready()
    removed_node, killed_node = await cluster.choose_nodes(role, 2)
    cluster.start_nodes(new_node)
    await cluster.wait_until_ready()
    # The fixture's client does not know `new_node`.
    async with AdminClient(cluster.local.cluster, retry_seconds=60) as cluster.admin:
        await wait_for_heartbeats(cluster, {*initial_names, new_node})
        await remove_node(cluster.admin, removed_node)
        await cluster.kill_nodes(killed_node)
        open_round = (await cluster.admin.get_current_round()).round
        assert (await cluster.admin.close_round(open_round)).round == open_round + 1
    assert any(injector.was_triggered("defect") for injector in cluster.injectors.values())
