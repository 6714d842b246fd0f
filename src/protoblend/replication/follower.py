"""Applies the commit log to this node's copy of the state.

One loop polls the log, and every append returns the new entries too.
A caller of `synchronize` shares only a read or an append that starts after its call,
so afterwards the state is at least as new as anything that any node had answered before.
"""

import asyncio
import collections
import contextlib
import functools
import logging
import math
import time
from collections.abc import Awaitable, Callable
from typing import NoReturn

from protoblend.commit_log.commands import Command, decode_command, encode_command
from protoblend.commit_log.interface import (
    LARGE_CLUSTER_WORKER_COUNT,
    Checkpoint,
    CommitLog,
    CompactedError,
    LogPage,
)
from protoblend.commit_log.registry import Refusal
from protoblend.commit_log.snapshots import decode_state
from protoblend.commit_log.state import ClusterState, Outcome
from protoblend.protocol.errors import ErrorCode, ProblemError, UnavailableError
from protoblend.replication.replicator import Replicator
from protoblend.runtime.tasks import Signal, spawn_task
from protoblend.storage.segments import SegmentKey

logger = logging.getLogger(__name__)

POLL_INTERVAL_SECONDS = 0.1
# On a slow link, this many more reads may overlap the loop's, evenly spaced, so that a request
# does not wait for one read to end before its own can begin.
_MAX_OVERLAP_COUNT = 8
_MIN_OVERLAP_SPACING_SECONDS = 0.02
# Bounds the rate of reads that etcd gets from all nodes together.
_READ_SPACING_SECONDS_PER_WORKER = 0.005


