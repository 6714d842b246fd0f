"""One script for each race of the scheduler, its job and its inputs. The kernel is a stand-in."""

import asyncio
import functools
import gc
import os
import weakref
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from protoblend.control.state.commands import ChangeSites, IssueTokens, TokenRecord
from protoblend.control.state.snapshots import decode_state, encode_state
from protoblend.protocol.blends import Blend
from protoblend.protocol.encoded_blends import EncodedBlends
from protoblend.protocol.errors import ErrorCode, ProblemError
from protoblend.protocol.rounds import compute_input_digest
from protoblend.protocol.uploads import compute_upload_digest
from protoblend.rounds import inputs, scheduler, state_copy
from protoblend.rounds import job as job_module
from protoblend.rounds.pool import ComputePool
from protoblend.rounds.shards import get_shard_map
from tests.support.cluster import wait_until
from tests.support.scripted import Clock, Gate, ScriptedCluster
from tests.support.state_copies import SharedStateCopy

SITE_IDS = [f"site-{index}" for index in range(30)]


def list_owned_sites(name, names="abc"):
    shard_map = get_shard_map(frozenset(names))
    return [site_id for site_id in SITE_IDS if shard_map.get_owners(site_id)[0] == name]


def list_published(job):
    return sorted(job.board.list_site_ids(job.board.list_published_rows())) if job.board else []


class ComputeNode:
    """Node `c`. A blend names the uploads that it came from, and a tile has two sites."""

    def __init__(self, cluster, monkeypatch):
        self.cluster, self.clock = cluster, Clock()
        self.tiles, self.errors, self.jobs, self.failures = [], [], [], {}
        node = cluster.nodes["c"]
        self.copy = SharedStateCopy(node.follower, node.reader)
        ranks = get_shard_map(frozenset("abc")).rank_shards("c")
        self.inputs = inputs.RoundInputs(self.copy, node.archive, lambda: ranks)
        self.nodes = {name: SimpleNamespace(computed_round=0) for name in "abc"}
        self.is_verified = asyncio.Event()
        self.is_verified.set()
        self.pool = ComputePool(1, 0, self.is_verified)
        self.copy.owners = SimpleNamespace(serving_nodes=self.nodes, live_nodes=self.nodes.copy())
        self.scheduler = scheduler.Scheduler("c", self.copy, self._create_job, 1)
        monkeypatch.setattr(inputs.PreparedRound, "from_references", self._prepare_round)
        # Beside a test's busy loop, the real kernel's check would wait a minute for the GIL.
        monkeypatch.setattr(inputs, "verify_version_once", lambda _: None)
        for module in (inputs, scheduler, job_module, state_copy):
            monkeypatch.setattr(module, "time", self.clock)

    def _create_job(self, round_number):
        self.jobs.append(job_module.RoundJob(round_number, self.inputs, self.pool, self))
        return self.jobs[-1]

    def record_progress(self):
        pass

    def fail_requests(self, round_number, site_ids, error):
        self.failures |= {(round_number, site_id): error for site_id in site_ids}

    async def request_blend(self, job, site_id):
        await wait_until(lambda: job.board, interval_seconds=0)
        job.request_blends([site_id])
        key = job.round, site_id
        await wait_until(
            lambda: job.board.find_blend(site_id) or key in self.failures, interval_seconds=0
        )
        if key in self.failures:
            raise self.failures.pop(key)
        return job.board.find_blend(site_id)

    async def close_round(self, holders="abc"):
        await self.cluster.commit_uploads(SITE_IDS, holders)
        await self.cluster.close_round()
        return self.scheduler.start_newest_job()

    async def schedule_until(self, condition):
        def is_met():
            self.scheduler.schedule_shards()
            return condition()

        await wait_until(is_met, interval_seconds=0)

    async def load_digest(self, site_id):
        _, index = await self.inputs.load_index(1)
        return compute_upload_digest(
            (await self.inputs.load_uploads(index, index.find_rows([site_id])))[site_id]
        )

    def _prepare_round(self, record, references, input_digest, thread_count):
        receipts = self.copy.state.get_unsealed_receipts(record.round)
        pairs = receipts.build_manifest().iterate_effective_digests()
        assert compute_input_digest(pairs) == input_digest

        def plan_tiles(uploads, thread_count):
            for site_id, upload in uploads.items():
                assert compute_upload_digest(upload) == receipts.get_payload_key(site_id)[1].hex()
            rows = dict(zip(uploads, uploads.rows.tolist(), strict=True))
            tiles = [sorted(uploads)[start : start + 2] for start in range(0, len(uploads), 2)]
            return [
                SimpleNamespace(
                    rows=np.array([rows[site_id] for site_id in tile]),
                    encode_blends=functools.partial(encode_blends, tile),
                )
                for tile in tiles
            ]

        def encode_blends(tile):
            if self.errors:
                raise self.errors.pop()
            self.tiles.append(tile)
            fields = record.round, "", input_digest, (), b"", ()
            return EncodedBlends.encode_blends([Blend(site_id, *fields) for site_id in tile])

        return SimpleNamespace(plan_tiles=plan_tiles)


