"""Parses a request's parameters and body. Each function raises `ProblemError`."""

import math
import re
import zlib
from typing import TypeVar

import msgspec

from protoblend.protocol.errors import ErrorCode, ProblemError
from protoblend.protocol.limits import (
    BODY_TIMEOUT_SECONDS,
    MAX_BODY_SIZE_BYTES,
    MAX_INTEGER,
    MAX_WAIT_SECONDS,
)
from protoblend.protocol.messages import MSGPACK_MEDIA_TYPE

_Message = TypeVar("_Message")

_GZIP_WINDOW_BITS = 16 + zlib.MAX_WBITS
_MAX_GZIP_MEMBER_COUNT = 1024
_INTEGER = re.compile(r"-?[0-9]{1,16}")


def parse_integer(name: str, text: str, minimum: int = 0) -> int:
    if not _INTEGER.fullmatch(text) or not minimum <= (value := int(text)) <= MAX_INTEGER:
        raise ProblemError(
            ErrorCode.INVALID_PARAMETER,
            f"{name} is {text[:40]!r}; expected an integer from {minimum} to {MAX_INTEGER}",
        )
    return value


def parse_wait(text: str) -> float:
    try:
        wait_seconds = float(text)
    except ValueError:
        wait_seconds = math.nan
    if not 0 <= wait_seconds < math.inf:
        raise ProblemError(
            ErrorCode.INVALID_PARAMETER, f"wait is {text[:40]!r}; expected 0 or more seconds"
        )
    return min(wait_seconds, MAX_WAIT_SECONDS)


def validate_body_size(size_bytes: int) -> None:
    if size_bytes > MAX_BODY_SIZE_BYTES:
        raise ProblemError(
            ErrorCode.BODY_TOO_LARGE, f"the body exceeds the limit of {MAX_BODY_SIZE_BYTES} bytes"
        )


def create_body_timeout_error() -> ProblemError:
    return ProblemError(
        ErrorCode.REQUEST_TIMEOUT, f"the body did not arrive in {BODY_TIMEOUT_SECONDS:g} s"
    )


def create_broken_body_error() -> ProblemError:
    return ProblemError(
        ErrorCode.MALFORMED_BODY, "the body is truncated, or its encoding is invalid"
    )


def decode_body(body: bytes, content_encoding: str) -> bytes:
    """Undo the Content-Encoding, and enforce the size limit before and after."""
    validate_body_size(len(body))
    if content_encoding == "identity":
        return body
    codings = [name for name in split_list(content_encoding) if name != "identity"]
    if not codings:
        return body
    if codings not in (["gzip"], ["x-gzip"]):
        raise ProblemError(
            ErrorCode.UNSUPPORTED_MEDIA_TYPE,
            f"Content-Encoding {content_encoding[:40]!r} must be gzip",
        )
    return _decompress_gzip(body)


def decode_message(body: bytes, media_type: str, message_type: type[_Message]) -> _Message:
    try:
        if media_type == MSGPACK_MEDIA_TYPE:
            return msgspec.msgpack.decode(body, type=message_type)
        return msgspec.json.decode(body, type=message_type)
    except msgspec.ValidationError as error:
        raise ProblemError(ErrorCode.INVALID_PARAMETER, str(error)[:300]) from None
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise ProblemError(ErrorCode.MALFORMED_BODY, f"request body: {error}") from None


def split_list(value: str) -> list[str]:
    """Return the non-empty elements of a header's list, in lower case (RFC 9110, section 5.6.1)."""
    return [name for element in value.lower().split(",") if (name := element.strip(" \t"))]


def _decompress_gzip(body: bytes) -> bytes:
    """A gzip stream is a series of members (RFC 1952, section 2.2)."""
    content = bytearray()
    for _ in range(_MAX_GZIP_MEMBER_COUNT):
        decompressor = zlib.decompressobj(_GZIP_WINDOW_BITS)
        try:
            content += decompressor.decompress(body, MAX_BODY_SIZE_BYTES + 1 - len(content))
        except zlib.error:
            raise create_broken_body_error() from None
        validate_body_size(len(content))
        if not decompressor.eof:
            raise create_broken_body_error()
        if not (body := decompressor.unused_data):
            return bytes(content)
    raise ProblemError(
        ErrorCode.BODY_TOO_LARGE, f"the body has over {_MAX_GZIP_MEMBER_COUNT} gzip members"
    )
