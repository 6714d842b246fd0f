"""One script for each race of the scheduler, its job and its inputs. The kernel is a stand-in."""

import asyncio
import functools
from types import SimpleNamespace

import pytest

from protoblend.control.state.snapshots import decode_state, encode_state
from protoblend.protocol.errors import ErrorCode, ProblemError
from protoblend.protocol.rounds import compute_input_digest
from protoblend.protocol.uploads import compute_upload_digest
from protoblend.rounds import inputs, scheduler
from protoblend.rounds import job as job_module
from protoblend.rounds.pool import ComputePool
from protoblend.rounds.shards import get_shard_map
from protoblend.rounds.upload_cache import UploadCache
from protoblend.serving.metrics import Metrics
from tests.support.cluster import wait_until
from tests.support.scripted import Clock, Gate, ScriptedCluster

SITE_IDS = [f"site-{index}" for index in range(30)]


def list_owned_sites(name, names="abc"):
    shard_map = get_shard_map(frozenset(names))
    return [site_id for site_id in SITE_IDS if shard_map.get_owners(site_id)[0] == name]


class ComputeNode:
    """Node `c`. A blend names the uploads that it came from, and a tile has two sites."""

    def __init__(self, cluster, monkeypatch):
        self.cluster, self.clock = cluster, Clock()
        self.tiles, self.errors = [], []
        node = cluster.nodes["c"]
        cache = UploadCache(node.reader)
        ranks = get_shard_map(frozenset("abc")).rank_shards("c")
        self.inputs = inputs.RoundInputs(
            node.follower, node.archive, cache, lambda: ranks, lambda: 0.0
        )
        self.nodes = {name: SimpleNamespace(computed_round=0) for name in "abc"}
        self.is_verified = asyncio.Event()
        self.is_verified.set()
        self.pool = ComputePool(1, 0, self.is_verified)
        self.live_nodes = self.nodes.copy()
        owners = SimpleNamespace(
            serving_nodes=self.nodes, live_nodes=self.live_nodes, refresh=lambda: None
        )
        self.scheduler = scheduler.Scheduler(
            "c", node.follower, self.inputs, owners, self.pool, Metrics()
        )
        monkeypatch.setattr(inputs.PreparedRound, "from_references", self._prepare_round)
        monkeypatch.setattr(scheduler, "_POLL_INTERVAL_SECONDS", 0.001)
        for module in (inputs, scheduler):
            monkeypatch.setattr(module, "time", self.clock)

    async def close_round(self, holders="abc"):
        await self.cluster.commit_uploads(SITE_IDS, holders)
        await self.cluster.close_round()
        return self.scheduler.start_newest_job()

    async def schedule_until(self, condition):
        async def is_met():
            await self.scheduler.schedule_shards()
            return condition()

        await wait_until(is_met, interval_seconds=0)

    async def load_digest(self, site_id):
        _, index = await self.inputs.load_index(1)
        return compute_upload_digest((await self.inputs.load_uploads(index, [site_id]))[site_id])

    def _prepare_round(self, record, references, input_digest, thread_count):
        receipts = self.cluster.nodes["c"].follower.state.unsealed_rounds[record.round]
        pairs = receipts.build_manifest().iterate_effective_digests()
        assert compute_input_digest(pairs) == input_digest

        def plan_tiles(uploads, thread_count):
            for site_id, upload in uploads.items():
                assert compute_upload_digest(upload) == receipts.get_payload_key(site_id)[1].hex()
            tiles = [sorted(uploads)[start : start + 2] for start in range(0, len(uploads), 2)]
            return [
                SimpleNamespace(
                    site_ids=tile, compute_blends=functools.partial(compute_blends, tile)
                )
                for tile in tiles
            ]

        def compute_blends(tile):
            if self.errors:
                raise self.errors.pop()
            self.tiles.append(tile)
            return [SimpleNamespace(site_id=site_id, round=record.round) for site_id in tile]

        return SimpleNamespace(plan_tiles=plan_tiles)