@pytest.fixture
async def node(tmp_path, monkeypatch):
    async with ScriptedCluster(tmp_path) as cluster:
        node = ComputeNode(cluster, monkeypatch)
        yield node
        for job in node.jobs:
            job.task.cancel()


async def test_waiting_sites_come_first_and_no_site_is_computed_twice(node):
    own_site, other_site = sorted(list_owned_sites("c"))[-1], list_owned_sites("a")[0]
    run, plans = node.pool.run, []

    async def run_slow_tiles(function, *arguments):
        """The first tile runs until the other node's site, which needs a read, is planned."""
        result = await run(function, *arguments)
        if function.__name__ == "_write_tile":
            await wait_until(lambda: len(plans) == 2, interval_seconds=0)
        elif function.__name__ == "plan_tiles":
            plans.append(result)
        return result

    node.pool.run = run_slow_tiles
    job = await node.close_round()
    requests = [node.request_blend(job, site) for site in (other_site, own_site)]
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
    node.scheduler.schedule_shards()
    gate.open()
    await node.schedule_until(lambda: node.scheduler.computed_round == 1)
    assert list_published(job) == sorted(list_owned_sites("c", "bc"))


async def test_only_the_shards_of_a_late_node_are_taken_over(node):
    job = await node.close_round()
    await node.schedule_until(lambda: node.scheduler.computed_round == 1)
    node.nodes["b"].computed_round = 1
    node.scheduler.schedule_shards()
    assert job.is_idle
    node.clock.seconds += 2
    node.scheduler.schedule_shards()
    await node.schedule_until(lambda: job.is_idle)
    assert list_published(job) == sorted(list_owned_sites("c", "bc"))


async def test_a_job_that_the_next_close_retires_still_serves_its_waiters(node):
    gate = Gate(node.pool, "run")
    job = await node.close_round()
    request = asyncio.create_task(node.request_blend(job, SITE_IDS[0]))
    await gate.wait_until_reached()
    await node.close_round()
    gate.open()
    assert (await request).round == 1
    await job.task
    assert (job.loaded, node.scheduler.get_live_job().round) == (None, 2)


async def test_a_job_that_has_ended_ignores_a_late_request(node):
    job = await node.close_round()
    await job.wait_for_assigned_sites()
    await node.close_round()
    await asyncio.wait([job.task])
    job.request_blends(SITE_IDS)
    assert list_published(job) == sorted(list_owned_sites("c"))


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
        await node.request_blend(job, site_id)
    assert node.scheduler.get_kernel_failure()
    assert (await node.request_blend(job, site_id)).site_id == site_id
    assert node.scheduler.get_kernel_failure() is None


async def test_an_unreachable_upload_is_awaited_and_a_lost_one_is_final(node):
    holder = node.cluster.nodes["a"]
    holder.is_reachable = False
    job = await node.close_round(holders="a")
    with pytest.raises(ProblemError) as raised:
        await node.request_blend(job, SITE_IDS[0])
    assert raised.value.code is ErrorCode.UNAVAILABLE
    holder.get_path("uploads", 1).unlink()
    await node.cluster.start_node("a")
    await node.schedule_until(lambda: node.scheduler.computed_round == 1)
    with pytest.raises(ProblemError) as raised:
        await node.request_blend(job, SITE_IDS[0])
    assert raised.value.code is ErrorCode.BLEND_EXPIRED
    assert (await node.request_blend(await node.close_round(), SITE_IDS[0])).round == 2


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


async def test_no_round_is_loaded_during_a_replay_of_the_log(node):
    await node.cluster.close_round()
    node.copy.conditions = replace(node.copy.conditions, is_confirmed=False)
    node.scheduler.schedule_shards()
    assert node.scheduler.get_live_job() is None


