"""The enrolled sites, as operators see them."""

import asyncio
import functools
import heapq
import itertools
from collections.abc import AsyncIterator, Callable

import numpy as np

from protoblend.control.state.machine import ClusterState
from protoblend.protocol.admin import SiteDeletion, SiteFilter, SiteSummary
from protoblend.protocol.rounds import MAX_PAYLOAD_AGE_ROUNDS, ROUNDS_PER_DELTA_BASE
from protoblend.reporting.site_tags import match_cohort

# The sites to handle between two iterations of the event loop: about 3 ms of work.
_SITES_PER_STEP = 2000


def summarize_site(state: ClusterState, site_id: str) -> SiteSummary:
    site = state.sites[site_id]
    cohort = state.cohorts[site.cohort_index]
    return SiteSummary(
        site_id,
        site.revoked,
        site_id in state.excluded_sites,
        state.latest_rounds.get_including_restored(site_id) or None,
        cohort.room_type,
        cohort.hardware,
    )


async def iterate_sites(
    state: ClusterState, site_filter: SiteFilter
) -> AsyncIterator[list[SiteSummary]]:
    """Yield the matching sites by identifier. One sort of a million would block the loop."""
    is_match = create_predicate(state, site_filter)
    site_ids = list(state.sites)
    sorted_runs = []
    for start in range(0, len(site_ids), _SITES_PER_STEP):
        sorted_runs.append(
            tuple(sorted(filter(is_match, site_ids[start : start + _SITES_PER_STEP])))
        )
        await asyncio.sleep(0)
    sorted_ids = heapq.merge(*sorted_runs)
    while batch := list(itertools.islice(sorted_ids, _SITES_PER_STEP)):
        yield [summarize_site(state, site_id) for site_id in batch if site_id in state.sites]
        await asyncio.sleep(0)


async def list_room_types(state: ClusterState) -> list[str]:
    """Return those of the sites' settings, and those of the cohorts in the newest report."""
    rows = state.sites.rows
    indexes = np.flatnonzero(np.bincount(rows["cohort_index"][rows["is_enrolled"]])).tolist()
    names = list_reported_room_types(state)
    return sorted(names.union(state.cohorts[index].room_type for index in indexes) - {""})


def list_reported_room_types(state: ClusterState) -> set[str]:
    return {key[0] for period in state.outcomes.rounds[-1:] for key, _ in period.cohorts if key}


def create_predicate(
    state: ClusterState, expected: SiteFilter, *, compares_cohorts: bool = True
) -> Callable[[str], bool]:
    @functools.cache
    def is_cohort_match(index: int) -> bool:
        cohort = state.cohorts[index]
        return match_cohort(expected.room_type, expected.hardware, cohort)

    def is_match(site_id: str) -> bool:
        site = state.sites.get(site_id)
        return (
            site is not None
            and site_id.startswith(expected.prefix)
            and (not compares_cohorts or is_cohort_match(site.cohort_index))
            and expected.revoked in (None, site.revoked)
            and expected.excluded in (None, site_id in state.excluded_sites)
            and (expected.shown_to is None or state.needs_rotation(site_id, expected.shown_to))
            and (expected.silent is None or expected.silent == _is_silent(state, site_id))
        )

    return is_match


def _is_silent(state: ClusterState, site_id: str) -> bool:
    """Return whether the site is in neither the open round nor the newest closed one."""
    latest_round = state.latest_rounds.get_including_restored(site_id)
    is_in_closed_round = latest_round == state.newest_closed_round
    return not is_in_closed_round and not state.open_round.get_site_receipts(site_id)


def _may_be_in_open_round(state: ClusterState, site_id: str) -> bool:
    """A deletion erases the site's latest round, so any round is possible after one."""
    if (site := state.sites.get(site_id)) is None or state.open_round.get_site_receipts(site_id):
        return True
    may_be_enrolled_again = min(site.token_generation, state.min_token_generation) > 1
    return may_be_enrolled_again and not state.latest_rounds.get(site_id)


def get_last_round(state: ClusterState, site_ids: list[str]) -> int:
    """Return the last round that may hold an upload of one of the sites, or 0."""
    if any(_may_be_in_open_round(state, site_id) for site_id in site_ids):
        return state.round
    # A restore keeps the uploads before its gap in the round numbers, but not `latest_rounds`.
    rounds = [*state.referenced_rounds, *state.closed_rounds, state.round]
    restored_rounds = [old for old, new in itertools.pairwise(rounds) if new > old + 1]
    latest_rounds = [state.latest_rounds.get(site_id, 0) for site_id in site_ids]
    return max([0, *restored_rounds, *latest_rounds])


def forecast_expiry(state: ClusterState, last_round: int) -> SiteDeletion:
    """Return by when retention ends the data of `last_round`, if rounds keep to their schedule."""
    stored_rounds = state.list_stored_rounds()
    rounds = [*(number for number, _ in stored_rounds), state.round]
    bases = [closed.manifest_base.number for _, closed in stored_rounds if closed.manifest_base]
    if last_round < min(rounds + bases):
        return SiteDeletion()
    later_count = sum(number > last_round for number in rounds)
    settings = state.settings

    def get_expiry_time(retention_rounds: int) -> float:
        seconds = max(retention_rounds - later_count, 0) * settings.round_interval_seconds
        return state.open_round.record.closes_at + seconds

    # Other sites' unchanged uploads keep a segment and its manifest, and deltas keep their base.
    upload_rounds = settings.upload_retention_rounds
    upload_rounds += min(upload_rounds, MAX_PAYLOAD_AGE_ROUNDS)
    receipt_rounds = max(settings.receipt_retention_rounds, upload_rounds) + ROUNDS_PER_DELTA_BASE
    deletion = SiteDeletion(receipts_expire_at=get_expiry_time(receipt_rounds))
    if last_round >= state.oldest_payload_round:
        deletion.uploads_expire_at = get_expiry_time(upload_rounds)
    return deletion
