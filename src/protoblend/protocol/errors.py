"""Error codes and RFC 9457 problem documents."""

import enum

import msgspec

from protoblend.errors import ExpectedError

PROBLEM_MEDIA_TYPE = "application/problem+json"


class ErrorCode(enum.StrEnum):
    """The `code` of a problem document, with its HTTP status."""

    status: int

    def __new__(cls, value: str, status: int = 0) -> "ErrorCode":
        member = str.__new__(cls, value)
        member._value_ = value
        member.status = status
        return member

    MALFORMED_BODY = "malformed_body", 400
    UNAUTHORIZED = "unauthorized", 401
    FORBIDDEN = "forbidden", 403
    NOT_FOUND = "not_found", 404
    RECEIPT_NOT_FOUND = "receipt_not_found", 404
    METHOD_NOT_ALLOWED = "method_not_allowed", 405
    REQUEST_TIMEOUT = "request_timeout", 408
    SEQUENCE_CONFLICT = "sequence_conflict", 409
    ROUND_NOT_OPEN = "round_not_open", 409
    BASE_UPLOAD_MISSING = "base_upload_missing", 409
    CHANGE_REFUSED = "change_refused", 409
    REVISION_CONFLICT = "revision_conflict", 409
    ROUND_CLOSED = "round_closed", 410
    RECEIPT_EXPIRED = "receipt_expired", 410
    BLEND_EXPIRED = "blend_expired", 410
    BODY_TOO_LARGE = "body_too_large", 413
    UNSUPPORTED_MEDIA_TYPE = "unsupported_media_type", 415
    WRONG_CLUSTER = "wrong_cluster", 421
    INVALID_UPLOAD = "invalid_upload", 422
    INVALID_PARAMETER = "invalid_parameter", 422
    RATE_LIMITED = "rate_limited", 429
    TOO_MANY_UPLOADS = "too_many_uploads", 429
    TOO_MANY_SPACES = "too_many_spaces", 429
    INTERNAL_ERROR = "internal_error", 500
    OVERLOADED = "overloaded", 503
    UNAVAILABLE = "unavailable", 503
    DISK_FULL = "disk_full", 503


class Problem(msgspec.Struct, omit_defaults=True):
    """An RFC 9457 problem document. Clients branch on `code`."""

    title: str
    status: int
    code: str
    detail: str
    # The open round, with `round_closed`, `round_not_open` and `receipt_expired`.
    open_round: int | None = None


def decode_problem(body: bytes) -> Problem | None:
    """Return the problem document in `body`, or None if it holds none, as from a proxy."""
    try:
        return msgspec.json.decode(body, type=Problem)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
        return None


class ProblemError(ExpectedError):
    """A request failed for a reason that the client is told."""

    def __init__(
        self,
        code: ErrorCode,
        detail: str,
        *,
        open_round: int | None = None,
        highest_sequence: int | None = None,
        retry_after_seconds: int = 1,
    ) -> None:
        super().__init__(detail)
        self.code = code
        self.detail = detail
        self.open_round = open_round
        self.highest_sequence = highest_sequence
        self.retry_after_seconds = retry_after_seconds


class UnavailableError(ProblemError):
    """This attempt lacked a quorum or some data. A write may still take effect."""

    def __init__(self, detail: str) -> None:
        super().__init__(ErrorCode.UNAVAILABLE, detail)
