"""This node's copy of the uploads' payloads.

A payload is in the segment of its payload round, in which its site first sent it. The receipts of
unchanged uploads in later rounds refer to that segment. See journal/unchanged-uploads.md.
"""

import asyncio
import collections
import contextlib
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from protoblend.protocol.rounds import PayloadKey
from protoblend.runtime.tasks import spawn_task
from protoblend.runtime.threads import run_disk_call
from protoblend.storage.index import SegmentIndex, get_prefix, get_prefixes
from protoblend.storage.records import Records
from protoblend.storage.segments import SegmentKey, SegmentStore

# A payload round and the prefix of a digest, with which one node asks another for a confirmation.
PayloadReference = tuple[int, int]

# The limits of each of the cache's two generations.
_GENERATION_SIZE_BYTES = 128 << 20
_MAX_GENERATION_SECONDS = 10.0
# Nodes prefetch at least this often in a round, and read each upload once.
_MIN_GENERATIONS_PER_ROUND = 4
# For this long after a slow read, generations last `_MAX_GENERATION_SECONDS` in short rounds too.
_SLOW_DISK_SECONDS = 60.0
# An index is compared with its file again after this time, and in each new round.
_INDEX_CHECK_INTERVAL_SECONDS = 1.0
# Writing a payload again is faster than waiting for the scan of a large segment.
_INDEX_TIMEOUT_SECONDS = 1.0
# The same holds for a slow device.
_CONFIRMATION_TIMEOUT_SECONDS = 1.0
_CONFIRMATION_THREAD_COUNT = 8
# More references to one segment keep the device busy by themselves.
_MAX_REQUESTED_COUNT = 8
# After a timeout, no confirmation starts for this long. Reads that come too late confirm nothing,
# but would saturate the device and delay every batch.
# See journal/bugs/bug-slow-reads-starve-uploads.md.
_CONFIRMATION_BACKOFF_SECONDS = 5.0


def get_upload_segment(payload_round: int) -> SegmentKey:
    return SegmentKey("uploads", payload_round)


def create_reference(payload_round: int, digest: bytes) -> PayloadReference:
    return payload_round, get_prefix(digest)


def split_by_segment(
    keys: Iterable[PayloadKey], batch_size: int
) -> list[tuple[SegmentKey, list[bytes]]]:
    """Return the distinct digests of each segment, in batches of up to `batch_size`."""
    groups: dict[int, dict[bytes, None]] = collections.defaultdict(dict)
    for payload_round, digest in keys:
        groups[payload_round][digest] = None
    return [
        (get_upload_segment(payload_round), digests[start : start + batch_size])
        for payload_round, digests in zip(groups, map(list, groups.values()), strict=True)
        for start in range(0, len(digests), batch_size)
    ]


class _IndexCheck(NamedTuple):
    task: asyncio.Task[SegmentIndex | None]
    open_round: int
    start_time: float


