"""The segment store behind bounded, non-blocking calls."""

import asyncio
import errno
import itertools
import time
from collections.abc import Awaitable, Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from typing import Any, NamedTuple, Protocol, TypeVar, TypeVarTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from protoblend.config.node import NodeBundle
from protoblend.protocol.errors import ErrorCode, ProblemError, UnavailableError
from protoblend.runtime.files import is_disk_full_error
from protoblend.runtime.tasks import log_failure, spawn_task
from protoblend.runtime.threads import run_disk_call
from protoblend.storage.index import get_prefix
from protoblend.storage.records import Records
from protoblend.storage.segments import SEGMENT_DIRECTORY, SegmentKey, SegmentStore
from protoblend.storage.uploads import PayloadReference, UploadStore

_Arguments = TypeVarTuple("_Arguments")
_Result = TypeVar("_Result")

_MAX_QUEUED_BYTES = 128 << 20
_MAX_QUEUED_WRITE_COUNT = 256
_WRITER_THREAD_COUNT = 4
_SERVED_READ_COUNT = 4
_STALL_SECONDS = 1.0
_SLOW_READ_SECONDS = 0.25
# As long as another node waits for its answer.
READ_TIMEOUT_SECONDS = 30.0
_LOCAL_READ_TIMEOUT_SECONDS = 10.0
_STALL_CHECK_INTERVAL_SECONDS = 0.25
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


class DiskHandle(Protocol):
    """A `SegmentDisk` in this or another process."""

    # Why the last write failed, or None if it succeeded.
    failure: str | None

    async def call(
        self,
        method: Callable[["SegmentDisk", *_Arguments], Awaitable[_Result]],
        *arguments: *_Arguments,
    ) -> _Result: ...


class SegmentDisk:
    def __init__(
        self, node_name: str, store: SegmentStore, min_free_bytes: int, *, is_cache: bool = False
    ) -> None:
        """A worker's disk `is_cache`: it has only the uploads that the worker computes with."""
        self.is_cache = is_cache
        self.node_name = node_name
        self.store = store
        self.uploads = UploadStore(store)
        self.failure: str | None = None
        self._read_slots = asyncio.Semaphore(_SERVED_READ_COUNT)
        self._min_free_bytes = min_free_bytes
        # A segment has a queue for as long as a task drains it.
        self._queues: dict[SegmentKey, list[_Write]] = {}
        self._queued_bytes = 0
        self._write_start_times: dict[SegmentKey, float] = {}
        self._read_start_times: dict[object, float] = {}
        # One record of the newest upload segment whose last write has failed.
        self._failed_request: StoreRequest | None = None
        self._unsaved_keys: set[SegmentKey] = set()
        self._executor = ThreadPoolExecutor(_WRITER_THREAD_COUNT, "segment-writer")

    async def call(
        self,
        method: Callable[["SegmentDisk", *_Arguments], Awaitable[_Result]],
        *arguments: *_Arguments,
    ) -> _Result:
        result: _Result = await getattr(self, method.__name__)(*arguments)
        return result

    async def call_store(self, method_name: str, arguments: tuple[Any, ...]) -> Any:
        return await run_disk_call(getattr(self.store, method_name), *arguments)

    async def expire_caches(self, round_seconds: float) -> None:
        self.uploads.expire_caches(round_seconds)

    async def find_read_order(
        self, payload_rounds: NDArray[np.int64], digests: NDArray[np.void]
    ) -> NDArray[np.intp]:
        return await self.uploads.find_read_order(payload_rounds, digests)

    def _is_stalled(self) -> bool:
        """Return whether a write hangs, or reads wait while none makes progress."""
        now = time.monotonic()
        read_time = min(self._read_start_times.copy().values(), default=now)
        read_time = max(read_time, self.store.progress_time)
        return now - min([read_time, *self._write_start_times.values()]) > _STALL_SECONDS

    def _is_cache_miss(self, key: SegmentKey, digests: Iterable[bytes]) -> bool:
        """Return whether a read of a cache would wait for an fsync, and then find nothing."""
        index = self.store.get_cached_index(key) if self.is_cache and key in self._queues else None
        return index is not None and not any(map(index.find_location, map(get_prefix, digests)))

    async def store_records(self, request: StoreRequest) -> list[PayloadReference]:
        """Return the unconfirmed references, after fsync. Raises `ProblemError`."""
        write = self._queue_write(request) if request.records else None
        absent = request.references
        if absent and not self.is_cache:
            absent = await self.uploads.find_absent(absent, request.key.number)
        error = await write.error if write else None
        # An unchanged upload adds a receipt, which takes space too.
        if request.references and not write and not self.is_cache:
            error = await self._find_space_error()
        if error:
            code = ErrorCode.DISK_FULL if is_disk_full_error(error) else ErrorCode.UNAVAILABLE
            raise ProblemError(code, self._describe_error(error))
        return absent

    async def retry_failed_write(self, key: SegmentKey) -> str | None:
        """Return why the upload segment `key` still refuses the record of its last failed write."""
        if (request := self._failed_request) is None or request.key != key:
            return None
        error = await self._queue_write(request).error
        return self._describe_error(error) if error else None

    async def read_available(
        self, request: ReadRequest, has_other_holder: bool
    ) -> tuple[dict[bytes, bytes], str | None]:
        """Return the records that were found, and why the disk was not read, if it was not.

        With `has_other_holder`, do not wait for a stalled disk.
        """
        records = self.uploads.get_cached_payloads(request.digests) if request.uses_cache else {}
        missing = [digest for digest in request.digests if digest not in records]
        if not missing or self._is_cache_miss(request.key, missing):
            return records, None
        read = spawn_task(self.read_records(request.key, missing))
        deadline = time.monotonic() + _LOCAL_READ_TIMEOUT_SECONDS
        try:
            while not read.done():
                if has_other_holder and (self._is_stalled() or time.monotonic() > deadline):
                    return records, f"the disk of node {self.node_name} is stalled"
                await asyncio.wait([read], timeout=_STALL_CHECK_INTERVAL_SECONDS)
            return records | read.result(), None
        except UnavailableError as error:
            return records, error.detail
        finally:
            read.cancel()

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
                records = self.store.read_unflushed(key, digests)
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
                async with asyncio.timeout(READ_TIMEOUT_SECONDS), self._read_slots:
                    # An earlier read in the queue may have cached them.
                    if missing := find_missing():
                        records |= await self.read_records(request.key, missing)
            except TimeoutError:
                raise self.create_read_error("timeout") from None
        return list(records.values())

    async def run_read(self, read: Callable[[], _Result]) -> _Result:
        """Call `read` in a thread. Raises `UnavailableError` if the disk fails."""
        try:
            return await run_disk_call(read)
        except OSError as error:
            raise self.create_read_error(error.strerror) from None

    def create_read_error(self, cause: str | None) -> UnavailableError:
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
            if key.kind == "uploads" and not (
                self._failed_request and key < self._failed_request.key
            ):
                self._failed_request = StoreRequest(key, dict(itertools.islice(records.items(), 1)))
            return error
        finally:
            del self._write_start_times[key]
        self.failure = None
        if self._failed_request and self._failed_request.key == key:
            self._failed_request = None
        if key.kind == "uploads" and key not in self._unsaved_keys and self.store.is_index_due(key):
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


def create_disk(bundle: NodeBundle) -> SegmentDisk:
    config, store = bundle.config, SegmentStore(bundle.data_directory / SEGMENT_DIRECTORY)
    is_cache = config.node.role == "worker"
    return SegmentDisk(config.node.name, store, config.min_free_disk_bytes, is_cache=is_cache)
