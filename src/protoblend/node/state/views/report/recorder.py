"""Summarizes each closed round, and commits the summary to the replicated state.

Overlap between nodes is safe, because the state keeps the first summary of a round. The work starts
once this node has computed its blends, and takes the event loop for some milliseconds at a time.
"""

import asyncio
from collections.abc import Callable

from protoblend.commit_log.commands import RecordOutcomes, RecordReport
from protoblend.commit_log.outcomes import Shortlists
from protoblend.node.state.rounds.results import RoundResults
from protoblend.node.state.views.reliability import describe_unreliable_site, rank_unreliable_sites
from protoblend.node.state.views.report.tallies import build_period
from protoblend.node.state.views.report.visits import plan_visits
from protoblend.node.state.views.site_table import SiteTable
from protoblend.node.state.views.table_loader import TableLoader
from protoblend.protocol.reports import UnreliableSite
from protoblend.replication.follower import LogFollower

# A round before the newest is indexed again, so a longer backlog is skipped.
_MAX_BACKLOG_ROUND_COUNT = 16
# Sites fetch their blends first. The delay is at most a quarter of a round.
_DELAY_SECONDS_PER_SITE = 0.0005
_MAX_DELAY_SECONDS = 60.0
_MAX_UNRELIABLE_SITE_COUNT = 20


class OutcomeRecorder:
    def __init__(
        self,
        follower: LogFollower,
        results: RoundResults,
        tables: TableLoader,
        is_responsible: Callable[[], bool],
    ) -> None:
        self._follower = follower
        self._results = results
        self._tables = tables
        self._is_responsible = is_responsible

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
                table = await self._tables.load_table(number)
                command = await asyncio.to_thread(
                    summarize_round, table, closed.closed_at, state.feature_level
                )
                await self._follower.submit_or_raise(command)


def summarize_round(
    table: SiteTable, closed_at: float, feature_level: int
) -> RecordOutcomes | RecordReport:
    period, visits = build_period(table, closed_at), plan_visits(table)
    if feature_level < RecordReport.feature_level:
        return RecordOutcomes(period=period.drop_accuracy(), visits=visits)
    rows = rank_unreliable_sites(table)
    unreliable_sites = [
        UnreliableSite(
            table.get_site_id(row), *table.get_cohort(row), describe_unreliable_site(table, row)
        )
        for row in rows[:_MAX_UNRELIABLE_SITE_COUNT]
    ]
    return RecordReport(period=period, shortlists=Shortlists(visits, unreliable_sites, len(rows)))
