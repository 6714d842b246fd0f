"""What `recover` keeps of a survivor's commit log."""

import asyncio
import contextlib
import shutil

import pytest

from protoblend.admin.backup.survivors import read_disks
from protoblend.admin.provisioning.launcher import LocalCluster
from protoblend.commit_log.commands import CommitUploads, UploadReference, encode_command
from protoblend.commit_log.etcd_log import EtcdLog
from protoblend.config.cluster import load_cluster
from protoblend.membership.etcd.comparison import ABSENT_KEY
from protoblend.protocol.errors import UnavailableError
from tests.support.cluster import run_cli, wait_until
from tests.support.faults.etcd import open_etcd_client
from tests.support.operations import assert_receipts_exist, run_round, send_uploads
from tests.support.promises import BrokenPromiseError, check_promise


def read_survivor(cluster, name, tmp_path):
    config = cluster.local.cluster
    return read_disks(config, [config.get_bundle_directory(name)], tmp_path)


async def wait_for_later_checkpoint(log, index):
    async def has_later_checkpoint():
        return (await log.get_checkpoint()).log_index > index

    await wait_until(has_later_checkpoint)
    return await log.get_checkpoint()


def restore_old_checkpoints(directory, copy):
    """A full disk has stored no checkpoint after those in `copy`."""
    for path in directory.glob("segments/*.checkpoint*"):
        path.unlink()
    for path in copy.glob("segments/*.checkpoint*"):
        shutil.copyfile(path, directory / path.relative_to(copy))


async def test_an_upload_that_only_the_leader_logged_gets_no_receipt(create_cluster, tmp_path):
    cluster = await create_cluster()
    config, tokens = cluster.local.cluster, await cluster.admin.change_sites(["bus"])
    await asyncio.to_thread(send_uploads, config, tokens)
    upload = UploadReference("bus", 2, bytes(32), "test")
    entry = encode_command(CommitUploads(round=1, epoch=0, uploads=[upload]))
    (leader,) = await cluster.choose_nodes("leader")
    async with open_etcd_client(cluster, leader) as etcd:
        log = EtcdLog(etcd, config.config.cluster_id, "test", lambda: 3)
        await log.write_filler()
        async with cluster.pause_nodes(*cluster.list_others(leader), node=False):
            with pytest.raises(UnavailableError):
                await log.append(entry, 0)
            await cluster.kill_nodes(*cluster.names)
    (wal_path,) = cluster.get_data_directory(leader).glob("etcd/member/wal/*.wal")
    assert entry in wal_path.read_bytes()
    disks = read_survivor(cluster, leader, tmp_path)
    assert list(disks.state.open_round.get_site_receipts("bus")) == [1]
    assert not disks.log_failures


async def test_each_witness_of_the_last_receipt_keeps_it(create_cluster, tmp_path):
    cluster = await create_cluster()
    config, tokens = cluster.local.cluster, await cluster.admin.change_sites(["bus"])
    await cluster.kill_nodes("node3")
    copies = {name: await cluster.copy_data_directory(name) for name in ("node1", "node2")}
    await asyncio.to_thread(send_uploads, config, tokens)
    await cluster.kill_nodes(*copies)
    for name, copy in copies.items():
        path = "etcd/member/snap/db"
        shutil.copyfile(copy / path, cluster.get_data_directory(name) / path)
        disks = read_survivor(cluster, name, tmp_path)
        assert list(disks.state.open_round.get_site_receipts("bus")) == [1]
        assert not disks.log_failures


async def test_commits_after_the_checkpoint_and_the_database_are_kept(create_cluster, tmp_path):
    cluster = await create_cluster()
    config, tokens = cluster.local.cluster, await cluster.admin.change_sites(["bus", "shop"])
    await cluster.kill_nodes("node3")
    copy = await cluster.copy_data_directory("node1")
    await asyncio.to_thread(run_round, config, tokens)
    (_, receipt) = await asyncio.to_thread(send_uploads, config, tokens)
    await asyncio.to_thread(send_uploads, config, tokens, 2)
    await cluster.admin.change_sites(["shop"], "revoke")
    await wait_until(lambda: not read_survivor(cluster, "node1", tmp_path).state.unsealed_rounds)
    async with open_etcd_client(cluster, "node1") as etcd:
        await etcd.call("kv/deleterange", {"key": ABSENT_KEY}, dict)
        # A member writes its commit index to the file with the next entry.
        for _ in range(2):
            await EtcdLog(etcd, config.config.cluster_id, "test", lambda: 3).write_filler()
    await cluster.kill_nodes("node1", "node2")
    directory = cluster.get_data_directory("node1")
    for path in [*directory.glob("segments/*.checkpoint*"), *directory.glob("segments/*.manif*")]:
        path.unlink()
    for path in [*copy.glob("segments/*.checkpoint*"), copy / "etcd/member/snap/db"]:
        shutil.copyfile(path, directory / path.relative_to(copy))

    disks = read_survivor(cluster, "node1", tmp_path)
    assert disks.state.unsealed_rounds[1].upload_count == 2
    assert (disks.state.round, disks.state.open_round.upload_count) == (2, 4)
    assert not disks.state.has_token("shop")
    assert not disks.log_failures

    # An entry decides the outcomes of later ones, so none may be skipped.
    (wal_path,) = directory.glob("etcd/member/wal/*.wal")
    digest = disks.state.open_round.get_payload_key("shop", receipt["sequence"])[1]
    wal_path.write_bytes(wal_path.read_bytes().replace(digest, digest[::-1]))
    disks = read_survivor(cluster, "node1", tmp_path)
    assert (disks.state.round, disks.state.open_round.upload_count) == (2, 1)
    assert "fails its checksum" in disks.log_failures[0]


