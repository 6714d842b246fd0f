"""The metric discounts the directions in which the unlabelled rows have drifted."""

import numpy as np

from protoblend import SiteModel, create_encoder
from protoblend.site.model.parameters import Parameters

FEATURE_COUNT = 32


class DriftingRoom:
    def __init__(self, seed):
        self.rng = np.random.default_rng(seed)
        self.slope, self.across = self.rng.normal(size=(2, FEATURE_COUNT))

    def draw_counts(self, occupied_counts):
        return self.rng.permutation(np.r_[[0] * 12, np.resize(occupied_counts, 20)]).repeat(64)

    def draw_rows(self, counts):
        noise = self.rng.normal(size=(len(counts), FEATURE_COUNT))
        noise *= np.where(counts, 0.4, 0.05)[:, None]
        return np.outer(3 * np.log1p(counts / 5), self.slope) + noise


def compute_mae(samples, labels, rows, counts, **parameters):
    model = SiteModel(create_encoder(FEATURE_COUNT), parameters=Parameters(**parameters))
    model.add_samples(samples, labels)
    model.add_unlabelled_rows(rows)
    return np.abs(model.estimate_counts(rows).counts - counts)[counts > 0].mean()


def test_offset_of_the_empty_room_is_not_counted_when_a_crowd_hides_part_of_it():
    errors, labels = [], np.arange(11).repeat(15)
    for room in map(DriftingRoom, range(4)):
        counts = room.draw_counts([3])
        drift = np.outer(2 / (1 + counts / 5), 0.2 * room.slope + room.across)
        data = room.draw_rows(labels), labels, room.draw_rows(counts) + drift, counts
        errors.append([compute_mae(*data), compute_mae(*data, empty_drift_weight=0)])
    error, undiscounted_error = np.mean(errors, axis=0)
    assert error < 0.1 < 0.5 < undiscounted_error


def test_drift_of_few_labelled_periods_is_not_taken_for_the_direction_of_counts():
    errors, labels = [], np.repeat([0, 2, 10], 20)
    for room in map(DriftingRoom, range(4)):
        counts = room.draw_counts(range(1, 11))
        samples = room.draw_rows(labels) + np.outer(
            (labels == 10) - 0.5 * (labels == 2), room.across
        )
        drift = np.outer(room.rng.normal(0, 1, 32).repeat(64) * (counts > 0), room.across)
        data = samples, labels, room.draw_rows(counts) + drift, counts
        errors.append([compute_mae(*data), compute_mae(*data, run_drift_weight=0)])
    error, undiscounted_error = np.mean(errors, axis=0)
    assert error < 0.8 * undiscounted_error
