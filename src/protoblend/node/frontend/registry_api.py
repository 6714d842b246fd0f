"""Joins and space definitions in a front end, which reads and decodes their bodies.

The state process authenticates every request and decides its answer.
"""

import functools
import re
from collections.abc import Callable
from typing import TypeVar

from protoblend.node.frontend.state_client import StateClient
from protoblend.protocol.errors import ErrorCode, ProblemError
from protoblend.protocol.identifiers import validate_identifier
from protoblend.protocol.joins import JOIN_TOKEN_PATTERN, JoinRequest
from protoblend.protocol.spaces import SpaceDefinition
from protoblend.protocol.uploads import validate_media_type
from protoblend.serving.http import bodies, inputs
from protoblend.serving.http.connection import Request
from protoblend.serving.http.responses import choose_media_type, encode_message
from protoblend.serving.ipc import messages

_Message = TypeVar("_Message")


class RegistryApi:
    def __init__(
        self,
        state: StateClient,
        refuse_request: Callable[[Request, str | None, ProblemError], None],
    ) -> None:
        """`refuse_request` answers with an error once the token has been accepted."""
        self._state = state
        self._refuse_request = refuse_request

    def define_space(self, request: Request, site_id: str) -> None:
        """As with an upload, an unknown connection's body is read once its token is accepted."""
        if request.connection.is_trusted:
            self._read_definition(request, site_id)
        else:
            query = messages.CheckToken()
            self._state.send_call(
                request, site_id, query, lambda _: self._read_definition(request, site_id)
            )

    def _read_definition(self, request: Request, site_id: str) -> None:
        try:
            validate_media_type(bodies.get_media_type(request))
            proposal = self._read_message(request, SpaceDefinition, self._read_definition, site_id)
        except ProblemError as error:
            request.discard_body()
            self._refuse_request(request, site_id, error)
        else:
            if proposal is not None:
                self._send_query(request, site_id, messages.ProposeDefinition(proposal))

    def join_site(self, request: Request, site_id: str) -> None:
        """The body precedes authentication, because its secret can stand in for the token."""
        scheme, _, token = request.get_header(b"authorization").partition(" ")
        if scheme.lower() != "bearer" or not re.search(JOIN_TOKEN_PATTERN, token := token.strip()):
            request.discard_body()
            error = ProblemError(ErrorCode.FORBIDDEN, "this path needs a join token")
            self._refuse_request(request, None, error)
            return
        try:
            validate_identifier("site_id", site_id)
            message = self._read_message(request, JoinRequest, self.join_site, site_id)
        except ProblemError as error:
            request.throttle_response()
            self._state.refuse_request(request, error)
            return
        if message is not None:
            self._send_query(request, site_id, messages.JoinSite(token, message))

    def _read_message(
        self,
        request: Request,
        message_type: type[_Message],
        handler: Callable[[Request, str], None],
        site_id: str,
    ) -> _Message | None:
        """Return None if the body is incomplete. Its progress then calls `handler` again."""
        bodies.validate_declared_size(request)
        if not bodies.check_body_progress(request):
            request.on_body_progress = functools.partial(
                self._state.run_step, request, handler, request, site_id
            )
            return None
        body = bodies.decode_body(request)
        request.discard_body()
        return inputs.decode_message(body, bodies.get_media_type(request), message_type)

    def _send_query(self, request: Request, site_id: str, query: messages.Query) -> None:
        def send_response(reply: messages.DefinitionReply | messages.JoinReply) -> None:
            media_type = choose_media_type(request.get_header(b"accept"))
            body = encode_message(reply.message, media_type)
            request.send_response(200, {"Content-Type": media_type}, body)

        self._state.send_call(request, site_id, query, send_response)
