"""Reads a cluster and every cluster that restores link to it. See journal/restore-sources.md.

A cluster's changes of credentials are all in the running cluster, and on any majority of its
disks, because a node stores a checkpoint before it confirms one. Any other source may lack some.
"""

import asyncio
import contextlib
import dataclasses
from collections.abc import Sequence
from pathlib import Path
from typing import Literal, NamedTuple

from protoblend.admin.backup import lineage
from protoblend.admin.backup.lineage import Link
from protoblend.admin.backup.survivors import Disks, decode_saved_state, read_disks
from protoblend.admin.client.api import AdminClient
from protoblend.admin.client.saved_registry import SavedRegistry, load_saved_registry, save_registry
from protoblend.admin.client.status import collect_status
from protoblend.admin.errors import AdminError
from protoblend.config.cluster import Cluster
from protoblend.control.state.machine import ClusterState
from protoblend.control.state.registry import Registry
from protoblend.errors import ExpectedError
from protoblend.protocol.errors import ProblemError


class BackupState(NamedTuple):
    cluster_id: str
    state: ClusterState
    # The directory that the backup was made from, if it still has that `cluster_id`.
    origin: Cluster | None = None


class History(NamedTuple):
    cluster: Cluster
    # Of the running cluster, its disks, its backup and its directories. The newest is first.
    registries: Sequence[ClusterState | SavedRegistry]
    # None if no source is known to have every change.
    source: Literal["running", "disks"] | None
    # As in `Disks`.
    log_failures: Sequence[str] = ()
    # False if the disks may lack the changes that need no checkpoint, such as joins.
    has_whole_log: bool = True

    @property
    def registry(self) -> ClusterState | SavedRegistry:
        return self.registries[0]

    @property
    def progress(self) -> int:
        return self.registry.revision + get_highest_round(self.registry)


class Successor(NamedTuple):
    """A cluster that was restored from the named one, directly or through others."""

    link: Link
    # None if its directory is gone.
    history: History | None
    # Whether sites may use it, although some of its changes may not have been read.
    is_unknown: bool


