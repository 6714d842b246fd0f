"""Admin routes for nodes, settings and versions."""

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
from protoblend.commit_log.state import merge_settings
from protoblend.commit_log.voters import get_majority_size
from protoblend.membership.upgrades import Upgrader
from protoblend.node.http.operations import Operation
from protoblend.node.state.rounds.owners import Owners
from protoblend.node.state.routes import context
from protoblend.node.state.views.status import StatusReader
from protoblend.protocol.admin import ClusterVersions, NodeStatus
from protoblend.protocol.errors import ErrorCode, ProblemError
from protoblend.protocol.identifiers import validate_identifier
from protoblend.protocol.rounds import RoundSettings
from protoblend.replication.follower import LogFollower


class ClusterRoutes:
    def __init__(
        self, follower: LogFollower, status: StatusReader, upgrader: Upgrader, owners: Owners
    ) -> None:
        self._follower = follower
        self._status = status
        self._upgrader = upgrader
        self._owners = owners

    @Operation(
        "GET /v1/admin/status",
        "Get this node's view of the cluster",
        {200: NodeStatus},
        token="viewer",
        needs_quorum=False,
    )
    async def get_status(self, request: web.Request) -> web.Response:
        return context.create_response(request, self._status.read_status())

    @Operation("GET /v1/admin/settings", "Get the settings", {200: RoundSettings}, token="viewer")
    async def get_settings(self, request: web.Request) -> web.Response:
        return context.create_response(request, (await self._follower.synchronize()).settings)

    @Operation(
        "PATCH /v1/admin/settings",
        "Change the given settings from the next round on; omitted fields keep their values",
        {200: RoundSettings},
        request=RoundSettings,
        errors=(ErrorCode.CHANGE_REFUSED,),
    )
    async def update_settings(self, request: web.Request) -> web.Response:
        changes = await context.read_message(request, dict[str, Any])
        detail = ", ".join(f"{name}={value}" for name, value in changes.items())
        audit = context.create_audit_entry(request, "settings set", detail)
        request_id = create_request_id()
        if changes.get("algorithm_version") == "auto":
            del changes["algorithm_version"]
            request_id = UNPIN_REQUEST_PREFIX + request_id
        try:
            settings = merge_settings((await self._follower.synchronize()).settings, changes)
            validate_parameters(settings.strategy, settings.parameters, settings.algorithm_version)
        except (msgspec.ValidationError, ValueError) as error:
            raise ProblemError(ErrorCode.INVALID_PARAMETER, str(error)[:300]) from None
        if "algorithm_version" in changes:
            _require_algorithm_version(
                await self._upgrader.get_versions(), settings.algorithm_version
            )
            request_id = PIN_REQUEST_PREFIX + request_id
        if "parameters" in changes:
            # They are valid for this strategy only, which a concurrent request may change.
            changes["strategy"] = settings.strategy
        await self._follower.submit_or_raise(
            ChangeSettings(changes=changes, request_id=request_id, audit=audit)
        )
        return context.create_response(request, self._follower.state.settings)

    @Operation(
        "GET /v1/admin/versions",
        "Get the feature level and algorithm version in use, and those that each node supports",
        {200: ClusterVersions},
        token="viewer",
    )
    async def get_versions(self, request: web.Request) -> web.Response:
        await self._follower.synchronize()
        return context.create_response(request, await self._upgrader.get_versions())

    @Operation(
        "DELETE /v1/admin/nodes/{name}",
        "Start to remove a node",
        {202: None},
        errors=(ErrorCode.CHANGE_REFUSED,),
    )
    async def remove_node(self, request: web.Request) -> web.Response:
        name = request.match_info["name"]
        validate_identifier("name", name)
        state = self._follower.state
        membership = state.membership
        audit = context.create_audit_entry(request, "nodes remove", name)
        if name in membership.all_voters:
            remaining = membership.voters.keys() - {name}
            ready_count = len(remaining & self._owners.serving_nodes.keys())
            if remaining and ready_count < get_majority_size(len(remaining)):
                raise ProblemError(
                    ErrorCode.CHANGE_REFUSED,
                    f"only {ready_count} of the {len(remaining)} remaining aggregators are ready",
                )
            await self._follower.submit_or_raise(
                RemoveVoter(epoch=membership.epoch, name=name, audit=audit)
            )
        elif name not in membership.removed_names:
            await self._follower.submit_or_raise(RemoveWorker(name=name, audit=audit))
        return web.Response(status=202)


def _require_algorithm_version(versions: ClusterVersions, version: int) -> None:
    for name, supported in versions.nodes.items():
        if version > (supported or versions.current).algorithm_version:
            reason = f"supports up to {supported.algorithm_version}" if supported else "is down"
            raise ProblemError(
                ErrorCode.INVALID_PARAMETER, f"algorithm_version is {version}; node {name} {reason}"
            )
