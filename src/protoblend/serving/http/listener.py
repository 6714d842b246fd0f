"""Accepts connections at a rate that starves neither new nor established ones.

libuv accepts one connection for each iteration of the event loop, so a busy process accepts almost
none, and accepting all at once stalls the loop for seconds. See journal/node-speed.md and
journal/recovery.md.
"""

import asyncio
import collections
import contextlib
import errno
import logging
import math
import resource
import select
import socket
import ssl
import time
from collections.abc import Callable
from urllib.parse import urlsplit

import aiofastnet

from protoblend.config.node import ConfigError, NodeConfig
from protoblend.protocol.limits import MIN_SHED_DELAY_SECONDS
from protoblend.runtime.tasks import spawn_task
from protoblend.runtime.tls import start_tls_server
from protoblend.serving.http.handshake_queue import HandshakeQueue
from protoblend.serving.http.poller import SocketPoller
from protoblend.serving.http.tcp_info import ESTABLISHED, TICK_SECONDS, read_tcp_info

logger = logging.getLogger(__name__)

# The kernel lowers this to net.core.somaxconn.
_BACKLOG = 65535
# A process empties the backlog within `_DEFERRAL_DELAY_SECONDS`, and deferring and shedding a
# connection costs a tenth of a handshake. In a lasting overload that would take all of its time, so
# the backlog then has this length for each process. The kernel drops the other attempts.
_SHORT_BACKLOG_LENGTH = 320
_MIN_LASTING_OVERLOAD_SECONDS = 2.0
# A handshake takes 0.5 ms with X25519, and 5 ms where the client prefers P-384.
_MAX_HANDSHAKES_PER_ITERATION = 32
# On a slow or shared core, that many would delay requests on open connections until they time out.
_MAX_SECONDS_PER_ITERATION = 0.04
# Closing a connection without a handshake takes 0.03 ms.
_MAX_REJECTIONS_PER_ITERATION = 1024
# A shorter backlog is not overload, however long its connections have waited.
_MIN_OVERLOAD_BACKLOG_LENGTH = 32
# Under overload, a connection that has waited this long gives way to all newer ones.
_DEFERRAL_DELAY_SECONDS = 0.2
# A deferred connection keeps the node busy while other clients back off, but only a shed one tells
# its client to open no second connection. So the wait grows with the overload's duration, as the
# clients' backoff does, and stays below their connect timeout. See journal/restart-handshakes.md.
_HANDSHAKE_DELAY_FRACTION = 1 / 3
_MAX_HANDSHAKE_DELAY_SECONDS = 8.0
# A process that leaves the backlog to others checks this often whether it is empty.
_DEFERRED_RETRY_SECONDS = 0.01
# Deferred connections leave this many descriptors to the others.
_UNDEFERRED_FILE_COUNT = 512
_DEFER_ACCEPT_SECONDS = 3
_RETRY_SECONDS = 0.5
# Descriptors that stay free for files and for connections to other processes.
_RESERVED_FILE_COUNT = 128
# The front ends of a killed node hold its port for a moment.
_BIND_ATTEMPT_COUNT = 20
_BIND_RETRY_SECONDS = 0.05
_RESOLVE_TIMEOUT_SECONDS = 2.0


def get_max_connection_count() -> int:
    return resource.getrlimit(resource.RLIMIT_NOFILE)[0] - _RESERVED_FILE_COUNT


async def choose_listen_host(config: NodeConfig) -> str:
    """Return "::", which is dual-stack, for "0.0.0.0" if a host of the node may lack IPv4."""
    if config.listen_host == "0.0.0.0" and socket.has_dualstack_ipv6():
        for host in {config.node.host, urlsplit(config.node.url).hostname or config.node.host}:
            if not await _has_ipv4_address(host):
                return "::"
    return config.listen_host


async def _has_ipv4_address(host: str) -> bool:
    try:
        async with asyncio.timeout(_RESOLVE_TIMEOUT_SECONDS):
            results = await asyncio.to_thread(socket.getaddrinfo, host, None, socket.AF_INET)
    except (OSError, UnicodeError):
        return False
    # /etc/hosts may map the machine's own name to a loopback address, which others do not use.
    addresses = (str(result[4][0]) for result in results)
    return any(address == host or not address.startswith("127.") for address in addresses)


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


