"""A cluster for a benchmark, pinned to cores, and the CPU time and memory of its local nodes."""

import collections
import contextlib
import json
import os
import re
import subprocess
import sys
import tempfile
from pathlib import Path
from unittest import mock

from protoblend.admin.provisioning.launcher import LocalCluster

_INITIAL_CORES = sorted(os.sched_getaffinity(0))
_CREATE_CLUSTER = """
import json, pathlib, sys
try:
    from protoblend.admin.provisioning.launcher import LocalCluster
except ImportError:
    from protoblend.admin.launcher import LocalCluster
node_count, worker_count, node_options = map(json.loads, sys.argv[2:])
LocalCluster.create(pathlib.Path(sys.argv[1]), node_count, worker_count, None, node_options)
"""


def add_cluster_arguments(parser):
    parser.add_argument(
        "--node-python", default=sys.executable, help="run the nodes of another installation"
    )
    parser.add_argument("--cluster", type=Path, help="use this cluster instead of starting one")
    parser.add_argument("--nodes", type=int, default=3, help="aggregators to start")
    parser.add_argument("--workers", type=int, default=0, help="workers to start")
    parser.add_argument(
        "--cores-per-node",
        type=int,
        help="pin each started node and its etcd to this many cores, and the driver to the rest",
    )


@contextlib.contextmanager
def open_cluster(arguments, node_options=None):
    """Yield a ready `LocalCluster`. One that was started here is deleted afterwards."""
    if arguments.cluster:
        yield LocalCluster(arguments.cluster)
        return
    with tempfile.TemporaryDirectory(prefix="protoblend-benchmark-") as directory:
        python = os.fspath(arguments.node_python)
        values = map(json.dumps, (arguments.nodes, arguments.workers, node_options))
        subprocess.run([python, "-P", "-c", _CREATE_CLUSTER, directory, *values], check=True)
        local = LocalCluster(Path(directory))
        try:
            start_nodes(local, arguments)
            local.wait_until_ready()
            yield local
        finally:
            local.stop()


def start_nodes(local, arguments, names=None):
    """Start the nodes that are not running, and pin this thread to the cores that they leave."""
    cores, cores_per_node = _INITIAL_CORES, arguments.cores_per_node or 0
    names = names or local.node_names
    if len(cores) <= cores_per_node * len(names):
        raise SystemExit(
            f"{len(names)} nodes of {cores_per_node} cores leave none of the "
            f"{len(cores)} available cores for the driver"
        )
    # The launcher starts nodes with this interpreter, and they inherit this thread's cores.
    with mock.patch.object(sys, "executable", os.fspath(arguments.node_python)):
        for name in names:
            os.sched_setaffinity(0, cores[:cores_per_node] or cores)
            local.start_node(name)
            cores = cores[cores_per_node:]
    os.sched_setaffinity(0, cores)


class NodeUsage:
    """CPU time since the first sample and peak memory, for each node and its child processes."""

    def __init__(self, local):
        self._local = local
        self._pids = {name: pid for name in local.node_names if (pid := local.get_pid(name))}
        # node name -> pid -> [part of the node, first CPU seconds, last CPU seconds]
        self._samples = {name: {} for name in self._pids}
        self._peak_bytes = dict.fromkeys(self._pids, 0)
        self._last_bytes = dict.fromkeys(self._pids, 0)

    def restart(self):
        for name in self._pids:
            self._samples[name], self._peak_bytes[name] = {}, 0
        self.take_sample()

    def take_sample(self):
        """Call this regularly: a process that has exited keeps its last sample."""
        for name in self._pids:
            # A restarted node has a new pid.
            node_pid = self._pids[name] = self._local.get_pid(name) or self._pids[name]
            size_bytes = 0
            with contextlib.suppress(OSError, StopIteration):
                for pid, part in list_node_processes(node_pid).items():
                    cpu_seconds = _read_cpu_seconds(pid)
                    self._samples[name].setdefault(pid, [part, cpu_seconds, 0])[2] = cpu_seconds
                    size_bytes += measure_memory(pid)
            self._last_bytes[name] = size_bytes
            self._peak_bytes[name] = max(self._peak_bytes[name], size_bytes)

    def summarize_usage(self):
        summaries = {}
        for name, samples in self._samples.items():
            seconds_by_part = collections.Counter()
            for part, first, last in samples.values():
                seconds_by_part[part] += last - first
            summaries[name] = {
                "cpu_seconds": round(seconds_by_part.total(), 2),
                "cpu_seconds_by_part": seconds_by_part,
                "peak_memory_mib": round(self._peak_bytes[name] / 2**20),
                "last_memory_mib": round(self._last_bytes[name] / 2**20),
            }
        return summaries

    def print_usage(self):
        for name, usage in self.summarize_usage().items():
            parts = ", ".join(f"{x} {s:.1f}" for x, s in usage["cpu_seconds_by_part"].items())
            print(
                f"  {name}: {usage['cpu_seconds']:.1f} s of CPU ({parts}), "
                f"PSS {usage['last_memory_mib']:,} MiB, peak {usage['peak_memory_mib']:,}"
            )


def _name_child(pid):
    if Path(f"/proc/{pid}/comm").read_text().startswith("etcd"):
        return "etcd"
    match = re.search(r"node\.(storage|compute)\.main", Path(f"/proc/{pid}/cmdline").read_text())
    return f"{match[1]} process" if match else "front ends"


def list_children(pid):
    paths = Path(f"/proc/{pid}/task").glob("*/children")
    return [int(child) for path in paths for child in path.read_text().split()]


def list_node_processes(node_pid):
    """Return the kind of each of the node's processes, by pid."""
    return {node_pid: "state process"} | {pid: _name_child(pid) for pid in list_children(node_pid)}


def _read_cpu_seconds(pid):
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def measure_memory(pid):
    """Return the proportional set size in bytes, with any boards."""
    lines = Path(f"/proc/{pid}/smaps_rollup").read_text().splitlines()
    size_kib = next(int(line.split()[1]) for line in lines if line.startswith("Pss:"))
    return size_kib * 1024 + _measure_boards(pid)


def _measure_boards(pid):
    """Return the bytes of a compute process's memory files, which no process maps."""
    sizes = {}
    if b"node.compute.main" in Path(f"/proc/{pid}/cmdline").read_bytes():
        for path in Path(f"/proc/{pid}/fd").iterdir():
            with contextlib.suppress(OSError):
                if "memfd:blends-" in os.readlink(path):
                    sizes[path.stat().st_ino] = 512 * path.stat().st_blocks
    return sum(sizes.values())
