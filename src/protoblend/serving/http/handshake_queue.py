"""Decides which of the connections that an overloaded process has deferred get a handshake.

The newest is the safest, because a client with a short timeout may leave during its handshake. But
then the oldest are shed until the overload ends, and the node idles while their clients back off.
So as many as the process can serve get a reservation for a later handshake. A client with a short
timeout has left by then. See journal/restart-handshakes.md.
"""

import collections
import heapq
import math
import random
import socket

# A reserved connection goes ahead of all others once it has waited for a random time in this range.
# With a constant, clients whose timeout is slightly longer would waste nearly every handshake.
_RESERVATION_DELAYS_SECONDS = 4.5, 7.5
# If it is still waiting this much later, it expires.
_MAX_LAG_SECONDS = 1.5
# There is one reservation for each handshake of about this period, which leaves a fifth of the
# handshakes to new connections.
_RATE_PERIOD_SECONDS = 5.0


class HandshakeQueue:
    """All times are monotonic. The caller closes the connections that it takes."""

    def __init__(self) -> None:
        # Oldest first, each with the time at which it expires.
        self._unreserved = collections.deque[tuple[float, socket.socket]]()
        # A heap by the time at which each is due. The identity breaks a tie.
        self._reserved: list[tuple[float, int, socket.socket]] = []
        # Decays exponentially.
        self._handshake_count = self._handshake_time = 0.0

    def __bool__(self) -> bool:
        return bool(self._unreserved or self._reserved)

    def count_handshake(self, now: float) -> None:
        decay = math.exp((self._handshake_time - now) / _RATE_PERIOD_SECONDS)
        self._handshake_count, self._handshake_time = self._handshake_count * decay + 1, now

    def add_connection(
        self, connection: socket.socket, arrival_time: float, timeout_seconds: float
    ) -> None:
        """Without a reservation, `connection` expires `timeout_seconds` after its arrival."""
        if len(self._reserved) < self._handshake_count:
            due_time = arrival_time + random.uniform(*_RESERVATION_DELAYS_SECONDS)
            heapq.heappush(self._reserved, (due_time, id(connection), connection))
        else:
            self._unreserved.append((arrival_time + timeout_seconds, connection))

    def has_due_connection(self, now: float) -> bool:
        return bool(self._reserved) and self._reserved[0][0] < now

    def take_expired_connection(self, now: float) -> socket.socket | None:
        if self._unreserved and self._unreserved[0][0] < now:
            return self._unreserved.popleft()[1]
        if self.has_due_connection(now - _MAX_LAG_SECONDS):
            return heapq.heappop(self._reserved)[2]
        return None

    def take_next_connection(self, now: float) -> socket.socket:
        """Return a due connection, or else the newest unreserved one, or else the next due."""
        if self._unreserved and not self.has_due_connection(now):
            return self._unreserved.pop()[1]
        return heapq.heappop(self._reserved)[2]

    def take_oldest_connection(self) -> socket.socket:
        """Return the oldest unreserved connection, or else any."""
        return self._unreserved.popleft()[1] if self._unreserved else self._reserved.pop()[2]
