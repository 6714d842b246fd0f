"""One disk loses its newest commits without a trace, while their other holder is down."""

import asyncio
import contextlib
import shutil
import time

import pytest

from protoblend.control.etcd.log import EtcdLog
from protoblend.control.log.interface import CompactedError
from protoblend.control.state.commands import ConfirmRound, encode_command
from protoblend.protocol.errors import UnavailableError
from tests.support.api_client import ApiClient
from tests.support.cluster import wait_until
from tests.support.deltas import put_whole
from tests.support.faults import disks
from tests.support.faults.etcd import open_etcd_client
from tests.support.operations import (
    assert_receipts_exist,
    call_node,
    call_until_answered,
    run_round,
    send_uploads,
)

OBSERVATION_SECONDS = 15.0
UPLOAD = {"space": "test", "classes": [0], "sample_counts": [30], "prototypes": [[0.0, 1.0]]}


def check_receipt(config, token, receipt, node_name=None):
    path = "/v1/sites/{site_id}/rounds/{round}/uploads/{sequence}".format(**receipt)
    status, body = call_until_answered(config, token, "GET", path, None, node_name)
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


async def test_an_undetectable_rollback_leaves_one_history_that_a_resend_completes(create_cluster):
    """node1 and node3 cannot tell it from a power failure. See journal/disk-guard.md."""
    cluster = await create_cluster()
    config, tokens = cluster.local.cluster, await cluster.admin.change_sites(["bus"])
    await cluster.kill_nodes("node3")
    copy = await cluster.copy_data_directory("node1")
    (receipt,) = await asyncio.to_thread(send_uploads, config, tokens)
    await cluster.kill_nodes("node2", "node1")
    await cluster.damage_disk("node1", "device-rollback", copy)
    cluster.start_nodes("node1", "node3")
    await cluster.wait_until_ready()
    path = "/v1/sites/bus/rounds/1/uploads/1"
    status, _ = await asyncio.to_thread(call_until_answered, config, tokens["bus"], "GET", path)
    assert status == 404
    receipts = await asyncio.to_thread(send_uploads, config, tokens, 2)
    assert await asyncio.to_thread(send_uploads, config, tokens) == [receipt]
    # node2 has applied the lost entry, and must adopt the majority's history.
    cluster.start_nodes("node2")
    await cluster.wait_until_ready()
    for name in cluster.names:
        await asyncio.to_thread(assert_receipts_exist, config, tokens, [receipt, *receipts], name)


@pytest.mark.fault_matrix
async def test_a_running_node_discards_the_blends_of_a_contradicted_history(create_cluster):
    cluster = await create_cluster()
    config, tokens = cluster.local.cluster, await cluster.admin.change_sites(["bus", "tram"])

    async def fetch_blend(name):
        path = "/v1/sites/bus/blend"
        return await asyncio.to_thread(
            call_until_answered, config, tokens["bus"], "GET", path, None, name
        )

    async def list_manifest_sites(name):
        url = config.urls[cluster.names.index(name)]
        path, api = "/v1/admin/rounds/1/manifest", ApiClient(config)
        return (await asyncio.to_thread(api.call_admin, "GET", path, url=url))["site_ids"]

    await cluster.kill_nodes("node3")
    copy = await cluster.copy_data_directory("node1")
    await asyncio.to_thread(run_round, config, tokens)
    lost_answer = await fetch_blend("node2")
    assert await list_manifest_sites("node2") == ["bus", "tram"]
    async with cluster.pause_nodes("node2"):
        await cluster.kill_nodes("node1")
        await cluster.damage_disk("node1", "device-rollback", copy)
        cluster.start_nodes("node1", "node3")
        await cluster.wait_until_ready("node1", "node3")
        await asyncio.to_thread(run_round, config, {"bus": tokens["bus"]})
        expected = await fetch_blend("node1")
    assert (expected[0], expected[1]["round"]) == (200, lost_answer[1]["round"])
    assert expected != lost_answer
    await wait_until(lambda: cluster.count_log_lines("node2", "reloading the state"))
    assert await fetch_blend("node2") == expected
    assert await list_manifest_sites("node2") == ["bus"]


