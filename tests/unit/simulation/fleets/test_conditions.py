import numpy as np
import pytest

from protoblend.simulation.fleets.scenarios import GENERATORS, SCENARIOS


@pytest.mark.parametrize("generator", GENERATORS.values(), ids=GENERATORS)
def test_gain_change_scales_only_the_test_rows(generator):
    gains = set()
    for index in range(6):
        before, after = (generator(SCENARIOS[n], 0, index) for n in ("standard", "gain_change"))
        np.testing.assert_array_equal(after.train.features, before.train.features)
        gains.update(np.round(20 * np.log10(after.test.features / before.test.features), 3).flat)
    assert gains == {-2, 2}


@pytest.mark.parametrize("generator", GENERATORS.values(), ids=GENERATORS)
def test_mostly_empty_room_is_never_labelled(generator):
    site = generator(SCENARIOS["mostly_empty"], 0, 1)
    assert site.train.labels.all()
    assert 0.88 < np.mean(site.test.labels == 0) < 1
    empty, full = (site.draw_features(np.full(200, count), 1.0).mean(axis=0) for count in (0, 5))
    mean = site.test.features[site.test.labels == 0].mean(axis=0)
    assert np.linalg.norm(mean - empty) < 0.3 * np.linalg.norm(mean - full)
