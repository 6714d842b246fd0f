"""Agents of version 0.2.0, upgraded agents and new ones share through three nodes."""

import shutil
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
    cluster, released = three_node_cluster.cluster, create_released_environment("0.2.0")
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
        run_agents(names, released_names)
        run_cli("rounds", "close", "--cluster", cluster.directory)
        (tmp_path / "old").rename(tmp_path / f"old-{len(released_names)}")
        expected = dict.fromkeys(names[2:], COUNTS) | {"different": len(COUNTS) * [None]}
        assert run_agents(names[2:], released_names) == expected


@pytest.mark.parametrize("kind", ["order", "names"])
def test_cohort_that_differs_from_the_first_site_keeps_its_peers(
    three_node_cluster, tmp_path, kind
):
    cluster, released = three_node_cluster.cluster, create_released_environment("0.2.0")
    names = ["first", "donor-1", "donor-2", "old", "upgraded", "new"]
    site_ids = [f"{kind}-{name}" for name in names]
    tokens = run_cli_json("sites", "enroll", "--cluster", cluster.directory, *site_ids)
    feature_count = 13 if kind == "order" else 14
    # Enough rows for an unlabelled mean.
    counts = 30 * COUNTS

    def run_agent(name, environment):
        labels = LABELS if name.startswith("donor") else None
        rows = draw_features(counts if labels is None else labels, names.index(name), feature_count)
        step = -1 if name == "first" and kind == "order" else 1
        text = format_rows(rows, labels, order=range(feature_count)[::step])
        text = text.replace("f", "g") if name == "first" and kind == "names" else text
        (token_path := tmp_path / f"{name}.token").write_text(tokens[f"{kind}-{name}"])
        options = ["--site-id", f"{kind}-{name}", "--token-file", token_path]
        options += ["--url", cluster.urls[names.index(name) % 3], "--ca", cluster.ca_path]
        room_type = "bus" if name == "first" else "shop"
        options += ["--state", tmp_path / name, "--tag", f"room_type={room_type}"]
        return parse_counts(run_cli("site", "run", *options, input=text, env=environment).stdout)

    def run_round(names, released_names):
        with ThreadPoolExecutor() as pool:
            environments = (released if name in released_names else None for name in names)
            results = dict(zip(names, pool.map(run_agent, names, environments), strict=True))
        run_cli("rounds", "close", "--cluster", cluster.directory)
        return results

    def assert_counts(*results):
        # A row without a count is NaN.
        assert (np.abs(np.array(results, float) - counts).mean(axis=1) < 0.3).all()

    def read_plan(name):
        with SiteStore(tmp_path / name) as store:
            assert name.startswith("donor") or store.blend.classes == (0, 1, 2, 3, 4)
            return store.settings.applied_plan[0]

    run_round(names[:5], names[1:])
    for released_names in names[1:4], ["old"], ["old"]:
        results = run_round(names[1:5], released_names)
        assert_counts(results["old"], results["upgraded"])
        legacy_plan = read_plan("upgraded")
        # Without its state, the site counts with the latest blend alone.
        shutil.rmtree(tmp_path / "old")

    # Once all are upgraded, they follow the definition together, and never stop counting.
    for _ in range(3):
        results = run_round(names[1:], [])
        assert_counts(results["upgraded"])
    assert_counts(results["new"])
    assert read_plan("upgraded") == read_plan("donor-1") == read_plan("new") != legacy_plan