@pytest.mark.fault_matrix
async def test_upload_survives_a_last_second_copy_that_deletes_newer_files(create_cluster):
    """Only the record's end file shows what `rsync --delete` has done within one count."""
    cluster = await create_cluster()
    config, tokens = cluster.local.cluster, await cluster.admin.change_sites(["bus"])
    await cluster.kill_nodes("node3")
    copy = await cluster.copy_data_directory("node2")
    (receipt,) = await asyncio.to_thread(send_uploads, config, tokens)
    await cluster.kill_nodes("node1", "node2")
    await cluster.damage_disk("node2", "device-rollback", copy)
    (path,) = cluster.get_data_directory("node2").glob("commit-record/*.end")
    path.unlink()
    await asyncio.sleep(0.02)
    path.touch()
    await restart_without_node1(cluster)
    assert cluster.count_log_lines("node2", "the commit record was copied or restored")
    await asyncio.to_thread(check_receipt, config, tokens["bus"], receipt)


@pytest.mark.parametrize("damage", ["tail", "entry", "unapplied-tail"])
async def test_upload_survives_damage_to_the_end_of_one_write_ahead_log(create_cluster, damage):
    cluster = await create_cluster(has_proxies=True)
    config, tokens = cluster.local.cluster, await cluster.admin.change_sites(["bus"])
    cluster.network.partition_nodes(["node3"], ["node1", "node2"])
    await cluster.require_refusal("node3", 1)
    await cluster.wait_until_ready("node1", "node2")
    directory = cluster.get_data_directory("node2") / "etcd/member"
    copy = await cluster.copy_data_directory("node2")
    (receipt,) = await asyncio.to_thread(send_uploads, config, tokens)
    digest = bytes.fromhex(receipt["digest"])
    if damage != "unapplied-tail":
        await wait_until(lambda: digest in (directory / "snap/db").read_bytes())
    await cluster.kill_nodes(*cluster.names)
    if damage == "unapplied-tail":
        # As if the member had been killed before its next write to the database.
        shutil.copyfile(copy / "etcd/member/snap/db", directory / "snap/db")
    # As if the node had been killed before it extended its checksum of the log.
    position = disks.forget_wal_position(cluster.get_data_directory("node2"), copy)
    with (directory / "wal" / position["file_name"]).open("r+b") as file:
        file.seek(file.read().index(digest) if damage == "entry" else position["offset"])
        file.write(bytes(len(digest) if damage == "entry" else 1 << 20))
    cluster.network.heal_links()
    cluster.start_nodes("node2", "node3")
    # A member that etcd refuses to start, or whose database differs, needs node1 to be replaced.
    deadline = time.monotonic() + (180 if damage == "unapplied-tail" else OBSERVATION_SECONDS)
    path = "/v1/sites/bus/rounds/1/uploads/1"
    while time.monotonic() < deadline and not cluster.local.is_ready("node3"):
        # A node can serve while it is not ready. Before it listens, its proxy closes connections.
        for name in ("node2", "node3"):
            with contextlib.suppress(OSError):
                status, body = call_node(config, tokens["bus"], "GET", path, None, name)
                assert status == 503 or body == receipt
        await asyncio.sleep(0.2)
    if damage == "unapplied-tail" or cluster.local.is_ready("node3"):
        for name in ("node2", "node3"):
            check_receipt(config, tokens["bus"], receipt, name)
    cluster.start_nodes("node1")
    await cluster.wait_until_ready()
    receipts = [receipt, *await asyncio.to_thread(send_uploads, config, tokens, 2)]
    for name in cluster.names:
        assert_receipts_exist(config, tokens, receipts, name)


