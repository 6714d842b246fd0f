"""Collects the effective uploads of a round: from memory, from the disk or from other nodes.

The open round is collected as its receipts are applied, so that a close waits for no disk. Every
step is short, whatever the number of sites.
"""

import asyncio
import hashlib
import itertools
import time
from collections.abc import Iterable
from typing import NamedTuple

from protoblend.aggregation import SUPPORTED_ALGORITHM_VERSIONS, PreparedRound
from protoblend.commit_log.receipts import RoundReceipts
from protoblend.protocol.errors import ErrorCode, ProblemError, UnavailableError
from protoblend.protocol.rounds import RoundRecord, encode_inputs
from protoblend.protocol.uploads import Upload, decode_canonical
from protoblend.replication.archive import ReceiptArchive
from protoblend.replication.follower import LogFollower
from protoblend.replication.reader import LostRecordsError, RecordReader
from protoblend.replication.replicator import MAX_RECORDS_PER_READ
from protoblend.replication.upload_buffer import UploadBuffer
from protoblend.replication.worker_feed import MAX_FEED_DELAY_SECONDS
from protoblend.runtime.tasks import iterate_batches
from protoblend.storage.segments import SegmentKey

# An upload that has not arrived this long after its receipt is fetched.
_ARRIVAL_TIMEOUT_SECONDS = MAX_FEED_DELAY_SECONDS + 2.0
_BUFFER_GENERATION_SECONDS = 10.0
_UPLOADS_PER_STEP = 512
_SITES_PER_STEP = 8192
_CONCURRENT_READ_COUNT = 3


class RoundData(NamedTuple):
    """Everything that a closed round's blends depend on."""

    record: RoundRecord
    # Each site's effective upload, sorted by site.
    uploads: dict[str, Upload]
    input_digest: str

    def prepare(self, thread_count: int) -> PreparedRound:
        """Blocking."""
        if self.record.algorithm_version not in SUPPORTED_ALGORITHM_VERSIONS:
            raise UnavailableError(
                f"this node lacks algorithm version {self.record.algorithm_version}"
            )
        return PreparedRound(self.record, self.uploads, self.input_digest, thread_count)


class _Collection:
    """The effective uploads of the first `row_count` rows of `receipts`."""

    def __init__(self, receipts: RoundReceipts) -> None:
        self.receipts = receipts
        self.row_count = 0
        self.uploads: dict[str, Upload] = {}
        # The digest of each upload that has not arrived, and when its receipt was seen.
        self.missing: dict[str, tuple[bytes, float]] = {}

    async def collect_uploads(self, buffer: UploadBuffer) -> None:
        """Calls must not overlap."""
        async for batch in iterate_batches(list(self.missing.items()), _SITES_PER_STEP):
            for site_id, (digest, _) in batch:
                if (payload := buffer.take_payload(digest)) is not None:
                    self.add_upload(site_id, digest, decode_canonical(payload))
        now, stop = time.monotonic(), self.receipts.upload_count
        while rows := range(self.row_count, min(self.row_count + _UPLOADS_PER_STEP, stop)):
            for upload in self.receipts.iterate_uploads(rows):
                payload = buffer.take_payload(upload.digest)
                if self.receipts.get_effective_digest(upload.site_id) != upload.digest:
                    continue
                if payload is None:
                    self.uploads.pop(upload.site_id, None)
                    self.missing[upload.site_id] = upload.digest, now
                else:
                    self.uploads[upload.site_id] = decode_canonical(payload)
                    self.missing.pop(upload.site_id, None)
            self.row_count = rows.stop
            await asyncio.sleep(0)

    def add_upload(self, site_id: str, digest: bytes, upload: Upload) -> None:
        """Ignore an upload that is no longer the one that the site is missing."""
        if site_id in self.missing and self.missing[site_id][0] == digest:
            self.uploads[site_id] = upload
            del self.missing[site_id]


