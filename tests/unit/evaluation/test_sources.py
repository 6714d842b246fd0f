import numpy as np
import pytest

from protoblend.evaluation import SyntheticFleet
from protoblend.simulation.fleets.fleet import Scenario
from protoblend.simulation.fleets.scenarios import GENERATORS


@pytest.mark.parametrize("generator_name", GENERATORS)
def test_true_means_resolve_the_step_between_adjacent_classes(generator_name):
    generator = GENERATORS[generator_name]
    means = SyntheticFleet(generator, Scenario()).load_site(0).compute_true_means()
    site = generator(Scenario(), 0, 0)
    lower, upper = (site.draw_features(np.full(20_000, c), 0.0).astype(float) for c in (10, 11))
    step_error = means[11] - means[10] - (upper.mean(axis=0) - lower.mean(axis=0))
    # Two independent means of 300 samples each would have this expected squared error.
    assert np.sum(step_error**2) < 2 * lower.var(axis=0).sum() / 300