async def test_two_leaders_of_one_term_lose_no_receipt(create_cluster):
    """Damage erases a member's vote, so it elects another leader in the same term."""
    cluster = await create_cluster()
    config, tokens = cluster.local.cluster, await cluster.admin.change_sites(["bus"])
    old_leader, damaged, paused = await cluster.choose_nodes("leader", 3)
    copy = await cluster.copy_data_directory(damaged)
    await cluster.kill_nodes(old_leader)

    def send_upload(sequence, name):
        request = "PUT", f"/v1/sites/bus/rounds/1/uploads/{sequence}", UPLOAD, name
        status, receipt = call_until_answered(config, tokens["bus"], *request)
        assert status in (200, 201)
        return receipt

    receipts = [send_upload(1, paused)]
    async with cluster.pause_nodes(paused):
        await cluster.kill_nodes(damaged)
        disks.roll_back_etcd(cluster.get_data_directory(damaged), copy)
        cluster.start_nodes(damaged, old_leader)
        await cluster.wait_until_ready(damaged, old_leader)
        receipts.append(send_upload(2, old_leader))
    for name in cluster.names:
        for receipt in receipts:
            check_receipt(config, tokens["bus"], receipt, name)
    await cluster.wait_until_ready()
    receipts += await asyncio.to_thread(send_uploads, config, tokens, 3)
    for name in cluster.names:
        assert_receipts_exist(config, tokens, receipts, name)


async def test_no_receipt_rests_on_etcds_commit_alone(create_cluster):
    cluster = await create_cluster(has_proxies=True)
    api, url = ApiClient(cluster.local.cluster), cluster.local.cluster.get_node("node1").url
    # node3 still stores payloads, but no longer votes for entries.
    cluster.injectors["node3"].set_faults(record_error="EIO")
    api.change_sites(["bus"])
    while not cluster.injectors["node3"].was_triggered("record_error"):
        await append_maintenance_entries(cluster, "node1")
    upload, path = cluster.create_upload(), "/v1/sites/bus/rounds/1/uploads/1"

    def get_lookup_status():
        return call_node(cluster.local.cluster, api.tokens["bus"], "GET", path, None, "node1")[0]

    async with cluster.pause_nodes("node2", etcd=False):
        statuses = [put_whole(api, "bus", (1, 1), upload, url).status for _ in range(2)]
        assert [*statuses, get_lookup_status()] == [503] * 3
        assert put_whole(api, "bus", (1, 1), cluster.create_upload(), url).status == 503
    await cluster.wait_until_ready("node1", "node2")
    assert get_lookup_status() == 200


async def append_maintenance_entries(cluster, name, min_index=0):
    """Append until the log is past `min_index`. Return its last index and its Raft term."""
    async with open_etcd_client(cluster, name) as etcd:
        log = EtcdLog(etcd, cluster.local.cluster.config.cluster_id, "test", lambda: 1)

        async def try_append():
            with contextlib.suppress(UnavailableError, CompactedError):
                entry = encode_command(ConfirmRound(round=0, confirmed_at=0.0))
                page = await log.append(entry, (await log.get_checkpoint()).log_index)
                return page.head_index > min_index and page.head_index

        index = await wait_until(try_append, interval_seconds=0.01)
        return index, (await etcd.call("maintenance/status", {}, dict))["raftTerm"]


def call_as_admin(cluster, method, path, name):
    config = cluster.local.cluster
    assert call_until_answered(config, config.admin_token, method, path, None, name)[0] == 200


async def apply_entries_without_node1(cluster):
    """Return a copy of node2's disk from before the entries, and their last log index."""

    async def try_apply_entries_in_one_term():
        """The damage must erase entries, but no vote."""
        first_index, first_term = await append_maintenance_entries(cluster, "node2")
        copy = await cluster.copy_data_directory("node2")
        await append_maintenance_entries(cluster, "node3", first_index + 20)
        call_as_admin(cluster, "GET", "/v1/rounds/current", "node3")
        last_index, last_term = await append_maintenance_entries(cluster, "node3")
        return last_term == first_term and (copy, last_index)

    await cluster.kill_nodes("node1")
    return await wait_until(try_apply_entries_in_one_term)


