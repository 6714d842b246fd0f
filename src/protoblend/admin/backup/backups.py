"""Backs up a running cluster into one file, and restores that file.

Besides the retained rounds, a backup holds the `snapshot` of the cluster's state and, under
`cluster/`, the cluster directory without its data. So it is as secret as that directory.
"""

import tempfile
import zipfile
from collections.abc import Iterator
from pathlib import Path

import msgspec

from protoblend.admin import archives
from protoblend.admin.backup.restoration import RecordBatch, Restoration, create_restored_cluster
from protoblend.admin.client.api import AdminClient
from protoblend.admin.provisioning.bundles import list_identity_files
from protoblend.config.cluster import (
    CLUSTER_CONFIG_FILE,
    DEFAULT_FILES,
    Cluster,
    ClusterConfig,
    load_cluster,
)
from protoblend.config.node import NODE_CONFIG_FILE
from protoblend.protocol.errors import ErrorCode, ProblemError
from protoblend.protocol.uploads import compute_digest
from protoblend.storage.segments import SegmentKey

_SNAPSHOT_MEMBER = "snapshot"
_CLUSTER_PREFIX = "cluster/"
_EXPIRY_CODES = (ErrorCode.RECEIPT_EXPIRED, ErrorCode.BLEND_EXPIRED)


async def create_backup(client: AdminClient, path: Path) -> int:
    """Write a backup to `path` while the cluster runs. Return the number of closed rounds in it."""
    cluster, round_count = client.cluster, 0
    with archives.create_archive(path, "backup", cluster.config.cluster_id) as archive:
        for name in _list_cluster_files(cluster):
            archive.writestr(_CLUSTER_PREFIX + name, (cluster.directory / name).read_bytes())
        archive.writestr(_SNAPSHOT_MEMBER, await client.get_snapshot())
        # Listed after the snapshot, so that every round that it refers to is included. Oldest
        # first, to stay ahead of retention.
        for summary in (await client.list_rounds())[:-1]:
            try:
                manifest = await client.get_manifest(summary.round)
                archives.write_manifest(archive, manifest)
                round_count += 1
                if summary.state == "closed":
                    await archives.download_uploads(client, archive, manifest)
            except ProblemError as error:
                if error.code not in _EXPIRY_CODES:
                    raise
    return round_count


def restore_backup(path: Path, directory: Path, config: ClusterConfig | None) -> Restoration:
    """Create the cluster `directory` from a backup, with the old addresses if `config` is None."""
    with (
        archives.open_archive(path, "backup") as (archive, header),
        tempfile.TemporaryDirectory() as scratch_directory,
    ):
        names = [name for name in archive.namelist() if name.startswith(_CLUSTER_PREFIX)]
        archive.extractall(scratch_directory, names)
        old_cluster = load_cluster(Path(scratch_directory, _CLUSTER_PREFIX))
        snapshot = archive.read(_SNAPSHOT_MEMBER)
        return create_restored_cluster(
            old_cluster, snapshot, header.created_at, _read_records(archive), directory, config
        )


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


def _read_records(archive: zipfile.ZipFile) -> Iterator[RecordBatch]:
    for round_number in archives.list_archived_rounds(archive):
        manifest = archives.read_manifest(archive, round_number)
        payload = msgspec.msgpack.encode(manifest)
        yield SegmentKey("manifest", round_number), {compute_digest(payload): payload}
        if archives.has_uploads(archive, manifest):
            for records in archives.read_uploads(archive, manifest):
                yield SegmentKey("uploads", round_number), records
