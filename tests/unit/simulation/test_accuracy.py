"""The site model and the kernel together, on the generator that matches recorded CSI."""

import dataclasses

import numpy as np
import pytest

from benchmarks.accuracy.targets import MAX_WRONG_TAG_RATIO
from protoblend.evaluation import SyntheticFleet
from protoblend.evaluation.label_curve import limit_labels
from protoblend.evaluation.runner import FleetEvaluator
from protoblend.simulation.fleets.fleet import HARDWARE_KINDS, ROOM_TYPES, Scenario
from protoblend.simulation.fleets.scenarios import GENERATORS

FLEET = SyntheticFleet(GENERATORS["motion"], Scenario(100, (150, 150), test_sample_count=200), 7)
TARGETS = {index: FLEET.load_site(index) for index in range(12)}


@pytest.fixture(scope="module")
def evaluator():
    return FleetEvaluator(FLEET, process_count=1)


def limit_targets(label_count):
    return {index: limit_labels(site, label_count, index) for index, site in TARGETS.items()}


@pytest.mark.parametrize(("label_count", "max_ratio"), [(0, 0.85), (10, 1.0)])
def test_sharing_beats_every_local_counter_with_few_labels(evaluator, label_count, max_ratio):
    methods = ["peer", "constant", "ridge", "none"]
    peer, *baselines = evaluator.sum_errors(methods, limit_targets(label_count))
    assert peer < max_ratio * min(baselines)


def test_site_without_labels_finds_its_peers_despite_wrong_tags(evaluator):
    def replace_tags(site):
        tags = {
            name: values[values.index(site.tags[name]) - 1]
            for name, values in (("room_type", ROOM_TYPES), ("hardware", HARDWARE_KINDS))
        }
        return dataclasses.replace(site, tags=tags)

    sites = limit_targets(0)
    right = evaluator.sum_errors(["peer"], sites)
    wrong = evaluator.sum_errors(["peer"], {i: replace_tags(site) for i, site in sites.items()})
    assert wrong < MAX_WRONG_TAG_RATIO * right


def test_gain_change_of_2_db_raises_the_error_by_under_a_quarter(evaluator):
    sites = limit_targets(30)
    amplified = {
        index: dataclasses.replace(site, test_features=np.float32(1.26) * site.test_features)
        for index, site in sites.items()
    }
    assert evaluator.sum_errors(["peer"], amplified) < 1.25 * evaluator.sum_errors(["peer"], sites)
