"""Empty, old and corrupt data directories, and ones that only look changed."""

import asyncio
import time

import pytest

from protoblend.admin.client.transport import NodeUnreachableError
from protoblend.control.membership.disk.identity import read_disk_record
from tests.support.cluster import wait_until
from tests.support.faults import disks
from tests.support.faults.load import MOMENTS, run_load
from tests.support.faults.scenarios import create_matrix, isolate_recent_uploads, verify_recovery

# Several election timeouts, so a node that votes wrongly has time to form a quorum.
OBSERVATION_SECONDS = 5.0
# The log line that marks each step. The learner is marked by its WAL instead.
REJOIN_STEPS = {"guard": "disk status is new", "backfill": "fetching the retained", "learner": ""}


async def is_answering(cluster, name):
    """A node sheds the connections that have queued while its front ends started."""
    try:
        await cluster.admin.get_status(name, timeout_seconds=30)
    except NodeUnreachableError:
        return False
    return True


@pytest.mark.parametrize(
    ("node_count", "damage", "role"),
    create_matrix([3], disks.DAMAGES, ["leader"])
    + create_matrix([3], ("empty", "old-copy"), ["follower"])
    + create_matrix([5], ("empty", "old-copy", "wal-truncated", "segments-corrupt"), ["leader"]),
)
async def test_minority_restarts_with_damaged_disks(create_cluster, node_count, damage, role):
    cluster = await create_cluster(node_count)
    async with run_load(cluster) as load:
        faulty_nodes = await cluster.choose_nodes(role, node_count // 2)
        copies = [await cluster.copy_data_directory(name) for name in faulty_nodes]
        await load.wait_for_full_round()
        await load.wait_for_moment("before-close")
        await cluster.kill_nodes(*faulty_nodes)
        for name, copy in zip(faulty_nodes, copies, strict=True):
            await cluster.damage_disk(name, damage, copy)
        cluster.start_nodes(*faulty_nodes)
        await cluster.wait_until_ready()
        for name in faulty_nodes:
            await cluster.wait_for_replica(name)
        await verify_recovery(cluster, load, *faulty_nodes)


@pytest.mark.parametrize(
    ("node_count", "damage"),
    create_matrix([3], disks.DETECTABLE_DAMAGES, quick=["3-old-copy"])
    + create_matrix([5], ("empty", "old-copy", "etcd-restored", "wal-zeroed")),
)
async def test_disk_is_damaged_while_the_other_holders_are_down(create_cluster, node_count, damage):
    cluster = await create_cluster(node_count)
    async with run_load(cluster) as load:
        faulty_node, copy, holders, laggards = await isolate_recent_uploads(cluster, load)
        with load.declare_outage():
            await cluster.damage_disk(faulty_node, damage, copy)
            cluster.start_nodes(faulty_node, *laggards)
            await wait_until(lambda: all(map(cluster.get_etcd_pid, laggards)))
            await wait_until(lambda: is_answering(cluster, laggards[0]))
            deadline = time.monotonic() + OBSERVATION_SECONDS
            while time.monotonic() < deadline:
                if damage in disks.DAMAGES_TO_VOTES:
                    status = await cluster.admin.get_status(laggards[0], timeout_seconds=30)
                    assert not status.has_commit_log, f"{faulty_node} voted with a damaged disk"
                await asyncio.sleep(0.2)
            cluster.start_nodes(*holders)
        await cluster.wait_until_ready()
        await cluster.wait_for_replica(faulty_node)
        await verify_recovery(cluster, load, faulty_node)


@pytest.mark.parametrize(
    ("damage", "role", "moment"),
    create_matrix(["empty"], ("leader", "follower"), MOMENTS)
    + create_matrix(
        ("old-copy", "etcd-deleted", "etcd-restored", "segments-deleted", "segments-corrupt"),
        ("leader", "follower"),
        ["before-close"],
    ),
)
async def test_disk_of_a_running_node_is_damaged(create_cluster, damage, role, moment):
    cluster = await create_cluster()
    async with run_load(cluster, scenario="burst") as load:
        (faulty_node,) = await cluster.choose_nodes(role)
        copy = await cluster.copy_data_directory(faulty_node)
        await load.wait_for_full_round()
        etcd_pid = cluster.get_etcd_pid(faulty_node)
        await load.wait_for_moment(moment)
        await cluster.damage_disk(faulty_node, damage, copy)
        if damage in disks.DAMAGES_TO_VOTES:
            await wait_until(lambda: cluster.get_etcd_pid(faulty_node) not in (None, etcd_pid))
        await load.wait_for_full_round()
        await verify_recovery(cluster, load, faulty_node)


@pytest.mark.parametrize(("node_count", "is_killed"), create_matrix((3, 5), (False, True)))
async def test_disk_is_wiped_during_a_commit(create_cluster, node_count, is_killed):
    """The faulty node has stored uploads whose commits still wait for the other nodes' fsync."""
    cluster = await create_cluster(node_count)
    async with run_load(cluster) as load:
        faulty_node, *others = cluster.random.sample(cluster.names, node_count)
        await load.wait_for_full_round()
        for name in others:
            cluster.injectors[name].set_faults(fsync_stall=True)
        await asyncio.sleep(1)
        if is_killed:
            await cluster.kill_nodes(faulty_node)
        await cluster.damage_disk(faulty_node, "empty")
        if is_killed:
            cluster.start_nodes(faulty_node)
        for name in others:
            assert cluster.injectors[name].was_triggered("fsync_stall")
            cluster.injectors[name].set_faults()
        await wait_until((cluster.get_data_directory(faulty_node) / "etcd").exists)
        await cluster.wait_until_ready()
        await cluster.wait_for_replica(faulty_node)
        await verify_recovery(cluster, load, faulty_node)


@pytest.mark.parametrize(
    ("node_count", "step", "scope"),
    create_matrix([3], REJOIN_STEPS, ("joiner", "voter", "all"))
    + create_matrix([5], REJOIN_STEPS, ["joiner"]),
)
async def test_nodes_are_killed_during_a_rejoin(create_cluster, node_count, step, scope):
    cluster = await create_cluster(node_count)
    async with run_load(cluster) as load:
        (faulty_node,) = await cluster.choose_nodes("leader")
        await load.wait_for_full_round()
        await cluster.kill_nodes(faulty_node)
        await cluster.damage_disk(faulty_node, "empty")
        line_count = cluster.count_log_lines(faulty_node, REJOIN_STEPS[step])
        cluster.start_nodes(faulty_node)

        def has_reached_step():
            if step == "learner":
                return (cluster.get_data_directory(faulty_node) / "etcd/member/wal").exists()
            return cluster.count_log_lines(faulty_node, REJOIN_STEPS[step]) > line_count

        await wait_until(has_reached_step, interval_seconds=0.005)
        if scope == "joiner":
            await cluster.kill_nodes(faulty_node)
            await load.wait_for_full_round()
            cluster.start_nodes(faulty_node)
        else:
            names = cluster.names if scope == "all" else cluster.list_others(faulty_node)[:1]
            with load.declare_outage():
                await cluster.kill_nodes(*names)
                cluster.start_nodes(*names)
        await verify_recovery(cluster, load, faulty_node)


@pytest.mark.fault_matrix
async def test_a_stale_member_answers_a_rejoining_member(create_cluster):
    """A new etcd member reads its identifier from the member with the lowest URL. That member has
    missed the replacement, so it gives out the identifier of the removed member.
    """
    cluster = await create_cluster(5, has_proxies=True)
    nodes = sorted(cluster.local.cluster.aggregators, key=lambda node: str(node.etcd_peer_port))
    stale, *others, faulty_node = (node.name for node in nodes)
    async with run_load(cluster) as load:
        await cluster.kill_nodes(faulty_node)
        await cluster.damage_disk(faulty_node, "empty")
        cluster.network.partition_nodes([stale], others)
        cluster.start_nodes(faulty_node)
        # A member exits with status 0 when it learns that its identifier was removed.
        await wait_until(lambda: cluster.count_log_lines(faulty_node, "stopped (exit status 0)"))
        cluster.network.heal_links()
        await verify_recovery(cluster, load, faulty_node)


@pytest.mark.fault_matrix
async def test_every_disk_is_replaced_in_turn(create_cluster):
    cluster = await create_cluster()
    async with run_load(cluster) as load:
        await load.wait_for_full_round()
        for name in cluster.random.sample(cluster.names, 3):
            await cluster.kill_nodes(name)
            await cluster.damage_disk(name, "empty")
            cluster.start_nodes(name)
            await cluster.wait_until_ready()
        for name in cluster.names:
            await cluster.wait_for_replica(name)


@pytest.mark.parametrize(
    ("node_count", "state"), create_matrix((3, 5), ("stopped", "running", "running-then-killed"))
)
async def test_file_modes_change_on_every_node(create_cluster, node_count, state):
    cluster = await create_cluster(node_count)
    async with run_load(cluster) as load:
        await load.wait_for_moment("before-close")
        with load.declare_outage():
            if state == "stopped":
                await cluster.stop_nodes(*cluster.names)
            for name in cluster.names:
                disks.change_modes(cluster.get_data_directory(name))
            if state == "running-then-killed":
                await cluster.kill_nodes(*cluster.names)
            if state != "running":
                cluster.start_nodes(*cluster.names)
        await cluster.wait_until_ready()
        await load.wait_for_full_round()


@pytest.mark.fault_matrix
async def test_file_modes_change_at_a_restart_while_another_node_is_down(create_cluster):
    """Kubernetes changes them at each mount of a volume with an `fsGroup`."""
    cluster = await create_cluster()
    async with run_load(cluster) as load:
        name, absent_name = cluster.random.sample(cluster.names, 2)
        with load.declare_outage():
            await cluster.stop_nodes(absent_name, name)
            disks.change_modes(cluster.get_data_directory(name))
            cluster.start_nodes(name)
        await cluster.wait_until_ready()
        await load.wait_for_full_round()


async def wait_for_owner_name(cluster, name):
    await wait_until(lambda: read_disk_record(cluster.get_data_directory(name)).node_name == name)


async def test_swapped_data_directories_work_once_they_are_swapped_back(create_cluster):
    cluster = await create_cluster()
    names = cluster.names[:2]
    first, second = map(cluster.get_data_directory, names)

    async def restart_with_swapped_directories():
        await cluster.kill_nodes(*names)
        temporary_directory = first.rename(first.with_name("swapped"))
        second.rename(first)
        temporary_directory.rename(second)
        records = list(map(read_disk_record, (first, second)))
        cluster.start_nodes(*names)
        return records

    for name in names:
        await wait_for_owner_name(cluster, name)
    records = await restart_with_swapped_directories()
    await wait_until(lambda: all(cluster.count_log_lines(name, "to rejoin") for name in names))
    assert await restart_with_swapped_directories() == records[::-1]
    await cluster.wait_until_ready()


async def test_a_node_rejoins_with_a_copy_of_another_nodes_data_directory(create_cluster):
    cluster = await create_cluster()
    name, owner_name, _ = cluster.names
    await wait_for_owner_name(cluster, owner_name)
    copy = await cluster.copy_data_directory(owner_name)
    await cluster.kill_nodes(name)
    await cluster.damage_disk(name, "old-copy", copy)
    cluster.start_nodes(name)
    await cluster.wait_until_ready()
    assert read_disk_record(cluster.get_data_directory(name)).node_name == name
