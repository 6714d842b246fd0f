"""A site without a blend or a label of class 0, whose rows `find_empty_room` does not detect."""

import pytest

from protoblend.simulation.fleets.scenarios import GENERATORS, SCENARIOS
from tests.support.promises import BrokenPromiseError, check_promise
from tests.unit.site.model.test_wrong_counts import train_model


@pytest.mark.xfail(
    reason="undetected_empty_room_counts_as_crowd: the rows are nearest to an occupied class",
    raises=BrokenPromiseError,
    strict=True,
)
@pytest.mark.parametrize("site_index", [3, 172])
def test_empty_room_is_not_counted_as_a_crowd_with_only_high_labels(site_index):
    site = GENERATORS["motion"](SCENARIOS["mostly_empty"], 402, site_index)
    assert site.train.labels.min() >= 5
    model = train_model(site.train.features, site.train.labels)
    model.add_unlabelled_rows(site.history.features)
    counts = model.count_rows(site.test.features).counts
    with check_promise():
        assert counts[site.test.labels == 0].mean() < 1
