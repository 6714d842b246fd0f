"""One script for each way in which a reference to an earlier payload can go wrong."""

import asyncio
import shutil
import threading
from unittest.mock import AsyncMock, Mock

import pytest

from protoblend.control.archive.reader import LostRecordsError
from protoblend.control.state.commands import AdmitDisk, ChangeSettings, ConfirmBackfill
from protoblend.protocol.errors import ErrorCode
from protoblend.protocol.rounds import MAX_PAYLOAD_AGE_ROUNDS, ROUNDS_PER_DELTA_BASE
from protoblend.protocol.uploads import create_upload
from protoblend.replication.disk import StoreResponse
from protoblend.serving.ipc.messages import ContentRequest, ReceiptReply
from protoblend.storage import uploads as upload_store
from protoblend.storage.uploads import get_upload_segment
from tests.support.cluster import wait_until
from tests.support.devices import hide_timestamps
from tests.support.scripted import Gate, ScriptedCluster
from tests.support.scripted_ingest import ScriptedIngest, create_content, enroll_sites

CONTENT, OTHER = (create_content(create_upload("test", [0], [9], [[value]])) for value in (1, 2))
CREATED = ReceiptReply(CONTENT.digest, 1, True)


@pytest.fixture
async def cluster(tmp_path):
    """Round 2 is open, and site `s` has sent `CONTENT` in round 1."""
    settings = {"upload_retention_rounds": 3, "receipt_retention_rounds": 3}
    async with ScriptedCluster(tmp_path, **settings) as cluster:
        await enroll_sites(cluster, ["s"])
        cluster.ingest = ScriptedIngest(cluster.nodes["a"])
        await run_round(cluster)
        await wait_until(lambda: list_holders(cluster, 1) == "abc", interval_seconds=0.01)
        for node in cluster.nodes.values():
            node.clear_upload_cache()
        yield cluster


async def run_round(cluster):
    """Send `CONTENT`, close the round, and return the receipt's payload round."""
    assert await cluster.ingest.put_upload("s", CONTENT) == CREATED
    payload_round = get_payload_round(cluster)
    await cluster.close_round()
    return payload_round


def get_payload_round(cluster, sequence=None):
    return cluster.nodes["a"].follower.state.open_round.get_payload_key("s", sequence)[0]


def list_holders(cluster, payload_round):
    key, nodes = get_upload_segment(payload_round), cluster.nodes
    return "".join(name for name in nodes if CONTENT.digest in nodes[name].store.list_digests(key))


def damage_payload(cluster, names):
    for name in names:
        path = cluster.nodes[name].get_path("uploads", 1)
        path.write_bytes(path.read_bytes()[:-1] + b"x")


async def test_an_unchanged_upload_writes_no_payload_and_keeps_its_sketch(cluster):
    assert (await run_round(cluster), list_holders(cluster, 2)) == (1, "")
    await cluster.close_round()
    await cluster.maintain_disks()
    columns = (await cluster.nodes["c"].archive.get_manifest(2)).get_effective_columns()
    assert [column.item() for column in columns] == [b"s", CONTENT.digest, CONTENT.sketch, 1]


async def test_an_unchanged_delta_is_not_expanded(cluster):
    for node in cluster.nodes.values():
        node.store.read = Mock(side_effect=AssertionError)
    assert await cluster.ingest.put_delta("s", (1, 1), CONTENT.digest) == CREATED


async def test_an_unconfirmed_delta_is_refused_without_a_read_of_its_base(cluster):
    damage_payload(cluster, "bc")
    failure = await cluster.ingest.put_delta("s", (1, 1), CONTENT.digest)
    assert failure.code is ErrorCode.BASE_UPLOAD_MISSING