@dataclasses.dataclass
class HistoryReader:
    scratch_directory: Path
    ignored_directories: Sequence[Path] = ()
    backup: BackupState | None = None
    named: History = dataclasses.field(init=False)
    successors: list[Successor] = dataclasses.field(default_factory=list)
    # The clusters that served the sites before the named one.
    earlier: list[History] = dataclasses.field(default_factory=list)
    # The `cluster_id` of each linked cluster in `ignored_directories`.
    ignored_ids: dict[Path, str | None] = dataclasses.field(default_factory=dict)
    # Of every linked cluster, also an ignored one.
    highest_round: int = 0
    _histories: dict[Path, History] = dataclasses.field(default_factory=dict)

    def read_named_cluster(self, cluster: Cluster, disks: Disks | None = None) -> None:
        """Read `cluster`, its successors and its predecessors."""
        self.named = self._read_history(cluster, disks)
        self._read_successors(self.named, is_later=True)
        self._read_predecessors(cluster)

    def read_earlier_cluster(self, cluster: Cluster) -> None:
        if cluster.directory not in self._histories:
            history = self._read_history(cluster, None)
            if not self._is_ignored(cluster.directory, cluster.config.cluster_id):
                self.earlier.append(history)
            self._read_predecessors(cluster)
            self._read_successors(history, is_later=False)

    def require_linked_ignored_directories(self) -> None:
        for directory in self.ignored_directories:
            if directory.resolve() not in self.ignored_ids:
                raise AdminError(
                    f"--ignore {directory} is not among the other clusters that are linked to "
                    f"{self.named.cluster.directory}"
                )

    def _is_ignored(self, directory: Path, cluster_id: str | None) -> bool:
        if directory.resolve() in (item.resolve() for item in self.ignored_directories):
            self.ignored_ids[directory.resolve()] = cluster_id
        return directory.resolve() in self.ignored_ids

    def _read_predecessors(self, cluster: Cluster) -> None:
        for link in lineage.list_predecessors(cluster.directory):
            if predecessor := lineage.load_linked_cluster(cluster, link):
                self.read_earlier_cluster(predecessor)

    def _read_successors(self, source: History, *, is_later: bool) -> None:
        """`is_later` says that `source` is the named cluster, or one of its `successors`."""
        # A cluster may also be linked through an earlier successor. Its direct link counts.
        next_sources: list[tuple[History, bool]] = []
        for link in lineage.list_successors(source.cluster.directory):
            self.highest_round = max(self.highest_round, link.first_round)
            cluster = lineage.load_linked_cluster(source.cluster, link)
            is_ignored = self._is_ignored(Path(link.directory), link.cluster_id)
            if cluster.directory in self._histories if cluster else link.is_pending:
                continue
            if cluster and link.cluster_id is None:
                link.has_old_url = lineage.has_shared_url(cluster, source.cluster)
                link.is_rehearsal = cluster.config.is_local and not link.has_old_url
            history = self._read_history(cluster, None) if cluster else None
            if is_later and not is_ignored:
                is_read = history is not None and history.source is not None
                is_unknown = not is_read and _may_be_in_use(source, link)
                self.successors.append(Successor(link, history, is_unknown))
            elif history and link.has_old_url and not link.was_source_running and not is_ignored:
                self.earlier.append(history)
            if history:
                next_sources.append((history, is_later and not is_ignored))
        for history, is_history_later in next_sources:
            self._read_successors(history, is_later=is_history_later)

    def _read_history(self, cluster: Cluster, disks: Disks | None) -> History:
        registries: list[ClusterState | SavedRegistry] = []
        if (backup := self.backup) and backup.cluster_id == cluster.config.cluster_id:
            registries.append(backup.state)
            if backup.origin and backup.origin.directory != cluster.directory:
                with contextlib.suppress(ExpectedError, OSError):
                    registries += filter(None, [load_saved_registry(backup.origin)])
        source: Literal["running", "disks"] | None = None
        try:
            if disks is None and (snapshot := asyncio.run(_request_snapshot(cluster))) is not None:
                # A restore at the old addresses is repeated after the cluster has been stopped.
                with contextlib.suppress(OSError):
                    save_registry(cluster, snapshot)
                registries, source = [decode_saved_state(snapshot)], "running"
            else:
                disks = disks or read_disks(cluster, [], self.scratch_directory)
                registries = [*filter(None, [disks.state]), *registries]
                for store in disks.stores:
                    self.highest_round = max([self.highest_round, *store.list_numbers("uploads")])
                registries += filter(None, [load_saved_registry(cluster)])
        except (ExpectedError, OSError):
            # A damaged directory counts as a lost one, unless the operator has named it.
            if not self._histories:
                raise
            disks = None
        # A saved registry without a `cluster_id` may be a predecessor's, whose value is lower.
        states = [item for item in registries if isinstance(item, ClusterState)]
        generation = max((item.min_token_generation for item in states), default=0)
        saved = (item for item in registries if isinstance(item, SavedRegistry))
        registries = [*states, *(item for item in saved if item.min_token_generation >= generation)]
        # Only the registries of one cluster are ordered. The saved one lacks most site keys.
        registries = sorted(registries, key=get_registry_order, reverse=True) or [SavedRegistry()]
        recorded_index = max((i for item in registries for i in item.checkpoint_digests), default=0)
        if disks is not None and disks.has_every_revocation(registries[0], recorded_index):
            source = "disks"
        self.highest_round = max([self.highest_round, *map(get_highest_round, registries)])
        history = History(cluster, registries, source)
        if disks is not None:
            history = History(cluster, registries, source, disks.log_failures, disks.has_whole_log)
        self._histories[cluster.directory] = history
        return history


def get_registry_order(registry: Registry) -> tuple[int, ...]:
    """Return a key that is higher for a later registry of the same cluster."""
    return *registry.get_age_order(), registry.operators_revision


def get_feature_level(registry: ClusterState | SavedRegistry) -> int:
    return registry.feature_level if isinstance(registry, ClusterState) else registry.format_version


def get_highest_round(registry: Registry) -> int:
    """A restored cluster's token generations start at its first round."""
    open_round = registry.round if isinstance(registry, ClusterState) else 0
    return max(open_round, registry.min_token_generation)


def _may_be_in_use(source: History, link: Link) -> bool:
    """Return whether sites may have left `source` for that successor."""
    if source.source == "running":
        return False
    has_run_since = link.source_progress is not None and source.progress > link.source_progress
    if link.is_rehearsal:
        return not (link.was_source_running or has_run_since)
    # During a move to other addresses, both clusters run.
    return link.was_source_running or not link.has_old_url or not has_run_since


async def _request_snapshot(cluster: Cluster) -> bytes | None:
    async with AdminClient(cluster) as client:
        try:
            status = await collect_status(client)
        except ProblemError:
            # A successor at the same addresses may have another admin token.
            return None
        return await client.get_snapshot() if status.has_commit_log else None
