"""The standard `process_*` metrics, summed over the state process and its front ends."""

import functools
from collections.abc import Callable, Iterator

from prometheus_client import ProcessCollector
from prometheus_client.core import Metric
from prometheus_client.registry import Collector


class NodeProcessCollector(Collector):
    def __init__(self, list_front_end_pids: Callable[[], list[int]]) -> None:
        self._list_front_end_pids = list_front_end_pids

    def collect(self) -> Iterator[Metric]:
        families = {family.name: family for family in ProcessCollector(registry=None).collect()}
        for pid in self._list_front_end_pids():
            for family in ProcessCollector(
                pid=functools.partial(str, pid), registry=None
            ).collect():
                if family.name in families and family.name != "process_start_time_seconds":
                    samples = families[family.name].samples
                    value = samples[0].value + family.samples[0].value
                    samples[0] = samples[0]._replace(value=value)
        return iter(families.values())
