"""Writes a restored cluster's directory and bundles, with the old one's secrets and options."""

import contextlib
from collections.abc import Sequence
from pathlib import Path

from msgspec.structs import asdict, replace

from protoblend.admin.backup.key_history import KeyHistory
from protoblend.admin.backup.restored_certificates import keep_own_certificates
from protoblend.admin.client.tls import save_cutoff_times
from protoblend.admin.errors import AdminError
from protoblend.admin.provisioning import bundles, certificates
from protoblend.admin.provisioning.addresses import get_listen_host
from protoblend.admin.provisioning.issued import read_start_times, record_start_times
from protoblend.admin.provisioning.replacements import read_replacements, record_replacements
from protoblend.admin.provisioning.toml import write_toml
from protoblend.config.cluster import (
    CLUSTER_CONFIG_FILE,
    DEFAULT_FILES,
    Cluster,
    ClusterConfig,
    load_cluster,
    read_token,
)
from protoblend.config.cutoffs import read_cutoff_times
from protoblend.config.generations import create_generation
from protoblend.config.node import ConfigError, NodeBundle, NodeConfig, load_node_bundle, load_toml
from protoblend.control.state.registry import Registry
from protoblend.protocol.admin import NodeAddress
from protoblend.protocol.tokens import ADMIN_NAME, compute_verifier
from protoblend.runtime.files import PUBLIC_MODE, SECRET_MODE, write_file


def write_restored_bundles(
    old_cluster: Cluster,
    other_directories: Sequence[Path],
    registry: Registry,
    directory: Path,
    config: ClusterConfig,
    survivor_directories: Sequence[Path],
    key_history: KeyHistory,
) -> tuple[Cluster, list[str]]:
    """Return the cluster in `directory`, and notes for the operator.

    `other_directories` are related cluster directories, for what `old_cluster` lacks, and
    `survivor_directories` are bundles from the old nodes' machines.
    """
    groups = _list_old_bundles(old_cluster, survivor_directories, other_directories)
    old_nodes = [
        [item for item in group if _has_same_address(item.config.node, group[0].config.node)]
        for group in groups
    ]
    config = replace(
        config,
        trusted_certificates=_choose_trusted_file(old_cluster, other_directories),
        extra_names=old_cluster.config.extra_names,
    )
    sources = [old_cluster.directory, *other_directories]
    needs_import = any(site.needs_import for site in registry.sites.values()) or bool(
        registry.sites and not registry.operators
    )
    names = [*bundles.list_identity_files(old_cluster), config.trusted_certificates]
    for name in names + [DEFAULT_FILES.token_secret] * needs_import:
        if (path := next((s / name for s in sources if (s / name).exists()), None)) is None:
            raise AdminError(f"{name} is missing or damaged; pass as --cluster a directory with it")
        is_public = name in (DEFAULT_FILES.ca_certificate, config.trusted_certificates)
        write_file(directory / name, path.read_bytes(), PUBLIC_MODE if is_public else SECRET_MODE)
    for source in other_directories:
        save_cutoff_times(directory, read_cutoff_times(source))
        record_replacements(directory, read_replacements(source))
        with contextlib.suppress(ConfigError):
            record_start_times(directory, read_start_times(source))
    if key_history.cutoff_time:
        name = certificates.load_authority(directory).name
        save_cutoff_times(directory, {name: key_history.cutoff_time})
    ca_paths = {directory / DEFAULT_FILES.ca_certificate, directory / config.trusted_certificates}
    certificates.publish_cutoff_time(
        certificates.load_authority(directory), ca_paths, key_history.withdrawn_fingerprints
    )
    notes = _write_admin_token(sources, registry, directory)
    bundles.write_generation(directory, create_generation())
    old_bundles = [copies[0] for copies in old_nodes]
    authority = certificates.load_restored_authority(directory)
    for node in config.nodes:
        node_config = _create_node_config(old_cluster, old_bundles, config, node)
        bundles.write_bundle(authority, config, node_config)
    write_toml(directory / CLUSTER_CONFIG_FILE, config)
    cluster = load_cluster(directory)
    if needs_import:
        bundles.copy_bundle_secrets(cluster)
    for bundle in old_bundles:
        notes += _describe_dropped_options(bundle, cluster)
    notes += keep_own_certificates(
        cluster, old_cluster, old_nodes, groups, survivor_directories, key_history
    )
    return cluster, notes + _describe_dropped_urls(old_cluster, cluster)


