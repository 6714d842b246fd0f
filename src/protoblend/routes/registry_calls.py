"""Answers the sites' joins and space definitions in the state process.

A whole fleet sends these at once. Each answer follows a read of the log that all waiting calls
share, and only a call that changes the state gets a task. See journal/site-routes.md.
"""

import asyncio
import functools
import hmac
from collections.abc import Awaitable, Callable

import msgspec

from protoblend.control.consensus.follower import LogFollower
from protoblend.control.membership.heartbeats import FailureDetector
from protoblend.control.state import commands, joins
from protoblend.control.state.machine import ClusterState
from protoblend.control.state.registry import CONCURRENT_CHANGE, JOIN_ACTION
from protoblend.protocol.errors import ErrorCode, ProblemError, UnavailableError
from protoblend.protocol.joins import JoinResponse, get_join_token_id
from protoblend.protocol.spaces import SpaceDefinition
from protoblend.protocol.tokens import compute_verifier, format_site_token
from protoblend.runtime.tasks import spawn_task
from protoblend.serving.access.authentication import (
    RateLimiter,
    SiteCredential,
    create_token_error,
)
from protoblend.serving.calls import SharedWaits, SiteCall
from protoblend.serving.ipc import messages

# Each change is a log entry of its own, which competes with receipts and admins' changes.
_MAX_CONCURRENT_JOIN_COUNT = 16
# All sites of a new fleet propose the same definition, and only the first entry has an effect.
_MAX_CONCURRENT_DEFINITION_COUNT = 2


class RegistryCalls:
    def __init__(self, follower: LogFollower, heartbeats: FailureDetector) -> None:
        self._follower = follower
        self._get_cluster_time = heartbeats.get_cluster_time
        self._waits = SharedWaits()
        self._rate_limiter = RateLimiter("join token")
        self._join_slots = asyncio.Semaphore(_MAX_CONCURRENT_JOIN_COUNT)
        self._definition_slots = asyncio.Semaphore(_MAX_CONCURRENT_DEFINITION_COUNT)

    def define_space(self, call: SiteCall, proposal: SpaceDefinition) -> None:
        """A replacement after the read makes the site ask again."""

        def check_proposal(_: ClusterState) -> None:
            if self._needs_commit(call, proposal):
                spawn_task(_run_commit(call, self._definition_slots, commit_proposal))
            else:
                self._send_definition(call, proposal)

        async def commit_proposal() -> None:
            if self._needs_commit(call, proposal):
                command = commands.DefineSpace(site_id=call.site_id, definition=proposal)
                await self._follower.submit(command)
            self._send_definition(call, proposal)

        self._waits.run_after(self._follower.synchronize, (), call, check_proposal)

    def join_site(self, call: SiteCall, query: messages.JoinSite) -> None:
        check_join = functools.partial(self._check_join, call, query)
        self._waits.run_after(self._follower.synchronize, (), call, check_join)

    def _needs_commit(self, call: SiteCall, proposal: SpaceDefinition) -> bool:
        """Raises `ProblemError` if the call's token has been revoked."""
        state = self._follower.state
        assert isinstance(call.credential, SiteCredential)
        if not state.is_token_current(*call.credential):
            raise create_token_error()
        if proposal.key in state.space_definitions.entries:
            return state.space_definitions.is_affected_by(call.site_id, proposal)
        return state.can_define_space(call.site_id, proposal)

    def _send_definition(self, call: SiteCall, proposal: SpaceDefinition) -> None:
        value = self._follower.state.space_definitions.get_value(proposal.key)
        call.send_reply(messages.DefinitionReply(msgspec.structs.replace(proposal, value=value)))

    def _check_join(self, call: SiteCall, query: messages.JoinSite, _: ClusterState) -> None:
        state, site_id, message = self._follower.state, call.site_id, query.message
        self._follower.require_feature_level(commands.JoinSite.feature_level)
        if self._send_own_token(call, message.secret):
            return
        if (join_verifier := compute_verifier(query.join_token.encode())) not in state.join_tokens:
            raise ProblemError(ErrorCode.UNAUTHORIZED, joins.INVALID_JOIN_TOKEN.reason)
        self._rate_limiter.admit_request(token_id := get_join_token_id(join_verifier))

        def create_verifier(generation: int) -> bytes:
            return compute_verifier(format_site_token(site_id, generation, message.secret.encode()))

        # A device joins again if a restore has lost its site, but not if an admin has removed it.
        # One whose reply was lost does not know the generation of its token.
        generations = {message.generation or 1, *state.list_withdrawn_generations(site_id)}
        if any(joins.is_token_withdrawn(state, create_verifier(item)) for item in generations):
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
            token=commands.TokenRecord(site_id, generation, create_verifier(generation)),
            audit=commands.AuditRecord(now, f"join-token/{token_id}", JOIN_ACTION, site_id),
        )
        commit_join = functools.partial(self._commit_join, call, message.secret, command)
        spawn_task(_run_commit(call, self._join_slots, commit_join))

    async def _commit_join(self, call: SiteCall, secret: str, command: commands.JoinSite) -> None:
        refusal = joins.refuse_join(self._follower.state, command)
        outcome = refusal or await self._follower.submit(command)
        # Another attempt of the same device may have been committed first.
        if self._send_own_token(call, secret):
            return
        if outcome is CONCURRENT_CHANGE or not isinstance(outcome, tuple):
            raise UnavailableError(CONCURRENT_CHANGE.reason)
        raise ProblemError(ErrorCode.CHANGE_REFUSED, outcome.reason)

    def _send_own_token(self, call: SiteCall, secret: str) -> bool:
        """Return whether `secret` proves the identity, which needs no valid join token."""
        if (site := self._follower.state.sites.get(call.site_id)) is None:
            return False
        token = format_site_token(call.site_id, site.token_generation, secret.encode())
        if is_own := hmac.compare_digest(compute_verifier(token), site.verifier):
            call.send_reply(messages.JoinReply(JoinResponse(token.decode(), site.token_generation)))
        return is_own


async def _run_commit(
    call: SiteCall, slots: asyncio.Semaphore, commit: Callable[[], Awaitable[None]]
) -> None:
    """Skip `commit` if the call ends while it waits. An exception in it becomes the reply."""
    async with slots:
        try:
            if call.is_pending:
                await commit()
        except Exception as error:
            call.fail(error)
