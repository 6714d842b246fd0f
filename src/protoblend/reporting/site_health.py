"""Pages through the health of the sites in a site table."""

import asyncio
import functools
from collections.abc import Callable, Sequence

import numpy as np
from numpy.typing import NDArray

from protoblend.control.state.machine import ClusterState
from protoblend.protocol.site_health import HealthFilter, HealthPage, SiteHealth
from protoblend.protocol.site_settings import Cohort, SiteSettings
from protoblend.reporting import inventory
from protoblend.reporting.site_table import Mask, SiteTable
from protoblend.reporting.site_tags import match_cohort
from protoblend.rounds.index import Rows

# The sites to handle between two iterations of the event loop: about 3 ms of work.
_SITES_PER_STEP = 1000


async def read_health_page(
    state: ClusterState, table: SiteTable, expected: HealthFilter, start: str, limit: int
) -> HealthPage:
    """Return the first `limit` matching sites whose identifier is not below `start`."""
    rows, is_pending = await asyncio.to_thread(_select_rows, table, state.cohorts, expected, start)
    is_match = inventory.create_predicate(state, expected, compares_cohorts=False)
    sites: list[SiteHealth] = []
    for offset in range(0, len(rows), _SITES_PER_STEP):
        step = rows[offset : offset + _SITES_PER_STEP]
        step = step[[is_match(site_id.decode()) for site_id in table.sites.site_ids[step].tolist()]]
        sites += _describe_sites(table, state.cohorts, step, is_pending)
        if len(sites) > limit:
            return HealthPage(table.round or None, sites[:limit], sites[limit].site_id)
        await asyncio.sleep(0)
    return HealthPage(table.round or None, sites, None)


def _select_rows(
    table: SiteTable, all_settings: Sequence[SiteSettings], expected: HealthFilter, start: str
) -> tuple[Rows, Mask]:
    """Return the rows that match the filters that have a column, and which sites are pending."""
    sites, profiles = table.sites, table.profiles
    # Each distinct pair of a profile and settings is evaluated once.
    keys = table.summaries["profile"].astype(np.int64) << 32 | sites.cohort_indices
    unique_keys = np.unique(keys, return_counts=True)[0]
    pairs = [(profiles[key >> 32], all_settings[key & 0xFFFFFFFF]) for key in unique_keys.tolist()]
    codes = np.searchsorted(unique_keys, keys)

    def map_pairs(function: Callable[[SiteSettings, str, str], int]) -> NDArray[np.int64]:
        values = [function(settings, item.room_type, item.hardware) for item, settings in pairs]
        return np.array(values, np.int64).take(codes)

    digests = table.scores["settings_digest"]
    is_pending = sites.has_token & np.where(
        digests > 0,
        digests != map_pairs(lambda settings, *_: settings.compute_digest()),
        map_pairs(_exceeds_tags) > 0,
    )
    is_selected = map_pairs(functools.partial(_has_cohort, expected)) > 0
    if expected.pending is not None:
        is_selected &= is_pending == expected.pending
    is_selected &= sites.site_ids >= start.encode(errors="replace")
    return np.flatnonzero(is_selected), is_pending


def _exceeds_tags(settings: SiteSettings, room_type: str, hardware: str) -> bool:
    """Return whether a client that reports no settings lacks some, to judge by its tags."""
    cohort = Cohort(room_type, hardware)
    has_other_tag = not match_cohort(settings.room_type or None, settings.hardware or None, cohort)
    return has_other_tag or bool(settings.mode or settings.capacity or settings.other_tags)


def _has_cohort(
    expected: HealthFilter, settings: SiteSettings, room_type: str, hardware: str
) -> bool:
    cohort = Cohort(settings.room_type or room_type, settings.hardware or hardware)
    return match_cohort(expected.room_type, expected.hardware, cohort)


def _describe_sites(
    table: SiteTable, all_settings: Sequence[SiteSettings], rows: Rows, is_pending: Mask
) -> list[SiteHealth]:
    sites, summaries, scores = table.sites, table.summaries[rows], table.scores[rows]
    columns = zip(
        sites.site_ids[rows].tolist(),
        sites.has_token[rows].tolist(),
        sites.is_excluded[rows].tolist(),
        sites.latest_rounds[rows].tolist(),
        map(all_settings.__getitem__, sites.cohort_indices[rows].tolist()),
        map(table.profiles.__getitem__, summaries["profile"].tolist()),
        *(np.where(np.isnan(summaries[key]), None, summaries[key]) for key in ("error", "gain")),  # type: ignore[call-overload]
        scores["label_count"].tolist(),
        scores["version"].tolist(),
        is_pending[rows].tolist(),
        strict=True,
    )
    return [
        SiteHealth(
            site_id.decode(),
            not has_token,
            is_excluded,
            latest_round or None,
            settings.room_type or profile.room_type,
            settings.hardware or profile.hardware,
            status=profile.status or None,
            error=error,
            gain=gain,
            mode=profile.mode or None,
            label_count=label_count if profile.space else None,
            version=version.decode() or None,
            settings=settings,
            has_pending_settings=has_pending_settings,
        )
        for (
            site_id,
            has_token,
            is_excluded,
            latest_round,
            settings,
            profile,
            error,
            gain,
            label_count,
            version,
            has_pending_settings,
        ) in columns
    ]
