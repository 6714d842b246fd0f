"""One script for each race of the repairer, and for each way in which a record can be absent."""

import contextlib
import errno
import os
import time
from unittest.mock import AsyncMock

import pytest

from protoblend.control.archive import repair
from protoblend.control.archive.lost_records import LOST_RECORDS_FILE
from protoblend.control.archive.reader import LostRecordsError
from protoblend.control.archive.retention import delete_expired_segments
from protoblend.control.state.commands import ChangeSettings
from protoblend.protocol.errors import ErrorCode, UnavailableError
from protoblend.storage import segments
from protoblend.storage.segments import SegmentKey
from tests.support.devices import hide_timestamps
from tests.support.scripted import Clock, Gate

KEY = SegmentKey("uploads", 1)
SITE_IDS = ["s1", "s2", "s3"]


@pytest.fixture
def clock(monkeypatch):
    monkeypatch.setattr(repair, "time", clock := Clock())
    return clock


def flip_bit_silently(node):
    """Damage the first record of round 1, and keep the file's size and mtime."""
    path = node.get_path(*KEY)
    status, content = path.stat(), bytearray(path.read_bytes())
    content[50] ^= 1
    path.write_bytes(content)
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))


def delete_uploads(node):
    node.get_path(*KEY).unlink()


async def create_closed_round(cluster, holders="abc"):
    digests = await cluster.commit_uploads(SITE_IDS, holders)
    await cluster.close_round()
    return digests


async def test_a_lost_segment_file_is_copied_back(cluster):
    digests, node = await create_closed_round(cluster), cluster.nodes["c"]
    await node.repairer.repair()
    node.get_path(*KEY).unlink()
    await node.repairer.repair()
    assert node.store.read(KEY, digests).keys() == digests
    assert (node.repairer.repaired_record_count, node.repairer.lost_segments) == (3, set())


async def test_the_scrub_finds_damage_that_leaves_no_other_trace(cluster, clock, monkeypatch):
    get_version = segments._get_file_version
    monkeypatch.setattr(segments, "_get_file_version", lambda status: (*get_version(status)[:3], 0))
    digests, node = await create_closed_round(cluster), cluster.nodes["c"]
    await cluster.close_round()
    await node.repairer.repair()
    flip_bit_silently(node)
    await node.repairer.repair()
    assert node.repairer.repaired_record_count == 0
    clock.seconds += 24 * 3600
    await node.repairer.repair()
    assert node.store.list_digests(KEY) == digests


async def test_a_record_is_lost_only_once_every_aggregator_has_denied_it(cluster, clock):
    digests, node = await create_closed_round(cluster, "ab"), cluster.nodes["c"]
    intact_content = cluster.nodes["b"].get_path(*KEY).read_bytes()
    for name in "ab":
        flip_bit_silently(cluster.nodes[name])
    cluster.nodes["b"].is_reachable = False
    with pytest.raises(UnavailableError):
        await node.repairer.repair()
    assert not node.repairer.lost_segments

    cluster.nodes["b"].is_reachable = True
    await node.repairer.repair()
    assert node.repairer.lost_segments == {KEY}
    with pytest.raises(LostRecordsError) as raised:
        await node.reader.read_records(KEY, digests)
    assert raised.value.code is ErrorCode.BLEND_EXPIRED
    assert len(await node.reader.read_intact_records(KEY, list(digests))) == 2

    cluster.nodes["b"].get_path(*KEY).write_bytes(intact_content)
    clock.seconds += 60
    await node.repairer.repair()
    assert not node.repairer.lost_segments


@pytest.mark.parametrize("failing_name", ["a", "c"])
async def test_a_read_error_on_the_only_holder_is_not_a_loss(cluster, monkeypatch, failing_name):
    digests, node = await create_closed_round(cluster, failing_name), cluster.nodes["c"]

    def raise_error(*arguments, **options):
        raise OSError(errno.EIO, "Input/output error")

    for method in ("read", "read_range", "verify_segment"):
        monkeypatch.setattr(cluster.nodes[failing_name].store, method, raise_error)
    with pytest.raises(UnavailableError):
        await node.repairer.repair()
    with pytest.raises(UnavailableError):
        await node.reader.read_records(KEY, digests)
    assert not node.repairer.lost_segments


