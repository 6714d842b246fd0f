"""Repeats a request across nodes until one answers: failover, hedging and backoff.

A handshake costs a node as much as ten uploads, so a site avoids one while the cluster is slow: an
attempt that loses a hedge keeps its connection and runs to its end, unless it is still connecting.
See journal/hedging.md and journal/recovery.md.
"""

import asyncio
import contextlib
import functools
import math
import time
from collections import Counter, defaultdict
from collections.abc import AsyncIterator, Callable, Collection, Coroutine, Sequence
from typing import Any

from protoblend.protocol.deltas import DELTA_UPLOADS_HEADER
from protoblend.protocol.limits import MIN_SHED_DELAY_SECONDS
from protoblend.protocol.messages import OWNERS_HEADER, RETRY_HERE_HEADER
from protoblend.site.client import timing
from protoblend.site.client.requests import (
    Answer,
    AttemptFailedError,
    Request,
    get_integer_header,
    is_delta_refused,
    is_node_unavailable,
)
from protoblend.site.client.routing import SUSPECT_SECONDS, NodeRanking
from protoblend.site.client.transport import (
    CONNECT_TIMEOUT_SECONDS,
    Attempt,
    Transport,
    enable_keepalive,
    is_request_sent,
)
from protoblend.site.client.uplink import Uplink
from protoblend.site.errors import ClusterUnavailableError

# Returns when another attempt should start. Its argument is a live view of the nodes that have an
# attempt in flight, oldest first.
HedgeTrigger = Callable[[Collection[str]], Coroutine[Any, Any, None]]

MIN_HEDGE_DELAY_SECONDS = 1.0
# The least that is added for a new connection: when handshakes queue at the nodes, a hedge only
# adds another.
HANDSHAKE_ALLOWANCE_SECONDS = 1.0
# Two silent nodes usually mean overload, and a third node would need a new connection too.
MIN_SECOND_HEDGE_DELAY_SECONDS = 8.0
# Both the attempts in flight for one request, and the failures between two backoff delays.
MAX_PARALLEL_ATTEMPTS = 3
# For how long a request follows a node's advice to open no other connection.
MAX_RETRY_HERE_SECONDS = 30.0
# After this many refusals of one request, its URL may be a balancer's that has better nodes.
MAX_REFUSALS_PER_CONNECTION = 2
# A node ends a watch this soon after a failure, which frees the connection for the next request.
_WATCH_END_TIMEOUT_SECONDS = 3.0
_HEDGE_DELAY_STEP_COUNT = 10
_TIMER_RESOLUTION_SECONDS = 0.02


async def _wait_in_steps(delay_seconds: float, is_met: Callable[[], bool]) -> bool:
    """Return whether `is_met` within the delay. A stall of this event loop counts as one step."""
    for _ in range(_HEDGE_DELAY_STEP_COUNT):
        await asyncio.sleep(delay_seconds / _HEDGE_DELAY_STEP_COUNT)
        if is_met():
            return True
    return False


def _is_shed(attempt: Attempt, *, is_sent: bool) -> bool:
    """Return whether a node closed the connection of the failed `attempt` in its accept queue."""
    is_slow = attempt.duration_seconds >= MIN_SHED_DELAY_SECONDS
    return is_slow and not is_sent and attempt.error != "timeout"


