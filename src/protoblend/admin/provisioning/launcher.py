"""Runs every node of a cluster as a process on this machine."""

import contextlib
import http.client
import os
import signal
import subprocess
import sys
import time
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Any, Self

from protoblend.admin.client.tls import create_client_context
from protoblend.admin.errors import AdminError
from protoblend.admin.processes import (
    find_node_pid,
    is_process_alive,
    list_child_pids,
)
from protoblend.admin.provisioning.bundles import create_cluster
from protoblend.admin.provisioning.ports import is_listening
from protoblend.config.cluster import Cluster, load_cluster
from protoblend.config.node import LOG_FILE_VARIABLE
from protoblend.protocol.errors import decode_problem
from protoblend.protocol.rounds import RoundSettings
from protoblend.replication.voters import get_majority_size

READY_TIMEOUT_SECONDS = 180.0
STOP_TIMEOUT_SECONDS = 20.0
# A new cluster is not ready until every aggregator has started once.
_PARTIAL_READY_TIMEOUT_SECONDS = 30.0
_PORT_RELEASE_SECONDS = 3.0
_POLL_INTERVAL_SECONDS = 0.05


class _NodeExitedError(AdminError):
    def __init__(self, name: str, detail: str) -> None:
        super().__init__(f"{name} is not running; {detail}")
        self.name = name


