"""Only the samples of a faulty sensor are left out, and the site says how many."""

import numpy as np
import pytest

from tests.unit.site.model.test_wrong_counts import compute_mae, train_model


def draw_variances(counts, rng):
    """Return features that are near 0 in the empty room, and grow with the count."""
    means = 0.05 + np.outer(counts, np.linspace(0.5, 1.5, 16))
    return means * rng.lognormal(0, 0.15, means.shape)


@pytest.mark.parametrize(
    "occupied_labels",
    [[*range(1, 9)] * 2, [*range(1, 21)], [8], [3, 20], [1] * 10 + [20] * 2, [1, 1, 2, 19, 20]],
)
def test_rare_occupied_counts_are_not_corrupt_beside_many_empty_samples(occupied_labels):
    labels = np.append(occupied_labels, [0] * 60)
    model = train_model(draw_variances(labels, np.random.default_rng(0)), labels)
    assert len(model.sample_store.find_valid_indices()) == len(labels)


def test_site_with_mostly_empty_samples_counts_its_occupied_room():
    rng, labels = np.random.default_rng(0), np.append(np.arange(1, 9).repeat(2), [0] * 60)
    counts = np.arange(9).repeat(32)
    estimates = train_model(draw_variances(labels, rng), labels).count_rows(
        draw_variances(counts, rng)
    )
    assert compute_mae(estimates.counts, counts) < 1


@pytest.mark.parametrize("index", [0, 15, 40])
def test_corrupt_sample_of_a_rare_count_is_left_out_and_counted(index):
    labels = np.append(np.arange(1, 9).repeat(2), [0] * 60)
    rows = draw_variances(labels, np.random.default_rng(0))
    rows[index, 3] = 9999
    model = train_model(rows, labels)
    assert index not in model.sample_store.find_valid_indices()
    assert model.ignored_sample_count == 1
