"""Fuzz targets for a front end: HTTP, the site routes, and the channel to the state process."""

import asyncio
import contextlib
import gzip
import re
from unittest.mock import Mock

import msgspec

from protoblend.ingest.admission import UploadAdmission
from protoblend.ingest.storage.links import LinkRequest
from protoblend.node.frontend.site_api import SiteApi
from protoblend.protocol import uploads
from protoblend.protocol.deltas import UPLOAD_DIGEST_HEADER, encode_delta
from protoblend.protocol.errors import ProblemError
from protoblend.protocol.messages import JSON_MEDIA_TYPE
from protoblend.replication.disk import StoreRequest
from protoblend.serving.ipc import messages
from protoblend.serving.ipc.rpc import RpcChannel
from protoblend.storage.segments import SegmentKey
from tests.support.fuzzing.protocol import BASE, UPLOADS, check_refusal
from tests.support.fuzzing.target import Target
from tests.support.http_connection import open_connection


def parse_requests(parts):
    """Return the complete requests in `parts`, and the status of every response."""
    requests = []

    def answer_when_complete(request):
        request.on_body_progress = lambda: answer_when_complete(request)
        if request.is_body_complete:
            requests.append(
                (request.method, request.url, request.headers, b"".join(request.chunks))
            )
            request.send_response(204, {})

    connection, transport = open_connection(answer_when_complete)
    for part in parts:
        if not transport.is_closed:
            connection.data_received(part)
    return requests, re.findall(rb"HTTP/1.1 (\d+) ", transport.output)


def check_http(content):
    """However a stream is split, it has the same requests, and each gets its own response."""
    requests, statuses = parse_requests([content])
    assert (requests, statuses) == parse_requests(bytes([byte]) for byte in content)
    assert statuses[: len(requests)] == [b"204"] * len(requests)
    assert statuses[len(requests) :] in ([], [b"400"], [b"501"], [b"505"])
    for _, url, headers, _ in requests:
        # These are forwarded to the state process as they are.
        assert not re.search(rb"[\r\n\0]", b"".join([url, *headers, *headers.values()]))
    return bool(requests)


class AcceptingState:
    """A `StateClient` and `BlendApi` that accept every token and answer at once."""

    status = messages.Status(1, 2, None, False, 0.0)

    def __init__(self):
        self.is_accepted = False
        self.channel, self.rounds = Mock(), Mock(watches=self)

    def admit_request(self):
        pass

    def start_poll(self, request, site_id, after, wait_seconds, receipt_round):
        assert min(after + 1, wait_seconds, receipt_round) >= 0
        self.is_accepted = True
        request.send_response(204, {})

    def hold_request(self, request, url, wait_seconds):
        self.start_poll(request, url, 0, wait_seconds, 0)

    def run_step(self, request, step, *arguments):
        step(*arguments)

    def refuse_request(self, request, error):
        assert request.path.startswith("/v1/joins/"), "the token must be checked before a refusal"
        check_refusal(messages.Failure.from_error(error))
        request.send_response(error.code.status, {})

    def send_call(self, request, site_id, query, handle_reply, on_end=None):
        # A message that the state process cannot decode would end the channel.
        call = messages.Call(0, request.get_header(b"authorization"), site_id, True, query)
        assert msgspec.msgpack.decode(msgspec.msgpack.encode(call), type=messages.Call) == call
        match query:
            case messages.Refuse():
                check_refusal(query.failure)
                request.send_response(query.failure.code.status, {})
            case messages.CheckToken():
                handle_reply(messages.TokenAccepted())
            case messages.ProbeUpload() | messages.PutDigest():
                handle_reply(messages.ContentRequest(2, query.base and BASE))
            case _:
                self.is_accepted = True
                request.send_response(204, {})


def check_site_request(content):
    """A site route refuses a request with a 4xx problem, or makes a call that can be decoded."""
    state = AcceptingState()
    site_api = SiteApi(state, UploadAdmission(), state)

    def route_request(request):
        try:
            if not site_api.route_request(request):
                request.send_response(404, {})
        except ProblemError as error:
            raise AssertionError("the token must be checked before a refusal") from error

    open_connection(route_request)[0].data_received(content)
    return state.is_accepted


def check_gateway_frame(frame):
    """Only a node's own processes write these."""
    try:
        decoded = msgspec.msgpack.decode(frame, type=list[messages.FrontEndMessage])
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
        return False
    assert all(isinstance(message, messages.FrontEndMessage) for message in decoded)
    return True


