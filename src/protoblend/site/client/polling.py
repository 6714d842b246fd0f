"""Waits for a round's blend on one node, and decides when to ask a second one.

Silence after a close can mean a paused node or a large fleet. Hedging a large fleet's polls would
double its compute, so the site first sends a watch: a request for the open round, which another
node holds while the polled one is alive and computing. See journal/hedging.md and recovery.md.
"""

import asyncio
import contextlib
import functools
import math
import random
import time
from collections.abc import Collection

from protoblend.protocol.blends import Blend
from protoblend.site.client.connections import WINDOW_FRACTION, ConnectionOpener
from protoblend.site.client.failover import MIN_HEDGE_DELAY_SECONDS, Dispatcher
from protoblend.site.client.requests import Watch, build_blend_request
from protoblend.site.client.schedule import RoundSchedule
from protoblend.site.client.timing import LatencyEstimate

# An operator can close a round at any time, so a silent node must be noticed well within 60 s.
MAX_POLL_SECONDS = 40
# Before the scheduled close, a poll is watched once it has outlasted its `wait` by the minimum,
# and hedged at a random time up to the maximum.
MIN_OVERDUE_SECONDS, MAX_OVERDUE_SECONDS = 2.0, 8.0
# The last poll starts at least this long before the scheduled close.
MIN_POLL_LEAD_SECONDS = 10
# A poll outlasts the scheduled close by this much, so that it does not expire just then.
POLL_MARGIN_SECONDS = 30
# Nearer to the close, a handshake would compete with other sites' uploads.
MIN_CONNECTION_LEAD_SECONDS = 2.5
# A standby connection that would be idle this long at the close is tested at a random time within
# that period. In a shorter one, the tests of a large fleet delay its last uploads.
MAX_STANDBY_IDLE_SECONDS = 180.0
# In a small fleet, the first watch is sent at most this long after the close.
MAX_WATCH_DELAY_SECONDS = 2.5
# In a large one, it waits for `expected_blend_seconds` up to this limit, times a random factor. A
# standby computes its own shards first, so it has no blend of a failed node before then.
MAX_EXPECTED_BLEND_SECONDS, MAX_EXPECTED_BLEND_FACTOR = 10.0, 1.25
# A missing standby connection is opened after this much silence, once nodes have noticed a pause.
MIN_CONNECT_DELAY_SECONDS, MAX_CONNECT_DELAY_SECONDS = 2.0, 2.9
# Watches that expire together, while nodes compute, would overload them.
MIN_WATCH_SECONDS, MAX_WATCH_SECONDS = 8.0, 40.0
MIN_WATCH_FRACTION = 0.6
# By then, a held watch may as well be on a machine that has lost its power.
KEEPALIVE_DELAY_SECONDS = 20.0
# A node that has not answered a check this long after its `wait` counts as failed.
CHECK_TIMEOUT_SECONDS = 4.0
# A node that the cluster considers alive may still be unreachable from this site.
MIN_SILENCE_LIMIT_SECONDS, MAX_SILENCE_LIMIT_SECONDS = 2.0, 30.0
# The limit while the node is reported to compute. A second node can still answer within 60 s.
COMPUTE_LIMIT_SECONDS = 45.0
# The last watch expires at a random time within this period after that limit.
LAST_WATCH_SPREAD_SECONDS = 6.0
# Without a second connection, a hedge costs a handshake, and waits one to two times this range.
MIN_UNWATCHED_SECONDS, MAX_UNWATCHED_SECONDS = 5.0, 20.0


def _clamp(value: float, minimum: float, maximum: float) -> float:
    return min(max(value, minimum), maximum)


