"""Prometheus metrics. No label holds a site identifier."""

from prometheus_client import CollectorRegistry, Counter, Gauge, Histogram, ProcessCollector

_LATENCY_BUCKETS_SECONDS = (0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2, 4, 10, 30, 60, 120)


class Metrics:
    def __init__(self) -> None:
        self.registry = CollectorRegistry()
        ProcessCollector(registry=self.registry)
        self.uploads = self._create_counter("uploads", "Acknowledged uploads.", "outcome")
        self.refusals = self._create_counter("refusals", "Error responses.", "code")
        self.blends_served = self._create_counter("blends_served", "Blends sent to sites.")
        self.blends_computed = self._create_counter("blends_computed", "Blends computed here.")
        self.acknowledgement_seconds = self._create_histogram(
            "acknowledgement_seconds", "From a new upload's arrival to its committed receipt."
        )
        self.close_to_blend_seconds = self._create_histogram(
            "close_to_blend_seconds", "From the scheduled close to the answer to a waiting site."
        )

    def create_gauge(self, name: str, description: str) -> Gauge:
        return Gauge(name, description, namespace="protoblend", registry=self.registry)

    def _create_counter(self, name: str, description: str, *labels: str) -> Counter:
        return Counter(name, description, labels, namespace="protoblend", registry=self.registry)

    def _create_histogram(self, name: str, description: str) -> Histogram:
        return Histogram(
            name,
            description,
            namespace="protoblend",
            registry=self.registry,
            buckets=_LATENCY_BUCKETS_SECONDS,
        )
