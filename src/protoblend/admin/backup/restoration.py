"""Creates a cluster that continues an old one.

It keeps the CA and the secrets, so that sites need no change. Its `cluster_id` is new, so that
no node or disk of the old cluster can join it. Its nodes open a round above any that the old
cluster could have reached, so that no blend version is used twice.
"""

import tempfile
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import NamedTuple

import msgspec

from protoblend.admin.backup.survivors import SavedState
from protoblend.admin.client.saved_registry import save_registry
from protoblend.admin.errors import AdminError
from protoblend.admin.provisioning import bundles, certificates
from protoblend.admin.provisioning.ports import is_listening
from protoblend.admin.provisioning.toml import write_toml
from protoblend.commit_log.snapshots import encode_state
from protoblend.commit_log.state import ClusterState
from protoblend.config.cluster import (
    CLUSTER_CONFIG_FILE,
    DEFAULT_FILES,
    Cluster,
    ClusterConfig,
    load_cluster,
)
from protoblend.config.generations import create_generation
from protoblend.protocol.rounds import Manifest
from protoblend.runtime.files import PUBLIC_MODE, SECRET_MODE, sync_path, write_file
from protoblend.storage.parts import read_stored_payload
from protoblend.storage.segments import SEGMENT_DIRECTORY, SegmentKey, SegmentStore
from protoblend.storage.uploads import get_upload_segment, split_by_segment

# Payloads by digest, and the segment that they belong to.
RecordBatch = tuple[SegmentKey, Mapping[bytes, bytes]]


class Restoration(NamedTuple):
    cluster: Cluster
    # When the state was saved, in Unix seconds.
    saved_at: float
    # The round that was open then. Its uploads and those of later rounds are not restored.
    first_lost_round: int
    # The last of the leading rounds that have no stored upload. They are treated as expired.
    last_expired_round: int | None
    # Later rounds that lack a record.
    incomplete_rounds: list[int]


def require_new_directory(directory: Path) -> None:
    if directory.exists() and any(directory.iterdir()):
        raise AdminError(f"{directory} is not empty; choose a new cluster directory")


def create_restored_cluster(
    old_cluster: Cluster,
    saved: SavedState,
    batches: Iterable[RecordBatch],
    directory: Path,
    config: ClusterConfig | None,
) -> Restoration:
    """Write `directory` completely or not at all. Without `config`, keep the old addresses."""
    require_new_directory(directory)
    state = saved.state
    if config is None:
        _require_stopped_nodes(old_cluster)
        config = msgspec.structs.replace(old_cluster.config, cluster_id=bundles.create_cluster_id())
    config = msgspec.structs.replace(
        config,
        trusted_certificates=old_cluster.config.trusted_certificates,
        extra_names=old_cluster.config.extra_names,
    )
    directory = directory.resolve()
    directory.parent.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(prefix=".restore-", dir=directory.parent) as scratch_directory:
        staging_directory = Path(scratch_directory, "cluster")
        staging_directory.mkdir()
        cluster = _write_bundles(old_cluster, staging_directory, config)
        if any(site.needs_import for site in state.sites.values()) or (
            state.sites and not state.operators
        ):
            bundles.copy_bundle_secrets(cluster)
        data_directories = [
            cluster.get_bundle_directory(node.name) / DEFAULT_FILES.data_directory
            for node in cluster.aggregators
        ]
        stores = [SegmentStore(path / SEGMENT_DIRECTORY) for path in data_directories]
        for key, records in batches:
            for store in stores:
                store.append(key, records)
        last_expired_round, incomplete_rounds = _check_rounds(state, stores[0])
        snapshot = encode_state(state)
        bundles.write_restore_snapshot(cluster, snapshot)
        save_registry(staging_directory, snapshot)
        staging_directory.rename(directory)
    sync_path(directory.parent)
    return Restoration(
        load_cluster(directory), saved.saved_at, state.round, last_expired_round, incomplete_rounds
    )


