"""The TLS context with which an operator connects to nodes."""

import ssl

from protoblend.config.cluster import Cluster
from protoblend.config.node import ConfigError


def create_client_context(cluster: Cluster) -> ssl.SSLContext:
    try:
        return ssl.create_default_context(cafile=cluster.ca_path)
    except OSError as error:
        raise ConfigError(f"cannot load CA certificates from {cluster.ca_path}: {error}") from None
