"""Samples the nodes of this machine from /proc until SIGTERM, and writes NAME.samples for each.

    python -m benchmarks.fleet_load.sampler OUTPUT_DIRECTORY BUNDLE_DIRECTORY...

Each line is a JSON object of cumulative counters, which continue across a node's restart.
"""

import collections
import contextlib
import json
import os
import sys
import threading
import time
from pathlib import Path

from benchmarks.node_usage import list_node_processes, measure_memory
from protoblend.admin.processes import find_node_pid

_INTERVAL_SECONDS = 0.5
# Reading a proportional set size walks the process's page tables.
_MEMORY_INTERVAL_SECONDS = 5
_TICK_SECONDS = 1 / os.sysconf("SC_CLK_TCK")
_CORE_STATES = "user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"


def read_core_seconds(cores):
    """Return the seconds that `cores` have spent in each state, summed."""
    seconds = collections.Counter()
    for name, *ticks in map(str.split, Path("/proc/stat").read_text().splitlines()):
        if name[:3] == "cpu" and name[3:] and int(name[3:]) in cores:
            seconds.update(
                {key: int(n) * _TICK_SECONDS for key, n in zip(_CORE_STATES, ticks, strict=False)}
            )
    return seconds


def read_machine_counters():
    """Return the bytes that all interfaces have sent, and the busiest disk's busy seconds."""
    interfaces = [line.split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    disks = [line.split() for line in Path("/proc/diskstats").read_text().splitlines()]
    return {
        "sent_bytes": {fields[0].rstrip(":"): int(fields[9]) for fields in interfaces},
        "disk_busy_seconds": {fields[2]: int(fields[12]) / 1000 for fields in disks},
    }


def read_process_counters(pid):
    """Yield (identity, counter name, value). A thread's identity is its own id."""
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    yield pid, "user", int(fields[11]) * _TICK_SECONDS
    yield pid, "system", int(fields[12]) * _TICK_SECONDS
    io_counters = dict(map(str.split, Path(f"/proc/{pid}/io").read_text().splitlines()))
    yield pid, "read_bytes", int(io_counters["read_bytes:"])
    yield pid, "written_bytes", int(io_counters["write_bytes:"])
    for thread in Path(f"/proc/{pid}/task").iterdir():
        _, wait_nanoseconds, switch_count = (thread / "schedstat").read_text().split()
        yield thread.name, "run_queue", int(wait_nanoseconds) / 1e9
        yield thread.name, "switches", int(switch_count)


class NodeSampler:
    def __init__(self, bundle_directory, output_directory):
        self._bundle_directory = bundle_directory
        self._file = (output_directory / f"{bundle_directory.name}.samples").open("w", buffering=1)
        self._cores, self._processes, self._memory_bytes = set(), {}, {}
        self._previous_values = {}
        self._totals = collections.defaultdict(collections.Counter)

    def write_sample(self):
        self._processes = {}
        if node_pid := find_node_pid(self._bundle_directory):
            with contextlib.suppress(OSError):
                self._cores = self._cores or os.sched_getaffinity(node_pid)
                self._processes = list_node_processes(node_pid)
        for pid, kind in self._processes.items():
            with contextlib.suppress(OSError):
                for identity, name, value in read_process_counters(pid):
                    self._totals[kind][name] += value - self._previous_values.get(
                        (identity, name), 0
                    )
                    self._previous_values[identity, name] = value
        sample = {
            "time": time.time(),
            "core_count": len(self._cores),
            "cores": read_core_seconds(self._cores),
            "processes": self._totals,
            "memory_bytes": self._memory_bytes,
            **read_machine_counters(),
        }
        print(json.dumps(sample), file=self._file)

    def update_memory(self):
        memory_bytes = collections.Counter()
        for pid, kind in self._processes.items():
            with contextlib.suppress(OSError, StopIteration):
                memory_bytes[kind] += measure_memory(pid)
        self._memory_bytes = memory_bytes


def repeat_calls(functions, interval_seconds):
    while True:
        for function in functions:
            function()
        time.sleep(interval_seconds - time.time() % interval_seconds)


def main():
    output_directory, *bundle_directories = map(Path, sys.argv[1:])
    samplers = [NodeSampler(directory, output_directory) for directory in bundle_directories]
    memory_arguments = [sampler.update_memory for sampler in samplers], _MEMORY_INTERVAL_SECONDS
    threading.Thread(target=repeat_calls, args=memory_arguments, daemon=True).start()
    repeat_calls([sampler.write_sample for sampler in samplers], _INTERVAL_SECONDS)


if __name__ == "__main__":
    main()
