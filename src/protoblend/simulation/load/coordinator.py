"""Enrolls a driver's sites, starts their processes, and coordinates their rounds."""

import asyncio
import contextlib
import itertools
import time
from collections.abc import Callable, Coroutine, Iterable

from protoblend.admin.client.api import AdminClient
from protoblend.admin.errors import AdminError
from protoblend.config.cluster import Cluster
from protoblend.protocol.errors import ProblemError, UnavailableError
from protoblend.protocol.rounds import RoundSettings
from protoblend.simulation.history.files import History
from protoblend.simulation.history.recorder import Recorder
from protoblend.simulation.history.records import Header
from protoblend.simulation.load.node_faults import FaultInjector
from protoblend.simulation.load.options import NodeFault, SimulationOptions
from protoblend.simulation.load.process_pool import ProcessPool, validate_file_limit
from protoblend.simulation.load.round_watcher import POLL_INTERVAL_SECONDS, watch_rounds
from protoblend.simulation.load.schedule import RoundPlan
from protoblend.simulation.load.shared_state import BLEND_STEP, FINISHED_STEP
from protoblend.simulation.load.site_process import Assignment

ProgressReporter = Callable[[str], None]

_DEFAULT_PREFIX = "sim"
# The sites join the open round if this much of it, or three quarters of it, remains.
_SUFFICIENT_SECONDS = 60.0
# A fault "at the close" starts just after it, before the node has delivered any blend.
_FAULT_DELAY_SECONDS = 0.02
_CONCURRENT_MANIFEST_COUNT = 4


