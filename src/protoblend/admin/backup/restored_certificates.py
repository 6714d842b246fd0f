"""Gives a restored cluster's nodes the server certificates of the operator's own CA."""

import contextlib
import itertools
import time
from collections import defaultdict
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

from cryptography import x509

from protoblend.admin.backup.key_history import KeyHistory
from protoblend.admin.errors import AdminError
from protoblend.admin.provisioning import certificates
from protoblend.admin.provisioning.bundles import get_hosts
from protoblend.admin.provisioning.handshakes import verify_handshake
from protoblend.admin.provisioning.key_files import locate_key_files
from protoblend.admin.provisioning.replacements import (
    compute_fingerprint,
    list_fingerprints,
    read_replacements,
    record_installation,
)
from protoblend.config.cluster import DEFAULT_FILES, Cluster
from protoblend.config.node import NodeBundle, NodeFiles
from protoblend.runtime.files import write_file


class _Pair(NamedTuple):
    certificate_path: Path
    key_path: Path


def keep_own_certificates(
    cluster: Cluster,
    old_cluster: Cluster,
    old_nodes: Sequence[Sequence[NodeBundle]],
    all_copies: Sequence[Sequence[NodeBundle]],
    survivor_directories: Sequence[Path],
    key_history: KeyHistory,
) -> list[str]:
    """Return notes for the operator. `old_nodes` has each node's bundles, the most current first.

    `all_copies` also has the bundles of the same name at other addresses, as after a move.
    A node takes the certificate of an old node at its public host, or else any that is valid there.
    """
    survivor_paths = {path.resolve() for path in survivor_directories}
    pairs, notes = {}, []
    for copies, group in zip(old_nodes, all_copies, strict=True):
        pair = _find_own_pair(cluster, old_cluster, copies, survivor_paths, key_history)
        if pair:
            _trust_issuer(cluster, pair, group)
        elif (served := _find_replaced_pair(cluster, old_cluster, copies[0], key_history)) and (
            replacement := _find_own_pair(cluster, old_cluster, group, survivor_paths, key_history)
        ):
            # Only a node at another address has replaced it.
            pair = replacement if _trust_issuer(cluster, replacement, group) else served
        elif served:
            name = copies[0].config.node.name
            notes.append(f"The certificate of the old {name} was replaced, and was not kept.")
        pairs[copies[0].config.node] = pair
    own_pairs, withdrawn_fingerprints = {}, key_history.withdrawn_fingerprints
    for node, pair in pairs.items():
        if pair and list_fingerprints(_load_certificate(pair)).isdisjoint(withdrawn_fingerprints):
            own_pairs[node] = pair
        elif pair:
            notes.append(f"The certificate of the old {node.name} is withdrawn, and was not kept.")
    missing_names, kept_names = [], defaultdict[x509.Certificate, list[str]](list)
    for node in cluster.nodes:
        host = get_hosts(node)[-1]
        candidates = [own_pairs[node]] if node in own_pairs else []
        candidates += [pair for old, pair in own_pairs.items() if get_hosts(old)[-1] == host]
        if node not in pairs:
            candidates += [
                item for item in own_pairs.values() if _is_valid(item, host, cluster.ca_path)
            ]
        if not candidates:
            missing_names.append(node.name)
            continue
        names = DEFAULT_FILES.server_certificate, DEFAULT_FILES.server_key
        for name, path in zip(names, candidates[0], strict=True):
            write_file(cluster.directory / node.name / name, path.read_bytes())
        record_installation(cluster.directory / node.name)
        kept_names[_load_certificate(candidates[0])].append(node.name)
    notes += itertools.starmap(_describe_kept_certificate, kept_names.items())
    has_own_ca = cluster.config.trusted_certificates != DEFAULT_FILES.ca_certificate
    if not missing_names or not (own_pairs or has_own_ca):
        return notes
    return [
        *notes,
        f"No certificate of your own CA was found for {', '.join(missing_names)}. If sites trust "
        "only that CA, run `protoblend certificates install`.",
    ]


def _describe_kept_certificate(certificate: x509.Certificate, node_names: list[str]) -> str:
    """A replacement that is later than every source leaves no trace in them."""
    return (
        f"Kept for {', '.join(node_names)}: your own CA's certificate with the serial number "
        f"{certificate.serial_number:X}, valid from {certificate.not_valid_before_utc:%Y-%m-%d}. "
        "Check that you have not replaced or withdrawn it since the backup, on a node or from "
        "another cluster directory. If you have, run `protoblend certificates install "
        "--files-only` with the current one before you start the nodes."
    )


def _load_certificate(pair: _Pair) -> x509.Certificate:
    return certificates.load_certificates(pair.certificate_path)[0]


