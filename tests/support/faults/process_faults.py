"""Process faults as async context managers. The nodes run again when the block ends."""

import contextlib
import os
import signal

from tests.support.cluster import wait_until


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


PROCESS_FAULTS = {
    "kill": kill_nodes,
    "restart": restart_nodes,
    "pause": lambda cluster, *names: cluster.pause_nodes(*names),
    "pause-node": lambda cluster, *names: cluster.pause_nodes(*names, etcd=False),
    "pause-etcd": lambda cluster, *names: cluster.pause_nodes(*names, node=False),
    "kill-etcd": kill_members,
}
