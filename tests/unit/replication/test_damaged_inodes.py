"""A file that can be neither read nor deleted stops the work on no other file."""

import contextlib

import pytest

from protoblend.control.archive import repair
from protoblend.control.archive.retention import delete_expired_segments
from protoblend.control.state.commands import ChangeSettings
from protoblend.protocol.errors import UnavailableError
from protoblend.storage.parts import find_fallback_checkpoint, split_payload
from protoblend.storage.segments import SegmentKey, SegmentStore
from tests.support.devices import damage_inode
from tests.support.scripted import Clock


async def test_every_other_segment_is_repaired(cluster, monkeypatch):
    monkeypatch.setattr(repair, "time", clock := Clock())
    await cluster.submit(ChangeSettings(changes={"upload_retention_rounds": 3}))
    digests, node = {}, cluster.nodes["c"]
    for number in (1, 2, 3):
        digests[number] = await cluster.commit_uploads(["s1", "s2"])
        await cluster.close_round()
    damage_inode(monkeypatch, node.get_path("uploads", 2))
    damage_inode(monkeypatch, node.store.directory / "2.uploads.replacement")
    for _ in range(2):
        for number in (1, 3):
            node.get_path("uploads", number).unlink()
        with pytest.raises(UnavailableError, match="Bad message"):
            await node.repairer.repair()
        for number in (1, 3):
            assert node.store.list_digests(SegmentKey("uploads", number)) == digests[number]
        assert "Bad message" in node.replica.get_repair_reason()
        clock.seconds += 61


@pytest.mark.parametrize("is_worker", [False, True])
@pytest.mark.parametrize(("name", "expected"), [("1.uploads", [1]), ("1.uploads-index", [])])
async def test_every_other_expired_segment_is_deleted(
    cluster, monkeypatch, is_worker, name, expected
):
    node = cluster.nodes["c"]
    for _ in range(5):
        await cluster.commit_uploads(["s1"])
        await cluster.close_round()
    node.replica.is_cache = is_worker
    node.store.append(SegmentKey("manifest-copy", 0), split_payload(b"expired"))
    damage_inode(monkeypatch, node.store.directory / name)
    with pytest.raises(OSError, match=name) if expected else contextlib.nullcontext():
        await delete_expired_segments(node.replica, node.follower.state)
    assert [number for number in node.store.list_numbers("uploads") if number < 4] == expected
    assert node.store.list_numbers("manifest-copy") == []


def test_the_previous_checkpoint_is_found(tmp_path, monkeypatch):
    store = SegmentStore(tmp_path)
    for index in (1, 2):
        store.append(SegmentKey("checkpoint", index), split_payload(b"state %d" % index))
    damage_inode(monkeypatch, tmp_path / "2.checkpoint")
    assert find_fallback_checkpoint(store).payload == b"state 1"


@pytest.mark.parametrize("is_closed", [False, True])
async def test_the_damaged_segment_is_repaired(cluster, monkeypatch, is_closed):
    node, digests = cluster.nodes["c"], await cluster.commit_uploads(["s1", "s2"])
    if is_closed:
        await cluster.close_round()
    damage_inode(monkeypatch, node.get_path("uploads", 1))
    await node.repairer.repair()
    if not is_closed:
        digests |= await cluster.commit_uploads(["s3"])
    for store in (node.store, SegmentStore(node.store.directory)):
        assert store.list_numbers("uploads") == [1]
        assert store.list_digests(SegmentKey("uploads", 1)) == digests
    # As after fsck.
    monkeypatch.undo()
    for _ in range(2):
        node.store.delete_below("uploads", 2)
    assert not list(node.store.directory.glob("1.uploads*"))
