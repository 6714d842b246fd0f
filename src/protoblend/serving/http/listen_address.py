"""Resolves `listen_host` once for all of a node's ports, because etcd binds only IP addresses."""

import dataclasses
import logging
import socket
from typing import cast

import msgspec

from protoblend.config.node import ConfigError, NodeBundle

logger = logging.getLogger(__name__)


def resolve_listen_host(bundle: NodeBundle) -> NodeBundle:
    """Return `bundle` with an IP address as its `listen_host`. Raises `ConfigError`."""
    config = bundle.config
    try:
        results = socket.getaddrinfo(config.listen_host, None, type=socket.SOCK_STREAM)
    except (OSError, UnicodeError) as error:
        raise ConfigError(
            f"listen_host {config.listen_host!r} is neither an IP address nor a name that this "
            f"machine can resolve: {error}"
        ) from None
    flags = socket.NI_NUMERICHOST | socket.NI_NUMERICSERV
    addresses = [socket.getnameinfo(cast(tuple[str, int], item[4]), flags)[0] for item in results]
    # The other nodes connect to `node.host`.
    address = config.node.host if config.node.host in addresses else addresses[0]
    if address != config.listen_host:
        logger.info("listen_host %r resolves to %s", config.listen_host, address)
    return dataclasses.replace(bundle, config=msgspec.structs.replace(config, listen_host=address))
