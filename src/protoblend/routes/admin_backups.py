"""Admin routes that read the state and the stored records, for backups and exports."""

import functools

import msgspec
from aiohttp import web

from protoblend.control.archive.reader import RecordReader
from protoblend.control.consensus.follower import LogFollower
from protoblend.control.state.commands import (
    FEATURE_LEVEL_0_4_0,
    PinRetention,
    RecordAudit,
    RecordKeyDisclosure,
)
from protoblend.control.state.machine import ClusterState
from protoblend.control.state.snapshots import iterate_state_chunks
from protoblend.protocol.admin import BACKUP_ACTION, CLUSTER_HEADER
from protoblend.protocol.errors import ErrorCode, ProblemError
from protoblend.protocol.identifiers import validate_identifier
from protoblend.protocol.messages import MSGPACK_MEDIA_TYPE
from protoblend.protocol.tokens import ADMIN_NAME
from protoblend.replication.disk import ReadRequest
from protoblend.reporting.queries import ExportAbsentSites
from protoblend.rounds.compute_client import ComputeClient
from protoblend.routes import context
from protoblend.runtime.tasks import iterate_batches
from protoblend.serving.access.changes import ChangeCommitter
from protoblend.serving.http.operations import MSGPACK_ONLY, Operation


class BackupRoutes:
    def __init__(
        self,
        follower: LogFollower,
        reader: RecordReader,
        committer: ChangeCommitter,
        compute: ComputeClient,
    ) -> None:
        self._compute = compute
        self._committer = committer
        self._follower = follower
        self._reader = reader

    @Operation(
        "GET /v1/admin/snapshot",
        "Get the cluster's state, for a backup",
        {200: dict},
        query=("site_keys", "feature_level"),
        is_served_without_writes=True,
        media_types=MSGPACK_ONLY,
    )
    async def get_snapshot(self, request: web.Request) -> web.StreamResponse:
        """With its own copy of the site keys, an admin can derive every site's token."""
        site_keys, name = request.query.get("site_keys", "all"), request[context.OPERATOR].name
        if site_keys not in ("all", "admin"):
            detail = f"site_keys is {site_keys[:80]!r}; expected all or admin"
            raise ProblemError(ErrorCode.INVALID_PARAMETER, detail)
        # A backup needs only the closes and admin changes, and is urgent when disks fail.
        state = await self._follower.synchronize_blends(is_lazy=False)
        # A command saves the registry before it prints new tokens. One of 0.3.1 tolerates a
        # refusal there, but not a state that it cannot decode.
        is_saved_registry = site_keys == "admin" and CLUSTER_HEADER in request.headers
        level = context.parse_integer("feature_level", request.query.get("feature_level", "0"))
        if is_saved_registry and max(level, FEATURE_LEVEL_0_4_0) < state.feature_level:
            raise ProblemError(
                ErrorCode.INVALID_PARAMETER,
                f"the state has feature_level {state.feature_level}; upgrade protoblend where "
                "this command runs",
            )
        list_holders = functools.partial(
            _list_new_key_holders, caller=name, has_own_copy=site_keys == "all"
        )

        def prepare_change(state: ClusterState) -> tuple[RecordKeyDisclosure, None]:
            audit = context.create_audit_entry(request, "backup")
            return RecordKeyDisclosure(operator_names=list_holders(state), audit=audit), None

        while list_holders(state):
            await self._committer.commit_change(request[context.CHANGE], prepare_change)
            state = self._follower.state
        chunks = iterate_state_chunks(state if site_keys == "all" else _omit_site_keys(state))
        parts = [chunk async for batch in iterate_batches(chunks, 1) for chunk in batch]
        return await context.send_parts(request, parts, MSGPACK_MEDIA_TYPE)

    @Operation(
        "POST /v1/admin/records",
        "Get uploads and manifests by digest, for a backup; lost ones are left out",
        {200: list[bytes]},
        request=ReadRequest,
        query=("format_version", "skip_unreachable"),
        is_served_without_writes=True,
        media_types=MSGPACK_ONLY,
    )
    async def read_records(self, request: web.Request) -> web.Response:
        message = await context.read_message(request, ReadRequest)
        if request.query.get("format_version") != "2":
            raise ProblemError(
                ErrorCode.INVALID_PARAMETER,
                "format_version must be 2, because an earlier backup or export would lack the "
                "unchanged uploads; upgrade protoblend where this command runs",
            )
        if message.key.kind.startswith("checkpoint"):
            # A checkpoint holds the sealed site keys, and only `get_snapshot` records who got them.
            detail = f"the segment kind is {message.key.kind!r}; use GET /v1/admin/snapshot"
            raise ProblemError(ErrorCode.INVALID_PARAMETER, detail)
        skips_unreachable = request.query.get("skip_unreachable") == "1"
        records = await self._reader.read_intact_records(
            message.key, message.digests, skips_unreachable=skips_unreachable
        )
        return context.create_msgpack_response(
            [records[key] for key in message.digests if key in records]
        )

    @Operation(
        "GET /v1/admin/absent-sites",
        "Get the summaries of the sites whose uploads may have expired, for a backup",
        {200: bytes},
        is_served_without_writes=True,
        media_types=MSGPACK_ONLY,
    )
    async def get_absent_sites(self, request: web.Request) -> web.Response:
        content = await self._compute.call_directly(ExportAbsentSites(), bytes)
        return context.create_msgpack_response(content)

    @Operation(
        "PUT /v1/admin/retention-pins/{pin_id}",
        "Create or renew a lease of at least 15 minutes, during which no round expires",
        {204: None},
        errors=(ErrorCode.CHANGE_REFUSED,),
    )
    async def pin_retention(self, request: web.Request) -> web.Response:
        return await self._change_pin(request.match_info["pin_id"], is_released=False)

    @Operation(
        "DELETE /v1/admin/retention-pins/{pin_id}",
        "Release a lease on retention",
        {204: None},
        errors=(ErrorCode.CHANGE_REFUSED,),
    )
    async def release_retention(self, request: web.Request) -> web.Response:
        return await self._change_pin(request.match_info["pin_id"], is_released=True)

    @Operation(
        "POST /v1/admin/backups",
        "Record that a backup is complete",
        {204: None},
        query=("change_id",),
        errors=(ErrorCode.INVALID_PARAMETER,),
    )
    async def record_backup(self, request: web.Request) -> web.Response:
        audit = context.create_audit_entry(request, BACKUP_ACTION)
        await self._committer.commit_change(
            request[context.CHANGE], lambda _: (RecordAudit(audit=audit), None)
        )
        return web.Response(status=204)

    async def _change_pin(self, pin_id: str, *, is_released: bool) -> web.Response:
        validate_identifier("pin_id", pin_id)
        self._follower.require_feature_level(PinRetention.feature_level)
        await self._follower.submit_or_raise(PinRetention(pin_id=pin_id, is_released=is_released))
        return web.Response(status=204)


def _list_new_key_holders(state: ClusterState, caller: str, *, has_own_copy: bool) -> list[str]:
    """Return who can unseal a site key in `caller`'s snapshot, and is not recorded to have it."""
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