def resize_backlog(server: socket.socket, overload_seconds: float, process_count: int) -> None:
    is_lasting = overload_seconds > _MIN_LASTING_OVERLOAD_SECONDS
    server.listen(_SHORT_BACKLOG_LENGTH * process_count if is_lasting else _BACKLOG)


def serve_protocol(
    server: socket.socket,
    create_protocol: Callable[[], asyncio.Protocol],
    context: ssl.SSLContext | None = None,
    divert_connection: Callable[[socket.socket], bool] = lambda connection: False,
) -> "Listener":
    """Serve a few busy connections. `divert_connection` returns whether it has taken a new one."""

    def start_connection(connection: socket.socket) -> None:
        if divert_connection(connection):
            return
        if context is None:
            loop = asyncio.get_running_loop()
            spawn_task(aiofastnet.connect_accepted_socket(loop, create_protocol, connection))
        else:
            spawn_task(start_tls_server(connection, create_protocol, context))

    return Listener(server, start_connection, SocketPoller(), uses_tls=context is not None)


class Listener:
    """Several processes may share `server`. One that is busy, paused or full accepts less.

    With `uses_tls`, it must be a TCP socket. `start_connection` may raise `OSError`.
    """

    def __init__(
        self,
        server: socket.socket,
        start_connection: Callable[[socket.socket], object],
        poller: SocketPoller,
        *,
        uses_tls: bool,
    ) -> None:
        # New connections are left to other processes for this long.
        self.accept_delay_seconds = 0.0
        # If not zero, handshakes start one at a time, each after this delay.
        self.handshake_delay_seconds = 0.0
        # For how long the node has been deferring connections.
        self.overload_seconds = 0.0
        self._counts = collections.Counter[str]()
        self._queue = HandshakeQueue()
        self._is_serving_deferred = False
        self._server = server
        self._server.setblocking(False)
        if uses_tls:
            # A connection enters the backlog with its ClientHello, so handshakes queue only there.
            server.setsockopt(socket.IPPROTO_TCP, socket.TCP_DEFER_ACCEPT, _DEFER_ACCEPT_SECONDS)
            # Accepted connections inherit this.
            server.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._poller = poller
        self._start_connection = start_connection
        self._uses_tls = uses_tls
        self._max_descriptor = get_max_connection_count()
        self._max_deferred_descriptor = self._max_descriptor - _UNDEFERRED_FILE_COUNT
        self._loop = asyncio.get_running_loop()
        self._watch_socket()

    def take_counts(self) -> dict[str, int]:
        """Return how many connections were accepted, deferred and shed since the previous call."""
        counts = dict(self._counts)
        self._counts.clear()
        return counts

    def close(self) -> None:
        if self._server.fileno() >= 0:
            self._poller.watch_socket(self._server.fileno(), self, 0)
            self._server.close()
        while self._queue:
            self._shed_connection(self._queue.take_oldest_connection())

    def handle_event(self) -> None:
        if delay_seconds := max(self.accept_delay_seconds, self.handshake_delay_seconds):
            self._pause_accepting(delay_seconds)
        else:
            self._accept_connections()

    def _watch_socket(self) -> None:
        self._poller.watch_socket(self._server.fileno(), self, select.EPOLLIN)

    def _pause_accepting(self, seconds: float) -> None:
        self._poller.watch_socket(self._server.fileno(), self, 0)
        self._loop.call_later(seconds, self._resume_accepting)

    def _resume_accepting(self) -> None:
        if self._server.fileno() < 0:
            return
        if self._queue or self._has_free_descriptor():
            self._watch_socket()
            self._accept_connections()
        else:
            self._loop.call_later(_RETRY_SECONDS, self._resume_accepting)

    def _has_free_descriptor(self) -> bool:
        """Return whether a new connection would get one that is not reserved."""
        with contextlib.suppress(OSError), self._server.dup() as duplicate:
            return duplicate.fileno() < self._max_descriptor
        return False

    def _accept_connections(self) -> None:
        now = time.monotonic()
        backlog_length = read_tcp_info(self._server)[1] if self._uses_tls else math.inf
        if not backlog_length:
            return
        # A request takes several iterations, and waits for the handshakes of each.
        is_short = backlog_length < _MIN_OVERLOAD_BACKLOG_LENGTH
        is_paced = is_short or self.handshake_delay_seconds or self._queue.has_due_connection(now)
        max_count = 1 if is_paced else _MAX_HANDSHAKES_PER_ITERATION
        for _ in range(_MAX_REJECTIONS_PER_ITERATION):
            try:
                connection = self._server.accept()[0]
                if self._queue and connection.fileno() >= self._max_deferred_descriptor:
                    # The new connection takes the descriptor of the oldest deferred one.
                    self._shed_connection(self._queue.take_oldest_connection())
                    with connection:
                        connection = connection.dup()
            except (BlockingIOError, ConnectionAbortedError):
                return
            except OSError as error:
                logger.warning("cannot accept a connection: %s", error.strerror)
                self._pause_accepting(_RETRY_SECONDS)
                return
            if self._uses_tls and not self._admit_handshake(connection):
                continue
            is_full = connection.fileno() >= self._max_descriptor
            self._start_handshake(connection)
            if is_full:
                self._pause_accepting(_RETRY_SECONDS)
            max_count -= 1
            if is_full or not max_count or time.monotonic() > now + _MAX_SECONDS_PER_ITERATION:
                return

    def _admit_handshake(self, connection: socket.socket) -> bool:
        """Return False after shedding or deferring `connection`.

        The backlog is served oldest first, so under overload every handshake would be for a client
        that is about to time out, and the node would serve nobody.
        """
        state, _, delay_milliseconds = read_tcp_info(connection)
        delay_seconds = delay_milliseconds / 1000
        has_spare_descriptors = connection.fileno() < self._max_deferred_descriptor
        if state != ESTABLISHED:
            self._shed_connection(connection)
        elif read_tcp_info(self._server)[1] < _MIN_OVERLOAD_BACKLOG_LENGTH:
            return True
        elif delay_seconds > (
            _MAX_HANDSHAKE_DELAY_SECONDS if has_spare_descriptors else MIN_SHED_DELAY_SECONDS
        ):
            self._shed_connection(connection)
        elif delay_seconds > _DEFERRAL_DELAY_SECONDS and has_spare_descriptors:
            self._defer_connection(connection, time.monotonic() - delay_seconds)
        else:
            return True
        return False

    def _defer_connection(self, connection: socket.socket, arrival_time: float) -> None:
        self._counts["deferred"] += 1
        if not self._is_serving_deferred:
            self._is_serving_deferred = True
            self._loop.call_soon(self._serve_deferred_connections)
        seconds = max(_HANDSHAKE_DELAY_FRACTION * self.overload_seconds, MIN_SHED_DELAY_SECONDS)
        timeout_seconds = min(seconds, _MAX_HANDSHAKE_DELAY_SECONDS) + TICK_SECONDS
        self._queue.add_connection(connection, arrival_time, timeout_seconds)

    def _serve_deferred_connections(self) -> None:
        """Shed the expired ones. Start the due ones, and others if the backlog is empty."""
        now, queue = time.monotonic(), self._queue
        while connection := queue.take_expired_connection(now):
            self._shed_connection(connection)
        max_count = count = 1 if self.handshake_delay_seconds else _MAX_HANDSHAKES_PER_ITERATION
        while (
            count
            and queue
            and time.monotonic() < now + _MAX_SECONDS_PER_ITERATION
            and (queue.has_due_connection(now) or not read_tcp_info(self._server)[1])
        ):
            connection = queue.take_next_connection(now)
            if read_tcp_info(connection)[0] == ESTABLISHED:
                self._start_handshake(connection)
                count -= 1
            else:
                self._shed_connection(connection)
        self._is_serving_deferred = bool(queue)
        if queue:
            seconds = min(self.accept_delay_seconds, _DEFERRED_RETRY_SECONDS) * (count == max_count)
            delay_seconds = max(seconds, self.handshake_delay_seconds)
            self._loop.call_later(delay_seconds, self._serve_deferred_connections)

    def _start_handshake(self, connection: socket.socket) -> None:
        self._counts["accepted"] += 1
        self._queue.count_handshake(time.monotonic())
        with contextlib.suppress(OSError):
            self._start_connection(connection)

    def _shed_connection(self, connection: socket.socket) -> None:
        self._counts["shed"] += 1
        connection.close()
