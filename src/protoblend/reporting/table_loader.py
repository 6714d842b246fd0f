"""Brings this node's site table up to a closed round, on demand.

Only uploads whose digest has changed are summarized again. See journal/site-table.md.
"""

import asyncio
import contextlib
from collections import defaultdict
from collections.abc import AsyncIterator
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from protoblend.control.state.commands import FEATURE_LEVEL_0_4_0
from protoblend.control.state.machine import ClusterState
from protoblend.control.state.outcomes import DAY_SECONDS
from protoblend.protocol.errors import ProblemError
from protoblend.protocol.sketches import STRATUM, compute_sketch
from protoblend.protocol.uploads import HARDWARE_TAG, ROOM_TYPE_TAG, Upload
from protoblend.reporting.absent_sites import AbsentSites, collect_absent_sites, merge_absent_sites
from protoblend.reporting.cache_file import CacheFile, encode_cache_file
from protoblend.reporting.inventory import list_reported_room_types
from protoblend.reporting.live_nodes import LiveNodes
from protoblend.reporting.restored_rounds import RestoredRounds
from protoblend.reporting.site_table import (
    Enrollment,
    Mask,
    SiteTable,
    TableBuilder,
    match_rows,
    read_enrollment,
)
from protoblend.reporting.summaries import (
    Summaries,
    Summarizer,
    summarize_cohorts,
    summarize_uploads,
)
from protoblend.rounds.index import ReceiptIndex, Rows
from protoblend.rounds.results import RoundResults
from protoblend.rounds.state_copy import StateCopy
from protoblend.runtime.tasks import iterate_batches

_SITES_PER_BATCH = 4096
_NODE_TIMEOUT_SECONDS = 5.0
_STRATUM_MASK = STRATUM.pack_value(-1)


class _Sources(NamedTuple):
    """Identifies the upload behind each summary of a table."""

    rounds: NDArray[np.int64]
    # The first 8 bytes of the digest, or 0 if it is unknown.
    fingerprints: NDArray[np.uint64]


class _Changes(NamedTuple):
    builder: TableBuilder
    sources: _Sources
    is_participating: Mask
    # For each row of the round's index: the table's row, and whether its summary is outdated.
    table_rows: Rows
    is_changed: Mask
    # The table's rows of absent sites whose latest upload has not been summarized.
    outdated_rows: Rows


