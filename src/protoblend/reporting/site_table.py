"""One row for each enrolled site, with the summary of its latest upload. No I/O.

A table is never changed once it is built, so a thread may read it.
"""

import asyncio
from collections import Counter
from collections.abc import Callable, Container, Hashable, Iterable, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from protoblend.control.state.machine import ClusterState
from protoblend.protocol.admin import Cohort
from protoblend.protocol.reports import UnreliableSite
from protoblend.protocol.uploads import HARDWARE_TAG, ROOM_TYPE_TAG
from protoblend.reporting.site_scores import create_unknown_scores
from protoblend.reporting.site_tags import choose_spellings, get_cohort
from protoblend.reporting.summaries import SUMMARY, Profile, Summaries, decode_scores
from protoblend.rounds.index import Rows

Mask = NDArray[np.bool_]


class Enrollment(NamedTuple):
    """The replicated state's columns."""

    site_ids: NDArray[np.bytes_]
    cohort_indices: NDArray[np.int32]
    has_token: Mask
    is_excluded: Mask
    # 0 if the site has taken part in no round.
    latest_rounds: NDArray[np.int64]
    # Whether the site has its first token, so that no deleted site has had its identifier.
    has_first_token: Mask | bool = True


class SiteTable(NamedTuple):
    """The fleet at the close of `round`, sorted by site."""

    round: int
    sites: Enrollment
    is_participating: Mask
    # Whether the site has a valid token, and took part in a round of the last day.
    is_recent: Mask
    summaries: NDArray[np.void]
    scores: NDArray[np.void]
    profiles: list[Profile]
    # Indices into `cohorts`, which is sorted.
    cohort_codes: NDArray[np.int32]
    cohorts: list[tuple[str, str]]
    # By row, why the last report lists a site of `select_expired_sites` as unreliable. Worst first.
    stored_reasons: dict[int, str]

    def get_site_id(self, row: int) -> str:
        return bytes.decode(self.sites.site_ids[row])

    def find_rows(self, site_ids: Iterable[str]) -> Rows:
        """Return the row of each site, or -1."""
        return match_rows(self.sites.site_ids, np.array(list(site_ids), np.bytes_))

    def get_cohort(self, row: int) -> tuple[str, str]:
        return self.cohorts[int(self.cohort_codes[row])]

    def get_profile(self, row: int) -> Profile:
        return self.profiles[int(self.summaries["profile"][row])]

    def select_sites(self, predicate: Callable[[Profile], bool]) -> Mask:
        return np.fromiter(map(predicate, self.profiles), bool).take(self.summaries["profile"])

    def select_known_sites(self) -> Mask:
        """Return the participants, and the sites with a valid token and a summarized upload."""
        has_upload = self.select_sites(lambda profile: profile.space != "")
        return self.is_participating | (self.sites.has_token & has_upload)

    def select_expired_sites(self) -> Mask:
        """Return the sites of the last day whose upload this node could no longer read."""
        return self.is_recent & self.select_sites(lambda profile: not profile.space)

    def number_profiles(self, get_key: Callable[[Profile], Hashable]) -> Rows:
        """Return a number for each site, which is equal where the keys of the profiles are."""
        codes: dict[Hashable, int] = {}
        numbers = [codes.setdefault(get_key(profile), len(codes)) for profile in self.profiles]
        return np.array(numbers, np.intp).take(self.summaries["profile"])


async def read_enrollment(state: ClusterState) -> Enrollment:
    """Return the sites that are enrolled at the time of the call, sorted by identifier."""
    rows, interner = state.sites.rows, state.sites.names.sites
    is_excluded = np.zeros(len(rows), bool)
    is_excluded[state.sites.find_sites(state.excluded_sites)] = True
    latest_rounds = np.abs(state.latest_rounds.rows["round"])
    columns = rows["cohort_index"].copy(), ~rows["revoked"], is_excluded, latest_rounds
    sites, has_first_token = np.flatnonzero(rows["is_enrolled"]), rows["token_generation"] == 1

    def sort_columns() -> Enrollment:
        site_ids = interner.encode_values(sites)
        order = np.argsort(site_ids, kind="stable")
        values = (column.take(sites[order]) for column in (*columns, has_first_token))
        return Enrollment(site_ids.take(order), *values)

    return await asyncio.to_thread(sort_columns)


