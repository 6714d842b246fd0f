"""Drift since the labels, and errors that all samples of a recording share."""

import itertools

import numpy as np
import pytest

from protoblend import SiteModel, create_encoder
from protoblend.simulation.fleets.scenarios import GENERATORS, SCENARIOS
from protoblend.site.model.adaptation.drift import add_drift, estimate_drift
from protoblend.site.model.fit.features import FeatureScaler
from protoblend.site.model.fit.metric import Scatter
from protoblend.site.model.fit.sample_statistics import SampleSet
from protoblend.site.model.parameters import Parameters


def compute_mae(samples, labels, rows, counts, **parameters):
    model = SiteModel(create_encoder(rows.shape[1]), parameters=Parameters(**parameters))
    model.add_samples(samples, labels)
    model.add_unlabelled_rows(rows)
    return np.abs(model.estimate_counts(rows).counts - counts).mean()


def test_drift_is_relative_to_the_noise_and_leaves_out_the_gain():
    scatter = Scatter(np.diag(np.float32([100, 400, 100, 0])), 100)
    offsets, gains = np.array([[3.0, 2, 5, 0], [-3, 2, 5, 0]]), np.array([[0.0, 0, 1, 0]])
    variances = estimate_drift(scatter, offsets, gains)
    np.testing.assert_allclose(variances, [9, 1, 0, 0], atol=1e-3)
    expected = np.diag([1000, 800, 100, 0])
    np.testing.assert_allclose(add_drift(scatter, variances).matrix, expected, atol=0.1)


def test_features_that_have_drifted_get_less_weight():
    """A quarter of the features drift, partly along the curve."""
    maes = np.zeros(2)
    for rng in map(np.random.default_rng, range(8)):
        step, labels = rng.normal(0, 0.4, 24), np.arange(11).repeat(10)
        offset = np.append(rng.normal(0, 3, 6), np.zeros(18))
        counts = rng.integers(4, 7, 32).repeat(16)
        samples, rows = rng.normal(np.outer(labels, step)), rng.normal(np.outer(counts, step))
        for index, weight in enumerate([Parameters().drift_weight, 0]):
            maes[index] += compute_mae(samples, labels, rows + offset, counts, drift_weight=weight)
    assert maes[0] < 0.8 * maes[1]


@pytest.mark.parametrize("correlation", [0, 0.8])
def test_autocorrelation_of_the_samples_is_measured(correlation):
    rows, labels = np.random.default_rng(0).normal(size=(600, 8)), np.arange(1, 4).repeat(200)
    for previous, row in itertools.pairwise(rows):
        row += correlation * previous
    scaler = FeatureScaler(np.ones(8, bool), False, np.zeros(8), np.ones(8))
    summary = SampleSet(rows + labels[:, None], np.arange(600), labels).summarize(scaler)
    assert summary.autocorrelation == pytest.approx(correlation, abs=0.05)


def test_error_that_a_recordings_samples_share_is_not_taken_for_the_curve():
    maes, labels, counts = np.zeros(2), np.arange(6).repeat(20), np.arange(6).repeat(64)
    for rng in map(np.random.default_rng, range(8)):
        step, noise = rng.normal(0, 0.4, 24), rng.normal(0, 0.6, (len(labels), 24))
        for previous, row in itertools.pairwise(noise):
            row += 0.8 * previous
        samples = np.outer(labels, step) + noise + rng.normal(0, 0.5, (6, 24))[labels]
        data = samples, labels, rng.normal(np.outer(counts, step)), counts
        maes += compute_mae(*data), compute_mae(*data, session_variance=0)
    assert maes[0] < 0.97 * maes[1]


def test_weak_curve_is_not_flattened():
    maes = np.zeros(2)
    for site in (GENERATORS["motion"](SCENARIOS["few_samples"], 7, index) for index in range(24)):
        data = site.train.features, site.train.labels, site.test.features, site.test.labels
        maes += compute_mae(*data), compute_mae(*data, min_slope_share=-np.inf)
    assert maes[0] < 0.99 * maes[1]
