"""Fault tests run real node processes under load, and check what the sites saw.

A quick subset runs by default. `pytest tests/faults -m ""` runs the whole matrix. The variable
FAULT_SEED selects other faulty nodes, damage and traffic. With FAULT_SHARDED=1, every cluster with
etcd has two workers and a small reference set, so that no node holds a whole round.

Each quick case runs a second time with a large fleet's thresholds scaled down, mostly as part of
the matrix: `-k large_fleet` selects those runs. With FAULT_LARGE_FLEET=1, every case is scaled.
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
from tests.support.large_fleet.scaling import ScaledCode

LARGE_FLEET_ID = "large_fleet"
# The scaled runs outside the matrix.
QUICK_LARGE_FLEET_CASES = {
    "test_clients.py::test_conflicting_uploads_have_one_winner[large_fleet-3-True]",
    "test_failing_disks.py::test_disks_of_a_minority_fail[large_fleet-3-failed-fsync-leader]",
    "test_network.py::test_minority_is_cut_off[large_fleet-3-isolated-leader-at-close]",
    "test_processes.py::test_minority_fails[large_fleet-3-pause-leader-before-close]",
    "test_retention.py::test_node_is_down_across_compaction[large_fleet-3-kill-False]",
    "test_workers.py::test_worker_leaves_and_returns[large_fleet-kill-at-close]",
}


def pytest_generate_tests(metafunc):
    """The unscaled run keeps its name, which determines its seed."""
    if "is_large_fleet" in metafunc.fixturenames and "scaled_code" not in metafunc.fixturenames:
        ids = [pytest.HIDDEN_PARAM, LARGE_FLEET_ID]
        metafunc.parametrize("is_large_fleet", [False, True], ids=ids)


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    def is_scaled(item):
        return hasattr(item, "callspec") and item.callspec.params.get("is_large_fleet")

    items[:] = [
        item for item in items if not (is_scaled(item) and item.get_closest_marker("fault_matrix"))
    ]
    for item in filter(is_scaled, items):
        if f"{item.path.name}::{item.name}" not in QUICK_LARGE_FLEET_CASES:
            item.add_marker(pytest.mark.fault_matrix)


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
def is_large_fleet():
    """A test that takes `scaled_code` applies it by itself."""
    return False


@pytest.fixture(scope="session")
def scaled_code(tmp_path_factory):
    return ScaledCode(tmp_path_factory.mktemp("scaled-code"))


@pytest.fixture
async def create_cluster(request, tmp_path, seed, is_large_fleet):
    """An async function that returns a `FaultCluster`, which stops after the test."""
    is_scaled = is_large_fleet or os.environ.get("FAULT_LARGE_FLEET") == "1"
    scaled_code = request.getfixturevalue("scaled_code") if is_scaled else None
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
            cluster = FaultCluster(local, admin, network, seed, scaled_code)
            if scaled_code is not None:
                stack.callback(
                    lambda: print(f"crossed {sorted(cluster.list_crossed_thresholds())}")
                )
            if start:
                cluster.start_nodes(*local.node_names)
                await cluster.wait_until_ready()
            return cluster

        yield create_fault_cluster
