"""The routes that sites call, as a front end serves them.

The front end parses, validates and encodes. The state process authenticates every request and
decides its answer.
"""

import functools
import itertools
import re
import time
from collections.abc import Callable
from typing import NamedTuple
from urllib.parse import parse_qsl, unquote

from protoblend.ingest import upload_content
from protoblend.ingest.admission import UploadAdmission
from protoblend.node.frontend.blend_api import BlendApi
from protoblend.node.frontend.state_client import StateClient
from protoblend.protocol.errors import ErrorCode, ProblemError
from protoblend.protocol.messages import (
    HIGHEST_SEQUENCE_HEADER,
    Receipt,
)
from protoblend.serving.http import inputs
from protoblend.serving.http.connection import Request, send_failure
from protoblend.serving.http.responses import choose_media_type, encode_message
from protoblend.serving.http.site_operations import BLEND_PATH, ROUND_PATH, UPLOAD_PATH
from protoblend.serving.ipc import messages

_UPLOADS_PER_EXCHANGE = 32
# A whole fleet sends few distinct queries.
_CACHED_QUERY_COUNT = 128


class _UploadKey(NamedTuple):
    site_id: str
    round: int
    sequence: int


class SiteApi:
    def __init__(self, state: StateClient, admission: UploadAdmission, blends: BlendApi) -> None:
        self._state = state
        self._admission = admission
        self._upload_counter = itertools.count(1)
        self._blends = blends
        handlers: dict[str, dict[bytes, Callable[..., None]]] = {
            ROUND_PATH: {b"GET": self._get_current_round},
            BLEND_PATH: {b"GET": self._get_blend},
            UPLOAD_PATH: {b"PUT": self._put_upload, b"GET": self._get_receipt},
        }
        self._routes = [
            (re.compile(re.sub(r"{\w+}", "([^/]+)", path)), methods | {b"HEAD": methods[b"GET"]})
            for path, methods in handlers.items()
        ]

    def route_request(self, request: Request) -> bool:
        """Start to answer `request`. Return False if its path is not a site route."""
        for pattern, handlers in self._routes:
            if match := pattern.fullmatch(request.path):
                if handler := handlers.get(request.method):
                    self._state.admit_request()
                    parameters = match.groups()
                    handler(request, *(map(unquote, parameters) if "%" in match[0] else parameters))
                else:
                    allowed = b",".join(sorted(handlers)).decode()
                    error = ProblemError(
                        ErrorCode.METHOD_NOT_ALLOWED, f"this path allows {allowed}"
                    )
                    request.throttle_response()
                    send_failure(request, messages.Failure.from_error(error), {"Allow": allowed})
                return True
        return False

    def release_held_requests(self) -> None:
        """Call this once in each status interval."""
        self._blends.maintain_polls()

    def _get_current_round(self, request: Request) -> None:
        try:
            url, wait_seconds = _parse_watch_query(request.query)
        except ProblemError as error:
            self._refuse_request(request, None, error)
        else:
            self._blends.rounds.watches.hold_request(request, url, wait_seconds)

    def _get_blend(self, request: Request, site_id: str) -> None:
        try:
            after, wait_seconds, receipt_round = _parse_poll_query(request.query)
        except ProblemError as error:
            self._refuse_request(request, site_id, error)
        else:
            self._blends.start_poll(request, site_id, after, wait_seconds, receipt_round)

    def _get_receipt(self, request: Request, site_id: str, *texts: str) -> None:
        self._admission.admit_replay()
        if key := self._parse_upload_key(request, site_id, *texts):
            query = messages.GetReceipt(key.round, key.sequence)
            send_receipt = functools.partial(_send_receipt, request, key)
            self._state.send_call(request, site_id, query, send_receipt)

    def _put_upload(self, request: Request, site_id: str, *texts: str) -> None:
        if not (key := self._parse_upload_key(request, site_id, *texts)):
            return
        # Receipts that waited behind new uploads would make admission refuse ever more of them.
        if next(self._upload_counter) % _UPLOADS_PER_EXCHANGE == 0:
            self._state.channel.exchange_messages()
        status = self._state.status
        if key.round < status.open_round:
            self._admission.admit_replay()
        else:
            self._admission.admit_upload()
        try:
            inputs.validate_body_size(int(request.headers.get(b"content-length", 0)))
            base = upload_content.parse_base_upload(request)
            digest = upload_content.parse_upload_digest(request)
        except ProblemError as error:
            self._refuse_request(request, site_id, error)
            return
        # A body is read and decoded at once only if it is likely to be accepted.
        if key.round == status.open_round and request.connection.is_trusted and base is None:
            self._read_upload(request, key, messages.ContentRequest(status.algorithm_version, None))
        elif key.round == status.open_round and request.is_body_complete and base and digest:
            query = messages.PutDigest(key.round, key.sequence, base, digest)
            self._send_upload(request, key, query)
        else:
            probe = messages.ProbeUpload(key.round, key.sequence, base)
            read_upload = functools.partial(self._read_upload, request, key)
            self._state.send_call(request, site_id, probe, read_upload)

    def _read_upload(
        self, request: Request, key: _UploadKey, expected: messages.ContentRequest
    ) -> None:
        """Send the upload if its body is complete, or else when it is."""
        try:
            inputs.validate_body_size(request.body_size_bytes)
            if not request.is_body_complete:
                if request.is_body_late:
                    raise inputs.create_body_timeout_error()
                request.send_continue()
                request.on_body_progress = functools.partial(
                    self._state.run_step, request, self._read_upload, request, key, expected
                )
                return
            upload, payload, digest = upload_content.decode_request(request, expected)
        except ProblemError as error:
            request.discard_body()
            self._refuse_request(request, key.site_id, error)
            return
        request.on_body_progress = None
        # The state process asks for the content if this guess is wrong.
        if digest == request.connection.upload_digest and not request.call_count:
            self._send_upload(
                request, key, messages.PutDigest(key.round, key.sequence, None, digest)
            )
            return
        request.discard_body()
        content = upload_content.create_content(upload, payload, digest, expected.algorithm_version)
        self._send_upload(request, key, messages.PutUpload(key.round, key.sequence, content))

    def _send_upload(
        self, request: Request, key: _UploadKey, query: messages.PutUpload | messages.PutDigest
    ) -> None:
        self._admission.start_upload()
        self._state.send_call(
            request,
            key.site_id,
            query,
            functools.partial(self._handle_upload_reply, request, key, time.monotonic()),
            lambda reply: self._admission.end_upload(),
        )

    def _handle_upload_reply(
        self,
        request: Request,
        key: _UploadKey,
        start_time: float,
        reply: messages.ReceiptReply | messages.ContentRequest,
    ) -> None:
        if isinstance(reply, messages.ContentRequest):
            self._read_upload(request, key, reply)
            return
        request.connection.upload_digest = reply.digest
        if reply.is_new:
            self._admission.record_commit(time.monotonic() - start_time)
        _send_receipt(request, key, reply)

    def _parse_upload_key(
        self, request: Request, site_id: str, round_text: str, sequence_text: str
    ) -> _UploadKey | None:
        """Return None after refusing the request."""
        try:
            round_number = inputs.parse_integer("round", round_text)
            return _UploadKey(
                site_id, round_number, inputs.parse_integer("sequence", sequence_text)
            )
        except ProblemError as error:
            self._refuse_request(request, site_id, error)
            return None

    def _refuse_request(self, request: Request, site_id: str | None, error: ProblemError) -> None:
        """Answer with `error` once the token has been accepted and the request counted."""
        query = messages.Refuse(messages.Failure.from_error(error))
        self._state.send_call(request, site_id, query, lambda reply: None)


