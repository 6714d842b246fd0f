"""Answers uploads and receipt lookups.

A committed receipt never changes, so a duplicate is answered from any view. Every negative answer
follows a read of the log that started after the request arrived.
"""

import asyncio
import math
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from typing import NamedTuple

from protoblend.commit_log.commands import UploadReference
from protoblend.commit_log.receipts import UploadOutcome, classify_resend
from protoblend.node.ingest.batcher import UploadBatcher
from protoblend.node.ingest.round_clock import RoundClock
from protoblend.node.monitoring.metrics import Metrics
from protoblend.protocol import limits
from protoblend.protocol.errors import ErrorCode, ProblemError
from protoblend.protocol.messages import Receipt
from protoblend.protocol.uploads import (
    Upload,
    compute_digest,
    decode_upload,
    encode_canonical,
    validate_algorithm_version,
)
from protoblend.replication.archive import ReceiptArchive
from protoblend.replication.follower import LogFollower

# Few requests about closed rounds run at a time, so that they cannot crowd out live uploads.
_MAX_ACTIVE_REPLAY_COUNT = 96
_MAX_QUEUED_REPLAY_COUNT = 2048

_LIMIT_PROBLEMS = {
    UploadOutcome.TOO_MANY_UPLOADS: (
        ErrorCode.TOO_MANY_UPLOADS,
        f"a site may make {limits.MAX_UPLOADS_PER_SITE_AND_ROUND} uploads in a round",
    ),
    UploadOutcome.TOO_MANY_SPACES: (
        ErrorCode.TOO_MANY_SPACES,
        f"the round already has {limits.MAX_SPACES_PER_ROUND} spaces, and this is a new one",
    ),
}


class UploadKey(NamedTuple):
    site_id: str
    round: int
    sequence: int


class Acknowledgement(NamedTuple):
    receipt: Receipt
    highest_sequence: int
    is_new: bool = False


class Ingest:
    def __init__(
        self,
        follower: LogFollower,
        archive: ReceiptArchive,
        batcher: UploadBatcher,
        clock: RoundClock,
        metrics: Metrics,
    ) -> None:
        self._follower = follower
        self._archive = archive
        self._batcher = batcher
        self._clock = clock
        self._metrics = metrics
        self._replay_slots = asyncio.Semaphore(_MAX_ACTIVE_REPLAY_COUNT)
        self._replay_count = 0

    async def put_upload(self, key: UploadKey, body: bytes, media_type: str) -> Acknowledgement:
        """Return the receipt once it is committed. Raises `ProblemError`."""
        if key.round > self._follower.state.round:
            open_round = (await self._follower.synchronize()).round
            if key.round > open_round:
                raise ProblemError(
                    ErrorCode.ROUND_NOT_OPEN,
                    f"round {key.round} is not open yet; the open round is {open_round}",
                    open_round=open_round,
                )
        if key.round < self._follower.state.round:
            async with self._admit_replay():
                receipts = await self._read_receipts(key)
                if key.sequence not in receipts:
                    raise self._create_round_closed_error(key, receipts)
                reference, _ = _prepare_upload(key, decode_upload(body, media_type))
                return self._acknowledge(key, reference.digest, receipts, is_new=False)

        start_time = time.monotonic()
        upload = decode_upload(body, media_type)
        validate_algorithm_version(upload, self._follower.state.open_round.record.algorithm_version)
        reference, payload = _prepare_upload(key, upload)
        outcome = self._follower.state.open_round.classify_upload(reference)
        if outcome is UploadOutcome.CREATED:
            outcome = await self._batcher.commit_upload(key.round, reference, payload)
            self._metrics.acknowledgement_seconds.observe(time.monotonic() - start_time)
        elif outcome is not UploadOutcome.DUPLICATE:
            await self._follower.synchronize()
        receipts = await self._get_site_receipts(key)
        if key.sequence in receipts:
            is_new = outcome is UploadOutcome.CREATED
            return self._acknowledge(key, reference.digest, receipts, is_new=is_new)
        if key.round < self._follower.state.round:
            raise self._create_round_closed_error(key, receipts)
        raise ProblemError(
            *_LIMIT_PROBLEMS[outcome],
            highest_sequence=max(receipts, default=None),
            retry_after_seconds=math.ceil(self._clock.get_seconds_until_close()) or 1,
        )

    async def get_receipt(self, key: UploadKey) -> Acknowledgement:
        """Raises `ProblemError` if the upload was not committed when this call began."""
        async with self._admit_replay():
            receipts = await self._read_receipts(key)
        if key.sequence not in receipts:
            raise ProblemError(
                ErrorCode.RECEIPT_NOT_FOUND,
                f"site {key.site_id} has no receipt for sequence {key.sequence} of round "
                f"{key.round}",
                highest_sequence=max(receipts, default=None),
            )
        return Acknowledgement(Receipt(*key, receipts[key.sequence].hex()), max(receipts))

    async def _read_receipts(self, key: UploadKey) -> dict[int, bytes]:
        await self._follower.synchronize()
        return await self._get_site_receipts(key)

    async def _get_site_receipts(self, key: UploadKey) -> dict[int, bytes]:
        if not 1 <= key.round <= self._follower.state.round:
            return {}
        return (await self._archive.get_receipts(key.round)).get_site_receipts(key.site_id)

    def _acknowledge(
        self, key: UploadKey, digest: bytes, receipts: dict[int, bytes], *, is_new: bool
    ) -> Acknowledgement:
        if classify_resend(receipts[key.sequence], digest) is UploadOutcome.CONFLICT:
            raise ProblemError(
                ErrorCode.SEQUENCE_CONFLICT,
                f"sequence {key.sequence} of round {key.round} is committed with other content "
                f"(digest {receipts[key.sequence].hex()}); use a sequence above {max(receipts)}",
                highest_sequence=max(receipts),
            )
        self._metrics.uploads.labels("created" if is_new else "duplicate").inc()
        return Acknowledgement(Receipt(*key, digest.hex()), max(receipts), is_new)

    def _create_round_closed_error(self, key: UploadKey, receipts: dict[int, bytes]) -> Exception:
        open_round = self._follower.state.round
        return ProblemError(
            ErrorCode.ROUND_CLOSED,
            f"round {key.round} is closed; send current prototypes to round {open_round}",
            open_round=open_round,
            highest_sequence=max(receipts, default=None),
        )

    @asynccontextmanager
    async def _admit_replay(self) -> AsyncIterator[None]:
        if self._replay_count >= _MAX_QUEUED_REPLAY_COUNT:
            raise ProblemError(ErrorCode.OVERLOADED, f"{self._replay_count} replays are queued")
        self._replay_count += 1
        try:
            async with self._replay_slots:
                yield
        finally:
            self._replay_count -= 1


def _prepare_upload(key: UploadKey, upload: Upload) -> tuple[UploadReference, bytes]:
    payload = encode_canonical(upload)
    space_key = f"{upload.space}/{upload.dimension}"
    return UploadReference(key.site_id, key.sequence, compute_digest(payload), space_key), payload
