"""Makes the local disk hold every retained record, including those of the open round."""

import asyncio
import contextlib
import dataclasses
import itertools
import logging
import math
import time
from collections.abc import Iterable, Iterator, Sequence

from protoblend.control.archive.expected_records import UploadLister
from protoblend.control.archive.lost_records import LostRecords
from protoblend.control.archive.manifests import ReceiptArchive
from protoblend.control.archive.reader import RecordReader
from protoblend.control.archive.retention import list_retained_segments
from protoblend.control.consensus.follower import LogFollower
from protoblend.control.state.receipts import RoundReceipts
from protoblend.protocol.errors import ProblemError, UnavailableError
from protoblend.replication.disk import StoreRequest
from protoblend.replication.replicator import (
    MAX_RECORDS_PER_READ,
    MissingRecordsError,
    Replicator,
    split_digests,
)
from protoblend.replication.segment_copy import SegmentCopier
from protoblend.runtime.files import create_directory
from protoblend.runtime.threads import run_disk_call
from protoblend.storage.index import FileVersion
from protoblend.storage.parts import list_part_digests
from protoblend.storage.segments import (
    DAMAGED_FILE_ERRNOS,
    UNREADABLE_FILE_ERRNOS,
    IndexSummary,
    SegmentKey,
    SegmentStore,
)
from protoblend.storage.uploads import get_upload_segment

logger = logging.getLogger(__name__)

# Every file is read from the device again at this interval, which finds damage that leaves no
# other trace. The last hour of the day is for the scans themselves.
_SCRUB_INTERVAL_SECONDS = 23 * 3600.0
# A pass starts no further scrub after this long, because repairs and backfills wait for its end.
_SCRUB_SECONDS_PER_PASS = 5.0
# Each search for a lost record scans its segment on this node.
_LOST_RETRY_SECONDS = 60.0
_UNREADABLE_TIMEOUT_SECONDS = 60.0
# One fewer than the replica's writer threads, which leaves one for live uploads.
_CONCURRENT_ROUND_COUNT = 3


@dataclasses.dataclass
class _OpenRoundCheck:
    key: SegmentKey
    # The index in which the first `checked_row_count` receipts were looked up. The store replaces
    # it whenever the file is changed by anything but an append of this process.
    index_id: bytes | None = None
    checked_row_count: int = 0
    # The receipts at the previous pass. The writes of later ones may still be on their way here.
    settled_row_count: int = 0
    scrub_time: float = math.inf


