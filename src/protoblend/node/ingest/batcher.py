"""Group commit: uploads are fsynced on a quorum first, and only then get receipts in the log."""

import asyncio
import collections
import time
from collections.abc import Callable
from typing import NamedTuple

from protoblend.commit_log.commands import CommitUploads, UploadReference
from protoblend.commit_log.receipts import UploadOutcome
from protoblend.protocol.errors import ErrorCode, ProblemError, UnavailableError
from protoblend.replication.follower import LogFollower
from protoblend.replication.replicator import Replicator
from protoblend.runtime.tasks import spawn_task
from protoblend.storage.segments import SegmentKey

_MAX_BATCHES_IN_FLIGHT = 2
_MAX_BATCH_UPLOAD_COUNT = 256
_MAX_QUEUED_UPLOAD_COUNT = 4096
_COMMIT_TIMEOUT_SECONDS = 8.0
_TIMER_RESOLUTION_SECONDS = 0.001
# Every aggregator handles every node's batches. Unpaced, they shrink until its loop is saturated.
_BATCH_SPACING_SECONDS_PER_PEER = 0.003


class _PendingUpload(NamedTuple):
    round: int
    reference: UploadReference
    payload: bytes
    outcome: asyncio.Future[UploadOutcome]


class UploadBatcher:
    def __init__(
        self, follower: LogFollower, replicator: Replicator, count_peers: Callable[[], int]
    ) -> None:
        self._count_peers = count_peers
        self._next_batch_time = 0.0
        self._follower = follower
        self._replicator = replicator
        self._queue: collections.deque[_PendingUpload] = collections.deque()
        self._drain_task_count = 0

    async def commit_upload(
        self, round_number: int, reference: UploadReference, payload: bytes
    ) -> UploadOutcome:
        """Return the state machine's decision. After a `ProblemError` the outcome is unknown."""
        if len(self._queue) >= _MAX_QUEUED_UPLOAD_COUNT:
            raise ProblemError(ErrorCode.OVERLOADED, f"{len(self._queue)} uploads are queued")
        outcome: asyncio.Future[UploadOutcome] = asyncio.get_running_loop().create_future()
        self._queue.append(_PendingUpload(round_number, reference, payload, outcome))
        if self._drain_task_count < _MAX_BATCHES_IN_FLIGHT:
            self._drain_task_count += 1
            spawn_task(self._drain_queue())
        try:
            async with asyncio.timeout(_COMMIT_TIMEOUT_SECONDS):
                return await outcome
        except TimeoutError:
            raise UnavailableError("the upload was not committed in time; resend it") from None

    async def _drain_queue(self) -> None:
        try:
            while batch := await self._take_batch():
                try:
                    outcomes = await self._commit_batch(batch)
                except ProblemError as error:
                    for upload in batch:
                        if not upload.outcome.done():
                            upload.outcome.set_exception(ProblemError(error.code, error.detail))
                    continue
                for upload, outcome in zip(batch, outcomes, strict=True):
                    if not upload.outcome.done():
                        upload.outcome.set_result(outcome)
        finally:
            self._drain_task_count -= 1

    async def _take_batch(self) -> list[_PendingUpload]:
        """Take uploads of one round whose clients still wait."""
        while 0 < len(self._queue) < _MAX_BATCH_UPLOAD_COUNT:
            now = time.monotonic()
            if now >= self._next_batch_time:
                self._next_batch_time = now + _BATCH_SPACING_SECONDS_PER_PEER * self._count_peers()
                break
            await asyncio.sleep(max(self._next_batch_time - now, _TIMER_RESOLUTION_SECONDS))
        batch: list[_PendingUpload] = []
        while self._queue and len(batch) < _MAX_BATCH_UPLOAD_COUNT:
            if batch and self._queue[0].round != batch[0].round:
                break
            if not (upload := self._queue.popleft()).outcome.done():
                batch.append(upload)
        return batch

    async def _commit_batch(self, batch: list[_PendingUpload]) -> list[UploadOutcome]:
        round_number = batch[0].round
        records = {upload.reference.digest: upload.payload for upload in batch}
        references = [upload.reference for upload in batch]
        while True:
            self._follower.require_quorum()
            membership = self._follower.state.membership
            await self._replicator.write(SegmentKey("uploads", round_number), records, membership)
            outcomes = await self._follower.submit(
                CommitUploads(round=round_number, epoch=membership.epoch, uploads=references)
            )
            # Otherwise the membership changed, and the copies may be on a disk that is gone.
            if isinstance(outcomes, list):
                return outcomes
