"""Finds the changes of credentials that were made after a backup, so that a restore keeps them.

They are in the running cluster, on a majority of its disks (a node stores a checkpoint before it
confirms a revocation), and in the cluster directory from which they were made.
"""

import asyncio
import contextlib
from collections.abc import Sequence
from pathlib import Path
from typing import Literal, NamedTuple

import msgspec

from protoblend.admin.backup.survivors import open_stores, read_newest_state
from protoblend.admin.client.api import AdminClient
from protoblend.admin.client.saved_registry import load_saved_registry, save_registry
from protoblend.admin.client.status import collect_status
from protoblend.admin.errors import AdminError
from protoblend.commit_log.registry import Registry
from protoblend.commit_log.snapshots import decode_state
from protoblend.commit_log.voters import get_majority_size
from protoblend.config.cluster import CLUSTER_CONFIG_FILE, Cluster, load_cluster
from protoblend.protocol.errors import ProblemError
from protoblend.runtime.files import write_file

# In a cluster directory: the clusters that were restored or recovered from it.
_SUCCESSORS_FILE = "successors.json"


class LaterRegistry(NamedTuple):
    registry: Registry
    # The directory whose secrets belong to `registry`.
    cluster: Cluster
    # A directory's saved registry lacks later changes that were made from elsewhere.
    source: Literal["running", "disks", "directory"]


class _Successor(msgspec.Struct):
    directory: str
    # `Registry.get_age_order` at the restore.
    age_order: tuple[int, int]
    format_version: int = 1


def find_later_registry(cluster: Cluster, backup: Registry) -> LaterRegistry | None:
    """Return the current registry of `cluster`, or None if no source is known to be current."""
    if (snapshot := asyncio.run(_request_snapshot(cluster))) is not None:
        # A restore at the old addresses is repeated after the cluster has been stopped.
        with contextlib.suppress(OSError):
            save_registry(cluster.directory, snapshot)
        return LaterRegistry(decode_state(snapshot), cluster, "running")
    states = [read_newest_state([store]) for store in open_stores(cluster, [])]
    registries: list[Registry] = [found.state for found in states if found]
    saved = load_saved_registry(cluster.directory)
    newest = _get_newest([backup, *registries, *([saved] if saved else [])])
    if len(registries) >= get_majority_size(len(cluster.aggregators)):
        return LaterRegistry(newest, cluster, "disks")
    # An older copy shows that changes are also made from elsewhere.
    if saved and saved.get_age_order() >= newest.get_age_order():
        return LaterRegistry(newest, cluster, "directory")
    return None


def follow_successors(cluster: Cluster, backup: Registry) -> LaterRegistry | None:
    """Like `find_later_registry`, but for the cluster that has since replaced `cluster`, if any."""
    own = find_later_registry(cluster, backup)
    if own is not None and own.source == "running":
        return own
    changed = []
    for successor in _read_successors(cluster):
        if not Path(successor.directory, CLUSTER_CONFIG_FILE).exists():
            continue
        later = follow_successors(load_cluster(successor.directory), backup)
        if later is None:
            return None
        if later.registry.get_age_order() > successor.age_order:
            changed.append(later)
            if own is not None and own.registry.get_age_order() > successor.age_order:
                changed.append(own)
    if len(changed) > 1:
        directories = " and ".join(sorted({str(item.cluster.directory) for item in changed}))
        raise AdminError(
            f"credentials were changed in {directories}; pass the one that sites use as --cluster"
        )
    return changed[0] if changed else own


def record_successor(cluster: Cluster, directory: Path, registry: Registry) -> None:
    successors = [item for item in _read_successors(cluster) if item.directory != str(directory)]
    successors.append(_Successor(str(directory), registry.get_age_order()))
    write_file(cluster.directory / _SUCCESSORS_FILE, msgspec.json.encode(successors))


def _read_successors(cluster: Cluster) -> list[_Successor]:
    path = cluster.directory / _SUCCESSORS_FILE
    try:
        return msgspec.json.decode(path.read_bytes(), type=list[_Successor])
    except FileNotFoundError:
        return []
    except msgspec.DecodeError as error:
        raise AdminError(f"cannot read {path}: {error}") from None


def _get_newest(registries: Sequence[Registry]) -> Registry:
    return max(registries, key=Registry.get_age_order)


async def _request_snapshot(cluster: Cluster) -> bytes | None:
    async with AdminClient(cluster) as client:
        try:
            status = await collect_status(client)
        except ProblemError:
            # A successor at the same addresses may have another admin token.
            return None
        return await client.get_snapshot() if status.has_commit_log else None
