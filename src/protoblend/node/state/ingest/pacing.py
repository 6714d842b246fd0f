"""Limits the rate of batches while uploads keep arriving. Pure. See journal/commit-log-cpu.md.

A batch costs the cluster far more CPU time than an upload in it does.
"""

import math

from protoblend.replication.follower import APPEND_INTERVAL_SECONDS, BUSY_RECEIPT_COUNT

# This many batches can start without a wait after a quiet period.
_BURST_BATCH_COUNT = 16
# Clients that send only after an answer add nothing to a waiting batch, and are only delayed. So
# pacing is suspended after more than this many consecutive waits that ended without an arrival.
_MAX_IDLE_WAIT_COUNT = 2
_SUSPENSION_SECONDS = 2.0
_IDLE_FRACTION = 0.45


class BatchPacer:
    """A token bucket, stored as the monotonic time at which it is full."""

    def __init__(self) -> None:
        self._full_time = -math.inf
        self._idle_wait_count = 0
        self._suspended_until = -math.inf

    def get_start_time(self) -> float:
        """Return the earliest time at which the next batch should start."""
        return self._full_time - _BURST_BATCH_COUNT * APPEND_INTERVAL_SECONDS

    def record_batch(self, upload_count: int, start_time: float, last_arrival_time: float) -> None:
        cost_seconds = APPEND_INTERVAL_SECONDS * min(upload_count / BUSY_RECEIPT_COUNT, 1)
        was_idle = start_time - last_arrival_time > _IDLE_FRACTION * cost_seconds
        self._idle_wait_count = self._idle_wait_count + 1 if was_idle else 0
        if self._idle_wait_count > _MAX_IDLE_WAIT_COUNT:
            self._suspended_until = start_time + _SUSPENSION_SECONDS
        if start_time < self._suspended_until:
            self._full_time = -math.inf
        elif start_time >= self.get_start_time():
            self._full_time = max(self._full_time, start_time) + cost_seconds
