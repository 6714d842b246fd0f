from types import SimpleNamespace

import pytest

from protoblend.serving.http import client_limits
from protoblend.serving.http.client_limits import AnonymousThrottle, ClientLimits
from tests.support.cluster import wait_until
from tests.support.http_connection import open_connection

GET = b"GET / HTTP/1.1\r\nHost: n\r\n\r\n"


def open_connections(limits, count, token="", data=b""):
    """Return the transports. No request gets a response."""
    transports = []
    for _ in range(count):
        connection, transport = open_connection(lambda request: None, limits)
        limits.add_connection(connection)
        limits.assign_connection(connection, token)
        connection.data_received(data)
        transports.append(transport)
    return transports


def list_closed_indices(transports):
    return [index for index, transport in enumerate(transports) if transport.is_closed]


@pytest.mark.parametrize(("token", "max_count"), [("a", 1024), ("", 8192)])
def test_a_client_above_its_limit_loses_its_oldest_connections(token, max_count):
    transports = open_connections(ClientLimits(10**6), max_count + 2, token)
    assert list_closed_indices(transports) == [0, 1]


def test_a_full_front_end_closes_only_connections_of_the_largest_client():
    limits = ClientLimits(100)
    others = open_connections(limits, 10, "b")
    largest = open_connections(limits, 90, "a")
    for index in range(30):
        others += open_connections(limits, 2, f"site-{index}")
    assert list_closed_indices(others) == []
    assert list_closed_indices(largest) == list(range(60))


def test_a_fleet_that_fills_a_front_end_loses_no_connection():
    limits = ClientLimits(100)
    transports = [each for index in range(50) for each in open_connections(limits, 3, str(index))]
    assert list_closed_indices(transports + open_connections(limits, 100)) == []


def test_an_anonymous_connection_that_awaits_its_response_outlasts_idle_ones():
    limits = ClientLimits(200)
    transports = open_connections(limits, 1, data=GET) + open_connections(limits, 299)
    assert list_closed_indices(transports) == list(range(1, 101))


@pytest.mark.parametrize("token", ["", "a"])
@pytest.mark.parametrize(
    "data",
    [b"PUT / HTTP/1.1\r\nHost: n\r\nContent-Length: 999999\r\n\r\n" + bytes(96_000), GET * 112],
    ids=["body", "pipeline"],
)
def test_buffers_of_a_client_are_limited(monkeypatch, token, data):
    monkeypatch.setattr(client_limits, "MAX_BUFFER_SIZE_BYTES", 10**6)
    limits = ClientLimits(1000)
    others = open_connections(limits, 10, token, GET) + open_connections(limits, 9, "b", data)
    transports = open_connections(limits, 30, token, data)
    limits.limit_buffers()
    assert list_closed_indices(others) == []
    assert len(list_closed_indices(transports)) == 20


def test_answered_requests_count_as_no_buffer():
    connection, _ = open_connection(lambda request: request.send_response(204, {}))
    connection.data_received(GET * 100)
    assert connection.estimate_buffer_size_bytes() == 0


def test_the_throttle_allows_a_burst_and_then_a_constant_rate():
    now = 0.0
    throttle = AnonymousThrottle(lambda: now)
    assert [throttle.count_request() for _ in range(600)] == [0] * 500 + [1] * 100
    now = 0.5
    assert [throttle.count_request() for _ in range(51)] == [0] * 50 + [1]


async def test_the_throttle_delays_only_repeated_refusals_on_a_shared_connection():
    def handle_request(request):
        if request.path == "/":
            request.throttle_response()
        request.send_response(401 if request.path == "/" else 204, {})

    limits = ClientLimits(1000)
    limits.throttle = SimpleNamespace(count_request=lambda: 0.01)
    connection, transport = open_connection(handle_request, limits)
    for count in (1, 2, 3):
        connection.data_received(GET)
        assert transport.output.count(b"HTTP/1.1 401") == max(1, count - 1)
        await wait_until(lambda: not connection.is_waiting(), 10, 0.01)
        assert transport.output.count(b"HTTP/1.1 401") == count
        connection.data_received(GET.replace(b"GET /", b"GET /valid"))
        assert transport.output.count(b"HTTP/1.1 204") == count
    assert not transport.is_reading_paused
