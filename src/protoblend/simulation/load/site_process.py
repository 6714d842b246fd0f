"""A process that runs some of the sites.

From just before a close until every process of the driver has its blends, a process only moves
bytes. Hashing, model fitting, building uploads and garbage collection wait for the end of that.
"""

import asyncio
import gc
import multiprocessing
import resource
import signal
import time
from collections.abc import Awaitable, Callable, Iterable
from dataclasses import dataclass
from multiprocessing.connection import Connection
from typing import TypeVar

import aiofastnet
import numpy as np
import uvloop
from threadpoolctl import threadpool_limits

from protoblend.config.cluster import Cluster
from protoblend.protocol.errors import ErrorCode
from protoblend.protocol.messages import JSON_MEDIA_TYPE, MSGPACK_MEDIA_TYPE
from protoblend.runtime.tasks import log_loop_error
from protoblend.simulation.history.files import HistoryPart
from protoblend.simulation.history.recorder import Recorder
from protoblend.simulation.history.records import ProcessSummary
from protoblend.simulation.load.clients import Client, SdkClient
from protoblend.simulation.load.http_session import RoundRobinSession, format_upload_path
from protoblend.simulation.load.options import SimulationOptions
from protoblend.simulation.load.plain_client import PlainClient
from protoblend.simulation.load.schedule import RoundPlan, Schedule, UploadWindow
from protoblend.simulation.load.shared_state import FINISHED_STEP, SharedState
from protoblend.simulation.load.simulated_site import SimulatedSite, SiteContext
from protoblend.simulation.load.traffic import create_profile
from protoblend.simulation.load.workloads import create_workload
from protoblend.site.client.asynchronous import AsyncSiteClient
from protoblend.site.client.tls import create_ssl_context

_Item = TypeVar("_Item")

_TICK_SECONDS = 0.025
# Deferred work stops this long before a scheduled close.
_QUIET_LEAD_SECONDS = 0.5
# Deferred work resumes after this share of a round even if some blends are still missing.
_MAX_QUIET_FRACTION = 0.6
# About 2 ms of decoding and hashing.
_FLUSH_ATTEMPT_COUNT = 50
# For each process. More would only queue behind the nodes' TLS handshakes, and trigger hedges.
_CONCURRENT_CONNECT_COUNT = 8
_CONCURRENT_LOOKUP_COUNT = 64
_FULL_COLLECTION_INTERVAL_ROUNDS = 10
_LOOKUP_CODES = (ErrorCode.RECEIPT_NOT_FOUND, ErrorCode.RECEIPT_EXPIRED)


@dataclass(frozen=True)
class Assignment:
    options: SimulationOptions
    cluster: Cluster
    process_index: int
    # (site_index, site_id, token)
    sites: list[tuple[int, str, str]]
    part: HistoryPart
    clock_offset: float


def run_site_process(assignment: Assignment, shared: SharedState, results: Connection) -> None:
    """The entry point. The coordinator handles Ctrl-C and ends its processes."""
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    with threadpool_limits(1):
        results.send(uvloop.run(_SiteProcess(assignment, shared).run()))