class LogFollower:
    def __init__(
        self, log: CommitLog, replicator: Replicator, count_workers: Callable[[], int]
    ) -> None:
        self.log = log
        self.applied_index = 0
        # Why the last read failed, or None if it succeeded.
        self.failure: str | None = "this node has not read the commit log yet"
        # Notified when the open round changes and when a read fails.
        self.round_signal = Signal()
        self.current_state: ClusterState | None = None
        self._replicator = replicator
        self._read_signal = Signal()
        self._count_workers = count_workers
        # The waiting calls of `synchronize`, numbered from 1 in their order of arrival.
        self._barriers: collections.deque[tuple[int, asyncio.Future[None]]] = collections.deque()
        self._barrier_count = 0
        # `_barrier_count` at the start of the newest read.
        self._covered_count = 0
        self._is_catching_up = False
        self._outcomes: dict[bytes, list[Outcome]] = {}

    @property
    def state(self) -> ClusterState:
        """The applied state, which may lag. Read it again after every `await`."""
        if self.current_state is None:
            raise UnavailableError(self.failure or "the cluster is not initialized")
        return self.current_state

    def require_quorum(self) -> None:
        """Raise `UnavailableError` at once if the last read of the log failed."""
        if self.failure is not None:
            raise UnavailableError(self.failure)

    def require_feature_level(self, level: int) -> None:
        """Raise `ProblemError` unless every node is known to support feature level `level`."""
        if self.state.feature_level < level:
            raise ProblemError(
                ErrorCode.CHANGE_REFUSED,
                f"this needs feature level {level}, which the cluster reaches once every node is "
                "upgraded and running; `protoblend settings show` lists the missing nodes",
            )

    async def synchronize(self) -> ClusterState:
        """Apply every entry committed before this call. Raises `UnavailableError`."""
        if self.failure is None:
            barrier = asyncio.get_running_loop().create_future()
            self._barrier_count += 1
            self._barriers.append((self._barrier_count, barrier))
            self._read_signal.notify()
            await barrier
        self.require_quorum()
        return self.state

    async def submit(self, command: Command) -> Outcome:
        """Commit `command`, and return the outcome of its first copy in the log."""
        self.require_quorum()
        self.require_feature_level(command.feature_level)
        outcomes = self._outcomes[command.request_id] = []
        try:
            with contextlib.suppress(CompactedError):
                await self._apply_call(functools.partial(self.log.append, encode_command(command)))
            if not outcomes:
                await self.synchronize()
        finally:
            del self._outcomes[command.request_id]
        if not outcomes:
            raise UnavailableError("the outcome was compacted before this node read it")
        return outcomes[0]

    async def submit_or_raise(self, command: Command) -> None:
        """Commit `command`. Raises `ProblemError` if the state machine refuses it."""
        if isinstance(outcome := await self.submit(command), Refusal):
            raise ProblemError(ErrorCode.CHANGE_REFUSED, outcome.reason)

    async def run(self) -> NoReturn:
        spacing_seconds = _MIN_OVERLAP_SPACING_SECONDS
        while True:
            start_time = time.monotonic()
            barrier_count = self._covered_count = self._barrier_count
            overlap = asyncio.create_task(self._overlap_reads(spacing_seconds))
            try:
                await self.read_to_head()
                if self.failure is not None:
                    logger.info("following the commit log from index %d", self.applied_index)
                self.failure = None
                self._release_barriers(barrier_count)
            except UnavailableError as error:
                if self.failure is None:
                    logger.warning("lost the commit log: %s", error.detail)
                self.failure = error.detail
                self._release_barriers(math.inf)
                self.round_signal.notify()
            finally:
                overlap.cancel()
                self._is_catching_up = False
            read_seconds = min(time.monotonic() - start_time, 1.0)
            spacing_seconds = max(read_seconds / _MAX_OVERLAP_COUNT, _MIN_OVERLAP_SPACING_SECONDS)
            if not self._barriers:
                await self._read_signal.wait(POLL_INTERVAL_SECONDS)
            pause_seconds = _READ_SPACING_SECONDS_PER_WORKER * self._count_workers()
            next_time = start_time + min(pause_seconds, POLL_INTERVAL_SECONDS)
            if next_time > time.monotonic():
                await asyncio.sleep(next_time - time.monotonic())

    async def _overlap_reads(self, spacing_seconds: float) -> None:
        """Only the loop's own read decides `failure`, so errors of these are ignored."""
        # Overlapping reads return the same entries again, which a busy etcd cannot afford.
        if self._count_workers() > LARGE_CLUSTER_WORKER_COUNT:
            return
        reads: list[asyncio.Task[None]] = []

        async def read_page() -> None:
            with contextlib.suppress(CompactedError):
                await self._apply_call(self.log.read)

        while True:
            await asyncio.sleep(spacing_seconds)
            reads = [read for read in reads if not read.done()]
            is_needed = self._barriers and self._barrier_count > self._covered_count
            if is_needed and not self._is_catching_up and len(reads) < _MAX_OVERLAP_COUNT:
                self._covered_count = self._barrier_count
                reads.append(spawn_task(read_page()))

    async def _apply_call(self, call: Callable[[int], Awaitable[LogPage]]) -> None:
        barrier_count = self._barrier_count
        page = await call(self.applied_index)
        self._apply_page(page)
        if self.applied_index >= page.head_index:
            self._release_barriers(barrier_count)

    def _release_barriers(self, last_number: float) -> None:
        while self._barriers and self._barriers[0][0] <= last_number:
            if not (barrier := self._barriers.popleft()[1]).done():
                barrier.set_result(None)

    async def read_to_head(self) -> None:
        """Raises `UnavailableError`."""
        while True:
            if self.current_state is not None:
                with contextlib.suppress(CompactedError):
                    return await self._apply_pages()
            await self._load_checkpoint()

    async def _apply_pages(self) -> None:
        head_index = None
        while head_index is None or self.applied_index < head_index:
            page = await self.log.read(self.applied_index)
            head_index = head_index or page.head_index
            self._apply_page(page)
            self._is_catching_up = self.applied_index < head_index

    def _apply_page(self, page: LogPage) -> None:
        """Pages of concurrent calls overlap, but each starts at or below `applied_index`."""
        previous_round = self.state.round
        for index, entry in page.entries.items():
            if index > self.applied_index:
                command = decode_command(entry)
                outcome = self.state.apply(command)
                self.applied_index = index
                if command.request_id in self._outcomes:
                    self._outcomes[command.request_id].append(outcome)
        self.applied_index = max(self.applied_index, page.last_index)
        if self.state.round != previous_round:
            self.round_signal.notify()

    async def _load_checkpoint(self) -> None:
        checkpoint = await self.log.get_checkpoint()
        if checkpoint is None:
            raise UnavailableError("the cluster is not initialized")
        try:
            index, state = checkpoint.log_index, await self._read_checkpoint(checkpoint)
        except UnavailableError:
            # The recorded one may be damaged, or older than a compaction that freed a full log.
            if (
                found := await self._replicator.replica.find_checkpoint(self.applied_index)
            ) is None:
                raise
            index, state = found[0], decode_state(found[1])
        if self.current_state is None or index > self.applied_index:
            self.current_state, self.applied_index = state, index
            self.round_signal.notify()

    async def _read_checkpoint(self, checkpoint: Checkpoint) -> ClusterState:
        if self.current_state is not None and checkpoint.log_index <= self.applied_index:
            raise UnavailableError(f"etcd was compacted past checkpoint {checkpoint.log_index}")
        key = SegmentKey("checkpoint", checkpoint.log_index)
        state = decode_state(await self._replicator.read_payload(key, checkpoint.digest))
        # A checkpoint cannot contain its own digest.
        state.checkpoint_digests[checkpoint.log_index] = checkpoint.digest
        return state
