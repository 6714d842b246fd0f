"""Answers uploads and receipt lookups.

A closed round gains no receipt, so a new upload to one is refused from the local state. Every other
answer about receipts follows a commit or a read of the log that started after the request arrived,
and a check of the token against that state.
"""

import functools
import math
import time
from collections.abc import Callable

from protoblend.control.archive.manifests import ReceiptArchive
from protoblend.control.archive.reader import RecordReader
from protoblend.control.consensus.follower import LogFollower
from protoblend.control.state.commands import FEATURE_LEVEL_0_4_0, NewReceipt, UnchangedReceipt
from protoblend.control.state.latest_uploads import LatestUpload
from protoblend.control.state.machine import ClusterState
from protoblend.control.state.receipts import RoundReceipts, UploadOutcome, classify_resend
from protoblend.ingest.batcher import PendingUpload, UploadBatcher
from protoblend.ingest.deltas import DeltaBases
from protoblend.ingest.resends import PayloadRestorer
from protoblend.protocol import limits
from protoblend.protocol.errors import ErrorCode, ProblemError
from protoblend.protocol.room_types import NO_ROOM_TYPE
from protoblend.protocol.rounds import (
    MAX_PAYLOAD_AGE_ROUNDS,
    ROUNDS_PER_DELTA_BASE,
    Manifest,
    PayloadKey,
)
from protoblend.rounds.clock import RoundClock
from protoblend.serving.access.authentication import SiteCredential, create_token_error
from protoblend.serving.calls import SharedWaits, SiteCall
from protoblend.serving.ipc import messages
from protoblend.serving.metrics import Metrics
from protoblend.storage.uploads import create_reference

# For a base other than the site's latest upload: an older manifest costs more than a delta saves.
_MAX_BASE_AGE_ROUNDS = 2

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

# A site's upload digests in one round, by sequence.
_Receipts = dict[int, bytes]


