"""Repeats a request across nodes until one answers: failover, hedging and backoff.

An attempt that loses a hedge runs to its end, because cancelling it would close a TLS connection,
and new handshakes are the last thing that a slow cluster needs. See journal/hedging.md.
"""

import asyncio
import contextlib
import functools
import math
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Callable, Collection, Coroutine, Sequence
from typing import Any

from protoblend.protocol.deltas import BASE_UPLOAD_HEADER, DELTA_UPLOADS_HEADER
from protoblend.protocol.messages import OWNERS_HEADER
from protoblend.site.client import timing
from protoblend.site.client.requests import (
    Answer,
    AttemptFailedError,
    Request,
    get_integer_header,
    is_delta_refused,
)
from protoblend.site.client.routing import NodeRanking
from protoblend.site.client.transport import Attempt, Transport
from protoblend.site.errors import ClusterUnavailableError

# Given the nodes that have an attempt in flight, returns when another attempt should start.
HedgeTrigger = Callable[[Sequence[str]], Coroutine[Any, Any, None]]

MIN_HEDGE_DELAY_SECONDS = 1.0
# Added for a new connection: when handshakes queue at the nodes, a hedge only adds another.
HANDSHAKE_ALLOWANCE_SECONDS = 1.0
# Two silent nodes usually mean overload, and a third node would need a new connection too.
MIN_SECOND_HEDGE_DELAY_SECONDS = 8.0
# Both the attempts in flight for one request, and the failures between two backoff delays.
MAX_PARALLEL_ATTEMPTS = 3
_HEDGE_DELAY_STEP_COUNT = 10


async def _wait_in_steps(delay_seconds: float) -> None:
    """Sleep so that a stall of this event loop, which no node causes, counts as one step."""
    for _ in range(_HEDGE_DELAY_STEP_COUNT):
        await asyncio.sleep(delay_seconds / _HEDGE_DELAY_STEP_COUNT)


class RetryPlan:
    """One request's failures, and from them which node to try next and when. No I/O."""

    def __init__(self, ranking: NodeRanking, reuse_seconds: float = 0.0) -> None:
        """For `reuse_seconds` after the first failure, retry only on open connections, if any."""
        self._ranking = ranking
        self._reuse_seconds = reuse_seconds
        self._first_failure_time = math.inf
        self._retry_at: dict[str, float] = {}
        self._failure_count = 0
        self._backoff_count = 0

    def choose_node(self, busy_urls: Collection[str]) -> str | None:
        """Return the best node whose Retry-After has passed, preferring idle and untried ones."""
        now = time.monotonic()
        urls = self._ranking.rank_nodes()
        if not busy_urls and 0 <= now - self._first_failure_time < self._reuse_seconds:
            urls = [url for url in urls if self._ranking.is_connected(url)] or urls
        urls = [url for url in urls if self._retry_at.get(url, 0) <= now]
        idle_urls = [url for url in urls if url not in busy_urls]
        return min(idle_urls or urls, key=lambda url: self._retry_at.get(url, 0), default=None)

    def get_blocked_seconds(self) -> float:
        """Return the time until the first node may be tried again."""
        retry_at = min(self._retry_at.get(url, 0) for url in self._ranking.rank_nodes())
        return max(0, retry_at - time.monotonic())

    def record_failure(self, attempt: Attempt) -> float:
        """Return the delay before the next attempt."""
        retry_after_seconds = get_integer_header(attempt, "Retry-After")
        self._retry_at[attempt.node_url] = time.monotonic() + retry_after_seconds
        self._first_failure_time = min(self._first_failure_time, time.monotonic())
        self._failure_count += 1
        # A 429 applies to the site, so failing over would not help.
        site_delay_seconds = retry_after_seconds if attempt.status == 429 else 0
        node_count = min(MAX_PARALLEL_ATTEMPTS, len(self._ranking.rank_nodes()))
        if self._failure_count < node_count and attempt.status != 429:
            return 0
        self._failure_count = 0
        self._backoff_count += 1
        cap_seconds = (
            timing.REFUSED_BACKOFF_CAP_SECONDS
            if attempt.status
            else timing.OFFLINE_BACKOFF_CAP_SECONDS
        )
        backoff_seconds = timing.draw_backoff_seconds(self._backoff_count, cap_seconds)
        return max(site_delay_seconds, self.get_blocked_seconds()) + backoff_seconds


