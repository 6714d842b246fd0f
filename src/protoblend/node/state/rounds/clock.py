"""Decides when the open round is due, and closes it.

Every aggregator submits the close, and the state machine ignores all but the first. So no
failover stands between a deadline and its close.
"""

import math
import time

from protoblend.commit_log.commands import AuditRecord, CloseRound, ConfirmRound, ShiftDeadline
from protoblend.membership.heartbeats import FailureDetector
from protoblend.protocol.messages import CurrentRound
from protoblend.protocol.rounds import RoundRecord
from protoblend.replication.follower import LogFollower

# The estimate of the other nodes' clocks can change during a wait.
_MAX_WAIT_SECONDS = 0.5
# The wall clocks can shorten a round by this much once the node has measured its age.
_CLOCK_TOLERANCE_SECONDS = 5.0
# Sites see a round only once the previous close is witnessed, which can take most of a short round.
# It then stays open for this fraction of the interval, up to `_MAX_OPEN_GUARANTEE_SECONDS`.
_OPEN_GUARANTEE_FRACTION = 0.9
_MAX_OPEN_GUARANTEE_SECONDS = 3.0


class RoundClock:
    def __init__(self, follower: LogFollower, heartbeats: FailureDetector) -> None:
        # How long this node took to deliver the blends of the previous close.
        self.delivery_seconds = 0.0
        self._follower = follower
        self._heartbeats = heartbeats
        self._timed_deadline = 0, 0.0
        self._monotonic_deadline = 0.0
        self._earliest_close_time = -math.inf
        # The monotonic time of the close, or None while the round's age is unknown.
        self._measured_deadline: float | None = None

    def get_seconds_until_close(self) -> float:
        """The round is due by a majority's wall clocks, or else by this node's monotonic one."""
        remaining_seconds = min(self._get_remaining_seconds())
        return max(0.0, remaining_seconds, self._earliest_close_time - time.monotonic())

    def get_overdue_seconds(self) -> float:
        wall_seconds, _ = self._get_remaining_seconds()
        return max(0.0, -wall_seconds)

    def _get_remaining_seconds(self) -> tuple[float, float]:
        """Return the time until the close by the wall clocks, and by the monotonic clock."""
        record = self._follower.state.open_round.record
        wall_seconds = record.closes_at - self._heartbeats.get_cluster_time()
        # `ConfirmRound` starts a new duration. `ShiftDeadline` keeps it, and so the measurements.
        if (record.round, record.duration_seconds) != self._timed_deadline:
            if 0 < self._timed_deadline[0] == record.round - 1:
                interval_seconds = self._follower.state.settings.round_interval_seconds
                self._earliest_close_time = time.monotonic() + min(
                    _OPEN_GUARANTEE_FRACTION * interval_seconds, _MAX_OPEN_GUARANTEE_SECONDS
                )
            self._timed_deadline = record.round, record.duration_seconds
            self._monotonic_deadline = time.monotonic() + record.duration_seconds
            saw_round_open = abs(record.duration_seconds - wall_seconds) <= _CLOCK_TOLERANCE_SECONDS
            self._measured_deadline = self._monotonic_deadline if saw_round_open else None
        now = time.monotonic()
        if self._measured_deadline is None:
            self._measured_deadline = self._estimate_deadline(record, wall_seconds, now)
        if (deadline := self._measured_deadline) is not None:
            self._heartbeats.round_deadline = record.closes_at, deadline
            wall_seconds = max(wall_seconds, deadline - now - _CLOCK_TOLERANCE_SECONDS)
        return wall_seconds, self._monotonic_deadline - now

    def _estimate_deadline(
        self, record: RoundRecord, wall_seconds: float, now: float
    ) -> float | None:
        """For a round whose opening this node missed. The wall clocks may have stepped since."""
        if (deadline := self._heartbeats.find_round_deadline(record.closes_at)) is not None:
            return deadline
        is_in_round = 0 < wall_seconds <= record.duration_seconds
        return now + wall_seconds if self._is_cluster_time_reliable() and is_in_round else None

    def _is_cluster_time_reliable(self) -> bool:
        """A clock that this node has not heard yet may still move the majority's time."""
        upper_bound = self._heartbeats.get_cluster_time(is_upper_bound=True)
        return upper_bound - self._heartbeats.get_cluster_time() <= _CLOCK_TOLERANCE_SECONDS

    def _create_deadline_shift(self) -> ShiftDeadline | None:
        """After a step, commit the measured deadline, because a full restart would lose it."""
        record, heartbeats = self._follower.state.open_round.record, self._heartbeats
        # In this order, a pause of the process between the two readings can only lower the sum.
        cluster_time = heartbeats.get_cluster_time()
        remaining_seconds = self.get_seconds_until_close()
        # The earliest node closes the round. This node's machine may have been suspended.
        if (deadline := heartbeats.find_round_deadline(record.closes_at)) is not None:
            other_seconds = deadline - time.monotonic() - _CLOCK_TOLERANCE_SECONDS
            remaining_seconds = min(remaining_seconds, other_seconds)
        closes_at = cluster_time + remaining_seconds
        is_needed = min(remaining_seconds, closes_at - record.closes_at) > _CLOCK_TOLERANCE_SECONDS
        has_level = self._follower.state.feature_level >= ShiftDeadline.feature_level
        if not (is_needed and has_level and self._is_cluster_time_reliable()):
            return None
        return ShiftDeadline(
            round=record.round, previous_closes_at=record.closes_at, closes_at=closes_at
        )

    def get_seconds_since_close(self, round_number: int) -> float:
        """Count from the scheduled close, or from an earlier close by an operator."""
        closed = self._follower.state.closed_rounds[round_number]
        return self._heartbeats.get_cluster_time() - min(closed.closes_at, closed.closed_at)

    def get_current_round(self) -> CurrentRound:
        record = self._follower.state.open_round.record
        return CurrentRound(
            record.round,
            record.closes_at,
            self.get_seconds_until_close(),
            record.algorithm_version,
            self.delivery_seconds,
        )

    async def close_round_when_due(self) -> None:
        if not (state := self._follower.state).is_deadline_confirmed:
            now = self._heartbeats.get_cluster_time()
            await self._follower.submit(ConfirmRound(round=state.round, confirmed_at=now))
            return
        if (shift := self._create_deadline_shift()) is not None:
            await self._follower.submit(shift)
        if (remaining_seconds := self.get_seconds_until_close()) > 0:
            await self._follower.round_signal.wait(min(remaining_seconds, _MAX_WAIT_SECONDS))
        if self._follower.state.is_deadline_confirmed and self.get_seconds_until_close() == 0:
            record, heartbeats = self._follower.state.open_round.record, self._heartbeats
            # Later deadlines move back only if a majority of clocks requires it.
            due_time = min(record.closes_at, heartbeats.get_cluster_time(is_upper_bound=True))
            now = max(heartbeats.get_cluster_time(), due_time)
            await self._follower.submit(
                CloseRound(round=record.round, closed_at=now, is_scheduled=True)
            )

    def create_manual_close(self, round_number: int, audit: AuditRecord) -> CloseRound:
        """The next deadline follows from this time, so one slow clock must not decide it."""
        now = self._heartbeats.get_cluster_time(is_upper_bound=True)
        if math.isinf(now):
            now = self._heartbeats.get_cluster_time()
        return CloseRound(round=round_number, closed_at=now, is_scheduled=False, audit=audit)
