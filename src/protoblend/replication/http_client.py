"""An HTTP/1.1 client on httptools, for a node's calls to etcd and to other nodes.

A busy node makes hundreds of calls a second, and aiohttp's client needs several times the CPU time
for each. See journal/receipt-latency.md.
"""

import asyncio
import contextlib
import functools
import ipaddress
import socket
import ssl
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any, NamedTuple, Self, TypeVar, cast
from urllib.parse import urlsplit

import httptools

from protoblend.protocol.errors import UnavailableError
from protoblend.runtime.hedging import call_hedged
from protoblend.runtime.tasks import spawn_task
from protoblend.runtime.tls import start_tls_client

# An asyncio protocol with a `close` method.
_Protocol = TypeVar("_Protocol", bound=Any)

_IDLE_TIMEOUT_SECONDS = 60.0
_ADDRESS_CACHE_SECONDS = 10.0
# The delay before a host's next address is tried too (RFC 8305).
_CONNECT_HEDGE_DELAY_SECONDS = 0.25
# The loop's `getaddrinfo` runs 2 lookups at once, so those of dead nodes would delay the others.
# A client has one lookup per host, and a thread starts only if none is idle.
_resolver_executor = ThreadPoolExecutor(256, "resolver")


class HttpResponse(NamedTuple):
    status: int
    body: bytes


class Endpoint(NamedTuple):
    host: str
    port: int
    # The name that the server's certificate must have.
    server_name: str


class _Connection(asyncio.Protocol):
    """Carries one request at a time. Its future gets a response, or the reason for a failure."""

    def __init__(self) -> None:
        self.is_open = True
        self.response_time = 0.0
        self._chunks: list[bytes] = []
        self._outcome: asyncio.Future[HttpResponse | str] | None = None

    def send_request(self, head: bytes, body: bytes) -> asyncio.Future[HttpResponse | str]:
        outcome = self._outcome = asyncio.get_running_loop().create_future()
        if self.is_open:
            self._transport.write(head + body)
        else:
            self.close()
        return outcome

    def close(self, reason: str = "the connection was closed") -> None:
        self._set_outcome(reason)
        if self.is_open:
            self.is_open = False
            self._transport.abort()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._parser = httptools.HttpResponseParser(self)

    def connection_lost(self, exc: Exception | None) -> None:
        self.is_open = False
        self.close()
        # A reference cycle, which a failed handshake has not created.
        vars(self).pop("_parser", None)

    def eof_received(self) -> None:
        self.is_open = False
        self.close()

    def data_received(self, data: bytes) -> None:
        try:
            self._parser.feed_data(data)
        except (httptools.HttpParserError, httptools.HttpParserUpgrade):
            self.close("invalid HTTP response")

    def on_message_begin(self) -> None:
        if self._outcome is None:
            raise ValueError("a response arrived without a request")

    def on_body(self, chunk: bytes) -> None:
        self._chunks.append(chunk)

    def on_message_complete(self) -> None:
        chunks, self._chunks, self.response_time = self._chunks, [], time.monotonic()
        self._set_outcome(HttpResponse(status := self._parser.get_status_code(), b"".join(chunks)))
        # No request asks for an interim response, after which the final one would still arrive.
        if status < 200 or not self._parser.should_keep_alive():
            self.close()

    def _set_outcome(self, result: HttpResponse | str) -> None:
        outcome, self._outcome = self._outcome, None
        if outcome is not None and not outcome.done():
            outcome.set_result(result)


