"""Reads the disks of a cluster's aggregators without their nodes."""

from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

import msgspec

from protoblend.admin.errors import AdminError
from protoblend.commit_log.registry import Registry
from protoblend.commit_log.snapshots import decode_state
from protoblend.commit_log.state import ClusterState
from protoblend.commit_log.voters import get_majority_size
from protoblend.config.cluster import Cluster
from protoblend.config.node import NODE_CONFIG_FILE, load_node_bundle
from protoblend.storage.parts import find_newest_checkpoint
from protoblend.storage.segments import SEGMENT_DIRECTORY, SegmentKey, SegmentStore

# A node confirms these only once a majority has stored a checkpoint.
_CHECKPOINTED_ACTIONS = {
    *("sites revoke", "sites rotate", "sites exclude", "sites delete"),
    *("operators remove", "secrets rotate admin"),
}


class SavedState(NamedTuple):
    state: ClusterState
    # In Unix seconds.
    saved_at: float


def decode_saved_state(snapshot: bytes, saved_at: float) -> SavedState:
    try:
        return SavedState(decode_state(snapshot), saved_at)
    except msgspec.DecodeError as error:
        raise AdminError(
            f"this version of protoblend cannot read the saved state: {error}"
        ) from None


def open_stores(cluster: Cluster, directories: Sequence[Path]) -> list[SegmentStore]:
    """`directories` are bundles with their data, by default those in `cluster`."""
    own_directories = (cluster.get_bundle_directory(node.name) for node in cluster.aggregators)
    stores, names = [], set()
    for directory in directories or [d for d in own_directories if (d / NODE_CONFIG_FILE).exists()]:
        bundle = load_node_bundle(directory)
        if bundle.config.cluster_id != cluster.config.cluster_id:
            raise AdminError(f"{directory} belongs to another cluster than {cluster.directory}")
        if bundle.config.node.name in names:
            raise AdminError(f"{directory} is a second bundle of {bundle.config.node.name}")
        names.add(bundle.config.node.name)
        if (bundle.data_directory / SEGMENT_DIRECTORY).is_dir():
            stores.append(SegmentStore(bundle.data_directory / SEGMENT_DIRECTORY))
        elif directories:
            raise AdminError(f"{bundle.data_directory} holds no {SEGMENT_DIRECTORY} directory")
    return stores


def read_newest_state(stores: Sequence[SegmentStore]) -> SavedState | None:
    """Return the newest intact checkpoint in `stores`."""
    found = [(item, store) for store in stores if (item := find_newest_checkpoint(store))]
    if not found:
        return None
    (index, payload), store = max(found, key=lambda pair: pair[0][0])
    version = store.get_version(SegmentKey("checkpoint", index))
    return decode_saved_state(payload, version[2] / 1e9 if version else 0.0)


def has_every_revocation(
    cluster: Cluster, stores: Sequence[SegmentStore], newest: Registry
) -> bool:
    """Return whether `stores` are sure to hold every confirmed revocation.

    A disk whose last checkpoint is damaged does not count toward the majority. Disks that lack a
    revocation of `newest`, the newest registry from any source, are old copies.
    """
    revisions = [
        decode_saved_state(found[1], 0.0).state.revision
        for store in stores
        if (found := find_newest_checkpoint(store))
        and found[0] == store.list_numbers("checkpoint")[-1]
    ]
    if len(revisions) < get_majority_size(len(cluster.aggregators)):
        return False
    later_entries = newest.audit_log[::-1][: newest.revision - max(revisions)]
    return not any(entry.action in _CHECKPOINTED_ACTIONS for entry in later_entries)
