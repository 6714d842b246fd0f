"""What views and routes may ask of a closed round."""

import asyncio
import contextlib
import itertools
from collections import defaultdict
from collections.abc import AsyncIterator, Iterable

import numpy as np
from numpy.typing import NDArray

from protoblend.control.state.latest_uploads import LatestUploads
from protoblend.control.state.machine import ClusterState
from protoblend.protocol.blends import Blend
from protoblend.protocol.errors import ProblemError
from protoblend.protocol.explanations import ClassExplanation
from protoblend.protocol.uploads import Upload
from protoblend.rounds.index import ReceiptIndex, Rows, convert_columns
from protoblend.rounds.inputs import RoundInputs
from protoblend.rounds.loaded import LoadedRound
from protoblend.rounds.recomputer import BlendRecomputer
from protoblend.rounds.scheduler import Scheduler
from protoblend.rounds.shards import NO_SHARDS
from protoblend.runtime.tasks import iterate_batches

_BLENDS_PER_BATCH = 16384
_UPLOADS_PER_BATCH = 1024
# `RoundInputs` sorts the rows of one call on the event loop.
_ROWS_PER_READ = 65536
_SITES_PER_LOOKUP = 4096


class RoundResults:
    """Works on any retained closed round, and raises `ProblemError`.

    Iterators leave out the sites that took no part in the round, or whose upload is lost.
    """

    def __init__(
        self, scheduler: Scheduler, recomputer: BlendRecomputer, inputs: RoundInputs
    ) -> None:
        self._scheduler = scheduler
        self._recomputer = recomputer
        self._inputs = inputs

    @property
    def computed_round(self) -> int:
        """The newest round for which this node has finished its own shards."""
        return self._scheduler.computed_round

    def is_idle(self, round_number: int) -> bool:
        """Return whether this node has finished the newest closed round, and is idle."""
        job = self._scheduler.get_live_job()
        return job is not None and job.round == round_number == self.computed_round and job.is_idle

    def find_computed_blend(self, round_number: int, site_id: str) -> Blend | None:
        """Return the blend if this node holds it in memory."""
        job = self._scheduler.find_job(round_number)
        return job.board.find_blend(site_id) if job and job.board else None

    def select_computed_rows(self, round_number: int, index: ReceiptIndex) -> NDArray[np.bool_]:
        """Return whether this node computes each row's blend, and so holds its upload."""
        job = self._scheduler.get_live_job()
        shards = job.assigned_shards if job and job.round == round_number else NO_SHARDS
        return shards[index.shards]

    async def load_index(self, round_number: int) -> ReceiptIndex:
        """Round 0 has no receipt."""
        if not round_number:
            return convert_columns(LatestUploads().select_columns([], 0))
        return (await self._inputs.load_index(round_number))[1]

    async def iterate_uploads(
        self, index: ReceiptIndex, rows: Rows
    ) -> AsyncIterator[dict[str, Upload]]:
        """Yield effective uploads in batches. Those of this node's shards need no I/O."""
        if len(rows) > _ROWS_PER_READ:
            rows = await asyncio.to_thread(index.sort_by_payload, rows)
        for start in range(0, len(rows), _ROWS_PER_READ):
            read_rows = rows[start : start + _ROWS_PER_READ]
            async for uploads in self._inputs.iterate_uploads(index, read_rows):
                for first in range(0, len(uploads), _UPLOADS_PER_BATCH):
                    batch = uploads.select_sites(slice(first, first + _UPLOADS_PER_BATCH))
                    yield dict(zip(batch, batch.list_uploads(), strict=True))
                    await asyncio.sleep(0)

    async def iterate_latest_uploads(
        self, state: ClusterState, site_ids: Iterable[str]
    ) -> AsyncIterator[dict[str, Upload]]:
        """Yield each site's latest upload, unless it has expired or cannot be read now."""
        # The state has no entry for a site that last uploaded under another algorithm version.
        unlisted_sites: dict[int, list[str]] = defaultdict(list)
        async for batch in iterate_batches(site_ids, _SITES_PER_LOOKUP):
            for site_id in itertools.filterfalse(state.latest_uploads.get_upload, batch):
                unlisted_sites[state.latest_rounds.get(site_id, 0)].append(site_id)
            index = convert_columns(
                state.latest_uploads.select_columns(batch, state.oldest_payload_round)
            )
            with contextlib.suppress(ProblemError):
                async for uploads in self.iterate_uploads(index, np.arange(len(index.site_ids))):
                    yield uploads
        for round_number, round_sites in unlisted_sites.items():
            with contextlib.suppress(ProblemError):
                index = await self.load_index(round_number)
                async for batch in iterate_batches(round_sites, _SITES_PER_LOOKUP):
                    async for uploads in self.iterate_uploads(index, index.find_rows(batch)):
                        yield uploads

    async def iterate_blends(
        self, round_number: int, site_ids: Iterable[str]
    ) -> AsyncIterator[list[Blend]]:
        """Compute the blends again, and yield them in batches."""
        async for batch in iterate_batches(site_ids, _BLENDS_PER_BATCH):
            async with self._open_round(round_number) as loaded:
                blends = await loaded.compute_blends(batch)
            yield blends

    async def explain_blend(
        self, round_number: int, site_id: str, peer_offset: int = 0
    ) -> list[ClassExplanation]:
        async with self._open_round(round_number) as loaded:
            return await loaded.explain_blend(site_id, peer_offset)

    @contextlib.asynccontextmanager
    async def _open_round(self, round_number: int) -> AsyncIterator[LoadedRound]:
        job = self._scheduler.start_newest_job()
        if job and job.round == round_number and (loaded := await job.wait_until_loaded()):
            yield loaded
        else:
            async with self._recomputer.open_round(round_number) as loaded:
                yield loaded
