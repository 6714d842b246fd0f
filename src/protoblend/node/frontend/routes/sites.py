"""The routes that sites call."""

import math

from aiohttp import hdrs, web

from protoblend.node.access.authentication import SiteCredential
from protoblend.node.frontend import context
from protoblend.node.ingest.uploads import Acknowledgement, UploadKey
from protoblend.node.node import Node
from protoblend.protocol.blends import encode_blend
from protoblend.protocol.errors import ErrorCode, ProblemError
from protoblend.protocol.limits import MAX_WAIT_SECONDS
from protoblend.protocol.messages import HIGHEST_SEQUENCE_HEADER, OWNERS_HEADER

_UPLOAD_PATH = "/v1/sites/{site_id}/rounds/{round}/uploads/{sequence}"

routes = web.RouteTableDef()


class _BlendResponse(web.Response):
    """Frees its body once sent, because an idle connection keeps its last response."""

    async def write_eof(self, data: bytes = b"") -> None:
        await super().write_eof(data)
        self.body = None


@routes.get("/v1/rounds/current")
async def get_current_round(request: web.Request) -> web.Response:
    node = request.app[context.NODE]
    credential = await context.authenticate(request)
    state = await node.follower.synchronize()
    headers = {}
    if isinstance(credential, SiteCredential):
        headers = _create_owner_headers(node, credential.site_id)
        if receipts := state.open_round.get_site_receipts(credential.site_id):
            headers[HIGHEST_SEQUENCE_HEADER] = str(max(receipts))
    return context.create_response(request, node.clock.get_current_round(), headers=headers)


@routes.put(_UPLOAD_PATH)
async def put_upload(request: web.Request) -> web.Response:
    key = await _parse_upload_key(request)
    body = await context.read_body(request)
    ingest = request.app[context.NODE].ingest
    acknowledgement = await ingest.put_upload(key, body, request.content_type)
    return _create_receipt_response(request, acknowledgement)


@routes.get(_UPLOAD_PATH)
async def get_receipt(request: web.Request) -> web.Response:
    key = await _parse_upload_key(request)
    acknowledgement = await request.app[context.NODE].ingest.get_receipt(key)
    return _create_receipt_response(request, acknowledgement)


@routes.get("/v1/sites/{site_id}/blend")
async def get_blend(request: web.Request) -> web.Response:
    node = request.app[context.NODE]
    credential = await context.authorize_site(request)
    after = context.parse_integer("after", request.query.get("after", "0"), minimum=-1)
    wait_seconds = _parse_wait(request.query.get("wait", "0"))
    blend = await node.delivery.wait_for_blend(credential.site_id, after, wait_seconds)
    node.authenticator.require_current(credential)
    headers = _create_owner_headers(node, credential.site_id)
    if blend is None:
        return web.Response(status=204, headers=headers)
    media_type = context.get_response_media_type(request)
    body = encode_blend(blend, media_type)
    return _BlendResponse(body=body, content_type=media_type, headers=headers)


async def _parse_upload_key(request: web.Request) -> UploadKey:
    credential = await context.authorize_site(request)
    return UploadKey(
        credential.site_id,
        context.parse_integer("round", request.match_info["round"]),
        context.parse_integer("sequence", request.match_info["sequence"]),
    )


def _parse_wait(text: str) -> float:
    try:
        wait_seconds = float(text)
    except ValueError:
        wait_seconds = math.nan
    if not 0 <= wait_seconds < math.inf:
        raise ProblemError(
            ErrorCode.INVALID_PARAMETER, f"wait is {text[:40]!r}; expected 0 or more seconds"
        )
    return min(wait_seconds, MAX_WAIT_SECONDS)


def _create_receipt_response(request: web.Request, result: Acknowledgement) -> web.Response:
    headers = {HIGHEST_SEQUENCE_HEADER: str(result.highest_sequence)}
    return context.create_response(request, result.receipt, 201 if result.is_new else 200, headers)


def _create_owner_headers(node: Node, site_id: str) -> dict[str, str]:
    urls = [owner.address.url for owner in node.owners.get_owners(site_id)]
    return {OWNERS_HEADER: ", ".join(urls), hdrs.CACHE_CONTROL: "no-store"}
