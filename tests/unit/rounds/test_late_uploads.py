"""Random late uploads and failovers during an early job, with the scheduler and the real kernel."""

import asyncio
import random

import numpy as np
import pytest
from msgspec.structs import replace

from protoblend.aggregation import PreparedRound
from protoblend.control.state.commands import CommitReceipts, IssueTokens, NewReceipt, TokenRecord
from protoblend.protocol.blends import COMPACT_TAG, PEERS_ONLY_TAG, encode_blend
from protoblend.protocol.rounds import compute_input_digest
from protoblend.protocol.sketches import compute_sketch
from protoblend.protocol.uploads import compute_digest, create_upload, encode_canonical
from protoblend.replication.disk import StoreRequest
from protoblend.rounds.early_blends import CopiedTile
from protoblend.rounds.shards import get_shard_map
from protoblend.storage.segments import SegmentKey
from tests.support.scripted import ScriptedCluster
from tests.unit.aggregation.fleets import build_uploads, generate_fleet
from tests.unit.rounds.test_scheduler import ComputeNode

TAGS = [{}, {PEERS_ONLY_TAG: ""}, {PEERS_ONLY_TAG: "", COMPACT_TAG: ""}]
LABELLED_UPLOADS = build_uploads(*generate_fleet(60, 8, cohort_count=1), tags=TAGS * 20)
# They sort before, among and after the labelled sites, and the last has a longer id.
UNLABELLED_IDS = ["a", "b", *(f"{site_id}-" for site_id in list(LABELLED_UPLOADS)[::15]), "z" * 40]


class Round:
    def __init__(self, node, generator):
        self.uploads, self._sequence = {}, 0
        self._node, self._generator = node, generator

    async def commit_uploads(self, uploads):
        cluster, receipts, records = self._node.cluster, [], {}
        self.uploads |= uploads
        self._sequence += 1
        for site_id, upload in uploads.items():
            payload = encode_canonical(upload)
            records[digest := compute_digest(payload)] = payload
            fields = digest, f"{upload.space}/{upload.dimension}", compute_sketch(upload)
            receipts.append(NewReceipt(site_id, self._sequence, 1, *fields))
        for node in cluster.nodes.values():
            await node.replica.store_records(StoreRequest(SegmentKey("uploads", 1), records))
        await cluster.submit(CommitReceipts(round=1, epoch=0, new=receipts, unchanged=[]))

    async def commit_unlabelled_uploads(self):
        """Half of the unlabelled sites upload, with varying means and tags."""
        generator, uploads = self._generator, {}
        for site_id in generator.sample(UNLABELLED_IDS, len(UNLABELLED_IDS) // 2):
            model = generator.choice(list(LABELLED_UPLOADS.values()))
            mean = np.frombuffer(model.prototypes, "<f4").reshape(-1, model.dimension).mean(axis=0)
            uploads[site_id] = create_upload(
                model.space, [], [], [], model.tags, unlabelled_mean=mean, unlabelled_count=256
            )
        await self.commit_uploads(uploads)

    async def replace_labelled_upload(self):
        first, second = self._generator.sample(list(LABELLED_UPLOADS), 2)
        await self.commit_uploads({first: LABELLED_UPLOADS[second]})

    async def toggle_node(self):
        """Another node fails or returns, which changes this node's shards."""
        nodes, name = self._node.nodes, self._generator.choice("ab")
        if nodes.pop(name, None) is None:
            nodes[name] = nodes["c"]

    async def toggle_confirmation(self):
        """During an election, the scheduler does not notice changes of the inputs."""
        copy = self._node.copy
        copy.conditions = replace(copy.conditions, is_confirmed=not copy.conditions.is_confirmed)

    async def run_early_job(self):
        """Let a job start before the close, and interrupt it at a random step or at its end."""
        node = self._node
        node.scheduler.schedule_shards()
        node.clock.seconds += 1
        node.copy.conditions = replace(node.copy.conditions, close_time=node.clock.seconds + 0.5)
        node.scheduler.schedule_shards()
        if self._generator.random() < 0.5 and node.copy.conditions.is_confirmed:
            await node.schedule_until(lambda: node.jobs[-1].is_idle)
        for _ in range(self._generator.randrange(40)):
            await asyncio.sleep(0)


@pytest.mark.parametrize("seed", range(20))
async def test_blends_equal_a_fresh_computation(tmp_path, monkeypatch, seed):
    generator, copied_rows = random.Random(seed), []
    # With a sample, a labelled site's late upload may leave the references unchanged too.
    parameters = {"reference_count": 16.0} if seed % 2 else {}
    from_references, encode_blends = PreparedRound.from_references, CopiedTile.encode_blends

    def record_copy(tile):
        copied_rows.extend(tile.rows)
        return encode_blends(tile)

    async with ScriptedCluster(tmp_path, parameters=parameters) as cluster:
        node = ComputeNode(cluster, monkeypatch)
        monkeypatch.setattr(PreparedRound, "from_references", from_references)
        # Unlabelled sites are then no references, as most of a large fleet's are not.
        monkeypatch.setattr("protoblend.aggregation.references._MEAN_ONLY_COUNT", 0)
        monkeypatch.setattr(CopiedTile, "encode_blends", record_copy)
        monkeypatch.setattr("protoblend.rounds.early_blends._TILE_SIZE", 3)
        tokens = [TokenRecord(name, 1, b"") for name in (*LABELLED_UPLOADS, *UNLABELLED_IDS)]
        await cluster.submit(IssueTokens(key_index=-1, tokens=tokens, cohorts={}))
        await (open_round := Round(node, generator)).commit_uploads(LABELLED_UPLOADS)
        await open_round.run_early_job()
        await node.schedule_until(lambda: node.jobs[0].is_idle)
        changes = [open_round.replace_labelled_upload, open_round.toggle_confirmation]
        changes += [open_round.toggle_node] * 2 + [open_round.commit_unlabelled_uploads] * 4
        # The first late upload always leaves blends to copy.
        await open_round.commit_unlabelled_uploads()
        await open_round.run_early_job()
        await node.schedule_until(lambda: node.jobs[1].is_idle)
        assert copied_rows
        for change in generator.choices(changes, k=8):
            await change()
            await open_round.run_early_job()
        await generator.choice(changes)()
        await cluster.close_round()
        node.copy.conditions = replace(node.copy.conditions, is_confirmed=True, close_time=0.0)
        job, uploads = node.scheduler.start_newest_job(), dict(sorted(open_round.uploads.items()))
        await open_round.toggle_node()
        await node.schedule_until(lambda: node.scheduler.computed_round == 1 and job.is_idle)
        shard_map = get_shard_map(frozenset(node.nodes))
        own_ids = [site_id for site_id in uploads if shard_map.get_owners(site_id)[0] == "c"]
        assert job.select_missing(own_ids) == []
        for site_id in uploads:
            await node.request_blend(job, site_id)
        receipts = node.copy.state.unsealed_rounds[1]
        input_digest = compute_input_digest(receipts.build_manifest().iterate_effective_digests())
        expected = PreparedRound(receipts.record, uploads, input_digest, 1).compute_blends(uploads)
        assert list(map(job.board.read_encoded_blend, job.board.find_rows(list(uploads)))) == list(
            map(encode_blend, expected)
        )
        job.task.cancel()
