"""Callers that use up what all sites share, or leave out a check."""

import zlib

import numpy as np
import pytest

from protoblend.control.state.spaces import MAX_DEFINITION_COUNT, MAX_DEFINITIONS_PER_SITE
from protoblend.protocol.deltas import BASE_UPLOAD_HEADER, encode_delta
from protoblend.protocol.uploads import (
    compute_upload_digest,
    create_upload,
    encode_canonical,
    encode_upload,
)
from tests.support.api_client import MSGPACK, ApiClient
from tests.support.deltas import put_whole


@pytest.fixture(scope="module")
def api(embedded_cluster):
    return ApiClient(embedded_cluster.cluster)


def test_delta_against_other_content_does_not_commit_a_third_content(api):
    def create_variant(byte_changes):
        values = np.random.default_rng(0).integers(10, 60, 256).astype(np.uint8)
        values[100:103] = values[100:103] + np.array(byte_changes)
        return create_upload("delta", [0], [3], values.view("<f4")[None])

    stored, intended = create_variant([0, 0, 0]), create_variant([1, -2, 1])
    assert zlib.adler32(encode_canonical(stored)) == zlib.adler32(encode_canonical(intended))
    site_id, round_number = api.enroll_site(), api.get_open_round()
    assert put_whole(api, site_id, (round_number, 1), stored).status == 201
    headers = {"Content-Type": MSGPACK, BASE_UPLOAD_HEADER: f"{round_number}/1"}
    delta = encode_delta(encode_upload(intended), encode_canonical(intended))
    response = api.put_upload(site_id, round_number, 2, delta, headers=headers)
    assert response.outcome == (409, "base_upload_missing")
    response = put_whole(api, site_id, (round_number, 2), intended)
    assert (response.status, response.message["digest"]) == (201, compute_upload_digest(intended))


def define_space(api, site_id, space, value="a"):
    path = f"/v1/sites/{site_id}/space-definition"
    body = {"space": space, "subject": "columns", "value": value}
    response = api.send_request("PUT", path, body, token=api.tokens[site_id])
    assert response.status == 200, response.body
    return response.message["value"]


def test_a_definition_with_an_unsupported_media_type_is_not_stored(api):
    site_id, body = api.enroll_site(), {"space": "plain", "subject": "columns", "value": "a"}
    path, headers = f"/v1/sites/{site_id}/space-definition", {"Content-Type": "text/plain"}
    response = api.send_request("PUT", path, body, token=api.tokens[site_id], headers=headers)
    assert response.outcome == (415, "unsupported_media_type")
    assert define_space(api, site_id, "plain", "") == ""


def take_every_definition(api):
    site_ids = [api.enroll_site() for _ in range(MAX_DEFINITION_COUNT // MAX_DEFINITIONS_PER_SITE)]
    for site_id in site_ids:
        for index in range(MAX_DEFINITIONS_PER_SITE):
            assert define_space(api, site_id, f"{site_id}-{index}") == "a"
    return site_ids


def test_revoking_the_sites_that_take_every_definition_frees_one(api):
    api.change_sites(take_every_definition(api), "revoke")
    api.close_round()
    site_id = api.enroll_site()
    # The third definition cannot come from the reserve.
    assert [define_space(api, site_id, f"healthy-{index}") for index in range(3)] == ["a"] * 3


def test_faulty_sites_leave_a_definition_for_a_healthy_one(start_cluster):
    api = ApiClient(start_cluster(1).cluster)
    take_every_definition(api)
    value = define_space(api, api.enroll_site(), "healthy")
    assert value == "a"


def test_definition_of_a_revoked_site_can_be_replaced(start_cluster):
    api = ApiClient(start_cluster(1).cluster)
    faulty_id = api.enroll_site()
    assert define_space(api, faulty_id, "shared", "wrong") == "wrong"
    api.change_sites([faulty_id], "revoke")
    api.close_round()
    value = define_space(api, api.enroll_site(), "shared", "right")
    assert value == "right"


def test_a_definition_that_another_site_received_outlasts_its_site(start_cluster):
    api = ApiClient(start_cluster(1).cluster)
    first_id = api.enroll_site()
    assert define_space(api, first_id, "shared", "adopted") == "adopted"
    assert define_space(api, api.enroll_site(), "shared", "adopted") == "adopted"
    api.change_sites([first_id], "revoke")
    assert define_space(api, api.enroll_site(), "shared", "other") == "adopted"


def test_an_admin_replaces_a_definition_at_the_close_after_the_chosen_site_proposes(api):
    def get_configuration(site_id):
        response = api.send_request("GET", "/v1/rounds/current", token=api.tokens[site_id])
        return {k: v for k, v in response.message["configuration"].items() if k != "settings"}

    def replace_space(space, site_id):
        path, token = f"/v1/admin/spaces/{space}", api.cluster.admin_token
        return api.send_request("PUT", path, {"site_id": site_id}, token=token).outcome

    faulty_id, chosen_id = api.enroll_site(), api.enroll_site()
    assert define_space(api, faulty_id, "replaced", "wrong") == "wrong"
    assert replace_space("undefined", chosen_id) == (409, "change_refused")
    assert replace_space("replaced", "unknown-site") == (409, "change_refused")
    assert replace_space("replaced", chosen_id) == 204
    assert get_configuration(chosen_id) == {"requested_definitions": ["replaced/columns"]}
    assert get_configuration(faulty_id) == {}
    api.close_round()
    assert define_space(api, faulty_id, "replaced", "other") == "wrong"
    assert define_space(api, chosen_id, "replaced", "right") == "wrong"
    assert get_configuration(chosen_id) == {}
    api.close_round()
    assert get_configuration(faulty_id) == {"definition_revision": 1}
    assert define_space(api, faulty_id, "replaced", "wrong") == "right"


def test_faulty_sites_leave_a_healthy_one_its_space(start_cluster):
    def send_upload(site_id, space):
        upload = create_upload(space, [0], [3], np.ones((1, 4)))
        return put_whole(api, site_id, (api.get_open_round(), 1), upload).status

    api = ApiClient(start_cluster(1).cluster)
    healthy_id = api.enroll_site()
    assert send_upload(healthy_id, "healthy") == 201
    api.close_round()
    for index in range(64):
        send_upload(api.enroll_site(), f"faulty-{index}")
    status = send_upload(healthy_id, "healthy")
    assert status == 201
