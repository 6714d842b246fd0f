"""A space falls back from 8-bit levels when they cannot resolve its distances."""

import numpy as np

from protoblend.aggregation import aggregate
from tests.unit.aggregation import reference
from tests.unit.aggregation.fleets import generate_fleet


def test_large_gap_between_cohorts_keeps_the_weights_of_the_reference():
    prototypes, sample_counts = generate_fleet(560, 32, cohort_count=1)
    prototypes[::2] += 50 * np.random.default_rng(1).normal(size=32)
    support = aggregate(prototypes, sample_counts).support
    _, expected, _ = reference.blend_peer(prototypes, sample_counts)
    assert np.median(np.abs(support - expected)[expected > 0] / expected[expected > 0]) < 0.02
