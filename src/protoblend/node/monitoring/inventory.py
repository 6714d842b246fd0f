"""The enrolled sites, as operators see them."""

import asyncio
import heapq
import itertools

from protoblend.commit_log.state import ClusterState
from protoblend.protocol.admin import SiteDeletion, SiteFilter, SiteSummary

# The sites to handle between two iterations of the event loop: about 3 ms of work.
_SITES_PER_STEP = 2000


def summarize_site(state: ClusterState, site_id: str) -> SiteSummary:
    site = state.sites[site_id]
    cohort = state.cohorts[site.cohort_index]
    return SiteSummary(
        site_id,
        site.revoked,
        site_id in state.excluded_sites,
        state.latest_rounds.get(site_id),
        cohort.room_type,
        cohort.hardware,
    )


async def list_sites(state: ClusterState, site_filter: SiteFilter) -> list[SiteSummary]:
    """Return the matching sites by identifier. One sort of a million would block the loop."""
    site_ids = list(state.sites)
    sorted_runs = []
    for start in range(0, len(site_ids), _SITES_PER_STEP):
        run = site_ids[start : start + _SITES_PER_STEP]
        sorted_runs.append(sorted(s for s in run if _is_match(state, s, site_filter)))
        await asyncio.sleep(0)
    summaries = []
    for index, site_id in enumerate(heapq.merge(*sorted_runs), 1):
        if site_id in state.sites:
            summaries.append(summarize_site(state, site_id))
        if index % _SITES_PER_STEP == 0:
            await asyncio.sleep(0)
    return summaries


def _is_match(state: ClusterState, site_id: str, expected: SiteFilter) -> bool:
    site = state.sites.get(site_id)
    if site is None or not site_id.startswith(expected.prefix):
        return False
    cohort = state.cohorts[site.cohort_index]
    return (
        expected.room_type in (None, cohort.room_type)
        and expected.hardware in (None, cohort.hardware)
        and expected.revoked in (None, site.revoked)
        and expected.excluded in (None, site_id in state.excluded_sites)
        and (expected.silent is None or expected.silent == _is_silent(state, site_id))
    )


def _is_silent(state: ClusterState, site_id: str) -> bool:
    """Return whether the site is in neither the open round nor the newest closed one."""
    is_in_closed_round = state.latest_rounds.get(site_id, 0) == state.newest_closed_round
    return not is_in_closed_round and not state.open_round.get_site_receipts(site_id)


def forecast_expiry(state: ClusterState, site_ids: list[str]) -> SiteDeletion:
    """Return when retention ends the sites' data, if rounds keep to their schedule."""
    # A restore keeps the uploads before its gap in the round numbers, but not `latest_rounds`.
    rounds = [*state.closed_rounds, state.round]
    restored_rounds = [old for old, new in itertools.pairwise(rounds) if new > old + 1]
    latest_rounds = [state.latest_rounds.get(site_id, 0) for site_id in site_ids]
    last_round = max([0, *restored_rounds, *latest_rounds])
    if any(map(state.open_round.get_site_receipts, site_ids)):
        last_round = state.round
    if last_round not in rounds:
        return SiteDeletion()
    later_count = len(rounds) - 1 - rounds.index(last_round)
    settings = state.settings

    def get_expiry_time(retention_rounds: int) -> float:
        seconds = max(retention_rounds - later_count, 0) * settings.round_interval_seconds
        return state.open_round.record.closes_at + seconds

    deletion = SiteDeletion(receipts_expire_at=get_expiry_time(settings.receipt_retention_rounds))
    if last_round >= state.oldest_upload_round:
        deletion.uploads_expire_at = get_expiry_time(settings.upload_retention_rounds)
    return deletion
