"""Copies whole segments from other aggregators, as byte ranges. See journal/rejoin-speed.md.

The sender neither indexes nor hashes the file, because it serves the sites meanwhile. The receiver
keeps only the payloads whose digests it expects, so a sender's damage cannot spread.
"""

import collections
from collections.abc import Callable

import msgspec

from protoblend.protocol.admin import NodeAddress
from protoblend.protocol.errors import ProblemError
from protoblend.protocol.uploads import compute_digest
from protoblend.replication.disk import StoreRequest
from protoblend.replication.node_client import NodeClient
from protoblend.replication.replica import Replica
from protoblend.storage.records import split_records
from protoblend.storage.segments import SegmentKey, SegmentStore

# Far above the largest upload, and only a few milliseconds of either node's event loop.
_RANGE_SIZE_BYTES = 4 << 20
_TIMEOUT_SECONDS = 10.0


class RangeRequest(msgspec.Struct):
    key: SegmentKey
    offset: int


async def read_segment_range(replica: Replica, request: RangeRequest) -> bytes:
    return await replica.read_store(
        request.key.kind, SegmentStore.read_range, request.key, request.offset, _RANGE_SIZE_BYTES
    )


class SegmentCopier:
    def __init__(
        self, replica: Replica, client: NodeClient, list_live_nodes: Callable[[], list[NodeAddress]]
    ) -> None:
        self._replica = replica
        self._client = client
        self._list_live_nodes = list_live_nodes
        self._copy_counts: collections.Counter[str] = collections.Counter()

    async def copy_segment(self, key: SegmentKey, missing: set[bytes], expected_count: int) -> None:
        """While over half of the `expected_count` records are `missing`, copy from one more node.

        Stored digests are removed from `missing`. Raises `ProblemError` if the local disk fails.
        """
        sources = [node for node in self._list_live_nodes() if node.role == "aggregator"]
        while sources and 2 * len(missing) > expected_count:
            # A slow node finishes fewer copies, so it is given fewer.
            source = min(sources, key=lambda node: self._copy_counts[node.name])
            sources.remove(source)
            self._copy_counts[source.name] += 1
            try:
                await self._copy_from_node(source, key, missing)
            finally:
                self._copy_counts[source.name] -= 1

    async def _copy_from_node(
        self, source: NodeAddress, key: SegmentKey, missing: set[bytes]
    ) -> None:
        """Stop at the end of the file, at a damaged header, or when `source` does not answer."""
        offset = 0
        while missing:
            try:
                content = await self._client.call(
                    source, "read-segment", RangeRequest(key, offset), bytes, _TIMEOUT_SECONDS
                )
            except ProblemError:
                return
            payloads, size_bytes = split_records(content)
            if not payloads:
                return
            # Not in a thread, which would contend for the GIL after every record.
            digests = map(compute_digest, payloads)
            pairs = zip(digests, payloads, strict=True)
            if records := {digest: payload for digest, payload in pairs if digest in missing}:
                await self._replica.store_records(StoreRequest(key, records))
                missing.difference_update(records)
            offset += size_bytes
