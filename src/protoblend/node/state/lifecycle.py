"""Tells the front ends whether the node serves sites, and hands the sites over before a stop."""

import asyncio
import math
import time

from protoblend.control.consensus.follower import LogFollower
from protoblend.control.membership.heartbeats import FailureDetector
from protoblend.control.membership.roles import Role
from protoblend.delivery.relay import DeliveryRelay
from protoblend.node.state.front_ends import STOPPING_REASON, FrontEndPool
from protoblend.node.state.pacing import BatchPacer
from protoblend.rounds.clock import RoundClock
from protoblend.rounds.compute_client import ComputeClient
from protoblend.rounds.owners import Owners
from protoblend.runtime.cpus import get_cpu_count
from protoblend.serving.ipc.messages import STATUS_INTERVAL_SECONDS

# Waiting sites leave at an even rate over this time, because each needs a handshake elsewhere.
_HANDOVER_SECONDS = 1.0
_DRAIN_TIMEOUT_SECONDS = 4.0
_DRAIN_STEP_SECONDS = 0.05
# Heartbeats need this long to show whether other nodes have lost the commit log too.
_NEW_OUTAGE_SECONDS = 2.0
# After an outage of the cluster, nodes return within about this time of each other.
_SHARED_OUTAGE_MARGIN_SECONDS = 5.0
_LATE_NODE_MARGIN_SECONDS = 1.0
# To compute and send one blend.
_DELIVERY_CPU_SECONDS = 250e-6
# A round may be unable to finish without a repair.
_MAX_DEFERRAL_SECONDS = 60.0
_MAX_DEFERRAL_FRACTION = 0.4
_NEAR_CLOSE_FRACTION = 0.25