class Dispatcher:
    def __init__(self, transport: Transport, ranking: NodeRanking) -> None:
        self.ranking = ranking
        self._transport = transport
        self._attempts: dict[asyncio.Task[Attempt], str] = {}
        self._latencies = defaultdict[str, timing.LatencyEstimate](timing.LatencyEstimate)
        self._last_failure: str | None = None
        self._accepts_deltas = False

    @contextlib.asynccontextmanager
    async def limit_duration(self, subject: str, timeout_seconds: float) -> AsyncIterator[None]:
        """Raise `ClusterUnavailableError` if the block takes longer than `timeout_seconds`."""
        try:
            async with asyncio.timeout(timeout_seconds):
                yield
        except TimeoutError:
            cause = f"; last failure: {self._last_failure}" if self._last_failure else ""
            message = f"no {subject} within {timeout_seconds:.3g} s{cause}"
            raise ClusterUnavailableError(message) from None

    async def send_request(
        self,
        request: Request[Answer],
        *,
        avoided_urls: Sequence[str] = (),
        wait_for_hedge: HedgeTrigger | None = None,
        reuse_seconds: float = 0.0,
    ) -> Answer:
        """Return the first valid answer. Retries until cancelled or permanently refused."""
        plan = RetryPlan(self.ranking, reuse_seconds)
        running: dict[asyncio.Task[Attempt], str] = {}
        timer: asyncio.Task[None] | None = None
        try:
            while True:
                if timer is None:
                    url = plan.choose_node([*running.values(), *avoided_urls])
                    if url and len(running) < MAX_PARALLEL_ATTEMPTS:
                        running[self._start_attempt(request, url)] = url
                    timer = asyncio.create_task(
                        wait_for_hedge(list(running.values()))
                        if wait_for_hedge and url
                        else _wait_in_steps(self._get_hedge_delay(request, [*running.values()]))
                    )
                await asyncio.wait([timer, *running], return_when=asyncio.FIRST_COMPLETED)
                for task in [task for task in running if task.done()]:
                    overtaken_urls = list(running.values())[: list(running).index(task)]
                    del running[task]
                    try:
                        return self._accept_answer(request, task.result(), overtaken_urls)
                    except AttemptFailedError as error:
                        self._last_failure = f"{task.result().node_url}: {error}"
                    timer.cancel()
                    timer = asyncio.create_task(asyncio.sleep(plan.record_failure(task.result())))
                if timer.done():
                    timer.result()
                    timer = None
        except asyncio.CancelledError:
            # An abandoned long poll would hold its connection for minutes.
            if request.is_long_poll:
                for task in running:
                    task.cancel()
            raise
        finally:
            if timer:
                timer.cancel()

    async def send_once(self, request: Request[Answer], url: str) -> Answer | None:
        """Return None if the attempt fails. Cancelling the call keeps the connection open."""
        attempt = await asyncio.shield(self._start_attempt(request, url))
        try:
            return self._accept_answer(request, attempt, ())
        except AttemptFailedError:
            return None

    async def close_spare_connections(self) -> None:
        """Keep only the connections to the two best nodes, and those that are in use."""
        kept_urls = [*self.ranking.rank_nodes()[:2], *self._attempts.values()]
        self.ranking.forget_connections(kept_urls)
        await self._transport.close_connections(kept_urls)

    async def cancel_attempts(self) -> None:
        for task in self._attempts:
            task.cancel()
        await asyncio.gather(*self._attempts, return_exceptions=True)

    async def disconnect(self) -> None:
        self.ranking.forget_connections()
        await self._transport.close_connections()

    def _get_hedge_delay(self, request: Request[Any], urls: Sequence[str]) -> float:
        usual_seconds = 0 if request.is_long_poll else self._latencies[request.kind].get_seconds()
        delay_seconds = max(MIN_HEDGE_DELAY_SECONDS, 2 * (usual_seconds or 0))
        if len(urls) > 1:
            delay_seconds = max(MIN_SECOND_HEDGE_DELAY_SECONDS, len(urls) * delay_seconds)
        is_connecting = bool(urls) and not self.ranking.is_connected(urls[-1])
        return delay_seconds + HANDSHAKE_ALLOWANCE_SECONDS * is_connecting

    def _start_attempt(self, request: Request[Any], url: str) -> asyncio.Task[Attempt]:
        task = asyncio.create_task(self._run_attempt(request, url))
        self._attempts[task] = url
        task.add_done_callback(self._finish_attempt)
        return task

    def _finish_attempt(self, task: asyncio.Task[Attempt]) -> None:
        del self._attempts[task]
        # Nothing awaits an attempt that lost a hedge, and asyncio would log its exception.
        if not task.cancelled():
            task.exception()

    async def _run_attempt(self, request: Request[Any], url: str) -> Attempt:
        method, timeout_seconds = "PUT" if request.body else "GET", request.timeout_seconds
        send_request = functools.partial(self._transport.send_request, url, method, request.path)
        attempt = None
        if request.delta and self._accepts_deltas:
            headers = {BASE_UPLOAD_HEADER: request.delta.base_key}
            attempt = await send_request(request.delta.body, timeout_seconds, headers)
        if attempt is None or is_delta_refused(attempt):
            attempt = await send_request(request.body, timeout_seconds)
        if request.kind == "round" and attempt.status == 200:
            self._accepts_deltas = DELTA_UPLOADS_HEADER in attempt.headers
        if attempt.status is None:
            self.ranking.record_failure(url)
        elif attempt.status < 500:
            self.ranking.record_answer(url, attempt.headers.get(OWNERS_HEADER))
        return attempt

    def _accept_answer(
        self, request: Request[Answer], attempt: Attempt, overtaken_urls: Sequence[str]
    ) -> Answer:
        answer = request.parse_response(attempt)
        self._last_failure = None
        self._latencies[request.kind].add_sample(attempt.duration_seconds)
        for url in overtaken_urls:
            if url != attempt.node_url:
                self.ranking.record_failure(url)
        return answer