class UploadStore:
    """Caches recent writes and slow reads, and confirms references. For the event loop only."""

    def __init__(self, segments: SegmentStore) -> None:
        self._segments = segments
        self._new_payloads: dict[bytes, bytes] = {}
        self._old_payloads: dict[bytes, bytes] = {}
        self._new_size_bytes = 0
        self._generation_time = time.monotonic()
        self._generation_seconds = _MAX_GENERATION_SECONDS
        self._slow_disk_deadline = 0.0
        self._checks: dict[int, _IndexCheck] = {}
        self._executor = ThreadPoolExecutor(_CONFIRMATION_THREAD_COUNT, "confirmation")
        self._confirmation_slots = asyncio.Semaphore(_CONFIRMATION_THREAD_COUNT)
        self._next_confirmation_time = 0.0

    @property
    def is_confirming(self) -> bool:
        """False after a timeout, while `find_absent` reads nothing."""
        return time.monotonic() >= self._next_confirmation_time

    def cache_payloads(self, records: Records) -> None:
        """Nodes read an upload soon after its commit, and must not wait for a disk then."""
        self._start_generation_if_due()
        self._new_payloads.update(records)
        self._new_size_bytes += sum(map(len, records.values()))

    def cache_slow_read(self, records: Records) -> None:
        """Other nodes and retries need the same uploads, which would keep a slow disk saturated."""
        self._slow_disk_deadline = time.monotonic() + _SLOW_DISK_SECONDS
        self.cache_payloads(records)

    def get_cached_payloads(self, digests: Iterable[bytes]) -> dict[bytes, bytes]:
        return {
            digest: payload
            for digest in digests
            if (payload := self._new_payloads.get(digest) or self._old_payloads.get(digest))
        }

    def expire_caches(self, round_seconds: float) -> None:
        """Call this every few seconds."""
        seconds = round_seconds / _MIN_GENERATIONS_PER_ROUND
        self._generation_seconds = min(seconds, _MAX_GENERATION_SECONDS)
        self._start_generation_if_due()
        self._checks = {key: check for key, check in self._checks.items() if not check.task.done()}

    async def find_absent(
        self, references: list[PayloadReference], open_round: int
    ) -> list[PayloadReference]:
        """Return the references whose payloads the device does not return intact and in time."""
        if not self.is_confirming:
            return references
        prefixes: dict[int, set[int]] = collections.defaultdict(set)
        for payload_round, prefix in references:
            prefixes[payload_round].add(prefix)
        indexes = await self._get_indexes(set(prefixes), open_round)
        confirmed: dict[int, set[int]] = {}
        deadline = time.monotonic() + _CONFIRMATION_TIMEOUT_SECONDS

        def confirm_payloads() -> None:
            requested_numbers = set()
            # An old fleet's references are in many segments, which the device can read at once.
            for number, index in indexes.items() if len(indexes) > 1 else ():
                if index is not None and len(prefixes[number]) <= _MAX_REQUESTED_COUNT:
                    with contextlib.suppress(OSError):
                        key = get_upload_segment(number)
                        self._segments.request_records(key, index, prefixes[number])
                        requested_numbers.add(number)
            for number, index in indexes.items():
                if index is not None and time.monotonic() < deadline:
                    key, is_requested = get_upload_segment(number), number in requested_numbers
                    with contextlib.suppress(OSError):
                        confirmed[number] = self._segments.confirm_records(
                            key, index, prefixes[number], is_requested
                        )

        if any(indexes.values()):
            try:
                async with asyncio.timeout(_CONFIRMATION_TIMEOUT_SECONDS):
                    await self._run_confirmation(confirm_payloads)
            except TimeoutError:
                self._next_confirmation_time = time.monotonic() + _CONFIRMATION_BACKOFF_SECONDS
        return [key for key in references if key[1] not in confirmed.get(key[0], ())]

    async def _run_confirmation(self, confirm: Callable[[], None]) -> None:
        """A stalled read keeps its slot, so it blocks no other disk call and fills no queue."""
        await self._confirmation_slots.acquire()
        future = asyncio.get_running_loop().run_in_executor(self._executor, confirm)
        future.add_done_callback(lambda _: self._confirmation_slots.release())
        await asyncio.shield(future)

    async def find_read_order(
        self, payload_rounds: NDArray[np.int64], digests: NDArray[np.void]
    ) -> NDArray[np.intp]:
        """Return the indexes of a stable sort of the payloads by segment and offset."""
        # A durable index would scan the end of a segment once more, and evict its page cache.
        load = self._segments.load_unflushed_index
        loads = {
            number: spawn_task(run_disk_call(load, get_upload_segment(number)))
            for number in set(payload_rounds.tolist())
        }
        if loads:
            await asyncio.wait(loads.values(), timeout=_INDEX_TIMEOUT_SECONDS)
        indexes = {
            number: task.result()
            for number, task in loads.items()
            if not task.cancel() and not task.exception()
        }

        def sort_payloads() -> NDArray[np.intp]:
            prefixes = get_prefixes(digests)
            offsets = np.zeros(len(digests), np.uint64)
            for payload_round, index in indexes.items():
                if index is not None:
                    is_in_segment = payload_rounds == payload_round
                    offsets[is_in_segment] = index.estimate_offsets(prefixes[is_in_segment])
            return np.lexsort((offsets, payload_rounds))

        return await asyncio.to_thread(sort_payloads)

    async def _get_indexes(
        self, payload_rounds: set[int], open_round: int
    ) -> dict[int, SegmentIndex | None]:
        """Leave out an index that fails to load, or that takes too long."""
        checks = {number: self._check_index(number, open_round) for number in payload_rounds}
        if pending := [check for check in checks.values() if not check.task.done()]:
            deadline = max(check.start_time for check in pending) + _INDEX_TIMEOUT_SECONDS
            tasks = [check.task for check in pending]
            await asyncio.wait(tasks, timeout=max(deadline - time.monotonic(), 0))
        return {
            payload_round: task.result()
            for payload_round, (task, *_) in checks.items()
            if task.done() and not task.exception()
        }

    def _check_index(self, payload_round: int, open_round: int) -> _IndexCheck:
        check, now = self._checks.get(payload_round), time.monotonic()
        if check is None or (
            check.task.done()
            and (
                open_round > check.open_round
                or now - check.start_time > _INDEX_CHECK_INTERVAL_SECONDS
            )
        ):
            load = run_disk_call(self._segments.load_index, get_upload_segment(payload_round))
            check = self._checks[payload_round] = _IndexCheck(spawn_task(load), open_round, now)
        return check

    def _start_generation_if_due(self) -> None:
        now, is_full = time.monotonic(), self._new_size_bytes > _GENERATION_SIZE_BYTES
        is_disk_slow = now < self._slow_disk_deadline
        seconds = _MAX_GENERATION_SECONDS if is_disk_slow else self._generation_seconds
        if is_full or now - self._generation_time >= seconds:
            self._old_payloads, self._new_payloads = self._new_payloads, {}
            self._new_size_bytes, self._generation_time = 0, now
