"""Writes records to a quorum, and reads them from the local disk or else from other nodes."""

import asyncio
import collections
import random
import time
from collections.abc import Callable, Collection, Iterable, Sequence

from protoblend.protocol.admin import NodeAddress
from protoblend.protocol.errors import ProblemError, UnavailableError
from protoblend.protocol.rounds import DeltaBase
from protoblend.protocol.uploads import compute_digest
from protoblend.replication.disk import (
    READ_TIMEOUT_SECONDS,
    ReadRequest,
    SegmentDisk,
    StoreRequest,
    StoreResponse,
)
from protoblend.replication.node_client import NodeClient
from protoblend.replication.quorum import QuorumWriter
from protoblend.replication.replica import Replica
from protoblend.replication.source_load import SourceLoad
from protoblend.replication.voters import Membership
from protoblend.replication.write_timeouts import WRITE_TIMEOUT_SECONDS
from protoblend.runtime.hedging import call_hedged
from protoblend.runtime.tasks import spawn_task
from protoblend.storage.compression import decompress_payload, parse_base
from protoblend.storage.parts import (
    PayloadSplitter,
    get_other_copy,
    join_parts,
    list_part_digests,
)
from protoblend.storage.segments import SegmentKey, SegmentKind
from protoblend.storage.uploads import PayloadReference

MAX_RECORDS_PER_READ = 256
_READ_HEDGE_DELAY_SECONDS = 0.3
# Hedging a large read doubles the work of nodes that are only busy.
_READ_HEDGE_DELAY_SECONDS_PER_RECORD = 0.003
# A read from a live node is hedged only after this multiple of the next node's latency.
_READ_HEDGE_LATENCY_FACTOR = 3.0


class MissingRecordsError(UnavailableError):
    """No reachable node holds these records."""

    def __init__(
        self,
        key: SegmentKey,
        digests: set[bytes],
        answered_names: set[str],
        found_records: dict[bytes, bytes],
    ) -> None:
        super().__init__(
            f"no reachable node holds {len(digests)} records of {key.kind} {key.number}"
        )
        self.key = key
        self.digests = digests
        self.answered_names = answered_names
        # The other records of the same request.
        self.found_records = found_records


