"""An HTTP/1.1 server connection on httptools, with no task or future for each request.

A connection handles its requests one at a time and in order. A request is handed over as soon as
its head has arrived, so the body of a refused one is discarded and never buffered.
"""

import asyncio
import collections
import email.utils
import functools
import http
import time
from collections.abc import Callable
from typing import cast

import httptools

from protoblend.node.http.responses import encode_problem
from protoblend.node.ipc.messages import Failure
from protoblend.protocol.limits import (
    BODY_TIMEOUT_SECONDS,
    MAX_BODY_SIZE_BYTES,
    MAX_HEAD_SIZE_BYTES,
    MAX_WAIT_SECONDS,
)

AUTHENTICATION_TIMEOUT_SECONDS = 30.0
IDLE_TIMEOUT_SECONDS = 2 * MAX_WAIT_SECONDS

_MAX_LENGTH_DIGIT_COUNT = 64
_STATUS_LINES = {
    status.value: f"HTTP/1.1 {status.value} {status.phrase}\r\n" for status in http.HTTPStatus
}
_BAD_REQUEST = (
    b"HTTP/1.1 400 Bad Request\r\nContent-Type: text/plain\r\nContent-Length: 34\r\n"
    b"Connection: close\r\n\r\nThe request is not valid HTTP/1.1\n"
)


@functools.lru_cache(maxsize=1)
def _format_date_header(unix_seconds: int) -> str:
    return f"Date: {email.utils.formatdate(unix_seconds, usegmt=True)}\r\n"


class Request:
    __slots__ = (
        "body_size_bytes",
        "call_count",
        "chunks",
        "connection",
        "headers",
        "is_body_complete",
        "is_body_discarded",
        "is_body_late",
        "is_finished",
        "keeps_alive",
        "method",
        "on_abort",
        "on_body_progress",
        "path",
        "query",
        "start_time",
        "url",
    )

    def __init__(
        self, connection: "HttpConnection", method: bytes, url: bytes, headers: dict[bytes, bytes]
    ) -> None:
        self.connection = connection
        self.method = method
        self.url = url
        parts = httptools.parse_url(url)
        # Both are still percent-encoded.
        self.path = (parts.path or b"/").decode("latin-1")
        self.query = (parts.query or b"").decode("latin-1")
        # By name in lower case.
        self.headers = headers
        self.start_time = time.monotonic()
        self.keeps_alive = True
        # The body so far. The last chunk that is kept is the one that exceeds the size limit.
        self.chunks: list[bytes] = []
        self.body_size_bytes = 0
        self.is_body_complete = False
        self.is_body_discarded = False
        self.is_body_late = False
        # Calls to the state process so far.
        self.call_count = 0
        self.is_finished = False
        # Called after any of the body's fields has changed.
        self.on_body_progress: Callable[[], None] | None = None
        # Called if the client hangs up before the response.
        self.on_abort: Callable[[], object] | None = None

    def get_header(self, name: bytes, default: str = "") -> str:
        value = self.headers.get(name)
        return default if value is None else value.decode("latin-1").strip()

    def send_response(self, status: int, headers: dict[str, str], body: bytes = b"") -> None:
        lines = [_STATUS_LINES[status], _format_date_header(int(time.time()))]
        lines += [f"{name}: {value}\r\n" for name, value in headers.items()]
        if status != 204:
            lines.append(f"Content-Length: {len(body)}\r\n")
        self.send_head("".join(lines).encode(), b"" if self.method == b"HEAD" else body)
        self.finish()

    def send_head(self, head: bytes, body: bytes = b"") -> None:
        """`head` is the status line and the header lines, without a Connection header."""
        # A client that waits for 100 Continue may never send the body.
        is_body_withheld = b"expect" in self.headers and not self.is_body_complete
        if is_body_withheld or self.connection.is_draining:
            self.keeps_alive = False
        end = b"\r\n" if self.keeps_alive else b"Connection: close\r\n\r\n"
        self.connection.write(b"".join((head, end, body)))

    def send_continue(self) -> None:
        if self.headers.pop(b"expect", b"").lower() == b"100-continue":
            self.connection.write(b"HTTP/1.1 100 Continue\r\n\r\n")

    def discard_body(self) -> None:
        self.chunks.clear()
        self.is_body_discarded, self.on_body_progress = True, None

    def finish(self) -> None:
        """End the response. The rest of the body is discarded."""
        self._release_callbacks()
        self.connection.advance_queue()

    def abort(self) -> None:
        on_abort = self.on_abort
        self._release_callbacks()
        if on_abort is not None:
            on_abort()

    def _release_callbacks(self) -> None:
        self.is_finished = True
        self.on_abort = None
        self.discard_body()


