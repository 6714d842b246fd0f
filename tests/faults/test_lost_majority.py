"""What `recover` keeps of a survivor's commit log."""

import asyncio
import functools
import os
import shutil

import pytest

from protoblend.admin.backup.survivors import read_disks
from protoblend.admin.provisioning.bundles import plan_cluster
from protoblend.admin.provisioning.launcher import LocalCluster
from protoblend.config.cluster import load_cluster
from protoblend.control.etcd.log import EtcdLog
from protoblend.control.state.commands import CommitUploads, UploadReference, encode_command
from protoblend.control.state.snapshots import decode_state
from protoblend.protocol.errors import UnavailableError
from protoblend.storage.parts import find_newest_checkpoint
from protoblend.storage.segments import SegmentStore
from tests.support.cluster import MANUAL_ROUND_SECONDS, run_cli, run_cli_json, wait_until
from tests.support.faults.cluster import FaultCluster
from tests.support.faults.etcd import open_etcd_client
from tests.support.faults.scenarios import create_matrix
from tests.support.operations import (
    assert_receipts_exist,
    call_until_answered,
    run_round,
    send_uploads,
)
from tests.support.released import create_released_environment

RETENTION_INTERVAL_SECONDS = 5


def read_survivor(cluster, name, tmp_path):
    config = cluster.local.cluster
    return read_disks(config, [config.get_bundle_directory(name)], tmp_path)


def list_checkpointed_rounds(cluster, name):
    """Return the receipt count of each open or unsealed round of the node's newest checkpoint."""
    store = SegmentStore(cluster.get_data_directory(name) / "segments", is_read_only=True)
    state = decode_state(find_newest_checkpoint(store)[1])
    rounds = {**state.unsealed_rounds, state.round: state.open_round}
    return {number: receipts.upload_count for number, receipts in rounds.items()}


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


async def test_each_voter_for_the_last_receipt_keeps_it_without_etcds_files(
    create_cluster, tmp_path
):
    cluster = await create_cluster()
    config, tokens = cluster.local.cluster, await cluster.admin.change_sites(["bus"])
    await cluster.kill_nodes("node3")
    await asyncio.to_thread(send_uploads, config, tokens)
    await cluster.kill_nodes("node1", "node2")
    for name in ("node1", "node2"):
        shutil.rmtree(cluster.get_data_directory(name) / "etcd")
        disks = read_survivor(cluster, name, tmp_path)
        assert list(disks.state.open_round.get_site_receipts("bus")) == [1]
        assert not disks.log_failures


async def test_commits_after_the_last_checkpoint_of_a_full_disk_are_kept(create_cluster, tmp_path):
    """etcd has compacted them, and has purged its log files."""
    cluster = await create_cluster()
    config, tokens = cluster.local.cluster, await cluster.admin.change_sites(["bus", "shop"])
    await cluster.kill_nodes("node3")
    copy = await cluster.copy_data_directory("node1")
    for _ in range(5):
        await asyncio.to_thread(run_round, config, tokens)
    (_, receipt) = await asyncio.to_thread(send_uploads, config, tokens)
    await asyncio.to_thread(send_uploads, config, tokens, 2)
    await cluster.admin.change_sites(["shop"], "revoke")
    await wait_until(lambda: not read_survivor(cluster, "node1", tmp_path).state.unsealed_rounds)
    await cluster.kill_nodes("node1", "node2")
    directory = cluster.get_data_directory("node1")
    expected = read_survivor(cluster, "node1", tmp_path).state
    restore_old_checkpoints(directory, copy)
    shutil.rmtree(directory / "etcd")

    disks = read_survivor(cluster, "node1", tmp_path)
    assert not disks.log_failures
    assert (disks.state.round, disks.state.open_round.upload_count) == (6, 4)
    assert (disks.state.sites, disks.state.audit_log) == (expected.sites, expected.audit_log)
    assert not disks.state.has_token("shop")
    assert [receipts.upload_count for receipts in disks.state.unsealed_rounds.values()] == [2] * 5

    # An entry decides the outcomes of later ones, so none may be skipped.
    (path,) = directory.glob("commit-record/*.entries")
    digest = bytes.fromhex(receipt["digest"])
    path.write_bytes(path.read_bytes().replace(digest, digest[::-1]))
    disks = read_survivor(cluster, "node1", tmp_path)
    assert (disks.state.round, disks.state.open_round.upload_count) == (6, 1)
    assert "lacks entries that this node has confirmed" in disks.log_failures[0]


