"""This node's copy of the records, as the state process uses it."""

import asyncio
import time
from collections.abc import Callable
from typing import TypeVar, TypeVarTuple

from protoblend.replication.disk import (
    READ_TIMEOUT_SECONDS,
    DiskHandle,
    ReadRequest,
    SegmentDisk,
    StoreRequest,
    StoreResponse,
)
from protoblend.runtime.tasks import spawn_task
from protoblend.storage.parts import StoredCheckpoint, find_fallback_checkpoint
from protoblend.storage.segments import SegmentKey, SegmentKind, SegmentStore

_Arguments = TypeVarTuple("_Arguments")
_Result = TypeVar("_Result")


class Replica:
    def __init__(
        self, disk: SegmentDisk, upload_disk: DiskHandle, get_disk_id: Callable[[], str | None]
    ) -> None:
        """`disk` has the manifests and checkpoints. Only `upload_disk` may open an upload segment.

        `get_disk_id` returns None while the disk must not count toward a quorum.
        """
        self.disk, self.upload_disk = disk, upload_disk
        self.node_name, self.store, self.is_cache = disk.node_name, disk.store, disk.is_cache
        self._get_disk_id = get_disk_id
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

    @property
    def failure(self) -> str | None:
        """Why the last write failed, or None if it succeeded."""
        return self.upload_disk.failure or self.disk.failure

    def get_disk(self, kind: SegmentKind) -> DiskHandle:
        return self.upload_disk if kind == "uploads" else self.disk

    def get_repair_reason(self) -> str | None:
        """Return why this disk cannot be relied on to hold every record, or None if it can."""
        if self.is_inspected and not self.unrepaired_keys:
            return None
        reason = "verifying the segments, and fetching the records that this disk lacks"
        failure = self.failure or self.repair_failure
        return f"{reason}; {failure}" if failure else reason

    async def store_records(self, request: StoreRequest) -> StoreResponse:
        """Return after fsync. Raises `ProblemError`."""
        disk_id = self._get_disk_id()
        absent = await self.get_disk(request.key.kind).call(SegmentDisk.store_records, request)
        is_counted = disk_id == self._get_disk_id()
        return StoreResponse(disk_id if is_counted else None, absent, is_verified=True)

    async def serve_records(self, request: ReadRequest) -> list[bytes]:
        return await self.get_disk(request.key.kind).call(SegmentDisk.serve_records, request)

    async def call_store(
        self,
        kind: SegmentKind,
        method: Callable[[SegmentStore, *_Arguments], _Result],
        *arguments: *_Arguments,
    ) -> _Result:
        """Call `method` of the store that has the segments of `kind`.

        Raises `OSError`, or `UnavailableError` if the storage process ends.
        """
        result: _Result = await self.get_disk(kind).call(
            SegmentDisk.call_store, method.__name__, arguments
        )
        return result

    async def read_store(
        self,
        kind: SegmentKind,
        method: Callable[[SegmentStore, *_Arguments], _Result],
        *arguments: *_Arguments,
    ) -> _Result:
        """Like `call_store`, but raises only `UnavailableError`."""
        try:
            return await self.call_store(kind, method, *arguments)
        except OSError as error:
            raise self.disk.create_read_error(error.strerror) from None

    async def delete_checkpoints_after(self, index: int) -> None:
        """Raises like `call_store`."""
        for number in await self.call_store("checkpoint", SegmentStore.list_numbers, "checkpoint"):
            if number > index:
                key = SegmentKey("checkpoint", number)
                await self.call_store("checkpoint", SegmentStore.delete_segment, key)

    async def find_checkpoint(self, after_index: int) -> StoredCheckpoint | None:
        """Return the newest intact checkpoint above `after_index`, if this disk is trusted."""
        if self._get_disk_id() is None:
            return None
        search = spawn_task(
            self.disk.run_read(lambda: find_fallback_checkpoint(self.store, is_durable=False))
        )
        try:
            # A large checkpoint on a slow disk may take longer, as long as reads return.
            while not (await asyncio.wait([search], timeout=READ_TIMEOUT_SECONDS))[0]:
                if time.monotonic() - self.store.progress_time > READ_TIMEOUT_SECONDS:
                    raise self.disk.create_read_error("timeout")
        finally:
            search.cancel()
        found = search.result()
        return found if found and found.log_index > after_index else None