@functools.lru_cache(_CACHED_QUERY_COUNT)
def _parse_watch_query(query: str) -> tuple[str, float]:
    parameters = _parse_query(query)
    return parameters.get("watch", ""), inputs.parse_wait(parameters.get("wait", "0"))


@functools.lru_cache(_CACHED_QUERY_COUNT)
def _parse_poll_query(query: str) -> tuple[int, float, int]:
    parameters = _parse_query(query)
    return (
        inputs.parse_integer("after", parameters.get("after", "0"), minimum=-1),
        inputs.parse_wait(parameters.get("wait", "0")),
        inputs.parse_integer("receipt_round", parameters.get("receipt_round", "0")),
    )


def _parse_query(query: str) -> dict[str, str]:
    """The first of a repeated parameter counts."""
    return dict(reversed(parse_qsl(query, keep_blank_values=True)))


def _send_receipt(request: Request, key: _UploadKey, reply: messages.ReceiptReply) -> None:
    headers = {HIGHEST_SEQUENCE_HEADER: str(reply.highest_sequence)}
    _send_message(request, 201 if reply.is_new else 200, headers, Receipt(*key, reply.digest.hex()))


def _send_message(request: Request, status: int, headers: dict[str, str], message: object) -> None:
    media_type = headers["Content-Type"] = choose_media_type(request.get_header(b"accept"))
    request.send_response(status, headers, encode_message(message, media_type))
