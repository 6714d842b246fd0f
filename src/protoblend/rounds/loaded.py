"""A closed round whose reference set is prepared. It loads any site's upload on demand."""

import asyncio
import contextlib
from collections.abc import Iterable
from dataclasses import dataclass
from typing import Self

import numpy as np

from protoblend.aggregation import BlendTile, PreparedRound, UploadColumns
from protoblend.protocol.blends import Blend
from protoblend.protocol.errors import ProblemError
from protoblend.protocol.explanations import ClassExplanation
from protoblend.protocol.sketches import SPACE
from protoblend.rounds.errors import LostUploadError
from protoblend.rounds.index import ReceiptIndex, Rows
from protoblend.rounds.inputs import RoundData, RoundInputs
from protoblend.rounds.pool import ComputePool


@dataclass
class LoadedRound:
    """Every method raises `ProblemError`."""

    round: int
    receipts: ReceiptIndex
    _prepared: PreparedRound
    _inputs: RoundInputs
    _pool: ComputePool
    # The spaces of which `_prepared` lacks a reference. See `RoundData`.
    _lost_spaces: dict[int, str]

    @classmethod
    async def prepare(cls, data: RoundData, inputs: RoundInputs, pool: ComputePool) -> Self:
        prepared = await pool.run(data.prepare, pool.thread_count)
        return cls(data.record.round, data.receipts, prepared, inputs, pool, data.lost_spaces)

    async def load_uploads(self, rows: Rows) -> UploadColumns:
        """Leave out the sites whose blend needs a lost upload."""
        uploads = await self._inputs.load_uploads(self.receipts, rows)
        if len(self._select_computable(uploads)) < len(uploads):
            with contextlib.suppress(ProblemError):
                await self._reload_references()
        return self._select_computable(uploads)

    async def _reload_references(self) -> None:
        """A resend may have restored a lost one."""
        rows = self.receipts.find_rows(self._lost_spaces.values())
        if not await self._inputs.load_uploads(self.receipts, rows):
            return
        data = await self._inputs.load_round(self.round)
        if data.lost_spaces.keys() < self._lost_spaces.keys():
            self._prepared = await self._pool.run(data.prepare, self._pool.thread_count)
            self._lost_spaces = data.lost_spaces
        elif data.lost_spaces.keys() == self._lost_spaces.keys():
            self._lost_spaces = data.lost_spaces

    def _select_computable(self, uploads: UploadColumns) -> UploadColumns:
        """Any lost reference may decide which dimension an upload without one joins."""
        if not self._lost_spaces:
            return uploads
        spaces = SPACE.extract_values(self.receipts.sketches[uploads.rows])
        has_rows = np.array([upload.dimension > 0 for upload in uploads.list_uploads()], bool)
        return uploads.select_sites(has_rows & ~np.isin(spaces, list(self._lost_spaces)))

    async def plan_tiles(self, uploads: UploadColumns) -> list[BlendTile]:
        uploads = self._select_computable(uploads)
        return await self._pool.run(self._prepared.plan_tiles, uploads, self._pool.thread_count)

    async def compute_blends(self, site_ids: Iterable[str]) -> list[Blend]:
        """Leave out the same sites as `load_uploads`, and those that took no part."""
        tiles = await self.plan_tiles(await self.load_uploads(self.receipts.find_rows(site_ids)))
        results = await asyncio.gather(*(self._pool.run(tile.compute_blends) for tile in tiles))
        return [blend for blends in results for blend in blends]

    async def explain_blend(self, site_id: str, peer_offset: int) -> list[ClassExplanation]:
        if not (uploads := await self.load_uploads(self.receipts.find_rows([site_id]))):
            raise LostUploadError(self.round)
        explain_blend = self._prepared.explain_blend
        return await self._pool.run(explain_blend, site_id, peer_offset, uploads[site_id])
