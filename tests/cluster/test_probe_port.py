"""The probe port answers while the front ends accept no connection, and serves nothing else."""

import http.client
import os
import signal

import pytest

from protoblend.admin.provisioning.bundles import create_cluster
from protoblend.admin.provisioning.nodes import add_node
from protoblend.admin.provisioning.ports import allocate_ports
from protoblend.config.node import load_node_bundle
from tests.support.cluster import find_children, run_cli


@pytest.fixture(scope="module")
def port():
    return allocate_ports(1)


@pytest.fixture(scope="module")
def local(start_module_cluster, port):
    return start_module_cluster(1, node_options={"front_end_count": 1, "probe_port": port})


def get_status(port, path):
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=10)
    try:
        connection.request("GET", path)
        return connection.getresponse().status
    finally:
        connection.close()


@pytest.mark.parametrize("path", ["/healthz", "/readyz", "/readyz?serving=true"])
def test_a_probe_needs_no_front_end(local, port, path):
    (pid,) = find_children(local.get_pid("node1"), "frontend")
    os.kill(pid, signal.SIGSTOP)
    try:
        assert get_status(port, path) == 200
    finally:
        os.kill(pid, signal.SIGCONT)


@pytest.mark.parametrize("path", ["/metrics", "/v1/rounds/current", "/v1/admin/sites", "/"])
def test_no_route_that_takes_a_token_is_served_without_tls(local, port, path):
    assert get_status(port, path) == 404


def test_a_rehearsal_starts_beside_the_node_that_has_the_port(local, tmp_path, new_directory):
    run_cli("backup", tmp_path / "backup", "--cluster", local.directory)
    run_cli("restore", tmp_path / "backup", new_directory, "--nodes=1")
    assert "probe_port" not in (new_directory / "node1/node.toml").read_text()


@pytest.mark.parametrize(("host", "expected_port"), [("a.test:9000", None), ("d.test", 8080)])
def test_a_new_node_inherits_the_port_only_on_a_host_of_its_own(tmp_path, host, expected_port):
    hosts = ["a.test", "b.test", "c.test"]
    cluster = create_cluster(tmp_path, hosts, node_options={"probe_port": 8080})
    name = add_node(cluster, "worker", host).name
    assert load_node_bundle(tmp_path / name).config.probe_port == expected_port
