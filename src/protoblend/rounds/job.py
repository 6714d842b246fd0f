"""Computes one closed round's blends: those that sites wait for, and those of assigned shards."""

import asyncio
import contextlib
import functools
import itertools
import logging
import math
import time
from collections.abc import Awaitable, Callable, Collection, Iterable, Iterator
from typing import Protocol

import numpy as np

from protoblend.aggregation import UploadColumns
from protoblend.protocol.blends import Blend
from protoblend.protocol.errors import ErrorCode, ProblemError
from protoblend.rounds.board import Board, Entries
from protoblend.rounds.board_file import BoardFile
from protoblend.rounds.early_blends import EarlyBlends
from protoblend.rounds.errors import LostUploadError
from protoblend.rounds.inputs import RoundInputs
from protoblend.rounds.loaded import LoadedRound
from protoblend.rounds.pool import ComputePool
from protoblend.rounds.shards import NO_SHARDS, ShardMask
from protoblend.rounds.tiles import Tile, TileQueue
from protoblend.runtime.tasks import Signal, spawn_task

logger = logging.getLogger(__name__)

_MIN_RETRY_SECONDS = 0.2
# The delay doubles up to this, because each attempt may load and prepare the whole round.
_MAX_RETRY_SECONDS = 2.0
# While a record is lost and no site asks for its blend.
_LOST_RETRY_SECONDS = 30.0
_IDLE_TIMEOUT_SECONDS = 60.0
# While shards load slowly, idle threads get the loaded part at this interval. Smaller parts have
# emptier tiles, which cost more CPU time.
_PARTIAL_PLAN_INTERVAL_SECONDS = 10.0


class JobListener(Protocol):
    def record_progress(self) -> None:
        """The job has a new board, new blends or a failure, is idle, or has ended."""

    def fail_requests(self, round_number: int, site_ids: list[str], error: ProblemError) -> None:
        """The job no longer counts these sites as waiting."""


