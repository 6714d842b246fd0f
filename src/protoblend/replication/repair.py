"""Makes the local disk hold every retained record, and deletes what retention has released."""

import asyncio
import errno
import itertools
import logging
import time
from collections.abc import Iterable, Sequence

from protoblend.commit_log.state import ClusterState
from protoblend.protocol.errors import ProblemError, UnavailableError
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
from protoblend.replication.segment_copy import SegmentCopier
from protoblend.runtime.files import create_directory
from protoblend.runtime.tasks import iterate_batches
from protoblend.storage.parts import list_part_digests
from protoblend.storage.segments import FileVersion, SegmentKey, SegmentStore

logger = logging.getLogger(__name__)

# Every file is verified again at this interval, which finds damage that leaves no other trace.
_SCRUB_INTERVAL_SECONDS = 24 * 3600.0
# Each search for a lost record scans its segment on this node.
_LOST_RETRY_SECONDS = 60.0
_UNREADABLE_TIMEOUT_SECONDS = 60.0
# One fewer than the replica's writer threads, which leaves one for live uploads.
_CONCURRENT_ROUND_COUNT = 3
_DIGESTS_PER_STEP = 8192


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
        self._store = replicator.replica.store
        # The version at which each segment was verified, and when to verify it again.
        self._verified: dict[SegmentKey, tuple[FileVersion | None, float]] = {}
        # Since when each segment has failed to read.
        self._unreadable_times: dict[SegmentKey, float] = {}
        self._lock = asyncio.Lock()
        # A node that serves sites verifies all of its files, which must take one core at most.
        self._scan_lock = asyncio.Lock()

    async def repair(self, *, include_open_round: bool = False) -> None:
        """Repair every retained segment, newest first. Raises `ProblemError` if any is left."""
        async with self._lock:
            state = await self._follower.synchronize()
            await asyncio.to_thread(create_directory, self._store.directory)
            keys = _list_retained_segments(state)
            if include_open_round:
                keys.insert(0, SegmentKey("uploads", state.round))
            versions = await asyncio.to_thread(lambda: list(map(self._store.get_version, keys)))
            now = time.monotonic()
            self._verified = {
                key: entry
                for key, version in zip(keys, versions, strict=True)
                if (entry := self._verified.get(key)) and entry[0] == version
                if entry[1] > now
            }
            self.lost_segments.intersection_update(keys)
            await self._repair_segments([key for key in keys if key not in self._verified])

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
        try:
            expected = await self._iterate_expected_digests(key)
            # The index of a round that has just closed was built from verified writes.
            rescan = key.number != self._follower.state.newest_closed_round and is_final
            present = await self._scan_segment(key, rescan=rescan, is_final=is_final)
            missing: set[bytes] = set()
            expected_count = 0
            async for batch in iterate_batches(expected, _DIGESTS_PER_STEP):
                missing.update(itertools.filterfalse(present.__contains__, batch))
                expected_count += len(batch)
            if key.kind == "uploads":
                await self._copy_segment(key, missing, expected_count)
            await self._fetch_records(key, list(missing))
        except LostRecordsError:
            # The manifest is lost, so the uploads are unknown. Its own repair reports that.
            return
        except MissingRecordsError as error:
            await self._handle_missing_records(key, error)
            return
        if is_final:
            seconds = _LOST_RETRY_SECONDS if key in self.lost_segments else _SCRUB_INTERVAL_SECONDS
            self._verified[key] = (self._store.get_version(key), time.monotonic() + seconds)

    async def _scan_segment(self, key: SegmentKey, *, rescan: bool, is_final: bool) -> set[bytes]:
        """Delete a file that keeps failing with EIO, once others are known to hold its records."""
        try:
            async with self._scan_lock:
                present = await asyncio.to_thread(self._store.list_digests, key, rescan=rescan)
        except OSError as error:
            failure = UnavailableError(f"cannot read {key.kind} {key.number}: {error.strerror}")
            first_time = self._unreadable_times.setdefault(key, time.monotonic())
            is_persistent = time.monotonic() - first_time > _UNREADABLE_TIMEOUT_SECONDS
            if not (error.errno == errno.EIO and is_final and is_persistent):
                raise failure from None
            try:
                for batch in _split_batches(key, list(await self._iterate_expected_digests(key))):
                    await self._replicator.fetch(key, batch)
            except MissingRecordsError:
                raise failure from None
            logger.warning("replacing a segment: %s", failure.detail)
            await asyncio.to_thread(self._store.delete_segment, key)
            present = set()
        self._unreadable_times.pop(key, None)
        return present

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
                is_lost = True
                continue
            await self._replicator.replica.store_records(StoreRequest(key, records))
            self.repaired_record_count += len(records)
        if not is_lost:
            self.lost_segments.discard(key)

    async def _handle_missing_records(self, key: SegmentKey, error: MissingRecordsError) -> None:
        """Raise `error`, unless the records have expired or no aggregator can supply them."""
        state = await self._follower.synchronize()
        if key not in _list_retained_segments(state) and key.number != state.round:
            return
        if not await self._reader.is_lost(error):
            raise error
        if key not in self.lost_segments:
            logger.error("data is lost: %s", error.detail)
            self.lost_segments.add(key)

    async def _iterate_expected_digests(self, key: SegmentKey) -> Iterable[bytes]:
        state = self._follower.state
        if key.kind == "uploads" and (receipts := state.get_unsealed_receipts(key.number)):
            return receipts.iterate_digests()
        if key.kind == "checkpoint":
            digest = state.checkpoint_digests.get(key.number)
        else:
            closed_round = state.closed_rounds.get(key.number)
            digest = closed_round.manifest_digest if closed_round else None
        if digest is None:
            return []
        if key.kind == "uploads":
            return (await self._archive.load_manifest(key.number, digest)).iterate_digests()
        root = (await self._replicator.read(key, [digest]))[digest]
        return [digest, *list_part_digests(root)]


def _split_batches(key: SegmentKey, digests: list[bytes]) -> list[Sequence[bytes]]:
    return split_digests(digests, MAX_RECORDS_PER_READ if key.kind == "uploads" else 1)


def _list_retained_segments(state: ClusterState) -> list[SegmentKey]:
    keys = [SegmentKey("checkpoint", index) for index in state.checkpoint_digests]
    for round_number, closed_round in reversed(state.closed_rounds.items()):
        if closed_round.manifest_digest is not None:
            keys.append(SegmentKey("manifest", round_number))
        if round_number >= state.oldest_upload_round:
            keys.append(SegmentKey("uploads", round_number))
    return keys


async def delete_expired_segments(
    store: SegmentStore, state: ClusterState, *, is_worker: bool
) -> None:
    """An aggregator follows retention. A worker keeps the open and the newest closed round."""
    if is_worker:
        oldest_upload_round = oldest_manifest_round = state.newest_closed_round or 0
    else:
        oldest_upload_round = state.oldest_upload_round
        oldest_manifest_round = next(iter(state.closed_rounds), 0)
    await asyncio.to_thread(store.delete_below, "checkpoint", min(state.checkpoint_digests))
    await asyncio.to_thread(store.delete_below, "uploads", oldest_upload_round)
    await asyncio.to_thread(store.delete_below, "manifest", oldest_manifest_round)
