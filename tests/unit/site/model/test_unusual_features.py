"""Sparse features and extreme values, in streams that are long enough for block means."""

import numpy as np
import pytest

from protoblend.site.encoder import convert_features, create_encoder
from protoblend.site.model import SiteModel

LABELS = np.repeat(range(6), 20)


class ArcsinhEncoder:
    """Validates its input, as `OnnxEncoder` does."""

    space, feature_count, dimension = "arcsinh", 16, 16

    def encode(self, features):
        return np.arcsinh(convert_features(features, self.feature_count), dtype=np.float64)


def draw_rows(rng, counts, feature_count):
    noise = rng.normal(size=(len(counts), feature_count)) * np.where(counts, 1, 0.15)[:, None]
    return np.outer(counts, np.linspace(0.5, 1, feature_count)) + noise


@pytest.mark.parametrize(("feature_count", "threshold"), [(16, 3), (16, 2.5), (64, 2), (64, 3)])
def test_steady_room_with_sparse_features_is_not_counted_as_empty(feature_count, threshold):
    rng, model = np.random.default_rng(0), SiteModel(create_encoder(feature_count))
    rows = draw_rows(rng, np.append(LABELS, [2] * 5000), feature_count)
    samples, history, rows = np.split(np.maximum(rows - threshold, 0), [len(LABELS), -300])
    model.add_samples(samples, LABELS)
    model.add_unlabelled_rows(history)
    counts = model.count_rows(rows).counts
    assert np.mean(counts == 0) < 0.05
    assert np.abs(counts - 2).mean() < 0.3


def test_largest_float32_does_not_stop_a_nonlinear_encoder():
    rng, model = np.random.default_rng(0), SiteModel(ArcsinhEncoder())
    model.add_samples(draw_rows(rng, LABELS, 16), LABELS)
    counts = rng.integers(6, size=50).repeat(100)
    rows = draw_rows(rng, counts, 16)
    rows[::7, 0] = np.finfo(np.float32).max
    assert np.abs(model.count_rows(rows).counts - counts)[rows[:, 0] < 100].mean() < 0.2


@pytest.mark.parametrize("count", [1, 2, 3])
def test_few_people_are_not_counted_as_empty_if_noise_grows_with_the_count(count):
    rng, model = np.random.default_rng(0), SiteModel(create_encoder(32))
    counts = np.append(np.repeat(range(21), 10), [count] * 5000)[:, None]
    rows = rng.normal(counts * rng.uniform(-1, 1, 32), 0.02 + np.sqrt(0.4 * counts))
    model.add_samples(rows[:210], counts[:210, 0])
    model.add_unlabelled_rows(rows[210:-300])
    assert np.abs(model.count_rows(rows[-300:]).counts - count).mean() < 0.15


def test_short_loop_of_rows_does_not_look_like_an_empty_room():
    rng, model = np.random.default_rng(0), SiteModel(create_encoder(16))
    model.add_samples(draw_rows(rng, LABELS, 16), LABELS)
    rows = draw_rows(rng, np.full(300, 3), 16)
    expected = model.predict_interval(rows)
    model.add_unlabelled_rows(np.tile(rows[:2], (2500, 1)))
    assert np.array_equal(model.predict_interval(rows), expected)
