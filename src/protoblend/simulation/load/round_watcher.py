"""Follows the open round for the whole driver, on the driver's clock."""

import asyncio
import math

from protoblend.config.cluster import Cluster
from protoblend.protocol.messages import CurrentRound
from protoblend.simulation.history.recorder import Recorder
from protoblend.simulation.load.http_session import RoundRobinSession
from protoblend.simulation.load.shared_state import Control
from protoblend.site.client.tls import create_ssl_context

POLL_INTERVAL_SECONDS = 0.05
_MAX_REQUEST_INTERVAL_SECONDS = 0.2
_MIN_TIMEOUT_SECONDS = 1.0
_MAX_TIMEOUT_SECONDS = 8.0


async def watch_rounds(
    cluster: Cluster, recorder: Recorder, control: Control, interval_seconds: float
) -> None:
    """Keep `control` up to date until cancelled. Each answer also goes into the history."""
    session = RoundRobinSession(
        cluster.urls, create_ssl_context(cluster.ca_path), recorder.observe_attempt
    )
    timeout_seconds = _MIN_TIMEOUT_SECONDS
    try:
        while True:
            attempt = await session.send_request(
                "", cluster.admin_token, "/v1/rounds/current", None, timeout_seconds
            )
            # A short timeout gets past a paused node, but a slow cluster needs a longer one.
            timeout_seconds = (
                min(2 * timeout_seconds, _MAX_TIMEOUT_SECONDS)
                if attempt.error == "timeout"
                else _MIN_TIMEOUT_SECONDS
            )
            if attempt.status == 200:
                current = session.decode_answer(attempt, CurrentRound)
                if current.round > control.open_round:
                    duration_seconds = current.seconds_until_close
                    # The round has just opened, so such a value comes from a node's wrong clock.
                    if control.open_round and not 0 < duration_seconds < 2 * interval_seconds:
                        duration_seconds = interval_seconds
                    control.closes_at = recorder.get_time() + duration_seconds
                    control.duration_seconds = duration_seconds
                    control.open_round = current.round
            recorder.flush()
            remaining_seconds = control.closes_at - recorder.get_time()
            is_near_close = math.isclose(remaining_seconds, 0, abs_tol=1)
            await asyncio.sleep(
                POLL_INTERVAL_SECONDS if is_near_close else _MAX_REQUEST_INTERVAL_SECONDS
            )
    finally:
        recorder.flush()
        await session.close()
