"""Group commit: uploads are fsynced on a quorum first, and only then get receipts in the log.

For an unchanged upload, the same quorum confirms that it holds the earlier payload instead.
"""

import asyncio
import collections
import math
import time
from collections.abc import Callable

import msgspec

from protoblend.control.consensus.follower import LogFollower
from protoblend.control.state.commands import (
    FEATURE_LEVEL_0_4_0,
    CommitReceipts,
    NewReceipt,
    UnchangedReceipt,
)
from protoblend.control.state.machine import ClusterState
from protoblend.control.state.receipts import UploadOutcome
from protoblend.ingest.storage.client import StorageClient
from protoblend.ingest.storage.messages import WriteResult, WriteUploads
from protoblend.ingest.write_window import WriteWindow
from protoblend.protocol.errors import ProblemError, UnavailableError
from protoblend.replication.replicator import Replicator
from protoblend.replication.voters import Membership
from protoblend.runtime.tasks import log_failure, spawn_task
from protoblend.serving.calls import SiteCall
from protoblend.serving.ipc.messages import QueueFull
from protoblend.serving.ipc.payload_buffer import PayloadHandle, PayloadReader
from protoblend.storage.uploads import PayloadReference, get_upload_segment

_MAX_BATCH_UPLOAD_COUNT = 512
_MAX_BATCHES_IN_FLIGHT = 8
_SPACING_SECONDS_PER_BATCH = 0.015
_SPACING_SECONDS_PER_NODE = 0.003
_LINEAR_NODE_COUNT = 7
# A batch that has this many for each second of the node's batch interval does not wait for its
# end, which would limit the rate of clients that wait for each receipt.
_MAX_PACED_UPLOAD_RATE = 850
_TIMER_RESOLUTION_SECONDS = 0.001
# What the read-back of an unchanged upload takes of the `WriteWindow`.
_REFERENCE_SIZE_BYTES = 16 << 10


class PendingUpload(msgspec.Struct):
    round: int
    receipt: NewReceipt | UnchangedReceipt
    # The payload to write with a `NewReceipt`.
    payload: PayloadHandle | None
    # The payload to confirm with an `UnchangedReceipt`. With a `NewReceipt`, an earlier copy of
    # `payload`, which is restored if every disk lacks it.
    reference: PayloadReference | None
    # Fails if the outcome is unknown. Its upload is dropped if the client disconnects.
    call: SiteCall
    # Gets the state machine's decision, or None if the key got a receipt before the write.
    on_outcome: Callable[[UploadOutcome | None], None]

    @property
    def size_bytes(self) -> int:
        return self.payload.size_bytes if self.payload else _REFERENCE_SIZE_BYTES


def compute_spacing_seconds(other_node_count: int, in_flight_count: int) -> float:
    """Return the time from the start of one batch to that of the next.

    A batch costs the cluster as much CPU time as 30 uploads. A high rate, a slow link and a slow
    disk all keep more batches in flight, and so make them larger. See journal/batch-spacing.md.
    """
    # Every node reads every entry, so the log's work grows with the square of the node count.
    node_factor = other_node_count * max(1, other_node_count / _LINEAR_NODE_COUNT)
    return _SPACING_SECONDS_PER_NODE * node_factor + _SPACING_SECONDS_PER_BATCH * in_flight_count


