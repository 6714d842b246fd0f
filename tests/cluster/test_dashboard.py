"""The dashboard in a real browser, on a three-node cluster with a fleet whose faults are known."""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from playwright.sync_api import expect, sync_playwright

from tests.support.api_client import ApiClient

TIMEOUT_SECONDS = 60
COHORT_SIZE = 12
SILENT_SITES = [f"silent-{index:02}" for index in range(13)]
MARKUP = '<img src="x" id="injected"><b>&amp;'
CHROMIUM_ARGUMENTS = [
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-quic",
    "--disable-sync",
]

expect.set_options(timeout=1000 * TIMEOUT_SECONDS)


def create_fleet():
    """Return uploads by site: three distinct cohorts, and one site with each problem."""
    rng = np.random.default_rng(0)
    centers = {room_type: rng.normal(size=(4, 32)) for room_type in ("bus", "hotel", MARKUP)}

    def create_body(room_type, prototypes=None, **tags):
        if prototypes is None:
            prototypes = centers[room_type] + rng.normal(scale=0.05, size=(4, 32))
        return {
            "space": "test",
            "classes": [0, 1, 2, 3],
            "sample_counts": [20] * 4,
            "prototypes": prototypes.tolist(),
            "tags": {"room_type": room_type, "hardware": "ap1"}
            | {f"protoblend.{key}": value for key, value in tags.items()},
        }

    return {
        f"{name}-{index}": create_body(room_type)
        for name, room_type in zip(("bus", "hotel", "markup"), centers, strict=True)
        for index in range(COHORT_SIZE)
    } | {
        "stuck": create_body("bus", np.tile(centers["bus"][0], (4, 1))),
        "huge": create_body("bus", 1000 * centers["bus"]),
        "unique": create_body("bus", rng.normal(size=(4, 32))),
        "helped": create_body("bus", mode="shadow", gain="0.25"),
        "undecided": create_body(MARKUP, mode="shadow", gain="nan"),
        "harmed": create_body("hotel", mode="fallback", gain="-0.5"),
    }


@pytest.fixture(scope="module")
def api(three_node_cluster):
    """Round 1 is closed, and each node has served one waiting site and one conflict."""
    client, fleet = ApiClient(three_node_cluster.cluster), create_fleet()
    client.change_sites([*fleet, *SILENT_SITES, "revoked"])
    client.change_sites(["revoked"], "revoke")
    client.change_sites(["stuck"], "exclude")
    for site_id, body in fleet.items():
        assert client.put_upload(site_id, 1, 0, body).status == 201
    with ThreadPoolExecutor(3) as executor:
        polls = []
        for url in client.cluster.urls:
            assert client.put_upload("bus-0", 1, 0, fleet["bus-1"], url=url).status == 409
            polls.append(executor.submit(client.get_blend, "bus-0", "wait=60", url=url))
        with pytest.raises(TimeoutError):
            polls[-1].result(2)
        client.close_round()
        assert [poll.result().status for poll in polls] == [200] * 3
    return client


@pytest.fixture(scope="module")
def browser():
    executable = shutil.which("chromium")
    assert executable, "the dashboard tests need a program named chromium on PATH"
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=executable, args=CHROMIUM_ARGUMENTS)


@pytest.fixture
def anonymous_page(api, browser):
    """Fails the test after a script error, a policy violation or a request to another origin."""
    url, problems = api.cluster.urls[0], []

    def record_message(message):
        if message.type == "error" and not message.text.startswith("Failed to load resource"):
            problems.append(message.text)

    with browser.new_context(ignore_https_errors=True) as context:
        page = context.new_page()
        page.on("console", record_message)
        page.on("pageerror", lambda error: problems.append(error))
        page.on("request", lambda request: request.url.startswith(url) or problems.append(request))
        page.goto(url)
        yield page
    assert problems == []


@pytest.fixture
def page(api, anonymous_page):
    sign_in(anonymous_page, f" {api.cluster.admin_token} ")
    return anonymous_page


def sign_in(page, token):
    page.get_by_label("Admin token").fill(token)
    page.get_by_label("Admin token").press("Enter")


def expect_sites(page, category, site_ids):
    page.get_by_role("button", name=f"{category} {len(site_ids)}").click()
    expect(page.locator("#sites td:first-child")).to_have_text(site_ids[:10])


def fetch_summary(api, url, round_number):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        summary = api.call_admin("GET", "/v1/admin/dashboard/fleet", url=url)["summary"]
        if summary and summary["round"] == round_number:
            return summary
        time.sleep(0.1)
    raise TimeoutError(f"{url} built no view of round {round_number} in {TIMEOUT_SECONDS} s")


def test_only_the_admin_token_shows_data(api, anonymous_page):
    page = anonymous_page
    for token in ("wrong", api.tokens["bus-0"], "“pasted”"):
        page.reload()
        sign_in(page, token)
        expect(page.get_by_role("alert")).to_contain_text("not this cluster's admin token")
        expect(page.locator("main")).to_be_hidden()
    sign_in(page, api.cluster.admin_token)
    expect(page.locator("#quorum")).to_have_text("Healthy")
    assert api.cluster.admin_token not in page.url
    page.reload()
    expect(page.locator("main")).to_be_visible()
    page.get_by_role("button", name="Sign out").click()
    expect(page.get_by_label("Admin token")).to_be_visible()
    assert page.evaluate("sessionStorage.length + localStorage.length") == 0