class RetryPlan:
    """One request's failures, and from them which node to try next and when. No I/O."""

    def __init__(self, ranking: NodeRanking) -> None:
        self._ranking = ranking
        self._retry_at: dict[str, float] = {}
        self._tried_urls: set[str] = set()
        # Those whose latest attempt timed out.
        self._silent_urls: set[str] = set()
        # Since the last backoff delay.
        self._failure_count = 0
        # By kind of failure: a long outage must not lengthen the first delay after a refusal.
        self._start_times: dict[str, float] = {}
        self._refusal_counts = Counter[str]()

    def choose_node(self, busy_urls: Collection[str]) -> str | None:
        """Return the best node whose Retry-After has passed, preferring idle and untried ones."""
        now = time.monotonic()
        urls = [url for url in self._ranking.rank_nodes() if self._retry_at.get(url, 0) <= now]
        return min(urls, key=lambda url: (url in busy_urls, url in self._tried_urls), default=None)

    def record_start(self, url: str) -> None:
        self._tried_urls.add(url)

    def should_close_connection(self, url: str) -> bool:
        """Whether the next attempt at `url` is the last one on its connection."""
        count = self._refusal_counts[url]
        return count % (MAX_REFUSALS_PER_CONNECTION + 1) == MAX_REFUSALS_PER_CONNECTION

    def record_failure(self, attempt: Attempt, *, is_sent: bool) -> float:
        """Return the delay before the next attempt."""
        now, urls = time.monotonic(), self._ranking.rank_nodes()
        retry_after_seconds = get_integer_header(attempt, "Retry-After")
        self._retry_at[attempt.node_url] = now + retry_after_seconds
        self._tried_urls.add(attempt.node_url)
        self._failure_count += 1
        self._refusal_counts[attempt.node_url] += is_node_unavailable(attempt)
        next_urls = [url for url in urls if url not in self._tried_urls]
        blocked_seconds = max(0, min(self._retry_at.get(url, 0) for url in urls) - now)
        is_timeout = attempt.error == "timeout"
        (self._silent_urls.add if is_timeout else self._silent_urls.discard)(attempt.node_url)
        is_shed = _is_shed(attempt, is_sent=is_sent)
        should_stay = (
            RETRY_HERE_HEADER in attempt.headers
            and now < self._start_times.get("overload", now) + MAX_RETRY_HERE_SECONDS
        )
        if should_stay:
            connected_urls = filter(self._ranking.is_connected, next_urls)
            next_urls = [url for url in connected_urls if self._retry_at.get(url, 0) <= now]
        if is_shed or not next_urls:
            # The best node is next again. One that sheds is alive, unlike perhaps a silent one.
            self._tried_urls = set(self._silent_urls) if is_shed else set()
        # A 429 applies to the site, so failing over would not help.
        elif self._failure_count < MAX_PARALLEL_ATTEMPTS and not (
            is_timeout or attempt.status == 429
        ):
            return 0
        self._failure_count = 0
        if should_stay or attempt.status == 429:
            blocked_seconds = retry_after_seconds + _TIMER_RESOLUTION_SECONDS
        min_seconds, max_seconds = timing.MIN_BACKOFF_SECONDS, timing.REFUSED_BACKOFF_CAP_SECONDS
        if is_shed or should_stay or is_timeout:
            kind = "timeout" if is_timeout else "overload"
            min_seconds = timing.MIN_OVERLOAD_BACKOFF_SECONDS
        elif attempt.status:
            kind = "refusal"
        else:
            # The fleet then returns no faster than the cluster has sent its blends.
            min_seconds = max(min_seconds, min(self._ranking.expected_blend_seconds, max_seconds))
            kind, max_seconds = "offline", timing.OFFLINE_BACKOFF_CAP_SECONDS
        elapsed_seconds = now - self._start_times.setdefault(kind, now)
        return blocked_seconds + timing.draw_retry_seconds(
            elapsed_seconds, min_seconds, max_seconds
        )


