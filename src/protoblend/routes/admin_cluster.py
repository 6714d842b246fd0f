"""Admin routes for nodes, settings and versions."""

from typing import Any

import msgspec
from aiohttp import web

from protoblend.control.consensus.follower import LogFollower
from protoblend.control.membership.upgrades import Upgrader
from protoblend.control.state.commands import (
    PIN_REQUEST_PREFIX,
    UNPIN_REQUEST_PREFIX,
    ChangeSettings,
    RemoveVoter,
    RemoveWorker,
    create_request_id,
)
from protoblend.control.state.machine import ClusterState, merge_settings
from protoblend.protocol.admin import ChangeRevision, ClusterVersions, NodeStatus
from protoblend.protocol.errors import ErrorCode, ProblemError
from protoblend.protocol.identifiers import validate_identifier
from protoblend.protocol.parameters import select_parameters, validate_parameters
from protoblend.protocol.rounds import RoundSettings
from protoblend.replication.voters import Membership, get_majority_size
from protoblend.reporting.status import StatusReader
from protoblend.routes import context
from protoblend.serving.access.changes import ChangeCommitter
from protoblend.serving.http.operations import Operation


class ClusterRoutes:
    def __init__(
        self,
        follower: LogFollower,
        status: StatusReader,
        upgrader: Upgrader,
        committer: ChangeCommitter,
    ) -> None:
        self._follower = follower
        self._status = status
        self._upgrader = upgrader
        self._committer = committer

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
        query=context.CHANGE_QUERY,
        errors=context.CHANGE_ERRORS,
    )
    async def update_settings(self, request: web.Request) -> web.Response:
        changes = await context.read_message(request, dict[str, Any])
        detail = ", ".join(f"{name}={value}" for name, value in changes.items())
        audit = context.create_audit_entry(request, "settings set", detail)
        prefix = b""
        if changes.get("algorithm_version") == "auto":
            del changes["algorithm_version"]
            prefix = UNPIN_REQUEST_PREFIX
        elif "algorithm_version" in changes:
            state = await self._follower.synchronize()
            version = _validate_changes(state.settings, changes).algorithm_version
            # A node that is down must already support the version of the open round.
            if version != state.open_round.record.algorithm_version:
                _require_algorithm_version(await self._upgrader.get_versions(), version)
            prefix = PIN_REQUEST_PREFIX

        def prepare_change(state: ClusterState) -> tuple[ChangeSettings | None, RoundSettings]:
            if request[context.CHANGE].is_applied(state):
                return None, state.settings
            settings, fields = _validate_changes(state.settings, changes), dict(changes)
            if "parameters" in changes or settings.parameters != state.settings.parameters:
                # They may lack parameters that `_validate_changes` has dropped.
                fields |= {"strategy": settings.strategy, "parameters": settings.parameters}
            request_id = prefix + create_request_id()
            return ChangeSettings(changes=fields, request_id=request_id, audit=audit), settings

        settings = await self._committer.commit_change(request[context.CHANGE], prepare_change)
        return context.create_response(request, settings)

    @Operation(
        "GET /v1/admin/revision",
        "Get the revision that makes a later change conditional",
        {200: ChangeRevision},
        token="viewer",
    )
    async def get_revision(self, request: web.Request) -> web.Response:
        state = await self._follower.synchronize()
        return context.create_response(request, ChangeRevision(state.change_revisions.current))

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
        audit = context.create_audit_entry(request, "nodes remove", name)

        def prepare_change(state: ClusterState) -> tuple[RemoveVoter | RemoveWorker | None, None]:
            membership = state.membership
            if name in membership.removed_names:
                return None, None
            if name not in membership.all_voters:
                return RemoveWorker(name=name, audit=audit), None
            ready_names = {node.name for node in self._status.read_status().nodes if node.ready}
            _require_safe_removal(membership, name, ready_names)
            return RemoveVoter(epoch=membership.epoch, name=name, audit=audit), None

        await self._committer.commit_change(request[context.CHANGE], prepare_change)
        return web.Response(status=202)


def _require_safe_removal(membership: Membership, name: str, ready_names: set[str]) -> None:
    other_name, next_voters = membership.changing_name, membership.next_voters or {}
    # Only a removal that cannot finish may be superseded.
    can_finish = len(ready_names & next_voters.keys()) >= get_majority_size(len(next_voters))
    if can_finish and other_name != name and other_name not in next_voters:
        raise ProblemError(
            ErrorCode.CHANGE_REFUSED,
            f"node {other_name} is still being removed; remove {name} after that",
        )
    remaining = membership.voters.keys() - {name}
    ready_count = len(ready_names & remaining)
    if remaining and ready_count < get_majority_size(len(remaining)):
        raise ProblemError(
            ErrorCode.CHANGE_REFUSED,
            f"only {ready_count} of the {len(remaining)} remaining aggregators are ready",
        )


def _validate_changes(current: RoundSettings, changes: dict[str, Any]) -> RoundSettings:
    """Return the new settings. Raises `ProblemError`.

    Concurrent changes below feature level 4 can leave a parameter that the algorithm version lacks.
    It has no effect, and must not block later changes, so it is dropped.
    """
    try:
        settings = merge_settings(current, changes)
        version = max(current.algorithm_version, settings.algorithm_version)
        ignored = (
            current.parameters.items() - select_parameters(current.parameters, version).items()
        )
        parameters = dict(item for item in settings.parameters.items() if item not in ignored)
        validate_parameters(settings.strategy, parameters, settings.algorithm_version)
    except (msgspec.ValidationError, ValueError) as error:
        raise ProblemError(ErrorCode.INVALID_PARAMETER, str(error)[:300]) from None
    return msgspec.structs.replace(settings, parameters=parameters)


def _require_algorithm_version(versions: ClusterVersions, version: int) -> None:
    for name, supported in versions.nodes.items():
        if version > (supported or versions.current).algorithm_version:
            reason = f"supports up to {supported.algorithm_version}" if supported else "is down"
            raise ProblemError(
                ErrorCode.INVALID_PARAMETER, f"algorithm_version is {version}; node {name} {reason}"
            )
