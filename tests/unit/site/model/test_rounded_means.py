"""A prototype of repeated rows is near its class's mean, and no difference reveals a row."""

import numpy as np
import pytest

from protoblend import SiteModel, create_encoder
from protoblend.site.model import samples


class SquareEncoder:
    space = "squares"

    def __init__(self, feature_count):
        self.feature_count = self.dimension = feature_count

    def encode(self, features):
        return np.square(features, dtype=np.float64)


@pytest.mark.parametrize("seed", range(24))
def test_every_class_has_an_unbiased_prototype(monkeypatch, seed):
    monkeypatch.setattr(samples, "WINDOW_SIZE", 900)
    random, feature_count = np.random.default_rng(seed), 1 + seed % 8
    encoder = [create_encoder, SquareEncoder, lambda count: create_encoder(count, 1)][seed % 3]
    model, labels = SiteModel(encoder(feature_count)), np.arange(3000) // 25 % 3
    means = -60 - 4.3 * np.arange(feature_count) - random.uniform(0.3, 2) * labels[:, None]
    model.add_samples(random.normal(means, 0.7).round(), labels, np.arange(3000))
    upload, (features, labels, _) = model.build_upload(), model.get_samples()
    assert upload.classes == (0, 1, 2)
    for label, prototype in enumerate(upload.get_prototypes()):
        embeddings = model.encoder.encode(features[labels == label])
        assert (abs(prototype - embeddings.mean(axis=0)) < 0.2 * embeddings.std(axis=0)).all()


@pytest.mark.parametrize("seed", range(1, 6))
def test_repeats_of_four_rows_leave_their_prototype(monkeypatch, seed):
    monkeypatch.setattr(samples, "WINDOW_SIZE", 200)
    random, model = np.random.default_rng(seed), SiteModel(create_encoder(4))
    means = np.array([-59.5, -63.5, -68, -72])
    rows = random.normal(means, np.repeat([1.5, 0.1], [120, 2000])[:, None]).round()
    model.add_samples(rows, len(rows) * [0], np.arange(len(rows)))
    (prototype,) = model.build_upload().get_prototypes()
    assert np.allclose(prototype, means, atol=0.2)


@pytest.mark.parametrize("repeat_count", [1, 3, 9])
@pytest.mark.parametrize("seed", range(3))
def test_difference_of_uploads_reveals_no_repeated_reading(seed, repeat_count):
    random, model = np.random.default_rng(seed), SiteModel(create_encoder(4))
    values = random.normal(-60 - 9 * np.arange(4), 2, (9, 4)).round()
    previous_sum, errors = np.zeros(4), []
    for index, reading in enumerate(values[random.integers(9, size=60)]):
        times = repeat_count * index + np.arange(repeat_count)
        model.add_samples(repeat_count * [reading], repeat_count * [0], times)
        for prototype in model.build_upload().get_prototypes():
            # The observer knows the number of samples behind a rounded mean.
            window = model.sample_window
            row_sum = prototype * (len(window.select_published()) + len(window.select_repeats()))
            if (difference := row_sum - previous_sum).any():
                errors.append(difference / max(repeat_count, 3) - reading)
            previous_sum = row_sum
    distances = np.linalg.norm(errors, axis=1)
    assert len(distances) >= 10
    assert distances.min() > 0.5
    assert np.median(distances) > 0.6 * np.linalg.norm(values.std(axis=0))


def test_class_with_two_distinct_rows_has_no_prototype():
    model = SiteModel(create_encoder(2))
    model.add_samples(60 * [[-61, -74], [-62, -70]], 120 * [0], np.arange(120))
    assert not model.build_upload().classes


def test_rows_with_the_values_of_withdrawn_samples_are_published():
    model = SiteModel(create_encoder(2))
    rows = np.random.default_rng(0).normal([-60, -70], 1, (300, 2)).round()
    for label, start_time in (5, 0), (-1, 0), (2, 1000):
        model.set_labels(rows, 300 * [label], start_time + np.arange(300))
    assert model.build_upload().classes == (2,)
    assert np.allclose(model.build_upload().get_prototypes(), rows.mean(axis=0), atol=0.15)


class ProjectionEncoder:
    space, feature_count, dimension = "projection", 5, 256

    def encode(self, features):
        return features @ np.random.default_rng(0).normal(size=(5, 256))


@pytest.mark.parametrize("encoder", [create_encoder(5), ProjectionEncoder()])
@pytest.mark.parametrize("run_length", [6, 15, 30])
def test_difference_of_uploads_reveals_no_held_reading(encoder, run_length):
    random, errors = np.random.default_rng(0), []
    inverse = np.linalg.pinv(encoder.encode(np.eye(5)))
    for _ in range(40):
        rows = random.normal(-50.3 - 6.2 * np.arange(5), 2, (30 + run_length, 5)).round()
        rows[30:] = rows[29]
        model, row_sums = SiteModel(encoder), []
        for times in np.split(np.arange(len(rows)), [30]):
            model.add_samples(rows[times], len(times) * [2], times)
            row_sums.append((times[-1] + 1) * model.build_upload().get_prototypes()[0] @ inverse)
        errors.append((row_sums[1] - row_sums[0]) / run_length - rows[-1])
    # The error is over half of the rows' standard deviation.
    assert np.median(np.sqrt(np.square(errors).mean(axis=1))) > 1