class Coordinator:
    def __init__(
        self, options: SimulationOptions, cluster: Cluster, report_progress: ProgressReporter
    ) -> None:
        # (start, end) of each declared outage. The end of a current one is infinite.
        self.outages: list[tuple[float, float]] = []
        self._options = options
        self._cluster = cluster
        self._report_progress = report_progress
        self._manifest_semaphore = asyncio.Semaphore(_CONCURRENT_MANIFEST_COUNT)
        self._process_count = options.choose_process_count()
        # An SDK site holds two connections, and briefly a third. A plain one holds one per node.
        connections_per_site = 2.5 + options.plain_fraction * (len(cluster.nodes) - 1)
        validate_file_limit(len(options.site_indices), self._process_count, connections_per_site)
        self._pool = ProcessPool(self._process_count)
        self._shared = self._pool.shared
        self._control = self._shared.control
        self._clock_offset = time.time() - time.monotonic()
        self._faults: list[tuple[float, str]] = []
        self._tasks: list[asyncio.Task[None]] = []
        self._has_ended = False

    def get_time(self) -> float:
        return time.monotonic() + self._clock_offset

    async def run_sites(self, history: History) -> Header:
        """Run to the end, or until the cluster stalls. Every process has ended on return."""
        async with contextlib.AsyncExitStack() as stack:
            admin = await stack.enter_async_context(AdminClient(self._cluster))
            stack.push_async_callback(self._end_tasks_and_processes)
            fault = self._options.fault
            injector = FaultInjector(admin, fault) if fault else None
            settings = await admin.get_settings()
            interval_seconds = (
                self._options.round_interval_seconds or settings.round_interval_seconds
            )
            self._control.interval_seconds = interval_seconds
            recorder = Recorder(history.get_part(self._process_count), self._clock_offset)
            self._start_task(watch_rounds(self._cluster, recorder, self._control, interval_seconds))
            await self._start_processes(admin, history)

            first_round = await self._choose_first_round(admin, settings, stack)
            self._control.first_round = first_round
            plan = RoundPlan(self._options, self._control)
            self._report_progress(
                f"The sites take part in rounds {first_round} to {plan.last_round}, "
                f"{interval_seconds:g} s each"
            )
            self._start_task(self._close_rounds_early(admin, plan))
            self._start_task(self._follow_rounds(admin, history, plan))
            with contextlib.ExitStack() as fault_stack:
                if fault and injector:
                    fault_stack.callback(injector.resume_node)
                    self._start_task(self._inject_fault(fault, injector))
                await self._wait_for_sites(plan)
            finished_at = self.get_time()
            if late_count := sum(state.late_receipt_count for state in self._shared.processes):
                self._report_progress(
                    f"Sites whose last upload missed round {plan.last_round}, and has no blend to "
                    f"check: {late_count:,}. Rounds of {interval_seconds:g} s were too short for "
                    "the driver or the cluster"
                )

            self._report_progress(
                "Looking up every receipt"
                + (" and counting the test samples" if self._options.uploads == "model" else "")
            )
            while (summaries := self._pool.poll_summaries()) is None:
                await asyncio.sleep(POLL_INTERVAL_SECONDS)
            with contextlib.suppress(UnavailableError):
                # A site whose last upload was late may hold the blend of a later round.
                round_numbers = range(first_round, (await admin.get_current_round()).round)
                await asyncio.gather(
                    *(
                        self._save_manifests(
                            admin, history, round_numbers[offset::_CONCURRENT_MANIFEST_COUNT]
                        )
                        for offset in range(_CONCURRENT_MANIFEST_COUNT)
                    )
                )
        return Header(
            scenario=self._options.scenario,
            settings=settings,
            first_round=first_round,
            first_measured_round=plan.first_measured_round,
            last_round=plan.last_round,
            finished_at=finished_at,
            processes=summaries,
            outages=[(start, min(end, finished_at)) for start, end in self.outages],
            faults=self._faults,
        )

    async def wait_for_round(self, index: int, seconds_before_close: float | None = None) -> int:
        control = self._control
        offset = self._options.unmeasured_round_count + index
        while not 0 < control.first_round <= control.open_round - offset:
            if self._has_ended:
                raise RuntimeError(f"the simulation ended before its round with index {index}")
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
        if seconds_before_close is not None and control.open_round == control.first_round + offset:
            await asyncio.sleep(control.closes_at - seconds_before_close - self.get_time())
        return control.first_round + offset

    def get_oldest_blend_round(self) -> float:
        return float(min(process.blend_round for process in self._shared.processes))

    def finish_after(self, extra_round_count: int) -> None:
        self._control.round_limit = self._control.open_round + extra_round_count

    async def _start_processes(self, admin: AdminClient, history: History) -> None:
        prefix = self._options.site_prefix or await self._choose_prefix(admin)
        site_ids = {index: f"{prefix}-{index:06d}" for index in self._options.site_indices}
        self._report_progress(
            f"Starting {len(site_ids):,} sites, {min(site_ids.values())} to "
            f"{max(site_ids.values())}, in {self._process_count} processes"
        )
        tokens = await admin.change_sites(site_ids.values())
        sites = [(index, site_id, tokens[site_id]) for index, site_id in site_ids.items()]
        await self._pool.start_processes(
            [
                Assignment(
                    self._options,
                    self._cluster,
                    process_index,
                    sites[process_index :: self._process_count],
                    history.get_part(process_index),
                    self._clock_offset,
                )
                for process_index in range(self._process_count)
            ]
        )
        await self._wait_until(lambda: all(state.is_ready for state in self._shared.processes))

    async def _choose_prefix(self, admin: AdminClient) -> str:
        """Return a prefix that gives the sites no past, or one that every driver agrees on."""
        if self._options.site_range is not None:
            return f"{_DEFAULT_PREFIX}.{self._options.seed}"
        used = {site.site_id.rpartition("-")[0] for site in await admin.list_sites()}
        numbered = (f"{_DEFAULT_PREFIX}{number}" for number in itertools.count(2))
        return next(p for p in itertools.chain([_DEFAULT_PREFIX], numbered) if p not in used)

    async def _choose_first_round(
        self, admin: AdminClient, settings: RoundSettings, stack: contextlib.AsyncExitStack
    ) -> int:
        options = self._options
        if options.round_interval_seconds is not None:
            await admin.update_settings(round_interval_seconds=options.round_interval_seconds)
            stack.push_async_callback(_restore_interval, admin, settings.round_interval_seconds)
        if options.compare_fedapa:
            await admin.update_settings(strategy="fedapa", parameters={})
            try:
                return (await admin.close_round()).round
            finally:
                await admin.update_settings(
                    strategy=settings.strategy, parameters=settings.parameters
                )
        if options.round_interval_seconds is not None:
            return (await admin.close_round()).round
        current = await admin.get_current_round()
        if options.first_round is not None:
            if options.first_round < current.round:
                raise AdminError(
                    f"the first round is {options.first_round}, but round {current.round} was "
                    "already open when the sites were ready"
                )
            return options.first_round
        required_seconds = min(0.75 * settings.round_interval_seconds, _SUFFICIENT_SECONDS)
        return current.round + (current.seconds_until_close < required_seconds)

    async def _close_rounds_early(self, admin: AdminClient, plan: RoundPlan) -> None:
        """Close each round before a storm as soon as every online site has its receipt."""
        if 0 not in self._options.site_indices:
            return
        for round_number in range(plan.first_round, plan.first_scheduled_round):
            while self._shared.get_slowest_step() < round_number + BLEND_STEP:
                await asyncio.sleep(POLL_INTERVAL_SECONDS)
            with contextlib.suppress(ProblemError):
                await admin.close_round(round_number)

    async def _follow_rounds(self, admin: AdminClient, history: History, plan: RoundPlan) -> None:
        """Report each round once its blends have arrived, and save its manifest."""
        for round_number in itertools.count(plan.first_round):
            if round_number > plan.last_round:
                return
            while not round_number < min(
                self._shared.get_slowest_step() - BLEND_STEP, self._control.open_round
            ):
                await asyncio.sleep(POLL_INTERVAL_SECONDS)
            receipt_count = sum(state.receipt_count for state in self._shared.processes)
            blend_count = sum(state.blend_count for state in self._shared.processes)
            self._report_progress(
                f"Round {round_number} closed: {receipt_count:,} receipts and {blend_count:,} "
                "blends so far"
            )
            # On slow links a download can outlast a round, and must not delay the next report.
            self._start_task(self._save_manifests(admin, history, [round_number]))

    async def _save_manifests(
        self, admin: AdminClient, history: History, round_numbers: Iterable[int]
    ) -> None:
        """Store manifests while the cluster is available. The checker reports a missing one."""
        async with self._manifest_semaphore:
            for round_number in round_numbers:
                try:
                    history.write_manifest(await admin.get_manifest(round_number))
                except UnavailableError:
                    return
                except ProblemError:
                    continue

    async def _inject_fault(self, fault: NodeFault, injector: FaultInjector) -> None:
        index = 0 if self._options.scenario == "storm" else self._options.round_count // 2
        await self.wait_for_round(index)
        await injector.choose_node()
        is_mid_round = fault.moment == "mid-round"
        seconds = self._control.duration_seconds / 2 if is_mid_round else -_FAULT_DELAY_SECONDS
        round_number = await self.wait_for_round(index, seconds)
        moment = "in the middle of" if is_mid_round else "at the close of"
        description = f"{injector.inject_fault()} {moment} round {round_number}"
        self._faults.append((self.get_time(), description))
        self._report_progress(description.capitalize())

    async def _wait_for_sites(self, plan: RoundPlan) -> None:
        """Wait until every site has finished, and stop them if the cluster makes no progress."""
        due_at = self.get_time()

        def has_finished() -> bool:
            nonlocal due_at
            if self._control.open_round <= plan.last_round:
                due_at = self._control.closes_at
            elif self._shared.get_slowest_step() == FINISHED_STEP:
                return True
            waiting_since = max([due_at, *(end for _, end in self.outages)])
            return self.get_time() > waiting_since + self._options.stall_timeout_seconds

        await self._wait_until(has_finished)
        self._control.is_stopping = True

    async def _wait_until(self, condition: Callable[[], bool]) -> None:
        """Poll `condition`, and raise the error of any site process or task that fails."""
        while not condition():
            self._pool.poll_summaries()
            for task in self._tasks:
                if task.done():
                    task.result()
            await asyncio.sleep(POLL_INTERVAL_SECONDS)

    def _start_task(self, coroutine: Coroutine[None, None, None]) -> None:
        self._tasks.append(asyncio.create_task(coroutine))

    async def _end_tasks_and_processes(self) -> None:
        self._has_ended = True
        self._pool.kill_processes()
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)


async def _restore_interval(admin: AdminClient, interval_seconds: float) -> None:
    with contextlib.suppress(UnavailableError):
        await admin.update_settings(round_interval_seconds=interval_seconds)