async def test_a_node_that_was_down_across_a_compaction_keeps_what_it_then_confirms(
    create_cluster, tmp_path
):
    cluster = await create_cluster()
    config, tokens = cluster.local.cluster, await cluster.admin.change_sites(["bus"])
    await cluster.kill_nodes("node3")
    for _ in range(4):
        await asyncio.to_thread(run_round, config, tokens)
        await wait_until(
            lambda: not read_survivor(cluster, "node1", tmp_path).state.unsealed_rounds
        )
    await cluster.kill_nodes("node2")
    cluster.start_nodes("node3")
    await asyncio.to_thread(send_uploads, config, tokens)
    await cluster.kill_nodes("node1", "node3")
    disks = read_survivor(cluster, "node3", tmp_path)
    assert (disks.state.round, disks.state.open_round.upload_count) == (5, 1)
    assert not disks.log_failures


@pytest.mark.parametrize("missed_round_count", [pytest.param(1, marks=pytest.mark.fault_matrix), 4])
async def test_a_node_that_was_down_during_a_seal_keeps_what_it_had_confirmed(
    create_cluster, tmp_path, missed_round_count
):
    """After 4 rounds, the others have deleted the close, and the record starts again."""
    cluster = await create_cluster()
    config, tokens = cluster.local.cluster, await cluster.admin.change_sites(["bus"])
    receipts = await asyncio.to_thread(send_uploads, config, tokens)
    await wait_until(
        lambda: read_survivor(cluster, "node3", tmp_path).state.open_round.upload_count
    )
    await cluster.kill_nodes("node3")
    await asyncio.to_thread(send_uploads, config, tokens, 2)

    def has_sealed_checkpoint(name, round_number):
        state = read_survivor(cluster, name, tmp_path).state
        return state.round == round_number + 1 and not state.unsealed_rounds

    for number in range(1, missed_round_count + 1):
        request = config, config.admin_token, "POST", f"/v1/admin/rounds/{number}/close"
        assert (await asyncio.to_thread(call_until_answered, *request))[0] == 200
        await wait_until(functools.partial(has_sealed_checkpoint, "node1", number))
    # No reachable node supplies the manifest, but node3 stores checkpoints and applies retention.
    await cluster.kill_nodes("node1", "node2")
    for name in ("node1", "node2"):
        (cluster.get_data_directory(name) / "segments/1.manifest").unlink()
    # Until it has loaded its state, node1 would supply the deleted entries from its record file.
    cluster.start_nodes("node1", "node2")
    await cluster.wait_until_ready("node1", "node2")
    await cluster.kill_nodes("node2")
    cluster.start_nodes("node3")
    await cluster.wait_until_ready("node1", "node3")
    receipts += await asyncio.to_thread(send_uploads, config, tokens)
    await wait_until(lambda: has_sealed_checkpoint("node3", missed_round_count))
    await asyncio.sleep(RETENTION_INTERVAL_SECONDS + 1)
    await cluster.kill_nodes("node1", "node3")
    assert not (cluster.get_data_directory("node3") / "segments/1.manifest").exists()
    directory = tmp_path / "recovered"
    options = "--cluster", config.directory, "--from", config.get_bundle_directory("node3")
    try:
        output = run_cli("recover", directory, *options, "--trust-survivor-tokens").stdout
        await asyncio.to_thread(assert_receipts_exist, load_cluster(directory), tokens, receipts)
        assert missed_round_count == 1 or "keeps the first 1 of its 2 receipts" in output
    finally:
        if directory.exists():
            LocalCluster(directory).stop()


