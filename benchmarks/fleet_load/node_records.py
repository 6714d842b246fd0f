"""Reads one node's samples, fault events and log."""

import datetime
import json
import re
from collections import Counter

import numpy as np

# As `protoblend.rounds.scheduler` logs it.
_JOB_PATTERN = re.compile(r"computed (\d+) of \d+ blends of round (\d+) within ([\d.]+) s \((.*)\)")


def _read_json_lines(directories, pattern):
    paths = [path for directory in directories for path in directory.rglob(pattern)]
    # A log also has etcd's lines and tracebacks, and a killed writer leaves half a line.
    lines = (line for path in paths for line in path.read_text(errors="replace").splitlines())
    return [json.loads(line) for line in lines if re.fullmatch(r'\{"time":[^\0]*\}', line)]


class NodeRecords:
    def __init__(self, name, directories):
        self.name = name
        self._events = _read_json_lines(directories, f"{name}.events")
        self._messages = [
            (datetime.datetime.fromisoformat(line["time"]).timestamp(), line["message"])
            for line in _read_json_lines(directories, f"{name}.log")
        ]
        self._samples = _read_json_lines(directories, f"{name}.samples")
        self.core_count = max((sample["core_count"] for sample in self._samples), default=0)

    def find_event_time(self, event, min_time):
        times = (line["time"] for line in self._events if line["event"] == event)
        return min((time for time in times if time >= min_time), default=np.inf)

    def is_running(self, unix_time):
        events = [line["event"] for line in self._events if line["time"] <= unix_time]
        return not events or events[-1] in ("start", "resume")

    def find_message_time(self, prefix, min_time):
        times = (time for time, message in self._messages if message.startswith(prefix))
        return min((time for time in times if time >= min_time), default=np.inf)

    def find_job(self, round_number, min_time):
        """Return the first job's blend count, and when each of its phases ended; or None."""
        for end_time, message in self._messages:
            match = _JOB_PATTERN.match(message)
            if match and int(match[2]) == round_number and end_time >= min_time:
                durations = {key: float(n) for key, n in re.findall(r"(\w+) ([\d.]+) s", match[4])}
                # A job that has finished before the close is logged at the close.
                early_seconds, job_seconds = durations.pop("starting", 0), float(match[3])
                start_time = time = end_time - max(early_seconds, job_seconds)
                phase_times = {"close seen": start_time + early_seconds}
                for phase, seconds in durations.items():
                    phase_times[phase] = time = time + seconds
                return int(match[1]), phase_times | {"tiles": start_time + job_seconds}
        return None

    def sum_counters(self, start_time, end_time):
        """Return (group, name) -> increase. A sample at an edge counts in proportion."""
        totals = Counter()
        for sample in self._samples:
            overlap = min(sample["time"], end_time) - max(sample["start_time"], start_time)
            if overlap > 0:
                fraction = overlap / (sample["time"] - sample["start_time"])
                for group, counters in sample["increases"].items():
                    totals.update({(group, key): fraction * n for key, n in counters.items()})
        return totals

    def get_peak_memory(self, start_time, end_time):
        """Return the bytes of each kind of process when their sum was largest."""
        samples = (sample for sample in self._samples if start_time <= sample["time"] <= end_time)
        sizes = (Counter(sample["memory_bytes"]) for sample in samples)
        return max(sizes, key=Counter.total, default=Counter())


def select_counters(totals, name):
    """Return the counter `name` of each kind of process."""
    return Counter({group: n for (group, key), n in totals.items() if key == name})


def get_cpu_seconds(totals):
    return select_counters(totals, "user_seconds") + select_counters(totals, "system_seconds")


def print_node_usage(nodes, window, unit_count, unit):
    """Print the CPU time within `window`, divided by `unit_count`, and the peak memory."""
    parts = sum((get_cpu_seconds(node.sum_counters(*window)) for node in nodes), Counter())
    shares = ", ".join(f"{name} {1000 * value / unit_count:.2f}" for name, value in parts.items())
    peaks = [node.get_peak_memory(*window) for node in nodes]
    sizes = ", ".join(f"{peak.total() >> 20:,}" for peak in peaks)
    largest = ", ".join(f"{name} {n >> 20:,}" for name, n in max(peaks, key=Counter.total).items())
    print(f"  nodes' CPU for each {unit}: {1000 * parts.total() / unit_count:.2f} ms ({shares})")
    print(f"  nodes' peak PSS: {sizes} MiB (the largest: {largest})")
