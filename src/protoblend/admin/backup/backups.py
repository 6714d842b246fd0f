"""Backs up a running cluster into one file, and restores that file.

Besides the retained rounds, a backup holds the `snapshot` of the cluster's state and, under
`cluster/`, the cluster directory without its data. So it is as secret as that directory.
"""

import functools
import tempfile
import time
import zipfile
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from protoblend.admin import archives
from protoblend.admin.backup.download import RoundDownload
from protoblend.admin.backup.later_registry import (
    LaterRegistry,
    find_later_registry,
    follow_successors,
    record_successor,
)
from protoblend.admin.backup.restoration import (
    RecordBatch,
    Restoration,
    create_restored_cluster,
    require_new_directory,
)
from protoblend.admin.backup.survivors import decode_saved_state
from protoblend.admin.client.api import AdminClient
from protoblend.admin.errors import AdminError
from protoblend.admin.provisioning.bundles import list_identity_files
from protoblend.commit_log.registry import Registry
from protoblend.commit_log.snapshots import encode_state
from protoblend.commit_log.state import ClusterState
from protoblend.config.cluster import (
    CA_KEY_FILE,
    CLUSTER_CONFIG_FILE,
    DEFAULT_FILES,
    Cluster,
    ClusterConfig,
    load_cluster,
)
from protoblend.config.node import NODE_CONFIG_FILE
from protoblend.protocol.uploads import compute_digest
from protoblend.storage.parts import split_payload
from protoblend.storage.segments import SegmentKey

_SNAPSHOT_MEMBER = "snapshot"
_CLUSTER_PREFIX = "cluster/"


class Backup(NamedTuple):
    closed_round_count: int
    # Rounds whose receipts no aggregator holds.
    lost_rounds: list[int]
    # The sites with an upload that no aggregator holds, by round.
    lost_uploads: dict[int, list[str]]


class RestoreOptions(NamedTuple):
    # The new addresses, or None for the old ones.
    config: ClusterConfig | None = None
    # The old cluster's directory, or None for the one that the backup was made from.
    cluster_directory: Path | None = None
    trusts_backup_tokens: bool = False
    skips_damage: bool = False


async def create_backup(client: AdminClient, path: Path) -> Backup:
    """Write a backup to `path` while the cluster runs. It leaves out only what is lost."""
    cluster = client.cluster
    with archives.create_archive(path, "backup", cluster) as archive:
        for name in _list_cluster_files(cluster):
            archive.writestr(_CLUSTER_PREFIX + name, (cluster.directory / name).read_bytes())
        state = decode_saved_state(await client.get_snapshot(), time.time()).state
        download = RoundDownload(client, archive, state)
        await download.copy_rounds()
        # A round that expired during the backup is not reported as lost.
        states = {summary.round: summary.state for summary in await client.list_rounds()}
        lost_uploads = {}
        for number, site_ids in download.lost_uploads.items():
            if states.get(number) == "closed":
                lost_uploads[number] = site_ids
            else:
                state.oldest_upload_round = max(state.oldest_upload_round, number + 1)
        archive.writestr(_SNAPSHOT_MEMBER, encode_state(state))
    return Backup(
        len(state.closed_rounds.keys() - download.lost_rounds),
        [number for number in download.lost_rounds if number in states],
        lost_uploads,
    )


def restore_backup(
    path: Path, directory: Path, options: RestoreOptions
) -> tuple[Restoration, LaterRegistry]:
    """Create the cluster `directory` from a backup. Also return where its credentials are from."""
    require_new_directory(directory)
    with (
        archives.open_archive(path, "backup") as (archive, header),
        tempfile.TemporaryDirectory() as scratch_directory,
    ):
        names = [name for name in archive.namelist() if name.startswith(_CLUSTER_PREFIX)]
        archive.extractall(scratch_directory, names)
        old_cluster = load_cluster(Path(scratch_directory, _CLUSTER_PREFIX))
        saved = decode_saved_state(archive.read(_SNAPSHOT_MEMBER), header.created_at)
        later = _find_credentials(old_cluster, saved.state, header.cluster_directory, options)
        saved.state.adopt_registry(later.registry)
        old_cluster = later.cluster
        batches = _read_records(archive, saved.state, options.skips_damage)
        restoration = create_restored_cluster(
            old_cluster, saved, batches, directory, options.config
        )
        record_successor(old_cluster, restoration.cluster.directory, saved.state)
        return restoration, later


