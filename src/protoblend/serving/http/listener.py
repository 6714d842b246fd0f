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
import resource
import select
import socket
import ssl
import time
from collections.abc import Callable
from urllib.parse import urlsplit

import aiofastnet

from protoblend.config.node import ConfigError, NodeConfig
from protoblend.runtime.tasks import spawn_task
from protoblend.runtime.tls import start_tls_server
from protoblend.serving.http.handshake_queue import HandshakeQueue
from protoblend.serving.http.poller import SocketPoller
from protoblend.serving.http.tcp_info import ESTABLISHED, read_tcp_info

logger = logging.getLogger(__name__)

# The kernel lowers this to net.core.somaxconn.
_BACKLOG = 65535
# A process empties the backlog within `_DEFERRAL_DELAY_SECONDS`, and deferring and shedding a
# connection costs a tenth of a handshake. While the node sheds, that would waste much of its time,
# so the backlog then has this length for each process. The kernel drops the other attempts.
_SHORT_BACKLOG_LENGTH = 320
# Between two steps, the process serves its open connections. If it cannot keep up with those,
# handshakes get a tenth of its time.
_STEP_SECONDS = 0.01
_BUSY_DELAY_SECONDS = 9 * _STEP_SECONDS
# A connection that has waited this long gives way to all newer ones.
_DEFERRAL_DELAY_SECONDS = 0.2
# Between two handshakes, which therefore get most of the time, however many connections arrive.
_MAX_DEFERRAL_COUNT = 4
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


def resize_backlog(server: socket.socket, process_count: int, *, is_overloaded: bool) -> None:
    server.listen(_SHORT_BACKLOG_LENGTH * process_count if is_overloaded else _BACKLOG)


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
        self._counts = collections.Counter[str]()
        self._queue = HandshakeQueue()
        # Until this monotonic time, the process serves only `_queue`.
        self._resume_time = 0.0
        self._is_full = False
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
        self._loop = asyncio.get_running_loop()
        self._watch_socket(select.EPOLLIN)

    def take_counts(self) -> dict[str, int]:
        """Return how many connections were accepted, deferred and shed since the previous call."""
        counts = dict(self._counts)
        self._counts.clear()
        return counts

    def close(self) -> None:
        if self._server.fileno() >= 0:
            self._watch_socket(0)
            self._server.close()
        while self._queue:
            self._shed_connection(self._queue.take_next_connection(0))

    def handle_event(self) -> None:
        if self.accept_delay_seconds:
            self._schedule_step(self.accept_delay_seconds)
        else:
            self._run_step()

    def _watch_socket(self, events: int) -> None:
        self._poller.watch_socket(self._server.fileno(), self, events)

    def _schedule_step(self, delay_seconds: float) -> None:
        self._watch_socket(0)
        self._loop.call_later(delay_seconds, self._run_step)

    def _run_step(self) -> None:
        """Start handshakes for `_STEP_SECONDS`, and at least one if a connection waits."""
        if self._server.fileno() < 0:
            return
        start_time = time.monotonic()
        while connection := self._queue.take_excess_connection(start_time):
            self._shed_connection(connection)
        self._is_full = self._is_full and not self._has_free_descriptor()
        may_accept = not self._queue or start_time >= self._resume_time
        if may_accept:
            self._resume_time = start_time + self.accept_delay_seconds
        while connection := self._take_next_connection(may_accept=may_accept):
            self._counts["accepted"] += 1
            with contextlib.suppress(OSError):
                self._start_connection(connection)
            self._queue.count_handshake(now := time.monotonic())
            if now > start_time + _STEP_SECONDS:
                break
        if self._queue:
            self._schedule_step(_BUSY_DELAY_SECONDS if self._poller.has_backlog else 0)
        elif self._is_full:
            self._schedule_step(_RETRY_SECONDS)
        else:
            self._watch_socket(select.EPOLLIN)

    def _take_next_connection(self, *, may_accept: bool) -> socket.socket | None:
        may_accept = may_accept and not self._queue.has_due_connection(time.monotonic())
        return (may_accept and self._take_recent_connection()) or self._take_deferred_connection()

    def _take_recent_connection(self) -> socket.socket | None:
        """Defer the connections of the backlog that have waited long, and return the next.

        The backlog is served oldest first, so under overload every handshake would be for a client
        that is about to time out, and the node would serve nobody.
        """
        for _ in range(_MAX_DEFERRAL_COUNT):
            if (connection := self._accept_connection()) is None or not self._uses_tls:
                return connection
            state, _, delay_milliseconds = read_tcp_info(connection)
            if state != ESTABLISHED:
                self._shed_connection(connection)
            elif (delay_seconds := delay_milliseconds / 1000) > _DEFERRAL_DELAY_SECONDS:
                self._counts["deferred"] += 1
                self._queue.add_connection(connection, time.monotonic(), delay_seconds)
            else:
                return connection
        return None

    def _take_deferred_connection(self) -> socket.socket | None:
        while self._queue:
            connection = self._queue.take_next_connection(time.monotonic())
            if read_tcp_info(connection)[0] == ESTABLISHED:
                return connection
            self._shed_connection(connection)
        return None

    def _accept_connection(self) -> socket.socket | None:
        if self._is_full:
            return None
        try:
            connection = self._server.accept()[0]
        except (BlockingIOError, ConnectionAbortedError):
            return None
        except OSError as error:
            logger.warning("cannot accept a connection: %s", error.strerror)
            self._is_full = True
            return None
        self._is_full = connection.fileno() >= self._max_descriptor
        return connection

    def _has_free_descriptor(self) -> bool:
        """Return whether a new connection would get one that is not reserved."""
        with contextlib.suppress(OSError), self._server.dup() as duplicate:
            return duplicate.fileno() < self._max_descriptor
        return False

    def _shed_connection(self, connection: socket.socket) -> None:
        self._counts["shed"] += 1
        connection.close()
