"""Computes one closed round's blends in tiles: waiting sites first, then assigned shards."""

import asyncio
import collections
import functools
import logging
import math
from collections.abc import Awaitable, Callable, Collection, Iterable

from protoblend.aggregation import PreparedRound
from protoblend.node.compute.inputs import RoundData, RoundInputs
from protoblend.node.compute.pool import ComputePool
from protoblend.node.monitoring.metrics import Metrics
from protoblend.protocol.blends import Blend
from protoblend.protocol.errors import ErrorCode, ProblemError
from protoblend.replication.reader import LostRecordsError
from protoblend.runtime.tasks import Signal, spawn_task

logger = logging.getLogger(__name__)

_MIN_RETRY_SECONDS = 0.2
# The delay doubles up to this, because each attempt may load and prepare the whole round.
_MAX_RETRY_SECONDS = 2.0
_LOST_RETRY_SECONDS = 30.0
_IDLE_TIMEOUT_SECONDS = 60.0
# Smaller tiles are limited by memory bandwidth, so splitting them further gains nothing.
_MIN_TILE_SIZE = 16

_Waiters = dict[str, list[asyncio.Future[Blend]]]


class RoundJob:
    def __init__(self, round_number: int, inputs: RoundInputs, pool: ComputePool, metrics: Metrics):
        self.round = round_number
        self.blends: dict[str, Blend] = {}
        self.site_ids: list[str] = []
        self.data: RoundData | None = None
        self.prepared: PreparedRound | None = None
        # Why the round has no blends, while one of its records is lost.
        self._loss_detail: str | None = None
        # Why the kernel failed, for each task that is retrying it.
        self._kernel_failures: dict[object, str] = {}
        self._inputs = inputs
        self._pool = pool
        self._metrics = metrics
        self._waiters: _Waiters = {}
        # Waiting sites that no tile has claimed: those of this node's shards, then the others.
        self._requested: tuple[set[str], set[str]] = (set(), set())
        self._assigned: collections.deque[str] = collections.deque()
        self._claimed: set[str] = set()
        self._work_signal = Signal()
        self._is_retired = False
        self.task = spawn_task(self._run())

    @property
    def is_idle(self) -> bool:
        return not self._assigned and len(self._claimed) == len(self.blends)

    @property
    def is_lost(self) -> bool:
        return self._loss_detail is not None

    def get_kernel_failure(self) -> str | None:
        return next(iter(self._kernel_failures.values()), None)

    async def get_blend(self, site_id: str, *, is_owner: bool) -> Blend:
        """`site_id` must have taken part in the round, and the job must not be retired."""
        if site_id in self.blends:
            return self.blends[site_id]
        if self._loss_detail is not None:
            raise ProblemError(ErrorCode.BLEND_EXPIRED, self._loss_detail)
        waiter: asyncio.Future[Blend] = asyncio.get_running_loop().create_future()
        waiters = self._waiters.setdefault(site_id, [])
        waiters.append(waiter)
        requested = self._requested[0 if is_owner else 1]
        if site_id not in self._claimed:
            requested.add(site_id)
            self._work_signal.notify()
        try:
            return await waiter
        finally:
            waiters.remove(waiter)
            if not waiters:
                del self._waiters[site_id]
                requested.discard(site_id)

    def assign_sites(self, site_ids: Iterable[str]) -> None:
        """Replace the sites that are computed even if nobody waits for them."""
        if self.prepared is not None:
            self._assigned = collections.deque(
                self.prepared.sort_sites(set(site_ids) - self._claimed)
            )
            self._work_signal.notify()

    def retire(self) -> None:
        """Finish the sites that are waiting, then release the round's data."""
        self._is_retired = True
        # A pool whose kernel failed its check never runs, and the job would hold its data for ever.
        if self.prepared is None and not self._waiters:
            self.task.cancel()
        self._assigned.clear()
        self._work_signal.notify()

    async def _run(self) -> None:
        await self._retry(self._prepare, self._waiters)
        if self.prepared is None:
            return
        # Each thread has a second tile queued, so that it does not wait for a busy event loop.
        await asyncio.gather(
            *(
                self._compute_tiles(self.prepared, takes_assigned=takes_assigned)
                for takes_assigned in (True, False)
                for _ in range(self._pool.thread_count)
            )
        )
        self.prepared = self.data = None

    async def _retry(self, step: Callable[[], Awaitable[None]], site_ids: Collection[str]) -> None:
        """Call `step` until it succeeds or the job is retired.

        Each failure is passed to the waiters among `site_ids`, which can then ask another node.
        """
        delay_seconds, last_detail = _MIN_RETRY_SECONDS, None
        while True:
            try:
                await step()
                self._kernel_failures.pop(step, None)
                return
            except ProblemError as error:
                code, detail = error.code, error.detail
                if detail != last_detail:
                    logger.warning("cannot compute round %d: %s", self.round, detail)
            except Exception as error:
                code = ErrorCode.UNAVAILABLE
                detail = f"computing round {self.round} failed with {type(error).__name__}"
                self._kernel_failures[step] = detail
                if detail != last_detail:
                    logger.exception("%s, and will be retried", detail)
            last_detail = detail
            for site_id in site_ids:
                for waiter in self._waiters.get(site_id, ()):
                    if not waiter.done():
                        waiter.set_exception(ProblemError(code, detail))
            if self._is_retired:
                return
            await asyncio.sleep(_LOST_RETRY_SECONDS if self.is_lost else delay_seconds)
            delay_seconds = min(2 * delay_seconds, _MAX_RETRY_SECONDS)

    async def _prepare(self) -> None:
        self._loss_detail = None
        try:
            data = await self._inputs.load_round(self.round)
        except LostRecordsError as error:
            self._loss_detail = error.detail
            raise
        self.prepared = await self._pool.run(data.prepare, self._pool.thread_count)
        self.data, self.site_ids = data, list(data.digests_by_site)

    async def _compute_tile(self, prepared: PreparedRound, tile: list[str]) -> None:
        for blend in await self._pool.run(prepared.compute_blends, tile):
            self.blends[blend.site_id] = blend
            for waiter in self._waiters.get(blend.site_id, ()):
                if not waiter.done():
                    waiter.set_result(blend)
        self._metrics.blends_computed.inc(len(tile))

    async def _compute_tiles(self, prepared: PreparedRound, *, takes_assigned: bool) -> None:
        while True:
            if tile := self._take_tile(prepared, takes_assigned):
                self._claimed.update(tile)
                await self._retry(functools.partial(self._compute_tile, prepared, tile), tile)
            elif self._is_retired:
                return
            else:
                await self._work_signal.wait(_IDLE_TIMEOUT_SECONDS)

    def _take_tile(self, prepared: PreparedRound, takes_assigned: bool) -> list[str]:
        for requested in self._requested:
            if candidates := requested - self._claimed:
                share = max(_MIN_TILE_SIZE, math.ceil(len(candidates) / self._pool.thread_count))
                tile = prepared.sort_sites(candidates)[: min(share, prepared.tile_size)]
                requested.difference_update(tile)
                return tile
        tile = []
        while takes_assigned and self._assigned and len(tile) < prepared.tile_size:
            if (site_id := self._assigned.popleft()) not in self._claimed:
                tile.append(site_id)
        return tile
