"""Waits for a round's blend on the owner node, and decides when to ask a second node.

Silence after a close can mean a paused node or a large fleet. Hedging a large fleet's polls would
double its compute, so the site first asks the standby whether the owner is alive. That answer is
small, and also names the next round. See journal/hedging.md.
"""

import asyncio
import math
import random
import time
from collections.abc import Sequence

from protoblend.protocol.blends import Blend
from protoblend.protocol.messages import CurrentRound
from protoblend.site.client.failover import MIN_HEDGE_DELAY_SECONDS, Dispatcher
from protoblend.site.client.requests import build_blend_request
from protoblend.site.client.schedule import RoundSchedule
from protoblend.site.client.timing import LatencyEstimate

# Below the idle timeouts of common NAT gateways and load balancers.
MAX_POLL_SECONDS = 210
# A poll outlasts the scheduled close by this much, so that it does not expire just then.
POLL_MARGIN_SECONDS = 30
# The standby connection is tested at a random time in this window before the close. A new one is
# opened within this time of the poll's start, so a fleet's handshakes spread like its uploads.
STANDBY_WINDOW_SECONDS = 30.0
MAX_STANDBY_IDLE_SECONDS = 60.0
# An owner that the cluster considers alive may still be unreachable from this site.
MIN_SILENCE_LIMIT_SECONDS = 2.0
MAX_SILENCE_LIMIT_SECONDS = 30.0
# A fleet is large if the cluster expects its blends to take longer than this.
LARGE_FLEET_BLEND_SECONDS = 2.0
# Still within the 60 s promise, if the standby holds the blend.
MAX_LARGE_FLEET_SILENCE_SECONDS = 55.0


