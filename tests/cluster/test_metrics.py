"""Metrics and probes of real nodes, and the alert rules and documentation that name them."""

import json
import re
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from prometheus_client.parser import text_string_to_metric_families

from tests.support.api_client import ApiClient, create_upload_body
from tests.support.cluster import wait_until

ROOT = Path(__file__).parents[2]
ALERT_RULES = (ROOT / "deploy/alerts.yml").read_text()


@pytest.fixture(scope="module")
def api(three_node_cluster):
    return ApiClient(three_node_cluster.cluster)


def scrape_text(api):
    response = api.send_request(
        "GET", "/metrics", token=api.cluster.admin_token, url=api.cluster.urls[0]
    )
    assert response.status == 200
    return response.body.decode()


def scrape_samples(api):
    families = text_string_to_metric_families(scrape_text(api))
    return [sample for family in families for sample in family.samples]


def scrape_values(api):
    """Return the first node's values by name without the prefix, and then label values."""
    return {
        " ".join([sample.name.removeprefix("protoblend_"), *sample.labels.values()]): sample.value
        for sample in scrape_samples(api)
    }


def test_every_promise_has_an_alert_and_the_docs_list_every_alert_and_metric(api):
    promises = set(re.findall(r"promise: (\w+)", ALERT_RULES))
    assert promises == {"durable", "deterministic", "monotonic", "available"}
    page = (ROOT / "docs/monitoring.md").read_text()
    alerts = re.findall(r"alert: (\w+)", ALERT_RULES)
    assert sorted(re.findall(r"^\| `(Protoblend\w+)`", page, re.MULTILINE)) == sorted(alerts)
    metrics = re.findall(r"# TYPE (protoblend_\w+)", scrape_text(api))
    assert set(re.findall(r"`(protoblend_\w+)", page)) == set(metrics)


async def test_metrics_follow_a_round_and_name_no_site(api):
    site, url, open_round = api.enroll_site(), api.cluster.urls[0], api.get_open_round()
    for sequence, value in [(0, 1.0), (0, 1.0), (0, 2.0), (1, 2.0)]:
        api.put_upload(site, open_round, sequence, create_upload_body(value), url=url)
    await wait_until(lambda: scrape_values(api)["ready_aggregators"] == 3)
    expected = {
        "ready": 1,
        "commit_log": 1,
        "quorum": 1,
        "kernel_verified": 1,
        "aggregators": 3,
        "lost_segments": 0,
        "disk_failing": 0,
        "open_round": open_round,
        "open_round_sites": 1,
        "open_round_uploads": 2,
        "round_overdue_seconds": 0,
        "enrolled_sites": 1,
        "uploads_total created": 2,
        "uploads_total duplicate": 1,
        "refusals_total sequence_conflict": 1,
        "acknowledgement_seconds_count": 2,
    }
    values = scrape_values(api)
    assert {name: values[name] for name in expected} == expected
    assert values["disk_free_bytes"] > values["disk_reserved_bytes"]
    assert values["certificate_expiry_timestamp_seconds server"] > time.time() + 30 * 86400

    with ThreadPoolExecutor(1) as executor:
        poll = executor.submit(api.get_blend, site, "wait=60", url=url)
        with pytest.raises(TimeoutError):
            poll.result(2)
        api.close_round()
        assert poll.result().status == 200
    await wait_until(lambda: scrape_values(api)["computed_round"] == open_round)
    expected = {
        "open_round": open_round + 1,
        "open_round_sites": 0,
        "closed_round_sites": 1,
        "blends_pending_seconds": 0,
        "blends_served_total": 1,
        "close_to_blend_seconds_count": 1,
    }
    values = scrape_values(api)
    assert {name: values[name] for name in expected} == expected
    assert site not in scrape_text(api)


async def test_every_selector_of_an_alert_rule_matches_a_series(api):
    body = create_upload_body(tags={"room_type": "bus", "protoblend.gain": "0.1"})
    assert api.put_upload(api.enroll_site(), api.get_open_round(), 0, body).status == 201
    closed_round = api.close_round()
    await wait_until(lambda: scrape_values(api)["summarized_round"] == closed_round)
    samples = scrape_samples(api)
    selectors = re.findall(r"(protoblend_\w+)(?:{(\w+)=~?\"(.*?)\"})?", ALERT_RULES)
    assert len(selectors) > 20
    for name, label, alternatives in selectors:
        series = [sample.labels for sample in samples if sample.name == name]
        assert series, name
        if label not in ("", "job"):
            assert set(alternatives.split("|")) <= {labels[label] for labels in series}


def test_every_metric_of_the_grafana_dashboard_is_documented():
    panels = json.loads((ROOT / "deploy/grafana.json").read_text())["panels"]
    queries = " ".join(target["expr"] for panel in panels for target in panel["targets"])
    names = set(re.findall(r"(protoblend_\w+?)(?:_bucket)?{", queries))
    assert len(names) > 10
    assert names <= set(re.findall(r"protoblend_\w+", (ROOT / "docs/monitoring.md").read_text()))


async def test_the_etcd_members_alone_are_no_quorum(three_node_cluster, api):
    """The etcd members of paused nodes still answer, but no upload can reach a second disk."""

    def signal_others(signal_number):
        for name in "node2", "node3":
            three_node_cluster.signal_node(name, signal_number)

    signal_others(signal.SIGSTOP)
    try:
        await wait_until(lambda: scrape_values(api)["quorum"] == 0)
        await wait_until(lambda: scrape_values(api)["commit_log"] == 0)
        assert scrape_values(api)["quorum"] == 0
    finally:
        signal_others(signal.SIGCONT)
    await wait_until(lambda: scrape_values(api)["ready_aggregators"] == 3)
    assert scrape_values(api)["quorum"] == 1


async def test_without_a_quorum_a_node_is_alive_but_not_ready(three_node_cluster, api):
    url = api.cluster.urls[0]
    three_node_cluster.kill_node("node3")
    await wait_until(lambda: scrape_values(api)["ready_aggregators"] == 2)
    three_node_cluster.kill_node("node2")
    await wait_until(lambda: scrape_values(api)["commit_log"] == 0)
    values = scrape_values(api)
    assert (values["ready"], values["quorum"]) == (0, 0)
    assert "open_round" not in values
    assert api.send_request("GET", "/healthz", url=url).status == 200
    assert api.send_request("GET", "/readyz", url=url).outcome == (503, "unavailable")
    assert scrape_values(api)["refusals_total unavailable"] == values["refusals_total unavailable"]
