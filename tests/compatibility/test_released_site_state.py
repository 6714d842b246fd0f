"""The agent on state directories that the released agent writes, intact and damaged."""

import shutil
import subprocess
import sys

import numpy as np
import pytest

from protoblend.site.state.store import SiteStore
from tests.support.agent_rows import FEATURE_COUNT, draw_features, format_rows, parse_counts
from tests.support.cluster import run_cli, run_cli_json
from tests.support.onnx_models import build_model
from tests.support.released import create_released_environment

# More than the released model keeps, so only `learned-rows.sqlite` knows the first ones.
LABELS = np.arange(2400) % 4
TRAINING_TEXT = format_rows(draw_features(LABELS, seed=0), LABELS)
COUNTS = [3, 0, 2, 1]
TEST_TEXT = format_rows(draw_features(COUNTS, seed=1))


@pytest.fixture(scope="module")
def arguments(embedded_cluster, tmp_path_factory):
    cluster, path = embedded_cluster.cluster, tmp_path_factory.mktemp("token") / "token"
    path.write_text(run_cli_json("sites", "enroll", "--cluster", cluster.directory, "bus")["bus"])
    options = ["--site-id", "bus", "--url", cluster.urls[0], "--ca", cluster.ca_path]
    return ["site", "run", *options, "--token-file", path, "--state"]


def run_released_agent(arguments, directory, text, *options, version="0.1.0"):
    command = [sys.executable, "-m", "protoblend.cli", *arguments, directory, *options]
    environment = create_released_environment(version)
    subprocess.run(command, input=text, text=True, env=environment, check=True)


@pytest.fixture(scope="module")
def released_directory(arguments, tmp_path_factory):
    run_released_agent(arguments, directory := tmp_path_factory.mktemp("state"), TRAINING_TEXT)
    return directory


@pytest.fixture
def directory(released_directory, tmp_path):
    return shutil.copytree(released_directory, tmp_path / "state")


def read_samples(directory):
    with SiteStore(directory) as store:
        return store.model.get_samples()[0]


def test_backup_has_every_sample_and_changes_no_file(directory, tmp_path):
    files = {path: path.read_bytes() for path in directory.iterdir()}
    run_cli("site", "backup", tmp_path / "backup", "--state", directory)
    assert {path: path.read_bytes() for path in directory.iterdir()} == files
    run_cli("site", "restore", tmp_path / "backup", "--state", tmp_path / "new")
    assert np.array_equal(read_samples(tmp_path / "new"), read_samples(directory))


def test_evicted_rows_are_not_learned_again(arguments, directory):
    expected = read_samples(directory)
    (directory / ".model.npz.k1ll3d_x").write_text("raw samples")
    for _ in range(2):
        run_cli(*arguments, directory, input="".join(TRAINING_TEXT.splitlines(True)[:100]))
    assert np.array_equal(read_samples(directory), expected)
    assert sorted(path.name for path in directory.iterdir()) == [
        *("client.sqlite.migrated-1", "learned-rows.sqlite.migrated-1", "lock"),
        *("model.npz.migrated-1", "state-a.log", "state-b.log"),
    ]


@pytest.mark.parametrize("name", ["client.sqlite", "learned-rows.sqlite", "model.npz"])
def test_zeroed_file_is_kept_and_counts_continue(arguments, directory, name):
    (directory / name).write_bytes(zeros := bytes((directory / name).stat().st_size))
    text = TRAINING_TEXT + TEST_TEXT if name == "model.npz" else TEST_TEXT
    assert parse_counts(run_cli(*arguments, directory, input=text).stdout) == COUNTS
    assert (directory / f"{name}.damaged-1").read_bytes() == zeros


def test_state_that_both_released_versions_wrote_keeps_its_digests(arguments, directory):
    run_released_agent(arguments, directory, TEST_TEXT, version="0.2.0")
    expected = read_samples(directory)
    text = "".join(TRAINING_TEXT.splitlines(True)[:100]) + TEST_TEXT
    assert parse_counts(run_cli(*arguments, directory, input=text).stdout) == COUNTS
    assert np.array_equal(read_samples(directory), expected)


def test_state_keeps_its_onnx_encoder(arguments, tmp_path):
    (path := tmp_path / "encoder.onnx").write_bytes(build_model())
    text = format_rows(5 + draw_features(LABELS[:40], seed=0), LABELS[:40])
    run_released_agent(arguments, tmp_path, text, "--encoder", path, version="0.2.0")
    with SiteStore(tmp_path) as store:
        expected = store.upload.space, store.upload.prototypes
    text = format_rows(5 + draw_features(COUNTS, seed=1))
    assert parse_counts(run_cli(*arguments, tmp_path, input=text).stdout) == COUNTS
    with SiteStore(tmp_path) as store:
        assert (store.upload.space, store.upload.prototypes) == expected


def test_labels_from_a_downgrade_are_merged(arguments, tmp_path):
    texts = [format_rows(draw_features(COUNTS, seed), COUNTS) for seed in (2, 3)]
    run_cli(*arguments, tmp_path, input=texts[0])
    run_released_agent(arguments, tmp_path, texts[1])
    assert len(read_samples(tmp_path)) == 8


def test_timestamp_that_was_learned_as_a_feature_is_removed(arguments, tmp_path):
    labels = LABELS[:40]
    text = format_rows(draw_features(labels, seed=0), labels, timestamp=range(40))
    run_released_agent(arguments, tmp_path, text)
    text = format_rows(draw_features(COUNTS, seed=1), timestamp=range(9000, 9004))
    assert parse_counts(run_cli(*arguments, tmp_path, input=text).stdout) == COUNTS
    assert read_samples(tmp_path).shape == (40, FEATURE_COUNT)
