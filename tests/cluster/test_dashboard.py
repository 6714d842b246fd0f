"""The dashboard in a real browser, on a three-node cluster with a fleet whose faults are known.

The tests share the cluster and run in order: later ones close rounds and stop nodes.
"""

import contextlib
import csv
import http.client
import itertools
import re
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from playwright.sync_api import expect, sync_playwright

from protoblend.admin.provisioning.ports import is_listening
from tests.support.api_client import ApiClient
from tests.support.cluster import run_cli
from tests.support.faults.injector import Injector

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

SHORTEN_REFRESH_INTERVAL = """
    const schedule = setTimeout;
    window.setTimeout = (callback, delay) => schedule(callback, delay === 2000 ? 300 : delay);
"""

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
            "tags": {
                "room_type": room_type,
                "hardware": "intel-ax210" if room_type == "hotel" else "intel-ax200",
            }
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
        "helped": create_body("bus", mode="shadow", gain="0.25", error="0.6", status="ok"),
        "undecided": create_body(MARKUP, mode="shadow", gain="nan", status="uncalibrated"),
        "harmed": create_body("hotel", mode="fallback", gain="-0.5", error="2.8", status="ok"),
        "cloned": create_body("bus", mode="duplicate", gain="0.25"),
        "moved": create_body("hotel", mode="moved", status="moved"),
    }


@pytest.fixture(scope="module")
def injectors(tmp_path_factory):
    return {f"node{n}": Injector(tmp_path_factory.mktemp("faults")) for n in (1, 2, 3)}


@pytest.fixture(scope="module")
def local(start_module_cluster, injectors):
    cluster = start_module_cluster(3, start=False)
    for name, injector in injectors.items():
        cluster.start_node(name, injector.environment)
    cluster.wait_until_ready()
    return cluster


@contextlib.contextmanager
def start_poll(client, node):
    """Yield a connection on which the request has been sent."""
    connection = http.client.HTTPSConnection(node.host, node.port, context=client.context)
    with contextlib.closing(connection):
        headers = {"Authorization": f"Bearer {client.tokens['bus-0']}"}
        connection.request("GET", "/v1/sites/bus-0/blend?wait=120", headers=headers)
        yield connection


@pytest.fixture(scope="module")
def api(local):
    """Round 1 is closed, and each node has served one waiting site and one conflict."""
    client, fleet = ApiClient(local.cluster), create_fleet()
    client.change_sites([*fleet, *SILENT_SITES, "revoked"])
    cohorts = {"silent-00": {"room_type": "bus", "hardware": "intel-ax200"}}
    client.call_admin("POST", "/v1/admin/sites", {"site_ids": list(cohorts), "cohorts": cohorts})
    client.change_sites(["revoked"], "revoke")
    client.change_sites(["stuck"], "exclude")
    for site_id, body in fleet.items():
        assert client.put_upload(site_id, 1, 0, body).status == 201
    with contextlib.ExitStack() as stack, ThreadPoolExecutor(3) as executor:
        polls = [stack.enter_context(start_poll(client, node)) for node in client.cluster.nodes]
        for url in client.cluster.urls:
            assert client.put_upload("bus-0", 1, 0, fleet["bus-1"], url=url).status == 409
        # A node checks its polls in order, so after this answer it holds the earlier one.
        later_polls = executor.map(
            lambda url: client.get_blend("bus-1", "wait=2", url=url), client.cluster.urls
        )
        assert [poll.status for poll in later_polls] == [204] * 3
        client.close_round()
        assert [poll.getresponse().status for poll in polls] == [200] * 3
    return client


@pytest.fixture(scope="module")
def browser():
    executable = shutil.which("chromium")
    assert executable, "the dashboard tests need a program named chromium on PATH"
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=executable, args=CHROMIUM_ARGUMENTS)


@contextlib.contextmanager
def open_page(browser, url):
    """Fails the test after a script error, a policy violation or a request to another origin."""
    problems = []

    def record_message(message):
        if message.type == "error" and not message.text.startswith("Failed to load resource"):
            problems.append(message.text)

    with browser.new_context(ignore_https_errors=True) as context:
        page = context.new_page()
        page.on("console", record_message)
        page.on("pageerror", lambda error: problems.append(error))
        page.on("request", lambda request: request.url.startswith(url) or problems.append(request))
        page.add_init_script(SHORTEN_REFRESH_INTERVAL)
        page.goto(url)
        yield page
    assert problems == []


@pytest.fixture
def anonymous_page(api, browser):
    with open_page(browser, api.cluster.urls[0]) as page:
        yield page


@pytest.fixture(scope="module")
def viewer_token(api):
    operator = {"name": "analyst", "role": "viewer"}
    return api.call_admin("POST", "/v1/admin/operators", operator)["token"]


@pytest.fixture
def page(viewer_token, anonymous_page):
    sign_in(anonymous_page, f" {viewer_token} ")
    expect(anonymous_page.locator("main")).to_be_visible()
    return anonymous_page


