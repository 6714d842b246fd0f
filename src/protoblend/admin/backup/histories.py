"""Reads a cluster and every cluster that restores link to it. See journal/restore-sources.md.

A cluster's changes of credentials are all in the running cluster, and on any majority of its
disks, because a node stores a checkpoint before it confirms one. Any other source may lack some.
"""

import asyncio
import contextlib
import dataclasses
import enum
from collections.abc import Sequence
from pathlib import Path
from typing import Literal, NamedTuple

from protoblend.admin.backup import lineage
from protoblend.admin.backup.lineage import Link
from protoblend.admin.backup.survivors import (
    Disks,
    decode_saved_state,
    get_change_time,
    read_disks,
)
from protoblend.admin.client.api import AdminClient
from protoblend.admin.client.saved_registry import SavedRegistry, load_saved_registry, save_registry
from protoblend.admin.client.status import collect_status
from protoblend.commit_log.registry import Registry
from protoblend.commit_log.state import ClusterState
from protoblend.config.cluster import Cluster
from protoblend.errors import ExpectedError
from protoblend.protocol.errors import ProblemError


class Relation(enum.IntEnum):
    """How a cluster's credentials count. A successor's relation is never below its source's."""

    # The named cluster, or one that replaced it. Each of its changes must be found.
    CURRENT = 0
    # It served the sites before the named cluster did. Its changes count if they are found.
    EARLIER = 1
    # A copy at other addresses, which sites may or may not use.
    UNDECIDED = 2
    # Only its round numbers count.
    UNUSED = 3


class BackupState(NamedTuple):
    cluster_id: str
    state: ClusterState
    # In Unix seconds.
    created_at: float


class History(NamedTuple):
    cluster: Cluster
    # The newest one that was found.
    registry: Registry
    # None if no source is known to have every change.
    source: Literal["running", "disks"] | None
    # The last Unix time at which the cluster is known to have run.
    active_at: float
    relation: Relation = Relation.UNUSED
    # As in `Disks`.
    log_failures: Sequence[str] = ()

    @property
    def progress(self) -> int:
        return self.registry.revision + get_highest_round(self.registry)

    def has_run_since(self, link: Link) -> bool:
        """Return whether the cluster is known to have run after that successor was created."""
        return (
            self.source == "running"
            or self.active_at > link.created_at
            or (link.source_progress is not None and self.progress > link.source_progress)
        )


