"""A starting node whose newest checkpoint is unavailable."""

import msgspec
import pytest

from protoblend.control.archive import checkpointer, payload_writer
from protoblend.control.archive.retention import delete_expired_segments
from protoblend.control.state.snapshots import encode_state
from protoblend.protocol.errors import ProblemError, UnavailableError
from protoblend.storage.parts import find_newest_checkpoint, split_payload
from protoblend.storage.segments import SegmentKey
from tests.support.cluster import wait_until
from tests.support.scripted import ScriptedCluster


@pytest.fixture(autouse=True)
def remove_checkpoint_pause(monkeypatch):
    monkeypatch.setattr(checkpointer, "_CHECKPOINT_PAUSE_SECONDS_PER_ROW", 0)


async def write_lost_checkpoint(cluster):
    await cluster.commit_uploads(["s1"], "".join(cluster.nodes))
    await cluster.maintain_disks()
    for node in cluster.nodes.values():
        node.get_path("checkpoint", cluster.log.checkpoint.log_index).write_text("x")


@pytest.mark.parametrize("is_delta", [False, True])
async def test_the_initial_checkpoint_is_kept_after_a_fallback(tmp_path, monkeypatch, is_delta):
    if is_delta:
        monkeypatch.setattr(payload_writer, "_MIN_WHOLE_SIZE_BYTES", 0)
        monkeypatch.setattr(payload_writer, "_MAX_DELTA_FRACTION", 10)
    async with ScriptedCluster(tmp_path, "a") as cluster:
        await write_lost_checkpoint(cluster)
        expected = cluster.nodes["a"].follower.state
        assert bool(expected.checkpoint_bases) == is_delta
        for _ in range(2):
            node = await cluster.start_node("a")
            await delete_expired_segments(node.replica, node.follower.state)
            assert node.follower.state == expected


async def test_a_node_does_not_choose_among_several_initial_checkpoints(tmp_path):
    async with ScriptedCluster(tmp_path, "a") as cluster:
        node = cluster.nodes["a"]
        other_state = msgspec.structs.replace(node.follower.state, first_valid_round=9)
        node.store.append(SegmentKey("checkpoint", 0), split_payload(encode_state(other_state)))
        await write_lost_checkpoint(cluster)
        with pytest.raises(UnavailableError, match="checkpoint"):
            await cluster.start_node("a")


async def test_the_aggregators_replace_a_lost_checkpoint_for_a_node_without_a_disk(cluster):
    await write_lost_checkpoint(cluster)
    lost_index = cluster.log.checkpoint.log_index
    for _ in range(4):
        await cluster.maintain_disks()
    state = cluster.nodes["a"].follower.state
    assert min(state.checkpoint_digests) > lost_index
    assert (await cluster.start_node("worker1")).follower.state.open_round == state.open_round
    checkpoint = cluster.log.checkpoint
    await cluster.nodes["a"].checkpointer.maintain_log()
    assert cluster.log.checkpoint == checkpoint


@pytest.mark.parametrize("is_delta", [False, True])
async def test_a_full_disk_keeps_its_last_intact_checkpoint(cluster, monkeypatch, is_delta):
    if is_delta:
        monkeypatch.setattr(payload_writer, "_MIN_WHOLE_SIZE_BYTES", 0)
        monkeypatch.setattr(payload_writer, "_MAX_DELTA_FRACTION", 10)
    await cluster.commit_uploads(["s1"])
    await cluster.maintain_disks()
    node = cluster.nodes["c"]
    expected = find_newest_checkpoint(node.store)
    assert bool(node.follower.state.checkpoint_bases) == is_delta
    # Later checkpoints have no base, so the old one expires too.
    monkeypatch.setattr(checkpointer, "ROUNDS_PER_DELTA_BASE", 1)
    node.is_reachable = False
    for _ in range(6):
        await cluster.close_round()
        await cluster.nodes["a"].checkpointer.write_checkpoint()
        node.get_path("checkpoint", cluster.log.checkpoint.log_index).touch()
        state = await node.follower.synchronize()
        await delete_expired_segments(node.replica, state)
        assert find_newest_checkpoint(node.store) == expected
        assert len(node.store.list_numbers("checkpoint")) <= 4
    node.is_reachable = True
    await node.repairer.repair()
    await delete_expired_segments(node.replica, state)
    assert node.store.list_numbers("checkpoint") == sorted(state.checkpoint_digests)
    assert node.store.list_numbers("checkpoint-copy") == []


async def test_a_checkpoint_replaces_no_earlier_one_until_its_manifests_are_stored(cluster):
    await cluster.commit_uploads(["s1"])
    await cluster.maintain_disks()
    node = cluster.nodes["c"]
    earlier_index = find_newest_checkpoint(node.store)[0]
    for _ in range(3):
        await cluster.close_round()
        await cluster.nodes["a"].checkpointer.maintain_log()
        await wait_until(lambda: not node.replica.disk._queues)
    node.get_path("manifest", 1).unlink()
    state = await node.follower.synchronize()
    assert earlier_index < min(state.checkpoint_digests)
    cluster.nodes["a"].is_reachable = cluster.nodes["b"].is_reachable = False
    with pytest.raises(UnavailableError):
        await node.repairer.repair()
    await delete_expired_segments(node.replica, state)
    assert earlier_index in node.store.list_numbers("checkpoint")

    # A disk that takes no uploads still fetches every manifest.
    cluster.nodes["a"].is_reachable = True
    await cluster.commit_uploads(["s1"], "ab")
    node.replica.disk._min_free_bytes = 1 << 60
    with pytest.raises(ProblemError, match="bytes are free"):
        await node.repairer.repair(include_open_round=True)
    await delete_expired_segments(node.replica, state)
    assert earlier_index not in node.store.list_numbers("checkpoint")
