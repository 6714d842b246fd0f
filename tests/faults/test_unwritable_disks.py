"""Blends and rejoins while disks are full or stall, for etcd as well as for the node."""

import asyncio
import contextlib
import functools
import os
import resource
import signal
import socket

import pytest

from protoblend.control.etcd.log import EtcdLog
from protoblend.protocol.errors import UnavailableError
from protoblend.storage.segments import SegmentStore
from tests.support.api_client import ApiClient
from tests.support.cluster import wait_until
from tests.support.faults.etcd import open_etcd_client
from tests.support.operations import call_node, call_until_answered, run_round, send_uploads


@contextlib.asynccontextmanager
async def fail_writes(cluster, *names):
    """With a file size limit of zero, the kernel fails every write."""
    for name in names:
        for pid in (cluster.local.get_pid(name), cluster.get_etcd_pid(name)):
            resource.prlimit(pid, resource.RLIMIT_FSIZE, (0, 0))
    yield


@contextlib.asynccontextmanager
async def stall_disks(cluster, *names):
    """An etcd member that waits for its write-ahead log answers no other, as if it were paused."""
    for name in names:
        await cluster.injectors[name].inject_faults(fsync_stall=True)
    async with cluster.pause_nodes(*names, node=False):
        yield


def is_listening(node):
    with socket.socket() as connection:
        return connection.connect_ex((node.host, node.port)) == 0


async def wait_until_node3_hears_every_node(cluster):
    async def hears_every_node():
        with contextlib.suppress(UnavailableError):
            nodes = (await cluster.admin.get_status("node3")).nodes
            return all(node.pid == cluster.local.get_pid(node.name) for node in nodes)

    await wait_until(hears_every_node)


@pytest.mark.parametrize("inject_fault", [fail_writes, stall_disks])
async def test_last_blend_is_served_while_a_majority_cannot_write(create_cluster, inject_fault):
    cluster = await create_cluster()
    config, tokens = cluster.local.cluster, await cluster.admin.change_sites(["bus"])
    await asyncio.to_thread(run_round, config, tokens)

    def send_request(token, method, path):
        return call_node(config, token, method, path, node_name="node3")[0]

    async with inject_fault(cluster, "node1", "node2"):
        # The close makes etcd write.
        assert send_request(config.admin_token, "POST", "/v1/admin/rounds/2/close") == 503
        await wait_until(lambda: not cluster.local.is_ready("node3"))
        statuses = [send_request(tokens["bus"], "GET", "/v1/sites/bus/blend") for _ in range(3)]
    assert statuses == [200] * 3


async def test_open_round_is_served_while_an_entry_waits_for_stalled_disks(create_cluster):
    cluster = await create_cluster()
    config, tokens = cluster.local.cluster, await cluster.admin.change_sites(["bus"])
    await asyncio.to_thread(send_uploads, config, tokens, sequence=7)
    for name in ("node1", "node2"):
        await cluster.injectors[name].inject_faults(fsync_stall=True)
    close = "POST", "/v1/admin/rounds/1/close", None, "node3"
    assert call_node(config, config.admin_token, *close)[0] == 503
    api = ApiClient(config)

    def get_round(url):
        response = api.send_request("GET", "/v1/rounds/current", token=tokens["bus"], url=url)
        return response.status == 200 and response

    for url in config.urls:
        response = await wait_until(functools.partial(get_round, url), 30)
        assert response.message["round"] == 1
        assert response.headers["Protoblend-Highest-Sequence"] == "7"


async def compact_log_past_node3(cluster):
    """Each admin change causes a checkpoint, and nodes delete the entries before the last two."""
    config = cluster.local.cluster
    stores = {
        name: SegmentStore(cluster.get_data_directory(name) / "segments") for name in cluster.names
    }
    for site_id in ("first", "second", "third"):
        index = max(stores["node1"].list_numbers("checkpoint"))
        request = "POST", "/v1/admin/sites", {"site_ids": [site_id]}, "node1"
        assert call_until_answered(config, config.admin_token, *request)[0] == 200
        await wait_until(
            lambda index=index: max(stores["node1"].list_numbers("checkpoint")) > index
        )


