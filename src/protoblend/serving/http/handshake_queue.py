"""The connections that wait for a handshake in an overloaded process.

The newest is served first, because its client is the least likely to leave during the handshake.
The queue keeps as many as the process can serve in a few seconds, so that the process has work
while the last shed clients back off. See journal/restart-handshakes.md.
"""

import collections
import math
import socket

from protoblend.protocol.limits import MIN_SHED_DELAY_SECONDS
from protoblend.serving.http.tcp_info import TICK_SECONDS

# The queue keeps as many connections as the process can serve in this time.
_CAPACITY_SECONDS = 5.0
# Of the rate of handshakes, which is measured only while connections wait.
_RATE_PERIOD_SECONDS = 2.0
# An older connection goes first. It would otherwise time out, and return when the process idles.
# The limit sweeps this range: with a constant, clients whose timeout is slightly longer would leave
# during nearly every handshake.
_MIN_DUE_SECONDS, _MAX_DUE_SECONDS = 4.5, 7.5
# A shorter queue is not overload, however long its connections have waited.
_MIN_OVERLOAD_LENGTH = 32


class HandshakeQueue:
    """All times are monotonic. The caller closes the connections that it takes."""

    def __init__(self) -> None:
        # Oldest first, each with its arrival time.
        self._connections = collections.deque[tuple[float, socket.socket]]()
        # The first two decay exponentially.
        self._handshake_count = self._busy_seconds = self._handshake_time = 0.0

    def __bool__(self) -> bool:
        return bool(self._connections)

    def count_handshake(self, now: float) -> None:
        if self._connections:
            seconds, self._handshake_time = now - self._handshake_time, now
            decay = math.exp(-seconds / _RATE_PERIOD_SECONDS)
            self._handshake_count = self._handshake_count * decay + 1
            self._busy_seconds = self._busy_seconds * decay + seconds

    def add_connection(self, connection: socket.socket, now: float, age_seconds: float) -> None:
        if not self._connections:
            self._handshake_time = now
        self._connections.append((now - age_seconds, connection))

    def has_due_connection(self, now: float) -> bool:
        due_seconds = _MAX_DUE_SECONDS - now % (_MAX_DUE_SECONDS - _MIN_DUE_SECONDS)
        return bool(self._connections) and now - self._connections[0][0] > due_seconds

    def take_next_connection(self, now: float) -> socket.socket:
        connections = self._connections
        return (connections.popleft() if self.has_due_connection(now) else connections.pop())[1]

    def take_excess_connection(self, now: float) -> socket.socket | None:
        """Return the oldest connection if it is beyond the process's capacity."""
        length = len(self._connections)
        is_excess = (
            length > _MIN_OVERLOAD_LENGTH
            and length * self._busy_seconds > _CAPACITY_SECONDS * self._handshake_count
            and now - self._connections[0][0] > MIN_SHED_DELAY_SECONDS + TICK_SECONDS
        )
        return self._connections.popleft()[1] if is_excess else None
