"""Backoff delays and latency estimates. No I/O."""

import random
import statistics

BACKOFF_BASE_SECONDS = 0.2
REFUSED_BACKOFF_CAP_SECONDS = 15.0
# A short limit lets a site of a small fleet resume within seconds once it is online again.
OFFLINE_BACKOFF_CAP_SECONDS = 3.0
# The first limit after a failure, and after one that shows overload.
MIN_BACKOFF_SECONDS, MIN_OVERLOAD_BACKOFF_SECONDS = 0.4, 2.0
# An overload is noticed some seconds after the close, and blends are due 60 s after that close.
_BACKOFF_PEAK_TIME_SECONDS, _BLEND_DEADLINE_SECONDS = 22.0, 60.0


def draw_backoff_seconds(retry_count: int, cap_seconds: float) -> float:
    """Return a full-jitter delay: uniform between zero and an exponentially growing limit."""
    return random.uniform(0, min(cap_seconds, BACKOFF_BASE_SECONDS * 2 ** min(retry_count, 16)))


def draw_retry_seconds(
    elapsed_seconds: float,
    min_limit_seconds: float,
    max_limit_seconds: float = REFUSED_BACKOFF_CAP_SECONDS,
) -> float:
    """Return a full-jitter delay for failures that have lasted `elapsed_seconds`.

    With a limit that doubled, the last sites would return long after the failures have ended.
    The limit falls again before the blend deadline: each attempt has the same chance of a
    handshake, and clients without a backoff make many more. `min_limit_seconds` overrides
    `max_limit_seconds`.
    """
    if elapsed_seconds < _BLEND_DEADLINE_SECONDS:
        falling_seconds = (2 * _BACKOFF_PEAK_TIME_SECONDS - elapsed_seconds) / 3
        max_limit_seconds = min(
            max_limit_seconds, max(MIN_OVERLOAD_BACKOFF_SECONDS, falling_seconds)
        )
    return random.uniform(0, max(min_limit_seconds, min(elapsed_seconds / 3, max_limit_seconds)))


class LatencyEstimate:
    """The low median of the last three latencies, which one failover cannot raise."""

    def __init__(self) -> None:
        self._samples: list[float] = []

    def add_sample(self, latency_seconds: float) -> None:
        self._samples = [*self._samples[-2:], latency_seconds]

    def get_seconds(self) -> float | None:
        return statistics.median_low(self._samples) if self._samples else None
