"""A cluster for a benchmark, pinned to cores, and the CPU time and memory of its local nodes."""

import contextlib
import os
import tempfile
from pathlib import Path

from protoblend.admin.provisioning.launcher import LocalCluster


def add_cluster_arguments(parser):
    parser.add_argument("--cluster", type=Path, help="use this cluster instead of starting one")
    parser.add_argument("--nodes", type=int, default=3, help="aggregators to start")
    parser.add_argument("--workers", type=int, default=0, help="workers to start")
    parser.add_argument(
        "--cores-per-node",
        type=int,
        help="pin each started node and its etcd to this many cores, and the driver to the rest",
    )


@contextlib.contextmanager
def open_cluster(arguments):
    """Yield a ready `LocalCluster`. One that was started here is deleted afterwards."""
    if arguments.cluster:
        yield LocalCluster(arguments.cluster)
        return
    with tempfile.TemporaryDirectory(prefix="protoblend-benchmark-") as directory:
        local = LocalCluster.create(Path(directory), arguments.nodes, arguments.workers)
        try:
            if arguments.cores_per_node:
                _start_pinned_nodes(local, arguments.cores_per_node)
            local.start()
            local.wait_until_ready()
            yield local
        finally:
            local.stop()


def _start_pinned_nodes(local, cores_per_node):
    """A process inherits its parent's cores, so the parent takes each node's cores in turn."""
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) <= cores_per_node * len(local.node_names):
        raise SystemExit(
            f"{len(local.node_names)} nodes of {cores_per_node} cores leave none of the "
            f"{len(cores)} available cores for the driver"
        )
    for name in local.node_names:
        os.sched_setaffinity(0, cores[:cores_per_node])
        local.start_node(name)
        cores = cores[cores_per_node:]
    os.sched_setaffinity(0, cores)


class NodeUsage:
    """CPU time since the first sample and peak memory, for each node and its child processes."""

    def __init__(self, local):
        self._pids = {name: pid for name in local.node_names if (pid := local.get_pid(name))}
        # node name -> pid -> [first CPU seconds, last CPU seconds, peak resident bytes]
        self._samples = {name: {} for name in self._pids}

    def take_sample(self):
        """Call this regularly: a process that has exited keeps its last sample."""
        for name, node_pid in self._pids.items():
            with contextlib.suppress(OSError, StopIteration):
                for pid in [node_pid, *_list_children(node_pid)]:
                    cpu_seconds, peak_bytes = _read_usage(pid)
                    sample = self._samples[name].setdefault(pid, [cpu_seconds, 0, 0])
                    sample[1:] = cpu_seconds, peak_bytes

    def summarize_usage(self):
        return {
            name: {
                "cpu_seconds": round(sum(last - first for first, last, _ in samples.values()), 2),
                "peak_memory_mib": round(sum(peak for _, _, peak in samples.values()) / 2**20),
            }
            for name, samples in self._samples.items()
        }

    def print_usage(self):
        for name, usage in self.summarize_usage().items():
            print(
                f"{name} with its etcd member: {usage['cpu_seconds']:.1f} s of CPU, "
                f"peak memory {usage['peak_memory_mib']:,} MiB"
            )


def _list_children(pid):
    children = []
    for path in Path("/proc").glob("[0-9]*/stat"):
        with contextlib.suppress(OSError):
            if int(_read_stat_fields(path)[1]) == pid:
                children.append(int(path.parent.name))
    return children


def _read_stat_fields(path):
    """Return the fields after the command name: state, parent pid and so on."""
    return path.read_text().rpartition(")")[2].split()


def _read_usage(pid):
    fields = _read_stat_fields(Path(f"/proc/{pid}/stat"))
    status_lines = Path(f"/proc/{pid}/status").read_text().splitlines()
    peak_kib = next(int(line.split()[1]) for line in status_lines if line.startswith("VmHWM:"))
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK"), peak_kib * 1024
