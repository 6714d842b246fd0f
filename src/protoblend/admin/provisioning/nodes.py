"""Adds, removes and replaces the nodes of a running cluster."""

import contextlib
import fcntl
import logging
import os
import shutil
import tempfile
from collections.abc import Sequence
from pathlib import Path

import msgspec

from protoblend.admin.client.api import AdminClient
from protoblend.admin.client.status import (
    ClusterStatus,
    collect_status,
    require_listed_nodes,
    wait_for_status,
)
from protoblend.admin.errors import AdminError
from protoblend.admin.locks import lock_cluster, lock_directory
from protoblend.admin.provisioning.addresses import create_address, is_at_endpoint, set_public_url
from protoblend.admin.provisioning.bundles import (
    AGGREGATOR_COUNTS,
    create_node_config,
    get_hosts,
    get_shared_options,
    list_bundles,
    update_cluster,
    write_bundle,
    write_generation,
)
from protoblend.admin.provisioning.certificates import CertificateAuthority, load_authority
from protoblend.admin.provisioning.cluster_keys import fetch_cluster_keys
from protoblend.admin.provisioning.launcher import LocalCluster
from protoblend.admin.provisioning.renewal import report_long_validity
from protoblend.admin.provisioning.toml import write_toml
from protoblend.config.cluster import Cluster
from protoblend.config.node import NODE_CONFIG_FILE, ConfigError, NodeBundle, load_node_bundle
from protoblend.control.membership.disk.identity import force_rejoin
from protoblend.control.state.machine import MIN_VOTER_COUNT
from protoblend.protocol.admin import NodeAddress, Role
from protoblend.protocol.errors import ErrorCode, ProblemError

logger = logging.getLogger(__name__)

# A change of aggregators first copies every retained upload.
CHANGE_TIMEOUT_SECONDS = 3600.0
_REPLACED_PREFIX = "replaced-"
# The retained data may grow by this factor during a refill.
_REFILL_GROWTH_FACTOR = 1.25
_STAT_BLOCK_SIZE_BYTES = 512
# In a new bundle, until a command has seen its local node join, or has printed how to start it.
_JOINING_FILE = "joining"


async def prepare_addition(client: AdminClient) -> tuple[Cluster, CertificateAuthority]:
    """Return the cluster and its CA, with the removals and rotations of other directories."""
    cluster = client.cluster
    if cluster.config.is_local:
        await require_quorum_without(client)
    keys = await fetch_cluster_keys(client)
    keys.require_answer()
    require_listed_nodes(cluster, keys.status)
    report_long_validity(authority := keys.load_authority())
    if generation := keys.get_generation():
        write_generation(cluster.directory, generation)
    names = cluster.config.removed_node_names
    missing_names = set(keys.status.removed_names) - {*names, *(n.name for n in cluster.nodes)}
    return update_cluster(cluster, removed_node_names=[*names, *sorted(missing_names)]), authority


def add_node(
    cluster: Cluster,
    role: Role,
    host: str | None = None,
    public_url: str | None = None,
    authority: CertificateAuthority | None = None,
) -> NodeAddress:
    """Write a new node's bundle. The node joins by itself when it starts."""
    if cluster.config.commit_log == "sqlite":
        raise AdminError(
            "a one-node cluster cannot grow; run `protoblend backup`, then "
            "`protoblend restore` with --nodes 3 or three --host options"
        )
    if role == "aggregator" and len(cluster.aggregators) >= max(AGGREGATOR_COUNTS):
        raise AdminError(
            f"a cluster has at most {max(AGGREGATOR_COUNTS)} aggregators; add a worker"
        )
    if cluster.config.is_local and host is not None:
        raise AdminError(f"{cluster.directory} is a local cluster, so it takes no --host")
    if not cluster.config.is_local and host is None:
        raise AdminError(f"the nodes of {cluster.directory} run on their own machines; pass --host")
    node = create_address(host, role, cluster.nodes, cluster.config.removed_node_names)
    if public_url is None and cluster.urls == cluster.balancer_urls[:1]:
        public_url = cluster.urls[0]
    if public_url is not None:
        node = set_public_url(node, public_url)
    bundles = list_bundles(cluster)
    options = get_shared_options(bundles[0], cluster.config, node) if bundles else {}
    _discard_unlisted_bundle(cluster, node)
    write_bundle(
        authority or load_authority(cluster.directory),
        cluster.config,
        create_node_config(cluster.config, node, options),
    )
    (cluster.get_bundle_directory(node.name) / _JOINING_FILE).touch()
    cluster = update_cluster(cluster, nodes=[*cluster.nodes, node])
    if role == "aggregator":
        _update_worker_configs(cluster)
    return node


def resume_addition(
    cluster: Cluster, role: Role, host: str | None, public_url: str | None
) -> NodeAddress | None:
    """Return the node of an interrupted addition with these arguments, with all files written.

    A command that still waits for its node holds the lock of the node's bundle.
    """
    for node in cluster.nodes:
        directory = cluster.get_bundle_directory(node.name)
        if (
            node.role == role
            and (cluster.config.is_local if host is None else is_at_endpoint(node, host))
            and (public_url is None or node == set_public_url(node, public_url))
            and (directory / _JOINING_FILE).exists()
            and not _is_locked(directory)
        ):
            if role == "aggregator":
                _update_worker_configs(cluster)
            return node
    return None