@pytest.fixture
async def node(tmp_path, monkeypatch):
    async with ScriptedCluster(tmp_path) as cluster:
        node = ComputeNode(cluster, monkeypatch)
        yield node
        if job := node.scheduler.get_live_job():
            job.task.cancel()


async def test_waiting_sites_come_first_and_no_site_is_computed_twice(node):
    own_site, other_site = sorted(list_owned_sites("c"))[0], list_owned_sites("a")[0]
    run, plans = node.pool.run, []

    async def run_slow_tiles(function, *arguments):
        """The first tile runs until the other node's site, which needs a read, is planned."""
        result = await run(function, *arguments)
        if not arguments:
            await wait_until(lambda: len(plans) == 2, interval_seconds=0)
        elif function.__name__ == "plan_tiles":
            plans.append(result)
        return result

    node.pool.run = run_slow_tiles
    job = await node.close_round()
    requests = [job.request_blend(site) for site in (other_site, own_site)]
    await asyncio.gather(*requests)
    await node.schedule_until(lambda: node.scheduler.computed_round == 1)
    assert (own_site in node.tiles[0], node.tiles[1]) == (True, [other_site])
    computed = sorted(site for tile in node.tiles for site in tile)
    assert computed == sorted([*list_owned_sites("c"), other_site])


async def test_a_node_that_dies_while_the_round_is_prepared_hands_over_its_shards(node):
    gate = Gate(node.pool, "run")
    job = await node.close_round()
    await gate.wait_until_reached()
    del node.nodes["a"]
    await node.scheduler.schedule_shards()
    gate.open()
    await node.schedule_until(lambda: node.scheduler.computed_round == 1)
    assert sorted(job.blends) == sorted(list_owned_sites("c", "bc"))


async def test_only_the_shards_of_a_late_node_are_taken_over(node):
    job = await node.close_round()
    await node.schedule_until(lambda: node.scheduler.computed_round == 1)
    node.nodes["b"].computed_round = 1
    await node.scheduler.schedule_shards()
    assert job.is_idle
    node.clock.seconds += 2
    await node.scheduler.schedule_shards()
    await node.schedule_until(lambda: job.is_idle)
    assert sorted(job.blends) == sorted(list_owned_sites("c", "bc"))


async def test_a_job_that_the_next_close_retires_still_serves_its_waiters(node):
    gate = Gate(node.pool, "run")
    job = await node.close_round()
    request = job.request_blend(SITE_IDS[0])
    await gate.wait_until_reached()
    await node.close_round()
    gate.open()
    assert (await request).round == 1
    await job.task
    assert (job.loaded, node.scheduler.get_live_job().round) == (None, 2)


async def test_a_retired_job_ends_although_the_kernel_failed_its_check(node):
    node.is_verified.clear()
    job = await node.close_round()
    await node.close_round()
    await asyncio.wait([job.task])


async def test_a_failed_tile_fails_its_waiters_and_is_retried(node):
    site_id = list_owned_sites("c")[0]
    node.errors.append(MemoryError())
    job = await node.close_round()
    with pytest.raises(ProblemError, match="MemoryError"):
        await job.request_blend(site_id)
    assert node.scheduler.get_kernel_failure()
    assert (await job.request_blend(site_id)).site_id == site_id
    assert node.scheduler.get_kernel_failure() is None


async def test_an_unreachable_upload_is_awaited_and_a_lost_one_is_final(node):
    holder = node.cluster.nodes["a"]
    holder.is_reachable = False
    job = await node.close_round(holders="a")
    with pytest.raises(ProblemError) as raised:
        await job.request_blend(SITE_IDS[0])
    assert raised.value.code is ErrorCode.UNAVAILABLE
    holder.get_path("uploads", 1).unlink()
    await node.cluster.start_node("a")
    await node.schedule_until(lambda: node.scheduler.computed_round == 1)
    with pytest.raises(ProblemError) as raised:
        await job.request_blend(SITE_IDS[0])
    assert raised.value.code is ErrorCode.BLEND_EXPIRED
    assert (await (await node.close_round()).request_blend(SITE_IDS[0])).round == 2


