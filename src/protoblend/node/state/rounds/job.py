"""Computes one closed round's blends: those that sites wait for, and those of assigned shards."""

import asyncio
import functools
import itertools
import logging
import time
from collections.abc import Awaitable, Callable, Collection, Iterable

from protoblend.aggregation import PreparedRound
from protoblend.node.state.metrics import Metrics
from protoblend.node.state.rounds.inputs import RoundData, RoundInputs
from protoblend.node.state.rounds.pool import ComputePool
from protoblend.node.state.rounds.shards import NO_SHARDS, ShardMask, compute_shards
from protoblend.node.state.rounds.tiles import Tile, TilePlan, TileQueue, plan_tiles
from protoblend.protocol.blends import Blend
from protoblend.protocol.errors import ErrorCode, ProblemError
from protoblend.replication.reader import LostRecordsError
from protoblend.runtime.tasks import Signal, release_gradually, spawn_task

logger = logging.getLogger(__name__)

_MIN_RETRY_SECONDS = 0.2
# The delay doubles up to this, because each attempt may load and prepare the whole round.
_MAX_RETRY_SECONDS = 2.0
_LOST_RETRY_SECONDS = 30.0
_IDLE_TIMEOUT_SECONDS = 60.0


class RoundJob:
    def __init__(self, round_number: int, inputs: RoundInputs, pool: ComputePool, metrics: Metrics):
        self.round = round_number
        self.blends: dict[str, Blend] = {}
        # Both are None until the round is prepared, and again once the job has ended.
        self.data: RoundData | None = None
        self.prepared: PreparedRound | None = None
        self.load_seconds = self.prepare_seconds = 0.0
        # Why the round has no blends, while one of its records is lost.
        self._loss_detail: str | None = None
        # Why the kernel failed, for each step that is being retried.
        self._kernel_failures: dict[object, str] = {}
        self._loop = asyncio.get_running_loop()
        self._inputs = inputs
        self._pool = pool
        self._metrics = metrics
        self._waiters: dict[str, list[asyncio.Future[Blend]]] = {}
        self._queue = TileQueue(self._split_tiles, self._is_awaited, pool.thread_count)
        # The shard of each site, in the order of `data.uploads`.
        self._shards = compute_shards(())
        self._assigned_shards = NO_SHARDS
        # The shards whose tiles are in the queue.
        self._planned_shards: ShardMask | None = None
        self._work_signal, self._plan_signal = Signal(), Signal()
        self._is_attempted = asyncio.Event()
        self._is_retired = False
        self.task = spawn_task(self._run_job())

    @property
    def is_idle(self) -> bool:
        """Whether every site of the assigned shards has its blend, and no tile is running."""
        return (
            self._planned_shards is self._assigned_shards
            and not self._queue.has_assigned_tiles
            and len(self._queue.claimed) == len(self.blends)
        )

    @property
    def is_lost(self) -> bool:
        return self._loss_detail is not None

    def get_kernel_failure(self) -> str | None:
        return next(iter(self._kernel_failures.values()), None)

    def request_blend(self, site_id: str) -> asyncio.Future[Blend]:
        """`site_id` must have taken part in the round, and the job must not be retired.

        Not a coroutine: a task for each waiting site would cost more than its blend.
        """
        waiter: asyncio.Future[Blend] = self._loop.create_future()
        if site_id in self.blends:
            waiter.set_result(self.blends[site_id])
        elif self._loss_detail is not None:
            waiter.set_exception(ProblemError(ErrorCode.BLEND_EXPIRED, self._loss_detail))
        else:
            self._waiters[site_id] = [*self._take_waiters(site_id), waiter]
            if self._planned_shards is not None:
                self._queue.request_site(site_id)
                self._work_signal.notify()
        return waiter

    async def wait_until_prepared(self) -> PreparedRound | None:
        """Return None if the first attempt to prepare the round fails, or the job has ended."""
        await self._is_attempted.wait()
        return self.prepared

    def assign_shards(self, shards: ShardMask) -> None:
        """Replace the shards whose sites are computed even if nobody waits for them."""
        self._assigned_shards = shards
        self._plan_signal.notify()

    def retire(self) -> None:
        """Finish the sites that are waiting, then release the round's data."""
        self._is_retired = True
        # A pool whose kernel failed its check never runs, and the job would hold its data for ever.
        if self.prepared is None and not any(map(self._is_awaited, self._waiters)):
            self.task.cancel()
            self._is_attempted.set()
        self._work_signal.notify()
        self._plan_signal.notify()

    async def _run_job(self) -> None:
        await self._retry_step(self._prepare_round, self._waiters)
        if self.data is None:
            return
        await self._retry_step(self._plan_tiles, self._waiters)
        # Each thread has a second tile queued, so that it does not wait for a busy event loop.
        await asyncio.gather(
            self._follow_assignment(),
            *(
                self._compute_tiles(only_if_awaited=is_second)
                for is_second in (False, True)
                for _ in range(self._pool.thread_count)
            ),
        )
        uploads = list(self.data.uploads.values())
        self.prepared = self.data = None
        await release_gradually(uploads)

    async def _retry_step(
        self, step: Callable[[], Awaitable[None]], site_ids: Collection[str]
    ) -> None:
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
            for site_id in list(site_ids):
                for waiter in self._take_waiters(site_id):
                    waiter.set_exception(ProblemError(code, detail))
            if self._is_retired:
                return
            await asyncio.sleep(_LOST_RETRY_SECONDS if self.is_lost else delay_seconds)
            delay_seconds = min(2 * delay_seconds, _MAX_RETRY_SECONDS)

    async def _prepare_round(self) -> None:
        self._loss_detail = None
        try:
            start_time = time.monotonic()
            data = await self._inputs.load_round(self.round)
            self.load_seconds = time.monotonic() - start_time
            self.prepared, self._shards = await self._pool.run(
                lambda: (data.prepare(self._pool.thread_count), compute_shards(data.uploads))
            )
            self.data = data
            self.prepare_seconds = time.monotonic() - start_time - self.load_seconds
        except LostRecordsError as error:
            self._loss_detail = error.detail
            raise
        finally:
            self._is_attempted.set()

    async def _follow_assignment(self) -> None:
        while not self._is_retired:
            if self._planned_shards is self._assigned_shards:
                await self._plan_signal.wait(_IDLE_TIMEOUT_SECONDS)
            else:
                await self._retry_step(self._plan_tiles, ())

    async def _plan_tiles(self) -> None:
        assert self.data is not None
        shards, site_ids, claimed = self._assigned_shards, self.data.uploads, self._queue.claimed

        def plan_shards() -> TilePlan:
            own = itertools.compress(site_ids, shards[self._shards].tolist())
            unclaimed = (site_id for site_id in own if site_id not in claimed)
            return plan_tiles(unclaimed, self._split_tiles, self._pool.thread_count)

        self._queue.assign_tiles(await asyncio.to_thread(plan_shards), self._waiters)
        self._planned_shards = shards
        self._work_signal.notify()

    def _split_tiles(self, site_ids: Iterable[str]) -> list[Tile]:
        assert self.prepared is not None
        return self.prepared.split_tiles(site_ids)

    async def _compute_tiles(self, *, only_if_awaited: bool) -> None:
        while True:
            if tile := self._queue.take_tile(only_if_awaited=only_if_awaited or self._is_retired):
                await self._retry_step(functools.partial(self._compute_tile, tile), tile)
            elif self._is_retired:
                return
            else:
                await self._work_signal.wait(_IDLE_TIMEOUT_SECONDS)

    async def _compute_tile(self, tile: Tile) -> None:
        assert self.prepared is not None
        for blend in await self._pool.run(self.prepared.compute_blends, tile):
            self.blends[blend.site_id] = blend
            for waiter in self._take_waiters(blend.site_id):
                waiter.set_result(blend)
        self._metrics.blends_computed.inc(len(tile))

    def _take_waiters(self, site_id: str) -> list[asyncio.Future[Blend]]:
        return [waiter for waiter in self._waiters.pop(site_id, ()) if not waiter.cancelled()]

    def _is_awaited(self, site_id: str) -> bool:
        return not all(waiter.cancelled() for waiter in self._waiters.get(site_id, ()))