class UploadBatcher:
    """Commits uploads in batches. It answers those that would wait too long with `QueueFull`."""

    def __init__(
        self,
        follower: LogFollower,
        replicator: Replicator,
        count_other_nodes: Callable[[], int],
        storage: StorageClient | None = None,
    ) -> None:
        """Without `storage`, payloads are written through `replicator`, as at feature level 4."""
        self._storage = storage
        self._payloads = PayloadReader()
        self._follower = follower
        self._replicator = replicator
        self._count_other_nodes = count_other_nodes
        self._queue: collections.deque[PendingUpload] = collections.deque()
        self._queued_bytes = 0
        # When the queue was last empty.
        self._empty_time = -math.inf
        self._window = WriteWindow()
        self._in_flight_count = 0
        self._start_time = -math.inf
        # The queue length at which the next batch starts before its timer.
        self._start_count = 1
        self._timer: asyncio.Handle | None = None

    def add_upload(self, upload: PendingUpload) -> None:
        if not self._queue:
            self._empty_time = time.monotonic()
        self._queue.append(upload)
        self._queued_bytes += upload.size_bytes
        if self._timer is None or len(self._queue) == self._start_count:
            # Uploads that arrive in this iteration of the loop join the batch.
            self._schedule_batches(0)

    def _schedule_batches(self, delay_seconds: float) -> None:
        if self._timer is not None:
            self._timer.cancel()
        self._timer = asyncio.get_running_loop().call_later(delay_seconds, self._start_batches)

    def _start_batches(self) -> None:
        self._timer = None
        if self._queue and self._window.has_room and self._in_flight_count < _MAX_BATCHES_IN_FLIGHT:
            delay_seconds = self._get_next_start_time() - time.monotonic()
            if delay_seconds > 0:
                self._schedule_batches(max(delay_seconds, _TIMER_RESOLUTION_SECONDS))
                return
            if batch := self._take_batch():
                self._in_flight_count += 1
                # What did not fit has waited already.
                self._start_time = -math.inf if self._queue else time.monotonic()
                spawn_task(self._run_batch(batch))
            if self._queue:
                self._schedule_batches(0)
        # Uploads of disconnected clients must not pile up behind a stalled commit.
        while self._queue and not self._queue[0].call.is_pending:
            self._queued_bytes -= self._queue.popleft().size_bytes
        queue_seconds = time.monotonic() - self._empty_time
        while self._window.is_queue_too_long(self._queued_bytes, queue_seconds):
            self._queued_bytes -= (upload := self._queue.pop()).size_bytes
            upload.call.send_reply(QueueFull())

    def _get_next_start_time(self) -> float:
        interval_seconds = self._follower.batch_interval_seconds
        self._start_count = round(interval_seconds * _MAX_PACED_UPLOAD_RATE)
        if len(self._queue) >= self._start_count:
            interval_seconds, self._start_count = 0, _MAX_BATCH_UPLOAD_COUNT
        if len(self._queue) >= _MAX_BATCH_UPLOAD_COUNT:
            return self._start_time
        spacing_seconds = compute_spacing_seconds(self._count_other_nodes(), self._in_flight_count)
        return self._start_time + max(spacing_seconds, interval_seconds)

    def _take_batch(self) -> list[PendingUpload]:
        """Take uploads of one round whose clients still wait, and that no copy has overtaken."""
        batch: list[PendingUpload] = []
        free_bytes = self._window.choose_batch_size_bytes(self._queued_bytes)
        state = self._follower.current_state
        while self._queue and len(batch) < _MAX_BATCH_UPLOAD_COUNT and free_bytes > 0:
            if batch and self._queue[0].round != batch[0].round:
                break
            upload = self._queue.popleft()
            self._queued_bytes -= (size_bytes := upload.size_bytes)
            if state is not None and _has_receipt(state, upload):
                upload.call.run_step(upload.on_outcome, None)
            elif upload.call.is_pending:
                batch.append(upload)
                free_bytes -= size_bytes
        return batch

    async def _run_batch(self, batch: list[PendingUpload]) -> None:
        try:
            outcomes = await self._commit_batch(batch)
        except Exception as error:
            for upload in batch:
                upload.call.fail(error)
        else:
            for upload, outcome in outcomes:
                upload.call.run_step(upload.on_outcome, outcome)
        finally:
            self._in_flight_count -= 1
            if self._queue:
                self._schedule_batches(0)

    async def _commit_batch(
        self, batch: list[PendingUpload]
    ) -> list[tuple[PendingUpload, UploadOutcome]]:
        round_number = batch[0].round
        # In the order of the command's outcomes.
        batch = sorted(batch, key=lambda upload: isinstance(upload.receipt, UnchangedReceipt))
        while round_number == self._follower.state.round:
            self._follower.require_quorum()
            membership = self._follower.state.membership
            result = await self._write_in_window(batch, membership)
            unconfirmed, stored, refused = result.unconfirmed, [], []
            for upload in batch:
                if isinstance(upload.receipt, NewReceipt):
                    if upload.receipt.digest in result.stored_digests:
                        stored.append(upload)
                    else:
                        upload.call.fail(UnavailableError("the payload was released; resend it"))
                elif upload.reference in unconfirmed:
                    refused.append((upload, UploadOutcome.PAYLOAD_REQUIRED))
                else:
                    stored.append(upload)
            if not stored:
                return refused
            if lost := {reference for reference, disk_ids in unconfirmed.items() if not disk_ids}:
                self._restore_payloads(stored, lost)
            command = self._build_command(stored, membership.epoch)
            # Otherwise the membership changed, and the copies may be on a disk that is gone.
            if isinstance(outcomes := await self._follower.submit(command), list):
                return [*zip(stored, outcomes, strict=True), *refused]
        return [(upload, UploadOutcome.ROUND_CLOSED) for upload in batch]

    async def _write_in_window(
        self, batch: list[PendingUpload], membership: Membership
    ) -> WriteResult:
        size_bytes, start_time = sum(upload.size_bytes for upload in batch), time.monotonic()
        backlog_bytes, result = self._window.start_write(size_bytes), None
        try:
            return (result := await self._write_uploads(batch, membership))
        finally:
            seconds = time.monotonic() - start_time
            self._window.end_write(size_bytes)
            self._window.record_duration(backlog_bytes, seconds, is_stored=result is not None)
            if self._queue:
                self._schedule_batches(0)

    async def _write_uploads(
        self, batch: list[PendingUpload], membership: Membership
    ) -> WriteResult:
        key, handles = get_upload_segment(batch[0].round), _list_handles(batch)
        references = [upload.reference for upload in batch if upload.reference]
        if self._storage and self._follower.state.feature_level >= FEATURE_LEVEL_0_4_0:
            live_names = self._replicator.list_live_names()
            request = WriteUploads(key, handles, references, membership, live_names)
            return await self._storage.write_uploads(request)
        # A node of 0.3.1 has no storage process, and takes uploads as it takes manifests.
        records = self._payloads.read_payloads(handles)
        unconfirmed = await self._replicator.write(key, records, membership, references)
        return WriteResult(set(records), unconfirmed)

    def _build_command(self, batch: list[PendingUpload], epoch: int) -> CommitReceipts:
        receipts = [upload.receipt for upload in batch]
        new = [receipt for receipt in receipts if isinstance(receipt, NewReceipt)]
        unchanged = [receipt for receipt in receipts if isinstance(receipt, UnchangedReceipt)]
        return CommitReceipts(round=batch[0].round, epoch=epoch, new=new, unchanged=unchanged)

    def _restore_payloads(self, batch: list[PendingUpload], lost: set[PayloadReference]) -> None:
        """Write lost payloads to their old segments too, which repairs the rounds in between."""

        async def write_records(payload_round: int, records: dict[bytes, bytes]) -> None:
            key, membership = get_upload_segment(payload_round), self._follower.state.membership
            try:
                await self._replicator.write(key, records, membership)
            except ProblemError as error:
                log_failure(f"lost uploads of round {payload_round} were not restored", error)

        uploads_by_round = collections.defaultdict(list)
        for upload in batch:
            if upload.reference and upload.reference in lost and upload.reference[0] < upload.round:
                uploads_by_round[upload.reference[0]].append(upload)
        for payload_round, uploads in uploads_by_round.items():
            records = self._payloads.read_payloads(_list_handles(uploads))
            spawn_task(write_records(payload_round, records))


def _has_receipt(state: ClusterState, upload: PendingUpload) -> bool:
    site_id, sequence = upload.receipt.site_id, upload.receipt.sequence
    return (
        upload.round == state.round
        and sequence <= state.open_round.get_highest_sequence(site_id)
        and state.open_round.get_payload_key(site_id, sequence) is not None
    )


def _list_handles(batch: list[PendingUpload]) -> list[tuple[bytes, PayloadHandle]]:
    return [
        (upload.receipt.digest, upload.payload)
        for upload in batch
        if isinstance(upload.receipt, NewReceipt) and upload.payload
    ]
