"""Summarizes each closed round, and commits the summary to the replicated state.

Overlap between nodes is safe, because the state keeps the first summary of a round. The work starts
once this node has computed its blends, and takes the event loop for some milliseconds at a time.
"""

import asyncio
import contextlib
from collections.abc import Callable

import msgspec

from protoblend.control.state.commands import FEATURE_LEVEL_0_3_1, FEATURE_LEVEL_0_4_0, RecordReport
from protoblend.control.state.outcomes import Period, Shortlists
from protoblend.protocol.errors import ProblemError
from protoblend.reporting.report.estimates import GainEstimator
from protoblend.reporting.report.shortlists import build_shortlists
from protoblend.reporting.report.tallies import build_period, group_sites
from protoblend.reporting.site_table import SiteTable
from protoblend.reporting.table_loader import TableLoader
from protoblend.rounds.results import RoundResults
from protoblend.rounds.state_copy import StateCopy

# A round before the newest is indexed again, so a longer backlog is skipped.
_MAX_BACKLOG_ROUND_COUNT = 16
# Sites fetch their blends first. The delay is at most a quarter of a round.
_DELAY_SECONDS_PER_SITE = 0.0005
_MAX_DELAY_SECONDS = 60.0


class OutcomeRecorder:
    def __init__(
        self,
        copy: StateCopy,
        results: RoundResults,
        tables: TableLoader,
        is_responsible: Callable[[], bool],
    ) -> None:
        self._copy = copy
        self._results = results
        self._tables = tables
        self._is_responsible = is_responsible
        self._previous_table: SiteTable | None = None

    async def record_outcomes(self) -> None:
        state = self._copy.state
        if state.feature_level < FEATURE_LEVEL_0_3_1 or not self._is_responsible():
            return
        first_round = max(state.outcomes.newest_round + 1, state.oldest_upload_round)
        for number in range(max(first_round, state.round - _MAX_BACKLOG_ROUND_COUNT), state.round):
            is_computing = number == state.newest_closed_round != self._results.computed_round
            if (closed := state.closed_rounds.get(number)) and not is_computing:
                if number == state.newest_closed_round:
                    limit_seconds = state.open_round.record.duration_seconds / 4
                    delay_seconds = closed.site_count * _DELAY_SECONDS_PER_SITE
                    await asyncio.sleep(min(delay_seconds, limit_seconds, _MAX_DELAY_SECONDS))
                command = await self.create_command(number, closed.closed_at)
                await self._copy.submit_or_raise(command)

    async def create_command(self, round_number: int, closed_at: float) -> RecordReport:
        state, previous = self._copy.state, self._previous_table
        stored = state.outcomes.get_shortlists()
        period = state.outcomes.rounds[-1] if state.outcomes.rounds else None
        revision = state.change_revisions.current
        if previous is None or previous.round != state.outcomes.newest_round:
            previous = None
            # That round may have expired or be lost.
            with contextlib.suppress(ProblemError):
                if state.outcomes.newest_round:
                    previous = await self._tables.load_table(state.outcomes.newest_round)
        self._previous_table = table = await self._tables.load_table(round_number)
        return await asyncio.to_thread(
            summarize_round,
            table,
            closed_at,
            state.feature_level,
            previous or table,
            stored,
            period,
            revision,
        )


def summarize_round(
    table: SiteTable,
    closed_at: float,
    feature_level: int,
    previous: SiteTable | None = None,
    stored: Shortlists | None = None,
    stored_period: Period | None = None,
    revision: int = 0,
) -> RecordReport:
    """`previous`, `stored` and `stored_period` are those of the last summarized round."""
    period = build_period(table, closed_at, feature_level, previous, stored_period)
    shortlists = build_shortlists(table, previous or table, stored or Shortlists())
    if feature_level >= FEATURE_LEVEL_0_4_0:
        groups = GainEstimator(table, group_sites(table)[1]).list_label_groups()
        shortlists = msgspec.structs.replace(shortlists, label_groups=groups, revision=revision)
    else:
        visits = [msgspec.structs.replace(item, open_request_count=0) for item in shortlists.visits]
        shortlists = msgspec.structs.replace(shortlists, visits=visits)
    return RecordReport(period=period, shortlists=shortlists)
