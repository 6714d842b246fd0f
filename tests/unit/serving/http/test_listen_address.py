"""A host name in `listen_host` becomes the one address that the node and its etcd member bind."""

import socket

import pytest

from protoblend.config.node import ConfigError, load_node_bundle
from protoblend.serving.http.listen_address import resolve_listen_host
from tests.support.cluster import create_test_cluster

ADDRESSES = {"lan": ["192.0.2.7", "192.0.2.8"], "dual": ["::1", "127.0.0.1"]}


@pytest.fixture
def resolve_host(tmp_path, monkeypatch):
    def get_addresses(host, *arguments, get_addresses=socket.getaddrinfo, **options):
        """Sends no query to a name server."""
        options["flags"] = socket.AI_NUMERICHOST
        hosts = ADDRESSES.get(host, [host])
        return [item for host in hosts for item in get_addresses(host, *arguments, **options)]

    def resolve(listen_host):
        local = create_test_cluster(tmp_path, node_options={"listen_host": listen_host})
        bundle = load_node_bundle(local.cluster.get_bundle_directory("node1"))
        monkeypatch.setattr(socket, "getaddrinfo", get_addresses)
        return resolve_listen_host(bundle).config.listen_host

    return resolve


@pytest.mark.parametrize(
    ("listen_host", "expected"),
    [("0.0.0.0", "0.0.0.0"), ("::", "::"), ("lan", "192.0.2.7"), ("dual", "127.0.0.1")],
)
def test_a_name_resolves_to_the_nodes_host_or_else_to_its_first_address(
    resolve_host, listen_host, expected
):
    assert resolve_host(listen_host) == expected


@pytest.mark.parametrize("listen_host", ["unknown", "", "[::1]", "0.0.0.0:7400", "a" * 70])
def test_an_invalid_listen_host_is_refused_with_its_value(resolve_host, listen_host):
    with pytest.raises(ConfigError) as error:
        resolve_host(listen_host)
    assert f"listen_host {listen_host!r}" in str(error.value)