class TableLoader:
    def __init__(
        self,
        copy: StateCopy,
        results: RoundResults,
        summarizer: Summarizer,
        live_nodes: LiveNodes,
        file: CacheFile[AbsentSites],
    ) -> None:
        self._copy = copy
        self._results = results
        self._summarizer = summarizer
        self._live_nodes = live_nodes
        self._file = file
        self._saved_sites = file.read_content() or AbsentSites()
        # The newest content of `file`, and the state that `prune_file` has compared it with.
        self._file_content = self._saved_sites
        self._pruned_version: object = None
        self._restored_rounds = RestoredRounds(results)
        self._lock = asyncio.Lock()
        self._table: SiteTable | None = None
        self._sources = _Sources(np.empty(0, np.int64), np.empty(0, np.uint64))
        self._registry_version: object = None

    async def load_table(self, round_number: int) -> SiteTable:
        """`round_number` is a closed round, or 0 before the first. Raises `ProblemError`."""
        async with self._lock:
            state, table = self._copy.state, self._table
            version = state.registry_version
            is_current = version == self._registry_version
            if table and is_current and table.round == round_number:
                return table
            index = await self._results.load_index(round_number)
            if (
                table
                and is_current
                and table.round == round_number - 1
                and not await asyncio.to_thread(_has_first_upload, table.sites, index)
            ):
                sites = table.sites
            else:
                sites = await self._load_enrollment()
            changes = await asyncio.to_thread(self._find_changes, round_number, sites, index)
            parts = await self._summarizer.collect_summaries(
                round_number, index, changes.is_changed
            )
            first_recent_round = find_first_recent_round(self._copy.state, round_number)
            absent_parts = await self._summarize_absent_sites(sites, changes)
            room_types = list_reported_room_types(self._copy.state)
            unreliable_sites = self._copy.state.outcomes.get_shortlists().unreliable_sites

            def build_table() -> SiteTable:
                builder = changes.builder
                builder.add_summaries(parts, changes.table_rows)
                builder.add_summaries(absent_parts)
                return builder.build_table(
                    round_number,
                    first_recent_round,
                    changes.is_participating,
                    self._copy.state.cohorts,
                    unreliable_sites,
                    room_types,
                )

            self._table = await asyncio.to_thread(build_table)
            self._sources, self._registry_version = changes.sources, version
            # A younger upload is still there at the next `summarize_expiring_uploads`, unless it
            # has expired under a shorter retention.
            retained_count = round_number + 1 - state.oldest_upload_round
            min_age_rounds = min(state.settings.upload_retention_rounds // 4, retained_count)
            self._file_content = await asyncio.to_thread(
                collect_absent_sites, self._table, min_age_rounds
            )
            self._file.start_write(self._file_content)
            if version != self._copy.state.registry_version:
                # A site may have been deleted since the table's enrollment was read.
                self._pruned_version = None
            return self._table

    async def summarize_expiring_uploads(self) -> None:
        """Load a table twice in each retention period, so that no upload expires unsummarized."""
        state = self._copy.state
        newest_round = state.newest_closed_round or 0
        interval_rounds = state.settings.upload_retention_rounds // 2
        if newest_round >= self._file_content.round + interval_rounds:
            await self.load_table(newest_round)

    async def get_absent_sites(self, _: None = None) -> AbsentSites:
        """Takes no lock, because two nodes that load a table may call each other."""
        return self._file_content

    async def export_absent_sites(self) -> bytes:
        """Merge the files of all live nodes, because even the newest one may lack sites."""
        contents = [self._file_content, *await self._fetch_absent_sites()]
        return await asyncio.to_thread(lambda: encode_cache_file(merge_absent_sites(contents)))

    async def prune_file(self) -> None:
        """Remove deleted sites from the file, also if another site now has their identifier.

        `load_table` does not suffice, because a node may not call it for days.
        """
        async with self._lock:
            state, content = self._copy.state, None
            version = state.admin_request_ids[-1:]
            if self._file_content.site_ids and version != self._pruned_version:
                get_round, rounds = state.latest_rounds.get_including_restored, list[int]()
                async for batch in iterate_batches(self._file_content.site_ids, _SITES_PER_BATCH):
                    rounds += (get_round(site_id.decode()) for site_id in batch)
                content = await asyncio.to_thread(self._file_content.remove_sites, rounds)
                self._pruned_version = version
            if content is None and not self._file.has_failed_write:
                return
            self._file_content = content or self._file_content
            write = self._file.start_write(self._file_content)
        await asyncio.wrap_future(write)

    async def _fetch_absent_sites(self) -> list[AbsentSites]:
        if self._copy.state.feature_level < FEATURE_LEVEL_0_4_0:
            return []
        responses = await self._live_nodes.call_all(
            "read-absent-sites", None, AbsentSites, _NODE_TIMEOUT_SECONDS
        )
        return list(responses.values())

    async def _load_enrollment(self) -> Enrollment:
        state = self._copy.state
        sites = await read_enrollment(state)
        return await self._restored_rounds.add_latest_rounds(state, sites)

    def _find_changes(self, round_number: int, sites: Enrollment, index: ReceiptIndex) -> _Changes:
        previous, row_count = self._table, len(sites.site_ids)
        if previous is None:
            previous_rows = np.full(row_count, -1)
        elif previous.sites is sites:
            previous_rows = np.arange(row_count)
        else:
            previous_rows = match_rows(previous.sites.site_ids, sites.site_ids)
            # A site that was deleted and enrolled again has no summary.
            previous_rows[sites.latest_rounds == 0] = -1
        # Row -1 selects the padding.
        sources = _Sources(*(np.pad(column, (0, 1))[previous_rows] for column in self._sources))

        table_rows = match_rows(sites.site_ids, index.site_ids)
        # Row -1 selects the padding. A site without a round has the identifier of a deleted one.
        is_enrolled = np.pad(sites.latest_rounds, (0, 1))[table_rows] > 0
        rows = table_rows[is_enrolled]
        fingerprints = index.digests.view(np.uint64)[:: index.digests.itemsize // 8][is_enrolled]
        is_changed = is_enrolled.copy()
        is_changed[is_enrolled] = sources.fingerprints[rows] != fingerprints
        sources.rounds[rows], sources.fingerprints[rows] = round_number, fingerprints

        is_participating = np.zeros(row_count, bool)
        is_participating[rows] = True
        latest_rounds = np.maximum(sites.latest_rounds, round_number * is_participating)
        outdated_rows = np.flatnonzero(~is_participating & (sources.rounds < latest_rounds))
        sources.rounds[outdated_rows] = latest_rounds[outdated_rows]
        sources.fingerprints[outdated_rows] = 0
        builder = TableBuilder(sites._replace(latest_rounds=latest_rounds), previous, previous_rows)
        return _Changes(builder, sources, is_participating, table_rows, is_changed, outdated_rows)

    async def _summarize_absent_sites(
        self, sites: Enrollment, changes: _Changes
    ) -> list[Summaries]:
        state, parts, is_missing = self._copy.state, [], np.ones(len(sites.site_ids), bool)
        rows = changes.outdated_rows
        async for uploads in self._iterate_latest_uploads(sites, rows):
            upload_rows = match_rows(sites.site_ids, np.array(list(uploads), np.bytes_))
            parts.append(summarize_uploads(upload_rows, uploads.values()))
            is_missing[upload_rows] = False

        def add_summaries(content: AbsentSites) -> None:
            parts.append(saved := content.select_summaries(sites, rows[is_missing[rows]]))
            is_missing[np.frombuffer(saved.rows, "<i8")] = False

        add_summaries(self._saved_sites)
        if is_missing[rows].any():
            for content in (contents := await self._fetch_absent_sites()):
                add_summaries(content)
            if len(contents) < len(self._live_nodes.list_addresses()):
                # The next table asks again for these rows.
                changes.sources.rounds[rows[is_missing[rows]]] = 0
        rows = rows[is_missing[rows]]
        if len(rows := rows[~_select_pooled_rounds(state, sites.latest_rounds[rows])]):
            # The sketch outlives the upload, and has a hash of its tags.
            cohorts = _index_known_cohorts(state)
            async for batch in iterate_batches(rows, _SITES_PER_BATCH):
                found = {
                    row: cohort
                    for row in batch
                    if (latest := state.latest_uploads.get_upload(sites.site_ids[row].decode()))
                    and (cohort := cohorts.get(latest.sketch & _STRATUM_MASK))
                }
                parts.append(summarize_cohorts(np.array(list(found)), list(found.values())))
        return parts

    async def _iterate_latest_uploads(
        self, sites: Enrollment, rows: Rows
    ) -> AsyncIterator[dict[str, Upload]]:
        state, site_ids = self._copy.state, list[str]()
        restored_ids: dict[int, list[str]] = defaultdict(list)
        async for batch in iterate_batches(rows, _SITES_PER_BATCH):
            for row in batch:
                if state.latest_rounds.get(site_id := sites.site_ids[row].decode()):
                    site_ids.append(site_id)
                else:
                    restored_ids[int(sites.latest_rounds[row])].append(site_id)
        async for uploads in self._results.iterate_latest_uploads(state, site_ids):
            yield uploads
        for round_number, site_ids in restored_ids.items():
            with contextlib.suppress(ProblemError):
                index = await self._results.load_index(round_number)
                async for batch_ids in iterate_batches(site_ids, _SITES_PER_BATCH):
                    index_rows = index.find_rows(batch_ids)
                    async for uploads in self._results.iterate_uploads(index, index_rows):
                        yield uploads


def find_first_recent_round(state: ClusterState, round_number: int) -> int:
    """Return the first round that closed within a day before `round_number` did."""
    if (closed := state.closed_rounds.get(round_number)) is None:
        return max(round_number, 1)
    start_time = closed.closed_at - DAY_SECONDS
    # Short rounds expire within a day, and then only the outcome history has their times.
    periods = state.outcomes.list_periods()
    return min(
        next(n for n, item in state.closed_rounds.items() if item.closed_at >= start_time),
        next((p.first_round for p in periods if p.first_closed_at >= start_time), round_number),
    )


def _has_first_upload(sites: Enrollment, index: ReceiptIndex) -> bool:
    """Only a newer enrollment tells whether such an upload is that of a deleted site."""
    return bool((match_rows(index.site_ids, sites.site_ids[sites.latest_rounds == 0]) >= 0).any())


def _select_pooled_rounds(state: ClusterState, rounds: NDArray[np.int64]) -> Mask:
    """Return whether pooled cohorts existed in each round. Their hashes may equal any other."""
    is_pooled = np.zeros(len(rounds), bool)
    for period in state.outcomes.list_periods() if len(rounds) else ():
        if any(key is None for key, _ in period.cohorts):
            is_pooled |= (period.first_round <= rounds) & (rounds <= period.last_round)
    return is_pooled


def _index_known_cohorts(state: ClusterState) -> dict[int, tuple[str, str] | None]:
    """Return the history's cohorts by the `STRATUM` bits of a sketch, or None on a collision."""
    cohorts: dict[int, tuple[str, str] | None] = {}
    for key in {key for item in state.outcomes.list_periods() for key, _ in item.cohorts if key}:
        tags = {
            name: tag for name, tag in zip((ROOM_TYPE_TAG, HARDWARE_TAG), key, strict=True) if tag
        }
        stratum = compute_sketch(Upload("", 0, (), (), b"", tags)) & _STRATUM_MASK
        cohorts[stratum] = None if stratum in cohorts else key
    return cohorts
