import asyncio
import secrets
from types import SimpleNamespace

from protoblend.node.frontend import forwarding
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
