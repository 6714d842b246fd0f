import numpy as np
import pytest

from protoblend.simulation.fleets.scenarios import (
    GENERATORS,
    SCENARIOS,
    get_generator,
    get_scenario,
)


@pytest.mark.parametrize("generator_name", GENERATORS)
def test_generator_produces_every_scenario(generator_name):
    for name in SCENARIOS:
        scenario = get_scenario(name, site_count=5)
        site = get_generator(generator_name)(scenario, 0, 4)
        assert len(site.test.labels) == scenario.test_sample_count >= 300
        assert np.isfinite(site.train.features).all()


@pytest.mark.parametrize(("lookup", "choice"), [(get_generator, "latent"), (get_scenario, "night")])
def test_unknown_name_lists_the_choices(lookup, choice):
    with pytest.raises(ValueError, match=f"'missing'; expected one of .*{choice}"):
        lookup("missing")
