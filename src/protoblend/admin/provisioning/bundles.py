"""Creates a cluster directory and its node bundles."""

import hashlib
import itertools
import secrets
import shutil
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import msgspec

from protoblend.admin.errors import AdminError
from protoblend.admin.provisioning import certificates
from protoblend.admin.provisioning.addresses import (
    create_address,
    get_listen_host,
    parse_hosts,
    set_public_url,
)
from protoblend.admin.provisioning.issued import ISSUED_FILE
from protoblend.admin.provisioning.replacements import REPLACEMENTS_FILE
from protoblend.admin.provisioning.toml import write_toml
from protoblend.config.cluster import (
    CA_KEY_FILE,
    CLUSTER_CONFIG_FILE,
    DEFAULT_FILES,
    Cluster,
    ClusterConfig,
    load_cluster,
    read_token,
)
from protoblend.config.cutoffs import CUTOFF_FILE
from protoblend.config.generations import Generations, create_generation
from protoblend.config.node import (
    ADMIN_VERIFIER_FILE,
    NODE_CONFIG_FILE,
    RESTORE_FILE,
    NodeBundle,
    NodeConfig,
    load_node_bundle,
)
from protoblend.protocol.admin import NodeAddress, NodeKeys
from protoblend.protocol.rounds import RoundSettings
from protoblend.protocol.tokens import compute_verifier, create_operator_token
from protoblend.runtime.files import PUBLIC_MODE
from protoblend.runtime.ownership import copy_owner, write_owned_file

AGGREGATOR_COUNTS = (1, 3, 5, 7)
# A cluster directory has `token.secret` only if it was created for feature level 1.
_LEVEL_1_SECRET_FILES = (DEFAULT_FILES.token_secret, DEFAULT_FILES.admin_token)
_IDENTITY_FILES = (DEFAULT_FILES.ca_certificate, CA_KEY_FILE, DEFAULT_FILES.admin_token)
# The certificate generation of new bundles. Without the file, nodes require none.
_GENERATION_FILE = "certificates.generation"
_NODE_SPECIFIC_FIELDS = {
    *("cluster_id", "node", "aggregators", "snapshot_digest"),
    *("commit_log", "listen_host", "files"),
}


def create_cluster(
    directory: Path,
    aggregator_hosts: Sequence[str | None],
    worker_hosts: Sequence[str | None] = (),
    settings: RoundSettings | None = None,
    node_options: Mapping[str, Any] | None = None,
    public_urls: Sequence[str] = (),
    extra_names: Sequence[str] = (),
) -> Cluster:
    """Write a CA, secrets and one bundle for each host. A host of None is a local node.

    `node_options` overrides fields of every `NodeConfig`. `public_urls` is empty, a load
    balancer's URL, or one URL for each node, aggregators first.
    """
    config = plan_cluster(aggregator_hosts, worker_hosts, public_urls)
    config = msgspec.structs.replace(config, extra_names=parse_hosts(extra_names) or None)
    options = {"initial_settings": settings or RoundSettings(), **(node_options or {})}
    node_configs = [create_node_config(config, node, options) for node in config.nodes]
    for name in [CLUSTER_CONFIG_FILE, *_IDENTITY_FILES, *(node.name for node in config.nodes)]:
        if (directory / name).exists():
            raise AdminError(f"{directory / name} already exists; choose a new cluster directory")
    directory.mkdir(parents=True, exist_ok=True)
    authority = certificates.create_authority(directory)
    write_generation(directory, create_generation())
    write_owned_file(directory / DEFAULT_FILES.admin_token, create_operator_token().encode())
    for node_config in node_configs:
        write_bundle(authority, config, node_config)
    write_toml(directory / CLUSTER_CONFIG_FILE, config)
    return load_cluster(directory)


