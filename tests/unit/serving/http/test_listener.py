import asyncio
import contextlib
import socket
import struct
import time
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from protoblend.protocol.limits import MIN_SHED_DELAY_SECONDS
from protoblend.serving.http import listener
from protoblend.serving.http.poller import SocketPoller
from tests.support.cluster import wait_until


@pytest.fixture
async def connect_clients(monkeypatch):
    """Yield a function that fills a new listener's backlog, and returns both sides' sockets."""
    with contextlib.ExitStack() as stack:

        def connect(client_count, max_descriptor=None, handshake_seconds=0):
            accepted = []

            def start_connection(connection):
                time.sleep(handshake_seconds)
                accepted.append(stack.enter_context(connection))

            if max_descriptor is not None:
                monkeypatch.setattr(listener, "get_max_connection_count", lambda: max_descriptor)
            server = socket.create_server(("127.0.0.1", 0))
            instance = listener.Listener(server, start_connection, SocketPoller(), uses_tls=True)
            stack.callback(instance.close)
            clients = [
                stack.enter_context(socket.create_connection(server.getsockname(), 10))
                for _ in range(client_count)
            ]
            for client in clients:
                client.sendall(b"ClientHello")
            return clients, accepted

        yield connect
    await run_iterations(50)


async def run_iterations(count):
    for _ in range(count):
        await asyncio.sleep(0)


async def test_one_iteration_accepts_several_connections_but_not_all(connect_clients, monkeypatch):
    """Only handshakes take time, and each as much as OpenSSL needs on an idle core."""
    accepted = []
    monkeypatch.setattr(listener, "time", SimpleNamespace(monotonic=lambda: 330e-6 * len(accepted)))
    monkeypatch.setattr(listener, "read_tcp_info", lambda _: (listener.ESTABLISHED, 0, 0))
    _, accepted = connect_clients(120)
    await run_iterations(3)
    assert 16 <= len(accepted) <= 64
    await run_iterations(50)
    assert len(accepted) == 120


async def test_a_client_that_gave_up_in_the_backlog_gets_no_handshake(connect_clients):
    clients, accepted = connect_clients(5)
    clients[0].close()
    clients[3].close()
    await run_iterations(50)
    assert len(accepted) == 3


async def test_a_few_connections_get_their_handshakes_after_any_delay(connect_clients, monkeypatch):
    monkeypatch.setattr(listener, "read_tcp_info", lambda _: (listener.ESTABLISHED, 0, 60_000))
    _, accepted = connect_clients(20)
    await wait_until(lambda: len(accepted) == 20, 10, 0.01)


async def test_a_process_at_its_descriptor_limit_leaves_the_backlog_to_others(connect_clients):
    _, accepted = connect_clients(5, max_descriptor=2)
    await run_iterations(50)
    assert len(accepted) == 1


async def test_a_full_process_keeps_its_reserved_descriptors(connect_clients, monkeypatch):
    monkeypatch.setattr(listener, "_RETRY_SECONDS", 0.001)
    _, accepted = connect_clients(5, max_descriptor=2)
    await asyncio.sleep(0.1)
    assert len(accepted) == 1


def list_client_indices(clients, accepted):
    addresses = [client.getsockname() for client in clients]
    return [addresses.index(each.getpeername()) for each in accepted]


async def test_under_overload_the_newest_connections_get_their_handshakes_first(connect_clients):
    """Only four are deferred between two handshakes, so that a flood cannot prevent them."""
    clients, accepted = connect_clients(32)
    time.sleep(0.3)
    await wait_until(lambda: len(accepted) == 32, 10, 0.01)
    expected = [*range(3, 32, 4), *(index for index in range(30, -1, -1) if index % 4 != 3)]
    assert list_client_indices(clients, accepted) == expected


async def test_connections_beyond_the_capacity_are_shed_after_a_second(connect_clients):
    """The SDK recognizes overload by that delay, and then opens no second connection."""
    start_time = time.monotonic()
    clients, accepted = connect_clients(100, handshake_seconds=0.1)

    def wait_for_reset():
        with pytest.raises(ConnectionResetError):
            clients[0].recv(1)
        return time.monotonic() - start_time

    time.sleep(0.3)
    assert await asyncio.to_thread(wait_for_reset) >= MIN_SHED_DELAY_SECONDS
    assert 0 not in list_client_indices(clients, accepted)


async def test_slow_handshakes_do_not_share_an_iteration(connect_clients):
    _, accepted = connect_clients(64, handshake_seconds=0.05)
    await run_iterations(3)
    assert 1 <= len(accepted) <= 3


def test_the_backlog_is_short_only_during_an_overload():
    def read_max_length(is_overloaded):
        listener.resize_backlog(server, 2, is_overloaded=is_overloaded)
        info = server.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 32)
        return struct.unpack_from("I", info, 28)[0]

    with socket.create_server(("127.0.0.1", 0)) as server:
        full_length = min(int(Path("/proc/sys/net/core/somaxconn").read_text()), 65535)
        lengths = list(map(read_max_length, (False, True, False)))
    assert lengths == [full_length, min(640, full_length), full_length]


async def test_a_probe_that_retries_in_a_flood_precedes_the_older_connections(connect_clients):
    """Its ClientHello equals a site's. See journal/restart-handshakes.md."""
    flood, accepted = connect_clients(80, handshake_seconds=0.005)
    time.sleep(0.3)
    await wait_until(lambda: accepted, 10, 0)
    with socket.create_connection(flood[0].getpeername(), 10) as probe:
        probe.sendall(b"ClientHello")
        address = probe.getsockname()
        await wait_until(lambda: address in [each.getpeername() for each in accepted], 10, 0)
        assert flood[0].getsockname() not in [each.getpeername() for each in accepted]


@pytest.mark.parametrize(("has_backlog", "expected_seconds"), [(False, 0), (True, 0.09)])
async def test_handshakes_wait_while_the_open_connections_have_a_backlog(
    connect_clients, monkeypatch, has_backlog, expected_seconds
):
    delays = []
    monkeypatch.setattr(listener.Listener, "_schedule_step", lambda _, delay: delays.append(delay))
    monkeypatch.setattr(
        SocketPoller, "has_backlog", property(lambda _: has_backlog, Mock()), raising=False
    )
    connect_clients(8, handshake_seconds=0.02)
    time.sleep(0.3)
    await wait_until(lambda: delays, 10, 0)
    assert delays[0] == pytest.approx(expected_seconds)
