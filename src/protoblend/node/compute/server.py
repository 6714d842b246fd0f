"""Builds the components of a compute process, and answers the calls of its state process."""

import asyncio
import functools
import gc
import pickle
from collections.abc import Awaitable, Callable, Coroutine
from typing import Any

import msgspec

from protoblend.aggregation import SUPPORTED_ALGORITHM_VERSIONS
from protoblend.config.node import ABSENT_SITES_FILE, NodeBundle
from protoblend.control.archive.manifests import ReceiptArchive
from protoblend.delivery.blend_fetcher import BlendKey
from protoblend.delivery.blend_source import BlendSource
from protoblend.protocol.blends import Blend, encode_blend
from protoblend.protocol.errors import ProblemError
from protoblend.protocol.site_health import HealthPage
from protoblend.protocol.uploads import compute_digest
from protoblend.replication.node_client import NodeClient
from protoblend.reporting import queries
from protoblend.reporting.absent_sites import AbsentSites
from protoblend.reporting.cache_file import CacheFile
from protoblend.reporting.dashboard.fleet import Fleet
from protoblend.reporting.dashboard.idle_runner import IdleRunner
from protoblend.reporting.live_nodes import LiveNodes
from protoblend.reporting.report.recorder import OutcomeRecorder
from protoblend.reporting.report.shortlists import load_shortlists
from protoblend.reporting.site_health import read_health_page
from protoblend.reporting.summaries import Summarizer, SummaryRequest
from protoblend.reporting.table_loader import TableLoader
from protoblend.rounds import messages
from protoblend.rounds.board import get_spacing_seconds
from protoblend.rounds.inputs import RoundInputs
from protoblend.rounds.job import RoundJob
from protoblend.rounds.pool import ComputePool, KernelCheck
from protoblend.rounds.recomputer import BlendRecomputer
from protoblend.rounds.results import RoundResults
from protoblend.rounds.scheduler import Scheduler
from protoblend.rounds.shards import get_shard_map
from protoblend.rounds.state_copy import StateCopy, UploadReader
from protoblend.runtime.cpus import get_cpu_count
from protoblend.runtime.memory import release_free_memory
from protoblend.runtime.tasks import Signal, run_periodically, spawn_task
from protoblend.serving.ipc import garbage
from protoblend.serving.ipc.messages import Failure
from protoblend.serving.ipc.rpc import RpcChannel
from protoblend.storage.blend_cache import AsyncBlendCache, BlendCache

_Request = messages.ComputeCall | queries.Query

_LIVE_ROUND_NICENESS = 1
_OLD_ROUND_NICENESS = 8
_IDLE_SECONDS = 1.0


