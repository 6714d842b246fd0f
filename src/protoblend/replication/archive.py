"""Finds the receipts of any retained round: in the state, or else in the round's manifest."""

import asyncio

import msgspec

from protoblend.commit_log.receipts import RoundReceipts
from protoblend.protocol.errors import ErrorCode, ProblemError
from protoblend.protocol.rounds import Manifest
from protoblend.replication.follower import LogFollower
from protoblend.replication.reader import RecordReader
from protoblend.runtime.tasks import spawn_task
from protoblend.storage.segments import SegmentKey

# Enough for sites that replay a night of ten-minute rounds.
_CACHED_MANIFEST_COUNT = 64


class ReceiptArchive:
    def __init__(self, follower: LogFollower, reader: RecordReader) -> None:
        self._follower = follower
        self._reader = reader
        self._manifests: dict[int, asyncio.Task[Manifest]] = {}

    async def get_receipts(self, round_number: int) -> RoundReceipts | Manifest:
        """`round_number` must not be above the open round. Raises `ProblemError`."""
        state = self._follower.state
        if (receipts := state.get_unsealed_receipts(round_number)) is not None:
            return receipts
        closed_round = state.closed_rounds.get(round_number)
        if closed_round is None or closed_round.manifest_digest is None:
            raise ProblemError(
                ErrorCode.RECEIPT_EXPIRED,
                f"the receipts of round {round_number} are no longer retained",
                open_round=state.round,
            )
        task = self._manifests.pop(round_number, None)
        if task is None or (task.done() and task.exception()):
            task = spawn_task(self.load_manifest(round_number, closed_round.manifest_digest))
        self._manifests[round_number] = task
        if len(self._manifests) > _CACHED_MANIFEST_COUNT:
            del self._manifests[next(iter(self._manifests))]
        return task.result() if task.done() else await asyncio.shield(task)

    async def load_manifest(self, round_number: int, digest: bytes) -> Manifest:
        """Read a manifest without caching it."""
        records = await self._reader.read_records(SegmentKey("manifest", round_number), [digest])
        return msgspec.msgpack.decode(records[digest], type=Manifest)
