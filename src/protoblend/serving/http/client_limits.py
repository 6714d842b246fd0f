"""Keeps one client from taking a front end's descriptors, memory or time.

A client is a token, never an address, which a whole fleet may share. All connections without an
accepted token are one client. See journal/bugs/bug-one-client-takes-all-connections.md.
"""

import collections
import itertools
import time
from collections.abc import Callable
from typing import Protocol

from protoblend.protocol.limits import SITE_REQUEST_BURST, SITE_REQUESTS_PER_SECOND

MAX_TOKEN_CONNECTION_COUNT = 1024
MAX_ANONYMOUS_CONNECTION_COUNT = 8192
MAX_BUFFER_SIZE_BYTES = 128 << 20
# A client keeps this many connections even if the front end is full.
_MIN_TOKEN_CONNECTION_COUNT = 4
_MIN_ANONYMOUS_CONNECTION_COUNT = 128
_THROTTLE_SECONDS = 1.0
_ANONYMOUS = ""


class Connection(Protocol):
    def abort(self) -> None: ...

    def enforce_timeouts(self, now: float) -> None: ...

    def is_waiting(self) -> bool: ...

    def estimate_buffer_size_bytes(self) -> int: ...


class ClientLimits:
    def __init__(self, max_connection_count: int) -> None:
        self.throttle = AnonymousThrottle()
        # Separate, so that refused requests delay no health check.
        self.probe_throttle = AnonymousThrottle()
        # Those that may have a short timeout: without an accepted token, or within a body.
        self.timed_connections: set[Connection] = set()
        self._max_connection_count = max_connection_count
        # Every open socket, also during its handshake and while it is closing.
        self._tokens: dict[Connection, str] = {}
        # By token, oldest first.
        self._connections: dict[str, dict[Connection, None]] = collections.defaultdict(dict)
        # The tokens that have more than `_MIN_TOKEN_CONNECTION_COUNT`.
        self._large_tokens: set[str] = set()

    def add_connection(self, connection: Connection, token: str = _ANONYMOUS) -> None:
        connections = self._connections[token]
        connections[connection], self._tokens[connection] = None, token
        if len(connections) > _MIN_TOKEN_CONNECTION_COUNT:
            self._large_tokens.add(token)
        max_count = MAX_TOKEN_CONNECTION_COUNT if token else MAX_ANONYMOUS_CONNECTION_COUNT
        if len(connections) > max_count:
            self._close_oldest_connection(token)
        elif len(self._tokens) > self._max_connection_count and self._large_tokens:
            largest_token = max(self._large_tokens, key=self._count_excess_connections)
            if self._count_excess_connections(largest_token) > 0:
                self._close_oldest_connection(largest_token)

    def assign_connection(self, connection: Connection, token: str) -> None:
        """A balancer may reuse a connection, which counts for its latest accepted token."""
        if self._tokens.get(connection, token) != token:
            self.remove_connection(connection)
            self.add_connection(connection, token)

    def remove_connection(self, connection: Connection) -> None:
        if (token := self._tokens.pop(connection, None)) is not None:
            connections = self._connections[token]
            del connections[connection]
            if len(connections) <= _MIN_TOKEN_CONNECTION_COUNT:
                self._large_tokens.discard(token)
            if not connections:
                del self._connections[token]

    def limit_buffers(self) -> None:
        """Close the largest connections of each client that is above `MAX_BUFFER_SIZE_BYTES`."""
        for token in list(self._large_tokens):
            sizes = {each: each.estimate_buffer_size_bytes() for each in self._connections[token]}
            if (excess_bytes := sum(sizes.values()) - MAX_BUFFER_SIZE_BYTES) > 0:
                connections = sorted(sizes, key=sizes.__getitem__)
                while excess_bytes > 0:
                    excess_bytes -= sizes[connections[-1]]
                    self._close_connection(connections.pop())

    def _count_excess_connections(self, token: str) -> int:
        min_count = _MIN_TOKEN_CONNECTION_COUNT if token else _MIN_ANONYMOUS_CONNECTION_COUNT
        return len(self._connections[token]) - min_count

    def _close_oldest_connection(self, token: str) -> None:
        """Prefer one that awaits no response: an admin's is anonymous until its first."""
        connections = self._connections[token]
        candidates = itertools.islice(connections, _MIN_ANONYMOUS_CONNECTION_COUNT)
        idle_connections = (each for each in candidates if not each.is_waiting())
        self._close_connection(next(idle_connections, next(iter(connections))))

    def _close_connection(self, connection: Connection) -> None:
        self.remove_connection(connection)
        connection.abort()


class AnonymousThrottle:
    """A token bucket for requests that were answered without an accepted token."""

    def __init__(self, get_time: Callable[[], float] = time.monotonic) -> None:
        self._get_time = get_time
        self._balance = SITE_REQUEST_BURST
        self._update_time = get_time()

    def count_request(self) -> float:
        """Return the delay of the request's response in seconds."""
        now = self._get_time()
        refill = (now - self._update_time) * SITE_REQUESTS_PER_SECOND
        self._balance, self._update_time = min(self._balance + refill, SITE_REQUEST_BURST), now
        if self._balance < 1:
            return _THROTTLE_SECONDS
        self._balance -= 1
        return 0.0