@pytest.mark.parametrize(("holders", "is_replaced"), [("abc", True), ("c", False)])
async def test_an_unreadable_file_is_replaced_only_if_others_hold_its_records(
    cluster, clock, monkeypatch, holders, is_replaced
):
    digests, node = await create_closed_round(cluster, holders), cluster.nodes["c"]
    verify_segment = node.store.verify_segment

    def fail_on_uploads(key, is_forced):
        if key == KEY:
            raise OSError(errno.EIO, "Input/output error")
        return verify_segment(key, is_forced)

    monkeypatch.setattr(node.store, "verify_segment", fail_on_uploads)
    with pytest.raises(UnavailableError, match="Input/output"):
        await node.repairer.repair()
    clock.seconds += 61
    with contextlib.nullcontext() if is_replaced else pytest.raises(UnavailableError):
        await node.repairer.repair()
    assert node.repairer.repaired_record_count == (3 if is_replaced else 0)
    assert (node.store.list_digests(KEY), node.repairer.lost_segments) == (digests, set())


async def test_a_round_that_expires_during_its_repair_is_not_lost(cluster):
    await create_closed_round(cluster, "ab")
    node = cluster.nodes["c"]
    async with Gate(cluster, "call").hold(node.repairer.repair()):
        for _ in range(2):
            await cluster.close_round()
        for other in map(cluster.nodes.get, "ab"):
            await delete_expired_segments(other.replica, other.follower.state)
    assert not node.repairer.lost_segments


async def test_a_round_that_closes_during_a_backfill_is_repaired_again(cluster):
    node = cluster.nodes["c"]
    digests = await cluster.commit_uploads(["s1"], "ab")
    async with Gate(cluster, "call").hold(node.repairer.repair(include_open_round=True)):
        digests |= await create_closed_round(cluster, "ab")
    await node.repairer.repair()
    assert node.store.list_digests(KEY) == digests


async def test_a_source_that_fails_during_a_copy_is_replaced(cluster):
    digests, node = await create_closed_round(cluster, "ab"), cluster.nodes["c"]
    async with Gate(cluster, "call").hold(node.repairer.repair()):
        cluster.nodes["a"].is_reachable = False
    assert node.store.list_digests(KEY) == digests


@pytest.mark.parametrize("is_damaged", [False, True])
async def test_a_restart_loads_a_manifest_only_if_its_segment_has_changed(cluster, is_damaged):
    digests = await create_closed_round(cluster)
    await create_closed_round(cluster)
    await cluster.maintain_disks()
    if is_damaged:
        flip_bit_silently(cluster.nodes["c"])
    node = await cluster.start_node("c")
    node.archive.load_manifest = AsyncMock(wraps=node.archive.load_manifest)
    await node.repairer.repair()
    assert (node.archive.load_manifest.called, node.store.list_digests(KEY)) == (
        is_damaged,
        digests,
    )


async def test_an_upload_of_the_open_round_that_missed_this_disk_is_fetched(cluster):
    node, digests = cluster.nodes["c"], set()
    await node.repairer.repair()
    for site_id in SITE_IDS:
        digests |= await cluster.commit_uploads([site_id], "ab")
        # The first pass leaves time for a write that is still on its way.
        for _ in range(2):
            await node.repairer.repair()
        assert node.store.list_digests(KEY) == digests
    assert (node.repairer.repaired_record_count, node.replica.get_repair_reason()) == (3, None)


