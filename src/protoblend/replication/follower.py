"""Applies the commit log to this node's copy of the state.

One loop polls the log, and every append returns the new entries too.
A caller of `synchronize` shares only a read that starts after its call,
so afterwards the state is at least as new as anything that any node had answered before.
"""

import asyncio
import contextlib
import logging
from typing import NoReturn

from protoblend.commit_log.commands import Command, decode_command, encode_command
from protoblend.commit_log.interface import Checkpoint, CommitLog, CompactedError, LogPage
from protoblend.commit_log.registry import Refusal
from protoblend.commit_log.state import ClusterState, Outcome, decode_state
from protoblend.protocol.errors import ErrorCode, ProblemError, UnavailableError
from protoblend.replication.replicator import Replicator
from protoblend.runtime.tasks import Signal
from protoblend.storage.segments import SegmentKey

logger = logging.getLogger(__name__)

POLL_INTERVAL_SECONDS = 0.1


class LogFollower:
    def __init__(self, log: CommitLog, replicator: Replicator) -> None:
        self.log = log
        self.applied_index = 0
        # Why the last read failed, or None if it succeeded.
        self.failure: str | None = "this node has not read the commit log yet"
        # Notified when the open round changes and when a read fails.
        self.round_signal = Signal()
        self.current_state: ClusterState | None = None
        self._replicator = replicator
        self._read_signal = Signal()
        self._barriers: list[asyncio.Future[None]] = []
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
            self._barriers.append(barrier)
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
                self._apply_page(await self.log.append(encode_command(command), self.applied_index))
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
        while True:
            barriers, self._barriers = self._barriers, []
            try:
                await self.read_to_head()
                if self.failure is not None:
                    logger.info("following the commit log from index %d", self.applied_index)
                self.failure = None
            except UnavailableError as error:
                if self.failure is None:
                    logger.warning("lost the commit log: %s", error.detail)
                self.failure = error.detail
                barriers, self._barriers = barriers + self._barriers, []
                self.round_signal.notify()
            for barrier in barriers:
                if not barrier.done():
                    barrier.set_result(None)
            if not self._barriers:
                await self._read_signal.wait(POLL_INTERVAL_SECONDS)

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
