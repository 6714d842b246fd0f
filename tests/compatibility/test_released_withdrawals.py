"""Withdrawals in the data of each release count in a restore, and reach sites of 0.3.1."""

import contextlib
import csv
import shutil

import pytest

from protoblend.admin.provisioning.launcher import LocalCluster
from protoblend.config.cluster import load_cluster
from tests.compatibility import released_files
from tests.support.cluster import run_cli, run_cli_json
from tests.support.operations import call_until_answered
from tests.support.released import create_released_environment
from tests.support.released_nodes import run_released_node


def create_released_backups(version, directory):
    """Return the sites' tokens. `newer.zip` has withdrawn all but that of `kept`."""

    def run_command(*arguments):
        environment = create_released_environment(version)
        return run_cli(*arguments, "--cluster", local.directory, env=environment).stdout

    with run_released_node(version, directory / "old") as local:
        # Release 0.1.0 cannot delete, and 0.2.0 audits only the first sites of a long list.
        deleted_ids = [f"deleted-{index}" for index in range(30 * (version != "0.1.0"))]
        output = run_command("sites", "enroll", "kept", "revoked", "rotated", *deleted_ids)
        run_command("backup", directory / "older.zip")
        run_command("sites", "revoke", "revoked")
        run_command("sites", "rotate", "rotated")
        if deleted_ids:
            run_command("sites", "delete", *deleted_ids)
        run_command("backup", directory / "newer.zip")
    shutil.rmtree(local.directory)
    return {row["site_id"]: row["token"] for row in csv.DictReader(output.splitlines())}


@pytest.mark.parametrize(
    "version",
    [
        "0.2.0",
        *(pytest.param(v, marks=pytest.mark.fault_matrix) for v in ("0.1.0", "0.3.0", "0.3.1")),
    ],
)
def test_a_restore_keeps_the_withdrawals_of_a_released_backup(version, tmp_path):
    tokens, second, third = (
        create_released_backups(version, tmp_path),
        tmp_path / "2",
        tmp_path / "3",
    )
    with contextlib.ExitStack() as stack:
        run_cli("restore", tmp_path / "older.zip", second, "--nodes", 1, "--trust-backup-tokens")
        stack.callback(LocalCluster(second).stop)
        tokens |= run_cli_json("sites", "enroll", "later", "--cluster", second)
        result = run_cli(
            "restore", tmp_path / "newer.zip", third, "--nodes", 1, "--cluster", second
        )
        stack.callback(LocalCluster(third).stop)
        statuses = {
            site_id: call_until_answered(load_cluster(third), token, "GET", "/v1/rounds/current")[0]
            for site_id, token in tokens.items()
        }
    assert statuses == dict.fromkeys(tokens, 401) | {"kept": 200, "later": 200}
    assert "revoked, rotated. Run `protoblend sites enroll`" in result.stdout


def test_a_site_of_0_3_1_drops_the_blend_of_a_withdrawn_peer(start_cluster, tmp_path):
    cluster, site_ids = start_cluster(1).cluster, ["low", "high", "unlabelled"]
    option = "--cluster", cluster.directory
    tokens = run_cli_json("sites", "enroll", *option, *site_ids)

    def run_agent(site_id, rows):
        arguments = released_files.list_agent_arguments(cluster, site_id, tmp_path / site_id)
        options = {"token": tokens[site_id], "input": rows}
        return released_files.run_released_cli("0.3.1", *arguments, **options).stdout

    def count_rows():
        run_cli("rounds", "close", *option)
        output = run_agent("unlabelled", released_files.format_rows([1, 4], 9, is_labelled=False))
        return [row["count"] for row in csv.DictReader(output.splitlines())]

    for site_id in site_ids:
        run_agent(site_id, released_files.format_labelled_rows(site_id))
    assert count_rows() == ["1", "4"]
    run_cli("sites", "rotate", "low", "--keep-uploads", *option)
    assert count_rows() == ["1", "4"]
    run_cli("sites", "revoke", "high", *option)
    assert count_rows() == ["", ""]


def test_beside_a_node_of_0_3_1_a_backup_works_and_keeping_uploads_is_refused(tmp_path):
    with run_released_node("0.3.1", tmp_path / "old") as local:
        option = "--cluster", local.directory
        run_cli("sites", "enroll", "bus", *option)
        assert "Wrote" in run_cli("backup", tmp_path / "backup.zip", *option).stdout
        result = run_cli("sites", "rotate", "bus", "--keep-uploads", *option, expected_status=1)
        assert "upgrade every node to 0.4.0 first" in result.stderr
