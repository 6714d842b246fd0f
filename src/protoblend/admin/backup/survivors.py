"""Reads the disks of a cluster's aggregators without their nodes, and changes nothing on them."""

import asyncio
import contextlib
import shutil
import tempfile
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

import msgspec

from protoblend.admin.errors import AdminError
from protoblend.commit_log.commands import decode_command
from protoblend.commit_log.interface import CompactedError
from protoblend.commit_log.registry import Registry
from protoblend.commit_log.snapshots import decode_state
from protoblend.commit_log.sqlite_log import SqliteLog
from protoblend.commit_log.state import ClusterState
from protoblend.commit_log.voters import get_majority_size
from protoblend.config.cluster import Cluster
from protoblend.config.node import NODE_CONFIG_FILE, ConfigError, load_node_bundle
from protoblend.protocol.errors import UnavailableError
from protoblend.storage.parts import find_newest_checkpoint
from protoblend.storage.segments import SEGMENT_DIRECTORY, SegmentStore

_LOG_FILE = "commit-log.sqlite"
# A node of any release confirms these only once a majority has stored a checkpoint.
_CHECKPOINTED_ACTIONS = {
    *("sites revoke", "sites rotate", "sites exclude", "sites delete"),
    *("operators remove", "secrets rotate admin"),
}


class Disks(NamedTuple):
    stores: list[SegmentStore]
    # From the newest intact checkpoint and, on a one-node cluster, the log entries after it.
    state: ClusterState | None
    # Whether a majority of the aggregators has an intact last checkpoint.
    is_majority: bool = False
    # The log index of that checkpoint.
    checkpoint_index: int = 0

    def has_every_revocation(self, newest: Registry, recorded_index: int) -> bool:
        """Return whether the disks are sure to hold every confirmed revocation.

        They are old copies if they lack a revocation of `newest`, the cluster's newest known
        registry, or the checkpoint at `recorded_index`, which a majority has stored.
        """
        if self.state is None or not self.is_majority or self.checkpoint_index < recorded_index:
            return False
        later_entries = newest.audit_log[::-1][: newest.revision - self.state.revision]
        return not any(entry.action in _CHECKPOINTED_ACTIONS for entry in later_entries)


def decode_saved_state(snapshot: bytes) -> ClusterState:
    try:
        return decode_state(snapshot)
    except msgspec.DecodeError as error:
        raise AdminError(
            f"this version of protoblend cannot read the saved state: {error}"
        ) from None


def get_change_time(registry: Registry) -> float:
    """Return the Unix time of the last change by an operator, or of the last close if later."""
    times = [entry.time for entry in registry.audit_log[-1:]]
    if isinstance(registry, ClusterState):
        record = registry.open_round.record
        times.append(record.closes_at - record.duration_seconds)
    return max(times, default=0.0)


def read_disks(cluster: Cluster, directories: Sequence[Path], scratch_directory: Path) -> Disks:
    """`directories` are bundles with their data, by default those in `cluster`."""
    stores = _open_stores(cluster, directories)
    found = {name: item for name in stores if (item := find_newest_checkpoint(stores[name]))}
    if not found:
        return Disks(list(stores.values()), None)
    newest_name, (log_index, payload) = max(found.items(), key=lambda pair: pair[1][0])
    state = decode_saved_state(payload)
    if cluster.config.commit_log == "sqlite":
        # SQLite writes to a database that it opens after a crash, so it gets a copy.
        with tempfile.TemporaryDirectory(dir=scratch_directory) as directory:
            for path in stores[newest_name].directory.parent.glob(f"{_LOG_FILE}*"):
                with contextlib.suppress(OSError):
                    shutil.copyfile(path, Path(directory, path.name))
            path = Path(directory, _LOG_FILE)
            asyncio.run(_apply_log(path, cluster.config.cluster_id, state, log_index))
    intact_names = {
        name for name in found if found[name][0] == stores[name].list_numbers("checkpoint")[-1]
    }
    # Either list of aggregators may be out of date. A worker's disk counts in neither.
    is_majority = all(
        len(intact_names & names) >= get_majority_size(len(names))
        for names in ({node.name for node in cluster.aggregators}, set(state.membership.voters))
    )
    return Disks(list(stores.values()), state, is_majority, log_index)


def _open_stores(cluster: Cluster, directories: Sequence[Path]) -> dict[str, SegmentStore]:
    own_directories = (cluster.get_bundle_directory(node.name) for node in cluster.aggregators)
    stores, names = {}, set()
    for directory in directories or [d for d in own_directories if (d / NODE_CONFIG_FILE).exists()]:
        bundle = load_node_bundle(directory)
        if bundle.config.cluster_id != cluster.config.cluster_id:
            raise AdminError(f"{directory} belongs to another cluster than {cluster.directory}")
        if bundle.config.node.name in names:
            raise AdminError(f"{directory} is a second bundle of {bundle.config.node.name}")
        names.add(bundle.config.node.name)
        if (bundle.data_directory / SEGMENT_DIRECTORY).is_dir():
            stores[bundle.config.node.name] = SegmentStore(
                bundle.data_directory / SEGMENT_DIRECTORY
            )
        elif directories:
            raise AdminError(f"{bundle.data_directory} holds no {SEGMENT_DIRECTORY} directory")
    return stores


async def _apply_log(path: Path, cluster_id: str, state: ClusterState, log_index: int) -> None:
    """Apply the entries after `log_index`, up to the first one that is lost or damaged."""
    with (
        contextlib.suppress(ConfigError, UnavailableError, CompactedError, msgspec.DecodeError),
        contextlib.closing(SqliteLog(path, cluster_id)) as log,
    ):
        while (page := await log.read(log_index)).entries:
            for entry in page.entries.values():
                state.apply(decode_command(entry))
            log_index = page.last_index
