"""`protoblend report` and its metrics on a real cluster, through expiry, faults and a restore."""

import csv
import io
import re
import shutil

import pytest
from prometheus_client.parser import text_string_to_metric_families

from protoblend.admin.provisioning.launcher import LocalCluster
from tests.support.api_client import ApiClient, create_upload_body
from tests.support.cluster import run_cli, run_cli_json, wait_until

HOSTILE_TAG = '=1+1;@A1 "x\\n\x1b[2J\n'
ROUND_COUNT = 4
SILENT_SITE_COUNT = 3


def list_site_tags(round_number):
    """Buses gain more from round 3 on, hotels are hurt, and three sites report no valid gain."""
    bus_gain = 0.2 if round_number < 3 else 0.6
    gains = [("bus", bus_gain + offset) for offset in (-0.02, 0, 0.02, 0)]
    gains += [("hotel", -0.1), ("hotel", -0.1)]
    gains += [(HOSTILE_TAG, gain) for gain in ("nan", "1e9", "high")]
    return [
        {"room_type": room_type, "hardware": "ap1", "protoblend.gain": str(gain)}
        | {"protoblend.error": {"bus": "0.6", "hotel": "2.8"}.get(room_type, str(gain))}
        for room_type, gain in gains
    ]


@pytest.fixture(scope="module")
def local(start_module_cluster):
    return start_module_cluster(3, upload_retention_rounds=2, receipt_retention_rounds=2)


@pytest.fixture(scope="module")
def api(local):
    client = ApiClient(local.cluster)
    client.change_sites(f"site-{index}" for index in range(9 + SILENT_SITE_COUNT + 1))
    client.change_sites(["site-12"], "revoke")
    return client


def get_report(api, url=None):
    """Return None while the node has no quorum."""
    response = api.send_request("GET", "/v1/admin/report", token=api.cluster.admin_token, url=url)
    return response.message if response.status == 200 else None


async def run_round(api, url=None):
    round_number = api.call_admin("GET", "/v1/rounds/current", url=url)["round"]
    for index, tags in enumerate(list_site_tags(round_number)):
        body = create_upload_body(tags=tags)
        assert api.put_upload(f"site-{index}", round_number, 0, body, url=url).status == 201
    api.call_admin("POST", f"/v1/admin/rounds/{round_number}/close", url=url)
    await wait_until(lambda: (get_report(api, url) or {}).get("newest_round") == round_number)


async def test_the_report_covers_rounds_whose_uploads_have_expired(local, api):
    assert "No round" in run_cli("report", "--cluster", local.directory).stdout
    for _ in range(ROUND_COUNT):
        await run_round(api)
    report = run_cli_json("report", "--cluster", local.directory, "--since", "1h")
    expected = {
        "participation": 0.75,
        "gain": 0.2333,
        "helped_share": 0.4444,
        "hurt_share": 0.2222,
        "unmeasured_share": 0.3333,
    }
    assert {name: report["fleet"][name] for name in expected} == expected
    assert [period["first_round"] for period in report["fleet"]["history"]] == [1, 2, 3, 4]
    assert {c["room_type"]: (c["gain"], c["verdict"], c["trend"]) for c in report["cohorts"]} == {
        "bus": (0.4, "helping", "improving"),
        "hotel": (-0.1, "hurting", "steady"),
        HOSTILE_TAG: (None, "unmeasured", "unknown"),
        "": (None, "unmeasured", "unknown"),
    }
    assert "It hurts hotel on ap1 (-0.10)." in report["summary"]
    assert report["labelling_visits"][0]["counts"] == [1, 2, 3, 4, *range(6, 21)]
    assert [get_report(api, url) for url in api.cluster.urls] == [report] * 3
    assert api.call_admin("GET", "/v1/admin/report?since=0")["round_count"] == 0


