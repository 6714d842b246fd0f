"""Central settings and site health, through the commands and plain HTTP."""

import pytest

from protoblend.protocol.site_health import format_agent_tag
from protoblend.protocol.site_settings import SiteSettings
from tests.support.api_client import ApiClient, create_upload_body
from tests.support.cluster import run_cli, run_cli_json


@pytest.fixture(scope="module")
def api(embedded_cluster):
    return ApiClient(embedded_cluster.cluster)


@pytest.fixture(autouse=True)
def select_cluster(api, monkeypatch):
    monkeypatch.setenv("PROTOBLEND_CLUSTER", str(api.cluster.directory))


def get_settings(api, site_id):
    response = api.send_request("GET", "/v1/rounds/current", token=api.tokens[site_id])
    return response.message["configuration"]["settings"]


def send_change(api, site_ids, **change):
    body = {"groups": [{"site_ids": site_ids, "change": change}]}
    path, token = "/v1/admin/site-settings", api.cluster.admin_token
    return api.send_request("PATCH", path, body, token=token).outcome


def send_upload(api, site_id, **tags):
    body = create_upload_body(tags={key.replace("__", "."): tag for key, tag in tags.items()})
    assert api.put_upload(site_id, api.get_open_round(), 1, body).status == 201


def test_enrolled_columns_are_settings_that_later_changes_keep(api, tmp_path):
    rows = "site_id,room_type,hardware,capacity\na-1,bus,ax200,9\na-2,bus,,\na-3,buss,,\n"
    (path := tmp_path / "sites.csv").write_text(rows)
    result = run_cli("sites", "enroll", "--file", path)
    assert "no other site has the room type 'buss'. The nearest known one is 'bus'" in result.stderr
    api.tokens |= dict(line.split(",") for line in result.stdout.split())
    run_cli("sites", "configure", "a-1", "--tag", "depot=north", "--mode", "shadow")
    expected = {"room_type": "bus", "hardware": "ax200", "capacity": 9}
    other_tags = {"other_tags": [["depot", "north"]]}
    assert get_settings(api, "a-1") == expected | other_tags | {"mode": "shadow"}
    run_cli("sites", "configure", "a-1", "--unset", "mode", "--unset", "depot")
    api.change_sites(["a-1"], "rotate")
    assert get_settings(api, "a-1") == expected
    entry = [e for e in run_cli_json("audit") if e["action"] == "sites configure"][-1]
    assert entry["detail"] == '{"unset":["mode","depot"]}: a-1'


def test_options_win_over_the_cells_of_a_file(api, tmp_path):
    api.change_sites(["b-1", "b-2"])
    (path := tmp_path / "sites.csv").write_text("site_id,mode,capacity\nb-1,sharing,4\nb-2,,5\n")
    run_cli("sites", "configure", "--file", path, "--mode", "shadow")
    assert get_settings(api, "b-1") == {"mode": "shadow", "capacity": 4}
    assert get_settings(api, "b-2") == {"mode": "shadow", "capacity": 5}


def test_selectors_combine_and_use_the_uploaded_tags_of_sites_without_any(api):
    api.change_sites(site_ids := [f"c-{index}" for index in range(10)])
    assert send_change(api, site_ids[:6], room_type="Tram", hardware="x") == 204
    for site_id in site_ids[5:8]:
        send_upload(api, site_id, room_type="tram", hardware="y")
    api.close_round()

    def select_sites(*options):
        arguments = "sites", "configure", "--capacity", "3", "--dry-run", *options
        return run_cli_json(*arguments)["selected"]

    assert select_sites("--room-type", "tram") == site_ids[:8]
    assert select_sites("--room-type", "tram", "--hardware", "y") == site_ids[6:8]
    assert select_sites("c-0", "c-9", "--room-type", "tram") == ["c-0"]
    half = select_sites("--room-type", "tram", "--percent", "50")
    assert len(half) == 4
    run_cli("sites", "configure", "--room-type", "tram", "--percent", "50", "--capacity", "3")
    assert [key for key in site_ids if "capacity" in get_settings(api, key)] == half


