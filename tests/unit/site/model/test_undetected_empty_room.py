"""A site without a blend or a label of class 0, whose rows `find_empty_room` does not detect."""

import pytest

from protoblend.simulation.fleets.scenarios import GENERATORS, SCENARIOS
from tests.unit.site.model.test_wrong_counts import assert_marked, train_model


@pytest.mark.parametrize(
    ("generator", "seed", "site_index"),
    [("motion", 402, 3), ("motion", 402, 134), ("motion", 402, 172), ("latent", 401, 43)],
)
def test_undetected_empty_room_is_marked(generator, seed, site_index):
    site = GENERATORS[generator](SCENARIOS["mostly_empty"], seed, site_index)
    assert site.train.labels.min() >= 5
    model = train_model(site.train.features, site.train.labels)
    if site.history is not None:
        model.add_unlabelled_rows(site.history.features)
    assert_marked(model.count_rows(site.test.features), 0, site.test.labels == 0)
