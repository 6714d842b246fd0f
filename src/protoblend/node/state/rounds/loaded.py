"""A closed round whose reference set is prepared. It loads any site's upload on demand."""

import asyncio
from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from typing import Self

from protoblend.aggregation import BlendTile, PreparedRound
from protoblend.node.state.rounds.index import ReceiptIndex
from protoblend.node.state.rounds.inputs import LostUploadError, RoundData, RoundInputs
from protoblend.node.state.rounds.pool import ComputePool
from protoblend.protocol.blends import Blend
from protoblend.protocol.explanations import ClassExplanation
from protoblend.protocol.uploads import Upload


@dataclass(frozen=True)
class LoadedRound:
    """Every method raises `ProblemError`."""

    round: int
    receipts: ReceiptIndex
    _prepared: PreparedRound
    _inputs: RoundInputs
    _pool: ComputePool

    @classmethod
    async def prepare(cls, data: RoundData, inputs: RoundInputs, pool: ComputePool) -> Self:
        prepared = await pool.run(data.prepare, pool.thread_count)
        return cls(data.record.round, data.receipts, prepared, inputs, pool)

    async def plan_tiles(self, uploads: Mapping[str, Upload]) -> list[BlendTile]:
        return await self._pool.run(self._prepared.plan_tiles, uploads, self._pool.thread_count)

    async def compute_blends(self, site_ids: Iterable[str]) -> list[Blend]:
        """Leave out the sites whose upload is lost, or that took no part in the round."""
        tiles = await self.plan_tiles(await self._inputs.load_uploads(self.receipts, site_ids))
        results = await asyncio.gather(*(self._pool.run(tile.compute_blends) for tile in tiles))
        return [blend for blends in results for blend in blends]

    async def explain_blend(self, site_id: str, peer_offset: int) -> list[ClassExplanation]:
        if not (uploads := await self._inputs.load_uploads(self.receipts, [site_id])):
            raise LostUploadError(self.round)
        explain_blend = self._prepared.explain_blend
        return await self._pool.run(explain_blend, site_id, peer_offset, uploads[site_id])
