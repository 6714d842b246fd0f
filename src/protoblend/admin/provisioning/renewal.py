"""Reissues the generated certificates in the cluster directory."""

import logging
from collections.abc import Mapping, Sequence
from datetime import timedelta
from pathlib import Path

from cryptography import x509

from protoblend.admin.errors import AdminError
from protoblend.admin.provisioning import certificates
from protoblend.admin.provisioning.addresses import parse_hosts
from protoblend.admin.provisioning.bundles import list_server_names, update_cluster
from protoblend.admin.provisioning.certificates import SERVER_USAGES, CertificateAuthority
from protoblend.admin.provisioning.cluster_keys import ClusterKeys
from protoblend.admin.provisioning.key_files import UNCONFIRMED_KEYS_FILE, locate_key_files
from protoblend.config.cluster import DEFAULT_FILES, Cluster
from protoblend.config.generations import (
    get_cutoff_time,
    get_generations,
    get_start_time,
)
from protoblend.config.node import NodeBundle, load_node_bundle
from protoblend.protocol.admin import CertificateChange
from protoblend.runtime.files import write_file
from protoblend.runtime.ownership import write_owned_file
from protoblend.storage.key_pairs import finish_installation

_MAX_APPLE_VALIDITY = timedelta(days=825)

logger = logging.getLogger(__name__)


def require_current_bundles(
    keys: ClusterKeys, authority: CertificateAuthority, served: Mapping[str, x509.Certificate]
) -> None:
    """Raise `AdminError` if another directory has rotated the keys that the bundles hold.

    `served` has each node's server certificate, which shows that also after its expiry.
    """
    for bundle in [] if keys.cluster.config.is_local else _load_bundles(keys.cluster):
        name, path = (
            bundle.config.node.name,
            bundle.resolve_path(bundle.config.files.node_certificate),
        )
        chain = certificates.load_certificates(path)
        # A node that cannot read the commit log may itself have missed a rotation.
        states = (s for s in keys.all_states if s.feature_level is not None)
        is_replaced = any(
            s.generation not in (None, *get_generations(chain).presented) for s in states
        )
        if name in served and authority.has_issued(served[name]):
            is_replaced |= get_cutoff_time(served[name]) > get_start_time(chain[0])
        if is_replaced or authority.is_replaced(chain[0]):
            raise AdminError(
                f"{bundle.directory} holds keys that a rotation has replaced; use the cluster "
                "directory in which it ran, or run `protoblend secrets rotate nodes` first"
            )


def report_long_validity(authority: CertificateAuthority) -> None:
    """Only the operator knows whether the clocks may choose a later start time."""
    age = timedelta(seconds=authority.issue_time - authority.start_time)
    if (period := age + certificates.CERTIFICATE_LIFETIME) > _MAX_APPLE_VALIDITY:
        logger.warning(
            "The certificates are valid for %d days, but Apple's TLS clients, such as Safari, "
            "accept at most %d. To shorten that, check the nodes' clocks and run "
            "`protoblend secrets rotate nodes --use-clock`.",
            period.days,
            _MAX_APPLE_VALIDITY.days,
        )


