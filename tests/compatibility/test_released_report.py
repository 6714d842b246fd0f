"""The outcome history that a node of 0.2.0 stored gives the same report in this version."""

from protoblend.admin.provisioning.launcher import LocalCluster
from protoblend.control.state.commands import NEWEST_VERSIONS
from tests.support.api_client import ApiClient, create_upload_body
from tests.support.cluster import (
    run_cli,
    run_cli_json,
    wait_until,
)
from tests.support.released import create_released_environment
from tests.support.released_nodes import run_released_node

# The oldest rounds are then merged into an hour.
ROUND_COUNT = 39


async def run_round(api):
    number = api.get_open_round()
    for index, site_id in enumerate(api.tokens):
        tags = {"room_type": site_id, "protoblend.gain": f"0.{index + 1}", "protoblend.error": "3"}
        assert api.put_upload(site_id, number, 0, create_upload_body(tags=tags)).status == 201
    api.close_round()
    await wait_until(lambda: api.call_admin("GET", "/v1/admin/report")["newest_round"] == number)


def read_totals(directory):
    report = run_cli_json("report", "--cluster", directory)
    for group in [report["fleet"], *report["cohorts"]]:
        del group["history"], group["site_count"]
    # Version 0.2.0 has one more word here. Its shares left out absent sites, and none is absent.
    report["summary"] = [text.replace("participating sites", "sites") for text in report["summary"]]
    return report


async def test_the_history_opens_from_the_log_and_from_a_backup(tmp_path):
    directory, environment = tmp_path / "cluster", create_released_environment("0.2.0")
    with run_released_node("0.2.0", directory) as local:
        api = ApiClient(local.cluster)
        api.change_sites(["bus", "hotel"])
        for _ in range(ROUND_COUNT):
            await run_round(api)
        expected = read_totals(directory)
        assert (expected["round_count"], expected["fleet"]["gain"]) == (ROUND_COUNT, 0.15)
        assert len(expected["labelling_visits"]) == 2
        assert "no clear effect" in run_cli("report", "--cluster", directory).stdout
        run_cli("backup", tmp_path / "backup.zip", "--cluster", directory, env=environment)

        local.stop()
        local.start_node(local.node_names[0])
        local.wait_until_ready()
        assert read_totals(directory) == expected
        await wait_until(
            lambda: (
                api.call_admin("GET", "/v1/admin/versions")["current"]["feature_level"]
                == NEWEST_VERSIONS.feature_level
            )
        )
        await run_round(api)
        report = read_totals(directory)
        assert (report["round_count"], report["fleet"]["error"]) == (ROUND_COUNT + 1, 3)
        assert "40 rounds" in run_cli("report", "--cluster", directory, env=environment).stdout

    run_cli("restore", tmp_path / "backup.zip", tmp_path / "new", "--nodes", 1)
    with LocalCluster(tmp_path / "new"):
        assert read_totals(tmp_path / "new") == expected
