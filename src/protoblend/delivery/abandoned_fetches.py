"""Keeps the blends of requests without `wait` that ended early, for their sites' retries.

If a timeout or a refusal cancelled the computation, no retry would ever find its blend ready.
"""

import asyncio
import collections
import time

from protoblend.protocol.blends import Blend
from protoblend.runtime.tasks import iterate_batches, spawn_task

_MIN_BACKLOG_COUNT = 128
_MIN_BACKLOG_SECONDS = 1.0
_BLENDS_PER_STEP = 1024

# A round and a site.
_Key = tuple[int, str]


class AbandonedFetches:
    def __init__(self) -> None:
        self._blends: dict[_Key, asyncio.Future[Blend]] = {}
        # When each unfinished blend was first abandoned, oldest first.
        self._pending_times = collections.OrderedDict[asyncio.Future[Blend], float]()

    @property
    def has_backlog(self) -> bool:
        """Whether a new computation would probably outlast its request too."""
        return (
            len(self._pending_times) >= _MIN_BACKLOG_COUNT
            and time.monotonic() - next(iter(self._pending_times.values())) > _MIN_BACKLOG_SECONDS
        )

    def keep_blend(self, key: _Key, blend: asyncio.Future[Blend]) -> None:
        if self._blends.setdefault(key, blend) is not blend:
            blend.cancel()
        elif blend not in self._pending_times:
            self._pending_times[blend] = time.monotonic()
            blend.add_done_callback(self._pending_times.pop)

    def take_blend(self, key: _Key) -> asyncio.Future[Blend] | None:
        """Return the kept computation, unless it has failed."""
        blend = self._blends.pop(key, None)
        return (
            None if blend and blend.done() and (blend.cancelled() or blend.exception()) else blend
        )

    def discard_blends(self) -> None:
        """Call this at each close."""
        blends, self._blends = list(self._blends.values()), {}

        async def cancel_blends() -> None:
            async for batch in iterate_batches(blends, _BLENDS_PER_STEP):
                for blend in batch:
                    blend.cancel()

        spawn_task(cancel_blends())