@pytest.mark.parametrize("is_closed", [False, True])
@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("damage", [flip_bit_silently, delete_uploads])
async def test_a_node_that_lost_records_is_not_ready_until_it_has_them(
    cluster, damage, is_restarted, is_closed
):
    digests, node = await cluster.commit_uploads(SITE_IDS), cluster.nodes["c"]
    if is_closed:
        await cluster.close_round()
    await node.repairer.repair()
    assert node.replica.get_repair_reason() is None
    damage(node)
    if is_restarted:
        node = await cluster.start_node("c")
        assert node.replica.get_repair_reason() is not None
    async with Gate(node.replica, "store_records").hold(node.repairer.repair()):
        assert "fetching the records" in node.replica.get_repair_reason()
    assert (node.store.list_digests(KEY), node.replica.get_repair_reason()) == (digests, None)


async def test_a_node_stays_ready_if_only_an_unreachable_node_has_a_record(cluster):
    await cluster.commit_uploads(["s1"], "a")
    available_digests = await cluster.commit_uploads(["s2", "s3"], "b")
    cluster.nodes["a"].is_reachable = False
    node = cluster.nodes["c"]
    with pytest.raises(UnavailableError):
        await node.repairer.repair()
    assert node.store.list_digests(KEY) == available_digests
    assert node.replica.get_repair_reason() is None
    cluster.nodes["a"].is_reachable = True
    await node.repairer.repair()
    assert len(node.store.list_digests(KEY)) == 3


@pytest.mark.parametrize("is_closed", [False, True])
async def test_a_backfill_reads_the_records_that_the_disk_is_thought_to_hold(
    cluster, monkeypatch, is_closed
):
    hide_timestamps(monkeypatch)
    digests, node = await cluster.commit_uploads(SITE_IDS), cluster.nodes["c"]
    if is_closed:
        await cluster.close_round()
    await node.repairer.repair()
    flip_bit_silently(node)
    await node.repairer.repair(include_open_round=True)
    assert node.store.list_digests(KEY) == digests


async def test_restarts_do_not_postpone_the_scrub(cluster, monkeypatch):
    hide_timestamps(monkeypatch)
    digests, node = await create_closed_round(cluster), cluster.nodes["c"]
    await node.repairer.repair()
    flip_bit_silently(node)
    start_time = time.time()
    for hours in (6, 12, 18, 24):
        assert node.store.list_digests(KEY) != digests
        monkeypatch.setattr(time, "time", lambda hours=hours: start_time + hours * 3600)
        node = await cluster.start_node("c")
        for _ in range(2):
            await node.repairer.repair()
    assert node.store.list_digests(KEY) == digests


async def test_an_unreadable_file_of_the_open_round_is_replaced(cluster, clock, monkeypatch):
    digests = await cluster.commit_uploads(SITE_IDS)
    node = await cluster.start_node("c")

    def scan_durably(descriptor, size_bytes, offset, scan=node.store._scan_durably):
        if size_bytes and os.readlink(f"/proc/self/fd/{descriptor}").endswith(".uploads"):
            raise OSError(errno.EIO, "Input/output error")
        return scan(descriptor, size_bytes, offset)

    monkeypatch.setattr(node.store, "_scan_durably", scan_durably)
    with pytest.raises(UnavailableError, match="Input/output"):
        await node.repairer.repair()
    assert node.replica.get_repair_reason() is not None
    clock.seconds += 61
    await node.repairer.repair()
    assert (node.store.read(KEY, digests).keys(), node.replica.get_repair_reason()) == (
        digests,
        None,
    )


@pytest.mark.parametrize("is_loss_known", [False, True])
async def test_a_backfill_waits_for_an_unreachable_node_unless_it_lacked_the_records(
    cluster, is_loss_known
):
    await create_closed_round(cluster)
    for node in cluster.nodes.values():
        delete_uploads(node)
    repairer = cluster.nodes["a"].repairer
    if is_loss_known:
        await repairer.repair()
    cluster.nodes["c"].is_reachable = False
    with contextlib.nullcontext() if is_loss_known else pytest.raises(UnavailableError):
        await repairer.repair(include_open_round=True)
    assert (KEY in repairer.lost_segments) == is_loss_known