class LocalCluster:
    """Starts and stops the nodes in a cluster directory, whoever started them.

    Every method blocks. As a context manager it starts the cluster, waits until it is ready,
    and stops it at the end. A node that exits is not restarted.
    """

    def __init__(self, directory: Path) -> None:
        self.cluster: Cluster = load_cluster(directory)
        self._children: dict[str, subprocess.Popen[bytes]] = {}

    @classmethod
    def create(
        cls,
        directory: Path,
        node_count: int = 3,
        worker_count: int = 0,
        settings: RoundSettings | None = None,
        node_options: Mapping[str, Any] | None = None,
    ) -> Self:
        """Write a new cluster directory. `node_options` overrides fields of `NodeConfig`."""
        hosts, worker_hosts = [None] * node_count, [None] * worker_count
        create_cluster(directory, hosts, worker_hosts, settings, node_options)
        return cls(directory)

    def __enter__(self) -> Self:
        try:
            self.start()
            self.wait_until_ready()
        except BaseException:
            self.stop()
            raise
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.stop()

    @property
    def directory(self) -> Path:
        return self.cluster.directory

    @property
    def node_names(self) -> list[str]:
        return [node.name for node in self.cluster.nodes]

    def get_log_path(self, name: str) -> Path:
        return self.directory / "logs" / f"{name}.log"

    def get_pid(self, name: str) -> int | None:
        """Return the node's pid, or None if it is not running."""
        child = self._children.get(name)
        if child is not None and child.poll() is None:
            return child.pid
        return find_node_pid(self.cluster.get_bundle_directory(name))

    def get_exit_status(self, name: str) -> int | None:
        """Return the status of a node that this object started, if it has ended by itself."""
        child = self._children.get(name)
        return None if child is None else child.poll()

    def start(self) -> list[str]:
        """Start the nodes that are not running, and return their names."""
        return [name for name in self.node_names if self.start_node(name)]

    def start_majority(self) -> list[str]:
        """Start every node that can start, wait for them, and return what has failed.

        Raises `AdminError` unless a majority of the aggregators runs.
        """
        names, failures = [], []
        for name in self.node_names:
            try:
                self.start_node(name)
                names.append(name)
            except AdminError as error:
                failures.append(str(error))
        aggregator_names = {node.name for node in self.cluster.aggregators}
        while len(aggregator_names.intersection(names)) >= get_majority_size(len(aggregator_names)):
            timeout_seconds = _PARTIAL_READY_TIMEOUT_SECONDS if failures else READY_TIMEOUT_SECONDS
            try:
                self.wait_until_ready(names, timeout_seconds)
            except _NodeExitedError as error:
                failures.append(str(error))
                names.remove(error.name)
                continue
            except AdminError as error:
                failures.append(str(error))
            return failures
        raise AdminError("; ".join(failures))

    def start_node(self, name: str, environment: Mapping[str, str] | None = None) -> bool:
        """Start the node with extra `environment` variables. Return False if it already runs."""
        node, bundle_directory = (
            self.cluster.get_node(name),
            self.cluster.get_bundle_directory(name),
        )
        if self.get_pid(name) is not None:
            return False
        # The other process's `/readyz` could pass for this node's. A killed one needs a moment.
        deadline = time.monotonic() + _PORT_RELEASE_SECONDS
        while is_listening(node.host, node.port):
            if time.monotonic() > deadline:
                raise AdminError(
                    f"cannot start {name}: another process listens on port {node.port}"
                )
            time.sleep(_POLL_INTERVAL_SECONDS)
        self.get_log_path(name).parent.mkdir(mode=0o700, exist_ok=True)
        with self.get_log_path(name).open("ab") as log_file:
            self._children[name] = subprocess.Popen(
                [sys.executable, "-P", "-m", "protoblend.cli", "node", "run", bundle_directory],
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
                env={
                    **os.environ,
                    LOG_FILE_VARIABLE: str(self.get_log_path(name)),
                    **(environment or {}),
                },
                start_new_session=True,
            )
        return True

    def wait_until_ready(
        self, names: Iterable[str] | None = None, timeout_seconds: float = READY_TIMEOUT_SECONDS
    ) -> None:
        """Wait for `/readyz` of `names`: by default, of every node that was not stopped."""
        if names is None:
            names = [n for n in self.node_names if n in self._children or self.get_pid(n)]
        pending_names = list(names) or self.node_names
        deadline = time.monotonic() + timeout_seconds
        while pending_names := [name for name in pending_names if not self.is_ready(name)]:
            for name in pending_names:
                if self.get_pid(name) is None:
                    raise _NodeExitedError(name, self._describe_log(name))
            if time.monotonic() > deadline:
                name = pending_names[0]
                raise AdminError(
                    f"{', '.join(pending_names)} not ready after {timeout_seconds:g} s; "
                    f"{name}: {self._find_unready_reason(name)}; {self._describe_log(name)}"
                )
            time.sleep(2 * _POLL_INTERVAL_SECONDS)

    def is_ready(self, name: str) -> bool:
        return self._find_unready_reason(name) is None

    def _find_unready_reason(self, name: str) -> str | None:
        node = self.cluster.get_node(name)
        context = create_client_context(self.cluster)
        # The operator's own certificate may be for the public name alone.
        context.check_hostname = False
        connection = http.client.HTTPSConnection(node.host, node.port, timeout=2, context=context)
        try:
            connection.request("GET", "/readyz")
            response = connection.getresponse()
            if response.status == 200:
                return None
            problem = decode_problem(response.read())
            return problem.detail if problem else f"/readyz answers {response.status}"
        except (OSError, http.client.HTTPException) as error:
            return f"no answer to /readyz ({error})"
        finally:
            connection.close()

    def signal_node(self, name: str, signal_number: int) -> None:
        """Send a signal, such as SIGSTOP or SIGCONT, to a running node and its front ends."""
        if (node_pid := self.get_pid(name)) is not None:
            for pid in (node_pid, *list_child_pids(node_pid)):
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, signal_number)

    def kill_node(self, name: str) -> None:
        """End the node with SIGKILL and wait until it is gone."""
        pid = self.get_pid(name)
        self.signal_node(name, signal.SIGKILL)
        if not self._wait_for_exit(name, pid, time.monotonic() + STOP_TIMEOUT_SECONDS):
            raise AdminError(f"{name} (pid {pid}) did not exit after SIGKILL")
        self._children.pop(name, None)

    def stop(self, names: Iterable[str] | None = None) -> list[str]:
        """Stop `names` (default: every node), also if paused. Return those that were running."""
        names = [*self.node_names, *self._children] if names is None else names
        pids = {name: self.get_pid(name) for name in names}
        for name in pids:
            self.signal_node(name, signal.SIGTERM)
            self.signal_node(name, signal.SIGCONT)
        deadline = time.monotonic() + STOP_TIMEOUT_SECONDS
        for name, pid in pids.items():
            self._wait_for_exit(name, pid, deadline)
            self.kill_node(name)
        return [name for name, pid in pids.items() if pid is not None]

    def _wait_for_exit(self, name: str, pid: int | None, deadline: float) -> bool:
        """A node releases its lock before its ports, so wait for the process as well."""
        while self.get_pid(name) is not None or (pid is not None and is_process_alive(pid)):
            if time.monotonic() > deadline:
                return False
            time.sleep(_POLL_INTERVAL_SECONDS)
        return True

    def _describe_log(self, name: str) -> str:
        path = self.get_log_path(name)
        if not path.exists():
            return f"it has no log at {path}"
        with path.open("rb") as file:
            file.seek(max(path.stat().st_size - 2000, 0))
            last_line = file.read().decode(errors="replace").rstrip().rpartition("\n")[2]
        return f"{path} ends with: {last_line}"
