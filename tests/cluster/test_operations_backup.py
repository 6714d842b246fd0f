"""Backup, restore, and recovery from the loss of a majority."""

import fcntl
import os
import shutil
import socket
import subprocess
import sys

import pytest

from protoblend import AsyncSiteClient, BlendExpiredError, create_upload
from protoblend.admin.provisioning.launcher import LocalCluster
from protoblend.config.cluster import load_cluster
from protoblend.control.state.snapshots import decode_state
from protoblend.storage.parts import find_newest_checkpoint
from protoblend.storage.segments import SEGMENT_DIRECTORY, SegmentStore
from tests.support.cluster import run_cli, run_cli_json, wait_until
from tests.support.credentials import copy_bundle
from tests.support.operations import (
    assert_receipts_exist,
    call_node,
    call_until_answered,
    enroll_sites,
    run_round,
    send_uploads,
)


def read_checkpoint(bundle_directory):
    found = find_newest_checkpoint(SegmentStore(bundle_directory / "data" / SEGMENT_DIRECTORY))
    return found and decode_state(found[1])


def get_checkpoint_round(bundle_directory):
    """Return the open round in the node's newest checkpoint."""
    state = read_checkpoint(bundle_directory)
    return state and state.round


def assert_cluster_continues(cluster, tokens, receipts, highest_old_round):
    assert_receipts_exist(cluster, tokens, receipts)
    assert run_cli_json("rounds", "verify", "--cluster", cluster.directory, "--round", 1)[
        "checked_site_count"
    ] == len(tokens)
    assert call_node(cluster, tokens["bus-0"], "GET", "/v1/sites/bus-0/blend")[0] == 204
    assert run_round(cluster, tokens)[0]["round"] > highest_old_round


def test_a_streamed_backup_outlasts_retention_and_restores(start_cluster, new_directory, tmp_path):
    local = start_cluster(1)
    cluster, option = local.cluster, ["--cluster", local.directory]
    # Each round is larger than the pipe.
    tokens = enroll_sites(cluster, 48)
    changes = {"upload_retention_rounds": 2, "receipt_retention_rounds": 2}
    assert call_node(cluster, cluster.admin_token, "PATCH", "/v1/admin/settings", changes)[0] == 200
    receipts = run_round(cluster, tokens) + run_round(cluster, tokens)
    read_descriptor, write_descriptor = os.pipe()
    fcntl.fcntl(write_descriptor, fcntl.F_SETPIPE_SZ, 4096)
    command = [sys.executable, "-m", "protoblend.cli", "backup", "-", *option]
    with (
        subprocess.Popen(command, stdout=write_descriptor, cwd=tmp_path) as process,
        open(read_descriptor, "rb", buffering=0) as pipe,
    ):
        os.close(write_descriptor)
        content = b""
        # The first record follows the pin. The full pipe then stalls the backup.
        while b"segments/" not in content and (chunk := pipe.read(64)):
            content += chunk
        for _ in range(4):
            run_round(cluster, tokens)
        assert process.poll() is None
        assert len(run_cli_json("rounds", "list", *option)) == 7
        content += pipe.read()
    assert process.returncode == 0
    assert not (tmp_path / "-").exists()
    run_round(cluster, tokens)
    assert len(run_cli_json("rounds", "list", *option)) == 3
    (path := tmp_path / "backup.zip").write_bytes(content)
    assert "Missing" not in run_cli("restore", path, new_directory, "--nodes", 1).stdout
    assert_receipts_exist(load_cluster(new_directory), tokens, receipts)


async def test_a_terminated_backup_leaves_no_copy_of_the_secrets(start_cluster, tmp_path):
    local, directory = start_cluster(1), tmp_path / "backups"
    directory.mkdir()
    local.stop()
    arguments = "backup", directory / "backup.zip", "--cluster", local.directory
    with (
        # The command waits for this port's TLS handshake.
        socket.create_server((local.cluster.nodes[0].host, local.cluster.nodes[0].port)),
        subprocess.Popen([sys.executable, "-m", "protoblend.cli", *arguments]) as process,
    ):
        await wait_until(lambda: any(path.stat().st_size for path in directory.iterdir()))
        process.terminate()
    assert process.returncode == 130
    assert not list(directory.iterdir())


