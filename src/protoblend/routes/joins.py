"""The routes that manage join tokens."""

from aiohttp import web

from protoblend.control.archive.checkpointer import Checkpointer
from protoblend.control.consensus.follower import LogFollower
from protoblend.control.membership.heartbeats import FailureDetector
from protoblend.control.state import commands, joins
from protoblend.control.state.machine import ClusterState
from protoblend.protocol.identifiers import validate_identifier
from protoblend.protocol.joins import (
    JoinTokenSummary,
    NewJoinToken,
    get_join_token_id,
)
from protoblend.protocol.site_settings import SiteSettings
from protoblend.protocol.tokens import compute_verifier
from protoblend.routes import context
from protoblend.serving.access.issuer import Issuer
from protoblend.serving.http.operations import Operation


class JoinRoutes:
    def __init__(
        self,
        follower: LogFollower,
        issuer: Issuer,
        checkpointer: Checkpointer,
        heartbeats: FailureDetector,
    ) -> None:
        self._follower = follower
        self._issuer = issuer
        self._committer = issuer.committer
        self._checkpointer = checkpointer
        self._get_cluster_time = heartbeats.get_cluster_time

    @Operation(
        "GET /v1/admin/join-tokens",
        "List the join tokens that are not revoked",
        {200: list[JoinTokenSummary]},
        token="viewer",
    )
    async def list_join_tokens(self, request: web.Request) -> web.Response:
        return context.create_response(request, list(self._follower.state.join_tokens.values()))

    @Operation(
        "POST /v1/admin/join-tokens",
        "Add a join token",
        {200: JoinTokenSummary},
        request=NewJoinToken,
        query=context.CHANGE_QUERY,
        errors=context.CHANGE_ERRORS,
    )
    async def add_join_token(self, request: web.Request) -> web.Response:
        message = await context.read_message(request, NewJoinToken)
        if message.prefix:
            validate_identifier("prefix", message.prefix)
        verifier = compute_verifier(message.token.encode())
        token = JoinTokenSummary(
            token_id=get_join_token_id(verifier),
            max_use_count=message.max_use_count,
            expires_at=self._get_cluster_time() + message.lifetime_seconds,
            created_by=request[context.OPERATOR].name,
            prefix=message.prefix,
            settings=message.settings.apply(SiteSettings()),
        )
        detail = f"{token.token_id} ({token.max_use_count} uses)"
        audit = context.create_audit_entry(request, "sites join-token create", detail)

        def prepare_change(
            state: ClusterState,
        ) -> tuple[commands.AddJoinToken | None, JoinTokenSummary]:
            if verifier in state.join_tokens:
                return None, state.join_tokens[verifier]
            return commands.AddJoinToken(verifier=verifier, token=token, audit=audit), token

        # Sites without operators would count as sites of feature level 1.
        await self._issuer.initialize_operators(request[context.OPERATOR].token)
        summary = await self._committer.commit_change(request[context.CHANGE], prepare_change)
        await context.confirm_addition(self._follower, self._checkpointer)
        return context.create_response(request, summary)

    @Operation(
        "DELETE /v1/admin/join-tokens/{token_id}",
        "Revoke a join token. The sites that have joined with it keep their own tokens",
        {204: None},
        query=context.CHANGE_QUERY,
        errors=context.CHANGE_ERRORS,
    )
    async def revoke_join_token(self, request: web.Request) -> web.Response:
        validate_identifier("token_id", token_id := request.match_info["token_id"])
        audit = context.create_audit_entry(request, "sites join-token revoke", token_id)

        def prepare_change(state: ClusterState) -> tuple[commands.RevokeJoinToken | None, None]:
            if joins.is_join_token_revoked(state, token_id):
                return None, None
            return commands.RevokeJoinToken(token_id=token_id, audit=audit), None

        await self._committer.commit_change(request[context.CHANGE], prepare_change)
        await context.confirm_revocation(self._follower, self._checkpointer)
        return web.Response(status=204)
