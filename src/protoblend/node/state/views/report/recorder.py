"""Summarizes each closed round, and commits the summary to the replicated state.

Overlap between nodes is safe, because the state keeps the first summary of a round. The work starts
once this node has computed its blends, and takes the event loop for some milliseconds at a time.
"""

import asyncio
import contextlib
import math
import time
from collections import defaultdict
from collections.abc import Callable, Iterable

from protoblend.commit_log.commands import RecordOutcomes
from protoblend.node.state.rounds.results import RoundResults
from protoblend.node.state.views.report.tallies import RoundTallies
from protoblend.node.state.views.report.visits import VisitPlanner
from protoblend.node.state.views.site_tags import get_cohort
from protoblend.protocol.errors import ProblemError
from protoblend.replication.follower import LogFollower
from protoblend.runtime.tasks import iterate_batches

# A round before the newest is read from disk again, so a longer backlog is skipped.
_MAX_BACKLOG_ROUND_COUNT = 16
# Sites fetch their blends first. The delay is at most a quarter of a round.
_DELAY_SECONDS_PER_SITE = 0.0005
_MAX_DELAY_SECONDS = 30.0
# Planning takes up to a second, so a larger fleet with short rounds keeps its list for a while.
_MAX_SITE_COUNT_PLANNED_EVERY_ROUND = 1000
_PLAN_INTERVAL_SECONDS = 300.0
_SILENT_SITES_PER_BATCH = 4096


class OutcomeRecorder:
    def __init__(
        self,
        follower: LogFollower,
        results: RoundResults,
        is_responsible: Callable[[], bool],
    ) -> None:
        self._follower = follower
        self._results = results
        self._is_responsible = is_responsible
        self._plan_time = -math.inf
        # The cohort of each site's last summarized upload, unless its enrollment has the same one.
        self._reported_cohorts: dict[str, tuple[str, str]] = {}
        # The newest round that `_reported_cohorts` includes.
        self._summarized_round = 0

    async def record_outcomes(self) -> None:
        state = self._follower.state
        if state.feature_level < RecordOutcomes.feature_level or not self._is_responsible():
            return
        first_round = max(state.outcomes.newest_round + 1, state.oldest_upload_round)
        for number in range(max(first_round, state.round - _MAX_BACKLOG_ROUND_COUNT), state.round):
            is_computing = number == state.newest_closed_round != self._results.computed_round
            if (closed := state.closed_rounds.get(number)) and not is_computing:
                if number == state.newest_closed_round:
                    limit_seconds = state.open_round.record.duration_seconds / 4
                    delay_seconds = closed.site_count * _DELAY_SECONDS_PER_SITE
                    await asyncio.sleep(min(delay_seconds, limit_seconds, _MAX_DELAY_SECONDS))
                command = await self._summarize_round(number, closed.closed_at)
                await self._follower.submit_or_raise(command)

    async def _summarize_round(self, round_number: int, closed_at: float) -> RecordOutcomes:
        state = self._follower.state
        sites = state.sites.copy()
        tallies, planner = RoundTallies(), VisitPlanner()
        reported_cohorts: dict[str, tuple[str, str]] = {}
        unique_cohorts: dict[tuple[str, str], tuple[str, str]] = {}
        async for uploads in self._results.iterate_uploads(round_number):
            for site_id, upload in uploads.items():
                if (site := sites.pop(site_id, None)) is not None:
                    enrolled = state.cohorts[site.cohort_index]
                    cohort = get_cohort(upload.tags, enrolled)
                    if cohort != (enrolled.room_type, enrolled.hardware):
                        reported_cohorts[site_id] = unique_cohorts.setdefault(cohort, cohort)
                    is_shared = not site.revoked and site_id not in state.excluded_sites
                    tallies.add_site(cohort, upload.tags, has_labels=bool(upload.classes))
                    planner.add_site(site_id, cohort, upload, is_shared=is_shared)
        if self._summarized_round != round_number - 1:
            await self._load_reported_cohorts(sites)
        async for silent_sites in iterate_batches(sites.items(), _SILENT_SITES_PER_BATCH):
            for site_id, site in silent_sites:
                if site_id in self._reported_cohorts:
                    cohort = reported_cohorts[site_id] = self._reported_cohorts[site_id]
                else:
                    cohort = get_cohort({}, state.cohorts[site.cohort_index])
                if not site.revoked:
                    tallies.add_silent_site(cohort)
        self._reported_cohorts, self._summarized_round = reported_cohorts, round_number
        period = await asyncio.to_thread(tallies.build_period, round_number, closed_at)
        if period.compute_total().participating_count > _MAX_SITE_COUNT_PLANNED_EVERY_ROUND:
            if time.monotonic() - self._plan_time < _PLAN_INTERVAL_SECONDS:
                return RecordOutcomes(period=period, visits=[])
            self._plan_time = time.monotonic()
        return RecordOutcomes(period=period, visits=await asyncio.to_thread(planner.plan_visits))

    async def _load_reported_cohorts(self, site_ids: Iterable[str]) -> None:
        """Read the sites' cohorts from latest uploads that this node did not summarize."""
        state = self._follower.state
        sites_by_round: dict[int, set[str]] = defaultdict(set)
        async for batch in iterate_batches(site_ids, _SILENT_SITES_PER_BATCH):
            for site_id in batch:
                sites_by_round[state.latest_rounds.get(site_id, 0)].add(site_id)
        for round_number, round_sites in sites_by_round.items():
            if round_number <= self._summarized_round or round_number < state.oldest_upload_round:
                continue
            # A site whose upload cannot be read counts in its enrolled cohort.
            with contextlib.suppress(ProblemError):
                async for uploads in self._results.iterate_uploads(round_number, round_sites):
                    for site_id, upload in uploads.items():
                        if (site := state.sites.get(site_id)) is not None:
                            enrolled = state.cohorts[site.cohort_index]
                            self._reported_cohorts[site_id] = get_cohort(upload.tags, enrolled)
