"""Tells the front ends whether the node serves sites, and hands the sites over before a stop."""

import asyncio
import time
from collections.abc import Callable

from protoblend.node.ipc.messages import STATUS_INTERVAL_SECONDS
from protoblend.node.state.delivery.long_poll import Delivery
from protoblend.node.state.front_ends import STOPPING_REASON, FrontEndPool
from protoblend.node.state.rounds.scheduler import Scheduler
from protoblend.replication.follower import LogFollower

# Waiting sites leave at an even rate over this time, because each needs a handshake elsewhere.
_HANDOVER_SECONDS = 1.0
_DRAIN_TIMEOUT_SECONDS = 4.0
_DRAIN_STEP_SECONDS = 0.05
# For this long after an outage, a round that is slow to load goes before the sites' requests.
_RECOVERY_SECONDS = 15.0
_SLOW_LOAD_SECONDS = 0.5


class SiteLifecycle:
    def __init__(
        self,
        front_ends: FrontEndPool,
        follower: LogFollower,
        scheduler: Scheduler,
        delivery: Delivery,
        get_waiting_reason: Callable[[], str | None],
    ) -> None:
        self._front_ends = front_ends
        self._follower = follower
        self._scheduler = scheduler
        self._delivery = delivery
        self._get_waiting_reason = get_waiting_reason
        self._outage_time = time.monotonic()

    async def publish_status(self) -> None:
        """Send the status, and wait until the next one is due."""
        self._send_status()
        await self._follower.round_signal.wait(STATUS_INTERVAL_SECONDS)

    async def drain_sites(self) -> None:
        """Return once every request has its response and every connection is closed."""
        self._front_ends.start_draining()
        start_time = time.monotonic()
        while (elapsed_seconds := time.monotonic() - start_time) < _DRAIN_TIMEOUT_SECONDS:
            self._send_status()
            await asyncio.sleep(_DRAIN_STEP_SECONDS)
            if not self._front_ends.count_connections():
                return
            remaining_seconds = max(_HANDOVER_SECONDS - elapsed_seconds, _DRAIN_STEP_SECONDS)
            fraction = _DRAIN_STEP_SECONDS / remaining_seconds
            self._delivery.refuse_waiting_polls(fraction, STOPPING_REASON)

    def _send_status(self) -> None:
        state = self._follower.current_state
        record = state.open_round.record if state else None
        self._front_ends.send_statuses(record, self._get_unavailable_reason())

    def _get_unavailable_reason(self) -> str | None:
        if reason := self._get_waiting_reason() or self._follower.failure:
            self._outage_time = time.monotonic()
            return reason
        # A request that is held times out, and its client comes back with a new handshake.
        is_recovering = time.monotonic() - self._outage_time < _RECOVERY_SECONDS
        if is_recovering and self._scheduler.get_preparing_seconds() > _SLOW_LOAD_SECONDS:
            return "this node is loading the newest closed round"
        return None
