"""`cluster down` signals the pid that `find_node_pid` returns."""

import fcntl
import os
import shutil
import subprocess
import sys

import pytest

from protoblend.admin.processes import find_node_pid
from protoblend.admin.provisioning import bundles
from protoblend.config.node import PID_FILE, NodeFiles
from tests.cluster.test_refused_keys import set_node_options


def test_a_reused_pid_in_a_locked_file_is_not_taken_for_the_node(tmp_path):
    """A starting node has the lock before it replaces the pid of its predecessor."""
    (tmp_path / "data").mkdir()
    path = tmp_path / "data" / PID_FILE
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as other, path.open("w") as file:
        print(other.pid, file=file, flush=True)
        assert find_node_pid(tmp_path) is None
        fcntl.flock(file, fcntl.LOCK_EX)
        assert find_node_pid(tmp_path) == os.getpid()


LOCKING_PROGRAM = """
import fcntl, os, sys
with open(os.environ["PID_PATH"], "w") as file:
    fcntl.flock(file, fcntl.LOCK_EX)
    print(os.getpid(), file=file, flush=True)
    print(flush=True)
    sys.stdin.read()
"""


@pytest.mark.parametrize("is_relative", [False, True])
def test_a_shared_data_directory_identifies_no_other_node(tmp_path, is_relative):
    files = NodeFiles(data_directory=str(tmp_path))
    for name in ("prod", "staging"):
        cluster = bundles.create_cluster(tmp_path / name, ["a", "b", "c"])
        for node in cluster.nodes:
            set_node_options(cluster.get_bundle_directory(node.name), files=files)
    bundle = shutil.copytree(tmp_path / "prod/node1", tmp_path / "bundle")
    with subprocess.Popen(
        [sys.executable, "-c", LOCKING_PROGRAM, "node", "run", "." if is_relative else bundle],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        cwd=bundle,
        env={**os.environ, "PID_PATH": str(tmp_path / PID_FILE)},
    ) as node:
        node.stdout.readline()
        names = "prod/node1", "prod/node3", "staging/node1"
        assert [find_node_pid(tmp_path / name) for name in names] == [node.pid, None, None]
