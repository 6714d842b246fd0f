"""Profiles a node of this machine for a while, and prints the functions with the most samples.

    python -m benchmarks.fleet_load.profiler OUTPUT_PREFIX BUNDLE_DIRECTORY START_TIME SECONDS

It needs `perf` and `py-spy` on PATH. The py-spy stacks stay in OUTPUT_PREFIX.KIND.PID.stacks.
"""

import collections
import os
import subprocess
import sys
import time
from pathlib import Path

from benchmarks.node_usage import list_node_processes
from protoblend.admin.processes import find_node_pid

_MAX_PROCESS_COUNT_PER_KIND = 3
_LINE_COUNT = 25


def record_profiles(prefix, node_pid, seconds):
    """Return the paths of the stacks of each kind of process."""
    cores = ",".join(map(str, os.sched_getaffinity(node_pid)))
    commands = [["perf", "record", "-qF199", "-C", cores, "-o", f"{prefix}.perf", "sleep", seconds]]
    paths = collections.defaultdict(list)
    for pid, kind in list_node_processes(node_pid).items():
        if kind != "etcd" and len(paths[kind]) < _MAX_PROCESS_COUNT_PER_KIND:
            paths[kind].append(Path(f"{prefix}.{kind.split()[0]}.{pid}.stacks"))
            options = f"--nonblocking --function -r 50 -f raw -d {seconds} -p {pid}".split()
            commands.append(["py-spy", "record", *options, "-o", paths[kind][-1]])
    for process in [subprocess.Popen(command, stdout=subprocess.DEVNULL) for command in commands]:
        process.wait()
    return paths


def print_stacks(kind, paths):
    own_counts, total_counts = collections.Counter(), collections.Counter()
    for line in "".join(path.read_text() for path in paths if path.exists()).splitlines():
        stack, _, count = line.rpartition(" ")
        own_counts[stack.rpartition(";")[2]] += int(count)
        total_counts.update(dict.fromkeys(stack.split(";"), int(count)))
    sample_count = own_counts.total()
    print(f"{kind}: {sample_count} samples of running or runnable threads; own, with callees")
    for function, count in own_counts.most_common(_LINE_COUNT):
        print(
            f"{count / sample_count:7.1%} {total_counts[function] / sample_count:7.1%} {function}"
        )


def print_perf_report(path, sort_keys):
    command = ["perf", "report", "--stdio", "--quiet", "--sort", sort_keys, "-i", path]
    lines = subprocess.run(command, capture_output=True, text=True, check=False).stdout.splitlines()
    print(f"perf, all of the node's cores, by {sort_keys}")
    for line in lines[:_LINE_COUNT]:
        print(" ", *line.split())


def main():
    prefix, bundle_directory, start_time, seconds = sys.argv[1:]
    time.sleep(max(float(start_time) - time.time(), 0))
    if (node_pid := find_node_pid(Path(bundle_directory))) is None:
        print(f"no profile, because no node runs from {bundle_directory}")
        return
    paths = record_profiles(prefix, node_pid, seconds)
    for sort_keys in ("dso", "dso,symbol"):
        print_perf_report(f"{prefix}.perf", sort_keys)
    Path(f"{prefix}.perf").unlink(missing_ok=True)
    for kind, kind_paths in paths.items():
        print_stacks(kind, kind_paths)


if __name__ == "__main__":
    main()