async def test_a_restarted_node_leaves_their_shards_to_nodes_that_start_or_load(node):
    await node.cluster.close_round()
    del node.nodes["a"]
    job = await node.close_round()
    assert node.scheduler.should_defer_prefetch()
    await node.schedule_until(lambda: node.scheduler.computed_round == 2)
    assert list_published(job) == sorted(list_owned_sites("c"))
    assert node.scheduler.should_defer_prefetch()
    node.clock.seconds += 2
    node.scheduler.schedule_shards()
    await node.schedule_until(lambda: job.is_idle)
    assert list_published(job) == sorted(list_owned_sites("c", "bc"))
    assert not node.scheduler.should_defer_prefetch()


async def test_blends_are_computed_while_the_other_uploads_load_slowly(node, monkeypatch):
    monkeypatch.setattr(job_module, "_PARTIAL_PLAN_INTERVAL_SECONDS", -1)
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
    await node.schedule_until(lambda: list_published(job))
    assert (len(list_published(job)), node.scheduler.computed_round) == (2, 0)
    is_loading.set()
    await node.schedule_until(lambda: node.scheduler.computed_round == 1)
    assert sorted(site for tile in node.tiles for site in tile) == sorted(list_owned_sites("c"))


async def test_the_wait_for_assigned_sites_ends_with_their_blends(node):
    job = await node.close_round()
    await job.wait_for_assigned_sites()
    assert list_published(job) == sorted(list_owned_sites("c"))


async def test_the_wait_for_assigned_sites_ends_at_a_failure(node):
    node.errors += [MemoryError()] * 100
    job = await node.close_round()
    await job.wait_for_assigned_sites()
    assert not list_published(job)
    node.errors.clear()


async def test_of_rounds_that_close_too_fast_the_oldest_and_the_newest_are_computed(
    node, monkeypatch
):
    monkeypatch.setattr(scheduler, "_MAX_RUNNING_RETIRED_COUNT", 1)
    gate, jobs = Gate(node.pool, "run"), []
    for _ in range(3):
        jobs.append(job := await node.close_round())
        await wait_until(lambda job=job: job.board, interval_seconds=0)
        job.request_blends(SITE_IDS[:1])
        await gate.wait_until_reached()
    await asyncio.wait([jobs[1].task])
    assert [board.round for board in node.scheduler.list_open_boards()] == [1, 3]
    gate.open()
    await jobs[0].task
    assert SITE_IDS[0] in list_published(jobs[0])


async def start_early_job(node):
    await node.cluster.commit_uploads(SITE_IDS)
    close_time = node.clock.seconds + 10
    node.copy.conditions = replace(node.copy.conditions, close_time=close_time)
    for seconds in (0, 5):
        node.clock.seconds += seconds
        node.scheduler.schedule_shards()
        assert node.jobs == []
    node.clock.seconds = close_time - 0.5
    await node.schedule_until(lambda: node.jobs and node.jobs[0].is_idle)
    assert (node.scheduler.list_open_boards(), node.scheduler.find_job(1)) == ((), None)
    return node.jobs[0]


async def test_blends_computed_before_the_close_stay_hidden_until_it(node):
    job = await start_early_job(node)
    await node.cluster.close_round()
    node.scheduler.schedule_shards()
    assert (node.jobs, node.scheduler.computed_round) == ([job], 1)
    assert node.scheduler.list_open_boards() == (job.board.status,)
    assert list_published(job) == sorted(list_owned_sites("c"))


@pytest.mark.parametrize("is_noticed_early", [False, True])
@pytest.mark.parametrize("change", ["new site", "new upload", "exclusion", "snapshot"])
async def test_any_later_change_discards_the_early_blends(node, change, is_noticed_early):
    early_job = await start_early_job(node)
    if change == "exclusion":
        tokens = [TokenRecord(SITE_IDS[0], 1, b"verifier")]
        await node.cluster.submit(IssueTokens(key_index=-1, tokens=tokens, cohorts={}))
        await node.cluster.submit(ChangeSites(action="exclude", site_ids=SITE_IDS[:1]))
    elif change == "snapshot":
        node.copy.snapshot_count += 1
    else:
        await node.cluster.commit_uploads(["s" if change == "new site" else "site-1"], sequence=2)
    if is_noticed_early:
        node.scheduler.schedule_shards()
    await node.cluster.close_round()
    await node.schedule_until(lambda: node.scheduler.computed_round == 1)
    job, receipts = node.scheduler.get_live_job(), node.copy.state.unsealed_rounds[1]
    assert (node.jobs, early_job.task.cancelled()) == ([early_job, job], True)
    expected_digest = compute_input_digest(receipts.build_manifest().iterate_effective_digests())
    assert job.board.find_blend(list_published(job)[0]).input_digest == expected_digest


