"""Proxies the admin, dashboard and health routes to the state process, which has their data.

Each request costs a socket and holds one of few slots, so no route that sites call belongs here.
"""

import asyncio
import collections
import contextlib
import socket

from protoblend.node.frontend.state_client import StateClient
from protoblend.protocol.errors import ErrorCode, ProblemError, UnavailableError
from protoblend.runtime.tasks import spawn_task
from protoblend.serving.http.connection import Request
from protoblend.serving.http.request_head import encode_head

CLIENT_HOST_HEADER = "X-Forwarded-For"

# For each queue.
_MAX_REQUEST_COUNT = 256
# An admin's request may be what blocks the state process, so it expires later than the others.
_MAX_ADMIN_SILENCE_SECONDS = 60.0
_READ_SIZE_BYTES = 1 << 20
_REPLACED_HEADERS = {b"connection", b"expect", b"upgrade", CLIENT_HOST_HEADER.lower().encode()}


class _Queue:
    """The capacity of one kind of caller, which no other kind can use up."""

    def __init__(self, slot_count: int) -> None:
        # Bounds the work that clients can put into one iteration of the state process's loop. A
        # request holds a slot only while it waits for that process, and never for its client.
        self.slots = asyncio.Semaphore(slot_count)
        # The requests that await the head of their response, oldest first.
        self.tasks: dict[Request, asyncio.Task[None]] = {}


class Forwarder:
    def __init__(self, state: StateClient, socket_name: str) -> None:
        self._state = state
        self._socket_name = socket_name
        self._admin_queue = _Queue(32)
        self._probe_queue, self._metrics_queue, self._other_queue = _Queue(2), _Queue(2), _Queue(2)

    def forward_request(self, request: Request) -> None:
        """Raises `ProblemError` if the request cannot be queued."""
        self._state.require_answering()
        queue = self._choose_queue(request.path)
        if len(queue.tasks) >= _MAX_REQUEST_COUNT:
            self._displace_request(queue, request)
        task = queue.tasks[request] = spawn_task(self._relay_exchange(request, queue))
        task.add_done_callback(lambda _: queue.tasks.pop(request, None))
        request.on_abort = task.cancel

    def expire_requests(self) -> None:
        """Call this once in each status interval."""
        try:
            self._state.require_answering()
        except ProblemError as error:
            queues = [self._probe_queue, self._metrics_queue, self._other_queue]
            if self._state.silence_seconds > _MAX_ADMIN_SILENCE_SECONDS:
                queues.append(self._admin_queue)
            for queue in queues:
                for request in list(queue.tasks):
                    self._refuse_queued_request(queue, request, error)

    def _choose_queue(self, path: str) -> _Queue:
        if path.startswith("/v1/admin/"):
            return self._admin_queue
        if path == "/metrics":
            return self._metrics_queue
        return self._probe_queue if path in ("/healthz", "/readyz") else self._other_queue

    def _displace_request(self, queue: _Queue, new: Request) -> None:
        """Refuse the oldest stalled request, or else the newest of the token that has the most."""
        others = queue.tasks
        error = ProblemError(ErrorCode.OVERLOADED, f"{len(others)} requests are queued")
        refused = next((other for other in others if not other.is_body_complete), None)
        if refused is None:
            by_token = collections.defaultdict(list)
            for request in (new, *reversed(others)):
                by_token[request.headers.get(b"authorization")].append(request)
            refused = max(by_token.values(), key=len)[0]
        refused.throttle_response()
        if refused is new:
            raise error
        self._refuse_queued_request(queue, refused, error)

    def _refuse_queued_request(self, queue: _Queue, request: Request, error: ProblemError) -> None:
        queue.tasks.pop(request).cancel()
        if not request.is_finished:
            self._state.refuse_request(request, error)

    async def _relay_exchange(self, request: Request, queue: _Queue) -> None:
        with contextlib.ExitStack() as stack:
            try:
                async with contextlib.AsyncExitStack() as slot:
                    await slot.enter_async_context(queue.slots)
                    reader, writer = await self._open_connection()
                    stack.callback(writer.close)
                    _send_request(request, writer)
                    if not request.is_body_complete:
                        await slot.aclose()
                    head = await reader.readuntil(b"\r\n\r\n")
            except (OSError, asyncio.IncompleteReadError):
                error = UnavailableError("the state process of this node closed the connection")
                self._state.refuse_request(request, error)
                return
            del queue.tasks[request]
            request.discard_body()
            if head.split(maxsplit=2)[1] == b"503" and self._state.is_isolated():
                request.keeps_alive = False
            await _relay_response(request, head, reader)

    async def _open_connection(self) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
        connection = socket.socket(socket.AF_UNIX, socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
        try:
            # Connecting to a Unix socket succeeds or fails at once.
            connection.connect(self._socket_name)
        except OSError:
            connection.close()
            raise
        return await asyncio.open_unix_connection(sock=connection, limit=_READ_SIZE_BYTES)


def _send_request(request: Request, writer: asyncio.StreamWriter) -> None:
    """Send the head now and the body as it arrives, so that a refusal need not wait for it."""
    headers = {
        name: value for name, value in request.headers.items() if name not in _REPLACED_HEADERS
    }
    headers[CLIENT_HOST_HEADER.encode()] = request.connection.get_client_host().encode()
    headers[b"connection"] = b"close"
    # The client's version, because a response to HTTP/1.0 must not be chunked.
    writer.write(encode_head(request.method, request.url, request.version, headers))
    is_chunked = b"transfer-encoding" in headers

    def send_chunks() -> None:
        # Joined, so that many small chunks cost the state process no more than one.
        chunks, request.chunks = [b"".join(request.chunks)] if request.chunks else [], []
        if request.is_body_complete:
            request.on_body_progress = None
            chunks.append(b"")
        for chunk in chunks:
            if not writer.is_closing():
                writer.write(b"%x\r\n%b\r\n" % (len(chunk), chunk) if is_chunked else chunk)

    request.on_body_progress = send_chunks
    request.send_continue()
    send_chunks()


async def _relay_response(request: Request, head: bytes, reader: asyncio.StreamReader) -> None:
    """The state process frames the body, and closes the connection after it."""
    connection = request.connection
    status_line, *lines = head.splitlines(keepends=True)[:-1]
    status = status_line.split()[1]
    if not request.path.startswith("/v1/") or status.startswith(b"4"):
        request.throttle_response(is_probe=not status.startswith(b"4"))
        if request.response_delay_seconds:
            await asyncio.sleep(request.response_delay_seconds)
    elif status.startswith(b"2"):
        request.mark_authenticated()
    headers = {line.partition(b":")[0].lower(): line for line in lines}
    length_line = headers.get(b"content-length")
    request.send_head(status_line + b"".join(x for x in lines if x != headers.get(b"connection")))
    # Without a length, only the end of the connection shows where the body ends.
    remaining_bytes = int(length_line.partition(b":")[2]) if length_line else None
    if request.method == b"HEAD":
        remaining_bytes = 0
    writable = asyncio.Event()
    connection.on_writable = writable.set
    with contextlib.suppress(OSError):
        while remaining_bytes != 0 and (data := await reader.read(_READ_SIZE_BYTES)):
            remaining_bytes = remaining_bytes and remaining_bytes - len(data)
            writable.clear()
            connection.write(data)
            if connection.is_writing_paused:
                await writable.wait()
    if remaining_bytes:
        request.keeps_alive = False
    request.finish()
