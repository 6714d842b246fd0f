"""Process faults as async context managers. The nodes run again when the block ends."""

import contextlib
import functools
import os
import signal

from protoblend.admin.processes import is_process_alive
from tests.support.cluster import find_children, wait_until


@contextlib.asynccontextmanager
async def kill_nodes(cluster, *names):
    await cluster.kill_nodes(*names)
    yield
    cluster.start_nodes(*names)


@contextlib.asynccontextmanager
async def restart_nodes(cluster, *names):
    await cluster.stop_nodes(*names)
    cluster.start_nodes(*names)
    yield


@contextlib.asynccontextmanager
async def kill_members(cluster, *names):
    pids = {name: cluster.get_etcd_pid(name) for name in names}
    for pid in pids.values():
        os.kill(pid, signal.SIGKILL)
    yield
    await wait_until(lambda: all(cluster.get_etcd_pid(n) not in (None, pids[n]) for n in names))


@contextlib.asynccontextmanager
async def signal_children(package, signal_number, cluster, *names):
    """The nodes replace their children by themselves."""
    pids = [pid for name in names for pid in find_children(cluster.local.get_pid(name), package)]
    assert pids
    for pid in pids:
        os.kill(pid, signal_number)
    yield
    await wait_until(lambda: not any(map(is_process_alive, pids)))


PROCESS_FAULTS = {
    "kill": kill_nodes,
    "restart": restart_nodes,
    "pause": lambda cluster, *names: cluster.pause_nodes(*names),
    "pause-node": lambda cluster, *names: cluster.pause_nodes(*names, etcd=False),
    "pause-etcd": lambda cluster, *names: cluster.pause_nodes(*names, node=False),
    "kill-etcd": kill_members,
    "pause-state": lambda cluster, *names: cluster.pause_nodes(
        *names, front_ends=False, etcd=False
    ),
    "kill-front-ends": functools.partial(signal_children, "frontend", signal.SIGKILL),
    "kill-storage": functools.partial(signal_children, "storage", signal.SIGKILL),
    "pause-storage": functools.partial(signal_children, "storage", signal.SIGSTOP),
    "kill-compute": functools.partial(signal_children, "compute", signal.SIGKILL),
    "pause-compute": functools.partial(signal_children, "compute", signal.SIGSTOP),
    "pause-front-ends": functools.partial(signal_children, "frontend", signal.SIGSTOP),
}
