"""Writes a restored cluster's directory and bundles, with the old one's secrets and options."""

import contextlib
import os
from collections.abc import Sequence
from pathlib import Path

from msgspec.structs import asdict, replace

from protoblend.admin.client.tls import save_cutoff_times
from protoblend.admin.errors import AdminError
from protoblend.admin.provisioning import bundles, certificates
from protoblend.admin.provisioning.addresses import get_listen_host
from protoblend.admin.provisioning.toml import write_toml
from protoblend.commit_log.registry import Registry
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
from protoblend.config.node import ConfigError, NodeBundle, NodeConfig
from protoblend.protocol.admin import NodeAddress
from protoblend.protocol.tokens import ADMIN_NAME, compute_verifier
from protoblend.runtime.files import PUBLIC_MODE, SECRET_MODE, write_file


def write_restored_bundles(
    old_cluster: Cluster,
    other_directories: Sequence[Path],
    registry: Registry,
    directory: Path,
    config: ClusterConfig,
) -> tuple[Cluster, list[str]]:
    """Return the cluster in `directory`, and notes for the operator.

    `other_directories` are related cluster directories, for what `old_cluster` lacks.
    """
    config = replace(
        config,
        trusted_certificates=old_cluster.config.trusted_certificates,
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
    notes = _write_admin_token(sources, registry, directory)
    bundles.write_generation(directory, create_generation())
    old_bundles = bundles.list_bundles(old_cluster)
    for node in config.nodes:
        node_config = _create_node_config(old_cluster, old_bundles, config, node)
        bundles.write_bundle(directory, config, node_config)
    write_toml(directory / CLUSTER_CONFIG_FILE, config)
    cluster = load_cluster(directory)
    if needs_import:
        bundles.copy_bundle_secrets(cluster)
    for bundle in old_bundles:
        _keep_own_certificate(bundle, cluster, other_directories)
        notes += _describe_dropped_options(bundle, cluster)
    return cluster, notes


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
    options = bundles.read_node_options(old_cluster)
    for bundle in old_bundles:
        if _has_same_address(bundle.config.node, node):
            options = {key: getattr(bundle.config, key) for key in (*options, "listen_host")}
    if config.is_local or old_cluster.config.is_local:
        options.pop("etcd_program", None)
    return bundles.create_node_config(config, node, options)


def _has_same_address(node: NodeAddress, other: NodeAddress) -> bool:
    return (node.host, node.port) == (other.host, other.port)


def _keep_own_certificate(
    old_bundle: NodeBundle, cluster: Cluster, other_directories: Sequence[Path]
) -> None:
    """A node at an old node's public host presents the certificate that the operator gave it."""
    old_node, files = old_bundle.config.node, old_bundle.config.files
    names = DEFAULT_FILES.server_certificate, DEFAULT_FILES.server_key
    # A backup has the pair under the default names, wherever the node kept it.
    pairs = [
        [old_bundle.resolve_path(name) for name in (files.server_certificate, files.server_key)],
        *([item / old_node.name / name for name in names] for item in other_directories[-1:]),
    ]
    paths = next((pair for pair in pairs if all(os.access(path, os.R_OK) for path in pair)), None)
    authority = certificates.load_authority(cluster.directory)
    if paths is None or authority.has_issued(certificates.load_certificates(paths[0])[0]):
        return
    host = bundles.get_hosts(old_node)[-1]
    for node in cluster.nodes:
        if bundles.get_hosts(node)[-1] == host:
            for name, path in zip(names, paths, strict=True):
                write_file(cluster.directory / node.name / name, path.read_bytes())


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
