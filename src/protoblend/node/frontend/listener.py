"""Accepts TLS connections at a pace that neither starves them nor the established ones.

libuv accepts one connection for each iteration of the event loop, so a busy node accepted almost
none, and accepting all at once stalls the loop for seconds. See journal/node-speed.md.
"""

import asyncio
import contextlib
import logging
import math
import socket
import ssl
from collections.abc import Callable
from typing import NamedTuple

import aiofastnet

from protoblend.runtime.tasks import spawn_task

logger = logging.getLogger(__name__)

_BACKLOG = 4096
# A handshake takes 0.5 ms with X25519, and 5 ms where the system's OpenSSL prefers P-384.
_MAX_ACCEPTS_PER_ITERATION = 8
_HANDSHAKE_TIMEOUT_SECONDS = 20.0
_RETRY_SECONDS = 0.5
# The first byte of Linux's `tcp_info` once the client has hung up.
_TCP_CLOSE_WAIT = b"\x08"


class ConnectionLimits(NamedTuple):
    # Each connection has two buffers.
    buffer_size_bytes: int
    # A connection that gets a higher file descriptor is closed at once.
    max_descriptor: float = math.inf


class Listener:
    """Raises `OSError` if the port cannot be bound."""

    def __init__(
        self,
        host: str,
        port: int,
        create_protocol: Callable[[], asyncio.Protocol],
        context: ssl.SSLContext,
        limits: ConnectionLimits,
    ) -> None:
        family, *_, address = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)[0]
        self._socket = socket.create_server(
            address, family=family, backlog=_BACKLOG, dualstack_ipv6=family == socket.AF_INET6
        )
        self._socket.setblocking(False)
        self._create_protocol = create_protocol
        self._context = context
        self._limits = limits
        self._loop = asyncio.get_running_loop()
        self._start_accepting()

    def _start_accepting(self) -> None:
        self._loop.add_reader(self._socket.fileno(), self._accept_connections)

    def _accept_connections(self) -> None:
        for _ in range(_MAX_ACCEPTS_PER_ITERATION):
            try:
                connection = self._socket.accept()[0]
            except (BlockingIOError, ConnectionAbortedError):
                return
            except OSError as error:
                logger.warning("cannot accept a connection: %s", error.strerror)
                self._loop.remove_reader(self._socket.fileno())
                self._loop.call_later(_RETRY_SECONDS, self._start_accepting)
                return
            # Handshakes with clients that gave up in the backlog would keep the backlog full.
            state = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)
            if state == _TCP_CLOSE_WAIT or connection.fileno() > self._limits.max_descriptor:
                connection.close()
            else:
                spawn_task(self._start_connection(connection))

    async def _start_connection(self, connection: socket.socket) -> None:
        with contextlib.suppress(OSError):
            await aiofastnet.connect_accepted_socket(
                self._loop,
                self._create_protocol,
                connection,
                ssl=self._context,
                ssl_handshake_timeout=_HANDSHAKE_TIMEOUT_SECONDS,
                ssl_incoming_bio_size=self._limits.buffer_size_bytes,
                ssl_outgoing_bio_size=self._limits.buffer_size_bytes,
            )
