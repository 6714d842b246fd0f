"""Renews generated certificates and installs the operator's own. Nodes reload them."""

import contextlib
import ssl
from collections.abc import Sequence
from pathlib import Path

from protoblend.admin.errors import AdminError
from protoblend.admin.provisioning import certificates
from protoblend.admin.provisioning.addresses import parse_hosts
from protoblend.admin.provisioning.bundles import get_hosts, list_server_names, update_cluster
from protoblend.admin.provisioning.certificates import SERVER_USAGES
from protoblend.config.cluster import Cluster
from protoblend.config.generations import get_generations
from protoblend.config.node import NodeBundle, load_node_bundle
from protoblend.runtime.files import write_file

TRUSTED_CERTIFICATES_FILE = "trusted.pem"


def renew_certificates(cluster: Cluster) -> list[Path]:
    """Reissue each bundle's generated certificates, and return their paths.

    The keys stay. So each renewal replaces one file atomically, and neither a node nor etcd can
    read a certificate with the wrong key.
    """
    authority = certificates.load_authority(cluster.directory)
    renewed = {}
    for bundle in _load_bundles(cluster, []):
        files, node = bundle.config.files, bundle.config.node
        path = bundle.resolve_path(files.node_certificate)
        if authority.has_issued((chain := certificates.load_certificates(path))[0]):
            key = certificates.load_generated_key(bundle.resolve_path(files.node_key))
            generations = get_generations(chain)
            renewed[path] = authority.issue_node_chain(key, node, cluster.nodes, generations)
        path = bundle.resolve_path(files.server_certificate)
        if authority.has_issued(certificates.load_certificates(path)[0]):
            key = certificates.load_generated_key(bundle.resolve_path(files.server_key))
            hosts = list_server_names(cluster.config, node)
            renewed[path] = [authority.issue_certificate(key, node.name, hosts, SERVER_USAGES)]
    for path, chain in renewed.items():
        certificates.write_certificates(path, chain)
    return list(renewed)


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
        _verify_handshake(get_hosts(bundle.config.node)[-1], chain_path, key_path, ca_path)

    # The earlier CAs stay trusted, because nodes switch one by one.
    trusted = dict.fromkeys(certificates.load_certificates(cluster.ca_path) + authorities)
    certificates.write_certificates(cluster.directory / TRUSTED_CERTIFICATES_FILE, trusted)
    update_cluster(cluster, trusted_certificates=TRUSTED_CERTIFICATES_FILE)
    paths = []
    for bundle in bundles:
        files = bundle.config.files
        paths += [
            bundle.resolve_path(name) for name in (files.server_key, files.server_certificate)
        ]
        certificates.write_key(paths[-2], key)
        certificates.write_certificates(paths[-1], chain)
    return paths


def _load_bundles(cluster: Cluster, names: Sequence[str]) -> list[NodeBundle]:
    nodes = [cluster.get_node(name) for name in names] or cluster.nodes
    return [load_node_bundle(cluster.get_bundle_directory(node.name)) for node in nodes]


def _verify_handshake(host: str, chain_path: Path, key_path: Path, ca_path: Path) -> None:
    """Run a TLS handshake in memory, to verify as a real client does."""
    to_client, to_server = ssl.MemoryBIO(), ssl.MemoryBIO()
    try:
        server_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        server_context.load_cert_chain(chain_path, key_path)
        server = server_context.wrap_bio(to_server, to_client, server_side=True)
        client_context = ssl.create_default_context(cafile=ca_path)
        client = client_context.wrap_bio(to_client, to_server, server_hostname=host)
        for endpoint in (client, server):
            with contextlib.suppress(ssl.SSLWantReadError):
                endpoint.do_handshake()
        client.do_handshake()
    except ssl.SSLError as error:
        reason = getattr(error, "verify_message", error.reason)
        raise AdminError(
            f"clients that trust {ca_path} would refuse {chain_path} from {host}: {reason}"
        ) from None
