"""State directories of 0.3.0 to 0.4.0, with recorded rows, several label files and a blend."""

import json
import shutil
import subprocess
import sys
from unittest.mock import ANY

import numpy as np
import pytest

from protoblend.site.state.store import SiteStore
from tests.support.agent_rows import draw_features, format_rows, parse_counts
from tests.support.cluster import run_cli, run_cli_json
from tests.support.released import create_released_environment

START = 1_790_002_800
# Twelve rows in each of six hours. The true count is the hour.
HOURS = np.repeat(np.arange(6), 12)
TIMES = START + 300 * np.arange(len(HOURS))
CALIBRATION_LABELS = np.repeat([8, 9], 6)
# The label of each hour after the released imports. `wrong.csv` covers an hour of `first.csv`.
HOUR_LABELS = {0: 0, 1: 7, 2: 2, 3: 3}
_WRITE_ENCODER = """
import numpy as np, protoblend, sys
protoblend.Encoder(np.eye(12) + 0.1, np.ones(12), "projection").save(sys.argv[1])
"""
_DESCRIBE_STATE = """
import json, protoblend, sys
from protoblend.site.state.store import SiteStore
encoder = protoblend.Encoder.load(sys.argv[1] + "/../encoder.npz")
with SiteStore(sys.argv[1]) as store:
    history, upload = store.row_history, store.model.build_upload()
    rows = [[time, row.tolist()] for time, row in history.read_rows(history.read_times())]
    print(json.dumps({
        "samples": [values.tolist() for values in store.model.get_samples()],
        "rows": rows,
        "blend": [store.blend.round, store.blend.classes, store.blend.get_prototypes().tolist()],
        "upload": [upload.space, upload.classes, upload.sample_counts],
        "prototypes": upload.prototypes.hex(),
        "names": store.settings.feature_names,
        "encoders": [store.encoder.space, encoder.space, encoder.encode([rows[0][1]]).tolist()],
    }))
"""


def import_file(directory, name, hour_labels, *options, environment=None):
    lines = [
        f"{START + 3600 * hour},{START + 3600 * (hour + 1)},{label}\n"
        for hour, label in hour_labels.items()
    ]
    (path := directory.parent / name).write_text("start,end,label\n" + "".join(lines))
    return run_cli("site", "label", path, "--state", directory, *options, env=environment).stdout


def describe_state(directory, environment=None):
    command = [sys.executable, "-c", _DESCRIBE_STATE, directory]
    return json.loads(subprocess.check_output(command, env=environment))


def read_hour_labels(directory):
    """Every row of an hour must be exactly one sample with the hour's label, or none."""
    with SiteStore(directory) as store:
        _, labels, times = store.model.get_samples()
    assert sorted(labels[times < START]) == CALIBRATION_LABELS.tolist()
    hours = (times - START) // 3600
    hour_labels = {hour: labels[hours == hour].tolist() for hour in range(6) if hour in hours}
    assert all(values == 12 * values[:1] for values in hour_labels.values())
    return {hour: values[0] for hour, values in hour_labels.items()}


@pytest.fixture(scope="module", params=["0.3.0", "0.3.1", "0.4.0"])
def version(request):
    return request.param


@pytest.fixture(scope="module", params=["float", "integer"])
def released(request, version, embedded_cluster, tmp_path_factory):
    """The state directory, and a function that counts with a copy of it."""
    cluster, root = embedded_cluster.cluster, tmp_path_factory.mktemp(request.param)
    environment = create_released_environment(version)
    site_id, *peer_ids = site_ids = [f"{request.param}-{version}-{index}" for index in range(3)]
    tokens = run_cli_json("sites", "enroll", "--cluster", cluster.directory, *site_ids)
    command = [sys.executable, "-c", _WRITE_ENCODER, root / "encoder.npz"]
    subprocess.run(command, env=environment, check=True)

    def format_input(counts, seed, labels=None, times=None):
        rows = draw_features(counts, seed)
        rows = (100 * rows).round() if request.param == "integer" else rows
        times = START - 1000 + np.arange(len(counts)) if times is None else times
        return format_rows(rows, labels, time=times)

    def run_agent(site_id, directory, text, environment=None):
        (root / "token").write_text(tokens[site_id])
        options = ["--site-id", site_id, "--token-file", root / "token", "--state", directory]
        options += ["--url", cluster.urls[0], "--ca", cluster.ca_path]
        options += ["--encoder", root / "encoder.npz"]
        return run_cli("site", "run", *options, input=text, env=environment).stdout

    directory = root / site_id
    text = format_input(CALIBRATION_LABELS, 0, CALIBRATION_LABELS)
    run_agent(site_id, directory, text + format_input(HOURS, 1, times=TIMES), environment)
    for name, hour_labels, *options in [
        ("first.csv", {0: 0, 1: 1}),
        ("second.csv", {2: 6, 3: 3, 4: 4}),
        ("second.csv", {2: 2, 3: 3}, "--replace"),
        ("wrong.csv", {1: 7}),
    ]:
        import_file(directory, name, hour_labels, *options, environment=environment)
    for seed, peer_id in enumerate(peer_ids, 2):
        run_agent(peer_id, root / peer_id, format_input(HOURS, seed, HOURS), environment)
    run_agent(site_id, directory, text, environment)
    run_cli("rounds", "close", "--cluster", cluster.directory)
    run_agent(site_id, directory, text, environment)
    return directory, lambda copy, counts: run_agent(site_id, copy, text + format_input(counts, 9))


@pytest.fixture
def directory(released):
    """A copy beside the label files, whose paths identify their labels."""
    copy = shutil.copytree(released[0], released[0].with_name("copy"))
    yield copy
    shutil.rmtree(copy)


def test_state_opens_whole(directory, version):
    expected = describe_state(directory, create_released_environment(version))
    assert (len(expected["samples"][1]), len(expected["rows"])) == (60, len(HOURS))
    assert expected["blend"][1]
    if version == "0.4.0":
        # Its mask had no secret.
        expected["prototypes"] = ANY
    for _ in range(2):
        assert describe_state(directory) == expected
        with SiteStore(directory) as store:
            store.save()
    assert read_hour_labels(directory) == HOUR_LABELS


def test_agent_counts_and_learns_no_row_again(released, directory):
    assert parse_counts(released[1](directory, [8, 9, 8])) == [8, 9, 8]
    assert read_hour_labels(directory) == HOUR_LABELS


def test_repeated_imports_change_nothing(directory):
    for name, hour_labels in [("second.csv", {2: 2, 3: 3}), ("wrong.csv", {1: 7})]:
        assert "0 samples changed" in import_file(directory, name, hour_labels)
    assert read_hour_labels(directory) == HOUR_LABELS


def test_each_file_still_corrects_its_own_labels(directory, version):
    import_file(directory, "second.csv", {3: 3, 4: 4}, "--replace")
    assert read_hour_labels(directory) == {0: 0, 1: 7, 3: 3, 4: 4}
    # Version 0.3.0 did not store the label that `first.csv` gave this hour.
    import_file(directory, "wrong.csv", {5: 5}, "--replace")
    restored = {} if version == "0.3.0" else {1: 1}
    assert read_hour_labels(directory) == {0: 0, 3: 3, 4: 4, 5: 5} | restored
    import_file(directory, "first.csv", {0: 0, 1: 1, 2: 2})
    assert read_hour_labels(directory) == {hour: hour for hour in range(6)}
