"""This node's copy of the records: the segment store behind bounded, non-blocking calls."""

import asyncio
import errno
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor

import msgspec

from protoblend.protocol.errors import ErrorCode, ProblemError, UnavailableError
from protoblend.storage.records import Records
from protoblend.storage.segments import SegmentKey, SegmentStore

_MAX_QUEUED_BYTES = 128 << 20
_WRITER_THREAD_COUNT = 4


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
        self._queued_bytes = 0
        self._executor = ThreadPoolExecutor(_WRITER_THREAD_COUNT, "segment-writer")

    async def store_records(self, request: StoreRequest) -> StoreResponse:
        """Return after fsync. Raises `ProblemError`."""
        self.on_records(request.key, request.records)
        if self._queued_bytes > _MAX_QUEUED_BYTES:
            raise UnavailableError(f"the disk of node {self.node_name} is too slow")
        size_bytes = sum(map(len, request.records.values()))
        disk_id = self.disk_id
        self._queued_bytes += size_bytes
        try:
            await asyncio.get_running_loop().run_in_executor(self._executor, self._append, request)
        except OSError as error:
            is_full = error.errno in (errno.ENOSPC, errno.EDQUOT)
            raise ProblemError(
                ErrorCode.DISK_FULL if is_full else ErrorCode.UNAVAILABLE,
                f"node {self.node_name} cannot write to its disk: {error.strerror}",
            ) from None
        finally:
            self._queued_bytes -= size_bytes
        return StoreResponse(disk_id if disk_id == self.disk_id else None)

    async def read_records(self, key: SegmentKey, digests: Iterable[bytes]) -> dict[bytes, bytes]:
        return await asyncio.to_thread(self.store.read, key, digests)

    def _append(self, request: StoreRequest) -> None:
        # Manifests and checkpoints may use the reserve, so that retention can still free space.
        if request.key.kind == "uploads" and self.store.get_free_bytes() < self._min_free_bytes:
            raise OSError(errno.ENOSPC, f"fewer than {self._min_free_bytes} bytes are free")
        self.store.append(request.key, request.records)
