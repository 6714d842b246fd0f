"""Loads what a node needs of a round: the index, the reference set and single sites' uploads.

While a round is open, the node prefetches the likely references and its own and standby shards, so
that a close waits for little I/O. A prefetch only saves time: whatever it missed is read on demand.
An index holds its uploads, and takes the unchanged ones from the previous round's index. So each is
read and described only once. See journal/sharded-inputs.md.
"""

import asyncio
import collections
import contextlib
import logging
import math
import time
from collections.abc import AsyncIterator, Callable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from protoblend.aggregation import (
    SUPPORTED_ALGORITHM_VERSIONS,
    PreparedRound,
    UploadColumns,
    describe_uploads,
    predict_references,
    select_references,
    verify_version_once,
)
from protoblend.control.archive.manifests import ReceiptArchive
from protoblend.control.archive.reader import LostRecordsError
from protoblend.control.state.receipts import RoundReceipts
from protoblend.protocol.errors import ProblemError, UnavailableError
from protoblend.protocol.parameters import FIRST_REFERENCE_VERSION, REFERENCE_COUNT_PARAMETER
from protoblend.protocol.rounds import Manifest, ReceiptColumns, RoundRecord
from protoblend.protocol.sketches import SPACE
from protoblend.protocol.uploads import decode_canonical
from protoblend.rounds.errors import LostUploadError, create_blend_expired_error
from protoblend.rounds.index import (
    ReceiptIndex,
    Rows,
    SiteIds,
    convert_columns,
    merge_indexes,
)
from protoblend.rounds.shards import NO_SHARDS, OWNER_RANK, STANDBY_RANK, ShardMask, ShardRanks
from protoblend.rounds.state_copy import StateCopy
from protoblend.runtime.tasks import release_gradually, spawn_task

logger = logging.getLogger(__name__)

_RECEIPTS_PER_STEP = 16384
_UPLOADS_PER_STEP = 1024
# After a restart, a step mostly waits for the busy event loops of two nodes.
_CONCURRENT_STEP_COUNT = 3
# The shards are looked up again after this many, because a node that starts first owns them all.
_MAX_UPLOADS_PER_PREFETCH = 32768
# Holding a fleet of this size whole costs little, and spares a read for each site of another node.
_MAX_SITE_COUNT_HELD_WHOLE = 16384
# A replaced upload or an exclusion can add a reference.
_REFERENCE_MARGIN = 1.2
_PRELOAD_REFERENCE_MARGIN = 1.05
# Prefetches are a second apart, or use 1% of a core, and become more frequent near the close.
_PREFETCH_INTERVAL_SECONDS = 1.0
_MIN_PREFETCH_INTERVAL_SECONDS = 0.05
# An upload that an aggregator lacks is usually on its way, and a fetch would double the traffic of
# a link that is already slow. So it asks other nodes only this often, and this near the close.
_REMOTE_PREFETCH_INTERVAL_SECONDS = 10.0
_PREFETCH_DUTY_CYCLE = 0.01
_PREFETCH_FRACTION_UNTIL_CLOSE = 0.25
# A site that has replaced its upload will probably do so again. So such uploads are prefetched only
# this long before the close: a margin, and a generous time for each.
_REPLACEMENT_MARGIN_SECONDS = 2.0
_SECONDS_PER_REPLACEMENT = 0.0002
# If this many references must be read, up to this multiple of other uploads is read with them.
_MIN_SINGLE_PASS_COUNT = 16384
_MAX_SINGLE_PASS_RATIO = 4
# After a close, the job takes the uploads that no prefetch saw from the round before.
_PREVIOUS_INDEX_SECONDS = 30.0


class RoundData(NamedTuple):
    """Everything that a closed round's blends depend on, besides each site's own upload."""

    record: RoundRecord
    receipts: ReceiptIndex
    references: UploadColumns
    input_digest: str
    # The site of one lost reference, by its sketch's `SPACE`. Those spaces must not be computed.
    lost_spaces: dict[int, str]

    def prepare(self, thread_count: int) -> PreparedRound:
        """Return the round, prepared for the kernel. Blocking."""
        verify_version_once(self.record.algorithm_version)
        return PreparedRound.from_references(
            self.record, self.references, self.input_digest, thread_count
        )


class _PartialIndex(NamedTuple):
    source: RoundReceipts | Manifest
    row_count: int
    receipts: ReceiptIndex


