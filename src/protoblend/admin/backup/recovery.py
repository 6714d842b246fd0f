"""Recovers from the permanent loss of a majority, from the disks of the surviving aggregators."""

from collections.abc import Iterator, Sequence
from pathlib import Path

from protoblend.admin.backup.later_registry import record_successor
from protoblend.admin.backup.restoration import (
    RecordBatch,
    Restoration,
    create_restored_cluster,
    require_new_directory,
)
from protoblend.admin.backup.survivors import has_every_revocation, open_stores, read_newest_state
from protoblend.admin.client.saved_registry import load_saved_registry
from protoblend.admin.errors import AdminError
from protoblend.admin.provisioning.launcher import LocalCluster
from protoblend.config.cluster import Cluster, ClusterConfig
from protoblend.storage.segments import SegmentKey, SegmentKind, SegmentStore

_RECORDS_PER_BATCH = 1000


def recover_cluster(
    old_cluster: Cluster,
    survivor_directories: Sequence[Path],
    directory: Path,
    config: ClusterConfig | None,
    *,
    trusts_tokens: bool,
) -> Restoration:
    """Start a new cluster from the newest checkpoint and every segment that a survivor holds.

    `survivor_directories` are bundles with their data, by default those in `old_cluster`. They
    are only read. Local nodes of the old cluster are stopped.
    """
    require_new_directory(directory)
    stores = open_stores(old_cluster, survivor_directories)
    if (saved := read_newest_state(stores)) is None:
        raise AdminError(
            "no surviving disk holds an intact checkpoint; copy a surviving aggregator's bundle "
            "with its data to this machine and pass it with --from, or run `protoblend restore`"
        )
    # A survivor that was cut off has missed later revocations.
    registry = load_saved_registry(old_cluster.directory)
    if registry is not None and registry.get_age_order() > saved.state.get_age_order():
        saved.state.adopt_registry(registry)
    if not trusts_tokens and not has_every_revocation(old_cluster, stores, saved.state):
        raise AdminError(
            "these disks may have missed revocations and rotations, so revoked tokens "
            "could work again; add more bundles with --from, or pass --trust-survivor-tokens and "
            "repeat those changes"
        )
    LocalCluster(old_cluster.directory).stop()
    restoration = create_restored_cluster(
        old_cluster, saved, _merge_segments(stores), directory, config
    )
    record_successor(old_cluster, restoration.cluster.directory, saved.state)
    return restoration


def _merge_segments(stores: Sequence[SegmentStore]) -> Iterator[RecordBatch]:
    kinds: list[SegmentKind] = ["manifest", "manifest-copy", "uploads"]
    for key in [key for kind in kinds for key in _list_keys(stores, kind)]:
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
