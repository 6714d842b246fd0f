"""One script for each race of sealing, checkpointing and compaction."""

import errno
from unittest.mock import patch

import pytest

from protoblend.control.archive import checkpointer
from protoblend.control.state import commands
from protoblend.control.state.commands import AdmitDisk
from protoblend.protocol.errors import ProblemError
from protoblend.protocol.joins import JoinTokenSummary
from protoblend.protocol.site_settings import SiteSettings
from protoblend.storage import parts
from protoblend.storage.segments import SegmentKey
from tests.support.scripted import Clock, Gate, ScriptedCluster


async def create_unsealed_round(cluster):
    """Close round 1 and an empty round 2, after which round 1 is sealed without delay."""
    await cluster.commit_uploads(["s1", "s2"])
    await cluster.commit_uploads(["s1"], sequence=2)
    await cluster.close_round()
    await cluster.close_round()


async def assert_restart_is_current(cluster, name="c"):
    expected = await cluster.nodes["a"].follower.synchronize()
    node = await cluster.start_node(name)
    assert node.follower.state.closed_rounds == expected.closed_rounds
    assert node.follower.state.open_round.upload_count == expected.open_round.upload_count
    assert (await node.archive.get_receipts(1)).get_site_receipts("s1").keys() == {1, 2}


async def replace_disk(cluster):
    state = cluster.nodes["a"].follower.state
    address = cluster.nodes["c"].address
    await cluster.submit(AdmitDisk(epoch=state.membership.epoch, address=address, disk_id="new"))


async def test_a_slow_checkpointer_does_not_undo_a_later_one(cluster):
    await create_unsealed_round(cluster)
    slow, fast = cluster.nodes["a"], cluster.nodes["b"]
    gate = Gate(slow.checkpointer, "_store_state", is_after=True)
    async with gate.hold(slow.checkpointer.write_checkpoint()):
        for _ in range(2):
            await cluster.commit_uploads(["s3"])
            await fast.checkpointer.write_checkpoint()
        newest = cluster.log.checkpoint
    assert cluster.log.checkpoint == newest
    await assert_restart_is_current(cluster)


async def test_two_nodes_seal_the_same_round(cluster):
    await create_unsealed_round(cluster)
    first, second = cluster.nodes["a"], cluster.nodes["b"]
    async with Gate(first.follower, "submit").hold(first.checkpointer.maintain_log()):
        await second.checkpointer.maintain_log()
    assert 1 not in first.follower.state.unsealed_rounds
    await assert_restart_is_current(cluster)


async def test_a_manifest_stored_before_a_disk_was_replaced_seals_nothing(cluster):
    await create_unsealed_round(cluster)
    node = cluster.nodes["a"]
    with pytest.raises(ProblemError, match="membership changed"):
        async with Gate(node.follower, "submit").hold(node.checkpointer.maintain_log()):
            await replace_disk(cluster)
    assert 1 in node.follower.state.unsealed_rounds


async def test_a_checkpoint_stored_before_a_disk_was_replaced_is_not_used(cluster):
    await create_unsealed_round(cluster)
    node = cluster.nodes["a"]
    with pytest.raises(ProblemError, match="membership changed"):
        async with Gate(node.follower, "submit").hold(node.checkpointer.write_checkpoint()):
            await replace_disk(cluster)
    assert (cluster.log.checkpoint.log_index, cluster.log.oldest_index) == (0, 0)


async def test_entries_applied_while_a_checkpoint_is_stored_are_replayed(cluster):
    await create_unsealed_round(cluster)
    node = cluster.nodes["a"]
    async with Gate(node.replicator, "write").hold(node.checkpointer.write_checkpoint()):
        await cluster.commit_uploads(["s3", "s4"])
        await cluster.close_round()
        await cluster.commit_uploads(["s5"])
    await assert_restart_is_current(cluster)


async def test_a_node_that_stops_before_it_sets_the_checkpoint_leaves_the_log_whole(cluster):
    await create_unsealed_round(cluster)
    gate = Gate(cluster.log, "set_checkpoint")
    async with gate.hold(cluster.nodes["a"].checkpointer.write_checkpoint()):
        await assert_restart_is_current(cluster)


async def test_a_compaction_to_an_unrecorded_checkpoint_is_survived(cluster):
    await create_unsealed_round(cluster)
    cluster.nodes["b"].is_reachable = False
    await cluster.log.compact((await cluster.nodes["a"].checkpointer.store_checkpoint()).log_index)
    await assert_restart_is_current(cluster)


async def test_a_lost_checkpoint_is_replaced_by_the_one_before_it(cluster):
    await create_unsealed_round(cluster)
    cluster.nodes["b"].is_reachable = False
    for site_id in ("s3", "s4"):
        await cluster.commit_uploads([site_id], "ac")
        await cluster.nodes["a"].checkpointer.write_checkpoint()
    for name in "ac":
        cluster.nodes[name].get_path("checkpoint", cluster.log.checkpoint.log_index).write_text("x")
    await assert_restart_is_current(cluster)