class Repairer:
    def __init__(
        self,
        follower: LogFollower,
        replicator: Replicator,
        reader: RecordReader,
        archive: ReceiptArchive,
        copier: SegmentCopier,
        lost_records: LostRecords,
    ) -> None:
        self.repaired_record_count = 0
        # Segments with a record that every aggregator has reported as absent.
        self.lost_segments: set[SegmentKey] = set()
        self._follower = follower
        self._replicator = replicator
        self._reader = reader
        self._lister = UploadLister(follower, archive, lost_records)
        self._copier = copier
        self._replica = replicator.replica
        self._store = replicator.replica.store
        # The version at which each segment was verified, and when to verify it again.
        self._verified: dict[SegmentKey, tuple[FileVersion | None, float]] = {}
        self._lost_records = lost_records
        # The segments in which reads had found damage when this pass began.
        self._damaged_keys: set[SegmentKey] = set()
        self._open_check: _OpenRoundCheck | None = None
        # The membership epoch of the latest backfill, and the segments that it has yet to scan.
        self._backfill_epoch: int | None = None
        self._unscanned_keys: set[SegmentKey] = set()
        self._root_digests: dict[SegmentKey, bytes | None] = {}
        # Since when each segment has failed to read.
        self._unreadable_times: dict[SegmentKey, float] = {}
        self._lock = asyncio.Lock()
        # A node that serves sites verifies all of its files, which must take one core at most.
        self._scan_lock = asyncio.Lock()

    async def repair(self, *, include_open_round: bool = False) -> None:
        """Repair every retained segment, newest first. Raises `ProblemError` if any is left.

        The newest receipts of the open round wait for the next call, unless `include_open_round`.
        That is a backfill, after which the disk counts toward a quorum. So it also reads every
        file from the device, once for each membership change.
        """
        async with self._lock:
            state = await self._follower.synchronize()
            receipts, open_key = state.open_round, get_upload_segment(state.round)
            self._root_digests, index = list_retained_segments(state), self._follower.applied_index
            keys = [open_key, *self._root_digests]
            if include_open_round and self._backfill_epoch != state.membership.epoch:
                self._backfill_epoch, self._unscanned_keys = state.membership.epoch, set(keys)
            self._forget_other_segments(keys)
            await run_disk_call(create_directory, self._store.directory)
            versions = await self._inspect_segments(keys[1:])
            due_keys = [open_key]
            due_keys += (key for key in versions if self._needs_repair(key, versions[key]))
            truncated_keys = [
                key for key, item in self._verified.items() if _is_truncated(item[0], versions[key])
            ]
            for key in truncated_keys:
                del self._verified[key]
            if truncated_keys or not self._replica.is_inspected:
                self._replica.unrepaired_keys.update(due_keys)
                self._replica.is_inspected = True
            scrub_keys = self._verified.keys() - due_keys
            try:
                await self._repair_segments(
                    itertools.chain(due_keys, self._iterate_scrubs(scrub_keys)),
                    receipts,
                    include_open_round,
                )
            finally:
                absent_keys = self._root_digests.keys() - self._verified.keys() - self.lost_segments
                if not any(key.kind == "manifest" for key in absent_keys):
                    self._replica.archived_index = index

    async def _inspect_segments(
        self, keys: list[SegmentKey]
    ) -> dict[SegmentKey, FileVersion | None]:
        """Return the version of each of `keys`, in order, and update `_damaged_keys`."""
        upload_keys = [key for key in keys if key.kind == "uploads"]
        other_keys = [key for key in keys if key.kind != "uploads"]
        versions, damaged_keys = await self._replica.call_store(
            "manifest", SegmentStore.inspect_segments, other_keys
        )
        uploads = await self._replica.call_store(
            "uploads", SegmentStore.inspect_segments, upload_keys
        )
        versions, self._damaged_keys = versions | uploads[0], damaged_keys | uploads[1]
        return {key: versions[key] for key in keys}

    def _iterate_scrubs(self, keys: set[SegmentKey]) -> Iterator[SegmentKey]:
        """Yield the most overdue of `keys` for one pass."""
        deadline = time.monotonic() + _SCRUB_SECONDS_PER_PASS
        for key in sorted(
            filter(self._is_scrub_due, keys), key=lambda key: (self._verified[key][1], key)
        ):
            if time.monotonic() < deadline:
                yield key

    def _forget_other_segments(self, keys: list[SegmentKey]) -> None:
        self._verified = {key: self._verified[key] for key in keys if key in self._verified}
        self._lost_records.retain_segments(keys)
        for key_set in (
            self.lost_segments,
            self._unscanned_keys,
            self._replica.incomplete_keys,
            self._replica.unrepaired_keys,
        ):
            key_set.intersection_update(keys)

    def _needs_repair(self, key: SegmentKey, version: FileVersion | None) -> bool:
        if key not in self._verified or key in self._damaged_keys:
            return True
        return self._verified[key][0] != version or key in self._unscanned_keys

    def _is_scrub_due(self, key: SegmentKey) -> bool:
        is_due = key in self._verified and self._verified[key][1] <= time.monotonic()
        return is_due or key in self._unscanned_keys

    async def _repair_segments(
        self, keys: Iterable[SegmentKey], open_receipts: RoundReceipts, includes_newest: bool
    ) -> None:
        """Continue past a segment that is unavailable, but not past a failure of the local disk."""
        # One task takes a round's manifest and then its uploads, which need the manifest.
        groups = (list(group) for _, group in itertools.groupby(keys, lambda key: key.number))
        failures: list[ProblemError] = []

        async def repair_next_groups() -> None:
            is_full = False
            for key in itertools.chain.from_iterable(groups):
                # Manifests and checkpoints may use the disk's reserve.
                if is_full and key.kind == "uploads":
                    continue
                try:
                    if key == get_upload_segment(open_receipts.record.round):
                        await self._repair_open_round(key, open_receipts, includes_newest)
                    else:
                        await self._repair_segment(key)
                except MissingRecordsError as error:
                    # Another aggregator is unreachable or failing, which its own status shows.
                    failures.append(error)
                except OSError as error:
                    failures.append(UnavailableError(f"cannot replace a segment: {error}"))
                    continue
                except ProblemError as error:
                    failures.append(error)
                    if not isinstance(error, UnavailableError):
                        if key.kind != "uploads":
                            return
                        is_full = True
                    continue
                self._replica.unrepaired_keys.discard(key)

        async with asyncio.TaskGroup() as task_group:
            for _ in range(_CONCURRENT_ROUND_COUNT):
                task_group.create_task(repair_next_groups())
        await self._lost_records.save_changes()
        self._replica.repair_failure = failures[-1].detail if failures else None
        if failures:
            raise failures[-1]

    async def _repair_open_round(
        self, key: SegmentKey, receipts: RoundReceipts, includes_newest: bool
    ) -> None:
        """Look up each receipt once, and all of them again if the file may have lost a record."""
        if (check := self._open_check) is None or check.key != key:
            check = self._open_check = _OpenRoundCheck(key)
        index_id = None
        # `_find_missing` reports a file that cannot be read, or replaces it.
        with contextlib.suppress(UnavailableError):
            index_id = (await self._summarize_index(key)).identifier
        is_damaged = key in self._damaged_keys or key in self._unreadable_times
        if is_damaged or check.index_id not in (None, index_id):
            self._replica.unrepaired_keys.add(key)
        is_forced = self._is_scrub_due(key) or check.scrub_time <= time.monotonic()
        row_count = receipts.upload_count
        if is_forced or includes_newest or key in self._replica.unrepaired_keys:
            check.checked_row_count, check.settled_row_count = 0, row_count
        rows = range(check.checked_row_count, check.settled_row_count)
        check.settled_row_count = row_count
        expected = await asyncio.to_thread(receipts.list_stored_digests, rows.start, rows.stop)
        missing = await self._find_missing(key, expected, is_forced=is_forced)
        check.index_id = index_id if rows.start else (await self._summarize_index(key)).identifier
        check.scrub_time = math.inf if is_forced else check.scrub_time
        # The segment is copied whole only if most of the round's records are missing.
        is_restored = await self._restore_records(
            key, missing, row_count if rows.start else len(expected)
        )
        if is_restored and not rows.start:
            self._record_completion(key)
        if check.index_id is None:
            check.index_id = (await self._summarize_index(key)).identifier
        check.checked_row_count = rows.stop
        scrub_time = await self._get_scrub_time(key, is_complete=key not in self.lost_segments)
        check.scrub_time = min(check.scrub_time, scrub_time)

    async def _repair_segment(self, key: SegmentKey) -> None:
        if await self._is_complete(key):
            await self._record_verification(key, is_complete=True)
            return
        is_exhaustive = True
        if (digest := self._root_digests.get(key)) is None:
            expected, is_exhaustive = await self._lister.list_expected_uploads(key.number)
        else:
            try:
                root = (await self._replicator.read(key, [digest]))[digest]
            except MissingRecordsError as error:
                await self._handle_missing_records(key, error)
                self._unscanned_keys.discard(key)
                self._verified.pop(key, None)
                return
            expected = [digest, *list_part_digests(root)]
        is_forced = self._is_scrub_due(key)
        missing = await self._find_missing(key, expected, is_forced=is_forced)
        # Until the verification is recorded again, each pass retries without another scan.
        was_verified = self._verified.pop(key, None) is not None
        if missing and was_verified and key not in self._replica.incomplete_keys:
            self._replica.unrepaired_keys.add(key)
        if is_restored := await self._restore_records(key, missing, len(expected)):
            self._record_completion(key)
        self._lost_records.retain_digests(key, missing)
        await self._replica.call_store(
            key.kind, SegmentStore.save_index, key, expected if is_exhaustive else None
        )
        await self._record_verification(key, is_complete=is_restored and is_exhaustive)

    async def _is_complete(self, key: SegmentKey) -> bool:
        """After a start, the index file spares loading the manifest of each retained round."""
        is_new = key not in self._verified and key not in self._replica.incomplete_keys
        if key.kind == "uploads" and is_new and key not in self._unscanned_keys:
            with contextlib.suppress(OSError):
                async with self._scan_lock:
                    return await self._replica.call_store(key.kind, SegmentStore.is_complete, key)
        return False

    def _record_completion(self, key: SegmentKey) -> None:
        self.lost_segments.discard(key)
        self._lost_records.retain_digests(key, ())
        self._replica.incomplete_keys.discard(key)

    async def _record_verification(self, key: SegmentKey, *, is_complete: bool) -> None:
        version = await self._replica.read_store(key.kind, SegmentStore.get_version, key)
        self._verified[key] = version, await self._get_scrub_time(key, is_complete=is_complete)

    async def _get_scrub_time(self, key: SegmentKey, *, is_complete: bool) -> float:
        """Return when the next scan is due, on the monotonic clock. No restart postpones it."""
        if not is_complete:
            return time.monotonic() + _LOST_RETRY_SECONDS
        age_seconds = (await self._summarize_index(key)).scan_age_seconds
        return time.monotonic() + _SCRUB_INTERVAL_SECONDS - age_seconds

    async def _summarize_index(self, key: SegmentKey) -> IndexSummary:
        return await self._replica.read_store(key.kind, SegmentStore.summarize_index, key)

    async def _find_missing(
        self, key: SegmentKey, expected: list[bytes], *, is_forced: bool
    ) -> set[bytes]:
        """Delete a file that stays unreadable, once others are known to hold its records."""
        try:
            async with self._scan_lock:
                call_store = self._replica.call_store
                await call_store(key.kind, SegmentStore.verify_segment, key, is_forced)
                missing = await call_store(key.kind, SegmentStore.find_missing, key, expected)
        except OSError as error:
            failure = UnavailableError(f"cannot read {key.kind} {key.number}: {error.strerror}")
            # Damaged metadata does not heal, so the first attempt to replace it does not wait.
            is_new_damage = error.errno in DAMAGED_FILE_ERRNOS and key not in self._unreadable_times
            first_time = self._unreadable_times.setdefault(key, time.monotonic())
            is_persistent = time.monotonic() - first_time > _UNREADABLE_TIMEOUT_SECONDS
            if not (is_new_damage or (error.errno in UNREADABLE_FILE_ERRNOS and is_persistent)):
                raise failure from None
            try:
                for batch in _split_batches(key, expected):
                    await self._replicator.fetch(key, batch)
            except MissingRecordsError:
                raise failure from None
            logger.warning("replacing a segment: %s", failure.detail)
            # If the deletion fails too, the records are not fetched again in each pass.
            self._unreadable_times[key] = time.monotonic()
            await self._replica.call_store(key.kind, SegmentStore.replace_segment, key)
            missing = set(expected)
        self._unreadable_times.pop(key, None)
        self._unscanned_keys.discard(key)
        return missing

    async def _restore_records(
        self, key: SegmentKey, missing: set[bytes], expected_count: int
    ) -> bool:
        """Store each of `missing` that a node supplies, and remove it from that set.

        Return False if any other is lost.
        """
        if key.kind == "uploads":
            missing_count = len(missing)
            await self._copier.copy_segment(key, missing, expected_count)
            self.repaired_record_count += missing_count - len(missing)
        failures = []
        for batch in _split_batches(key, list(missing)):
            try:
                records = await self._replicator.fetch_any_copy(key, batch)
            except MissingRecordsError as error:
                failures.append(error)
                records = error.found_records
            if records:
                await self._replica.store_records(StoreRequest(key, records))
                self.repaired_record_count += len(records)
                missing.difference_update(records)
        for failure in failures:
            await self._handle_missing_records(key, failure)
        return not failures

    async def _handle_missing_records(self, key: SegmentKey, error: MissingRecordsError) -> None:
        """Raise `error`, unless the records have expired or no aggregator can supply them."""
        state = await self._follower.synchronize()
        if key not in list_retained_segments(state) and key != get_upload_segment(state.round):
            return
        self._replica.incomplete_keys.add(key)
        # A node that has already reported their absence need not answer again.
        if not self._lost_records.has_records(error) and not await self._reader.is_lost(key, error):
            raise error
        self._lost_records.add_records(error)
        if key not in self.lost_segments:
            logger.error("data is lost: %s", error.detail)
            self.lost_segments.add(key)


def _is_truncated(verified: FileVersion | None, current: FileVersion | None) -> bool:
    """Return whether a file was deleted, replaced or shortened, which no write of a node does."""
    if verified is None or current is None:
        return verified is not None
    return current[0] != verified[0] or current[1] < verified[1]


def _split_batches(key: SegmentKey, digests: list[bytes]) -> list[Sequence[bytes]]:
    return split_digests(digests, MAX_RECORDS_PER_READ if key.kind == "uploads" else 1)