@pytest.fixture
def admin_page(api, anonymous_page):
    sign_in(anonymous_page, api.cluster.admin_token)
    expect(anonymous_page.locator("main")).to_be_visible()
    return anonymous_page


def sign_in(page, token):
    page.get_by_label("Admin token").fill(token)
    page.get_by_label("Admin token").press("Enter")


def expect_sites(page, category, site_ids):
    page.get_by_role("button", name=f"{category} {len(site_ids)}").click()
    expect(page.locator("#sites td:first-child")).to_have_text(site_ids[:10])


def expect_status_sentences(local, page):
    result = run_cli("status", "--check", "--cluster", local.directory, expected_status=1)
    lines = result.stdout.splitlines()
    sentences = [line for line in lines if not re.match(r"(NAME|node\d) {2}", line)]
    expect(page.locator("#quorum-note p")).to_have_text(sentences)


def wait_until_listening(node):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not is_listening(node.host, node.port):
        assert time.monotonic() < deadline
        time.sleep(0.1)


def fetch_summary(api, url, round_number=1):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while True:
        summary = api.call_admin("GET", "/v1/admin/dashboard/fleet", url=url)["summary"]
        if summary and summary["round"] >= round_number:
            return summary
        assert time.monotonic() < deadline
        time.sleep(0.1)


@pytest.fixture(scope="module")
def uneven_api(start_module_cluster):
    """A second cluster, whose 24 visits are not ranked by site id. `visit-00` missed round 2."""
    client, template = ApiClient(start_module_cluster(1).cluster), create_fleet()["bus-0"]
    bodies = {f"bus-{index}": template for index in range(6)}
    bodies["small"] = template | {"tags": template["tags"] | {"hardware": "rare"}}
    for index in range(24):
        tags = {"room_type": f"room-{min(index, 14)}", "protoblend.status": "ok"}
        bodies[f"visit-{index:02}"] = {
            **{"space": "test", "classes": [0], "sample_counts": [20]},
            **{"prototypes": template["prototypes"][:1], "tags": tags},
        }
    bodies["bus-0"] = template | {"tags": template["tags"] | {"protoblend.gain": "-0.001"}}
    client.change_sites(list(bodies))
    for round_number in (1, 2):
        for site_id, body in bodies.items():
            if (site_id, round_number) != ("visit-00", 2):
                assert client.put_upload(site_id, round_number, 0, body).status == 201
        client.close_round()
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while client.call_admin("GET", "/v1/admin/report")["newest_round"] != 2:
        assert time.monotonic() < deadline
        time.sleep(0.05)
    return client


@pytest.fixture
def uneven_page(uneven_api, browser):
    with open_page(browser, uneven_api.cluster.urls[0]) as page:
        yield page


def add_operator(api, name, role):
    return api.call_admin("POST", "/v1/admin/operators", {"name": name, "role": role})["token"]


def test_a_viewer_gets_the_best_ten_visits_as_an_unordered_group(uneven_api, uneven_page, tmp_path):
    api, page = uneven_api, uneven_page
    visits = api.call_admin("GET", "/v1/admin/report")["labelling_visits"]
    ranked_ids = [visit["site_id"] for visit in visits]
    best_ids = sorted(ranked_ids[:10])
    assert best_ids != sorted(ranked_ids)[:10]
    token = add_operator(api, "planner", "viewer")
    sign_in(page, token)
    expect(page.locator("#visits td:first-child")).to_have_text(best_ids)
    expect(page.locator("#visits-note")).to_contain_text("the best 10 as an unordered group")

    for name in ("cluster.toml", "ca.pem"):
        shutil.copy(api.cluster.directory / name, tmp_path)
    (tmp_path / "admin.token").write_text(token)
    for options, expected_ids in [([], best_ids), (["--visits"], sorted(ranked_ids))]:
        text = run_cli("report", "--cluster", tmp_path, *options).stdout
        assert re.findall(r"visit-\d+", text) == expected_ids
        assert "as an unordered group" in text
        assert not re.search("RANK|OPEN_REQUESTS", text)
    text = run_cli("report", "--cluster", tmp_path, "--visits", "--csv").stdout
    rows = csv.DictReader(text.splitlines())
    assert [(row["rank"], row["score"], row["open_requests"]) for row in rows] == [("",) * 3] * 20
    text = run_cli("report", "--cluster", api.cluster.directory).stdout
    assert re.findall(r"(\d+) +(visit-\d+)", text) == [
        (str(rank), site_id) for rank, site_id in enumerate(ranked_ids[:10], 1)
    ]


