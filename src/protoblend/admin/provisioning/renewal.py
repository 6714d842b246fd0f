"""Renews generated certificates and installs the operator's own. Nodes reload them."""

import asyncio
import contextlib
import ssl
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cryptography import x509

from protoblend.admin.client.api import AdminClient
from protoblend.admin.client.status import collect_status
from protoblend.admin.errors import AdminError
from protoblend.admin.provisioning import certificates
from protoblend.admin.provisioning.addresses import parse_hosts
from protoblend.admin.provisioning.bundles import get_hosts, list_server_names, update_cluster
from protoblend.admin.provisioning.certificates import SERVER_USAGES
from protoblend.admin.provisioning.handshakes import verify_handshake
from protoblend.admin.provisioning.key_files import UNCONFIRMED_KEYS_FILE, locate_key_files
from protoblend.admin.provisioning.replacements import (
    Replacement,
    compute_fingerprint,
    record_replacements,
)
from protoblend.config.cluster import DEFAULT_FILES, Cluster
from protoblend.config.generations import get_generations, read_generations
from protoblend.config.node import NodeBundle, load_node_bundle
from protoblend.protocol.errors import ProblemError
from protoblend.runtime.files import write_file
from protoblend.storage.key_pairs import finish_installation

TRUSTED_CERTIFICATES_FILE = "trusted.pem"


async def require_current_bundles(client: AdminClient) -> None:
    """Raise `AdminError` if the nodes that answer could not use renewed certificates.

    Another directory may have rotated their keys, or this machine's clock may be fast.
    """

    async def check_bundle(bundle: NodeBundle) -> None:
        with contextlib.suppress(ProblemError):
            state = await client.get_node_key_state(
                client.cluster.get_node(bundle.config.node.name)
            )
            is_accepted = state.generation in (None, *read_generations(bundle).presented)
            # A node that cannot read the commit log may itself have missed a rotation.
            if state.feature_level is not None and not is_accepted:
                raise AdminError(
                    f"{bundle.directory} holds keys that a rotation has replaced; use the cluster "
                    "directory in which it ran, or run `protoblend secrets rotate nodes` first"
                )

    if not client.cluster.config.is_local:
        await asyncio.gather(*map(check_bundle, _load_bundles(client.cluster, [])))
        with contextlib.suppress(ProblemError):
            certificates.require_valid_start_time((await collect_status(client)).unix_time)


def renew_certificates(cluster: Cluster) -> list[Path]:
    """Reissue each bundle's generated certificates, and return the files that the nodes need.

    The keys stay. So each renewal replaces one file atomically, and neither a node nor etcd can
    read a certificate with the wrong key. The result includes the keys that a node may lack.
    """
    authority = certificates.load_authority(cluster.directory)
    has_own_ca = cluster.config.trusted_certificates != DEFAULT_FILES.ca_certificate
    renewed, unconfirmed_keys = {}, {}
    for bundle in _load_bundles(cluster, []):
        files, node, keys = bundle.config.files, bundle.config.node, {}
        if is_unconfirmed := (bundle.directory / UNCONFIRMED_KEYS_FILE).exists():
            finish_installation(bundle)
        path, key_path = map(bundle.resolve_path, (files.node_certificate, files.node_key))
        if authority.has_issued((chain := certificates.load_certificates(path))[0]):
            key = keys[key_path] = certificates.load_generated_key(key_path)
            generations = get_generations(chain)
            renewed[path] = authority.issue_node_chain(key, node, cluster.nodes, generations)
            # A failed rotation of release 0.3.0 left no marker file.
            is_unconfirmed |= generations.is_rotating and not cluster.config.is_local
        path, key_path = map(bundle.resolve_path, (files.server_certificate, files.server_key))
        is_remote = has_own_ca and not path.exists()
        if not is_remote and authority.has_issued(certificates.load_certificates(path)[0]):
            key = keys[key_path] = certificates.load_generated_key(key_path)
            hosts = list_server_names(cluster.config, node)
            renewed[path] = [authority.issue_certificate(key, node.name, hosts, SERVER_USAGES)]
        if is_unconfirmed:
            unconfirmed_keys.update(keys)
    for path, key in unconfirmed_keys.items():
        certificates.write_key(path, key)
    for path, chain in renewed.items():
        certificates.write_certificates(path, chain)
    return sorted([*renewed, *unconfirmed_keys])


