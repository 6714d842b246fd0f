"""No response to a viewer depends on which counts a site has labelled, or on how often.

Two clusters differ only in the labels of one hotel room. A viewer calls every route of both.
"""

import json
import re

import numpy as np
from prometheus_client.parser import text_string_to_metric_families

from protoblend.reporting.dashboard.messages import SiteCategory
from protoblend.routes.openapi import OPERATIONS
from tests.support.api_client import ApiClient
from tests.support.cluster import wait_until

SITE_IDS = [f"room-{index}" for index in range(8)]
# The sample counts by class of `room-0`, in each cluster. Nobody else holds class 7.
LABELS = {0: 9, 1: 21}, {0: 30, 7: 3}
# What differs between any two clusters: times, addresses, processes and disks.
VOLATILE_FIELDS = re.compile(
    r"(first_|last_)?closed_at|closes_at|started_at|unix_time|\w*seconds\w*|certificate_expiries"
    r"|cluster_id|url|node_urls|pid|free_disk_bytes"
)
VOLATILE_METRICS = re.compile(r"process_\w+|\w+_(seconds\w*|bytes|created|connections_total)")


def create_body(site_index, sample_counts):
    centers = np.linspace(0, 1, 8)[:, None] * np.random.default_rng(0).normal(size=16)
    noise = np.random.default_rng(site_index).normal(scale=0.01, size=centers.shape)
    tags = {"room_type": "hotel", "hardware": "ap2" if site_index else "ap1"}
    tags |= {"protoblend.mode": "sharing", "protoblend.scores": str(len(sample_counts) - 1)}
    if len(sample_counts) > 2:
        tags |= {"protoblend.gain": "0.1", "protoblend.scores": "6 1 1 1 1 2 1.5 1 0.2"}
    return {
        "space": "test",
        "classes": list(sample_counts),
        "sample_counts": list(sample_counts.values()),
        "prototypes": (1 + centers + noise)[list(sample_counts)].tolist(),
        "tags": tags,
    }


def list_viewer_paths():
    values = {"site_id": SITE_IDS, "category": SiteCategory.__args__}
    paths = []
    for operation in OPERATIONS.values():
        if operation.token not in ("admin", "site", "join"):
            method, template = operation.route.split()
            assert method == "GET"
            names = re.findall(r"{(\w+)}", template)
            paths += [template.format(**{x: y}) for x in names for y in values[x]] or [template]
    return paths


def drop_volatile_fields(fields):
    return {name: value for name, value in fields.items() if not VOLATILE_FIELDS.fullmatch(name)}


def read_responses(api, token):
    responses = {}
    for path in list_viewer_paths():
        response = api.send_request("GET", path, token=token)
        assert response.status == 200, path
        text = response.body.decode()
        if path == "/metrics":
            samples = (s for f in text_string_to_metric_families(text) for s in f.samples)
            responses[path] = [s for s in samples if not VOLATILE_METRICS.fullmatch(s.name)]
        elif text.startswith(("{", "[")):
            responses[path] = json.loads(text, object_hook=drop_volatile_fields)
        else:
            responses[path] = text
    return responses


async def run_cluster(local, labels):
    """Return the responses to a viewer and to an admin."""
    api = ApiClient(local.cluster)
    api.change_sites(SITE_IDS)
    viewer = api.call_admin("POST", "/v1/admin/operators", {"name": "analyst", "role": "viewer"})
    sample_counts = [labels, {0: 9}, *[dict.fromkeys(range(7), 12)] * (len(SITE_IDS) - 2)]
    for index, site_id in enumerate(SITE_IDS):
        assert api.put_upload(site_id, 1, 0, create_body(index, sample_counts[index])).status == 201
    api.close_round()
    await wait_until(lambda: api.call_admin("GET", "/v1/admin/report")["newest_round"])
    await wait_until(lambda: api.call_admin("GET", "/v1/admin/dashboard/fleet")["summary"])
    return [read_responses(api, token) for token in (viewer["token"], api.cluster.admin_token)]


async def test_a_viewer_cannot_tell_two_labellings_apart(start_cluster):
    (viewer, admin), (other_viewer, other_admin) = [
        await run_cluster(start_cluster(1), labels) for labels in LABELS
    ]
    assert {"/metrics", "/v1/admin/rounds", "/v1/admin/dashboard/sites/isolated"} < viewer.keys()
    for path, response in viewer.items():
        assert response == other_viewer[path], path
    explanation = "/v1/admin/sites/{}/explanation".format
    assert viewer[explanation("room-0")]["tags"].keys() == {
        "room_type",
        "hardware",
        "protoblend.mode",
    }
    assert len(viewer["/v1/admin/report"]["label_groups"]) == 3
    assert [visit["site_id"] for visit in viewer["/v1/admin/report"]["labelling_visits"]] == [
        "room-0",
        "room-1",
    ]
    # An admin sees the difference at the site, at its peers and in the report.
    for path in (explanation("room-0"), explanation("room-3"), "/v1/admin/report"):
        assert admin[path] != other_admin[path]
    assert admin[explanation("room-0")]["sample_counts"] == {"0": 9, "1": 21}