def test_a_viewer_sees_nothing_of_an_admin_whose_token_was_refused(uneven_api, uneven_page):
    api, page = uneven_api, uneven_page
    viewer_token = add_operator(api, "successor", "viewer")
    sign_in(page, add_operator(api, "predecessor", "admin"))
    page.locator("#site-health").get_by_role("button", name="bus-1").click()
    admin_selectors = [
        *("#explanation table", "#visits .counts", ".heat-map th[scope=row]:has-text('rare')"),
        "#site-health tr[data-key=bus-1] td:nth-child(7):has-text('80')",
    ]
    for selector in admin_selectors:
        expect(page.locator(selector).first).to_be_visible()
    run_cli("operators", "remove", "predecessor", "--cluster", api.cluster.directory)
    expect(page.get_by_role("alert")).to_contain_text("Your access has ended")
    # Hidden elements count too.
    assert page.locator("main td").count() == 0
    sign_in(page, viewer_token)
    expect(page.locator("#explanation")).to_contain_text("Only an admin sees its samples")
    for panel in ("#visits", "#heat-map", "#site-health"):
        expect(page.locator(f"{panel} table")).to_be_visible()
    assert [selector for selector in admin_selectors if page.locator(selector).count()] == []


def test_a_document_from_the_back_forward_cache_shows_no_earlier_user_s_data(admin_page):
    """Playwright disables that cache, so the test sends the event of a restored document."""
    page = admin_page
    expect(page.locator("#visits .counts").first).to_be_visible()
    page.evaluate(
        """sessionStorage.clear();
        setTimeout(() => dispatchEvent(new PageTransitionEvent("pageshow", { persisted: true })))"""
    )
    expect(page.get_by_label("Admin token")).to_be_visible()
    assert page.locator("main td").count() == 0


def test_only_a_viewer_s_heat_map_is_described_as_rescaled(uneven_api, uneven_page):
    page, note = uneven_page, uneven_page.locator("#heat-map-note")
    sign_in(page, uneven_api.cluster.admin_token)
    expect(note).to_contain_text("Percent of blend weight")
    expect(note).not_to_contain_text("rescaled")
    page.get_by_role("button", name="Sign out").click()
    sign_in(page, add_operator(uneven_api, "cartographer", "viewer"))
    expect(note).to_contain_text("Each row is rescaled to 100%")
    expect(note).not_to_contain_text("Percent of blend weight")
    title = re.compile("% of its weight from the cohorts shown")
    expect(page.locator(".heat-map td").first).to_have_attribute("title", title)


def test_site_health_shows_silence_and_its_filter(uneven_api, uneven_page):
    page, health = uneven_page, uneven_page.locator("#site-health")
    sign_in(page, uneven_api.cluster.admin_token)
    statuses = health.locator("tr[data-key^=visit] td:nth-child(3)")
    expect(statuses).to_have_text(["silent (was ok)", "ok", "ok"])
    expect(health.locator("tr[data-key=bus-0] td:nth-child(5)")).to_have_text("0.00")
    text = run_cli("sites", "list", "--health", "--cluster", uneven_api.cluster.directory).stdout
    assert re.findall(r"(\S+) .* silent \(was ok\)", text) == ["visit-00"]
    assert "-0.00" not in text
    button = page.get_by_role("button", name="Only pending settings")
    color = button.evaluate("button => getComputedStyle(button).backgroundColor")
    button.click()
    expect(health).to_have_text("No site has pending settings.")
    expect(button).not_to_have_css("background-color", color)


def test_the_health_footer_and_open_requests_are_readable_on_a_phone(admin_page):
    page, note = admin_page, admin_page.locator("#health-pager .note")
    page.set_viewport_size({"width": 390, "height": 800})
    expect(note).to_have_text("As of round 1.")
    assert note.evaluate("note => note.scrollWidth <= note.clientWidth")
    note_box = note.bounding_box()
    for button in page.locator("#health-pager button").all():
        assert button.bounding_box()["y"] >= note_box["y"] + note_box["height"]
    requests = page.locator("#visits .requests").first
    assert "Open requests" in requests.evaluate("x => getComputedStyle(x, '::before').content")


def test_sorting_scrolls_to_the_first_cohort_and_a_refresh_does_not(uneven_api, uneven_page):
    page, cohorts = uneven_page, uneven_page.locator("#cohorts")
    sign_in(page, uneven_api.cluster.admin_token)
    expect(cohorts.locator("tbody tr")).to_have_count(17)
    cohorts.evaluate("element => element.scrollTop = 100")
    for _ in range(2):
        page.wait_for_event("response", lambda response: response.url.endswith("/overview"))
    expect(cohorts).to_have_js_property("scrollTop", 100)
    # A click by Playwright would itself scroll to the heading.
    cohorts.get_by_role("button", name="Sites").dispatch_event("click")
    expect(cohorts).to_have_js_property("scrollTop", 0)


def test_a_command_in_a_node_s_message_is_shown_as_code(page):
    def replace_messages(route):
        overview = route.fetch().json()
        overview["health"]["details"] = ["Run `protoblend recover`."]
        overview["status"]["nodes"][0]["detail"] = "run `protoblend restore`"
        route.fulfill(json=overview)

    page.route("**/overview", replace_messages)
    expect(page.locator("main code")).to_have_text(["protoblend recover", "protoblend restore"])
    expect(page.locator("main")).not_to_contain_text("`")
    page.unroute_all(behavior="wait")


