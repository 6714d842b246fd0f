"""Quorum writes, and reads that fetch what the local disk lacks."""

import asyncio
import collections
import contextlib
import random
import time
from collections.abc import Callable, Collection, Iterable, Sequence

import msgspec

from protoblend.protocol.admin import NodeAddress
from protoblend.protocol.errors import ErrorCode, ProblemError, UnavailableError
from protoblend.protocol.rounds import DeltaBase
from protoblend.replication.node_client import NodeClient
from protoblend.replication.replica import ReadRequest, Replica, StoreRequest, StoreResponse
from protoblend.replication.source_load import SourceLoad
from protoblend.replication.voters import Membership
from protoblend.runtime.hedging import call_hedged
from protoblend.runtime.tasks import spawn_task
from protoblend.storage.compression import decompress_payload, parse_base
from protoblend.storage.parts import (
    PayloadSplitter,
    get_other_copy,
    join_parts,
    list_part_digests,
)
from protoblend.storage.records import hash_holding_gil
from protoblend.storage.segments import SegmentKey, SegmentKind
from protoblend.storage.uploads import PayloadReference

MAX_RECORDS_PER_READ = 256
_WRITE_TIMEOUT_SECONDS = 5.0
_READ_TIMEOUT_SECONDS = 30.0
_LOCAL_READ_TIMEOUT_SECONDS = 10.0
_STALL_CHECK_INTERVAL_SECONDS = 0.25
# Once a quorum has answered a write, the other nodes get this long to confirm its references.
_CONFIRMATION_TIMEOUT_SECONDS = 0.1
_READ_HEDGE_DELAY_SECONDS = 0.3
# Hedging a large read doubles the work of nodes that are only busy.
_READ_HEDGE_DELAY_SECONDS_PER_RECORD = 0.003
# A read from a live node is hedged only after this multiple of the next node's latency.
_READ_HEDGE_LATENCY_FACTOR = 3.0
# A node that falls further behind is skipped, and repairs itself later.
_MAX_WRITES_IN_FLIGHT_PER_NODE = 32
# Each write to a silent node opens a connection and holds it until the timeout.
_MAX_WRITES_IN_FLIGHT_PER_SILENT_NODE = 4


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
        self.digests = digests
        self.answered_names = answered_names
        # The other records of the same request.
        self.found_records = found_records


