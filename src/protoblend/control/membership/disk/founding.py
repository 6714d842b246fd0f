"""Decides whether an empty data directory may found its cluster. Blocking.

An emptied disk looks like one that was never used, and `node.toml` lists the aggregators of the
time when it was written. So the bundle records that the cluster has run, and which state it founds.
"""

import hashlib
import os

from protoblend.config.node import NEW_CLUSTER_FILE, RESTORE_FILE, STARTED_FILE, NodeBundle
from protoblend.control.membership.disk.history import delete_restore_snapshot
from protoblend.runtime.files import PUBLIC_MODE, is_path_present, write_file


class Founding:
    def __init__(self, bundle: NodeBundle) -> None:
        self._bundle = bundle
        self._marker_path = bundle.directory / STARTED_FILE
        self._permit_path = bundle.data_directory / NEW_CLUSTER_FILE
        self._snapshot_path = bundle.data_directory / RESTORE_FILE

    def has_started(self) -> bool:
        path = self._marker_path
        return (
            is_path_present(path)
            and path.read_bytes().strip() == self._bundle.config.cluster_id.encode()
        )

    def has_snapshot(self) -> bool:
        return is_path_present(self._snapshot_path)

    def find_obstacle(self) -> str | None:
        """Return why this node must not store the cluster's first state, or None if it may."""
        directory, digest = self._bundle.data_directory, self._bundle.config.snapshot_digest
        if self.has_started():
            return (
                f"this node's cluster has run before, but {directory} holds no commit log; mount "
                f"its disk, run `protoblend restore`, or delete {self._marker_path} on every node "
                "to begin again without data"
            )
        if digest is not None and not (
            self.has_snapshot()
            and hashlib.sha256(self._snapshot_path.read_bytes()).hexdigest() == digest
        ):
            return (
                f"this cluster was restored, but {self._snapshot_path} is missing or damaged; "
                "copy the data directory that `protoblend restore` wrote"
            )
        is_permitted = self.has_snapshot() or self._permit_path.exists()
        if not is_permitted and not os.access(self._bundle.directory, os.W_OK):
            return (
                f"{directory} is empty, and the read-only bundle cannot record whether the cluster "
                f"has run before; mount the disk or, for a new cluster, create {self._permit_path}"
            )
        return None

    def record_start(self) -> None:
        """Call this once the commit log holds the first state."""
        if os.access(self._bundle.directory, os.W_OK) and not self.has_started():
            write_file(self._marker_path, self._bundle.config.cluster_id.encode(), PUBLIC_MODE)
        self._permit_path.unlink(missing_ok=True)
        delete_restore_snapshot(self._bundle.data_directory)
