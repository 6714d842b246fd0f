"""The standard `process_*` metrics, summed over the state process and its Python children."""

import functools
from collections import defaultdict
from collections.abc import Callable, Iterator

from prometheus_client import ProcessCollector
from prometheus_client.core import Metric
from prometheus_client.registry import Collector

_CPU_FAMILY = "process_cpu_seconds"


class NodeProcessCollector(Collector):
    def __init__(self, list_child_pids: Callable[[], list[int]]) -> None:
        self._list_child_pids = list_child_pids
        # Each child's CPU time at its last scrape, and the sum over all that were ever scraped.
        self._cpu_seconds_by_pid: dict[int, float] = {}
        self._child_cpu_seconds = 0.0

    def collect(self) -> Iterator[Metric]:
        families = {family.name: family for family in ProcessCollector(registry=None).collect()}
        pids, totals = self._list_child_pids(), defaultdict[str, float](float)
        self._cpu_seconds_by_pid = {pid: self._cpu_seconds_by_pid.get(pid, 0.0) for pid in pids}
        for pid in pids:
            collector = ProcessCollector(pid=functools.partial(str, pid), registry=None)
            for family in collector.collect():
                if family.name == _CPU_FAMILY:
                    self._record_cpu_time(pid, family.samples[0].value)
                elif family.name != "process_start_time_seconds":
                    totals[family.name] += family.samples[0].value
        totals[_CPU_FAMILY] = self._child_cpu_seconds
        for name, family in families.items():
            sample = family.samples[0]
            family.samples[0] = sample._replace(value=sample.value + totals[name])
        return iter(families.values())

    def _record_cpu_time(self, pid: int, cpu_seconds: float) -> None:
        # A new child may reuse the `pid` of one that exited since the last scrape.
        self._child_cpu_seconds += max(cpu_seconds - self._cpu_seconds_by_pid[pid], 0.0)
        self._cpu_seconds_by_pid[pid] = cpu_seconds
