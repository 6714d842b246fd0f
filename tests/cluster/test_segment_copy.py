"""The node route for segment ranges. A rejoin would hide its failure by fetching single records."""

from protoblend.config.node import load_node_bundle
from protoblend.config.tls import NodeTls
from protoblend.replication.http_client import HttpClient
from protoblend.replication.node_client import NodeClient
from protoblend.replication.segment_copy import SegmentCopier
from protoblend.storage.segments import SegmentKey, SegmentStore
from tests.support.api_client import ApiClient, create_upload_body
from tests.support.replicas import create_replica


async def test_a_round_is_copied_from_a_running_node(embedded_cluster, tmp_path):
    cluster = embedded_cluster.cluster
    api = ApiClient(cluster)
    site, key = api.enroll_site(), SegmentKey("uploads", api.get_open_round())
    answers = [api.put_upload(site, key.number, n, create_upload_body(n + 1.0)) for n in range(3)]
    digests = {bytes.fromhex(answer.message["digest"]) for answer in answers}
    store = SegmentStore(tmp_path)
    context = NodeTls(load_node_bundle(cluster.get_bundle_directory("node1"))).node_client
    async with HttpClient(context) as http_client:
        peers = NodeClient(http_client, cluster.config.cluster_id)
        copier = SegmentCopier(create_replica("copy", store), peers, lambda: cluster.nodes)
        await copier.copy_segment(key, set(digests), len(digests))
    assert store.list_digests(key) == digests