def _list_old_bundles(
    old_cluster: Cluster, survivor_directories: Sequence[Path], other_directories: Sequence[Path]
) -> list[list[NodeBundle]]:
    """Return the copies of each old node's bundle. An operator's directory may have none."""
    copies = bundles.list_bundles(old_cluster)
    paths = (item / node.name for item in other_directories for node in old_cluster.nodes)
    for path in (*survivor_directories, *paths):
        with contextlib.suppress(ConfigError):
            copies.append(load_node_bundle(path))
    groups = (
        [item for item in copies if item.config.node.name == node.name]
        for node in old_cluster.nodes
    )
    return [group for group in groups if group]


def _choose_trusted_file(old_cluster: Cluster, other_directories: Sequence[Path]) -> str:
    """An operator's `cluster.toml` may predate `certificates install`."""
    names = [old_cluster.config.trusted_certificates]
    for directory in other_directories:
        with contextlib.suppress(ConfigError):
            config = load_toml(directory / CLUSTER_CONFIG_FILE, ClusterConfig)
            if (directory / config.trusted_certificates).exists():
                names.append(config.trusted_certificates)
    return next((name for name in names if name != DEFAULT_FILES.ca_certificate), names[0])


def _write_admin_token(sources: Sequence[Path], registry: Registry, directory: Path) -> list[str]:
    """Write the token that `registry` accepts, which a directory lacks if it missed a rotation."""
    if (admin := registry.operators.get(ADMIN_NAME)) is None:
        return []
    # An interrupted rotation leaves the new token in `admin.token.next`.
    for path in (path for item in sources for path in item.glob(f"{DEFAULT_FILES.admin_token}*")):
        with contextlib.suppress(ConfigError):
            if compute_verifier(token := read_token(path).encode()) == admin.verifier:
                write_file(directory / DEFAULT_FILES.admin_token, token)
                return []
    return ["The admin token was replaced elsewhere. Put the new one into admin.token."]


def _create_node_config(
    old_cluster: Cluster, old_bundles: list[NodeBundle], config: ClusterConfig, node: NodeAddress
) -> NodeConfig:
    """A node at an old node's address has that node's options, and any other the first node's."""
    options = bundles.get_shared_options(old_bundles[0], config, node) if old_bundles else {}
    for bundle in old_bundles:
        if _has_same_address(bundle.config.node, node):
            options = {key: getattr(bundle.config, key) for key in (*options, "listen_host")}
    if config.is_local or old_cluster.config.is_local:
        options.pop("etcd_program", None)
    return bundles.create_node_config(config, node, options)


def _has_same_address(node: NodeAddress, other: NodeAddress) -> bool:
    return (node.host, node.port) == (other.host, other.port)


def _describe_dropped_urls(old_cluster: Cluster, cluster: Cluster) -> list[str]:
    """A copy that kept a public URL would send its commands and sites to the old cluster."""
    urls = {node.url for node in old_cluster.nodes if node.public_url} - set(cluster.urls)
    if not urls or cluster.config.is_local:
        return []
    return [
        f"No new node has the old public URL {', '.join(sorted(urls))}. If sites use it, run "
        "`protoblend nodes set-public-url` before you copy the bundles."
    ]


def _describe_dropped_options(old_bundle: NodeBundle, cluster: Cluster) -> list[str]:
    """The paths in `[files]` hold the old node's data and keys, so no new node may use them."""
    config, defaults = old_bundle.config, asdict(DEFAULT_FILES)
    options = {key: value for key, value in asdict(config.files).items() if value != defaults[key]}
    is_kept = any(_has_same_address(config.node, node) for node in cluster.nodes)
    if not is_kept and config.listen_host != get_listen_host(config.node.host):
        options["listen_host"] = config.listen_host
    if not options:
        return []
    assignments = ", ".join(f"{key} = {value!r}" for key, value in options.items())
    return [
        f"The old {config.node.name} had {assignments} in node.toml. The new bundles have the "
        "defaults, and hold their own files."
    ]
