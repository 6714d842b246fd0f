"""The list of suspect sites on a fleet with one labelling error."""

import msgspec
import numpy as np
import pytest

from protoblend.reporting.dashboard.site_checks import SuspectSites, measure_site
from protoblend.simulation.fleets.scenarios import GENERATORS, SCENARIOS
from tests.support.linear_sites import BUS_TAGS, create_cohort
from tests.support.promises import BrokenPromiseError, check_promise
from tests.unit.aggregation.fleets import compute_blends
from tests.unit.site.model.test_wrong_counts import train_model


def list_suspects(uploads):
    measures = list(map(measure_site, uploads.values(), compute_blends(uploads).values()))
    return SuspectSites(
        np.array(measures, np.float32), np.zeros(len(uploads), np.intp)
    ).rows.tolist()


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="suspect_list_misses_shifted_labels: the residual leaves out the offset that shifted "
    "labels cause",
)
def test_site_whose_labels_are_all_too_high_is_suspect():
    uploads = create_cohort("bus", range(20), range(8), BUS_TAGS, noise=0.5)
    assert list_suspects(uploads) == []
    uploads["bus-0"] = msgspec.structs.replace(uploads["bus-0"], classes=tuple(range(2, 10)))
    suspect_rows = list_suspects(uploads)
    with check_promise():
        assert suspect_rows == [0]


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="suspect_list_names_healthy_sites: some healthy sites have residuals past the limit",
)
def test_at_most_one_percent_of_healthy_sites_are_suspect():
    uploads = {}
    for index in range(150):
        site = GENERATORS["motion"](SCENARIOS["mixed_samples"], 2, index)
        model = train_model(site.train.features, site.train.labels)
        uploads[f"site-{index}"] = model.build_upload(site.tags)
    suspect_count = len(list_suspects(uploads))
    with check_promise():
        assert suspect_count <= 0.01 * len(uploads)
