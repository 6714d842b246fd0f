"""The `motion` generator: a week of amplitude statistics, matched to recorded CSI.

Labels come from visits of consecutive rows, the site counts unlabelled rows every day, and its test
rows are from the eighth day.
"""

import dataclasses
from collections.abc import Iterable

import numpy as np

from protoblend.simulation.fleets.fleet import Samples, Scenario, SyntheticSite
from protoblend.simulation.fleets.motion_signal import MotionSignal
from protoblend.simulation.fleets.population import DAYS_PER_TIME_UNIT, SiteDesign, build_site

_VISIT_ROW_COUNT = 150
_UNLABELLED_ROWS_PER_DAY = 64
_DESIGN = SiteDesign(
    MotionSignal,
    capacities=(20, 20, 5, 10),
    # A count lasts about 8 rows at the default correlation.
    compute_label_persistence=lambda correlation: 0.82 + 0.18 * correlation,
)


def generate_site(scenario: Scenario, seed: int, site_index: int) -> SyntheticSite:
    """Return site `site_index` of the fleet that `scenario` and `seed` define."""
    site = build_site(_DESIGN, scenario, seed, site_index)
    day_times = np.arange(DAYS_PER_TIME_UNIT) / DAYS_PER_TIME_UNIT
    # The first visit is on the first day. The remaining labels are spread over later days.
    first_visit = site.train.select_rows(slice(_VISIT_ROW_COUNT))
    remaining_count = len(site.train.labels) - len(first_visit.labels)
    visit_count = min(-(-remaining_count // _VISIT_ROW_COUNT), len(day_times) - 1)
    later_visits = [
        site.draw_samples((remaining_count + index) // visit_count, day_times[1 + index])
        for index in range(visit_count)
    ]
    days = [site.draw_samples(_UNLABELLED_ROWS_PER_DAY, time) for time in day_times]
    return dataclasses.replace(
        site, train=_join_samples([first_visit, *later_visits]), history=_join_samples(days)
    )


def _join_samples(parts: Iterable[Samples]) -> Samples:
    columns = zip(*((part.features, part.labels, part.times) for part in parts), strict=True)
    return Samples(*map(np.concatenate, columns))
