"""Finds the process of a node on this machine."""

import contextlib
import errno
import fcntl
import glob
import os
import re
from pathlib import Path

from protoblend.config.node import (
    NODE_CONFIG_FILE,
    PID_FILE,
    ConfigError,
    NodeConfig,
    NodeFiles,
    load_node_bundle,
    load_toml,
)


def find_node_pid(bundle_directory: Path) -> int | None:
    """Return the pid of the process that runs the bundle's node, also if it is paused.

    A data directory outside the bundle may be that of another node on this machine.
    """
    try:
        bundle = load_node_bundle(bundle_directory)
    except ConfigError:
        # One node's invalid `node.toml` must not prevent starting or stopping the others.
        return _find_directory_user(bundle_directory / NodeFiles().data_directory)
    pid = _find_directory_user(bundle.data_directory)
    is_in_bundle = Path(os.path.realpath(bundle.data_directory)).is_relative_to(bundle.directory)
    return pid if pid is None or is_in_bundle or _is_running_node(pid, bundle.config) else None


def _is_running_node(pid: int, config: NodeConfig) -> bool:
    """Return whether an argument of `pid` is a bundle of the node and cluster of `config`."""
    with contextlib.suppress(OSError):
        for argument in Path(f"/proc/{pid}/cmdline").read_bytes().split(b"\0")[1:-1]:
            # Both links lead into the mount namespace of the process.
            base = f"/proc/{pid}/{'root' if argument.startswith(b'/') else 'cwd'}"
            # Following them needs more rights than a signal does.
            base = base if os.path.exists(base) else ""
            path = Path(f"{base}/{os.fsdecode(argument)}", NODE_CONFIG_FILE)
            with contextlib.suppress(ConfigError):
                other = load_toml(path, NodeConfig)
                return (other.cluster_id, other.node.name) == (config.cluster_id, config.node.name)
    return False


def _find_directory_user(data_directory: Path) -> int | None:
    """The lock proves that a node runs, and the open file that the pid is not a later process's."""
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
