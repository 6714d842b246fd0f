"""Rejoins while a backfill cannot finish, as when an upload's only holder is down."""

import asyncio

import pytest

from tests.support.cluster import wait_until
from tests.support.operations import call_until_answered, send_uploads


def count_retries(cluster, name):
    return cluster.count_log_lines(name, "the backfill will be retried")


@pytest.mark.parametrize(("is_disk_replaced", "expected_status"), [(False, 200), (True, 410)])
async def test_rejoin_ends_when_the_holder_returns_or_is_replaced(
    create_cluster, is_disk_replaced, expected_status
):
    cluster = await create_cluster(5)
    config, tokens = cluster.local.cluster, await cluster.admin.change_sites(["bus"])
    await cluster.kill_nodes("node2", "node3")
    await cluster.wait_until_ready()
    await asyncio.to_thread(send_uploads, config, tokens)
    await cluster.kill_nodes("node1", "node4", "node5")
    (cluster.get_data_directory("node1") / "segments/1.uploads").unlink()
    await cluster.damage_disk("node4", "empty")
    cluster.start_nodes(*cluster.list_others("node5"))
    await cluster.wait_until_ready("node1", "node2", "node3")
    await wait_until(lambda: cluster.count_log_lines("node4", "the backfill will be retried") > 1)
    assert not cluster.local.is_ready("node4")

    if is_disk_replaced:
        await cluster.damage_disk("node5", "empty")
    cluster.start_nodes("node5")
    await cluster.wait_until_ready()
    path = "/v1/admin/rounds/1/close"
    assert call_until_answered(config, config.admin_token, "POST", path)[0] == 200
    status, _ = call_until_answered(config, tokens["bus"], "GET", "/v1/sites/bus/blend")
    assert status == expected_status


async def test_node_rejoins_while_the_backfill_of_another_keeps_failing(create_cluster):
    cluster = await create_cluster(5)
    config, tokens = cluster.local.cluster, await cluster.admin.change_sites(["bus"])
    await asyncio.to_thread(send_uploads, config, tokens)
    await cluster.kill_nodes("node4", "node5")
    for name in ("node4", "node5"):
        await cluster.damage_disk(name, "empty")
    (obstacle := cluster.get_data_directory("node4") / "segments/1.uploads").mkdir(parents=True)
    cluster.start_nodes("node4")
    await wait_until(lambda: count_retries(cluster, "node4"))
    cluster.start_nodes("node5")
    await cluster.wait_until_ready("node5")
    assert not cluster.local.is_ready("node4")
    obstacle.rmdir()
    await cluster.wait_until_ready()
