"""Manifests and checkpoints as deltas, through retention, restarts and damage."""

import shutil

import pytest

from protoblend.control.archive import checkpointer
from protoblend.control.state.commands import ChangeSettings
from protoblend.protocol.uploads import create_upload
from protoblend.storage.parts import find_newest_checkpoint
from protoblend.storage.segments import SegmentKey
from tests.support.scripted_ingest import ScriptedIngest, create_content, enroll_sites

CONTENTS = {
    f"s{index}": create_content(create_upload("test", [0], [9], [[index]])) for index in range(200)
}


@pytest.fixture(autouse=True)
async def prepare_cluster(cluster, monkeypatch):
    monkeypatch.setattr(checkpointer, "_SEAL_DELAY_SECONDS_PER_SITE", 0)
    monkeypatch.setattr(checkpointer, "_CHECKPOINT_PAUSE_SECONDS_PER_ROW", 0)
    monkeypatch.setattr(checkpointer, "ROUNDS_PER_DELTA_BASE", 7)
    await cluster.submit(ChangeSettings(changes={"receipt_retention_rounds": 2}))
    await enroll_sites(cluster, list(CONTENTS))
    await run_rounds(cluster, 5)


async def run_rounds(cluster, round_count):
    ingest = ScriptedIngest(cluster.nodes["a"])
    for _ in range(round_count):
        for reply in [ingest.put_upload(*item) for item in CONTENTS.items()]:
            assert (await reply).is_new
        await cluster.close_round()
        await cluster.maintain_disks()


async def assert_restart_has_receipts(cluster):
    node = await cluster.start_node("c")
    assert node.follower.state == cluster.nodes["a"].follower.state
    for number in node.follower.state.closed_rounds:
        manifest = await node.archive.get_manifest(number)
        assert manifest.get_effective_digests() == {s: c.digest for s, c in CONTENTS.items()}


def delete_files(cluster, kind, number):
    for node in cluster.nodes.values():
        node.get_path(kind, number).unlink()


async def test_a_base_is_kept_exactly_as_long_as_its_deltas(cluster):
    node = cluster.nodes["a"]
    assert node.store.list_numbers("manifest") == [1, 4, 5]
    for kind in ("manifest", "checkpoint"):
        base, *_, newest = (node.get_path(kind, n) for n in node.store.list_numbers(kind))
        assert newest.stat().st_size < base.stat().st_size / 10
    await assert_restart_has_receipts(cluster)
    await run_rounds(cluster, 3)
    assert node.store.list_numbers("manifest") == [7, 8]
    assert node.store.list_numbers("manifest-copy") == [7]
    await assert_restart_has_receipts(cluster)


@pytest.mark.parametrize("kind", ["manifest", "manifest-copy", "checkpoint", "checkpoint-copy"])
async def test_the_loss_of_one_file_of_a_base_on_every_disk_costs_nothing(cluster, kind):
    delete_files(cluster, kind, cluster.nodes["a"].store.list_numbers(kind)[0])
    await assert_restart_has_receipts(cluster)
    assert find_newest_checkpoint(cluster.nodes["a"].store)[0] == cluster.log.checkpoint.log_index


async def test_a_lost_base_is_not_used_again(cluster):
    for kind in ("manifest", "manifest-copy"):
        delete_files(cluster, kind, 1)
    await run_rounds(cluster, 1)
    assert (await cluster.nodes["b"].archive.get_manifest(6)).upload_count == len(CONTENTS)


async def test_a_rejoin_copies_the_bases(cluster):
    shutil.rmtree(cluster.nodes["c"].directory)
    await (await cluster.start_node("c")).repairer.repair()
    for name in "ab":
        cluster.nodes[name].is_reachable = False
    await assert_restart_has_receipts(cluster)


@pytest.mark.parametrize("kind", ["manifest", "manifest-copy", "checkpoint", "checkpoint-copy"])
async def test_one_file_of_a_base_is_read_and_repaired_from_the_other(cluster, kind):
    node = cluster.nodes["b"]
    key = SegmentKey(kind, node.store.list_numbers(kind)[0])
    (digest,) = node.store.list_digests(key)
    delete_files(cluster, *key)
    assert await cluster.nodes["c"].reader.read_payload(key, digest)
    await node.repairer.repair()
    assert (node.store.list_digests(key), node.repairer.lost_segments) == ({digest}, set())
