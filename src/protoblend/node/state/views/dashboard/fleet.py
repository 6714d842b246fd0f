"""Builds the fleet view of the newest closed round: on demand, once, and never during a close.

Each node measures the blends that it has computed anyway, so only the heat map's sample runs the
kernel. The work runs on one low-priority thread, in steps of a few milliseconds. Before each step
it yields to the round's own work, and it is abandoned when the next round closes.
"""

import asyncio
import contextlib
import time
from collections.abc import Callable
from typing import TypeVar, TypeVarTuple

from protoblend.commit_log.state import ClusterState
from protoblend.node.state.rounds.clock import RoundClock
from protoblend.node.state.rounds.pool import ComputePool
from protoblend.node.state.rounds.results import RoundResults
from protoblend.node.state.views.dashboard.heat_map import HeatMapBuilder
from protoblend.node.state.views.dashboard.live_nodes import LiveNodes
from protoblend.node.state.views.dashboard.messages import (
    FleetStatus,
    FleetSummary,
    HeatMap,
    SiteCategory,
    SitePage,
)
from protoblend.node.state.views.dashboard.site_checks import SiteMeasures, measure_site
from protoblend.node.state.views.dashboard.site_lists import NO_FINDINGS, SiteLists, examine_round
from protoblend.protocol.errors import UnavailableError
from protoblend.protocol.uploads import Upload
from protoblend.replication.follower import LogFollower
from protoblend.runtime.tasks import iterate_batches, spawn_task

_Result = TypeVar("_Result")
_Arguments = TypeVarTuple("_Arguments")

_NICENESS = 10
_SITES_PER_STEP = 128
# No step starts this near a close, or within a tenth of a shorter round.
_CLOSE_MARGIN_SECONDS = 3.0
_POLL_INTERVAL_SECONDS = 0.1
_NODE_TIMEOUT_SECONDS = 30.0
# Requests wait this long into a build, so that all nodes show a small fleet's newest round.
_BUILD_WAIT_SECONDS = 3.0
# A view that lacks a node's measures is rebuilt after this long.
_RETRY_INTERVAL_SECONDS = 15.0


