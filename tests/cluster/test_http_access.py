"""Who can reach what on a cluster with default security, and where secrets end up."""

import http.client
import json
import socket
import ssl

import pytest

from tests.support.api_client import ApiClient, create_upload_body
from tests.support.cluster import create_own_certificate

UPLOAD = create_upload_body()


@pytest.fixture(scope="module")
def local(start_module_cluster):
    return start_module_cluster(node_options={"log_level": "debug"})


@pytest.fixture(scope="module")
def api(local):
    return ApiClient(local.cluster)


@pytest.fixture
def site(api):
    return api.enroll_site()


def list_protected_routes(api, site_id):
    """Every route under /v1 except the open round, with its parameters filled in."""
    values = {"site_id": site_id, "round": api.get_open_round(), "sequence": 0}
    values |= {"name": "node3", "category": "silent", "pin_id": "backup"}
    values |= {"space": "a", "token_id": "a"}
    return [
        (method.upper(), path.format(**values))
        for path, methods in api.send_request("GET", "/openapi.json").message["paths"].items()
        for method in methods
        if path.startswith("/v1/") and path != "/v1/rounds/current"
    ]


def test_a_site_token_opens_no_other_site_and_no_admin_route(api, site):
    other, open_round = f"{site}-other", api.get_open_round()
    api.change_sites([other])
    api.put_upload(other, open_round, 1, UPLOAD)
    own_admin_routes = [
        route for route in list_protected_routes(api, site) if "/admin/" in route[1]
    ]
    routes = list_protected_routes(api, other) + own_admin_routes
    assert len(routes) > 30
    for method, path in routes:
        response = api.send_request(method, path, UPLOAD, token=api.tokens[site])
        assert response.outcome == (403, "forbidden"), (method, path)
    assert api.get_open_round() == open_round
    assert api.get_receipt(other, open_round, 0).status == 404


def test_a_missing_or_altered_token_opens_nothing(api, site):
    version, _, generation, signature = api.tokens[site].split(".")
    other = api.enroll_site()
    altered = ".".join([version, api.tokens[other].split(".")[1], generation, signature])
    for token in (None, "", altered, api.cluster.admin_token[:-1]):
        for method, path in [("GET", "/v1/rounds/current"), *list_protected_routes(api, other)]:
            response = api.send_request(method, path, token=token)
            assert response.outcome == (401, "unauthorized"), (method, path)
            assert response.headers["WWW-Authenticate"] == "Bearer"


def test_the_admin_token_does_not_act_as_a_site(api, site):
    for method, path in list_protected_routes(api, site):
        if path.startswith("/v1/sites/"):
            response = api.send_request(method, path, UPLOAD, token=api.cluster.admin_token)
            assert response.outcome == (403, "forbidden")


@pytest.mark.parametrize("action", ["revoke", "rotate"])
def test_an_old_token_is_refused_by_every_node(api, site, action):
    old_token = api.tokens[site]
    assert {api.get_blend(site, url=url).status for url in api.cluster.urls} == {204}
    api.change_sites([site], action)
    for url in api.cluster.urls:
        response = api.send_request("GET", f"/v1/sites/{site}/blend", token=old_token, url=url)
        assert response.outcome == (401, "unauthorized")
    assert api.get_blend(site).status == (204 if action == "rotate" else 401)


def test_node_routes_are_not_on_the_public_port(api, site):
    path = f"/peer/1/{api.cluster.config.cluster_id}/read-activity"
    for token in (api.tokens[site], api.cluster.admin_token):
        assert api.send_request("POST", path, b"\xc0", token=token).outcome == (404, "not_found")


@pytest.mark.parametrize("port_name", ["peer_port", "etcd_client_port", "etcd_peer_port"])
def test_node_and_etcd_ports_need_a_node_certificate(api, port_name, tmp_path):
    node = api.cluster.nodes[0]
    bundle = api.cluster.get_bundle_directory(node.name)

    def get_status(*key_pair):
        context = ssl.create_default_context(cafile=api.cluster.ca_path)
        if key_pair:
            context.load_cert_chain(*key_pair)
        connection = http.client.HTTPSConnection(
            node.host, getattr(node, port_name), context=context, timeout=30
        )
        try:
            connection.request("GET", "/version")
            return connection.getresponse().status
        finally:
            connection.close()

    assert get_status(bundle / "node.pem", bundle / "node.key") in (200, 404)
    for key_pair in (
        (),
        (bundle / "server.pem", bundle / "server.key"),
        create_own_certificate(tmp_path / "other-ca", node.host)[:2],
    ):
        with pytest.raises((ssl.SSLError, ConnectionError)):
            get_status(*key_pair)


def test_the_public_port_does_not_serve_plain_http(api):
    node = api.cluster.nodes[0]
    connection = http.client.HTTPConnection(node.host, node.port, timeout=30)
    connection.request("GET", "/healthz")
    with pytest.raises((http.client.BadStatusLine, ConnectionError)):
        connection.getresponse()


def test_an_unknown_route_or_method_gets_a_problem_document(api):
    assert api.send_request("GET", "/v2/rounds").outcome == (404, "not_found")
    response = api.send_request("DELETE", "/v1/rounds/current")
    assert response.outcome == (405, "method_not_allowed")
    assert "GET" in response.headers["Allow"]


def test_secrets_are_private_files_and_appear_in_no_log(local, api, site):
    patterns = ("*.key", "*.token", "*.secret")
    paths = [path for pattern in patterns for path in local.directory.rglob(pattern)]
    assert {path.stat().st_mode & 0o777 for path in paths} == {0o600}
    secrets = [max(path.read_text().splitlines(), key=len) for path in paths]
    secrets += api.tokens.values()

    # A malformed header makes the HTTP parser's error quote the request.
    malformed = f"GET / HTTP/1.1\r\nAuthorization: Bearer {api.tokens[site]}\0\r\n\r\n"
    assert api.send_raw_request(malformed.encode())[0] == 400
    # A client that hangs up during its handshake is no error of the node.
    address = api.cluster.nodes[0]
    with socket.create_connection((address.host, address.port), 60) as connection:
        connection.sendall(b"\x16\x03\x01")
        api.get_open_round()
        api.open_connection().close()
    api.send_request("GET", f"/v1/rounds/current?token={api.cluster.admin_token}")
    api.get_blend(site)
    for name in local.node_names:
        log = local.get_log_path(name).read_text()
        assert {json.loads(line)["node"] for line in log.splitlines()} == {name}
        assert [secret for secret in secrets if secret in log] == []
        assert "Traceback" not in log
