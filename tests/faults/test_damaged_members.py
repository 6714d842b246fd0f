"""etcd members that run and vote, but hold other data than the rest."""

import asyncio
import contextlib
import re

import pytest

from protoblend.control.etcd.log import EtcdLog
from protoblend.protocol.errors import ProblemError
from tests.support.cluster import wait_until
from tests.support.faults import disks
from tests.support.faults.etcd import open_etcd_client
from tests.support.faults.scenarios import create_matrix
from tests.support.operations import assert_receipts_exist, enroll_sites, run_round


def shift_applied_index(directory, offset, base_index=None):
    """The member then skips Raft entries, or applies them again."""
    path = directory / "etcd/member/snap/db"
    content, count = re.subn(
        rb"(?s)(?<=consistent_index)\0\0\0\0\0...",
        lambda match: max((base_index or int.from_bytes(match[0])) + offset, 1).to_bytes(8),
        path.read_bytes(),
    )
    assert count
    path.write_bytes(content)


DAMAGES = {
    "skips": lambda directory: shift_applied_index(directory, 6),
    "skips-all": lambda directory: shift_applied_index(directory, 1 << 20),
    "repeats": lambda directory: shift_applied_index(directory, -8),
    "checkpoint-key": lambda directory: disks.corrupt_database_checkpoint(directory, None, None),
}


async def list_members(etcd):
    members = (await etcd.call("cluster/member/list", {}, dict))["members"]
    return {member.get("name"): member["ID"] for member in members}


@pytest.mark.parametrize("damage", create_matrix(DAMAGES, quick=["skips", "repeats"]))
async def test_a_member_that_differs_is_never_used_and_is_replaced(create_cluster, damage):
    cluster = await create_cluster()
    config, (name,) = cluster.local.cluster, await cluster.choose_nodes("follower")
    tokens = await asyncio.to_thread(enroll_sites, config)
    receipts = await asyncio.to_thread(run_round, config, tokens)
    async with open_etcd_client(cluster, *cluster.list_others(name)) as etcd:
        old_id = (await list_members(etcd))[name]
        await cluster.stop_nodes(name)
        DAMAGES[damage](cluster.get_data_directory(name))
        cluster.start_nodes(name)
        await wait_until(lambda: cluster.get_etcd_pid(name))

        async def is_replaced():
            receipts.extend(await asyncio.to_thread(run_round, config, tokens))
            return (await list_members(etcd)).get(name) not in (None, old_id)

        await wait_until(is_replaced)
    await cluster.wait_until_ready()
    for other in cluster.names:
        await asyncio.to_thread(assert_receipts_exist, config, tokens, receipts, other)


@pytest.mark.parametrize("repeat_counts", [(4, 8), (8, 8)], ids=["all-differ", "log-differs"])
async def test_members_become_equal_if_two_have_repeated_entries(create_cluster, repeat_counts):
    """With equal counts, the majority's databases are not what a replay of the Raft log gives."""
    cluster = await create_cluster()
    config = cluster.local.cluster
    tokens = await asyncio.to_thread(enroll_sites, config)
    receipts = await asyncio.to_thread(run_round, config, tokens)
    async with open_etcd_client(cluster, *cluster.names) as etcd:
        log = EtcdLog(etcd, config.config.cluster_id, "test", lambda: 1)
        for _ in range(10):
            await log.write_filler()
        raft_index = int((await etcd.call("maintenance/status", {}, dict))["raftIndex"])
    await cluster.stop_nodes(*cluster.names)
    for name, repeat_count in zip(cluster.names, repeat_counts, strict=False):
        shift_applied_index(cluster.get_data_directory(name), -repeat_count, raft_index)
    cluster.start_nodes(*cluster.names)
    await cluster.wait_until_ready()
    receipts += await asyncio.to_thread(run_round, config, tokens)
    for name in cluster.names:
        await asyncio.to_thread(assert_receipts_exist, config, tokens, receipts, name)


async def test_a_removed_leader_leaves_etcd(create_cluster):
    cluster = await create_cluster()
    (name,) = await cluster.choose_nodes("leader")

    async def is_removal_accepted():
        """It is refused until heartbeats have told the node that the others are ready."""
        with contextlib.suppress(ProblemError):
            await cluster.admin.remove_node(name)
            return True

    await wait_until(is_removal_accepted, timeout_seconds=30)
    async with open_etcd_client(cluster, *cluster.list_others(name)) as etcd:

        async def has_left():
            return name not in await list_members(etcd)

        await wait_until(has_left, timeout_seconds=30)
