import socket
from concurrent.futures import ThreadPoolExecutor

import pytest

from protoblend.admin.errors import AdminError
from protoblend.admin.provisioning import ports
from protoblend.admin.provisioning.bundles import create_cluster
from protoblend.admin.provisioning.nodes import add_node
from protoblend.config.cluster import load_cluster
from protoblend.config.node import ConfigError, load_node_bundle
from protoblend.protocol.rounds import RoundSettings

HOSTS = ["a.example", "10.0.0.2:9000", "2001:db8::3"]


def test_bundles_describe_the_cluster(tmp_path):
    settings = RoundSettings(round_interval_seconds=30)
    cluster = create_cluster(tmp_path, HOSTS, ["a.example"], settings)
    assert load_cluster(tmp_path).urls == [
        "https://a.example:7443",
        "https://10.0.0.2:9000",
        "https://[2001:db8::3]:7443",
        "https://a.example:7453",
    ]
    configs = [load_node_bundle(tmp_path / node.name).config for node in cluster.nodes]
    assert [config.node for config in configs] == cluster.nodes
    assert [config.listen_host for config in configs] == ["0.0.0.0", "0.0.0.0", "::", "0.0.0.0"]
    for config in configs:
        assert config.aggregators == cluster.nodes[:3]
        assert (config.cluster_id, config.initial_settings) == (cluster.config.cluster_id, settings)


def test_secrets_are_private_unique_and_the_ca_key_stays_out_of_bundles(tmp_path):
    first = create_cluster(tmp_path / "first", HOSTS)
    second = create_cluster(tmp_path / "second", HOSTS)
    assert first.admin_token != second.admin_token
    assert first.admin_token not in repr(first)
    ca_key = (first.directory / "ca.key").read_bytes()
    for path in first.directory.rglob("*.*"):
        assert path.suffix in (".pem", ".toml") or path.stat().st_mode & 0o777 == 0o600
        assert path.parent == first.directory or ca_key not in path.read_bytes()


def test_only_a_single_node_uses_sqlite(tmp_path):
    assert create_cluster(tmp_path / "one", [None]).config.commit_log == "sqlite"
    assert create_cluster(tmp_path / "two", [None], [None]).config.commit_log == "etcd"
    assert load_node_bundle(tmp_path / "two/worker1").config.etcd_program.startswith("/")


@pytest.mark.parametrize(
    "host", ["", "a b", "https://a", "a/b", "u@a", "a:0", "a:65535", "a:x", "0.0.0.0", "é.example"]
)
def test_invalid_host_writes_nothing(tmp_path, host):
    with pytest.raises(AdminError, match="must be a DNS name"):
        create_cluster(tmp_path / "cluster", [host])
    assert not (tmp_path / "cluster").exists()


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [
        ('"node1"', '""', "name '' must be 1 to 64"),
        ('"node2"', '"../node2"', "name '../node2' must be 1 to 64"),
        ('"node2"', '"node3"', "name 'node3' occurs more than once"),
        ('"a.example"', '""', "host of node1 is empty"),
    ],
)
def test_invalid_address_in_a_file_is_refused(tmp_path, old, new, message):
    create_cluster(tmp_path, HOSTS)
    for path, load in {"cluster.toml": load_cluster, "node1/node.toml": load_node_bundle}.items():
        file = tmp_path / path
        file.write_text(file.read_text().replace(old, new))
        with pytest.raises(ConfigError, match=f"{path}: .*{message}"):
            load(file.parent)


def test_overlapping_ports_and_even_counts_are_refused(tmp_path):
    with pytest.raises(AdminError, match="overlaps"):
        create_cluster(tmp_path, ["a:7000", "a:7003", "b"])
    with pytest.raises(AdminError, match="1, 3, 5 or 7"):
        create_cluster(tmp_path, ["a", "b"])


def test_existing_files_are_never_overwritten(tmp_path):
    (tmp_path / "ca.key").write_text("mine")
    with pytest.raises(AdminError, match="already exists"):
        create_cluster(tmp_path, HOSTS)
    assert [path.read_text() for path in tmp_path.iterdir()] == ["mine"]


def test_added_node_joins_instead_of_bootstrapping(tmp_path):
    cluster = create_cluster(tmp_path, HOSTS, node_options={"log_level": "debug"})
    node = add_node(cluster, "aggregator", "d.example", "https://public.example")
    config = load_node_bundle(tmp_path / "node4").config
    assert (config.aggregators, config.log_level) == (cluster.nodes, "debug")
    assert load_cluster(tmp_path).nodes[-1] == node
    assert node.url == "https://public.example"


def test_parallel_allocations_share_no_port():
    with ThreadPoolExecutor(8) as executor:
        first_ports = list(executor.map(ports.allocate_ports, [4] * 64))
    allocated = {first + offset for first in first_ports for offset in range(4)}
    assert len(allocated) == 256
    assert allocated <= set(ports.PORT_RANGE)


def test_allocation_skips_a_port_in_use(tmp_path, monkeypatch):
    first_port = ports.allocate_ports(6)
    monkeypatch.setattr(ports, "PORT_RANGE", range(first_port, first_port + 6))
    monkeypatch.setattr(ports.tempfile, "gettempdir", lambda: tmp_path)
    with socket.create_server(("127.0.0.1", first_port + 1)):
        assert first_port + 1 not in {ports.allocate_ports(1) for _ in range(12)}