def test_restore_keeps_tokens_and_receipts_and_never_reuses_a_version(
    start_cluster, new_directory, tmp_path
):
    local = start_cluster(1, strategy="fedproto")
    cluster, path = local.cluster, tmp_path / "backup.zip"
    tokens = enroll_sites(cluster)
    receipts = send_uploads(cluster, tokens, sequence=0) + run_round(cluster, tokens)
    revoked_token = tokens["bus-5"]
    tokens |= run_cli_json("sites", "rotate", "bus-5", "--cluster", local.directory)
    run_cli("backup", path, "--cluster", local.directory)
    assert path.stat().st_mode & 0o777 == 0o600
    later_round = run_round(cluster, tokens)[0]["round"]

    assert "still listens" in run_cli("restore", path, new_directory, expected_status=1).stderr
    assert "not empty" in run_cli("restore", path, local.directory, expected_status=1).stderr
    local.stop()
    damaged = bytearray(path.read_bytes())
    damaged[damaged.rindex(b"PBU1") + 20] ^= 1
    (tmp_path / "damaged.zip").write_bytes(damaged)
    result = run_cli("restore", tmp_path / "damaged.zip", new_directory, expected_status=1)
    assert "not an intact backup" in result.stderr
    assert not new_directory.exists()

    run_cli("restore", path, new_directory, "--nodes", 3)
    restored = load_cluster(new_directory)
    assert restored.ca_path.read_bytes() == cluster.ca_path.read_bytes()
    assert call_node(restored, revoked_token, "GET", "/v1/rounds/current")[0] == 401
    assert run_cli_json("settings", "show", "--cluster", new_directory)["strategy"] == "fedproto"
    assert_cluster_continues(restored, tokens, receipts, later_round + 1)
    # A backup reads every record, so it fails if the restore left one out.
    assert (
        "2 closed rounds"
        in run_cli("backup", tmp_path / "2.zip", "--cluster", new_directory).stdout
    )


async def test_one_survivor_recovers_the_cluster_at_its_addresses(start_cluster, new_directory):
    local = start_cluster()
    cluster, option = local.cluster, ["--cluster", local.directory]
    tokens = enroll_sites(cluster)
    receipts = run_round(cluster, tokens)
    assert "has a quorum" in run_cli("recover", new_directory, *option, expected_status=1).stderr

    await wait_until(lambda: get_checkpoint_round(local.directory / "node3") == 2)
    for name in ("node1", "node2"):
        local.kill_node(name)
        shutil.rmtree(local.directory / name / "data")
    await wait_until(lambda: not run_cli_json("status", *option)["has_commit_log"])

    result = run_cli("recover", new_directory, *option, expected_status=1)
    assert "--trust-survivor-tokens" in result.stderr
    result = run_cli("recover", new_directory, *option, "--trust-survivor-tokens")
    assert "uploads of round 2 and later" in result.stdout
    recovered = load_cluster(new_directory)
    assert recovered.urls == cluster.urls
    assert recovered.config.cluster_id != cluster.config.cluster_id
    assert not any(node["ready"] for node in run_cli_json("status", *option)["nodes"])
    assert "another process" in run_cli("cluster", "up", local.directory, expected_status=1).stderr
    assert_cluster_continues(recovered, tokens, receipts, highest_old_round=2)


async def test_recovery_expires_a_round_whose_uploads_no_survivor_holds(
    start_cluster, new_directory
):
    local = start_cluster(1)
    tokens = enroll_sites(local.cluster)
    receipts = run_round(local.cluster, tokens)
    await wait_until(lambda: get_checkpoint_round(local.directory / "node1") == 2)
    local.stop()
    (local.directory / "node1/data" / SEGMENT_DIRECTORY / "1.uploads").write_bytes(b"damaged")

    output = run_cli("recover", new_directory, "--cluster", local.directory).stdout
    assert "Uploads of round 1 and earlier" in output
    rounds = run_cli_json("rounds", "list", "--cluster", new_directory)
    assert [row["state"] for row in rounds] == ["expired", "open"]
    assert_receipts_exist(load_cluster(new_directory), tokens, receipts)


def get_token_statuses(cluster, *tokens):
    return [call_node(cluster, token, "GET", "/v1/rounds/current")[0] for token in tokens]


