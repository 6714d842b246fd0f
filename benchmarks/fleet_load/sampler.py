"""Samples the nodes of this machine from /proc until SIGTERM, and appends to NAME.samples for each.

    python -m benchmarks.fleet_load.sampler OUTPUT_DIRECTORY BUNDLE_DIRECTORY...

Each line is a JSON object with the increase of every counter since the previous line.
"""

import collections
import contextlib
import json
import os
import signal
import sys
import threading
import time
from pathlib import Path

from benchmarks.node_usage import list_node_processes, measure_memory
from protoblend.admin.processes import find_node_pid

_INTERVAL_SECONDS = 0.5
# Reading a proportional set size walks the process's page tables.
_MEMORY_INTERVAL_SECONDS = 3
_TICK_SECONDS = 1 / os.sysconf("SC_CLK_TCK")
# The columns of /proc/stat, with `nice` as `user` and both kinds of interrupts as one.
_CORE_STATES = "user", "user", "system", "idle", "iowait", "interrupts", "interrupts", "steal"


def read_machine_counters(cores):
    """Yield (group, name, source, value). The group `cores` covers only `cores`."""
    for name, *ticks in map(str.split, Path("/proc/stat").read_text().splitlines()):
        if name[:3] == "cpu" and name[3:]:
            for column, (state, count) in enumerate(zip(_CORE_STATES, ticks, strict=False)):
                if int(name[3:]) in cores:
                    yield "cores", state, (name, column), int(count) * _TICK_SECONDS
                if state not in ("idle", "iowait", "steal"):
                    yield "machine", "busy_seconds", (name, column), int(count) * _TICK_SECONDS
    # A tunnel's packets appear on two interfaces, and a loop device's time on two disks.
    for fields in map(str.split, Path("/proc/net/dev").read_text().splitlines()[2:]):
        if fields[0] == "lo:" or Path("/sys/class/net", fields[0][:-1], "device").exists():
            yield "machine", "sent_bytes", fields[0], int(fields[9])
    for path in Path("/sys/block").glob("*/device"):
        milliseconds = int(path.with_name("stat").read_text().split()[9])
        yield "machine", "disk_seconds", path, milliseconds / 1000


def read_process_counters(pid, kind):
    """Yield (group, name, source, value)."""
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    yield kind, "user_seconds", pid, int(fields[11]) * _TICK_SECONDS
    yield kind, "system_seconds", pid, int(fields[12]) * _TICK_SECONDS
    io_counters = dict(map(str.split, Path(f"/proc/{pid}/io").read_text().splitlines()))
    yield kind, "read_mb", pid, int(io_counters["read_bytes:"]) / 1e6
    yield kind, "written_mb", pid, int(io_counters["write_bytes:"]) / 1e6
    for thread in Path(f"/proc/{pid}/task").iterdir():
        wait_nanoseconds = int((thread / "schedstat").read_text().split()[1])
        yield kind, "run_queue_seconds", thread.name, wait_nanoseconds / 1e9


class NodeSampler:
    def __init__(self, bundle_directory, output_directory):
        self._bundle_directory = bundle_directory
        self._file = (output_directory / f"{bundle_directory.name}.samples").open("a", buffering=1)
        self._cores, self._processes, self._memory_bytes = set(), {}, {}
        self._previous_values = {}
        self._read_increases()
        self._previous_time = time.time()

    def write_sample(self):
        increases, now = self._read_increases(), time.time()
        sample = {"time": now, "start_time": self._previous_time, "core_count": len(self._cores)}
        sample |= {"increases": increases, "memory_bytes": self._memory_bytes}
        print(json.dumps(sample), file=self._file)
        self._previous_time = now

    def update_memory(self):
        memory_bytes = collections.Counter()
        for pid, kind in self._processes.items():
            with contextlib.suppress(OSError, StopIteration):
                memory_bytes[kind] += measure_memory(pid)
        self._memory_bytes = memory_bytes

    def _read_increases(self):
        """A new process counts from 0, and a core from its first reading."""
        counters, increases = [], collections.defaultdict(collections.Counter)
        with contextlib.suppress(OSError):
            node_pid = find_node_pid(self._bundle_directory)
            self._processes = list_node_processes(node_pid) if node_pid else {}
            self._cores = os.sched_getaffinity(node_pid) if node_pid else self._cores
        for pid, kind in self._processes.items():
            with contextlib.suppress(OSError):
                counters += read_process_counters(pid, kind)
        for group, name, source, value in (*counters, *read_machine_counters(self._cores)):
            # The key omits a process's kind, which changes between its fork and its exec.
            initial_value = value if group in ("cores", "machine") else 0
            increases[group][name] += value - self._previous_values.get(
                (name, source), initial_value
            )
            self._previous_values[name, source] = value
        return increases


def repeat_calls(functions, interval_seconds, stop_event):
    while not stop_event.is_set():
        for function in functions:
            function()
        stop_event.wait(interval_seconds - time.time() % interval_seconds)
    for function in functions:
        function()


def main():
    output_directory, *bundle_directories = map(Path, sys.argv[1:])
    samplers = [NodeSampler(directory, output_directory) for directory in bundle_directories]
    stop_event = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: stop_event.set())
    functions = [sampler.update_memory for sampler in samplers]
    arguments = functions, _MEMORY_INTERVAL_SECONDS, stop_event
    threading.Thread(target=repeat_calls, args=arguments, daemon=True).start()
    repeat_calls([sampler.write_sample for sampler in samplers], _INTERVAL_SECONDS, stop_event)


if __name__ == "__main__":
    main()
