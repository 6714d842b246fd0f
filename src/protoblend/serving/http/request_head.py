"""The rules of RFC 9110 and RFC 9112 for a request's head that the parser does not enforce."""

import re
from http import HTTPStatus

from protoblend.serving.http.inputs import split_list

_MAX_LENGTH_DIGIT_COUNT = 64
# Repeated fields are joined by a comma, which this does not match.
_HOST = re.compile(rb"(\[[\w.:%~-]+\]|[\w.~%!$&'()*+;=-]*)(:[0-9]*)?[ \t]*")


class InvalidRequestError(Exception):
    """Ends the connection, with the message as a plain-text response."""

    def __init__(self, message: str, status: HTTPStatus = HTTPStatus.BAD_REQUEST) -> None:
        super().__init__(message)
        self.status = status


def validate_head(method: bytes, version: str, headers: dict[bytes, bytes]) -> None:
    """Raises `InvalidRequestError`. The names in `headers` are in lower case."""
    if version not in ("1.0", "1.1"):
        raise InvalidRequestError(
            f"The HTTP version is {version}; expected 1.1 or 1.0",
            HTTPStatus.HTTP_VERSION_NOT_SUPPORTED,
        )
    host = headers.get(b"host", b"" if version == "1.0" else None)
    if host is None or not _HOST.fullmatch(host):
        raise InvalidRequestError("The request needs exactly one Host header, as HOST[:PORT]")
    if method == b"CONNECT":
        raise InvalidRequestError("CONNECT is not supported", HTTPStatus.NOT_IMPLEMENTED)
    # The parser accepts any number of leading zeros, but `int` does not.
    if len(headers.get(b"content-length", b"")) > _MAX_LENGTH_DIGIT_COUNT:
        raise InvalidRequestError(f"Content-Length has over {_MAX_LENGTH_DIGIT_COUNT} digits")
    if b"transfer-encoding" in headers:
        codings = split_list(headers[b"transfer-encoding"].decode("latin-1"))
        if version == "1.0" or codings[-1:] != ["chunked"]:
            raise InvalidRequestError("Transfer-Encoding needs HTTP/1.1, and must end with chunked")
        if len(codings) > 1:
            raise InvalidRequestError(
                "Transfer-Encoding must be chunked alone; compress with Content-Encoding: gzip",
                HTTPStatus.NOT_IMPLEMENTED,
            )


def encode_head(method: bytes, url: bytes, version: str, headers: dict[bytes, bytes]) -> bytes:
    lines = b"".join(b"%b: %b\r\n" % header for header in headers.items())
    return b"%b %b HTTP/%b\r\n%b\r\n" % (method, url, version.encode(), lines)