def _find_credentials(
    backup_cluster: Cluster, backup: Registry, origin: str | None, options: RestoreOptions
) -> LaterRegistry:
    """Raises `AdminError` unless all later changes are found, or the backup is to be trusted."""
    if options.cluster_directory is not None:
        cluster = load_cluster(options.cluster_directory)
        if not _is_related(cluster, backup_cluster):
            raise AdminError(f"{cluster.directory} is not the cluster that the backup was made of")
        later = follow_successors(cluster, backup, is_chosen=True)
    elif (
        origin is not None
        and Path(origin, CLUSTER_CONFIG_FILE).exists()
        and _is_related(cluster := load_cluster(origin), backup_cluster)
    ):
        later = follow_successors(cluster, backup)
    else:
        # The backup's copy of the directory has no later registry, so only a running cluster can
        # supply one.
        later = find_later_registry(backup_cluster, backup)
    if later.source is None and not options.trusts_backup_tokens:
        raise AdminError(
            "cannot find every revocation and rotation that was made after the backup, so "
            "revoked tokens could work again; pass as --cluster the directory of the cluster that "
            "sites used last, with data/ from a majority of its aggregators in their bundles, or "
            "pass --trust-backup-tokens and repeat those changes"
        )
    return later


def _is_related(cluster: Cluster, other: Cluster) -> bool:
    """A restored cluster has a new `cluster_id`, but the same CA."""
    authorities = {(item.directory / CA_KEY_FILE).read_bytes() for item in (cluster, other)}
    return cluster.config.cluster_id == other.config.cluster_id or len(authorities) == 1


def _list_cluster_files(cluster: Cluster) -> list[str]:
    bundle_files = [
        f"{node.name}/{name}"
        for node in cluster.nodes
        for name in (NODE_CONFIG_FILE, DEFAULT_FILES.server_certificate, DEFAULT_FILES.server_key)
    ]
    names = [
        CLUSTER_CONFIG_FILE,
        *list_identity_files(cluster),
        cluster.config.trusted_certificates,
    ]
    names += [name for name in bundle_files if (cluster.directory / name).exists()]
    return list(dict.fromkeys(names))


def _read_records(
    archive: zipfile.ZipFile, state: ClusterState, skips_damage: bool
) -> Iterator[RecordBatch]:
    readers = [
        (key, functools.partial(archives.read_records, archive, name))
        for key, name in archives.list_record_members(archive)
    ] + [
        (SegmentKey("manifest", number), functools.partial(_read_manifest, archive, state, number))
        for number in archives.list_archived_rounds(archive)
    ]
    for key, read_member in readers:
        try:
            records = read_member()
        except archives.DAMAGE_ERRORS as error:
            if skips_damage:
                continue
            raise AdminError(
                f"{archive.filename} is not an intact backup: {error}; --skip-damaged restores "
                "every round that is intact"
            ) from None
        yield key, records


def _read_manifest(
    archive: zipfile.ZipFile, state: ClusterState, round_number: int
) -> dict[bytes, bytes]:
    """Return the records of a manifest in a backup of format version 1."""
    content = archive.read(f"rounds/{round_number}/manifest")
    closed_round, digest = state.closed_rounds.get(round_number), compute_digest(content)
    # A large manifest is in parts, unless it was sealed at feature level 1.
    if closed_round and closed_round.manifest_digest != digest:
        return split_payload(content)
    return {digest: content}
