"""Recomputes blends of rounds before the newest: one round at a time, at the lowest priority."""

import asyncio
import contextlib
from collections.abc import AsyncIterator

from protoblend.protocol.blends import Blend
from protoblend.rounds.errors import LostUploadError
from protoblend.rounds.inputs import RoundInputs
from protoblend.rounds.loaded import LoadedRound
from protoblend.rounds.pool import ComputePool
from protoblend.rounds.state_copy import StateCopy
from protoblend.runtime.tasks import spawn_task
from protoblend.storage.blend_cache import AsyncBlendCache

_KEEP_PREPARED_SECONDS = 10.0
# Preparing a round costs more than this many blends do.
_EXTRA_SITE_COUNT = 256


class BlendRecomputer:
    def __init__(
        self,
        node_name: str,
        copy: StateCopy,
        inputs: RoundInputs,
        pool: ComputePool,
        cache: AsyncBlendCache,
    ) -> None:
        self._node_name = node_name
        self._copy = copy
        self._inputs = inputs
        self._pool = pool
        self._cache = cache
        # Bounds memory to one old round.
        self._lock = asyncio.Lock()
        self._loaded: dict[int, LoadedRound] = {}
        self._expiry: asyncio.TimerHandle | None = None
        self._requested: dict[int, set[str]] = {}
        self._batches: dict[int, asyncio.Task[dict[str, Blend | None]]] = {}

    async def get_blend(self, round_number: int, site_id: str) -> Blend:
        """Requests for one round share a batch. Raises `ProblemError`."""
        while True:
            self._requested.setdefault(round_number, set()).add(site_id)
            if round_number not in self._batches:
                self._batches[round_number] = spawn_task(self._compute_batch(round_number))
            blends = await asyncio.shield(self._batches[round_number])
            if site_id in blends:
                if (blend := blends[site_id]) is None:
                    raise LostUploadError(round_number)
                return blend

    @contextlib.asynccontextmanager
    async def open_round(self, round_number: int) -> AsyncIterator[LoadedRound]:
        """The round stays prepared for a while, because the sites that need it ask one by one."""
        async with self._lock:
            if self._expiry is not None:
                self._expiry.cancel()
            if round_number not in self._loaded:
                self._loaded.clear()
                data = await self._inputs.load_round(round_number)
                self._loaded[round_number] = await LoadedRound.prepare(
                    data, self._inputs, self._pool
                )
            try:
                yield self._loaded[round_number]
            finally:
                loop = asyncio.get_running_loop()
                self._expiry = loop.call_later(_KEEP_PREPARED_SECONDS, self._loaded.clear)

    async def _compute_batch(self, round_number: int) -> dict[str, Blend | None]:
        """The blend of a site whose upload is lost is None."""
        try:
            is_loaded = round_number in self._loaded
            async with self.open_round(round_number) as loaded:
                site_ids = set() if is_loaded else self._find_absent_sites(round_number)
                site_ids |= self._requested[round_number]
                blends = await loaded.compute_blends(site_ids)
            # A stalled disk must not hold up the blends.
            spawn_task(self._cache.put_blends(blends))
            return dict.fromkeys(site_ids) | {blend.site_id: blend for blend in blends}
        finally:
            del self._batches[round_number], self._requested[round_number]

    def _find_absent_sites(self, round_number: int) -> set[str]:
        """Return some of this node's sites that have taken part in no later round.

        They will ask this node. If every node read the others' too, slow disks would delay all.
        """
        state, owners = self._copy.state, self._copy.owners
        indexes = (state.latest_rounds.rows["round"] == round_number).nonzero()[0]
        site_ids = state.sites.names.sites.list_values(
            indexes[: _EXTRA_SITE_COUNT * len(owners.serving_nodes)]
        )
        return {item for item in site_ids if owners.get_owner_name(item) == self._node_name}
