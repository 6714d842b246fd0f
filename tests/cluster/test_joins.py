"""Devices that enroll themselves, through plain HTTP on three nodes."""

import itertools
import secrets
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from protoblend.config.cluster import load_cluster
from protoblend.protocol.joins import create_join_token
from tests.support.api_client import ApiClient, create_upload_body
from tests.support.cluster import run_cli

REFUSED, UNAUTHORIZED = (409, "change_refused"), (401, "unauthorized")
_site_numbers = itertools.count()


@pytest.fixture(scope="module")
def api(three_node_cluster):
    return ApiClient(three_node_cluster.cluster)


def add_token(api, max_use_count=10, lifetime_seconds=3600, **fields):
    token = create_join_token()
    body = {"token": token, "max_use_count": max_use_count, "lifetime_seconds": lifetime_seconds}
    return token, api.call_admin("POST", "/v1/admin/join-tokens", body | fields)["token_id"]


def create_device():
    return f"device-{next(_site_numbers)}", secrets.token_hex(32)


def join_site(api, token, site_id, secret, **fields):
    response = api.send_request(
        "PUT", f"/v1/joins/{site_id}", {"secret": secret, **fields}, token=token
    )
    if response.status == 200:
        api.tokens[site_id] = response.message["token"]
    return response


def get_use_count(api, token_id):
    tokens = api.call_admin("GET", "/v1/admin/join-tokens")
    return next(item["use_count"] for item in tokens if item["token_id"] == token_id)


def revoke_token(api, token_id):
    path = f"/v1/admin/join-tokens/{token_id}"
    return api.send_request("DELETE", path, token=api.cluster.admin_token).outcome


def get_round(api, site_id):
    return api.send_request("GET", "/v1/rounds/current", token=api.tokens[site_id])


def test_a_joined_site_uploads_and_starts_with_the_settings_of_its_join_token(api):
    token, token_id = add_token(api, settings={"room_type": "bus", "mode": "shadow"})
    site_id, secret = create_device()
    assert join_site(api, token, site_id, secret).status == 200
    current = get_round(api, site_id).message
    assert current["configuration"] == {"settings": {"room_type": "bus", "mode": "shadow"}}
    assert api.put_upload(site_id, current["round"], 1, create_upload_body()).status == 201
    entry = api.call_admin("GET", "/v1/admin/audit")[-1]
    expected = f"join-token/{token_id}", "sites join", site_id
    assert (entry["operator"], entry["action"], entry["detail"]) == expected


def test_concurrent_and_repeated_requests_of_a_device_cost_one_use(api):
    (token, token_id), device = add_token(api, 1), create_device()
    with ThreadPoolExecutor(6) as pool:
        responses = list(pool.map(lambda _: join_site(api, token, *device), range(6)))
    assert len({response.message["token"] for response in responses}) == 1
    assert get_use_count(api, token_id) == 1
    assert revoke_token(api, token_id) == 204
    assert join_site(api, token, *device).message == responses[0].message


def test_concurrent_devices_get_exactly_the_allowed_uses(api):
    token, token_id = add_token(api, 5)
    with ThreadPoolExecutor(12) as pool:
        devices = [create_device() for _ in range(12)]
        outcomes = list(pool.map(lambda device: join_site(api, token, *device).outcome, devices))
    assert (outcomes.count(200), outcomes.count(REFUSED)) == (5, 7)
    assert get_use_count(api, token_id) == 5


def test_a_join_token_takes_over_no_site(api):
    (token, token_id), (joined_id, secret) = add_token(api), create_device()
    assert join_site(api, token, joined_id, secret).status == 200
    enrolled_id, revoked_id = api.enroll_site(), api.enroll_site()
    api.change_sites([revoked_id], "revoke")
    for site_id in (joined_id, enrolled_id, revoked_id):
        assert join_site(api, token, site_id, secrets.token_hex(32)).outcome == REFUSED
    assert get_round(api, joined_id).status == get_round(api, enrolled_id).status == 200
    assert get_use_count(api, token_id) == 1