class Dispatcher:
    def __init__(self, transport: Transport, ranking: NodeRanking) -> None:
        self.ranking = ranking
        self._transport = transport
        self._uplink = Uplink()
        self._attempts: dict[asyncio.Task[Attempt], str] = {}
        self._watches: dict[str, asyncio.Task[Attempt]] = {}
        self._latencies = defaultdict[str, timing.LatencyEstimate](timing.LatencyEstimate)
        self._last_failure: str | None = None
        self._accepts_deltas = False
        # Of the latest handshake that was shed or timed out, and the end of the latest backoff.
        self._congestion_time = self._retry_time = -math.inf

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
        wait_for_hedge: HedgeTrigger | None = None,
    ) -> Answer:
        """Return the first valid answer. Retries until cancelled or permanently refused."""
        plan = RetryPlan(self.ranking)
        running: dict[asyncio.Task[Attempt], str] = {}
        timer: asyncio.Task[None] | None = None
        try:
            while True:
                if timer is None:
                    url = plan.choose_node(running.values())
                    if url and len(running) < MAX_PARALLEL_ATTEMPTS and self._may_start_attempt():
                        plan.record_start(url)
                        is_last = plan.should_close_connection(url)
                        running[self._start_attempt(request, url, is_last=is_last)] = url
                    timer = asyncio.create_task(
                        self._wait_for_hedge(request, plan, running, wait_for_hedge)
                    )
                await asyncio.wait([timer, *running], return_when=asyncio.FIRST_COMPLETED)
                for task in [task for task in running if task.done()]:
                    overtaken_urls = list(running.values())[: list(running).index(task)]
                    del running[task]
                    try:
                        return self._accept_answer(request, task.result(), overtaken_urls)
                    except AttemptFailedError as error:
                        self._last_failure = f"{task.result().node_url}: {error}"
                    is_sent = is_request_sent(task)
                    delay_seconds = plan.record_failure(task.result(), is_sent=is_sent)
                    self._retry_time = time.monotonic() + delay_seconds - _TIMER_RESOLUTION_SECONDS
                    # An attempt that has already been hedged needs no replacement.
                    if len(overtaken_urls) == len(running):
                        timer.cancel()
                        timer = asyncio.create_task(asyncio.sleep(delay_seconds))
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
            for task in running:
                if not is_request_sent(task):
                    task.cancel()

    async def send_once(self, request: Request[Answer], url: str) -> Answer | None:
        """Return None if the attempt fails. Cancelling the call keeps the connection open."""
        attempt = await asyncio.shield(self._start_attempt(request, url))
        try:
            return self._accept_answer(request, attempt, ())
        except AttemptFailedError:
            return None

    def enable_keepalive(self) -> None:
        """Probe the connections of the attempts in flight."""
        for task in self._attempts:
            enable_keepalive(task)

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

    def _may_start_attempt(self) -> bool:
        """After a failed handshake, requests share one attempt and backoff until one connects."""
        now, ranking = time.monotonic(), self.ranking
        is_connected = any(map(ranking.is_connected, ranking.rank_nodes()))
        if is_connected or now > self._congestion_time + SUSPECT_SECONDS or self._has_many_nodes():
            return True
        return now >= self._retry_time and all(map(is_request_sent, self._attempts))

    def _has_many_nodes(self) -> bool:
        """Whether so many nodes are left to try that silence need not mean overload."""
        urls = set(self.ranking.rank_nodes()) - set(self._attempts.values())
        return sum(not self.ranking.is_suspect(url) for url in urls) >= MAX_PARALLEL_ATTEMPTS

    async def _wait_for_hedge(
        self,
        request: Request[Any],
        plan: RetryPlan,
        running: dict[asyncio.Task[Attempt], str],
        trigger: HedgeTrigger | None,
    ) -> None:
        """`trigger` decides from the time at which the newest attempt has its connection."""
        urls = list(running.values())
        if not urls:
            # Another request's handshake or backoff has prevented the attempt.
            await asyncio.sleep(MIN_HEDGE_DELAY_SECONDS)
        elif trigger is None:
            await _wait_in_steps(self._get_hedge_delay(request, plan, urls), lambda: False)
        elif self.ranking.is_connected(urls[-1]):
            await trigger(running.values())
        elif await _wait_in_steps(
            self._get_hedge_delay(request, plan, urls), lambda: is_request_sent(list(running)[-1])
        ):
            self.ranking.record_connection(urls[-1])
            await trigger(running.values())

    def _get_hedge_delay(self, request: Request[Any], plan: RetryPlan, urls: list[str]) -> float:
        usual_seconds = 0 if request.is_long_poll else self._latencies[request.kind].get_seconds()
        delay_seconds = max(MIN_HEDGE_DELAY_SECONDS, 2 * (usual_seconds or 0))
        involved_urls = list(filter(None, [urls[-1], plan.choose_node(urls)]))
        needs_handshake = not all(map(self.ranking.is_connected, involved_urls))
        # Workers can lose their power together, and the site must then find an aggregator.
        is_searching = not self.ranking.is_connected(urls[-1]) and self._has_many_nodes()
        if (len(urls) > 1 and not is_searching) or self.ranking.is_suspect(involved_urls[-1]):
            delay_seconds = max(MIN_SECOND_HEDGE_DELAY_SECONDS, len(urls) * delay_seconds)
        allowance_seconds = min(self.ranking.get_reconnection_seconds(), CONNECT_TIMEOUT_SECONDS)
        return delay_seconds + max(HANDSHAKE_ALLOWANCE_SECONDS, allowance_seconds) * needs_handshake

    def _start_attempt(
        self, request: Request[Any], url: str, *, is_last: bool = False
    ) -> asyncio.Task[Attempt]:
        """With `is_last`, the connection is closed after the response."""
        headers = {"Connection": "close"} if is_last else {}
        task = asyncio.create_task(self._run_attempt(request, url, headers))
        self._attempts[task] = url
        if request.kind == "watch":
            self._watches[url] = task
        task.add_done_callback(self._finish_attempt)
        return task

    def _finish_attempt(self, task: asyncio.Task[Attempt]) -> None:
        if self._watches.get(url := self._attempts.pop(task)) is task:
            del self._watches[url]
        # Nothing awaits an attempt that lost a hedge, and asyncio would log its exception.
        if not task.cancelled():
            task.exception()

    async def _run_attempt(
        self, request: Request[Any], url: str, headers: dict[str, str]
    ) -> Attempt:
        if request.kind != "watch" and url in self._watches:
            await asyncio.wait([self._watches[url]], timeout=_WATCH_END_TIMEOUT_SECONDS)
        send = functools.partial(self._send_to_node, request, url, headers)
        attempt = await (self._uplink.run_attempt(send) if request.kind == "upload" else send())
        if request.kind in ("round", "watch") and attempt.status == 200:
            self._accepts_deltas = DELTA_UPLOADS_HEADER in attempt.headers
        if attempt.status is None:
            self.ranking.record_failure(url)
            is_sent = is_request_sent(asyncio.current_task())
            if _is_shed(attempt, is_sent=is_sent):
                self.ranking.record_overload()
            if not is_sent and attempt.duration_seconds >= MIN_SHED_DELAY_SECONDS:
                self._congestion_time = time.monotonic()
        elif attempt.status < 500:
            self.ranking.record_answer(url, attempt.headers.get(OWNERS_HEADER))
        elif attempt.headers.get("Connection") == "close":
            self.ranking.record_disconnection(url)
        elif RETRY_HERE_HEADER in attempt.headers:
            self.ranking.record_connection(url)
        return attempt

    async def _send_to_node(
        self, request: Request[Any], url: str, headers: dict[str, str]
    ) -> Attempt:
        method, timeout_seconds = "PUT" if request.body else "GET", request.timeout_seconds
        send_request = functools.partial(self._transport.send_request, url, method, request.path)
        if request.delta and self._accepts_deltas:
            delta_headers = {**request.delta.headers, **headers}
            attempt = await send_request(request.delta.body, timeout_seconds, delta_headers)
            if not is_delta_refused(attempt):
                return attempt
        return await send_request(request.body, timeout_seconds, headers)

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
