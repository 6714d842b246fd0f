"""Finds the process of a node on this machine."""

import contextlib
import errno
import fcntl
import glob
import os
import re
from pathlib import Path

from protoblend.config.node import PID_FILE, ConfigError, NodeFiles, load_node_bundle


def find_node_pid(bundle_directory: Path) -> int | None:
    """Return the pid of the process that runs from the bundle, also if it is paused.

    The lock proves that a node runs, and the open file that the pid is not a later process's.
    """
    try:
        data_directory = load_node_bundle(bundle_directory).data_directory
    except ConfigError:
        # One node's invalid `node.toml` must not prevent starting or stopping the others.
        data_directory = bundle_directory / NodeFiles().data_directory
    try:
        with (data_directory / PID_FILE).open("rb") as file:
            pid = int(file.read())
            # A node that is starting needs the lock, so probe it only if the pid is in use.
            os.kill(pid, 0)
            try:
                fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
            except BlockingIOError:
                if _may_have_open_file(pid, os.fstat(file.fileno())):
                    return pid
                return _find_lock_holder(data_directory / PID_FILE)
    except (FileNotFoundError, ProcessLookupError, PermissionError, ValueError):
        return None
    except OSError as error:
        if error.errno not in (errno.EIO, errno.EBADMSG, errno.EUCLEAN):
            raise
        return _find_lock_holder(data_directory / PID_FILE)
    return None


def _may_have_open_file(pid: int, file_status: os.stat_result) -> bool:
    """Return True also if /proc does not list the descriptors of `pid`."""
    links = glob.glob(f"/proc/{pid}/fd/*")
    for link in links:
        try:
            if os.path.samestat(os.stat(link), file_status):
                return True
        except PermissionError:
            return True
        except OSError:
            continue
    return not links


def _find_lock_holder(path: Path) -> int | None:
    """Return the pid that locks `path` exclusively, without a read of its failed disk."""
    real_path = os.path.realpath(path)
    for link in glob.iglob("/proc/[0-9]*/fd/*"):
        with contextlib.suppress(OSError):
            if os.readlink(link) == real_path:
                details = Path(link.replace("/fd/", "/fdinfo/")).read_text()
                if match := re.search(r"FLOCK +ADVISORY +WRITE +([1-9]\d*)", details):
                    return int(match[1])
    return None


def list_child_pids(node_pid: int) -> list[int]:
    """Return the node's children except etcd, which is the only child of its main thread."""
    pids: list[int] = []
    with contextlib.suppress(OSError):
        for path in Path(f"/proc/{node_pid}/task").glob("*/children"):
            # A thread may have ended meanwhile.
            with contextlib.suppress(OSError):
                if path.parent.name != str(node_pid):
                    pids += map(int, path.read_text().split())
    return pids


def is_process_alive(pid: int) -> bool:
    """Return whether a thread of `pid` still runs. A zombie, which awaits its parent, does not."""
    try:
        status = Path(f"/proc/{pid}/status").read_text()
    except OSError:
        return False
    return "State:\tZ" not in status or "Threads:\t1\n" not in status
