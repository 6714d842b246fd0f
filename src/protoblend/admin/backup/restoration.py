"""Creates a cluster that continues an old one.

It keeps the CA and the secrets, so that sites need no change. Its `cluster_id` is new, so that
no node or disk of the old cluster can join it. Its nodes open a round above any that the old
cluster could have reached, so that no blend version is used twice.
"""

import contextlib
import copy
import time
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from protoblend.admin.backup import lineage
from protoblend.admin.backup.histories import History
from protoblend.admin.backup.key_history import read_key_history
from protoblend.admin.backup.later_registry import LaterRegistry
from protoblend.admin.backup.old_nodes import update_old_nodes
from protoblend.admin.backup.restored_admin import replace_admin_token
from protoblend.admin.backup.restored_bundles import write_restored_bundles
from protoblend.admin.backup.round_checks import check_rounds
from protoblend.admin.backup.state_rules import adopt_later_state, merge_key_records
from protoblend.admin.backup.withdrawn_tokens import TokenHolders, list_deleted_sites
from protoblend.admin.client.saved_registry import save_registry
from protoblend.admin.errors import AdminError
from protoblend.admin.provisioning import bundles
from protoblend.admin.provisioning.certificates import load_certificates
from protoblend.admin.provisioning.issued import record_start_times
from protoblend.admin.provisioning.ports import is_listening
from protoblend.config.cluster import DEFAULT_FILES, Cluster, ClusterConfig, load_cluster
from protoblend.config.generations import get_start_time
from protoblend.config.node import ABSENT_SITES_FILE, ConfigError
from protoblend.control.state.commands import AuditRecord, CloseRound, RecordAudit
from protoblend.control.state.initial_state import choose_first_round, reserve_first_round
from protoblend.control.state.machine import ClusterState
from protoblend.control.state.snapshots import encode_state
from protoblend.protocol.tokens import ADMIN_NAME
from protoblend.runtime.files import sync_path
from protoblend.runtime.ownership import write_owned_file
from protoblend.storage.segments import SEGMENT_DIRECTORY, SegmentKey, SegmentStore

# Payloads by digest, and the segment that they belong to.
RecordBatch = tuple[SegmentKey, Mapping[bytes, bytes]]


class RestoreSource(NamedTuple):
    state: ClusterState
    # When `state` was saved, in Unix seconds.
    saved_at: float
    batches: Iterable[RecordBatch]
    later: LaterRegistry
    # The backup's copy of the cluster directory.
    backup_directory: Path | None = None
    # Whether `batches` include the uploads of the open round.
    has_open_round: bool = False
    # Bundles from the old nodes' machines.
    survivor_directories: tuple[Path, ...] = ()
    # The content of an `ABSENT_SITES_FILE`.
    absent_sites: bytes | None = None


class Restoration(NamedTuple):
    cluster: Cluster
    later: LaterRegistry
    # When the state was saved, in Unix seconds.
    saved_at: float
    # The round that was open then. Later uploads to it, and later rounds, are not restored.
    first_lost_round: int
    # The number of its receipts that are restored.
    kept_receipt_count: int
    # The last of the leading rounds that have no stored upload. They are treated as expired.
    last_expired_round: int | None
    # Later rounds that lack a record.
    incomplete_rounds: list[int]
    # Sentences on what else the operator must know or do.
    notes: list[str]


def require_new_directory(directory: Path) -> None:
    if directory.exists() and any(directory.iterdir()):
        raise AdminError(f"{directory} is not empty; choose a new cluster directory")