@pytest.mark.parametrize(
    "source",
    [
        "disks",
        *(pytest.param(name, marks=pytest.mark.fault_matrix) for name in ("running", "directory")),
    ],
)
def test_restore_keeps_later_withdrawals(start_cluster, new_directory, tmp_path, source):
    local = start_cluster(3 if source == "disks" else 1)
    cluster, option, path = local.cluster, ["--cluster", local.directory], tmp_path / "backup.zip"
    tokens = enroll_sites(cluster)
    run_cli("backup", path, *option)
    new_token = run_cli_json("sites", "rotate", "bus-0", *option)["bus-0"]
    run_cli("secrets", "rotate", "admin", *option)
    if source == "directory":
        run_cli("sites", "revoke", "bus-1", *option)
    else:
        # The cluster directory does not learn of a call to the API.
        change = {"action": "revoke", "site_ids": ["bus-1"]}
        admin_token = load_cluster(local.directory).admin_token
        assert call_node(cluster, admin_token, "POST", "/v1/admin/sites", change)[0] == 200
    for name in local.node_names if source != "running" else ():
        local.kill_node(name)
    if source == "directory":
        shutil.rmtree(local.directory / "node1/data")
        # Without a disk, a revocation through the API would be missed.
        result = run_cli("restore", path, new_directory, "--nodes", 1, expected_status=1)
        assert "cannot find every revocation" in result.stderr

    flags = ["--trust-backup-tokens"] if source == "directory" else []
    run_cli("restore", path, new_directory, "--nodes", 1, *flags)
    restored = load_cluster(new_directory)
    withdrawn = [tokens["bus-0"], tokens["bus-1"], cluster.admin_token]
    assert get_token_statuses(restored, *withdrawn) == [401] * 3
    assert (
        get_token_statuses(restored, new_token, tokens["bus-2"], restored.admin_token) == [200] * 3
    )


@pytest.mark.fault_matrix
def test_restore_follows_a_restored_cluster_and_else_needs_trust(start_cluster, tmp_path):
    local = start_cluster(1)
    tokens, path = enroll_sites(local.cluster), tmp_path / "backup.zip"
    run_cli("backup", path, "--cluster", local.directory)
    local.stop()

    def restore(name, *options, revoked_site=None):
        run_cli("restore", path, tmp_path / name, *options)
        try:
            if revoked_site:
                run_cli("sites", "revoke", revoked_site, "--cluster", tmp_path / name)
            return get_token_statuses(load_cluster(tmp_path / name), tokens["bus-0"])
        finally:
            LocalCluster(tmp_path / name).stop()

    assert restore("second", revoked_site="bus-0") == [401]
    assert restore("third", "--cluster", local.directory) == [401]
    shutil.rmtree(local.directory / "node1/data")
    (local.directory / "cluster.toml").rename(tmp_path / "cluster.toml")
    result = run_cli("restore", path, tmp_path / "fourth", expected_status=1)
    (tmp_path / "cluster.toml").rename(local.directory / "cluster.toml")
    assert "--trust-backup-tokens" in result.stderr
    assert restore("fourth", "--cluster", tmp_path / "second") == [401]
    shutil.rmtree(tmp_path / "second")
    result = run_cli("restore", path, tmp_path / "fifth", expected_status=1)
    assert "--trust-backup-tokens" in result.stderr
    # The third cluster still holds the revocation.
    assert restore("fifth", "--trust-backup-tokens") == [401]


def test_restore_does_not_revive_a_token_that_was_revoked_over_http(
    start_cluster, new_directory, tmp_path
):
    local = start_cluster(1)
    cluster, option, path = local.cluster, ["--cluster", local.directory], tmp_path / "backup.zip"
    tokens = enroll_sites(cluster)
    run_cli("backup", path, *option)
    run_cli("sites", "revoke", "bus-2", *option)
    data_directory = local.directory / "node1/data"
    old_copy = copy_bundle(data_directory, tmp_path / "old-copy")
    change = {"action": "revoke", "site_ids": ["bus-1"]}
    assert call_node(cluster, cluster.admin_token, "POST", "/v1/admin/sites", change)[0] == 200
    assert "still listens" in run_cli("restore", path, new_directory, expected_status=1).stderr
    local.stop()

    def assert_refusal(*options):
        result = run_cli("restore", path, new_directory, *options, expected_status=1)
        assert "cannot find every revocation" in result.stderr

    checkpoint_paths = (data_directory / SEGMENT_DIRECTORY).glob("*.checkpoint")
    max(checkpoint_paths, key=lambda item: int(item.stem)).write_bytes(b"damaged")
    assert_refusal()
    shutil.rmtree(data_directory)
    assert_refusal(*option)
    old_copy.rename(data_directory)
    assert_refusal()
    run_cli("restore", path, new_directory, "--trust-backup-tokens")
    # The first attempt saved the registry of the running cluster.
    statuses = get_token_statuses(load_cluster(new_directory), tokens["bus-0"], tokens["bus-1"])
    assert statuses == [200, 401]


