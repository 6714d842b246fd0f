"""The routes that manage join tokens, and the one through which a device joins."""

import hmac

from aiohttp import hdrs, web

from protoblend.control.archive.checkpointer import Checkpointer
from protoblend.control.consensus.follower import LogFollower
from protoblend.control.membership.heartbeats import FailureDetector
from protoblend.control.state import commands, joins
from protoblend.control.state.machine import ClusterState
from protoblend.control.state.registry import CONCURRENT_CHANGE, JOIN_ACTION
from protoblend.protocol.errors import ErrorCode, ProblemError, UnavailableError
from protoblend.protocol.identifiers import validate_identifier
from protoblend.protocol.joins import (
    JoinRequest,
    JoinResponse,
    JoinTokenSummary,
    NewJoinToken,
    get_join_token_id,
)
from protoblend.protocol.site_settings import SiteSettings
from protoblend.protocol.tokens import compute_verifier, format_site_token
from protoblend.routes import context
from protoblend.serving.access.authentication import RateLimiter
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
        self._rate_limiter = RateLimiter("join token")

    @Operation(
        "PUT /v1/joins/{site_id}",
        "Enroll a new site, and get its token. A repeated request costs no use of the join token",
        {200: JoinResponse},
        token="join",
        request=JoinRequest,
        errors=(ErrorCode.CHANGE_REFUSED,),
    )
    async def join_site(self, request: web.Request) -> web.Response:
        validate_identifier("site_id", site_id := request.match_info["site_id"])
        message = await context.read_message(request, JoinRequest)
        join_verifier = compute_verifier(request.headers[hdrs.AUTHORIZATION].split()[-1].encode())

        def create_token(generation: int) -> bytes:
            return format_site_token(site_id, generation, message.secret.encode())

        def find_response(state: ClusterState) -> JoinResponse | None:
            """The secret proves the identity, also after the join token has become invalid."""
            if (site := state.sites.get(site_id)) is None:
                return None
            token = create_token(site.token_generation)
            is_own = hmac.compare_digest(compute_verifier(token), site.verifier)
            return JoinResponse(token.decode(), site.token_generation) if is_own else None

        state = await self._follower.synchronize()
        self._follower.require_feature_level(commands.JoinSite.feature_level)
        if response := find_response(state):
            return context.create_response(request, response)
        if join_verifier not in state.join_tokens:
            raise ProblemError(ErrorCode.UNAUTHORIZED, joins.INVALID_JOIN_TOKEN.reason)
        self._rate_limiter.admit_request(token_id := get_join_token_id(join_verifier))
        # A device joins again if a restore has lost its site, but not if an admin has removed it.
        # One whose reply was lost does not know the generation of its token.
        generations = {message.generation or 1, *state.list_withdrawn_generations(site_id)}
        verifiers = (compute_verifier(create_token(item)) for item in generations)
        if any(joins.is_token_withdrawn(state, verifier) for verifier in verifiers):
            raise ProblemError(
                ErrorCode.CHANGE_REFUSED, f"site {site_id!r} was revoked, rotated or deleted"
            )
        now, expires_at = self._get_cluster_time(), state.join_tokens[join_verifier].expires_at
        if now < expires_at <= self._get_cluster_time(is_upper_bound=True):
            raise UnavailableError(
                f"this node knows too few clocks to tell whether join token {token_id} has expired"
            )
        generation = state.get_next_generation(site_id)
        command = commands.JoinSite(
            join_verifier=join_verifier,
            token=commands.TokenRecord(
                site_id, generation, compute_verifier(create_token(generation))
            ),
            audit=commands.AuditRecord(now, f"join-token/{token_id}", JOIN_ACTION, site_id),
        )
        outcome = joins.refuse_join(state, command) or await self._follower.submit(command)
        # Another attempt of the same device may have been committed first.
        if response := find_response(self._follower.state):
            return context.create_response(request, response)
        if outcome is CONCURRENT_CHANGE or not isinstance(outcome, tuple):
            raise UnavailableError(CONCURRENT_CHANGE.reason)
        raise ProblemError(ErrorCode.CHANGE_REFUSED, outcome.reason)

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
