"""Decides which etcd members are slow, and who takes over from a slow leader. Pure.

A leader that is slow but alive starts no election, and delays every commit. Each aggregator
compares the members with each other, so a uniformly slow cluster or a slow observer yields no slow
member. See journal/slow-nodes.md.
"""

import collections
import math
import statistics
from collections.abc import Collection, Mapping

from protoblend.replication.voters import get_majority_size

SAMPLE_INTERVAL_SECONDS = 0.3
# A sample is slow above this multiple of the majority's latency and the observer's jitter, plus
# the margin.
_LATENCY_FACTOR = 3.0
_LATENCY_MARGIN_SECONDS = 0.02
_WINDOW_SAMPLE_COUNT = 16
# A member becomes slow with this many slow samples in the window, and stays so down to the second.
_ENTRY_SAMPLE_COUNT, _EXIT_SAMPLE_COUNT = 7, 2
# A leader is also slow with this many slow samples in a longer window within its tenure, if that is
# this multiple of the majority's count. This finds stalls that are short, but keep returning.
_TENURE_SAMPLE_COUNT, _TENURE_ENTRY_SAMPLE_COUNT, _TENURE_COUNT_FACTOR = 600, 60, 3
# A member is unreachable after this many consecutive samples above this latency.
_UNREACHABLE_SAMPLE_COUNT, _UNREACHABLE_LATENCY_SECONDS = 5, 1.0
# A leader that is slow this soon after its election may be slow because it leads.
_PROBATION_SECONDS = 10.0
# The minimum tenure of such a leader, by the number of such leaders directly before it. The last
# leaves time for a close within the 60 s of P4.
_MIN_TENURES_SECONDS = 0.0, 5.0, 15.0, 40.0

# By aggregator: seconds for a request to its member and a flush of its disk, or None if it is down.
Sample = Mapping[str, float | None]


def find_slow_latencies(sample: Sample, jitter_seconds: float = 0.0) -> set[str]:
    """Return the members that are far slower than the fastest majority. They are a minority."""
    latencies = {name: seconds for name, seconds in sample.items() if seconds is not None}
    majority_size = get_majority_size(len(sample))
    if len(latencies) < majority_size:
        return set()
    majority_seconds = sorted(latencies.values())[majority_size - 1]
    limit_seconds = _LATENCY_FACTOR * (majority_seconds + jitter_seconds) + _LATENCY_MARGIN_SECONDS
    return {name for name, seconds in latencies.items() if seconds > limit_seconds}


class LatencyWindow:
    """One aggregator's recent samples. It counts samples, not time, so its own pause adds none."""

    def __init__(self) -> None:
        self.slow_names: set[str] = set()
        self._slow_sets = collections.deque[set[str]](maxlen=_WINDOW_SAMPLE_COUNT)
        # Another member's past stalls delay no commit, and must not keep it from taking over.
        self._leader_name: str | None = None
        self._tenure_slow_sets = collections.deque[set[str]](maxlen=_TENURE_SAMPLE_COUNT)
        self._samples = collections.deque[Sample](maxlen=_UNREACHABLE_SAMPLE_COUNT)
        # The errors of the intervals between samples. They grow if the observer lacks CPU time.
        self._jitters_seconds = collections.deque[float](maxlen=_WINDOW_SAMPLE_COUNT)

    def record_leader(self, leader_name: str) -> None:
        if leader_name != self._leader_name:
            self._leader_name = leader_name
            self._tenure_slow_sets.clear()

    def add_sample(self, sample: Sample, interval_seconds: float) -> None:
        """`interval_seconds` is the time since the previous sample."""
        self._samples.append(sample)
        self._jitters_seconds.append(abs(interval_seconds - SAMPLE_INTERVAL_SECONDS))
        self._slow_sets.append(find_slow_latencies(sample, statistics.fmean(self._jitters_seconds)))
        counts = collections.Counter(name for names in self._slow_sets for name in names)
        self.slow_names = {
            name
            for name, count in counts.items()
            if count >= (_EXIT_SAMPLE_COUNT if name in self.slow_names else _ENTRY_SAMPLE_COUNT)
        }
        self._tenure_slow_sets.append(self._slow_sets[-1])
        leader_name = self._leader_name
        if leader_name and counts[leader_name] and self._has_frequent_stalls(leader_name, sample):
            self.slow_names.add(leader_name)

    def _has_frequent_stalls(self, name: str, member_names: Collection[str]) -> bool:
        counts = collections.Counter(other for names in self._tenure_slow_sets for other in names)
        sorted_counts = sorted(counts[other] for other in member_names)
        majority_count = sorted_counts[get_majority_size(len(member_names)) - 1]
        min_count = max(_TENURE_ENTRY_SAMPLE_COUNT, _TENURE_COUNT_FACTOR * majority_count)
        return counts[name] >= min_count

    def find_unreachable_names(self, own_name: str) -> set[str]:
        """Return none if the own member is as late, because the observer is then the cause."""
        counts = collections.Counter(
            name
            for sample in self._samples
            for name, seconds in sample.items()
            if seconds is not None and seconds > _UNREACHABLE_LATENCY_SECONDS
        )
        if counts[own_name]:
            return set()
        return {name for name, count in counts.items() if count == _UNREACHABLE_SAMPLE_COUNT}


def find_confirmed_slow_names(
    reports: Mapping[str, Collection[str]], aggregator_count: int
) -> set[str]:
    """Return the members that a majority find slow. `reports` has each observer's `slow_names`."""
    counts = collections.Counter(name for names in reports.values() for name in set(names))
    return {name for name, count in counts.items() if count >= get_majority_size(aggregator_count)}


def choose_successor(
    leader_name: str,
    reports: Mapping[str, Collection[str]],
    aggregator_count: int,
    eligible_names: Collection[str],
) -> str | None:
    """Return the member that should lead instead, or None if the leader should stay.

    A successor is not confirmed as slow itself, so constant latencies cause at most one transfer.
    """
    slow_names = find_confirmed_slow_names(reports, aggregator_count)
    if leader_name not in slow_names:
        return None
    candidates = [
        (sum(name in names for names in reports.values()), name)
        for name in eligible_names
        if name not in slow_names and leader_name in reports.get(name, ())
    ]
    return min(candidates)[1] if candidates else None


class TransferBackoff:
    """Spaces the transfers while each new leader turns slow, as on uniformly thin uplinks."""

    def __init__(self) -> None:
        self._leader_name: str | None = None
        self._election_time = -math.inf
        self._has_failed_probation = False
        # The number of consecutive leaders before this one that failed their probation.
        self._failure_count = 0

    def record_leader(self, leader_name: str, is_slow: bool, now: float) -> None:
        if leader_name != self._leader_name:
            self._failure_count = self._failure_count + 1 if self._has_failed_probation else 0
            self._leader_name, self._election_time = leader_name, now
            self._has_failed_probation = False
        if is_slow and now - self._election_time < _PROBATION_SECONDS:
            self._has_failed_probation = True

    def is_transfer_allowed(self, now: float) -> bool:
        index = min(self._failure_count, len(_MIN_TENURES_SECONDS) - 1)
        is_tenure_over = now - self._election_time >= _MIN_TENURES_SECONDS[index]
        return is_tenure_over or not self._has_failed_probation
