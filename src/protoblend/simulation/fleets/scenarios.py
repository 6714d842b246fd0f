"""The fixed evaluation scenarios, and the generators that produce them.

Each scenario but `deployment` departs from `standard` in one respect. All have skewed classes and
signals that saturate at high counts.
"""

from collections.abc import Mapping
from dataclasses import replace

from protoblend.simulation.fleets import latent, motion, multipath
from protoblend.simulation.fleets.conditions import add_conditions
from protoblend.simulation.fleets.fleet import Scenario, SiteGenerator

# The fleet of `demo`, `simulate` and `evaluate`.
DEFAULT_GENERATOR = "motion"
DEFAULT_SCENARIO = "deployment"

GENERATORS: Mapping[str, SiteGenerator] = {
    "motion": add_conditions(motion.generate_site),
    "latent": add_conditions(latent.generate_site),
    "multipath": add_conditions(multipath.generate_site),
}

SCENARIOS: Mapping[str, Scenario] = {
    # Half of the sites have no labels, 15% only an empty room, 20% one short visit, 15% hundreds.
    "deployment": Scenario(
        train_sample_range=(150, 600),
        unlabelled_fraction=0.5,
        empty_only_fraction=0.3,
        short_visit_fraction=0.4,
        wrong_tag_fraction=0.1,
    ),
    "standard": Scenario(),
    "few_samples": Scenario(train_sample_range=(20, 40)),
    "many_samples": Scenario(train_sample_range=(200, 2000)),
    "mixed_samples": Scenario(train_sample_range=(20, 2000)),
    "correlated": Scenario(time_correlation=0.8),
    "drift": Scenario(drift=0.7),
    "uneven": Scenario(structure="uneven", unique_fraction=0.05),
    "continuous": Scenario(structure="continuous"),
    "night": Scenario(structure="night"),
    # 200 labelled sites, as in `standard`.
    "installation": Scenario(site_count=1000, unlabelled_fraction=0.8),
    "wrong_tags": Scenario(wrong_tag_fraction=0.3),
    "gain_change": Scenario(gain_change_db=2.0),
    "mostly_empty": Scenario(added_empty_fraction=0.9),
    "faulty": Scenario(faulty_fraction=0.1),
    "six_sites": Scenario(site_count=6),
    "large": Scenario(site_count=4000),
}


def get_generator(name: str) -> SiteGenerator:
    """Return the generator called `name`. Raises `ValueError` if there is none."""
    if name not in GENERATORS:
        raise ValueError(f"generator is {name!r}; expected one of {', '.join(GENERATORS)}")
    return GENERATORS[name]


def get_scenario(name: str, site_count: int | None = None) -> Scenario:
    """Return the scenario called `name`, resized if `site_count` is given."""
    if name not in SCENARIOS:
        raise ValueError(f"scenario is {name!r}; expected one of {', '.join(SCENARIOS)}")
    scenario = SCENARIOS[name]
    return scenario if site_count is None else replace(scenario, site_count=site_count)