def _find_own_pair(
    cluster: Cluster,
    old_cluster: Cluster,
    copies: Sequence[NodeBundle],
    survivor_paths: set[Path],
    key_history: KeyHistory,
) -> _Pair | None:
    """Return the first intact pair of another CA, and an expired one only if all have expired.

    A generated pair at a cluster directory's configured paths supersedes the directories after it.
    A certificate is skipped if a source has a record of its replacement that its directory lacks.
    A survivor's pair always counts, because the operator may have replaced it on that machine. It
    precedes one that starts no later, unless it has a record of a replacement.
    """
    authority = certificates.load_authority(cluster.directory)
    valid_pair, expired_pair, is_superseded, start_time = None, None, False, 0.0
    for bundle in copies:
        is_survivor = bundle.directory in survivor_paths
        if (is_superseded or valid_pair) and not is_survivor:
            continue
        replaced = _list_replaced_fingerprints(cluster, bundle, is_survivor, key_history)
        files = locate_key_files(old_cluster, bundle, is_read_only=True).config.files
        # A backup has the pair under the default names, wherever the node kept it.
        for pair in (_get_pair(bundle, files), _get_pair(bundle, DEFAULT_FILES)):
            if (certificate := _load_intact_certificate(pair)) is None:
                continue
            if not authority.has_issued(certificate):
                is_replaced = compute_fingerprint(certificate) in replaced
                if is_replaced and (valid_pair or not is_survivor):
                    continue
                if certificate.not_valid_after_utc.timestamp() > time.time():
                    if certificate.not_valid_before_utc.timestamp() >= start_time:
                        valid_pair, start_time = pair, certificate.not_valid_before_utc.timestamp()
                    break
                expired_pair = expired_pair or pair
            elif pair == _get_pair(bundle, bundle.config.files):
                # A directory without this file predates `certificates install`.
                trusted_path = bundle.directory.parent / cluster.config.trusted_certificates
                is_superseded |= not is_survivor and trusted_path.exists()
                break
    return valid_pair or expired_pair


def _trust_issuer(cluster: Cluster, pair: _Pair, copies: Sequence[NodeBundle]) -> bool:
    """Return whether `pair` is valid for the node of `copies[0]`, with the CAs of some directory.

    `cluster` gets that directory's CAs only if its own do not suffice.
    """
    hosts = get_hosts(copies[0].config.node)
    if any(_is_valid(pair, host, cluster.ca_path) for host in hosts):
        return True
    for path in (item.directory.parent / cluster.config.trusted_certificates for item in copies):
        if any(_is_valid(pair, host, path) for host in hosts):
            items = map(certificates.load_certificates, (cluster.ca_path, path))
            certificates.write_certificates(cluster.ca_path, dict.fromkeys(itertools.chain(*items)))
            return True
    return False


def _find_replaced_pair(
    cluster: Cluster, old_cluster: Cluster, bundle: NodeBundle, key_history: KeyHistory
) -> _Pair | None:
    """Return the pair of `bundle`, if it is of another CA and another directory has replaced it."""
    files = locate_key_files(old_cluster, bundle, is_read_only=True).config.files
    certificate = _load_intact_certificate(pair := _get_pair(bundle, files))
    if not certificate or certificates.load_authority(cluster.directory).has_issued(certificate):
        return None
    replaced = _list_replaced_fingerprints(cluster, bundle, False, key_history)
    return pair if compute_fingerprint(certificate) in replaced else None


def _list_replaced_fingerprints(
    cluster: Cluster, bundle: NodeBundle, is_survivor: bool, key_history: KeyHistory
) -> set[str]:
    known = set() if is_survivor else read_replacements(bundle.directory.parent)
    later = read_replacements(cluster.directory) - known
    name = bundle.config.node.name
    logged = key_history.list_replaced_fingerprints(name, {item.fingerprint for item in known})
    return logged | {item.fingerprint for item in later if item.node_name == name}


def _load_intact_certificate(pair: _Pair) -> x509.Certificate | None:
    # A survivor's disk may be damaged.
    with contextlib.suppress(AdminError, OSError):
        certificate = _load_certificate(pair)
        if certificate.public_key() == certificates.load_key(pair.key_path).public_key():
            return certificate
    return None


def _get_pair(bundle: NodeBundle, files: NodeFiles) -> _Pair:
    return _Pair(*map(bundle.resolve_path, (files.server_certificate, files.server_key)))


def _is_valid(pair: _Pair, host: str, ca_path: Path) -> bool:
    try:
        verify_handshake(host, *pair, ca_path)
    except (AdminError, OSError):
        return False
    return True
