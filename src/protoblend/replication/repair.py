"""Makes the local disk hold every retained record."""

import asyncio
import contextlib
import errno
import itertools
import logging
import random
import time
from collections.abc import Sequence

from protoblend.commit_log.receipts import RoundReceipts
from protoblend.protocol.errors import ProblemError, UnavailableError
from protoblend.protocol.rounds import Manifest
from protoblend.replication.archive import ReceiptArchive
from protoblend.replication.follower import LogFollower
from protoblend.replication.reader import LostRecordsError, RecordReader
from protoblend.replication.replica import StoreRequest
from protoblend.replication.replicator import (
    MAX_RECORDS_PER_READ,
    MissingRecordsError,
    Replicator,
    split_digests,
)
from protoblend.replication.retention import list_retained_segments
from protoblend.replication.segment_copy import SegmentCopier
from protoblend.runtime.files import create_directory
from protoblend.runtime.threads import run_disk_call
from protoblend.storage.index import FileVersion
from protoblend.storage.parts import list_part_digests
from protoblend.storage.segments import SegmentKey
from protoblend.storage.uploads import get_upload_segment

logger = logging.getLogger(__name__)

# Every file is verified again at this interval, which finds damage that leaves no other trace.
_SCRUB_INTERVAL_SECONDS = 24 * 3600.0
# Each search for a lost record scans its segment on this node.
_LOST_RETRY_SECONDS = 60.0
_UNREADABLE_TIMEOUT_SECONDS = 60.0
# One fewer than the replica's writer threads, which leaves one for live uploads.
_CONCURRENT_ROUND_COUNT = 3


