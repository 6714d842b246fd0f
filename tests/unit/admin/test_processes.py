"""`cluster down` signals the pid that `find_node_pid` returns."""

import fcntl
import os
import subprocess

from protoblend.admin.processes import find_node_pid
from protoblend.config.node import PID_FILE


def test_a_reused_pid_in_a_locked_file_is_not_taken_for_the_node(tmp_path):
    """A starting node has the lock before it replaces the pid of its predecessor."""
    (tmp_path / "data").mkdir()
    path = tmp_path / "data" / PID_FILE
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as other, path.open("w") as file:
        print(other.pid, file=file, flush=True)
        assert find_node_pid(tmp_path) is None
        fcntl.flock(file, fcntl.LOCK_EX)
        assert find_node_pid(tmp_path) == os.getpid()