class Ingest:
    """Each public method answers `call`, now or later, or raises `ProblemError`."""

    def __init__(
        self,
        follower: LogFollower,
        archive: ReceiptArchive,
        reader: RecordReader,
        batcher: UploadBatcher,
        clock: RoundClock,
        metrics: Metrics,
    ) -> None:
        self._follower = follower
        self._archive = archive
        self._bases = DeltaBases(reader)
        self._restorer = PayloadRestorer(reader)
        self._batcher = batcher
        self._clock = clock
        self._acknowledgement_seconds = metrics.acknowledgement_seconds
        self._created_uploads = metrics.uploads.labels("created")
        self._duplicate_uploads = metrics.uploads.labels("duplicate")
        self._waits = SharedWaits()

    def probe_upload(self, call: SiteCall, query: messages.ProbeUpload) -> None:
        """Refuse an upload whose content cannot change the answer, or else ask for its content."""

        def probe_closed_round(receipts: _Receipts) -> None:
            if query.sequence not in receipts:
                raise self._create_round_closed_error(query.round, receipts)
            self._request_content(call, query, None)

        def probe_known_round() -> None:
            record = self._follower.state.open_round.record
            if query.round > record.round:
                raise ProblemError(
                    ErrorCode.ROUND_NOT_OPEN,
                    f"round {query.round} is not open yet; the open round is {record.round}",
                    open_round=record.round,
                )
            if query.round < record.round:
                self._read_receipts(call, query.round, probe_closed_round)
            else:
                self._request_content(call, query, record.algorithm_version)

        open_round = self._follower.state.round
        # Another node may have committed a base of the open round just now.
        if query.round > open_round or (query.base and query.base[0] >= open_round):
            self._read_log(call, probe_known_round)
        else:
            self._follower.require_quorum()
            probe_known_round()

    def put_upload(
        self, call: SiteCall, query: messages.PutUpload, *, has_read_log: bool = False
    ) -> None:
        """`query.round` must not be above the open round."""
        state, content = self._follower.state, query.content
        if query.round != state.round:
            self._answer_resend(call, query, UploadOutcome.ROUND_CLOSED)
            return
        outcome = state.classify_upload(
            call.site_id, query.sequence, content.digest, content.space_key
        )
        if outcome is UploadOutcome.CREATED:
            latest = state.latest_uploads.get_upload(call.site_id)
            if latest and latest.digest == content.digest and _is_reusable(state, latest):
                store_again = functools.partial(self._queue_new, call, query, latest)
                self._queue_unchanged(call, query, latest, store_again)
            else:
                self._queue_new(call, query, None)
        elif outcome is UploadOutcome.DUPLICATE:
            self._answer_resend(call, query, outcome)
        elif has_read_log or outcome is UploadOutcome.CONFLICT:
            self._answer_upload(call, query, outcome)
        else:
            self._read_log(call, lambda: self.put_upload(call, query, has_read_log=True))

    def put_digest(self, call: SiteCall, query: messages.PutDigest) -> None:
        """Commit an unchanged upload without its payload or base, or else ask for its content."""

        def request_content() -> None:
            self.probe_upload(call, messages.ProbeUpload(query.round, query.sequence, query.base))

        def request_whole_body() -> None:
            """A delta's base is probably the payload that the disks have just failed to read."""
            if query.base is not None:
                raise _create_base_error(query.base)
            request_content()

        state = self._follower.state
        latest = state.latest_uploads.get_upload(call.site_id)
        if (
            query.round == state.round
            and latest is not None
            and query.upload_digest == latest.digest
            and _is_reusable(state, latest)
            and UploadOutcome.CREATED
            is state.classify_upload(call.site_id, query.sequence, latest.digest, latest.space_key)
        ):
            content = messages.UploadContent(latest.digest, latest.space_key, None)
            upload = messages.PutUpload(query.round, query.sequence, content)
            self._queue_unchanged(call, upload, latest, request_whole_body)
        else:
            request_content()

    def get_receipt(self, call: SiteCall, query: messages.GetReceipt) -> None:
        """Fails if the upload was not committed when the request arrived."""

        def send_receipt(receipts: _Receipts) -> None:
            if query.sequence not in receipts:
                raise ProblemError(
                    ErrorCode.RECEIPT_NOT_FOUND,
                    f"site {call.site_id} has no receipt for sequence {query.sequence} of round "
                    f"{query.round}",
                    highest_sequence=max(receipts, default=None),
                )
            reply = messages.ReceiptReply(receipts[query.sequence], max(receipts), False)
            self._send_receipt(call, reply)

        self._read_log(call, lambda: self._read_receipts(call, query.round, send_receipt))

    def _queue_new(
        self, call: SiteCall, query: messages.PutUpload, unconfirmed: LatestUpload | None
    ) -> None:
        """`unconfirmed` is an equal upload whose payload the receipt could not refer to."""
        self._follower.require_quorum()
        assert isinstance(call.credential, SiteCredential)
        generation, content = call.credential.generation, query.content
        has_level = self._follower.state.feature_level >= FEATURE_LEVEL_0_4_0
        receipt = NewReceipt(
            call.site_id,
            query.sequence,
            generation,
            content.digest,
            content.space_key,
            content.sketch,
            content.room_type_bucket if has_level else NO_ROOM_TYPE,
        )
        reference = (
            create_reference(unconfirmed.payload_round, content.digest) if unconfirmed else None
        )
        on_outcome = functools.partial(self._answer_new_upload, call, query, time.monotonic())
        self._batcher.add_upload(
            PendingUpload(query.round, receipt, content.payload, reference, call, on_outcome)
        )

    def _queue_unchanged(
        self,
        call: SiteCall,
        query: messages.PutUpload,
        latest: LatestUpload,
        store_again: Callable[[], None],
    ) -> None:
        def handle_outcome(outcome: UploadOutcome | None) -> None:
            if outcome is UploadOutcome.PAYLOAD_REQUIRED:
                store_again()
            elif outcome is None:
                # The copy's commit has just read the payload back.
                self._answer_upload(call, query, UploadOutcome.DUPLICATE)
            else:
                self._answer_new_upload(call, query, start_time, outcome)

        self._follower.require_quorum()
        assert isinstance(call.credential, SiteCredential)
        start_time, age = time.monotonic(), query.round - latest.payload_round
        receipt = UnchangedReceipt(
            call.site_id, query.sequence, call.credential.generation, age, latest.payload_sequence
        )
        reference = create_reference(latest.payload_round, latest.digest)
        self._batcher.add_upload(
            PendingUpload(query.round, receipt, None, reference, call, handle_outcome)
        )

    def _read_log(self, call: SiteCall, step: Callable[[], None]) -> None:
        def check_token(state: ClusterState) -> None:
            _require_current_token(call, state)
            step()

        self._waits.run_after(self._follower.synchronize, (), call, check_token)

    def _read_receipts(
        self, call: SiteCall, round_number: int, step: Callable[[_Receipts], None]
    ) -> None:
        state = self._follower.state
        if (receipts := state.get_unsealed_receipts(round_number)) is not None:
            step(receipts.get_site_receipts(call.site_id))
        elif not 1 <= round_number <= state.round or state.is_known_absent(
            call.site_id, round_number
        ):
            step({})
        else:
            self._waits.run_after(
                self._archive.get_receipts,
                (round_number,),
                call,
                lambda manifest: step(manifest.get_site_receipts(call.site_id)),
            )

    def _request_content(
        self, call: SiteCall, query: messages.ProbeUpload, algorithm_version: int | None
    ) -> None:
        if query.base is None:
            call.send_reply(messages.ContentRequest(algorithm_version, None))
            return
        base_round, base_sequence = query.base

        def send_base(payload: bytes | None) -> None:
            if payload is None:
                raise _create_base_error((base_round, base_sequence))
            call.send_reply(messages.ContentRequest(algorithm_version, payload))

        def read_base(key: PayloadKey | None) -> None:
            if key is None:
                send_base(None)
            else:
                self._bases.read_base(key, call, send_base)

        state = self._follower.state
        latest = state.latest_uploads.get_upload(call.site_id)
        is_retained = base_round == state.round or base_round in state.closed_rounds
        if not is_retained or base_round < state.oldest_upload_round:
            send_base(None)
        elif latest is not None and query.base == (latest.round, latest.sequence):
            read_base((latest.payload_round, latest.digest))
        elif base_round < state.round - _MAX_BASE_AGE_ROUNDS:
            send_base(None)
        else:
            self._waits.run_after(
                self._archive.get_receipts,
                (base_round,),
                call,
                lambda receipts: read_base(receipts.get_payload_key(call.site_id, base_sequence)),
            )

    def _answer_new_upload(
        self,
        call: SiteCall,
        query: messages.PutUpload,
        start_time: float,
        outcome: UploadOutcome | None,
    ) -> None:
        if outcome is None:
            self._answer_resend(call, query, UploadOutcome.DUPLICATE)
            return
        if outcome is UploadOutcome.TOKEN_REVOKED:
            raise create_token_error()
        receipts = self._follower.state.get_unsealed_receipts(query.round)
        if outcome is UploadOutcome.CREATED and receipts is not None:
            self._created_uploads.inc()
            highest_sequence = receipts.get_highest_sequence(call.site_id)
            reply = messages.ReceiptReply(query.content.digest, highest_sequence, True)
            self._send_receipt(call, reply, start_time)
        elif outcome in (UploadOutcome.DUPLICATE, UploadOutcome.CONFLICT):
            # The commit was a read of the log too.
            _require_current_token(call, self._follower.state)
            self._acknowledge_resend(call, query)
        else:
            self._answer_upload(call, query, outcome)

    def _answer_resend(
        self, call: SiteCall, query: messages.PutUpload, outcome: UploadOutcome
    ) -> None:
        """Answer an upload that may have a receipt, after restoring its payload if that is lost."""
        answer = functools.partial(self._answer_upload, call, query, outcome)

        def restore_payload(receipts: RoundReceipts | Manifest) -> None:
            key = receipts.get_payload_key(call.site_id, query.sequence)
            if key is None or key[1] != query.content.digest or query.content.payload is None:
                answer()
            else:
                self._restorer.restore_payload(key, query.content.payload, call, answer)

        state = self._follower.state
        is_retained = query.round == state.round or query.round in state.closed_rounds
        if is_retained and query.round >= state.oldest_upload_round:
            self._waits.run_after(self._archive.get_receipts, (query.round,), call, restore_payload)
        else:
            answer()

    def _answer_upload(
        self, call: SiteCall, query: messages.PutUpload, outcome: UploadOutcome
    ) -> None:
        """The receipts decide, because another request may have committed the same key."""

        def send_answer(receipts: _Receipts) -> None:
            if outcome is UploadOutcome.CREATED and query.sequence in receipts:
                self._acknowledge_upload(call, query, receipts, is_new=True)
            elif query.sequence in receipts:
                self._read_log(call, lambda: self._acknowledge_resend(call, query))
            elif query.round < self._follower.state.round:
                raise self._create_round_closed_error(query.round, receipts)
            else:
                raise ProblemError(
                    *_LIMIT_PROBLEMS[outcome],
                    highest_sequence=max(receipts, default=None),
                    retry_after_seconds=math.ceil(self._clock.get_seconds_until_close()) or 1,
                )

        self._read_receipts(call, query.round, send_answer)

    def _acknowledge_resend(self, call: SiteCall, query: messages.PutUpload) -> None:
        """Call this after a read of the log, which may have brought a higher sequence."""
        acknowledge = functools.partial(self._acknowledge_upload, call, query, is_new=False)
        self._read_receipts(call, query.round, acknowledge)

    def _acknowledge_upload(
        self, call: SiteCall, query: messages.PutUpload, receipts: _Receipts, *, is_new: bool
    ) -> None:
        digest, highest_sequence = receipts[query.sequence], max(receipts)
        if classify_resend(digest, query.content.digest) is UploadOutcome.CONFLICT:
            raise ProblemError(
                ErrorCode.SEQUENCE_CONFLICT,
                f"sequence {query.sequence} of round {query.round} is committed with other content "
                f"(digest {digest.hex()}); use a sequence above {highest_sequence}",
                highest_sequence=highest_sequence,
            )
        (self._created_uploads if is_new else self._duplicate_uploads).inc()
        self._send_receipt(call, messages.ReceiptReply(digest, highest_sequence, is_new))

    def _send_receipt(
        self, call: SiteCall, reply: messages.ReceiptReply, start_time: float | None = None
    ) -> None:
        """Every receipt is sent here. `start_time` is the monotonic arrival of a new upload."""
        if start_time is not None:
            self._acknowledgement_seconds.observe(time.monotonic() - start_time)
        call.send_reply(reply)

    def _create_round_closed_error(self, round_number: int, receipts: _Receipts) -> ProblemError:
        open_round = self._follower.state.round
        return ProblemError(
            ErrorCode.ROUND_CLOSED,
            f"round {round_number} is closed; send current prototypes to round {open_round}",
            open_round=open_round,
            highest_sequence=max(receipts, default=None),
        )


