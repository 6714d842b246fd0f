"""Reads committed records, and tells records that are unreachable from records that are lost.

A record is lost if this node and every aggregator have read their disks and lack it. That is
decided again for each read, so a copy that reappears is used.
"""

from collections.abc import Awaitable, Collection
from typing import TypeVar

from protoblend.protocol.errors import ErrorCode, ProblemError
from protoblend.replication.follower import LogFollower
from protoblend.replication.replicator import MissingRecordsError, Replicator, split_digests
from protoblend.storage.segments import SegmentKey

_Result = TypeVar("_Result")


class LostRecordsError(ProblemError):
    """Permanent for one round. It has the error code of an expired round, which clients skip."""

    def __init__(self, key: SegmentKey, digests: Collection[bytes]) -> None:
        super().__init__(
            ErrorCode.BLEND_EXPIRED if key.kind == "uploads" else ErrorCode.RECEIPT_EXPIRED,
            f"round {key.number} is lost: no aggregator holds an intact copy of one of its "
            "records; other rounds are not affected",
        )
        self.digests = digests


class RecordReader:
    def __init__(self, follower: LogFollower, replicator: Replicator) -> None:
        self._follower = follower
        self._replicator = replicator

    async def read_records(self, key: SegmentKey, digests: Collection[bytes]) -> dict[bytes, bytes]:
        """Return all of `digests`, or raise `LostRecordsError` or `UnavailableError`."""
        return await self._classify_failure(key, self._replicator.read(key, digests))

    async def read_payload(self, key: SegmentKey, digest: bytes) -> bytes:
        return await self._classify_failure(key, self._replicator.read_payload(key, digest))

    async def read_intact_records(
        self, key: SegmentKey, digests: list[bytes]
    ) -> dict[bytes, bytes]:
        """Return those of `digests` that are not lost. Raises `UnavailableError`."""
        records: dict[bytes, bytes] = {}
        for batch in map(set, split_digests(digests)):
            while batch:
                try:
                    records |= await self.read_records(key, batch)
                    break
                except LostRecordsError as error:
                    batch.difference_update(error.digests)
        return records

    async def is_lost(self, error: MissingRecordsError) -> bool:
        voters = (await self._follower.synchronize()).membership.voters
        return voters.keys() - {self._replicator.replica.node_name} <= error.answered_names

    async def _classify_failure(self, key: SegmentKey, read: Awaitable[_Result]) -> _Result:
        try:
            return await read
        except MissingRecordsError as error:
            if await self.is_lost(error):
                raise LostRecordsError(key, error.digests) from None
            raise
