"""Finds the receipts of any retained round: in the state, or else in the round's manifest."""

import asyncio
from typing import Protocol

import msgspec

from protoblend.control.state.machine import ClosedRound, ClusterState
from protoblend.control.state.receipts import RoundReceipts
from protoblend.protocol.errors import ErrorCode, ProblemError
from protoblend.protocol.rounds import Manifest
from protoblend.runtime.tasks import spawn_task
from protoblend.storage.segments import SegmentKey

# A night of ten-minute rounds of 4,000 sites takes a fifth of this.
_MAX_CACHE_SIZE_BYTES = 256 << 20
# A digest, a sequence and a site identifier of about 20 characters, as Python objects.
_RECEIPT_SIZE_BYTES = 120
_MANIFEST_SIZE_BYTES = 4096


class _StateSource(Protocol):
    @property
    def state(self) -> ClusterState: ...


class _PayloadReader(Protocol):
    async def read_payload(self, key: SegmentKey, digest: bytes) -> bytes: ...


class ReceiptArchive:
    def __init__(self, follower: _StateSource, reader: _PayloadReader) -> None:
        self._follower = follower
        self._reader = reader
        # From the least to the most recently used, with their sizes in bytes.
        self._manifests: dict[int, tuple[asyncio.Task[Manifest], int]] = {}
        # Identifies their state. A reloaded one may have other rounds with the same numbers.
        self._closed_rounds: dict[int, ClosedRound] | None = None
        self._size_bytes = 0
        # The open round at the last removal of expired manifests.
        self._pruned_round = 0

    async def get_receipts(self, round_number: int) -> RoundReceipts | Manifest:
        """`round_number` must not be above the open round. Raises `ProblemError`."""
        receipts = self._follower.state.get_unsealed_receipts(round_number)
        return receipts or await self.get_manifest(round_number)

    async def get_manifest(self, round_number: int) -> Manifest:
        """`round_number` must be below the open round. Raises `ProblemError`."""
        state = self._follower.state
        if round_number not in state.closed_rounds:
            raise self._create_expired_error(round_number)
        return await self.get_stored_manifest(round_number)

    async def get_stored_manifest(self, round_number: int) -> Manifest:
        """Like `get_manifest`, but also for an expired round to whose payloads others refer."""
        state = self._follower.state
        if (closed_round := state.get_stored_round(round_number)) is None:
            raise self._create_expired_error(round_number)
        self._remove_expired_manifests()
        task = self._remove_manifest(round_number)
        if task is None or (task.done() and task.exception()):
            if (digest := closed_round.manifest_digest) is None:
                receipts = state.unsealed_rounds[round_number]
                task = spawn_task(asyncio.to_thread(receipts.build_manifest))
            else:
                task = spawn_task(self.load_manifest(round_number, digest))
        size_bytes = _MANIFEST_SIZE_BYTES + closed_round.upload_count * _RECEIPT_SIZE_BYTES
        while self._manifests and self._size_bytes + size_bytes > _MAX_CACHE_SIZE_BYTES:
            self._remove_manifest(next(iter(self._manifests)))
        self._manifests[round_number] = task, size_bytes
        self._size_bytes += size_bytes
        return task.result() if task.done() else await asyncio.shield(task)

    async def load_manifest(self, round_number: int, digest: bytes) -> Manifest:
        """Read a manifest without caching it."""
        payload = await self._reader.read_payload(SegmentKey("manifest", round_number), digest)
        return msgspec.msgpack.decode(payload, type=Manifest)

    def _create_expired_error(self, round_number: int) -> ProblemError:
        return ProblemError(
            ErrorCode.RECEIPT_EXPIRED,
            f"the receipts of round {round_number} are no longer retained",
            open_round=self._follower.state.round,
        )

    def _remove_expired_manifests(self) -> None:
        if (state := self._follower.state).closed_rounds is not self._closed_rounds:
            self._closed_rounds, self._manifests, self._size_bytes = state.closed_rounds, {}, 0
        if state.round != self._pruned_round:
            self._pruned_round = state.round
            for round_number in list(self._manifests):
                if state.get_stored_round(round_number) is None:
                    self._remove_manifest(round_number)

    def _remove_manifest(self, round_number: int) -> asyncio.Task[Manifest] | None:
        task, size_bytes = self._manifests.pop(round_number, (None, 0))
        self._size_bytes -= size_bytes
        return task