@pytest.mark.parametrize(
    ("is_restarted", "is_compacted"),
    [(False, False), (True, False), (False, True), (True, True)],
    # The seed follows from the id.
    ids=["False", "True", "False-compacted", "True-compacted"],
)
async def test_close_and_revocation_hold_on_a_node_that_missed_them_before_a_stall(
    create_cluster, is_restarted, is_compacted
):
    cluster = await create_cluster(has_proxies=True)
    config, tokens = cluster.local.cluster, await cluster.admin.change_sites(["bus", "revoked"])
    await asyncio.to_thread(run_round, config, tokens)
    await asyncio.to_thread(send_uploads, config, tokens)
    stalled_names = ["node1", "node2"]

    def get_blend(site_id, name):
        return call_node(config, tokens[site_id], "GET", f"/v1/sites/{site_id}/blend", None, name)

    cluster.network.partition_nodes(["node3"], stalled_names)
    revocation = "/v1/admin/sites", {"action": "revoke", "site_ids": ["revoked"]}
    for request in (("/v1/admin/rounds/2/close", None), revocation):
        assert call_until_answered(config, config.admin_token, "POST", *request, "node1")[0] == 200
    if is_compacted:
        await compact_log_past_node3(cluster)
    assert get_blend("bus", "node3")[0] == 503
    async with stall_disks(cluster, *stalled_names):
        if is_restarted:
            await cluster.kill_nodes(*stalled_names)
            cluster.start_nodes(*stalled_names)
        cluster.network.heal_links()
        path = "/v1/sites/bus/blend"
        if is_restarted:
            request = tokens["revoked"], "GET", "/v1/sites/revoked/blend", None, "node3"
            assert call_until_answered(config, *request)[0] == 401
        for name in reversed(cluster.names):
            status, blend = call_until_answered(config, tokens["bus"], "GET", path, None, name)
            assert (status, blend.get("round")) == (200, 2)
            assert get_blend("revoked", name)[0] == 401


async def test_a_revocation_waits_for_a_majority_of_records_while_blends_are_served(create_cluster):
    cluster = await create_cluster()
    config, tokens = cluster.local.cluster, await cluster.admin.change_sites(["bus", "revoked"])
    await asyncio.to_thread(run_round, config, tokens)

    def list_blend_statuses(site_id):
        request = tokens[site_id], "GET", f"/v1/sites/{site_id}/blend", None
        return [call_until_answered(config, *request, name)[0] for name in cluster.names]

    # etcd can still write.
    for name in ("node1", "node2"):
        await cluster.injectors[name].inject_faults(fsync_error="EIO")
    body = {"action": "revoke", "site_ids": ["revoked"]}
    revocation = config, config.admin_token, "POST", "/v1/admin/sites", body, "node3"
    assert call_node(*revocation)[0] == 503
    assert list_blend_statuses("bus") == list_blend_statuses("revoked") == [200] * 3
    cluster.injectors["node1"].set_faults()
    assert call_until_answered(*revocation)[0] == 200
    assert list_blend_statuses("revoked") == [401] * 3


async def test_last_blend_is_served_after_a_restart_of_the_stalled_majority(create_cluster):
    cluster = await create_cluster()
    config, tokens = cluster.local.cluster, await cluster.admin.change_sites(["bus"])
    await asyncio.to_thread(run_round, config, tokens)
    async with stall_disks(cluster, "node1", "node2"):
        await cluster.kill_nodes("node1", "node2")
        cluster.start_nodes("node1", "node2")
        await wait_until_node3_hears_every_node(cluster)
        request = tokens["bus"], "GET", "/v1/sites/bus/blend", None, "node3"
        assert call_until_answered(config, *request)[0] == 200