class Fleet:
    def __init__(
        self,
        follower: LogFollower,
        results: RoundResults,
        clock: RoundClock,
        live_nodes: LiveNodes,
        is_kernel_verified: asyncio.Event,
    ) -> None:
        self._follower = follower
        self._results = results
        self._clock = clock
        self._live_nodes = live_nodes
        self._pool = ComputePool(1, _NICENESS, is_kernel_verified)
        self._heat_map = HeatMap([], 0)
        self._findings = NO_FINDINGS
        self._site_lists = SiteLists()
        self._build_task: asyncio.Task[None] | None = None
        self._build_start_time = self._build_end_time = 0.0
        self._measure_lock = asyncio.Lock()
        self._measured_round = 0
        self._measures: dict[str, SiteMeasures] = {}

    async def read_status(self) -> FleetStatus:
        if (state := await self._refresh_view()) is None:
            return FleetStatus(None, None)
        findings, heat_map = self._findings, self._heat_map
        if findings.round is None:
            return FleetStatus(state.newest_closed_round, None)
        page = await self._site_lists.get_page(state, findings, "suspect", slice(0))
        summary = FleetSummary(
            round=findings.round,
            site_count=len(findings.cohorts) + findings.unexamined_site_count,
            examined_site_count=len(findings.cohorts),
            category_counts=page.category_counts,
            heat_map=heat_map,
        )
        return FleetStatus(state.newest_closed_round, summary)

    async def read_page(self, category: SiteCategory, offset: int, limit: int) -> SitePage:
        if (state := await self._refresh_view()) is None:
            return SitePage(None, 0, [], {}, 0)
        rows = slice(offset, offset + limit)
        return await self._site_lists.get_page(state, self._findings, category, rows)

    async def measure_sites(self, round_number: int) -> list[SiteMeasures]:
        """Measure each site whose blend this node has computed. Raises `ProblemError`."""
        async with self._measure_lock:
            await self._wait_until_idle(round_number)
            if self._measured_round != round_number:
                self._measured_round, self._measures = round_number, {}

            blends = {
                blend.site_id: blend
                for blend in self._results.list_computed_blends(round_number)
                if blend.site_id not in self._measures
            }

            def measure_blends(batch: list[tuple[str, Upload]]) -> None:
                for site_id, upload in batch:
                    self._measures[site_id] = measure_site(upload, blends[site_id])

            async for uploads in self._results.iterate_uploads(round_number, blends):
                async for batch in iterate_batches(uploads.items(), _SITES_PER_STEP):
                    await self._run_step(round_number, measure_blends, batch)
            return list(self._measures.values())

    async def _refresh_view(self) -> ClusterState | None:
        """Start a build if the view is out of date, wait briefly for it, and return the state."""
        # Without a quorum, the last known state is served.
        with contextlib.suppress(UnavailableError):
            await self._follower.synchronize()
        state = self._follower.current_state
        round_number = state.newest_closed_round if state else None
        is_building = self._build_task is not None and not self._build_task.done()
        if round_number is not None and not is_building and self._is_outdated(round_number):
            self._build_task = spawn_task(self._build_view(round_number))
            self._build_start_time = time.monotonic()
        wait_seconds = self._build_start_time + _BUILD_WAIT_SECONDS - time.monotonic()
        if self._build_task is not None and wait_seconds > 0:
            await asyncio.wait([self._build_task], timeout=wait_seconds)
        return self._follower.current_state

    def _is_outdated(self, round_number: int) -> bool:
        may_retry = time.monotonic() - self._build_end_time > _RETRY_INTERVAL_SECONDS
        is_incomplete = self._findings.unexamined_site_count > 0
        return self._findings.round != round_number or (is_incomplete and may_retry)

    async def _build_view(self, round_number: int) -> None:
        await self._wait_until_idle(round_number)
        other_measures, own_measures = await asyncio.gather(
            self._live_nodes.call_all(
                "measure-sites", round_number, list[SiteMeasures], _NODE_TIMEOUT_SECONDS
            ),
            self.measure_sites(round_number),
        )
        measures = await self._run_step(
            round_number, _merge_measures, [own_measures, *other_measures.values()]
        )
        findings = await self._run_step(
            round_number,
            examine_round,
            round_number,
            self._follower.state.closed_rounds[round_number].site_count,
            measures,
            self._follower.state.get_cohort,
        )
        builder = await self._run_step(round_number, HeatMapBuilder, findings.cohorts)
        for site_id in builder.sampled_site_ids:
            await self._wait_until_idle(round_number)
            builder.add_site(site_id, await self._results.explain_blend(round_number, site_id))
        self._findings, self._heat_map = findings, builder.build_heat_map()
        self._build_end_time = time.monotonic()

    async def _run_step(
        self, round_number: int, function: Callable[[*_Arguments], _Result], *arguments: *_Arguments
    ) -> _Result:
        await self._wait_until_idle(round_number)
        return await self._pool.run(function, *arguments)

    async def _wait_until_idle(self, round_number: int) -> None:
        """Return once this node has nothing to compute. Raises `UnavailableError`."""
        while not self._results.is_idle(round_number) or self._is_near_close(round_number):
            if self._follower.state.newest_closed_round != round_number:
                raise UnavailableError(f"round {round_number} is not the newest closed round")
            await asyncio.sleep(_POLL_INTERVAL_SECONDS)

    def _is_near_close(self, round_number: int) -> bool:
        clock, record = self._clock, self._follower.state.open_round.record
        margin_seconds = min(_CLOSE_MARGIN_SECONDS, record.duration_seconds / 10)
        # Zero seconds remain throughout an outage, when the view must still be built.
        return (
            0 < clock.get_seconds_until_close() < margin_seconds
            or abs(clock.get_seconds_since_close(round_number)) < margin_seconds
        )


def _merge_measures(lists: list[list[SiteMeasures]]) -> dict[str, SiteMeasures]:
    return {site.site_id: site for sites in lists for site in sites if site.space_key}