@pytest.mark.parametrize("changed_count", [2, 4])
def test_a_repeated_command_that_changes_its_selector_finishes_its_share(api, changed_count):
    prefix = f"share{changed_count}-"
    api.change_sites(site_ids := [f"{prefix}{index}" for index in range(8)])
    assert send_change(api, site_ids, room_type="ferry") == 204
    command = ["sites", "configure", "--prefix", prefix, "--room-type", "ferry", "--percent", "50"]
    command += ["--tag", "room_type=ship", "--tag", "e=v"]
    share = run_cli_json(*command, "--dry-run")["selected"]
    # The tag limit fails the run. Then the sites get the state after a committed batch.
    assert send_change(api, share[:1], other_tags=[[key, "v"] for key in "abcd"]) == 204
    assert "the limit is" in run_cli(*command, expected_status=1).stderr
    assert send_change(api, share[:changed_count], room_type="ship") == 204
    assert run_cli_json(*command)["configured"] == share[changed_count:]
    assert [key for key in site_ids if get_settings(api, key)["room_type"] == "ship"] == share
    assert len(run_cli_json(*command, "--dry-run")["selected"]) == 2


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        ("--mode shadow", "no site was selected"),
        ("a-1", "no setting was given"),
        ("a-1 --tag depot", "KEY=VALUE"),
        ("a-1 --tag protoblend.gain=9", "is reserved"),
        ("a-1 --tag room-type=shop", "spell it 'room_type'"),
        ("a-1 --unset Capacity", "spell it 'capacity'"),
        ("a-1 unknown --mode shadow --dry-run", "'unknown' is not enrolled"),
        ("a-1 unknown --mode shadow --room-type bus", "'unknown' is not enrolled"),
        ("a-1 --mode shadow --unset mode", "both set and unset"),
        ("--room-type zeppelin --mode shadow", "no site matches"),
        ("unknown --mode shadow", "'unknown' is not enrolled"),
    ],
)
def test_an_invalid_command_names_the_cause(arguments, message):
    status = 2 if message == "KEY=VALUE" else 1
    assert (
        message in run_cli("sites", "configure", *arguments.split(), expected_status=status).stderr
    )


def test_a_refused_change_alters_no_site(api):
    api.change_sites(["d-1", "d-2"])
    assert send_change(api, ["d-2"], other_tags=[[key, "v"] for key in "abcd"]) == 204
    assert send_change(api, ["d-1", "d-2"], other_tags=[["e", "v"]]) == (409, "change_refused")
    assert send_change(api, ["d-1", "unknown"], capacity=4) == (409, "change_refused")
    assert send_change(api, ["d-1"], capcity=4) == (422, "invalid_parameter")
    assert get_settings(api, "d-1") == {}


def test_health_shows_each_report_and_which_settings_are_pending(api):
    api.change_sites(site_ids := ["h-applied", "h-late", "h-plain", "h-plain-late", "h-silent"])
    assert send_change(api, site_ids, room_type="van") == 204
    report = {"protoblend__status": "ok", "protoblend__mode": "shadow"}
    report |= {"protoblend__error": "0.5", "protoblend__gain": "0.25"}
    for site_id, settings in (("h-applied", SiteSettings("van")), ("h-late", SiteSettings())):
        send_upload(api, site_id, **report, protoblend__agent=format_agent_tag("0.4.1", settings))
    send_upload(api, "h-plain", room_type="Van", protoblend__agent="\x1b[2J 1")
    send_upload(api, "h-plain-late", room_type="bus")
    round_number = api.close_round()
    sites = run_cli_json("sites", "list", "--health", "--prefix", "h-")
    assert sites[0] == {
        **{"site_id": "h-applied", "revoked": False, "excluded": False, "room_type": "van"},
        **{"hardware": "", "latest_round": round_number, "status": "ok", "mode": "shadow"},
        **{"error": 0.5, "gain": 0.25, "label_count": 43, "version": "0.4.1"},
        **{"settings": {"room_type": "van"}, "has_pending_settings": False},
    }
    assert [site["has_pending_settings"] for site in sites] == [False, True, False, True, True]
    assert [site["label_count"] for site in sites] == [43, 43, 43, 43, None]
    lines = run_cli("sites", "list", "--pending", "--prefix", "h-").stdout.splitlines()
    assert lines[1].split() == (
        f"h-late van - ok 0.50 0.25 shadow 43 0.4.1 {round_number} room_type=van".split()
    )
    assert len(lines) == 4


def test_pages_of_health_hold_each_site_once(api):
    api.change_sites([f"page-{index}" for index in range(7)])
    site_ids, start = [], ""
    while start is not None:
        page = api.call_admin("GET", f"/v1/admin/site-health?page_size=3&start={start}")
        site_ids += [site["site_id"] for site in page["sites"]]
        start = page["next_start"]
    assert site_ids == [site["site_id"] for site in api.call_admin("GET", "/v1/admin/sites")]


def test_join_tokens_are_created_listed_and_revoked(api):
    created = run_cli_json("sites", "join-token", "create", "--uses", "2", "--mode", "shadow")
    body, token = {"secret": "a" * 64}, created["token"]
    assert api.send_request("PUT", "/v1/joins/j-1", body, token=token).status == 200
    output = run_cli("sites", "join-token", "list").stdout
    assert output.split()[7:10] == [created["token_id"], "1", "2"]
    assert token not in output + run_cli("audit").stdout
    run_cli("sites", "join-token", "revoke", created["token_id"])
    assert run_cli_json("sites", "join-token", "list") == []
    assert api.send_request("PUT", "/v1/joins/j-2", body, token=token).status == 401