class RoundJob:
    def __init__(
        self, round_number: int, inputs: RoundInputs, pool: ComputePool, listener: JobListener
    ) -> None:
        self.round = round_number
        self.start_time = time.monotonic()
        # None until the round's receipts are loaded. `is_started` is also true after a failure.
        self.board: Board | None = None
        self.is_started = False
        # A file with allocated pages, which the board takes.
        self.reserved_file: BoardFile | None = None
        # An earlier job's blends of this round, and once it is prepared its own.
        self.early_blends: EarlyBlends | None = None
        self.computed_count = 0
        # None until the round is prepared, and again once the job has ended.
        self.loaded: LoadedRound | None = None
        self.load_seconds = self.prepare_seconds = self.plan_seconds = 0.0
        # Whether the round has no blends, because one of its records is lost.
        self.is_lost = False
        # Why the kernel failed, for each step that is being retried.
        self._kernel_failures: dict[object, str] = {}
        self._inputs = inputs
        self._pool = pool
        self._listener = listener
        # The rows of requested sites without a blend, and the number of `keep_running` blocks.
        self._awaited_rows: set[int] = set()
        self._hold_count = 0
        self._first_pass_time = math.inf
        self._queue = TileQueue(0)
        self._running_tile_count = 0
        self._assigned_shards = NO_SHARDS
        # The shards whose sites are all in tiles.
        self._planned_shards = NO_SHARDS.copy()
        self._work_signal, self._plan_signal = Signal(), Signal()
        self._is_planning_finished = False
        self._is_attempted = asyncio.Event()
        self._is_first_pass_over = asyncio.Event()
        self._is_retired = False
        self.task = spawn_task(self._run_job())
        self.task.add_done_callback(self._release_round)

    @property
    def is_idle(self) -> bool:
        """Whether every site of the assigned shards has its blend, and no tile is running."""
        return (
            self._planned_shards is self._assigned_shards
            and not self._queue.has_tiles
            and not self._running_tile_count
        )

    @property
    def assigned_shards(self) -> ShardMask:
        return self._assigned_shards

    def get_kernel_failure(self) -> str | None:
        return next(iter(self._kernel_failures.values()), None)

    def get_first_pass_seconds(self) -> float:
        return min(self._first_pass_time, time.monotonic()) - self.start_time

    def select_missing(self, site_ids: list[str]) -> list[str]:
        """Return those of the round's `site_ids` that have no blend on the board."""
        assert self.board is not None
        is_published = self.board.mark_published(self.board.find_rows(site_ids))
        return list(itertools.compress(site_ids, (~is_published).tolist()))

    def request_blends(self, site_ids: list[str]) -> None:
        """Compute the blends of these waiting sites first. They must be in the round."""
        assert self.board is not None
        # The board of an ended job is withdrawn, and its polls then look their blends up.
        if self.task.done():
            return
        rows = self.board.find_rows(site_ids)
        rows = rows[~self.board.mark_published(rows)]
        self._awaited_rows.update(rows.tolist())
        self._queue.request_rows(rows)
        self._work_signal.notify()
        self._plan_signal.notify()

    def publish_blends(self, blends: list[Blend]) -> None:
        """Add blends that another node has computed. Raises `OSError`."""
        assert self.board is not None
        self.board.publish_entries(self.board.write_blends(blends))
        self._listener.record_progress()

    @contextlib.contextmanager
    def keep_running(self) -> Iterator[None]:
        """Accept requests during the block, even if the job is retired meanwhile."""
        self._hold_count += 1
        try:
            yield
        finally:
            self._hold_count -= 1
            self._plan_signal.notify()

    async def wait_until_loaded(self) -> LoadedRound | None:
        """Return None if the first attempt to prepare the round fails, or the job has ended."""
        await self._is_attempted.wait()
        return self.loaded

    async def wait_for_assigned_sites(self) -> None:
        """Return once the job has been idle, has had a failure, or is retired."""
        await self._is_first_pass_over.wait()

    def assign_shards(self, shards: ShardMask) -> None:
        """Replace the shards whose sites are computed even if nobody waits for them."""
        if shards is not self._assigned_shards:
            self._assigned_shards = shards
            self._plan_signal.notify()

    def retire(self) -> None:
        """Finish the sites that are waiting, then release the round's data."""
        self._is_retired = True
        self._is_first_pass_over.set()
        # A pool whose kernel failed its check never runs, and the job would hold its data for ever.
        if self.loaded is None and not (self._awaited_rows or self._hold_count):
            self.task.cancel()
        self._work_signal.notify()
        self._plan_signal.notify()

    async def _run_job(self) -> None:
        await self._retry_step(self._prepare_round, self._awaited_rows)
        if self.loaded is None:
            return
        # Each thread has a second tile queued, so that it does not wait for a busy event loop.
        await asyncio.gather(
            self._plan_tiles(self.loaded),
            *(
                self._compute_tiles(only_if_awaited=is_second)
                for is_second in (False, True)
                for _ in range(self._pool.thread_count)
            ),
        )

    def _release_round(self, task: asyncio.Task[None]) -> None:
        # The task keeps its `CancelledError` until it is read, and that refers back to this job.
        if task.cancelled():
            with contextlib.suppress(asyncio.CancelledError):
                task.result()
        self._kernel_failures.clear()
        self.loaded, self.early_blends, self._queue = None, None, TileQueue(0)
        self._is_attempted.set()
        self._end_first_pass()

    def _end_first_pass(self) -> None:
        self._first_pass_time = min(self._first_pass_time, time.monotonic())
        self._is_first_pass_over.set()
        self._listener.record_progress()

    async def _retry_step(self, step: Callable[[], Awaitable[None]], rows: Collection[int]) -> None:
        """Call `step` until it succeeds or the job is retired.

        Each failure is passed to the waiting sites among `rows`, which can ask another node.
        """
        delay_seconds, last_detail = _MIN_RETRY_SECONDS, None
        while True:
            start_time = time.monotonic()
            # A site that asks during another check of a loss may have resent the lost upload.
            earlier_rows = set(rows) if self.is_lost else rows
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
            self.is_started = True
            self._end_first_pass()
            self._fail_requests(
                rows if self._is_retired else earlier_rows, ProblemError(code, detail)
            )
            if self._is_retired:
                return
            if self.is_lost:
                await asyncio.sleep(max(_MIN_RETRY_SECONDS, time.monotonic() - start_time))
                if not rows:
                    await self._plan_signal.wait(_LOST_RETRY_SECONDS)
            else:
                await asyncio.sleep(delay_seconds)
                delay_seconds = min(2 * delay_seconds, _MAX_RETRY_SECONDS)

    async def _prepare_round(self) -> None:
        self.is_lost = False
        try:
            start_time = time.monotonic()
            if self.board is None:
                _, index = await self._inputs.load_index(self.round)
                file, self.reserved_file = self.reserved_file, None
                self.board, self.is_started = Board(self.round, index.site_ids, file), True
                self._queue = TileQueue(len(index.site_ids))
                self._listener.record_progress()
            data = await self._inputs.load_round(self.round, self._assigned_shards)
            self.load_seconds = time.monotonic() - start_time
            loaded = await LoadedRound.prepare(data, self._inputs, self._pool)
            if self.early_blends:
                tiles = await self._pool.run(self.early_blends.plan_tiles, data)
                self._queue.add_tiles(tiles, is_requested=False)
            self.loaded, self.early_blends = loaded, EarlyBlends(self.board, data)
            self.prepare_seconds = time.monotonic() - start_time - self.load_seconds
        except LostUploadError:
            self.is_lost = True
            raise
        finally:
            self._is_attempted.set()

    async def _plan_tiles(self, loaded: LoadedRound) -> None:
        """Other nodes' sites accumulate while tiles are awaited, which makes their tiles fuller."""
        queue = self._queue
        while not self._is_retired or queue.unplanned_rows or self._hold_count:
            if self._planned_shards is not self._assigned_shards and not self._is_retired:
                step = functools.partial(self._plan_assigned_sites, loaded)
                await self._retry_step(step, queue.unplanned_rows)
            elif queue.unplanned_rows and not queue.has_awaited_tiles:
                step = functools.partial(self._plan_requested_sites, loaded)
                await self._retry_step(step, queue.unplanned_rows)
            else:
                await self._plan_signal.wait(_IDLE_TIMEOUT_SECONDS)
        self._is_planning_finished = True
        self._work_signal.notify()

    async def _plan_assigned_sites(self, loaded: LoadedRound) -> None:
        shards, queue, start_time = self._assigned_shards, self._queue, time.monotonic()
        if (self._planned_shards & ~shards).any():
            queue.drop_unawaited_tiles()
            self._planned_shards = NO_SHARDS.copy()
        rows = np.flatnonzero((shards & ~self._planned_shards)[loaded.receipts.shards])
        rows = rows[~queue.mark_planned(rows)]
        batches: list[UploadColumns] = []
        plan_time = start_time + _PARTIAL_PLAN_INTERVAL_SECONDS
        async for batch in self._inputs.iterate_uploads(loaded.receipts, rows, retain=True):
            # A node that starts before the others owns all shards for a moment.
            if (shards & ~self._assigned_shards).any() or self._is_retired:
                return
            batches.append(batch)
            if time.monotonic() > plan_time and not queue.has_tiles:
                await self._plan_batches(loaded, batches)
                batches, plan_time = [], time.monotonic() + _PARTIAL_PLAN_INTERVAL_SECONDS
        await self._plan_batches(loaded, batches)
        self._planned_shards = shards
        self.plan_seconds += time.monotonic() - start_time

    async def _plan_batches(self, loaded: LoadedRound, batches: list[UploadColumns]) -> None:
        tiles = await loaded.plan_tiles(UploadColumns.concatenate(batches))
        self._queue.add_tiles(tiles, is_requested=False)
        self._work_signal.notify()

    async def _plan_requested_sites(self, loaded: LoadedRound) -> None:
        self._queue.unplanned_rows.intersection_update(self._awaited_rows)
        rows = self._queue.unplanned_rows.copy()
        uploads = await loaded.load_uploads(np.fromiter(rows, np.intp))
        lost_rows = rows.difference(uploads.rows.tolist())
        self._queue.unplanned_rows.difference_update(lost_rows)
        self._fail_requests(lost_rows, LostUploadError(self.round))
        if uploads:
            self._queue.add_tiles(await loaded.plan_tiles(uploads), is_requested=True)
            self._work_signal.notify()

    async def _compute_tiles(self, *, only_if_awaited: bool) -> None:
        while True:
            tile = self._queue.take_tile(only_if_awaited=only_if_awaited or self._is_retired)
            if self._queue.unplanned_rows and not self._queue.has_awaited_tiles:
                self._plan_signal.notify()
            if tile is not None:
                self._running_tile_count += 1
                await self._retry_step(
                    functools.partial(self._compute_tile, tile), tile.rows.tolist()
                )
                self._running_tile_count -= 1
            elif self._is_planning_finished:
                return
            else:
                if self.is_idle:
                    self._end_first_pass()
                await self._work_signal.wait(_IDLE_TIMEOUT_SECONDS)

    async def _compute_tile(self, tile: Tile) -> None:
        board = self.board
        assert board is not None
        board.publish_entries(await self._pool.run(_write_tile, board, tile))
        self._awaited_rows.difference_update(tile.rows.tolist())
        self.computed_count += len(tile.rows)
        self._listener.record_progress()

    def _fail_requests(self, rows: Iterable[int], error: ProblemError) -> None:
        if self.board and (failed_rows := self._awaited_rows.intersection(rows)):
            self._awaited_rows.difference_update(failed_rows)
            site_ids = self.board.list_site_ids(np.fromiter(failed_rows, np.intp))
            self._listener.fail_requests(self.round, site_ids, error)


def _write_tile(board: Board, tile: Tile) -> Entries:
    return board.write_tile(tile.encode_blends(), tile.rows)
