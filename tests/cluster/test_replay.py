"""`protoblend rounds replay` against what a cluster then really does."""

import numpy as np
import pytest

from tests.support.api_client import ApiClient
from tests.support.cluster import run_cli, run_cli_json

CLASSES = {"bus": [0, 1, 2], "shop": [0, 5]}
SITE_IDS = [f"{room_type}-{index}" for room_type in CLASSES for index in range(8)]


def run_round(api):
    """Return the peers of each site's classes."""
    for index, site_id in enumerate(SITE_IDS):
        classes = CLASSES[room_type := site_id.partition("-")[0]]
        rows = np.random.default_rng(index).normal(
            30 * (room_type == "bus"), 0.1, (len(classes), 8)
        )
        body = {"space": "test", "classes": classes, "sample_counts": [20] * len(classes)}
        body |= {"prototypes": (rows + np.c_[classes]).tolist(), "tags": {"room_type": room_type}}
        assert api.put_upload(site_id, api.get_open_round(), 1, body).status == 201
    api.close_round()
    explanations = (api.call_admin("GET", f"/v1/admin/sites/{i}/explanation") for i in SITE_IDS)
    return {
        site_id: [{peer["site_id"] for peer in item["peers"]} for item in explanation["classes"]]
        for site_id, explanation in zip(SITE_IDS, explanations, strict=True)
    }


@pytest.fixture(scope="module")
def api(embedded_cluster):
    api = ApiClient(embedded_cluster.cluster)
    api.change_sites(SITE_IDS)
    api.first_peers = run_round(api)
    return api


@pytest.fixture(autouse=True)
def select_cluster(api, monkeypatch):
    monkeypatch.setenv("PROTOBLEND_CLUSTER", str(api.cluster.directory))


def test_the_same_settings_change_nothing():
    lines = run_cli("rounds", "replay", "--round", 1, "--sample", 16).stdout.splitlines()
    assert lines[0] == "Round 1 with the strategy peer: compared 16 of 16 sites."
    assert [line.split() for line in lines[2:]] == [
        [room_type, "-", "8", "0", "0%", "0", "0"] for room_type in CLASSES
    ]


@pytest.mark.parametrize(
    "options", [("--parameter", "peer_count=2"), ("--strategy", "fedproto")], ids=str
)
def test_a_replay_predicts_what_the_settings_then_change(api, options, tmp_path):
    run_cli("rounds", "export", "--round", 1, "--output", tmp_path / "round.zip")
    replay = run_cli_json("rounds", "replay", "--round", 1, *options)
    assert run_cli_json("rounds", "replay", tmp_path / "round.zip", *options) == replay
    run_cli("settings", "set", *options)
    api.close_round()
    before, after = api.first_peers, run_round(api)
    for cohort in replay["cohorts"]:
        site_ids = [item for item in SITE_IDS if item.startswith(cohort["room_type"])]
        assert cohort["changed_site_ids"] == [i for i in site_ids if before[i] != after[i]] != []
        pairs = [pair for i in site_ids for pair in zip(before[i], after[i], strict=True)]
        assert cohort["gained_class_count"] == sum(bool(new and not old) for old, new in pairs)
        assert cohort["lost_class_count"] == sum(bool(old and not new) for old, new in pairs)
        assert 0 < cohort["moved_weight"] < 1


def test_an_unknown_parameter_is_refused():
    result = run_cli("rounds", "replay", "--round", 1, "--parameter", "typo=1", expected_status=1)
    assert "typo" in result.stderr