def _create_base_error(base: tuple[int, int]) -> ProblemError:
    detail = f"this node lacks the base upload, sequence {base[1]} of round {base[0]}"
    return ProblemError(ErrorCode.BASE_UPLOAD_MISSING, detail)


def _require_current_token(call: SiteCall, state: ClusterState) -> None:
    assert isinstance(call.credential, SiteCredential)
    if not state.is_token_current(*call.credential):
        raise create_token_error()


def _is_reusable(state: ClusterState, latest: LatestUpload) -> bool:
    """The age limit varies by digest, so that a fleet's payloads do not all expire in one round."""
    max_age = MAX_PAYLOAD_AGE_ROUNDS - latest.digest[0] % (MAX_PAYLOAD_AGE_ROUNDS // 4)
    is_recent = latest.payload_round >= max(state.round - max_age, _get_oldest_kept_round(state))
    return is_recent and state.is_payload_referable(latest.payload_round)


def _get_oldest_kept_round(state: ClusterState) -> int:
    """Return the oldest round whose manifest may stay until the open round's uploads expire.

    A reference keeps the manifest of its payload round for that long.
    """
    settings = state.settings
    receipt_round = state.round + settings.upload_retention_rounds
    receipt_round -= settings.receipt_retention_rounds
    return receipt_round - receipt_round % ROUNDS_PER_DELTA_BASE