class HttpConnection(asyncio.Protocol):
    """`connections` holds every open connection of the server, oldest first."""

    def __init__(
        self, handle_request: Callable[[Request], None], connections: dict["HttpConnection", None]
    ) -> None:
        # Whether a request on this connection has had a valid token.
        self.is_authenticated = False
        # Whether the state process accepted the token of the latest site request.
        self.is_trusted = False
        self.is_draining = False
        # Called when the client reads again, after `is_writing_paused` was true.
        self.on_writable: Callable[[], None] | None = None
        self.is_writing_paused = False
        self._handle_request = handle_request
        self._connections = connections
        # None once the rest of the input is ignored.
        self._parser: httptools.HttpRequestParser | None = httptools.HttpRequestParser(self)
        self._open_time = self._response_time = time.monotonic()
        self._url = b""
        self._headers: dict[bytes, bytes] = {}
        self._head_size_bytes = 0
        # Received since the parser last reported a head or a part of a body.
        self._unparsed_size_bytes = 0
        # The request whose body is arriving, and the one that the handler has.
        self._incoming: Request | None = None
        self._active: Request | None = None
        self._queue: collections.deque[Request] | None = None
        self._is_reading_paused = False
        self._is_advancing = False

    def get_client_host(self) -> str:
        address = self._transport.get_extra_info("peername")
        return address[0] if address else ""

    def write(self, data: bytes) -> None:
        if not self._transport.is_closing():
            self._transport.write(data)

    def abort(self) -> None:
        self._transport.abort()

    def drain(self) -> None:
        """Close after the current response, or now if there is no request."""
        self.is_draining = True
        if self._active is None and not self._url:
            self._transport.close()

    def enforce_timeouts(self, now: float) -> None:
        request = self._incoming
        if request is not None and now - request.start_time > BODY_TIMEOUT_SECONDS:
            if request.is_body_late or request.is_finished:
                self.abort()
                return
            request.is_body_late, request.keeps_alive = True, False
            if request.on_body_progress is not None:
                request.on_body_progress()
        elif not self.is_authenticated:
            if now - self._open_time > AUTHENTICATION_TIMEOUT_SECONDS and not self._is_waiting():
                self.abort()
        elif now - self._response_time > IDLE_TIMEOUT_SECONDS and not self._is_waiting():
            self.abort()

    def advance_queue(self) -> None:
        """Retire the active request if it is over, and hand over the next ones."""
        if self._is_advancing:
            return
        self._is_advancing = True
        try:
            while not self._transport.is_closing() and self._start_next_request():
                pass
        finally:
            self._is_advancing = False
        # Pipelined requests wait in the socket, so a connection buffers one read at most.
        if bool(self._queue) != self._is_reading_paused and not self._transport.is_closing():
            self._is_reading_paused = not self._is_reading_paused
            if self._is_reading_paused:
                self._transport.pause_reading()
            else:
                self._transport.resume_reading()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._connections[self] = None

    def connection_lost(self, exc: Exception | None) -> None:
        self._connections.pop(self, None)
        request = self._active
        # These are reference cycles.
        self._parser = self._incoming = self._active = self._queue = self.on_writable = None
        if request is not None:
            request.abort()

    def pause_writing(self) -> None:
        self.is_writing_paused = True

    def resume_writing(self) -> None:
        self.is_writing_paused = False
        if self.on_writable is not None:
            self.on_writable()
        self.advance_queue()

    def data_received(self, data: bytes) -> None:
        if self._parser is None:
            return
        self._unparsed_size_bytes += len(data)
        try:
            self._parser.feed_data(data)
            is_valid = self._unparsed_size_bytes <= MAX_HEAD_SIZE_BYTES
        except httptools.HttpParserUpgrade:
            # The parser has skipped the body and what follows, so the connection ends here.
            assert self._queue
            request, self._parser = self._queue[-1], None
            request.keeps_alive = False
            is_valid = not {b"content-length", b"transfer-encoding"} & request.headers.keys()
            if not is_valid:
                self._queue.pop()
        except httptools.HttpParserError:
            is_valid = False
        if not is_valid:
            # The requests before the invalid one are answered first.
            self._parser = None
            if self._queue and self._queue[-1] is self._incoming:
                self._queue.pop()
            if self._active is not self._incoming:
                self._incoming = None
        if self._active is not None and self._active.on_body_progress is not None:
            self._active.on_body_progress()
        self.advance_queue()

    def on_url(self, url: bytes) -> None:
        self._url += url

    def on_header(self, name: bytes, value: bytes) -> None:
        self._head_size_bytes += len(name) + len(value)
        # A trailer field arrives here too, and is ignored.
        if self._incoming is None:
            name = name.lower()
            previous = self._headers.get(name)
            self._headers[name] = value if previous is None else previous + b", " + value

    def on_headers_complete(self) -> None:
        assert self._parser is not None
        if self._head_size_bytes + len(self._url) > MAX_HEAD_SIZE_BYTES:
            raise ValueError(f"the head exceeds {MAX_HEAD_SIZE_BYTES} bytes")
        # The parser accepts any number of leading zeros, but `int` does not.
        if len(self._headers.get(b"content-length", b"")) > _MAX_LENGTH_DIGIT_COUNT:
            raise ValueError(f"Content-Length has over {_MAX_LENGTH_DIGIT_COUNT} digits")
        request = Request(self, self._parser.get_method(), self._url, self._headers)
        request.keeps_alive = (
            self._parser.should_keep_alive() and self._parser.get_http_version() == "1.1"
        )
        self._url, self._headers, self._incoming = b"", {}, request
        self._head_size_bytes = self._unparsed_size_bytes = 0
        if self._queue is None:
            self._queue = collections.deque()
        self._queue.append(request)

    def on_body(self, chunk: bytes) -> None:
        request, self._unparsed_size_bytes = self._incoming, 0
        assert request is not None
        if request.body_size_bytes <= MAX_BODY_SIZE_BYTES and not request.is_body_discarded:
            request.chunks.append(chunk)
        request.body_size_bytes += len(chunk)

    def on_message_complete(self) -> None:
        assert self._incoming is not None
        self._incoming.is_body_complete = True
        self._incoming, self._head_size_bytes = None, 0

    def _is_waiting(self) -> bool:
        """Return whether the client waits for the node, and not the reverse."""
        return self._active is not None and self._incoming is None and not self.is_writing_paused

    def _start_next_request(self) -> bool:
        if (request := self._active) is not None:
            if self._parser is None and not request.is_body_complete:
                self._end_invalid_body(request)
                return False
            # Closing on unread data would reset the connection, which can discard the response.
            if not request.is_finished or not (request.is_body_complete or request.is_body_late):
                return False
            self._active, self._response_time = None, time.monotonic()
            if not request.keeps_alive or self.is_draining:
                self._transport.close()
                return False
        if not self._queue and self._parser is None:
            self._refuse_input()
        if not self._queue or self.is_writing_paused:
            return False
        self._active = self._queue.popleft()
        self._handle_request(self._active)
        return True

    def _end_invalid_body(self, request: Request) -> None:
        """A handler that has discarded the body sends its own response."""
        if request.is_finished:
            self._transport.close()
        elif not request.is_body_discarded:
            self._refuse_input()

    def _refuse_input(self) -> None:
        self.write(_BAD_REQUEST)
        self._transport.close()


def send_failure(request: Request, failure: Failure, headers: dict[str, str] | None = None) -> None:
    problem_headers, body = encode_problem(failure)
    request.send_response(failure.code.status, problem_headers | (headers or {}), body)