async def test_last_blend_is_served_after_each_restart_on_disks_that_take_no_write(create_cluster):
    """No etcd member starts then, as when another program takes every block that is freed."""
    cluster = await create_cluster()
    config, tokens = cluster.local.cluster, await cluster.admin.change_sites(["bus"])
    await asyncio.to_thread(run_round, config, tokens)
    for name in cluster.names:
        await cluster.wait_for_replica(name)
    for _ in range(2):
        await cluster.kill_nodes(*cluster.names)
        for injector in cluster.injectors.values():
            injector.set_faults(write_error="ENOSPC", free_disk_bytes=0)
        cluster.start_nodes(*cluster.names)
        await wait_until(lambda: all(map(is_listening, config.aggregators)))
        for name in cluster.names:
            request = tokens["bus"], "GET", "/v1/sites/bus/blend", None, name
            status, blend = call_until_answered(config, *request)
            assert (status, blend.get("round")) == (200, 1)
            assert cluster.count_log_lines(name, "cannot start etcd")


async def test_a_node_whose_member_cannot_write_still_serves_blends(create_cluster):
    cluster = await create_cluster()
    config, tokens = cluster.local.cluster, await cluster.admin.change_sites(["bus"])
    await asyncio.to_thread(run_round, config, tokens)
    request = config, tokens["bus"], "GET", "/v1/sites/bus/blend", None
    etcd_pid = cluster.get_etcd_pid("node3")
    async with fail_writes(cluster, "node3"):
        close = "POST", "/v1/admin/rounds/2/close", None, "node1"
        assert call_until_answered(config, config.admin_token, *close)[0] == 200
        await wait_until(lambda: not os.path.exists(f"/proc/{etcd_pid}"))
        await wait_until(lambda: not cluster.local.is_ready("node3"))
        assert call_until_answered(*request, "node1")[0] == 200
        statuses = [call_node(*request, "node3")[0] for _ in range(3)]
    assert statuses == [200] * 3


async def test_blends_are_served_while_a_majority_can_neither_read_nor_write(create_cluster):
    cluster = await create_cluster()
    config, tokens = cluster.local.cluster, await cluster.admin.change_sites(["bus"])
    await asyncio.to_thread(run_round, config, tokens)
    for name in ("node1", "node2"):
        await cluster.injectors[name].inject_faults(access_error="EIO")
        # As after a failed write. The node then reads its disk again.
        os.kill(cluster.get_etcd_pid(name), signal.SIGKILL)
        await wait_until(functools.partial(cluster.count_log_lines, name, "supervise_member will"))
    for name in cluster.names:
        request = tokens["bus"], "GET", "/v1/sites/bus/blend", None, name
        assert call_until_answered(config, *request)[0] == 200
    assert not cluster.local.is_ready("node1")
    for injector in cluster.injectors.values():
        injector.set_faults()
    await cluster.wait_until_ready()
    assert not cluster.count_log_lines("node1", "rejoin")


async def test_a_node_is_not_ready_while_the_open_segment_takes_no_upload(create_cluster):
    cluster = await create_cluster(1)
    config, tokens = cluster.local.cluster, await cluster.admin.change_sites(["bus"])
    (path := cluster.get_data_directory("node1") / "segments/1.uploads").mkdir()
    upload = {"space": "demo", "classes": [0], "sample_counts": [12], "prototypes": [[0.5, 1.0]]}
    request = tokens["bus"], "PUT", "/v1/sites/bus/rounds/1/uploads/1", upload
    assert call_node(config, *request)[0] == 503
    await wait_until(lambda: not cluster.local.is_ready("node1"))
    path.rmdir()
    # A load balancer sends no upload to a node that is not ready.
    await cluster.wait_until_ready()
    assert call_node(config, *request)[0] == 201


