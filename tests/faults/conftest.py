"""Fault tests run real node processes under load, and check what the sites saw.

A quick subset runs by default. `pytest tests/faults -m ""` runs the whole matrix. The variable
FAULT_SEED selects other faulty nodes, damage and traffic. With FAULT_SHARDED=1, every cluster with
etcd has two workers and a small reference set, so that no node holds a whole round.
"""

import contextlib
import os
import shutil
import zlib

import pytest

from protoblend.admin.client.api import AdminClient
from tests.support.cluster import create_test_cluster, print_node_logs
from tests.support.faults.cluster import FaultCluster
from tests.support.faults.network import LISTEN_HOST, Network


def delete_wal_files(directory):
    """etcd preallocates 128 MB for each member, so a whole matrix would leave over 100 GB."""
    for wal_directory in list(directory.rglob("wal")):
        shutil.rmtree(wal_directory)


def print_exit_statuses(local):
    """A negative status is the number of a signal."""
    for name in local.node_names:
        if (status := local.get_exit_status(name)) is not None:
            print(f"{name} has ended with exit status {status}")


def derive_seed(test_name):
    base_seed = os.environ.get("FAULT_SEED", "0")
    value = zlib.crc32(f"{base_seed}:{test_name}".encode())
    print(f"FAULT_SEED={base_seed} gives this test seed {value}")
    return value


@pytest.fixture
def seed(request):
    return derive_seed(request.node.name)


@pytest.fixture
async def create_cluster(tmp_path, seed):
    """An async function that returns a `FaultCluster`, which stops after the test."""
    async with contextlib.AsyncExitStack() as stack:
        stack.callback(delete_wal_files, tmp_path)

        async def create_fault_cluster(
            node_count=3,
            worker_count=0,
            *,
            has_proxies=False,
            start=True,
            node_options=None,
            **settings,
        ):
            if os.environ.get("FAULT_SHARDED") == "1":
                worker_count = max(worker_count, 2) if node_count > 1 else 0
                settings.setdefault("parameters", {"reference_count": 6})
            options = {"listen_host": LISTEN_HOST} if has_proxies else node_options
            local = create_test_cluster(tmp_path, node_count, worker_count, options, **settings)
            network = stack.enter_context(Network(local.cluster, seed)) if has_proxies else None
            stack.callback(print_node_logs, local)
            stack.callback(lambda: [local.kill_node(name) for name in local.node_names])
            stack.callback(print_exit_statuses, local)
            admin = await stack.enter_async_context(AdminClient(local.cluster, retry_seconds=60))
            cluster = FaultCluster(local, admin, network, seed)
            if start:
                cluster.start_nodes(*local.node_names)
                await cluster.wait_until_ready()
            return cluster

        yield create_fault_cluster
