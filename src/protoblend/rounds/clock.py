"""Closes the open round once the timers of a majority of the aggregators have expired.

Each node sets one monotonic timer for a round, and reports it in its heartbeats. Wall clocks only
set a timer, so no later step moves the close. Every aggregator submits the close, and the state
machine ignores all but the first. So no failover stands between a deadline and its close.
See journal/close-rule.md.
"""

import math
import time
from collections.abc import Callable
from pathlib import Path

import msgspec

from protoblend.control.consensus.follower import LogFollower
from protoblend.control.membership.heartbeats import FailureDetector
from protoblend.control.state.commands import AuditRecord, CloseRound, ConfirmRound, ShiftDeadline
from protoblend.protocol.messages import CurrentRound
from protoblend.protocol.rounds import RoundRecord

# In the data directory.
ROUND_TIMER_FILE = "round-timer"
_BOOT_ID_PATH = Path("/proc/sys/kernel/random/boot_id")
# The other nodes' timers can change during a wait.
_MAX_WAIT_SECONDS = 0.5
# A starting node sets its timer within this. One that cannot read the log must not block the close.
_UNSET_TIMER_TIMEOUT_SECONDS = 10.0
# Wall clocks that differ by less than this agree.
_CLOCK_TOLERANCE_SECONDS = 5.0
# Sites see a round only once the previous close is confirmed, which can take most of a short round.
# It then stays open for this fraction of the interval, up to `_MAX_OPEN_GUARANTEE_SECONDS`.
_OPEN_GUARANTEE_FRACTION = 0.9
_MAX_OPEN_GUARANTEE_SECONDS = 3.0


class RoundTimer(msgspec.Struct, frozen=True):
    # The monotonic clock starts again at each boot.
    boot_id: str
    round: int
    # `ConfirmRound` may start a new duration, and so a new timer. `ShiftDeadline` keeps both.
    duration_seconds: float
    expiry_time: float


