"""Prints where the time of one round goes: its limit, phases, the nodes' time, and the tail."""

import itertools
from collections import Counter, defaultdict

import numpy as np

from benchmarks.fleet_load import figures
from benchmarks.fleet_load.node_records import get_cpu_seconds, print_node_usage, select_counters
from benchmarks.fleet_load.processes import Kind

# The least CPU time for each site of the default fleet. journal/time-table.md derives them.
_KERNEL_MICROSECONDS = 41
_SEND_MICROSECONDS = 20
_HANDSHAKE_MICROSECONDS = {"X25519": 288, "P-384": 2272}
_TIMELINE_STEP_COUNT = 10


def get_quantiles(times):
    """Return when half, 90% and all of `times` had passed."""
    return np.percentile(times, [50, 90, 100], method="inverted_cdf")


def select_first_times(records, min_time):
    """Return the time of each site's first record from `min_time` on."""
    records = records[records["time"] >= min_time]
    records = records[np.argsort(records["time"])]
    return records["time"][np.unique(records["site_index"], return_index=True)[1]]


class TimeTable:
    """Times count from the scheduled close, or from `restart_time` if that is not 0."""

    def __init__(self, output, nodes, round_number, restart_time):
        self._output, self._nodes, self._round = output, nodes, round_number
        self._close_time = figures.get_close_time(output, round_number)
        self._is_restart = restart_time > 0
        self._start_time = restart_time or self._close_time
        self._site_indexes, self._blend_times = figures.compute_blend_times(output, round_number)
        self._jobs = {node: node.find_job(round_number, restart_time) for node in nodes}

    def print_table(self, arguments):
        if not np.isfinite(self._blend_times).any():
            return
        cycle = self._close_time - arguments.interval, self._close_time
        print_node_usage(
            self._nodes, cycle, arguments.sites, "site in the interval before the close"
        )
        last_time = self._blend_times[np.isfinite(self._blend_times)].max()
        end_time = min(get_quantiles(self._blend_times)[1], last_time)
        running_nodes = [node for node in self._nodes if node.is_running(end_time)]
        self._print_limit(running_nodes, arguments)
        self._print_phases(running_nodes)
        self._print_node_time(running_nodes, end_time)
        self._print_timeline(running_nodes, last_time)
        self._print_tail()

    def _print_limit(self, nodes, arguments):
        costs = {"kernel": _KERNEL_MICROSECONDS, "sending": _SEND_MICROSECONDS}
        if self._is_restart:
            costs["handshake"] = _HANDSHAKE_MICROSECONDS.get(arguments.tls_group, np.nan)
        # Nodes that are not pinned share their machine's cores.
        is_shared = not (arguments.cores_per_node or arguments.report)
        core_count = max((max if is_shared else sum)([0, *(n.core_count for n in nodes)]), 1)
        limit = len(self._blend_times) * sum(costs.values()) / 1e6 / core_count
        terms = " + ".join(f"{name} {value}" for name, value in costs.items())
        print(
            f"  last blend after {self._blend_times.max() - self._start_time:.2f} s; limit "
            f"{limit:.2f} s = {len(self._blend_times):,} sites x ({terms}) us / {core_count} cores"
        )

    def _print_phases(self, nodes):
        output, start_time, phases = self._output, self._start_time, defaultdict(list)
        receipts = figures.get_first_receipts(output, self._round)
        phases["uploads (receipts)"] = receipts["time"]
        for node in nodes if self._is_restart else ():
            phases["started (nodes)"].append(node.find_event_time("start", start_time))
            for phase, prefix in (("listening", "listening"), ("log read", "following")):
                phases[f"{phase} (nodes)"].append(node.find_message_time(prefix, start_time))
        for _, phase_times in filter(None, map(self._jobs.get, nodes)):
            for phase, time in phase_times.items():
                phases[f"{phase} (nodes)"].append(time)
        if self._is_restart:
            handshakes = output.select_records(Kind.HANDSHAKE)
            phases["first handshake (sites)"] = select_first_times(handshakes, start_time)
            times = select_first_times(output.select_records(Kind.RECEIPT), start_time)
            phases["first receipt (fleet)"] = np.sort(times)[:1]
        phases["delivery (sites)"] = self._blend_times
        origin = "the nodes' start" if self._is_restart else "the close"
        print(f"  {f'seconds from {origin}':30}{'half':>8}{'90%':>8}{'last':>8}")
        for phase, times in phases.items():
            if len(times):
                columns = "".join(f"{time - start_time:8.2f}" for time in get_quantiles(times))
                print(f"    {phase:28}{columns}")

    def _print_node_time(self, nodes, end_time):
        seconds = end_time - self._start_time
        print(f"  up to the 90% ({seconds:.1f} s), in % of each node's cores:")
        totals = Counter()
        for node in nodes:
            counters = node.sum_counters(self._start_time, end_time)
            totals += counters
            states = Counter({key: n for (group, key), n in counters.items() if group == "cores"})
            shares = ", ".join(f"{key} {100 * n / states.total():.0f}" for key, n in states.items())
            busy_seconds = states.total() - states["idle"] - states["iowait"] - states["steal"]
            other_seconds = busy_seconds - get_cpu_seconds(counters).total()
            print(
                f"    {node.name}: {shares}; not the node's {other_seconds / seconds:.2f} cores; "
                f"its machine: {counters['machine', 'busy_seconds'] / seconds:.1f} cores, "
                f"disk busy {counters['machine', 'disk_seconds'] / seconds:.0%}, "
                f"sent {counters['machine', 'sent_bytes'] / seconds / 1e6:,.0f} MB/s"
            )
        names = "user_seconds", "system_seconds", "run_queue_seconds", "read_mb", "written_mb"
        print(f"    {'mean of the nodes':20}", *(f"{name:>17}" for name in names))
        for kind in select_counters(totals, "user_seconds"):
            print(f"    {kind:20}", *(f"{totals[kind, name] / len(nodes):17.1f}" for name in names))

    def _print_timeline(self, nodes, last_time):
        """Print the busy cores of each kind of process, as the mean of the nodes."""
        edges = np.linspace(self._start_time, last_time, _TIMELINE_STEP_COUNT + 1)
        rows = defaultdict(lambda: np.zeros(_TIMELINE_STEP_COUNT))
        for index, window in enumerate(itertools.pairwise(edges)):
            for counters in (node.sum_counters(*window) for node in nodes):
                parts = {**get_cpu_seconds(counters), "idle": counters["cores", "idle"]}
                for kind, seconds in parts.items():
                    rows[kind][index] += seconds / (window[1] - window[0]) / len(nodes)
        for kind in (Kind.BLEND, Kind.RECEIPT, Kind.HANDSHAKE, Kind.FAILURE):
            counts = np.histogram(self._output.select_records(kind)["time"], edges)[0]
            rows[f"1,000 {kind.name.lower()}s/s"] = counts / np.diff(edges) / 1000
        print(f"  {'cores, until second':22}", *(f"{t - self._start_time:6.1f}" for t in edges[1:]))
        for name, values in rows.items():
            print(f"    {name:20}", *(f"{value:6.2f}" for value in values))

    def _print_tail(self):
        """Compare the last 10% of the sites with the others."""
        output, indexes, times = self._output, self._site_indexes, self._blend_times
        is_late = times >= get_quantiles(times)[1]
        for kind in (Kind.HANDSHAKE, Kind.FAILURE):
            records = output.select_records(kind)
            records = records[records["time"] >= self._close_time]
            deadlines = np.zeros(output.records["site_index"].max() + 1)
            deadlines[indexes] = times
            records = records[records["time"] <= deadlines[records["site_index"]]]
            counts = np.bincount(records["site_index"], minlength=len(deadlines))[indexes]
            print(
                f"  {kind.name.lower()}s before its blend: {counts[is_late].mean():.2f} for a site "
                f"of the last 10%, {counts.mean():.2f} for any site"
            )
            if kind == Kind.HANDSHAKE:
                print(
                    f"    each: {figures.format_latencies(records['time'] - records['due_time'])}"
                )
        blends = output.select_records(Kind.BLEND, self._round)
        for index, node in enumerate(self._nodes):
            delays = blends["time"][blends["node"] == index] - self._start_time
            if len(delays):
                work = "logged no job"
                if job := self._jobs[node]:
                    work = f"computed {job[0]:,} by {job[1]['tiles'] - self._start_time:.2f} s"
                latencies = figures.format_latencies(delays)
                print(f"    {node.name} {work}, and delivered {len(delays):,}: {latencies}")
