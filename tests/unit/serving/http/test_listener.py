import asyncio
import contextlib
import itertools
import os
import socket
import struct
import time
from pathlib import Path
from types import SimpleNamespace

import pytest

from protoblend.serving.http import listener
from protoblend.serving.http.poller import SocketPoller
from tests.support.cluster import wait_until


@pytest.fixture
async def connect_clients(monkeypatch):
    """Yield a function that fills a new listener's backlog, and returns both sides' sockets."""
    with contextlib.ExitStack() as stack:

        def connect(client_count, max_descriptor=None, handshake_seconds=0, overload_seconds=1000):
            accepted = []

            def start_connection(connection):
                time.sleep(handshake_seconds)
                accepted.append(stack.enter_context(connection))

            if max_descriptor is not None:
                monkeypatch.setattr(listener, "get_max_connection_count", lambda: max_descriptor)
            server = socket.create_server(("127.0.0.1", 0))
            instance = listener.Listener(server, start_connection, SocketPoller(), uses_tls=True)
            instance.overload_seconds = overload_seconds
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
    clock = SimpleNamespace(monotonic=itertools.count(step=0.001).__next__)
    monkeypatch.setattr(listener, "time", clock)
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


@pytest.mark.parametrize(("client_count", "expected_count"), [(5, 5), (100, 32)])
async def test_delayed_connections_get_no_handshake_while_many_others_wait(
    connect_clients, monkeypatch, client_count, expected_count
):
    monkeypatch.setattr(listener, "_MAX_HANDSHAKE_DELAY_SECONDS", 0.01)
    clients, accepted = connect_clients(client_count)
    time.sleep(0.05)
    await run_iterations(50)
    assert [each.getpeername() for each in accepted] == [
        client.getsockname() for client in clients[-expected_count:]
    ]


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


async def test_under_overload_the_newest_connections_get_their_handshakes_first(
    connect_clients, monkeypatch
):
    monkeypatch.setattr(listener, "_MAX_HANDSHAKE_DELAY_SECONDS", 60)
    clients, accepted = connect_clients(100)
    time.sleep(0.3)
    await wait_until(lambda: len(accepted) == 100, 10, 0.01)
    assert list_client_indices(clients, accepted) == [*range(68, 100), *reversed(range(68))]


async def test_a_connection_waits_for_seconds_instead_of_being_shed(connect_clients):
    _, accepted = connect_clients(100)
    time.sleep(1.5)
    await wait_until(lambda: len(accepted) == 100, 10, 0.01)


async def test_early_in_an_overload_a_connection_is_shed_after_a_second(connect_clients):
    """That tells its client to open no second one."""
    clients, accepted = connect_clients(100, overload_seconds=0)
    time.sleep(1.1)
    await run_iterations(50)
    assert list_client_indices(clients, accepted) == list(range(68, 100))


async def test_deferred_connections_leave_descriptors_to_new_ones(connect_clients, monkeypatch):
    monkeypatch.setattr(listener, "_UNDEFERRED_FILE_COUNT", 100)
    open_count = len(os.listdir("/proc/self/fd"))
    # The clients take 120 descriptors, which leaves about 50 for all accepted connections.
    clients, accepted = connect_clients(120, max_descriptor=open_count + 270)
    time.sleep(0.3)
    await run_iterations(500)
    indices = list_client_indices(clients, accepted)
    assert 40 < len(indices) < 60
    assert sorted(indices) == list(range(120 - len(indices), 120))


async def test_a_deferred_connection_is_shed_no_earlier_than_a_queued_one(
    connect_clients, monkeypatch
):
    """The SDK recognizes overload by that delay."""
    monkeypatch.setattr(listener, "_MAX_HANDSHAKE_DELAY_SECONDS", listener.MIN_SHED_DELAY_SECONDS)
    start_time = time.monotonic()
    clients, accepted = connect_clients(100, handshake_seconds=0.03)
    time.sleep(0.3)

    def wait_for_reset():
        with pytest.raises(ConnectionResetError):
            clients[0].recv(1)
        return time.monotonic() - start_time

    assert await asyncio.to_thread(wait_for_reset) >= listener._MAX_HANDSHAKE_DELAY_SECONDS
    assert 0 not in list_client_indices(clients, accepted)


async def test_slow_handshakes_do_not_share_an_iteration(connect_clients):
    _, accepted = connect_clients(64, handshake_seconds=0.05)
    await run_iterations(3)
    assert 1 <= len(accepted) <= 3


def test_the_backlog_is_short_only_during_a_lasting_overload():
    def read_max_length(*arguments):
        listener.resize_backlog(server, *arguments)
        info = server.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 32)
        return struct.unpack_from("I", info, 28)[0]

    with socket.create_server(("127.0.0.1", 0)) as server:
        full_length = min(int(Path("/proc/sys/net/core/somaxconn").read_text()), 65535)
        lengths = [read_max_length(seconds, 2) for seconds in (1, 3, 0)]
    assert lengths == [full_length, min(640, full_length), full_length]


async def test_a_probe_that_is_shed_in_a_flood_is_served_first_when_it_retries(connect_clients):
    """Its ClientHello equals a site's. See journal/restart-handshakes.md."""
    (probe, *_), accepted = connect_clients(40, handshake_seconds=0.005, overload_seconds=0)
    address = probe.getpeername()
    time.sleep(1.1)
    with contextlib.ExitStack() as stack:

        def connect():
            client = stack.enter_context(socket.create_connection(address, 10))
            client.sendall(b"ClientHello")
            return client

        flood = [connect() for _ in range(80)]
        time.sleep(0.3)
        await wait_until(lambda: accepted, 10, 0)
        with pytest.raises(ConnectionResetError):
            await asyncio.to_thread(probe.recv, 1)
        retry_address = connect().getsockname()
        await wait_until(lambda: retry_address in [each.getpeername() for each in accepted], 10, 0)
        assert flood[0].getsockname() not in [each.getpeername() for each in accepted]
