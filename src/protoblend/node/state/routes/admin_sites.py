"""Admin routes for sites."""

import zlib

import msgspec
from aiohttp import web

from protoblend.commit_log.commands import (
    AuditRecord,
    ChangeSites,
    DeleteSites,
    RecordKeyDisclosure,
)
from protoblend.node.http.operations import CLOSED_ROUND_ERRORS, Operation
from protoblend.node.state.access.issuer import Issuer
from protoblend.node.state.routes import context
from protoblend.node.state.views import inventory
from protoblend.node.state.views.explanation import SiteExplainer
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
from protoblend.replication.checkpointer import Checkpointer
from protoblend.replication.follower import LogFollower

_MAX_UNCOMPRESSED_DETAIL_LENGTH = 256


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
        try:
            site_filter = msgspec.convert(dict(request.query), SiteFilter, strict=False)
        except msgspec.ValidationError as error:
            raise ProblemError(ErrorCode.INVALID_PARAMETER, str(error)[:300]) from None
        if site_filter.shown_to is not None:
            self._follower.require_feature_level(RecordKeyDisclosure.feature_level)
        batches = inventory.iterate_sites(await self._follower.synchronize(), site_filter)
        return await context.send_list(request, batches)

    @Operation(
        "POST /v1/admin/sites",
        "Enroll, rotate, revoke, exclude or include sites; the first two return tokens by site",
        {200: dict[str, str]},
        request=SiteChange,
        errors=(ErrorCode.CHANGE_REFUSED,),
    )
    async def change_sites(self, request: web.Request) -> web.Response:
        change = await context.read_message(request, SiteChange)
        audit = self._create_audit_entry(request, change.action, change.site_ids)
        tokens = {}
        if change.action in ("enroll", "rotate"):
            tokens = await self._issuer.issue_site_tokens(request[context.OPERATOR], change, audit)
        else:
            await self._follower.submit_or_raise(
                ChangeSites(action=change.action, site_ids=change.site_ids, audit=audit)
            )
        if change.action in ("revoke", "rotate", "exclude"):
            await context.confirm_revocation(self._follower, self._checkpointer)
        return context.create_response(request, tokens)

    @Operation(
        "POST /v1/admin/site-deletions",
        "Delete sites from the inventory, and get when retention ends their uploads",
        {200: SiteDeletion},
        request=SiteSelection,
        errors=(ErrorCode.CHANGE_REFUSED,),
    )
    async def delete_sites(self, request: web.Request) -> web.Response:
        site_ids = (await context.read_message(request, SiteSelection)).site_ids
        audit = self._create_audit_entry(request, "delete", site_ids)
        deletion = inventory.forecast_expiry(self._follower.state, site_ids)
        await self._follower.submit_or_raise(DeleteSites(site_ids=site_ids, audit=audit))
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
        return context.create_response(request, explanation)

    def _create_audit_entry(
        self, request: web.Request, action: str, site_ids: list[str]
    ) -> AuditRecord:
        """Raises `ProblemError` for an invalid identifier."""
        for site_id in site_ids:
            validate_identifier("site_id", site_id)
        entry = context.create_audit_entry(request, f"sites {action}", ", ".join(site_ids))
        is_long = len(entry.detail) > _MAX_UNCOMPRESSED_DETAIL_LENGTH
        if is_long and self._follower.state.feature_level >= 3:
            data = zlib.compress(entry.detail.encode(), level=1)
            return msgspec.structs.replace(entry, detail="", compressed_detail=data)
        return entry