class HttpClient:
    def __init__(
        self, context: ssl.SSLContext, get_server_name: Callable[[], str | None] = lambda: None
    ) -> None:
        """A name from `get_server_name` is required of certificates instead of the URL's host.

        A connection that was verified with another name is not reused.
        """
        self._context = context
        self._get_server_name = get_server_name
        # The most recently used connection is last.
        self._idle_connections: dict[Endpoint, list[_Connection]] = {}
        self._lookups: dict[str, tuple[float, asyncio.Task[list[str]]]] = {}
        self._known_addresses: dict[str, list[str]] = {}
        self._expiry_time = 0.0

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        self._close_idle_connections(time.monotonic())

    async def send_request(
        self, url: str, body: bytes | None, timeout_seconds: float
    ) -> HttpResponse:
        """POST `body`, or GET if it is None. Raises `UnavailableError` if no response arrives."""
        now = time.monotonic()
        if now > self._expiry_time:
            self._expiry_time = now + _IDLE_TIMEOUT_SECONDS / 4
            self._close_idle_connections(now - _IDLE_TIMEOUT_SECONDS)
        host, port, target = _parse_url(url)
        endpoint = Endpoint(host, port, self._get_server_name() or host)
        connection = self._take_idle_connection(endpoint)
        connection = connection or await self.open_connection(
            _Connection, endpoint, timeout_seconds
        )
        if body is None:
            head = b"GET %b\r\n" % target
        else:
            head = b"POST %bContent-Length: %d\r\n\r\n" % (target, len(body))
        remaining_seconds = now + timeout_seconds - time.monotonic()
        timer = asyncio.get_running_loop().call_later(
            remaining_seconds, connection.close, TimeoutError.__name__
        )
        try:
            outcome = await connection.send_request(head, body or b"")
        except BaseException:
            connection.close()
            raise
        finally:
            timer.cancel()
        if isinstance(outcome, str):
            raise UnavailableError(outcome)
        self._idle_connections.setdefault(endpoint, []).append(connection)
        return outcome

    def _take_idle_connection(self, endpoint: Endpoint) -> _Connection | None:
        connections = self._idle_connections.get(endpoint)
        while connections:
            if (connection := connections.pop()).is_open:
                return connection
        return None

    def _close_idle_connections(self, max_response_time: float) -> None:
        for endpoint, connections in list(self._idle_connections.items()):
            while connections and connections[0].response_time <= max_response_time:
                connections.pop(0).close()
            if not connections:
                del self._idle_connections[endpoint]

    async def open_connection(
        self,
        create_protocol: Callable[[], _Protocol],
        endpoint: Endpoint,
        timeout_seconds: float,
        preamble: bytes = b"",
    ) -> _Protocol:
        """`preamble` is sent before the TLS handshake. Raises `UnavailableError`."""
        loop = asyncio.get_running_loop()
        deadline, connections, is_awaited = loop.time() + timeout_seconds, [], True

        async def connect_to_address(address: str) -> None:
            try:
                async with asyncio.timeout_at(deadline):
                    connection = await start_tls_client(
                        await _connect_socket(address, endpoint.port, preamble),
                        create_protocol,
                        self._context,
                        endpoint.server_name.rstrip("."),
                        # This timer keeps an abandoned handshake in memory.
                        timeout_seconds + 1,
                    )
            except OSError as error:
                raise _create_connection_error(error) from None
            connections.append(connection)
            if not is_awaited:
                connection.close()

        try:
            async with asyncio.timeout_at(deadline):
                addresses = await self._get_addresses(endpoint.host)
            await call_hedged(connect_to_address, addresses, _CONNECT_HEDGE_DELAY_SECONDS)
            return connections.pop()
        except OSError as error:
            raise _create_connection_error(error) from None
        finally:
            is_awaited = False
            for connection in connections:
                connection.close()

    async def _get_addresses(self, host: str) -> list[str]:
        """During an outage of the DNS, use the last answer. TLS refuses a wrong address."""
        lookup, known = self._look_up_addresses(host), self._known_addresses.get(host)
        await asyncio.wait([lookup], timeout=_CONNECT_HEDGE_DELAY_SECONDS if known else None)
        if known and not (lookup.done() and lookup.exception() is None):
            return known
        return lookup.result()

    async def _refresh_addresses(self, host: str) -> list[str]:
        """An answer also counts if it arrives after every caller has stopped waiting."""
        addresses = self._known_addresses[host] = await _resolve_host(host)
        return addresses

    def _look_up_addresses(self, host: str) -> asyncio.Task[list[str]]:
        """Calls share a lookup, so those to a stopped node do not flood the resolver."""
        now = time.monotonic()
        if host in self._lookups:
            expiry_time, lookup = self._lookups[host]
            if not lookup.done() or (now < expiry_time and not lookup.exception()):
                return lookup
        lookup = spawn_task(self._refresh_addresses(host))
        self._lookups[host] = now + _ADDRESS_CACHE_SECONDS, lookup
        return lookup


def _create_connection_error(error: OSError) -> UnavailableError:
    """A timeout has no message."""
    return UnavailableError(f"{type(error).__name__}: {error}".removesuffix(": "))


async def _connect_socket(address: str, port: int, preamble: bytes) -> socket.socket:
    family = socket.AF_INET6 if ":" in address else socket.AF_INET
    # A transport sets TCP_NODELAY only if the socket names its protocol.
    tcp_socket = socket.socket(family, socket.SOCK_STREAM, socket.IPPROTO_TCP)
    try:
        tcp_socket.setblocking(False)
        await asyncio.get_running_loop().sock_connect(tcp_socket, (address, port))
        if preamble:
            tcp_socket.send(preamble)
    except BaseException:
        tcp_socket.close()
        raise
    return tcp_socket


async def _resolve_host(host: str) -> list[str]:
    with contextlib.suppress(ValueError):
        return [str(ipaddress.ip_address(host))]
    get_addresses = functools.partial(socket.getaddrinfo, host, None, type=socket.SOCK_STREAM)
    results = await asyncio.get_running_loop().run_in_executor(_resolver_executor, get_addresses)
    # Unlike the address tuple's first item, this keeps the zone of a link-local IPv6 address.
    flags = socket.NI_NUMERICHOST | socket.NI_NUMERICSERV
    return [socket.getnameinfo(cast(tuple[str, int], item[4]), flags)[0] for item in results]


@functools.lru_cache(maxsize=4096)
def _parse_url(url: str) -> tuple[str, int, bytes]:
    """Return the host, the port, and the request's head from its path to its Host line."""
    parts = urlsplit(url)
    if parts.scheme != "https" or not parts.hostname or not parts.port:
        raise ValueError(f"url is {url!r}; expected https://HOST:PORT/PATH")
    target = f"{parts.path} HTTP/1.1\r\nHost: {parts.netloc}\r\n"
    return parts.hostname, parts.port, target.encode()
