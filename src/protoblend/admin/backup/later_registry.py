"""Finds the changes of credentials that were made after a backup, so that a restore keeps them.

All of them are in the running cluster, and on any majority of its disks, because a node stores a
checkpoint before it confirms a revocation. Any other source may lack some.
"""

import asyncio
import contextlib
from pathlib import Path
from typing import Literal, NamedTuple

import msgspec

from protoblend.admin.backup.survivors import has_every_revocation, open_stores, read_newest_state
from protoblend.admin.client.api import AdminClient
from protoblend.admin.client.saved_registry import load_saved_registry, save_registry
from protoblend.admin.client.status import collect_status
from protoblend.admin.errors import AdminError
from protoblend.commit_log.registry import Registry
from protoblend.commit_log.snapshots import decode_state
from protoblend.config.cluster import CLUSTER_CONFIG_FILE, Cluster, load_cluster
from protoblend.protocol.errors import ProblemError
from protoblend.runtime.files import write_file

# In a cluster directory: the clusters that were restored or recovered from it.
_SUCCESSORS_FILE = "successors.json"


class LaterRegistry(NamedTuple):
    registry: Registry
    # The directory whose secrets belong to `registry`.
    cluster: Cluster
    # None if no source is known to have every change.
    source: Literal["running", "disks"] | None


class _Successor(msgspec.Struct):
    directory: str
    # `Registry.get_age_order` at the restore.
    age_order: tuple[int, int]
    format_version: int = 1


def find_later_registry(cluster: Cluster, backup: Registry) -> LaterRegistry:
    """Return the newest registry of `cluster` that can be found."""
    if (snapshot := asyncio.run(_request_snapshot(cluster))) is not None:
        # A restore at the old addresses is repeated after the cluster has been stopped.
        with contextlib.suppress(OSError):
            save_registry(cluster.directory, snapshot)
        return LaterRegistry(decode_state(snapshot), cluster, "running")
    stores = open_stores(cluster, [])
    found, saved = read_newest_state(stores), load_saved_registry(cluster.directory)
    registries = [backup, *([found.state] if found else []), *([saved] if saved else [])]
    newest = max(registries, key=Registry.get_age_order)
    return LaterRegistry(
        newest, cluster, "disks" if has_every_revocation(cluster, stores, newest) else None
    )


def follow_successors(
    cluster: Cluster, backup: Registry, *, is_chosen: bool = False
) -> LaterRegistry:
    """Like `find_later_registry`, but for the cluster that has since replaced `cluster`, if any.

    If credentials have changed in both, `is_chosen` decides for `cluster`.
    """
    own = find_later_registry(cluster, backup)
    if own.source == "running":
        return own
    changed = {}
    is_complete = True
    for successor in _read_successors(cluster):
        has_own_changes = own.registry.get_age_order() > successor.age_order
        if has_own_changes and is_chosen:
            continue
        if not Path(successor.directory, CLUSTER_CONFIG_FILE).exists():
            is_complete = False
            continue
        later = follow_successors(load_cluster(successor.directory), backup)
        is_complete &= later.source is not None
        if later.registry.get_age_order() > successor.age_order:
            changed[str(later.cluster.directory)] = later
            if has_own_changes:
                changed[str(cluster.directory)] = own
    if len(changed) > 1:
        directories = " and ".join(sorted(changed))
        raise AdminError(
            f"credentials were changed in {directories}; pass the one that sites use as --cluster"
        )
    newest = next(iter(changed.values()), own)
    return newest if is_complete else newest._replace(source=None)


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


async def _request_snapshot(cluster: Cluster) -> bytes | None:
    async with AdminClient(cluster) as client:
        try:
            status = await collect_status(client)
        except ProblemError:
            # A successor at the same addresses may have another admin token.
            return None
        return await client.get_snapshot() if status.has_commit_log else None
