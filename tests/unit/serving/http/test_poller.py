import asyncio
import select
import socket
from types import SimpleNamespace

import pytest

from protoblend.serving.http import poller as poller_module
from protoblend.serving.http.poller import SocketPoller
from tests.support.cluster import wait_until


@pytest.fixture
async def watched():
    """A poller, a socket that it watches, the other end, and what the handler has read."""
    poller, received = SocketPoller(), []
    own_end, other_end = socket.socketpair()
    handler = SimpleNamespace(handle_event=lambda: received.append(own_end.recv(1)))
    with own_end, other_end:
        poller.watch_socket(own_end.fileno(), handler, select.EPOLLIN)
        yield SimpleNamespace(poller=poller, socket=own_end, send=other_end.send, received=received)
        poller.watch_socket(own_end.fileno(), handler, 0)


async def run_iterations():
    for _ in range(20):
        await asyncio.sleep(0)


@pytest.mark.parametrize(("interval_seconds", "expected_count"), [(0, 4), (0.5, 3)])
async def test_only_an_event_after_an_empty_poll_waits_for_the_interval(
    watched, monkeypatch, interval_seconds, expected_count
):
    monkeypatch.setattr(poller_module, "time", SimpleNamespace(monotonic=lambda: 0))
    watched.poller.interval_seconds = interval_seconds
    watched.send(b"abc")
    await run_iterations()
    watched.send(b"d")
    await run_iterations()
    assert len(watched.received) == expected_count
    await wait_until(lambda: b"".join(watched.received) == b"abcd", 10, 0.01)


async def test_a_socket_without_events_is_not_handled(watched):
    watched.poller.watch_socket(watched.socket.fileno(), None, 0)
    watched.send(b"a")
    await run_iterations()
    assert watched.received == []


async def test_a_failing_handler_stops_no_other(watched):
    errors, (own_end, other_end) = [], socket.socketpair()
    asyncio.get_running_loop().set_exception_handler(lambda _, context: errors.append(context))
    watched.poller.interval_seconds = 0.001
    with own_end, other_end:
        handler = SimpleNamespace(handle_event=lambda: 1 / len(own_end.recv(1)[:0]))
        watched.poller.watch_socket(own_end.fileno(), handler, select.EPOLLIN)
        other_end.send(b"ab")
        watched.send(b"abc")
        await wait_until(lambda: len(watched.received) == 3, 10, 0.01)
    assert [type(context["exception"]) for context in errors] == 2 * [ZeroDivisionError]
