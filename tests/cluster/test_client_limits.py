"""One faulty client beside others, on a front end with few descriptors."""

import contextlib
import os
import resource
import signal
import socket
import ssl
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from protoblend.protocol.limits import SITE_REQUEST_BURST, SITE_REQUESTS_PER_SECOND
from tests.support.api_client import ApiClient
from tests.support.cluster import find_children

MAX_FILE_COUNT = 600


def limit_descriptors(local):
    node_pid = local.get_pid("node1")
    resource.prlimit(node_pid, resource.RLIMIT_NOFILE, (MAX_FILE_COUNT, MAX_FILE_COUNT))
    # Their replacements inherit the limit.
    for front_end_pid in find_children(node_pid, "frontend"):
        os.kill(front_end_pid, signal.SIGKILL)
    local.wait_until_ready()
    return ApiClient(local.cluster)


@pytest.fixture(scope="module")
def api(start_module_cluster):
    return limit_descriptors(start_module_cluster(1, node_options={"front_end_count": 1}))


def open_socket(api):
    node = api.cluster.nodes[0]
    connection = socket.create_connection((node.host, node.port), 15)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return connection


def open_stream(api):
    return api.context.wrap_socket(open_socket(api), server_hostname=api.cluster.nodes[0].host)


def get_status(stream, token="", path="/v1/rounds/current"):
    stream.sendall(
        f"HEAD {path} HTTP/1.1\r\nHost: n\r\nAuthorization: Bearer {token}\r\n\r\n".encode()
    )
    return int(stream.recv(4096).split()[1])


def test_a_node_starts_the_front_ends_that_its_connections_need(start_cluster):
    local, cores = start_cluster(1, start=False), os.sched_getaffinity(0)
    config_path = local.cluster.get_bundle_directory("node1") / "node.toml"
    config_path.write_text(config_path.read_text().replace("front_end_count = 1\n", ""))
    with contextlib.ExitStack() as stack:
        stack.callback(os.sched_setaffinity, 0, cores)
        os.sched_setaffinity(0, [min(cores)])
        local.start()
    local.wait_until_ready()
    assert len(find_children(local.get_pid("node1"), "frontend")) == 1
    api = limit_descriptors(local)
    api.change_sites([f"site-{index}" for index in range(MAX_FILE_COUNT + 100)])
    with contextlib.ExitStack() as stack:
        streams = {}
        for token in api.tokens.values():
            streams[token] = stack.enter_context(open_stream(api))
            assert get_status(streams[token], token) == 200
        assert {get_status(stream, token) for token, stream in streams.items()} == {200}
        assert len(find_children(local.get_pid("node1"), "frontend")) == 2


@pytest.mark.parametrize("stage", ["handshake", "anonymous", "authenticated"])
def test_leaked_connections_block_no_other_client(api, stage):
    faulty_token, token = (api.tokens[api.enroll_site()] for _ in range(2))
    with contextlib.ExitStack() as stack:
        oldest_stream = stack.enter_context(open_stream(api))
        assert get_status(oldest_stream, token) == 200
        for _ in range(MAX_FILE_COUNT):
            if stage == "handshake":
                stack.enter_context(open_socket(api)).sendall(b"\x16")
            else:
                stream = stack.enter_context(open_stream(api))
                assert stage == "anonymous" or get_status(stream, faulty_token) == 200
        assert get_status(oldest_stream, token) == 200
        for arguments in ([token], [api.cluster.admin_token], ["", "/readyz"]):
            with open_stream(api) as stream:
                assert get_status(stream, *arguments) == 200


@pytest.mark.parametrize("path", ["/v1/rounds/current", "/v1/admin/sites", "/healthz"])
def test_requests_without_a_token_are_throttled(api, path):
    with open_stream(api) as stream:
        start_time, request_count = time.monotonic(), 0
        while time.monotonic() < start_time + 2:
            assert get_status(stream, path=path) in (200, 401)
            request_count += 1
        seconds = time.monotonic() - start_time
    assert request_count <= SITE_REQUEST_BURST + (SITE_REQUESTS_PER_SECOND + 2) * seconds
    assert api.send_request("GET", "/readyz").status == 200


def test_throttled_refusals_delay_no_probe_on_a_reused_connection(api):
    def send_refused_requests():
        while not is_finished.is_set():
            for stream in streams:
                stream.sendall(b"HEAD /v1/rounds/current HTTP/1.1\r\nHost: n\r\n\r\n")
            for stream in streams:
                stream.recv(4096)
            completed_batches.release()

    is_finished, completed_batches = threading.Event(), threading.Semaphore(0)
    with contextlib.ExitStack() as stack, ThreadPoolExecutor(1) as executor:
        probe_stream, *streams = (stack.enter_context(open_stream(api)) for _ in range(201))
        future = executor.submit(send_refused_requests)
        try:
            assert all(completed_batches.acquire(timeout=15) for _ in range(6))
            for _ in range(150):
                start_time = time.monotonic()
                assert get_status(probe_stream, path="/healthz") == 200
                assert time.monotonic() - start_time < 1
        finally:
            is_finished.set()
        future.result()


def test_a_first_poll_counts_for_its_token_while_it_waits(api):
    site_ids = [api.enroll_site() for _ in range(100)]
    with contextlib.ExitStack() as stack:
        streams = []
        for site_id in site_ids * 4:
            streams.append(stack.enter_context(open_stream(api)))
            streams[-1].sendall(
                f"GET /v1/sites/{site_id}/blend?wait=600 HTTP/1.1\r\nHost: n\r\n"
                f"Authorization: Bearer {api.tokens[site_id]}\r\n\r\n".encode()
            )
        for stream in streams:
            stream.setblocking(False)
            with pytest.raises(ssl.SSLWantReadError):
                stream.recv(1)
