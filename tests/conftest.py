"""Fixtures that run real local clusters. A missing etcd fails a test and never skips it."""

import contextlib
import os
import shutil

import pytest

from protoblend.admin.provisioning.launcher import LocalCluster
from tests.support.cluster import create_test_cluster, print_node_logs

# Seeded tests need the same masks in each run and process.
os.environ["PROTOBLEND_MASK_SECRET"] = "tests"


@contextlib.contextmanager
def _open_cluster_factory(request, tmp_path_factory):
    earlier_failure_count = request.session.testsfailed

    def remove_unless_failed(directory):
        if request.session.testsfailed == earlier_failure_count:
            shutil.rmtree(directory, ignore_errors=True)

    with contextlib.ExitStack() as stack:

        def start_cluster(node_count=3, worker_count=0, *, start=True, **options):
            directory = tmp_path_factory.mktemp("cluster")
            stack.callback(remove_unless_failed, directory)
            local = create_test_cluster(directory, node_count, worker_count, **options)
            stack.callback(print_node_logs, local)
            # A new launcher also knows the nodes that the test added.
            stack.callback(lambda: LocalCluster(directory).stop())
            stack.callback(local.stop)
            if start:
                local.start()
                local.wait_until_ready()
            return local

        yield start_cluster


@pytest.fixture
def start_cluster(request, tmp_path_factory):
    """A function that returns a ready `LocalCluster`, which stops after the test.

    `start_cluster(node_count=3, worker_count=0, start=True, node_options=None, **settings)`.
    Rounds close only on request unless `round_interval_seconds` is given.
    """
    with _open_cluster_factory(request, tmp_path_factory) as factory:
        yield factory


@pytest.fixture(scope="module")
def start_module_cluster(request, tmp_path_factory):
    """Like `start_cluster`, for clusters that the tests of one module share."""
    with _open_cluster_factory(request, tmp_path_factory) as factory:
        yield factory


@pytest.fixture(scope="module")
def embedded_cluster(start_module_cluster):
    """One node on the SQLite log, shared by a module."""
    return start_module_cluster(1)


@pytest.fixture(scope="module")
def three_node_cluster(start_module_cluster):
    """Three aggregators on etcd, shared by a module."""
    return start_module_cluster(3)


@pytest.fixture
def new_directory(tmp_path):
    """The path for a restored cluster, which stops after the test."""
    yield tmp_path / "new"
    if (tmp_path / "new").exists():
        local = LocalCluster(tmp_path / "new")
        local.stop()
        print_node_logs(local)
