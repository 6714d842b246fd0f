"""Builds the fleet view of the newest closed round: on demand, once, and never during a close.

Each node measures the blends that it has computed anyway, so only the heat map's sample runs the
kernel.
"""

import asyncio
import time
from typing import NamedTuple

from protoblend.control.state.machine import ClusterState
from protoblend.reporting.dashboard.heat_map import HeatMapBuilder
from protoblend.reporting.dashboard.idle_runner import IdleRunner
from protoblend.reporting.dashboard.measurer import Measures, SiteMeasurer
from protoblend.reporting.dashboard.messages import (
    FleetStatus,
    FleetSummary,
    HeatMap,
    SiteCategory,
    SitePage,
)
from protoblend.reporting.dashboard.site_lists import SiteLists, merge_measures
from protoblend.reporting.live_nodes import LiveNodes
from protoblend.reporting.site_table import SiteTable
from protoblend.reporting.table_loader import TableLoader
from protoblend.rounds.results import RoundResults
from protoblend.rounds.state_copy import StateCopy
from protoblend.runtime.tasks import spawn_task

_NODE_TIMEOUT_SECONDS = 30.0
# Requests wait this long into a build, so that all nodes show a small fleet's newest round.
_BUILD_WAIT_SECONDS = 3.0
# A view that lacks some sites' measures is rebuilt after this long.
_RETRY_INTERVAL_SECONDS = 15.0


class _View(NamedTuple):
    # 0 before the first close.
    round: int
    registry_version: object
    measures: list[Measures]
    measure_time: float
    lists: SiteLists
    heat_map: HeatMap

    def needs_measures(self, round_number: int) -> bool:
        may_retry = time.monotonic() - self.measure_time > _RETRY_INTERVAL_SECONDS
        return self.round != round_number or (self.lists.unexamined_site_count > 0 and may_retry)


class Fleet:
    def __init__(
        self,
        copy: StateCopy,
        results: RoundResults,
        tables: TableLoader,
        runner: IdleRunner,
        live_nodes: LiveNodes,
    ) -> None:
        self.measurer = SiteMeasurer(results, runner)
        self._copy = copy
        self._results = results
        self._tables = tables
        self._runner = runner
        self._live_nodes = live_nodes
        self._heat_maps = HeatMapBuilder(results, runner)
        self._view: _View | None = None
        self._build_task: asyncio.Task[None] | None = None
        self._build_start_time = 0.0

    async def read_status(self) -> FleetStatus:
        state = await self._refresh_view()
        if (view := self._view) is None or not view.round:
            return FleetStatus(state.newest_closed_round, None)
        page = await view.lists.get_page(state, "suspect", slice(0))
        summary = FleetSummary(
            round=view.round,
            site_count=view.lists.site_count,
            examined_site_count=view.lists.site_count - view.lists.unexamined_site_count,
            category_counts=page.category_counts,
            heat_map=view.heat_map,
        )
        return FleetStatus(state.newest_closed_round, summary)

    async def read_page(self, category: SiteCategory, offset: int, limit: int) -> SitePage:
        state = await self._refresh_view()
        if self._view is None:
            return SitePage(None, 0, [], {}, 0)
        return await self._view.lists.get_page(state, category, slice(offset, offset + limit))

    async def read_table(self) -> SiteTable | None:
        await self._refresh_view()
        return None if self._view is None else self._view.lists.table

    async def _refresh_view(self) -> ClusterState:
        """Start a build if the view is out of date, wait briefly for it, and return the state."""
        state = self._copy.state
        # A build that is running may have started from an earlier state.
        await self._wait_for_build()
        view, round_number = self._view, state.newest_closed_round or 0
        if (self._build_task is None or self._build_task.done()) and (
            view is None
            or view.registry_version != state.registry_version
            or view.needs_measures(round_number)
        ):
            self._build_task = spawn_task(self._build_view(round_number, state.registry_version))
            self._build_start_time = time.monotonic()
            await self._wait_for_build()
        return self._copy.state

    async def _wait_for_build(self) -> None:
        wait_seconds = self._build_start_time + _BUILD_WAIT_SECONDS - time.monotonic()
        if self._build_task is not None and wait_seconds > 0:
            await asyncio.wait([self._build_task], timeout=wait_seconds)

    async def _build_view(self, round_number: int, registry_version: object) -> None:
        previous = self._view
        if previous is None or previous.needs_measures(round_number):
            measures, measure_time = await self._collect_measures(round_number), time.monotonic()
        else:
            measures, measure_time = previous.measures, previous.measure_time
        table = await self._tables.load_table(round_number)
        index = await self._results.load_index(round_number)
        lists = await asyncio.to_thread(
            lambda: SiteLists(table, merge_measures(table, index, measures))
        )
        if previous is not None and previous.round == round_number:
            heat_map = previous.heat_map
        else:
            heat_map = await self._heat_maps.build_heat_map(table)
        self._view = _View(round_number, registry_version, measures, measure_time, lists, heat_map)

    async def _collect_measures(self, round_number: int) -> list[Measures]:
        if not round_number:
            return []
        await self._runner.wait_until_idle(round_number)
        other_measures, own_measures = await asyncio.gather(
            self._live_nodes.call_all(
                "measure-blends", round_number, Measures, _NODE_TIMEOUT_SECONDS
            ),
            self.measurer.measure_sites(round_number),
        )
        return [own_measures, *other_measures.values()]