def test_only_an_operator_token_shows_data(api, anonymous_page):
    page = anonymous_page
    for token in ("wrong", api.tokens["bus-0"], "“pasted”"):
        page.reload()
        sign_in(page, token)
        expect(page.get_by_role("alert")).to_contain_text("not a viewer or admin token")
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
    expect(page.locator("#site-count-note")).to_have_text("44 in round 1")
    expect(page.locator("#outcomes")).to_contain_text("acknowledged44")
    expect(page.locator("#outcomes")).to_contain_text("sequence_conflict3")
    expect(page.locator("#latency-note")).to_contain_text("Round 1: 3 sites")
    countdown = page.locator("#countdown")
    expect(countdown).to_contain_text("23:5")
    expect(countdown).not_to_have_text(countdown.inner_text())


def test_the_heat_map_shows_each_cohort_learning_from_itself(page):
    diagonal = ["100" if row == column else "" for row in range(3) for column in range(3)]
    expect(page.locator(".heat-map td")).to_have_text(diagonal)
    expect(page.locator("#heat-map-note")).to_contain_text(
        "all 44 sites that uploaded in the last day"
    )


def test_each_problem_is_listed_in_its_category(api, page):
    isolated = [
        site for site in sorted(create_fleet()) if not api.get_blend(site).message["classes"]
    ]
    assert "unique" in isolated
    expect_sites(page, "No similar peer", isolated)
    expect_sites(page, "Suspect", ["huge", "stuck"])
    expect(page.locator("#sites td:last-child")).to_contain_text(["magnitude", "stuck sensor"])
    expect_sites(page, "Shadow mode", ["helped", "undecided"])
    expect(page.locator("#sites td:last-child")).to_contain_text(["lower its", "no gain"])
    expect_sites(page, "Fallen back", ["harmed"])
    expect(page.locator("#sites")).to_contain_text("raise its held-out MAE by 0.5")
    expect_sites(page, "Excluded", ["stuck"])
    expect_sites(page, "Device fault", ["cloned", "moved"])
    expect(page.locator("#sites td:last-child")).to_contain_text(["Two devices", "Label it again"])
    expect_sites(page, "Unreliable counts", ["moved", "harmed", "undecided"])
    expect(page.locator("#sites td:last-child")).to_contain_text(["again", "2.80", "calibrate"])
    expect_sites(page, "Silent", SILENT_SITES)
    expect(page.locator("#sites tbody tr").first).to_contain_text("bus intel-ax200")
    page.get_by_role("button", name="Next").click()
    expect(page.locator("#sites td:first-child")).to_have_text(SILENT_SITES[10:])
    expect(page.get_by_role("button", name="Next")).to_be_disabled()


def test_the_health_table_pages_through_every_site_and_filters_pending_ones(api, page):
    rows = page.locator("#site-health tbody tr")
    expect(rows).to_have_count(10)
    page.get_by_role("button", name="More sites").click()
    cells = ["helped", "bus intel-ax200", "ok", "0.60", "0.25", "shadow", "\N{EN DASH}"]
    expected = [*cells, "\N{EN DASH}", "1", "\N{EN DASH}"]
    expect(rows.filter(has_text="helped").locator("td")).to_have_text(expected)
    page.get_by_role("button", name="Only pending settings").click()
    expect(rows.locator("td:first-child")).to_have_text(["silent-00"])


def test_an_explanation_shows_peers_or_the_reason_for_none(admin_page):
    page, explanation = admin_page, admin_page.locator("#explanation")
    page.locator("#sites").get_by_role("button", name="huge").click()
    expect(explanation.locator("tbody tr").first).to_contain_text("Left out: ")
    for site_id, text in [
        ("hotel-3", "round 1, sequence 0"),
        ("silent-00", "has not been in a closed round"),
        ("a/b?", "'a/b?' is not enrolled"),
        (".", "'.' is not enrolled"),
        ("..", "'..' is not enrolled"),
        ("markup-3", "markup-"),
    ]:
        page.get_by_label("Site ID").fill(site_id)
        page.get_by_label("Site ID").press("Enter")
        expect(explanation).to_contain_text(text)


def test_a_viewer_sees_a_site_s_tags_but_no_class(page):
    page.get_by_label("Site ID").fill("hotel-3")
    page.get_by_label("Site ID").press("Enter")
    explanation = page.locator("#explanation")
    expect(explanation).to_contain_text("room_type: hotel")
    expect(explanation).to_contain_text("Only an admin sees its samples and peers")
    expect(explanation.locator("table")).to_have_count(0)
    expect(page.locator("#visits th")).to_have_text(["Site", "Cohort", "Why"])


