"""A node dies while another is being removed."""

import asyncio
import contextlib

from protoblend.protocol.errors import UnavailableError
from tests.support.cluster import run_cli, wait_until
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