class ComputeServer:
    def __init__(self, bundle: NodeBundle, client: NodeClient, read_uploads: UploadReader) -> None:
        self.channel = RpcChannel("the state process", _Request, self._answer_call)
        self._bundle, name = bundle, bundle.config.node.name
        self._copy = copy = StateCopy(self.channel, read_uploads)
        self._kernel = kernel = KernelCheck(lambda: bool(copy.owners.serving_nodes))
        self._progress_signal = Signal()
        self._status = messages.ComputeStatus()
        thread_count = bundle.config.compute_thread_count or get_cpu_count()
        live_pool, old_pool = (
            ComputePool(thread_count, niceness, kernel.is_verified, kernel.get_failure)
            for niceness in (_LIVE_ROUND_NICENESS, _OLD_ROUND_NICENESS)
        )
        rank_shards = functools.partial(copy.owners.rank_shards, name)
        self._inputs = RoundInputs(
            copy,
            ReceiptArchive(copy, copy),
            rank_shards,
            is_aggregator=bundle.config.node.role == "aggregator",
        )
        self._scheduler = Scheduler(
            name, copy, lambda number: RoundJob(number, self._inputs, live_pool, self), thread_count
        )
        cache_path = bundle.data_directory / "blend-cache.sqlite"
        cache = AsyncBlendCache(BlendCache(cache_path, self._get_round_identity))
        recomputer = BlendRecomputer(name, copy, self._inputs, old_pool, cache)
        self._blends = BlendSource(name, copy, self._scheduler, recomputer, cache, client)
        self._results = results = RoundResults(self._scheduler, recomputer, self._inputs)
        live_nodes = LiveNodes(client, lambda: [node.address for node in copy.conditions.nodes[1:]])
        summarizer = Summarizer(results, live_nodes)
        file = CacheFile(bundle.data_directory / ABSENT_SITES_FILE, AbsentSites)
        self._tables = TableLoader(copy, results, summarizer, live_nodes, file)
        runner = IdleRunner(copy, results, kernel.is_verified)
        self._fleet = Fleet(copy, results, self._tables, runner, live_nodes)
        self._node_methods: dict[str, tuple[Any, Callable[[Any], Awaitable[object]]]] = {
            "read-blends": (list[BlendKey], self._blends.read_blends),
            "cache-blends": (list[Blend], self._blends.cache_blends),
            "measure-blends": (int, self._fleet.measurer.measure_sites),
            "summarize-uploads": (SummaryRequest, summarizer.summarize_own_uploads),
            "read-absent-sites": (None, self._tables.get_absent_sites),
        }

    def list_loops(self) -> list[Coroutine[Any, Any, object]]:
        copy, node = self._copy, self._bundle.config.node
        is_following = copy.create_check(lambda conditions: conditions.is_following)
        may_maintain = copy.create_check(lambda conditions: conditions.may_maintain)
        # The round whose blends sites wait for comes first.
        may_prefetch = copy.create_check(
            lambda conditions: (
                conditions.is_following
                and (conditions.is_close_near or not self._scheduler.should_defer_prefetch())
            )
        )
        collector = garbage.GarbageCollector(
            lambda: copy.conditions.is_following and not copy.conditions.may_maintain,
            lambda: copy.conditions.is_close_near,
        )
        loops: list[Coroutine[Any, Any, object]] = [
            self._verify_kernel(),
            run_periodically(self._publish_status, 0),
            run_periodically(self._inputs.prefetch_periodically, 0, may_prefetch),
            run_periodically(self._blends.cache_absent_site_blends, 0.5, is_following),
            run_periodically(self._tables.prune_file, 2.0, may_maintain),
            run_periodically(collector.collect_young_objects, garbage.YOUNG_INTERVAL_SECONDS),
            run_periodically(collector.collect_old_objects, garbage.OLD_INTERVAL_SECONDS),
        ]
        if node.role == "aggregator":
            is_responsible = functools.partial(copy.owners.is_first_aggregator, node.name)
            recorder = OutcomeRecorder(copy, self._results, self._tables, is_responsible)
            loops.append(run_periodically(recorder.record_outcomes, 0.1, may_maintain))
            summarize_uploads = self._tables.summarize_expiring_uploads
            loops.append(run_periodically(summarize_uploads, 0.5, may_maintain))
        return loops

    def record_progress(self) -> None:
        self._progress_signal.notify()

    def fail_requests(self, round_number: int, site_ids: list[str], error: ProblemError) -> None:
        failure = messages.FailRequests(round_number, site_ids, Failure.from_error(error))
        spawn_task(self.channel.call(failure, type(None)))

    async def _verify_kernel(self) -> None:
        await self._kernel.verify_kernel()
        # Loading the compiled kernel leaves about 25 MB of garbage.
        gc.unfreeze()
        gc.collect()
        release_free_memory()
        self.record_progress()

    async def _publish_status(self) -> None:
        """Send the status if it has changed, or else wait for progress."""
        scheduler = self._scheduler
        scheduler.schedule_shards()
        status = messages.ComputeStatus(
            self._kernel.is_verified.is_set(),
            self._kernel.unready_reason or scheduler.get_kernel_failure() or self._check_version(),
            scheduler.computed_round,
            scheduler.started_round,
            scheduler.list_open_boards(),
            scheduler.count_computed_blends(),
        )
        if status == self._status:
            await self._progress_signal.wait(_IDLE_SECONDS)
            return
        await self.channel.call(status, type(None))
        self._status = status
        await asyncio.sleep(get_spacing_seconds(status.boards))

    def _check_version(self) -> str | None:
        state = self._copy.current_state
        version = state.open_round.record.algorithm_version if state else None
        if version is None or version in SUPPORTED_ALGORITHM_VERSIONS:
            return None
        return f"this node lacks algorithm version {version}; upgrade it"

    def _get_round_identity(self, round_number: int) -> str | None:
        """A cluster that is founded again keeps its identifier, but not its closing times."""
        state = self._copy.current_state
        closed = None if state is None else state.closed_rounds.get(round_number)
        return None if closed is None else f"{self._bundle.config.cluster_id} {closed.closed_at!r}"

    async def _answer_call(self, call: _Request) -> object:
        match call:
            case messages.UpdateState():
                self._copy.apply_update(call)
                self.record_progress()
            case messages.PreloadUploads():
                shard_map = get_shard_map(frozenset(self._copy.owners.live_nodes))
                shards = shard_map.select_shards(self._bundle.config.node.name)
                self._inputs.start_preload(call.record, pickle.loads(call.columns), shards)
            case messages.RequestBlends():
                self._blends.request_blends(call.round, call.site_ids)
            case messages.FindBlend():
                return await self._blends.find_blend(BlendKey(call.round, call.site_id))
            case messages.ExplainBlend():
                return await self._results.explain_blend(call.round, call.site_id, call.peer_offset)
            case messages.HashBlends():
                digests: dict[str, str] = {}
                async for blends in self._results.iterate_blends(call.round, call.site_ids):
                    digests |= await asyncio.to_thread(_compute_blend_digests, blends)
                return digests
            case messages.AnswerNode():
                request_type, answer = self._node_methods[call.method]
                request = msgspec.msgpack.decode(call.body, type=request_type)
                return msgspec.msgpack.encode(await answer(request))
            case queries.LoadShortlists():
                return await load_shortlists(self._copy.state, self._tables)
            case queries.ExportAbsentSites():
                return await self._tables.export_absent_sites()
            case queries.ReadFleetStatus():
                return await self._fleet.read_status()
            case queries.ReadSitePage():
                return await self._fleet.read_page(call.category, call.offset, call.limit)
            case queries.ReadHealthPage():
                return await self._read_health_page(call)
        return None

    async def _read_health_page(self, call: queries.ReadHealthPage) -> HealthPage:
        if not call.uses_view:
            table = await self._tables.load_table(self._copy.state.newest_closed_round or 0)
        elif (viewed_table := await self._fleet.read_table()) is None:
            return HealthPage(None, [], None)
        else:
            table = viewed_table
        return await read_health_page(self._copy.state, table, call.filter, call.start, call.limit)


def _compute_blend_digests(blends: list[Blend]) -> dict[str, str]:
    return {blend.site_id: compute_digest(encode_blend(blend)).hex() for blend in blends}
