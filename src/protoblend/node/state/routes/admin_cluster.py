"""Admin routes for nodes, settings and backups."""

import asyncio
from typing import Any

import msgspec
from aiohttp import web

from protoblend.aggregation import validate_parameters
from protoblend.commit_log.commands import (
    PIN_REQUEST_PREFIX,
    UNPIN_REQUEST_PREFIX,
    ChangeSettings,
    RecordKeyDisclosure,
    RemoveVoter,
    RemoveWorker,
    create_request_id,
)
from protoblend.commit_log.snapshots import iterate_state_chunks
from protoblend.commit_log.state import ClusterState, merge_settings
from protoblend.commit_log.voters import get_majority_size
from protoblend.membership.upgrades import Upgrader
from protoblend.node.http.operations import MSGPACK_ONLY, Operation
from protoblend.node.state.rounds.owners import Owners
from protoblend.node.state.routes import context
from protoblend.node.state.views.status import StatusReader
from protoblend.protocol.admin import (
    ClusterVersions,
    NodeStatus,
)
from protoblend.protocol.errors import ErrorCode, ProblemError
from protoblend.protocol.identifiers import validate_identifier
from protoblend.protocol.messages import (
    MSGPACK_MEDIA_TYPE,
)
from protoblend.protocol.rounds import RoundSettings
from protoblend.protocol.tokens import ADMIN_NAME
from protoblend.replication.follower import LogFollower
from protoblend.replication.reader import RecordReader
from protoblend.replication.replica import ReadRequest
from protoblend.runtime.tasks import iterate_batches


class ClusterRoutes:
    def __init__(
        self,
        follower: LogFollower,
        status: StatusReader,
        upgrader: Upgrader,
        owners: Owners,
        reader: RecordReader,
    ) -> None:
        self._follower = follower
        self._status = status
        self._upgrader = upgrader
        self._owners = owners
        self._reader = reader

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

    @Operation(
        "GET /v1/admin/snapshot",
        "Get the cluster's state, for a backup",
        {200: dict},
        query=("site_keys",),
        media_types=MSGPACK_ONLY,
    )
    async def get_snapshot(self, request: web.Request) -> web.Response:
        """With its own copy of the site keys, an admin can derive every site's token."""
        site_keys, name = request.query.get("site_keys", "all"), request[context.OPERATOR].name
        if site_keys not in ("all", "admin"):
            detail = f"site_keys is {site_keys[:80]!r}; expected all or admin"
            raise ProblemError(ErrorCode.INVALID_PARAMETER, detail)
        state = await self._follower.synchronize()
        while names := _list_new_key_holders(state, name, has_own_copy=site_keys == "all"):
            audit = context.create_audit_entry(request, "backup")
            await self._follower.submit_or_raise(
                RecordKeyDisclosure(operator_names=names, audit=audit)
            )
            state = self._follower.state
        chunks = iterate_state_chunks(state if site_keys == "all" else _omit_site_keys(state))
        parts = [chunk async for batch in iterate_batches(chunks, 1) for chunk in batch]
        body = await asyncio.to_thread(b"".join, parts)
        return web.Response(body=body, content_type=MSGPACK_MEDIA_TYPE)

    @Operation(
        "POST /v1/admin/records",
        "Get uploads and manifests by digest, for a backup; lost ones are left out",
        {200: list[bytes]},
        request=ReadRequest,
        query=("format_version",),
        media_types=MSGPACK_ONLY,
    )
    async def read_records(self, request: web.Request) -> web.Response:
        message = await context.read_message(request, ReadRequest)
        if self._follower.state.feature_level >= 3 and request.query.get("format_version") != "2":
            raise ProblemError(
                ErrorCode.INVALID_PARAMETER,
                "format_version must be 2, because an earlier backup or export would lack the "
                "unchanged uploads; upgrade protoblend where this command runs",
            )
        if message.key.kind.startswith("checkpoint"):
            # A checkpoint holds the sealed site keys, and only `get_snapshot` records who got them.
            detail = f"the segment kind is {message.key.kind!r}; use GET /v1/admin/snapshot"
            raise ProblemError(ErrorCode.INVALID_PARAMETER, detail)
        records = await self._reader.read_intact_records(message.key, message.digests)
        return context.create_msgpack_response(
            [records[key] for key in message.digests if key in records]
        )


def _list_new_key_holders(state: ClusterState, caller: str, *, has_own_copy: bool) -> list[str]:
    """Return who can unseal a site key in `caller`'s snapshot, and is not recorded to have it."""
    if state.feature_level < RecordKeyDisclosure.feature_level:
        return []
    names, counts = state.get_token_holders(caller), state.disclosed_key_counts
    if not has_own_copy:
        names &= state.get_token_holders(ADMIN_NAME)
    return sorted(name for name in names if counts.get(name, 0) < state.site_key_count)


def _omit_site_keys(state: ClusterState) -> ClusterState:
    """Return a shallow copy in which only the operator `admin` has the site keys."""
    operators = {
        name: item if name == ADMIN_NAME else msgspec.structs.replace(item, sealed_site_keys=b"")
        for name, item in state.operators.items()
    }
    return msgspec.structs.replace(state, operators=operators)


def _require_algorithm_version(versions: ClusterVersions, version: int) -> None:
    for name, supported in versions.nodes.items():
        if version > (supported or versions.current).algorithm_version:
            reason = f"supports up to {supported.algorithm_version}" if supported else "is down"
            raise ProblemError(
                ErrorCode.INVALID_PARAMETER, f"algorithm_version is {version}; node {name} {reason}"
            )
