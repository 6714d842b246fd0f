"""Group commit: uploads are fsynced on a quorum first, and only then get receipts in the log."""

import asyncio
import collections
import time
from collections.abc import Callable
from typing import NamedTuple

from protoblend.commit_log.commands import CommitUploads, UploadReference
from protoblend.commit_log.receipts import UploadOutcome
from protoblend.node.state.calls import SiteCall
from protoblend.replication.follower import LogFollower
from protoblend.replication.replicator import Replicator
from protoblend.replication.worker_feed import WorkerFeed
from protoblend.runtime.tasks import spawn_task
from protoblend.storage.segments import SegmentKey

_MAX_BATCH_UPLOAD_COUNT = 256
_MAX_BATCHES_IN_FLIGHT = 8
# With this many batches in flight, the next one waits longer, and grows meanwhile. It does not
# wait for their end, which takes several round trips on a slow link.
_BUSY_BATCH_COUNT = 2
_BUSY_SPACING_SECONDS = 0.04
# Every aggregator handles every node's batches. Unpaced, they shrink until its loop is saturated.
_SPACING_SECONDS_PER_NODE = 0.003
_LINEAR_NODE_COUNT = 7
_TIMER_RESOLUTION_SECONDS = 0.001


class PendingUpload(NamedTuple):
    round: int
    reference: UploadReference
    payload: bytes
    token_generation: int
    # Fails if the outcome is unknown. Its upload is dropped if the client has gone.
    call: SiteCall
    # Gets the state machine's decision.
    on_outcome: Callable[[UploadOutcome], None]


class UploadBatcher:
    """Commits uploads in batches. Admission control in the front ends bounds its queue."""

    def __init__(
        self,
        follower: LogFollower,
        replicator: Replicator,
        feed: WorkerFeed,
        count_other_nodes: Callable[[], int],
    ) -> None:
        self._follower = follower
        self._replicator = replicator
        self._feed = feed
        self._count_other_nodes = count_other_nodes
        self._queue: collections.deque[PendingUpload] = collections.deque()
        self._in_flight_count = 0
        self._start_time = float("-inf")
        self._timer: asyncio.Handle | None = None

    def add_upload(self, upload: PendingUpload) -> None:
        self._queue.append(upload)
        if self._timer is None or len(self._queue) == _MAX_BATCH_UPLOAD_COUNT:
            # Uploads that arrive in this iteration of the loop join the batch.
            self._schedule_batches(0)

    def _schedule_batches(self, delay_seconds: float) -> None:
        if self._timer is not None:
            self._timer.cancel()
        self._timer = asyncio.get_running_loop().call_later(delay_seconds, self._start_batches)

    def _start_batches(self) -> None:
        self._timer = None
        while self._queue and self._in_flight_count < _MAX_BATCHES_IN_FLIGHT:
            delay_seconds = self._start_time + self._get_spacing_seconds() - time.monotonic()
            if delay_seconds > 0:
                self._schedule_batches(max(delay_seconds, _TIMER_RESOLUTION_SECONDS))
                return
            if batch := self._take_batch():
                self._in_flight_count += 1
                self._start_time = time.monotonic()
                spawn_task(self._run_batch(batch))
        # Uploads of clients that have gone must not pile up behind a stalled commit.
        while self._queue and not self._queue[0].call.is_pending:
            self._queue.popleft()

    def _get_spacing_seconds(self) -> float:
        if len(self._queue) >= _MAX_BATCH_UPLOAD_COUNT:
            return 0.0
        node_count = self._count_other_nodes()
        # Every node reads every entry, so the log's work grows with the square of the node count.
        spacing_seconds = (
            _SPACING_SECONDS_PER_NODE * node_count * max(1, node_count / _LINEAR_NODE_COUNT)
        )
        if self._in_flight_count >= _BUSY_BATCH_COUNT:
            return max(spacing_seconds, _BUSY_SPACING_SECONDS)
        return spacing_seconds

    def _take_batch(self) -> list[PendingUpload]:
        """Take uploads of one round whose clients still wait."""
        batch: list[PendingUpload] = []
        while self._queue and len(batch) < _MAX_BATCH_UPLOAD_COUNT:
            if batch and self._queue[0].round != batch[0].round:
                break
            if (upload := self._queue.popleft()).call.is_pending:
                batch.append(upload)
        return batch

    async def _run_batch(self, batch: list[PendingUpload]) -> None:
        try:
            outcomes = await self._commit_batch(batch)
        except Exception as error:
            for upload in batch:
                upload.call.fail(error)
        else:
            has_workers = self._feed.has_workers
            for upload, outcome in zip(batch, outcomes, strict=True):
                if has_workers and outcome is UploadOutcome.CREATED:
                    self._feed.add_upload(upload.round, upload.reference, upload.payload)
                upload.call.run_step(upload.on_outcome, outcome)
        finally:
            self._in_flight_count -= 1
            if self._queue:
                self._schedule_batches(0)

    async def _commit_batch(self, batch: list[PendingUpload]) -> list[UploadOutcome]:
        round_number = batch[0].round
        records = {upload.reference.digest: upload.payload for upload in batch}
        references = [upload.reference for upload in batch]
        # Nodes of feature level 1 would ignore the generations, and so decide differently.
        checks_tokens = self._follower.state.feature_level >= 2
        generations = [upload.token_generation for upload in batch if checks_tokens]
        while round_number == self._follower.state.round:
            self._follower.require_quorum()
            membership = self._follower.state.membership
            await self._replicator.write(SegmentKey("uploads", round_number), records, membership)
            outcomes = await self._follower.submit(
                CommitUploads(
                    round=round_number,
                    epoch=membership.epoch,
                    uploads=references,
                    token_generations=generations,
                )
            )
            # Otherwise the membership changed, and the copies may be on a disk that is gone.
            if isinstance(outcomes, list):
                return outcomes
        return [UploadOutcome.ROUND_CLOSED] * len(batch)
