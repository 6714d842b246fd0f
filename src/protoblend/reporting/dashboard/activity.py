"""Each node's recent uploads, refusals and latencies, and their sum over the cluster."""

import asyncio
import bisect
import collections
import contextlib
import itertools
import math
import time
from typing import Literal

import msgspec
import prometheus_client
from msgspec.structs import replace

from protoblend.control.consensus.follower import LogFollower
from protoblend.protocol.admin import NodeAddress
from protoblend.protocol.health import describe_health
from protoblend.reporting.cache_file import CacheFile
from protoblend.reporting.dashboard.messages import NodeLoad, Overview, RoundLatency
from protoblend.reporting.live_nodes import LiveNodes
from protoblend.reporting.status import StatusReader, list_round_summaries
from protoblend.rounds.clock import RoundClock
from protoblend.rounds.compute_client import ComputeClient
from protoblend.runtime.tasks import run_periodically
from protoblend.serving.metrics import RECENT_ROUND_COUNT, Metrics
from protoblend.storage.segments import SegmentStore

_Counts = collections.Counter[str]

ACTIVITY_FILE = "activity"
_SAMPLE_INTERVAL_SECONDS = 60.0
_WINDOW_SAMPLE_COUNT = 60
_WINDOW_SECONDS = _WINDOW_SAMPLE_COUNT * _SAMPLE_INTERVAL_SECONDS
_BACKUP_INTERVAL_SECONDS = 60.0
_NODE_TIMEOUT_SECONDS = 1.0
_SAVE_TIMEOUT_SECONDS = 0.2


class NodeActivity(msgspec.Struct):
    uploads: dict[str, int]
    refusals: dict[str, int]
    latency_counts_by_round: dict[int, dict[float, int]]
    load: NodeLoad


class IntervalCounts(msgspec.Struct):
    # When the interval leaves the last hour. In `SavedActivity`, it is in Unix seconds.
    expiry_time: float
    uploads: dict[str, int]
    refusals: dict[str, int]


class SavedActivity(msgspec.Struct, kw_only=True):
    format_version: Literal[1] = 1
    intervals: list[IntervalCounts] = []
    latency_counts_by_round: dict[int, dict[float, int]] = {}


