"""The open round and its close, as the nodes report them, on the site's monotonic clock."""

import time

from protoblend.protocol.messages import CurrentRound
from protoblend.protocol.site_settings import SiteConfiguration
from protoblend.site.client.failover import Dispatcher
from protoblend.site.client.requests import Watch, build_round_request
from protoblend.site.client.state import SiteState

# A restored cluster numbers its first round by Unix milliseconds.
_MIN_RESTORE_ROUND_GAP = 1000
_MIN_WINDOW_SECONDS = 1.0
# A fleet's uploads need this many times as long as its blends. So a site that waits no longer
# misses no round after an operator has shortened the interval.
_MIN_ROUND_FACTOR = 16


class RoundSchedule:
    def __init__(self, dispatcher: Dispatcher, state: SiteState) -> None:
        # How often the round number has jumped so far that the cluster may have been restored.
        self.restore_count = 0
        # None until a node of feature level 5 has answered.
        self.configuration: SiteConfiguration | None = None
        self._highest_round = 0
        self._dispatcher = dispatcher
        self._state = state
        self._round = 0
        self._close_time = 0.0
        # Of the latest known round. It is too short if the node did not know the round's start.
        self.round_seconds = 0.0
        self._algorithm_version = 1

    @property
    def is_round_open(self) -> bool:
        """Whether the latest known round is still open, as far as the site knows."""
        return self._round > self._state.blend_version and time.monotonic() < self._close_time

    @property
    def seconds_until_close(self) -> float:
        """The time until the close of the latest known round."""
        return max(0, self._close_time - time.monotonic())

    @property
    def has_conflicting_upload(self) -> bool:
        """Whether another sender has used the site id in the latest known round."""
        return self._state.duplicate_round == self._round > 0

    async def fetch_current_round(self) -> CurrentRound:
        request = build_round_request(self._state.blend_version)
        answer = await self._dispatcher.send_request(request)
        return self._record_answer(*answer)

    async def probe_current_round(
        self, url: str, watch: Watch | None = None
    ) -> CurrentRound | None:
        """Request the open round once. Return None if the attempt fails."""
        request = build_round_request(self._state.blend_version, watch)
        answer = await self._dispatcher.send_once(request, url)
        return None if answer is None else self._record_answer(*answer)

    def _record_answer(self, current: CurrentRound, sequence: int) -> CurrentRound:
        is_stale = current.round < self._state.outbox.round
        if not is_stale and sequence > self._state.get_highest_sequence(current.round):
            self._state.record_conflicting_upload(current.round, sequence)
        if 0 < self._highest_round <= current.round - _MIN_RESTORE_ROUND_GAP:
            self.restore_count += 1
        self._highest_round = max(self._highest_round, current.round)
        if current.round >= self._round:
            self._round, self._algorithm_version = current.round, current.algorithm_version
            self._close_time = time.monotonic() + current.seconds_until_close
            self.round_seconds = current.seconds_since_close + current.seconds_until_close
            self.configuration = current.configuration or self.configuration
        # A node that has just restarted reports 0.
        if current.expected_blend_seconds:
            self._dispatcher.ranking.expected_blend_seconds = current.expected_blend_seconds
        return current

    def get_request_window(self) -> tuple[float, float]:
        """Return the delay and the length of the window for the first request after a close.

        It starts when the other sites should have their blends, counted from the close or from a
        later failure, and takes at most half of the rest of a round like the latest known one.
        """
        ranking, now = self._dispatcher.ranking, time.monotonic()
        close_time = min(now, self._close_time - self.round_seconds * self.is_round_open)
        delivery_seconds = min(2 * ranking.expected_blend_seconds, self.round_seconds / 8)
        start_time = max(now, max(close_time, ranking.latest_failure_time) + delivery_seconds)
        window_seconds = min(
            (close_time + self.round_seconds - start_time) / 2,
            _MIN_ROUND_FACTOR * ranking.expected_blend_seconds,
        )
        return start_time - now, max(_MIN_WINDOW_SECONDS, window_seconds)

    async def get_open_round(self) -> tuple[int, int]:
        """Return the open round and its algorithm version. Both are cached until its close."""
        if self.is_round_open:
            return self._round, self._algorithm_version
        current = await self.fetch_current_round()
        return current.round, current.algorithm_version

    async def get_close_time(self, round_number: int) -> float:
        """Return the `time.monotonic()` of the round's scheduled close, or now if it is closed."""
        if self._round < round_number:
            await self.fetch_current_round()
        return self._close_time if self._round == round_number else time.monotonic()

    def forget_round(self) -> None:
        self._round = 0
