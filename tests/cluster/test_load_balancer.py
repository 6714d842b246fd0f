"""A cluster behind a real HAProxy, with the timeouts of Debian's default configuration."""

import asyncio
import resource
import shutil
import socket
import subprocess
import time

import msgspec
import pytest

from protoblend import AsyncSiteClient, create_upload
from protoblend.admin.provisioning.launcher import LocalCluster
from protoblend.admin.provisioning.ports import allocate_ports, is_listening
from protoblend.admin.provisioning.toml import write_toml
from protoblend.config.cluster import CLUSTER_CONFIG_FILE
from protoblend.protocol.messages import OWNERS_HEADER
from tests.support.api_client import ApiClient
from tests.support.balancer import read_documented_configuration
from tests.support.cluster import find_children, run_cli, run_cli_json, wait_until
from tests.support.operations import enroll_sites

CONFIGURATION = """
global
    nbthread 1
    maxconn 200
defaults
    timeout connect 5000
    timeout client 50000
    timeout server 50000
    option redispatch 1
listen passthrough
    mode tcp
    bind 127.0.0.1:{port}
    option httpchk GET /readyz?serving=true
    default-server check check-ssl ca-file {ca_path}
{servers}
listen terminating
    mode http
    bind 127.0.0.1:{terminating_port} ssl crt {certificate_path}
    option httpchk GET /readyz?serving=true
    default-server check ssl ca-file {ca_path}
{servers}
"""


@pytest.fixture(scope="module")
def local(start_module_cluster):
    """Its public URL passes TCP through, and the next port terminates TLS."""
    local = start_module_cluster(start=False)
    directory, port = local.directory, allocate_ports(2)
    option = ["--cluster", directory]
    run_cli("nodes", "set-public-url", f"https://localhost:{port}", *option)
    run_cli("certificates", "issue", "localhost", "--output", directory / "balancer.pem", *option)
    servers = [f"    server {node.name} {node.host}:{node.port}" for node in local.cluster.nodes]
    configuration = CONFIGURATION.format(
        port=port,
        terminating_port=port + 1,
        ca_path=local.cluster.ca_path,
        certificate_path=directory / "balancer.pem",
        servers="\n".join(servers),
    )
    (directory / "haproxy.cfg").write_text(configuration)
    local.start()
    local.wait_until_ready()
    with subprocess.Popen(["haproxy", "-db", "-f", directory / "haproxy.cfg"]) as balancer:
        try:
            asyncio.run(wait_until(lambda: is_listening("127.0.0.1", port + 1)))
            yield LocalCluster(directory)
        finally:
            balancer.kill()


def list_balancer_urls(local):
    (url,) = local.cluster.urls
    host, _, port = url.rpartition(":")
    return [url, f"{host}:{int(port) + 1}"]


def copy_for_remote_operator(local, directory, url):
    """Return the options of an operator who reaches the balancer at `url`, but no node."""
    directory.mkdir()
    for name in ("ca.pem", "admin.token"):
        shutil.copy(local.directory / name, directory)
    nodes = [
        msgspec.structs.replace(node, port=allocate_ports(1), public_url=url)
        for node in local.cluster.nodes
    ]
    config = msgspec.structs.replace(local.cluster.config, nodes=nodes, is_local=False)
    write_toml(directory / CLUSTER_CONFIG_FILE, config)
    return ["--cluster", directory]


@pytest.mark.fault_matrix
async def test_a_long_poll_ends_before_the_balancer_times_out(local):
    api = ApiClient(local.cluster)
    site_id, start_time = api.enroll_site(), time.monotonic()
    polls = [
        asyncio.to_thread(api.get_blend, site_id, "wait=210", url=url)
        for url in list_balancer_urls(local)
    ]
    assert [response.status for response in await asyncio.gather(*polls)] == [204, 204]
    assert time.monotonic() - start_time > 40


async def test_sites_and_operators_work_with_a_dead_node(local, tmp_path):
    cluster, option = local.cluster, ["--cluster", local.directory]
    urls, tokens = list_balancer_urls(local), enroll_sites(cluster, 4)
    api = ApiClient(cluster)
    for url in urls:
        response = api.send_request("GET", "/v1/rounds/current", token=tokens["bus-0"], url=url)
        assert response.headers[OWNERS_HEADER] == cluster.urls[0]

    clients = [
        AsyncSiteClient(site_id, token, url, ca=cluster.ca_path, state_path=None)
        for (site_id, token), url in zip(tokens.items(), urls * 2, strict=True)
    ]
    upload = create_upload("test", [0, 1], [30, 30], [[0.0, 1.0], [1.0, 2.0]])
    receipts = await asyncio.gather(*(client.send_upload(upload) for client in clients))
    polls = asyncio.gather(*(client.wait_for_blend() for client in clients))
    await asyncio.to_thread(local.kill_node, "node1")
    await asyncio.to_thread(run_cli, "rounds", "close", *option)
    assert [blend.round for blend in await polls] == [receipt.round for receipt in receipts]
    await asyncio.gather(*(client.close() for client in clients))

    remote_options = [
        copy_for_remote_operator(local, tmp_path / str(index), url)
        for index, url in enumerate(urls)
    ]
    for operator_option in (option, *remote_options):

        def shows_one_dead_node(operator_option=operator_option):
            status = run_cli_json("status", *operator_option)
            is_ready = [node["ready"] for node in status["nodes"]]
            return status["has_quorum"] and is_ready == [False, True, True]

        await wait_until(shows_one_dead_node)
        assert run_cli_json("sites", "enroll", *tokens, *operator_option) == tokens
    output = run_cli("status", *option).stdout
    assert "2 of 3 nodes are ready" in output
    assert "recover" not in output


async def test_documented_checks_close_no_connection_of_an_overloaded_node(start_cluster, tmp_path):
    local, port = start_cluster(1, node_options={"front_end_count": 1}), allocate_ports(1)
    api, (node,) = ApiClient(local.cluster), local.cluster.nodes
    configuration = read_documented_configuration(local.cluster, port)
    path, log_path = tmp_path / "haproxy.cfg", tmp_path / "haproxy.log"
    path.write_text(f"{configuration} server node1 {node.host}:{node.port} fall 1\n")
    with (
        log_path.open("w") as log,
        subprocess.Popen(["haproxy", "-db", "-f", path], stderr=log) as balancer,
    ):
        try:
            await wait_until(lambda: is_listening("127.0.0.1", port))
            connection = socket.create_connection(("127.0.0.1", port), 30)
            with api.context.wrap_socket(connection, server_hostname=node.host) as stream:
                # As under overload, the node serves its open connections but no new one.
                (front_end_pid,) = find_children(local.get_pid("node1"), "frontend")
                resource.prlimit(front_end_pid, resource.RLIMIT_NOFILE, (3, 3))
                await wait_until(lambda: "is DOWN" in log_path.read_text())
                stream.sendall(b"GET /v1/rounds/current HTTP/1.1\r\nHost: n\r\n\r\n")
                assert stream.recv(4096).startswith(b"HTTP/1.1 401")
        finally:
            balancer.kill()
