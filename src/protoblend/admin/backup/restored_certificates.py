"""Gives a restored cluster's nodes the server certificates of the operator's own CA."""

import contextlib
import os
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

from protoblend.admin.errors import AdminError
from protoblend.admin.provisioning import certificates
from protoblend.admin.provisioning.bundles import get_hosts
from protoblend.admin.provisioning.renewal import verify_handshake
from protoblend.config.cluster import DEFAULT_FILES, Cluster
from protoblend.config.node import NodeBundle, NodeFiles
from protoblend.runtime.files import write_file


class _Pair(NamedTuple):
    certificate_path: Path
    key_path: Path


def keep_own_certificates(cluster: Cluster, old_nodes: Sequence[Sequence[NodeBundle]]) -> list[str]:
    """Return notes for the operator. `old_nodes` has each node's bundles, the most current first.

    A node takes the certificate of an old node at its public host, or else any that is valid there.
    """
    authority = certificates.load_authority(cluster.directory)
    pairs = {copies[0].config.node: _find_own_pair(authority, copies) for copies in old_nodes}
    own_pairs = {node: pair for node, pair in pairs.items() if pair}
    missing_names = []
    for node in cluster.nodes:
        host = get_hosts(node)[-1]
        candidates = [own_pairs[node]] if node in own_pairs else []
        candidates += [pair for old, pair in own_pairs.items() if get_hosts(old)[-1] == host]
        if node not in pairs:
            candidates += [item for item in own_pairs.values() if _is_valid(item, host, cluster)]
        if not candidates:
            missing_names.append(node.name)
            continue
        names = DEFAULT_FILES.server_certificate, DEFAULT_FILES.server_key
        for name, path in zip(names, candidates[0], strict=True):
            write_file(cluster.directory / node.name / name, path.read_bytes())
    has_own_ca = cluster.config.trusted_certificates != DEFAULT_FILES.ca_certificate
    if not missing_names or not (own_pairs or has_own_ca):
        return []
    return [
        f"No certificate of your own CA was found for {', '.join(missing_names)}. If sites trust "
        "only that CA, run `protoblend certificates install`."
    ]


def _find_own_pair(
    authority: certificates.CertificateAuthority, copies: Sequence[NodeBundle]
) -> _Pair | None:
    """Return the first intact pair that `authority` did not issue."""
    # A backup has the pair under the default names, wherever the node kept it.
    pairs = (
        _get_pair(item, files) for item in copies for files in (item.config.files, DEFAULT_FILES)
    )
    for pair in pairs:
        if all(os.access(path, os.R_OK) for path in pair):
            # A survivor's disk may be damaged.
            with contextlib.suppress(AdminError, OSError):
                certificate = certificates.load_certificates(pair.certificate_path)[0]
                key = certificates.load_key(pair.key_path).public_key()
                if not authority.has_issued(certificate) and certificate.public_key() == key:
                    return pair
    return None


def _get_pair(bundle: NodeBundle, files: NodeFiles) -> _Pair:
    return _Pair(*map(bundle.resolve_path, (files.server_certificate, files.server_key)))


def _is_valid(pair: _Pair, host: str, cluster: Cluster) -> bool:
    try:
        verify_handshake(host, *pair, cluster.ca_path)
    except AdminError:
        return False
    return True