class Repairer:
    def __init__(
        self,
        follower: LogFollower,
        replicator: Replicator,
        reader: RecordReader,
        archive: ReceiptArchive,
        copier: SegmentCopier,
    ) -> None:
        self.repaired_record_count = 0
        # Segments with a record that every aggregator has reported as absent.
        self.lost_segments: set[SegmentKey] = set()
        self._follower = follower
        self._replicator = replicator
        self._reader = reader
        self._archive = archive
        self._copier = copier
        self._replica = replicator.replica
        self._store = replicator.replica.store
        # The version at which each segment was verified, and when to verify it again.
        self._verified: dict[SegmentKey, tuple[FileVersion | None, float]] = {}
        self._root_digests: dict[SegmentKey, bytes | None] = {}
        # Since when each segment has failed to read.
        self._unreadable_times: dict[SegmentKey, float] = {}
        self._lock = asyncio.Lock()
        # A node that serves sites verifies all of its files, which must take one core at most.
        self._scan_lock = asyncio.Lock()

    async def repair(self, *, include_open_round: bool = False) -> None:
        """Repair every retained segment, newest first. Raises `ProblemError` if any is left."""
        async with self._lock:
            state = await self._follower.synchronize()
            await run_disk_call(create_directory, self._store.directory)
            self._root_digests = list_retained_segments(state)
            keys = list(self._root_digests)
            if include_open_round:
                keys.insert(0, get_upload_segment(state.round))
            versions = await run_disk_call(lambda: list(map(self._store.get_version, keys)))
            self._verified = {key: self._verified[key] for key in keys if key in self._verified}
            self.lost_segments.intersection_update(keys)
            self._replica.incomplete_keys.intersection_update(keys)
            pairs = zip(keys, versions, strict=True)
            await self._repair_segments([pair[0] for pair in pairs if self._needs_repair(*pair)])

    def _needs_repair(self, key: SegmentKey, version: FileVersion | None) -> bool:
        if key not in self._verified or key in self._store.damaged_keys:
            return True
        return self._verified[key][0] != version or self._is_scrub_due(key)

    def _is_scrub_due(self, key: SegmentKey) -> bool:
        return key in self._verified and self._verified[key][1] <= time.monotonic()

    async def _repair_segments(self, keys: list[SegmentKey]) -> None:
        """Continue past a segment that is unavailable, but not past a failure of the local disk."""
        # One task takes a round's manifest and then its uploads, which need the manifest.
        groups = (list(group) for _, group in itertools.groupby(keys, lambda key: key.number))
        failures: list[ProblemError] = []

        async def repair_next_groups() -> None:
            for key in itertools.chain.from_iterable(groups):
                try:
                    await self._repair_segment(key)
                except ProblemError as error:
                    failures.append(error)
                    if not isinstance(error, UnavailableError):
                        return

        async with asyncio.TaskGroup() as task_group:
            for _ in range(_CONCURRENT_ROUND_COUNT):
                task_group.create_task(repair_next_groups())
        if failures:
            raise failures[-1]

    async def _repair_segment(self, key: SegmentKey) -> None:
        is_final = key.kind != "uploads" or key.number < self._follower.state.round
        if await self._is_complete(key):
            await self._record_verification(key)
            return
        try:
            expected = await self._list_expected_digests(key)
            missing = await self._find_missing(key, expected, is_final=is_final)
            if key.kind == "uploads":
                await self._copy_segment(key, missing, len(expected))
            await self._fetch_records(key, list(missing))
        except LostRecordsError:
            # The manifest is lost, so the uploads are unknown. Its own repair reports that.
            return
        except MissingRecordsError as error:
            await self._handle_missing_records(key, error)
            return
        if is_final:
            await run_disk_call(self._store.save_index, key, expected)
            await self._record_verification(key)

    async def _is_complete(self, key: SegmentKey) -> bool:
        """After a start, the index file spares loading the manifest of each retained round."""
        if key.kind == "uploads" and key not in self._verified:
            with contextlib.suppress(OSError):
                async with self._scan_lock:
                    return await run_disk_call(self._store.is_complete, key)
        return False

    async def _record_verification(self, key: SegmentKey) -> None:
        version = await run_disk_call(self._store.get_version, key)
        self._verified[key] = version, time.monotonic() + self._draw_scrub_delay_seconds(key)

    def _draw_scrub_delay_seconds(self, key: SegmentKey) -> float:
        """The first scrubs after a start are spread over the interval."""
        if key in self.lost_segments:
            return _LOST_RETRY_SECONDS
        return _SCRUB_INTERVAL_SECONDS * (1 if key in self._verified else random.random())

    async def _find_missing(
        self, key: SegmentKey, expected: list[bytes], *, is_final: bool
    ) -> set[bytes]:
        """Delete a file that keeps failing with EIO, once others are known to hold its records."""
        try:
            async with self._scan_lock:
                if is_final:
                    await run_disk_call(self._store.verify_segment, key, self._is_scrub_due(key))
                missing = await run_disk_call(self._store.find_missing, key, expected)
        except OSError as error:
            failure = UnavailableError(f"cannot read {key.kind} {key.number}: {error.strerror}")
            first_time = self._unreadable_times.setdefault(key, time.monotonic())
            is_persistent = time.monotonic() - first_time > _UNREADABLE_TIMEOUT_SECONDS
            if not (error.errno == errno.EIO and is_final and is_persistent):
                raise failure from None
            try:
                for batch in _split_batches(key, expected):
                    await self._replicator.fetch(key, batch)
            except MissingRecordsError:
                raise failure from None
            logger.warning("replacing a segment: %s", failure.detail)
            await run_disk_call(self._store.delete_segment, key)
            missing = set(expected)
        self._unreadable_times.pop(key, None)
        return missing

    async def _copy_segment(
        self, key: SegmentKey, missing: set[bytes], expected_count: int
    ) -> None:
        missing_count = len(missing)
        await self._copier.copy_segment(key, missing, expected_count)
        self.repaired_record_count += missing_count - len(missing)

    async def _fetch_records(self, key: SegmentKey, digests: list[bytes]) -> None:
        is_lost = False
        for batch in _split_batches(key, digests):
            try:
                records = await self._replicator.fetch(key, batch)
            except MissingRecordsError as error:
                await self._handle_missing_records(key, error)
                is_lost, records = True, error.found_records
            await self._replica.store_records(StoreRequest(key, records))
            self.repaired_record_count += len(records)
        if not is_lost:
            self.lost_segments.discard(key)
            self._replica.incomplete_keys.discard(key)

    async def _handle_missing_records(self, key: SegmentKey, error: MissingRecordsError) -> None:
        """Raise `error`, unless the records have expired or no aggregator can supply them."""
        state = await self._follower.synchronize()
        if key not in list_retained_segments(state) and key.number != state.round:
            return
        self._replica.incomplete_keys.add(key)
        if not await self._reader.is_lost(error):
            raise error
        if key not in self.lost_segments:
            logger.error("data is lost: %s", error.detail)
            self.lost_segments.add(key)

    async def _list_expected_digests(self, key: SegmentKey) -> list[bytes]:
        if (digest := self._root_digests.get(key)) is not None:
            root = (await self._replicator.read(key, [digest]))[digest]
            return [digest, *list_part_digests(root)]
        state = self._follower.state
        receipts: RoundReceipts | Manifest | None = state.get_unsealed_receipts(key.number)
        if receipts is None:
            closed_round = state.get_stored_round(key.number)
            if closed_round is None or closed_round.manifest_digest is None:
                return []
            receipts = await self._archive.load_manifest(key.number, closed_round.manifest_digest)
        return await asyncio.to_thread(receipts.list_stored_digests)


def _split_batches(key: SegmentKey, digests: list[bytes]) -> list[Sequence[bytes]]:
    return split_digests(digests, MAX_RECORDS_PER_READ if key.kind == "uploads" else 1)
