"""The summaries of absent sites, which a node saves because their uploads may expire."""

from typing import Literal

import msgspec
import numpy as np

from protoblend.node.state.rounds.index import Rows
from protoblend.node.state.views.site_table import Enrollment, SiteTable, match_rows
from protoblend.node.state.views.summaries import SUMMARY, Profile, Summaries

ABSENT_SITES_FILE = "absent-sites"


class AbsentSites(msgspec.Struct, kw_only=True):
    format_version: Literal[1] = 1
    # Sorted. For each, the round of its latest upload, and a `SUMMARY` of it in `records`.
    site_ids: list[bytes] = []
    rounds: bytes = b""
    records: bytes = b""
    profiles: list[Profile] = []

    def select_summaries(self, sites: Enrollment, rows: Rows) -> Summaries:
        """Return the summaries of those `rows` of `sites` that have no later upload."""
        indexes = match_rows(np.array(self.site_ids, np.bytes_), sites.site_ids[rows])
        rows, indexes = rows[indexes >= 0], indexes[indexes >= 0]
        is_latest = np.frombuffer(self.rounds, "<i8")[indexes] == sites.latest_rounds[rows]
        records = np.frombuffer(self.records, SUMMARY)[indexes[is_latest]]
        return Summaries(rows[is_latest].astype("<i8").tobytes(), records.tobytes(), self.profiles)


def collect_absent_sites(table: SiteTable) -> AbsentSites:
    is_selected = table.is_recent & ~table.is_participating & ~table.select_expired_sites()
    return AbsentSites(
        site_ids=table.sites.site_ids[is_selected].tolist(),
        rounds=table.sites.latest_rounds[is_selected].astype("<i8").tobytes(),
        records=table.summaries[is_selected].tobytes(),
        profiles=table.profiles,
    )
