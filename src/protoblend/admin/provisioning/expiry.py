"""When certificates expire: those in the cluster directory, and those that nodes present."""

import contextlib
import os
import socket
import ssl
from collections.abc import Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

import msgspec
from cryptography import x509

from protoblend.admin.client.tls import create_client_context, get_certificate_name
from protoblend.admin.provisioning.certificates import load_certificates
from protoblend.config.cluster import DEFAULT_FILES, Cluster
from protoblend.config.node import ConfigError, load_node_bundle

WARNING_SECONDS = 30 * 86400


class CertificateExpiry(msgspec.Struct):
    # A file's path from the cluster directory, a node's URL, or a node's file.
    source: str
    # Unix seconds, or None if the node presents no valid certificate.
    expires_at: float | None


def list_expiries(
    cluster: Cluster, node_expiries: Mapping[str, Mapping[str, float]]
) -> list[CertificateExpiry]:
    """Return the expiry of each file, and those in `node_expiries` that no file has."""
    expiries = list_file_expiries(cluster)
    file_times = {expiry.expires_at for expiry in expiries}
    return expiries + [
        CertificateExpiry(f"the {kind} certificate on {name}", expires_at)
        for name, items in node_expiries.items()
        for kind, expires_at in items.items()
        if expires_at not in file_times
    ]


def list_file_expiries(cluster: Cluster) -> list[CertificateExpiry]:
    paths = [Path(DEFAULT_FILES.ca_certificate)]
    for node in cluster.nodes:
        files = DEFAULT_FILES
        with contextlib.suppress(ConfigError):
            files = load_node_bundle(cluster.get_bundle_directory(node.name)).config.files
        paths += [
            Path(node.name, files.node_certificate),
            Path(node.name, files.server_certificate),
        ]
    return [
        CertificateExpiry(str(path), _get_expiry(load_certificates(cluster.directory / path)[0]))
        for path in dict.fromkeys(paths)
        # A path outside the bundle may be readable only on the node's machine.
        if os.access(cluster.directory / path, os.R_OK)
    ]


def list_served_expiries(cluster: Cluster) -> list[CertificateExpiry]:
    context = create_client_context(cluster)

    def fetch_expiry(url: str, name: str | None) -> CertificateExpiry:
        parts = urlsplit(url)
        try:
            with (
                socket.create_connection((parts.hostname, parts.port or 443), 2) as connection,
                context.wrap_socket(connection, server_hostname=name or parts.hostname) as stream,
            ):
                certificate = x509.load_der_x509_certificate(stream.getpeercert(True) or b"")
        except OSError as error:
            # As in `AdminTransport`, the certificate may name only the host.
            if name and isinstance(error, ssl.SSLCertVerificationError):
                return fetch_expiry(url, None)
            return CertificateExpiry(url, None)
        return CertificateExpiry(url, _get_expiry(certificate))

    names = {cluster.get_direct_url(n): get_certificate_name(cluster, n) for n in cluster.nodes}
    names |= dict.fromkeys(cluster.balancer_urls)
    with ThreadPoolExecutor(len(names)) as executor:
        return list(executor.map(fetch_expiry, names, names.values()))


def _get_expiry(certificate: x509.Certificate) -> float:
    return certificate.not_valid_after_utc.timestamp()
