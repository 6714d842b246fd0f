import re
import time

import pytest

from protoblend.protocol.limits import BODY_TIMEOUT_SECONDS, MAX_BODY_SIZE_BYTES
from protoblend.serving.http import connection as http
from tests.support.http_connection import open_connection

GET = b"GET /a?b=c HTTP/1.1\r\nHost: node\r\n\r\n"
PUT_HEAD = b"PUT /a HTTP/1.1\r\nHost: n\r\nContent-Length: 4\r\n\r\n"


@pytest.fixture
def server():
    """The requests that were handed over, the connection and its transport."""
    requests = []
    return requests, *open_connection(requests.append)


def test_a_request_is_the_same_however_it_is_split(server):
    requests, connection, _ = server
    head = b"PUT /a?b=c HTTP/1.1\r\nHost: n\r\nAccept: x\r\naccept: y\r\n"
    head += b"Transfer-Encoding: chunked\r\n\r\n"
    for byte in head + b"2\r\nab\r\n1\r\nc\r\n0\r\nAccept: trailer\r\n\r\n":
        connection.data_received(bytes([byte]))
    (request,) = requests
    assert (request.path, request.query, request.get_header(b"accept")) == ("/a", "b=c", "x, y")
    assert (b"".join(request.chunks), request.is_body_complete) == (b"abc", True)


def test_pipelined_requests_are_answered_in_order_and_one_at_a_time(server):
    requests, connection, transport = server
    connection.data_received(3 * GET)
    for index in range(3):
        assert (len(requests), transport.is_reading_paused) == (index + 1, index < 2)
        requests[index].send_response(200, {}, b"<%d>" % index)
    assert [part[:1] for part in transport.output.split(b"<")[1:]] == [b"0", b"1", b"2"]


def test_a_client_that_reads_no_response_gets_no_more_of_them(server):
    requests, connection, _ = server
    connection.data_received(2 * GET)
    connection.pause_writing()
    requests[0].send_response(200, {})
    assert len(requests) == 1
    connection.resume_writing()
    assert len(requests) == 2


def test_the_body_of_a_refused_request_is_discarded_and_the_connection_kept(server):
    requests, connection, transport = server
    connection.data_received(PUT_HEAD + b"ab")
    requests[0].send_response(401, {})
    connection.data_received(b"cd" + GET)
    assert (requests[0].chunks, len(requests), transport.is_closed) == ([], 2, False)


