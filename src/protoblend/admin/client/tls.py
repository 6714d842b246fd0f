"""The TLS context with which an operator connects to nodes."""

import ssl
from pathlib import Path
from urllib.parse import urlsplit

import msgspec

from protoblend.config.cluster import DEFAULT_FILES, Cluster
from protoblend.config.cutoffs import CUTOFF_FILE, Cutoffs, read_cutoff_times
from protoblend.config.node import ConfigError
from protoblend.protocol.admin import NodeAddress
from protoblend.runtime.files import PUBLIC_MODE
from protoblend.runtime.ownership import write_owned_file
from protoblend.site.client.tls import create_ssl_context


def create_client_context(cluster: Cluster) -> ssl.SSLContext:
    try:
        return create_ssl_context(cluster.ca_path)
    except ValueError as error:
        raise ConfigError(str(error)) from None


def get_certificate_name(cluster: Cluster, node: NodeAddress) -> str | None:
    """Return the name to verify. An operator's own certificate may have only the public one."""
    has_own_certificates = cluster.config.trusted_certificates != DEFAULT_FILES.ca_certificate
    return urlsplit(node.url if has_own_certificates else cluster.get_direct_url(node)).hostname


def save_cutoff_times(directory: Path, times: dict[str, int]) -> None:
    """Raise the cutoff times of the cluster directory to at least `times`."""
    saved = read_cutoff_times(directory)
    if later := {name: time for name, time in times.items() if time > saved.get(name, 0)}:
        content = msgspec.toml.encode(Cutoffs(times=saved | later))
        write_owned_file(directory / CUTOFF_FILE, content, PUBLIC_MODE)
