"""An HTTP connection on the TLS transport, with blocking clients in threads."""

import asyncio
import contextlib
import ctypes
import random
import socket
import ssl
import struct
import time
from types import SimpleNamespace

import pytest

from protoblend.serving.http import tls_transport
from protoblend.serving.http.client_limits import ClientLimits
from protoblend.serving.http.connection import HttpConnection
from protoblend.serving.http.listener import Listener
from protoblend.serving.http.poller import SocketPoller
from protoblend.serving.http.tls_transport import TlsTransport, allow_half_close
from tests.support.cluster import wait_until
from tests.support.mock_cluster import write_server_certificates

GET = b"GET / HTTP/1.1\r\nHost: n\r\nConnection: close\r\n\r\n"


@pytest.fixture
async def server(tmp_path):
    write_server_certificates(tmp_path)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(tmp_path / "server.pem", tmp_path / "server.key")
    allow_half_close(context)
    requests, connections = asyncio.Queue(), {}
    poller = SocketPoller()

    def start_connection(accepted):
        connection = HttpConnection(requests.put_nowait, connections, ClientLimits(1000))
        TlsTransport(connection, context, poller, accepted)

    listening = socket.create_server(("127.0.0.1", 0))
    with (
        contextlib.closing(Listener(listening, start_connection, poller, uses_tls=True)),
        await asyncio.to_thread(
            ssl.create_default_context(cafile=tmp_path / "ca.pem").wrap_socket,
            socket.create_connection(listening.getsockname(), 20),
            server_hostname="127.0.0.1",
        ) as client,
    ):
        yield SimpleNamespace(client=client, requests=requests, connections=connections)
    await wait_until(lambda: not connections, 20, 0.01)


def read_to_end(client):
    content = bytearray()
    with contextlib.suppress(ssl.SSLZeroReturnError):
        while chunk := client.recv(1 << 16):
            content += chunk
    return content


def send_fin(client):
    socket.socket.shutdown(client, socket.SHUT_WR)


def send_close_notify(client):
    # The cork keeps the server from answering while `unwrap` reads.
    client.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)
    client.setblocking(False)
    with pytest.raises(ssl.SSLWantReadError):
        client.unwrap()
    client.settimeout(20)
    client.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 0)


@pytest.mark.parametrize("half_close", [send_fin, send_close_notify])
async def test_a_client_that_half_closes_gets_its_response(server, half_close):
    server.client.sendall(GET)
    request = await server.requests.get()
    half_close(server.client)
    probe = await asyncio.to_thread(server.client.recv, 1)
    request.send_response(200, {}, b"blend")
    response = probe + await asyncio.to_thread(read_to_end, server.client)
    assert response.startswith(b"HTTP/1.1 200 OK\r\n")
    assert response.endswith(b"\r\n\r\nblend")


async def test_a_client_that_disconnects_after_a_half_close_aborts_its_request(server):
    server.client.sendall(GET)
    request, is_aborted = await server.requests.get(), asyncio.Event()
    request.on_abort = is_aborted.set
    send_fin(server.client)
    await asyncio.to_thread(server.client.recv, 1)
    server.client.close()
    await asyncio.wait_for(is_aborted.wait(), 20)


async def test_large_bodies_arrive_whole_in_both_directions(server):
    body = random.Random(0).randbytes(1 << 20)
    head = GET.replace(b"\r\n\r\n", b"\r\nContent-Length: %d\r\n\r\n" % len(body))
    await asyncio.to_thread(server.client.sendall, head + body)
    request = await server.requests.get()
    await wait_until(lambda: request.is_body_complete, 20, 0.01)
    request.send_response(200, {}, 16 * b"".join(request.chunks))
    assert request.connection.is_writing_paused
    response = await asyncio.to_thread(read_to_end, server.client)
    assert response.partition(b"\r\n\r\n")[2] == 16 * body


async def test_a_refusal_reaches_a_client_that_is_still_sending(server):
    await asyncio.to_thread(server.client.sendall, b"NOT HTTP" + bytes(8 << 20))
    assert (await asyncio.to_thread(read_to_end, server.client)).startswith(b"HTTP/1.1 400")


async def test_an_invalid_record_ends_the_connection(server):
    server.client.sendall(GET)
    request = await server.requests.get()
    socket.socket.sendall(server.client, b"not a TLS record")
    await wait_until(lambda: request.is_finished, 20, 0.01)


@pytest.mark.parametrize("is_reading", [True, False])
async def test_a_closing_connection_lasts_while_its_client_reads(server, monkeypatch, is_reading):
    def read_slowly():
        content = bytearray()
        while chunk := server.client.recv(1 << 14):
            content += chunk
            time.sleep(0.02)
        return content

    monkeypatch.setattr(tls_transport, "_FLUSH_TIMEOUT_SECONDS", 2)
    server.client.sendall(GET)
    request, body = await server.requests.get(), bytes(4 << 20)
    connection = request.connection.get_transport()._socket
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 16)
    server.client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 17)
    request.send_response(200, {}, body)
    if is_reading:
        assert (await asyncio.to_thread(read_slowly)).endswith(b"\r\n\r\n" + body)
    await wait_until(lambda: not server.connections, 20)


def drop_packets(client):
    """Attach the socket filter `return 0`, which is how a lost address looks to the server."""
    so_attach_filter, program = 26, ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 0))
    client.setsockopt(
        socket.SOL_SOCKET, so_attach_filter, struct.pack("HP", 1, ctypes.addressof(program))
    )


@pytest.mark.parametrize("has_output", [False, True])
async def test_probing_ends_a_connection_only_once_its_client_is_gone(
    server, monkeypatch, has_output
):
    monkeypatch.setattr(tls_transport, "_PROBE_INTERVAL_SECONDS", 1)
    monkeypatch.setattr(tls_transport, "PROBE_TIMEOUT_SECONDS", 2)
    server.client.sendall(b"GET / HTTP/1.1\r\nHost: n\r\n\r\n")
    request = await server.requests.get()
    request.connection.get_transport().set_probing(True)
    await asyncio.sleep(3)
    assert server.connections
    drop_packets(server.client)
    if has_output:
        request.send_response(200, {}, b"blend")
    await wait_until(lambda: not server.connections, 20)
