"""An evaluated count depends on no later row, as on a device."""

from dataclasses import replace

import numpy as np

from protoblend.evaluation import SyntheticFleet, run_evaluation
from protoblend.evaluation.sources import MemoryFleet
from protoblend.simulation.fleets.fleet import Scenario
from protoblend.simulation.fleets.latent import generate_site


def remove_training_rows(site):
    return replace(
        site,
        train_features=site.train_features[:0],
        train_labels=site.train_labels[:0],
        train_times=None,
        unlabelled_features=site.test_features[:0],
    )


def test_count_of_a_new_site_depends_on_no_later_row():
    source = SyntheticFleet(generate_site, Scenario(40, test_sample_count=400))
    first, *others = map(source.load_site, range(40))
    first = remove_training_rows(first)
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


def test_untagged_site_without_earlier_rows_gets_a_blend_after_256_test_rows():
    source = SyntheticFleet(generate_site, Scenario(40, test_sample_count=600))
    sites = [replace(site, unlabelled_features=None) for site in map(source.load_site, range(40))]
    sites[0] = remove_training_rows(sites[0])

    def predict_counts(*sites):
        fleet = MemoryFleet(list(sites))
        return run_evaluation(fleet, ["peer"], process_count=1, use_tags=False).predictions["peer"]

    def move_rows_before_test(site):
        rows = site.test_features
        return replace(site, unlabelled_features=rows[:256], test_features=np.roll(rows, -256, 0))

    counts = predict_counts(*sites)[:600]
    assert not counts[:256].any()
    expected = predict_counts(*map(move_rows_before_test, sites))[: 600 - 256]
    assert expected.mean() > 1
    assert np.abs(counts[256:] - expected).mean() < 0.05

    features = sites[0].test_features.copy()
    features[300:] = sites[1].test_features[300:]
    changed = predict_counts(replace(sites[0], test_features=features), *sites[1:])
    assert (changed[:300] == counts[:300]).all()