@dataclasses.dataclass
class HistoryReader:
    scratch_directory: Path
    backup: BackupState | None = None
    # The named cluster comes first.
    histories: list[History] = dataclasses.field(default_factory=list)
    # The directories of successors whose changes count, but are not sure to be found.
    unknown_directories: list[str] = dataclasses.field(default_factory=list)
    # The relation of each successor by its `cluster_id`, also if its directory is gone.
    relations: dict[str | None, Relation] = dataclasses.field(default_factory=dict)
    # Of every cluster that was read.
    highest_round: int = 0

    def read_relatives(
        self, cluster: Cluster, relation: Relation, disks: Disks | None = None
    ) -> None:
        """Read `cluster`, its successors and then its predecessors, unless that is done."""
        if self._find_history(cluster) is not None:
            return
        self._add_history(self._read_history(cluster, disks), relation)
        for link in lineage.list_predecessors(cluster.directory):
            if predecessor := lineage.load_linked_cluster(cluster, link):
                self.read_relatives(predecessor, max(relation, Relation.EARLIER))

    def _find_history(self, cluster: Cluster) -> History | None:
        return next((h for h in self.histories if h.cluster.directory == cluster.directory), None)

    def _add_history(self, history: History, relation: Relation) -> None:
        """Add `history` and those of its successors."""
        self.histories.append(history._replace(relation=relation))
        self.relations[history.cluster.config.cluster_id] = relation
        unknown_directories: list[str] = []
        for link in lineage.list_successors(history.cluster.directory):
            self.highest_round = max(self.highest_round, link.first_round)
            successor = None
            if cluster := lineage.load_linked_cluster(history.cluster, link):
                successor = self._find_history(cluster) or self._read_history(cluster, None)
                if link.cluster_id is None:
                    link.has_old_url = lineage.has_shared_url(cluster, history.cluster)
                    link.is_rehearsal = cluster.config.is_local and not link.has_old_url
            elif link.is_pending:
                continue
            successor_relation = max(relation, _classify_successor(history, link, successor))
            if successor_relation is Relation.UNDECIDED and relation is Relation.EARLIER:
                successor_relation = Relation.UNUSED
            self.relations.setdefault(link.cluster_id, successor_relation)
            if successor is not None and self._find_history(successor.cluster) is None:
                self._add_history(successor, successor_relation)
            if successor_relation is Relation.CURRENT:
                # Its restore has kept the changes of the earlier successors, or was told not to.
                unknown_directories.clear()
            is_known = successor is not None and successor.source is not None
            if relation is Relation.CURRENT and not is_known and _may_be_in_use(history, link):
                unknown_directories.append(link.directory)
        self.unknown_directories += unknown_directories

    def _read_history(self, cluster: Cluster, disks: Disks | None) -> History:
        backup = self.backup
        if backup is not None and backup.cluster_id != cluster.config.cluster_id:
            backup = None
        registries: list[ClusterState | SavedRegistry] = [backup.state] if backup else []
        source: Literal["running", "disks"] | None = None
        try:
            if disks is None and (snapshot := asyncio.run(_request_snapshot(cluster))) is not None:
                # A restore at the old addresses is repeated after the cluster has been stopped.
                with contextlib.suppress(OSError):
                    save_registry(cluster.directory, snapshot)
                registries, source = [decode_saved_state(snapshot)], "running"
            else:
                disks = disks or read_disks(cluster, [], self.scratch_directory)
                registries = [*filter(None, [disks.state]), *registries]
                for store in disks.stores:
                    self.highest_round = max([self.highest_round, *store.list_numbers("uploads")])
                registries += filter(None, [load_saved_registry(cluster.directory)])
        except (ExpectedError, OSError):
            # A damaged directory counts as a lost one, unless the operator has named it.
            if not self.histories:
                raise
            disks = None
        # Only the registries of one cluster are ordered. The saved one lacks most site keys.
        registry = max(
            registries,
            key=lambda item: (item.get_age_order(), item.operators_revision),
            default=SavedRegistry(),
        )
        recorded_index = max((i for item in registries for i in item.checkpoint_digests), default=0)
        if disks is not None and disks.has_every_revocation(registry, recorded_index):
            source = "disks"
        self.highest_round = max([self.highest_round, *map(get_highest_round, registries)])
        active_at = max([backup.created_at if backup else 0.0, *map(get_change_time, registries)])
        log_failures = disks.log_failures if disks else ()
        return History(cluster, registry, source, active_at, log_failures=log_failures)


def get_highest_round(registry: Registry) -> int:
    """A restored cluster's token generations start at its first round."""
    open_round = registry.round if isinstance(registry, ClusterState) else 0
    return max(open_round, registry.min_token_generation)


def _may_be_in_use(source: History, link: Link) -> bool:
    """Return whether sites may have left `source` for that successor."""
    if link.is_rehearsal:
        return not (link.was_source_running or source.has_run_since(link))
    # During a move to other addresses, both clusters run.
    if link.was_source_running or not link.has_old_url:
        return source.source != "running"
    return not source.has_run_since(link)


def _classify_successor(source: History, link: Link, successor: History | None) -> Relation:
    """Return the relation of a successor of a current cluster."""
    has_run_since = source.has_run_since(link)
    # A copy can have the public URL of a source that keeps serving it.
    has_taken_over = link.has_old_url and not (link.was_source_running and has_run_since)
    if has_taken_over or not (link.is_rehearsal or link.was_source_running or has_run_since):
        return Relation.CURRENT
    # Sites may have moved to a rehearsal that was still changed after the source had stopped.
    entries = successor.registry.audit_log[-1:] if successor else []
    has_ended = source.source == "running" or all(e.time <= source.active_at for e in entries)
    return (
        Relation.UNUSED if link.is_rehearsal and has_run_since and has_ended else Relation.UNDECIDED
    )


async def _request_snapshot(cluster: Cluster) -> bytes | None:
    async with AdminClient(cluster) as client:
        try:
            status = await collect_status(client)
        except ProblemError:
            # A successor at the same addresses may have another admin token.
            return None
        return await client.get_snapshot() if status.has_commit_log else None
