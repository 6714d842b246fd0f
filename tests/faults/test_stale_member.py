"""A rejoin while a member reaches only some of the others."""

import pytest

from tests.support.cluster import wait_until


@pytest.mark.parametrize("is_silent", [False, True])
async def test_node_rejoins_beside_a_member_that_is_cut_off_from_the_others(
    create_cluster, is_silent
):
    cluster = await create_cluster(5, has_proxies=True)
    # etcd asks the members in the order of their URLs.
    nodes = sorted(cluster.local.cluster.nodes, key=lambda node: str(node.etcd_peer_port))
    stale_name, joining_name, *others = (node.name for node in nodes)
    await cluster.kill_nodes(joining_name)
    cluster.network.partition_nodes([stale_name], others)
    if is_silent:
        cluster.network.block_connections([stale_name], [joining_name], ["peer_port"])
        cluster.network.block_connections([joining_name], [stale_name], ["peer_port"])
    await cluster.require_refusal(stale_name, 1)
    await cluster.wait_until_ready(*others)
    await cluster.damage_disk(joining_name, "empty")
    cluster.start_nodes(joining_name)

    def count_attempts():
        return cluster.count_log_lines(joining_name, "fetching the retained")

    await wait_until(lambda: cluster.local.is_ready(joining_name) or count_attempts() >= 3, 180)
    assert count_attempts() < 3
    cluster.network.heal_links()
    await cluster.wait_until_ready()
    assert not cluster.count_log_lines(stale_name, "fetching the retained")
