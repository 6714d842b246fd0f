"""A node is ready only while it can vote, commit and compute, and each failure heals by itself."""

import asyncio
import contextlib
import shutil
import socket

import pytest

from protoblend.protocol.errors import UnavailableError
from tests.support.cluster import run_cli, wait_until
from tests.support.faults.etcd import open_etcd_client
from tests.support.operations import (
    assert_receipts_exist,
    call_node,
    enroll_sites,
    run_round,
    send_uploads,
)

SMALL_QUOTA_SCRIPT = 'case "$1" in --name*) set -- "$@" --quota-backend-bytes=4000000;; esac'
DOWNGRADE_LINE = (
    '{"level":"fatal","msg":"invalid downgrade; server version is lower than determined cluster '
    'version","stacktrace":"etcdserver/bootstrap.go: wal"}'
)


async def wait_until_unready(cluster, name, expected_text):
    def is_reported():
        status, body = call_node(cluster.local.cluster, "", "GET", "/readyz", node_name=name)
        return status == 503 and expected_text in body["detail"]

    await wait_until(is_reported)


def create_etcd_wrapper(directory, script):
    """Return node options with an etcd that first runs the shell `script`."""
    path = directory / "etcd-wrapper"
    path.write_text(f'#!/bin/sh\n{script}\nexec {shutil.which("etcd")} "$@"\n')
    path.chmod(0o700)
    return {"etcd_program": str(path)}


async def fill_commit_log(cluster, etcd):
    """Each value supersedes the last, as entries do, and no checkpoint covers any of them."""
    with contextlib.suppress(UnavailableError):
        while not any(cluster.count_log_lines(name, "NOSPACE") for name in cluster.names):
            await etcd.call("kv/put", {"key": b"ballast", "value": bytes(200_000)}, dict)


def get_wal_inode(cluster, name):
    """A rejoin replaces the first WAL file."""
    return min((cluster.get_data_directory(name) / "etcd/member/wal").glob("*.wal")).stat().st_ino


async def test_a_member_without_a_leader_is_unready_and_stops_a_rolling_restart(create_cluster):
    cluster = await create_cluster(has_proxies=True)
    (faulty_node,) = await cluster.choose_nodes("follower")
    pids = list(map(cluster.local.get_pid, cluster.names))
    cluster.network.block_connections(
        cluster.list_others(faulty_node), [faulty_node], ["etcd_peer_port"]
    )
    # The restart begins while the faulty node still reports that it is ready.
    result = await asyncio.to_thread(
        run_cli, "cluster", "restart", cluster.local.directory, expected_status=1
    )
    assert "cannot reach a leader" in result.stderr
    assert list(map(cluster.local.get_pid, cluster.names)) == pids
    await wait_until_unready(cluster, faulty_node, "cannot reach a leader")
    assert all(map(cluster.local.is_ready, cluster.list_others(faulty_node)))
    cluster.network.heal_links()
    await cluster.wait_until_ready()


@pytest.mark.fault_matrix
async def test_a_full_commit_log_is_reported_and_reclaimed(create_cluster, tmp_path_factory):
    options = create_etcd_wrapper(tmp_path_factory.mktemp("etcd"), SMALL_QUOTA_SCRIPT)
    cluster = await create_cluster(node_options=options)
    tokens = enroll_sites(cluster.local.cluster)
    async with open_etcd_client(cluster) as etcd:
        await fill_commit_log(cluster, etcd)
        receipts = run_round(cluster.local.cluster, tokens)
        await cluster.wait_until_ready()
        assert "alarms" not in await etcd.call("maintenance/alarm", {"action": "GET"}, dict)
    await cluster.kill_nodes(*cluster.names)
    cluster.start_nodes(*cluster.names)
    await cluster.wait_until_ready()
    assert_receipts_exist(cluster.local.cluster, tokens, receipts)


