"""One disk loses its newest commits without a trace, while their other holder is down."""

import asyncio
import json
import shutil
import time

import pytest

from protoblend.membership.etcd.database import open_database
from tests.support.cluster import wait_until
from tests.support.operations import (
    call_until_answered,
    send_uploads,
)
from tests.support.promises import BrokenPromiseError, check_promise

OBSERVATION_SECONDS = 15.0


def check_receipt(config, token, receipt, node_name=None):
    path = "/v1/sites/{site_id}/rounds/{round}/uploads/{sequence}".format(**receipt)
    status, body = call_until_answered(config, token, "GET", path, None, node_name)
    assert status in (200, 404, 410), body
    with check_promise():
        assert (status, body) == (200, receipt)


async def restart_without_node1(cluster):
    """It is correct for node2 and node3 to wait for node1, which then starts too."""
    cluster.start_nodes("node2", "node3")

    def is_waiting():
        return cluster.count_log_lines("node2", "waiting to rejoin")

    await wait_until(lambda: is_waiting() or cluster.local.is_ready("node2"), 180)
    if is_waiting():
        # A node that logs its wait could still vote, and form a majority with node3.
        deadline = time.monotonic() + OBSERVATION_SECONDS
        while time.monotonic() < deadline:
            assert not any(map(cluster.local.is_ready, ("node2", "node3")))
            await asyncio.sleep(0.2)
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


def has_applied_upload(member_directory, digest):
    with open_database(member_directory) as database:
        return any(digest in value for _, value in database.iterate_items(b"key"))


UNAPPLIED_TAIL_MARK = pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="damaged_wal_tail: damage to entries that etcd's database lacks looks like a torn write",
)


@pytest.mark.parametrize(
    "damage", ["tail", "entry", pytest.param("unapplied-tail", marks=UNAPPLIED_TAIL_MARK)]
)
async def test_upload_survives_damage_to_the_end_of_one_write_ahead_log(create_cluster, damage):
    cluster = await create_cluster(has_proxies=True)
    config, tokens = cluster.local.cluster, await cluster.admin.change_sites(["bus"])
    # node3 stores the payload, but only node1 and node2 have the commit.
    etcd_ports, holders = ["etcd_client_port", "etcd_peer_port"], ["node1", "node2"]
    cluster.network.block_connections(["node3"], holders, etcd_ports)
    cluster.network.block_connections(holders, ["node3"], etcd_ports)
    await cluster.require_refusal("node3", 1)
    await cluster.wait_until_ready(*holders)
    directory = cluster.get_data_directory("node2") / "etcd/member"
    copy = await cluster.copy_data_directory("node2")
    # While its node is paused, the member of node2 votes, and no progress is recorded.
    async with cluster.pause_nodes("node2", etcd=False):
        (receipt,) = await asyncio.to_thread(send_uploads, config, tokens)
        digest = bytes.fromhex(receipt["digest"])
        await wait_until(lambda: has_applied_upload(directory, digest))
        await cluster.kill_nodes(*cluster.names)
    if damage == "unapplied-tail":
        # As if the member had been killed before its next write to the database.
        shutil.copyfile(copy / "etcd/member/snap/db", directory / "snap/db")
    position = json.loads((directory / "progress").read_bytes().partition(b" ")[2])["wal_position"]
    with (directory / "wal" / position["file_name"]).open("r+b") as file:
        file.seek(file.read().index(digest) if damage == "entry" else position["offset"])
        file.write(bytes(len(digest) if damage == "entry" else 1 << 20))
    cluster.network.heal_links()
    await restart_without_node1(cluster)
    check_receipt(config, tokens["bus"], receipt, "node2")