class BlendPoll:
    """One wait for the blend of `round_number`. `latency` carries over between rounds."""

    def __init__(
        self,
        dispatcher: Dispatcher,
        schedule: RoundSchedule,
        latency: LatencyEstimate,
        round_number: int,
    ) -> None:
        self._dispatcher = dispatcher
        self._schedule = schedule
        self._latency = latency
        self._round = round_number
        self._close_time = 0.0
        usual_seconds = latency.get_seconds()
        self._next_check_seconds = max(MIN_HEDGE_DELAY_SECONDS, 1.25 * (usual_seconds or 0))
        self._silence_limit_seconds = MAX_SILENCE_LIMIT_SECONDS
        if usual_seconds is not None:
            limit_seconds = max(MIN_SILENCE_LIMIT_SECONDS, 3 * usual_seconds)
            self._silence_limit_seconds = min(limit_seconds, MAX_SILENCE_LIMIT_SECONDS)

    async def wait_for_blend(self, site_id: str) -> Blend:
        self._close_time = await self._schedule.get_close_time(self._round)
        is_before_close = self._get_silence_seconds() < 0
        # Checks and second polls by a whole large fleet would delay the blends that they ask for.
        expected_seconds = min(self._schedule.expected_blend_seconds, MAX_SILENCE_LIMIT_SECONDS)
        spread_seconds = expected_seconds * random.uniform(1, 1.5)
        self._next_check_seconds = max(self._next_check_seconds, spread_seconds)
        limit_seconds = min(3 * spread_seconds, MAX_LARGE_FLEET_SILENCE_SECONDS)
        self._silence_limit_seconds = max(self._silence_limit_seconds, limit_seconds)
        await self._dispatcher.close_spare_connections()
        margin_seconds = max(POLL_MARGIN_SECONDS, math.ceil(3 * expected_seconds))
        # A node of a large fleet may refuse polls for a moment. Moving them all would overload it.
        is_large = expected_seconds > LARGE_FLEET_BLEND_SECONDS
        reuse_seconds = (
            min(2 * spread_seconds, MAX_LARGE_FLEET_SILENCE_SECONDS) if is_large else 0.0
        )
        blend = None
        while blend is None:
            wait_seconds = max(0, math.ceil(-self._get_silence_seconds())) + margin_seconds
            if wait_seconds > MAX_POLL_SECONDS:
                # The last poll starts before the standby window, never at the close.
                lead_seconds = random.randint(POLL_MARGIN_SECONDS, 3 * POLL_MARGIN_SECONDS)
                wait_seconds = min(MAX_POLL_SECONDS, wait_seconds - margin_seconds - lead_seconds)
            request = build_blend_request(site_id, self._round - 1, wait_seconds)
            blend = await self._dispatcher.send_request(
                request, wait_for_hedge=self._wait_for_hedge, reuse_seconds=reuse_seconds
            )
        # A round that an operator closed early has no known latency.
        if is_before_close and self._get_silence_seconds() > -1:
            self._latency.add_sample(max(0, self._get_silence_seconds()))
        return blend

    def _get_silence_seconds(self) -> float:
        """Return the time since the close, which is negative before it."""
        return time.monotonic() - self._close_time

    async def _wait_for_hedge(self, polled_urls: Sequence[str]) -> None:
        ranking = self._dispatcher.ranking
        standby_url = next((url for url in ranking.rank_nodes() if url not in polled_urls), None)
        seconds_until_close = -self._get_silence_seconds()
        if standby_url is None:
            await asyncio.sleep(max(0, seconds_until_close) + MAX_SILENCE_LIMIT_SECONDS)
            return
        if seconds_until_close > 1 and not ranking.is_connected(standby_url):
            await asyncio.sleep(
                random.uniform(0, min(STANDBY_WINDOW_SECONDS, seconds_until_close / 4))
            )
            if not await self._check_owner(polled_urls):
                return
            seconds_until_close = -self._get_silence_seconds()
        idle_seconds = ranking.get_idle_seconds(standby_url) + seconds_until_close
        if seconds_until_close > 1 and idle_seconds > MAX_STANDBY_IDLE_SECONDS:
            lead_seconds = random.uniform(1, min(STANDBY_WINDOW_SECONDS, seconds_until_close))
            await asyncio.sleep(seconds_until_close - lead_seconds)
            if not await self._check_owner(polled_urls):
                return
        while True:
            # A poll that has just replaced another gets time to answer too.
            delay_seconds = self._next_check_seconds - self._get_silence_seconds()
            await asyncio.sleep(max(delay_seconds, MIN_HEDGE_DELAY_SECONDS / 2))
            if self._get_silence_seconds() >= self._silence_limit_seconds:
                self._silence_limit_seconds *= 3
                self._postpone_check()
                return
            is_owner_alive = await self._check_owner(polled_urls)
            self._postpone_check()
            if not is_owner_alive:
                return

    def _postpone_check(self) -> None:
        silence_seconds = max(0, self._get_silence_seconds())
        next_seconds = silence_seconds + max(MIN_HEDGE_DELAY_SECONDS, silence_seconds / 2)
        self._next_check_seconds = min(next_seconds, self._silence_limit_seconds)

    async def _check_owner(self, polled_urls: Sequence[str]) -> bool:
        """Return whether another node still ranks a polled node as owner or standby."""
        current = await self._fetch_current_round(polled_urls)
        if current is None:
            return True
        if current.round == self._round:
            # Nothing is late while the round is open, as during a leader election.
            self._close_time = time.monotonic() + current.seconds_until_close
        return any(url in polled_urls for url in self._dispatcher.ranking.owner_urls)

    async def _fetch_current_round(self, polled_urls: Sequence[str]) -> CurrentRound | None:
        """In a large fleet, never hedge, and after the close ask only on an open connection.

        Otherwise the loss of a node starts a handshake for most sites while blends are computed.
        """
        if self._schedule.expected_blend_seconds <= LARGE_FLEET_BLEND_SECONDS:
            return await self._schedule.fetch_current_round(polled_urls)
        ranking = self._dispatcher.ranking
        urls = [url for url in ranking.rank_nodes() if url not in polled_urls]
        if self._get_silence_seconds() > 0:
            urls = [url for url in urls if ranking.is_connected(url)]
        return await self._schedule.probe_current_round(urls[0]) if urls else None
