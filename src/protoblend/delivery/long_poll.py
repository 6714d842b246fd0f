"""The long poll: which version a site gets, and when.

The version is chosen after a read of the log that began after the request arrived. So it is never
below a version that any node had served before.
"""

import asyncio
import itertools
import math
import time

from protoblend.control.consensus.follower import LogFollower
from protoblend.control.state.machine import ClusterState
from protoblend.delivery.abandoned_fetches import AbandonedFetches
from protoblend.delivery.blend_source import BlendSource
from protoblend.delivery.timers import TimerBuckets
from protoblend.protocol.blends import Blend
from protoblend.protocol.errors import ErrorCode, ProblemError, UnavailableError
from protoblend.rounds.clock import RoundClock
from protoblend.rounds.inputs import create_blend_expired_error
from protoblend.rounds.owners import Owners
from protoblend.serving.access.authentication import Authenticator
from protoblend.serving.calls import MAX_STEPS_PER_ITERATION, SharedWaits, SiteCall, StepQueue
from protoblend.serving.http.responses import create_fetch_error
from protoblend.serving.ipc import messages
from protoblend.serving.metrics import Metrics

# A blend that exists is awaited for at least this long, whatever `wait_seconds` is.
_COMPUTE_TIMEOUT_SECONDS = 30.0
_IDLE_SECONDS = 1.0
# After one slow read of the log, the retries of every waiting site would make the next one slower.
_MAX_REFUSALS_PER_STEP = 1024


class _Poll:
    """Implements `BlendWaiter`: a future and its callback would add six objects to each poll."""

    __slots__ = (
        "after",
        "arrival_round",
        "call",
        "compute_deadline",
        "deadline",
        "delivery",
        "future",
        "is_fetch",
        "lost_round",
        "outcome",
        "receipt_round",
        "round",
        "timer_tick",
    )

    def __init__(
        self, delivery: "Delivery", call: SiteCall, query: messages.GetBlend, limit_seconds: float
    ) -> None:
        self.delivery = delivery
        self.call = call
        self.after = max(query.after, 0)
        # The round whose blend the site expects. With `after=0`, it may not have uploaded yet.
        self.receipt_round = query.receipt_round or (self.after and self.after + 1)
        self.deadline = time.monotonic() + min(query.wait_seconds, limit_seconds)
        self.is_fetch = not query.wait_seconds
        # The first round whose blends were still to come on arrival. Their latency is measured.
        self.arrival_round = 0
        # A retained round that has no blends, because one of its uploads is lost.
        self.lost_round = 0
        self.timer_tick: int | None = None
        # The round whose blend is being computed or fetched (or 0), and how long it is awaited.
        self.round = 0
        self.compute_deadline = 0.0
        # None if the poll waits on the live job directly.
        self.future: asyncio.Future[Blend] | None = None
        self.outcome: Blend | BaseException | None = None

    def cancelled(self) -> bool:
        return self.outcome is None and not self.call.is_pending

    def set_result(self, outcome: Blend | BaseException) -> None:
        self.outcome = outcome
        self.delivery.queue_outcome(self)

    set_exception = set_result

    def copy_outcome(self, future: asyncio.Future[Blend]) -> None:
        if not future.cancelled():
            self.set_result(future.exception() or future.result())

    def end(self) -> None:
        self.delivery.end_poll(self)


