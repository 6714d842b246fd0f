"""The state process's part in delivery: it connects the front ends with the compute process.

Every message that lets a front end answer passes through here, after the news of any revocation
that this node has applied. A close needs no work for each site.
"""

import asyncio
import contextlib
import functools
import socket
import time
from collections.abc import AsyncIterator

from protoblend.control.consensus.follower import LogFollower
from protoblend.delivery import messages
from protoblend.delivery.poll_checks import PollChecker
from protoblend.protocol.blends import Blend
from protoblend.protocol.errors import ProblemError
from protoblend.rounds.board import get_spacing_seconds
from protoblend.rounds.clock import RoundClock
from protoblend.rounds.compute_client import ComputeClient
from protoblend.rounds.messages import FindBlend, RequestBlends
from protoblend.rounds.owners import Owners
from protoblend.runtime.tasks import spawn_task
from protoblend.serving.ipc.channel import Channel
from protoblend.serving.ipc.messages import Failure
from protoblend.serving.metrics import Metrics

_Channel = Channel[messages.StateMessage, messages.FrontEndMessage]

# After one slow read of the log, the retries of every waiting site would make the next one slower.
_MAX_REFUSALS_PER_STEP = 1024
_MAX_POLL_COUNT = 1 << 30
_IDLE_SECONDS = 1.0


class DeliveryRelay:
    def __init__(
        self,
        node_name: str,
        follower: LogFollower,
        checker: PollChecker,
        compute: ComputeClient,
        owners: Owners,
        clock: RoundClock,
        metrics: Metrics,
    ) -> None:
        self._node_name = node_name
        self._follower = follower
        self._checker = checker
        self._compute = compute
        self._owners = owners
        self._clock = clock
        self._metrics = metrics
        # Each front end's channel, and whether it has a backlog.
        self._channels: dict[_Channel, bool] = {}
        self._status = messages.DeliveryStatus()
        # By round, the sites that the compute process has yet to hear of, and when it may.
        self._requested_ids: dict[int, list[str]] = {}
        self._request_time = 0.0
        compute.on_status, compute.on_failure = self.send_status, self._send_to_all
        follower.entry_listeners.append(self._announce_registry_change)

    @property
    def has_backlog(self) -> bool:
        """Whether blends are ready faster than they can be sent."""
        return any(self._channels.values())

    @contextlib.asynccontextmanager
    async def serve_front_end(self) -> AsyncIterator[socket.socket]:
        """Yield the socket that a new front end must inherit."""
        own_end, other_end = socket.socketpair()
        channel: _Channel = Channel(
            messages.FrontEndMessage, lambda message: self._handle_message(channel, message)
        )
        with other_end:
            await channel.connect(own_end)
            channel.send_message(self._status)
            self._channels[channel] = False
            try:
                yield other_end
            finally:
                del self._channels[channel]
                channel.close()

    def send_status(self) -> None:
        """Tell the front ends of any change."""
        follower, compute = self._follower, self._compute.status
        status = messages.DeliveryStatus(
            0 if follower.failure or follower.current_state is None else follower.state.round,
            self._checker.get_registry_version(),
            compute.started_round,
            compute.boards,
            tuple(node for _, node in sorted(self._owners.serving_nodes.items())),
            self._node_name,
        )
        if status != self._status:
            self._status = status
            self._send_to_all(status)

    def refuse_waiting_polls(self, fraction: float, reason: str) -> None:
        """Send that `fraction` of the waiting sites to other nodes."""
        self._send_to_all(messages.RefusePolls(fraction, _MAX_POLL_COUNT, reason))

    async def watch_log(self) -> None:
        """Wait for a close or a loss of the commit log, and end polls that cannot be answered."""
        await self._follower.round_signal.wait(_IDLE_SECONDS)
        self.send_status()
        if self._channels and (failure := self._follower.failure):
            max_count = max(_MAX_REFUSALS_PER_STEP // len(self._channels), 1)
            self._send_to_all(messages.RefusePolls(1.0, max_count, failure))
        has_other_node = bool(self._owners.serving_nodes.keys() - {self._node_name})
        if has_other_node and (failure := self._compute.get_failure()):
            self._send_to_all(messages.RefusePolls(1.0, _MAX_POLL_COUNT, failure, True))

    def _announce_registry_change(self, entry: bytes) -> None:
        if self._checker.get_registry_version() != self._status.registry_version:
            self.send_status()

    def _send_to_all(self, message: messages.StateMessage) -> None:
        for channel in self._channels:
            channel.send_message(message)

    def _handle_message(self, channel: _Channel, message: messages.FrontEndMessage) -> None:
        match message:
            case messages.CheckPolls():
                spawn_task(self._check_polls(channel, message))
            case messages.CheckRoundRequests():
                spawn_task(self._check_round_requests(channel, message))
            case RequestBlends():
                if not self._requested_ids:
                    seconds = self._request_time - time.monotonic()
                    asyncio.get_running_loop().call_later(seconds, self._request_blends)
                self._requested_ids.setdefault(message.round, []).extend(message.site_ids)
            case FindBlend():
                spawn_task(self._find_blend(channel, message))
            case messages.CountBlends() if channel in self._channels:
                self._channels[channel] = message.has_backlog
                self._metrics.blends_served.inc(message.sent_count)
                state = self._follower.current_state
                for number, count in message.awaited_counts.items():
                    if state and number in state.closed_rounds:
                        seconds = self._clock.get_seconds_since_close(number)
                        self._metrics.observe_close_to_blend(number, seconds, count)

    def _request_blends(self) -> None:
        """If the compute process ends, the next status withdraws the board."""
        self._request_time = time.monotonic() + get_spacing_seconds(self._status.boards)
        while self._requested_ids:
            request = RequestBlends(*self._requested_ids.popitem())
            spawn_task(self._compute.call_directly(request, type(None)))

    async def _check_polls(self, channel: _Channel, batch: messages.CheckPolls) -> None:
        checks = await self._checker.check_polls(batch)
        if checks.state.registry_version > self._status.registry_version:
            self.send_status()
        self._send_checks(channel, checks)

    async def _check_round_requests(
        self, channel: _Channel, batch: messages.CheckRoundRequests
    ) -> None:
        self._send_checks(channel, await self._checker.check_round_requests(batch))

    def _send_checks(
        self, channel: _Channel, checks: messages.PollChecks | messages.RoundChecks
    ) -> None:
        channel.send_message(checks)
        for result in checks.results:
            if isinstance(result, Failure):
                self._metrics.refusals.labels(result.code.value).inc()

    async def _find_blend(self, channel: _Channel, request: FindBlend) -> None:
        create_reply = functools.partial(messages.FoundBlend, request)
        try:
            reply = create_reply(await self._compute.call(request, Blend), None)
        except ProblemError as error:
            reply = create_reply(None, Failure.from_error(error))
        self.send_status()
        channel.send_message(reply)