def finish_addition(cluster: Cluster, name: str) -> None:
    (cluster.get_bundle_directory(name) / _JOINING_FILE).unlink(missing_ok=True)


def _is_locked(directory: Path) -> bool:
    with contextlib.suppress(OSError), lock_directory(directory, fcntl.LOCK_EX | fcntl.LOCK_NB):
        return False
    return True


def _discard_unlisted_bundle(cluster: Cluster, node: NodeAddress) -> None:
    """Delete what an interrupted `add_node` wrote. No node has run from it."""
    directory = cluster.get_bundle_directory(node.name)
    if not directory.exists():
        return
    if any(path.is_dir() for path in directory.iterdir()):
        raise AdminError(
            f"{directory} may hold a node's data, but {node.name} is not in cluster.toml; move "
            "that directory away"
        )
    shutil.rmtree(directory)


def change_public_url(cluster: Cluster, names: Sequence[str], url: str) -> Cluster:
    """Give the nodes `names` (default: all) the public URL `url`. A renewal must follow."""
    selected = [cluster.get_node(name) for name in names] or cluster.nodes
    nodes = {n.name: set_public_url(n, url) if n in selected else n for n in cluster.nodes}
    # Sites that still have an earlier URL must be able to verify it.
    old_names = [get_hosts(node)[-1] for node in selected if node.public_url]
    extra_names = list(dict.fromkeys([*(cluster.config.extra_names or ()), *old_names]))
    cluster = update_cluster(cluster, nodes=list(nodes.values()), extra_names=extra_names or None)
    for bundle in list_bundles(cluster):
        config = bundle.config
        aggregators = [nodes.get(other.name, other) for other in config.aggregators]
        write_toml(
            bundle.directory / NODE_CONFIG_FILE,
            msgspec.structs.replace(config, node=nodes[config.node.name], aggregators=aggregators),
        )
    return cluster


async def start_local_node(client: AdminClient, name: str) -> None:
    """Start a node of a local cluster, and wait until it has caught up and joined."""
    local = LocalCluster(client.cluster.directory)
    local.start_node(name)
    local.wait_until_ready([name], CHANGE_TIMEOUT_SECONDS)
    goal = f"{name} has joined"
    await wait_for_status(client, lambda s: s.is_ready(name), goal, CHANGE_TIMEOUT_SECONDS)
    finish_addition(client.cluster, name)


async def require_quorum_without(client: AdminClient, name: str | None = None) -> ClusterStatus:
    """Raise `AdminError` unless a majority of the voters is ready without the node `name`."""
    status = await collect_status(client)
    voter_names = [node.name for node in status.nodes if node.is_voter]
    ready_count = sum(status.is_ready(other) for other in voter_names if other != name)
    if not status.has_quorum or 2 * ready_count <= len(voter_names):
        others = "aggregators" if name is None else f"aggregators other than {name}"
        raise AdminError(
            f"the ready {others} ({ready_count}) are not a majority; start the missing nodes "
            "or, if their data is lost for good, run `protoblend recover`"
        )
    return status


async def remove_node(client: AdminClient, name: str) -> list[Path]:
    """Take a node out of the cluster and of `cluster.toml`, and stop it if it is local.

    Return the `node.toml` files that changed.
    """
    cluster = client.cluster
    if name in cluster.config.removed_node_names:
        # A worker that was removed at feature level 1 is unknown to the log, and delays upgrades.
        await client.remove_node(name)
        return []
    # The status also has the nodes that were added from another copy of the cluster directory.
    status = await collect_status(client)
    node = status.get_node(name) or cluster.get_node(name)
    if node.role == "aggregator" and name not in status.removed_names:
        if sum(other.role == "aggregator" for other in status.nodes) <= MIN_VOTER_COUNT:
            raise AdminError(f"at least {MIN_VOTER_COUNT} aggregators must remain, so {name} stays")
        await _remove_voter(client, name)
    if node.role == "aggregator":
        await _wait_for_member_removal(client, name, is_known=_is_voter(status, name))
    LocalCluster(cluster.directory).stop([name])
    if node.role == "worker":
        await client.remove_node(name)
    with lock_cluster(cluster.directory) as cluster:
        cluster = update_cluster(
            cluster,
            nodes=[other for other in cluster.nodes if other.name != name],
            removed_node_names=[*cluster.config.removed_node_names, name],
        )
        return _update_worker_configs(cluster) if node.role == "aggregator" else []


