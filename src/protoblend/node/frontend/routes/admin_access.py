"""Admin routes for operators, secrets and the audit log. `protocol/admin.py` lists them."""

from aiohttp import web

from protoblend.node.frontend import context
from protoblend.protocol.admin import NewOperator, OperatorSummary, OperatorToken
from protoblend.protocol.identifiers import validate_identifier
from protoblend.protocol.tokens import ADMIN_NAME, create_operator_token

routes = web.RouteTableDef()


@routes.get("/v1/admin/operators")
async def list_operators(request: web.Request) -> web.Response:
    node = await context.authorize_admin(request)
    summaries = [
        OperatorSummary(name, operator.role, operator.created_at)
        for name, operator in sorted(node.follower.state.operators.items())
    ]
    return context.create_response(request, summaries or [OperatorSummary(ADMIN_NAME, "admin")])


@routes.post("/v1/admin/operators")
async def add_operator(request: web.Request) -> web.Response:
    node = await context.authorize_admin(request)
    operator = await context.read_message(request, NewOperator)
    validate_identifier("name", operator.name)
    token = operator.token or create_operator_token()
    audit = context.create_audit_entry(
        request, "operators add", f"{operator.name} ({operator.role})"
    )
    await node.issuer.set_operator(
        request[context.OPERATOR], operator.name, operator.role, token, audit, is_new=True
    )
    return context.create_response(request, OperatorToken(token))


@routes.delete("/v1/admin/operators/{name}")
async def remove_operator(request: web.Request) -> web.Response:
    node = await context.authorize_admin(request)
    name = request.match_info["name"]
    audit = context.create_audit_entry(request, "operators remove", name)
    await node.issuer.remove_operator(request[context.OPERATOR], name, audit)
    await context.confirm_withdrawal(node)
    return web.Response(status=204)


@routes.put("/v1/admin/secrets/admin")
async def rotate_admin_token(request: web.Request) -> web.Response:
    node = await context.authorize_admin(request)
    token = (await context.read_message(request, OperatorToken)).token
    audit = context.create_audit_entry(request, "secrets rotate admin")
    await node.issuer.set_operator(
        request[context.OPERATOR], ADMIN_NAME, "admin", token, audit, is_new=False
    )
    await context.confirm_withdrawal(node)
    return web.Response(status=204)


@routes.post("/v1/admin/secrets/sites")
async def rotate_site_key(request: web.Request) -> web.Response:
    node = await context.authorize_admin(request)
    audit = context.create_audit_entry(request, "secrets rotate sites")
    await node.issuer.rotate_site_key(request[context.OPERATOR], audit)
    return web.Response(status=204)


@routes.get("/v1/admin/audit")
async def list_audit_entries(request: web.Request) -> web.Response:
    node = await context.authorize_admin(request)
    return context.create_response(request, node.follower.state.audit_log)