@pytest.mark.fault_matrix
async def test_all_nodes_restart_with_a_full_commit_log(create_cluster, tmp_path_factory):
    """They must read etcd's history before they can free any space."""
    options = create_etcd_wrapper(tmp_path_factory.mktemp("etcd"), SMALL_QUOTA_SCRIPT)
    cluster = await create_cluster(node_options=options)
    tokens = enroll_sites(cluster.local.cluster, 12)
    receipts = send_uploads(cluster.local.cluster, tokens)
    async with open_etcd_client(cluster) as etcd, cluster.pause_nodes(*cluster.names, etcd=False):
        await fill_commit_log(cluster, etcd)
        await cluster.kill_nodes(*cluster.names)
    cluster.start_nodes(*cluster.names)
    await wait_until(lambda: all(map(cluster.local.is_ready, cluster.names)))
    assert any(cluster.count_log_lines(name, "NOSPACE") for name in cluster.names)
    assert_receipts_exist(cluster.local.cluster, tokens, receipts)
    run_round(cluster.local.cluster, tokens)


async def test_blends_are_served_with_a_full_commit_log_and_full_disks(
    create_cluster, tmp_path_factory
):
    options = create_etcd_wrapper(tmp_path_factory.mktemp("etcd"), SMALL_QUOTA_SCRIPT)
    cluster = await create_cluster(node_options=options)
    config = cluster.local.cluster
    tokens = enroll_sites(config)
    run_round(config, tokens)
    # Without a checkpoint, no node can free space in etcd.
    for name in cluster.names:
        await cluster.injectors[name].inject_faults(fsync_error="ENOSPC")
    async with open_etcd_client(cluster) as etcd:
        await fill_commit_log(cluster, etcd)
        for name in cluster.names:
            request = tokens["bus-0"], "GET", "/v1/sites/bus-0/blend"
            assert call_node(config, *request, node_name=name)[0] == 200
        assert "alarms" in await etcd.call("maintenance/alarm", {"action": "GET"}, dict)


@pytest.mark.fault_matrix
@pytest.mark.parametrize("is_log_full", [False, True])
async def test_a_cluster_whose_disks_take_no_write_is_backed_up(
    create_cluster, tmp_path_factory, is_log_full
):
    directory = tmp_path_factory.mktemp("backup")
    cluster = await create_cluster(node_options=create_etcd_wrapper(directory, SMALL_QUOTA_SCRIPT))
    config = cluster.local.cluster
    run_round(config, enroll_sites(config))
    for name in cluster.names:
        await cluster.injectors[name].inject_faults(fsync_error="ENOSPC")
    if is_log_full:
        async with open_etcd_client(cluster) as etcd:
            await fill_commit_log(cluster, etcd)
    arguments = "backup", directory / "backup.zip", "--cluster", config.directory
    output = (await asyncio.to_thread(run_cli, *arguments)).stdout
    assert "with 1 closed round" in output
    assert "Missing" not in output
    # A minority may have missed the removal of an admin.
    await cluster.kill_nodes(*cluster.names[1:])
    for path in "/v1/admin/snapshot", "/v1/admin/rounds":
        assert call_node(config, config.admin_token, "GET", path)[0] == 503


@pytest.mark.fault_matrix
@pytest.mark.parametrize("disk", ["intact", "empty"])
async def test_an_etcd_two_versions_ahead_never_starts(create_cluster, tmp_path_factory, disk):
    directory = tmp_path_factory.mktemp("etcd")
    cluster = await create_cluster(node_options=create_etcd_wrapper(directory, ""))
    async with open_etcd_client(cluster) as etcd:
        minor = int((await etcd.get_cluster_version()).split(".")[1])
    await cluster.stop_nodes("node3")
    if disk == "empty":
        await cluster.damage_disk("node3", "empty")
    create_etcd_wrapper(directory, f'echo "etcd Version: 3.{minor + 2}.30"; exit')
    start_count = cluster.count_log_lines("node3", "starting the etcd member")
    cluster.start_nodes("node3")
    await wait_until(lambda: cluster.count_log_lines("node3", "the cluster runs etcd"))
    await wait_until(lambda: cluster.get_own_summary("node3"))
    await wait_until_unready(cluster, "node3", f"install 3.{minor} or 3.{minor + 1}")
    run_round(cluster.local.cluster, enroll_sites(cluster.local.cluster))
    assert cluster.count_log_lines("node3", "starting the etcd member") == start_count
    assert not cluster.count_log_lines("node3", "rejoining")
    create_etcd_wrapper(directory, "")
    await cluster.wait_until_ready()