async def test_deltas_on_a_stalled_disk_leave_the_default_executor_free(cluster):
    is_released = threading.Event()
    cluster.nodes["a"].store.read = lambda *arguments: is_released.wait() and {}
    replies = []
    try:
        # More than the default executor has threads.
        for _ in range(40):
            replies.append(cluster.ingest.put_delta("s", (1, 1), OTHER.digest))
            await asyncio.sleep(0.001)
        assert await asyncio.wait_for(asyncio.to_thread(int, "1"), 30) == 1
    finally:
        is_released.set()
    await asyncio.gather(*replies)


async def test_every_retained_round_stays_readable_and_old_segments_are_deleted(cluster):
    payload_rounds = {1: 1}
    for number in range(2, 12):
        payload_rounds[number] = await run_round(cluster)
        await cluster.maintain_disks()
        expected = {payload_rounds[n] for n in cluster.nodes["a"].follower.state.closed_rounds}
        assert set(cluster.nodes["a"].store.list_numbers("uploads")) == expected
    assert set(payload_rounds.values()) == {1, 5, 9}


async def test_the_age_of_a_reference_is_bounded(cluster):
    retention = {"upload_retention_rounds": 576, "receipt_retention_rounds": 1008}
    await cluster.submit(ChangeSettings(changes=retention))
    payload_rounds = [await run_round(cluster) for _ in range(MAX_PAYLOAD_AGE_ROUNDS + 1)]
    assert 0.75 * MAX_PAYLOAD_AGE_ROUNDS < payload_rounds.count(1) <= MAX_PAYLOAD_AGE_ROUNDS


async def test_a_rejoin_copies_a_payload_whose_own_round_has_expired(cluster):
    for _ in range(3):
        assert await run_round(cluster) == 1
        await cluster.maintain_disks()
    shutil.rmtree(cluster.nodes["c"].directory)
    node = await cluster.start_node("c")
    assert 1 not in node.follower.state.closed_rounds
    await node.repairer.repair(include_open_round=True)
    assert list_holders(cluster, 1) == "abc"


@pytest.mark.parametrize(
    ("damaged", "unreachable", "expected"),
    [("a", "", 1), ("", "c", 1), ("a", "c", 2), ("bc", "", 2)],
)
async def test_a_reference_needs_intact_copies_on_a_quorum(cluster, damaged, unreachable, expected):
    damage_payload(cluster, damaged)
    for name in unreachable:
        cluster.nodes[name].is_reachable = False
    assert await run_round(cluster) == expected


async def test_an_unchanged_upload_is_refused_without_a_quorum(cluster):
    for name in "bc":
        cluster.nodes[name].is_reachable = False
    assert (await cluster.ingest.put_upload("s", CONTENT)).code is ErrorCode.UNAVAILABLE


async def test_a_lost_payload_costs_no_later_round_and_is_restored(cluster):
    damage_payload(cluster, "abc")
    with pytest.raises(LostRecordsError):
        await cluster.nodes["b"].reader.read_uploads([(1, CONTENT.digest)])
    reply = await cluster.ingest.put_delta("s", (1, 1), CONTENT.digest)
    assert reply.code is ErrorCode.BASE_UPLOAD_MISSING
    assert await run_round(cluster) == 2
    await wait_until(lambda: list_holders(cluster, 1) == "abc", interval_seconds=0.01)


async def test_a_confirmation_by_a_replaced_disk_does_not_count(cluster):
    damage_payload(cluster, "b")
    gate = Gate(cluster.nodes["a"].follower, "submit")
    reply = cluster.ingest.put_upload("s", CONTENT)
    await gate.wait_until_reached()
    shutil.rmtree(cluster.nodes["c"].directory)
    node = await cluster.start_node("c")
    node.replica._get_disk_id = lambda: "new"
    await cluster.submit(AdmitDisk(epoch=0, address=node.address, disk_id="new"))
    await cluster.submit(ConfirmBackfill(epoch=1, disk_id="new"))
    gate.open()
    assert (await reply, get_payload_round(cluster)) == (CREATED, 2)


