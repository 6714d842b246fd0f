"""What views and routes may ask of a closed round."""

import contextlib
from collections.abc import AsyncIterator, Iterable

import numpy as np

from protoblend.node.state.rounds.inputs import RoundInputs
from protoblend.node.state.rounds.loaded import LoadedRound
from protoblend.node.state.rounds.recomputer import BlendRecomputer
from protoblend.node.state.rounds.scheduler import Scheduler
from protoblend.protocol.blends import Blend
from protoblend.protocol.explanations import ClassExplanation
from protoblend.protocol.uploads import Upload
from protoblend.runtime.tasks import iterate_batches

_BLENDS_PER_BATCH = 16384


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
        """Return whether that is the newest closed round, and this node has nothing to compute."""
        job = self._scheduler.get_live_job()
        return job is not None and job.round == round_number == self.computed_round and job.is_idle

    def list_computed_blends(self, round_number: int) -> list[Blend]:
        """Return the blends of the newest closed round that this node holds."""
        job = self._scheduler.get_live_job()
        return list(job.blends.values()) if job and job.round == round_number else []

    async def iterate_uploads(
        self, round_number: int, site_ids: Iterable[str] | None = None
    ) -> AsyncIterator[dict[str, Upload]]:
        """Yield effective uploads in batches. Those of this node's shards need no I/O."""
        _, index = await self._inputs.load_index(round_number)
        rows = np.arange(len(index.site_ids)) if site_ids is None else index.find_rows(site_ids)
        async for uploads in self._inputs.iterate_uploads(index, rows):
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
