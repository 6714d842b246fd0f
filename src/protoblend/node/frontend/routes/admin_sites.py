"""Admin routes for sites. `protocol/admin.py` lists them."""

import asyncio

from aiohttp import web

from protoblend.commit_log.commands import ChangeSites
from protoblend.node.frontend import context
from protoblend.node.frontend.authentication import SiteCredential
from protoblend.node.monitoring.explanation import explain_site, summarize_site
from protoblend.protocol.admin import SiteChange
from protoblend.protocol.identifiers import validate_identifier
from protoblend.replication.follower import POLL_INTERVAL_SECONDS

routes = web.RouteTableDef()


@routes.get("/v1/admin/sites")
async def list_sites(request: web.Request) -> web.Response:
    node = await context.authorize_admin(request)
    state = await node.follower.synchronize()
    summaries = [summarize_site(state, site_id) for site_id in sorted(state.sites)]
    return context.create_response(request, summaries)


@routes.post("/v1/admin/sites")
async def change_sites(request: web.Request) -> web.Response:
    node = await context.authorize_admin(request)
    change = await context.read_message(request, SiteChange)
    for site_id in change.site_ids:
        validate_identifier("site_id", site_id)
    await node.follower.submit_or_raise(ChangeSites(action=change.action, site_ids=change.site_ids))
    tokens = {}
    if change.action in ("enroll", "rotate"):
        sites = node.follower.state.sites
        for site_id in change.site_ids:
            credential = SiteCredential(site_id, sites[site_id].token_generation)
            tokens[site_id] = node.tokens.create_site_token(credential)
    if change.action in ("revoke", "rotate"):
        # Answer only when every healthy node has polled the log and refuses the old token.
        await asyncio.sleep(2 * POLL_INTERVAL_SECONDS)
    return context.create_response(request, tokens)


@routes.get("/v1/admin/sites/{site_id}/explanation")
async def get_explanation(request: web.Request) -> web.Response:
    node = await context.authorize_admin(request)
    explanation = await explain_site(node, request.match_info["site_id"])
    return context.create_response(request, explanation)
