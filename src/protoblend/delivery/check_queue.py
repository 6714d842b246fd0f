"""Collects a front end's requests for the state process while its checks take long anyway.

A batch costs both processes several times as much as a request in it. In a large fleet, a check
waits up to 0.3 s for the next read of the log, and requests arrive one by one.
See journal/restart-cost.md.
"""

import asyncio
import time
from collections.abc import Callable
from typing import Generic, TypeVar

_Item = TypeVar("_Item")

# Batches are this fraction of a check's latency apart.
_SPACING_FRACTION = 0.25
_MAX_SPACING_SECONDS = 0.05


class CheckQueue(Generic[_Item]):
    def __init__(self, send_items: Callable[[list[_Item]], None]) -> None:
        self._send_items = send_items
        self._loop = asyncio.get_running_loop()
        self._items: list[_Item] = []
        self._send_time = self._spacing_seconds = 0.0

    def add_item(self, item: _Item) -> None:
        """After a pause, `item` is sent at the end of this iteration of the event loop."""
        if not self._items:
            delay_seconds = self._send_time + self._spacing_seconds - time.monotonic()
            if delay_seconds > 0:
                self._loop.call_later(delay_seconds, self._flush_items)
            else:
                self._loop.call_soon(self._flush_items)
        self._items.append(item)

    def record_answer(self, send_time: float) -> None:
        """Call this with the monotonic `send_time` of each batch that has been answered."""
        latency_seconds = time.monotonic() - send_time
        self._spacing_seconds = min(_SPACING_FRACTION * latency_seconds, _MAX_SPACING_SECONDS)

    def _flush_items(self) -> None:
        items, self._items, self._send_time = self._items, [], time.monotonic()
        self._send_items(items)