def plan_cluster(
    aggregator_hosts: Sequence[str | None],
    worker_hosts: Sequence[str | None] = (),
    public_urls: Sequence[str] = (),
) -> ClusterConfig:
    """Choose the names and ports of a new cluster's nodes."""
    if len(aggregator_hosts) not in AGGREGATOR_COUNTS:
        raise AdminError(f"a cluster has 1, 3, 5 or 7 aggregators, not {len(aggregator_hosts)}")
    nodes: list[NodeAddress] = []
    for host in aggregator_hosts:
        nodes.append(create_address(host, "aggregator", nodes))
    for host in worker_hosts:
        nodes.append(create_address(host, "worker", nodes))
    if public_urls:
        if len(public_urls) not in (1, len(nodes)):
            raise AdminError(f"got {len(public_urls)} public URLs for {len(nodes)} nodes")
        nodes = list(map(set_public_url, nodes, itertools.cycle(public_urls)))
    if len(nodes) == 1:
        nodes = [msgspec.structs.replace(nodes[0], etcd_client_port=0, etcd_peer_port=0)]
    return ClusterConfig(
        cluster_id=create_cluster_id(),
        is_local=None in aggregator_hosts,
        commit_log="sqlite" if len(nodes) == 1 else "etcd",
        nodes=nodes,
    )


def create_cluster_id() -> str:
    return secrets.token_hex(8)


def create_node_config(
    config: ClusterConfig, node: NodeAddress, options: Mapping[str, Any]
) -> NodeConfig:
    """Return the `node.toml` of a node whose cluster has the aggregators in `config`."""
    fields: dict[str, Any] = {"listen_host": get_listen_host(node.host)}
    if config.is_local and config.commit_log == "etcd" and "etcd_program" not in options:
        fields["etcd_program"] = find_etcd()
    return NodeConfig(
        cluster_id=config.cluster_id,
        node=node,
        aggregators=[other for other in config.nodes if other.role == "aggregator"],
        commit_log=config.commit_log,
        **(fields | dict(options)),
    )


def get_shared_options(
    bundle: NodeBundle, config: ClusterConfig, node: NodeAddress
) -> dict[str, Any]:
    """Return the `node.toml` options that `node` of `config` takes over from `bundle`."""
    fields = msgspec.structs.asdict(bundle.config)
    if config.is_local or any(other.host == node.host for other in config.nodes if other != node):
        # Another node on that host may listen on it.
        fields["probe_port"] = None
    return {key: fields[key] for key in fields.keys() - _NODE_SPECIFIC_FIELDS}


def find_etcd() -> str:
    """Return etcd's absolute path, so that a local node also restarts under another PATH."""
    path = shutil.which("etcd")
    if path is None:
        raise AdminError(
            "a cluster of several nodes needs etcd on PATH; install it (Debian: etcd-server, "
            "conda-forge: etcd), or run one node with --nodes 1"
        )
    return str(Path(path).absolute())


def write_bundle(
    authority: certificates.CertificateAuthority, cluster_config: ClusterConfig, config: NodeConfig
) -> None:
    """Write everything that one node needs. The CA's key is not part of it."""
    cluster_directory = authority.directory
    directory = cluster_directory / config.node.name
    directory.mkdir(mode=0o700)
    copy_owner(directory, directory)
    files = config.files
    certificates.write_certificates(directory / files.ca_certificate, [authority.certificate])
    generation_path = cluster_directory / _GENERATION_FILE
    generation = generation_path.read_text().strip() if generation_path.exists() else None
    generations = Generations(generation, [generation] if generation else [])
    keys = issue_node_keys(authority, cluster_config, config.node, generations)
    for pair, key_name, certificate_name in (
        (keys.node, files.node_key, files.node_certificate),
        (keys.server, files.server_key, files.server_certificate),
    ):
        write_owned_file(directory / key_name, pair.key.encode())
        write_owned_file(directory / certificate_name, pair.certificate.encode(), PUBLIC_MODE)
    _write_admin_verifier(cluster_directory, directory)
    write_toml(directory / NODE_CONFIG_FILE, config)


