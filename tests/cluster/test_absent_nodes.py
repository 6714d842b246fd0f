"""Commands and views of a cluster with a node that is stopped, removed or cannot start."""

import re
import socket
import subprocess
import sys

import pytest
from playwright.sync_api import expect

from protoblend.admin.client.api import AdminClient
from protoblend.admin.provisioning.bundles import update_cluster
from protoblend.config.node import ABSENT_SITES_FILE
from tests.cluster.test_dashboard import browser, open_page, sign_in, wait_until_listening  # noqa: F401
from tests.support.api_client import ApiClient, create_upload_body
from tests.support.cluster import run_cli, wait_until
from tests.support.promises import check_promise

OVERVIEW_PATH = "/v1/admin/dashboard/overview"


async def wait_for_registration(local):
    await wait_until(lambda: "registered this worker" in local.get_log_path("worker1").read_text())


def test_cluster_up_leaves_a_majority_running_if_one_port_is_in_use(start_cluster):
    local = start_cluster(start=False)
    node = local.cluster.get_node("node3")
    with socket.create_server((node.host, node.port)):
        command = [
            sys.executable,
            "-m",
            "protoblend.cli",
            "cluster",
            "up",
            local.directory,
            "--detach",
        ]
        result = subprocess.run(command, capture_output=True, text=True, timeout=300)
    assert f"another process listens on port {node.port}" in result.stderr
    assert None not in map(local.get_pid, ["node1", "node2"])


def test_cluster_up_serves_sites_although_one_node_has_an_invalid_option(start_cluster):
    local = start_cluster()
    local.stop()
    path = local.directory / "node1/node.toml"
    path.write_text("misspelled = 1\n" + path.read_text())
    result = run_cli("cluster", "up", local.directory, "--detach", expected_status=1)
    assert "misspelled" in result.stderr
    local.wait_until_ready(["node2", "node3"])
    assert "Stopped 2 nodes" in run_cli("cluster", "down", local.directory).stdout


def test_cluster_up_rotates_a_full_log(start_cluster):
    local = start_cluster(1, start=False)
    path = local.get_log_path("node1")
    path.parent.mkdir()
    with path.open("wb") as file:
        file.truncate(32 << 20)
    run_cli("cluster", "up", local.directory, "--detach")
    assert 0 < path.stat().st_size < 1 << 20
    assert path.with_suffix(".log.1").stat().st_size == 32 << 20


async def test_a_restart_records_the_workers_that_release_0_1_0_removed(start_cluster):
    local = start_cluster(1, 1)
    await wait_for_registration(local)
    local.stop(["worker1"])
    cluster = update_cluster(
        local.cluster, nodes=local.cluster.aggregators, removed_node_names=["worker1"]
    )
    async with AdminClient(cluster) as admin:
        assert "worker1" in (await admin.get_versions()).nodes
        run_cli("cluster", "restart", local.directory)
        assert "worker1" not in (await admin.get_versions()).nodes
        assert (await admin.list_audit_entries())[-1].action == "nodes remove"


async def test_upgrade_waits_for_a_stopped_worker_that_accepted_no_upload(start_cluster):
    local = start_cluster(3, 1)
    async with AdminClient(local.cluster) as admin:

        async def is_worker_known():
            return "worker1" in (await admin.get_versions()).nodes

        await wait_until(is_worker_known)
        await wait_for_registration(local)
        local.stop()
        for node in local.cluster.aggregators:
            local.start_node(node.name)
        local.wait_until_ready()
        is_known = await is_worker_known()
    assert is_known


async def test_dashboard_does_not_link_to_a_removed_worker(start_cluster):
    local = start_cluster(3, 1)
    api = ApiClient(local.cluster)

    def list_linked_names():
        return list(api.call_admin("GET", OVERVIEW_PATH, url=local.cluster.urls[0])["node_urls"])

    await wait_until(lambda: "worker1" in list_linked_names())
    local.stop(["worker1"])
    async with AdminClient(local.cluster) as admin:
        await admin.remove_node("worker1")
    with check_promise():
        await wait_until(lambda: "worker1" not in list_linked_names(), timeout_seconds=5)


@pytest.mark.parametrize("is_crash", [False, True])
def test_uploads_of_the_last_hour_survive_a_restart(start_cluster, is_crash):
    local = start_cluster(1)
    api = ApiClient(local.cluster)
    assert api.put_upload(api.enroll_site(), 1, 1, create_upload_body()).status == 201
    if is_crash:
        assert sum(api.call_admin("GET", OVERVIEW_PATH)["uploads"].values()) == 1
        local.kill_node("node1")
    local.stop()
    local.start()
    local.wait_until_ready()
    assert sum(api.call_admin("GET", OVERVIEW_PATH)["uploads"].values()) == 1


async def test_a_node_without_its_file_lists_every_unreliable_site_whose_upload_has_expired(
    start_cluster,
):
    """node1 writes the report, and is down. node2 has served no dashboard."""
    local = start_cluster(3, round_interval_seconds=3600, upload_retention_rounds=2)
    api, site_ids = ApiClient(local.cluster), [f"bus-{index:02}" for index in range(30)]
    api.change_sites(site_ids)
    body = create_upload_body() | {"tags": {"protoblend.error": "3"}}
    for site_id in site_ids:
        assert api.put_upload(site_id, 1, 0, body).status == 201
    path = local.directory / "node2/data" / ABSENT_SITES_FILE
    for _ in range(4):
        path.unlink(missing_ok=True)
        api.close_round()
        await wait_until(path.exists)
    local.stop(["node1", "node3"])
    (local.directory / "node3/data" / ABSENT_SITES_FILE).unlink()
    local.start_node("node3")
    local.wait_until_ready()
    route, url = "/v1/admin/dashboard/sites/unreliable?limit=99", local.cluster.urls[2]
    sites = await wait_until(lambda: api.call_admin("GET", route, url=url)["sites"])
    assert sorted(site["site_id"] for site in sites) == site_ids


def test_mistyped_token_leaves_the_sign_in_form_without_a_quorum(start_cluster, browser):  # noqa: F811
    local = start_cluster(start=False)
    local.start_node("node1")
    wait_until_listening(local.cluster.nodes[0])
    with open_page(browser, local.cluster.urls[0]) as page:
        sign_in(page, local.cluster.admin_token[:-1])
        expect(page.locator("#banner")).to_contain_text(re.compile("cannot serve|token"))
        with check_promise():
            assert page.get_by_label("Admin token").is_visible()
