"""The long poll: which version a site gets, and when.

The version is chosen after a read of the log that began after the request arrived. So it is never
below a version that any node had served before.
"""

import asyncio
import time

from protoblend.node.compute.inputs import create_blend_expired_error
from protoblend.node.delivery.blend_fetcher import BlendKey
from protoblend.node.delivery.blend_source import BlendSource
from protoblend.node.ingest.round_clock import RoundClock
from protoblend.node.monitoring.metrics import Metrics
from protoblend.protocol.blends import Blend
from protoblend.protocol.errors import UnavailableError
from protoblend.replication.follower import LogFollower

# A blend that exists is awaited for at least this long, whatever `wait_seconds` is.
_COMPUTE_TIMEOUT_SECONDS = 30.0


class Delivery:
    def __init__(
        self, follower: LogFollower, source: BlendSource, clock: RoundClock, metrics: Metrics
    ) -> None:
        self._follower = follower
        self._source = source
        self._clock = clock
        self._metrics = metrics

    async def wait_for_blend(self, site_id: str, after: int, wait_seconds: float) -> Blend | None:
        """Return the blend of the site's latest closed round, if that is above `after`."""
        deadline = time.monotonic() + wait_seconds
        state = await self._follower.synchronize()
        arrival_round = state.round
        while True:
            latest_round = state.latest_rounds.get(site_id, 0)
            is_newer = latest_round > max(after, 0)
            if is_newer and latest_round >= state.oldest_upload_round:
                break
            remaining_seconds = deadline - time.monotonic()
            # An expired blend is not reported while the site waits for that of the open round.
            if is_newer and (remaining_seconds <= 0 or site_id not in state.open_round.digests):
                raise create_blend_expired_error(latest_round)
            if remaining_seconds <= 0:
                return None
            await self._follower.round_signal.wait(remaining_seconds)
            self._follower.require_quorum()
            state = self._follower.state
        try:
            async with asyncio.timeout(max(_COMPUTE_TIMEOUT_SECONDS, deadline - time.monotonic())):
                blend = await self._source.get_blend(BlendKey(latest_round, site_id))
        except TimeoutError:
            raise UnavailableError(f"the blend of round {latest_round} is not ready yet") from None
        self._metrics.blends_served.inc()
        if latest_round >= arrival_round and latest_round in self._follower.state.closed_rounds:
            latency_seconds = self._clock.get_seconds_since_close(latest_round)
            self._metrics.observe_close_to_blend(latest_round, latency_seconds)
        return blend
