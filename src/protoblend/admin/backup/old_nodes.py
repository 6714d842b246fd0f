"""Finds the old cluster's nodes, of which a copy of its directory may have an outdated list."""

import contextlib
import dataclasses
from pathlib import Path

from msgspec.structs import replace

from protoblend.admin.backup.histories import History
from protoblend.config.cluster import CLUSTER_CONFIG_FILE, Cluster, ClusterConfig
from protoblend.config.node import ConfigError, load_toml
from protoblend.control.state.machine import ClusterState


def update_old_nodes(history: History, backup_directory: Path | None) -> tuple[Cluster, list[str]]:
    """Return the cluster with the nodes that any source has added, and none has removed.

    A name is never used twice, so the sources need no order. Also return a note on a difference.
    """
    cluster, configs = history.cluster, [history.cluster.config]
    if backup_directory is not None:
        with contextlib.suppress(ConfigError):
            configs.append(load_toml(backup_directory / CLUSTER_CONFIG_FILE, ClusterConfig))
    configs = [item for item in configs if item.cluster_id == cluster.config.cluster_id]
    memberships = [item.membership for item in history.registries if isinstance(item, ClusterState)]
    removed_names = [name for item in configs for name in item.removed_node_names]
    removed_names += (name for item in memberships for name in item.removed_names)
    candidates = [node for item in configs for node in item.nodes]
    candidates += (voter.address for item in memberships for voter in item.voters.values())
    names = dict.fromkeys(node.name for node in candidates if node.name not in removed_names)
    nodes = [next(node for node in candidates if node.name == name) for name in names]
    if nodes == cluster.nodes:
        return cluster, []
    config = replace(cluster.config, nodes=nodes, removed_node_names=sorted(set(removed_names)))
    note = (
        f"{cluster.directory / CLUSTER_CONFIG_FILE} is out of date. The old cluster's last nodes "
        f"were {', '.join(names)}."
    )
    return dataclasses.replace(cluster, config=config), [note]