class RoundClock:
    def __init__(
        self,
        follower: LogFollower,
        heartbeats: FailureDetector,
        saved_timer: RoundTimer | None = None,
        save_timer: Callable[[RoundTimer], object] = lambda timer: None,
    ) -> None:
        """`saved_timer` is the last that an earlier process passed to `save_timer`."""
        # How long this node usually takes to deliver the blends of a close.
        self.delivery_seconds = 0.0
        self._follower = follower
        self._heartbeats = heartbeats
        self._save_timer = save_timer
        self._boot_id = _BOOT_ID_PATH.read_text()
        self._saved_timer = saved_timer
        self._timer: RoundTimer | None = None
        # The monotonic time from which this node's timer stands in for unset ones in a close.
        self._fallback_time = math.inf

    def get_seconds_until_close(self) -> float:
        return max(0.0, self._get_due_time() - time.monotonic())

    def get_overdue_seconds(self) -> float:
        return max(0.0, time.monotonic() - self._get_due_time())

    def _get_due_time(self) -> float:
        """Return when a majority's timers expire, or with fewer live aggregators, all of theirs."""
        return max(self._list_expiry_times()[: self._heartbeats.get_majority_size()])

    def _list_expiry_times(self) -> list[float]:
        """Return those of the live aggregators, ascending. This node's stands in for unset ones."""
        record = self._follower.state.open_round.record
        own_time = self._update_timer(record).expiry_time
        countdowns = self._heartbeats.list_round_countdowns(record.closes_at)
        return sorted(item.expiry_time if item else own_time for item in countdowns) or [own_time]

    def _update_timer(self, record: RoundRecord) -> RoundTimer:
        if (timer := self._timer) is None or not self._is_timer_of(timer, record):
            expiry_time = min(
                self._choose_expiry_time(record), time.monotonic() + record.duration_seconds
            )
            if timer is not None and timer.round == record.round - 1:
                interval_seconds = self._follower.state.settings.round_interval_seconds
                seconds = min(
                    _OPEN_GUARANTEE_FRACTION * interval_seconds, _MAX_OPEN_GUARANTEE_SECONDS
                )
                expiry_time = max(expiry_time, time.monotonic() + seconds)
            timer = RoundTimer(self._boot_id, record.round, record.duration_seconds, expiry_time)
            countdowns = self._heartbeats.list_round_countdowns(record.closes_at)
            if len(countdowns) < self._heartbeats.get_majority_size():
                # The estimate may rest on one wrong clock, so it is neither kept nor reported.
                return timer
            self._timer = timer
        self._heartbeats.round_deadline = record.closes_at, timer.expiry_time
        return timer

    def _is_timer_of(self, timer: RoundTimer, record: RoundRecord) -> bool:
        expected = self._boot_id, record.round, record.duration_seconds
        return (timer.boot_id, timer.round, timer.duration_seconds) == expected

    def _choose_expiry_time(self, record: RoundRecord) -> float:
        """Take the best evidence of the round's age. Wall clocks may have stepped meanwhile."""
        if self._saved_timer is not None and self._is_timer_of(self._saved_timer, record):
            return self._saved_timer.expiry_time
        own_seconds = record.closes_at - time.time()
        if abs(record.duration_seconds - own_seconds) <= _CLOCK_TOLERANCE_SECONDS:
            return time.monotonic() + own_seconds
        countdowns = self._heartbeats.list_round_countdowns(record.closes_at)
        if times := sorted(item.expiry_time for item in countdowns if item):
            return max(times[: self._heartbeats.get_majority_size()])
        return time.monotonic() + record.closes_at - self._heartbeats.get_cluster_time()

    def _create_deadline_shift(self) -> ShiftDeadline | None:
        """Keep `closes_at` at the wall time at which a majority's timers expire.

        A reboot needs it, and so does the next deadline, which follows from it and `closed_at`.

        A countdown names the `closes_at` that its node had applied. So it is newer than the last
        shift, and cannot undo that with a clock reading from before the step.
        """
        state, majority_size = self._follower.state, self._heartbeats.get_majority_size()
        record = state.open_round.record
        countdowns = self._heartbeats.list_round_countdowns(record.closes_at)
        times = sorted(item.unix_expiry_time for item in countdowns if item)
        has_level = state.feature_level >= ShiftDeadline.feature_level
        if not has_level or len(times) < majority_size:
            return None
        # A majority's times are at least the first, and a majority's are at most the second.
        lower_time, upper_time = times[-majority_size], times[majority_size - 1]
        closes_at = min(max(record.closes_at, lower_time), upper_time)
        if abs(closes_at - record.closes_at) <= _CLOCK_TOLERANCE_SECONDS:
            return None
        return ShiftDeadline(
            round=record.round, previous_closes_at=record.closes_at, closes_at=closes_at
        )

    def get_seconds_since_close(self, round_number: int) -> float:
        """Count from the scheduled close, or from an earlier close by an operator."""
        closed = self._follower.state.closed_rounds[round_number]
        return self._heartbeats.get_cluster_time() - min(closed.closes_at, closed.closed_at)

    def get_current_round(self) -> CurrentRound:
        state = self._follower.state
        record, previous = state.open_round.record, state.round - 1
        return CurrentRound(
            record.round,
            record.closes_at,
            self.get_seconds_until_close(),
            record.algorithm_version,
            self.delivery_seconds,
            max(0.0, self.get_seconds_since_close(previous))
            if previous in state.closed_rounds
            else 0.0,
        )

    async def close_round_when_due(self) -> None:
        if not (state := self._follower.state).is_deadline_confirmed:
            now = self._heartbeats.get_cluster_time()
            await self._follower.submit(ConfirmRound(round=state.round, confirmed_at=now))
            return
        self._update_timer(state.open_round.record)
        if self._timer is not None and self._timer != self._saved_timer:
            self._save_timer(self._timer)
            self._saved_timer = self._timer
        if not self._is_due():
            seconds = self.get_seconds_until_close() or _MAX_WAIT_SECONDS
            await self._follower.round_signal.wait(min(seconds, _MAX_WAIT_SECONDS))
        if not self._follower.state.is_deadline_confirmed:
            return
        if (shift := self._create_deadline_shift()) is not None:
            await self._follower.submit(shift)
        elif self._is_due():
            record, heartbeats = self._follower.state.open_round.record, self._heartbeats
            # Later deadlines move back only if a majority of clocks requires it.
            due_time = min(record.closes_at, heartbeats.get_cluster_time(is_upper_bound=True))
            now = max(heartbeats.get_cluster_time(), due_time)
            await self._follower.submit(
                CloseRound(round=record.round, closed_at=now, is_scheduled=True)
            )

    def _is_due(self) -> bool:
        """An unset timer counts only after a timeout, or one fast clock would count twice."""
        expiry_times, now = self._list_expiry_times(), time.monotonic()
        majority_size = self._heartbeats.get_majority_size()
        if sum(item <= now for item in expiry_times) < majority_size:
            self._fallback_time = math.inf
            return False
        self._fallback_time = min(self._fallback_time, now + _UNSET_TIMER_TIMEOUT_SECONDS)
        closes_at = self._follower.state.open_round.record.closes_at
        countdowns = self._heartbeats.list_round_countdowns(closes_at)
        pending_count = sum(item is None or item.expiry_time > now for item in countdowns)
        return len(expiry_times) - pending_count >= majority_size or now >= self._fallback_time

    def create_manual_close(self, round_number: int, audit: AuditRecord) -> CloseRound:
        """The next deadline follows from this time, so one slow clock must not decide it."""
        now = self._heartbeats.get_cluster_time(is_upper_bound=True)
        if math.isinf(now):
            now = self._heartbeats.get_cluster_time()
        return CloseRound(round=round_number, closed_at=now, is_scheduled=False, audit=audit)
