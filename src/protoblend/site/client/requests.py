"""The requests of the site API, and what counts as a valid answer to each. No I/O."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import Generic, NamedTuple, TypeVar
from urllib.parse import quote

import msgspec

from protoblend.protocol.blends import Blend
from protoblend.protocol.deltas import BASE_UPLOAD_HEADER, UPLOAD_DIGEST_HEADER, encode_delta
from protoblend.protocol.errors import ErrorCode, Problem, decode_problem
from protoblend.protocol.joins import JoinRequest, JoinResponse
from protoblend.protocol.messages import (
    HIGHEST_SEQUENCE_HEADER,
    RETRY_HERE_HEADER,
    CurrentRound,
    Receipt,
)
from protoblend.protocol.spaces import SpaceDefinition
from protoblend.protocol.uploads import (
    Upload,
    compute_upload_digest,
    encode_canonical,
    encode_upload,
)
from protoblend.site.client.transport import Attempt
from protoblend.site.errors import AuthenticationError, BlendExpiredError, RequestRefusedError

Answer = TypeVar("Answer")

UPLOAD_TIMEOUT_SECONDS = 30.0
# A larger delta is not worth the node's read of its base.
_MAX_DELTA_FRACTION = 0.85
_REFUSAL_TYPES: dict[str, type[RequestRefusedError]] = {
    ErrorCode.UNAUTHORIZED: AuthenticationError,
    ErrorCode.FORBIDDEN: AuthenticationError,
    ErrorCode.BLEND_EXPIRED: BlendExpiredError,
}
_NO_RECEIPT_CODES = {
    ErrorCode.RECEIPT_NOT_FOUND,
    ErrorCode.RECEIPT_EXPIRED,
    ErrorCode.ROUND_CLOSED,
    ErrorCode.ROUND_NOT_OPEN,
    ErrorCode.SEQUENCE_CONFLICT,
}


class AttemptFailedError(Exception):
    """One attempt gave no valid answer. Another attempt may."""


class Delta(NamedTuple):
    """A shorter body for the same request."""

    headers: dict[str, str]
    body: bytes


@dataclass(frozen=True, slots=True)
class Request(Generic[Answer]):
    # Requests of one kind share a latency estimate.
    kind: str
    path: str
    timeout_seconds: float
    # Raises `AttemptFailedError` or `RequestRefusedError` unless the attempt holds an answer.
    parse_response: Callable[[Attempt], Answer]
    # A request with a body is a PUT.
    body: bytes | None = None
    is_long_poll: bool = False
    delta: Delta | None = None


class ReceiptAnswer(NamedTuple):
    """The verified receipt for an upload, or the error code that says why there is none."""

    receipt: Receipt | None
    code: str
    highest_sequence: int


class Watch(NamedTuple):
    """Asks a node to hold a request while the node at `url` is alive and computing."""

    url: str
    wait_seconds: int


def build_round_request(
    blend_version: int, watch: Watch | None = None
) -> Request[tuple[CurrentRound, int]]:
    """Return the request for the open round and the site's highest sequence in it."""

    def parse_response(attempt: Attempt) -> tuple[CurrentRound, int]:
        current = _decode_body(attempt, CurrentRound)
        if current.round <= blend_version:
            raise AttemptFailedError(
                f"round {current.round} is open, but the site holds the blend of round "
                f"{blend_version}; if this is a new cluster, run `protoblend site reset "
                "--keep-labels`, or give a SiteClient a new state_path"
            )
        return current, get_integer_header(attempt, HIGHEST_SEQUENCE_HEADER)

    if watch is None:
        return Request("round", "/v1/rounds/current", 15.0, parse_response)
    path = f"/v1/rounds/current?watch={quote(watch.url, ':/')}&wait={watch.wait_seconds}"
    return Request("watch", path, watch.wait_seconds + 30.0, parse_response)


def build_receipt_request(
    site_id: str,
    round_number: int,
    sequence: int,
    upload: Upload,
    *,
    is_lookup: bool,
    base: tuple[Receipt, Upload] | None = None,
) -> Request[ReceiptAnswer]:
    """Return the request that sends `upload` or, with `is_lookup`, only asks for its receipt.

    `base` is an acknowledged upload, against which the body may be compressed.
    """
    expected = Receipt(site_id, round_number, sequence, compute_upload_digest(upload))

    def parse_response(attempt: Attempt) -> ReceiptAnswer:
        highest_sequence = get_integer_header(attempt, HIGHEST_SEQUENCE_HEADER)
        problem = _decode_problem(attempt)
        if problem and problem.code in _NO_RECEIPT_CODES:
            return ReceiptAnswer(None, problem.code, highest_sequence)
        receipt = _decode_body(attempt, Receipt)
        if receipt == expected:
            return ReceiptAnswer(receipt, "", highest_sequence)
        if is_lookup and receipt == msgspec.structs.replace(expected, digest=receipt.digest):
            return ReceiptAnswer(None, ErrorCode.SEQUENCE_CONFLICT, highest_sequence)
        raise AttemptFailedError(f"received {receipt}; expected {expected}")

    path = f"/v1/sites/{site_id}/rounds/{round_number}/uploads/{sequence}"
    if is_lookup:
        return Request("lookup", path, 15.0, parse_response)
    body, delta = encode_upload(upload), None
    if base:
        receipt, base_upload = base
        delta_body = encode_delta(body, encode_canonical(base_upload))
        if len(delta_body) < _MAX_DELTA_FRACTION * len(body):
            base_key = f"{receipt.round}/{receipt.sequence}"
            digest = compute_upload_digest(upload)
            delta = Delta({BASE_UPLOAD_HEADER: base_key, UPLOAD_DIGEST_HEADER: digest}, delta_body)
    return Request("upload", path, UPLOAD_TIMEOUT_SECONDS, parse_response, body, delta=delta)


