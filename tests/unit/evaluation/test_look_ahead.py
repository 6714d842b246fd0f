"""An evaluated count depends on no later row, as on a device."""

from dataclasses import replace

import numpy as np

from protoblend.evaluation import SyntheticFleet, run_evaluation
from protoblend.evaluation.sources import MemoryFleet
from protoblend.simulation.fleets.fleet import Scenario
from protoblend.simulation.fleets.latent import generate_site


def test_count_of_a_new_site_depends_on_no_later_row():
    source = SyntheticFleet(generate_site, Scenario(40, test_sample_count=400))
    first, *others = map(source.load_site, range(40))
    first = replace(
        first,
        train_features=first.train_features[:0],
        train_labels=first.train_labels[:0],
        train_times=None,
        unlabelled_features=first.test_features[:0],
    )
    features = first.test_features.copy()
    features[100:] = others[0].test_features[100:]
    original, changed = (
        run_evaluation(MemoryFleet([site, *others]), ["peer"], process_count=1).predictions["peer"]
        for site in (first, replace(first, test_features=features))
    )
    # Without a blend, the counts would be constant and trivially equal.
    assert np.ptp(original[:100]) > 0
    changed_count = np.count_nonzero(original[:100] != changed[:100])
    assert changed_count == 0