def test_the_cohort_table_sorts_by_mouse_and_by_keyboard(page):
    def expect_order(heading, direction, room_types):
        expect(page.locator("#cohorts td:first-child bdi:first-child")).to_have_text(room_types)
        expect(page.locator("#cohorts th[aria-sort]")).to_have_text([heading])
        expect(page.locator("#cohorts th[aria-sort]")).to_have_attribute("aria-sort", direction)

    expect_order("Sharing", "ascending", ["hotel", "bus", MARKUP, "untagged"])
    page.locator("#cohorts").get_by_role("button", name="Sharing").click()
    # Cohorts without a value stay last.
    expect_order("Sharing", "descending", ["bus", "hotel", MARKUP, "untagged"])
    for _ in range(6):
        page.keyboard.press("Tab")
    page.keyboard.press("Enter")
    expect_order("Sites", "ascending", ["untagged", MARKUP, "hotel", "bus"])
    page.keyboard.press("Space")
    expect_order("Sites", "descending", ["bus", "hotel", MARKUP, "untagged"])
    expect(page.locator("#cohorts").get_by_role("button", name="Sites")).to_be_focused()
    page.reload()
    expect_order("Sites", "descending", ["bus", "hotel", MARKUP, "untagged"])


def test_tags_are_shown_as_text(page):
    expect_sites(page, "Shadow mode", ["helped", "undecided"])
    page.locator("#sites").get_by_role("button", name="undecided").click()
    for panel in ("#cohorts", "#heat-map", "#sites", "#explanation"):
        expect(page.locator(panel)).to_contain_text(MARKUP)
    assert page.locator("#injected").count() == 0


def test_every_node_builds_the_same_view(api):
    summaries = [fetch_summary(api, url) for url in api.cluster.urls]
    assert summaries[0]["examined_site_count"] == summaries[0]["site_count"] == 44
    assert summaries == [summaries[0]] * 3


def test_the_top_says_whether_sharing_helps(local, page):
    expect(page.locator("#report li")).to_contain_text(
        ["error is 1.70 people", "unreliable at 3 of", "5% of the sites are"]
    )
    expect(page.locator("#report")).to_contain_text("2 of the sites reported a duplicate site ID")
    expect(page.locator("#report .answer")).to_be_in_viewport()
    sentences = run_cli("report", "--cluster", local.directory).stdout.split("\n\n")[0]
    expect(page.locator("#report :is(.answer, li)")).to_have_text(sentences.splitlines())
    expect(page.locator("#cohorts tbody tr").first).to_contain_text(
        "hotel intel-ax210no clear effect \u22120.50"
    )
    bus_cells = page.locator("#cohorts tr", has_text="bus intel-ax200").locator("td")
    expect(bus_cells).to_contain_text(
        ["helps +0.25 ± 0.00", "0.60", "0%", "12%", "0%", "18", "94%"]
    )


def test_the_url_holds_the_view(page):
    def expect_view(site_id):
        expect(page.locator("#sites td:first-child")).to_have_text(SILENT_SITES[10:])
        expect(page.get_by_role("button", name="30d")).to_have_attribute("aria-pressed", "true")
        expect(page.locator("#explanation h3")).to_have_text([site_id] if site_id else [])

    page.get_by_role("button", name="30d").click()
    expect_sites(page, "Silent", SILENT_SITES)
    page.get_by_role("button", name="Next").click()
    for site_id in SILENT_SITES[10:12]:
        page.locator("#sites").get_by_role("button", name=site_id).click()
    page.reload()
    expect_view("silent-11")
    for site_id in ("silent-10", None):
        page.go_back()
        expect_view(site_id)
    page.go_back()
    expect(page.locator("#sites td:first-child")).to_have_text(SILENT_SITES[:10])
    page.goto(page.url.split("#")[0] + "#list=constructor&page=-1&since=%00")
    expect(page.locator("#sites td:first-child")).to_have_text(["huge", "stuck"])


@pytest.mark.parametrize("width", [390, 1280])
def test_a_clicked_site_comes_into_view_and_takes_the_focus(page, width):
    page.set_viewport_size({"width": width, "height": 500})
    page.locator("#sites").get_by_role("button", name="huge").click()
    expect(page.locator("#explanation h3")).to_have_text("huge: blend of round 1")
    expect(page.locator("#explanation h3")).to_be_in_viewport()
    expect(page.locator("#site-details")).to_be_focused()
    page.go_back()
    expect(page.locator("#sites").get_by_role("button", name="huge")).to_be_focused()
    expect(page.locator("#sites").get_by_role("button", name="huge")).to_be_in_viewport()
    page.locator("#visits").get_by_role("button", name="moved").click()
    expect(page.locator("#site-details")).to_be_focused()
    page.go_back()
    expect(page.locator("#visits").get_by_role("button", name="moved")).to_be_focused()


def test_an_unknown_site_is_requested_once_for_each_lookup(page):
    requests = []
    page.on("request", lambda request: "/explanation" in request.url and requests.append(request))
    for lookup_count in (1, 2):
        page.get_by_label("Site ID").fill("unknown")
        page.get_by_label("Site ID").press("Enter")
        expect(page.locator("#explanation")).to_contain_text("'unknown' is not enrolled")
        for _ in range(3):
            page.wait_for_event("response", lambda response: response.url.endswith("/overview"))
        assert len(requests) == lookup_count