@pytest.mark.parametrize("is_noticed_early", [False, True])
@pytest.mark.parametrize("is_reference", [False, True])
async def test_a_late_upload_that_is_no_reference_keeps_the_other_early_blends(
    node, monkeypatch, is_reference, is_noticed_early
):
    get_owners = get_shard_map(frozenset("abc")).get_owners
    new_site = next(name for name in "stuvwxyz" if get_owners(name)[0] == "c")
    late_sites = [list_owned_sites("c")[0], new_site]
    other_sites = late_sites[is_reference:]
    monkeypatch.setattr(
        inputs, "select_references", lambda _, site_ids, __: ~np.isin(site_ids[:], other_sites)
    )
    await start_early_job(node)
    node.tiles.clear()
    await node.cluster.commit_uploads(late_sites, sequence=2)
    if is_noticed_early:
        node.scheduler.schedule_shards()
    await node.cluster.close_round()
    await node.schedule_until(lambda: node.scheduler.computed_round == 1)
    own_sites = sorted([*list_owned_sites("c"), new_site])
    computed_sites = sorted(site_id for tile in node.tiles for site_id in tile)
    assert computed_sites == (own_sites if is_reference else sorted(late_sites))
    manifest = node.copy.state.unsealed_rounds[1].build_manifest()
    digest = compute_input_digest(manifest.iterate_effective_digests())
    assert list(map(node.scheduler.get_live_job().board.find_blend, own_sites)) == [
        Blend(site_id, 1, "", digest, (), b"", ()) for site_id in own_sites
    ]


async def test_no_job_starts_early_while_uploads_keep_arriving(node):
    node.copy.conditions = replace(node.copy.conditions, close_time=node.clock.seconds + 1)
    for sequence in range(1, 10):
        await node.cluster.commit_uploads(["s"], sequence=sequence)
        node.scheduler.schedule_shards()
        node.clock.seconds += 0.1
    assert node.jobs == []


@pytest.mark.parametrize("moment", ["preparing", "computing", "failed", "idle"])
async def test_a_discarded_job_frees_its_board_without_the_garbage_collector(
    node, moment, monkeypatch
):
    """The compute process collects cycles rarely, and a board can take a gigabyte."""
    # pytest would keep the logged traceback.
    monkeypatch.setattr(job_module.logger, "disabled", True)
    node.errors += [MemoryError()] * (moment == "failed")
    gate = Gate(node.pool, "run") if moment == "preparing" else None
    gc.disable()
    try:
        job = await node.close_round()
        await (gate.wait_until_reached() if gate else job.wait_until_loaded())
        if moment in ("failed", "idle"):
            await job.wait_for_assigned_sites()
        references = weakref.ref(job.board), weakref.ref(job.loaded or job.board)
        await node.close_round()
        if gate:
            gate.open()
        node.scheduler.release_retired_job(node.jobs.pop(0))
        del job
        await wait_until(lambda: not any(reference() for reference in references), 2)
    finally:
        gc.enable()


async def test_the_next_board_takes_the_pages_that_were_allocated_before_the_close(
    node, monkeypatch
):
    monkeypatch.setattr(scheduler, "_MIN_RESERVED_SIZE_BYTES", 0)
    await node.cluster.commit_uploads(SITE_IDS)
    node.copy.conditions = replace(node.copy.conditions, close_time=node.clock.seconds + 1)
    node.scheduler.schedule_shards()
    file = node.scheduler._reserved_file
    await wait_until(lambda: os.fstat(file.descriptor).st_blocks, interval_seconds=0)
    await node.cluster.close_round()
    await node.schedule_until(lambda: node.scheduler.computed_round == 1)
    board = node.scheduler.get_live_job().board
    assert (board.file, os.fstat(file.descriptor).st_size) == (file, file.used_size_bytes)
    assert all(board.find_blend(site_id).site_id == site_id for site_id in list_owned_sites("c"))
