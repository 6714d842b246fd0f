import functools

import pytest

from protoblend.delivery import held_requests
from protoblend.protocol.errors import ProblemError
from tests.support.http_connection import open_connection
from tests.support.scripted import Clock


@pytest.fixture
def clock(monkeypatch):
    monkeypatch.setattr(held_requests, "time", clock := Clock())
    return clock


def create_request(clock, is_authenticated=True):
    requests = []
    connection, _ = open_connection(requests.append)
    connection.is_authenticated = is_authenticated
    connection.data_received(b"GET / HTTP/1.1\r\nHost: n\r\n\r\n")
    requests[0].start_time = clock.seconds
    return requests[0]


def test_a_watch_ends_with_its_wait_or_when_its_node_stops_computing(clock):
    watches, released = held_requests.NodeWatches(), []

    def hold_request(name, url, wait_seconds, **options):
        request = create_request(clock, **options)
        watches.hold_request(request, url, wait_seconds, lambda: released.append(name))
        return request

    watches.release_requests({"a", "b"})
    hold_request("idle", "c", 20)
    hold_request("anonymous", "a", 20, is_authenticated=False)
    hold_request("disconnected", "a", 20).abort()
    hold_request("failed", "a", 20)
    hold_request("expired", "b", 5)
    hold_request("waiting", "b", 20)
    watches.release_requests({"a", "b"})
    assert released == ["idle", "anonymous"]
    watches.release_requests({"b"})
    assert released[2:] == ["failed"]
    clock.seconds += 6
    watches.release_requests({"b"})
    assert released[3:] == ["expired"]


@pytest.mark.parametrize(("urls", "expected_count"), [({"b"}, 600), ({"a"}, 256), (set(), 256)])
def test_only_the_watches_of_a_failed_node_are_released_at_once(clock, urls, expected_count):
    watches, released = held_requests.NodeWatches(), []
    watches.release_requests({"a", "b"})
    for _ in range(600):
        watches.hold_request(create_request(clock), "a", 5, lambda: released.append(True))
    clock.seconds += 6
    watches.release_requests(urls)
    assert len(released) == expected_count


@pytest.mark.parametrize(("fetch_count", "refused_count"), [(100, 0), (1000, 1000)])
def test_slow_fetches_are_refused_only_if_many_wait(clock, fetch_count, refused_count):
    admission, errors = held_requests.FetchAdmission(), []

    def refuse_fetch(request, error):
        admission.end_fetch(request)
        errors.append(error.code)

    for _ in range(fetch_count):
        request = create_request(clock)
        admission.start_fetch(request, functools.partial(refuse_fetch, request))
    admission.refuse_slow_fetches()
    assert errors == []
    clock.seconds += 2
    admission.refuse_slow_fetches()
    assert errors == refused_count * ["overloaded"]


def test_after_slow_fetches_only_a_short_queue_is_admitted(clock):
    admission = held_requests.FetchAdmission()

    def count_admitted():
        for count in range(1000):
            request = create_request(clock)
            try:
                admission.start_fetch(request, lambda _, item=request: admission.end_fetch(item))
            except ProblemError:
                return count
        return 1000

    assert count_admitted() == 1000
    clock.seconds += 2
    admission.refuse_slow_fetches()
    assert count_admitted() == 256
    clock.seconds += 6
    assert count_admitted() == 1000
