"""A device that a release set up keeps counting with its command line, on input that it guessed."""

import subprocess
import sys
import time

import numpy as np
import pytest

from protoblend.site.state.store import SiteStore
from tests.support.agent_rows import draw_features, format_rows, parse_counts
from tests.support.cluster import run_cli, run_cli_json
from tests.support.released import create_released_environment

LABELS, COUNTS = np.arange(40) % 4, [3, 0, 2, 1]


def format_input(counts, labels, start_index, *, has_text):
    indices = start_index + np.arange(len(counts))
    times = int(time.time()) - 3600 + 10 * indices
    columns = {"time": times, "id": indices % 2}
    if has_text:
        columns |= {"weather": len(counts) * ["dry"], "tick": indices, "timestamp": times}
        columns |= {"mac": [f"24:0a:{index % 2}" for index in indices]}
    return format_rows(draw_features(counts, seed=start_index), labels, **columns)


@pytest.mark.parametrize("version", ["0.1.0", "0.2.0", "0.3.0", "0.3.1"])
def test_device_keeps_counting(embedded_cluster, tmp_path, version):
    cluster, site_id, state = embedded_cluster.cluster, f"bus-{version}", tmp_path / "state"
    tokens = run_cli_json("sites", "enroll", "--cluster", cluster.directory, site_id)
    (tmp_path / "token").write_text(tokens[site_id])
    arguments = ["site", "run", "--site-id", site_id, "--url", cluster.urls[0], "--state", state]
    arguments += ["--ca", cluster.ca_path, "--token-file", tmp_path / "token"]
    # Version 0.1.0 took only numbers.
    has_text = version != "0.1.0"
    subprocess.run(
        [sys.executable, "-m", "protoblend.cli", *arguments],
        input=format_input(LABELS, LABELS, 0, has_text=has_text),
        text=True,
        env=create_released_environment(version),
        check=True,
    )
    for start_index in 100, 200:
        result = run_cli(
            *arguments, input=format_input(COUNTS, None, start_index, has_text=has_text)
        )
        assert parse_counts(result.stdout) == COUNTS
    with SiteStore(state) as store:
        assert len(store.model.get_samples()[1]) == len(LABELS)
        assert len(store.row_history.read_times()) == 2 * len(COUNTS)
