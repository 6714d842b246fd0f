"""A node listens on the address family of its host names."""

import socket

import pytest

from protoblend.admin.provisioning.bundles import create_node_config, plan_cluster
from protoblend.serving.http.listener import choose_listen_host

IPV4_ADDRESSES = {"v4.invalid": "192.0.2.1", "own.invalid": "127.0.1.1", "192.0.2.1": "192.0.2.1"}


def resolve_ipv4_host(host, port, family):
    if host not in IPV4_ADDRESSES:
        raise socket.gaierror
    return [(family, socket.SOCK_STREAM, 0, "", (IPV4_ADDRESSES[host], 0))]


@pytest.mark.parametrize(
    ("host", "public_urls", "has_ipv6", "expected"),
    [
        ("v6.invalid", [], True, "::"),
        ("own.invalid", [], True, "::"),
        ("v4.invalid", ["https://v6.invalid"], True, "::"),
        ("v4.invalid", [], True, "0.0.0.0"),
        ("192.0.2.1", [], True, "0.0.0.0"),
        ("own.invalid", [], False, "0.0.0.0"),
        ("localhost", ["https://v6.invalid"], True, "127.0.0.1"),
    ],
)
async def test_a_node_also_listens_on_ipv6_if_a_host_lacks_ipv4(
    monkeypatch, host, public_urls, has_ipv6, expected
):
    monkeypatch.setattr(socket, "getaddrinfo", resolve_ipv4_host)
    monkeypatch.setattr(socket, "has_dualstack_ipv6", lambda: has_ipv6)
    config = plan_cluster([host], [], public_urls)
    assert await choose_listen_host(create_node_config(config, config.nodes[0], {})) == expected
