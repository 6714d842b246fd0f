"""Requests that wait in a front end while a round is computed. See journal/recovery.md."""

import collections
import functools
import itertools
import time
from collections.abc import Callable, Collection
from typing import NamedTuple

from protoblend.node.frontend.connection import Request
from protoblend.protocol.errors import ErrorCode, ProblemError

MAX_WATCH_SECONDS = 40.0
_MAX_RELEASED_WATCH_COUNT = 1024
# Below the shortest timeouts that clients use.
_MAX_FETCH_SECONDS = 1.5
# Fewer waiting fetches are no overload: their clients' next handshakes would take a moment.
_MIN_OVERLOAD_FETCH_COUNT = 128
_MAX_SLOW_FETCH_COUNT = 1024
_FETCH_RETRY_SECONDS = 2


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

    def hold_request(
        self, request: Request, url: str, wait_seconds: float, release: Callable[[], None]
    ) -> None:
        """Call `release` after `wait_seconds`, or as soon as the node at `url` does not compute."""
        if url in self._computing_urls and wait_seconds and request.connection.is_authenticated:
            deadline = time.monotonic() + min(wait_seconds, MAX_WATCH_SECONDS)
            self._watches[request] = _Watch(url, deadline, release)
            request.on_abort = functools.partial(self._watches.pop, request)
        else:
            release()

    def release_requests(self, computing_urls: Collection[str]) -> None:
        """Call this several times a second."""
        self._computing_urls, now = computing_urls, time.monotonic()
        requests = (
            request
            for request, watch in self._watches.items()
            if watch.url not in computing_urls or watch.deadline <= now
        )
        for request in list(itertools.islice(requests, _MAX_RELEASED_WATCH_COUNT)):
            request.on_abort = None
            self._watches.pop(request).release()


class FetchAdmission:
    """Refuses fetches, which are requests for a blend without `wait`, while many are slow.

    Their clients may have short timeouts. A refusal keeps the connection, and a timeout does not.
    The node still computes the blend of a refused fetch, or no retry would ever find it ready.
    """

    def __init__(self) -> None:
        # Both oldest first. An unanswered fetch has the function that refuses it.
        self._fetches: dict[Request, None] = collections.OrderedDict()
        self._unanswered: dict[Request, Callable[[ProblemError], None]] = {}

    def admit_fetch(self) -> None:
        """Raises `ProblemError`."""
        if len(self._fetches) >= _MAX_SLOW_FETCH_COUNT and _is_slow(next(iter(self._fetches))):
            raise _create_fetch_error()

    def start_fetch(self, request: Request, refuse: Callable[[ProblemError], None]) -> None:
        self._fetches[request], self._unanswered[request] = None, refuse

    def end_fetch(self, request: Request) -> None:
        del self._fetches[request]
        self._unanswered.pop(request, None)

    def refuse_slow_fetches(self) -> None:
        if len(self._fetches) >= _MIN_OVERLOAD_FETCH_COUNT:
            for request in list(itertools.takewhile(_is_slow, self._unanswered)):
                self._unanswered.pop(request)(_create_fetch_error())


def _is_slow(request: Request) -> bool:
    return time.monotonic() - request.start_time > _MAX_FETCH_SECONDS


def _create_fetch_error() -> ProblemError:
    detail = "the blend is not ready yet; repeat the request, or send it with wait"
    return ProblemError(ErrorCode.OVERLOADED, detail, retry_after_seconds=_FETCH_RETRY_SECONDS)
