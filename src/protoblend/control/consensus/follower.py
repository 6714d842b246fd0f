"""Applies the commit log to this node's copy of the state.

Every append returns the new entries too, and a node announces each entry that changes more than
receipts. One loop reads the log when a request needs that, and polls it when nothing else has.
A caller of `synchronize` shares only a linearizable read or an append that starts after its call,
so afterwards the state is at least as new as anything that any node had answered before.
"""

import asyncio
import collections
import contextlib
import functools
import logging
import math
import time
from collections.abc import Awaitable, Callable, Iterator
from typing import NamedTuple, NoReturn

from protoblend.control.consensus.record_log import ContradictionError, RecordLog
from protoblend.control.log.interface import (
    Checkpoint,
    CommitLog,
    CompactedError,
    LogPage,
)
from protoblend.control.log.record.entries import advance_digest, uses_record
from protoblend.control.state.commands import (
    Command,
    CommitReceipts,
    CommitUploads,
    decode_command,
    encode_command,
)
from protoblend.control.state.machine import ClusterState, Outcome
from protoblend.control.state.registry import Refusal
from protoblend.control.state.snapshots import decode_state
from protoblend.protocol.errors import ErrorCode, ProblemError, UnavailableError
from protoblend.replication.replicator import Replicator
from protoblend.runtime.tasks import Signal, log_failure, spawn_task
from protoblend.storage.segments import SegmentKey

logger = logging.getLogger(__name__)

_POLL_INTERVAL_SECONDS = 0.5
STALE_AFTER_SECONDS = 2.0
# For this many batch intervals after an append starts, requests wait for the next one.
_APPEND_WAIT_FACTOR = 1.25
# On a slow link, this many more reads may overlap the loop's, evenly spaced, so that a request
# does not wait for one read to end before its own can begin.
_MAX_OVERLAP_COUNT = 8
_MIN_OVERLAP_SPACING_SECONDS = 0.02
# Bounds the rate of reads that the aggregators get from all nodes together.
_READ_SPACING_SECONDS_PER_WORKER = 0.01
# Other tasks run after entries have been applied for this long.
_APPLY_STEP_SECONDS = 0.02
# About 3,000 receipts, or 3 ms.
_MAX_GROUP_SIZE_BYTES = 64 << 10
# A call of the log has its own timeout, but the load of a checkpoint can wait for a stalled disk.
_BARRIER_TIMEOUT_SECONDS = 10.0
_RETRY_DELAY_SECONDS = 0.05
_TIMER_RESOLUTION_SECONDS = 0.001

# Takes the index after which to read.
_LogCall = Callable[[int], Awaitable[LogPage]]


class _UninitializedError(UnavailableError):
    """The log has no checkpoint, so one on this disk is not known to belong to it."""


class _Entry(NamedTuple):
    log_index: int
    content: bytes
    command: Command


class _Barrier(NamedTuple):
    number: int
    arrival_time: float
    future: asyncio.Future[None]


class _SharedRead:
    """Runs `read` once for all callers that arrive before it starts."""

    def __init__(self, read: Callable[[], Awaitable[bool]]) -> None:
        self._read = read
        self._lock = asyncio.Lock()
        self._start_count, self._has_succeeded = 0, False

    async def run(self) -> bool:
        start_count = self._start_count
        async with self._lock:
            if start_count == self._start_count:
                self._start_count, self._has_succeeded = start_count + 1, False
                self._has_succeeded = await self._read()
            return self._has_succeeded


