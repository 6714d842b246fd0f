"""Holds the open round's effective uploads in memory, so that a close waits for no disk."""

import asyncio
from typing import NamedTuple

from protoblend.aggregation import SUPPORTED_ALGORITHM_VERSIONS, PreparedRound
from protoblend.protocol.errors import ErrorCode, ProblemError, UnavailableError
from protoblend.protocol.rounds import RoundRecord, compute_input_digest
from protoblend.protocol.uploads import Upload, decode_canonical
from protoblend.replication.archive import ReceiptArchive
from protoblend.replication.follower import LogFollower
from protoblend.replication.replicator import Replicator, split_digests
from protoblend.storage.records import Records
from protoblend.storage.segments import SegmentKey

# The newest closed round, the open one, and the next one if this node lags.
_MAX_ROUND_COUNT = 3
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
    def __init__(self, follower: LogFollower, replicator: Replicator, archive: ReceiptArchive):
        self._follower = follower
        self._replicator = replicator
        self._archive = archive
        self._uploads: dict[int, dict[bytes, Upload]] = {}
        self._mismatched_digests: set[bytes] = set()
        replicator.replica.on_records = self._add_records

    async def prefetch_uploads(self) -> None:
        """Load effective uploads that have not arrived, and drop superseded or refused ones."""
        state = self._follower.state
        round_number, oldest_round = state.round, state.newest_closed_round or 0
        self._uploads = {n: uploads for n, uploads in self._uploads.items() if n >= oldest_round}
        uploads = self._uploads.setdefault(round_number, {})
        mismatched = set(state.open_round.effective_digests.values()).symmetric_difference(uploads)
        # Data and its receipt arrive at different times, so act only on a lasting mismatch.
        lasting, self._mismatched_digests = mismatched & self._mismatched_digests, mismatched
        missing = [digest for digest in lasting if uploads.pop(digest, None) is None]
        await self._read_uploads(round_number, missing, uploads)
        await asyncio.sleep(len(uploads) * _PREFETCH_DELAY_SECONDS_PER_UPLOAD)

    async def load_round(self, round_number: int) -> RoundData:
        """Return a closed round whole, or raise `ProblemError`."""
        if round_number < self._follower.state.oldest_upload_round:
            raise create_blend_expired_error(round_number)
        receipts = await self._archive.get_receipts(round_number)
        digests_by_site = receipts.get_effective_digests()
        uploads = self._uploads.get(round_number, {})
        missing = set(digests_by_site.values()).difference(uploads)
        await self._read_uploads(round_number, list(missing), uploads)
        self._uploads.pop(round_number, None)
        return RoundData(receipts.record, digests_by_site, uploads)

    async def _read_uploads(
        self, round_number: int, digests: list[bytes], uploads: dict[bytes, Upload]
    ) -> None:
        for batch in split_digests(digests):
            records = await self._replicator.read(SegmentKey("uploads", round_number), batch)
            uploads.update(_decode_records(records))

    def _add_records(self, key: SegmentKey, records: Records) -> None:
        state = self._follower.current_state
        if key.kind != "uploads" or state is None:
            return
        if key.number >= state.round or key.number in self._uploads:
            self._uploads.setdefault(key.number, {}).update(_decode_records(records))
            # `prefetch_uploads` does not run on a node that has lost the log, but records arrive.
            if len(self._uploads) > _MAX_ROUND_COUNT:
                del self._uploads[min(self._uploads)]


def _decode_records(records: Records) -> dict[bytes, Upload]:
    return {digest: decode_canonical(payload) for digest, payload in records.items()}


def create_blend_expired_error(round_number: int) -> ProblemError:
    return ProblemError(
        ErrorCode.BLEND_EXPIRED, f"the uploads and blends of round {round_number} have expired"
    )
