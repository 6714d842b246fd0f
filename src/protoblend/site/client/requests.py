"""The requests of the site API, and what counts as a valid answer to each. No I/O."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import Generic, NamedTuple, TypeVar

import msgspec

from protoblend.protocol.blends import Blend
from protoblend.protocol.errors import ErrorCode, Problem, decode_problem
from protoblend.protocol.messages import HIGHEST_SEQUENCE_HEADER, CurrentRound, Receipt
from protoblend.protocol.uploads import Upload, compute_upload_digest, encode_upload
from protoblend.site.client.transport import Attempt
from protoblend.site.errors import AuthenticationError, BlendExpiredError, RequestRefusedError

Answer = TypeVar("Answer")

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


class ReceiptAnswer(NamedTuple):
    """The verified receipt for an upload, or the error code that says why there is none."""

    receipt: Receipt | None
    code: str
    highest_sequence: int


def build_round_request(blend_version: int) -> Request[CurrentRound]:
    def parse_response(attempt: Attempt) -> CurrentRound:
        current = _decode_body(attempt, CurrentRound)
        if current.round <= blend_version:
            raise AttemptFailedError(
                f"round {current.round} is open, but the site holds the blend of round "
                f"{blend_version}; if this is a new cluster, delete the site's state"
            )
        return current

    return Request("round", "/v1/rounds/current", 15.0, parse_response)


def build_receipt_request(
    site_id: str, round_number: int, sequence: int, upload: Upload, *, is_lookup: bool
) -> Request[ReceiptAnswer]:
    """Return the request that sends `upload` or, with `is_lookup`, only asks for its receipt."""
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
    return Request("upload", path, 30.0, parse_response, encode_upload(upload))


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
    path = f"/v1/sites/{site_id}/blend?after={after}&wait={wait_seconds}"
    kind = "poll" if wait_seconds else "blend"
    return Request(kind, path, timeout_seconds, parse_response, is_long_poll=wait_seconds > 0)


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
    # Anything else comes from a proxy or a captive portal, and says nothing about the request.
    if attempt.status not in (200, 201):
        raise AttemptFailedError(f"status {attempt.status} without a problem document")
    try:
        return msgspec.msgpack.decode(attempt.body, type=answer_type)
    except (msgspec.DecodeError, UnicodeDecodeError):
        raise AttemptFailedError(f"the response body is not a {answer_type.__name__}") from None
