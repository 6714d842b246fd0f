"""Recovers from the permanent loss of a majority, from the disks of the surviving aggregators."""

from collections.abc import Iterator, Sequence
from pathlib import Path

from protoblend.admin.backup.restoration import (
    RecordBatch,
    Restoration,
    create_restored_cluster,
    require_new_directory,
)
from protoblend.admin.errors import AdminError
from protoblend.admin.provisioning.launcher import LocalCluster
from protoblend.config.cluster import Cluster, ClusterConfig
from protoblend.config.node import NODE_CONFIG_FILE, load_node_bundle
from protoblend.storage.segments import SEGMENT_DIRECTORY, SegmentKey, SegmentKind, SegmentStore

_RECORDS_PER_BATCH = 1000


def recover_cluster(
    old_cluster: Cluster,
    survivor_directories: Sequence[Path],
    directory: Path,
    config: ClusterConfig | None,
) -> Restoration:
    """Start a new cluster from the newest checkpoint and every segment that a survivor holds.

    `survivor_directories` are bundles with their data, by default those in `old_cluster`. They
    are only read. Local nodes of the old cluster are stopped.
    """
    require_new_directory(directory)
    stores = _open_stores(old_cluster, survivor_directories)
    snapshot, checkpoint_time = _read_newest_checkpoint(stores)
    LocalCluster(old_cluster.directory).stop()
    return create_restored_cluster(
        old_cluster, snapshot, checkpoint_time, _merge_segments(stores), directory, config
    )


def _open_stores(cluster: Cluster, directories: Sequence[Path]) -> list[SegmentStore]:
    own_directories = (cluster.get_bundle_directory(node.name) for node in cluster.aggregators)
    stores = []
    for directory in directories or [d for d in own_directories if (d / NODE_CONFIG_FILE).exists()]:
        bundle = load_node_bundle(directory)
        if bundle.config.cluster_id != cluster.config.cluster_id:
            raise AdminError(f"{directory} belongs to another cluster than {cluster.directory}")
        if (bundle.data_directory / SEGMENT_DIRECTORY).is_dir():
            stores.append(SegmentStore(bundle.data_directory / SEGMENT_DIRECTORY))
        elif directories:
            raise AdminError(f"{bundle.data_directory} holds no {SEGMENT_DIRECTORY} directory")
    return stores


def _read_newest_checkpoint(stores: Sequence[SegmentStore]) -> tuple[bytes, float]:
    for key in reversed(_list_keys(stores, "checkpoint")):
        for store in stores:
            version = store.get_version(key)
            for payload in store.read(key, store.list_digests(key)).values():
                return payload, (version[2] / 1e9 if version else 0.0)
    raise AdminError(
        "no surviving disk holds an intact checkpoint; copy a surviving aggregator's bundle with "
        "its data to this machine and pass it with --from, or run `protoblend restore`"
    )


def _merge_segments(stores: Sequence[SegmentStore]) -> Iterator[RecordBatch]:
    for key in _list_keys(stores, "manifest") + _list_keys(stores, "uploads"):
        copied_digests: set[bytes] = set()
        for store in stores:
            digests = list(store.list_digests(key) - copied_digests)
            for start in range(0, len(digests), _RECORDS_PER_BATCH):
                records = store.read(key, digests[start : start + _RECORDS_PER_BATCH])
                copied_digests.update(records)
                yield key, records


def _list_keys(stores: Sequence[SegmentStore], kind: SegmentKind) -> list[SegmentKey]:
    numbers = {number for store in stores for number in store.list_numbers(kind)}
    return [SegmentKey(kind, number) for number in sorted(numbers)]
