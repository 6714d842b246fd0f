"""Requests that wait in a front end while a round is computed. See journal/recovery.md."""

import functools
import itertools
import math
import time
from collections.abc import Callable, Collection
from typing import NamedTuple

from protoblend.protocol.errors import ProblemError
from protoblend.serving.http.connection import Request
from protoblend.serving.http.responses import create_fetch_error

MAX_WATCH_SECONDS = 40.0
# For each call of `release_requests`. Only the failure of a node is urgent.
_MAX_URGENT_WATCH_COUNT = 1024
_MAX_OTHER_WATCH_COUNT = 256
# Below the shortest timeouts that clients use.
_MAX_FETCH_SECONDS = 1.5
# Below this many waiting fetches, none is refused: their clients could all reconnect quickly.
_MIN_OVERLOAD_FETCH_COUNT = 128
# Under overload, a queue of this length is short enough that a ready blend is never slow.
_MAX_OVERLOAD_FETCH_COUNT = 256
# Overload ends this long after the last refusal.
_RECOVERY_SECONDS = 5.0


class _Watch(NamedTuple):
    url: str
    deadline: float
    release: Callable[[], None]


class NodeWatches:
    """Holds sites' requests for the open round while the node that they poll is computing.

    A site thus learns at once that the node has failed, and costs nothing while it is only slow.
    """

    def __init__(self) -> None:
        self._computing_urls: Collection[str] = ()
        self._watches: dict[Request, _Watch] = {}
        # No watch is due before this time, unless `_computing_urls` changes.
        self._due_time = math.inf

    def hold_request(
        self, request: Request, url: str, wait_seconds: float, release: Callable[[], None]
    ) -> None:
        """Call `release` after `wait_seconds`, or as soon as the node at `url` does not compute."""
        if url in self._computing_urls and wait_seconds and request.connection.is_authenticated:
            deadline = time.monotonic() + min(wait_seconds, MAX_WATCH_SECONDS)
            self._watches[request] = _Watch(url, deadline, release)
            self._due_time = min(self._due_time, deadline)
            request.on_abort = functools.partial(self._watches.pop, request)
        else:
            release()

    def release_requests(self, computing_urls: Collection[str]) -> None:
        """Call this several times a second."""
        now = time.monotonic()
        if computing_urls == self._computing_urls and now < self._due_time:
            return
        self._computing_urls = computing_urls
        urgent_requests, other_requests = [], []
        for request, watch in self._watches.items():
            if computing_urls and watch.url not in computing_urls:
                urgent_requests.append(request)
            elif not computing_urls or watch.deadline <= now:
                other_requests.append(request)
        deadlines = (watch.deadline for watch in self._watches.values())
        has_due_watch = bool(urgent_requests or other_requests)
        self._due_time = now if has_due_watch else min(deadlines, default=math.inf)
        del urgent_requests[_MAX_URGENT_WATCH_COUNT:], other_requests[_MAX_OTHER_WATCH_COUNT:]
        for request in urgent_requests + other_requests:
            request.on_abort = None
            self._watches.pop(request).release()


class FetchAdmission:
    """Refuses fetches, which are requests for a blend without `wait`, while many are slow.

    Their clients may have short timeouts. A refusal keeps the connection, and a timeout does not.
    """

    def __init__(self) -> None:
        # Oldest first, each with the function that refuses it.
        self._fetches: dict[Request, Callable[[ProblemError], None]] = {}
        self._overload_time = -math.inf

    def start_fetch(self, request: Request, refuse: Callable[[ProblemError], None]) -> None:
        """Raises `ProblemError`."""
        now, is_full = time.monotonic(), len(self._fetches) >= _MAX_OVERLOAD_FETCH_COUNT
        if is_full and now - self._overload_time < _RECOVERY_SECONDS:
            self._overload_time = now
            raise create_fetch_error()
        self._fetches[request] = refuse

    def end_fetch(self, request: Request) -> None:
        """Has no effect on a request with `wait`."""
        self._fetches.pop(request, None)

    def refuse_slow_fetches(self) -> None:
        now = time.monotonic()
        if len(self._fetches) >= _MIN_OVERLOAD_FETCH_COUNT:
            slow_requests = itertools.takewhile(
                lambda request: now - request.start_time > _MAX_FETCH_SECONDS, self._fetches
            )
            for request in list(slow_requests):
                self._overload_time = now
                self._fetches[request](create_fetch_error())