def _check_rounds(state: ClusterState, store: SegmentStore) -> tuple[int | None, list[int]]:
    """Move retention past the oldest rounds while `store` holds none of their uploads.

    Return the last of them, and the later rounds that lack a record. Those stay in `state`, for
    their intact records.
    """
    last_expired_round, incomplete_rounds, has_payloads = None, [], False
    # Until a round lacks a record, the payloads that later rounds refer to need no second check.
    is_complete = True
    oldest_payload_round = state.oldest_payload_round
    for number, closed_round in state.list_stored_rounds():
        manifest = _load_manifest(state, store, number, closed_round.manifest_digest)
        is_intact = manifest is not None
        if number >= oldest_payload_round:
            has_payloads = has_payloads or bool(store.load_index(get_upload_segment(number)))
            is_intact = manifest is not None and _has_payloads(store, manifest, is_complete)
            is_complete &= is_intact
        is_retained = number >= state.oldest_upload_round
        if is_retained and closed_round.upload_count and not has_payloads:
            last_expired_round, state.oldest_upload_round = number, number + 1
        elif not is_intact and (is_retained or (not manifest and number in state.closed_rounds)):
            incomplete_rounds.append(number)
    return last_expired_round, incomplete_rounds


def _load_manifest(
    state: ClusterState, store: SegmentStore, number: int, digest: bytes | None
) -> Manifest | None:
    if digest is None:
        return state.unsealed_rounds[number].build_manifest()
    payload = read_stored_payload(store.read, SegmentKey("manifest", number), digest)
    return None if payload is None else msgspec.msgpack.decode(payload, type=Manifest)


def _has_payloads(store: SegmentStore, manifest: Manifest, skips_references: bool) -> bool:
    if skips_references:
        groups = [(get_upload_segment(manifest.record.round), manifest.list_stored_digests())]
    else:
        groups = split_by_segment(manifest.iterate_payload_keys(), manifest.upload_count)
    return not any(store.find_missing(key, digests) for key, digests in groups)


def _write_bundles(old_cluster: Cluster, directory: Path, config: ClusterConfig) -> Cluster:
    for name in bundles.list_identity_files(old_cluster):
        mode = PUBLIC_MODE if name == DEFAULT_FILES.ca_certificate else SECRET_MODE
        write_file(directory / name, (old_cluster.directory / name).read_bytes(), mode)
    write_file(
        directory / config.trusted_certificates, old_cluster.ca_path.read_bytes(), PUBLIC_MODE
    )
    bundles.write_generation(directory, create_generation())
    options = bundles.read_node_options(old_cluster)
    if config.is_local or old_cluster.config.is_local:
        options.pop("etcd_program", None)
    for node in config.nodes:
        bundles.write_bundle(directory, config, bundles.create_node_config(config, node, options))
    write_toml(directory / CLUSTER_CONFIG_FILE, config)
    cluster = load_cluster(directory)
    _keep_own_certificates(old_cluster, cluster)
    return cluster


def _keep_own_certificates(old_cluster: Cluster, cluster: Cluster) -> None:
    """A node at an old node's public host presents the certificate that the operator gave it."""
    authority = certificates.load_authority(cluster.directory)
    for old_node in old_cluster.nodes:
        source = old_cluster.get_bundle_directory(old_node.name)
        path = source / DEFAULT_FILES.server_certificate
        if not path.exists() or authority.has_issued(certificates.load_certificates(path)[0]):
            continue
        for node in cluster.nodes:
            if bundles.get_hosts(node)[-1] == bundles.get_hosts(old_node)[-1]:
                for name in (DEFAULT_FILES.server_certificate, DEFAULT_FILES.server_key):
                    write_file(cluster.directory / node.name / name, (source / name).read_bytes())


def _require_stopped_nodes(old_cluster: Cluster) -> None:
    """Two clusters at one set of addresses would each take a part of the sites."""
    for node in old_cluster.nodes:
        if is_listening(node.host, node.port):
            raise AdminError(
                f"{node.name} of the old cluster still listens at {node.format_url(node.port)}; "
                "stop it first, or choose new addresses with --nodes or --host"
            )
