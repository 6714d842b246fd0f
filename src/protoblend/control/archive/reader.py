"""Reads committed records, and tells records that are unreachable from records that are lost.

A record is lost if this node and every aggregator have read their disks and lack it, or if the
restore that created the cluster lacked it. That is decided again for each read, so a copy that
reappears is used.
"""

import asyncio
from collections.abc import Awaitable, Collection, Iterable
from typing import TypeVar

import numpy as np
from numpy.typing import NDArray

from protoblend.control.consensus.follower import LogFollower
from protoblend.protocol.errors import ErrorCode, ProblemError
from protoblend.protocol.rounds import PayloadKey
from protoblend.replication.disk import SegmentDisk
from protoblend.replication.replicator import (
    MAX_RECORDS_PER_READ,
    MissingRecordsError,
    Replicator,
    split_digests,
)
from protoblend.storage.segments import SegmentKey
from protoblend.storage.uploads import split_by_segment

_Result = TypeVar("_Result")

_CONCURRENT_READ_COUNT = 4


class LostRecordsError(ProblemError):
    """Permanent for one round. It has the error code of an expired round, which clients skip."""

    def __init__(self, key: SegmentKey, digests: Collection[bytes]) -> None:
        super().__init__(
            ErrorCode.BLEND_EXPIRED if key.kind == "uploads" else ErrorCode.RECEIPT_EXPIRED,
            f"round {key.number} is lost: no aggregator holds an intact copy of one of its "
            "records; new rounds are not affected",
        )
        self.digests = digests


class RecordReader:
    def __init__(self, follower: LogFollower, replicator: Replicator) -> None:
        self._follower = follower
        self._replicator = replicator

    async def read_uploads(
        self, keys: Iterable[PayloadKey], *, retain: bool = False
    ) -> dict[bytes, bytes]:
        """Return the payload of each of `keys` by digest, from memory, the disk or other nodes.

        Raises `LostRecordsError` or `UnavailableError`.
        """
        batches = iter(split_by_segment(keys, MAX_RECORDS_PER_READ))
        payloads: dict[bytes, bytes] = {}

        async def read_batches() -> None:
            for key, digests in batches:
                read = self._replicator.read(key, digests, uses_cache=True, retain=retain)
                payloads.update(await self._classify_failure(key, read))
                # A read from the cache does not suspend.
                await asyncio.sleep(0)

        readers = [asyncio.create_task(read_batches()) for _ in range(_CONCURRENT_READ_COUNT)]
        try:
            await asyncio.gather(*readers)
        finally:
            for reader in readers:
                reader.cancel()
        return payloads

    async def find_read_order(
        self, payload_rounds: NDArray[np.int64], digests: NDArray[np.void]
    ) -> NDArray[np.intp]:
        """Return the indexes of the uploads in the order of this node's copies."""
        disk = self._replicator.replica.upload_disk
        return await disk.call(SegmentDisk.find_read_order, payload_rounds, digests)

    async def read_records(self, key: SegmentKey, digests: Collection[bytes]) -> dict[bytes, bytes]:
        """Return all of `digests`, or raise `LostRecordsError` or `UnavailableError`."""
        return await self._classify_failure(key, self._replicator.read(key, digests))

    async def read_payload(self, key: SegmentKey, digest: bytes) -> bytes:
        return await self._classify_failure(key, self._replicator.read_payload(key, digest))

    async def read_intact_records(
        self, key: SegmentKey, digests: list[bytes], *, skips_unreachable: bool = False
    ) -> dict[bytes, bytes]:
        """Return those of `digests` that are not lost. Raises `UnavailableError`.

        With `skips_unreachable`, also leave out those that no reachable node holds.
        """
        records: dict[bytes, bytes] = {}
        for batch in map(set, split_digests(digests)):
            while batch:
                try:
                    records |= await self.read_records(key, batch)
                    break
                except (LostRecordsError, MissingRecordsError) as error:
                    if isinstance(error, MissingRecordsError) and not skips_unreachable:
                        raise
                    batch.difference_update(error.digests)
        return records

    async def find_missing(self, key: SegmentKey, digests: Collection[bytes]) -> set[bytes]:
        """Return those of up to `MAX_RECORDS_PER_READ` digests that no reachable disk holds."""
        try:
            await self._replicator.read(key, digests)
        except MissingRecordsError as error:
            return error.digests
        return set()

    async def restore_records(self, key: SegmentKey, records: dict[bytes, bytes]) -> None:
        """Write committed records to a quorum again. Raises `ProblemError`."""
        await self._replicator.write(key, records, self._follower.state.membership)

    async def is_lost(self, key: SegmentKey, error: MissingRecordsError) -> bool:
        state = await self._follower.synchronize()
        other_names = state.membership.voters.keys() - {self._replicator.replica.node_name}
        if other_names <= error.answered_names:
            return True
        closed = state.get_stored_round(key.number)
        prefixes = np.frombuffer(b"".join(digest[:8] for digest in error.digests), np.uint64)
        lost = np.frombuffer(closed.lost_prefixes if closed else b"", np.uint64)
        return bool(len(lost) and np.isin(prefixes, lost).all())

    async def _classify_failure(self, key: SegmentKey, read: Awaitable[_Result]) -> _Result:
        try:
            return await read
        except MissingRecordsError as error:
            if await self.is_lost(key, error):
                raise LostRecordsError(key, error.digests) from None
            raise
