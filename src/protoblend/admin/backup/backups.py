"""Backs up a running cluster into one file, and restores that file.

Besides the retained rounds, a backup holds the `snapshot` of the cluster's state and, under
`cluster/`, the cluster directory without its data. So it is as secret as that directory, unless it
omits the keys and tokens.
"""

import contextlib
import functools
import itertools
import os
import zipfile
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import IO, NamedTuple

import msgspec

from protoblend.admin import archives
from protoblend.admin.backup.download import RetentionPin, RoundDownload
from protoblend.admin.backup.histories import BackupState, HistoryReader
from protoblend.admin.backup.later_registry import build_later_registry
from protoblend.admin.backup.lineage import has_same_authority
from protoblend.admin.backup.members import (
    CLUSTER_PREFIX,
    LIST_MEMBER,
    read_state,
    repair_backup,
    verify_member_list,
    write_state,
)
from protoblend.admin.backup.restoration import (
    RecordBatch,
    Restoration,
    RestoreSource,
    create_restored_cluster,
    require_new_directory,
)
from protoblend.admin.backup.scratch import open_scratch_directory
from protoblend.admin.backup.survivors import decode_saved_state
from protoblend.admin.client.api import AdminClient
from protoblend.admin.errors import AdminError
from protoblend.admin.provisioning.bundles import list_bundles, list_identity_files
from protoblend.admin.provisioning.key_files import locate_key_files
from protoblend.config.cluster import (
    CA_KEY_FILE,
    CLUSTER_CONFIG_FILE,
    DEFAULT_FILES,
    Cluster,
    ClusterConfig,
    load_cluster,
)
from protoblend.config.node import ABSENT_SITES_FILE, NODE_CONFIG_FILE, ConfigError
from protoblend.control.state.machine import ClusterState
from protoblend.protocol.errors import UnavailableError
from protoblend.protocol.tokens import ADMIN_NAME, compute_verifier
from protoblend.protocol.uploads import compute_digest
from protoblend.runtime.files import SECRET_MODE
from protoblend.storage.key_pairs import PRIVATE_KEY_PATTERN
from protoblend.storage.parts import split_payload
from protoblend.storage.segments import SegmentKey

_SECRET_NAMES = {
    CA_KEY_FILE,
    DEFAULT_FILES.admin_token,
    DEFAULT_FILES.token_secret,
    DEFAULT_FILES.server_key,
}


class Backup(NamedTuple):
    closed_round_count: int
    # Rounds whose receipts no aggregator holds.
    lost_rounds: list[int]
    # The sites with an upload that no aggregator holds, by round.
    lost_uploads: dict[int, list[str]]
    # Whether an aggregator that did not answer may hold some of those.
    has_unreachable_records: bool
    # Rounds that expired before their copy, although the backup has an older one.
    expired_rounds: list[int]
    # Why it lacks the summaries of the sites whose uploads have expired.
    summary_failure: str | None = None


class RestoreOptions(NamedTuple):
    # The new addresses, or None for the old ones.
    config: ClusterConfig | None = None
    # The old cluster's directory, or None for the one that the backup was made from.
    cluster_directory: Path | None = None
    trusts_backup_tokens: bool = False
    skips_damage: bool = False
    # The directories of linked clusters that sites have never used.
    ignored_directories: Sequence[Path] = ()


async def create_backup(
    client: AdminClient, target: Path | IO[bytes], *, has_secrets: bool = True
) -> Backup:
    """Write a backup to `target` while the cluster runs. It leaves out only what is lost."""
    cluster = client.cluster
    with archives.create_archive(target, "backup", cluster) as archive:
        for name, source in _list_cluster_files(cluster).items():
            if has_secrets:
                archive.writestr(CLUSTER_PREFIX + name, source.read_bytes())
            elif Path(name).name not in _SECRET_NAMES:
                # A file of certificates may also hold their key.
                content = PRIVATE_KEY_PATTERN.sub(b"", source.read_bytes())
                archive.writestr(CLUSTER_PREFIX + name, content)
        async with RetentionPin(client) as pin:
            state = decode_saved_state(await client.get_snapshot())
            summary_failure = await _copy_absent_sites(client, archive)
            download = RoundDownload(client, archive, state, pin)
            await download.copy_rounds()
            states = {summary.round: summary.state for summary in await client.list_rounds()}
        # Rounds still expire below feature level 5, and during a stall that outlasts the pin.
        lost_rounds = [number for number in download.lost_rounds if number in states]
        lost_uploads = {
            n: ids for n, ids in download.lost_uploads.items() if states.get(n) == "closed"
        }
        # Only the oldest receipts can expire in `state`, and those that were copied must not.
        missed_rounds = set(download.lost_rounds).difference(states)
        receipt_rounds = list(itertools.takewhile(missed_rounds.__contains__, state.closed_rounds))
        upload_rounds = download.lost_uploads.keys() - lost_uploads.keys()
        state.expire_rounds(max([-1, *receipt_rounds, *upload_rounds]) + 1, receipt_rounds)
        archive.writestr(LIST_MEMBER, msgspec.json.encode(archive.namelist()))
        write_state(archive, state, cluster.config.cluster_id)
    return Backup(
        len(state.closed_rounds.keys() - download.lost_rounds),
        lost_rounds,
        lost_uploads,
        download.has_unreachable_records and bool(lost_rounds or lost_uploads),
        sorted(missed_rounds.intersection(state.closed_rounds)),
        summary_failure,
    )


