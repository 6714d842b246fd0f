"""An HTTP/1.1 server connection on httptools, with no task or future for each request.

A connection handles its requests one at a time and in order. A request is handed over as soon as
its head has arrived, so the body of a refused one is discarded and never buffered.
"""

import asyncio
import email.utils
import functools
import http
import time
from collections.abc import Callable
from typing import cast

import httptools

from protoblend.protocol.limits import (
    BODY_TIMEOUT_SECONDS,
    MAX_BODY_SIZE_BYTES,
    MAX_HEAD_SIZE_BYTES,
    MAX_WAIT_SECONDS,
)
from protoblend.serving.http.client_limits import ClientLimits
from protoblend.serving.http.request_head import InvalidRequestError, encode_head, validate_head
from protoblend.serving.http.responses import encode_problem
from protoblend.serving.ipc.messages import Failure

AUTHENTICATION_TIMEOUT_SECONDS = 30.0
IDLE_TIMEOUT_SECONDS = 2 * MAX_WAIT_SECONDS

_STATUS_LINES = {
    status.value: f"HTTP/1.1 {status.value} {status.phrase}\r\n" for status in http.HTTPStatus
}
_HEAD_SIZE_MESSAGE = f"The request line and headers exceed {MAX_HEAD_SIZE_BYTES} bytes"
# Every response starts with these bytes, so they can be sent before its status is known.
_RESPONSE_PREFIX = b"HTTP/1."
# The delay after each of those bytes, when they are sent to detect a closed socket.
_PROBE_DELAYS_SECONDS = (0.02, 0.2, 1.0, 5.0, 30.0, 120.0, 0.0)
# Parsed, a head of short fields takes this many times its size.
_HEAD_MEMORY_FACTOR = 32
# The unsent output of a connection whose client does not read.
_PAUSED_OUTPUT_SIZE_BYTES = 1 << 20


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
        "is_head_sent",
        "keeps_alive",
        "method",
        "on_abort",
        "on_body_progress",
        "path",
        "query",
        "response_delay_seconds",
        "start_time",
        "url",
        "version",
    )

    def __init__(
        self,
        connection: "HttpConnection",
        method: bytes,
        url: bytes,
        version: str,
        headers: dict[bytes, bytes],
    ) -> None:
        self.connection = connection
        self.method = method
        self.url = url
        self.version = version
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
        self.response_delay_seconds = 0.0
        self.is_head_sent = self.is_finished = False
        # Called after any of the body's fields has changed.
        self.on_body_progress: Callable[[], None] | None = None
        # Called if the client disconnects before the response.
        self.on_abort: Callable[[], object] | None = None

    def get_header(self, name: bytes, default: str = "") -> str:
        value = self.headers.get(name)
        return default if value is None else value.decode("latin-1").strip()

    def mark_authenticated(self) -> None:
        """Record that the state process has accepted the token."""
        self.connection.is_authenticated = True
        token = self.get_header(b"authorization").partition(" ")[2].strip()
        self.connection.limits.assign_connection(self.connection, token)

    def throttle_response(self, *, is_probe: bool = False) -> None:
        """Call this before a response to a missing, invalid or rate-limited token.

        The first one on a connection is not delayed, because it may answer a probe.
        """
        limits = self.connection.limits
        delay_seconds = (limits.probe_throttle if is_probe else limits.throttle).count_request()
        if self.connection.is_throttled:
            self.response_delay_seconds = delay_seconds
        self.connection.is_throttled = True

    def send_response(self, status: int, headers: dict[str, str], body: bytes = b"") -> None:
        if delay_seconds := self.response_delay_seconds:
            self.response_delay_seconds = 0.0
            self.discard_body()
            loop = asyncio.get_running_loop()
            timer = loop.call_later(delay_seconds, self.send_response, status, headers, body)
            self.on_abort = timer.cancel
            return
        head = _STATUS_LINES[status] + _format_date_header(int(time.time()))
        for name, value in headers.items():
            head += f"{name}: {value}\r\n"
        if status != 204:
            head += f"Content-Length: {len(body)}\r\n"
        self.send_head(head.encode(), b"" if self.method == b"HEAD" else body)
        self.finish()

    def send_head(self, head: bytes, body: bytes = b"") -> None:
        """`head` is the status line and the header lines, without a Connection header."""
        # A client that waits for 100 Continue may never send the body.
        is_body_withheld = b"expect" in self.headers and not self.is_body_complete
        if is_body_withheld or self.connection.is_draining:
            self.keeps_alive = False
        end = b"\r\n" if self.keeps_alive else b"Connection: close\r\n\r\n"
        self.is_head_sent = True
        self.connection.write(b"".join((head, end, body)))

    def send_continue(self) -> None:
        if (
            self.headers.pop(b"expect", b"").strip().lower() == b"100-continue"
            and self.version == "1.1"
        ):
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

    __slots__ = (
        "_active",
        "_connections",
        "_handle_request",
        "_has_input_ended",
        "_head_size_bytes",
        "_head_without_upgrade",
        "_headers",
        "_incoming",
        "_input_size_bytes",
        "_is_advancing",
        "_is_in_message",
        "_is_reading_paused",
        "_open_time",
        "_parser",
        "_probe_size_bytes",
        "_queue",
        "_refusal",
        "_response_time",
        "_transport",
        "_unparsed_size_bytes",
        "_url",
        "body_digest",
        "is_authenticated",
        "is_draining",
        "is_reusable",
        "is_throttled",
        "is_trusted",
        "is_writing_paused",
        "limits",
        "on_writable",
        "upload_digest",
    )

    def __init__(
        self,
        handle_request: Callable[[Request], None],
        connections: dict["HttpConnection", None],
        limits: ClientLimits,
    ) -> None:
        self.limits = limits
        # Whether a response on this connection has counted toward a throttle of `limits`.
        self.is_throttled = False
        # Whether a request on this connection has had a valid token.
        self.is_authenticated = False
        # Whether the state process accepted the token of the latest site request.
        self.is_trusted = False
        # The digest of the last receipt on this connection.
        self.upload_digest = b""
        # That of a request that decodes to `upload_digest`, or empty. See `compute_body_digest`.
        self.body_digest = b""
        self.is_draining = False
        # Called when the client reads again, after `is_writing_paused` was true.
        self.on_writable: Callable[[], None] | None = None
        self.is_writing_paused = False
        self._handle_request = handle_request
        self._connections = connections
        # None between messages, because it takes 1 KB.
        self._parser: httptools.HttpRequestParser | None = None
        self._is_in_message = False
        # If true, the rest of the input is ignored.
        self._has_input_ended = False
        self._open_time = self._response_time = time.monotonic()
        self._url = b""
        self._headers: dict[bytes, bytes] = {}
        self._head_size_bytes = 0
        # Received since the parser last reported a head or a part of a body.
        self._unparsed_size_bytes = 0
        # The estimated memory of the input since the connection last had no request.
        self._input_size_bytes = 0
        # The request whose body is arriving, and the one that the handler has.
        self._incoming: Request | None = None
        self._active: Request | None = None
        self._queue: list[Request] = []
        # The last response, if the input is invalid.
        self._refusal = b""
        self._head_without_upgrade = b""
        # How much of `_RESPONSE_PREFIX` has been sent ahead of the next response.
        self._probe_size_bytes = 0
        self._is_reading_paused = False
        self._is_advancing = False
        # If false, the next request is the last.
        self.is_reusable = True

    def get_client_host(self) -> str:
        address = self._transport.get_extra_info("peername")
        return address[0] if address else ""

    def get_input_age_seconds(self) -> float:
        """Return how long the request has waited in the socket, except behind an earlier one."""
        age_seconds: float = self._transport.get_extra_info("input_age_seconds") or 0.0
        return min(age_seconds, time.monotonic() - self._response_time)

    def write(self, data: bytes) -> None:
        if not self._transport.is_closing():
            self._transport.write(data[self._probe_size_bytes :])
            self._probe_size_bytes = 0

    def abort(self) -> None:
        self._transport.abort()

    def get_transport(self) -> asyncio.Transport:
        return self._transport

    def attach_transport(self, transport: asyncio.Transport) -> None:
        """Let `abort` work during the handshake."""
        self._transport = transport

    def is_waiting(self) -> bool:
        """Return whether the client waits for the node, and not the reverse."""
        return self._active is not None and self._incoming is None and not self.is_writing_paused

    def estimate_buffer_size_bytes(self) -> int:
        return self._input_size_bytes + self.is_writing_paused * _PAUSED_OUTPUT_SIZE_BYTES

    def drain(self) -> None:
        """Close after the current response, or now if there is no request."""
        self.is_draining = True
        if self._active is None and not self._url:
            self._transport.close()

    def enforce_timeouts(self, now: float) -> None:
        request = self._incoming
        if request is None and self.is_authenticated:
            self.limits.timed_connections.discard(self)
        if request is not None and now - request.start_time > BODY_TIMEOUT_SECONDS:
            if request.is_body_late or request.is_finished:
                self.abort()
                return
            request.is_body_late, request.keeps_alive = True, False
            if request.on_body_progress is not None:
                request.on_body_progress()
        elif not self.is_authenticated:
            if now - self._open_time > AUTHENTICATION_TIMEOUT_SECONDS and not self.is_waiting():
                self.abort()
        elif now - self._response_time > IDLE_TIMEOUT_SECONDS and not self.is_waiting():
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
        self.limits.timed_connections.add(self)

    def release_socket(self) -> None:
        self.limits.remove_connection(self)

    def connection_lost(self, exc: Exception | None) -> None:
        self._connections.pop(self, None)
        self.limits.timed_connections.discard(self)
        request = self._active
        self._has_input_ended = True
        # These are reference cycles.
        self._parser = self._incoming = self._active = self.on_writable = None
        self._queue.clear()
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
        self._unparsed_size_bytes += len(data)
        self._input_size_bytes += _HEAD_MEMORY_FACTOR * len(data)
        while not self._has_input_ended:
            if self._parser is None:
                self._parser = httptools.HttpRequestParser(self)
            try:
                self._parser.feed_data(data)
                if not self._is_in_message:
                    self._parser = None
                if self._unparsed_size_bytes > MAX_HEAD_SIZE_BYTES:
                    self._end_input(InvalidRequestError(_HEAD_SIZE_MESSAGE))
                break
            except httptools.HttpParserUpgrade as upgrade:
                # The parser stops after a head that offers an upgrade. The offer is ignored.
                data = self._head_without_upgrade + data[upgrade.args[0] :]
                self._parser, self._head_without_upgrade = None, b""
            except httptools.HttpParserError as error:
                if isinstance(error.__context__, InvalidRequestError):
                    self._end_input(error.__context__)
                else:
                    self._end_input(InvalidRequestError("The request is not valid HTTP/1.1"))
        if self._incoming is not None:
            self.limits.timed_connections.add(self)
        if self._active is not None and self._active.on_body_progress is not None:
            self._active.on_body_progress()
        self.advance_queue()

    def eof_received(self) -> bool:
        """The complete requests are still answered (RFC 9112, section 9.6)."""
        if not self._has_input_ended:
            is_truncated = self._incoming is not None or self._url
            self._end_input(
                InvalidRequestError("The request is truncated") if is_truncated else None
            )
        self.advance_queue()
        self._probe_client(self._active)
        return True

    def on_message_begin(self) -> None:
        self._is_in_message = True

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
            raise InvalidRequestError(_HEAD_SIZE_MESSAGE)
        method, version = self._parser.get_method(), self._parser.get_http_version()
        url, headers = self._url, self._headers
        validate_head(method, version, headers)
        self._url, self._headers = b"", {}
        self._head_size_bytes = self._unparsed_size_bytes = 0
        if self._parser.should_upgrade():
            del headers[b"upgrade"]
            self._head_without_upgrade = encode_head(method, url, version, headers)
            return
        request = self._incoming = Request(self, method, url, version, headers)
        request.keeps_alive = (
            self.is_reusable and self._parser.should_keep_alive() and version == "1.1"
        )
        self._queue.append(request)

    def on_body(self, chunk: bytes) -> None:
        request, self._unparsed_size_bytes = self._incoming, 0
        assert request is not None
        if request.body_size_bytes <= MAX_BODY_SIZE_BYTES and not request.is_body_discarded:
            request.chunks.append(chunk)
            self._input_size_bytes += len(chunk)
        self._input_size_bytes -= _HEAD_MEMORY_FACTOR * len(chunk)
        request.body_size_bytes += len(chunk)

    def on_message_complete(self) -> None:
        if self._incoming is not None:
            self._incoming.is_body_complete = True
        self._incoming, self._head_size_bytes, self._is_in_message = None, 0, False

    def _end_input(self, error: InvalidRequestError | None) -> None:
        """Close after the responses to the complete requests, and then to `error`."""
        self._parser, self._has_input_ended = None, True
        if error is not None:
            self._refusal = (
                f"{_STATUS_LINES[error.status]}{_format_date_header(int(time.time()))}"
                f"Content-Type: text/plain\r\nContent-Length: {len(str(error)) + 1}\r\n"
                f"Connection: close\r\n\r\n{error}\n"
            ).encode()
        if self._queue and self._queue[-1] is self._incoming:
            self._queue.pop()
        if self._active is not self._incoming:
            self._incoming = None

    def _probe_client(self, request: Request | None) -> None:
        """Send the next byte of the response, so that a client that disconnected sends a reset.

        Until then it looks like one that has closed only its sending direction, and still waits.
        """
        if request is None or request.is_head_sent or self._transport.is_closing():
            return
        if (index := self._probe_size_bytes) < len(_RESPONSE_PREFIX):
            self._probe_size_bytes += 1
            self._transport.write(_RESPONSE_PREFIX[index : index + 1])
            loop = asyncio.get_running_loop()
            loop.call_later(_PROBE_DELAYS_SECONDS[index], self._probe_client, request)

    def _start_next_request(self) -> bool:
        if (request := self._active) is not None:
            if self._has_input_ended and not request.is_body_complete:
                self._end_invalid_body(request)
                return False
            # Closing on unread data would reset the connection, which can discard the response.
            if not request.is_finished or not (request.is_body_complete or request.is_body_late):
                return False
            self._active, self._response_time = None, time.monotonic()
            if not self._queue:
                self._input_size_bytes = _HEAD_MEMORY_FACTOR * self._head_size_bytes
            if not request.keeps_alive or self.is_draining:
                self._transport.close()
                return False
        if not self._queue and self._has_input_ended:
            self._refuse_input()
        if not self._queue or self.is_writing_paused:
            return False
        self._active = self._queue.pop(0)
        self._handle_request(self._active)
        return True

    def _end_invalid_body(self, request: Request) -> None:
        """A handler that has discarded the body sends its own response."""
        if request.is_finished:
            self._transport.close()
        elif not request.is_body_discarded:
            self._refuse_input()

    def _refuse_input(self) -> None:
        self.write(self._refusal)
        self._transport.close()


def send_failure(request: Request, failure: Failure, headers: dict[str, str] | None = None) -> None:
    problem_headers, body = encode_problem(failure)
    request.send_response(failure.code.status, problem_headers | (headers or {}), body)
