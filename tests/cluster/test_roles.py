"""Every route in the route table against every kind of caller."""

import re

import pytest

from protoblend.node.frontend.operations import OPERATIONS
from protoblend.node.frontend.server import API_ROUTES
from tests.support.api_client import ApiClient

# A new route is for admins alone until it is listed here.
PUBLIC_OPERATIONS = {"get_liveness", "get_readiness", "get_metrics", "get_openapi_document"}
SITE_OPERATIONS = {"put_upload", "get_receipt", "get_blend"}
VIEWER_OPERATIONS = {
    *("get_status", "get_settings", "get_versions", "list_sites", "get_explanation"),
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


def get_expected_access(name):
    """Return the operation's `token` field, and the valid callers that it admits."""
    if name in PUBLIC_OPERATIONS:
        return "none", VALID_CALLERS
    if name == "get_current_round":
        return "any", VALID_CALLERS
    if name in SITE_OPERATIONS:
        return "site", {"site"}
    return ("viewer", OPERATORS) if name in VIEWER_OPERATIONS else ("admin", {"admin"})


@pytest.mark.parametrize("name", OPERATIONS)
def test_only_the_expected_callers_are_admitted(api, tokens, name):
    token_kind, admitted_callers = get_expected_access(name)
    assert OPERATIONS[name].token == token_kind
    method, template = OPERATIONS[name].route.split()
    path = re.sub(r"{(\w+)}", lambda match: PATH_VALUES.get(match[1], "unknown"), template)
    for caller, token in tokens.items():
        status = api.send_request(method, path, token=token).status
        if caller in admitted_callers or token_kind == "none":
            assert status not in (401, 403, 500), caller
        else:
            assert status == (403 if caller in VALID_CALLERS else 401), caller


def test_every_route_is_an_operation():
    assert {route.handler.__name__ for route in API_ROUTES} <= OPERATIONS.keys()
