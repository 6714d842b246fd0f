"""Recomputes blends of rounds before the newest: one round at a time, at the lowest priority."""

import asyncio
import contextlib
import itertools
from collections.abc import AsyncIterator, Callable
from typing import TypeVar

from protoblend.aggregation import PreparedRound
from protoblend.node.state.rounds.inputs import RoundInputs
from protoblend.node.state.rounds.pool import ComputePool
from protoblend.protocol.blends import Blend
from protoblend.replication.follower import LogFollower
from protoblend.runtime.tasks import spawn_task
from protoblend.storage.blend_cache import BlendCache

_Result = TypeVar("_Result")

_KEEP_PREPARED_SECONDS = 10.0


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
        self._prepared: dict[int, PreparedRound] = {}
        self._expiry: asyncio.TimerHandle | None = None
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
        async with self._open_round(round_number) as prepared:
            return await self._pool.run(function, prepared)

    @contextlib.asynccontextmanager
    async def _open_round(self, round_number: int) -> AsyncIterator[PreparedRound]:
        """The round stays prepared for a while, because the sites that need it ask one by one."""
        async with self._lock:
            if self._expiry is not None:
                self._expiry.cancel()
            if round_number not in self._prepared:
                self._prepared.clear()
                data = await self._inputs.load_round(round_number)
                prepared = await self._pool.run(data.prepare, self._pool.thread_count)
                self._prepared[round_number] = prepared
            try:
                yield self._prepared[round_number]
            finally:
                loop = asyncio.get_running_loop()
                self._expiry = loop.call_later(_KEEP_PREPARED_SECONDS, self._prepared.clear)

    async def _compute_batch(self, round_number: int) -> dict[str, Blend]:
        requested = self._requested[round_number]

        def compute_tile(prepared: PreparedRound, site_ids: list[str]) -> list[Blend]:
            blends = prepared.compute_blends(site_ids)
            self._cache.put_blends(blends)
            return blends

        try:
            is_prepared = round_number in self._prepared
            async with self._open_round(round_number) as prepared:
                site_ids, size = set(requested), prepared.tile_size
                if not is_prepared:
                    # Preparing cost more than one tile does, so add a tile of sites that may ask.
                    latest_rounds = self._follower.state.latest_rounds.items()
                    absent = (site for site, latest in latest_rounds if latest == round_number)
                    site_ids.update(itertools.islice(absent, size))
                ordered = prepared.sort_sites(site_ids)
                tiles = await asyncio.gather(
                    *(
                        self._pool.run(compute_tile, prepared, ordered[start : start + size])
                        for start in range(0, len(ordered), size)
                    )
                )
            return {blend.site_id: blend for tile in tiles for blend in tile}
        finally:
            del self._batches[round_number], self._requested[round_number]
