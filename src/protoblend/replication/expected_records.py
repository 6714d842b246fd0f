"""Which records a retained segment must hold."""

import asyncio
import contextlib
from typing import NamedTuple

from protoblend.commit_log.receipts import RoundReceipts
from protoblend.protocol.rounds import MAX_PAYLOAD_AGE_ROUNDS, Manifest
from protoblend.replication.archive import ReceiptArchive
from protoblend.replication.follower import LogFollower
from protoblend.replication.reader import LostRecordsError
from protoblend.runtime.tasks import iterate_batches

_ROWS_PER_STEP = 4096


class ExpectedUploads(NamedTuple):
    digests: list[bytes]
    # False if the round's manifest is lost, and only the receipts of later rounds name payloads.
    is_exhaustive: bool


async def list_expected_uploads(
    follower: LogFollower, archive: ReceiptArchive, payload_round: int
) -> ExpectedUploads:
    """`payload_round` must be closed. Raises `ProblemError`."""
    with contextlib.suppress(LostRecordsError):
        receipts = await _load_receipts(follower, archive, payload_round)
        digests = [] if receipts is None else await asyncio.to_thread(receipts.list_stored_digests)
        return ExpectedUploads(digests, is_exhaustive=True)
    referenced_digests: set[bytes] = set()
    for age in range(1, MAX_PAYLOAD_AGE_ROUNDS + 1):
        closed = follower.state.get_stored_round(payload_round + age)
        if closed is not None and closed.max_payload_age < age:
            continue
        with contextlib.suppress(LostRecordsError):
            later = await _load_receipts(follower, archive, payload_round + age)
            if isinstance(later, Manifest):
                async for keys in iterate_batches(later.iterate_payload_keys(), _ROWS_PER_STEP):
                    referenced_digests.update(key[1] for key in keys if key[0] == payload_round)
            elif later is not None:
                rows = range(later.upload_count)
                referenced_digests.update(await select_digests(later, rows, payload_round))
    return ExpectedUploads(list(referenced_digests), is_exhaustive=False)


async def select_digests(receipts: RoundReceipts, rows: range, payload_round: int) -> list[bytes]:
    """Return the digests of those of `rows` whose payloads are in the segment `payload_round`."""
    digests: list[bytes] = []
    async for uploads in iterate_batches(receipts.iterate_uploads(rows), _ROWS_PER_STEP):
        keys = (receipts.get_payload_key(upload.site_id, upload.sequence) for upload in uploads)
        digests += (key[1] for key in keys if key and key[0] == payload_round)
    return digests


async def _load_receipts(
    follower: LogFollower, archive: ReceiptArchive, round_number: int
) -> RoundReceipts | Manifest | None:
    """Return None for a round that is not stored. A manifest bypasses the archive's cache."""
    state = follower.state
    if (receipts := state.get_unsealed_receipts(round_number)) is not None:
        return receipts
    closed = state.get_stored_round(round_number)
    if closed is None or closed.manifest_digest is None:
        return None
    return await archive.load_manifest(round_number, closed.manifest_digest)