class Delivery:
    def __init__(
        self,
        follower: LogFollower,
        authenticator: Authenticator,
        source: BlendSource,
        owners: Owners,
        clock: RoundClock,
        metrics: Metrics,
        poll_limit_seconds: float,
    ) -> None:
        self._follower = follower
        self._authenticator = authenticator
        self._source = source
        self._owners = owners
        self._clock = clock
        self._metrics = metrics
        self._poll_limit_seconds = poll_limit_seconds
        self._waits = SharedWaits()
        self._steps = StepQueue()
        self._timers = TimerBuckets(self._expire_poll)
        self._abandoned = AbandonedFetches()
        # The polls that wait for a close, oldest first.
        self._waiting: dict[_Poll, None] = {}
        self._released_round = 0
        # The last delivered round, and the monotonic time of its close.
        self._close_time = 0, 0.0
        self._start_time = time.monotonic()

    @property
    def has_backlog(self) -> bool:
        """Whether blends are ready faster than they can be sent."""
        return len(self._steps) > MAX_STEPS_PER_ITERATION

    def start_poll(self, call: SiteCall, query: messages.GetBlend) -> None:
        """Answer with the blend of the site's latest closed round, once that is above `after`."""
        poll = _Poll(self, call, query, self._poll_limit_seconds)
        call.on_end = poll.end

        def check_first(state: ClusterState) -> None:
            poll.arrival_round = self._find_first_pending_round(state)
            self._check_poll(poll, is_synchronized=True)

        follower = self._follower
        latest_round = follower.state.latest_rounds.get(call.site_id, 0)
        will_wait = latest_round <= poll.after and query.wait_seconds >= 1
        self._waits.run_after(follower.synchronize_blends, (will_wait,), call, check_first)

    async def release_polls(self) -> None:
        """Wait for a close or a loss of the commit log, and check the waiting polls."""
        follower = self._follower
        if follower.failure is not None or follower.state.round == self._released_round:
            await follower.round_signal.wait(_IDLE_SECONDS)
        if follower.failure is None:
            if follower.state.round == self._released_round:
                return
            self._released_round = follower.state.round
            self._abandoned.discard_blends()
        max_count = None if follower.failure is None else _MAX_REFUSALS_PER_STEP
        for index, poll in enumerate(list(itertools.islice(self._waiting, max_count)), 1):
            if poll in self._waiting:
                poll.call.run_step(self._check_poll, poll)
            if index % MAX_STEPS_PER_ITERATION == 0:
                await asyncio.sleep(0)

    def refuse_waiting_polls(self, fraction: float, reason: str) -> None:
        """Send that `fraction` of the waiting sites to other nodes."""
        for poll in list(itertools.islice(self._waiting, math.ceil(fraction * len(self._waiting)))):
            poll.call.fail(UnavailableError(reason))

    def queue_outcome(self, poll: _Poll) -> None:
        self._steps.defer_step(poll.call, self._send_outcome, poll)

    def end_poll(self, poll: _Poll) -> None:
        self._stop_waiting(poll)
        if poll.future is not None and poll.is_fetch:
            self._abandoned.keep_blend((poll.round, poll.call.site_id), poll.future)
        elif poll.future is not None:
            poll.future.cancel()

    def _find_first_pending_round(self, state: ClusterState) -> int:
        """Return the newest closed round while this node computes it, or else the open round."""
        number = state.round - 1
        if (closed := state.closed_rounds.get(number)) and self._source.is_computing(number):
            overdue_seconds = max(closed.closed_at - closed.closes_at, 0.0)
            age_seconds = self._clock.get_seconds_since_close(number) - overdue_seconds
            # A restarted node computes a round again whose blends may have been ready in time.
            if age_seconds <= time.monotonic() - self._start_time:
                return number
        return state.round

    def _check_poll(
        self, poll: _Poll, lost_error: ProblemError | None = None, *, is_synchronized: bool = False
    ) -> None:
        if not is_synchronized:
            self._follower.require_quorum()
        state, site_id = self._follower.state, poll.call.site_id
        latest_round = state.latest_rounds.get(site_id, 0)
        is_newer = latest_round > poll.after
        remaining_seconds = poll.deadline - time.monotonic()
        is_expired = latest_round < state.oldest_upload_round or latest_round == poll.lost_round
        if is_newer and not is_expired:
            self._request_blend(poll, latest_round)
        # An expired blend is not reported while the site waits for that of the open round.
        elif is_newer and (
            remaining_seconds <= 0 or not state.open_round.get_site_receipts(site_id)
        ):
            raise lost_error or create_blend_expired_error(latest_round)
        elif remaining_seconds <= 0:
            self._send_reply(poll.call, None)
        # Only a restore or a deletion leaves a site that has held a blend without a closed round.
        elif (
            not latest_round
            and 0 < poll.receipt_round < max(state.first_valid_round, state.first_restored_round)
            and not state.open_round.get_site_receipts(site_id)
        ):
            raise ProblemError(
                ErrorCode.BLEND_EXPIRED,
                f"the site has no upload after round {poll.after}; the cluster may have been "
                "restored, so upload again",
            )
        else:
            self._follower.require_quorum()
            self._waiting[poll] = None
            self._start_timer(poll, poll.deadline)

    def _start_timer(self, poll: _Poll, deadline: float) -> None:
        """A running timer stays, and `_expire_poll` extends it if needed."""
        if poll.timer_tick is None:
            poll.timer_tick = self._timers.add_item(poll, deadline)

    def _expire_poll(self, poll: _Poll) -> None:
        poll.timer_tick, poll.deadline = None, 0.0
        self._steps.submit_step(poll.call, self._check_expired_poll, poll)

    def _check_expired_poll(self, poll: _Poll) -> None:
        if not poll.round:
            self._check_poll(poll)
        elif time.monotonic() < poll.compute_deadline:
            self._start_timer(poll, poll.compute_deadline)
        else:
            poll.call.fail(UnavailableError(f"the blend of round {poll.round} is not ready yet"))

    def _request_blend(self, poll: _Poll, round_number: int) -> None:
        self._waiting.pop(poll, None)
        poll.round = round_number
        poll.compute_deadline = time.monotonic() + _COMPUTE_TIMEOUT_SECONDS
        key = round_number, poll.call.site_id
        # The blend of a fetch must outlive its poll.
        if poll.is_fetch or not self._source.try_add_waiter(*key, poll):
            poll.future = self._abandoned.take_blend(key) or self._source.request_blend(*key)
            if poll.future.done():
                poll.copy_outcome(poll.future)
            else:
                poll.future.add_done_callback(poll.copy_outcome)
        if poll.outcome is None:
            if poll.is_fetch and self._abandoned.has_backlog:
                raise create_fetch_error()
            self._start_timer(poll, max(poll.deadline, poll.compute_deadline))

    def _send_outcome(self, poll: _Poll) -> None:
        outcome, poll.outcome, poll.future = poll.outcome, None, None
        if isinstance(outcome, Blend):
            self._send_blend(poll, outcome)
        elif isinstance(outcome, ProblemError) and outcome.code is ErrorCode.BLEND_EXPIRED:
            self._stop_waiting(poll)
            poll.lost_round, poll.round = poll.round, 0
            self._check_poll(poll, outcome)
        elif isinstance(outcome, Exception):
            poll.call.fail(outcome)

    def _send_blend(self, poll: _Poll, blend: Blend) -> None:
        self._send_reply(poll.call, blend)
        self._metrics.blends_served.inc()
        if blend.round >= poll.arrival_round and blend.round in self._follower.state.closed_rounds:
            if self._close_time[0] != blend.round:
                seconds = self._clock.get_seconds_since_close(blend.round)
                self._close_time = blend.round, time.monotonic() - seconds
            latency_seconds = time.monotonic() - self._close_time[1]
            self._metrics.observe_close_to_blend(blend.round, latency_seconds)

    def _send_reply(self, call: SiteCall, blend: Blend | None) -> None:
        # The token may have been revoked during the wait.
        assert call.credential is not None
        self._authenticator.require_current(call.credential)
        call.send_reply(messages.BlendReply(blend, self._owners.format_owners(call.site_id)))

    def _stop_waiting(self, poll: _Poll) -> None:
        self._waiting.pop(poll, None)
        if poll.timer_tick is not None:
            self._timers.remove_item(poll, poll.timer_tick)
            poll.timer_tick = None
