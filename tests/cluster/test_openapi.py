"""The OpenAPI document against the routes, the documentation and a running node."""

import re
from pathlib import Path

import hypothesis
import msgspec
import pytest
import schemathesis
from schemathesis.checks import not_a_server_error
from schemathesis.specs.openapi import checks

from protoblend.admin.provisioning.certificates import load_authority
from protoblend.config.ca_signatures import sign_certificate_change
from protoblend.protocol import limits
from protoblend.protocol.admin import CertificateChange
from protoblend.protocol.errors import ErrorCode
from protoblend.protocol.identifiers import IDENTIFIER_PATTERN
from protoblend.routes.openapi import OPERATIONS
from tests.support.api_client import MSGPACK, ApiClient, create_upload_body

API_PAGE = Path(__file__).parents[2] / "docs/api.md"
EXAMPLE_COUNT = 15
SITE_ID = "site-0"
JOIN_TOKEN = "pbj1." + "0" * 64
NEW_JOIN_TOKEN = {"token": JOIN_TOKEN, "max_use_count": 99, "lifetime_seconds": 3600}
DISRUPTIVE_OPERATIONS = {"remove_node", "set_node_keys"}
CHECKS = [
    checks.status_code_conformance,
    checks.content_type_conformance,
    checks.response_headers_conformance,
    checks.response_schema_conformance,
    checks.negative_data_rejection,
]

schemathesis.serializer(MSGPACK)(lambda context, value: encode_msgpack(value))


def encode_msgpack(value):
    try:
        return msgspec.msgpack.encode(value)
    except (OverflowError, TypeError, UnicodeEncodeError):
        hypothesis.reject()


@pytest.fixture(scope="module")
def api(embedded_cluster):
    """A client of a node with a closed round 1, so that reads have something to return."""
    client = ApiClient(embedded_cluster.cluster)
    for value in (1.0, 1.1, 1.2):
        client.put_upload(client.enroll_site(), 1, 0, create_upload_body(value, tags={"a": "b"}))
    client.close_round()
    client.call_admin("POST", "/v1/admin/join-tokens", NEW_JOIN_TOKEN)
    return client


@pytest.fixture(scope="module")
def schema(api):
    loaded = schemathesis.openapi.from_dict(api.send_request("GET", "/openapi.json").message)
    # Otherwise invalid requests have invalid tokens, and never reach a handler.
    loaded.config.generation.update(with_security_parameters=False)
    return loaded


def send_case(api, name, case):
    tokens = {"site": api.tokens[SITE_ID], "join": JOIN_TOKEN}
    token = tokens.get(OPERATIONS[name].token, api.cluster.admin_token)
    return case.call_and_validate(
        base_url=api.cluster.urls[0],
        headers={"Authorization": f"Bearer {token}"},
        verify=str(api.cluster.ca_path),
        # A record that no node holds is a 503, because a lost record must not look absent.
        checks=CHECKS if name == "read_records" else [*CHECKS, not_a_server_error],
    )


def test_the_document_is_valid_and_has_every_route(schema):
    schema.validate()
    described = {
        (operation["operationId"], method.upper(), path)
        for path, methods in schema.raw_schema["paths"].items()
        for method, operation in methods.items()
    }
    assert described == {(name, *entry.route.split()) for name, entry in OPERATIONS.items()}


def test_the_api_page_has_every_route_error_code_and_limit():
    page = API_PAGE.read_text()
    assert [entry.route for entry in OPERATIONS.values() if f"`{entry.route}`" not in page] == []
    documented_codes = re.findall(r"^\| (\d{3}) \| `(\w+)`", page, re.MULTILINE)
    assert sorted(documented_codes) == sorted((str(code.status), code.value) for code in ErrorCode)
    numbers = set(re.findall(r"\d+(?:,\d{3})*", page.partition("## Limits")[2]))
    values = {name: value for name, value in vars(limits).items() if name.isupper()}
    assert [name for name, value in values.items() if f"{value:,.0f}" not in numbers] == []


