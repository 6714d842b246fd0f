"""A site without a blend or a label of class 0, whose rows `find_empty_room` does not detect."""

import pytest

from protoblend.simulation.fleets.scenarios import GENERATORS, SCENARIOS
from tests.support.promises import BrokenPromiseError, check_promise
from tests.unit.site.model.test_wrong_counts import train_model


def count_empty_rows(generator, seed, site_index):
    """Return the counts and the lower bounds of the site's empty test rows."""
    site = GENERATORS[generator](SCENARIOS["mostly_empty"], seed, site_index)
    assert site.train.labels.min() >= 5
    model = train_model(site.train.features, site.train.labels)
    if site.history is not None:
        model.add_unlabelled_rows(site.history.features)
    counts, low, _ = model.count_rows(site.test.features)
    return counts[site.test.labels == 0], low[site.test.labels == 0]


@pytest.mark.parametrize(
    ("generator", "seed", "site_index"),
    [("motion", 402, 3), ("motion", 402, 134), ("motion", 402, 172), ("latent", 401, 43)],
)
def test_interval_of_an_undetected_empty_room_includes_zero(generator, seed, site_index):
    _, low = count_empty_rows(generator, seed, site_index)
    assert (low > 0).mean() < 0.2


@pytest.mark.xfail(
    reason="undetected_empty_room_counts_as_crowd: the rows are nearest to an occupied class",
    raises=BrokenPromiseError,
    strict=True,
)
@pytest.mark.parametrize("site_index", [3, 172])
def test_empty_room_is_not_counted_as_a_crowd_with_only_high_labels(site_index):
    counts, _ = count_empty_rows("motion", 402, site_index)
    with check_promise():
        assert counts.mean() < 1
