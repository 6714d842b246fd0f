import asyncio
import contextlib
import secrets
from types import SimpleNamespace

import msgspec
import pytest

from protoblend.node.frontend import forwarding
from protoblend.node.frontend.state_client import StateClient
from protoblend.serving.ipc.messages import STATUS_INTERVAL_SECONDS
from tests.support.cluster import wait_until
from tests.support.http_connection import open_connection


async def test_a_client_that_reads_no_response_keeps_nobody_else_out(monkeypatch):
    async def send_response(reader, writer):
        await reader.readuntil(b"\r\n\r\n")
        writer.write(b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok")
        writer.close()

    monkeypatch.setattr(forwarding, "_MAX_REQUEST_COUNT", 1)
    socket_name = f"\0test-{secrets.token_hex(8)}"
    forwarder = forwarding.Forwarder(SimpleNamespace(require_answering=lambda: None), socket_name)
    async with await asyncio.start_unix_server(send_response, socket_name):
        connections = [open_connection(forwarder.forward_request) for _ in range(2)]
        for connection, transport in connections:
            connection.data_received(b"GET /readyz HTTP/1.1\r\nHost: n\r\n\r\n")
            connection.pause_writing()
            await wait_until(lambda transport=transport: transport.output.endswith(b"ok"), 10, 0.01)
        for connection, _ in connections:
            connection.connection_lost(None)


@pytest.fixture
async def front_end():
    """A forwarder whose state process answers once it has read the whole body."""

    async def send_response(reader, writer):
        with contextlib.closing(writer), contextlib.suppress(asyncio.IncompleteReadError):
            head = await reader.readuntil(b"\r\n\r\n")
            await reader.readexactly(2 if head.startswith(b"PUT") else 0)
            await front_end.is_answering.wait()
            writer.write(b"HTTP/1.1 %b\r\nContent-Length: 2\r\n\r\nok" % front_end.status_line)

    def send_request(method, path, token="", body=b""):
        connection, transport = open_connection(
            lambda request: state.run_step(request, forwarder.forward_request, request)
        )
        connections.append(connection)
        head = f"{method} {path} HTTP/1.1\r\nHost: n\r\nAuthorization: Bearer {token}\r\n"
        length = "Content-Length: 2\r\n" if method == "PUT" else ""
        connection.data_received(f"{head}{length}\r\n".encode() + body)
        return transport

    socket_name, state, connections = f"\0test-{secrets.token_hex(8)}", StateClient(print), []
    forwarder = forwarding.Forwarder(state, socket_name)
    front_end = SimpleNamespace(
        send_request=send_request, state=state, forwarder=forwarder, is_answering=asyncio.Event()
    )
    front_end.status_line = b"200 OK"
    front_end.is_answering.set()
    async with await asyncio.start_unix_server(send_response, socket_name):
        yield front_end
        for connection in connections:
            connection.connection_lost(None)


@pytest.mark.parametrize("site_count", [1, 300])
async def test_stalled_bodies_of_sites_keep_nobody_else_out(front_end, site_count):
    for index in range(300):
        site_id = f"bus-{index % site_count}"
        front_end.send_request("PUT", f"/v1/sites/{site_id}/space-definition", site_id, b"{")
        await asyncio.sleep(0)
    transports = [
        front_end.send_request("GET", path) for path in ("/readyz", "/metrics", "/v1/admin/sites")
    ]
    transports.append(front_end.send_request("PUT", "/v1/sites/a/space-definition", "a", b"{}"))
    await wait_until(lambda: all(item.output.endswith(b"ok") for item in transports), 10, 0.01)


async def test_one_site_cannot_fill_the_queue_of_the_sites(front_end):
    front_end.is_answering.clear()
    transports = [
        front_end.send_request("PUT", f"/v1/sites/{name}/space-definition", name, b"{}")
        for name in ["a"] * 300 + ["b"]
    ]
    front_end.is_answering.set()
    await wait_until(lambda: all(item.output for item in transports), 10, 0.01)
    assert transports[-1].output.endswith(b"ok")


async def test_requests_with_an_invalid_token_cannot_fill_the_queue_of_the_admins(front_end):
    front_end.is_answering.clear()
    transports = [
        front_end.send_request("GET", "/v1/admin/sites", token) for token in ["old"] * 300 + ["new"]
    ]
    front_end.is_answering.set()
    await wait_until(lambda: all(item.output for item in transports), 10, 0.01)
    assert transports[-1].output.endswith(b"ok")


async def test_a_probe_ends_when_the_state_process_stops_answering(front_end):
    front_end.is_answering.clear()
    transport = front_end.send_request("GET", "/readyz")
    while not front_end.state.is_unresponsive:
        front_end.state.expire_calls()
    front_end.forwarder.expire_requests()
    assert transport.output.startswith(b"HTTP/1.1 503")
    assert transport.is_closed


@pytest.mark.parametrize("is_cut_off", [False, True])
async def test_a_relayed_refusal_of_a_cut_off_node_closes_the_connection(front_end, is_cut_off):
    front_end.status_line = b"503 Service Unavailable"
    front_end.state.status = msgspec.structs.replace(
        front_end.state.status, is_cut_off=is_cut_off, is_outage_shared=False
    )
    transport = front_end.send_request("PUT", "/v1/sites/a/space-definition", "a", b"{}")
    await wait_until(lambda: transport.output.endswith(b"ok"), 10, 0.01)
    assert (b"Connection: close" in transport.output) == is_cut_off


async def test_an_admin_request_ends_when_the_state_process_is_silent_for_a_minute(front_end):
    front_end.is_answering.clear()
    transport = front_end.send_request("GET", "/v1/admin/sites")
    for _ in range(round(60 / STATUS_INTERVAL_SECONDS) + 1):
        assert not transport.output
        front_end.state.expire_calls()
        front_end.forwarder.expire_requests()
    assert transport.output.startswith(b"HTTP/1.1 503")


async def test_requests_for_unknown_paths_cannot_fill_the_queue_of_the_metrics(front_end):
    front_end.is_answering.clear()
    for _ in range(300):
        front_end.send_request("GET", "/v1/unknown")
    transport = front_end.send_request("GET", "/metrics")
    front_end.is_answering.set()
    await wait_until(lambda: transport.output, 10, 0.01)
    assert transport.output.endswith(b"ok")
