"""Collects the effective uploads of a round: from memory, from the disk or from other nodes."""

import asyncio
from typing import NamedTuple

from protoblend.aggregation import SUPPORTED_ALGORITHM_VERSIONS, PreparedRound
from protoblend.protocol.errors import ErrorCode, ProblemError, UnavailableError
from protoblend.protocol.rounds import RoundRecord, compute_input_digest
from protoblend.protocol.uploads import Upload
from protoblend.replication.archive import ReceiptArchive
from protoblend.replication.follower import LogFollower
from protoblend.replication.reader import LostRecordsError, RecordReader
from protoblend.replication.replicator import split_digests
from protoblend.replication.upload_buffer import UploadBuffer, decode_records
from protoblend.storage.segments import SegmentKey

# Keeps the comparison of the whole round at about 1% of the event loop's time.
_PREFETCH_DELAY_SECONDS_PER_UPLOAD = 5e-5


class RoundData(NamedTuple):
    """Everything that a closed round's blends depend on."""

    record: RoundRecord
    digests_by_site: dict[str, bytes]
    uploads_by_digest: dict[bytes, Upload]

    def prepare(self, thread_count: int) -> PreparedRound:
        """Blocking."""
        if self.record.algorithm_version not in SUPPORTED_ALGORITHM_VERSIONS:
            raise UnavailableError(
                f"this node lacks algorithm version {self.record.algorithm_version}"
            )
        pairs = self.digests_by_site.items()
        uploads = {site_id: self.uploads_by_digest[digest] for site_id, digest in pairs}
        return PreparedRound(self.record, uploads, compute_input_digest(pairs), thread_count)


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
        self._mismatched_digests: set[bytes] = set()

    async def prefetch_uploads(self) -> None:
        """Load effective uploads that have not arrived, and drop superseded or refused ones."""
        state = self._follower.state
        key = SegmentKey("uploads", state.round)
        self._buffer.discard_rounds_below(state.newest_closed_round or 0)
        effective = set(state.open_round.effective_digests.values())
        mismatched = effective.symmetric_difference(self._buffer.get_uploads(key.number))
        # Data and its receipt arrive at different times, so a mismatch must be seen twice.
        stale_digests, self._mismatched_digests = mismatched & self._mismatched_digests, mismatched
        self._buffer.discard_uploads(key.number, stale_digests - effective)
        for batch in split_digests(list(stale_digests & effective)):
            self._buffer.add_records(key, await self._reader.read_records(key, batch))
        await asyncio.sleep(len(effective) * _PREFETCH_DELAY_SECONDS_PER_UPLOAD)

    async def load_round(self, round_number: int) -> RoundData:
        """Return a closed round whole, or raise `ProblemError`."""
        if round_number < self._follower.state.oldest_upload_round:
            raise create_blend_expired_error(round_number)
        key = SegmentKey("uploads", round_number)
        try:
            receipts = await self._archive.get_receipts(round_number)
        except LostRecordsError as error:
            raise LostRecordsError(key, error.digests) from None
        digests_by_site = receipts.get_effective_digests()
        uploads = dict(self._buffer.get_uploads(round_number))
        for batch in split_digests(list(set(digests_by_site.values()).difference(uploads))):
            uploads.update(decode_records(await self._reader.read_records(key, batch)))
        self._buffer.discard_rounds_below(round_number + 1)
        return RoundData(receipts.record, digests_by_site, uploads)


def create_blend_expired_error(round_number: int) -> ProblemError:
    return ProblemError(
        ErrorCode.BLEND_EXPIRED, f"the uploads and blends of round {round_number} have expired"
    )