class LogFollower:
    def __init__(
        self,
        log: CommitLog,
        replicator: Replicator,
        count_workers: Callable[[], int],
        announce_index: Callable[[int], Awaitable[None]],
    ) -> None:
        self.log = log
        # None if the log is in SQLite.
        self.record_log = log if isinstance(log, RecordLog) else None
        # Whether there is a `failure`, but the last `confirm_state` succeeded.
        self.is_read_only = False
        self.applied_index = 0
        # Why the last read failed, or None if it succeeded.
        self.failure: str | None = "this node has not read the commit log yet"
        # Notified when the open round changes and when a read fails.
        self.round_signal = Signal()
        self.current_state: ClusterState | None = None
        # Above zero, this spaces reads and batches while CPU time is short. See `BatchPacer`.
        self.batch_interval_seconds = 0.0
        # Called with each entry, after it has been applied.
        self.entry_listeners: list[Callable[[bytes], None]] = []
        # Called when the state is discarded, because a majority contradicts an applied entry.
        self.discard_listeners: list[Callable[[], None]] = []
        self._replicator = replicator
        self._read_signal = Signal()
        self._count_workers = count_workers
        self._announce_index = announce_index
        # The waiting calls of `synchronize`, numbered from 1 in their order of arrival.
        self._barriers: collections.deque[_Barrier] = collections.deque()
        self._barrier_count = 0
        # The number of the newest barrier that must not wait for the next poll.
        self._urgent_count = 0
        # `_barrier_count` at the start of the newest linearizable read or append.
        self._covered_count = 0
        self._announced_index = 0
        # The monotonic start times of the newest batch's append, of the newest read, and of the
        # newest call that reached the head.
        self._append_time = self._read_time = self._head_time = -math.inf
        self._is_catching_up = False
        # Set once an entry has raised. It may be partly applied, so the state is not used again.
        self._apply_failure: str | None = None
        # Set from a contradiction until the next state is loaded.
        self._has_undone_checkpoints = False
        self._apply_lock = asyncio.Lock()
        # Held while a checkpoint loads, so that no two copies of a large state do.
        self._load_lock = asyncio.Lock()
        self._published_read = _SharedRead(self._apply_published_entries)
        self._confirmed_read = _SharedRead(self._apply_without_writes)
        self._outcomes: dict[bytes, list[Outcome]] = {}

    @property
    def state(self) -> ClusterState:
        """The applied state, which may lag. Read it again after every `await`."""
        if self.current_state is None:
            raise UnavailableError(self.failure or "the cluster is not initialized")
        return self.current_state

    @property
    def is_stale(self) -> bool:
        """Whether the node may have missed an announcement, as it does during a pause."""
        return time.monotonic() - self._head_time > STALE_AFTER_SECONDS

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
        self._urgent_count = self._barrier_count + 1
        self._read_signal.notify()
        return await self.synchronize_lazily()

    async def synchronize_lazily(self) -> ClusterState:
        """Like `synchronize`, but start no read before the next poll or close."""
        if self.failure is None:
            future = asyncio.get_running_loop().create_future()
            self._barrier_count += 1
            self._barriers.append(_Barrier(self._barrier_count, time.monotonic(), future))
            await future
        self.require_quorum()
        return self.state

    async def synchronize_blends(self, is_lazy: bool) -> ClusterState:
        """Like `synchronize`, but also while the log cannot be written, as when disks stall.

        The state then has every close and admin change that any node has applied.
        """
        try:
            return await (self.synchronize_lazily() if is_lazy else self.synchronize())
        except UnavailableError:
            if not await self.confirm_state():
                raise
        return self.state

    async def synchronize_receipts(self) -> ClusterState:
        """Like `synchronize_blends`, but the state also has every acknowledged receipt."""
        try:
            return await self.synchronize()
        except UnavailableError:
            # Without a majority, the read would only delay the error by its timeout.
            if not (self.is_read_only and await self._confirmed_read.run()):
                raise
        return self.state

    async def confirm_state(self) -> bool:
        """Return whether the state has every entry that was published before this call."""
        return await self._published_read.run()

    async def verify_history(self, state: ClusterState) -> None:
        """Raise `UnavailableError` unless `state` is in use, and a majority has its history."""
        needs_read = self.record_log is not None and uses_record(state)
        if (needs_read and not await self.confirm_state()) or state is not self.current_state:
            raise UnavailableError("no majority of aggregators confirmed this node's state")

    async def apply_entries(self, index: int) -> int:
        """Answer the announcement of `index` with `applied_index`, once that is no lower."""
        if self.applied_index < index:
            self._announced_index = max(self._announced_index, index)
            await self.synchronize()
        return self.applied_index

    async def announce_entries(self) -> None:
        """Return when every live node has applied the entries that this node has."""
        await self._announce_index(self.applied_index)

    async def submit(self, command: Command) -> Outcome:
        """Commit `command`, and return the outcome of its first copy in the log."""
        self.require_quorum()
        self.require_feature_level(command.feature_level)
        outcomes = self._outcomes[command.request_id] = []
        if is_batch := _is_batch(command):
            self._append_time = time.monotonic()
        try:
            with contextlib.suppress(CompactedError, ContradictionError):
                await self._apply_call(functools.partial(self.log.append, encode_command(command)))
            if not outcomes:
                await self.synchronize()
        finally:
            del self._outcomes[command.request_id]
        if not outcomes:
            raise UnavailableError("this node did not find its entry in the commit log")
        if not is_batch:
            spawn_task(self.announce_entries())
        return outcomes[0]

    async def submit_or_raise(self, command: Command) -> None:
        """Commit `command`. Raises `ProblemError` if the state machine refuses it."""
        if isinstance(outcome := await self.submit(command), Refusal):
            raise ProblemError(ErrorCode.CHANGE_REFUSED, outcome.reason)

    async def run(self) -> NoReturn:
        spacing_seconds = _MIN_OVERLAP_SPACING_SECONDS
        while True:
            start_time = self._read_time = time.monotonic()
            overlap = asyncio.create_task(self._overlap_reads(spacing_seconds))
            try:
                await self.read_to_head()
                self._require_consistent_state()
                if self.failure is not None:
                    logger.info("following the commit log from index %d", self.applied_index)
                self.failure, self.is_read_only = None, False
            except UnavailableError as error:
                if self.failure is None:
                    logger.warning("lost the commit log: %s", error.detail)
                self._set_failure(error.detail)
            except Exception as error:
                if (
                    failure := f"this node cannot follow the commit log: {error!r}"
                ) != self.failure:
                    log_failure("this node cannot follow the commit log", error)
                self._set_failure(failure)
            finally:
                overlap.cancel()
                self._is_catching_up = False
            read_seconds = min(time.monotonic() - start_time, 1.0)
            spacing_seconds = max(read_seconds / _MAX_OVERLAP_COUNT, _MIN_OVERLAP_SPACING_SECONDS)
            if self.failure is not None:
                await asyncio.sleep(_RETRY_DELAY_SECONDS)
                continue
            while (delay_seconds := self._get_next_read_time() - time.monotonic()) > 0:
                await self._read_signal.wait(max(delay_seconds, _TIMER_RESOLUTION_SECONDS))

    async def _apply_published_entries(self) -> bool:
        is_confirmed = await self._apply_without_writes(is_published_only=True)
        self.is_read_only = is_confirmed and self.failure is not None
        return is_confirmed

    async def _apply_without_writes(self, *, is_published_only: bool = False) -> bool:
        if (log := self.record_log) is None:
            return False
        read = functools.partial(log.read_without_writes, is_published_only=is_published_only)
        try:
            while True:
                page = await self._apply_page(read)
                if self.applied_index >= page.head_index:
                    self._require_consistent_state()
                    return True
        except CompactedError:
            if log.offered_checkpoint is not None and not self._load_lock.locked():
                spawn_task(self._load_offered_checkpoint(log.offered_checkpoint))
            return False
        except (UnavailableError, ContradictionError):
            return False

    async def _load_offered_checkpoint(self, checkpoint: Checkpoint) -> None:
        """Catch up past a compaction while etcd, which names the checkpoint otherwise, is down."""
        async with self._load_lock:
            if checkpoint.log_index > self.applied_index:
                self._replace_state(checkpoint.log_index, await self._read_checkpoint(checkpoint))

    def _set_failure(self, failure: str) -> None:
        self.failure = failure
        self._release_barriers(math.inf)
        self.round_signal.notify()

    def _require_consistent_state(self) -> None:
        if self._apply_failure is not None:
            raise UnavailableError(self._apply_failure)

    def _get_next_read_time(self) -> float:
        if not self._barriers:
            return max(self._read_time, self._head_time) + _POLL_INTERVAL_SECONDS
        if self.applied_index < self._announced_index:
            return -math.inf
        oldest = self._barriers[0]
        if oldest.number > self._urgent_count:
            return min(oldest.arrival_time, self._head_time) + _POLL_INTERVAL_SECONDS
        # Appends can fail or stall while reads work, so a barrier's wait for one is bounded.
        append_time = min(self._append_time, oldest.arrival_time)
        append_time += _APPEND_WAIT_FACTOR * self.batch_interval_seconds
        return max(append_time, self._read_time + self._get_read_spacing())

    def _get_read_spacing(self) -> float:
        seconds = _READ_SPACING_SECONDS_PER_WORKER * self._count_workers()
        return min(max(seconds, self.batch_interval_seconds), _POLL_INTERVAL_SECONDS)

    async def _overlap_reads(self, spacing_seconds: float) -> None:
        """Only the loop's own read decides `failure`, so errors of these are ignored."""
        reads: list[asyncio.Task[None]] = []

        async def read_page() -> None:
            with contextlib.suppress(CompactedError, ContradictionError):
                await self._apply_call(self.log.read_linearizable)

        while True:
            await asyncio.sleep(max(spacing_seconds, self._get_read_spacing()))
            self._expire_barriers()
            reads = [read for read in reads if not read.done()]
            is_needed = self._barriers and self._urgent_count > self._covered_count
            if is_needed and not self._is_catching_up and len(reads) < _MAX_OVERLAP_COUNT:
                self._read_time = time.monotonic()
                reads.append(spawn_task(read_page()))

    async def _apply_call(self, call: _LogCall) -> LogPage:
        """Make a linearizable `call`. If it reaches the head, release the earlier barriers."""
        barrier_count = self._covered_count = self._barrier_count
        epoch = self.state.membership.epoch
        page = await self._apply_page(call)
        # A read counts its majority among the voters that were known at its start.
        if self.applied_index >= page.head_index and self.state.membership.epoch == epoch:
            self._release_barriers(barrier_count)
        return page

    def _release_barriers(self, last_number: float) -> None:
        while self._barriers and self._barriers[0].number <= last_number:
            if not (future := self._barriers.popleft().future).done():
                future.set_result(None)

    def _expire_barriers(self) -> None:
        """Fail the barriers that have waited for the current read for too long."""
        expiry_time = time.monotonic() - _BARRIER_TIMEOUT_SECONDS
        while self._barriers and self._barriers[0].arrival_time < expiry_time:
            if not (future := self._barriers.popleft().future).done():
                future.set_exception(
                    UnavailableError(
                        f"this node did not read the commit log in {_BARRIER_TIMEOUT_SECONDS:g} s"
                    )
                )

    async def read_to_head(self) -> None:
        """Raises `UnavailableError`."""
        while True:
            self._require_consistent_state()
            start_index = self.applied_index
            try:
                if self.current_state is not None:
                    return await self._apply_pages()
            except CompactedError:
                pass
            except ContradictionError as error:
                logger.error("%s; reloading the state", error)
                async with self._apply_lock:
                    self.current_state, self.applied_index = None, 0
                    self._has_undone_checkpoints = True
                    if self.record_log is not None:
                        self.record_log.contradiction = None
                    for listener in self.discard_listeners:
                        listener()
            async with self._load_lock:
                await self._load_checkpoint(start_index)

    async def _apply_pages(self) -> None:
        while True:
            # After a failure, a read of one member would not show that barriers can pass again.
            if self._barriers or self.failure is not None:
                page = await self._apply_call(self.log.read_linearizable)
            else:
                page = await self._apply_page(self.log.read)
            if self.applied_index >= page.head_index:
                return
            self._is_catching_up = True

    async def _apply_page(self, call: _LogCall) -> LogPage:
        """Pages of concurrent calls overlap, but each starts at or below `applied_index`."""
        start_time = time.monotonic()
        self._declare_state()
        page = await call(self.applied_index)
        # With the lock, concurrent pages do not add up to one long step.
        async with self._apply_lock:
            step_time = time.monotonic()
            for group in _group_entries(page, self.applied_index):
                if time.monotonic() - step_time > _APPLY_STEP_SECONDS:
                    await asyncio.sleep(_TIMER_RESOLUTION_SECONDS)
                    step_time = time.monotonic()
                # A checkpoint may have been loaded meanwhile.
                if entries := [item for item in group if item.log_index > self.applied_index]:
                    self._apply_group(entries)
            self.applied_index = max(self.applied_index, page.last_index)
        self._declare_state()
        if self.applied_index >= page.head_index:
            self._head_time = max(self._head_time, start_time)
        return page

    def _declare_state(self) -> None:
        if self.record_log is not None:
            self.record_log.set_state(self.applied_index, self.state)

    def _apply_group(self, entries: list[_Entry]) -> None:
        self._require_consistent_state()
        index, previous_round = entries[-1].log_index, self.state.round
        if self.record_log is not None:
            for entry in entries:
                advance_digest(self.state, entry.log_index, entry.content)
        try:
            outcomes = self.state.apply_all(entry.command for entry in entries)
        except Exception as error:
            self._apply_failure = f"log entry {index} failed with {error!r}; restart this node"
            log_failure(self._apply_failure, error)
            self._set_failure(self._apply_failure)
            raise UnavailableError(self._apply_failure) from None
        self.applied_index = index
        for entry, outcome in zip(entries, outcomes, strict=True):
            if entry.command.request_id in self._outcomes:
                self._outcomes[entry.command.request_id].append(outcome)
            for listener in self.entry_listeners:
                listener(entry.content)
        if self.state.round != previous_round:
            self._notify_round_change()

    def _notify_round_change(self) -> None:
        self._urgent_count = self._barrier_count
        self._read_signal.notify()
        self.round_signal.notify()

    async def _load_checkpoint(self, start_index: int) -> None:
        """`start_index` was `applied_index` before the read that found the log compacted."""
        if self._has_undone_checkpoints:
            await self._load_majority_checkpoint()
            return
        try:
            checkpoint = await self.log.get_checkpoint()
            if checkpoint is None:
                raise _UninitializedError("the cluster is not initialized")
            if self.current_state is not None and checkpoint.log_index <= self.applied_index:
                # An append or another read has overtaken that read, so the next one may succeed.
                if start_index < self.applied_index:
                    return
                raise UnavailableError(
                    f"the log was compacted past checkpoint {checkpoint.log_index}"
                )
            index, state = checkpoint.log_index, await self._read_checkpoint(checkpoint)
        except _UninitializedError:
            raise
        except UnavailableError:
            # etcd may be down, and its checkpoint may be damaged or older than the log's start.
            after_index = -1 if self.current_state is None else self.applied_index
            if (found := await self._replicator.replica.find_checkpoint(after_index)) is None:
                raise
            index, state = found.log_index, await asyncio.to_thread(decode_state, found.payload)
            # No log entry records the initial checkpoint. Its replay lists any other recorded one.
            state.checkpoint_digests = state.checkpoint_digests or {index: found.digest}
        self._replace_state(index, state)

    async def _load_majority_checkpoint(self) -> None:
        """Load etcd's checkpoint, and delete the later ones, which a restart would prefer.

        No answer of a shorter history can contradict a state that was loaded from one of those.
        """
        if (checkpoint := await self.log.get_checkpoint()) is None:
            raise _UninitializedError("the cluster is not initialized")
        state = await self._read_checkpoint(checkpoint)
        try:
            await self._replicator.replica.delete_checkpoints_after(checkpoint.log_index)
        except (OSError, UnavailableError) as error:
            logger.error("cannot delete the checkpoints of the undone history: %s", error)
        self._has_undone_checkpoints = False
        self._replace_state(checkpoint.log_index, state)

    def _replace_state(self, index: int, state: ClusterState) -> None:
        if self.current_state is None or index > self.applied_index:
            self.current_state, self.applied_index = state, index
            self._notify_round_change()

    async def _read_checkpoint(self, checkpoint: Checkpoint) -> ClusterState:
        key = SegmentKey("checkpoint", checkpoint.log_index)
        payload = await self._replicator.read_payload(key, checkpoint.digest)
        state = await asyncio.to_thread(decode_state, payload)
        # A checkpoint cannot contain its own digest.
        state.checkpoint_digests[checkpoint.log_index] = checkpoint.digest
        return state


def _group_entries(page: LogPage, after_index: int) -> Iterator[list[_Entry]]:
    """Yield runs of batches of receipts, which are applied together, and each other entry alone."""
    group: list[_Entry] = []
    size_bytes = 0
    for index, content in page.entries.items():
        if index > after_index:
            command = decode_command(content)
            is_mergeable = _is_batch(command) and size_bytes < _MAX_GROUP_SIZE_BYTES
            if group and not (is_mergeable and _is_batch(group[0].command)):
                yield group
                group, size_bytes = [], 0
            group.append(_Entry(index, content, command))
            size_bytes += len(content)
    if group:
        yield group


def _is_batch(command: Command) -> bool:
    return isinstance(command, CommitReceipts | CommitUploads)
