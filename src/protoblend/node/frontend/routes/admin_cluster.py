"""Admin routes for nodes, settings and backups. `protocol/admin.py` lists them."""

import asyncio
from typing import Any

import msgspec
from aiohttp import web

from protoblend.aggregation import validate_parameters
from protoblend.commit_log.commands import (
    PIN_REQUEST_PREFIX,
    UNPIN_REQUEST_PREFIX,
    ChangeSettings,
    RemoveVoter,
    RemoveWorker,
    create_request_id,
)
from protoblend.commit_log.snapshots import iterate_state_chunks
from protoblend.commit_log.state import merge_settings
from protoblend.commit_log.voters import get_majority_size
from protoblend.node.frontend import context
from protoblend.node.monitoring.status import create_node_status
from protoblend.protocol.admin import ClusterVersions
from protoblend.protocol.errors import ErrorCode, ProblemError
from protoblend.protocol.identifiers import validate_identifier
from protoblend.protocol.messages import MSGPACK_MEDIA_TYPE
from protoblend.replication.replica import ReadRequest
from protoblend.runtime.tasks import iterate_batches

routes = web.RouteTableDef()


@routes.get("/v1/admin/status")
async def get_status(request: web.Request) -> web.Response:
    node = await context.authorize_viewer(request)
    return context.create_response(request, create_node_status(node))


@routes.get("/v1/admin/settings")
async def get_settings(request: web.Request) -> web.Response:
    node = await context.authorize_viewer(request)
    return context.create_response(request, (await node.follower.synchronize()).settings)


@routes.patch("/v1/admin/settings")
async def update_settings(request: web.Request) -> web.Response:
    node = await context.authorize_admin(request)
    changes = await context.read_message(request, dict[str, Any])
    detail = ", ".join(f"{name}={value}" for name, value in changes.items())
    audit = context.create_audit_entry(request, "settings set", detail)
    request_id = create_request_id()
    if changes.get("algorithm_version") == "auto":
        del changes["algorithm_version"]
        request_id = UNPIN_REQUEST_PREFIX + request_id
    try:
        settings = merge_settings((await node.follower.synchronize()).settings, changes)
        validate_parameters(settings.strategy, settings.parameters, settings.algorithm_version)
    except (msgspec.ValidationError, ValueError) as error:
        raise ProblemError(ErrorCode.INVALID_PARAMETER, str(error)[:300]) from None
    if "algorithm_version" in changes:
        _require_algorithm_version(await node.upgrader.get_versions(), settings.algorithm_version)
        request_id = PIN_REQUEST_PREFIX + request_id
    if "parameters" in changes:
        # They are valid for this strategy only, which a concurrent request may change.
        changes["strategy"] = settings.strategy
    await node.follower.submit_or_raise(
        ChangeSettings(changes=changes, request_id=request_id, audit=audit)
    )
    return context.create_response(request, node.follower.state.settings)


def _require_algorithm_version(versions: ClusterVersions, version: int) -> None:
    for name, supported in versions.nodes.items():
        if version > (supported or versions.current).algorithm_version:
            reason = f"supports up to {supported.algorithm_version}" if supported else "is down"
            raise ProblemError(
                ErrorCode.INVALID_PARAMETER, f"algorithm_version is {version}; node {name} {reason}"
            )


@routes.get("/v1/admin/versions")
async def get_versions(request: web.Request) -> web.Response:
    node = await context.authorize_viewer(request)
    await node.follower.synchronize()
    return context.create_response(request, await node.upgrader.get_versions())


@routes.delete("/v1/admin/nodes/{name}")
async def remove_node(request: web.Request) -> web.Response:
    node = await context.authorize_admin(request)
    name = request.match_info["name"]
    validate_identifier("name", name)
    state = node.follower.state
    membership = state.membership
    audit = context.create_audit_entry(request, "nodes remove", name)
    if name in membership.all_voters:
        remaining = membership.voters.keys() - {name}
        ready_count = len(remaining & node.owners.serving_nodes.keys())
        if remaining and ready_count < get_majority_size(len(remaining)):
            raise ProblemError(
                ErrorCode.CHANGE_REFUSED,
                f"only {ready_count} of the {len(remaining)} remaining aggregators are ready",
            )
        await node.follower.submit_or_raise(
            RemoveVoter(epoch=membership.epoch, name=name, audit=audit)
        )
    elif state.feature_level == 1:
        node.upgrader.forget_node(name)
    elif name not in membership.removed_names:
        await node.follower.submit_or_raise(RemoveWorker(name=name, audit=audit))
    return web.Response(status=202)


@routes.get("/v1/admin/snapshot")
async def get_snapshot(request: web.Request) -> web.Response:
    node = await context.authorize_admin(request)
    chunks = iterate_state_chunks(await node.follower.synchronize())
    parts = [chunk async for batch in iterate_batches(chunks, 1) for chunk in batch]
    body = await asyncio.to_thread(b"".join, parts)
    return web.Response(body=body, content_type=MSGPACK_MEDIA_TYPE)


@routes.post("/v1/admin/records")
async def read_records(request: web.Request) -> web.Response:
    node = await context.authorize_admin(request)
    message = await context.read_message(request, ReadRequest)
    records = await node.reader.read_intact_records(message.key, message.digests)
    return context.create_msgpack_response(
        [records[key] for key in message.digests if key in records]
    )
