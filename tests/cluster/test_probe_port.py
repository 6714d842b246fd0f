"""The probe port answers while the front ends accept no connection, and serves nothing else."""

import http.client
import os
import signal

import pytest

from protoblend.admin.provisioning.ports import allocate_ports
from tests.support.cluster import find_children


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
