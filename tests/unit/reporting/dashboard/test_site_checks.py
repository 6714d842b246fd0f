"""The list of suspect sites on a fleet with one labelling error."""

import msgspec
import numpy as np
import pytest

from protoblend.reporting.dashboard.site_checks import SuspectSites, measure_site
from protoblend.simulation.fleets.scenarios import GENERATORS, SCENARIOS
from tests.support.linear_sites import BUS_TAGS, create_cohort, create_linear_upload
from tests.unit.aggregation.fleets import compute_blends
from tests.unit.site.model.test_wrong_counts import train_model


def list_suspects(uploads):
    measures = list(map(measure_site, uploads.values(), compute_blends(uploads).values()))
    return SuspectSites(
        np.array(measures, np.float32), np.zeros(len(uploads), np.intp)
    ).rows.tolist()


def test_shifted_labels_give_the_upload_of_a_healthy_site_with_an_offset():
    """No check can list the first and not the second, so neither is listed."""
    healthy = create_linear_upload("bus", 0, range(8), BUS_TAGS, noise=0, has_mean=False)
    shifted = msgspec.structs.replace(healthy, classes=tuple(range(2, 10)))
    step = healthy.get_prototypes()[1]
    other = create_linear_upload("bus", 0, range(2, 10), BUS_TAGS, noise=0, has_mean=False)
    assert shifted.get_prototypes() == pytest.approx(other.get_prototypes() - 2 * step, abs=1e-5)
    uploads = create_cohort("bus", range(1, 20), range(8), BUS_TAGS, noise=0.5)
    assert list_suspects({"bus-0": shifted} | uploads) == []


@pytest.mark.parametrize(("log_deviation", "ratio"), [(0.1, 3), (0.5, 8), (3, 11)])
def test_limit_follows_the_spread_of_healthy_sites(log_deviation, ratio):
    measures = np.ones((1000, 4), np.float32)
    measures[:, 3] = np.random.default_rng(0).lognormal(0, log_deviation, 1000).clip(max=5)
    measures[0, 3] = ratio
    rows = SuspectSites(measures, np.zeros(1000, np.intp)).rows
    assert rows[0] == 0
    assert len(rows) <= 3


def test_at_most_one_percent_of_healthy_sites_are_suspect():
    uploads = {}
    for index in range(150):
        site = GENERATORS["motion"](SCENARIOS["mixed_samples"], 2, index)
        model = train_model(site.train.features, site.train.labels)
        uploads[f"site-{index}"] = model.build_upload(site.tags)
    suspect_count = len(list_suspects(uploads))
    assert suspect_count <= 0.01 * len(uploads)
