"""A site token reaches nothing else, however the request is spelled."""

import pytest

from protoblend.routes.openapi import OPERATIONS
from tests.support.api_client import ApiClient, create_upload_body

OTHER_SITE = "bus-10"
OTHER_SPACE = "space-of-the-other-site"


@pytest.fixture(scope="module")
def api(embedded_cluster):
    api = ApiClient(embedded_cluster.cluster)
    api.change_sites(["bus-1", "BUS-10", OTHER_SITE])
    assert api.put_upload(OTHER_SITE, 1, 1, create_upload_body(space=OTHER_SPACE)).status == 201
    api.close_round()
    return api


def send_request(api, site_id, method, target):
    return api.send_raw_request(
        f"{method} {target} HTTP/1.1\r\nHost: node\r\nConnection: close\r\n"
        f"Authorization: Bearer {api.tokens[site_id]}\r\n\r\n".encode()
    )


@pytest.mark.parametrize("site_id", ["bus-1", "BUS-10"])
def test_no_spelling_of_a_path_reaches_another_site(api, site_id):
    blend_path = f"/v1/sites/{OTHER_SITE}/blend"
    assert OTHER_SPACE.encode() in send_request(api, OTHER_SITE, "GET", blend_path)[1]
    for target in (
        blend_path,
        f"https://node{blend_path}",
        f"/v1/sites/{site_id}/../{OTHER_SITE}/blend",
        f"/v1/sites/{site_id}%2F..%2F{OTHER_SITE}/blend",
        f"/v1/sites/{site_id}%00{OTHER_SITE}/blend",
        "/v1/sites/%62us-1%30/blend",
        f"/v1/sites/{site_id}/../../admin/snapshot",
        "/v1/%61dmin/snapshot",
        "//v1/admin/snapshot",
        "/dashboard/../v1/admin/snapshot",
        "/dashboard/..%2F..%2Fauthentication.py",
    ):
        assert send_request(api, site_id, "GET", target)[0] in (403, 404), target
    own_path = f"/v1/sites/{site_id}/blend?site_id={OTHER_SITE}"
    assert send_request(api, site_id, "GET", own_path) == (204, b"")


def test_every_registered_route_refuses_the_token_of_another_site(api):
    values = {"site_id": OTHER_SITE, "round": 1, "sequence": 1, "name": "node1", "category": "x"}
    values |= {"pin_id": "x", "space": "x", "token_id": "x"}
    open_paths = set()
    for route_method, path in (operation.route.split() for operation in OPERATIONS.values()):
        for method in {route_method, "HEAD" if route_method == "GET" else route_method}:
            response = api.send_request(method, path.format(**values), token=api.tokens["bus-1"])
            if response.status != 403:
                open_paths.add(path)
    assert open_paths == {"/v1/rounds/current", "/healthz", "/readyz", "/openapi.json"}
    for path in open_paths:
        assert OTHER_SITE.encode() not in api.send_request("GET", path).body