def omit_unused_server_files(cluster: Cluster, paths: list[Path]) -> list[Path]:
    """Return `paths` without the server pair of each node that presents another CA's certificate.

    That certificate may exist only on the node's machine, where a copy would overwrite it.
    """
    if cluster.config.is_local:
        return paths
    authority = certificates.load_authority(cluster.directory)

    def list_unused_paths(bundle: NodeBundle) -> list[Path]:
        files, node = bundle.config.files, bundle.config.node
        with contextlib.suppress(OSError, ValueError):
            # A proxy with its own certificate may answer at the public URL.
            content = ssl.get_server_certificate((node.host, node.port), timeout=2)
            if not authority.has_issued(x509.load_pem_x509_certificate(content.encode())):
                return list(map(bundle.resolve_path, (files.server_certificate, files.server_key)))
        return []

    with ThreadPoolExecutor(len(cluster.nodes)) as executor:
        results = executor.map(list_unused_paths, _load_bundles(cluster, []))
        unused_paths = {path for result in results for path in result}
    return [path for path in paths if path not in unused_paths]


def add_extra_names(cluster: Cluster, hosts: Sequence[str]) -> Cluster:
    """Make later server certificates valid for `hosts` too."""
    names = dict.fromkeys([*(cluster.config.extra_names or ()), *parse_hosts(hosts)])
    return update_cluster(cluster, extra_names=list(names))


def issue_balancer_certificate(cluster: Cluster, hosts: Sequence[str], path: Path) -> None:
    key = certificates.generate_key()
    certificate = certificates.load_authority(cluster.directory).issue_certificate(
        key, "load balancer", parse_hosts(hosts), SERVER_USAGES
    )
    pair = certificates.encode_key_pair(key, [certificate])
    write_file(path, (pair.certificate + pair.key).encode())


def install_certificate(
    cluster: Cluster, names: Sequence[str], chain_path: Path, key_path: Path, ca_path: Path
) -> list[Path]:
    """Make the nodes `names` (default: all) show this certificate to sites and operators.

    Nothing changes unless clients that trust `ca_path` would accept it from each of them.
    """
    chain, key = certificates.load_certificates(chain_path), certificates.load_key(key_path)
    authorities = certificates.load_certificates(ca_path)
    if chain[0].public_key() != key.public_key():
        raise AdminError(f"{key_path} is not the key of the first certificate in {chain_path}")
    bundles = _load_bundles(cluster, names)
    for bundle in bundles:
        verify_handshake(get_hosts(bundle.config.node)[-1], chain_path, key_path, ca_path)

    # The earlier CAs stay trusted, because nodes switch one by one.
    trusted = dict.fromkeys(certificates.load_certificates(cluster.ca_path) + authorities)
    certificates.write_certificates(cluster.directory / TRUSTED_CERTIFICATES_FILE, trusted)
    update_cluster(cluster, trusted_certificates=TRUSTED_CERTIFICATES_FILE)
    paths = []
    for bundle in bundles:
        _record_replaced_certificates(cluster, bundle, chain[0])
        files = bundle.config.files
        paths += [
            bundle.resolve_path(name) for name in (files.server_key, files.server_certificate)
        ]
        certificates.write_key(paths[-2], key)
        certificates.write_certificates(paths[-1], chain)
    return paths


def _record_replaced_certificates(
    cluster: Cluster, bundle: NodeBundle, new_certificate: x509.Certificate
) -> None:
    """Include the one at the node's configured path, which a backup prefers if it can read it."""
    configured = locate_key_files(cluster, load_node_bundle(bundle.directory), is_read_only=True)
    for name in {item.config.files.server_certificate for item in (bundle, configured)}:
        try:
            certificate = certificates.load_certificates(bundle.resolve_path(name))[0]
        except (AdminError, OSError):
            # An installation also replaces a damaged or missing file.
            continue
        if certificate != new_certificate:
            replacement = Replacement(bundle.config.node.name, compute_fingerprint(certificate))
            record_replacements(cluster.directory, [replacement])


def _load_bundles(cluster: Cluster, names: Sequence[str]) -> list[NodeBundle]:
    nodes = [cluster.get_node(name) for name in names] or cluster.nodes
    directories = (cluster.get_bundle_directory(node.name) for node in nodes)
    return [locate_key_files(cluster, load_node_bundle(path)) for path in directories]
