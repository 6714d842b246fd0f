"""Admin routes for sites."""

import zlib

import msgspec
from aiohttp import web

from protoblend.control.archive.checkpointer import Checkpointer
from protoblend.control.consensus.follower import LogFollower
from protoblend.control.state.commands import (
    FEATURE_LEVEL_0_4_0,
    MAX_ENTRY_SIZE_BYTES,
    AuditRecord,
    ChangeSites,
    ConfigureSites,
    DeleteSites,
    FinishRotation,
    encode_command,
)
from protoblend.control.state.machine import ClusterState
from protoblend.protocol.admin import (
    SiteChange,
    SiteDeletion,
    SiteExplanation,
    SiteFilter,
    SiteSelection,
    SiteSummary,
)
from protoblend.protocol.errors import ErrorCode, ProblemError
from protoblend.protocol.identifiers import validate_identifier
from protoblend.protocol.site_settings import SiteGroups
from protoblend.reporting import inventory
from protoblend.reporting.explanation import SiteExplainer
from protoblend.reporting.redaction import redact_explanation
from protoblend.routes import context
from protoblend.serving.access.issuer import Issuer
from protoblend.serving.http.operations import CLOSED_ROUND_ERRORS, Operation

_MAX_UNCOMPRESSED_DETAIL_LENGTH = 256


class _DeletionQuery(msgspec.Struct):
    allow_unknown: bool = False