def renew_certificates(
    cluster: Cluster, authority: CertificateAuthority | None = None
) -> list[Path]:
    """Reissue each bundle's generated certificates, and return the files that the nodes need.

    The keys stay. So each renewal replaces one file atomically, and neither a node nor etcd can
    read a certificate with the wrong key. The result includes the keys that a node may lack.
    """
    authority = authority or certificates.load_authority(cluster.directory)
    has_own_ca = cluster.config.trusted_certificates != DEFAULT_FILES.ca_certificate
    renewed, unconfirmed_keys = {}, {}
    for bundle in _load_bundles(cluster):
        files, node, keys = bundle.config.files, bundle.config.node, {}
        if is_unconfirmed := (bundle.directory / UNCONFIRMED_KEYS_FILE).exists():
            finish_installation(bundle)
        path, key_path = map(bundle.resolve_path, (files.node_certificate, files.node_key))
        if authority.has_issued((chain := certificates.load_certificates(path))[0]):
            key = keys[key_path] = certificates.load_generated_key(key_path)
            generations = get_generations(chain)
            renewed[path] = authority.issue_node_chain(key, node, cluster.nodes, generations)
        path, key_path = map(bundle.resolve_path, (files.server_certificate, files.server_key))
        is_remote = has_own_ca and not path.exists()
        if not is_remote and authority.has_issued(certificates.load_certificates(path)[0]):
            key = keys[key_path] = certificates.load_generated_key(key_path)
            hosts = list_server_names(cluster.config, node)
            renewed[path] = [authority.issue_certificate(key, node.name, hosts, SERVER_USAGES)]
        if is_unconfirmed:
            unconfirmed_keys.update(keys)
    for path in unconfirmed_keys:
        # The new modification time makes a copy of the changed files include the key.
        write_owned_file(path, path.read_bytes())
    for path, chain in renewed.items():
        certificates.write_certificates(path, chain)
    return sorted({*renewed, *unconfirmed_keys})


def omit_own_server_files(
    cluster: Cluster,
    authority: CertificateAuthority,
    served: Mapping[str, x509.Certificate],
    paths: list[Path],
) -> list[Path]:
    """Return `paths` without the server pair of each node that may use another CA's certificate.

    That certificate may exist only on the node's machine, where a copy would overwrite it.
    """
    has_own_ca = cluster.config.trusted_certificates != DEFAULT_FILES.ca_certificate
    omitted_paths: list[Path] = []
    for bundle in [] if cluster.config.is_local else _load_bundles(cluster):
        files, name = bundle.config.files, bundle.config.node.name
        pair_paths = list(map(bundle.resolve_path, (files.server_certificate, files.server_key)))
        if not authority.has_issued(served[name]) if name in served else has_own_ca:
            omitted_paths += pair_paths
            if name not in served and pair_paths[0] in paths:
                logger.warning(
                    "%s is not running, so it is unknown whether it uses a certificate of your own "
                    "CA. Copy %s to it only if it does not.",
                    name,
                    " and ".join(str(path) for path in pair_paths if path in paths),
                )
    return [path for path in paths if path not in omitted_paths]


def copy_renewed_certificates(bundle: NodeBundle, change: CertificateChange) -> None:
    """Give the directory's `bundle` each certificate of `change` whose key it holds."""
    files = bundle.config.files
    for text, name, key_name in (
        (change.node_certificate, files.node_certificate, files.node_key),
        (change.server_certificate, files.server_certificate, files.server_key),
    ):
        if text and (key_path := bundle.resolve_path(key_name)).exists():
            chain = x509.load_pem_x509_certificates(text.encode())
            if chain[0].public_key() == certificates.load_key(key_path).public_key():
                certificates.write_certificates(bundle.resolve_path(name), chain)


def add_extra_names(cluster: Cluster, hosts: Sequence[str]) -> Cluster:
    """Make later server certificates valid for `hosts` too."""
    if not hosts:
        return cluster
    names = dict.fromkeys([*(cluster.config.extra_names or ()), *parse_hosts(hosts)])
    return update_cluster(cluster, extra_names=list(names))


def issue_balancer_certificate(
    authority: CertificateAuthority, hosts: Sequence[str], path: Path
) -> None:
    key = certificates.generate_key()
    certificate = authority.issue_certificate(
        key, "load balancer", parse_hosts(hosts), SERVER_USAGES
    )
    pair = certificates.encode_key_pair(key, [certificate])
    write_file(path, (pair.certificate + pair.key).encode())


def _load_bundles(cluster: Cluster) -> list[NodeBundle]:
    directories = (cluster.get_bundle_directory(node.name) for node in cluster.nodes)
    return [locate_key_files(cluster, load_node_bundle(path)) for path in directories]
