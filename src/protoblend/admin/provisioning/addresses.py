"""Names, hosts and ports for new nodes."""

import ipaddress
import itertools
import re
from collections.abc import Sequence
from urllib.parse import urlsplit

import msgspec

from protoblend.admin.errors import AdminError
from protoblend.admin.provisioning.ports import LOOPBACK_HOST, allocate_ports
from protoblend.protocol.admin import NodeAddress, Role

# A node uses consecutive ports: API, node-to-node, etcd client and etcd peer.
PORTS_PER_NODE = 4
DEFAULT_PORT = 7443
_NAME_PREFIXES = {"aggregator": "node", "worker": "worker"}
_DNS_NAME = re.compile(r"(?=.{1,253}$)[a-z0-9_-]{1,63}(\.[a-z0-9_-]{1,63})*")


def create_address(
    endpoint: str | None,
    role: Role,
    other_nodes: Sequence[NodeAddress],
    removed_names: Sequence[str] = (),
) -> NodeAddress:
    """Return an address at `endpoint` (HOST or HOST:PORT), or on free loopback ports if None."""
    if endpoint is None:
        host, port = LOOPBACK_HOST, allocate_ports(PORTS_PER_NODE)
    else:
        host, port = _choose_endpoint(endpoint, other_nodes)
    used_names = {*removed_names, *(node.name for node in other_nodes)}
    names = (f"{_NAME_PREFIXES[role]}{number}" for number in itertools.count(1))
    return NodeAddress(
        name=next(name for name in names if name not in used_names),
        host=host,
        port=port,
        peer_port=port + 1,
        etcd_client_port=port + 2 if role == "aggregator" else 0,
        etcd_peer_port=port + 3 if role == "aggregator" else 0,
        role=role,
    )


def set_public_url(node: NodeAddress, url: str) -> NodeAddress:
    """Return `node` with the URL that sites and operators use, such as a forwarded port's."""
    scheme, _, endpoint = url.removesuffix("/").partition("://")
    if scheme != "https" or "/" in endpoint:
        raise AdminError(f"public URL {url!r} must have the form https://HOST[:PORT]")
    _parse_endpoint(endpoint)
    return msgspec.structs.replace(node, public_url=f"https://{endpoint}")


def parse_hosts(texts: Sequence[str]) -> list[str]:
    """Return the DNS names and IP addresses in `texts`, without ports."""
    return [_parse_endpoint(text)[0] for text in texts]


def is_at_endpoint(node: NodeAddress, endpoint: str) -> bool:
    """An `endpoint` without a port matches every node of its host."""
    return _parse_endpoint(endpoint) in ((node.host, None), (node.host, node.port))


def get_listen_host(host: str) -> str:
    """Return the address that a node at `host` binds. A loopback node stays unreachable."""
    address = _parse_ip_address(host)
    if address is None:
        return LOOPBACK_HOST if host == "localhost" else "0.0.0.0"
    if address.is_loopback:
        return host
    return "::" if address.version == 6 else "0.0.0.0"


def _choose_endpoint(endpoint: str, other_nodes: Sequence[NodeAddress]) -> tuple[str, int]:
    host, requested_port = _parse_endpoint(endpoint)
    used_ports = {node.port: node.name for node in other_nodes if node.host == host}
    for port in [requested_port] if requested_port else range(DEFAULT_PORT, 65_000, 10):
        if all(abs(port - used_port) >= PORTS_PER_NODE for used_port in used_ports):
            return host, port
    owners = ", ".join(f"{name} at port {port}" for port, name in used_ports.items())
    raise AdminError(
        f"host {endpoint!r} overlaps another node's ports; a node uses {PORTS_PER_NODE} in a row, "
        f"and that host already has {owners}"
    )


def _parse_endpoint(endpoint: str) -> tuple[str, int | None]:
    error = AdminError(
        f"host {endpoint!r} must be a DNS name or an IP address that other machines can connect "
        f"to, with an optional :PORT from 1 to {65_536 - PORTS_PER_NODE}"
    )
    authority = f"[{endpoint}]" if ":" in endpoint and _parse_ip_address(endpoint) else endpoint
    try:
        parts = urlsplit(f"//{authority}")
        host, port = parts.hostname or "", parts.port
    except ValueError:
        raise error from None
    address = _parse_ip_address(host)
    is_host_valid = not address.is_unspecified if address else _DNS_NAME.fullmatch(host)
    is_port_valid = port is None or 1 <= port <= 65_536 - PORTS_PER_NODE
    if parts.netloc != authority or "@" in authority or not is_host_valid or not is_port_valid:
        raise error
    return host, port


def _parse_ip_address(host: str) -> ipaddress.IPv4Address | ipaddress.IPv6Address | None:
    try:
        return ipaddress.ip_address(host)
    except ValueError:
        return None
