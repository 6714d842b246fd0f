"""What the loss of every copy of one upload, or of a majority's disks, may cost."""

import shutil

import pytest

from protoblend.config.cluster import load_cluster
from tests.cluster.test_damage import flip_bit
from tests.cluster.test_operations_backup import get_checkpoint_round
from tests.support.api_client import ApiClient, create_upload_body
from tests.support.cluster import run_cli, run_cli_json, wait_until
from tests.support.operations import (
    assert_receipts_exist,
    call_until_answered,
    enroll_sites,
    run_round,
    send_uploads,
)


def test_no_blend_is_built_without_a_lost_reference(start_cluster):
    """See journal/bugs/bug-lost-reference-upload.md."""
    local = start_cluster(1)
    cluster, tokens = local.cluster, enroll_sites(local.cluster)
    receipts = send_uploads(cluster, tokens)
    local.stop()
    # The first record is that of bus-0.
    flip_bit(local.directory / "node1/data/segments/1.uploads")
    local.start()
    local.wait_until_ready()
    run_cli("rounds", "close", "--cluster", local.directory)
    status, body = call_until_answered(cluster, tokens["bus-1"], "GET", "/v1/sites/bus-1/blend")
    assert (status, body["code"]) == (410, "blend_expired")
    assert "round 1 is lost" in body["detail"]
    assert_receipts_exist(cluster, tokens, receipts)
    assert run_round(cluster, tokens)[0]["round"] == 2


async def test_recovery_keeps_the_open_round_of_the_survivor(start_cluster, new_directory):
    local = start_cluster()
    option, tokens = ["--cluster", local.directory], enroll_sites(local.cluster)
    closed_receipts = run_round(local.cluster, tokens)
    await wait_until(lambda: get_checkpoint_round(local.directory / "node1") == 2)
    # The majority that acknowledges the uploads includes the survivor.
    local.kill_node("node3")
    receipts = send_uploads(local.cluster, tokens)
    local.kill_node("node2")
    for name in ("node2", "node3"):
        shutil.rmtree(local.directory / name / "data")
    await wait_until(lambda: not run_cli_json("status", *option)["has_commit_log"])
    run_cli("recover", new_directory, *option, "--trust-survivor-tokens")
    recovered = load_cluster(new_directory)
    assert_receipts_exist(recovered, tokens, closed_receipts)
    assert_receipts_exist(recovered, tokens, receipts)
    result = run_cli_json("rounds", "verify", "--cluster", new_directory, "--round", 2)
    assert result["checked_site_count"] == len(tokens)
    # The lost majority may have served another blend under that version.
    assert call_until_answered(recovered, tokens["bus-0"], "GET", "/v1/sites/bus-0/blend")[0] == 204
    assert run_round(recovered, tokens)[0]["round"] > 3


def test_one_lost_upload_leaves_other_spaces_their_blends(start_cluster):
    local = start_cluster(1)
    api, site_ids = ApiClient(local.cluster), ["bus-0", "bus-1", "shop-0", "shop-1"]
    api.change_sites(site_ids)
    for index, site_id in enumerate(site_ids):
        body = create_upload_body(1.0 + index, space=site_id[:-2])
        assert api.put_upload(site_id, 1, 1, body).status == 201
    local.stop()
    flip_bit(local.directory / "node1/data/segments/1.uploads", 50)
    local.start()
    local.wait_until_ready()
    api.close_round()
    assert [api.get_blend(site_id).status for site_id in site_ids] == [410, 410, 200, 200]


@pytest.mark.parametrize("spaces", [("bus", "bus"), ("bus", "bus", "shop")])
def test_blends_are_served_as_soon_as_a_resend_restores_the_lost_upload(start_cluster, spaces):
    local = start_cluster(1)
    api = ApiClient(local.cluster)
    bodies = {
        api.enroll_site(): create_upload_body(1.0 + index, space=space)
        for index, space in enumerate(spaces)
    }
    for site_id, body in bodies.items():
        assert api.put_upload(site_id, 1, 1, body).status == 201
    local.stop()
    flip_bit(local.directory / "node1/data/segments/1.uploads", 50)
    local.start()
    local.wait_until_ready()
    api.close_round()
    lost_id, peer_id, *_ = bodies
    assert [api.get_blend(peer_id).status for _ in range(2)] == [410, 410]
    assert api.put_upload(lost_id, 1, 1, bodies[lost_id]).status == 200
    assert {api.get_blend(site_id).status for site_id in bodies} == {200}
