"""A node that holds a part of a round computes the blends of the whole round."""

import asyncio
import functools
import math
import time

import msgspec
import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from protoblend.aggregation import PreparedRound
from protoblend.control.archive.reader import LostRecordsError
from protoblend.control.state.commands import (
    CommitReceipts,
    IssueTokens,
    NewReceipt,
    TokenRecord,
    UnchangedReceipt,
)
from protoblend.protocol.rounds import ReceiptColumns, compute_input_digest
from protoblend.protocol.sketches import compute_sketch
from protoblend.protocol.uploads import (
    compute_digest,
    create_upload,
    decode_canonical,
    encode_canonical,
)
from protoblend.replication.disk import StoreRequest
from protoblend.rounds import inputs as inputs_module
from protoblend.rounds import loaded as loaded_module
from protoblend.rounds.errors import LostUploadError
from protoblend.rounds.index import convert_columns, merge_indexes
from protoblend.rounds.inputs import RoundInputs
from protoblend.rounds.loaded import LoadedRound
from protoblend.rounds.pool import ComputePool
from protoblend.rounds.shards import NO_SHARDS, STANDBY_RANK, compute_shard, get_shard_map
from protoblend.simulation.synthetic_uploads import UploadRecipe, generate_upload
from protoblend.storage.segments import SegmentKey
from tests.support.cluster import wait_until
from tests.support.scripted import Clock, ScriptedCluster
from tests.support.state_copies import SharedStateCopy

SITE_IDS = [f"site-{index}" for index in range(120)]
REFERENCE_COUNT = 8


class Node:
    """Node `c` among `node_names`. It records the uploads that it reads."""

    def __init__(self, cluster, node_names):
        node = cluster.nodes["c"]
        self.reader, self.read_digests, self.lost_digests = node.reader, [], set()
        self.ranks = get_shard_map(frozenset(node_names)).rank_shards("c")
        self.copy = SharedStateCopy(node.follower, self)
        self.inputs = RoundInputs(self.copy, node.archive, lambda: self.ranks)

    def set_conditions(self, **fields):
        self.copy.conditions = msgspec.structs.replace(self.copy.conditions, **fields)

    async def read_uploads(self, keys, retain):
        digests = [digest for _, digest in keys]
        if lost_digests := self.lost_digests.intersection(digests):
            raise LostRecordsError(SegmentKey("uploads", 1), lost_digests)
        self.read_digests += digests
        return await self.reader.read_uploads(keys, retain=retain)

    def get_rank(self, site_id):
        return self.ranks[compute_shard(site_id)]

    async def load_round(self):
        (is_verified := asyncio.Event()).set()
        data = await self.inputs.load_round(1)
        return await LoadedRound.prepare(data, self.inputs, ComputePool(1, 0, is_verified))


async def commit_uploads(cluster, site_ids, sequence, change_upload=lambda upload: upload):
    records, receipts = {}, []
    for site_id in site_ids:
        upload = generate_upload(UploadRecipe(0, SITE_IDS.index(site_id), sequence, "typical"))
        upload = change_upload(upload)
        records[digest := compute_digest(encode_canonical(upload))] = encode_canonical(upload)
        receipts.append(NewReceipt(site_id, sequence, 1, digest, "", compute_sketch(upload)))
    for node in cluster.nodes.values():
        await node.replica.store_records(StoreRequest(SegmentKey("uploads", 1), records))
    await cluster.submit(CommitReceipts(round=1, epoch=0, new=receipts, unchanged=[]))


@pytest.fixture
async def cluster(tmp_path, monkeypatch):
    monkeypatch.setattr(inputs_module, "_MAX_SITE_COUNT_HELD_WHOLE", -1)
    async with ScriptedCluster(
        tmp_path, parameters={"reference_count": REFERENCE_COUNT}
    ) as cluster:
        tokens = [TokenRecord(site_id, 1, b"verifier") for site_id in SITE_IDS]
        await cluster.submit(IssueTokens(key_index=-1, tokens=tokens, cohorts={}))
        await commit_uploads(cluster, SITE_IDS, sequence=1)
        yield cluster


@pytest.mark.parametrize("node_names", ["c", "abc", "abcdefghijkl"])
async def test_blends_do_not_depend_on_the_shards(cluster, node_names):
    node = Node(cluster, node_names)
    await node.inputs.prefetch_uploads()
    await commit_uploads(cluster, SITE_IDS[::3], sequence=2)
    await cluster.close_round()
    manifest = await cluster.nodes["a"].archive.get_manifest(1)
    digests = manifest.get_effective_digests()
    payloads = await node.reader.read_uploads(map(manifest.get_payload_key, digests))
    uploads = {site_id: decode_canonical(payloads[digest]) for site_id, digest in digests.items()}
    whole_round = PreparedRound(manifest.record, uploads, compute_input_digest(digests.items()))
    blends = await (await node.load_round()).compute_blends(SITE_IDS)
    assert any(blend.classes for blend in blends)
    assert set(blends) == set(whole_round.compute_blends(SITE_IDS))


