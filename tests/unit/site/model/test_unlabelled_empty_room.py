"""The count of an empty room at a site whose labels and blend lack class 0."""

import numpy as np
import pytest

from protoblend.simulation.fleets.scenarios import GENERATORS, SCENARIOS
from tests.unit.site.model.test_wrong_counts import assert_marked, compute_mae, train_model


def create_rows(counts, seed, feature_count, first_step_size=0.0):
    """The signal is linear, but the first person adds `first_step_size` in another direction."""
    step, first_step = np.random.default_rng(seed).normal(size=(2, feature_count))
    noise = np.random.default_rng([seed, len(counts)]).normal(0, 0.3, (len(counts), feature_count))
    return 30 + np.outer(counts, step) + first_step_size * np.outer(counts > 0, first_step) + noise


@pytest.mark.parametrize("feature_count", [4, 8])
@pytest.mark.parametrize(
    ("classes", "first_step_size", "max_count"), [((4, 5, 6), 0, 6), (range(1, 6), 2, 0)]
)
def test_adapting_does_not_move_class_0_past_the_empty_rows(
    classes, first_step_size, max_count, feature_count
):
    labels, counts = np.repeat(classes, 30), (np.arange(14) % (max_count + 1)).repeat(32)
    maes = []
    for seed in range(20):
        samples, rows = (
            create_rows(part, seed, feature_count, first_step_size) for part in (labels, counts)
        )
        model = train_model(samples, labels)
        if compute_mae(model.predict(rows[counts == 0]), 0) < 0.25:
            model.add_unlabelled_rows(rows)
            maes.append(compute_mae(model.predict(rows[counts == 0]), 0))
    assert len(maes) >= 5
    assert max(maes) < 0.25


@pytest.mark.parametrize("index", [0, 7, 9])
def test_rows_far_from_the_curve_become_class_0_although_class_1_is_nearer(index):
    site = GENERATORS["latent"](SCENARIOS["mostly_empty"], 5, index)
    model = train_model(site.train.features, site.train.labels)
    model.add_unlabelled_rows(site.test.features)
    assert model.predict(site.test.features)[site.test.labels == 0].mean() < 0.15


@pytest.mark.parametrize("classes", [(15, 17, 20), (14, 17, 20), (18, 19, 20)])
def test_interval_of_an_empty_room_includes_zero_with_labels_of_a_full_room(classes):
    labels = np.repeat(classes, 30)
    model = train_model(create_rows(labels, 0, 64), labels)
    estimates = model.count_rows(create_rows(np.zeros(300), 0, 64))
    assert np.mean((estimates.low > 0) & (estimates.status == "ok")) < 0.3


def test_empty_room_is_marked_with_adjacent_high_labels():
    labels = np.repeat([18, 19, 20], 30)
    model = train_model(create_rows(labels, 0, 64), labels)
    assert_marked(model.count_rows(create_rows(np.zeros(300), 0, 64)), 0)


@pytest.mark.parametrize("classes", [(18, 19, 20), (9, 10), (12, 13, 14)])
def test_empty_room_is_not_counted_as_a_crowd_with_adjacent_high_labels(classes):
    labels = np.repeat(classes, 30)
    for seed in range(3):
        model = train_model(create_rows(labels, seed, 64), labels)
        assert model.count_rows(create_rows(np.zeros(300), seed, 64)).counts.mean() < 1


def test_interval_of_an_empty_room_includes_zero_with_only_high_labels():
    labels, missed_shares = np.repeat([4, 5, 6], 30), []
    for seed in range(4):
        model = train_model(create_rows(labels, seed, 64), labels)
        estimates = model.count_rows(create_rows(np.zeros(300), seed, 64))
        missed_shares.append(np.mean((estimates.low > 0) & (estimates.status == "ok")))
    assert max(missed_shares) < 0.3


def test_move_is_noticed_without_a_label_of_the_empty_room():
    labels, counts = np.arange(1, 6).repeat(30), (np.arange(36) % 6).repeat(16)
    for seed in range(5):
        samples, rows = (create_rows(part, seed, 32, 2) for part in (labels, counts))
        for offset_size in (0, 3):
            model = train_model(samples, labels)
            model.add_unlabelled_rows(rows + np.random.default_rng(9).normal(0, offset_size, 32))
            assert model.is_moved == (offset_size > 0), f"seed {seed}"


def test_rows_of_the_only_labelled_count_do_not_become_class_0():
    for seed in range(10):
        labels = np.full(10, 5)
        model = train_model(create_rows(labels, seed, 16), labels)
        rows = create_rows(np.full(320, 5), seed, 16)
        rows += np.random.default_rng(99).normal(0, 0.3, 16)
        model.add_unlabelled_rows(rows)
        assert np.mean(model.predict(rows) == 0) < 0.1, f"seed {seed}"


def test_move_to_an_unrelated_curve_is_noticed_without_a_label_of_the_empty_room():
    labels = np.arange(1, 6).repeat(30)
    for seed in range(4):
        model = train_model(create_rows(labels, seed, 64), labels)
        counts = np.random.default_rng(seed).integers(1, 6, 16).repeat(32)
        model.add_unlabelled_rows(create_rows(counts, seed + 100, 64))
        assert model.is_moved, f"seed {seed}"


def count_one_person_below_the_labels(seed):
    """The site has labels of 2 and 8 people on a bent curve."""
    generator, labels = np.random.default_rng(seed), np.repeat([2, 8], 30)
    level, *axes = generator.normal(size=(3, 16))
    samples, rows = (
        5 * np.column_stack([np.sin(part / 5), np.cos(part / 5)]) @ axes
        + generator.normal(3 * level - 60, 0.7, (len(part), 16))
        for part in (labels, np.ones(600))
    )
    return train_model(samples, labels).count_rows(rows)


@pytest.mark.parametrize("seed", range(4))
def test_one_person_near_an_extrapolated_class_0_is_marked(seed):
    assert_marked(count_one_person_below_the_labels(seed), 1)


@pytest.mark.parametrize("seed", range(4))
def test_one_person_near_an_extrapolated_class_0_is_counted(seed):
    assert np.mean(count_one_person_below_the_labels(seed).counts == 0) < 0.3


def test_counts_from_a_few_labels_of_two_counts_are_marked():
    site = GENERATORS["motion"](SCENARIOS["deployment"], 0, 108)
    assert len(np.unique(site.train.labels)) == 2
    assert site.train.labels.min() > 0
    model = train_model(site.train.features, site.train.labels)
    model.add_unlabelled_rows(site.test.features)
    assert_marked(model.count_rows(site.test.features), site.test.labels, min_coverage=0.8)
