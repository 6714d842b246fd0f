"""Turns declared operations into aiohttp routes that check the caller's token first."""

import contextlib
import time

from aiohttp import hdrs, web
from aiohttp.typedefs import Handler

from protoblend.config.ca_signatures import is_ca_signature_valid
from protoblend.config.node import NodeConfig
from protoblend.control.consensus.follower import LogFollower
from protoblend.protocol.admin import CA_SIGNATURE_HEADER, CLUSTER_HEADER
from protoblend.protocol.errors import ErrorCode, ProblemError, UnavailableError
from protoblend.protocol.identifiers import validate_identifier
from protoblend.protocol.tokens import ADMIN_NAME
from protoblend.routes import context
from protoblend.routes.context import OPERATOR
from protoblend.serving.access.authentication import (
    Authenticator,
    OperatorCredential,
)
from protoblend.serving.access.changes import ChangeRequest
from protoblend.serving.http.operations import Operation, collect_operations


class Router:
    def __init__(self, authenticator: Authenticator, follower: LogFollower) -> None:
        self._authenticator = authenticator
        self._follower = follower

    def create_routes(self, *route_groups: object) -> list[web.RouteDef]:
        return [
            self._create_route(operation, getattr(group, name))
            for group in route_groups
            for name, operation in collect_operations(type(group)).items()
        ]

    def _create_route(self, operation: Operation, handler: Handler) -> web.RouteDef:
        async def handle_request(request: web.Request) -> web.StreamResponse:
            if operation.token == "optional":
                # Without a quorum, the token cannot be checked and the caller is anonymous.
                with contextlib.suppress(UnavailableError):
                    if hdrs.AUTHORIZATION in request.headers:
                        request[OPERATOR] = await self._authorize_operator(request, operation)
            elif operation.token != "none":
                await self._admit_operator(request, operation)
            return await handler(request)

        method, path = operation.route.split()
        return web.route(method, path, handle_request)

    async def _admit_operator(self, request: web.Request, operation: Operation) -> None:
        if CLUSTER_HEADER in request.headers:
            _require_cluster(self._authenticator.bundle.config, request.headers[CLUSTER_HEADER])
        arrival_time, state = time.monotonic(), self._follower.current_state
        arrival_revision = state.change_revisions.current if state else 0

        async def authorize() -> OperatorCredential:
            return await self._authorize_operator(request, operation)

        request[OPERATOR], request[context.REAUTHORIZE] = await authorize(), authorize
        expected_revision = _parse_revision(request, operation)
        change_id = request.query.get("change_id") if "change_id" in operation.query else None
        if change_id is not None:
            validate_identifier("change_id", change_id)
        request[context.CHANGE] = ChangeRequest(
            request[OPERATOR], arrival_time, arrival_revision, expected_revision, change_id
        )

    async def _authorize_operator(
        self, request: web.Request, operation: Operation
    ) -> OperatorCredential:
        """Without a quorum, a node decides from the operators that it last knew."""
        authorization = request.headers.get(hdrs.AUTHORIZATION, "")
        try:
            operator = await self._authenticator.authenticate(
                authorization, needs_quorum=operation.needs_quorum
            )
        except UnavailableError:
            bundle, signature = self._authenticator.bundle, request.headers.get(CA_SIGNATURE_HEADER)
            if operation.accepts_ca_signature and is_ca_signature_valid(bundle, signature or ""):
                return OperatorCredential(ADMIN_NAME, "admin", b"")
            raise
        if not isinstance(operator, OperatorCredential):
            raise ProblemError(ErrorCode.FORBIDDEN, "this path needs an operator's token")
        if operation.token == "admin" and operator.role != "admin":
            raise ProblemError(
                ErrorCode.FORBIDDEN,
                f"this path needs an admin; {operator.name} is a {operator.role}",
            )
        if operation.is_served_without_writes and self._follower.failure is not None:
            await self._follower.synchronize_blends(is_lazy=False)
            self._authenticator.require_current(operator)
        elif operation.needs_quorum:
            self._follower.require_quorum()
        return operator


def _require_cluster(config: NodeConfig, expected_id: str) -> None:
    """A restored cluster has the CA and the tokens of its source, and may have its addresses."""
    if expected_id != config.cluster_id:
        raise ProblemError(
            ErrorCode.WRONG_CLUSTER,
            f"this is a node of cluster {config.cluster_id}, not of {expected_id[:80]!r}",
        )


def _parse_revision(request: web.Request, operation: Operation) -> int | None:
    if "revision" not in operation.query:
        return None
    # A misspelled name would silently make the change unconditional.
    for name in request.query:
        if name not in operation.query or len(request.query.getall(name)) > 1:
            raise ProblemError(
                ErrorCode.INVALID_PARAMETER,
                f"query parameter {name[:80]!r} is unknown or repeated; expected "
                f"{', '.join(operation.query)}",
            )
    text = request.query.get("revision")
    return None if text is None else context.parse_integer("revision", text)
