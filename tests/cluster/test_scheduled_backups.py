"""`protoblend backup --without-secrets`, and the time of the last backup."""

import shutil
import time
import zipfile

from protoblend.config.cluster import load_cluster
from tests.support.api_client import ApiClient
from tests.support.cluster import run_cli
from tests.support.operations import assert_receipts_exist, enroll_sites, send_uploads


def get_backup_time(api):
    lines = api.send_request("GET", "/metrics").body.decode().splitlines()
    (line,) = (line for line in lines if line.startswith("protoblend_last_backup"))
    return float(line.split()[1])


def test_a_backup_without_secrets_needs_no_key_and_restores_with_the_cluster_directory(
    start_cluster, new_directory, tmp_path
):
    local, path = start_cluster(1), tmp_path / "backup.zip"
    api, tokens = ApiClient(local.cluster), enroll_sites(local.cluster)
    receipts = send_uploads(local.cluster, tokens)
    api.close_round()
    assert get_backup_time(api) == 0

    run_cli("backup", path, "--without-secrets", "--cluster", local.directory)
    with zipfile.ZipFile(path) as archive:
        content = b"".join(map(archive.read, archive.namelist()))
    assert b"PRIVATE KEY" not in content
    assert local.cluster.admin_token.encode() not in content

    (directory := tmp_path / "keyless").mkdir()
    for name in ("cluster.toml", "ca.pem", "admin.token"):
        shutil.copy(local.directory / name, directory)
    start_time = time.time()
    run_cli("backup", path := tmp_path / "keyless.zip", "--without-secrets", "--cluster", directory)
    assert start_time < get_backup_time(api) < time.time()

    local.stop()
    arguments = "restore", path, new_directory, "--nodes", 1
    result = run_cli(*arguments, "--trust-backup-tokens", expected_status=1)
    assert "ca.key is missing" in result.stderr
    run_cli(*arguments, "--cluster", local.directory)
    assert_receipts_exist(load_cluster(new_directory), tokens, receipts)
