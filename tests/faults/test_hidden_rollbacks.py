"""One disk loses its newest commits without a trace, while their other holder is down."""

import asyncio
import json

import pytest

from protoblend.admin.errors import AdminError
from tests.support.operations import (
    call_until_answered,
    send_uploads,
)
from tests.support.promises import BrokenPromiseError, check_promise


def check_receipt(config, token, receipt, node_name=None):
    path = "/v1/sites/{site_id}/rounds/{round}/uploads/{sequence}".format(**receipt)
    status, body = call_until_answered(config, token, "GET", path, None, node_name)
    assert status in (200, 404, 410), body
    with check_promise():
        assert (status, body) == (200, receipt)


async def restart_without_node1(cluster):
    """It is correct for node2 and node3 to wait for node1, which then starts too."""
    cluster.start_nodes("node2", "node3")
    try:
        await cluster.wait_until_ready()
    except AdminError:
        cluster.start_nodes("node1")
        await cluster.wait_until_ready()


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="snapshot_rollback_loses_uploads: a node cannot tell that a block-level snapshot has "
    "replaced its disk",
)
async def test_upload_survives_the_rollback_of_one_device(create_cluster):
    cluster = await create_cluster()
    config, tokens = cluster.local.cluster, await cluster.admin.change_sites(["bus"])
    await cluster.kill_nodes("node3")
    copy = await cluster.copy_data_directory("node2")
    (receipt,) = await asyncio.to_thread(send_uploads, config, tokens)
    await cluster.kill_nodes("node1", "node2")
    await cluster.damage_disk("node2", "device-rollback", copy)
    await restart_without_node1(cluster)
    check_receipt(config, tokens["bus"], receipt, "node2")


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="damaged_wal_tail: damage to the entries since the last progress record looks like a "
    "torn write",
)
async def test_upload_survives_damage_to_the_end_of_one_write_ahead_log(create_cluster):
    cluster = await create_cluster(has_proxies=True)
    config, tokens = cluster.local.cluster, await cluster.admin.change_sites(["bus"])
    # node3 stores the payload, but only node1 and node2 have the commit.
    etcd_ports, holders = ["etcd_client_port", "etcd_peer_port"], ["node1", "node2"]
    cluster.network.block_connections(["node3"], holders, etcd_ports)
    cluster.network.block_connections(holders, ["node3"], etcd_ports)
    await cluster.require_refusal("node3", 1)
    await cluster.wait_until_ready(*holders)
    directory = cluster.get_data_directory("node2") / "etcd/member"
    # While its node is paused, the member of node2 votes, and no progress is recorded.
    async with cluster.pause_nodes("node2", etcd=False):
        (receipt,) = await asyncio.to_thread(send_uploads, config, tokens)
        await cluster.kill_nodes(*cluster.names)
    position = json.loads((directory / "progress").read_bytes().partition(b" ")[2])["wal_position"]
    with (directory / "wal" / position["file_name"]).open("r+b") as file:
        file.seek(position["offset"])
        file.write(bytes(1 << 20))
    cluster.network.heal_links()
    await restart_without_node1(cluster)
    check_receipt(config, tokens["bus"], receipt, "node2")
