import asyncio
import contextlib
import socket
import ssl

import pytest

from protoblend.node.http import listener


@pytest.fixture
async def connect_clients(monkeypatch):
    """Yield a function that fills a new listener's backlog, and returns clients and protocols."""
    with contextlib.ExitStack() as stack:

        def connect(client_count, max_descriptor=None):
            protocols = []

            def create_protocol():
                protocols.append(asyncio.Protocol())
                return protocols[-1]

            if max_descriptor is not None:
                monkeypatch.setattr(listener, "get_max_connection_count", lambda: max_descriptor)
            context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
            server = socket.create_server(("127.0.0.1", 0))
            stack.callback(listener.Listener(server, create_protocol, context, 1 << 14).close)
            clients = [
                stack.enter_context(socket.create_connection(server.getsockname(), 10))
                for _ in range(client_count)
            ]
            return clients, protocols

        yield connect
    await run_iterations(10)


async def run_iterations(count):
    for _ in range(count):
        await asyncio.sleep(0)


async def test_one_iteration_accepts_several_connections_but_not_all(connect_clients):
    _, protocols = connect_clients(64)
    await run_iterations(5)
    assert 16 <= len(protocols) <= 40
    await run_iterations(10)
    assert len(protocols) == 64


async def test_a_client_that_gave_up_in_the_backlog_gets_no_handshake(connect_clients):
    clients, protocols = connect_clients(5)
    clients[0].close()
    clients[3].close()
    await run_iterations(10)
    assert len(protocols) == 3


async def test_a_process_at_its_descriptor_limit_leaves_the_backlog_to_others(connect_clients):
    _, protocols = connect_clients(5, max_descriptor=2)
    await run_iterations(10)
    assert len(protocols) == 1
