"""Unchanged uploads through damage, retention, export, backup and restore."""

from protoblend.config.cluster import load_cluster
from tests.support.cluster import run_cli, run_cli_json, wait_until
from tests.support.operations import assert_receipts_exist, enroll_sites, run_round


async def test_a_lost_payload_costs_no_later_round(start_cluster):
    local = start_cluster(1)
    segments, tokens = local.directory / "node1/data/segments", enroll_sites(local.cluster)
    for _ in range(2):
        run_round(local.cluster, tokens, is_unchanged=True)
    assert [path.name for path in segments.glob("*.uploads")] == ["1.uploads"]
    local.stop()
    (segments / "1.uploads").write_bytes((segments / "1.uploads").read_bytes()[:-1])
    local.start()
    local.wait_until_ready()
    run_round(local.cluster, tokens, is_unchanged=True)
    # The site has sent the payload again, which repairs the earlier rounds too.
    for number in (3, 2):
        run_cli("rounds", "verify", "--cluster", local.directory, "--round", number)


async def test_a_backup_and_an_export_hold_the_payloads_of_expired_rounds(
    start_cluster, new_directory, tmp_path
):
    local = start_cluster(1, upload_retention_rounds=2, receipt_retention_rounds=2)
    option, tokens = ["--cluster", local.directory], enroll_sites(local.cluster, 130)
    for _ in range(3):
        receipts = run_round(local.cluster, tokens, is_unchanged=True)
    segments = local.directory / "node1/data/segments"
    await wait_until((segments / "3.manifest").exists)
    assert {path.name for path in segments.iterdir()} >= {"1.uploads", "1.manifest-copy"}
    run_cli("backup", tmp_path / "backup.zip", *option)
    run_cli("rounds", "export", "--output", tmp_path / "round.zip", *option)
    local.stop()

    assert run_cli_json("rounds", "verify", tmp_path / "round.zip")["site_count"] == len(tokens)
    run_cli("restore", tmp_path / "backup.zip", new_directory)
    assert_receipts_exist(restored := load_cluster(new_directory), tokens, receipts)
    for number in (2, 3):
        run_cli("rounds", "verify", "--cluster", new_directory, "--round", number)
    run_round(restored, tokens, is_unchanged=True)