async def test_a_node_prefetches_only_the_references_and_its_shards(cluster):
    node = Node(cluster, "abcdefghijkl")
    held_site_ids = [site_id for site_id in SITE_IDS if node.get_rank(site_id) <= STANDBY_RANK]
    await node.inputs.prefetch_uploads()
    assert len(node.read_digests) <= len(held_site_ids) + 3 * REFERENCE_COUNT < len(SITE_IDS) / 2
    await cluster.close_round()
    node.read_digests.clear()
    assert len(await (await node.load_round()).compute_blends(held_site_ids)) == len(held_site_ids)
    assert node.read_digests == []


@pytest.mark.parametrize(("seconds_until_close", "is_remote"), [(600, False), (5, True)])
async def test_an_aggregator_waits_for_uploads_on_their_way(
    cluster, monkeypatch, seconds_until_close, is_remote
):
    async def read_nothing(keys):
        return {}

    monkeypatch.setattr(inputs_module, "time", clock := Clock())
    node = Node(cluster, "c")
    node.copy.read_local_uploads = read_nothing
    node.copy.get_seconds_until_close = lambda: seconds_until_close
    inputs = RoundInputs(
        node.copy, cluster.nodes["c"].archive, lambda: node.ranks, is_aggregator=True
    )
    monkeypatch.setattr(inputs_module, "_REPLACEMENT_MARGIN_SECONDS", 1000)
    await inputs.prefetch_uploads()
    await commit_uploads(cluster, SITE_IDS[:1], sequence=2)
    node.read_digests.clear()
    await inputs.prefetch_uploads()
    assert len(node.read_digests) == is_remote
    clock.seconds += 11
    await inputs.prefetch_uploads()
    assert len(node.read_digests) == 1


async def repeat_uploads(cluster, round_number, site_ids):
    receipts = [UnchangedReceipt(site_id, 1, 1, round_number - 1, 1) for site_id in site_ids]
    await cluster.submit(CommitReceipts(round=round_number, epoch=0, new=[], unchanged=receipts))


@pytest.mark.parametrize("is_prefetched", [False, True])
async def test_an_unchanged_upload_is_read_once_and_that_of_an_absent_site_expires(
    cluster, is_prefetched
):
    node = Node(cluster, "c")
    for round_number in 1, 2, 3:
        if round_number > 1:
            await repeat_uploads(cluster, round_number, SITE_IDS[:50])
        if is_prefetched:
            await node.inputs.prefetch_uploads()
        await cluster.close_round()
        _, index = await node.inputs.load_index(round_number)
        rows = index.find_rows([*SITE_IDS, "site-", "site-1000", "z"])
        assert len(await node.inputs.load_uploads(index, rows, retain=True)) == len(index.site_ids)
    assert (len(node.read_digests), len(index.site_ids)) == (len(SITE_IDS), 50)
    _, index = await node.inputs.load_index(1)
    assert len(await node.inputs.load_uploads(index, index.find_rows(SITE_IDS))) == len(SITE_IDS)
    assert len(node.read_digests) == 2 * len(SITE_IDS) - 50


async def test_a_replaced_upload_is_prefetched_only_near_the_close(cluster):
    node = Node(cluster, "c")
    node.set_conditions(close_time=math.inf)
    for sequence in range(2, 5):
        await node.inputs.prefetch_uploads()
        await commit_uploads(cluster, SITE_IDS[:10], sequence)
    await node.inputs.prefetch_uploads()
    assert len(node.read_digests) == len(SITE_IDS)
    node.set_conditions(close_time=time.monotonic() + 1)
    await node.inputs.prefetch_uploads()
    assert len(node.read_digests) == len(SITE_IDS) + 10


async def test_a_restarted_node_reads_the_references_and_its_shards_in_one_pass(
    cluster, monkeypatch
):
    monkeypatch.setattr(inputs_module, "_MIN_SINGLE_PASS_COUNT", 0)
    await cluster.close_round()
    node = Node(cluster, "abcdefghijkl")
    data = await node.inputs.load_round(1, node.ranks < STANDBY_RANK)
    own_site_ids = {site_id for site_id in SITE_IDS if node.get_rank(site_id) < STANDBY_RANK}
    assert len(node.read_digests) == len(own_site_ids | data.references.keys()) > REFERENCE_COUNT


async def test_after_a_preload_only_the_uploads_that_have_changed_since_are_read(cluster):
    node, state = Node(cluster, "c"), cluster.nodes["c"].follower.state
    node.copy.read_local_uploads = functools.partial(node.read_uploads, retain=False)
    parts = [state.latest_uploads.select_recent_columns(slice(i, i + 99), 0) for i in (0, 99)]
    record = msgspec.structs.replace(state.open_round.record, parameters={})
    node.inputs.start_preload(record, parts, NO_SHARDS)
    await node.inputs._preload
    assert len(node.read_digests) == len(SITE_IDS)
    await commit_uploads(cluster, SITE_IDS[:7], sequence=2)
    await cluster.close_round()
    blends = await (await node.load_round()).compute_blends(SITE_IDS)
    assert len(node.read_digests) == len(SITE_IDS) + 7
    assert set(blends) == set(
        await (await Node(cluster, "c").load_round()).compute_blends(SITE_IDS)
    )


