"""Keeps the reads from another node from sustaining its overload. See journal/cold-start.md.

After a restart of the cluster, every node reads from the same few aggregators, and all are slow.
"""

import asyncio
import contextlib
import itertools
import time
from collections.abc import AsyncIterator, Iterator

_MAX_WINDOW_SIZE = 32
_SLOW_READ_SECONDS = 1.0
# A finished read describes its source for this multiple of its own duration.
_LATENCY_LIFETIME_FACTOR = 8.0


class SourceLoad:
    """This node's reads from one other node.

    A window limits the requests in flight: a slow one halves it, and a fast one raises it by one.
    Other reads queue here, where they can be dropped, and the source's queue stays short.
    """

    def __init__(self) -> None:
        self._window_size = _MAX_WINDOW_SIZE
        # Each read's permit to send, and its arrival time. Oldest first.
        self._arrival_times: dict[asyncio.Event, float] = {}
        self._latency_seconds = 0.0
        self._latency_expiry_time = 0.0

    @property
    def read_count(self) -> int:
        return len(self._arrival_times)

    def estimate_latency(self) -> float:
        """Return how many seconds a new read would take, or 0 if nothing shows that."""
        now = time.monotonic()
        waiting_seconds = now - next(iter(self._arrival_times.values()), now)
        return max(waiting_seconds, self._latency_seconds * (now < self._latency_expiry_time))

    @contextlib.asynccontextmanager
    async def admit_read(self) -> AsyncIterator[None]:
        self._arrival_times[permit := asyncio.Event()] = time.monotonic()
        try:
            self._grant_permits()
            await permit.wait()
            yield
        finally:
            del self._arrival_times[permit]
            self._grant_permits()

    @contextlib.contextmanager
    def time_request(self) -> Iterator[None]:
        start_time = time.monotonic()
        try:
            yield
        finally:
            if (seconds := time.monotonic() - start_time) > _SLOW_READ_SECONDS:
                self._window_size = max(min(self._window_size, self.read_count) // 2, 1)
            else:
                self._window_size = min(self._window_size + 1, _MAX_WINDOW_SIZE)
        self._latency_seconds = seconds
        self._latency_expiry_time = start_time + _LATENCY_LIFETIME_FACTOR * seconds

    def _grant_permits(self) -> None:
        for permit in itertools.islice(self._arrival_times, self._window_size):
            permit.set()