def test_a_removed_viewer_is_told_that_their_access_has_ended(api, anonymous_page):
    page, operator = anonymous_page, {"name": "intern", "role": "viewer"}
    sign_in(page, api.call_admin("POST", "/v1/admin/operators", operator)["token"])
    expect(page.locator("main")).to_be_visible()
    run_cli("operators", "remove", "intern", "--cluster", api.cluster.directory)
    expect(page.get_by_role("alert")).to_contain_text("Your access has ended")
    expect(page.locator("main")).to_be_hidden()
    sign_in(page, "wrong")
    expect(page.get_by_role("alert")).to_contain_text("not a viewer or admin token")


def test_labels_are_whole_on_a_narrow_screen(page):
    page.set_viewport_size({"width": 390, "height": 800})
    labels = [f"{MARKUP} intel-ax200", "bus intel-ax200", "hotel intel-ax210"]
    for scope in ("row", "col"):
        expect(page.locator(f".heat-map th[scope={scope}]")).to_have_text(labels)
    assert page.locator(".heat-map :is(th, th span)").evaluate_all(
        """labels => labels.every(label => label.scrollWidth <= label.clientWidth
            && label.scrollHeight <= label.clientHeight + 1)"""
    )
    page.locator(".heat-map td").last.scroll_into_view_if_needed()
    page.locator("#heat-map").evaluate("element => element.scrollLeft = element.scrollWidth")
    expect(page.locator(".heat-map th[scope=row]").last).to_be_in_viewport(ratio=0.95)
    assert page.evaluate("document.documentElement.scrollWidth") == 390


def test_every_node_shows_an_exclusion_at_once(api, page):
    for action, site_ids in [("exclude", ["huge", "stuck"]), ("include", ["stuck"])]:
        api.change_sites(["huge"], action)
        path = "/v1/admin/dashboard/sites/excluded"
        pages = [api.call_admin("GET", path, url=url) for url in api.cluster.urls]
        assert pages == [pages[0]] * 3
        assert [site["site_id"] for site in pages[0]["sites"]] == site_ids
        expect_sites(page, "Excluded", site_ids)


def test_the_focus_stays_while_a_list_changes(api, page):
    expect_sites(page, "Silent", SILENT_SITES)
    link = page.locator("#sites").get_by_role("button", name="silent-05")
    link.focus()
    api.change_sites(["silent-01"], "revoke")
    expect(page.locator("#sites td:first-child").nth(1)).to_have_text("silent-02")
    expect(link).to_be_focused()
    page.keyboard.press("Enter")
    expect(page.locator("#explanation h3")).to_have_text("silent-05")
    # Once the focused site has left the list, Enter opens no other one.
    page.locator("#sites").get_by_role("button", name="silent-06").focus()
    api.change_sites(["silent-06"], "revoke")
    expect(page.locator("#sites")).to_be_focused()
    page.keyboard.press("Enter")
    assert "site=silent-05" in page.url
    api.change_sites(["silent-01", "silent-06"])


def test_the_page_works_when_each_request_reaches_another_node(api, page):
    urls = itertools.cycle(api.cluster.urls)

    def forward_request(route):
        url = route.request.url.replace(api.cluster.urls[0], next(urls))
        route.fulfill(response=route.fetch(url=url))

    page.route("**/v1/**", forward_request)
    page.reload()
    expect_sites(page, "Silent", SILENT_SITES)
    page.locator("#sites").get_by_role("button", name="silent-03").click()
    expect(page.locator("#explanation h3")).to_have_text("silent-03")
    expect(page.locator("#heat-map-note")).to_contain_text("from all 44 sites")
    page.unroute_all(behavior="wait")
    page.route("**/v1/**", lambda route: route.fulfill(status=503, body="<h1>No server</h1>"))
    expect(page.get_by_role("alert")).to_contain_text("Open it on another node")


def test_a_large_fleet_is_sampled_and_its_small_cohorts_are_left_out(api, admin_page):
    page = admin_page
    bodies = list(create_fleet().values())[:COHORT_SIZE]
    site_ids = [f"many-{index}" for index in range(60)]
    api.change_sites(site_ids)
    for index, site_id in enumerate(site_ids):
        tags = {"room_type": f"room-{index}"} if index < 30 else {}
        api.put_upload(site_id, 2, 0, bodies[index % COHORT_SIZE] | {"tags": tags})
    api.close_round()
    note = page.locator("#heat-map-note")
    expect(note).to_contain_text("of the 104 sites that uploaded in the last day, up to round 2")
    expect(note).to_contain_text("Smaller cohorts left out: 10")
    expect(page.locator(".heat-map thead")).to_contain_text("untagged")
    page.get_by_role("button", name="Silent 57").click()
    expect(page.locator("#sites tbody tr").first).to_contain_text("last upload was in round 1")