def write_restore_snapshot(cluster: Cluster, snapshot: bytes) -> None:
    """Make the encoded state `snapshot` the only one that the aggregators can start from."""
    digest = hashlib.sha256(snapshot).hexdigest()
    for bundle in list_bundles(cluster):
        if bundle.config.node.role == "aggregator":
            write_owned_file(
                bundle.directory / DEFAULT_FILES.data_directory / RESTORE_FILE, snapshot
            )
            config = msgspec.structs.replace(bundle.config, snapshot_digest=digest)
            write_toml(bundle.directory / NODE_CONFIG_FILE, config)


def write_generation(cluster_directory: Path, generation: str) -> None:
    write_owned_file(cluster_directory / _GENERATION_FILE, generation.encode())


def issue_node_keys(
    authority: certificates.CertificateAuthority,
    config: ClusterConfig,
    node: NodeAddress,
    generations: Generations,
) -> NodeKeys:
    node_key, server_key = certificates.generate_key(), certificates.generate_key()
    node_chain = authority.issue_node_chain(node_key, node, config.nodes, generations)
    server_certificate = authority.issue_certificate(
        server_key, node.name, list_server_names(config, node), certificates.SERVER_USAGES
    )
    return NodeKeys(
        certificates.encode_key_pair(node_key, node_chain),
        certificates.encode_key_pair(server_key, [server_certificate]),
    )


def list_server_names(config: ClusterConfig, node: NodeAddress) -> list[str]:
    return [*get_hosts(node), *(config.extra_names or ())]


def _write_admin_verifier(cluster_directory: Path, bundle_directory: Path) -> None:
    token = read_token(cluster_directory / DEFAULT_FILES.admin_token)
    write_owned_file(
        bundle_directory / ADMIN_VERIFIER_FILE, compute_verifier(token.encode()).hex().encode()
    )


def copy_bundle_secrets(cluster: Cluster) -> None:
    """Give each bundle the secrets with which its node imports the tokens of feature level 1."""
    for bundle in list_bundles(cluster):
        for name in _LEVEL_1_SECRET_FILES:
            write_owned_file(bundle.directory / name, (cluster.directory / name).read_bytes())
        (bundle.directory / ADMIN_VERIFIER_FILE).unlink()


def delete_bundle_secrets(cluster: Cluster) -> None:
    """Leave only the admin's verifier in each bundle, once the cluster has imported the secrets."""
    for bundle in list_bundles(cluster):
        _write_admin_verifier(cluster.directory, bundle.directory)
        for name in _LEVEL_1_SECRET_FILES:
            (bundle.directory / name).unlink(missing_ok=True)
    (cluster.directory / DEFAULT_FILES.token_secret).unlink(missing_ok=True)


def list_identity_files(cluster: Cluster) -> list[str]:
    """Return the files that sites and operators know the cluster by, which a restore keeps."""
    optional_names = DEFAULT_FILES.token_secret, CUTOFF_FILE, ISSUED_FILE, REPLACEMENTS_FILE
    return [*_IDENTITY_FILES, *(n for n in optional_names if (cluster.directory / n).exists())]


def list_bundles(cluster: Cluster) -> list[NodeBundle]:
    """Return the bundles that the cluster directory holds."""
    directories = (cluster.get_bundle_directory(node.name) for node in cluster.nodes)
    return [load_node_bundle(path) for path in directories if (path / NODE_CONFIG_FILE).exists()]


def get_hosts(node: NodeAddress) -> list[str]:
    """Return the host that other nodes use, then the host that sites use."""
    return [node.host, urlsplit(node.url).hostname or node.host]


def update_cluster(cluster: Cluster, **changes: Any) -> Cluster:
    """Change fields of `cluster.toml`."""
    config = msgspec.structs.replace(cluster.config, **changes)
    write_toml(cluster.directory / CLUSTER_CONFIG_FILE, config)
    return load_cluster(cluster.directory)
