import functools

import pytest

from protoblend.delivery import fetch_admission
from protoblend.protocol.errors import ProblemError
from tests.support.http_connection import open_connection
from tests.support.scripted import Clock


@pytest.fixture
def clock(monkeypatch):
    monkeypatch.setattr(fetch_admission, "time", clock := Clock())
    return clock


def create_request(clock):
    requests = []
    connection, _ = open_connection(requests.append)
    connection.data_received(b"GET / HTTP/1.1\r\nHost: n\r\n\r\n")
    requests[0].start_time = clock.seconds
    return requests[0]


@pytest.mark.parametrize(("fetch_count", "refused_count"), [(100, 0), (1000, 1000)])
def test_slow_fetches_are_refused_only_if_many_wait(clock, fetch_count, refused_count):
    admission, errors = fetch_admission.FetchAdmission(), []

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
    admission = fetch_admission.FetchAdmission()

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
