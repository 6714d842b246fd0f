"""Writes a manifest or checkpoint to a quorum, as a delta where that is much smaller."""

import asyncio
from collections.abc import Iterable

from protoblend.control.archive.retention import list_retained_segments
from protoblend.control.state.machine import ClusterState
from protoblend.protocol.errors import UnavailableError
from protoblend.protocol.rounds import DeltaBase
from protoblend.replication.disk import StoreRequest
from protoblend.replication.replica import Replica
from protoblend.replication.replicator import Replicator
from protoblend.storage.compression import compress_delta, compress_whole, decompress_payload
from protoblend.storage.parts import list_base_segments, split_payload
from protoblend.storage.segments import SegmentKey

_COMPRESSION_FEATURE_LEVEL = 3
# A delta of a smaller payload saves no block of the disk.
_MIN_WHOLE_SIZE_BYTES = 4096
# A delta above this fraction of the whole payload's size shows that a new base is due.
_MAX_DELTA_FRACTION = 0.5


async def write_compressed_payload(
    replicator: Replicator,
    key: SegmentKey,
    chunks: Iterable[bytes],
    state: ClusterState,
    base: DeltaBase | None,
) -> tuple[bytes, DeltaBase | None]:
    """Return the digest of the root record, and `base` if the payload was stored as its delta."""
    membership = state.membership
    if state.feature_level < _COMPRESSION_FEATURE_LEVEL:
        return await replicator.write_payload(key, chunks, membership), None
    payload = await _join_chunks(chunks)
    whole = await asyncio.to_thread(compress_whole, payload)
    is_large = len(whole) >= _MIN_WHOLE_SIZE_BYTES
    if base and is_large and (stored_base := await _read_base(replicator, key, base)):
        base_payload = await asyncio.to_thread(decompress_payload, stored_base)
        delta = await asyncio.to_thread(compress_delta, payload, base, base_payload)
        if len(delta) <= _MAX_DELTA_FRACTION * len(whole):
            copy_key = list_base_segments(key.kind, base)[1]
            # The digests differ if feature level 1 stored a large base as one record.
            if (
                copy_key in list_retained_segments(state)
                or await replicator.write_payload(copy_key, [stored_base], membership)
                == base.digest
            ):
                return await replicator.write_payload(key, [delta], membership), base
    return await replicator.write_payload(key, [whole], membership), None


async def write_local_payload(replica: Replica, key: SegmentKey, chunks: Iterable[bytes]) -> None:
    """Store a whole payload on this node's disk only. Raises `ProblemError`."""
    whole = await asyncio.to_thread(compress_whole, await _join_chunks(chunks))
    await replica.store_records(StoreRequest(key, await asyncio.to_thread(split_payload, whole)))


async def _join_chunks(chunks: Iterable[bytes]) -> bytes:
    parts = []
    for chunk in chunks:
        parts.append(chunk)
        await asyncio.sleep(0)
    return await asyncio.to_thread(b"".join, parts)


async def _read_base(replicator: Replicator, key: SegmentKey, base: DeltaBase) -> bytes | None:
    """A base that is lost or unreachable must not stop later payloads."""
    try:
        return await replicator.read_base(key.kind, base)
    except UnavailableError:
        return None
