"""Admin routes for sites. `protocol/admin.py` lists them."""

import msgspec
from aiohttp import web

from protoblend.commit_log.commands import ChangeSites, DeleteSites
from protoblend.node.frontend import context
from protoblend.node.monitoring import inventory
from protoblend.node.monitoring.explanation import explain_site
from protoblend.protocol.admin import AuditEntry, SiteChange, SiteFilter, SiteSelection
from protoblend.protocol.errors import ErrorCode, ProblemError
from protoblend.protocol.identifiers import validate_identifier

routes = web.RouteTableDef()

_MAX_AUDITED_SITE_COUNT = 50


@routes.get("/v1/admin/sites")
async def list_sites(request: web.Request) -> web.StreamResponse:
    node = await context.authorize_viewer(request)
    try:
        site_filter = msgspec.convert(dict(request.query), SiteFilter, strict=False)
    except msgspec.ValidationError as error:
        raise ProblemError(ErrorCode.INVALID_PARAMETER, str(error)[:300]) from None
    batches = inventory.iterate_sites(await node.follower.synchronize(), site_filter)
    return await context.send_list(request, batches)


@routes.post("/v1/admin/sites")
async def change_sites(request: web.Request) -> web.Response:
    node = await context.authorize_admin(request)
    change = await context.read_message(request, SiteChange)
    audit = _create_audit_entry(request, change.action, change.site_ids)
    tokens = {}
    if change.action in ("enroll", "rotate"):
        tokens = await node.issuer.issue_site_tokens(request[context.OPERATOR], change, audit)
    else:
        await node.follower.submit_or_raise(
            ChangeSites(action=change.action, site_ids=change.site_ids, audit=audit)
        )
    if change.action in ("revoke", "rotate"):
        await context.confirm_withdrawal(node)
    return context.create_response(request, tokens)


@routes.post("/v1/admin/site-deletions")
async def delete_sites(request: web.Request) -> web.Response:
    node = await context.authorize_admin(request)
    site_ids = (await context.read_message(request, SiteSelection)).site_ids
    audit = _create_audit_entry(request, "delete", site_ids)
    deletion = inventory.forecast_expiry(node.follower.state, site_ids)
    await node.follower.submit_or_raise(DeleteSites(site_ids=site_ids, audit=audit))
    await context.confirm_withdrawal(node)
    return context.create_response(request, deletion)


@routes.get("/v1/admin/sites/{site_id}/explanation")
async def get_explanation(request: web.Request) -> web.Response:
    node = await context.authorize_viewer(request)
    after_round = context.parse_integer("after", request.query.get("after", "0"), minimum=-1)
    peer_offset = context.parse_integer("offset", request.query.get("offset", "0"))
    explanation = await explain_site(node, request.match_info["site_id"], after_round, peer_offset)
    return context.create_response(request, explanation)


def _create_audit_entry(request: web.Request, action: str, site_ids: list[str]) -> AuditEntry:
    """Raises `ProblemError` for an invalid identifier."""
    for site_id in site_ids:
        validate_identifier("site_id", site_id)
    detail = ", ".join(site_ids[:_MAX_AUDITED_SITE_COUNT])
    if len(site_ids) > _MAX_AUDITED_SITE_COUNT:
        detail += f" and {len(site_ids) - _MAX_AUDITED_SITE_COUNT} more"
    return context.create_audit_entry(request, f"sites {action}", detail)