def create_restored_cluster(
    source: RestoreSource, directory: Path, config: ClusterConfig | None, scratch_directory: Path
) -> Restoration:
    """Write `directory` completely or not at all. Without `config`, keep the old addresses.

    `scratch_directory` must be on the same file system.
    """
    require_new_directory(directory)
    # `source.state` may also be the old cluster's history, whose round number the link records.
    state, later = copy.copy(source.state), source.later
    old_cluster, node_notes = update_old_nodes(later.named, source.backup_directory)
    is_rehearsal = config is not None and config.is_local
    if config is None:
        _require_stopped_nodes(old_cluster)
        config = replace(old_cluster.config, cluster_id=bundles.create_cluster_id())
    deleted_ids = list_deleted_sites(later.registry, state)
    adopt_later_state(state, later)
    _audit_withdrawals(state, later.withdrawn)
    staging_directory = scratch_directory / "new"
    staging_directory.mkdir()
    other_directories = [history.cluster.directory for history in later.others]
    other_directories += filter(None, [source.backup_directory])
    key_history = read_key_history(later, [old_cluster.directory, *other_directories])
    cluster, notes = write_restored_bundles(
        old_cluster,
        other_directories,
        state,
        staging_directory,
        config,
        source.survivor_directories,
        key_history,
    )
    if later.is_admin_token_withdrawn:
        replace_admin_token(state, staging_directory, old_cluster.directory)
    data_directories = [
        cluster.get_bundle_directory(node.name) / DEFAULT_FILES.data_directory
        for node in cluster.aggregators
    ]
    stores = [SegmentStore(path / SEGMENT_DIRECTORY) for path in data_directories]
    for key, records in source.batches:
        for store in stores:
            store.append(key, records)
    first_lost_round = state.round
    kept_receipt_count = state.open_round.upload_count if source.has_open_round else 0
    if kept_receipt_count:
        # The old cluster may have closed it with more uploads, so no blend of it is served.
        closed_at = min(time.time(), state.open_round.record.closes_at)
        state.apply(CloseRound(round=state.round, closed_at=closed_at, is_scheduled=False))
    # The restored uploads of these sites are not those of a later device with the same identifier.
    state.latest_rounds.remove_sites(deleted_ids)
    last_expired_round, incomplete_rounds = check_rounds(state, stores[0])
    reserve_first_round(
        state, choose_first_round(later.highest_round, source.saved_at, time.time())
    )
    if later.keeps_blends and isinstance(named_state := later.named.registry, ClusterState):
        state.first_valid_round = named_state.first_valid_round
        state.room_type_valid_rounds = named_state.room_type_valid_rounds
    else:
        state.void_all_blends(state.round)
    merge_key_records(state, key_history)
    snapshot = encode_state(state)
    bundles.write_restore_snapshot(cluster, snapshot)
    if source.absent_sites is not None:
        for path in data_directories:
            write_owned_file(path / ABSENT_SITES_FILE, source.absent_sites)
    save_registry(cluster, snapshot)
    link = lineage.Link(
        directory=str(directory.resolve()),
        cluster_id=config.cluster_id,
        first_round=state.round,
        has_old_url=lineage.has_shared_url(cluster, old_cluster),
        is_rehearsal=is_rehearsal,
        was_source_running=later.named.source == "running",
    )
    notes += _publish_directory(staging_directory, link, later.replaced)
    restored = load_cluster(link.directory)
    if is_rehearsal:
        notes += _record_rehearsal_keys(restored, old_cluster.directory)
    return Restoration(
        restored,
        later,
        source.saved_at,
        first_lost_round,
        kept_receipt_count,
        last_expired_round,
        incomplete_rounds,
        [*node_notes, *notes],
    )


def _audit_withdrawals(state: ClusterState, withdrawn: TokenHolders) -> None:
    changes = [("operators remove", name) for name in sorted(withdrawn.operator_names)]
    if withdrawn.site_ids:
        changes.append(("sites revoke", ", ".join(sorted(withdrawn.site_ids))))
    for action, detail in changes:
        state.apply(RecordAudit(audit=AuditRecord(time.time(), ADMIN_NAME, action, detail)))


def _publish_directory(
    staging_directory: Path, link: lineage.Link, predecessors: list[History]
) -> list[str]:
    """Move the cluster to `link.directory`, and return a note on each missing link to it."""
    lineage.record_predecessors(staging_directory, [item.cluster for item in predecessors])
    notes, links = [], {}
    for history in predecessors:
        directory = history.cluster.directory
        own_link = replace(link, source_progress=history.progress if history.source else None)
        try:
            lineage.record_successor(directory, replace(own_link, is_pending=True))
            links[directory] = own_link
        except OSError as error:
            notes.append(
                f"Cannot record the new cluster in {directory} ({error.strerror}). Pass "
                f"{link.directory} as --cluster to every later restore, to keep its revocations."
            )
    sync_path(staging_directory.rename(link.directory).parent)
    for directory, own_link in links.items():
        # A pending link counts too, as long as its directory exists.
        with contextlib.suppress(OSError):
            lineage.record_successor(directory, own_link)
    return notes


def _record_rehearsal_keys(rehearsal: Cluster, old_directory: Path) -> list[str]:
    """Make the old cluster's next rotation refuse the rehearsal's certificates, or return a note.

    That rotation would also refuse those of an earlier restore to which the sites may move.
    """
    try:
        if all(link.is_rehearsal for link in lineage.list_successors(old_directory)):
            directory = rehearsal.get_bundle_directory(rehearsal.nodes[0].name)
            certificate = load_certificates(directory / DEFAULT_FILES.node_certificate)[0]
            record_start_times(old_directory, [get_start_time(certificate)])
    except (ConfigError, OSError) as error:
        return [
            f"Cannot record the new certificates in {old_directory} ({error}). Only `protoblend "
            "secrets rotate nodes --use-clock` makes sites refuse them."
        ]
    return []


def _require_stopped_nodes(old_cluster: Cluster) -> None:
    """Two clusters at one set of addresses would each take a part of the sites."""
    for node in old_cluster.nodes:
        if is_listening(node.host, node.port):
            raise AdminError(
                f"{node.name} of the old cluster still listens at {node.format_url(node.port)}; "
                "stop it first, or choose new addresses with --nodes or --host"
            )
