"""A node with several front ends behaves as one server, and survives the loss of any of them."""

import asyncio
import collections
import contextlib
import http.client
import json
import os
import signal
import subprocess
import sys
import time
import zlib

import aiohttp
import pytest

from protoblend.admin.processes import is_process_alive
from protoblend.ingest.admission import MAX_UPLOAD_COUNT
from protoblend.protocol import limits
from protoblend.protocol.deltas import BASE_UPLOAD_HEADER, UPLOAD_DIGEST_HEADER, encode_delta
from protoblend.protocol.uploads import compute_upload_digest, decode_upload, encode_canonical
from tests.support.api_client import JSON, ApiClient, create_upload_body
from tests.support.cluster import find_children, wait_until

UPLOAD = create_upload_body()


@pytest.fixture(scope="module")
def local(start_module_cluster):
    return start_module_cluster(1, node_options={"front_end_count": 2})


@pytest.fixture(scope="module")
def api(local):
    return ApiClient(local.cluster)


@pytest.fixture
def site(api):
    return api.enroll_site()


def list_front_ends(local):
    return find_children(local.get_pid("node1"), "frontend")


@contextlib.contextmanager
def pause_processes(*pids):
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGCONT)


class Connection:
    """One kept-alive connection of a site."""

    def __init__(self, api, site):
        node = api.cluster.nodes[0]
        self._headers = {"Authorization": f"Bearer {api.tokens[site]}"}
        self._connection = http.client.HTTPSConnection(
            node.host, node.port, context=api.context, timeout=60
        )
        self.close = self._connection.close

    def send_request(self, path):
        self._connection.request("GET", path, headers=self._headers)

    def read_status(self):
        with self._connection.getresponse() as response:
            response.read()
            return response.status

    def get_status(self, path="/v1/rounds/current"):
        self.send_request(path)
        return self.read_status()


@pytest.fixture
def connections(local, api, site):
    """A connection to each front end, by pid. Only a running front end accepts one."""
    by_pid = {}
    for pid in (pids := list_front_ends(local)):
        with pause_processes(*set(pids) - {pid}):
            by_pid[pid] = Connection(api, site)
            assert by_pid[pid].get_status() == 200
    assert len(by_pid) == 2
    yield by_pid
    for connection in by_pid.values():
        connection.close()


def read_metric(api, prefix):
    lines = api.send_request("GET", "/metrics").body.decode().splitlines()
    return next(float(line.split()[-1]) for line in lines if line.startswith(prefix))


def test_a_front_end_imports_no_server_library():
    code = "import sys, protoblend.node.frontend.main; print(*sys.modules)"
    modules = subprocess.check_output([sys.executable, "-c", code], text=True).split()
    assert not {"numba", "aiohttp", "prometheus_client", "cryptography"} & set(modules)


def test_a_site_has_one_rate_limit_and_one_counter_for_the_whole_node(api, connections):
    metric = 'protoblend_refusals_total{code="rate_limited"}'
    earlier_count, start_time = read_metric(api, metric), time.monotonic()
    counts = collections.Counter()
    while counts[429] < 10:
        counts.update(each.get_status("/v1/sites/other/blend") for each in connections.values())
    refill_count = (time.monotonic() - start_time) * limits.SITE_REQUESTS_PER_SECOND
    assert counts[403] <= limits.SITE_REQUEST_BURST + refill_count
    assert read_metric(api, metric) - earlier_count == counts[429]


def test_process_metrics_cover_the_front_ends(api, connections):
    earlier_count = read_metric(api, "process_open_fds")
    with contextlib.ExitStack() as stack:
        for _ in range(40):
            stack.enter_context(api.open_connection())
        assert read_metric(api, "process_open_fds") >= earlier_count + 30


def test_a_revocation_reaches_every_front_end_and_waiting_poll(api, site, connections):
    waiting, idle = connections.values()
    api.put_upload(site, api.get_open_round(), 0, UPLOAD)
    waiting.send_request(f"/v1/sites/{site}/blend?wait=60")
    api.change_sites([site], "revoke")
    api.close_round()
    assert (waiting.read_status(), idle.get_status()) == (401, 401)


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
async def test_a_lost_front_end_costs_only_its_own_connections_and_is_replaced(
    local, api, connections, signal_number
):
    (faulty_node_pid, faulty_node), (_, survivor) = connections.items()
    restart_count = read_metric(api, "protoblend_front_end_restarts_total")
    os.kill(faulty_node_pid, signal_number)
    assert survivor.get_status() == 200
    assert api.send_request("GET", "/readyz").status == 200
    with pytest.raises(OSError):  # noqa: PT011
        faulty_node.get_status()
    await wait_until(lambda: len(set(list_front_ends(local)) - {faulty_node_pid}) == 2)
    assert not is_process_alive(faulty_node_pid)
    assert read_metric(api, "protoblend_front_end_restarts_total") == restart_count + 1


def test_a_paused_state_process_gets_503_and_loses_no_front_end(local, site, connections):
    first, second = connections.values()
    with pause_processes(local.get_pid("node1")):
        first.send_request(f"/v1/sites/{site}/blend?wait=600")
        assert (first.read_status(), second.get_status()) == (503, 503)
        assert first.get_status("/healthz") == 503
    while first.get_status() != 200:
        time.sleep(0.05)
    assert set(list_front_ends(local)) == connections.keys()