async def lose_segment(cluster, kind):
    """Delete every copy of a file of round 1, and return the losses that `a` then finds."""
    for _ in range(2):
        await create_closed_round(cluster)
        await cluster.maintain_disks()
    for node in cluster.nodes.values():
        for path in node.directory.glob(f"1.{kind}*"):
            path.unlink()
    await (repairer := cluster.nodes["a"].repairer).repair()
    assert SegmentKey(kind, 1) in repairer.lost_segments
    return repairer.lost_segments.copy()


@pytest.mark.parametrize("kind", ["uploads", "manifest"])
@pytest.mark.parametrize("is_restarted", [False, True])
async def test_a_backfill_needs_no_node_that_lacked_the_records(cluster, kind, is_restarted):
    """`nodes remove` waits for this backfill."""
    lost_keys = await lose_segment(cluster, kind)
    cluster.nodes["c"].is_reachable = False
    node = await cluster.start_node("a") if is_restarted else cluster.nodes["a"]
    await node.repairer.repair(include_open_round=True)
    assert node.repairer.lost_segments == lost_keys


async def test_a_damaged_list_of_lost_records_makes_a_backfill_wait(cluster):
    await lose_segment(cluster, "uploads")
    (cluster.nodes["a"].directory / LOST_RECORDS_FILE).write_bytes(b"damaged")
    cluster.nodes["c"].is_reachable = False
    node = await cluster.start_node("a")
    with pytest.raises(UnavailableError):
        await node.repairer.repair(include_open_round=True)


@pytest.mark.parametrize("restored_count", [1, len(SITE_IDS)])
async def test_a_backfill_waits_for_a_lost_record_that_had_reappeared(
    cluster, clock, restored_count
):
    digests, holder = await create_closed_round(cluster), cluster.nodes["c"]
    records = holder.store.read(KEY, list(digests)[:restored_count])
    for node in cluster.nodes.values():
        delete_uploads(node)
    await cluster.nodes["a"].repairer.repair()
    holder.store.append(KEY, records)
    clock.seconds += 60
    await cluster.nodes["a"].repairer.repair()
    delete_uploads(cluster.nodes["a"])
    holder.is_reachable = False
    node = await cluster.start_node("a")
    with pytest.raises(UnavailableError):
        await node.repairer.repair(include_open_round=True)


async def test_a_long_scrub_leaves_time_for_repairs_and_reaches_every_file(
    cluster, clock, monkeypatch
):
    await cluster.submit(ChangeSettings(changes={"upload_retention_rounds": 20}))
    for _ in range(12):
        await cluster.commit_uploads(SITE_IDS)
        await cluster.close_round()
    node, scanned_keys = cluster.nodes["a"], set()
    await node.repairer.repair()
    verify_segment = node.store.verify_segment

    def verify_slowly(key, is_forced):
        if is_forced:
            scanned_keys.add(key)
            clock.seconds += 10
        verify_segment(key, is_forced)

    monkeypatch.setattr(node.store, "verify_segment", verify_slowly)
    clock.seconds += 24 * 3600
    await node.repairer.repair()
    assert 0 < len(scanned_keys) <= 6
    for _ in range(13):
        await node.repairer.repair()
    assert scanned_keys >= {SegmentKey("uploads", number) for number in range(1, 13)}


async def test_a_manifest_that_every_node_has_lost_is_reported_and_not_guessed(cluster):
    """See journal/bugs/bug-lost-manifest-costs-round.md."""
    digests = await cluster.commit_uploads(SITE_IDS)
    for _ in range(2):
        await cluster.close_round()
        await cluster.nodes["a"].checkpointer._seal_round(1)
        await cluster.maintain_disks()
    for name, node in list(cluster.nodes.items()):
        node.get_path("manifest", 1).unlink()
        await cluster.start_node(name)
    await cluster.nodes["a"].repairer.repair()
    node = cluster.nodes["a"]
    with pytest.raises(LostRecordsError, match="round 1 is lost"):
        await node.archive.get_manifest(1)
    assert node.repairer.lost_segments == {SegmentKey("manifest", 1)}
    assert node.store.list_digests(SegmentKey("uploads", 1)) == digests
    assert (await node.archive.get_manifest(2)).record.round == 2