async def test_a_node_with_an_emptied_full_disk_waits_for_space(create_cluster):
    cluster = await create_cluster()
    await cluster.kill_nodes("node3")
    await cluster.damage_disk("node3", "empty")
    cluster.injectors["node3"].set_faults(write_error="ENOSPC", free_disk_bytes=0)
    cluster.start_nodes("node3")
    await wait_until(lambda: cluster.count_log_lines("node3", "supervise_member will be retried"))
    cluster.injectors["node3"].set_faults()
    await cluster.wait_until_ready(*cluster.names)


async def test_etcd_has_reserved_blocks_and_restarts_with_the_reserve_file(create_cluster):
    cluster = await create_cluster()
    directory = cluster.get_data_directory("node1")
    reserve, database = directory / "reserve", directory / "etcd/member/snap/db"
    await wait_until(lambda: 512 * database.stat().st_blocks > database.stat().st_size + (1 << 19))
    await wait_until(lambda: reserve.exists() and reserve.stat().st_size == 4 << 20)
    await cluster.injectors["node1"].inject_faults(free_disk_bytes=0)
    await wait_until(lambda: not cluster.local.is_ready("node1"))
    assert reserve.stat().st_size == 4 << 20
    os.kill(cluster.get_etcd_pid("node1"), signal.SIGKILL)
    await wait_until(lambda: reserve.stat().st_size < 4 << 20)


async def test_a_member_on_a_full_disk_needs_no_new_file(create_cluster):
    cluster = await create_cluster()
    directory = cluster.get_data_directory("node1") / "etcd/member"
    await cluster.injectors["node1"].inject_faults(free_disk_bytes=0)
    await wait_until((directory / "wal/0.tmp").exists)
    # While the file is open, no other can get its inode.
    with (directory / "wal/0.tmp").open("rb") as next_wal_file:
        await cluster.stop_nodes("node1")
        # As after an odd number of WAL files.
        (directory / "wal/0.tmp").rename(directory / "wal/1.tmp")
        cluster.start_nodes("node1")
        async with open_etcd_client(cluster, "node1") as etcd:
            log = EtcdLog(etcd, cluster.local.cluster.config.cluster_id, "test", lambda: 1)

            async def try_write():
                with contextlib.suppress(UnavailableError):
                    await log.write_filler()
                    return True

            # 10% more than the entries between two snapshots on other disks.
            for _ in range(110):
                await asyncio.gather(*(wait_until(try_write) for _ in range(50)))
        assert (directory / "wal/0.tmp").stat().st_ino == os.fstat(next_wal_file.fileno()).st_ino
    await wait_until(lambda: list(cluster.get_data_directory("node2").glob("etcd/*/snap/*.snap")))
    assert not list(directory.glob("snap/*.snap"))


async def test_old_disk_that_expired_segments_fill_rejoins(create_cluster):
    cluster = await create_cluster(upload_retention_rounds=2, receipt_retention_rounds=2)
    config, tokens = cluster.local.cluster, await cluster.admin.change_sites(["bus"])
    paths = {
        name: cluster.get_data_directory(name) / "segments/1.uploads" for name in cluster.names
    }
    await asyncio.to_thread(run_round, config, tokens)
    await cluster.wait_for_replica("node3")
    copy = await cluster.copy_data_directory("node3")
    await cluster.kill_nodes("node3")
    for _ in range(4):
        await asyncio.to_thread(run_round, config, tokens)
    await wait_until(lambda: not paths["node1"].exists())
    await cluster.damage_disk("node3", "old-copy", copy)
    assert paths["node3"].exists()
    cluster.injectors["node3"].set_faults(free_disk_bytes=0)
    cluster.start_nodes("node3")

    def count_retries():
        return cluster.count_log_lines("node3", "the backfill will be retried")

    # The node retries every second, and retention runs every 5 s.
    await wait_until(lambda: not paths["node3"].exists() or count_retries() > 7, 180)
    assert not paths["node3"].exists()
    cluster.injectors["node3"].set_faults()
    await cluster.wait_until_ready()