class Activity:
    def __init__(
        self,
        status: StatusReader,
        live_nodes: LiveNodes,
        follower: LogFollower,
        clock: RoundClock,
        compute: ComputeClient,
        store: SegmentStore,
        metrics: Metrics,
        file: CacheFile[SavedActivity],
    ) -> None:
        self._status = status
        self._live_nodes = live_nodes
        self._follower = follower
        self._clock = clock
        self._compute = compute
        self._store = store
        self._metrics = metrics
        self._samples = collections.deque([self._read_counters()], _WINDOW_SAMPLE_COUNT)
        self._start_time = self._sample_time = self._backup_time = time.monotonic()
        self._file = file
        saved, unix_time = file.read_content() or SavedActivity(), time.time()
        # From earlier processes, with expiry times on the monotonic clock.
        self._earlier_intervals = [
            replace(item, expiry_time=self._start_time + min(seconds, _WINDOW_SECONDS))
            for item in saved.intervals
            if (seconds := item.expiry_time - unix_time) > 0
        ]
        for round_number, counts in saved.latency_counts_by_round.items():
            metrics.latency_counts_by_round[round_number] = collections.Counter(counts)
        self._saved_totals = self._list_totals()

    async def maintain_counts(self, interval_seconds: float) -> None:
        """Sample and save forever, in separate loops, because a save waits for a stalled disk."""
        async with asyncio.TaskGroup() as group:
            for step in (self.sample_counters, self.save_counts):
                group.create_task(run_periodically(step, interval_seconds))

    async def save_counts(self) -> None:
        """Write the counts to the file if they have changed, or if the last write has failed."""
        totals = self._list_totals()
        if totals == self._saved_totals and not self._file.has_failed_write:
            return
        offset_seconds = time.time() - time.monotonic()
        intervals = [
            replace(item, expiry_time=item.expiry_time + offset_seconds)
            for item in self._list_intervals()
        ]
        saved = SavedActivity(
            intervals=intervals, latency_counts_by_round=dict(self._metrics.latency_counts_by_round)
        )
        await asyncio.wrap_future(self._file.start_write(saved))
        self._saved_totals = totals
        if time.monotonic() >= self._backup_time + _BACKUP_INTERVAL_SECONDS:
            self._backup_time = time.monotonic()
            self._file.start_backup()

    async def sample_counters(self) -> None:
        """Take a sample if one is due."""
        if time.monotonic() - self._sample_time >= _SAMPLE_INTERVAL_SECONDS:
            self._sample_time += _SAMPLE_INTERVAL_SECONDS
            self._samples.append(self._read_counters())

    async def read_activity(self, _: None = None) -> NodeActivity:
        """Return this node's counts of the last hour, saved first so that no crash lowers them."""
        uploads, refusals = _Counts(), _Counts()
        for interval in self._list_intervals():
            uploads.update(interval.uploads)
            refusals.update(interval.refusals)
        activity = NodeActivity(
            uploads,
            refusals,
            {n: dict(counts) for n, counts in self._metrics.latency_counts_by_round.items()},
            NodeLoad(
                uploads.total(),
                self._compute.computed_round,
                self._store.get_free_bytes(),
                time.monotonic() - self._start_time,
            ),
        )
        # On a stalled disk, the timeout cancels the queued write, which `maintain_counts` repeats.
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(self.save_counts(), _SAVE_TIMEOUT_SECONDS)
        return activity

    async def create_overview(self) -> Overview:
        """Needs no quorum, so that it is available during an outage."""
        activities = await self._live_nodes.call_all(
            "read-activity", None, NodeActivity, _NODE_TIMEOUT_SECONDS
        )
        status = self._status.read_status()
        activities[status.name] = await self.read_activity()
        uploads, refusals = _Counts(), _Counts()
        latency_counts: dict[int, collections.Counter[float]] = {}
        for activity in activities.values():
            uploads.update(activity.uploads)
            refusals.update(activity.refusals)
            for round_number, counts in activity.latency_counts_by_round.items():
                latency_counts.setdefault(round_number, collections.Counter()).update(counts)
        state = self._follower.current_state
        silent_names = [summary.name for summary in status.nodes if summary.pid is None]
        node_urls = _map_node_urls(self._status.list_addresses())
        loads = {name: activity.load for name, activity in activities.items()}

        def list_missing_nodes(round_number: int) -> list[str]:
            is_known = state is not None and round_number in state.closed_rounds
            age_seconds = self._clock.get_seconds_since_close(round_number) if is_known else 0.0
            return [
                node.name
                for node in status.nodes
                if node.name not in loads
                or (loads[node.name].uptime_seconds or math.inf) < age_seconds
            ]

        return Overview(
            status=status,
            health=describe_health(status.nodes, silent_names, has_quorum=status.has_quorum),
            node_urls={
                name: url for name, url in node_urls.items() if name not in status.removed_names
            },
            summarized_round=state.outcomes.newest_round if state else 0,
            registry_revision=state.revision if state else 0,
            seconds_until_close=self._clock.get_seconds_until_close() if state else None,
            duration_seconds=state.open_round.record.duration_seconds if state else None,
            rounds=list_round_summaries(state)[-RECENT_ROUND_COUNT:] if state else [],
            latencies=[
                _summarize_latencies(
                    round_number, latency_counts[round_number], list_missing_nodes(round_number)
                )
                for round_number in sorted(latency_counts)[-RECENT_ROUND_COUNT:]
            ],
            uploads=uploads,
            refusals=dict(refusals.most_common()),
            loads=loads,
        )

    def _list_intervals(self) -> list[IntervalCounts]:
        """Return the intervals of the last hour that have any count."""
        now = time.monotonic()
        intervals = [item for item in self._earlier_intervals if item.expiry_time > now]
        pairs = itertools.pairwise([self._read_counters(), *reversed(self._samples)])
        for index, (end, start) in enumerate(pairs):
            expiry_time = self._sample_time + _WINDOW_SECONDS - index * _SAMPLE_INTERVAL_SECONDS
            intervals.append(IntervalCounts(expiry_time, end[0] - start[0], end[1] - start[1]))
        return [item for item in intervals if item.uploads or item.refusals]

    def _list_totals(self) -> list[object]:
        latencies = self._metrics.latency_counts_by_round.items()
        return [*self._read_counters(), *((number, counts.total()) for number, counts in latencies)]

    def _read_counters(self) -> tuple[_Counts, _Counts]:
        return _read_counts(self._metrics.uploads), _read_counts(self._metrics.refusals)


def _map_node_urls(addresses: list[NodeAddress]) -> dict[str, str]:
    """A public URL that several nodes share is a load balancer's."""
    url_counts = collections.Counter(address.url for address in addresses)
    return {
        address.name: address.url
        if url_counts[address.url] == 1
        else address.format_url(address.port)
        for address in sorted(addresses, key=lambda address: address.name)
    }


def _read_counts(counter: prometheus_client.Counter) -> _Counts:
    """`counter` has one label."""
    samples = (sample for family in counter.collect() for sample in family.samples)
    return _Counts(
        {label: int(sample.value) for sample in samples for label in sample.labels.values()}
    )


def _summarize_latencies(
    round_number: int, counts: collections.Counter[float], missing_nodes: list[str]
) -> RoundLatency:
    latencies = sorted(counts)
    totals = list(itertools.accumulate(counts[latency] for latency in latencies))
    p50, p99, maximum = [
        latencies[bisect.bisect_left(totals, q * totals[-1])] for q in (0.5, 0.99, 1)
    ]
    return RoundLatency(round_number, totals[-1], p50, p99, maximum, missing_nodes)
