"""Recovers from the permanent loss of a majority, from the disks of the surviving aggregators."""

import contextlib
import tempfile
import zlib
from collections.abc import Iterator, Sequence
from pathlib import Path

from protoblend.admin.backup.histories import HistoryReader
from protoblend.admin.backup.later_registry import build_later_registry
from protoblend.admin.backup.restoration import (
    RecordBatch,
    Restoration,
    RestoreSource,
    create_restored_cluster,
    require_new_directory,
)
from protoblend.admin.backup.scratch import open_scratch_directory
from protoblend.admin.backup.survivors import get_change_time, read_disks
from protoblend.admin.backup.unfetched_rounds import unseal_unfetched_rounds
from protoblend.admin.errors import AdminError
from protoblend.admin.provisioning.launcher import LocalCluster
from protoblend.config.cluster import Cluster, ClusterConfig
from protoblend.config.node import ABSENT_SITES_FILE
from protoblend.storage.segments import (
    UNREADABLE_FILE_ERRNOS,
    SegmentKey,
    SegmentKind,
    SegmentStore,
)

_RECORDS_PER_BATCH = 1000


def recover_cluster(
    old_cluster: Cluster,
    survivor_directories: Sequence[Path],
    directory: Path,
    config: ClusterConfig | None,
    *,
    trusts_tokens: bool,
    ignored_directories: Sequence[Path] = (),
) -> Restoration:
    """Start a new cluster from every committed log entry and segment that a survivor holds.

    `survivor_directories` are bundles with their data, by default those in `old_cluster`. They
    are only read. Local nodes of the old cluster are stopped.
    """
    require_new_directory(directory)
    with open_scratch_directory(directory.resolve().parent) as scratch_directory:
        disks = read_disks(old_cluster, survivor_directories, scratch_directory)
        if disks.state is None:
            reason = (
                "no surviving disk holds an intact checkpoint; copy a surviving aggregator's "
                "bundle with its data to this machine and pass it with --from, or run "
                "`protoblend restore`"
            )
            raise AdminError(". ".join([reason, *disks.log_failures]))
        reader = HistoryReader(scratch_directory, ignored_directories)
        reader.read_named_cluster(old_cluster, disks)
        later = build_later_registry(reader)
        if not trusts_tokens:
            later.require_every_change(
                "these disks may have missed revocations and rotations, so revoked tokens could "
                "work again; add more bundles with --from",
                "--trust-survivor-tokens",
            )
        LocalCluster(old_cluster.directory).stop()
        saved_at, failures = get_change_time(disks.state), list(disks.log_failures)
        failures += unseal_unfetched_rounds(disks.state, disks)
        batches = _merge_segments(disks.stores, scratch_directory, failures)
        source = RestoreSource(
            disks.state,
            saved_at,
            batches,
            later,
            has_open_round=True,
            survivor_directories=tuple(survivor_directories),
            absent_sites=_read_absent_sites(disks.stores),
        )
        restoration = create_restored_cluster(source, directory, config, scratch_directory)
        restoration.notes.extend(failures)
        return restoration


def _read_absent_sites(stores: Sequence[SegmentStore]) -> bytes | None:
    """Return the largest intact file of the disks with the newest checkpoint."""
    files = []
    for store in stores:
        with contextlib.suppress(OSError, zlib.error):
            content = (store.directory.parent / ABSENT_SITES_FILE).read_bytes()
            size_bytes = len(zlib.decompress(content))
            files.append((store.list_numbers("checkpoint")[-1:], size_bytes, content))
    return max(files)[-1] if files else None


def _merge_segments(
    stores: Sequence[SegmentStore], scratch_directory: Path, failures: list[str]
) -> Iterator[RecordBatch]:
    """Appends a sentence to `failures` for each file that cannot be read completely."""
    kinds: list[SegmentKind] = ["manifest", "manifest-copy", "uploads"]
    for key in [key for kind in kinds for key in _list_keys(stores, kind)]:
        copied_digests: set[bytes] = set()
        for store in stores:
            try:
                yield from _read_new_records(store, key, copied_digests)
            except OSError as error:
                if error.errno not in UNREADABLE_FILE_ERRNOS:
                    raise
                failures.append(
                    f"Cannot read all of {key.number}.{key.kind} in {store.directory}: "
                    f"{error.strerror}."
                )
                with tempfile.TemporaryDirectory(dir=scratch_directory) as directory:
                    store.copy_readable_blocks(key, copy := SegmentStore(Path(directory)))
                    yield from _read_new_records(copy, key, copied_digests)


def _read_new_records(
    store: SegmentStore, key: SegmentKey, copied_digests: set[bytes]
) -> Iterator[RecordBatch]:
    digests = list(store.list_digests(key) - copied_digests)
    for start in range(0, len(digests), _RECORDS_PER_BATCH):
        records = store.read(key, digests[start : start + _RECORDS_PER_BATCH])
        copied_digests.update(records)
        yield key, records


def _list_keys(stores: Sequence[SegmentStore], kind: SegmentKind) -> list[SegmentKey]:
    numbers = {number for store in stores for number in store.list_numbers(kind)}
    return [SegmentKey(kind, number) for number in sorted(numbers)]