async def _remove_voter(client: AdminClient, name: str) -> None:
    status = await require_quorum_without(client, name)
    try:
        await client.remove_node(name)
    except ProblemError as error:
        # The cluster does not know a node that has never started.
        if error.code != ErrorCode.CHANGE_REFUSED or _is_voter(status, name):
            raise

    def check_removal(current: ClusterStatus) -> bool:
        if not _is_voter(current, name):
            return current.has_quorum
        other_names = sorted({*current.removed_names} - {*status.removed_names, name})
        voter_count = sum(node.is_voter for node in current.nodes)
        if current.has_quorum and other_names and voter_count <= MIN_VOTER_COUNT:
            raise AdminError(
                f"removing {', '.join(other_names)} cancelled the removal of {name}, because at "
                f"least {MIN_VOTER_COUNT} aggregators must remain"
            )
        return False

    await wait_for_status(client, check_removal, f"{name} is removed", CHANGE_TIMEOUT_SECONDS)


async def _wait_for_member_removal(client: AdminClient, name: str, *, is_known: bool) -> None:
    """If `is_known`, a view that does not list `name` as removed is outdated."""

    def has_left_etcd(status: ClusterStatus) -> bool:
        is_current = name in status.removed_names or (status.has_commit_log and not is_known)
        return is_current and name not in status.pending_removal_names

    goal = f"etcd has removed the member of {name}"
    await wait_for_status(client, has_left_etcd, goal, CHANGE_TIMEOUT_SECONDS)


def _update_worker_configs(cluster: Cluster) -> list[Path]:
    """A worker finds the cluster only through the aggregators in its `node.toml`."""
    paths = []
    for node in cluster.nodes:
        path = cluster.get_bundle_directory(node.name) / NODE_CONFIG_FILE
        if node.role == "worker" and path.exists():
            config = load_node_bundle(path.parent).config
            write_toml(path, msgspec.structs.replace(config, aggregators=cluster.aggregators))
            paths.append(path)
    return paths


async def replace_node(client: AdminClient, name: str) -> None:
    """Give a node of a local cluster an empty data directory, which it refills from the others."""
    cluster = client.cluster
    node = cluster.get_node(name)
    if not cluster.config.is_local:
        raise AdminError(
            f"{name} runs on its own machine; start {cluster.get_bundle_directory(name)} at "
            f"{node.host} with an empty data directory, and it rejoins by itself"
        )
    await require_quorum_without(client, name)
    LocalCluster(cluster.directory).stop([name])
    bundle = load_node_bundle(cluster.get_bundle_directory(name))
    if (data_directory := bundle.data_directory).exists():
        _prepare_refill(cluster, bundle)
    await start_local_node(client, name)
    _delete_old_data(data_directory)


def _prepare_refill(cluster: Cluster, bundle: NodeBundle) -> None:
    """An aggregator's old data may be one of only two copies until the node has caught up."""
    directory, node = bundle.data_directory, bundle.config.node
    size_bytes = _compute_size_bytes(directory)
    # A stopped node's directory may be outdated, and lacks the space that etcd allocates ahead.
    sizes = [size_bytes]
    for other in cluster.aggregators if node.role == "aggregator" else ():
        with contextlib.suppress(ConfigError):
            other_bundle = load_node_bundle(cluster.get_bundle_directory(other.name))
            sizes.append(_compute_size_bytes(other_bundle.data_directory))
    required_bytes = max(sizes) * _REFILL_GROWTH_FACTOR
    usable_bytes = shutil.disk_usage(directory).free - bundle.config.min_free_disk_bytes
    if usable_bytes >= required_bytes:
        _move_contents_aside(directory)
    elif node.role == "worker":
        _move_contents_aside(directory)
        _delete_old_data(directory)
    else:
        logger.warning(
            "%s has no space for a second copy of its data, so %s verifies its files and fetches "
            "only the damaged or missing records",
            directory,
            node.name,
        )
        force_rejoin(directory)
        # The refill of an interrupted run could not end beside that run's old data.
        if usable_bytes < required_bytes - size_bytes:
            _delete_old_data(directory)


def _compute_size_bytes(data_directory: Path) -> int:
    """Return the allocated space, without the old data of interrupted runs."""
    size_bytes = 0
    for parent, directory_names, names in os.walk(data_directory):
        directory_names[:] = (x for x in directory_names if not x.startswith(_REPLACED_PREFIX))
        for name in names:
            with contextlib.suppress(OSError):
                size_bytes += Path(parent, name).lstat().st_blocks * _STAT_BLOCK_SIZE_BYTES
    return size_bytes


def _delete_old_data(data_directory: Path) -> None:
    """Also that of interrupted runs."""
    for path in data_directory.glob(f"{_REPLACED_PREFIX}*"):
        shutil.rmtree(path)


def _move_contents_aside(data_directory: Path) -> None:
    """The directory itself stays, because it may be a mount point or a link to another disk."""
    old_directory = Path(tempfile.mkdtemp(prefix=_REPLACED_PREFIX, dir=data_directory))
    paths = [path for path in data_directory.iterdir() if path.name != "lost+found"]
    # After an interruption, the node must not find etcd's votes without the other files.
    for path in sorted(paths, key=lambda path: path.name != "etcd"):
        if not path.name.startswith(_REPLACED_PREFIX):
            path.rename(old_directory / path.name)


def _is_voter(status: ClusterStatus, name: str) -> bool:
    node = status.get_node(name)
    return node is not None and node.is_voter
