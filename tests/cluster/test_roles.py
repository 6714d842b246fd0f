"""Every route in the route table against every kind of caller."""

import contextlib
import http.client
import itertools
import json
import re

import pytest

from protoblend.routes.dashboard import page_routes
from protoblend.routes.openapi import OPERATIONS
from tests.support.api_client import JSON, ApiClient, create_upload_body

# A new route is for admins alone until it is listed here.
PUBLIC_OPERATIONS = {"get_liveness", "get_readiness", "get_openapi_document"}
SITE_OPERATIONS = {"put_upload", "get_receipt", "get_blend", "define_space"}
VIEWER_OPERATIONS = {
    *("get_status", "get_settings", "get_versions", "list_sites", "get_explanation"),
    *("get_revision", "list_definitions", "list_join_tokens"),
    *("list_site_health", "list_viewed_site_health"),
    *("list_rounds", "get_overview", "get_fleet", "list_category_sites", "get_report"),
}
OPERATORS = {"viewer", "admin"}
VALID_CALLERS = {"site", "other site", *OPERATORS}
# None of these names exists, so an authorized request changes nothing.
PATH_VALUES = {"site_id": "site", "round": "999", "sequence": "0", "category": "silent"}


@pytest.fixture(scope="module")
def api(embedded_cluster):
    return ApiClient(embedded_cluster.cluster)


@pytest.fixture(scope="module")
def tokens(api):
    def add_operator(name, role):
        return api.call_admin("POST", "/v1/admin/operators", {"name": name, "role": role})["token"]

    api.change_sites(["site", "other", "revoked"])
    api.change_sites(["revoked"], "revoke")
    tokens = {role: add_operator(f"a-{role}", role) for role in OPERATORS}
    removed_token = add_operator("removed", "admin")
    response = api.send_request("DELETE", "/v1/admin/operators/removed", token=tokens["admin"])
    assert response.status == 204
    return tokens | {
        "site": api.tokens["site"],
        "other site": api.tokens["other"],
        "revoked site": api.tokens["revoked"],
        "removed admin": removed_token,
        "anonymous": None,
    }


@pytest.fixture
def connection(api):
    """All callers of a test share it, so that one who inherits another's access is detected."""
    node = api.cluster.nodes[0]
    connection = http.client.HTTPSConnection(node.host, node.port, timeout=60, context=api.context)
    with contextlib.closing(connection):
        yield connection


def send_request(connection, method, path, token, body=None):
    """Return the response's status."""
    headers = {"Content-Type": JSON} | ({"Authorization": f"Bearer {token}"} if token else {})
    connection.request(method, path, body, headers)
    with connection.getresponse() as response:
        response.read()
        return response.status


def get_expected_access(name):
    """Return the operation's `token` field, and the valid callers that it admits."""
    if name in PUBLIC_OPERATIONS:
        return "none", VALID_CALLERS
    if name == "get_metrics":
        return "optional", {"anonymous", *OPERATORS}
    if name == "get_current_round":
        return "any", VALID_CALLERS
    if name == "join_site":
        return "join", set()
    if name in SITE_OPERATIONS:
        return "site", {"site"}
    return ("viewer", OPERATORS) if name in VIEWER_OPERATIONS else ("admin", {"admin"})


@pytest.mark.parametrize("name", OPERATIONS)
def test_only_the_expected_callers_are_admitted(connection, tokens, name):
    token_kind, admitted_callers = get_expected_access(name)
    assert OPERATIONS[name].token == token_kind
    method, template = OPERATIONS[name].route.split()
    path = re.sub(r"{(\w+)}", lambda match: PATH_VALUES.get(match[1], "unknown"), template)
    methods = [method, "HEAD"] if method == "GET" else [method]
    for (caller, token), method in itertools.product(tokens.items(), methods):
        status = send_request(connection, method, path, token)
        if token_kind == "none":
            assert status == 200, caller
        elif caller in admitted_callers:
            assert status not in (401, 403, 405, 500), caller
        else:
            assert status == (403 if caller in VALID_CALLERS else 401), caller


@pytest.mark.parametrize(
    "path",
    [
        "/v1/%61dmin/audit",
        "/v1/admin%2Faudit",
        "//v1/admin/audit",
        "/healthz/../v1/admin/audit",
        "/dashboard/..%2Fv1%2Fadmin%2Faudit",
        "/v1/sites/site/../../admin/audit",
        "/v1/sites/site/../other/blend",
        "/v1/sites/%6Fther/blend",
        "/v1/sites/site%2F..%2Fother/blend",
        "/v1/%73ites/other/blend",
        "https://node/v1/admin/audit",
        "https://node/v1/sites/other/blend",
    ],
)
def test_another_spelling_of_a_path_admits_nobody_else(connection, tokens, path):
    for caller in ("anonymous", "site", "viewer"):
        assert send_request(connection, "GET", path, tokens[caller]) in (401, 403, 404), caller


def test_an_upload_needs_its_own_token_on_a_connection_that_has_sent_one(api, connection, tokens):
    path = f"/v1/sites/site/rounds/{api.get_open_round()}/uploads/0"
    body = json.dumps(create_upload_body())
    for caller in tokens.keys() - {"site"}:
        assert send_request(connection, "PUT", path, tokens["site"], body) in (200, 201)
        status = send_request(connection, "PUT", path, tokens[caller], body)
        assert status == (403 if caller in VALID_CALLERS else 401), caller


def test_only_the_static_page_has_routes_that_are_no_operations():
    assert [route.path for route in page_routes if route.path.startswith("/v1/")] == []
