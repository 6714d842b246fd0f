"""Admits requests for a blend that have no `wait`. See journal/recovery.md."""

import itertools
import math
import time
from collections.abc import Callable

from protoblend.protocol.errors import ProblemError
from protoblend.serving.http.connection import Request
from protoblend.serving.http.responses import create_fetch_error

# Below the shortest timeouts that clients use.
_MAX_FETCH_SECONDS = 1.5
# Below this many waiting fetches, none is refused: their clients could all reconnect quickly.
_MIN_OVERLOAD_FETCH_COUNT = 128
# Under overload, a queue of this length is short enough that a ready blend is never slow.
_MAX_OVERLOAD_FETCH_COUNT = 256
# Overload ends this long after the last refusal.
_RECOVERY_SECONDS = 5.0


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