async def test_commits_that_etcd_has_compacted_are_kept(create_cluster, tmp_path):
    cluster = await create_cluster()
    config, tokens = cluster.local.cluster, await cluster.admin.change_sites(["bus", "shop"])
    await cluster.kill_nodes("node3")
    copy = await cluster.copy_data_directory("node1")
    for _ in range(5):
        await asyncio.to_thread(run_round, config, tokens)
    async with open_etcd_client(cluster, "node1") as etcd:
        log = EtcdLog(etcd, config.config.cluster_id, "test", lambda: 1)
        header = (await etcd.call("kv/range", {"key": ABSENT_KEY}, dict))["header"]
        await cluster.admin.change_sites(["shop"], "revoke")
        # The compaction below deletes only the revisions that a checkpoint covers.
        checkpoint = await wait_for_later_checkpoint(log, int(header["revision"]))
        await etcd.call("maintenance/alarm", {"action": "GET"}, dict)
        await etcd.call("kv/deleterange", {"key": ABSENT_KEY}, dict)
        # The comparisons fail, so the other branch of each transaction writes.
        await log.set_checkpoint(checkpoint)
        await log.compact(checkpoint.log_index)
    await cluster.kill_nodes("node1", "node2")
    directory = cluster.get_data_directory("node1")
    expected = read_survivor(cluster, "node1", tmp_path).state
    restore_old_checkpoints(directory, copy)

    disks = read_survivor(cluster, "node1", tmp_path)
    assert not disks.log_failures
    assert (disks.state.round, disks.state.sites) == (6, expected.sites)
    assert disks.state.audit_log == expected.audit_log
    assert [receipts.upload_count for receipts in disks.state.unsealed_rounds.values()] == [2] * 5

    # Revisions are counted backward, so those before a damaged entry have no number.
    (wal_path,) = directory.glob("etcd/member/wal/*.wal")
    digest = disks.state.unsealed_rounds[5].get_payload_key("shop", 1)[1]
    wal_path.write_bytes(digest[::-1].join(wal_path.read_bytes().rsplit(digest, 1)))
    disks = read_survivor(cluster, "node1", tmp_path)
    assert disks.state.has_token("shop")
    assert "fails its checksum" in disks.log_failures[0]


async def append_padding(etcd, entry_count, size_bytes):
    """Append Raft entries that make no revision."""
    operation = {"request_delete_range": {"key": ABSENT_KEY}}
    request = {"compare": [{"key": b"x" * size_bytes}], "success": [operation]}

    async def try_append():
        with contextlib.suppress(UnavailableError):
            return await etcd.call("kv/txn", request, dict)

    for _ in range(entry_count):
        await wait_until(try_append)


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="recover_lacks_purged_commits: a full disk stores no checkpoint before etcd's purge",
)
async def test_commits_that_etcd_has_purged_from_a_full_disk_are_kept(create_cluster, tmp_path):
    cluster = await create_cluster()
    config, tokens = cluster.local.cluster, await cluster.admin.change_sites(["bus", "shop"])
    await cluster.kill_nodes("node3")
    copy = await cluster.copy_data_directory("node1")
    for _ in range(5):
        await asyncio.to_thread(run_round, config, tokens)
    directory = cluster.get_data_directory("node1")
    (first_wal_path,) = directory.glob("etcd/member/wal/*.wal")
    async with open_etcd_client(cluster, "node1") as etcd:
        log = EtcdLog(etcd, config.config.cluster_id, "test", lambda: 1)
        header = (await etcd.call("kv/range", {"key": ABSENT_KEY}, dict))["header"]
        await cluster.admin.change_sites(["shop"], "revoke")
        checkpoint = await wait_for_later_checkpoint(log, int(header["revision"]))
        # A log file ends after 64 MB.
        await append_padding(etcd, 65, 1_000_000)
        await wait_until(lambda: len(list(first_wal_path.parent.glob("*.wal"))) > 1)
        await log.compact(checkpoint.log_index)
    await cluster.kill_nodes("node1", "node2")
    restore_old_checkpoints(directory, copy)
    # etcd deletes this file once it has five later ones.
    first_wal_path.unlink()

    disks = read_survivor(cluster, "node1", tmp_path)
    progress = disks.state.round, disks.state.has_token("shop")
    assert progress == (6, False) or "is missing" in disks.log_failures[0]
    with check_promise():
        assert progress == (6, False)


async def test_disks_that_are_emptied_in_use_name_the_recovery(create_cluster, tmp_path):
    cluster = await create_cluster()
    config, tokens = cluster.local.cluster, await cluster.admin.change_sites(["bus"])
    receipts = await asyncio.to_thread(send_uploads, config, tokens)
    await asyncio.to_thread(assert_receipts_exist, config, tokens, receipts, "node3")
    async with cluster.pause_nodes("node1", "node2"):
        for name in ("node1", "node2"):
            await cluster.damage_disk(name, "empty")

    async def has_advice():
        summary = await cluster.get_own_summary("node1")
        return summary and "`protoblend recover`" in summary.detail

    await wait_until(has_advice)
    directory = tmp_path / "recovered"
    options = "--cluster", config.directory, "--trust-survivor-tokens"
    try:
        await asyncio.to_thread(run_cli, "recover", directory, *options)
        await asyncio.to_thread(assert_receipts_exist, load_cluster(directory), tokens, receipts)
    finally:
        if directory.exists():
            LocalCluster(directory).stop()
