"""Sorts sites into the categories that need an operator's attention.

`silent` and `excluded` follow the replicated state at once. The others describe one closed round.
"""

import asyncio
import itertools
import math
from collections import defaultdict
from collections.abc import Callable, Mapping
from typing import NamedTuple

from protoblend.commit_log.state import ClusterState
from protoblend.node.state.views.dashboard.messages import SiteCategory, SitePage, SiteRow
from protoblend.node.state.views.dashboard.site_checks import SiteMeasures, find_suspects
from protoblend.node.state.views.site_tags import DEVICE_FAULTS, get_cohort, parse_gain
from protoblend.protocol.admin import Cohort
from protoblend.protocol.uploads import MODE_TAG
from protoblend.runtime.tasks import iterate_batches

_SITES_PER_BATCH = 4096


class RoundFindings(NamedTuple):
    """The lists' data for one closed round. It keeps no prototypes in memory."""

    round: int | None
    # For each category, the reason by site, in the order of the list.
    reasons: dict[SiteCategory, dict[str, str]]
    cohorts: dict[str, tuple[str, str]]
    unexamined_site_count: int


NO_FINDINGS = RoundFindings(None, {}, {}, 0)


class SiteLists:
    """Caches the lists until the state or the findings change."""

    def __init__(self) -> None:
        self._lock = asyncio.Lock()
        self._findings = NO_FINDINGS
        self._version: object = None
        self._upload_count: int | None = None
        self._lists: dict[SiteCategory, list[str]] = {}
        # The sites that missed the newest closed round, including those in the open one.
        self._absent_site_ids: list[str] = []

    async def get_page(
        self, state: ClusterState, findings: RoundFindings, category: SiteCategory, rows: slice
    ) -> SitePage:
        async with self._lock:
            await self._update_lists(state, findings)
        site_ids = self._lists.get(category, [])
        return SitePage(
            round=findings.round,
            total_count=len(site_ids),
            sites=[_create_row(state, findings, category, site_id) for site_id in site_ids[rows]],
            category_counts={name: len(sites) for name, sites in self._lists.items()},
            unexamined_site_count=findings.unexamined_site_count,
        )

    async def _update_lists(self, state: ClusterState, findings: RoundFindings) -> None:
        version = state.round, state.admin_request_ids[-1:]
        if version != self._version or findings is not self._findings:
            lists: dict[SiteCategory, list[str]] = {}
            for category, reasons in findings.reasons.items():
                lists[category] = []
                async for batch in iterate_batches(reasons, _SITES_PER_BATCH):
                    lists[category] += filter(state.sites.__contains__, batch)
            lists["excluded"] = await asyncio.to_thread(sorted, state.excluded_sites.copy())
            self._absent_site_ids = await _list_absent_sites(state)
            self._lists, self._version, self._findings = lists, version, findings
            self._upload_count = None
        if (upload_count := state.open_round.upload_count) != self._upload_count:
            silent_site_ids: list[str] = []
            async for batch in iterate_batches(self._absent_site_ids, _SITES_PER_BATCH):
                silent_site_ids += itertools.filterfalse(state.open_round.get_site_receipts, batch)
            self._lists["silent"], self._upload_count = silent_site_ids, upload_count


def examine_round(
    round_number: int,
    site_count: int,
    measures: Mapping[str, SiteMeasures],
    get_enrolled_cohort: Callable[[str], Cohort],
) -> RoundFindings:
    site_ids = sorted(measures)
    measured = [measures[site_id] for site_id in site_ids]
    site_ids_by_mode: dict[str | None, list[str]] = defaultdict(list)
    for site_id in site_ids:
        site_ids_by_mode[measures[site_id].tags.get(MODE_TAG)].append(site_id)
    reasons: dict[SiteCategory, dict[str, str]] = {
        "suspect": find_suspects(measured),
        "device": {
            site_id: reason
            for mode, reason in DEVICE_FAULTS.items()
            for site_id in site_ids_by_mode[mode]
        },
        "isolated": {
            site.site_id: "No site is similar enough, so its blend is empty"
            if site.magnitude is not None
            else "It has no labels, and no peer is like it"
            for site in measured
            if not site.has_peer
        },
        "fallback": _describe_gains(site_ids_by_mode["fallback"], measures),
        "shadow": _describe_gains(site_ids_by_mode["shadow"], measures),
    }
    cohorts = {
        site_id: get_cohort(measures[site_id].tags, get_enrolled_cohort(site_id))
        for site_id in site_ids
    }
    return RoundFindings(round_number, reasons, cohorts, site_count - len(measured))


async def _list_absent_sites(state: ClusterState) -> list[str]:
    """Return the sites with a valid token that missed the newest closed round, latest first."""
    site_ids_by_round: dict[int, list[str]] = defaultdict(list)
    async for batch in iterate_batches(state.sites.copy().items(), _SITES_PER_BATCH):
        for site_id, site in batch:
            latest_round = state.latest_rounds.get(site_id, 0)
            if not site.revoked and latest_round != state.newest_closed_round:
                site_ids_by_round[latest_round].append(site_id)
    rounds = sorted(site_ids_by_round, reverse=True)
    return list(itertools.chain.from_iterable(site_ids_by_round[number] for number in rounds))


def _create_row(
    state: ClusterState, findings: RoundFindings, category: SiteCategory, site_id: str
) -> SiteRow:
    if category == "silent":
        number = state.latest_rounds.get(site_id)
        reason = (
            f"Its last upload was in round {number}" if number else "It has no upload on record"
        )
    elif category == "excluded":
        reason = "It is nobody's peer"
    else:
        reason = findings.reasons[category][site_id]
        if site_id in state.excluded_sites:
            reason += " (excluded)"
    cohort = findings.cohorts.get(site_id) or get_cohort({}, state.get_cohort(site_id))
    return SiteRow(site_id, *cohort, reason)


def _describe_gains(site_ids: list[str], measures: Mapping[str, SiteMeasures]) -> dict[str, str]:
    """Return a sentence for each site, by ascending gain."""
    gains = {
        site_id: math.inf if (gain := parse_gain(measures[site_id].tags)) is None else gain
        for site_id in site_ids
    }
    return {
        site_id: _describe_gain(gains[site_id]) for site_id in sorted(gains, key=gains.__getitem__)
    }


def _describe_gain(gain: float) -> str:
    if gain == math.inf:
        return "It reports no gain yet"
    return f"Blends {'lower' if gain >= 0 else 'raise'} its held-out MAE by {abs(gain):.3g}"