async def test_records_that_are_damaged_in_use_keep_every_vote(create_cluster, tmp_path):
    cluster = await create_cluster()
    config, tokens = cluster.local.cluster, await cluster.admin.change_sites(["bus"])
    await cluster.kill_nodes("node3")
    paths = [cluster.get_data_directory(name) / "commit-record/1.entries" for name in cluster.names]
    for path in paths[:2]:
        os.truncate(path, 100)
    receipts = await asyncio.to_thread(send_uploads, config, tokens)
    await wait_until(lambda: not any(path.exists() for path in paths[:2]), 30)
    await cluster.kill_nodes("node1", "node2")
    disks = read_survivor(cluster, "node2", tmp_path)
    assert (disks.state.open_round.upload_count, disks.log_failures) == (1, [])
    cluster.start_nodes("node1", "node2")
    await cluster.wait_until_ready()
    await asyncio.to_thread(assert_receipts_exist, config, tokens, receipts)


@pytest.mark.parametrize("version", create_matrix(["0.2.0", "0.3.0", "0.3.1"], quick=["0.3.1"]))
async def test_a_killed_node_of_an_earlier_release_keeps_its_last_receipt(tmp_path, seed, version):
    directory, environment = tmp_path / "cluster", create_released_environment(version)
    hosts = [f"--host={node.host}:{node.port}" for node in plan_cluster([None] * 3, []).nodes]
    options = "--round-interval", MANUAL_ROUND_SECONDS
    run_cli("cluster", "init", directory, *hosts, *options, env=environment)
    local = LocalCluster(directory)
    try:
        for name in local.node_names:
            local.start_node(name, environment)
        local.wait_until_ready()
        cluster, config = FaultCluster(local, None, None, seed), local.cluster
        command = "sites", "enroll", "bus", "shop", "--cluster", directory
        tokens = await asyncio.to_thread(run_cli_json, *command, env=environment)
        await cluster.kill_nodes("node3")
        await asyncio.to_thread(run_round, config, tokens)
        # The checkpoint that follows the seal must not hold the receipts below.
        await wait_until(lambda: list_checkpointed_rounds(cluster, "node1") == {2: 0})
        old_paths = set(directory.glob("node*/data/segments/*.checkpoint*"))
        (_, receipt) = await asyncio.to_thread(send_uploads, config, tokens)
        path, digest = "etcd/member/snap/db", bytes.fromhex(receipt["digest"])
        await wait_until(
            lambda: digest in (cluster.get_data_directory("node1") / path).read_bytes()
        )
        # etcd writes its database only twice a second.
        await asyncio.sleep(1)
        copy = await cluster.copy_data_directory("node1")
        await asyncio.to_thread(send_uploads, config, tokens, 2)
        await cluster.kill_nodes("node1", "node2")
    finally:
        local.stop()
    # A slow copy causes an election, and a new leader writes a checkpoint with those receipts.
    for new_path in set(directory.glob("node*/data/segments/*.checkpoint*")) - old_paths:
        new_path.unlink()
    shutil.copyfile(copy / path, cluster.get_data_directory("node1") / path)
    for name in ("node1", "node2"):
        disks = read_survivor(cluster, name, tmp_path)
        assert not disks.log_failures
        assert (disks.state.round, disks.state.open_round.upload_count) == (2, 4)
    shutil.rmtree(cluster.get_data_directory("node1") / "etcd/member/wal")
    disks = read_survivor(cluster, "node1", tmp_path)
    assert "write-ahead log is missing" in disks.log_failures[0]
    assert disks.state.open_round.upload_count == 2
    assert list_checkpointed_rounds(cluster, "node1") == {2: 0}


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
