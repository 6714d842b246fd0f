"""Builds the fleet view of the newest closed round: on demand, once, and never during a close.

Each node measures the blends that it has computed anyway, so only the heat map's sample runs the
kernel. The work runs on one low-priority thread, in steps of a few milliseconds. Before each step
it yields to the round's own work, and it is abandoned when the next round closes.
"""

import asyncio
import time
from collections.abc import Callable
from typing import TypeVar, TypeVarTuple

from protoblend.aggregation import PreparedRound
from protoblend.node.compute.inputs import RoundData
from protoblend.node.compute.pool import ComputePool
from protoblend.node.monitoring.dashboard.activity import call_live_peers
from protoblend.node.monitoring.dashboard.heat_map import HeatMapBuilder
from protoblend.node.monitoring.dashboard.messages import (
    FleetStatus,
    FleetSummary,
    SiteCategory,
    SitePage,
    SiteRow,
)
from protoblend.node.monitoring.dashboard.site_checks import SiteMeasures, measure_site
from protoblend.node.monitoring.dashboard.site_lists import Enrollment, build_site_lists
from protoblend.node.node import Node
from protoblend.protocol.blends import Blend
from protoblend.protocol.errors import UnavailableError
from protoblend.protocol.uploads import Upload
from protoblend.runtime.tasks import spawn_task

_Result = TypeVar("_Result")
_Arguments = TypeVarTuple("_Arguments")

_NICENESS = 10
_SITES_PER_STEP = 128
# No step starts this near a close, or within a tenth of a shorter round.
_CLOSE_MARGIN_SECONDS = 3.0
_POLL_INTERVAL_SECONDS = 0.1
_PEER_TIMEOUT_SECONDS = 30.0
# A view that lacks a node's measures is rebuilt after this long.
_RETRY_INTERVAL_SECONDS = 15.0


class Fleet:
    def __init__(self, node: Node) -> None:
        self._node = node
        self._pool = ComputePool(1, _NICENESS, node.is_kernel_verified)
        self._summary: FleetSummary | None = None
        self._site_lists: dict[SiteCategory, list[SiteRow]] = {}
        self._build_task: asyncio.Task[None] | None = None
        self._build_time = 0.0
        self._measure_lock = asyncio.Lock()
        self._measured_round = 0
        self._measures: dict[str, SiteMeasures] = {}

    def get_status(self) -> FleetStatus:
        """Return at once, and start to build the view if it is out of date."""
        state = self._node.follower.current_state
        round_number = state.newest_closed_round if state else None
        is_building = self._build_task is not None and not self._build_task.done()
        if round_number is not None and not is_building and self._is_outdated(round_number):
            self._build_task = spawn_task(self._build_view(round_number))
        return FleetStatus(round_number, self._summary)

    def get_page(self, category: SiteCategory, offset: int, limit: int) -> SitePage:
        summary = self.get_status().summary
        rows = self._site_lists.get(category, [])
        page = rows[offset : offset + limit]
        return SitePage(summary.round if summary else None, len(rows), page)

    async def measure_sites(self, round_number: int) -> list[SiteMeasures]:
        """Measure each site whose blend this node has computed. Raises `ProblemError`."""
        async with self._measure_lock:
            data, _, blends = await self._wait_until_idle(round_number)
            if self._measured_round != round_number:
                self._measured_round, self._measures = round_number, {}

            def measure_blends(batch: list[Blend]) -> None:
                for blend in batch:
                    if blend.site_id not in self._measures:
                        upload = data.uploads_by_digest[data.digests_by_site[blend.site_id]]
                        self._measures[blend.site_id] = measure_site(upload, blend)

            pending = list(blends.values()) if len(blends) > len(self._measures) else []
            for start in range(0, len(pending), _SITES_PER_STEP):
                batch = pending[start : start + _SITES_PER_STEP]
                await self._run_step(round_number, measure_blends, batch)
            return list(self._measures.values())

    def _is_outdated(self, round_number: int) -> bool:
        if self._summary is None or self._summary.round != round_number:
            return True
        is_incomplete = self._summary.examined_site_count < self._summary.site_count
        return is_incomplete and time.monotonic() - self._build_time > _RETRY_INTERVAL_SECONDS

    async def _build_view(self, round_number: int) -> None:
        data, prepared, _ = await self._wait_until_idle(round_number)
        peer_measures, own_measures = await asyncio.gather(
            call_live_peers(
                self._node, "measure-sites", round_number, list[SiteMeasures], _PEER_TIMEOUT_SECONDS
            ),
            self.measure_sites(round_number),
        )
        uploads = await self._run_step(round_number, _map_uploads, data)
        measures = await self._run_step(
            round_number, _merge_measures, [own_measures, *peer_measures.values()]
        )
        builder = await self._run_step(round_number, HeatMapBuilder, uploads)
        for site_id in builder.sampled_site_ids:
            await self._run_step(round_number, builder.add_site, prepared, site_id)
        state = self._node.follower.state
        enrollment = Enrollment(
            state.sites.copy(),
            state.latest_rounds.copy(),
            set(state.open_round.digests),
            state.excluded_sites.copy(),
        )
        self._site_lists = await self._run_step(
            round_number, build_site_lists, enrollment, uploads, measures
        )
        self._build_time = time.monotonic()
        self._summary = FleetSummary(
            round=round_number,
            site_count=len(uploads),
            examined_site_count=len(measures),
            category_counts={category: len(rows) for category, rows in self._site_lists.items()},
            heat_map=builder.build_heat_map(),
        )

    async def _run_step(
        self, round_number: int, function: Callable[[*_Arguments], _Result], *arguments: *_Arguments
    ) -> _Result:
        await self._wait_until_idle(round_number)
        return await self._pool.run(function, *arguments)

    async def _wait_until_idle(
        self, round_number: int
    ) -> tuple[RoundData, PreparedRound, dict[str, Blend]]:
        """Return once this node has nothing to compute. Raises `UnavailableError`."""
        node = self._node
        while True:
            job = node.scheduler.get_live_job()
            if job is None or job.round != round_number:
                raise UnavailableError(f"round {round_number} is not the newest closed round")
            is_idle = node.scheduler.computed_round == round_number and job.is_idle
            if is_idle and job.data and job.prepared and not self._is_near_close(round_number):
                return job.data, job.prepared, job.blends
            await asyncio.sleep(_POLL_INTERVAL_SECONDS)

    def _is_near_close(self, round_number: int) -> bool:
        clock, record = self._node.clock, self._node.follower.state.open_round.record
        margin_seconds = min(_CLOSE_MARGIN_SECONDS, record.duration_seconds / 10)
        # Zero seconds remain throughout an outage, when the view must still be built.
        return (
            0 < clock.get_seconds_until_close() < margin_seconds
            or abs(clock.get_seconds_since_close(round_number)) < margin_seconds
        )


def _map_uploads(data: RoundData) -> dict[str, Upload]:
    return {site: data.uploads_by_digest[digest] for site, digest in data.digests_by_site.items()}


def _merge_measures(lists: list[list[SiteMeasures]]) -> dict[str, SiteMeasures]:
    return {site.site_id: site for sites in lists for site in sites}
