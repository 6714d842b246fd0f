"""A plain HTTP site, for checking what operator commands do to a cluster."""

import http.client
import json
import random
import ssl
import time

from tests.support.cluster import run_cli_json


def call_node(cluster, token, method, path, message=None, node_name=None):
    """Return the status and JSON body of one request to `node_name` or the first node."""
    node = cluster.get_node(node_name) if node_name else cluster.nodes[0]
    context = ssl.create_default_context(cafile=cluster.ca_path)
    connection = http.client.HTTPSConnection(node.host, node.port, timeout=90, context=context)
    headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
    try:
        connection.request(method, path, message and json.dumps(message), headers)
        response = connection.getresponse()
        return response.status, json.loads(response.read() or "null")
    finally:
        connection.close()


def call_until_answered(*arguments, **options):
    """Like `call_node`, but resend after 503, as the API asks of every client."""
    for _ in range(120):
        status, body = call_node(*arguments, **options)
        if status != 503:
            break
        time.sleep(0.5)
    return status, body


def enroll_sites(cluster, site_count=6):
    site_ids = [f"bus-{index}" for index in range(site_count)]
    return run_cli_json("sites", "enroll", "--cluster", cluster.directory, *site_ids)


def send_uploads(cluster, tokens, sequence=1, tags=None, is_unchanged=False):
    """Upload similar prototypes for every site into the open round, and return the receipts."""
    _, current = call_until_answered(cluster, cluster.admin_token, "GET", "/v1/rounds/current")
    receipts = []
    for site_id, token in tokens.items():
        path = f"/v1/sites/{site_id}/rounds/{current['round']}/uploads/{sequence}"
        generator = random.Random(site_id if is_unchanged else path)
        message = {
            "space": "test",
            "classes": [0, 1, 2, 3],
            "sample_counts": [30] * 4,
            "prototypes": [[generator.gauss(label, 0.05) for _ in range(8)] for label in range(4)],
            "tags": tags or {},
        }
        status, receipt = call_until_answered(cluster, token, "PUT", path, message)
        assert status in (200, 201), receipt
        receipts.append(receipt)
    return receipts


def run_round(cluster, tokens, is_unchanged=False):
    """Upload, close the round, check that every site gets its blend, and return the receipts."""
    receipts = send_uploads(cluster, tokens, is_unchanged=is_unchanged)
    round_number = receipts[0]["round"]
    path = f"/v1/admin/rounds/{round_number}/close"
    assert call_until_answered(cluster, cluster.admin_token, "POST", path)[0] == 200
    for site_id, token in tokens.items():
        status, blend = call_until_answered(cluster, token, "GET", f"/v1/sites/{site_id}/blend")
        assert status == 200, blend
        assert blend["round"] == round_number
    return receipts


def assert_receipts_exist(cluster, tokens, receipts, node_name=None):
    for receipt in receipts:
        path = "/v1/sites/{site_id}/rounds/{round}/uploads/{sequence}".format(**receipt)
        token = tokens[receipt["site_id"]]
        assert call_until_answered(cluster, token, "GET", path, None, node_name) == (200, receipt)


def get_nodes(cluster):
    """Return the entries of `protoblend status` by name."""
    status = run_cli_json("status", "--cluster", cluster.directory)
    return {node["name"]: node for node in status["nodes"]}