@pytest.mark.parametrize("action", ["revoke", "rotate", "delete"])
def test_a_device_whose_token_was_withdrawn_cannot_join_again(api, action):
    (token, _), (site_id, secret) = add_token(api), create_device()
    first = join_site(api, token, site_id, secret).message
    if action == "delete":
        api.call_admin("POST", "/v1/admin/site-deletions", {"site_ids": [site_id]})
    else:
        api.change_sites([site_id], action)
    assert join_site(api, token, site_id, secret, generation=first["generation"]).outcome == REFUSED
    assert api.send_request("GET", "/v1/rounds/current", token=first["token"]).status == 401
    replacement = join_site(api, token, site_id, secrets.token_hex(32))
    assert replacement.outcome == (200 if action == "delete" else REFUSED)


def test_a_join_token_reads_nothing(api):
    token, site_id = add_token(api)[0], api.enroll_site()
    for path in ("/v1/rounds/current", f"/v1/sites/{site_id}/blend", "/v1/admin/join-tokens"):
        assert api.send_request("GET", path, token=token).outcome == UNAUTHORIZED


def test_only_a_valid_join_token_enrolls_a_site(api):
    expired, (revoked, revoked_id) = add_token(api, lifetime_seconds=0.01)[0], add_token(api)
    assert [revoke_token(api, revoked_id) for _ in range(2)] == [204, 204]
    assert revoke_token(api, "0" * len(revoked_id)) == REFUSED
    time.sleep(0.02)
    for token in (revoked, create_join_token(), None):
        assert join_site(api, token, *create_device()).outcome == UNAUTHORIZED
    assert "has expired" in join_site(api, expired, *create_device()).message["detail"]
    prefixed = add_token(api, prefix="bus-")[0]
    assert "prefix 'bus-'" in join_site(api, prefixed, *create_device()).message["detail"]
    body = {"token": revoked, "max_use_count": 1, "lifetime_seconds": 60}
    path, admin_token = "/v1/admin/join-tokens", api.cluster.admin_token
    assert api.send_request("POST", path, body, token=admin_token).outcome == REFUSED


def test_enrolling_a_joined_site_keeps_its_token_and_shows_none(api):
    (token, _), (site_id, secret) = add_token(api), create_device()
    join_site(api, token, site_id, secret)
    body = {"site_ids": [site_id], "cohorts": {site_id: {"room_type": "shop"}}}
    assert api.call_admin("POST", "/v1/admin/sites", body) == {}
    assert get_round(api, site_id).message["configuration"] == {"settings": {"room_type": "shop"}}
    assert api.call_admin("GET", f"/v1/admin/sites?prefix={site_id}&shown_to=admin") == []


@pytest.mark.parametrize("command", ["restore", "recover"])
def test_a_new_cluster_keeps_uses_and_settings_and_revives_no_token(
    start_cluster, new_directory, tmp_path, command
):
    """The backup and the only survivor lack the three withdrawals."""
    local = start_cluster(3)
    api, option = ApiClient(local.cluster), ("--cluster", local.directory)
    (token, token_id), (revoked, revoked_id) = add_token(api, 4), add_token(api)
    devices = kept, revoked_device, deleted_device = [create_device() for _ in range(3)]
    generations = [join_site(api, token, *device).message["generation"] for device in devices]
    run_cli("sites", "configure", kept[0], "--capacity", 7, "--tag", "depot=north", *option)
    run_cli("backup", tmp_path / "backup", "--without-secrets", *option)
    local.kill_node("node3")
    run_cli("sites", "join-token", "revoke", revoked_id, *option)
    run_cli("sites", "revoke", revoked_device[0], *option)
    run_cli("sites", "delete", deleted_device[0], *option)
    local.stop()
    if command == "recover":
        for name in ("node1", "node2"):
            shutil.rmtree(local.directory / name / "data")
        run_cli("recover", new_directory, "--nodes", 1, "--trust-survivor-tokens", *option)
    else:
        run_cli("restore", tmp_path / "backup", new_directory, "--nodes", 1, *option)
    tokens, api = api.tokens, ApiClient(load_cluster(new_directory))
    api.tokens = tokens
    settings = get_round(api, kept[0]).message["configuration"]["settings"]
    assert settings == {"capacity": 7, "other_tags": [["depot", "north"]]}
    assert join_site(api, revoked, *create_device()).outcome == UNAUTHORIZED
    for device, generation in zip(devices[1:], generations[1:], strict=True):
        assert get_round(api, device[0]).outcome == UNAUTHORIZED
        assert join_site(api, token, *device, generation=generation).outcome == REFUSED
    assert [join_site(api, token, *create_device()).outcome for _ in range(2)] == [200, REFUSED]
    assert get_use_count(api, token_id) == 4
