"""Quorum writes, and reads that fetch what the local disk lacks."""

import asyncio
import collections
import contextlib
from collections.abc import Callable, Collection, Iterable, Sequence

import msgspec

from protoblend.commit_log.state import ClusterState
from protoblend.commit_log.voters import Membership
from protoblend.protocol.admin import NodeAddress
from protoblend.protocol.errors import ErrorCode, ProblemError, UnavailableError
from protoblend.protocol.uploads import compute_digest
from protoblend.replication.node_client import NodeClient
from protoblend.replication.replica import ReadRequest, Replica, StoreRequest, StoreResponse
from protoblend.runtime.hedging import call_hedged
from protoblend.runtime.tasks import spawn_task
from protoblend.storage.parts import PayloadSplitter, join_parts, list_part_digests
from protoblend.storage.segments import SegmentKey

MAX_RECORDS_PER_READ = 256
_WRITE_TIMEOUT_SECONDS = 5.0
_READ_TIMEOUT_SECONDS = 30.0
_LOCAL_READ_TIMEOUT_SECONDS = 5.0
_READ_HEDGE_DELAY_SECONDS = 0.3
# A node that falls further behind is skipped, and repairs itself later.
_MAX_WRITES_IN_FLIGHT_PER_NODE = 32
# Each write to a silent node opens a connection and holds it until the timeout.
_MAX_WRITES_IN_FLIGHT_PER_SILENT_NODE = 4


class MissingRecordsError(UnavailableError):
    """No reachable node holds these records."""

    def __init__(self, key: SegmentKey, digests: set[bytes], answered_names: set[str]) -> None:
        super().__init__(
            f"no reachable node holds {len(digests)} records of {key.kind} {key.number}"
        )
        self.digests = digests
        self.answered_names = answered_names


class Replicator:
    def __init__(
        self, replica: Replica, client: NodeClient, list_live_nodes: Callable[[], list[NodeAddress]]
    ) -> None:
        self.replica = replica
        self._client = client
        self._list_live_nodes = list_live_nodes
        self._write_counts: collections.Counter[str] = collections.Counter()

    async def write(
        self, key: SegmentKey, records: dict[bytes, bytes], membership: Membership
    ) -> None:
        """Send `records` to the aggregators, and return once a quorum of `membership` has them."""
        request = StoreRequest(key, records)
        addresses = {name: voter.address for name, voter in membership.all_voters.items()}
        addresses.pop(self.replica.node_name, None)
        encoded = msgspec.msgpack.encode(request)
        pending = {spawn_task(self.replica.store_records(request))}
        pending |= {
            spawn_task(self._send_records(address, encoded)) for address in addresses.values()
        }
        disk_ids: set[str] = set()
        failures: list[ProblemError] = []
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_WRITE_TIMEOUT_SECONDS):
                while pending and not membership.has_quorum(disk_ids):
                    done, pending = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
                    for task in done:
                        try:
                            disk_ids.add(task.result().disk_id or "")
                        except ProblemError as error:
                            failures.append(error)
        if not membership.has_quorum(disk_ids):
            is_full = any(failure.code is ErrorCode.DISK_FULL for failure in failures)
            causes = "; ".join(failure.detail for failure in failures) or "timeout"
            raise ProblemError(
                ErrorCode.DISK_FULL if is_full else ErrorCode.UNAVAILABLE,
                f"a majority of aggregators did not store the data ({causes})",
            )

    async def write_payload(
        self, key: SegmentKey, chunks: Iterable[bytes], state: ClusterState
    ) -> bytes:
        """Write a manifest or checkpoint to a quorum of `state`, and return its root's digest."""
        membership = state.membership
        if state.feature_level == 1:
            payload = b"".join(chunks)
            await self.write(key, {(digest := compute_digest(payload)): payload}, membership)
            return digest
        splitter = PayloadSplitter()
        for chunk in chunks:
            for records in splitter.add_chunk(chunk):
                await self.write(key, records, membership)
            await asyncio.sleep(0)
        for records in splitter.finish():
            await self.write(key, records, membership)
        return next(iter(records))

    def send_to_workers(self, key: SegmentKey, records: dict[bytes, bytes]) -> None:
        encoded = msgspec.msgpack.encode(StoreRequest(key, records))
        for address in self._list_live_nodes():
            if address.role == "worker":
                spawn_task(self._send_records(address, encoded))

    async def read(self, key: SegmentKey, digests: Collection[bytes]) -> dict[bytes, bytes]:
        """Return all of `digests`, or raise `UnavailableError`.

        That is a `MissingRecordsError` only if the local disk was read and lacks the records.
        """
        records: dict[bytes, bytes] = {}
        local_failure = None
        # A disk that hangs or fails must not block data that other nodes hold.
        try:
            async with asyncio.timeout(self._get_local_read_timeout()):
                records = await self.replica.read_records(key, digests)
        except TimeoutError:
            local_failure = UnavailableError(
                f"the disk of node {self.replica.node_name} is stalled"
            )
        except UnavailableError as error:
            local_failure = error
        missing = [digest for digest in digests if digest not in records]
        for batch in split_digests(missing):
            try:
                fetched = await self.fetch(key, batch)
            except MissingRecordsError as error:
                raise local_failure or error from None
            # A slow or full disk must not hold up the reader.
            spawn_task(self.replica.store_records(StoreRequest(key, fetched)))
            records |= fetched
        return records

    async def read_payload(self, key: SegmentKey, digest: bytes) -> bytes:
        """Return an upload, or a manifest or checkpoint with all of its parts."""
        root = (await self.read(key, [digest]))[digest]
        parts = [(await self.read(key, [part]))[part] for part in list_part_digests(root)]
        return await asyncio.to_thread(join_parts, parts) if parts else root

    async def fetch(self, key: SegmentKey, digests: Sequence[bytes]) -> dict[bytes, bytes]:
        """Get up to `MAX_RECORDS_PER_READ` records from other nodes, or `MissingRecordsError`."""
        missing = set(digests)
        records = {}
        answered_names = set()

        async def fetch_from(address: NodeAddress) -> None:
            request = ReadRequest(key, list(missing))
            for payload in await self._client.call(
                address, "read-records", request, list[bytes], _READ_TIMEOUT_SECONDS
            ):
                if (digest := compute_digest(payload)) in missing:
                    missing.remove(digest)
                    records[digest] = payload
            answered_names.add(address.name)
            if missing:
                raise UnavailableError(f"node {address.name} lacks {len(missing)} records")

        try:
            await call_hedged(fetch_from, self._list_live_nodes(), _READ_HEDGE_DELAY_SECONDS)
        except UnavailableError:
            if records:
                spawn_task(self.replica.store_records(StoreRequest(key, records)))
            raise MissingRecordsError(key, set(missing), set(answered_names)) from None
        return records

    def _get_local_read_timeout(self) -> float | None:
        if not self._list_live_nodes():
            return None
        return 0 if self.replica.is_stalled() else _LOCAL_READ_TIMEOUT_SECONDS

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


def split_digests(
    digests: Sequence[bytes], size: int = MAX_RECORDS_PER_READ
) -> list[Sequence[bytes]]:
    return [digests[start : start + size] for start in range(0, len(digests), size)]