async def test_an_alarm_and_a_failed_kernel_call_show_in_readiness_and_heal(create_cluster):
    cluster = await create_cluster(start=False)
    cluster.injectors["node1"].environment["FAULT_DEFECT"] = "kernel-memory-error"
    cluster.start_nodes(*cluster.local.node_names)
    await cluster.wait_until_ready()
    config = cluster.local.cluster
    tokens = enroll_sites(config)

    async with open_etcd_client(cluster) as etcd:

        async def is_alarm_reported():
            alarm = {"action": "ACTIVATE", "alarm": "NOSPACE", "memberID": 12345}
            await etcd.call("maintenance/alarm", alarm, dict)
            return "NOSPACE" in call_node(config, "", "GET", "/readyz")[1].get("detail", "")

        await wait_until(is_alarm_reported)
    send_uploads(config, tokens)
    await cluster.wait_until_ready()

    cluster.injectors["node1"].set_faults(defect=True)
    await asyncio.sleep(0.1)
    await cluster.admin.close_round()
    await wait_until_unready(cluster, "node1", "MemoryError")
    assert (
        call_node(config, tokens["bus-0"], "GET", "/v1/sites/bus-0/blend", None, "node2")[0] == 200
    )
    cluster.injectors["node1"].set_faults()
    await cluster.wait_until_ready()
    assert await cluster.admin.get_blend_digests(1, tokens, "node1")


@pytest.mark.fault_matrix
@pytest.mark.parametrize(
    "fault", [{"fsync_error": "EIO"}, {"fsync_stall": True}, {"free_disk_bytes": 1}]
)
@pytest.mark.parametrize("node_count", [1, 3])
async def test_a_failing_disk_is_unready_and_heals_without_uploads(
    create_cluster, node_count, fault
):
    cluster = await create_cluster(node_count)
    await cluster.injectors["node1"].inject_faults(**fault)
    await wait_until_unready(cluster, "node1", "data directory")
    cluster.injectors["node1"].set_faults()
    await cluster.wait_until_ready()


@pytest.mark.fault_matrix
@pytest.mark.parametrize("cause", ["downgrade", "unknown-flag", "port-in-use"])
async def test_an_exit_that_is_not_damage_keeps_the_etcd_files(
    create_cluster, tmp_path_factory, cause
):
    directory = tmp_path_factory.mktemp("etcd")
    script = f'[ -e {directory}/fault ] && [ "$1" = --name=node1 ] && . {directory}/fault'
    cluster = await create_cluster(node_options=create_etcd_wrapper(directory, script))
    tokens = enroll_sites(cluster.local.cluster)
    receipts = run_round(cluster.local.cluster, tokens)
    wal_inode = get_wal_inode(cluster, "node1")
    await cluster.stop_nodes("node1")
    with contextlib.ExitStack() as stack:
        if cause == "port-in-use":
            node = cluster.local.cluster.get_node("node1")
            stack.enter_context(socket.create_server((node.host, node.etcd_peer_port)))
            expected_text = "address already in use"
        else:
            line = DOWNGRADE_LINE if cause == "downgrade" else "flag provided but not defined: -x"
            (directory / "fault").write_text(f"echo '{line}'; exit 1")
            stack.callback((directory / "fault").unlink)
            expected_text = "invalid downgrade" if cause == "downgrade" else "not defined"
        cluster.start_nodes("node1")
        await wait_until(lambda: cluster.count_log_lines("node1", "starting the etcd member") > 7)
        await wait_until_unready(cluster, "node1", expected_text)
    await cluster.wait_until_ready()
    assert get_wal_inode(cluster, "node1") == wal_inode
    assert not cluster.count_log_lines("node1", "rejoining")
    assert_receipts_exist(cluster.local.cluster, tokens, receipts, "node1")


@pytest.mark.fault_matrix
async def test_aggregators_without_etcd_files_do_not_start_again_at_round_1(create_cluster):
    cluster = await create_cluster()
    run_round(cluster.local.cluster, enroll_sites(cluster.local.cluster))
    for name in cluster.names:
        await cluster.wait_for_replica(name)
    await cluster.stop_nodes(*cluster.names)
    for directory in map(cluster.get_data_directory, cluster.names):
        shutil.rmtree(directory / "etcd")
        (directory / "progress").unlink()
    cluster.start_nodes(*cluster.names)
    await wait_until(lambda: all(cluster.count_log_lines(n, "to rejoin") for n in cluster.names))
    assert not any(map(cluster.get_etcd_pid, cluster.names))