class RoundInputs:
    def __init__(
        self,
        follower: LogFollower,
        reader: RecordReader,
        archive: ReceiptArchive,
        buffer: UploadBuffer,
    ) -> None:
        self._follower = follower
        self._reader = reader
        self._archive = archive
        self._buffer = buffer
        # Of the open round, and of the newest closed round until it is loaded.
        self._collections: dict[int, _Collection] = {}
        self._collect_lock = asyncio.Lock()
        self._generation_time = time.monotonic()

    async def collect_uploads(self) -> None:
        """Take the open round's new uploads from the buffer."""
        state = self._follower.state
        for number, collection in list(self._collections.items()):
            # A checkpoint that was loaded meanwhile may order the rows differently.
            is_current = collection.receipts is state.get_unsealed_receipts(number)
            if not is_current or number < (state.newest_closed_round or 0):
                del self._collections[number]
        if state.round not in self._collections:
            self._collections[state.round] = _Collection(state.open_round)
        collection = self._collections[state.round]
        async with self._collect_lock:
            await collection.collect_uploads(self._buffer)
        if time.monotonic() - self._generation_time > _BUFFER_GENERATION_SECONDS:
            self._generation_time = time.monotonic()
            self._buffer.start_generation()

    async def fetch_overdue_uploads(self) -> None:
        """Read the open round's uploads that have not arrived, as after a restart."""
        if (collection := self._collections.get(self._follower.state.round)) is not None:
            due_time = time.monotonic() - _ARRIVAL_TIMEOUT_SECONDS
            missing = list(collection.missing.items())
            await self._read_missing(
                collection,
                ((site, digest) for site, (digest, seen_time) in missing if seen_time < due_time),
            )

    async def load_round(self, round_number: int) -> RoundData:
        """Return a closed round whole, or raise `ProblemError`."""
        state = self._follower.state
        if round_number < state.oldest_upload_round:
            raise create_blend_expired_error(round_number)
        receipts = state.unsealed_rounds.get(round_number)
        collection = self._collections.get(round_number)
        if collection is None or collection.receipts is not receipts:
            collection = None if receipts is None else _Collection(receipts)
        if collection is not None:
            async with self._collect_lock:
                await collection.collect_uploads(self._buffer)
        try:
            manifest = await self._archive.get_manifest(round_number)
        except LostRecordsError as error:
            raise LostRecordsError(SegmentKey("uploads", round_number), error.digests) from None
        collection = collection or _Collection(RoundReceipts(manifest.record))
        input_hash, site_ids = hashlib.sha256(), []
        async for pairs in iterate_batches(manifest.iterate_effective_digests(), _SITES_PER_STEP):
            input_hash.update(encode_inputs(pairs))
            for site_id, digest in pairs:
                site_ids.append(site_id)
                if site_id not in collection.uploads:
                    collection.missing[site_id] = digest, 0.0
        missing = list(collection.missing.items())
        await self._read_missing(collection, ((site, digest) for site, (digest, _) in missing))
        uploads: dict[str, Upload] = {}
        async for batch in iterate_batches(site_ids, _SITES_PER_STEP):
            uploads.update(zip(batch, map(collection.uploads.__getitem__, batch), strict=True))
        self._collections.pop(round_number, None)
        return RoundData(manifest.record, uploads, input_hash.hexdigest())

    async def _read_missing(
        self, collection: _Collection, pairs: Iterable[tuple[str, bytes]]
    ) -> None:
        key = SegmentKey("uploads", collection.receipts.record.round)
        remaining = (pair for pair in pairs if pair[0] in collection.missing)

        async def read_batches() -> None:
            while batch := list(itertools.islice(remaining, MAX_RECORDS_PER_READ)):
                records = await self._reader.read_records(key, {digest for _, digest in batch})
                for site_id, digest in batch:
                    collection.add_upload(site_id, digest, decode_canonical(records[digest]))

        readers = [asyncio.create_task(read_batches()) for _ in range(_CONCURRENT_READ_COUNT)]
        try:
            await asyncio.gather(*readers)
        finally:
            for reader in readers:
                reader.cancel()


def create_blend_expired_error(round_number: int) -> ProblemError:
    return ProblemError(
        ErrorCode.BLEND_EXPIRED, f"the uploads and blends of round {round_number} have expired"
    )