def test_assets_have_a_strict_policy_and_no_other_file_is_served(api):
    policy = api.send_request("GET", "/dashboard/").headers["Content-Security-Policy"]
    assert "default-src 'none'" in policy
    assert "require-trusted-types-for 'script'" in policy
    assert "unsafe" not in policy
    for name in ("fleet.py", "..%2Ffleet.py"):
        assert api.send_request("GET", f"/dashboard/{name}").status == 404


def test_the_overview_covers_the_whole_cluster(page):
    expect(page.locator("#nodes .state")).to_have_text(["serving"] * 3)
    expect(page.locator("#round")).to_have_text("Round 2 closes in")
    expect(page.locator("#site-count-note")).to_have_text("42 in round 1")
    expect(page.locator("#outcomes")).to_contain_text("acknowledged42")
    expect(page.locator("#outcomes")).to_contain_text("sequence_conflict3")
    expect(page.locator("#latency-note")).to_contain_text("Round 1: 3 sites")
    countdown = page.locator("#countdown")
    expect(countdown).to_contain_text("23:5")
    expect(countdown).not_to_have_text(countdown.inner_text())


def test_the_heat_map_shows_each_cohort_learning_from_itself(page):
    diagonal = ["100" if row == column else "" for row in range(3) for column in range(3)]
    expect(page.locator(".heat-map td")).to_have_text(diagonal)
    expect(page.locator("#heat-map-note")).to_contain_text("round 1, from all 42 sites")


def test_each_problem_is_listed_in_its_category(api, page):
    isolated = [site for site in create_fleet() if not api.get_blend(site).message["classes"]]
    assert "unique" in isolated
    expect_sites(page, "No similar peer", isolated)
    expect_sites(page, "Suspect", ["stuck", "huge"])
    expect(page.locator("#sites td:last-child")).to_contain_text(["stuck sensor", "magnitude"])
    expect_sites(page, "Shadow mode", ["helped", "undecided"])
    expect(page.locator("#sites td:last-child")).to_contain_text(["lower its", "no gain"])
    expect_sites(page, "Fallen back", ["harmed"])
    expect(page.locator("#sites")).to_contain_text("raise its held-out MAE by 0.5")
    expect_sites(page, "Excluded", ["stuck"])
    expect_sites(page, "Silent", SILENT_SITES)
    page.get_by_role("button", name="Next").click()
    expect(page.locator("#sites td:first-child")).to_have_text(SILENT_SITES[10:])
    expect(page.get_by_role("button", name="Next")).to_be_disabled()


def test_an_explanation_shows_peers_or_the_reason_for_none(page):
    explanation = page.locator("#explanation")
    page.locator("#sites").get_by_role("button", name="huge").click()
    expect(explanation.locator("tbody tr").first).to_contain_text("Left out: ")
    for site_id, text in [
        ("hotel-3", "round 1, sequence 0"),
        ("silent-00", "has not been in a closed round"),
        ("a/b?", "'a/b?' is not enrolled"),
        ("markup-3", "markup-"),
    ]:
        page.get_by_label("Site ID").fill(site_id)
        page.get_by_label("Site ID").press("Enter")
        expect(explanation).to_contain_text(text)


def test_tags_are_shown_as_text(page):
    expect_sites(page, "Shadow mode", ["helped", "undecided"])
    page.locator("#sites").get_by_role("button", name="undecided").click()
    for panel in ("#heat-map", "#sites", "#explanation"):
        expect(page.locator(panel)).to_contain_text(MARKUP)
    assert page.locator("#injected").count() == 0


def test_every_node_builds_the_same_view(api):
    summaries = [fetch_summary(api, url, 1) for url in api.cluster.urls]
    assert summaries[0]["examined_site_count"] == summaries[0]["site_count"] == 42
    assert summaries == [summaries[0]] * 3


def test_a_large_fleet_is_sampled_and_its_small_cohorts_are_left_out(api, page):
    bodies = list(create_fleet().values())[:COHORT_SIZE]
    site_ids = [f"many-{index}" for index in range(60)]
    api.change_sites(site_ids)
    for index, site_id in enumerate(site_ids):
        tags = {"room_type": f"room-{index}"} if index < 30 else {}
        api.put_upload(site_id, 2, 0, bodies[index % COHORT_SIZE] | {"tags": tags})
    api.close_round()
    note = page.locator("#heat-map-note")
    expect(note).to_contain_text("round 2, from a sample of 33 of 60 sites")
    expect(note).to_contain_text("Smaller cohorts left out: 7")
    expect(page.locator(".heat-map thead")).to_contain_text("untagged")
    page.get_by_role("button", name="Silent 55").click()
    expect(page.locator("#sites tbody tr").first).to_contain_text("last upload was in round 1")
    api.close_round()
    expect(page.locator("#heat-map")).to_have_text("No site took part in round 3.")


def test_the_page_follows_an_outage(three_node_cluster, page):
    expect(page.locator("#quorum")).to_have_text("Healthy")
    three_node_cluster.kill_node("node3")
    expect(page.locator("#quorum")).to_have_text("Degraded")
    expect(page.locator("#outcomes-note")).to_contain_text("leave out node3")
    three_node_cluster.kill_node("node2")
    expect(page.locator("#quorum")).to_have_text("No quorum")
    three_node_cluster.kill_node("node1")
    expect(page.get_by_role("alert")).to_contain_text("This node does not answer")