class BlendPoll:
    """One wait for the blend of `round_number`. `latency` carries over between rounds."""

    def __init__(
        self,
        dispatcher: Dispatcher,
        schedule: RoundSchedule,
        opener: ConnectionOpener,
        latency: LatencyEstimate,
        round_number: int,
    ) -> None:
        self._dispatcher = dispatcher
        self._ranking = dispatcher.ranking
        self._schedule = schedule
        self._opener = opener
        self._latency = latency
        self._round = round_number
        self._close_time = 0.0
        # Of the latest answer before the close. An operator may have closed the round since.
        self._answer_time = 0.0
        # Whether a second node has left a check unanswered, which a large fleet does not explain.
        self._has_silent_standby = False
        self._standby_lead_seconds = random.uniform(0.05, 1) * MAX_STANDBY_IDLE_SECONDS
        usual_seconds = latency.get_seconds()
        self._usual_seconds = math.inf if usual_seconds is None else usual_seconds

    async def wait_for_blend(self, site_id: str) -> Blend:
        self._close_time = await self._schedule.get_close_time(self._round)
        is_before_close = self._get_seconds_until_close() > 0
        idle_seconds = min(map(self._ranking.get_idle_seconds, self._ranking.rank_nodes()))
        # A new connection's handshake tests the node.
        self._answer_time = time.monotonic() - (0 if math.isinf(idle_seconds) else idle_seconds)
        blend = None
        while blend is None:
            await self._dispatcher.close_spare_connections()
            wait_seconds = self._choose_wait_seconds()
            blend = await self._dispatcher.send_request(
                build_blend_request(site_id, self._round - 1, wait_seconds),
                wait_for_hedge=functools.partial(self._wait_for_hedge, wait_seconds),
            )
            self._answer_time = time.monotonic()
        # A round that an operator closed early has no known latency.
        if is_before_close and self._get_seconds_until_close() < 1:
            self._latency.add_sample(max(0, -self._get_seconds_until_close()))
        return blend

    def _get_seconds_until_close(self) -> float:
        """The result is negative after the close."""
        return self._close_time - time.monotonic()

    def _choose_wait_seconds(self) -> int:
        remaining_seconds = max(0, math.ceil(self._get_seconds_until_close()))
        wait_seconds = remaining_seconds + POLL_MARGIN_SECONDS
        max_wait_seconds = MAX_POLL_SECONDS - int(time.monotonic() - self._answer_time)
        if remaining_seconds > max(max_wait_seconds, MIN_POLL_LEAD_SECONDS):
            lead_seconds = int(random.uniform(MIN_POLL_LEAD_SECONDS, MAX_POLL_SECONDS))
            wait_seconds = max(1, min(max_wait_seconds, remaining_seconds - lead_seconds))
        is_on_owner = self._ranking.owner_urls[:1] in ([], self._ranking.rank_nodes()[:1])
        will_connect = not is_on_owner and self._ranking.get_overload_seconds() < remaining_seconds
        if will_connect and remaining_seconds > 2 * MIN_CONNECTION_LEAD_SECONDS:
            # The next poll can use the connection to the owner.
            return min(wait_seconds, math.ceil(WINDOW_FRACTION * remaining_seconds) + 1)
        return wait_seconds

    def _get_early_close_timeout(self) -> float:
        """Return the seconds until a hedge is due if the round closed at the latest answer."""
        earliest_close_time = max(self._answer_time, self._close_time - MAX_POLL_SECONDS)
        return max(0, earliest_close_time + COMPUTE_LIMIT_SECONDS - time.monotonic())

    def _get_expected_blend_timeout(self) -> float:
        """Return the seconds for which a large fleet explains the silence of the polled node."""
        if self._has_silent_standby:
            return 0
        return self._get_seconds_until_close() + 2 * self._ranking.expected_blend_seconds

    def _get_expected_silence_seconds(self) -> float:
        """Return the time for which a watch would only take CPU time from the blends."""
        seconds = min(self._ranking.expected_blend_seconds, MAX_EXPECTED_BLEND_SECONDS)
        seconds *= random.uniform(1, MAX_EXPECTED_BLEND_FACTOR)
        return min(
            self._get_seconds_until_close() + seconds,
            self._get_early_close_timeout() - MIN_HEDGE_DELAY_SECONDS,
        )

    async def _wait_for_hedge(self, wait_seconds: int, polled_urls: Collection[str]) -> None:
        start_time = time.monotonic()
        if self._get_seconds_until_close() > MIN_CONNECTION_LEAD_SECONDS:
            self._opener.start_opening()
        if self._get_seconds_until_close() > wait_seconds + MAX_OVERDUE_SECONDS:
            await self._wait_until_overdue(wait_seconds, polled_urls)
        elif await self._test_idle_standby(polled_urls):
            delay_seconds = random.uniform(
                MIN_HEDGE_DELAY_SECONDS,
                _clamp(self._usual_seconds, MIN_HEDGE_DELAY_SECONDS, MAX_WATCH_DELAY_SECONDS),
            )
            if not self._find_standby(polled_urls):
                # `_connect_standby` has its own random delay, and starts keepalive before it.
                delay_seconds = MIN_HEDGE_DELAY_SECONDS
            delay_seconds += max(0, self._get_seconds_until_close())
            await asyncio.sleep(max(delay_seconds, self._get_expected_silence_seconds()))
            await self._watch_polled_node(polled_urls, start_time)

    async def _wait_until_overdue(self, wait_seconds: int, polled_urls: Collection[str]) -> None:
        """Return when a poll that expires before the scheduled close needs a hedge."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(wait_seconds + MIN_OVERDUE_SECONDS):
                if not await self._test_idle_standby(polled_urls):
                    return
                await asyncio.Event().wait()
        # The node has failed, or it computes a round that was closed early.
        self._dispatcher.enable_keepalive()
        delay_seconds = random.uniform(0, MAX_OVERDUE_SECONDS - MIN_OVERDUE_SECONDS)
        if url := self._find_standby(polled_urls):
            watch = Watch(list(polled_urls)[-1], math.ceil(delay_seconds))
            await self._check_polled_nodes(url, polled_urls, watch)
        else:
            await asyncio.sleep(delay_seconds)

    async def _test_idle_standby(self, polled_urls: Collection[str]) -> bool:
        """Replace a connection that a gateway has dropped. Return as `_check_polled_nodes` does."""
        if (remaining_seconds := self._get_seconds_until_close()) <= 1:
            return True
        lead_seconds = min(self._standby_lead_seconds, remaining_seconds)
        await asyncio.sleep(remaining_seconds - lead_seconds)
        url = self._find_standby(polled_urls)
        if not url or self._ranking.get_idle_seconds(url) + lead_seconds < MAX_STANDBY_IDLE_SECONDS:
            return True
        is_alive = await self._check_polled_nodes(url, polled_urls)
        if self._ranking.is_connected(url):
            return is_alive
        return await self._check_polled_nodes(url, polled_urls)

    async def _watch_polled_node(self, polled_urls: Collection[str], start_time: float) -> None:
        """Return when the node has failed, or the poll of `start_time` is silent for too long."""

        def get_silence_seconds() -> float:
            return time.monotonic() - max(start_time, self._close_time)

        def get_remaining_seconds() -> float:
            if not may_have_closed_early:
                return math.inf
            return max(self._get_early_close_timeout(), self._get_expected_blend_timeout())

        # A later poll follows a failure, such as a full restart, after which hedges are expensive.
        may_have_closed_early = start_time < self._close_time
        late_seconds = 3 * self._usual_seconds * len(polled_urls)
        limit_seconds = _clamp(late_seconds, MIN_SILENCE_LIMIT_SECONDS, MAX_SILENCE_LIMIT_SECONDS)
        wait_seconds = _clamp(3 * late_seconds, MIN_WATCH_SECONDS, MAX_WATCH_SECONDS)
        if not await self._connect_standby(polled_urls, start_time):
            return
        while url := self._find_standby(polled_urls):
            check_time = time.monotonic()
            end_seconds = COMPUTE_LIMIT_SECONDS + random.uniform(0, LAST_WATCH_SPREAD_SECONDS)
            watch_seconds = min(
                round(wait_seconds * random.uniform(MIN_WATCH_FRACTION, 1)),
                max(0, math.ceil(end_seconds - get_silence_seconds())),
                # The answer dates the close. Only a held watch shows that the node computes.
                max(1, self._get_early_close_timeout()) if may_have_closed_early else math.inf,
            )
            watch = Watch(list(polled_urls)[-1], math.ceil(watch_seconds))
            if not await self._check_polled_nodes(url, polled_urls, watch):
                return
            # The polled node is not computing. It may have restarted without a reset.
            self._dispatcher.enable_keepalive()
            if not self._ranking.is_connected(url):
                continue
            silence_seconds, held_seconds = get_silence_seconds(), time.monotonic() - check_time
            if held_seconds > MIN_HEDGE_DELAY_SECONDS / 2:
                # The node has computed until now, and may need as long again to send the blends.
                limit_seconds = _clamp(2 * silence_seconds, limit_seconds, COMPUTE_LIMIT_SECONDS)
                may_have_closed_early = False
            remaining_seconds = min(limit_seconds - silence_seconds, get_remaining_seconds())
            if remaining_seconds <= 0:
                return
            interval_seconds = max(MIN_HEDGE_DELAY_SECONDS, silence_seconds / 2) - held_seconds
            await asyncio.sleep(min(interval_seconds, remaining_seconds + 0.01))
        self._dispatcher.enable_keepalive()
        reconnection_seconds = self._ranking.get_reconnection_seconds()
        if reconnection_seconds and math.isinf(late_seconds):
            late_seconds = 0
        late_seconds = max(late_seconds, 2 * reconnection_seconds)
        limit_seconds = _clamp(late_seconds, MIN_UNWATCHED_SECONDS, MAX_UNWATCHED_SECONDS)
        delay_seconds = max(0, limit_seconds - get_silence_seconds())
        max_seconds = min(
            delay_seconds + limit_seconds,
            COMPUTE_LIMIT_SECONDS - get_silence_seconds(),
            get_remaining_seconds(),
        )
        await asyncio.sleep(random.uniform(min(delay_seconds, max_seconds), max_seconds))

    async def _connect_standby(self, polled_urls: Collection[str], start_time: float) -> bool:
        """Open a missing second connection. Return as `_check_polled_nodes` does."""
        urls = [url for url in self._ranking.rank_nodes() if url not in polled_urls]
        if not urls or self._find_standby(polled_urls) or self._is_recovering():
            return True
        self._dispatcher.enable_keepalive()
        delay_seconds = random.uniform(MIN_CONNECT_DELAY_SECONDS, MAX_CONNECT_DELAY_SECONDS)
        await asyncio.sleep(max(start_time, self._close_time) + delay_seconds - time.monotonic())
        return await self._check_polled_nodes(urls[0], polled_urls)

    def _is_recovering(self) -> bool:
        """Whether a second connection of every site would delay other sites' first ones."""
        ranking = self._ranking
        is_large_fleet = ranking.get_reconnection_seconds() > MIN_CONNECT_DELAY_SECONDS
        has_failure = ranking.get_suspect_seconds() > 0
        return ranking.get_overload_seconds() > 0 or (is_large_fleet and has_failure)

    def _find_standby(self, polled_urls: Collection[str]) -> str | None:
        urls = filter(self._ranking.is_connected, self._ranking.rank_nodes())
        return next((url for url in urls if url not in polled_urls), None)

    async def _check_polled_nodes(
        self, url: str, polled_urls: Collection[str], watch: Watch | None = None
    ) -> bool:
        """Return False if the node at `url` ranks no polled node as owner or standby."""
        timer = asyncio.get_running_loop().call_later(
            KEEPALIVE_DELAY_SECONDS * random.uniform(1, 1.2), self._dispatcher.enable_keepalive
        )
        try:
            async with asyncio.timeout(
                CHECK_TIMEOUT_SECONDS + (watch.wait_seconds if watch else 0)
            ):
                current = await self._schedule.probe_current_round(url, watch)
        except TimeoutError:
            self._ranking.record_failure(url)
            self._has_silent_standby = True
            return True
        finally:
            timer.cancel()
        if current is None:
            return True
        if current.round == self._round:
            # Nothing is late while the round is open, as during a leader election.
            self._answer_time = time.monotonic()
            self._close_time = self._answer_time + current.seconds_until_close
        elif current.round == self._round + 1:
            close_time = max(self._answer_time, time.monotonic() - current.seconds_since_close)
            self._close_time = min(self._close_time, close_time)
        return any(url in polled_urls for url in self._ranking.owner_urls)
