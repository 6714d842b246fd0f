"""This node's copy of the records: the segment store behind bounded, non-blocking calls."""

import asyncio
import errno
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple, TypeVar

import msgspec

from protoblend.protocol.errors import ErrorCode, ProblemError, UnavailableError
from protoblend.runtime.tasks import log_failure, spawn_task
from protoblend.runtime.threads import run_disk_call
from protoblend.storage.index import get_prefix
from protoblend.storage.parts import StoredCheckpoint, find_fallback_checkpoint
from protoblend.storage.records import Records
from protoblend.storage.segments import SegmentKey, SegmentStore
from protoblend.storage.uploads import PayloadReference, UploadStore

_Result = TypeVar("_Result")

_MAX_QUEUED_BYTES = 128 << 20
_MAX_QUEUED_WRITE_COUNT = 256
_WRITER_THREAD_COUNT = 4
_SERVED_READ_COUNT = 4
_STALL_SECONDS = 1.0
_SLOW_READ_SECONDS = 0.25
# As long as another node waits for its answer.
_READ_TIMEOUT_SECONDS = 30.0
_INDEX_SAVE_INTERVAL_SECONDS = 0.5


class StoreRequest(msgspec.Struct):
    key: SegmentKey
    records: dict[bytes, bytes]
    # Level 3: earlier payloads that the sender expects this disk to hold.
    references: list[PayloadReference] = []


class StoreResponse(msgspec.Struct):
    # None if this disk must not count toward a quorum.
    disk_id: str | None
    # Level 3: the references that this disk does not confirm.
    absent_references: list[PayloadReference] = []
    # Whether the node has read the other references' payloads. Release 0.3.0 reads only its index.
    is_verified: bool = False


class ReadRequest(msgspec.Struct):
    key: SegmentKey
    digests: list[bytes]
    # Whether an upload may come from memory instead of the disk.
    uses_cache: bool = False


class _Write(NamedTuple):
    request: StoreRequest
    error: asyncio.Future[Exception | None]


