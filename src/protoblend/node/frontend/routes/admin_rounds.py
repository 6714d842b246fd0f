"""Admin routes for rounds. `protocol/admin.py` lists them."""

from aiohttp import web

from protoblend.aggregation import PreparedRound
from protoblend.node.compute.inputs import create_blend_expired_error
from protoblend.node.frontend import context
from protoblend.node.monitoring.status import list_round_summaries
from protoblend.node.node import Node
from protoblend.protocol.admin import SiteSelection
from protoblend.protocol.blends import encode_blend
from protoblend.protocol.errors import ErrorCode, ProblemError
from protoblend.protocol.rounds import Manifest
from protoblend.protocol.uploads import compute_digest
from protoblend.storage.segments import SegmentKey

routes = web.RouteTableDef()


@routes.get("/v1/admin/rounds")
async def list_rounds(request: web.Request) -> web.Response:
    node = await context.authorize_viewer(request)
    return context.create_response(request, list_round_summaries(await node.follower.synchronize()))


@routes.post("/v1/admin/rounds/{round}/close")
async def close_round(request: web.Request) -> web.Response:
    node = await context.authorize_admin(request)
    round_number = context.parse_integer("round", request.match_info["round"])
    open_round = (await node.follower.synchronize()).round
    if round_number > open_round:
        raise ProblemError(
            ErrorCode.ROUND_NOT_OPEN, f"round {round_number} is not open yet", open_round=open_round
        )
    audit = context.create_audit_entry(request, "rounds close", str(round_number))
    await node.clock.close_round(round_number, is_scheduled=False, audit=audit)
    return context.create_response(request, node.clock.get_current_round())


@routes.get("/v1/admin/rounds/{round}/manifest")
async def get_manifest(request: web.Request) -> web.Response:
    return context.create_msgpack_response((await _load_closed_round(request))[1])


@routes.post("/v1/admin/rounds/{round}/uploads")
async def get_uploads(request: web.Request) -> web.Response:
    node, round_number, digests = await _select_sites(request)
    records = await node.reader.read_records(SegmentKey("uploads", round_number), digests.values())
    return context.create_msgpack_response({site: records[digests[site]] for site in digests})


@routes.post("/v1/admin/rounds/{round}/blend-digests")
async def get_blend_digests(request: web.Request) -> web.Response:
    node, round_number, digests = await _select_sites(request)

    def compute_blend_digests(prepared: PreparedRound) -> dict[str, str]:
        return {
            blend.site_id: compute_digest(encode_blend(blend)).hex()
            for tile in prepared.split_tiles(digests)
            for blend in prepared.compute_blends(tile)
        }

    blend_digests = await node.blends.run_on_round(round_number, compute_blend_digests)
    return context.create_response(request, blend_digests)


async def _load_closed_round(request: web.Request) -> tuple[Node, Manifest]:
    node = await context.authorize_admin(request)
    round_number = context.parse_integer("round", request.match_info["round"], minimum=1)
    open_round = (await node.follower.synchronize()).round
    if round_number >= open_round:
        raise ProblemError(
            ErrorCode.NOT_FOUND,
            f"round {round_number} is not closed; the open round is {open_round}",
            open_round=open_round,
        )
    return node, await node.archive.get_manifest(round_number)


async def _select_sites(request: web.Request) -> tuple[Node, int, dict[str, bytes]]:
    """Return the round, and the effective upload digest of each selected site that is in it."""
    node, receipts = await _load_closed_round(request)
    round_number = receipts.record.round
    if round_number < node.follower.state.oldest_upload_round:
        raise create_blend_expired_error(round_number)
    digests = {}
    for site_id in (await context.read_message(request, SiteSelection)).site_ids:
        if site_receipts := receipts.get_site_receipts(site_id):
            digests[site_id] = site_receipts[max(site_receipts)]
    return node, round_number, digests