class RoundInputs:
    def __init__(
        self,
        copy: StateCopy,
        archive: ReceiptArchive,
        rank_shards: Callable[[], ShardRanks],
        *,
        is_aggregator: bool = False,
    ) -> None:
        self._is_aggregator = is_aggregator
        # When a prefetch last asked other nodes too.
        self._remote_prefetch_time = -math.inf
        self._copy = copy
        self._archive = archive
        self._rank_shards = rank_shards
        # The open round, and the newest closed one until it is loaded.
        self._partial_indexes: dict[int, _PartialIndex] = {}
        self._newest_index: tuple[RoundRecord, ReceiptIndex] | None = None
        self._previous_index: ReceiptIndex | None = None
        self._preload: asyncio.Task[None] | None = None
        # The round, the receipt count and the shards of the last complete prefetch.
        self._prefetched_version: object = None
        self._selection_seconds = 0.0
        self._has_backlog = False

    async def prefetch_periodically(self) -> None:
        """Wait for an interval that shortens toward the close, and prefetch."""
        seconds = max(_PREFETCH_INTERVAL_SECONDS, self._selection_seconds / _PREFETCH_DUTY_CYCLE)
        seconds = min(
            seconds, _PREFETCH_FRACTION_UNTIL_CLOSE * self._copy.get_seconds_until_close()
        )
        if self._has_backlog:
            seconds = min(seconds, self._selection_seconds)
        await asyncio.sleep(max(seconds, _MIN_PREFETCH_INTERVAL_SECONDS))
        await self.prefetch_uploads()

    async def prefetch_uploads(self) -> None:
        """Load the open round's uploads that this node will probably need at its close."""
        state, start_time = self._copy.state, time.monotonic()
        source, shard_ranks = state.open_round, self._rank_shards()
        if self._copy.get_seconds_since_close() > _PREVIOUS_INDEX_SECONDS:
            self._replace_previous_index(None)
        reference_count = source.record.parameters.get(REFERENCE_COUNT_PARAMETER, math.inf)
        if len(state.sites) <= min(reference_count, _MAX_SITE_COUNT_HELD_WHOLE):
            shard_ranks = np.minimum(shard_ranks, STANDBY_RANK)
        version = state.round, source.upload_count, shard_ranks.tobytes()
        if version == self._prefetched_version:
            return
        closed = state.closed_rounds.get(state.round - 1)
        progress = min(len(source.site_ids) / max(closed.site_count if closed else 0, 1), 1.0)
        index = await self._index_open_round()

        sources, seconds = self._list_indexes(), self._copy.get_seconds_until_close()

        def select_rows() -> tuple[Rows, bool]:
            """Return references and own shards before standby shards, and whether that is all."""
            scale, ranks = _REFERENCE_MARGIN * progress, shard_ranks[index.shards]
            ranks[predict_references(source.record, index.sketches, scale)] = OWNER_RANK
            rows = _copy_uploads(index, np.flatnonzero(ranks <= STANDBY_RANK), sources)
            count = np.count_nonzero(is_replacement := index.is_replacement[rows])
            is_early = seconds > _REPLACEMENT_MARGIN_SECONDS + _SECONDS_PER_REPLACEMENT * count
            rows = index.sort_by_payload(rows[~is_replacement] if is_early else rows)
            return rows.take(np.argsort(ranks[rows], kind="stable")), not (is_early and count)

        all_rows, is_complete = await asyncio.to_thread(select_rows)
        self._selection_seconds = time.monotonic() - start_time
        rows = all_rows[:_MAX_UPLOADS_PER_PREFETCH]
        is_local = (
            self._is_aggregator
            and not self._has_backlog
            and start_time - self._remote_prefetch_time
            < _REMOTE_PREFETCH_INTERVAL_SECONDS
            < seconds
        )
        if not is_local:
            self._remote_prefetch_time = start_time
        async for _ in self.iterate_uploads(index, rows, retain=True, is_local=is_local):
            if self._copy.state.open_round is not source:
                return
        self._has_backlog = len(rows) < len(all_rows)
        if is_complete and not self._has_backlog and (not is_local or index.is_held[rows].all()):
            self._prefetched_version = version

    def start_preload(
        self, record: RoundRecord, parts: list[ReceiptColumns], shards: ShardMask
    ) -> None:
        """Until a round is loaded, read the likely references and `shards` from the own disk."""

        def select_rows() -> ReceiptIndex:
            index = ReceiptIndex(
                *map(np.concatenate, zip(*map(convert_columns, parts), strict=True))
            )
            is_reference = predict_references(record, index.sketches, _PRELOAD_REFERENCE_MARGIN)
            rows = _append_shard_rows(np.flatnonzero(is_reference), index, is_reference, shards)
            return merge_indexes([index.select_rows(rows)])

        async def read_uploads() -> None:
            index = self._previous_index = await asyncio.to_thread(select_rows)
            rows = np.arange(len(index.site_ids))
            try:
                with contextlib.suppress(ProblemError):
                    async for _ in self.iterate_uploads(index, rows, retain=True, is_local=True):
                        pass
            finally:
                logger.info("preloaded %d of %d uploads", index.is_held.sum(), len(rows))

        if parts:
            self._preload = spawn_task(read_uploads())

    async def load_index(self, round_number: int) -> tuple[RoundRecord, ReceiptIndex]:
        """Return a closed round, or the open one as if it closed now. Raises `ProblemError`."""
        if round_number == (state := self._copy.state).round:
            return state.create_closing_record(), await self._index_open_round()
        if round_number < self._copy.state.oldest_upload_round:
            raise create_blend_expired_error(round_number)
        if self._newest_index is not None and self._newest_index[0].round == round_number:
            return self._newest_index
        try:
            source = await self._archive.get_receipts(round_number)
        except LostRecordsError:
            raise LostUploadError(round_number) from None
        index = (await self._index_receipts(source)).receipts
        self._partial_indexes.pop(round_number, None)
        if round_number == self._copy.state.newest_closed_round:
            if self._newest_index is not None and self._newest_index[1] is not index:
                self._replace_previous_index(self._newest_index[1])
            self._newest_index = source.record, index
        return source.record, index

    async def load_round(self, round_number: int, shards: ShardMask = NO_SHARDS) -> RoundData:
        """Return a closed round with every reference of a space, or raise `ProblemError`.

        The caller will also load the uploads of `shards`.
        """
        record, index = await self.load_index(round_number)
        if record.algorithm_version not in SUPPORTED_ALGORITHM_VERSIONS:
            raise UnavailableError(f"this node lacks algorithm version {record.algorithm_version}")

        async def load_references() -> tuple[UploadColumns, dict[int, str]]:
            mask = await asyncio.to_thread(
                select_references, record, SiteIds(index), index.sketches
            )
            rows, is_newest = np.flatnonzero(mask), round_number >= self._copy.state.round - 1
            if is_newest:
                await self._read_in_one_pass(index, mask, shards)
            references = await self.load_uploads(index, rows, retain=is_newest)
            if len(references) == len(rows):
                return references, {}
            spaces = SPACE.extract_values(index.sketches)
            lost_rows = np.setdiff1d(rows, references.rows)
            lost = spaces[lost_rows]
            if record.algorithm_version < FIRST_REFERENCE_VERSION or np.isin(spaces, lost).all():
                raise LostUploadError(round_number)
            return references, dict(zip(lost.tolist(), index.list_site_ids(lost_rows), strict=True))

        (references, lost_spaces), input_digest = await asyncio.gather(
            load_references(), asyncio.to_thread(index.compute_input_digest)
        )
        return RoundData(record, index, references, input_digest, lost_spaces)

    async def _read_in_one_pass(
        self, index: ReceiptIndex, is_reference: NDArray[np.bool_], shards: ShardMask
    ) -> None:
        """After a restart, reading the references alone would read whole segments once more."""
        if self._preload is not None:
            self._preload.cancel()
            self._preload = None
        rows = _copy_uploads(index, np.flatnonzero(is_reference), self._list_indexes())
        if len(rows) > _MIN_SINGLE_PASS_COUNT:
            rows = _append_shard_rows(rows, index, is_reference, shards)
            with contextlib.suppress(UnavailableError):
                await self.load_uploads(index, rows, retain=True)

    async def load_uploads(
        self, index: ReceiptIndex, rows: Rows, *, retain: bool = False
    ) -> UploadColumns:
        """Return the uploads of `rows`, except lost ones. Raises `UnavailableError`."""
        batches = self.iterate_uploads(index, rows, retain=retain)
        return UploadColumns.concatenate([batch async for batch in batches])

    async def iterate_uploads(
        self, index: ReceiptIndex, rows: Rows, *, retain: bool = False, is_local: bool = False
    ) -> AsyncIterator[UploadColumns]:
        """Like `load_uploads`, in batches. With `retain`, `index` holds the uploads afterwards.

        With `is_local`, it also leaves out those that this node's disk does not supply.
        """
        missing_rows, sources = rows[~index.is_held[rows]], self._list_indexes()
        for start in range(0, len(missing_rows), _RECEIPTS_PER_STEP):
            _copy_uploads(index, missing_rows[start : start + _RECEIPTS_PER_STEP], sources)
            await asyncio.sleep(0)
        is_held = index.is_held[rows]
        held_rows, rows = rows[is_held], index.sort_by_payload(rows[~is_held])
        if len(held_rows):
            yield UploadColumns(index.site_ids[held_rows], index.descriptions[held_rows], held_rows)
        if len(rows) > _UPLOADS_PER_STEP:
            # The order of a round's receipts says nothing about where its unchanged uploads are.
            keys = index.payload_rounds[rows], index.digests[rows]
            rows = rows.take(await self._copy.find_read_order(*keys))
        loads = collections.deque[asyncio.Task[UploadColumns]]()
        try:
            for start in range(0, len(rows), _UPLOADS_PER_STEP):
                batch = rows[start : start + _UPLOADS_PER_STEP]
                loads.append(spawn_task(self._read_uploads(index, batch, retain, is_local)))
                if len(loads) == _CONCURRENT_STEP_COUNT:
                    yield await loads.popleft()
            while loads:
                yield await loads.popleft()
        finally:
            for load in loads:
                load.cancel()

    async def _read_uploads(
        self, index: ReceiptIndex, rows: Rows, retain: bool, is_local: bool
    ) -> UploadColumns:
        keys = index.list_payload_keys(rows)
        if is_local:
            payloads = await self._copy.read_local_uploads(keys)
        else:
            payloads = await self._copy.read_uploads(keys, retain=retain)
        rows = rows[[digest in payloads for _, digest in keys]]
        uploads = [decode_canonical(payloads[digest]) for _, digest in keys if digest in payloads]
        descriptions = describe_uploads(uploads)
        if retain:
            index.attach_uploads(rows, descriptions)
        await asyncio.sleep(0)
        return UploadColumns(index.site_ids[rows], descriptions, rows)

    def _list_indexes(self) -> list[ReceiptIndex]:
        """Return the indexes that hold uploads."""
        indexes = [partial.receipts for partial in self._partial_indexes.values()]
        indexes += [self._newest_index[1]] if self._newest_index else []
        return indexes if self._previous_index is None else [*indexes, self._previous_index]

    def _replace_previous_index(self, index: ReceiptIndex | None) -> None:
        """The dropped index may be the last holder of a whole round's uploads."""
        if (dropped := self._previous_index) is not None:
            spawn_task(release_gradually(dropped.descriptions[dropped.is_held].tolist()))
        self._previous_index = index

    async def _index_open_round(self) -> ReceiptIndex:
        state = self._copy.state
        partial = await self._index_receipts(source := state.open_round)
        self._partial_indexes = {
            number: item
            for number, item in (self._partial_indexes | {source.record.round: partial}).items()
            if number >= state.round - 1
        }
        return partial.receipts

    async def _index_receipts(self, source: RoundReceipts | Manifest) -> _PartialIndex:
        """Index the receipts that exist at the time of the call."""
        parts, first_row, row_count = [], 0, source.upload_count
        partial = self._partial_indexes.get(source.record.round)
        # A checkpoint that was loaded meanwhile may order the rows differently.
        if partial is not None and partial.source is source:
            if partial.row_count == row_count:
                return partial
            parts, first_row = [partial.receipts], partial.row_count
        for start in range(first_row, max(row_count, 1), _RECEIPTS_PER_STEP):
            stop = min(start + _RECEIPTS_PER_STEP, row_count)
            parts.append(convert_columns(source.get_effective_columns(start, stop), start))
            await asyncio.sleep(0)
        return _PartialIndex(source, row_count, await asyncio.to_thread(merge_indexes, parts))


def _copy_uploads(index: ReceiptIndex, rows: Rows, sources: list[ReceiptIndex]) -> Rows:
    """Attach the uploads of `rows` that `sources` hold, and return the rows that still lack one."""
    rows = rows[~index.is_held[rows]]
    for source in sources:
        rows = rows if source is index else index.copy_uploads(rows, source)
    return rows


def _append_shard_rows(
    rows: Rows, index: ReceiptIndex, is_reference: NDArray[np.bool_], shards: ShardMask
) -> Rows:
    """The count has a limit, because a node that starts before the others owns all shards."""
    other_rows = np.flatnonzero(shards[index.shards] & ~is_reference)
    return np.append(rows, other_rows[: _MAX_SINGLE_PASS_RATIO * len(rows)])