class InventoryRoutes:
    def __init__(
        self,
        follower: LogFollower,
        issuer: Issuer,
        checkpointer: Checkpointer,
        explainer: SiteExplainer,
    ) -> None:
        self._follower = follower
        self._issuer = issuer
        self._committer = issuer.committer
        self._checkpointer = checkpointer
        self._explainer = explainer

    @Operation(
        "GET /v1/admin/sites",
        "List the enrolled sites that match every given filter",
        {200: list[SiteSummary]},
        token="viewer",
        query=SiteFilter.__struct_fields__,
        errors=(ErrorCode.INVALID_PARAMETER,),
    )
    async def list_sites(self, request: web.Request) -> web.StreamResponse:
        site_filter = context.parse_query(request, SiteFilter)
        batches = inventory.iterate_sites(await self._follower.synchronize(), site_filter)
        return await context.send_list(request, batches)

    @Operation("GET /v1/admin/room-types", "List the room types that sites have", {200: list[str]})
    async def list_room_types(self, request: web.Request) -> web.Response:
        names = await inventory.list_room_types(self._follower.state)
        return context.create_response(request, names)

    @Operation(
        "POST /v1/admin/sites",
        "Enroll, rotate, revoke, exclude or include sites; the first two return tokens by site",
        {200: dict[str, str]},
        request=SiteChange,
        query=(*context.CHANGE_QUERY, "rotated_for"),
        errors=context.CHANGE_ERRORS,
    )
    async def change_sites(self, request: web.Request) -> web.Response:
        change = await context.read_message(request, SiteChange)
        if change.keep_uploads:
            self._follower.require_feature_level(FEATURE_LEVEL_0_4_0)
        action = "rotate --keep-uploads" if change.keep_uploads else change.action
        audit = _create_audit_entry(request, action, _join_site_ids(change.site_ids))
        rotated_for = _parse_rotated_for(request)

        def prepare_change(_: ClusterState) -> tuple[ChangeSites, dict[str, str]]:
            return ChangeSites(action=change.action, site_ids=change.site_ids, audit=audit), {}

        if change.action in ("enroll", "rotate"):
            tokens = await self._issuer.issue_site_tokens(
                request[context.CHANGE], change, audit, rotated_for
            )
        else:
            tokens = await self._committer.commit_change(request[context.CHANGE], prepare_change)
        if change.action == "enroll":
            await context.confirm_addition(self._follower, self._checkpointer)
        else:
            await context.confirm_revocation(self._follower, self._checkpointer)
        return context.create_response(request, tokens)

    @Operation(
        "PATCH /v1/admin/site-settings",
        "Change the settings of every given site, or of none",
        {204: None},
        request=SiteGroups,
        query=context.CHANGE_QUERY,
        errors=context.CHANGE_ERRORS,
    )
    async def configure_sites(self, request: web.Request) -> web.Response:
        groups = (await context.read_message(request, SiteGroups)).groups
        detail = "; ".join(
            f"{msgspec.json.encode(group.change).decode()}: {_join_site_ids(group.site_ids)}"
            for group in groups
        )
        audit = _create_audit_entry(request, "configure", detail)
        command = ConfigureSites(groups=groups, audit=audit)
        if (size_bytes := len(encode_command(command))) > MAX_ENTRY_SIZE_BYTES:
            raise ProblemError(
                ErrorCode.BODY_TOO_LARGE,
                f"with its audit entry, the change has {size_bytes} bytes; the limit is "
                f"{MAX_ENTRY_SIZE_BYTES}",
            )
        await self._committer.commit_change(
            request[context.CHANGE], lambda _: (ConfigureSites(groups=groups, audit=audit), None)
        )
        return web.Response(status=204)

    @Operation(
        "DELETE /v1/admin/site-rotations",
        "Confirm that the tokens that were issued with `rotated_for`, by default any, are saved",
        {204: None},
        query=("rotated_for", "change_id"),
        errors=(ErrorCode.INVALID_PARAMETER,),
    )
    async def finish_rotation(self, request: web.Request) -> web.Response:
        rotated_for = _parse_rotated_for(request)
        await self._committer.commit_change(
            request[context.CHANGE], lambda _: (FinishRotation(rotated_for=rotated_for), None)
        )
        return web.Response(status=204)

    @Operation(
        "POST /v1/admin/site-deletions",
        "Delete sites from the inventory, and get when retention ends their uploads",
        {200: SiteDeletion},
        request=SiteSelection,
        query=(*context.CHANGE_QUERY, "allow_unknown"),
        errors=context.CHANGE_ERRORS,
    )
    async def delete_sites(self, request: web.Request) -> web.Response:
        site_ids = (await context.read_message(request, SiteSelection)).site_ids
        audit = _create_audit_entry(request, "delete", _join_site_ids(site_ids))
        allows_unknown = context.parse_query(request, _DeletionQuery).allow_unknown

        def prepare_change(state: ClusterState) -> tuple[DeleteSites, tuple[int, int]]:
            deleted_ids = [item for item in site_ids if item in state.sites or not allows_unknown]
            rounds = state.round, inventory.get_last_round(state, site_ids)
            return DeleteSites(site_ids=deleted_ids, audit=audit), rounds

        open_round, last_round = await self._committer.commit_change(
            request[context.CHANGE], prepare_change
        )
        state = self._follower.state
        # An upload may have been committed just before the deletion.
        for round_number in range(open_round, state.round + 1):
            receipts = state.get_unsealed_receipts(round_number)
            if receipts is None or any(map(receipts.get_site_receipts, site_ids)):
                last_round = round_number
        deletion = inventory.forecast_expiry(state, last_round)
        await context.confirm_revocation(self._follower, self._checkpointer)
        return context.create_response(request, deletion)

    @Operation(
        "GET /v1/admin/sites/{site_id}/explanation",
        "Get a site's receipts, and the peers of its latest blend, if that is newer than `after`",
        {200: SiteExplanation},
        token="viewer",
        query=("after", "offset"),
        errors=CLOSED_ROUND_ERRORS,
    )
    async def get_explanation(self, request: web.Request) -> web.Response:
        after_round = context.parse_integer("after", request.query.get("after", "0"), minimum=-1)
        peer_offset = context.parse_integer("offset", request.query.get("offset", "0"))
        explanation = await self._explainer.explain_site(
            request.match_info["site_id"], after_round, peer_offset
        )
        if request[context.OPERATOR].role != "admin":
            explanation = redact_explanation(explanation)
        return context.create_response(request, explanation)


def _join_site_ids(site_ids: list[str]) -> str:
    """Raises `ProblemError` for an invalid identifier."""
    for site_id in site_ids:
        validate_identifier("site_id", site_id)
    return ", ".join(site_ids)


def _create_audit_entry(request: web.Request, action: str, detail: str) -> AuditRecord:
    entry = context.create_audit_entry(request, f"sites {action}", detail)
    if len(entry.detail) > _MAX_UNCOMPRESSED_DETAIL_LENGTH:
        data = zlib.compress(entry.detail.encode(), level=1)
        return msgspec.structs.replace(entry, detail="", compressed_detail=data)
    return entry


def _parse_rotated_for(request: web.Request) -> str | None:
    if (operator_name := request.query.get("rotated_for")) is not None:
        validate_identifier("rotated_for", operator_name)
    return operator_name
