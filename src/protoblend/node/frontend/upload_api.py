"""Uploads and receipt lookups in a front end, which admits, validates, hashes and sketches.

The state process authenticates every request and decides its answer.
"""

import functools
import itertools

from protoblend.ingest import upload_content
from protoblend.ingest.admission import UploadAdmission
from protoblend.node.frontend.state_client import StateClient
from protoblend.protocol.errors import ProblemError
from protoblend.protocol.messages import HIGHEST_SEQUENCE_HEADER, Receipt
from protoblend.serving.http import bodies, inputs
from protoblend.serving.http.connection import Request
from protoblend.serving.http.responses import choose_media_type, encode_message
from protoblend.serving.ipc import messages
from protoblend.serving.ipc.payload_buffer import PayloadBuffer, PayloadHandle

_UPLOADS_PER_EXCHANGE = 32
# While the sockets' delay is below this, it is measured only at each exchange.
_SHORT_DELAY_SECONDS = 0.06

# The site, the round and the sequence.
_UploadKey = tuple[str, int, int]
# A fleet uses few distinct rounds and sequences.
_parse_integer = functools.lru_cache(256)(inputs.parse_integer)


class UploadApi:
    def __init__(self, state: StateClient, admission: UploadAdmission) -> None:
        self.payloads = PayloadBuffer()
        self._state = state
        self._admission = admission
        self._upload_counter = itertools.count(1)
        self._socket_delay_seconds = 0.0

    def get_receipt(self, request: Request, site_id: str, *texts: str) -> None:
        self._admission.admit_replay()
        if key := self._parse_upload_key(request, site_id, *texts):
            send_receipt = functools.partial(_send_receipt, request, key)
            self._state.send_call(request, site_id, messages.GetReceipt(*key[1:]), send_receipt)

    def put_upload(self, request: Request, site_id: str, *texts: str) -> None:
        if not (key := self._parse_upload_key(request, site_id, *texts)):
            return
        # Receipts that waited behind new uploads would make admission refuse ever more of them.
        if is_exchange_due := next(self._upload_counter) % _UPLOADS_PER_EXCHANGE == 0:
            self._state.channel.exchange_messages()
        if is_exchange_due or self._socket_delay_seconds > _SHORT_DELAY_SECONDS:
            self._socket_delay_seconds = request.connection.get_input_age_seconds()
        (_, round_number, sequence), status = key, self._state.status
        if round_number < status.open_round:
            self._admission.admit_replay()
        else:
            self._admission.admit_upload(site_id, self._socket_delay_seconds, status.closes_at)
        try:
            bodies.validate_declared_size(request)
            base = upload_content.parse_base_upload(request)
            digest = upload_content.parse_upload_digest(request)
        except ProblemError as error:
            self.refuse_request(request, site_id, error)
            return
        # A body is read and decoded at once only if it is likely to be accepted.
        is_open = round_number == status.open_round
        if is_open and request.connection.is_trusted and base is None:
            self._read_upload(request, key, messages.ContentRequest(status.algorithm_version, None))
        elif is_open and request.is_body_complete and base and digest:
            self._send_digest(request, key, base, digest)
        else:
            probe = messages.ProbeUpload(round_number, sequence, base)
            read_upload = functools.partial(self._read_upload, request, key)
            self._state.send_call(request, site_id, probe, read_upload)

    def refuse_request(self, request: Request, site_id: str | None, error: ProblemError) -> None:
        """Answer with `error` once the token has been accepted and the request counted."""
        query = messages.Refuse(messages.Failure.from_error(error))
        self._state.send_call(request, site_id, query, lambda reply: None)

    def _read_upload(
        self, request: Request, key: _UploadKey, expected: messages.ContentRequest
    ) -> None:
        """Send the upload if its body is complete, or else when it is."""
        site_id, round_number, sequence = key
        try:
            if not bodies.check_body_progress(request):
                request.on_body_progress = functools.partial(
                    self._state.run_step, request, self._read_upload, request, key, expected
                )
                return
            request.on_body_progress = None
            # The state process asks for the content if the upload is not unchanged after all.
            connection, is_first = request.connection, not request.call_count
            if is_first and connection.body_digest:
                if connection.body_digest == upload_content.compute_body_digest(request, expected):
                    self._send_digest(request, key, None, connection.upload_digest)
                    return
                connection.body_digest = b""
            upload, payload, digest = upload_content.decode_request(request, expected)
        except ProblemError as error:
            request.discard_body()
            self.refuse_request(request, site_id, error)
            return
        if is_first and digest == connection.upload_digest:
            # A site that has repeated an upload will probably repeat it again.
            connection.body_digest = upload_content.compute_body_digest(request, expected)
            self._send_digest(request, key, None, digest)
            return
        request.discard_body()
        handle = self.payloads.add_payload(payload)
        content = upload_content.create_content(upload, handle, digest, expected.algorithm_version)
        self._send_upload(request, key, messages.PutUpload(round_number, sequence, content), handle)

    def _send_digest(
        self, request: Request, key: _UploadKey, base: tuple[int, int] | None, digest: bytes
    ) -> None:
        self._send_upload(request, key, messages.PutDigest(key[1], key[2], base, digest), None)

    def _send_upload(
        self,
        request: Request,
        key: _UploadKey,
        query: messages.PutUpload | messages.PutDigest,
        handle: PayloadHandle | None,
    ) -> None:
        def handle_reply(
            reply: messages.ReceiptReply | messages.ContentRequest | messages.QueueFull,
        ) -> None:
            if isinstance(reply, messages.QueueFull):
                self._admission.refuse_queued_upload(self._state.status.closes_at)
            if isinstance(reply, messages.ContentRequest):
                self._read_upload(request, key, reply)
                return
            if reply.digest != request.connection.upload_digest:
                request.connection.upload_digest, request.connection.body_digest = reply.digest, b""
            if reply.is_new:
                self._admission.record_commit(key[0])
            _send_receipt(request, key, reply)

        def end_upload(reply: messages.Reply | None) -> None:
            self._admission.end_upload()
            if handle is not None:
                self.payloads.release_payload(handle)

        self._admission.start_upload()
        self._state.send_call(request, key[0], query, handle_reply, end_upload)

    def _parse_upload_key(
        self, request: Request, site_id: str, round_text: str, sequence_text: str
    ) -> _UploadKey | None:
        """Return None after refusing the request."""
        try:
            round_number = _parse_integer("round", round_text)
            return site_id, round_number, _parse_integer("sequence", sequence_text)
        except ProblemError as error:
            self.refuse_request(request, site_id, error)
            return None


def _send_receipt(request: Request, key: _UploadKey, reply: messages.ReceiptReply) -> None:
    media_type = choose_media_type(request.get_header(b"accept"))
    headers = {HIGHEST_SEQUENCE_HEADER: str(reply.highest_sequence), "Content-Type": media_type}
    body = encode_message(Receipt(*key, reply.digest.hex()), media_type)
    request.send_response(201 if reply.is_new else 200, headers, body)
