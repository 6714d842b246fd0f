"""The storage processes: their links, and what their failure costs."""

import contextlib
import http.client
import json
import os
import signal
import ssl

import pytest

from protoblend.config.node import load_node_bundle
from protoblend.config.tls import NodeTls
from protoblend.ingest.storage.links import PREAMBLE, LinkClient, LinkRequest
from protoblend.protocol.errors import UnavailableError
from protoblend.protocol.uploads import compute_digest
from protoblend.replication.disk import StoreRequest, StoreResponse
from protoblend.replication.http_client import Endpoint, HttpClient
from protoblend.serving.ipc.rpc import RpcChannel
from protoblend.storage.segments import SegmentKey, SegmentStore
from tests.support.api_client import JSON, ApiClient, create_upload_body
from tests.support.cluster import find_children, wait_until

RECORDS = {compute_digest(b"payload"): b"payload"}
REQUEST = StoreRequest(SegmentKey("uploads", 1), RECORDS)


@pytest.fixture(scope="module")
def api(three_node_cluster):
    return ApiClient(three_node_cluster.cluster)


def open_store(local, name):
    return SegmentStore(local.directory / name / "data/segments", is_read_only=True)


def get_storage_pid(local, name):
    return next(iter(find_children(local.get_pid(name), "storage")), None)


def load_tls(local):
    return NodeTls(load_node_bundle(local.cluster.get_bundle_directory("node1")))


async def test_a_link_takes_only_uploads_of_its_cluster_from_its_nodes(three_node_cluster):
    local, tls = three_node_cluster, load_tls(three_node_cluster)
    cluster_id, node = local.cluster.config.cluster_id, local.cluster.get_node("node2")
    manifest_request = StoreRequest(SegmentKey("manifest", 1), RECORDS)
    for own_id, request in [("other", REQUEST), (cluster_id, manifest_request)]:
        with pytest.raises(UnavailableError, match="takes only uploads of"):
            await LinkClient(own_id, tls).send_request(node, request)
    endpoint = Endpoint(node.host, node.peer_port, node.host)
    anonymous_context = ssl.create_default_context(cafile=local.cluster.ca_path)
    for context, request in [
        (anonymous_context, LinkRequest(cluster_id, REQUEST)),
        (tls.node_client, ["DiskCall", b""]),
    ]:
        with pytest.raises(UnavailableError):  # noqa: PT012 (TLS 1.3 may refuse either step)
            channel = await HttpClient(context).open_connection(
                lambda: RpcChannel("node2"), endpoint, 30, PREAMBLE
            )
            await channel.call(request, StoreResponse)
    assert not open_store(local, "node2").read(REQUEST.key, RECORDS)
    assert (await LinkClient(cluster_id, tls).send_request(node, REQUEST)).disk_id
    assert open_store(local, "node2").read(REQUEST.key, RECORDS) == RECORDS


async def test_a_receipt_needs_two_storage_processes_and_hung_ones_are_replaced(
    three_node_cluster, api
):
    local, site_id = three_node_cluster, api.enroll_site()
    pids, url = (
        {name: get_storage_pid(local, name) for name in local.node_names},
        api.cluster.urls[0],
    )
    os.kill(pids["node2"], signal.SIGSTOP)
    assert api.put_upload(site_id, 1, 1, create_upload_body(1.0), url=url).status == 201
    os.kill(pids["node3"], signal.SIGSTOP)
    response = api.put_upload(site_id, 1, 2, create_upload_body(2.0), url=url)
    if response.status != 503:
        # The replacement of the first has stored it.
        digests = [bytes.fromhex(response.message["digest"])]
        assert any(open_store(local, n).read(REQUEST.key, digests) for n in ("node2", "node3"))
    for name in ("node2", "node3"):
        await wait_until(lambda name=name: get_storage_pid(local, name) not in (None, pids[name]))
    assert api.put_upload(site_id, 1, 3, create_upload_body(3.0), url=url).status == 201
    assert get_storage_pid(local, "node1") == pids["node1"]


async def test_a_repeated_body_is_stored_only_if_the_disks_lack_it(three_node_cluster, api):
    """The front end then sends only its digest, and keeps the body until the answer."""
    local, site_id, node = three_node_cluster, api.enroll_site(), api.cluster.nodes[0]
    headers = {"Authorization": f"Bearer {api.tokens[site_id]}", "Content-Type": JSON}
    connection = http.client.HTTPSConnection(node.host, node.port, context=api.context, timeout=60)

    def put_upload(round_number, sequence):
        path = f"/v1/sites/{site_id}/rounds/{round_number}/uploads/{sequence}"
        connection.request("PUT", path, json.dumps(create_upload_body(7.0)), headers)
        response = connection.getresponse()
        return response.status, json.loads(response.read())["digest"]

    def count_holders(round_number):
        key, digests = SegmentKey("uploads", round_number), [bytes.fromhex(digest)]
        return sum(len(open_store(local, name).read(key, digests)) for name in local.node_names)

    with contextlib.closing(connection):
        _, digest = put_upload(1, 1)
        assert put_upload(1, 1) == (200, digest)
        await wait_until(lambda: count_holders(1) == 3)
        api.close_round()
        assert (put_upload(2, 1), count_holders(2)) == ((201, digest), 0)
        for path in local.directory.glob("node*/data/segments/1.uploads"):
            os.truncate(path, 0)
        assert put_upload(2, 2) == (201, digest)
        assert count_holders(2) >= 2
