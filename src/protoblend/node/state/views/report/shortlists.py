"""Selects the sites that a round's report names.

A node cannot summarize an upload that expired before it started. Such a site keeps its entries of
the stored lists until it returns, or has been absent for a day.
"""

import numpy as np

from protoblend.commit_log.outcomes import Shortlists
from protoblend.node.state.views.reliability import (
    describe_unreliable_site,
    rank_unreliable_sites,
    select_unreliable_sites,
)
from protoblend.node.state.views.report.visits import VISIT_COUNT, plan_visits
from protoblend.node.state.views.site_table import Mask, SiteTable, match_rows
from protoblend.protocol.reports import UnreliableSite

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


def _select_unrated_sites(table: SiteTable) -> Mask:
    return table.select_expired_sites() & ~select_unreliable_sites(table)
