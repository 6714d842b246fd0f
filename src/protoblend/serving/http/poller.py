"""Watches a front end's site connections with one epoll object, and handles them in batches.

A request that wakes the process by itself finds cold caches, and costs several times as much as one
in a batch. See journal/front-end-cost.md.
"""

import asyncio
import select
import time
from typing import Protocol

# Timers and channels run after this many sockets.
_MAX_BATCH_SIZE = 256


class SocketHandler(Protocol):
    def handle_event(self) -> None:
        """Called when the socket may be ready, or has failed."""


class SocketPoller:
    def __init__(self) -> None:
        # If not zero, an event that follows an empty poll waits for the next multiple of this.
        self.interval_seconds = 0.0
        # Whether the latest batch may have left sockets that are ready.
        self.has_backlog = False
        self._epoll = select.epoll()
        self._handlers: dict[int, SocketHandler] = {}
        self._loop = asyncio.get_running_loop()
        self._loop.add_reader(self._epoll, self._handle_readable)

    def watch_socket(self, descriptor: int, handler: SocketHandler, events: int) -> None:
        """Replace the watched `events`, which must be 0 before `descriptor` is closed."""
        if not events:
            if self._handlers.pop(descriptor, None) is not None:
                self._epoll.unregister(descriptor)
        elif descriptor in self._handlers:
            self._epoll.modify(descriptor, events)
        else:
            self._epoll.register(descriptor, events)
            self._handlers[descriptor] = handler

    def _handle_readable(self) -> None:
        self._handle_events()
        if self.interval_seconds:
            self._loop.remove_reader(self._epoll)
            self._loop.call_soon(self._poll_periodically)

    def _poll_periodically(self) -> None:
        if self._handle_events():
            self._loop.call_soon(self._poll_periodically)
        elif interval := self.interval_seconds:
            self._loop.call_later(interval - time.monotonic() % interval, self._poll_periodically)
        else:
            # The kernel then visits every watched socket, so this must be rare.
            self._loop.add_reader(self._epoll, self._handle_readable)

    def _handle_events(self) -> bool:
        events = self._epoll.poll(0, _MAX_BATCH_SIZE)
        self.has_backlog = len(events) == _MAX_BATCH_SIZE
        for descriptor, _ in events:
            if (handler := self._handlers.get(descriptor)) is not None:
                try:
                    handler.handle_event()
                except Exception as error:
                    context = {"message": "a site connection failed", "exception": error}
                    self._loop.call_exception_handler(context)
        return bool(events)
