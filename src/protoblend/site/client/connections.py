"""Opens the connections to a site's owner and standby, which the site can do without for a while.

A fleet that starts or recovers needs one handshake a site for its blends. The others follow at
random times in the open round. See journal/recovery.md.
"""

import asyncio
import random
import time

from protoblend.runtime.tasks import spawn_task
from protoblend.site.client.routing import NodeRanking
from protoblend.site.client.schedule import RoundSchedule

# The connections are opened within this part of the time until the close.
WINDOW_FRACTION = 0.4
_MAX_WINDOW_SECONDS = 240.0


class ConnectionOpener:
    def __init__(self, ranking: NodeRanking, schedule: RoundSchedule) -> None:
        self._ranking = ranking
        self._schedule = schedule
        self._task: asyncio.Task[None] | None = None

    def start_opening(self) -> None:
        """Try each missing connection once, in the background."""
        if (self._task is None or self._task.done()) and self._ranking.list_unconnected_owners():
            self._task = spawn_task(self._open_connections())

    def stop_opening(self) -> None:
        if self._task is not None:
            self._task.cancel()
            self._task = None

    async def _open_connections(self) -> None:
        ranking, schedule = self._ranking, self._schedule
        while overload_seconds := ranking.get_overload_seconds():
            await asyncio.sleep(overload_seconds + random.uniform(0.5, 1))
        if not schedule.is_round_open:
            delay_seconds, window_seconds = schedule.get_request_window()
            await asyncio.sleep(delay_seconds + random.uniform(0.5, window_seconds))
        if not schedule.is_round_open:
            await schedule.probe_current_round(ranking.rank_nodes()[0])
        if not schedule.is_round_open:
            return
        window_seconds = min(WINDOW_FRACTION * schedule.seconds_until_close, _MAX_WINDOW_SECONDS)
        # Other sites may still need their blend or, after a failure, their first connection.
        delay_seconds = max(schedule.get_request_window()[0], ranking.get_suspect_seconds())
        start_time = time.monotonic() + min(delay_seconds, window_seconds)
        offsets = [random.uniform(0, window_seconds) for _ in ranking.list_unconnected_owners()]
        tried_urls = set()
        for offset_seconds in sorted(offsets):
            await asyncio.sleep(start_time + offset_seconds - time.monotonic())
            if ranking.get_overload_seconds():
                return
            if urls := [url for url in ranking.list_unconnected_owners() if url not in tried_urls]:
                tried_urls.add(urls[0])
                await schedule.probe_current_round(urls[0])