def check_link_frame(frame):
    """Another node's bytes either end the link, or become a request that can be stored."""
    requests = []

    async def record_request(request):
        requests.append(request)

    async def receive_frame():
        channel = RpcChannel("node", LinkRequest, record_request)
        content = len(frame).to_bytes(4, "little") + frame
        channel.get_buffer(0)[: len(content)] = content
        with contextlib.suppress(msgspec.DecodeError, UnicodeDecodeError, RecursionError):
            channel.buffer_updated(len(content))
        await asyncio.sleep(0)

    asyncio.run(receive_frame())
    for message in requests:
        assert isinstance(message.request.key.number, int)
        assert all(isinstance(payload, bytes) for payload in message.request.records.values())
    return bool(requests)


def format_upload_request(body, headers):
    head = b"PUT /v1/sites/bus-1/rounds/1/uploads/2 HTTP/1.1\r\nHost: n\r\n"
    head += b"Content-Length: %d\r\n" % len(body)
    return head + headers + b"\r\n\r\n" + body


HTTP_STREAMS = [
    b"GET /a?b=c HTTP/1.1\r\nHost: n\r\n\r\n"
    b"PUT /b HTTP/1.1\r\nHost: n\r\nContent-Length: 4\r\n\r\nabcd"
    b"HEAD http://n/c HTTP/1.0\r\n\r\n",
    b"PUT /a HTTP/1.1\r\nHost: n\r\nTransfer-Encoding: chunked\r\nExpect: 100-continue\r\n\r\n"
    b"2;a=b\r\nab\r\n0\r\nA: b\r\n\r\n"
    b"GET / HTTP/1.1\r\nHost: n\r\nConnection: upgrade\r\nUpgrade: h2c\r\n\r\n",
]
MSGPACK_HEADER = b"Content-Type: application/msgpack"
SITE_REQUESTS = [
    b"GET /v1/sites/bus-1/blend HTTP/1.1\r\nHost: n\r\n\r\n",
    b"GET /v1/rounds/current?watch=https%3A//n&wait=5 HTTP/1.1\r\nHost: n\r\n\r\n",
    b"GET /v1/sites/bus%2D1/blend?after=-1&wait=1e1 HTTP/1.1\r\nHost: n\r\n"
    b"Accept: */*;q=0.5, a/b\r\n\r\n",
    b"GET /v1/sites/bus-1/rounds/1/uploads/2 HTTP/1.1\r\nHost: n\r\n"
    b"Authorization: Bearer a\r\n\r\n",
    b"PUT /v1/sites/bus-1/space-definition HTTP/1.1\r\nHost: n\r\nContent-Length: 45\r\n"
    b'Content-Type: application/json\r\n\r\n{"space":"a","subject":"columns","value":"b"}',
    b"PUT /v1/joins/bus-1 HTTP/1.1\r\nHost: n\r\nAuthorization: Bearer pbj1.%b\r\n"
    b'Content-Length: 77\r\n\r\n{"secret":"%b"}' % (b"0" * 64, b"0" * 64),
    format_upload_request(
        gzip.compress(uploads.encode_upload(UPLOADS[2], JSON_MEDIA_TYPE), mtime=0),
        b"Content-Type: application/json; charset=utf-8\r\nContent-Encoding: gzip",
    ),
    format_upload_request(
        encode_delta(uploads.encode_upload(UPLOADS[0]), BASE),
        MSGPACK_HEADER
        + b"\r\nProtoblend-Base-Upload: 1/1\r\n%b: %b"
        % (UPLOAD_DIGEST_HEADER.encode(), uploads.compute_upload_digest(UPLOADS[0]).encode()),
    ),
]
GATEWAY_MESSAGES = [
    messages.Call(1, "Bearer a", "bus-1", True, messages.ProbeUpload(1, 2, (1, 1))),
    messages.Cancellation(1),
    messages.FrontEndReport(3, {}),
]
STORE_REQUEST = StoreRequest(SegmentKey("uploads", 1), {bytes(32): BASE[:40]}, [(1, 2)])
LINK_MESSAGES = [[0, 1, LinkRequest("cluster", STORE_REQUEST)], [3, 2], [1, 1, None]]

TARGETS = {
    "link-frame": Target([msgspec.msgpack.encode(LINK_MESSAGES)], check_link_frame, 1000),
    "http": Target(HTTP_STREAMS, check_http, 1000),
    "site-request": Target(SITE_REQUESTS, check_site_request, 1000),
    "gateway-frame": Target([msgspec.msgpack.encode(GATEWAY_MESSAGES)], check_gateway_frame, 1000),
}
