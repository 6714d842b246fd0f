"""Finds the cluster directory's copies of a node's keys and certificates.

The paths under `[files]` belong to the node's machine. On the operator's, they may not exist, or
may hold another node's files.
"""

import contextlib
import os

from msgspec.structs import replace

from protoblend.admin.errors import AdminError
from protoblend.admin.provisioning.bundles import get_hosts
from protoblend.admin.provisioning.certificates import load_certificates
from protoblend.admin.provisioning.handshakes import is_issued_for_host
from protoblend.config.cluster import DEFAULT_FILES, Cluster
from protoblend.config.node import NodeBundle

# In a bundle of the cluster directory, while its node may hold other keys than the bundle.
UNCONFIRMED_KEYS_FILE = "keys.unconfirmed"
_PAIR_FIELDS = ("node_certificate", "node_key"), ("server_certificate", "server_key")


def locate_key_files(
    cluster: Cluster, bundle: NodeBundle, *, is_read_only: bool = False
) -> NodeBundle:
    """Return `bundle`, with the default paths for each key pair that this machine does not hold.

    A pair outside the bundle counts only if the cluster's CA issued it to this node or, with
    `is_read_only`, if any CA issued it for one of this node's hosts.
    """
    if cluster.config.is_local:
        return bundle
    files, hosts = bundle.config.files, get_hosts(bundle.config.node)
    for fields in _PAIR_FIELDS:
        paths = [bundle.resolve_path(getattr(files, field)) for field in fields]
        is_usable = all(os.access(path, os.R_OK) for path in paths) and (
            all(path.resolve().is_relative_to(bundle.directory) for path in paths)
            or _is_issued_to_node(cluster, bundle, getattr(files, fields[0]))
            or (is_read_only and any(is_issued_for_host(host, *paths) for host in hosts))
        )
        if not is_usable:
            files = replace(files, **{field: getattr(DEFAULT_FILES, field) for field in fields})
    return NodeBundle(bundle.directory, replace(bundle.config, files=files))


def _is_issued_to_node(cluster: Cluster, bundle: NodeBundle, certificate_name: str) -> bool:
    authority = load_certificates(cluster.directory / DEFAULT_FILES.ca_certificate)[0]
    with contextlib.suppress(AdminError):
        certificate = load_certificates(bundle.resolve_path(certificate_name))[0]
        has_name = certificate.subject.rfc4514_string() == f"CN={bundle.config.node.name}"
        return has_name and certificate.issuer == authority.subject
    return False
