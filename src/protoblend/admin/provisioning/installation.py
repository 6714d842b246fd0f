"""Writes a server certificate of the operator's own CA into the cluster directory."""

import contextlib
from collections.abc import Sequence
from pathlib import Path

from cryptography import x509

from protoblend.admin.errors import AdminError
from protoblend.admin.provisioning import certificates
from protoblend.admin.provisioning.bundles import get_hosts, update_cluster
from protoblend.admin.provisioning.cluster_keys import ClusterKeys
from protoblend.admin.provisioning.handshakes import verify_handshake
from protoblend.admin.provisioning.key_files import locate_key_files
from protoblend.admin.provisioning.replacements import (
    Replacement,
    list_fingerprints,
    record_installation,
    record_replacements,
)
from protoblend.config.cluster import Cluster
from protoblend.config.generations import list_dns_names
from protoblend.config.node import load_node_bundle
from protoblend.protocol.admin import KeyPair, NodeAddress
from protoblend.protocol.certificates import parse_withdrawal_names
from protoblend.storage.key_pairs import install_server_pair

TRUSTED_CERTIFICATES_FILE = "trusted.pem"


def load_valid_pair(
    nodes: Sequence[NodeAddress], chain_path: Path, key_path: Path, ca_path: Path
) -> KeyPair:
    """Raises `AdminError` unless sites that trust `ca_path` would accept it from each node."""
    chain, key = certificates.load_certificates(chain_path), certificates.load_key(key_path)
    certificates.load_certificates(ca_path)
    if chain[0].public_key() != key.public_key():
        raise AdminError(f"{key_path} is not the key of the first certificate in {chain_path}")
    for node in nodes:
        verify_handshake(get_hosts(node)[-1], chain_path, key_path, ca_path)
    return certificates.encode_key_pair(key, chain)


def refuse_withdrawn_chain(keys: ClusterKeys, chain_path: Path) -> None:
    """Raise `AdminError` if the commit log or the directory's trusted file withdraws the key."""
    trusted = certificates.load_certificates(keys.cluster.ca_path)
    withdrawn = keys.withdrawn_fingerprints.union(
        *(parse_withdrawal_names(list_dns_names(item)) for item in trusted)
    )
    if list_fingerprints(certificates.load_certificates(chain_path)[0]) & withdrawn:
        raise AdminError(
            f"sites refuse {chain_path}, because a rotation of the node keys followed its "
            "replacement; install a certificate with a new key"
        )


def trust_authorities(cluster: Cluster, ca_path: Path) -> Cluster:
    """The earlier CAs stay trusted, because nodes switch one by one."""
    trusted = [*map(certificates.load_certificates, (cluster.ca_path, ca_path))]
    path = cluster.directory / TRUSTED_CERTIFICATES_FILE
    certificates.write_certificates(path, dict.fromkeys([*trusted[0], *trusted[1]]))
    return update_cluster(cluster, trusted_certificates=TRUSTED_CERTIFICATES_FILE)


def write_server_pair(cluster: Cluster, node: NodeAddress, pair: KeyPair) -> list[Path]:
    """Return the files of the node's bundle that now hold `pair`."""
    original = load_node_bundle(cluster.get_bundle_directory(node.name))
    bundle = locate_key_files(cluster, original)
    # A backup prefers the certificate at the node's configured path, if it can read it.
    for item in (bundle, locate_key_files(cluster, original, is_read_only=True)):
        # An installation also replaces a damaged or missing file.
        with contextlib.suppress(AdminError, FileNotFoundError):
            path = item.resolve_path(item.config.files.server_certificate)
            record_replacement(cluster, node, certificates.load_certificates(path)[0], pair)
    install_server_pair(bundle, pair)
    record_installation(bundle.directory)
    files = bundle.config.files
    return list(map(bundle.resolve_path, (files.server_key, files.server_certificate)))


def record_replacement(
    cluster: Cluster, node: NodeAddress, certificate: x509.Certificate, new_pair: KeyPair
) -> None:
    new_certificate = x509.load_pem_x509_certificate(new_pair.certificate.encode())
    replaced = list_fingerprints(certificate) - list_fingerprints(new_certificate)
    # Even if `replaced` is empty, this saves the replacements by hand.
    record_replacements(cluster.directory, [Replacement(node.name, item) for item in replaced])