@pytest.mark.parametrize("next_event", ["close", "none", "restart"])
async def test_a_node_that_applied_an_undone_entry_skips_no_upload(create_cluster, next_event):
    cluster = await create_cluster()
    config, tokens = cluster.local.cluster, await cluster.admin.change_sites(["bus"])
    copy, last_index = await apply_entries_without_node1(cluster)
    async with cluster.pause_nodes("node3"):
        await cluster.kill_nodes("node2")
        # The commit record is rolled back too, so node3 must discard its state.
        await cluster.damage_disk("node2", "device-rollback", copy)
        cluster.start_nodes("node2", "node1")
        await cluster.wait_until_ready("node2", "node1")
        (receipt,) = await asyncio.to_thread(send_uploads, config, tokens)
        if next_event == "close":
            await append_maintenance_entries(cluster, "node2", last_index + 20)
        elif next_event == "restart":
            await cluster.kill_nodes("node3")
    if next_event == "close":
        call_as_admin(cluster, "POST", "/v1/admin/rounds/1/close", "node2")
    elif next_event == "restart":
        cluster.start_nodes("node3")
        await cluster.wait_until_ready()
    for name in cluster.names:
        check_receipt(config, tokens["bus"], receipt, name)


@pytest.mark.fault_matrix
async def test_a_node_loads_no_checkpoint_of_an_undone_history(create_cluster):
    """Both the etcd member and the disk of node3 have one above the majority's last index."""
    cluster = await create_cluster()
    config, tokens = cluster.local.cluster, await cluster.admin.change_sites(["bus"])
    copy, last_index = await apply_entries_without_node1(cluster)
    await cluster.admin.change_sites(["tram"])
    async with open_etcd_client(cluster, "node3") as etcd:
        log = EtcdLog(etcd, config.config.cluster_id, "test", lambda: 1)

        async def has_checkpoint():
            return (await log.get_checkpoint()).log_index > last_index

        await wait_until(has_checkpoint)
    async with cluster.pause_nodes("node3"):
        await cluster.kill_nodes("node2")
        await cluster.damage_disk("node2", "device-rollback", copy)
        cluster.start_nodes("node2", "node1")
        await cluster.wait_until_ready("node2", "node1")
        (receipt,) = await asyncio.to_thread(send_uploads, config, tokens)
    for name in cluster.names:
        check_receipt(config, tokens["bus"], receipt, name)
    await cluster.kill_nodes("node3")
    cluster.start_nodes("node3")
    await cluster.wait_until_ready()
    check_receipt(config, tokens["bus"], receipt, "node3")


async def append_raft_entries(cluster, entry_count, size_bytes):
    """The deletion of an absent key makes no revision, so the commit log stays the same."""
    node = cluster.local.cluster.get_node("node1")
    url, request = node.format_url(node.etcd_client_port), {"key": b"x" * size_bytes}
    async with open_etcd_client(cluster, "node1") as etcd:

        async def try_append():
            with contextlib.suppress(UnavailableError):
                return await etcd.call_member(url, "kv/deleterange", request, dict, 20)

        for _ in range(entry_count // 10):
            await asyncio.gather(*(wait_until(try_append) for _ in range(10)))


@pytest.mark.fault_matrix
async def test_a_diverged_member_rejoins_after_the_others_have_purged_their_logs(create_cluster):
    cluster = await create_cluster()
    config, tokens = cluster.local.cluster, await cluster.admin.change_sites(["bus"])
    copy, _ = await apply_entries_without_node1(cluster)
    await cluster.kill_nodes("node2", "node3")
    await cluster.damage_disk("node2", "device-rollback", copy)
    cluster.start_nodes("node1", "node2")
    await cluster.wait_until_ready("node1", "node2")
    receipts = await asyncio.to_thread(send_uploads, config, tokens)
    # etcd keeps five files of 64 MB, and every file since its last snapshot.
    await append_raft_entries(cluster, 480, 1_000_000)
    await append_raft_entries(cluster, 5000, 10)
    pattern = f"node[12]/data/etcd/member/wal/{0:016x}-*.wal"
    await wait_until(lambda: not any(cluster.local.directory.glob(pattern)))
    cluster.start_nodes("node3")
    await wait_until(lambda: cluster.local.is_ready("node3"), 60)
    assert_receipts_exist(config, tokens, receipts, "node3")
