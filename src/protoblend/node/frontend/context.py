"""What every route needs: the node, the caller's identity, parameters, bodies and responses."""

import asyncio
import re
import time
import zlib
from collections.abc import Mapping
from typing import TypeVar

import msgspec
from aiohttp import StreamReader, hdrs, web
from aiohttp.http import HttpProcessingError

from protoblend.node.access.authentication import Credential, OperatorCredential, SiteCredential
from protoblend.node.node import Node
from protoblend.protocol.admin import AuditEntry
from protoblend.protocol.errors import ErrorCode, ProblemError
from protoblend.protocol.limits import MAX_BODY_SIZE_BYTES, MAX_INTEGER
from protoblend.protocol.messages import JSON_MEDIA_TYPE, MSGPACK_MEDIA_TYPE
from protoblend.replication.follower import POLL_INTERVAL_SECONDS

_Message = TypeVar("_Message")

NODE = web.AppKey("node", Node)
AUTHENTICATED_CONNECTIONS = web.AppKey("authenticated_connections", set[web.RequestHandler])
OPERATOR = web.RequestKey("operator", OperatorCredential)

_BODY_TIMEOUT_SECONDS = 30.0
_GZIP_WINDOW_BITS = 16 + zlib.MAX_WBITS
_INTEGER = re.compile(r"-?[0-9]{1,16}")


async def authenticate(request: web.Request) -> Credential:
    """Return the caller's current credential. Raises `ProblemError`."""
    authorization = request.headers.get(hdrs.AUTHORIZATION, "")
    credential = await request.app[NODE].authenticator.authenticate(authorization)
    request.app[AUTHENTICATED_CONNECTIONS].add(request.protocol)
    return credential


async def authorize_site(request: web.Request) -> SiteCredential:
    """Require the token of the site in the path."""
    credential = await authenticate(request)
    site_id = request.match_info["site_id"]
    if not isinstance(credential, SiteCredential) or credential.site_id != site_id:
        raise ProblemError(ErrorCode.FORBIDDEN, "this path needs the token of its own site")
    return credential


async def authorize_viewer(request: web.Request) -> Node:
    """Require any operator's token. A node without a quorum goes by what it last knew."""
    credential = await authenticate(request)
    if not isinstance(credential, OperatorCredential):
        raise ProblemError(ErrorCode.FORBIDDEN, "this path needs an operator's token")
    request[OPERATOR] = credential
    return request.app[NODE]


async def authorize_admin(request: web.Request, *, needs_quorum: bool = True) -> Node:
    """Require an admin's token that is valid at the head of the commit log."""
    node = await authorize_viewer(request)
    operator = request[OPERATOR]
    if operator.role != "admin":
        raise ProblemError(
            ErrorCode.FORBIDDEN, f"this path needs an admin; {operator.name} is a {operator.role}"
        )
    if needs_quorum:
        await node.follower.synchronize()
        node.authenticator.require_current(operator)
    return node


def create_audit_entry(request: web.Request, action: str, detail: str = "") -> AuditEntry:
    return AuditEntry(time.time(), request[OPERATOR].name, action, detail)


async def wait_for_other_nodes() -> None:
    """Return when every healthy node has polled the log, and so refuses a withdrawn token."""
    await asyncio.sleep(2 * POLL_INTERVAL_SECONDS)


def parse_integer(name: str, text: str, minimum: int = 0) -> int:
    if not _INTEGER.fullmatch(text) or not minimum <= int(text) <= MAX_INTEGER:
        raise ProblemError(
            ErrorCode.INVALID_PARAMETER,
            f"{name} is {text[:40]!r}; expected an integer from {minimum} to {MAX_INTEGER}",
        )
    return int(text)


async def read_body(request: web.Request) -> bytes:
    try:
        if (request.content_length or 0) <= MAX_BODY_SIZE_BYTES:
            body = await _read_content(request.content)
            if hdrs.CONTENT_ENCODING in request.headers and len(body) <= MAX_BODY_SIZE_BYTES:
                body = _decompress_body(body, request.headers[hdrs.CONTENT_ENCODING].lower())
            if len(body) <= MAX_BODY_SIZE_BYTES:
                return body
    except TimeoutError:
        raise ProblemError(
            ErrorCode.REQUEST_TIMEOUT, f"the body did not arrive in {_BODY_TIMEOUT_SECONDS:g} s"
        ) from None
    except (web.RequestPayloadError, HttpProcessingError, ConnectionError, zlib.error):
        raise ProblemError(
            ErrorCode.MALFORMED_BODY, "the body is truncated, or its encoding is invalid"
        ) from None
    raise ProblemError(
        ErrorCode.BODY_TOO_LARGE, f"the body exceeds the limit of {MAX_BODY_SIZE_BYTES} bytes"
    )


async def _read_content(content: StreamReader) -> bytes:
    """Stop once past the limit. `request.read` would keep the body until the next request."""
    if content.is_eof():
        return content.read_nowait()
    try:
        async with asyncio.timeout(_BODY_TIMEOUT_SECONDS):
            return await content.readexactly(MAX_BODY_SIZE_BYTES + 1)
    except asyncio.IncompleteReadError as end_of_body:
        return end_of_body.partial


def _decompress_body(body: bytes, encoding: str) -> bytes:
    """Return at most one byte more than the limit."""
    if encoding == "identity":
        return body
    if encoding != "gzip":
        raise ProblemError(
            ErrorCode.UNSUPPORTED_MEDIA_TYPE, f"Content-Encoding {encoding[:40]!r} must be gzip"
        )
    decompressor = zlib.decompressobj(_GZIP_WINDOW_BITS)
    body = decompressor.decompress(body, MAX_BODY_SIZE_BYTES + 1)
    if len(body) <= MAX_BODY_SIZE_BYTES and (not decompressor.eof or decompressor.unused_data):
        raise zlib.error("expected exactly one complete gzip member")
    return body


async def read_message(request: web.Request, message_type: type[_Message]) -> _Message:
    body = await read_body(request)
    try:
        if request.content_type == MSGPACK_MEDIA_TYPE:
            return msgspec.msgpack.decode(body, type=message_type)
        return msgspec.json.decode(body, type=message_type)
    except msgspec.ValidationError as error:
        raise ProblemError(ErrorCode.INVALID_PARAMETER, str(error)[:300]) from None
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise ProblemError(ErrorCode.MALFORMED_BODY, f"request body: {error}") from None


def get_response_media_type(request: web.Request) -> str:
    is_msgpack = MSGPACK_MEDIA_TYPE in request.headers.get(hdrs.ACCEPT, "")
    return MSGPACK_MEDIA_TYPE if is_msgpack else JSON_MEDIA_TYPE


def create_response(
    request: web.Request, message: object, status: int = 200, headers: Mapping[str, str] = {}
) -> web.Response:
    media_type = get_response_media_type(request)
    codec = msgspec.msgpack if media_type == MSGPACK_MEDIA_TYPE else msgspec.json
    body = codec.encode(message)
    return web.Response(body=body, status=status, content_type=media_type, headers=headers)


def create_msgpack_response(message: object) -> web.Response:
    return web.Response(body=msgspec.msgpack.encode(message), content_type=MSGPACK_MEDIA_TYPE)