def test_a_body_is_buffered_only_up_to_its_limit(server):
    requests, connection, _ = server
    connection.data_received(b"PUT /a HTTP/1.1\r\nHost: n\r\nContent-Length: 99999999\r\n\r\n")
    for _ in range(8):
        connection.data_received(bytes(MAX_BODY_SIZE_BYTES // 2))
    assert len(requests[0].chunks) == 3


@pytest.mark.parametrize(
    "data",
    [
        b"NOT HTTP\r\n\r\n",
        b"GET / HTTP/1.1\r\nHost: n\r\nName: " + bytes(http.MAX_HEAD_SIZE_BYTES * b"x"),
        b"GET / HTTP/1.1\r\nHost: n\r\n" + 9000 * b"Name: x\r\n" + b"\r\n",
        b"PUT / HTTP/1.1\r\nHost: n\r\nContent-Length: 1\r\nContent-Length: 2\r\n\r\nxx",
        b"PUT / HTTP/1.1\r\nHost: n\r\nContent-Length: 5\r\n"
        b"Transfer-Encoding: chunked\r\n\r\n0\r\n\r\n",
        b"PUT / HTTP/1.1\r\nHost: n\r\nContent-Length: " + 5000 * b"0" + b"\r\n\r\n",
    ],
    ids=["garbage", "endless header", "many headers", "two lengths", "length and chunks", "zeros"],
)
def test_an_invalid_head_gets_400_and_reaches_no_handler(server, data):
    requests, connection, transport = server
    connection.data_received(data)
    head, _, body = transport.output.partition(b"\r\n\r\n")
    assert head.startswith(b"HTTP/1.1 400")
    assert b"Content-Length: %d\r\n" % len(body) in head
    assert (requests, transport.is_closed) == ([], True)


def test_a_request_before_an_invalid_one_gets_its_own_response(server):
    requests, connection, transport = server
    connection.data_received(GET + b"NOT HTTP\r\n\r\n")
    assert transport.output == b""
    requests[0].send_response(200, {})
    assert re.findall(rb"HTTP/1.1 (\d+)", transport.output) == [b"200", b"400"]
    assert transport.is_closed


@pytest.mark.parametrize(("is_refused", "expected_status"), [(False, b"400"), (True, b"401")])
def test_an_invalid_chunk_gets_one_response(server, is_refused, expected_status):
    requests, connection, transport = server
    connection.data_received(b"PUT /a HTTP/1.1\r\nHost: n\r\nTransfer-Encoding: chunked\r\n\r\n")
    if is_refused:
        requests[0].send_response(401, {})
    connection.data_received(b"xyz\r\n")
    assert re.findall(rb"HTTP/1.1 (\d+)", transport.output) == [expected_status]
    assert transport.is_closed


@pytest.mark.parametrize("part_size_bytes", [1, 1000])
@pytest.mark.parametrize(
    ("framing", "expected_body"),
    [
        (b"\r\n", b""),
        (b"Content-Length: 0\r\n\r\n", b""),
        (b"Content-Length: 2\r\n\r\nab", b"ab"),
        (b"Transfer-Encoding: chunked\r\n\r\n2\r\nab\r\n0\r\n\r\n", b"ab"),
    ],
)
def test_an_offer_to_upgrade_is_ignored(server, framing, expected_body, part_size_bytes):
    requests, connection, transport = server
    data = b"PUT /a HTTP/1.1\r\nHost: n\r\nConnection: Upgrade, HTTP2-Settings\r\n"
    data += b"Upgrade: h2c\r\nHTTP2-Settings: AAEAAEAA\r\n" + framing + GET
    for offset in range(0, len(data), part_size_bytes):
        connection.data_received(data[offset : offset + part_size_bytes])
    assert (b"".join(requests[0].chunks), requests[0].is_body_complete) == (expected_body, True)
    requests[0].send_response(200, {})
    assert ([each.method for each in requests], transport.is_closed) == ([b"PUT", b"GET"], False)


@pytest.mark.parametrize(
    ("head", "expected_status", "expected_text"),
    [
        (b"GET / HTTP/1.1", 400, b"Host"),
        (b"GET / HTTP/1.1\r\nHost: a\r\nHost: a", 400, b"Host"),
        (b"GET / HTTP/1.1\r\nHost: a\r\nHost:", 400, b"Host"),
        (b"GET / HTTP/1.0\r\nHost: a\r\nHost: b", 400, b"Host"),
        (b"GET / HTTP/1.1\r\nHost: a/b", 400, b"Host"),
        (b"GET / HTTP/2.0\r\nHost: a", 505, b"2.0"),
        (b"CONNECT a:443 HTTP/1.1\r\nHost: a", 501, b"CONNECT"),
        (b"PUT / HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: br, chunked", 501, b"chunked alone"),
        (b"PUT / HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: gzip", 400, b"end with chunked"),
        (b"PUT / HTTP/1.0\r\nTransfer-Encoding: chunked", 400, b"needs HTTP/1.1"),
    ],
)
def test_a_refused_head_names_its_cause(server, head, expected_status, expected_text):
    requests, connection, transport = server
    connection.data_received(head + b"\r\n\r\n")
    assert transport.output.startswith(b"HTTP/1.1 %d" % expected_status)
    assert expected_text in transport.output.partition(b"\r\n\r\n")[2]
    assert (requests, transport.is_closed) == ([], True)


@pytest.mark.parametrize("host", [b"", b"a_b.example:7443 ", b"[::1]:7443", b"10.0.0.1"])
def test_every_form_of_host_is_accepted(server, host):
    requests, connection, _ = server
    connection.data_received(b"GET / HTTP/1.1\r\nHost: %b\r\n\r\n" % host)
    assert len(requests) == 1


@pytest.mark.parametrize(
    ("version", "expected"), [(b"1.0", b""), (b"1.1", b"HTTP/1.1 100 Continue\r\n\r\n")]
)
def test_only_http_1_1_gets_an_interim_response(server, version, expected):
    requests, connection, transport = server
    head = PUT_HEAD.replace(b"1.1\r\n", version + b"\r\nExpect: 100-continue\r\n")
    connection.data_received(head)
    requests[0].send_continue()
    assert transport.output == expected


@pytest.mark.parametrize(("suffix", "last_statuses"), [(b"", []), (PUT_HEAD + b"a", [b"400"])])
async def test_complete_requests_are_answered_after_a_half_close(server, suffix, last_statuses):
    requests, connection, transport = server
    connection.data_received(2 * GET + suffix)
    connection.eof_received()
    for index in range(2):
        assert not transport.is_closed
        requests[index].send_response(200, {})
    statuses = re.findall(rb"^HTTP/1.1 (\d+)", transport.output, re.MULTILINE)
    assert (statuses, transport.is_closed) == ([b"200", b"200", *last_statuses], True)


def test_a_client_that_disconnects_aborts_its_request(server):
    requests, connection, _ = server
    connection.data_received(GET)
    aborted = []
    requests[0].on_abort = lambda: aborted.append(True)
    connection.connection_lost(None)
    assert aborted == [True]


def test_a_draining_connection_finishes_its_request_first(server):
    requests, connection, transport = server
    connection.data_received(GET)
    connection.drain()
    assert not transport.is_closed
    requests[0].send_response(200, {})
    assert transport.is_closed
    assert b"Connection: close" in transport.output


@pytest.mark.parametrize(
    ("is_authenticated", "data", "seconds", "is_closed"),
    [
        (False, b"", http.AUTHENTICATION_TIMEOUT_SECONDS - 5, False),
        (False, b"GET /", http.AUTHENTICATION_TIMEOUT_SECONDS + 1, True),
        (False, GET, http.AUTHENTICATION_TIMEOUT_SECONDS + 1, False),
        (True, b"", http.IDLE_TIMEOUT_SECONDS - 5, False),
        (True, b"", http.IDLE_TIMEOUT_SECONDS + 1, True),
    ],
)
def test_only_a_silent_client_times_out(server, is_authenticated, data, seconds, is_closed):
    _, connection, transport = server
    connection.is_authenticated = is_authenticated
    connection.data_received(data)
    connection.enforce_timeouts(time.monotonic() + seconds)
    assert transport.is_closed == is_closed


def test_a_late_body_is_reported_to_its_handler_and_ends_the_connection(server):
    requests, connection, transport = server
    connection.data_received(PUT_HEAD)
    requests[0].on_body_progress = lambda: requests[0].send_response(408, {})
    connection.enforce_timeouts(time.monotonic() + BODY_TIMEOUT_SECONDS + 1)
    assert (transport.output[:12], transport.is_closed) == (b"HTTP/1.1 408", True)