class Replica:
    def __init__(
        self,
        node_name: str,
        store: SegmentStore,
        min_free_bytes: int,
        get_disk_id: Callable[[], str | None],
        *,
        is_cache: bool = False,
    ) -> None:
        """`get_disk_id` returns None while the disk must not count toward a quorum.

        A worker's replica `is_cache`: it has only the uploads that the worker computes with.
        """
        self.is_cache = is_cache
        self.node_name = node_name
        self.store = store
        self.uploads = UploadStore(store)
        self._read_slots = asyncio.Semaphore(_SERVED_READ_COUNT)
        self._get_disk_id = get_disk_id
        self._min_free_bytes = min_free_bytes
        # Why the last write failed, or None if it succeeded.
        self.failure: str | None = None
        # Set by the repairer: the segments that lack a record which no reachable node supplies.
        self.incomplete_keys: set[SegmentKey] = set()
        # Set by the repairer: whether it has compared the disk with the state since the start, and
        # the segments that it has yet to verify or refetch after that or after a loss.
        self.is_inspected = False
        self.unrepaired_keys: set[SegmentKey] = set()
        # Set by the repairer: why its last pass left a segment unrepaired.
        self.repair_failure: str | None = None
        # Set by the repairer: the log index up to which this disk has every seal's manifest. A
        # later checkpoint does not replace the log before it, because it may lack receipts.
        self.archived_index = -1
        # A segment has a queue for as long as a task drains it.
        self._queues: dict[SegmentKey, list[_Write]] = {}
        self._queued_bytes = 0
        self._write_start_times: dict[SegmentKey, float] = {}
        self._read_start_times: dict[object, float] = {}
        self._unsaved_keys: set[SegmentKey] = set()
        self._executor = ThreadPoolExecutor(_WRITER_THREAD_COUNT, "segment-writer")

    def is_stalled(self) -> bool:
        """Return whether a write hangs, or reads wait while none makes progress."""
        now = time.monotonic()
        read_time = min(self._read_start_times.copy().values(), default=now)
        read_time = max(read_time, self.store.progress_time)
        return now - min([read_time, *self._write_start_times.values()]) > _STALL_SECONDS

    def get_repair_reason(self) -> str | None:
        """Return why this disk cannot be relied on to hold every record, or None if it can."""
        if self.is_inspected and not self.unrepaired_keys:
            return None
        reason = "verifying the segments, and fetching the records that this disk lacks"
        failure = self.failure or self.repair_failure
        return f"{reason}; {failure}" if failure else reason

    def is_cache_miss(self, key: SegmentKey, digests: Iterable[bytes]) -> bool:
        """Return whether a read of a cache would wait for an fsync, and then find nothing."""
        index = self.store.get_cached_index(key) if self.is_cache and key in self._queues else None
        return index is not None and not any(map(index.find_location, map(get_prefix, digests)))

    async def store_records(self, request: StoreRequest) -> StoreResponse:
        """Return after fsync. Raises `ProblemError`."""
        disk_id = self._get_disk_id()
        write = self._queue_write(request) if request.records else None
        absent = request.references
        if absent and not self.is_cache:
            absent = await self.uploads.find_absent(absent, request.key.number)
        error = await write.error if write else None
        # An unchanged upload adds a receipt, which takes space too.
        if request.references and not write and not self.is_cache:
            error = await self._find_space_error()
        if error:
            is_full = isinstance(error, OSError) and error.errno in (errno.ENOSPC, errno.EDQUOT)
            code = ErrorCode.DISK_FULL if is_full else ErrorCode.UNAVAILABLE
            raise ProblemError(code, self._describe_error(error))
        is_counted = disk_id == self._get_disk_id()
        return StoreResponse(disk_id if is_counted else None, absent, is_verified=True)

    async def _find_space_error(self) -> OSError | None:
        try:
            await run_disk_call(self._require_free_space)
        except OSError as error:
            return error
        return None

    def _require_free_space(self) -> None:
        if self.store.get_free_bytes() < self._min_free_bytes:
            raise OSError(errno.ENOSPC, f"fewer than {self._min_free_bytes} bytes are free")

    async def read_records(self, key: SegmentKey, digests: Iterable[bytes]) -> dict[bytes, bytes]:
        loop = asyncio.get_running_loop()

        def read() -> dict[bytes, bytes]:
            # In the thread, because a stalled read outlives a caller that has timed out.
            self._read_start_times[token := object()] = start_time = time.monotonic()
            try:
                records = self.store.read(key, digests)
            finally:
                del self._read_start_times[token]
            if key.kind == "uploads" and time.monotonic() - start_time > _SLOW_READ_SECONDS:
                loop.call_soon_threadsafe(self.uploads.cache_slow_read, records)
            return records

        return await self.run_read(read)

    async def serve_records(self, request: ReadRequest) -> list[bytes]:
        """Answer another node. More reading threads would only take the GIL from the event loop."""
        records: dict[bytes, bytes] = {}

        def find_missing() -> list[bytes]:
            if request.uses_cache:
                records.update(self.uploads.get_cached_payloads(request.digests))
            return [digest for digest in request.digests if digest not in records]

        if find_missing():
            try:
                async with asyncio.timeout(_READ_TIMEOUT_SECONDS), self._read_slots:
                    # An earlier read in the queue may have cached them.
                    if missing := find_missing():
                        records |= await self.read_records(request.key, missing)
            except TimeoutError:
                raise self._create_read_error("timeout") from None
        return list(records.values())

    async def find_checkpoint(self, after_index: int) -> StoredCheckpoint | None:
        """Return the newest intact checkpoint above `after_index`, if this disk is trusted."""
        if self._get_disk_id() is None:
            return None
        search = spawn_task(self.run_read(lambda: find_fallback_checkpoint(self.store)))
        try:
            # A large checkpoint on a slow disk may take longer, as long as reads return.
            while not (await asyncio.wait([search], timeout=_READ_TIMEOUT_SECONDS))[0]:
                if time.monotonic() - self.store.progress_time > _READ_TIMEOUT_SECONDS:
                    raise self._create_read_error("timeout")
        finally:
            search.cancel()
        found = search.result()
        return found if found and found.log_index > after_index else None

    async def run_read(self, read: Callable[[], _Result]) -> _Result:
        """Call `read` in a thread. Raises `UnavailableError` if the disk fails."""
        try:
            return await run_disk_call(read)
        except OSError as error:
            raise self._create_read_error(error.strerror) from None

    def _create_read_error(self, cause: str | None) -> UnavailableError:
        return UnavailableError(f"node {self.node_name} cannot read its disk: {cause}")

    def _queue_write(self, request: StoreRequest) -> _Write:
        if request.key.kind == "uploads" and not self.is_cache:
            self.uploads.cache_payloads(request.records)
        queued_count = sum(map(len, self._queues.values()))
        if self._queued_bytes > _MAX_QUEUED_BYTES or queued_count >= _MAX_QUEUED_WRITE_COUNT:
            self.failure = f"the disk of node {self.node_name} is too slow"
            raise UnavailableError(self.failure)
        write = _Write(request, asyncio.get_running_loop().create_future())
        if request.key not in self._queues:
            spawn_task(self._drain_queue(request.key))
        self._queues.setdefault(request.key, []).append(write)
        self._queued_bytes += sum(map(len, request.records.values()))
        return write

    async def _drain_queue(self, key: SegmentKey) -> None:
        """Writes to one segment share an fsync, whichever nodes they come from."""
        try:
            while writes := self._queues[key]:
                self._queues[key] = []
                error = await self._write_records(key, [write.request.records for write in writes])
                for write in writes:
                    self._queued_bytes -= sum(map(len, write.request.records.values()))
                    if not write.error.done():
                        write.error.set_result(error)
        finally:
            del self._queues[key]

    async def _write_records(self, key: SegmentKey, groups: list[Records]) -> Exception | None:
        records = {digest: payload for group in groups for digest, payload in group.items()}
        self._write_start_times[key] = time.monotonic()
        try:
            loop = asyncio.get_running_loop()
            await loop.run_in_executor(self._executor, self._append_records, key, records)
        except Exception as error:
            if not isinstance(error, OSError):
                log_failure(f"a write to {key.kind} {key.number} failed", error)
            self.failure = self._describe_error(error)
            return error
        finally:
            del self._write_start_times[key]
        if key.kind == "uploads":
            self.failure = None
            if key not in self._unsaved_keys and self.store.is_index_due(key):
                self._unsaved_keys.add(key)
                spawn_task(self._save_index(key))
        return None

    async def _save_index(self, key: SegmentKey) -> None:
        """After a power loss, a start scans only what was written since."""
        try:
            await asyncio.sleep(_INDEX_SAVE_INTERVAL_SECONDS)
            await run_disk_call(self.store.save_index, key)
        finally:
            self._unsaved_keys.remove(key)

    def _append_records(self, key: SegmentKey, records: Records) -> None:
        # Manifests and checkpoints may use the reserve, so that retention can still free space.
        if key.kind == "uploads":
            self._require_free_space()
        self.store.append(key, records)

    def _describe_error(self, error: Exception) -> str:
        cause = error.strerror if isinstance(error, OSError) else repr(error)
        return f"node {self.node_name} cannot write to its disk: {cause}"
