"""Keeps hedged copies of an upload from starving each other on a slow uplink.

Buffers and proxies hide a body's progress, so only a timeout shows that the link may be the cause.
See journal/bugs/bug-slow-uplink-never-uploads.md.
"""

import asyncio
from collections.abc import Awaitable, Callable

from protoblend.site.client.transport import Attempt, expire_request, is_request_sent

# Three copies of an upload that takes this long alone still finish within their timeout.
MAX_HEDGED_UPLOAD_SECONDS = 8.0


class Uplink:
    """After an upload has timed out, runs one attempt at a time until a receipt arrives quickly."""

    def __init__(self) -> None:
        self._is_slow = False
        # Those in flight that started after the last receipt, including those of earlier calls.
        self._attempts: set[asyncio.Task[Attempt]] = set()

    async def run_attempt(self, send_upload: Callable[[], Awaitable[Attempt]]) -> Attempt:
        """Call this in the attempt's own task."""
        task, earlier_attempts = asyncio.current_task(), self._attempts.copy()
        assert task is not None
        self._attempts.add(task)
        try:
            if self._is_slow and earlier_attempts:
                await asyncio.wait(earlier_attempts)
                # If one of them has the answer, its caller now cancels this task.
                await asyncio.sleep(0)
            attempt = await send_upload()
            is_timeout = attempt.error == "timeout" or attempt.status == 408
            if attempt.status in (200, 201):
                self._is_slow &= attempt.duration_seconds > MAX_HEDGED_UPLOAD_SECONDS
                self._attempts.clear()
            elif is_timeout and is_request_sent(task) and task in self._attempts:
                self._is_slow = True
                for competing_task in self._attempts:
                    expire_request(competing_task)
            return attempt
        finally:
            self._attempts.discard(task)