class _SiteProcess:
    def __init__(self, assignment: Assignment, shared: SharedState) -> None:
        self._assignment = assignment
        self._shared = shared
        self._control = shared.control
        self._progress = shared.processes[assignment.process_index]
        self._recorder = Recorder(assignment.part, assignment.clock_offset)
        self._schedule = Schedule(self._recorder.get_time)
        self._ssl_context = create_ssl_context(assignment.cluster.ca_path)
        self._context = SiteContext(
            assignment.options, self._recorder, self._schedule, self._progress
        )
        self._sites = [self._create_site(*site) for site in assignment.sites]
        self._lags_seconds = [0.0]

    async def run(self) -> ProcessSummary:
        # uvloop's TLS transport is slower, and logs tracebacks for some aborted connections.
        aiofastnet.patch_loop()
        asyncio.get_running_loop().set_exception_handler(log_loop_error)
        await self._prepare_round(is_scheduled=not self._context.options.early_close_round_count)
        await _run_concurrently(
            self._sites, lambda site: site.client.connect(), _CONCURRENT_CONNECT_COUNT
        )
        _collect_garbage(is_full=True)
        self._progress.is_ready = True
        while not self._control.first_round:
            await self._wait_for_tick()

        plan = RoundPlan(self._context.options, self._control)
        started_at, cpu_at_start = time.monotonic(), time.process_time()
        async with asyncio.TaskGroup() as group:
            tasks = [group.create_task(site.run(plan)) for site in self._sites]
            await asyncio.sleep(0)
            await self._release_rounds(plan)
            for task in tasks:
                task.cancel()
        wall_seconds, cpu_seconds = (
            time.monotonic() - started_at,
            time.process_time() - cpu_at_start,
        )

        gc.enable()
        await asyncio.gather(*(site.client.disconnect() for site in self._sites))
        await self._look_up_receipts()
        errors = [error for site in self._sites if (error := site.workload.measure_error())]
        return ProcessSummary(
            site_count=len(self._sites),
            cpu_seconds=cpu_seconds,
            wall_seconds=wall_seconds,
            peak_memory_bytes=resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * 1024,
            loop_lag_p99_seconds=float(np.percentile(self._lags_seconds, 99)),
            loop_lag_max_seconds=max(self._lags_seconds),
            counting_errors=errors,
        )

    async def _release_rounds(self, plan: RoundPlan) -> None:
        """Open each round's upload window, until all sites have finished or the run is stopped."""
        control = self._control
        blending_seconds = self._context.options.compute_blending_interval()
        while not control.is_stopping and self._shared.get_slowest_step() < FINISHED_STEP:
            self._lags_seconds.append(await self._wait_for_tick())
            self._progress.step = self._schedule.get_slowest_step()
            self._progress.blend_round = self._schedule.get_oldest_blend_round()
            # The coordinator writes the round last, so its times are at least as new.
            open_round = control.open_round
            closes_at, duration_seconds = control.closes_at, control.duration_seconds
            self._schedule.publish_open_round(open_round)
            remaining_seconds = closes_at - self._recorder.get_time()
            if open_round < plan.first_round:
                continue
            if open_round == self._schedule.window.round:
                if remaining_seconds > _QUIET_LEAD_SECONDS:
                    gc.enable()
                    self._recorder.flush(_FLUSH_ATTEMPT_COUNT)
                elif remaining_seconds > -duration_seconds:
                    gc.disable()
                else:
                    # The cluster is stalled, and retries must not accumulate.
                    gc.enable()
                    self._recorder.flush()
            elif (
                open_round == plan.first_round
                or self._shared.get_slowest_step() >= open_round
                or remaining_seconds < (1 - _MAX_QUIET_FRACTION) * duration_seconds
            ):
                if plan.first_round < open_round <= plan.last_round:
                    is_scheduled = open_round >= plan.first_scheduled_round
                    # After shorter rounds, the sites apply only their last blend, at the end.
                    if is_scheduled and control.interval_seconds >= blending_seconds:
                        for site in self._sites:
                            site.workload.apply_blend()
                    await self._prepare_round(is_scheduled)
                    measured_count = open_round - plan.first_measured_round
                    _collect_garbage(measured_count % _FULL_COLLECTION_INTERVAL_ROUNDS == 0)
                now = self._recorder.get_time()
                self._schedule.publish_window(
                    UploadWindow(open_round, now, closes_at, duration_seconds)
                )

    async def _prepare_round(self, is_scheduled: bool) -> None:
        while self._recorder.flush(_FLUSH_ATTEMPT_COUNT):
            await asyncio.sleep(0)
        for site in self._sites:
            site.prepare_uploads(is_scheduled)
            await asyncio.sleep(0)

    async def _look_up_receipts(self) -> None:
        """Ask for the receipt of every key that was sent, which settles each unknown outcome."""
        self._recorder.flush()
        tokens = {site_id: token for _, site_id, token in self._assignment.sites}
        session = self._create_session(MSGPACK_MEDIA_TYPE)
        stall_seconds = self._context.options.stall_timeout_seconds
        stall_timeout = asyncio.timeout(stall_seconds)

        async def look_up_receipt(key: tuple[str, int, int]) -> None:
            site_id, path = key[0], format_upload_path(*key)
            await session.send_until_answered(
                site_id, tokens[site_id], path, final_codes=_LOOKUP_CODES
            )
            if not stall_timeout.expired():
                stall_timeout.reschedule(asyncio.get_running_loop().time() + stall_seconds)

        # Sorting by round spreads each site's lookups, which keeps them under its rate limit.
        keys = sorted(self._recorder.sent_keys, key=lambda key: key[1:])
        try:
            async with stall_timeout:
                for start in range(0, len(keys), 2000):
                    await _run_concurrently(
                        keys[start : start + 2000], look_up_receipt, _CONCURRENT_LOOKUP_COUNT
                    )
                    self._recorder.flush()
        except TimeoutError:
            # The checker reports the outcomes that stay unknown.
            self._recorder.flush()
        await session.close()

    async def _wait_for_tick(self) -> float:
        """Sleep for one tick, and return how late the event loop was."""
        parent = multiprocessing.parent_process()
        if parent and not parent.is_alive():
            raise SystemExit("the coordinator of this site process has exited")
        expected_at = time.monotonic() + _TICK_SECONDS
        await asyncio.sleep(_TICK_SECONDS)
        return max(time.monotonic() - expected_at, 0.0)

    def _create_site(self, site_index: int, site_id: str, token: str) -> SimulatedSite:
        options = self._assignment.options
        profile = create_profile(options, site_index)
        sends_deltas = options.uploads in ("mixed", "fleet")
        client: Client
        if profile.is_plain:
            session = self._create_session(
                JSON_MEDIA_TYPE if profile.is_json else MSGPACK_MEDIA_TYPE
            )
            client = PlainClient(
                site_id,
                token,
                session,
                self._recorder,
                self._schedule,
                sends_deltas=sends_deltas and not profile.is_json,
            )
        else:
            client = SdkClient(
                AsyncSiteClient(
                    site_id,
                    token,
                    self._assignment.cluster.urls,
                    ca=self._ssl_context,
                    state_path=None,
                    sends_deltas=sends_deltas,
                    observer=self._recorder.observe_attempt,
                )
            )
        workload = create_workload(options, site_index, self._recorder)
        return SimulatedSite(site_id, profile, client, workload, self._context)

    def _create_session(self, media_type: str) -> RoundRobinSession:
        urls = self._assignment.cluster.urls
        return RoundRobinSession(
            urls,
            self._ssl_context,
            self._recorder.observe_attempt,
            media_type,
            self._assignment.options.plain_timeout_seconds,
            self._assignment.options.plain_backs_off,
            self._assignment.options.plain_retry_delay_seconds,
        )


async def _run_concurrently(
    items: Iterable[_Item], call: Callable[[_Item], Awaitable[None]], task_count: int
) -> None:
    remaining_items = iter(items)

    async def consume_items() -> None:
        for item in remaining_items:
            await call(item)

    async with asyncio.TaskGroup() as group:
        for _ in range(task_count):
            group.create_task(consume_items())


def _collect_garbage(is_full: bool) -> None:
    """Exempt every live object from automatic collections, which keeps those short."""
    if is_full:
        gc.unfreeze()
        gc.collect()
    gc.freeze()
