"""Recomputes blends of rounds before the newest: one round at a time, at the lowest priority."""

import asyncio
import itertools
from collections.abc import Callable
from typing import TypeVar

from protoblend.aggregation import PreparedRound
from protoblend.node.compute.inputs import RoundInputs
from protoblend.node.compute.pool import ComputePool
from protoblend.protocol.blends import Blend
from protoblend.replication.follower import LogFollower
from protoblend.runtime.tasks import spawn_task
from protoblend.storage.blend_cache import BlendCache

_Result = TypeVar("_Result")


class BlendRecomputer:
    def __init__(
        self, follower: LogFollower, inputs: RoundInputs, pool: ComputePool, cache: BlendCache
    ) -> None:
        self._follower = follower
        self._inputs = inputs
        self._pool = pool
        self._cache = cache
        # Bounds memory to one old round.
        self._lock = asyncio.Lock()
        self._requested: dict[int, set[str]] = {}
        self._batches: dict[int, asyncio.Task[dict[str, Blend]]] = {}

    async def get_blend(self, round_number: int, site_id: str) -> Blend:
        """Requests for one round share a batch. Raises `ProblemError`."""
        while True:
            self._requested.setdefault(round_number, set()).add(site_id)
            if round_number not in self._batches:
                self._batches[round_number] = spawn_task(self._compute_batch(round_number))
            blends = await asyncio.shield(self._batches[round_number])
            if site_id in blends:
                return blends[site_id]

    async def run_on_round(
        self, round_number: int, function: Callable[[PreparedRound], _Result]
    ) -> _Result:
        async with self._lock:
            data = await self._inputs.load_round(round_number)
            return await self._pool.run(lambda: function(data.prepare(thread_count=1)))

    async def _compute_batch(self, round_number: int) -> dict[str, Blend]:
        requested = self._requested[round_number]
        latest_rounds = self._follower.state.latest_rounds
        # Preparing the round costs more than one tile, so fill the tile with sites that may ask.
        prefetch_site_ids = [
            site_id for site_id, latest in latest_rounds.items() if latest == round_number
        ]

        def compute_blends(prepared: PreparedRound) -> list[Blend]:
            site_ids = requested.copy().union(
                itertools.islice(prefetch_site_ids, prepared.tile_size)
            )
            blends = prepared.compute_blends(sorted(site_ids))
            self._cache.put_blends(blends)
            return blends

        try:
            blends = await self.run_on_round(round_number, compute_blends)
            return {blend.site_id: blend for blend in blends}
        finally:
            del self._batches[round_number], self._requested[round_number]