async def test_a_fetch_that_ends_after_its_upload_was_replaced_is_ignored(node):
    cluster = node.cluster
    await cluster.commit_uploads(["s"], "ab")
    async with Gate(cluster, "call").hold(node.inputs.prefetch_uploads()):
        (digest,) = await cluster.commit_uploads(["s"], sequence=2)
    await cluster.commit_uploads(["s"], sequence=0)
    await cluster.close_round()
    assert await node.load_digest("s") == digest.hex()


async def test_uploads_collected_before_a_checkpoint_was_loaded_are_not_trusted(node):
    cluster, follower = node.cluster, node.cluster.nodes["c"].follower
    await cluster.commit_uploads(["s"])
    await node.inputs.prefetch_uploads()
    follower.current_state = decode_state(encode_state(follower.state))
    (digest,) = await cluster.commit_uploads(["s"], sequence=2)
    await cluster.close_round()
    assert await node.load_digest("s") == digest.hex()


async def test_no_round_is_loaded_during_a_replay_of_the_log(node, monkeypatch):
    await node.cluster.close_round()
    replay = property(lambda _: "replaying", lambda *_: None)
    monkeypatch.setattr(type(node.cluster.nodes["c"].follower), "failure", replay, raising=False)
    await node.scheduler.schedule_shards()
    assert node.scheduler.get_live_job() is None


async def test_a_restarted_node_leaves_their_shards_to_nodes_that_start_or_load(node):
    await node.cluster.close_round()
    del node.nodes["a"]
    job = await node.close_round()
    assert node.scheduler.is_recovering()
    await node.schedule_until(lambda: node.scheduler.computed_round == 2)
    assert sorted(job.blends) == sorted(list_owned_sites("c"))
    assert node.scheduler.is_recovering()
    node.clock.seconds += 2
    await node.scheduler.schedule_shards()
    await node.schedule_until(lambda: job.is_idle)
    assert sorted(job.blends) == sorted(list_owned_sites("c", "bc"))
    assert not node.scheduler.is_recovering()


async def test_blends_are_computed_while_the_other_uploads_load_slowly(node, monkeypatch):
    monkeypatch.setattr(job_module, "_PARTIAL_PLAN_INTERVAL_SECONDS", 0)
    monkeypatch.setattr(inputs, "_UPLOADS_PER_STEP", 2)
    gate, is_loading = Gate(node.pool, "run"), asyncio.Event()
    iterate_uploads = node.inputs.iterate_uploads

    async def iterate_slowly(*arguments, **options):
        async for batch in iterate_uploads(*arguments, **options):
            yield batch
            await is_loading.wait()

    job = await node.close_round()
    await gate.wait_until_reached()
    node.inputs.iterate_uploads = iterate_slowly
    gate.open()
    await node.schedule_until(lambda: job.blends)
    assert (len(job.blends), node.scheduler.computed_round) == (2, 0)
    is_loading.set()
    await node.schedule_until(lambda: node.scheduler.computed_round == 1)
    assert sorted(site for tile in node.tiles for site in tile) == sorted(list_owned_sites("c"))


async def test_the_wait_for_assigned_sites_ends_with_their_blends(node):
    job = await node.close_round()
    await job.wait_for_assigned_sites()
    assert sorted(job.blends) == sorted(list_owned_sites("c"))


async def test_the_wait_for_assigned_sites_ends_at_a_failure(node):
    node.errors += [MemoryError()] * 100
    job = await node.close_round()
    await job.wait_for_assigned_sites()
    assert not job.blends
    node.errors.clear()
