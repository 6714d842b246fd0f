"""The summaries of absent sites, which a node saves because their uploads may expire."""

from typing import Literal

import msgspec
import numpy as np
from numpy.typing import NDArray

from protoblend.reporting.site_table import Enrollment, Mask, SiteTable, match_rows
from protoblend.reporting.summaries import SUMMARY, Profile, Summaries, decode_scores
from protoblend.rounds.index import Rows


class AbsentSites(msgspec.Struct, kw_only=True):
    format_version: Literal[1] = 1
    # Sorted. For each, the round of its latest upload, and a `SUMMARY` of it in `records`.
    site_ids: list[bytes] = []
    rounds: bytes = b""
    records: bytes = b""
    profiles: list[Profile] = []
    # A `SCORES` for each site. Empty in a file of release 0.3.1.
    scores: bytes = b""
    # The round of the table that they are from. 0 in a file of release 0.4.0 or earlier.
    round: int = 0

    def select_summaries(self, sites: Enrollment, rows: Rows) -> Summaries:
        """Return the summaries of those `rows` of `sites` that have no later upload."""
        indexes = match_rows(np.array(self.site_ids, np.bytes_), sites.site_ids[rows])
        rows, indexes = rows[indexes >= 0], indexes[indexes >= 0]
        is_latest = np.frombuffer(self.rounds, "<i8")[indexes] == sites.latest_rounds[rows]
        records = np.frombuffer(self.records, SUMMARY)[indexes[is_latest]]
        scores = decode_scores(self.scores, len(self.site_ids))[indexes[is_latest]]
        row_bytes = rows[is_latest].astype("<i8").tobytes()
        return Summaries(row_bytes, records.tobytes(), self.profiles, scores.tobytes())

    def remove_sites(self, latest_rounds: list[int]) -> "AbsentSites | None":
        """Remove the sites that have another latest round. Return None if no site is removed."""
        rounds = np.frombuffer(self.rounds, "<i8")
        if (is_kept := rounds == latest_rounds).all():
            return None
        site_ids, records = np.array(self.site_ids, np.bytes_), np.frombuffer(self.records, SUMMARY)
        scores = decode_scores(self.scores, len(site_ids))
        return _select_sites(is_kept, site_ids, rounds, records, scores, self.profiles, self.round)


def collect_absent_sites(table: SiteTable, min_age_rounds: int = 0) -> AbsentSites:
    is_selected = ~table.is_participating & table.select_sites(lambda profile: profile.space != "")
    is_selected &= table.sites.latest_rounds <= table.round - min_age_rounds
    site_ids, rounds = table.sites.site_ids, table.sites.latest_rounds
    return _select_sites(
        is_selected, site_ids, rounds, table.summaries, table.scores, table.profiles, table.round
    )


def merge_absent_sites(contents: list[AbsentSites]) -> AbsentSites:
    """Return the summary with the highest round of each site in any of `contents`."""
    contents = sorted(contents, key=lambda content: content.round)
    profiles, parts = list[Profile](), []
    for content in contents:
        parts.append(part := np.frombuffer(content.records, SUMMARY).copy())
        part["profile"] += len(profiles)
        profiles += content.profiles
    site_ids = np.array([key for content in contents for key in content.site_ids], np.bytes_)
    rounds = np.frombuffer(b"".join(content.rounds for content in contents), "<i8")
    scores = np.concatenate([decode_scores(item.scores, len(item.site_ids)) for item in contents])
    order = np.lexsort((rounds, site_ids))[::-1]
    rows = order[np.unique(site_ids[order], return_index=True)[1]]
    records, round_number = np.concatenate(parts), contents[-1].round
    return _select_sites(rows, site_ids, rounds, records, scores, profiles, round_number)


def _select_sites(
    selection: Mask | Rows,
    site_ids: NDArray[np.bytes_],
    rounds: NDArray[np.int64],
    records: NDArray[np.void],
    scores: NDArray[np.void],
    profiles: list[Profile],
    round_number: int,
) -> AbsentSites:
    """Keep only the profiles of the selected sites, because a profile holds a site's tags."""
    records = records[selection]
    codes, records["profile"] = np.unique(records["profile"], return_inverse=True)
    return AbsentSites(
        site_ids=site_ids[selection].tolist(),
        rounds=rounds[selection].astype("<i8").tobytes(),
        records=records.tobytes(),
        profiles=[profiles[code] for code in codes.tolist()],
        scores=scores[selection].tobytes(),
        round=round_number,
    )
