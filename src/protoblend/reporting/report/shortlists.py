"""Selects the sites that a round's report names.

A node cannot summarize an upload that expired before it started. Such a site keeps its entries of
the stored lists until it returns, or has been absent for a day.
"""

import asyncio
import contextlib

import msgspec
import numpy as np

from protoblend.control.state.machine import ClusterState
from protoblend.control.state.outcomes import Shortlists
from protoblend.protocol.errors import ProblemError
from protoblend.protocol.reports import UnreliableSite
from protoblend.reporting.reliability import (
    describe_unreliable_site,
    rank_unreliable_sites,
    select_unreliable_sites,
)
from protoblend.reporting.report.visits import VISIT_COUNT, plan_visits
from protoblend.reporting.site_table import Mask, SiteTable, match_rows
from protoblend.reporting.table_loader import TableLoader

_MAX_UNRELIABLE_SITE_COUNT = 20


def build_shortlists(table: SiteTable, previous: SiteTable, stored: Shortlists) -> Shortlists:
    """`previous` and `stored` are the table and the lists of the last summarized round."""
    rows = rank_unreliable_sites(table)
    unreliable_sites = [
        UnreliableSite(
            table.get_site_id(row), *table.get_cohort(row), describe_unreliable_site(table, row)
        )
        for row in rows[:_MAX_UNRELIABLE_SITE_COUNT]
    ]
    # The stored count also has sites that are in neither the stored list nor `previous`.
    was_unrated = np.append(_select_unrated_sites(previous), False)
    returned_count = was_unrated[
        match_rows(previous.sites.site_ids, table.sites.site_ids[rows])
    ].sum()
    unlisted_count = stored.unreliable_site_count - len(rank_unreliable_sites(previous))
    unlisted_count = np.clip(unlisted_count - returned_count, 0, _select_unrated_sites(table).sum())

    is_kept = np.append(table.select_expired_sites() & ~table.sites.is_excluded, False)
    visit_rows = table.find_rows(visit.site_id for visit in stored.visits)
    visits = [visit for visit, row in zip(stored.visits, visit_rows, strict=True) if is_kept[row]]
    visits = sorted(visits + plan_visits(table), key=lambda visit: -visit.score)[:VISIT_COUNT]
    return Shortlists(visits, unreliable_sites, len(rows) + int(unlisted_count))


def select_shortlists(state: ClusterState) -> Shortlists:
    """Remove the listed sites that were excluded or revoked after their round was summarized."""
    stored = state.outcomes.get_shortlists()
    sites = [site for site in stored.unreliable_sites if state.has_token(site.site_id)]
    removed_count = len(stored.unreliable_sites) - len(sites)
    return msgspec.structs.replace(
        stored,
        visits=[visit for visit in stored.visits if state.is_shared(visit.site_id)],
        unreliable_sites=sites,
        unreliable_site_count=stored.unreliable_site_count - removed_count,
    )


async def load_shortlists(state: ClusterState, tables: TableLoader) -> Shortlists:
    """Like `select_shortlists`, but also count the revocations of sites that are not listed."""
    selected = select_shortlists(state)
    is_complete = selected.unreliable_site_count == len(selected.unreliable_sites)
    if not is_complete and selected.revision != state.change_revisions.current:
        # The dashboard's list has the same table. Its round may be lost.
        with contextlib.suppress(ProblemError):
            table = await tables.load_table(state.newest_closed_round or 0)
            lists = await asyncio.to_thread(build_shortlists, table, table, selected)
            return msgspec.structs.replace(
                selected,
                unreliable_sites=lists.unreliable_sites,
                unreliable_site_count=lists.unreliable_site_count,
            )
    return selected


def _select_unrated_sites(table: SiteTable) -> Mask:
    return table.select_expired_sites() & ~select_unreliable_sites(table)
