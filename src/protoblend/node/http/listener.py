"""Accepts connections at a rate that starves neither new nor established ones.

libuv accepts one connection for each iteration of the event loop, so a busy process accepts almost
none, and accepting all at once stalls the loop for seconds. See journal/node-speed.md.
"""

import asyncio
import contextlib
import errno
import logging
import resource
import socket
import ssl
from collections.abc import Callable

import aiofastnet

from protoblend.config.node import ConfigError
from protoblend.runtime.tasks import spawn_task

logger = logging.getLogger(__name__)

_BACKLOG = 4096
# A handshake takes 0.5 ms with X25519, and 5 ms where the client prefers P-384.
_MAX_ACCEPTS_PER_ITERATION = 8
_HANDSHAKE_TIMEOUT_SECONDS = 20.0
_RETRY_SECONDS = 0.5
# Descriptors that stay free for files and for connections to other processes.
_RESERVED_FILE_COUNT = 128
# The front ends of a killed node hold its port for a moment.
_BIND_ATTEMPT_COUNT = 20
_BIND_RETRY_SECONDS = 0.05
# The first byte of Linux's `tcp_info` once the client has hung up.
_TCP_CLOSE_WAIT = b"\x08"


def get_max_connection_count() -> int:
    return resource.getrlimit(resource.RLIMIT_NOFILE)[0] - _RESERVED_FILE_COUNT


async def bind_socket(host: str, port: int) -> socket.socket:
    """Return a listening socket. Raises `ConfigError`."""
    attempt_count = 0
    while True:
        try:
            family, *_, address = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)[0]
            return socket.create_server(
                address, family=family, backlog=_BACKLOG, dualstack_ipv6=family == socket.AF_INET6
            )
        except OSError as error:
            attempt_count += 1
            if error.errno != errno.EADDRINUSE or attempt_count == _BIND_ATTEMPT_COUNT:
                raise ConfigError(
                    f"cannot listen on {host} port {port}: {error.strerror}"
                ) from None
        await asyncio.sleep(_BIND_RETRY_SECONDS)


def _is_closed_by_client(connection: socket.socket) -> bool:
    return connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1) == _TCP_CLOSE_WAIT


class Listener:
    """Several processes may share `server`. One that is busy, paused or full accepts less.

    With `context`, it must be a TCP socket, and connections use TLS.
    """

    def __init__(
        self,
        server: socket.socket,
        create_protocol: Callable[[], asyncio.Protocol],
        context: ssl.SSLContext | None = None,
        buffer_size_bytes: int | None = None,
    ) -> None:
        # If not zero, connections are accepted one at a time, each after this delay.
        self.delay_seconds = 0.0
        self._server = server
        self._server.setblocking(False)
        self._create_protocol = create_protocol
        self._context = context
        self._buffer_size_bytes = buffer_size_bytes
        self._max_descriptor = get_max_connection_count()
        self._loop = asyncio.get_running_loop()
        self._watch_socket()

    def close(self) -> None:
        if self._server.fileno() >= 0:
            self._loop.remove_reader(self._server.fileno())
            self._server.close()

    def _watch_socket(self) -> None:
        if self._server.fileno() >= 0:
            self._loop.add_reader(self._server.fileno(), self._handle_readable)

    def _handle_readable(self) -> None:
        if self.delay_seconds:
            self._loop.remove_reader(self._server.fileno())
            self._loop.call_later(self.delay_seconds, self._resume_accepting)
        else:
            self._accept_connections(_MAX_ACCEPTS_PER_ITERATION)

    def _resume_accepting(self) -> None:
        if self._server.fileno() >= 0:
            self._watch_socket()
            self._accept_connections(1)

    def _accept_connections(self, max_count: int) -> None:
        while max_count:
            try:
                connection = self._server.accept()[0]
            except (BlockingIOError, ConnectionAbortedError):
                return
            except OSError as error:
                logger.warning("cannot accept a connection: %s", error.strerror)
                self._pause_accepting()
                return
            # Handshakes with clients that gave up in the backlog would keep the backlog full.
            if self._context and _is_closed_by_client(connection):
                connection.close()
                continue
            max_count -= 1
            is_full = connection.fileno() >= self._max_descriptor
            spawn_task(self._start_connection(connection))
            if is_full:
                self._pause_accepting()
                return

    def _pause_accepting(self) -> None:
        self._loop.remove_reader(self._server.fileno())
        self._loop.call_later(_RETRY_SECONDS, self._watch_socket)

    async def _start_connection(self, connection: socket.socket) -> None:
        with contextlib.suppress(OSError):
            await aiofastnet.connect_accepted_socket(
                self._loop,
                self._create_protocol,
                connection,
                ssl=self._context,
                ssl_handshake_timeout=_HANDSHAKE_TIMEOUT_SECONDS if self._context else None,
                ssl_incoming_bio_size=self._buffer_size_bytes,
                ssl_outgoing_bio_size=self._buffer_size_bytes,
            )
