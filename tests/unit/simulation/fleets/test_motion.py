from collections import Counter

import numpy as np
import pytest

from benchmarks.accuracy.signal_statistics import measure_generator
from protoblend.simulation.fleets.scenarios import GENERATORS, SCENARIOS

generate_site = GENERATORS["motion"]

# The range of the two recorded rooms, from `python -m benchmarks.accuracy.signal_statistics`.
RECORDED_RANGES = {
    "site offset": (1.91, 2.23),
    "cosine of count curves": (0.55, 0.72),
    "day offset": (0.24, 0.64),
    "class offset within a day": (0.17, 0.27),
    "step from 0 to 1": (0.71, 0.78),
    "step from 3 to 4": (0.23, 0.29),
    "noise correlation": (0.65, 0.77),
    "share of the first component": (0.48, 0.51),
    "empty room's noise ratio": (0.20, 0.26),
}


def test_statistics_are_within_a_quarter_of_the_recorded_range():
    statistics = measure_generator(generate_site, site_count=120, seed=1)
    assert statistics.keys() == RECORDED_RANGES.keys()
    for name, (low, high) in RECORDED_RANGES.items():
        assert 0.75 * low < statistics[name] < 1.25 * high, name


def test_deployment_has_scarce_labels_and_some_wrong_tags():
    sites = [generate_site(SCENARIOS["deployment"], 0, index) for index in range(200)]
    kinds = Counter(
        "none" if not len(labels) else "many" if len(labels) > 30 else "few" if labels.any() else 0
        for labels in (site.train.labels for site in sites)
    )
    assert kinds["none"] == 100
    assert all(20 <= kinds[kind] <= 50 for kind in (0, "few", "many"))
    assert sum(site.tags["room_type"] != site.room_type for site in sites) == 20
    assert max(site.test.labels.max() for site in sites if site.room_type == "hotel_room") == 5


def test_rows_are_in_time_order_and_the_test_day_is_the_last():
    site = generate_site(SCENARIOS["many_samples"], 0, 0)
    assert set(site.history.times // 86400) == set(range(7))
    assert set(site.test.times // 86400) == {7}
    assert 1 < len(set(site.train.times // 86400)) <= 7
    for samples in (site.train, site.history, site.test):
        assert (np.diff(samples.times) > 0).all()
    assert len(site.test.labels) / np.count_nonzero(np.diff(site.test.labels)) == pytest.approx(
        9, abs=3
    )