def test_a_delta_gets_the_receipt_of_the_whole_upload(api, site):
    base, body = json.dumps(UPLOAD).encode(), json.dumps(create_upload_body(2.0)).encode()
    delta = encode_delta(body, encode_canonical(decode_upload(base, JSON)))
    api.put_upload(site, api.get_open_round(), 7, base)
    base_round = api.close_round()

    def put_delta(base_key):
        digest = compute_upload_digest(decode_upload(body, JSON))
        headers = {BASE_UPLOAD_HEADER: base_key, UPLOAD_DIGEST_HEADER: digest}
        return api.put_upload(site, base_round + 1, 0, delta, headers=headers)

    assert put_delta(f"{base_round}/8").outcome == (409, "base_upload_missing")
    assert put_delta("x").outcome == (422, "invalid_parameter")
    created = put_delta(f"{base_round}/7")
    duplicate = api.put_upload(site, base_round + 1, 0, body)
    assert (created.status, duplicate.status, created.body) == (201, 200, duplicate.body)


def test_a_delta_against_other_content_with_the_same_adler_32_is_refused(api, site):
    # Adding (1, -2, 1) to three adjacent bytes keeps both sums of Adler-32.
    bodies = [
        json.dumps(UPLOAD | {"tags": {"note": f"a long tag with {text} in it"}}).encode()
        for text in ("ccc", "dad")
    ]
    uploads = [decode_upload(body, JSON) for body in bodies]
    assert len({zlib.adler32(encode_canonical(upload)) for upload in uploads}) == 1
    api.put_upload(site, round_number := api.get_open_round(), 1, bodies[0])

    def put_delta(index, digest=None):
        digest = digest or compute_upload_digest(uploads[index])
        headers = {BASE_UPLOAD_HEADER: f"{round_number}/1", UPLOAD_DIGEST_HEADER: digest}
        delta = encode_delta(bodies[index], encode_canonical(uploads[index]))
        return api.put_upload(site, round_number, 2, delta, headers=headers)

    assert put_delta(1).outcome == (400, "malformed_body")
    assert put_delta(0, "xyz").outcome == (422, "invalid_parameter")
    assert (put_delta(0).status, put_delta(0).status) == (201, 200)


def test_a_client_that_expects_100_continue_gets_it_on_both_kinds_of_route(api, site):
    upload_route = f"PUT /v1/sites/{site}/rounds/{api.get_open_round()}/uploads/0"
    for route, token, message, status in [
        (upload_route, api.tokens[site], UPLOAD, b"201"),
        ("POST /v1/admin/sites", api.cluster.admin_token, {"site_ids": ["new"]}, b"200"),
    ]:
        body = json.dumps(message).encode()
        with api.open_connection() as stream, stream.makefile("rb") as reader:
            stream.sendall(
                f"{route} HTTP/1.1\r\nHost: node\r\n"
                f"Authorization: Bearer {token}\r\nContent-Type: {JSON}\r\n"
                "Transfer-Encoding: chunked\r\nExpect: 100-continue\r\n\r\n".encode()
            )
            assert reader.readline() + reader.readline() == b"HTTP/1.1 100 Continue\r\n\r\n"
            stream.sendall(b"%x\r\n%b\r\n0\r\n\r\n" % (len(body), body))
            assert reader.readline().split()[1] == status


@pytest.mark.fault_matrix
async def test_an_overloaded_node_refuses_at_once_and_keeps_what_it_accepted(start_cluster):
    api = ApiClient((local := start_cluster(1)).cluster)
    site_ids = [f"site-{index}" for index in range(MAX_UPLOAD_COUNT + 20)]
    api.change_sites(site_ids)
    connector = aiohttp.TCPConnector(ssl=api.context, limit=0, keepalive_timeout=600)
    async with aiohttp.ClientSession(api.cluster.urls[0], connector=connector) as session:

        async def send_request(method, site_id, path, **options):
            headers = {"Authorization": f"Bearer {api.tokens[site_id]}"}
            url = f"/v1/sites/{site_id}/{path}"
            async with session.request(method, url, headers=headers, **options) as response:
                return response.status, await response.read()

        # Each poll holds a connection of its own, which an upload then reuses.
        await asyncio.gather(*(send_request("GET", each, "blend?wait=2") for each in site_ids))
        with pause_processes(local.get_pid("node1")):
            uploads = [
                asyncio.create_task(send_request("PUT", each, "rounds/1/uploads/0", json=UPLOAD))
                for each in site_ids
            ]
            await wait_until(lambda: sum(task.done() for task in uploads) >= 20, 60, 0.01)
        responses = await asyncio.gather(*uploads)
    codes = collections.Counter(json.loads(body).get("code", status) for status, body in responses)
    assert codes == {201: MAX_UPLOAD_COUNT, "overloaded": 20}
    assert api.call_admin("GET", "/v1/admin/rounds")[-1]["upload_count"] == MAX_UPLOAD_COUNT


async def test_a_stopping_node_sends_waiting_sites_away_and_leaves_no_process(
    local, api, site, connections
):
    waiting, _ = connections.values()
    waiting.send_request(f"/v1/sites/{site}/blend?wait=600")
    api.get_open_round()
    await asyncio.to_thread(local.stop)
    assert waiting.read_status() == 503
    await wait_until(lambda: not any(map(is_process_alive, connections)))

    local.start()
    local.wait_until_ready()
    with pause_processes(*(pids := list_front_ends(local))):
        os.kill(local.get_pid("node1"), signal.SIGKILL)
        await wait_until(lambda: not any(map(is_process_alive, pids)))
    local.kill_node("node1")
    local.start()
    local.wait_until_ready()