async def test_a_reference_does_not_follow_an_upload_that_commits_before_it(cluster):
    gate = Gate(cluster.nodes["a"].follower, "submit")
    reply = cluster.ingest.put_upload("s", CONTENT, 2)
    await gate.wait_until_reached()
    await ScriptedIngest(cluster.nodes["b"]).put_upload("s", OTHER, 1)
    gate.open()
    assert (await reply, get_payload_round(cluster)) == (ReceiptReply(CONTENT.digest, 2, True), 2)


async def test_a_round_of_another_algorithm_version_validates_the_content_again(cluster):
    await cluster.submit(ChangeSettings(changes={"algorithm_version": 1}))
    await cluster.close_round()
    reply = await cluster.ingest.put_delta("s", (1, 1), CONTENT.digest)
    assert reply == ContentRequest(1, CONTENT.payload)


async def test_only_a_duplicate_that_no_commit_has_found_needs_a_read_of_the_log(cluster):
    follower = cluster.nodes["a"].follower
    follower.synchronize = AsyncMock(return_value=follower.state)
    duplicate = ReceiptReply(OTHER.digest, 1, False)
    replies = await asyncio.gather(*(cluster.ingest.put_upload("s", OTHER) for _ in range(2)))
    assert (replies[1], follower.synchronize.await_count) == (duplicate, 0)
    reply = await cluster.ingest.put_upload("s", OTHER)
    assert (reply, follower.synchronize.await_count) == (duplicate, 1)


async def test_an_unexpected_error_in_the_read_of_a_base_is_answered(cluster):
    cluster.nodes["a"].reader.read_uploads = AsyncMock(side_effect=KeyError("injected"))
    reply = await asyncio.wait_for(cluster.ingest.put_delta("s", (1, 1), OTHER.digest), 10)
    assert reply.code is ErrorCode.BASE_UPLOAD_MISSING


async def test_a_round_whose_receipts_expire_before_its_seal_is_still_sealed(cluster):
    for _ in range(3):
        assert await run_round(cluster) == 1
    await cluster.close_round()
    node = cluster.nodes["a"]
    assert node.follower.state.referenced_rounds.keys() & node.follower.state.unsealed_rounds
    await node.checkpointer.maintain_log()
    assert node.follower.state.unsealed_rounds.keys() <= {5}
    assert cluster.log.checkpoint.log_index > 0


@pytest.mark.parametrize(("damaged", "expected"), [("a", 1), ("ab", 2), ("abc", 2)])
async def test_a_reference_needs_payloads_that_were_read_back(
    cluster, monkeypatch, damaged, expected
):
    hide_timestamps(monkeypatch)
    for node in cluster.nodes.values():
        node.store.load_index(get_upload_segment(1))
    damage_payload(cluster, damaged)
    assert await run_round(cluster) == expected


async def test_a_confirmation_of_release_0_3_0_does_not_count(cluster):
    for name in "bc":
        cluster.nodes[name].replica.store_records = AsyncMock(return_value=StoreResponse(name))
    assert await run_round(cluster) == 2


async def test_a_payload_that_stalls_on_a_majority_is_stored_again(cluster, monkeypatch):
    monkeypatch.setattr(upload_store, "_CONFIRMATION_TIMEOUT_SECONDS", 0.05)
    is_released = threading.Event()
    for name in "bc":
        cluster.nodes[name].store.confirm_records = lambda *_: is_released.wait() and set()
    try:
        assert await run_round(cluster) == 2
    finally:
        is_released.set()


async def test_full_disks_refuse_an_unchanged_upload(cluster):
    for name in "bc":
        cluster.nodes[name].replica.disk._min_free_bytes = 1 << 60
    assert (await cluster.ingest.put_upload("s", CONTENT)).code is ErrorCode.DISK_FULL


