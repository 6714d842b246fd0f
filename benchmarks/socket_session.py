"""A replacement for the `aiohttp.ClientSession` of plain clients that needs less CPU time.

A ClientHello costs a key generation, while a node sheds a connection without any. Clients without
a backoff would so saturate the driver. Here, an unanswered ClientHello is sent again on the next
connection, which leaves the node's work unchanged.
"""

import asyncio
import contextlib
import socket
import ssl
from urllib.parse import urlsplit

import httptools
from multidict import CIMultiDict

READ_SIZE_BYTES = 65536


class Response:
    def __init__(self):
        self.status, self.headers, self.is_complete = None, CIMultiDict(), False
        self._chunks = []

    def on_header(self, name, value):
        self.headers[name.decode()] = value.decode()

    def on_body(self, chunk):
        self._chunks.append(chunk)

    def on_message_complete(self):
        self.is_complete = True

    async def read(self):
        return b"".join(self._chunks)


async def wait_for_socket(connection, is_write):
    loop, descriptor = asyncio.get_running_loop(), connection.fileno()
    future = loop.create_future()
    add_callback = loop.add_writer if is_write else loop.add_reader
    add_callback(descriptor, lambda: future.done() or future.set_result(None))
    try:
        await future
    finally:
        (loop.remove_writer if is_write else loop.remove_reader)(descriptor)


class Connection:
    """A TLS connection over IPv4. `connect` may be repeated until `has_received` is true."""

    def __init__(self, context, authority):
        address = urlsplit(f"//{authority}")
        self.has_received = False
        self._address = address.hostname, address.port
        self._input, self._output = ssl.MemoryBIO(), ssl.MemoryBIO()
        self._tls = context.wrap_bio(self._input, self._output, server_hostname=address.hostname)
        with contextlib.suppress(ssl.SSLWantReadError):
            self._tls.do_handshake()
        self._client_hello = self._output.read()

    async def connect(self):
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        with contextlib.suppress(BlockingIOError):
            self.socket.connect(self._address)
        await self._send_bytes(self._client_hello)
        await self._call_with_input(self._tls.do_handshake)

    async def send_request(self, request):
        self._tls.write(request)
        await self._send_bytes(self._output.read())
        parser = httptools.HttpResponseParser(response := Response())
        while not response.is_complete:
            if not (chunk := await self._call_with_input(self._tls.read, READ_SIZE_BYTES)):
                raise ConnectionResetError
            parser.feed_data(chunk)
        response.status = parser.get_status_code()
        return response

    async def _send_bytes(self, data):
        while data:
            try:
                data = data[self.socket.send(data) :]
            except BlockingIOError:
                await wait_for_socket(self.socket, is_write=True)

    async def _call_with_input(self, method, *arguments):
        while True:
            with contextlib.suppress(ssl.SSLWantReadError):
                return method(*arguments)
            await self._send_bytes(self._output.read())
            await wait_for_socket(self.socket, is_write=False)
            if not (data := self.socket.recv(READ_SIZE_BYTES)):
                raise ConnectionResetError
            self.has_received = True
            self._input.write(data)


class SocketSession:
    """Keeps connections open, and closes one whose request fails or is cancelled."""

    def __init__(self, context):
        self._context = context
        # By authority. Those that have received nothing are not connected, and come first.
        self._connections = {}

    @contextlib.asynccontextmanager
    async def request(self, method, url, data, headers, allow_redirects):
        *_, authority, path = url.split("/", 3)
        connections = self._connections.setdefault(authority, [])
        connection = connections.pop() if connections else Connection(self._context, authority)
        try:
            if not connection.has_received:
                await connection.connect()
            headers = headers | {"Host": authority, "Content-Length": len(data or b"")}
            lines = "".join(f"{name}: {value}\r\n" for name, value in headers.items())
            head = f"{method} /{path} HTTP/1.1\r\n{lines}\r\n".encode()
            response = await connection.send_request(head + (data or b""))
        except BaseException:
            connection.socket.close()
            if not connection.has_received:
                connections.insert(0, connection)
            raise
        if response.headers.get("Connection") == "close":
            connection.socket.close()
        else:
            connections.append(connection)
        yield response

    async def close(self):
        for connections in self._connections.values():
            while connections:
                connections.pop().socket.close()


def get_socket_session(session):
    """Replaces `RoundRobinSession._get_session`."""
    session._session = session._session or SocketSession(session._ssl_context)
    return session._session