def test_the_heat_map_and_the_visits_rest_on_the_fleet_of_the_last_day(api, page):
    visits = page.locator("#visits td:first-child")
    expect(page.locator("#report h3")).to_contain_text("over 2 rounds")
    expect(visits).to_have_text(["moved"])
    expected = fetch_summary(api, api.cluster.urls[0])["heat_map"]
    assert api.put_upload("bus-0", 3, 0, create_fleet()["bus-0"]).status == 201
    for round_number in (3, 4):
        api.close_round()
        expect(page.locator("#heat-map-note")).to_contain_text(f"up to round {round_number}")
        expect(page.locator("#heat-map-note")).to_contain_text("as it was in an earlier round")
        expect(page.locator("#report h3")).to_contain_text(f"over {round_number} rounds")
        expect(visits).to_have_text(["moved"])
    # The other nodes built no view while these sites were uploading.
    for url in api.cluster.urls:
        assert fetch_summary(api, url, round_number=4)["heat_map"] == expected
        for category, site_id, room_type in [
            ("excluded", "stuck", "bus"),
            ("silent", "many-7", "room-7"),
        ]:
            rows = api.call_admin("GET", f"/v1/admin/dashboard/sites/{category}?limit=999", url=url)
            assert {row["site_id"]: row["room_type"] for row in rows["sites"]}[site_id] == room_type
    api.change_sites(["moved"], "exclude")
    expect(page.locator("#visits")).to_have_text("No labelling visit is suggested.")


def test_the_gain_chart_spans_the_rounds_that_have_been_merged(api, page):
    while (round_number := api.close_round()) < 40:
        while api.call_admin("GET", "/v1/admin/report")["newest_round"] < round_number - 8:
            time.sleep(0.05)
    expect(page.locator("#report h3")).to_contain_text("over 40 rounds")
    expect(page.locator("#report svg path").last).to_have_attribute("d", re.compile(r"^M0\.0,"))


def test_the_longest_site_id_fits_a_phone(api, admin_page):
    page = admin_page
    site_ids = [f"{'W' * 63}{index}" for index in range(3)]
    api.change_sites(site_ids)
    for site_id in site_ids:
        assert (
            api.put_upload(site_id, api.get_open_round(), 0, create_fleet()["moved"]).status == 201
        )
    api.close_round()
    page.set_viewport_size({"width": 360, "height": 700})
    expect_sites(page, "Device fault", site_ids)
    page.locator("#visits").get_by_role("button", name=site_ids[0]).click()
    page.get_by_title("All peers of class 0").click()
    expect(page.locator("#explanation .peers")).to_be_visible()
    for panel in ("#sites", "#visits", "#explanation", "html"):
        assert page.locator(panel).evaluate("item => item.scrollWidth <= item.clientWidth"), panel


def test_an_explanation_has_its_round_all_classes_and_all_peers(api, admin_page):
    """With `fedproto`, every site is a peer: more than one response lists."""
    page = admin_page
    site_ids = [f"crowd-{index}" for index in range(260)]
    body = {
        "space": "test",
        "classes": list(range(21)),
        "sample_counts": [5] * 21,
        "prototypes": [[label, 1.0] for label in range(21)],
    }
    api.change_sites(site_ids)
    api.call_admin("PATCH", "/v1/admin/settings", {"strategy": "fedproto"})
    round_number = api.close_round() + 1
    page.goto(f"{api.cluster.urls[0]}/dashboard/#site=crowd-0")
    explanation = page.locator("#explanation")
    expect(explanation).to_contain_text("has not been in a closed round")
    with ThreadPoolExecutor(8) as executor:
        uploads = executor.map(lambda site: api.put_upload(site, round_number, 0, body), site_ids)
        assert {upload.status for upload in uploads} == {201}
    api.close_round()
    expect(explanation.locator("h3")).to_have_text(f"crowd-0: blend of round {round_number}")
    expect(explanation.locator("tbody td:nth-child(4)")).to_have_text(["260"] * 21)
    assert explanation.evaluate("element => element.scrollHeight <= element.clientHeight")
    explanation.get_by_title("All peers of class 20").click()
    explanation.get_by_role("button", name="Show more (4 left)").click()
    expect(explanation.locator(".peers .link")).to_have_count(260)
    assert set(explanation.locator(".peers .link").all_inner_texts()) == set(site_ids)


def test_the_health_is_unknown_within_5_seconds_of_the_nodes_last_answer(local, api, browser):
    """The page's clock is simulated, so that the machine's speed does not matter."""
    with browser.new_context(ignore_https_errors=True) as context:
        page = context.new_page()
        page.clock.install(time=0)
        page.clock.pause_at(3600)
        page.goto(api.cluster.urls[0])
        sign_in(page, api.cluster.admin_token)
        expect(page.locator("#quorum")).to_have_text("Healthy")
        local.signal_node("node1", signal.SIGSTOP)
        try:
            page.clock.run_for(5000)
            expect(page.locator("#quorum")).to_have_text("Unknown")
            expect(page.locator("#nodes .state")).to_have_text(["unknown"] * 3)
            expect(page.locator("#countdown")).to_have_text("Unknown")
        finally:
            local.signal_node("node1", signal.SIGCONT)
        page.clock.resume()
        expect(page.locator("#quorum")).to_have_text("Healthy")
        expect(page.get_by_role("alert")).to_be_hidden()


