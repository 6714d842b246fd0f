"""Holds sites' requests for the open round while the node that they poll is computing.

A site thus learns that the node has failed, and costs nothing while it is only slow. See
journal/recovery.md and journal/delivery-path.md.
"""

import asyncio
import contextlib
import functools
import itertools
import time
from collections.abc import Callable, Collection

from protoblend.delivery.long_poll import LongPolls
from protoblend.delivery.timers import TimerBuckets
from protoblend.protocol.tokens import parse_site_token
from protoblend.serving.http.connection import Request

MAX_WATCH_SECONDS = 40.0
# Of the watches of live nodes, in each call of `release_finished_watches`. Nobody waits for them.
_MAX_RELEASE_COUNT = 256


class NodeWatches:
    def __init__(self, polls: LongPolls, release: Callable[[Request], None]) -> None:
        self._polls = polls
        self._release = release
        self._computing_urls: Collection[str] = ()
        self._timers = TimerBuckets(self._release_request)
        # Each held request, with its URL and its timer's tick.
        self._watches: dict[Request, tuple[str, int]] = {}
        # By URL, oldest first, except those that already wait for this node's own blend.
        self._requests: dict[str, dict[Request, None]] = {}
        # The watches of failed nodes since the previous iteration of the loop.
        self._takeover_requests: list[Request] = []

    def hold_request(self, request: Request, url: str, wait_seconds: float) -> None:
        """Release `request` after `wait_seconds`, or once its site has nothing to wait for."""
        is_failed = url not in self._polls.serving_urls
        is_held = url and wait_seconds and (is_failed or url in self._computing_urls)
        if not (is_held and request.connection.is_authenticated):
            self._release(request)
            return
        deadline = time.monotonic() + min(wait_seconds, MAX_WATCH_SECONDS)
        self._watches[request] = url, self._timers.add_item(request, deadline)
        request.on_abort = functools.partial(self._end_watch, request)
        if is_failed:
            self._queue_takeover([request])
        elif url in self._requests:
            self._requests[url][request] = None
        else:
            self._requests[url] = {request: None}

    def handle_node_failures(self) -> None:
        """Call this after each change of the owners."""
        for url in self._requests.keys() - self._polls.serving_urls:
            self._queue_takeover(self._requests.pop(url))

    def release_finished_watches(self, computing_urls: Collection[str]) -> None:
        """Call this several times a second."""
        self._computing_urls = computing_urls
        groups = (group for url, group in self._requests.items() if url not in computing_urls)
        for request in list(itertools.islice(itertools.chain(*groups), _MAX_RELEASE_COUNT)):
            self._release_request(request)

    def release_all_watches(self) -> None:
        self._computing_urls = ()
        for request in list(self._watches):
            self._release_request(request)

    def _queue_takeover(self, requests: Collection[Request]) -> None:
        if not self._takeover_requests:
            asyncio.get_running_loop().call_soon(self._await_takeover)
        self._takeover_requests += requests

    def _await_takeover(self) -> None:
        """A site that polled here before its blend was ready would send a third node a watch."""
        requests, self._takeover_requests, items = self._takeover_requests, [], []
        for request in requests:
            token, site_id = request.get_header(b"authorization").partition(" ")[2], ""
            # The token is checked before the answer.
            with contextlib.suppress(ValueError):
                site_id = parse_site_token(token.strip().encode())[0]
            release = functools.partial(self._release_request, request)
            items.append((site_id if site_id.isascii() else "", release))
        self._polls.await_own_blends(items)

    def _release_request(self, request: Request) -> None:
        if request in self._watches:
            self._end_watch(request)
            self._release(request)

    def _end_watch(self, request: Request) -> None:
        url, tick = self._watches.pop(request)
        self._timers.remove_item(request, tick)
        request.on_abort = None
        if url in self._requests:
            self._requests[url].pop(request, None)