class SiteLifecycle:
    def __init__(
        self,
        front_ends: FrontEndPool,
        follower: LogFollower,
        compute: ComputeClient,
        delivery: DeliveryRelay,
        role: Role,
        heartbeats: FailureDetector,
        owners: Owners,
        clock: RoundClock,
    ) -> None:
        self._front_ends = front_ends
        self._cpu_count = get_cpu_count()
        self._follower = follower
        self._compute = compute
        self._delivery = delivery
        self._role = role
        self._heartbeats = heartbeats
        self._owners = owners
        self._clock = clock
        self._pacer = BatchPacer()
        self._shared_outage_deadline = -math.inf
        # The last times at which `is_delivering` was false before it became true, and was true.
        self._delivery_start_time = self._delivery_end_time = self._idle_time = time.monotonic()
        # Of the latest two deliveries, and the round of the second.
        self._delivery_durations, self._delivered_round = (0.0, 0.0), 0

    def is_delivering(self) -> bool:
        """Whether a close is due, or this node has yet to compute or send blends of the last."""
        if self._get_unavailable_reason() is not None:
            return False
        return (
            self._clock.get_seconds_until_close() == 0
            or self._compute.computed_round < (self._follower.state.newest_closed_round or 0)
            or self._delivery.has_backlog
        )

    def is_close_near(self) -> bool:
        """Whether a pause could make an upload miss the close of the open round."""
        if self._get_unavailable_reason() is not None:
            return False
        round_seconds = self._follower.state.open_round.record.duration_seconds
        return 0 < self._clock.get_seconds_until_close() < _NEAR_CLOSE_FRACTION * round_seconds

    def should_defer_maintenance(self) -> bool:
        """After a restart, the blends are ready long before the last site's handshake."""
        if self.is_delivering():
            start_time = self._idle_time
        elif self._front_ends.is_overloaded() and self._get_unavailable_reason() is None:
            start_time = self._delivery_start_time
        else:
            return False
        round_seconds = self._follower.state.settings.round_interval_seconds
        limit_seconds = min(_MAX_DEFERRAL_SECONDS, _MAX_DEFERRAL_FRACTION * round_seconds)
        return time.monotonic() < start_time + limit_seconds

    def get_isolation_reason(self) -> str | None:
        """Return why sites should leave this node. A shared outage is no reason."""
        return None if self._is_outage_shared() else self._get_cut_off_reason()

    async def publish_status(self) -> None:
        """Send the status, and wait until the next one is due."""
        # First, because a status wakes the front ends.
        self._pace_batches()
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

    def _pace_batches(self) -> None:
        is_short_of_cpu = self.should_defer_maintenance() or self._front_ends.is_saturated()
        self._pacer.record_sample(STATUS_INTERVAL_SECONDS, is_short_of_cpu=is_short_of_cpu)
        state = self._follower.current_state
        site_count = len(state.sites) if state else 0
        self._follower.batch_interval_seconds = self._pacer.get_interval_seconds(site_count)

    def _send_status(self) -> None:
        state = self._follower.current_state
        record = state.open_round.record if state else None
        self._front_ends.send_statuses(
            record,
            None if self._follower.is_read_only else self._get_unavailable_reason(),
            self._list_computing_urls(),
            site_count=len(state.sites) if state else 0,
            is_outage_shared=self._is_outage_shared(),
            is_cut_off=self._get_cut_off_reason() is not None,
        )

    def _get_cut_off_reason(self) -> str | None:
        reason = self._get_unavailable_reason() or self._heartbeats.get_majority_failure()
        if reason or self._role.get_disk_failure() is None:
            return reason
        # Sites stay unless a ready node can take them.
        has_ready_node = any(node.ready for node in self._heartbeats.get_live_heartbeats().values())
        return self._heartbeats.get_majority_failure(counts_own_disk=not has_ready_node)

    def _get_unavailable_reason(self) -> str | None:
        return self._role.get_waiting_reason() or self._follower.failure

    def _is_outage_shared(self) -> bool:
        now = time.monotonic()
        if self._get_unavailable_reason() is None:
            self._shared_outage_deadline = now + _NEW_OUTAGE_SECONDS
            return False
        others = self._heartbeats.get_live_heartbeats()
        # Without a majority in sight, one may be serving on the other side of a partition.
        hears_majority = self._heartbeats.get_majority_failure() is None
        if hears_majority and not any(node.is_serving for node in others.values()):
            self._shared_outage_deadline = now + _SHARED_OUTAGE_MARGIN_SECONDS
        return now < self._shared_outage_deadline

    def _estimate_delivery_seconds(self) -> float:
        """Return a low estimate, for a node that has not yet delivered a round of this fleet."""
        if (state := self._follower.current_state) is None:
            return 0.0
        closed = state.closed_rounds.get(state.round - 1)
        site_count = (closed.site_count if closed else 0) or len(state.sites)
        node_count = max(1, len(self._owners.serving_nodes))
        return site_count * _DELIVERY_CPU_SECONDS / (node_count * self._cpu_count)

    def _list_computing_urls(self) -> frozenset[str]:
        """Return the nodes whose sites should keep waiting. See `NodeWatches`."""
        now, nodes = time.monotonic(), self._owners.serving_nodes.values()
        if self.is_delivering():
            self._delivery_start_time, self._delivery_end_time = self._idle_time, now
            # Answering the watches of a node that has finished would delay this node's blends.
            return frozenset(node.address.url for node in nodes)
        own_seconds = self._delivery_end_time - self._delivery_start_time
        round_number = self._compute.computed_round
        if self._delivery_end_time > self._idle_time and round_number != self._delivered_round:
            self._delivery_durations = self._delivery_durations[1], own_seconds
            self._delivered_round = round_number
        self._idle_time = now
        # Sites pace their next round by this, so a fault during one delivery must not raise it.
        expected_seconds = max(min(self._delivery_durations), self._estimate_delivery_seconds())
        self._clock.delivery_seconds = round(expected_seconds, 2)
        if now > self._delivery_end_time + own_seconds + _LATE_NODE_MARGIN_SECONDS:
            return frozenset()
        return frozenset(node.address.url for node in nodes if node.computed_round < round_number)
