"""Timeouts for writes that queue behind each other, on a link or a disk."""

import asyncio
import contextlib
from collections.abc import AsyncIterator

WRITE_TIMEOUT_SECONDS = 5.0
# Bounds a write that stalls while others finish, and the backlog of a slow node.
_MAX_TIMEOUT_FACTOR = 3


class WriteTimeouts:
    """A write times out once no write has finished for `WRITE_TIMEOUT_SECONDS`."""

    def __init__(self) -> None:
        # The latest deadline of each, on the loop's clock.
        self._max_deadlines: dict[asyncio.Timeout, float] = {}

    @contextlib.asynccontextmanager
    async def limit_write(self) -> AsyncIterator[None]:
        """Raises `TimeoutError`. A block that raises an exception is no progress."""
        get_time = asyncio.get_running_loop().time
        async with asyncio.timeout(WRITE_TIMEOUT_SECONDS) as timeout:
            self._max_deadlines[timeout] = get_time() + _MAX_TIMEOUT_FACTOR * WRITE_TIMEOUT_SECONDS
            try:
                yield
            finally:
                del self._max_deadlines[timeout]
        for other, max_deadline in self._max_deadlines.items():
            if not other.expired():
                other.reschedule(min(get_time() + WRITE_TIMEOUT_SECONDS, max_deadline))