def test_the_headline_says_that_full_disks_refuse_uploads(local, api, injectors, page):
    expect(page.locator("#quorum")).to_have_text("Healthy")
    for name in ("node2", "node3"):
        injectors[name].set_faults(free_disk_bytes=1 << 20)
    expect(page.locator("#quorum")).to_have_text("Uploads refused")
    expect(page.locator("#quorum-note")).to_contain_text("node2 and node3 cannot write to disk")
    # An unchanged upload refers to its stored payload, and needs no space on these disks.
    response = api.put_upload(
        "bus-0", api.get_open_round(), 0, create_fleet()["bus-0"] | {"tags": {}}
    )
    assert response.outcome == (503, "disk_full")
    expect_status_sentences(local, page)
    for injector in injectors.values():
        injector.set_faults()
    expect(page.locator("#quorum")).to_have_text("Healthy")


def test_a_restarted_node_is_named_beside_the_counts_that_lack_its_share(local, api, page):
    expect(page.locator("#latency-note")).to_contain_text("Round 1: 3 sites")
    expect(page.locator("#latency-note")).not_to_contain_text("missing")
    local.kill_node("node3")
    for name in ("activity", "activity.backup"):
        (local.directory / "node3/data" / name).write_bytes(b"damaged")
    local.start_node("node3")
    local.wait_until_ready()
    expect(page.locator("#outcomes-note")).to_contain_text(
        re.compile(r"start of .*node3 \([12] min")
    )
    expect(page.locator("#latency-note")).to_contain_text("Round 1: 2 sites")
    expect(page.locator("#latency-note")).to_contain_text("Sites served by node3 may be missing")


def test_an_outage_names_the_missing_nodes_and_gives_the_advice_of_status(local, page):
    expect(page.locator("#quorum")).to_have_text("Healthy")
    run_cli("status", "--check", "--cluster", local.directory)
    local.kill_node("node3")
    expect(page.locator("#quorum")).to_have_text("Degraded")
    run_cli("status", "--cluster", local.directory)
    run_cli("status", "--check", "--json", "--cluster", local.directory, expected_status=1)
    expect(page.locator("#outcomes-note")).to_contain_text("leave out node3")
    local.kill_node("node2")
    expect(page.locator("#quorum")).to_have_text("No quorum")
    expect(page.locator("#site-count")).to_have_text("Unknown")
    expect(page.locator("#quorum-note")).to_contain_text("node2 and node3 do not answer.")
    expect(page.locator("#quorum-note")).to_contain_text("Start or reconnect the missing")
    expect_status_sentences(local, page)
    # Only the heading and the legend of the counting error may have the word.
    text = page.locator("main").evaluate(
        """main => {
            const copy = main.cloneNode(true);
            for (const label of copy.querySelectorAll("#cohorts th, #cohorts-note"))
                label.textContent = label.textContent.replace(/^\\s*Error($| is the mean)/, "");
            return copy.textContent;
        }"""
    )
    assert "node2 and node3 do not answer." in text
    assert not re.search("Error|etcd at|`", text)


def test_a_stopped_node_leaves_links_to_the_others_in_view(local, page):
    page.goto(f"{local.cluster.urls[0]}/dashboard/#list=silent")
    page.locator("#visits").scroll_into_view_if_needed()
    local.kill_node("node1")
    links = page.get_by_role("alert").get_by_role("link")
    expect(links).to_have_text(["node2", "node3"])
    expect(links.first).to_have_attribute("href", f"{local.cluster.urls[1]}/dashboard/#list=silent")
    expect(links.first).to_be_in_viewport()
    assert page.evaluate("scrollY") > 0


def test_a_lone_restarted_node_says_that_rounds_are_unknown(local, api, browser):
    local.start_node("node1")
    wait_until_listening(local.cluster.nodes[0])
    with open_page(browser, api.cluster.urls[0]) as page:
        sign_in(page, api.cluster.admin_token)
        for panel in ("#site-count-note", "#report", "#heat-map", "#sites"):
            expect(page.locator(panel)).to_have_text("Rounds are unknown without a quorum.")
        expect(page.locator("#quorum-note")).to_contain_text("node2 and node3 do not answer.")
        expect(page.locator("main")).not_to_contain_text("No round")


def test_a_mistyped_token_can_be_corrected_without_a_quorum(api, anonymous_page):
    page = anonymous_page
    sign_in(page, "mistyped")
    expect(page.get_by_role("alert")).to_contain_text("has not accepted the token")
    expect(page.get_by_label("Admin token")).to_be_visible()
    sign_in(page, api.cluster.admin_token)
    expect(page.locator("#quorum")).to_have_text("No quorum")
    expect(page.get_by_label("Admin token")).to_be_hidden()
