"""Helpers for route handlers: audit entries, request bodies and responses."""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterable, Awaitable, Callable, Mapping, Sequence
from typing import TypeVar

import msgspec
from aiohttp import StreamReader, hdrs, web
from aiohttp.http import HttpProcessingError

from protoblend.control.archive.checkpointer import Checkpointer
from protoblend.control.consensus.follower import LogFollower
from protoblend.control.state.commands import AuditRecord
from protoblend.protocol.errors import ErrorCode, ProblemError
from protoblend.protocol.limits import BODY_TIMEOUT_SECONDS, MAX_BODY_SIZE_BYTES
from protoblend.protocol.messages import MSGPACK_MEDIA_TYPE
from protoblend.serving.access.authentication import OperatorCredential
from protoblend.serving.access.changes import ChangeRequest
from protoblend.serving.http import inputs
from protoblend.serving.http.inputs import parse_integer as parse_integer
from protoblend.serving.http.responses import choose_media_type, encode_message

_Message = TypeVar("_Message")

_WRITE_SIZE_BYTES = 1 << 20
OPERATOR = web.RequestKey("operator", OperatorCredential)
CHANGE = web.RequestKey("change", ChangeRequest)
# Checks the operator's token again. Raises `ProblemError`.
REAUTHORIZE: "web.RequestKey[Callable[[], Awaitable[OperatorCredential]]]" = web.RequestKey(
    "reauthorize"
)
# Of a route that changes sites, settings or operators.
CHANGE_QUERY = ("revision", "change_id")
CHANGE_ERRORS = (ErrorCode.CHANGE_REFUSED, ErrorCode.REVISION_CONFLICT, ErrorCode.INVALID_PARAMETER)


def create_audit_entry(request: web.Request, action: str, detail: str = "") -> AuditRecord:
    return AuditRecord(time.time(), request[OPERATOR].name, action, detail)


async def confirm_revocation(follower: LogFollower, checkpointer: Checkpointer) -> None:
    """Return when every live node has applied a change of tokens, and a restore would find it.

    Any other node reads the commit log before it next grants a request.
    """
    failure = await confirm_addition(follower, checkpointer)
    if failure is not None:
        detail = f"the change has taken effect, but no checkpoint has it yet: {failure.detail}"
        raise ProblemError(failure.code, detail)


async def confirm_addition(
    follower: LogFollower, checkpointer: Checkpointer
) -> ProblemError | None:
    """Like `confirm_revocation`, but return the failure to store a checkpoint.

    The answer to a change that withdraws no token must not be lost, because it has the new token.
    """

    async def store_checkpoint() -> ProblemError | None:
        try:
            await checkpointer.store_checkpoint()
        except ProblemError as error:
            return error
        return None

    return (await asyncio.gather(follower.announce_entries(), store_checkpoint()))[1]


async def read_body(request: web.Request) -> bytes:
    inputs.validate_body_size(request.content_length or 0)
    try:
        body = await _read_content(request.content)
    except TimeoutError:
        raise inputs.create_body_timeout_error() from None
    except (web.RequestPayloadError, HttpProcessingError, ConnectionError):
        raise inputs.create_broken_body_error() from None
    if REAUTHORIZE in request:
        # The operator may have been removed while the body arrived.
        await request[REAUTHORIZE]()
    return inputs.decode_body(body, request.headers.get(hdrs.CONTENT_ENCODING, "identity"))


async def _read_content(content: StreamReader) -> bytes:
    """Stop once past the limit. `request.read` would keep the body until the next request."""
    if content.is_eof():
        return content.read_nowait()
    try:
        async with asyncio.timeout(BODY_TIMEOUT_SECONDS):
            return await content.readexactly(MAX_BODY_SIZE_BYTES + 1)
    except asyncio.IncompleteReadError as end_of_body:
        return end_of_body.partial


async def read_message(request: web.Request, message_type: type[_Message]) -> _Message:
    return inputs.decode_message(await read_body(request), request.content_type, message_type)


def parse_query(request: web.Request, query_type: type[_Message]) -> _Message:
    try:
        return msgspec.convert(dict(request.query), query_type, strict=False)
    except msgspec.ValidationError as error:
        raise ProblemError(ErrorCode.INVALID_PARAMETER, str(error)[:300]) from None


def create_response(
    request: web.Request, message: object, status: int = 200, headers: Mapping[str, str] = {}
) -> web.Response:
    media_type = choose_media_type(request.headers.get(hdrs.ACCEPT, ""))
    body = encode_message(message, media_type)
    return web.Response(body=body, status=status, content_type=media_type, headers=headers)


async def send_list(
    request: web.Request, batches: AsyncIterable[Sequence[object]]
) -> web.StreamResponse:
    """Send one array of all items, without encoding or copying the whole of it in one step."""
    media_type = choose_media_type(request.headers.get(hdrs.ACCEPT, ""))
    is_msgpack = media_type == MSGPACK_MEDIA_TYPE
    parts: list[bytes] = []
    item_count = 0
    async for batch in batches:
        if is_msgpack:
            parts.append(b"".join(map(msgspec.msgpack.encode, batch)))
        elif batch:
            parts.append((b"," if parts else b"") + msgspec.json.encode(batch)[1:-1])
        item_count += len(batch)
    # 0xdd starts a MessagePack array with a 32-bit length.
    parts = [b"\xdd" + item_count.to_bytes(4), *parts] if is_msgpack else [b"[", *parts, b"]"]
    return await send_parts(request, parts, media_type)


async def send_parts(
    request: web.Request, parts: list[bytes], media_type: str
) -> web.StreamResponse:
    response = web.StreamResponse()
    response.content_type, response.content_length = media_type, sum(map(len, parts))
    with contextlib.suppress(ConnectionError):
        await response.prepare(request)
        for part in parts:
            for start in range(0, len(part), _WRITE_SIZE_BYTES):
                await response.write(part[start : start + _WRITE_SIZE_BYTES])
                await asyncio.sleep(0)
    return response


def create_msgpack_response(message: object) -> web.Response:
    return web.Response(body=msgspec.msgpack.encode(message), content_type=MSGPACK_MEDIA_TYPE)
