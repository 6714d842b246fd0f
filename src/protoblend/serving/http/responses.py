"""Content negotiation and problem documents, for the front ends and the state process alike."""

import functools
import math

import msgspec

from protoblend.protocol.errors import PROBLEM_MEDIA_TYPE, ErrorCode, Problem, ProblemError
from protoblend.protocol.messages import (
    HIGHEST_SEQUENCE_HEADER,
    JSON_MEDIA_TYPE,
    MSGPACK_MEDIA_TYPE,
)
from protoblend.serving.ipc.messages import Failure


@functools.lru_cache(maxsize=64)
def choose_media_type(accept: str) -> str:
    """Return the encoding that an Accept header prefers (RFC 9110, section 12.5.1).

    The higher quality wins, then the more specific range. If both are named alike, MessagePack
    wins. JSON is the default, also if the header accepts neither.
    """
    qualities = {}
    for item in accept.lower().split(","):
        media_range, *parameters = (part.strip() for part in item.split(";"))
        weights = (parameter[2:] for parameter in parameters if parameter.startswith("q="))
        qualities[media_range] = _parse_quality(next(weights, "1"))
    wildcard = qualities.get("application/*", qualities.get("*/*", 0.0))
    json_quality = qualities.get(JSON_MEDIA_TYPE, wildcard)
    msgpack_quality = qualities.get(MSGPACK_MEDIA_TYPE, wildcard)
    wins_tie = MSGPACK_MEDIA_TYPE in qualities and msgpack_quality > 0
    if msgpack_quality > json_quality or (msgpack_quality == json_quality and wins_tie):
        return MSGPACK_MEDIA_TYPE
    return JSON_MEDIA_TYPE


def _parse_quality(text: str) -> float:
    try:
        quality = float(text)
    except ValueError:
        return 0.0
    return quality if math.isfinite(quality) and quality > 0 else 0.0


def encode_message(message: object, media_type: str) -> bytes:
    if media_type == MSGPACK_MEDIA_TYPE:
        return msgspec.msgpack.encode(message)
    return msgspec.json.encode(message)


def create_fetch_error() -> ProblemError:
    detail = "the blend is not ready yet; repeat the request, or send it with wait"
    return ProblemError(ErrorCode.OVERLOADED, detail, retry_after_seconds=2)


def encode_problem(failure: Failure) -> tuple[dict[str, str], bytes]:
    """Return the headers and the body of an RFC 9457 problem document."""
    code, headers = failure.code, {"Content-Type": PROBLEM_MEDIA_TYPE}
    if code.status in (429, 503):
        headers["Retry-After"] = str(failure.retry_after_seconds)
    if code is ErrorCode.UNAUTHORIZED:
        headers["WWW-Authenticate"] = "Bearer"
    if failure.highest_sequence is not None:
        headers[HIGHEST_SEQUENCE_HEADER] = str(failure.highest_sequence)
    return headers, _encode_problem_body(code, failure.detail, failure.open_round)


# An overloaded node sends one refusal thousands of times a second.
@functools.lru_cache(maxsize=16)
def _encode_problem_body(code: ErrorCode, detail: str, open_round: int | None) -> bytes:
    title = code.replace("_", " ").capitalize()
    return msgspec.json.encode(Problem(title, code.status, code, detail, open_round))
