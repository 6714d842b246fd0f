"""The released agent, SDK and operator commands work against the present cluster."""

import csv
import json
import subprocess
import sys

import pytest

from tests.compatibility import released_files
from tests.compatibility.released_files import run_released_cli
from tests.support.cluster import run_cli, run_cli_json
from tests.support.operations import enroll_sites, run_round
from tests.support.released import (
    RELEASED_COMMITS,
    create_released_environment,
    extract_released_source,
)

SDK_PROGRAM = """
import json, sys, protoblend
site_id, token, ca, *urls = sys.argv[1:]
with protoblend.SiteClient(site_id, token, urls, ca=ca, state_path=None) as client:
    blend = client.fetch_blend()
    receipt = client.send_upload(protoblend.create_upload("own", [1], [3], [[0.5, 2.0]]))
print(json.dumps([protoblend.__file__, blend.round, blend.classes, receipt.round]))
"""
DELTA_PROGRAM = """
import asyncio, json, sys, numpy, protoblend
site_id, token, ca, url = sys.argv[1:]
async def send_uploads():
    attempts, values = [], numpy.random.default_rng(0).random((21, 256))
    async with protoblend.AsyncSiteClient(
        site_id, token, url, ca=ca, state_path=None, observer=attempts.append
    ) as client:
        # As in a `Site`. The client of 0.2.0 has no option for it.
        client._uploader._sends_deltas = True
        for count in (3, 4):
            upload = protoblend.create_upload("own", range(21), [count] * 21, values)
            await client.send_upload(upload)
    print(json.dumps([item.status for item in attempts if item.request_body and item.status]))
asyncio.run(send_uploads())
"""


@pytest.fixture(scope="module")
def cluster(three_node_cluster):
    return three_node_cluster.cluster


@pytest.mark.parametrize("version", RELEASED_COMMITS)
def test_released_agents_and_sdk_share_their_prototypes(cluster, tmp_path, version):
    site_ids = ["low", "high", "unlabelled"]
    tokens = run_cli_json("sites", "enroll", "--cluster", cluster.directory, *site_ids)

    def run_agent(site_id, rows):
        arguments = released_files.list_agent_arguments(cluster, site_id, tmp_path / site_id)
        return run_released_cli(version, *arguments, token=tokens[site_id], input=rows).stdout

    # The open round may hold an upload of the previous test.
    run_cli("rounds", "close", "--cluster", cluster.directory)
    for site_id in site_ids:
        run_agent(site_id, released_files.format_labelled_rows(site_id))
    run_released_cli(version, "rounds", "close", "--cluster", cluster.directory)
    counts = [0, 1, 2, 3, 4]
    output = run_agent("unlabelled", released_files.format_rows(counts, 9, is_labelled=False))
    assert [int(row["count"]) for row in csv.DictReader(output.splitlines())] == counts

    command = [sys.executable, "-c", SDK_PROGRAM, "low", tokens["low"], cluster.ca_path]
    output = subprocess.check_output(
        command + cluster.urls, env=create_released_environment(version)
    )
    module_path, blend_round, classes, receipt_round = json.loads(output)
    assert module_path.startswith(str(extract_released_source(version)))
    assert set(counts) <= set(classes)
    assert receipt_round == blend_round + 1


@pytest.mark.parametrize(("version", "is_delta_refused"), [("0.2.0", True), ("0.3.0", False)])
def test_a_released_sdk_sends_a_digest_or_else_the_whole_upload(cluster, version, is_delta_refused):
    site_id = f"delta-{version}"
    token = run_cli_json("sites", "enroll", "--cluster", cluster.directory, site_id)[site_id]
    arguments = site_id, token, cluster.ca_path, cluster.urls[0]
    output = subprocess.check_output(
        [sys.executable, "-c", DELTA_PROGRAM, *arguments], env=create_released_environment(version)
    )
    assert (409 in json.loads(output)) == is_delta_refused


def test_a_released_command_writes_no_incomplete_archive(cluster, tmp_path):
    tokens = enroll_sites(cluster)
    for _ in range(2):
        run_round(cluster, tokens, is_unchanged=True)
    for command in (["backup"], ["rounds", "export", "--output"]):
        arguments = *command, tmp_path / "archive.zip", "--cluster", cluster.directory
        result = run_cli(*arguments, env=create_released_environment("0.2.0"), expected_status=1)
        assert "upgrade protoblend" in result.stderr
        assert not (tmp_path / "archive.zip").exists()


@pytest.mark.parametrize("version", ["0.3.1", "0.4.0"])
def test_a_released_command_prints_the_token_that_it_has_issued(cluster, version):
    arguments = "rotated", "--cluster", cluster.directory
    old_tokens = run_cli_json("sites", "enroll", *arguments)
    tokens = json.loads(run_released_cli(version, "sites", "rotate", "--json", *arguments).stdout)
    assert old_tokens != tokens == run_cli_json("sites", "enroll", *arguments)
