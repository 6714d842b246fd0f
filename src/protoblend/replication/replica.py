"""This node's copy of the records: the segment store behind bounded, non-blocking calls."""

import asyncio
import errno
import math
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor

import msgspec

from protoblend.protocol.errors import ErrorCode, ProblemError, UnavailableError
from protoblend.storage.records import Records
from protoblend.storage.segments import SegmentKey, SegmentStore

_MAX_QUEUED_BYTES = 128 << 20
_MAX_QUEUED_WRITE_COUNT = 256
_WRITER_THREAD_COUNT = 4
_STALL_SECONDS = 1.0


class StoreRequest(msgspec.Struct):
    key: SegmentKey
    records: dict[bytes, bytes]


class StoreResponse(msgspec.Struct):
    # None if this disk must not count toward a quorum.
    disk_id: str | None


class ReadRequest(msgspec.Struct):
    key: SegmentKey
    digests: list[bytes]


class Replica:
    def __init__(self, node_name: str, store: SegmentStore, min_free_bytes: int) -> None:
        self.node_name = node_name
        self.store = store
        # Set by the membership package while the disk is trusted or newly admitted.
        self.disk_id: str | None = None
        # Sees every record that arrives, even if the disk then refuses it.
        self.on_records: Callable[[SegmentKey, Records], None] = lambda key, records: None
        self._min_free_bytes = min_free_bytes
        # Why the last write failed, or None if it succeeded.
        self.failure: str | None = None
        # (monotonic start time, size_bytes) of each unfinished write, oldest first.
        self._writes: dict[asyncio.Future[None], tuple[float, int]] = {}
        self._executor = ThreadPoolExecutor(_WRITER_THREAD_COUNT, "segment-writer")

    def is_stalled(self) -> bool:
        start_time, _ = next(iter(self._writes.values()), (math.inf, 0))
        return time.monotonic() - start_time > _STALL_SECONDS

    async def store_records(self, request: StoreRequest) -> StoreResponse:
        """Return after fsync. Raises `ProblemError`."""
        self.on_records(request.key, request.records)
        queued_bytes = sum(size_bytes for _, size_bytes in self._writes.values())
        if queued_bytes > _MAX_QUEUED_BYTES or len(self._writes) >= _MAX_QUEUED_WRITE_COUNT:
            self.failure = f"the disk of node {self.node_name} is too slow"
            raise UnavailableError(self.failure)
        disk_id = self.disk_id
        write = asyncio.get_running_loop().run_in_executor(self._executor, self._append, request)
        self._writes[write] = (time.monotonic(), sum(map(len, request.records.values())))
        # The write stays queued, and counted, even if its caller is cancelled.
        write.add_done_callback(self._writes.pop)
        try:
            await asyncio.shield(write)
        except OSError as error:
            self.failure = f"node {self.node_name} cannot write to its disk: {error.strerror}"
            is_full = error.errno in (errno.ENOSPC, errno.EDQUOT)
            code = ErrorCode.DISK_FULL if is_full else ErrorCode.UNAVAILABLE
            raise ProblemError(code, self.failure) from None
        if request.key.kind == "uploads":
            self.failure = None
        return StoreResponse(disk_id if disk_id == self.disk_id else None)

    async def read_records(self, key: SegmentKey, digests: Iterable[bytes]) -> dict[bytes, bytes]:
        return await asyncio.to_thread(self.store.read, key, digests)

    def _append(self, request: StoreRequest) -> None:
        # Manifests and checkpoints may use the reserve, so that retention can still free space.
        if request.key.kind == "uploads" and self.store.get_free_bytes() < self._min_free_bytes:
            raise OSError(errno.ENOSPC, f"fewer than {self._min_free_bytes} bytes are free")
        self.store.append(request.key, request.records)