async def _copy_absent_sites(client: AdminClient, archive: zipfile.ZipFile) -> str | None:
    """Return the cause of a failure, which must not cost the backup."""
    try:
        if (content := await client.get_absent_sites()) is not None:
            archive.writestr(ABSENT_SITES_FILE, content)
    except UnavailableError as error:
        return error.detail
    return None


def restore_backup(path: Path, directory: Path, options: RestoreOptions) -> Restoration:
    """Create the cluster `directory` from a backup."""
    require_new_directory(directory)
    if path.is_fifo():
        raise AdminError(f"{path} is a pipe, but a restore must seek; save the backup to a file")
    with (
        open_scratch_directory(directory.resolve().parent) as scratch_directory,
        archives.open_archive(
            repair_backup(path, scratch_directory) if options.skips_damage else path, "backup"
        ) as (archive, header),
    ):
        with _handle_damage(archive, options.skips_damage):
            verify_member_list(archive)
        for name in archive.namelist():
            if name.startswith(CLUSTER_PREFIX):
                with _handle_damage(archive, options.skips_damage):
                    # `extract` would leave a damaged file behind.
                    archive.read(name)
                    os.chmod(archive.extract(name, scratch_directory), SECRET_MODE)
        backup_directory = scratch_directory / CLUSTER_PREFIX
        state = read_state(archive)
        cluster, origin = _find_old_clusters(
            header, state, backup_directory, options.cluster_directory
        )
        backup = BackupState(header.cluster_id, state, origin)
        reader = HistoryReader(scratch_directory, options.ignored_directories, backup)
        reader.read_named_cluster(cluster)
        if origin is not None:
            reader.read_earlier_cluster(origin)
        later = build_later_registry(reader)
        if not options.trusts_backup_tokens:
            later.require_every_change(
                "cannot find every revocation and rotation that was made after the backup, so "
                "revoked tokens could work again; pass as --cluster the directory of the cluster "
                "that sites used last, with data/ from a majority of its aggregators in their "
                "bundles",
                "--trust-backup-tokens",
            )
        batches = _read_records(archive, state, options.skips_damage)
        absent_sites = None
        if ABSENT_SITES_FILE in archive.namelist():
            with _handle_damage(archive, options.skips_damage):
                absent_sites = archive.read(ABSENT_SITES_FILE)
        source = RestoreSource(
            state, header.created_at, batches, later, backup_directory, absent_sites=absent_sites
        )
        restoration = create_restored_cluster(source, directory, options.config, scratch_directory)
        restoration.notes.extend(later.named.log_failures)
        return restoration


def _find_old_clusters(
    header: archives.ArchiveHeader,
    state: ClusterState,
    backup_directory: Path,
    cluster_directory: Path | None,
) -> tuple[Cluster, Cluster | None]:
    """Return the named cluster, and the backup's origin, which is also the default name."""

    def is_related(cluster: Cluster) -> bool:
        if not header.cluster_id and _has_admin_token(cluster, state):
            return True
        return cluster.config.cluster_id == header.cluster_id or has_same_authority(
            cluster.directory, backup_directory
        )

    origin = None
    with contextlib.suppress(ConfigError, OSError):
        if header.cluster_directory and is_related(found := load_cluster(header.cluster_directory)):
            origin = found
    if cluster_directory is None:
        # The backup's copy of the directory has no later registry, but the cluster may run.
        cluster = origin or _load_backup_cluster(backup_directory)
    elif not is_related(cluster := load_cluster(cluster_directory)):
        raise AdminError(f"{cluster.directory} is not the cluster that the backup was made of")
    return cluster, origin if origin and origin.config.cluster_id == header.cluster_id else None


def _has_admin_token(cluster: Cluster, state: ClusterState) -> bool:
    """Identifies a damaged backup that has lost its `cluster_id`, and maybe its CA too."""
    admin = state.operators.get(ADMIN_NAME)
    return admin is not None and admin.verifier == compute_verifier(cluster.admin_token.encode())


def _load_backup_cluster(directory: Path) -> Cluster:
    try:
        return load_cluster(directory)
    except ConfigError as error:
        raise AdminError(
            f"the backup's copy of the cluster directory is damaged or has no secrets ({error}); "
            "pass another copy as --cluster"
        ) from None


def _list_cluster_files(cluster: Cluster) -> dict[str, Path]:
    """Return the files by their names in the backup, which are the default ones."""
    names = CLUSTER_CONFIG_FILE, *list_identity_files(cluster), cluster.config.trusted_certificates
    paths = {name: cluster.directory / name for name in names}
    for bundle in list_bundles(cluster):
        files = locate_key_files(cluster, bundle, is_read_only=True).config.files
        for default_name, name in (
            (NODE_CONFIG_FILE, NODE_CONFIG_FILE),
            (DEFAULT_FILES.server_certificate, files.server_certificate),
            (DEFAULT_FILES.server_key, files.server_key),
        ):
            # A path outside the bundle may be readable only on the node's machine.
            if os.access(path := bundle.resolve_path(name), os.R_OK):
                paths[f"{bundle.config.node.name}/{default_name}"] = path
    return paths


@contextlib.contextmanager
def _handle_damage(archive: zipfile.ZipFile, skips_damage: bool) -> Iterator[None]:
    try:
        yield
    except archives.DAMAGE_ERRORS as error:
        if not skips_damage:
            raise AdminError(
                f"{archive.filename} is not an intact backup: {error}; --skip-damaged restores "
                "every round that is intact"
            ) from None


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
        records = None
        with _handle_damage(archive, skips_damage):
            records = read_member()
        if records is not None:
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