def test_restore_reads_the_directory_in_the_cluster_variable(
    start_cluster, new_directory, tmp_path
):
    local = start_cluster(1)
    tokens, path = enroll_sites(local.cluster), tmp_path / "backup.zip"
    run_cli("backup", path, "--cluster", local.directory)
    run_cli("sites", "revoke", "bus-0", "--cluster", local.directory)
    local.stop()
    moved_directory = shutil.copytree(local.directory, tmp_path / "moved")
    shutil.rmtree(local.directory / "node1/data")
    variables = os.environ | {"PROTOBLEND_CLUSTER": str(moved_directory)}
    assert "are current" in run_cli("restore", path, new_directory, env=variables).stdout
    statuses = get_token_statuses(load_cluster(new_directory), tokens["bus-0"], tokens["bus-1"])
    assert statuses == [401, 200]


def test_a_majority_of_disks_has_each_change_when_it_is_confirmed(start_cluster):
    local = start_cluster()
    cluster = local.cluster
    # With this many sites, the periodic checkpoints are seconds apart.
    site_ids = [f"bus-{index}" for index in range(20_000)]
    changes = [
        ("sites", {"action": "enroll", "site_ids": site_ids[start : start + 5000]})
        for start in range(0, len(site_ids), 5000)
    ]
    changes += [
        ("sites", {"action": action, "site_ids": ["room-1"]})
        for action in ("enroll", "exclude", "include")
    ]
    changes += [("operators", {"name": "ana", "role": "viewer"}), ("secrets/sites", None)]
    for revision, (path, body) in enumerate(changes, 1):
        assert call_node(cluster, cluster.admin_token, "POST", f"/v1/admin/{path}", body)[0] < 300
        states = [read_checkpoint(local.directory / name) for name in local.node_names]
        assert sum(state is not None and state.revision >= revision for state in states) >= 2


async def test_a_poll_for_a_round_that_a_restore_has_lost_ends_at_once(
    start_cluster, new_directory, tmp_path
):
    local = start_cluster(1)
    tokens, path = enroll_sites(local.cluster), tmp_path / "backup.zip"
    run_round(local.cluster, tokens)
    run_cli("backup", path, "--cluster", local.directory)
    async with AsyncSiteClient(
        "bus-0", tokens["bus-0"], local.cluster.urls, ca=local.cluster.ca_path, state_path=None
    ) as client:
        await client.send_upload(create_upload("test", [0], [30], [[1.0, 2.0]]))
        local.stop()
        run_cli("restore", path, new_directory)
        with pytest.raises(BlendExpiredError):
            await client.wait_for_blend(60)
    restored = load_cluster(new_directory)

    def poll_blend():
        return call_node(restored, tokens["bus-0"], "GET", "/v1/sites/bus-0/blend?after=1&wait=1")

    status, problem = poll_blend()
    assert (status, problem and problem["code"]) == (410, "blend_expired")
    send_uploads(restored, tokens)
    assert poll_blend()[0] == 204


async def test_a_poll_for_round_1_ends_at_once_if_a_restore_has_lost_it(
    start_cluster, new_directory, tmp_path
):
    local = start_cluster(1)
    tokens, path = enroll_sites(local.cluster), tmp_path / "backup.zip"
    run_cli("backup", path, "--cluster", local.directory)
    async with AsyncSiteClient(
        "bus-0", tokens["bus-0"], local.cluster.urls, ca=local.cluster.ca_path, state_path=None
    ) as client:
        receipt = await client.send_upload(create_upload("test", [0], [30], [[1.0, 2.0]]))
        assert receipt.round == 1
        local.stop()
        run_cli("restore", path, new_directory)
        assert (await client.get_current_round()).round > 1
        # A site of 0.3.1 sends the same poll as one that has never uploaded.
        request = tokens["bus-0"], "GET", "/v1/sites/bus-0/blend?after=0"
        assert call_until_answered(load_cluster(new_directory), *request)[0] == 204
        with pytest.raises(BlendExpiredError):
            await client.wait_for_blend(5)


def test_a_backup_leaves_out_what_only_a_stopped_aggregator_may_hold(
    start_cluster, new_directory, tmp_path
):
    local = start_cluster()
    tokens, path = enroll_sites(local.cluster), tmp_path / "backup.zip"
    run_round(local.cluster, tokens)
    receipts = run_round(local.cluster, tokens)
    local.kill_node("node3")
    for name in ("node1", "node2"):
        (local.directory / name / "data" / SEGMENT_DIRECTORY / "1.uploads").write_bytes(b"damaged")
    result = run_cli("backup", path, "--cluster", local.directory, expected_status=1)
    assert "in round 1" in result.stdout
    assert "make another backup" in result.stderr
    run_cli("restore", path, new_directory, "--nodes", 1)
    assert_receipts_exist(load_cluster(new_directory), tokens, receipts)
