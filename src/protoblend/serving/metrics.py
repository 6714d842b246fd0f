"""Prometheus counters and histograms. No label holds a site identifier."""

import bisect
import collections
import itertools
import math

from prometheus_client import (
    CollectorRegistry,
    Counter,
    disable_created_metrics,
)
from prometheus_client.core import HistogramMetricFamily
from prometheus_client.registry import Collector
from prometheus_client.utils import floatToGoString

from protoblend.protocol.errors import ErrorCode

RECENT_ROUND_COUNT = 24
_LATENCY_BUCKETS_SECONDS = (0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2, 4, 10, 30, 60, 120)
# Latencies by round are rounded up to a power of this ratio.
_LATENCY_RATIO = 1.02
_MIN_LATENCY_SECONDS = 0.001


class LatencyHistogram(Collector):
    """For the event loop only. The library's histogram takes two locks for each observation."""

    def __init__(self, name: str, description: str) -> None:
        self._name, self._description = name, description
        self._counts = [0] * (len(_LATENCY_BUCKETS_SECONDS) + 1)
        self._total_seconds = 0.0

    def observe(self, seconds: float, count: int = 1) -> None:
        self._counts[bisect.bisect_left(_LATENCY_BUCKETS_SECONDS, seconds)] += count
        self._total_seconds += count * seconds

    def collect(self) -> list[HistogramMetricFamily]:
        bounds = map(floatToGoString, (*_LATENCY_BUCKETS_SECONDS, math.inf))
        buckets = list(zip(bounds, itertools.accumulate(self._counts), strict=True))
        return [HistogramMetricFamily(self._name, self._description, buckets, self._total_seconds)]


class Metrics:
    def __init__(self) -> None:
        disable_created_metrics()  # type: ignore[no-untyped-call]
        self.registry = CollectorRegistry()
        self.uploads = self._create_counter("uploads", "Acknowledged uploads.", "outcome")
        self.refusals = self._create_counter("refusals", "Error responses.", "code")
        self.connections = self._create_counter(
            "connections", "New connections: accepted, deferred or shed.", "outcome"
        )
        self.blends_served = self._create_counter("blends_served", "Blends sent to sites.")
        self.blends_computed = self._create_counter("blends_computed", "Blends computed here.")
        self.front_end_restarts = self._create_counter(
            "front_end_restarts", "Front-end processes that exited or hung, and were replaced."
        )
        self.compute_restarts = self._create_counter(
            "compute_restarts", "Compute processes that exited or hung, and were replaced."
        )
        self.storage_restarts = self._create_counter(
            "storage_restarts", "Storage processes that exited or hung, and were replaced."
        )
        self.acknowledgement_seconds = self._create_histogram(
            "acknowledgement_seconds", "From a new upload's arrival to its committed receipt."
        )
        self.close_to_blend_seconds = self._create_histogram(
            "close_to_blend_seconds", "From the scheduled close to the answer to a waiting site."
        )
        # For each recent round, the number of answers by close-to-blend latency in seconds.
        self.latency_counts_by_round: dict[int, collections.Counter[float]] = {}
        # `increase()` misses the first event of a series that does not start at 0.
        for outcome in ("created", "duplicate"):
            self.uploads.labels(outcome)
        for code in ErrorCode:
            self.refusals.labels(code.value)

    def observe_close_to_blend(
        self, round_number: int, latency_seconds: float, count: int = 1
    ) -> None:
        self.close_to_blend_seconds.observe(latency_seconds, count)
        counts = self.latency_counts_by_round.get(round_number)
        if counts is None:
            counts = self.latency_counts_by_round[round_number] = collections.Counter()
            if len(self.latency_counts_by_round) > RECENT_ROUND_COUNT:
                del self.latency_counts_by_round[min(self.latency_counts_by_round)]
        exponent = math.ceil(math.log(max(latency_seconds, _MIN_LATENCY_SECONDS), _LATENCY_RATIO))
        counts[_LATENCY_RATIO**exponent] += count

    def _create_counter(self, name: str, description: str, *labels: str) -> Counter:
        return Counter(name, description, labels, namespace="protoblend", registry=self.registry)

    def _create_histogram(self, name: str, description: str) -> LatencyHistogram:
        self.registry.register(histogram := LatencyHistogram(f"protoblend_{name}", description))
        return histogram
