"""Agents of version 0.3.1, upgraded agents and new ones share through three nodes."""

import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from protoblend import Encoder
from protoblend.site.state.store import SiteStore
from tests.support.agent_rows import FEATURE_COUNT, draw_features, format_rows, parse_counts
from tests.support.cluster import run_cli, run_cli_json
from tests.support.released import create_released_environment

LABELS = np.repeat(np.arange(5), 30)
COUNTS = np.repeat([0, 3, 1, 4, 2], 4).tolist()
ORDER = np.random.default_rng(0).permutation(FEATURE_COUNT)
SAVE_ENCODER = """
import sys, numpy, protoblend
protoblend.Encoder(2 * numpy.eye(12), space="v1").save(sys.argv[1])
"""


@pytest.mark.parametrize("kind", ["default", "named"])
def test_sites_share_exactly_where_their_embeddings_mean_the_same(
    three_node_cluster, tmp_path, kind
):
    cluster, released = three_node_cluster.cluster, create_released_environment("0.3.1")
    names = ["donor-1", "donor-2", "old", "upgraded", "new", "reordered", "different"]
    site_ids = [f"{kind}-{name}" for name in names]
    tokens = run_cli_json("sites", "enroll", "--cluster", cluster.directory, *site_ids)
    subprocess.run([sys.executable, "-c", SAVE_ENCODER, tmp_path / "v1"], env=released, check=True)
    Encoder(np.eye(12)[::-1], space="v1").save(tmp_path / "retrained")

    def run_agent(name, environment=None):
        labels = LABELS if name.startswith("donor") else None
        features = draw_features(COUNTS if labels is None else labels, names.index(name))
        text = format_rows(features, labels, order=ORDER[::-1] if name == "reordered" else ORDER)
        (token_path := tmp_path / f"{name}.token").write_text(tokens[f"{kind}-{name}"])
        options = ["--site-id", f"{kind}-{name}", "--token-file", token_path]
        options += ["--url", cluster.urls[names.index(name) % 3], "--ca", cluster.ca_path]
        if kind == "named":
            options += ["--encoder", tmp_path / ("retrained" if name == "different" else "v1")]
        elif name == "different":
            text = text.replace("f", "g")
        options += ["--state", tmp_path / name, "--tag", "room_type=bus"]
        return parse_counts(run_cli("site", "run", *options, input=text, env=environment).stdout)

    def run_agents(names, released_names):
        with ThreadPoolExecutor() as pool:
            environments = (released if name in released_names else None for name in names)
            return dict(zip(names, pool.map(run_agent, names, environments), strict=True))

    run_agents(names[:4], names[:4])
    run_cli("rounds", "close", "--cluster", cluster.directory)
    assert run_agent("upgraded", released) == COUNTS
    with SiteStore(tmp_path / "donor-1") as donor, SiteStore(tmp_path / "upgraded") as upgraded:
        assert np.array_equal(donor.model.get_samples()[0], draw_features(LABELS, 0)[:, ORDER])
        assert donor.upload.sample_counts == 5 * (30,)
        assert upgraded.blend.classes == (0, 1, 2, 3, 4)
        assert upgraded.model.can_predict

    # First the new sites learn from old donors, and then the old site from upgraded ones.
    run_agent("upgraded")
    for released_names in names[:3], ["old"]:
        # Without its state, the site counts with the next blend alone.
        (tmp_path / "old").rename(tmp_path / f"old-{len(released_names)}")
        run_agents(names, released_names)
        run_cli("rounds", "close", "--cluster", cluster.directory)
        expected = dict.fromkeys(names[2:], COUNTS) | {"different": len(COUNTS) * [None]}
        assert run_agents(names[2:], released_names) == expected
