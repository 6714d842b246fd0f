"""Blend weights between the cohorts of the last day, from the explanations of a sample of sites.

A cohort that is mostly absent from the newest round, as buses are at night, is sampled in an
earlier round in which it took part.
"""

import asyncio
import collections
import contextlib
import math
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from protoblend.protocol.errors import ErrorCode, ProblemError
from protoblend.reporting.dashboard.idle_runner import IdleRunner
from protoblend.reporting.dashboard.messages import Cohort, HeatMap
from protoblend.reporting.site_table import Mask, SiteTable, match_rows
from protoblend.rounds.index import Rows
from protoblend.rounds.results import RoundResults

_MAX_COHORT_COUNT = 24
_SAMPLE_SIZE = 240
# A round represents a cohort if this share of the cohort's sites took part in it.
_MIN_PARTICIPATION = 0.25

_Tags = tuple[str, str]


class _Sample(NamedTuple):
    round: int
    site_count: int
    # The mean share of the blend weight by source cohort.
    shares: dict[_Tags, float]


class HeatMapBuilder:
    def __init__(self, results: RoundResults, runner: IdleRunner) -> None:
        self._results = results
        self._runner = runner
        # By cohort: its median round when it was last sampled, and that sample.
        self._samples: dict[_Tags, tuple[int, _Sample]] = {}

    async def build_heat_map(self, table: SiteTable) -> HeatMap:
        """Raises `ProblemError`."""
        groups, sizes = await asyncio.to_thread(_group_recent_sites, table)
        self._samples = {tags: item for tags, item in self._samples.items() if tags in groups}
        participants = {table.round: table.is_participating}
        cohorts = []
        for tags, rows in groups.items():
            # Half of the cohort's sites had not yet stopped in this round.
            median_round = int(np.quantile(table.sites.latest_rounds[rows], 0.5, method="lower"))
            is_present = table.is_participating[rows].mean() >= _MIN_PARTICIPATION
            if is_present or tags not in self._samples or self._samples[tags][0] != median_round:
                sample = _Sample(median_round, 0, {})
                with _suppress_expiry():
                    sample = await self._sample_cohort(
                        table, rows, median_round, participants, _SAMPLE_SIZE // len(groups)
                    )
                self._samples[tags] = median_round, sample
            sample = self._samples[tags][1]
            shares = [sample.shares.get(source, 0.0) for source in groups]
            cohorts.append(Cohort(*tags, len(rows), sample.site_count, shares, sample.round))
        return HeatMap(cohorts, len(sizes) - len(groups), int(sizes.sum()))

    async def _sample_cohort(
        self,
        table: SiteTable,
        rows: Rows,
        median_round: int,
        participants: dict[int, Mask],
        sample_size: int,
    ) -> _Sample:
        """Prefer a round in `participants`, because each other one must be loaded and is added."""
        rounds = (n for n, mask in participants.items() if mask[rows].mean() >= _MIN_PARTICIPATION)
        if (round_number := next(rounds, median_round)) not in participants:
            index = await self._results.load_index(round_number)
            index_rows = await asyncio.to_thread(match_rows, index.site_ids, table.sites.site_ids)
            participants[round_number] = index_rows >= 0
        rows = rows[participants[round_number][rows]]
        rows = rows[:: math.ceil(len(rows) / sample_size) or 1]
        # Every site counts the same, and so does every filled class of one site.
        weights: dict[_Tags, float] = collections.defaultdict(float)
        blend_count = 0
        for row in rows:
            await self._runner.wait_until_idle(table.round)
            explanations = await self._results.explain_blend(round_number, table.get_site_id(row))
            classes = [entry for entry in explanations if entry.peers]
            blend_count += bool(classes)
            peer_weights: dict[str, float] = collections.defaultdict(float)
            for peer in (peer for entry in classes for peer in entry.peers):
                peer_weights[peer.site_id] += peer.weight / len(classes)
            peer_rows = table.find_rows(peer_weights).tolist()
            for peer_row, weight in zip(peer_rows, peer_weights.values(), strict=True):
                if peer_row >= 0:
                    weights[table.get_cohort(peer_row)] += weight
        shares = {tags: weight / blend_count for tags, weight in weights.items()}
        return _Sample(round_number, len(rows), shares)


def _group_recent_sites(table: SiteTable) -> tuple[dict[_Tags, Rows], Rows]:
    """Return the rows of the largest cohorts, and the size of every cohort."""
    sizes = np.bincount(table.cohort_codes[table.is_recent])
    largest = np.argsort(-sizes, kind="stable")[:_MAX_COHORT_COUNT]
    groups = {
        table.cohorts[code]: np.flatnonzero(table.is_recent & (table.cohort_codes == code))
        for code in sorted(largest[sizes[largest] > 0].tolist())
    }
    return groups, sizes[sizes > 0]


@contextlib.contextmanager
def _suppress_expiry() -> Iterator[None]:
    try:
        yield
    except ProblemError as error:
        if error.code != ErrorCode.BLEND_EXPIRED:
            raise
