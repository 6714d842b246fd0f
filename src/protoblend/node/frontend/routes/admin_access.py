"""Admin routes for operators, secrets and the audit log. `protocol/admin.py` lists them."""

import asyncio
import contextlib

from aiohttp import web
from cryptography import x509

from protoblend.commit_log.commands import RecordAudit
from protoblend.config.generations import read_required_generation
from protoblend.config.tls import NodeTls
from protoblend.node.access.node_keys import validate_keys
from protoblend.node.frontend import context
from protoblend.protocol.admin import (
    NewOperator,
    NodeKeys,
    NodeKeyState,
    OperatorSummary,
    OperatorToken,
)
from protoblend.protocol.errors import ErrorCode, ProblemError
from protoblend.protocol.identifiers import validate_identifier
from protoblend.protocol.tokens import ADMIN_NAME, create_operator_token
from protoblend.storage.key_pairs import install_keys

TLS = web.AppKey("tls", NodeTls)
# By then the supervisor has seen a new generation, and the node is unready until etcd enforces it.
_SUPERVISION_DELAY_SECONDS = 0.2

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


@routes.get("/v1/admin/secrets/node")
async def get_node_key_state(request: web.Request) -> web.Response:
    node = await context.authorize_admin(request, needs_quorum=False)
    state = node.follower.current_state if node.follower.failure is None else None
    key_state = NodeKeyState(
        node.name, read_required_generation(node.bundle), state.feature_level if state else None
    )
    return context.create_response(request, key_state)


@routes.put("/v1/admin/secrets/node")
async def set_node_keys(request: web.Request) -> web.Response:
    """Needs no quorum, because a node with outdated keys cannot reach the commit log."""
    node = await context.authorize_admin(request, needs_quorum=False)
    keys = await context.read_message(request, NodeKeys)
    validate_keys(node.bundle, keys)
    certificate = x509.load_pem_x509_certificate(keys.node.certificate.encode())
    with contextlib.suppress(ProblemError):
        detail = f"{node.name}, certificate {certificate.serial_number:x}"
        audit = context.create_audit_entry(request, "secrets rotate nodes", detail)
        await node.follower.submit(RecordAudit(audit=audit))
    try:
        await asyncio.to_thread(install_keys, node.bundle, keys)
    except OSError as error:
        detail = f"node {node.name} cannot write its bundle: {error}"
        raise ProblemError(ErrorCode.CHANGE_REFUSED, detail) from None
    request.app[TLS].reload_changed_files()
    await asyncio.sleep(_SUPERVISION_DELAY_SECONDS)
    return web.Response(status=204)


@routes.get("/v1/admin/audit")
async def list_audit_entries(request: web.Request) -> web.Response:
    node = await context.authorize_admin(request)
    return context.create_response(request, node.follower.state.audit_log)
