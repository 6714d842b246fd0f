"""What each released version stored opens whole, and its rounds give the same blends."""

import contextlib
import csv
import fcntl
import json
import shutil
import tarfile
import tempfile
from pathlib import Path

import numpy as np
import pytest

from protoblend import Encoder, Site, SiteModel, create_encoder
from protoblend.admin.exports import load_export
from protoblend.admin.provisioning.launcher import LocalCluster
from tests.compatibility import released_files
from tests.compatibility.released_files import AGENTS, FEATURE_COUNT, STRATEGIES
from tests.support.cluster import print_node_logs, run_cli, run_cli_json
from tests.support.operations import assert_receipts_exist, call_until_answered, run_round
from tests.support.released import RELEASED_COMMITS


@pytest.fixture(scope="module", params=RELEASED_COMMITS)
def version(request):
    return request.param


@pytest.fixture(scope="module")
def directory(version, tmp_path_factory):
    directory = tmp_path_factory.mktemp("released")
    # The clusters' ports are fixed, so concurrent test runs take turns.
    with Path(tempfile.gettempdir(), f"protoblend-{version}-ports").open("w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        with tarfile.open(released_files.get_archive_path(version)) as archive:
            archive.extractall(directory, filter="data")
        yield directory


@contextlib.contextmanager
def run_cluster(cluster_directory):
    # The archive outlives its node certificates.
    run_cli("certificates", "renew", "--files-only", "--cluster", cluster_directory)
    local = LocalCluster(cluster_directory)
    try:
        with local:
            yield local.cluster
    finally:
        print_node_logs(local)


@pytest.fixture(scope="module")
def embedded(directory):
    with run_cluster(directory / "embedded") as cluster:
        yield cluster


def read_record(directory, cluster_name):
    return json.loads((directory / f"{cluster_name}.json").read_text())


def assert_history_is_whole(cluster, record):
    tokens = record["tokens"]
    for node in cluster.nodes:
        assert_receipts_exist(cluster, tokens, record["receipts"], node.name)
    for site_id, token in record["refused_tokens"].items():
        assert call_until_answered(cluster, token, "GET", f"/v1/sites/{site_id}/blend")[0] == 401
    sites = run_cli_json("sites", "list", "--cluster", cluster.directory)
    excluded_sites = {site["site_id"] for site in sites if site["excluded"]}
    assert excluded_sites == {f"{strategy}-0" for strategy in STRATEGIES}
    settings = run_cli_json("settings", "show", "--cluster", cluster.directory)
    assert settings["strategy"] == STRATEGIES[-1]
    if operator_tokens := record.get("operator_tokens"):
        assert_operators_are_whole(cluster, operator_tokens, tokens)


def assert_operators_are_whole(cluster, operator_tokens, tokens):
    request = "POST", "/v1/admin/sites", {"site_ids": list(tokens)}
    assert call_until_answered(cluster, operator_tokens["ana"], *request) == (200, tokens)
    assert call_until_answered(cluster, operator_tokens["bo"], *request)[0] == 403
    entries = run_cli_json("audit", "--cluster", cluster.directory)
    assert ("sites revoke", "revoked") in [(entry["action"], entry["detail"]) for entry in entries]


def assert_disks_are_whole(cluster, record):
    assert_history_is_whole(cluster, record)
    assert_receipts_exist(cluster, record["tokens"], record["open_round_receipts"])
    for node in cluster.nodes:
        for site_id, blend in record["blends"].items():
            token, path = record["tokens"][site_id], f"/v1/sites/{site_id}/blend"
            assert call_until_answered(cluster, token, "GET", path, None, node.name) == (200, blend)
    # Close the round that the released version left open, which may be overdue.
    run_cli("rounds", "close", "--cluster", cluster.directory)
    run_round(cluster, record["tokens"])


def test_disks_of_three_nodes_open(directory):
    with run_cluster(directory / "replicated") as cluster:
        assert_disks_are_whole(cluster, read_record(directory, "replicated"))


def test_disk_of_one_node_opens(directory, embedded):
    assert_disks_are_whole(embedded, read_record(directory, "embedded"))


def test_backup_restores(directory):
    record, restored_directory = read_record(directory, "replicated"), directory / "restored"
    try:
        run_cli(
            "restore",
            directory / "backup.zip",
            restored_directory,
            "--nodes",
            1,
            "--cluster",
            directory / "replicated",
        )
        cluster = LocalCluster(restored_directory).cluster
        assert_history_is_whole(cluster, record)
        run_round(cluster, record["tokens"])
    finally:
        if restored_directory.exists():
            LocalCluster(restored_directory).stop()


@pytest.mark.parametrize("strategy", STRATEGIES)
def test_export_gives_the_same_blend_bytes(directory, strategy):
    path = directory / f"{strategy}.zip"
    assert load_export(path).manifest.record.strategy == strategy
    assert run_cli_json("rounds", "verify", path)["checked_site_count"] == 6


@pytest.mark.parametrize("release", list(RELEASED_COMMITS)[1:])
def test_round_of_agents_gives_the_same_blend_bytes(tmp_path, release):
    with tarfile.open(released_files.get_archive_path(release)) as archive:
        archive.extract("./agents.zip", tmp_path, filter="data")
    result = run_cli_json("rounds", "verify", tmp_path / "agents.zip")
    assert result["checked_site_count"] == len(AGENTS)


def test_encoder_opens(directory, version):
    encoder = Encoder.load(directory / "encoder.npz")
    features = released_files.generate_features([0, 3], seed=0)
    weights = np.random.default_rng(0).normal(size=(FEATURE_COUNT, 8))
    # From 0.3.0 on, a new encoder's space ends with the digest of its weights.
    assert encoder.space == "projection" + ("-1208aab9974f06ae" if version >= "0.3.0" else "")
    np.testing.assert_allclose(encoder.encode(features), features @ weights + 1, atol=1e-3)


def test_model_file_opens(directory, version):
    model = SiteModel.load(directory / ("sites/low" if version == "0.1.0" else "") / "model.npz")
    upload = model.build_upload()
    assert (upload.classes, upload.sample_counts) == ((0, 1, 2, 3, 4), (6,) * 5)
    assert model.predict(released_files.generate_features([0, 2, 4], seed=9)).tolist() == [0, 2, 4]


def test_site_opens_its_state(directory, embedded, tmp_path):
    state_directory = shutil.copytree(directory / "sites/high", tmp_path / "state")
    token = read_record(directory, "embedded")["agent_tokens"]["high"]
    options = {"ca": embedded.ca_path, "encoder": create_encoder(FEATURE_COUNT)}
    with Site("high", token, embedded.urls, state_directory=state_directory, **options) as site:
        assert site.last_blend.round == 1
        assert site.predict(released_files.generate_features([1, 5], seed=9)).tolist() == [1, 5]
        assert site.send_upload().site_id == "high"


@pytest.mark.parametrize("site_id", AGENTS)
def test_agent_counts_with_its_state(directory, embedded, tmp_path, site_id):
    state_directory = shutil.copytree(directory / "sites" / site_id, tmp_path / "state")
    encoder_path = AGENTS[site_id][1] and directory / AGENTS[site_id][1]
    counts = [0, 1, 2, 3, 4] * 2
    result = run_cli(
        *released_files.list_agent_arguments(embedded, site_id, state_directory, encoder_path),
        *("--token-file", write_token(directory, site_id, tmp_path)),
        input=released_files.format_rows(counts, seed=9, is_labelled=False),
    )
    assert [int(row["count"]) for row in csv.DictReader(result.stdout.splitlines())] == counts


def test_agent_does_not_learn_its_rows_again(directory, embedded, tmp_path):
    state_directory = shutil.copytree(directory / "sites/low", tmp_path / "state")
    run_cli(
        *released_files.list_agent_arguments(embedded, "low", state_directory),
        *("--token-file", write_token(directory, "low", tmp_path)),
        input=released_files.format_labelled_rows("low"),
    )
    run_cli("rounds", "close", "--cluster", embedded.directory)
    run_cli("rounds", "export", "--cluster", embedded.directory, "--output", tmp_path / "round.zip")
    assert load_export(tmp_path / "round.zip").uploads["low"].sample_counts == (6,) * 5


def write_token(directory, site_id, output_directory):
    path = output_directory / "token"
    path.write_text(read_record(directory, "embedded")["agent_tokens"][site_id])
    return path
