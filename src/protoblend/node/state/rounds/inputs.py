"""Collects the effective uploads of a round: from memory, from the disk or from other nodes.

The open round is collected as its receipts are applied, so that a close waits for no disk. Every
step is short, whatever the number of sites.
"""

import asyncio
import hashlib
import time
from typing import NamedTuple

from sortedcontainers import SortedList

from protoblend.aggregation import SUPPORTED_ALGORITHM_VERSIONS, PreparedRound
from protoblend.commit_log.receipts import RoundReceipts
from protoblend.protocol.errors import ErrorCode, ProblemError, UnavailableError
from protoblend.protocol.rounds import Manifest, RoundRecord, encode_inputs
from protoblend.protocol.uploads import Upload, decode_canonical
from protoblend.replication.archive import ReceiptArchive
from protoblend.replication.follower import LogFollower
from protoblend.replication.reader import LostRecordsError, RecordReader
from protoblend.runtime.tasks import iterate_batches
from protoblend.storage.segments import SegmentKey

_UPLOADS_PER_STEP = 512
_SITES_PER_STEP = 8192


class RoundData(NamedTuple):
    """Everything that a closed round's blends depend on."""

    record: RoundRecord
    # Each site's effective upload, sorted by site.
    uploads: dict[str, Upload]
    input_digest: str

    def prepare(self, thread_count: int) -> PreparedRound:
        """Return the round, prepared for the kernel. Blocking."""
        if self.record.algorithm_version not in SUPPORTED_ALGORITHM_VERSIONS:
            raise UnavailableError(
                f"this node lacks algorithm version {self.record.algorithm_version}"
            )
        return PreparedRound(self.record, self.uploads, self.input_digest, thread_count)


class _Collection:
    """The effective uploads of one round, as far as they are known."""

    def __init__(self, receipts: RoundReceipts | Manifest) -> None:
        self.receipts = receipts
        # Sorted as they arrive, because sorting a million takes seconds.
        self.site_ids = SortedList()
        self.digests: dict[str, bytes] = {}
        self.uploads: dict[str, Upload] = {}
        # When the receipt of each upload that has not arrived was seen.
        self.missing_times: dict[str, float] = {}
        self._row_count = 0

    def expect_upload(self, site_id: str, digest: bytes, now: float) -> None:
        if site_id not in self.digests:
            self.site_ids.add(site_id)
        self.digests[site_id], self.missing_times[site_id] = digest, now

    def add_upload(self, site_id: str, digest: bytes, payload: bytes | None) -> None:
        """Ignore an upload that its site has replaced since it was requested."""
        if payload is not None and self.digests[site_id] == digest:
            self.uploads[site_id] = decode_canonical(payload)
            self.missing_times.pop(site_id, None)

    async def collect_uploads(self) -> None:
        """List the uploads of all receipts. Calls must not overlap."""
        now, stop = time.monotonic(), self.receipts.upload_count
        while rows := range(self._row_count, min(self._row_count + _UPLOADS_PER_STEP, stop)):
            columns = self.receipts.get_effective_columns(rows.start, rows.stop)
            for site_id, digest in zip(columns.site_ids, columns.digests, strict=True):
                self.expect_upload(site_id, digest, now)
            self._row_count = rows.stop
            await asyncio.sleep(0)


class RoundInputs:
    def __init__(
        self,
        follower: LogFollower,
        reader: RecordReader,
        archive: ReceiptArchive,
    ) -> None:
        self._follower = follower
        self._reader = reader
        self._archive = archive
        # The collections of the open round, and of the newest closed round until it is loaded.
        self._collections: dict[int, _Collection] = {}
        self._collect_lock = asyncio.Lock()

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
            await collection.collect_uploads()

    async def fetch_overdue_uploads(self) -> None:
        """Read the open round's uploads that have not arrived, as after a restart."""
        if (collection := self._collections.get(self._follower.state.round)) is not None:
            await self._read_missing(collection, list(collection.missing_times))

    async def load_round(self, round_number: int) -> RoundData:
        """Return a closed round whole, or raise `ProblemError`."""
        state = self._follower.state
        if round_number < state.oldest_upload_round:
            raise create_blend_expired_error(round_number)
        if (receipts := state.unsealed_rounds.get(round_number)) is None:
            record, collection = await self._list_sealed_round(round_number)
        else:
            record, collected = receipts.record, self._collections.get(round_number)
            is_current = collected is not None and collected.receipts is receipts
            collection = collected if collected and is_current else _Collection(receipts)
            async with self._collect_lock:
                await collection.collect_uploads()
        await self._read_missing(collection, list(collection.missing_times))
        input_hash = hashlib.sha256()
        uploads: dict[str, Upload] = {}
        async for site_ids in iterate_batches(collection.site_ids, _SITES_PER_STEP):
            digests = map(collection.digests.__getitem__, site_ids)
            input_hash.update(encode_inputs(zip(site_ids, digests, strict=True)))
            uploads.update(
                zip(site_ids, map(collection.uploads.__getitem__, site_ids), strict=True)
            )
        self._collections.pop(round_number, None)
        return RoundData(record, uploads, input_hash.hexdigest())

    async def _list_sealed_round(self, round_number: int) -> tuple[RoundRecord, _Collection]:
        try:
            manifest = await self._archive.get_manifest(round_number)
        except LostRecordsError as error:
            raise LostRecordsError(SegmentKey("uploads", round_number), error.digests) from None
        collection = _Collection(manifest)
        async for pairs in iterate_batches(manifest.iterate_effective_digests(), _SITES_PER_STEP):
            for site_id, digest in pairs:
                collection.expect_upload(site_id, digest, 0.0)
        return manifest.record, collection

    async def _read_missing(self, collection: _Collection, site_ids: list[str]) -> None:
        async for batch in iterate_batches(site_ids, _SITES_PER_STEP):
            keys = {
                site: key for site in batch if (key := collection.receipts.get_payload_key(site))
            }
            payloads = await self._reader.read_uploads(keys.values())
            for site_id, (_, digest) in keys.items():
                collection.add_upload(site_id, digest, payloads[digest])


def create_blend_expired_error(round_number: int) -> ProblemError:
    return ProblemError(
        ErrorCode.BLEND_EXPIRED, f"the uploads and blends of round {round_number} have expired"
    )
