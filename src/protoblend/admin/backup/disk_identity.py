"""Decides whether a data directory is a cluster's own. See journal/restore-state-rules.md.

On the operator's machine, a bundle's `data_directory` may hold any other cluster's data.
"""

import contextlib
import shutil
import sqlite3
import tempfile
from collections.abc import Iterator
from pathlib import Path

from protoblend.admin.backup.lineage import is_relatives_round, list_sibling_first_rounds
from protoblend.config.cluster import Cluster
from protoblend.config.node import ADMIN_VERIFIER_FILE, NodeBundle
from protoblend.control.membership.disk.history import read_restored_round
from protoblend.control.state.joins import is_token_withdrawn
from protoblend.control.state.machine import ClusterState
from protoblend.protocol.tokens import compute_verifier

LOG_FILE = "commit-log.sqlite"


@contextlib.contextmanager
def copy_sqlite_log(
    data_directory: Path, scratch_directory: Path, failures: list[str]
) -> Iterator[Path]:
    """Yield the path of a copy, because SQLite writes to a database that it opens after a crash.

    Appends a sentence to `failures` for each file that cannot be read.
    """
    with tempfile.TemporaryDirectory(dir=scratch_directory) as directory:
        for path in data_directory.glob(f"{LOG_FILE}*"):
            try:
                shutil.copyfile(path, Path(directory, path.name))
            except OSError as error:
                failures.append(f"Cannot read {path}: {error.strerror}.")
        yield Path(directory, LOG_FILE)


def read_log_cluster_id(data_directory: Path, scratch_directory: Path) -> str | None:
    """Return None if the directory has no intact SQLite log of format version 2 or later."""
    with (
        contextlib.suppress(sqlite3.Error, UnicodeDecodeError),
        copy_sqlite_log(data_directory, scratch_directory, []) as path,
        contextlib.closing(sqlite3.connect(path)) as connection,
    ):
        for (cluster_id,) in connection.execute("SELECT cluster_id FROM cluster"):
            return str(cluster_id)
    return None


def is_own_state(
    cluster: Cluster, bundle: NodeBundle, data_directory: Path, state: ClusterState
) -> bool:
    """Identify a disk without a readable `cluster_id` by the `state` of its checkpoint."""
    # A related cluster has the same admin token and may have the same address.
    if is_relatives_round(cluster, state.round):
        return False
    # The rounds of two restores of one cluster overlap, but their first states differ.
    if read_restored_round(data_directory) in list_sibling_first_rounds(cluster):
        return False
    verifiers = {compute_verifier(cluster.admin_token.encode())}
    with contextlib.suppress(OSError, ValueError):
        verifiers.add(bytes.fromhex((bundle.directory / ADMIN_VERIFIER_FILE).read_text()))
    if any(item.verifier in verifiers for item in state.operators.values()) or any(
        is_token_withdrawn(state, verifier) for verifier in verifiers if verifier
    ):
        return True
    if state.operators and not data_directory.is_relative_to(bundle.directory):
        return False
    # No token is recorded yet, or a replaced admin token may have left no hash.
    endpoints = {(node.host, node.port) for node in cluster.nodes}
    addresses = (voter.address for voter in state.membership.voters.values())
    return any((item.host, item.port) in endpoints for item in addresses)
