"""Slow links, disks and CPUs as async context managers. Unlike `Injector`, they reach etcd."""

import asyncio
import contextlib
import os
import signal
import subprocess
import threading
import time
from pathlib import Path

from protoblend.admin.processes import list_child_pids
from tests.support.cluster import wait_until

# The most that a delay can rise by at once, without a gap that starts an election.
_DELAY_STEP_SECONDS = 0.25
_STEP_INTERVAL_SECONDS = 0.5


def list_node_pids(cluster, name):
    pid = cluster.local.get_pid(name)
    return [pid, *list_child_pids(pid), *filter(None, [cluster.get_etcd_pid(name)])]


@contextlib.asynccontextmanager
async def delay_link(cluster, name, seconds):
    """The one-way delay rises in steps, as that of a filling queue does."""

    async def raise_delay(delay_seconds=0.0):
        while delay_seconds < seconds:
            delay_seconds = min(seconds, delay_seconds + _DELAY_STEP_SECONDS)
            cluster.network.delay_node(name, delay_seconds)
            await asyncio.sleep(_STEP_INTERVAL_SECONDS)

    task = asyncio.create_task(raise_delay())
    try:
        yield
        assert cluster.network.affected_chunk_count
    finally:
        task.cancel()
        cluster.network.delay_node(name, 0.0)


@contextlib.asynccontextmanager
async def delay_flushes(cluster, name, seconds):
    """strace needs the permission to attach to the node. It follows a restarted etcd member."""
    pids, calls = list_node_pids(cluster, name), "fsync,fdatasync"
    injection = f"--inject={calls}:delay_enter={round(seconds * 1e6)}"
    options = "-f", "-qq", f"--output={os.devnull}", f"--trace={calls}", injection
    tracer = subprocess.Popen(["strace", *options, *(f"--attach={pid}" for pid in pids)])

    def is_attached():
        assert tracer.poll() is None
        statuses = (Path(f"/proc/{pid}/status").read_text() for pid in pids)
        return all(f"TracerPid:\t{tracer.pid}\n" in status for status in statuses)

    try:
        await wait_until(is_attached)
        yield
        assert tracer.poll() is None
    finally:
        tracer.terminate()
        await asyncio.to_thread(tracer.wait)


@contextlib.asynccontextmanager
async def throttle_processes(cluster, name, seconds):
    """Pause the node for `seconds` at a time, with a fifth of that between, as a CPU quota does."""
    is_ending = threading.Event()

    def signal_processes(pids, signal_number):
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal_number)

    def run_cycles():
        while not is_ending.is_set():
            signal_processes(pids := list_node_pids(cluster, name), signal.SIGSTOP)
            time.sleep(seconds)
            signal_processes(pids, signal.SIGCONT)
            time.sleep(seconds / 5)

    cycles = asyncio.create_task(asyncio.to_thread(run_cycles))
    try:
        yield
    finally:
        is_ending.set()
        await cycles


@contextlib.asynccontextmanager
async def share_core(cluster, name, process_count):
    """Move the node to one core, with `process_count` busy processes."""
    cores = os.sched_getaffinity(0)

    def set_affinity(pids, allowed_cores):
        for path in (path for pid in pids for path in Path(f"/proc/{pid}/task").glob("*")):
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(int(path.name), allowed_cores)

    # The scheduler may divide a core among sessions first, and each node has its own.
    command = "sh", "-c", "while :; do :; done"
    processes = []
    try:
        for _ in range(int(process_count)):
            processes.append(subprocess.Popen(command, start_new_session=True))
            set_affinity([processes[-1].pid], {max(cores)})
        set_affinity(list_node_pids(cluster, name), {max(cores)})
        yield
    finally:
        for process in processes:
            process.kill()
            process.wait()
    set_affinity(list_node_pids(cluster, name), cores)


SLOWDOWNS = {
    "link": delay_link,
    "disk": delay_flushes,
    "cpu": throttle_processes,
    "core": share_core,
}
