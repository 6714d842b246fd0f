"""Chooses the interval between a node's commits, and between its reads of the log. Pure.

A batch costs the cluster far more CPU time than a request in it does, and unpaced batches shrink
until they use a core at any load. That gives the lowest latency while cores are idle, but takes
them from handshakes and the kernel when they are not. See journal/receipt-latency.md.
"""

# A shorter shortage, such as the close of a small fleet, causes no pacing.
_GRACE_SECONDS = 1.0
_RAMP_SECONDS = 2.0
SHORTAGE_INTERVAL_SECONDS = 0.15
# A large fleet's uploads never pause, so unpaced batches would use cores all the time. Sites send
# a copy of a request after 1 s.
MAX_BATCH_INTERVAL_SECONDS = 0.3
_FULLY_PACED_SITE_COUNT = 400_000


class BatchPacer:
    def __init__(self) -> None:
        # The recent time with a shortage of CPU time, minus that without one.
        self._excess_seconds = 0.0

    def record_sample(self, duration_seconds: float, *, is_short_of_cpu: bool) -> None:
        seconds = self._excess_seconds + (
            duration_seconds if is_short_of_cpu else -duration_seconds
        )
        self._excess_seconds = min(max(seconds, 0), _GRACE_SECONDS + _RAMP_SECONDS)

    def get_interval_seconds(self, site_count: int = 0) -> float:
        fraction = max(self._excess_seconds - _GRACE_SECONDS, 0) / _RAMP_SECONDS
        fleet_fraction = min(site_count / _FULLY_PACED_SITE_COUNT, 1)
        return max(
            fraction * SHORTAGE_INTERVAL_SECONDS, fleet_fraction * MAX_BATCH_INTERVAL_SECONDS
        )