async def test_a_manifest_and_a_checkpoint_in_parts_are_repaired_and_read(cluster, monkeypatch):
    monkeypatch.setattr(parts, "_PART_SIZE_BYTES", 100)
    await create_unsealed_round(cluster)
    node = cluster.nodes["c"]
    node.is_reachable = False
    await cluster.nodes["a"].checkpointer.maintain_log()
    node.is_reachable = True
    await node.repairer.repair()
    assert len(node.store.list_digests(SegmentKey("manifest", 1))) > 2
    assert parts.find_newest_checkpoint(node.store)[0] == cluster.log.checkpoint.log_index > 0
    for name in "ab":
        cluster.nodes[name].is_reachable = False
    await assert_restart_is_current(cluster)


async def test_the_parts_of_an_unfinished_checkpoint_are_not_taken_for_one(cluster, monkeypatch):
    monkeypatch.setattr(parts, "_PART_SIZE_BYTES", 100)
    await create_unsealed_round(cluster)
    node = cluster.nodes["a"]
    for name in "bc":
        cluster.nodes[name].is_reachable = False
    with pytest.raises(ProblemError, match="majority"):
        await node.checkpointer.store_checkpoint()
    assert len(node.store.list_numbers("checkpoint")) == 2
    assert parts.find_newest_checkpoint(node.store)[0] == 0


async def test_a_node_that_takes_over_waits_after_the_other_nodes_checkpoint(cluster, monkeypatch):
    monkeypatch.setattr(checkpointer, "time", clock := Clock())
    first, second = cluster.nodes["a"], cluster.nodes["b"]
    await second.checkpointer.maintain_log()
    await create_unsealed_round(cluster)
    await cluster.commit_uploads(["s3"])
    await first.checkpointer.maintain_log()
    checkpoint = cluster.log.checkpoint
    await second.follower.synchronize()
    await second.checkpointer.maintain_log()
    assert (cluster.log.checkpoint, cluster.log.oldest_index) == (checkpoint, 0)
    clock.seconds += 1
    await second.checkpointer.maintain_log()
    assert cluster.log.oldest_index == checkpoint.log_index > 0


async def test_a_round_that_cannot_be_sealed_holds_up_no_other_work(cluster, monkeypatch):
    def iterate_chunks(manifest, iterate_chunks=checkpointer.iterate_manifest_chunks):
        if manifest.record.round == 1:
            raise KeyError("injected")
        return iterate_chunks(manifest)

    monkeypatch.setattr(checkpointer, "iterate_manifest_chunks", iterate_chunks)
    await create_unsealed_round(cluster)
    await cluster.close_round()
    with pytest.raises(KeyError, match="injected"):
        await cluster.nodes["a"].checkpointer.maintain_log()
    assert cluster.nodes["a"].follower.state.unsealed_rounds.keys() - {3} == {1}
    assert cluster.log.checkpoint.log_index > 0


async def test_retries_without_a_quorum_do_not_fill_the_healthy_disk(cluster):
    async def measure_after_retry():
        await cluster.commit_uploads(["s3"], "a")
        with pytest.raises(ProblemError, match="No space"):
            await node.checkpointer.maintain_log()
        paths = (path for path in node.directory.iterdir() if path.suffix != ".uploads")
        return {path.name: path.stat().st_size for path in paths}

    await create_unsealed_round(cluster)
    node, error = cluster.nodes["a"], OSError(errno.ENOSPC, "No space")
    with (
        patch.object(cluster.nodes["b"].store, "append", side_effect=error),
        patch.object(cluster.nodes["c"].store, "append", side_effect=error),
    ):
        assert await measure_after_retry() == await measure_after_retry()
    await node.checkpointer.maintain_log()
    assert cluster.log.checkpoint.log_index == node.follower.applied_index - 1
    await assert_restart_is_current(cluster)


@pytest.mark.parametrize("names", ["a", "abc"])
async def test_only_a_single_node_stores_a_checkpoint_for_a_join(tmp_path, monkeypatch, names):
    monkeypatch.setattr(checkpointer, "time", clock := Clock())
    async with ScriptedCluster(tmp_path, names, commands.FEATURE_LEVEL) as cluster:
        token = JoinTokenSummary(
            token_id="12ab",
            max_use_count=1,
            expires_at=2e9,
            created_by="admin",
            prefix="",
            settings=SiteSettings(),
        )
        await cluster.submit(commands.AddJoinToken(verifier=bytes(32), token=token))
        await cluster.maintain_disks()
        previous = cluster.log.checkpoint
        record = commands.TokenRecord("device", 1, bytes(32))
        audit = commands.AuditRecord(0.0, "join-token/12ab", "sites join", "device")
        await cluster.submit(commands.JoinSite(join_verifier=bytes(32), token=record, audit=audit))
        clock.seconds += 1
        await cluster.maintain_disks()
        assert "device" in cluster.nodes["a"].follower.state.sites
        assert (cluster.log.checkpoint != previous) == (names == "a")
