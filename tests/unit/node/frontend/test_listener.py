import asyncio
import contextlib
import socket
import ssl

import pytest

from protoblend.node.frontend.listener import ConnectionLimits, Listener


@pytest.fixture
async def connect_clients():
    """Yield a function that fills a new listener's backlog, and returns clients and protocols."""
    with contextlib.ExitStack() as stack:

        def connect(client_count, **limits):
            protocols = []

            def create_protocol():
                protocols.append(asyncio.Protocol())
                return protocols[-1]

            context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
            limits = ConnectionLimits(1 << 14, **limits)
            server = Listener("127.0.0.1", 0, create_protocol, context, limits)._socket
            stack.enter_context(server)
            stack.callback(asyncio.get_running_loop().remove_reader, server.fileno())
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


async def test_a_connection_past_the_descriptor_limit_is_closed(connect_clients):
    (client,), protocols = connect_clients(1, max_descriptor=2)
    await run_iterations(10)
    assert (client.recv(1), protocols) == (b"", [])