async def test_a_lost_upload_costs_other_sites_their_blends_only_if_it_is_a_reference(cluster):
    await cluster.close_round()
    data = await Node(cluster, "abc").inputs.load_round(1)
    other_site_id = min(set(SITE_IDS) - data.references.keys())
    rows = data.receipts.find_rows([other_site_id, min(data.references)])
    other, reference = data.receipts.digests[rows].tolist()
    (node := Node(cluster, "abc")).lost_digests.add(other)
    blends = await (await node.load_round()).compute_blends(SITE_IDS)
    assert {blend.site_id for blend in blends} == set(SITE_IDS) - {other_site_id}
    (node := Node(cluster, "abc")).lost_digests.add(reference)
    with pytest.raises(LostUploadError):
        await node.load_round()


DIGESTS = st.binary(min_size=32, max_size=32)


@settings(derandomize=True, deadline=None)
@given(st.lists(st.dictionaries(st.text("ab-0", min_size=1, max_size=4), DIGESTS), min_size=1))
def test_an_index_has_the_input_digest_of_the_last_receipt_of_each_site(batches):
    parts = [
        convert_columns(
            ReceiptColumns(
                np.array([*batch], np.bytes_),
                np.array([*batch.values()], "V32"),
                *np.zeros((2, len(batch)), int),
            )
        )
        for batch in batches
    ]
    expected = {site_id: digest for batch in batches for site_id, digest in batch.items()}
    assert merge_indexes(parts).compute_input_digest() == compute_input_digest(expected.items())


async def test_references_and_own_shards_are_prefetched_before_standby_shards(cluster, monkeypatch):
    monkeypatch.setattr(inputs_module, "_MAX_UPLOADS_PER_PREFETCH", 70)
    node = Node(cluster, "abc")
    await node.inputs.prefetch_uploads()
    assert len(node.read_digests) == 70
    await cluster.close_round()
    node.read_digests.clear()
    own_site_ids = [site_id for site_id in SITE_IDS if node.get_rank(site_id) < STANDBY_RANK]
    await (await node.load_round()).compute_blends(own_site_ids)
    assert node.read_digests == []


async def test_a_worker_stores_an_upload_again_when_it_moves_to_a_newer_segment(cluster):
    worker = await cluster.start_node("worker")
    inputs = RoundInputs(SharedStateCopy(worker.follower, worker.reader), worker.archive, None)
    _, index = await inputs.load_index(1)
    rows = index.find_rows(["site-1"])
    _, digest = worker.follower.state.open_round.get_payload_key("site-1")
    store, new_key = cluster.nodes["a"].store, SegmentKey("uploads", 2)
    store.append(new_key, store.read(SegmentKey("uploads", 1), [digest]))
    await inputs.load_uploads(index, rows, retain=True)
    moved = ReceiptColumns(index.site_ids, index.digests, index.sketches, index.payload_rounds + 1)
    await inputs.load_uploads(convert_columns(moved), rows, retain=True)
    await wait_until(lambda: worker.store.list_digests(new_key) == {digest}, interval_seconds=0.01)


@pytest.mark.parametrize("lost_space", ["other", None])
async def test_a_lost_reference_costs_only_its_space_until_it_is_restored(
    cluster, monkeypatch, lost_space
):
    monkeypatch.setattr(loaded_module, "time", clock := Clock(), raising=False)
    site_ids = {"other": SITE_IDS[:60], None: SITE_IDS[60:]}
    await commit_uploads(
        cluster, site_ids["other"], 2, lambda upload: msgspec.structs.replace(upload, space="other")
    )
    # A site without rows takes its dimension from the references of its space.
    await commit_uploads(
        cluster,
        site_ids[lost_space][:1],
        3,
        lambda upload: create_upload(lost_space or upload.space, [], [], []),
    )
    await cluster.close_round()
    expected = set(await (await Node(cluster, "abc").load_round()).compute_blends(SITE_IDS))
    data = await Node(cluster, "abc").inputs.load_round(1)
    lost_site_id = min(data.references.keys() & site_ids[lost_space])
    (reference,) = data.receipts.digests[data.receipts.find_rows([lost_site_id])].tolist()
    (node := Node(cluster, "abc")).lost_digests.add(reference)
    loaded = await node.load_round()
    unaffected = {blend for blend in expected if blend.site_id not in site_ids[lost_space]}
    assert any(blend.classes for blend in unaffected)
    for _ in range(2):
        assert set(await loaded.compute_blends(SITE_IDS)) == unaffected
        tiles = await loaded.plan_tiles(
            await node.inputs.load_uploads(data.receipts, np.arange(len(SITE_IDS)))
        )
        assert {blend for tile in tiles for blend in tile.compute_blends()} == unaffected
        with pytest.raises(LostUploadError):
            await loaded.explain_blend(site_ids[lost_space][0], 0)
        clock.seconds += 31
    node.lost_digests.clear()
    assert set(await loaded.compute_blends(SITE_IDS)) == expected