class Replicator:
    def __init__(
        self, replica: Replica, client: NodeClient, list_live_nodes: Callable[[], list[NodeAddress]]
    ) -> None:
        self.replica = replica
        self._client = client
        self._list_live_nodes = list_live_nodes
        self._write_counts: collections.Counter[str] = collections.Counter()
        self._source_loads = collections.defaultdict[str, SourceLoad](SourceLoad)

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
        addresses = {name: voter.address for name, voter in membership.all_voters.items()}
        addresses.pop(self.replica.node_name, None)
        encoded = msgspec.msgpack.encode(request)
        pending = {spawn_task(self.replica.store_records(request))}
        pending |= {
            spawn_task(self._send_records(address, encoded)) for address in addresses.values()
        }
        disk_ids: set[str] = set()
        failures: list[ProblemError] = []
        denials: dict[PayloadReference, set[str]] = collections.defaultdict(set)
        unconfirmed: dict[PayloadReference, set[str]] = {}
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_WRITE_TIMEOUT_SECONDS) as timeout:
                while pending and (unconfirmed or not membership.has_quorum(disk_ids)):
                    if membership.has_quorum(disk_ids):
                        now = asyncio.get_running_loop().time()
                        timeout.reschedule(now + _CONFIRMATION_TIMEOUT_SECONDS)
                    done, pending = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
                    for response in _collect_responses(done, failures):
                        disk_ids.add(response.disk_id or "")
                        absent = response.absent_references
                        for reference in absent if response.is_verified else request.references:
                            denials[reference].add(response.disk_id or "")
                    unconfirmed = {
                        reference: disk_ids - denying_ids
                        for reference, denying_ids in denials.items()
                        if not membership.has_quorum(disk_ids - denying_ids)
                    }
        if not membership.has_quorum(disk_ids):
            is_full = any(failure.code is ErrorCode.DISK_FULL for failure in failures)
            causes = "; ".join(failure.detail for failure in failures) or "timeout"
            raise ProblemError(
                ErrorCode.DISK_FULL if is_full else ErrorCode.UNAVAILABLE,
                f"a majority of aggregators did not store the data ({causes})",
            )
        return unconfirmed

    async def write_payload(
        self, key: SegmentKey, chunks: Iterable[bytes], membership: Membership
    ) -> bytes:
        """Write a manifest or checkpoint to a quorum, and return its root's digest."""
        splitter = PayloadSplitter()
        for chunk in chunks:
            for records in splitter.add_chunk(chunk):
                await self.write(key, records, membership)
            await asyncio.sleep(0)
        for records in splitter.finish():
            await self.write(key, records, membership)
        return next(iter(records))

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
        records = self.replica.uploads.get_cached_payloads(digests) if uses_cache else {}
        if not (missing := [digest for digest in digests if digest not in records]):
            return records
        local_failure = None
        # A disk that hangs or fails must not block data that other nodes hold.
        try:
            if not self.replica.is_cache_miss(key, missing):
                records |= await self._read_local_records(key, missing)
        except UnavailableError as error:
            local_failure = error
        for batch in split_digests([digest for digest in missing if digest not in records]):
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
        records |= await self._read_local_records(copy_key, list(failure.digests))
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
                if (digest := hash_holding_gil(payload)) in missing:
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
                address, "read-records", request, list[bytes], _READ_TIMEOUT_SECONDS
            )

    async def _read_local_records(
        self, key: SegmentKey, digests: list[bytes]
    ) -> dict[bytes, bytes]:
        """Raises `UnavailableError` if the disk is stalled and another aggregator is live."""
        read = spawn_task(self.replica.read_records(key, digests))
        deadline = time.monotonic() + _LOCAL_READ_TIMEOUT_SECONDS
        try:
            while not read.done():
                if (self.replica.is_stalled() or time.monotonic() > deadline) and any(
                    node.role == "aggregator" for node in self._list_live_nodes()
                ):
                    raise UnavailableError(f"the disk of node {self.replica.node_name} is stalled")
                await asyncio.wait([read], timeout=_STALL_CHECK_INTERVAL_SECONDS)
            return read.result()
        finally:
            read.cancel()

    async def _send_records(self, address: NodeAddress, request: bytes) -> StoreResponse:
        write_count = self._write_counts[address.name]
        if write_count >= _MAX_WRITES_IN_FLIGHT_PER_NODE or (
            write_count >= _MAX_WRITES_IN_FLIGHT_PER_SILENT_NODE
            and all(node.name != address.name for node in self._list_live_nodes())
        ):
            raise UnavailableError(f"node {address.name} is behind on writes")
        self._write_counts[address.name] += 1
        try:
            return await self._client.call(
                address, "store-records", request, StoreResponse, _WRITE_TIMEOUT_SECONDS
            )
        finally:
            self._write_counts[address.name] -= 1


def _collect_responses(
    tasks: Iterable[asyncio.Task[StoreResponse]], failures: list[ProblemError]
) -> list[StoreResponse]:
    """Return the results of the finished `tasks`, and append their errors to `failures`."""
    responses = []
    for task in tasks:
        # Raising the error here would keep the caller's records in a reference cycle.
        if isinstance(error := task.exception(), ProblemError):
            failures.append(error)
        else:
            responses.append(task.result())
    return responses


def split_digests(
    digests: Sequence[bytes], size: int = MAX_RECORDS_PER_READ
) -> list[Sequence[bytes]]:
    return [digests[start : start + size] for start in range(0, len(digests), size)]
