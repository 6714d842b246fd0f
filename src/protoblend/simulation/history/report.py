"""The result of checking histories: violations, latencies, refusals and counting error."""

import math
from collections import Counter, defaultdict
from collections.abc import Sequence
from statistics import fmean

import msgspec
import numpy as np

from protoblend.simulation.history.records import CountingError, Header, ProcessSummary
from protoblend.simulation.history.site_history import SiteHistory
from protoblend.simulation.history.timeline import Timeline
from protoblend.simulation.history.violations import Rule, Violation

ALL_ROOM_TYPES = "all"


class Latency(msgspec.Struct, frozen=True):
    count: int
    p50_seconds: float
    p99_seconds: float
    max_seconds: float


class RoundReport(msgspec.Struct, kw_only=True):
    round: int
    strategy: str
    site_count: int
    # Sites in the round that no history recorded. Their uploads are the server's copies.
    unrecorded_site_count: int
    receipt_count: int
    # Received blends that were compared with the recomputation.
    checked_blend_count: int
    close_to_blend: Latency | None


class DriverReport(msgspec.Struct):
    """Shows whether the driver limited the run. The last four fields are the worst process's."""

    process_count: int
    cpu_seconds: float
    cpu_utilization: float
    peak_memory_bytes: int
    loop_lag_p99_seconds: float
    loop_lag_max_seconds: float


class HistoryReport(msgspec.Struct, kw_only=True):
    passed: bool
    scenario: str
    site_count: int
    violation_counts: dict[Rule, int]
    # The first few of each rule.
    violations: list[Violation]
    faults: list[str]
    rounds: list[RoundReport]
    # From the scheduled close, over the measured rounds.
    close_to_blend: Latency | None
    # From the start of an upload to its receipt, with retries.
    acknowledgement: Latency | None
    # From a bus's reconnection to its last blend, and to the receipt of a current upload.
    reconnect_to_blend: Latency | None
    reconnect_to_receipt: Latency | None
    # The requests of the measured rounds, without receipt lookups.
    request_count: int
    peak_requests_per_second: int
    # Problem codes, and `timeout` or `connection_error` for attempts without an answer.
    refusal_counts: dict[str, int]
    # The mean over the sites of each room type, and of all.
    counting_errors: list[CountingError]
    driver: DriverReport


class Measurements:
    """Accumulates the latencies and request counts of the measured rounds."""

    def __init__(self) -> None:
        self.close_to_blend: dict[int, list[float]] = defaultdict(list)
        self.durations: dict[str, list[float]] = defaultdict(list)
        self.refusal_counts: Counter[str] = Counter()
        self.requests_by_second: Counter[int] = Counter()

    def add_site(self, site: SiteHistory, timeline: Timeline, header: Header) -> None:
        """Add one site. A blend or receipt that never came counts until the end of the run."""
        for round_number, delivered_at in site.get_delivery_times().items():
            closed_at = timeline.get_close_time(round_number)
            is_measured = header.first_measured_round <= round_number <= header.last_round
            if is_measured and closed_at < header.finished_at:
                delay_seconds = min(delivered_at, header.finished_at) - closed_at
                self.close_to_blend[round_number].append(delay_seconds)

        measured_from = -math.inf
        if header.first_measured_round > header.first_round:
            measured_from = timeline.get_close_time(header.first_measured_round - 1)
        for operation in site.operations:
            if operation.started_at >= measured_from:
                self.durations[operation.kind].append(operation.finished_at - operation.started_at)
        for exchange in site.exchanges:
            if exchange.started_at >= measured_from and exchange.kind != "receipt":
                self.requests_by_second[int(exchange.started_at)] += 1
                if exchange.code not in ("", "cancelled"):
                    self.refusal_counts[exchange.code] += 1


def summarize_latency(seconds: Sequence[float]) -> Latency | None:
    """Return nearest-rank percentiles, or None without samples."""
    if not seconds:
        return None
    percentiles = np.percentile(seconds, [50, 99, 100], method="inverted_cdf")
    return Latency(len(seconds), *percentiles.tolist())


def summarize_driver(processes: Sequence[ProcessSummary]) -> DriverReport:
    return DriverReport(
        process_count=len(processes),
        cpu_seconds=sum(process.cpu_seconds for process in processes),
        cpu_utilization=max(process.cpu_seconds / process.wall_seconds for process in processes),
        peak_memory_bytes=max(process.peak_memory_bytes for process in processes),
        loop_lag_p99_seconds=max(process.loop_lag_p99_seconds for process in processes),
        loop_lag_max_seconds=max(process.loop_lag_max_seconds for process in processes),
    )


def summarize_counting_errors(processes: Sequence[ProcessSummary]) -> list[CountingError]:
    errors = [error for process in processes for error in process.counting_errors]
    if not errors:
        return []
    summaries = []
    for room_type in [*sorted({error.room_type for error in errors}), ALL_ROOM_TYPES]:
        group = [error for error in errors if room_type in (error.room_type, ALL_ROOM_TYPES)]
        fedapa_errors = [error.with_fedapa for error in group if error.with_fedapa is not None]
        summaries.append(
            CountingError(
                room_type,
                fmean(error.without_sharing for error in group),
                fmean(error.with_sharing for error in group),
                fmean(fedapa_errors) if fedapa_errors else None,
            )
        )
    return summaries
