"""Timeouts for many items, with one event loop timer for all that expire in the same tick."""

import asyncio
import math
import time
from collections.abc import Callable
from typing import Generic, TypeVar

_Item = TypeVar("_Item")

_TICK_SECONDS = 0.05
# Long timeouts expire in larger groups, because a wakeup with cold caches costs several responses.
_MIN_LONG_TIMEOUT_SECONDS = 10.0
_TICKS_PER_LONG_TICK = 5


class TimerBuckets(Generic[_Item]):
    def __init__(self, expire_item: Callable[[_Item], None]) -> None:
        self._expire_item = expire_item
        self._buckets: dict[int, tuple[asyncio.TimerHandle, dict[_Item, None]]] = {}

    def add_item(self, item: _Item, deadline: float) -> int:
        """Expire `item` in a tick soon after the monotonic `deadline`. Return that tick."""
        tick = math.ceil(deadline / _TICK_SECONDS)
        if deadline - time.monotonic() > _MIN_LONG_TIMEOUT_SECONDS:
            tick += -tick % _TICKS_PER_LONG_TICK
        if tick not in self._buckets:
            seconds = tick * _TICK_SECONDS - time.monotonic()
            timer = asyncio.get_running_loop().call_later(seconds, self._expire_bucket, tick)
            self._buckets[tick] = timer, {}
        self._buckets[tick][1][item] = None
        return tick

    def remove_item(self, item: _Item, tick: int) -> None:
        """Has no effect once the items of `tick` have begun to expire."""
        if bucket := self._buckets.get(tick):
            timer, items = bucket
            items.pop(item, None)
            if not items:
                timer.cancel()
                del self._buckets[tick]

    def _expire_bucket(self, tick: int) -> None:
        for item in self._buckets.pop(tick)[1]:
            self._expire_item(item)