def build_blend_request(site_id: str, after: int, wait_seconds: int) -> Request[Blend | None]:
    def parse_response(attempt: Attempt) -> Blend | None:
        if attempt.status == 204:
            if attempt.duration_seconds < min(wait_seconds, 1):
                raise AttemptFailedError(f"204 arrived long before wait={wait_seconds} expired")
            return None
        blend = _decode_body(attempt, Blend)
        if blend.site_id != site_id or blend.round <= after:
            raise AttemptFailedError(
                f"received the blend of site {blend.site_id!r} for round {blend.round}; "
                f"expected site {site_id!r} and a round above {after}"
            )
        _validate_blend_shape(blend)
        return blend

    # A node holds a request for up to 30 s more while it computes the blend.
    timeout_seconds = wait_seconds + 45.0
    # Only a site with a receipt waits. With `after=0` alone, it looks like one without an upload.
    receipt = "&receipt_round=1" if wait_seconds and not after else ""
    path = f"/v1/sites/{site_id}/blend?after={after}{receipt}&wait={wait_seconds}"
    kind = "poll" if wait_seconds else "blend"
    return Request(kind, path, timeout_seconds, parse_response, is_long_poll=wait_seconds > 0)


def build_definition_request(
    site_id: str, proposal: SpaceDefinition
) -> Request[SpaceDefinition | None]:
    def parse_response(attempt: Attempt) -> SpaceDefinition | None:
        problem = _decode_problem(attempt)
        if problem and problem.code in (ErrorCode.NOT_FOUND, ErrorCode.CHANGE_REFUSED):
            return None
        return _decode_body(attempt, SpaceDefinition)

    path = f"/v1/sites/{site_id}/space-definition"
    return Request("definition", path, 15.0, parse_response, msgspec.msgpack.encode(proposal))


def build_join_request(site_id: str, message: JoinRequest) -> Request[int]:
    def parse_response(attempt: Attempt) -> int:
        return _decode_body(attempt, JoinResponse).generation

    body = msgspec.msgpack.encode(message)
    return Request("join", f"/v1/joins/{site_id}", 15.0, parse_response, body)


def is_delta_refused(attempt: Attempt) -> bool:
    """Whether the node could not expand a delta, so that the whole body may still succeed."""
    problem = _decode_problem(attempt)
    return problem is not None and problem.status < 500 and problem.code not in _NO_RECEIPT_CODES


def is_node_unavailable(attempt: Attempt) -> bool:
    """Whether the node refused for a reason that another node may not share."""
    problem = _decode_problem(attempt)
    is_unavailable = problem is not None and problem.code == ErrorCode.UNAVAILABLE
    return is_unavailable and RETRY_HERE_HEADER not in attempt.headers


def get_integer_header(attempt: Attempt, name: str) -> int:
    """Return the value of a header that holds a non-negative integer, or 0."""
    value = attempt.headers.get(name, "")
    return int(value) if value.isdecimal() else 0


def _validate_blend_shape(blend: Blend) -> None:
    """The blend is saved as the site's last one, so a malformed one would outlive a restart."""
    class_count, size_bytes = len(blend.classes), len(blend.prototypes)
    excess_bytes = size_bytes % (4 * class_count) if class_count else size_bytes
    if excess_bytes or len(blend.support) != class_count:
        raise AttemptFailedError(
            f"received a blend with {class_count} classes, {len(blend.support)} support values "
            f"and {size_bytes} bytes of prototypes"
        )


def _decode_problem(attempt: Attempt) -> Problem | None:
    return decode_problem(attempt.body) if attempt.status and attempt.status >= 400 else None


def _decode_body(attempt: Attempt, answer_type: type[Answer]) -> Answer:
    if attempt.status is None:
        raise AttemptFailedError(attempt.error)
    if problem := _decode_problem(attempt):
        if attempt.status < 500 and attempt.status not in (408, 429):
            raise _REFUSAL_TYPES.get(problem.code, RequestRefusedError)(problem)
        raise AttemptFailedError(f"{attempt.status} {problem.code}: {problem.detail}")
    # Anything else comes from a proxy or a captive portal, and is no answer to the request.
    if attempt.status not in (200, 201):
        raise AttemptFailedError(f"status {attempt.status} without a problem document")
    try:
        return msgspec.msgpack.decode(attempt.body, type=answer_type)
    except (msgspec.DecodeError, UnicodeDecodeError):
        raise AttemptFailedError(f"the response body is not a {answer_type.__name__}") from None
