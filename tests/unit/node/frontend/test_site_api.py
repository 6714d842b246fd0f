import re
from unittest.mock import Mock

import msgspec
import pytest

from protoblend.node.frontend.site_api import SiteApi
from protoblend.node.frontend.state_client import StateClient
from protoblend.protocol.errors import ErrorCode, ProblemError
from protoblend.protocol.joins import JoinResponse, create_join_token
from protoblend.routes.openapi import OPERATIONS
from protoblend.serving.http import inputs
from protoblend.serving.ipc import messages
from tests.support.http_connection import open_connection

FLEET_ROUTES = [item.route for item in OPERATIONS.values() if item.token in ("site", "join", "any")]
DEFINITION = msgspec.json.encode({"space": "a", "subject": "columns", "value": "b"})


def start_request(route, body=b"{}", sent_size_bytes=None):
    """Return the state client, the connection, its transport and the results of the routing."""
    state, results = StateClient(print), []
    state.channel, state.status = Mock(), messages.Status(1, 2, None, False, 0.0)
    site_api = SiteApi(state, Mock(), Mock())
    connection, transport = open_connection(
        lambda request: state.run_step(
            request, lambda: results.append(site_api.route_request(request))
        )
    )
    head = (
        f"{re.sub(r'{[a-z_]+}', '1', route)} HTTP/1.1\r\nHost: n\r\n"
        f"Authorization: Bearer {create_join_token()}\r\n"
        f"Content-Type: application/json\r\nContent-Length: {len(body)}\r\n\r\n"
    )
    connection.data_received(head.encode() + body[:sent_size_bytes])
    return state, connection, transport, results


@pytest.mark.parametrize("route", FLEET_ROUTES)
async def test_no_route_that_a_whole_fleet_calls_is_forwarded(route):
    *_, results = start_request(route, msgspec.json.encode({"secret": "0" * 64}))
    assert results == [True]


@pytest.mark.parametrize("sent_size_bytes", [5, None])
async def test_a_definition_with_an_invalid_token_is_refused_unread(monkeypatch, sent_size_bytes):
    monkeypatch.setattr(inputs, "decode_body", decode_body := Mock(return_value=DEFINITION))
    route = OPERATIONS["define_space"].route
    state, _, transport, _ = start_request(route, DEFINITION, sent_size_bytes)
    failure = messages.Failure.from_error(ProblemError(ErrorCode.UNAUTHORIZED, ""))
    state._handle_message(messages.Response(0, failure))
    assert transport.output.startswith(b"HTTP/1.1 401")
    decode_body.assert_not_called()


async def test_a_stalled_definition_holds_no_call_until_its_body_is_complete():
    state, connection, *_ = start_request(OPERATIONS["define_space"].route, DEFINITION, 5)
    state._handle_message(messages.Response(0, messages.TokenAccepted()))
    state.channel.reset_mock()
    connection.data_received(DEFINITION[5:-1])
    state.channel.send_message.assert_not_called()
    connection.data_received(DEFINITION[-1:])
    state.channel.send_message.assert_called_once()
    assert state.channel.send_message.call_args.args[0].query.proposal.value == "b"


@pytest.mark.parametrize("code", [None, ErrorCode.CHANGE_REFUSED, ErrorCode.UNAUTHORIZED])
async def test_only_a_successful_join_authenticates_its_connection(code):
    body = msgspec.json.encode({"secret": "0" * 64})
    state, connection, transport, _ = start_request(OPERATIONS["join_site"].route, body)
    reply = messages.JoinReply(JoinResponse("token", 1))
    if code is not None:
        reply = messages.Failure.from_error(ProblemError(code, ""))
    state._handle_message(messages.Response(0, reply))
    assert transport.output.startswith(b"HTTP/1.1 %d" % (code.status if code else 200))
    assert connection.is_authenticated == (code is None)