@pytest.mark.parametrize("name", [name for name in OPERATIONS if name not in DISRUPTIVE_OPERATIONS])
def test_a_successful_response_conforms(api, schema, name):
    operation = schema.find_operation_by_id(name)
    round_number = api.get_open_round() if name == "put_upload" else 1
    values = {"site_id": SITE_ID, "round": round_number, "sequence": 0, "category": "silent"}
    values |= {"pin_id": "backup", "space": "a"}
    bodies = {
        "put_upload": create_upload_body(),
        "define_space": {"space": "a", "subject": "encoder", "value": "b"},
        "update_settings": {"strategy": "peer"},
        "add_operator": {"name": "analyst", "role": "viewer"},
        "delete_sites": {"site_ids": [api.enroll_site()]},
        "rotate_admin_token": {"token": api.cluster.admin_token},
        "replace_space": {"site_id": SITE_ID},
        "join_site": {"secret": "0" * 64},
        "add_join_token": NEW_JOIN_TOKEN | {"token": "pbj1." + "1" * 64},
        "configure_sites": {"groups": [{"site_ids": [SITE_ID], "change": {"capacity": 9}}]},
        "reserve_start_time": {"start_time": 1},
        "read_records": {"key": ["uploads", 1], "digests": []},
    }
    if name == "change_certificates":
        key, cluster_id = load_authority(api.cluster.directory).key, api.cluster.config.cluster_id
        key_id = api.call_admin("GET", "/v1/admin/secrets/node")["key_id"]
        signature = sign_certificate_change(key, cluster_id, key_id, CertificateChange())
        bodies[name] = {"ca_signature": signature}
    if name == "join_site":
        values["site_id"] = "joining"
    if name == "revoke_join_token":
        token = api.call_admin("POST", "/v1/admin/join-tokens", bodies["add_join_token"])
        values["token_id"] = token["token_id"]
    if name == "remove_operator":
        values["name"] = "leaver"
        api.call_admin("POST", "/v1/admin/operators", {"name": "leaver", "role": "viewer"})
    fields = {"path_parameters": {k: v for k, v in values.items() if f"{{{k}}}" in operation.path}}
    if OPERATIONS[name].request is not None:
        fields["body"] = bodies.get(name, {"site_ids": [SITE_ID]})
        fields["media_type"] = "application/json"
    if name == "read_records":
        fields["query"] = {"format_version": "2"}
    assert send_case(api, name, operation.Case(**fields)).status_code in (200, 201, 204)


@pytest.mark.parametrize("mode", schemathesis.GenerationMode, ids=lambda mode: mode.value)
@pytest.mark.parametrize(
    "name", [name for name, entry in OPERATIONS.items() if "{" in entry.route or entry.request]
)
def test_generated_requests_get_documented_responses(api, schema, name, mode):
    statuses = []

    @hypothesis.given(schema.find_operation_by_id(name).as_strategy(generation_mode=mode))
    @hypothesis.settings(
        max_examples=EXAMPLE_COUNT,
        derandomize=True,
        database=None,
        deadline=None,
        suppress_health_check=list(hypothesis.HealthCheck),
    )
    def check_case(case):
        # Random identifiers would end almost every request at the first check.
        parameters = case.path_parameters or {}
        if re.fullmatch(IDENTIFIER_PATTERN, str(parameters.get("site_id", ""))):
            parameters["site_id"] = SITE_ID
        if name == "put_upload" and re.fullmatch("[0-9]{1,15}", str(parameters["round"])):
            parameters["round"] = api.get_open_round()
        if name == "rotate_admin_token" and mode.is_positive:
            case.body["token"] = api.cluster.admin_token
        if name == "get_blend" and mode.is_positive and "wait" in (case.query or {}):
            case.query["wait"] = min(case.query["wait"], 0.01)
        statuses.append(send_case(api, name, case).status_code)

    check_case()
    assert set(statuses) - {401, 403}