def test_tags_stay_text_in_terminals_spreadsheets_and_metrics(local, api):
    text = run_cli("report", "--cluster", local.directory).stdout
    assert "It helps bus on ap1 (+0.40)." in text
    assert re.search(r"bus +ap1 +4 +100% +0.60 +0% +helps +\+0.40 ± ", text)
    assert re.search(r"site-4 +hotel +ap1 +Its held-out error is 2.80 people", text)
    assert "1 to 4, 6 to full" in text
    assert "\x1b" not in text
    for options in (["--csv"], ["--csv", "--visits"]):
        output = run_cli("report", "--cluster", local.directory, *options).stdout
        room_types = {row["room_type"] for row in csv.DictReader(io.StringIO(output))}
        assert {"bus", "'=1+1;'@A1 \"x\\n\\x1b[2J\\n"} <= room_types
    public_text = api.send_request("GET", "/metrics").body.decode()
    assert "protoblend_summarized_round" in public_text
    assert not [word for word in ("ap1", "hotel", "_gain", "fleet_error") if word in public_text]
    response = api.send_request("GET", "/metrics", token=api.cluster.admin_token)
    families = text_string_to_metric_families(response.body.decode())
    values = {(s.name, *sorted(s.labels.values())): s.value for f in families for s in f.samples}
    assert values["protoblend_cohort_gain", "ap1", "bus"] == pytest.approx(0.6)
    assert values["protoblend_cohort_sites", "ap1", "hotel", "hurt"] == 2
    assert values["protoblend_cohort_error", "ap1", "hotel"] == pytest.approx(2.8)
    assert values["protoblend_cohort_unreliable_sites", "ap1", "hotel"] == 2
    assert values["protoblend_fleet_sites", "silent"] == SILENT_SITE_COUNT
    assert all(text.isprintable() for key in values for text in key)


@pytest.mark.parametrize("options", [["--since", "7"], ["--since", "0d"], ["--json", "--csv"]])
def test_invalid_options_are_named(options):
    result = run_cli("report", "--cluster", "unused", *options, expected_status=2)
    assert options[0] in result.stderr


async def test_summaries_survive_a_lost_disk_and_a_restore(local, api, tmp_path):
    urls = api.cluster.urls
    # The first node writes the summaries, so another one must take over.
    local.kill_node("node1")
    shutil.rmtree(local.cluster.get_bundle_directory("node1") / "data")
    await wait_until(lambda: get_report(api, urls[1]))
    await run_round(api, urls[1])
    report = get_report(api, urls[1])
    assert report["round_count"] == ROUND_COUNT + 1
    local.start_node("node1")
    local.wait_until_ready()
    assert get_report(api, urls[0]) == report

    run_cli("backup", tmp_path / "backup.zip", "--cluster", local.directory)
    local.stop()
    run_cli("restore", tmp_path / "backup.zip", tmp_path / "new", "--nodes", 1)
    with LocalCluster(tmp_path / "new") as restored:
        new_api = ApiClient(restored.cluster)
        new_api.tokens = api.tokens
        assert get_report(new_api) == report
        await run_round(new_api)
        assert get_report(new_api)["round_count"] == ROUND_COUNT + 2

        # In an empty round after a restart, silent sites keep their cohorts, and the visits stay
        # listed.
        restored.stop()
        restored.start()
        restored.wait_until_ready()
        empty_round = new_api.close_round()
        await wait_until(lambda: get_report(new_api)["newest_round"] == empty_round)
        first_visit, *other_visits = report["labelling_visits"]
        new_api.change_sites([first_visit["site_id"]], "revoke")
        report = get_report(new_api)
        bus_period = next(c for c in report["cohorts"] if c["room_type"] == "bus")["history"][-1]
        assert (bus_period["enrolled_site_count"], bus_period["participation"]) == (4, 0)
        assert report["labelling_visits"] == other_visits


async def test_the_summary_and_the_list_agree_on_the_unreliable_sites_after_a_revocation(
    start_cluster,
):
    api = ApiClient(start_cluster(1).cluster)
    api.change_sites(site_ids := [f"site-{index}" for index in range(25)])
    for index, site_id in enumerate(site_ids):
        body = create_upload_body(tags={"protoblend.error": str(3 + index / 10)})
        assert api.put_upload(site_id, 1, 0, body).status == 201
    api.close_round()
    await wait_until(lambda: get_report(api)["unreliable_site_count"] == 25)
    # The report lists only the 20 sites with the highest errors.
    api.change_sites(site_ids[:2], "revoke")
    assert any("unreliable at 23 of" in line for line in get_report(api)["summary"])
    path = "/v1/admin/dashboard/sites/unreliable"
    await wait_until(lambda: api.call_admin("GET", path)["total_count"] == 23)
