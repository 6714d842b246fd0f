"""Which records a retained segment must hold."""

import asyncio
import contextlib
from typing import NamedTuple

from protoblend.control.archive.lost_records import LostRecords
from protoblend.control.archive.manifests import ReceiptArchive
from protoblend.control.archive.reader import LostRecordsError
from protoblend.control.archive.retention import get_oldest_manifest_round
from protoblend.control.consensus.follower import LogFollower
from protoblend.control.state.receipts import RoundReceipts
from protoblend.protocol.rounds import MAX_PAYLOAD_AGE_ROUNDS, Manifest
from protoblend.replication.replicator import MissingRecordsError
from protoblend.runtime.tasks import iterate_batches
from protoblend.storage.segments import SegmentKey

_ROWS_PER_STEP = 4096


class ExpectedUploads(NamedTuple):
    digests: list[bytes]
    # False if the round's manifest is lost, and only the receipts of later rounds name payloads.
    is_exhaustive: bool


class _References(NamedTuple):
    # By payload round.
    digests: dict[int, set[bytes]]
    # False if a manifest is lost.
    is_exhaustive: bool


class UploadLister:
    def __init__(
        self, follower: LogFollower, archive: ReceiptArchive, lost_records: LostRecords
    ) -> None:
        self._lost_records = lost_records
        self._follower = follower
        self._archive = archive
        # The last result of `_find_references`, and its argument. It costs up to 144 manifests.
        self._cache: tuple[range, _References] | None = None

    async def list_expected_uploads(self, payload_round: int) -> ExpectedUploads:
        """`payload_round` must be closed. Raises `ProblemError`."""
        if payload_round < (stop := get_oldest_manifest_round(self._follower.state)):
            payload_rounds = range(stop - MAX_PAYLOAD_AGE_ROUNDS, stop)
            if (cache := self._cache) is None or cache[0] != payload_rounds:
                cache = self._cache = payload_rounds, await self._find_references(payload_rounds)
            digests_by_round, is_exhaustive = cache[1]
            return ExpectedUploads(list(digests_by_round.get(payload_round, ())), is_exhaustive)
        closed, digests = self._follower.state.get_stored_round(payload_round), None
        with contextlib.suppress(LostRecordsError):
            receipts = await self._load_receipts(payload_round)
            digests = await asyncio.to_thread(receipts.list_stored_digests) if receipts else []
            if not (closed and closed.has_unlisted_payloads):
                return ExpectedUploads(digests, is_exhaustive=True)
        references = await self._find_references(range(payload_round, payload_round + 1))
        return ExpectedUploads(
            list(references.digests[payload_round].union(digests or ())),
            is_exhaustive=digests is not None and references.is_exhaustive,
        )

    async def _find_references(self, payload_rounds: range) -> _References:
        """Return the payloads of `payload_rounds` to which the receipts of later rounds refer."""
        digests: dict[int, set[bytes]] = {number: set() for number in payload_rounds}
        is_exhaustive = True
        for age in range(1, MAX_PAYLOAD_AGE_ROUNDS + 1):
            closed = self._follower.state.get_stored_round(number := payload_rounds[-1] + age)
            if closed is not None and closed.max_payload_age < age:
                continue
            try:
                later = await self._load_receipts(number)
            except LostRecordsError:
                later, is_exhaustive = None, False
            if later is not None:
                async for keys in iterate_batches(later.iterate_payload_keys(), _ROWS_PER_STEP):
                    for payload_round, digest in keys:
                        if payload_round in digests:
                            digests[payload_round].add(digest)
        return _References(digests, is_exhaustive)

    async def _load_receipts(self, round_number: int) -> RoundReceipts | Manifest | None:
        """Return None for a round that is not stored. A manifest bypasses the archive's cache."""
        state = self._follower.state
        if (receipts := state.get_unsealed_receipts(round_number)) is not None:
            return receipts
        closed = state.get_stored_round(round_number)
        if closed is None or closed.manifest_digest is None:
            return None
        try:
            return await self._archive.load_manifest(round_number, closed.manifest_digest)
        except MissingRecordsError as error:
            if self._lost_records.has_records(error):
                key = SegmentKey("manifest", round_number)
                raise LostRecordsError(key, error.digests) from None
            raise