def match_rows(sorted_ids: NDArray[np.bytes_], site_ids: NDArray[np.bytes_]) -> Rows:
    """Return the index of each of `site_ids` in `sorted_ids`, or -1."""
    if not len(sorted_ids):
        return np.full(len(site_ids), -1)
    # With keys of another width, NumPy would convert all of `sorted_ids`.
    rows = np.searchsorted(sorted_ids, site_ids.astype(sorted_ids.dtype, copy=False))
    return np.where(sorted_ids.take(rows, mode="clip") == site_ids, rows, -1)


class TableBuilder:
    """Starts from the summaries of `previous`. `previous_rows` maps each row to its row there."""

    def __init__(self, sites: Enrollment, previous: SiteTable | None, previous_rows: Rows) -> None:
        self._sites = sites
        self._summaries = np.zeros(len(sites.site_ids), SUMMARY)
        self._summaries["gain"] = self._summaries["error"] = np.nan
        self._scores = create_unknown_scores(len(sites.site_ids))
        profiles = previous.profiles if previous else [Profile()]
        self._codes = {profile: code for code, profile in enumerate(profiles)}
        if previous:
            rows = np.flatnonzero(previous_rows >= 0)
            sources = previous_rows[rows]
            # NumPy holds the GIL while it copies whole records.
            for name in SUMMARY.names or ():
                self._summaries[name][rows] = previous.summaries[name][sources]
            for name in self._scores.dtype.names or ():
                self._scores[name][rows] = previous.scores[name][sources]

    def add_summaries(self, parts: list[Summaries], table_rows: Rows | None = None) -> None:
        """`table_rows` maps the rows of `parts` to those of the table, if they differ."""
        for part in parts:
            codes = [self._codes.setdefault(item, len(self._codes)) for item in part.profiles]
            records = np.frombuffer(part.records, SUMMARY).copy()
            records["profile"] = np.array(codes, np.int32)[records["profile"]]
            rows = np.frombuffer(part.rows, "<i8")
            rows = rows if table_rows is None else table_rows[rows]
            self._summaries[rows] = records
            self._scores[rows] = decode_scores(part.scores, len(rows))

    def build_table(
        self,
        round_number: int,
        first_recent_round: int,
        is_participating: Mask,
        enrolled_cohorts: Sequence[Cohort],
        unreliable_sites: Sequence[UnreliableSite] = (),
        reported_room_types: Container[str] = (),
    ) -> SiteTable:
        profiles = self._drop_unused_profiles()
        # Each distinct pair of a profile and an enrolled cohort is resolved once.
        shape = len(profiles), len(enrolled_cohorts)
        keys = np.ravel_multi_index((self._summaries["profile"], self._sites.cohort_indices), shape)
        unique_keys, key_counts = np.unique(keys, return_counts=True)
        resolved = [
            _resolve_cohort(profiles[key // shape[1]], enrolled_cohorts[key % shape[1]])
            for key in unique_keys.tolist()
        ]
        site_counts = Counter[str]()
        for (room_type, _), count in zip(resolved, key_counts.tolist(), strict=True):
            site_counts[room_type] += count
        spellings = choose_spellings(site_counts, reported_room_types)
        resolved = [(spellings[room_type], hardware) for room_type, hardware in resolved]
        codes = {cohort: code for code, cohort in enumerate(sorted(set(resolved)))}
        key_codes = np.array([codes[cohort] for cohort in resolved], np.int32)
        table = SiteTable(
            round_number,
            self._sites,
            is_participating,
            self._sites.has_token & (self._sites.latest_rounds >= first_recent_round),
            self._summaries,
            self._scores,
            profiles,
            key_codes.take(np.searchsorted(unique_keys, keys)),
            list(codes),
            {},
        )
        is_expired = table.select_expired_sites()
        rows = table.find_rows(site.site_id for site in unreliable_sites).tolist()
        for row, site in zip(rows, unreliable_sites, strict=True):
            if row >= 0 and is_expired[row]:
                table.stored_reasons[row] = site.reason
        return table

    def _drop_unused_profiles(self) -> list[Profile]:
        """Bound the memory of a fleet whose tags keep changing. Code 0 stays the empty profile."""
        is_used = np.bincount(self._summaries["profile"], minlength=len(self._codes)) > 0
        is_used[0] = True
        self._summaries["profile"] = (np.cumsum(is_used) - 1).take(self._summaries["profile"])
        return [profile for profile, code in self._codes.items() if is_used[code]]


def _resolve_cohort(profile: Profile, enrolled: Cohort) -> tuple[str, str]:
    return get_cohort({ROOM_TYPE_TAG: profile.room_type, HARDWARE_TAG: profile.hardware}, enrolled)