@pytest.mark.parametrize("later_round", ["open", "unsealed", "sealed"])
async def test_a_rejoin_copies_a_referenced_payload_whose_manifest_is_lost(cluster, later_round):
    await cluster.close_round()
    await cluster.maintain_disks()
    assert await cluster.ingest.put_upload("s", CONTENT) == CREATED
    if later_round != "open":
        await cluster.close_round()
    if later_round == "sealed":
        await cluster.nodes["a"].checkpointer._seal_round(3)
    for name in "ab":
        cluster.nodes[name].get_path("manifest", 1).write_text("x")
    shutil.rmtree(cluster.nodes["c"].directory)
    node = await cluster.start_node("c")
    await node.repairer.repair(include_open_round=True)
    assert list_holders(cluster, 1) == "abc"
    assert node.repairer.lost_segments == {("manifest", 1)}


@pytest.mark.parametrize("stage", ["open", "closed", "sealed"])
async def test_a_resend_restores_a_lost_payload_before_its_answer(cluster, stage):
    assert await cluster.ingest.put_upload("s", CONTENT) == CREATED
    if stage != "open":
        await cluster.close_round()
    if stage == "sealed":
        await cluster.close_round()
        await cluster.maintain_disks()
    duplicate, path = (
        ReceiptReply(CONTENT.digest, 1, False),
        cluster.nodes["a"].get_path("uploads", 1),
    )
    size_bytes = path.stat().st_size
    assert await cluster.ingest.put_upload("s", CONTENT, round_number=2) == duplicate
    assert path.stat().st_size == size_bytes
    damage_payload(cluster, "abc")
    reply = await cluster.ingest.put_upload("s", OTHER, round_number=2)
    assert (reply.code, path.stat().st_size) == (ErrorCode.SEQUENCE_CONFLICT, size_bytes)
    assert await cluster.ingest.put_upload("s", CONTENT, round_number=2) == duplicate
    assert len(list_holders(cluster, 1)) >= 2


async def test_a_resend_fails_only_if_its_lost_payload_cannot_be_stored(cluster):
    for node in cluster.nodes.values():
        node.replica.disk._min_free_bytes = 1 << 60
    assert not (await cluster.ingest.put_upload("s", CONTENT, round_number=1)).is_new
    damage_payload(cluster, "abc")
    reply = await cluster.ingest.put_upload("s", CONTENT, round_number=1)
    assert reply.code is ErrorCode.DISK_FULL


@pytest.mark.parametrize(("upload_rounds", "receipt_rounds"), [(3, 3), (50, 50), (50, 60)])
async def test_references_keep_no_manifest_beyond_the_base_of_the_oldest_receipts(
    cluster, upload_rounds, receipt_rounds
):
    changes = {"upload_retention_rounds": upload_rounds, "receipt_retention_rounds": receipt_rounds}
    await cluster.submit(ChangeSettings(changes=changes))
    payload_rounds = set()
    for _ in range(110):
        payload_rounds.add(await run_round(cluster))
        state = cluster.nodes["a"].follower.state
        stored_round = state.list_stored_rounds()[0][0]
        base_round = stored_round - stored_round % ROUNDS_PER_DELTA_BASE
        assert min(state.closed_rounds) - base_round <= ROUNDS_PER_DELTA_BASE
    assert len(payload_rounds) < 40


async def test_a_round_that_a_site_has_missed_is_answered_without_its_manifest(cluster):
    await cluster.close_round()
    await cluster.maintain_disks()
    node = cluster.nodes["a"]
    assert not node.follower.state.unsealed_rounds
    node.archive.get_receipts = get_receipts = AsyncMock(wraps=node.archive.get_receipts)
    assert (await cluster.ingest.get_receipt("s", 2)).code == ErrorCode.RECEIPT_NOT_FOUND
    get_receipts.assert_not_called()
    assert (await cluster.ingest.get_receipt("s", 1)).digest == CONTENT.digest
    for _ in range(3):
        await cluster.close_round()
    assert (await cluster.ingest.get_receipt("s", 2)).code == ErrorCode.RECEIPT_EXPIRED