class Replicator:
    def __init__(
        self,
        replica: Replica,
        client: NodeClient,
        list_live_nodes: Callable[[], list[NodeAddress]],
    ) -> None:
        self.replica = replica
        self._client = client
        self._list_live_nodes = list_live_nodes
        self._writer = QuorumWriter(replica.node_name, replica.store_records, self._send_records)
        self._source_loads = collections.defaultdict[str, SourceLoad](SourceLoad)
        # The records of this node's newest checkpoint that no quorum has stored.
        self._refused_checkpoint: tuple[SegmentKey, dict[bytes, bytes]] | None = None

    async def write(
        self,
        key: SegmentKey,
        records: dict[bytes, bytes],
        membership: Membership,
        references: Iterable[PayloadReference] = (),
    ) -> dict[PayloadReference, set[str]]:
        """Send `records` to the aggregators, and return once a quorum of `membership` has them.

        Return those of `references` that no quorum has confirmed, each with the disks that have.
        """
        request = StoreRequest(key, records, list(references))
        return await self._writer.write(request, membership, self.list_live_names())

    def list_live_names(self) -> list[str]:
        return [node.name for node in self._list_live_nodes()]

    async def write_payload(
        self, key: SegmentKey, chunks: Iterable[bytes], membership: Membership
    ) -> bytes:
        """Write a manifest or checkpoint to a quorum, and return its root's digest."""
        splitter = PayloadSplitter()
        try:
            for chunk in chunks:
                for records in splitter.add_chunk(chunk):
                    await self.write(key, records, membership)
                await asyncio.sleep(0)
            for records in splitter.finish():
                await self.write(key, records, membership)
        except ProblemError:
            if key.kind == "checkpoint":
                self._refused_checkpoint = key, records
            raise
        return next(iter(records))

    async def retry_refused_checkpoint(self, after_index: int, membership: Membership) -> None:
        """Repeat the refused write of a checkpoint above `after_index`. Raises `ProblemError`.

        That takes no further space, unlike a checkpoint of a later state.
        """
        if (refused := self._refused_checkpoint) and refused[0].number > after_index:
            await self.write(*refused, membership)
        self._refused_checkpoint = None

    async def read(
        self,
        key: SegmentKey,
        digests: Collection[bytes],
        *,
        uses_cache: bool = False,
        retain: bool = False,
    ) -> dict[bytes, bytes]:
        """Return all of `digests`, or raise `UnavailableError`.

        That is a `MissingRecordsError` only if the local disk was read and lacks the records.
        With `retain`, a worker stores the uploads that it fetches.
        """
        # A disk that hangs or fails must not block data that other nodes hold.
        records, local_failure = await self._read_local_records(key, digests, uses_cache)
        for batch in split_digests([digest for digest in digests if digest not in records]):
            try:
                fetched = await self.fetch_any_copy(key, batch, uses_cache=uses_cache)
            except MissingRecordsError as error:
                raise local_failure or error from None
            # On an aggregator, only the repairer stores fetched uploads.
            if key.kind != "uploads" or (retain and self.replica.is_cache):
                # A slow or full disk must not hold up the reader.
                spawn_task(self.replica.store_records(StoreRequest(key, fetched)))
            records |= fetched
        return records

    async def read_payload(self, key: SegmentKey, digest: bytes) -> bytes:
        """Return a manifest or checkpoint, decompressed."""
        stored, base_payload = await self._read_parts(key, digest), b""
        if (base := parse_base(stored)) is not None:
            stored_base = await self.read_base(key.kind, base)
            base_payload = await asyncio.to_thread(decompress_payload, stored_base)
        return await asyncio.to_thread(decompress_payload, stored, base_payload)

    async def read_base(self, kind: SegmentKind, base: DeltaBase) -> bytes:
        """Return either copy of the base of a delta of `kind`, as it is stored."""
        return await self._read_parts(SegmentKey(kind, base.number), base.digest)

    async def _read_parts(self, key: SegmentKey, digest: bytes) -> bytes:
        root = (await self.read(key, [digest]))[digest]
        parts = [(await self.read(key, [part]))[part] for part in list_part_digests(root)]
        return await asyncio.to_thread(join_parts, parts) if parts else root

    async def fetch_any_copy(
        self, key: SegmentKey, digests: Sequence[bytes], *, uses_cache: bool = False
    ) -> dict[bytes, bytes]:
        """Like `fetch`, but also search the other file of a delta's base, on every disk."""
        try:
            return await self.fetch(key, digests, uses_cache=uses_cache)
        except MissingRecordsError as error:
            if (copy_key := get_other_copy(key)) is None:
                raise
            failure = error
        records = failure.found_records
        local_records, local_failure = await self._read_local_records(copy_key, failure.digests)
        if local_failure:
            raise local_failure
        records |= local_records
        try:
            if missing := failure.digests - records.keys():
                records |= await self.fetch(copy_key, list(missing))
        except MissingRecordsError as error:
            names = failure.answered_names & error.answered_names
            records |= error.found_records
            raise MissingRecordsError(key, error.digests, names, records) from None
        return records

    async def fetch(
        self, key: SegmentKey, digests: Sequence[bytes], *, uses_cache: bool = False
    ) -> dict[bytes, bytes]:
        """Get up to `MAX_RECORDS_PER_READ` records from other nodes, or `MissingRecordsError`."""
        missing = set(digests)
        records = {}
        answered_names = set()
        attempts: list[tuple[NodeAddress, float]] = []

        def should_hedge(address: NodeAddress) -> bool:
            if address.role == "worker" and key.kind == "uploads":
                return False
            source, start_time = attempts[-1]
            latency_seconds = self._source_loads[address.name].estimate_latency()
            is_slow = time.monotonic() - start_time > _READ_HEDGE_LATENCY_FACTOR * latency_seconds
            return is_slow or source not in self._list_live_nodes()

        async def fetch_from(address: NodeAddress) -> None:
            attempts.append((address, time.monotonic()))
            async with self._source_loads[address.name].admit_read():
                if not missing:
                    return
                request = ReadRequest(key, list(missing), uses_cache)
                payloads = await self._request_records(address, request)
            for payload in payloads:
                if (digest := compute_digest(payload)) in missing:
                    missing.remove(digest)
                    records[digest] = payload
            answered_names.add(address.name)
            if missing:
                raise UnavailableError(f"node {address.name} lacks {len(missing)} records")

        delay_seconds = _READ_HEDGE_DELAY_SECONDS + _READ_HEDGE_DELAY_SECONDS_PER_RECORD * len(
            missing
        )
        try:
            await call_hedged(fetch_from, self._list_sources(), delay_seconds, should_hedge)
        except UnavailableError:
            raise MissingRecordsError(
                key, set(missing), set(answered_names), dict(records)
            ) from None
        finally:
            # Attempts that are still queued then send no request.
            missing.clear()
        return records

    def _list_sources(self) -> list[NodeAddress]:
        """Return the aggregators, the least busy first. A worker may have the last copy."""
        nodes = self._list_live_nodes()
        random.shuffle(nodes)
        loads = self._source_loads
        return sorted(nodes, key=lambda node: (node.role == "worker", loads[node.name].read_count))

    async def _request_records(self, address: NodeAddress, request: ReadRequest) -> list[bytes]:
        with self._source_loads[address.name].time_request():
            return await self._client.call(
                address, "read-records", request, list[bytes], READ_TIMEOUT_SECONDS
            )

    async def _read_local_records(
        self, key: SegmentKey, digests: Collection[bytes], uses_cache: bool = False
    ) -> tuple[dict[bytes, bytes], UnavailableError | None]:
        request = ReadRequest(key, list(digests), uses_cache)
        has_other_holder = any(node.role == "aggregator" for node in self._list_live_nodes())
        try:
            disk = self.replica.get_disk(key.kind)
            records, reason = await disk.call(SegmentDisk.read_available, request, has_other_holder)
        except UnavailableError as error:
            records, reason = {}, error.detail
        return records, UnavailableError(reason) if reason else None

    async def _send_records(self, address: NodeAddress, request: StoreRequest) -> StoreResponse:
        return await self._client.call(
            address, "store-records", request, StoreResponse, WRITE_TIMEOUT_SECONDS
        )


def split_digests(
    digests: Sequence[bytes], size: int = MAX_RECORDS_PER_READ
) -> list[Sequence[bytes]]:
    return [digests[start : start + size] for start in range(0, len(digests), size)]
