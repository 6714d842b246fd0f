"""No series of uploads reveals more than the means of blocks of three, and one mean a day."""

import numpy as np
import pytest

from protoblend import SiteModel, create_encoder
from protoblend.site.model.shared_mean import DAY_SECONDS
from tests.support.promises import BrokenPromiseError, check_promise
from tests.support.toy_site import create_blend

START_TIME = 1_800_000_000


def test_samples_that_are_added_again_after_resets_cannot_be_isolated():
    rows, encoder = np.random.default_rng(1).normal(size=(4, 8)), create_encoder(8)

    def compute_recovery_error(decimal_counts):
        """Publish each three of the four rows, with a reset in between, and solve for the rows."""
        model, sums = SiteModel(encoder), []
        for index, decimal_count in enumerate(decimal_counts):
            model.add_samples(np.delete(rows, index, 0).round(decimal_count), [1] * 3)
            if not (upload := model.build_upload()).classes:
                return np.inf
            sums.append(3 * upload.get_prototypes()[0])
            model = model.create_successor(encoder)
        return np.abs(sum(sums) / 3 - np.array(sums) - rows).max()

    assert compute_recovery_error([6] * 4) > 0.01
    error = compute_recovery_error([6, 5, 4, 3])
    assert error > 0.01


def test_uploads_of_a_training_site_depend_only_on_the_means_of_its_blocks():
    means, deviations = np.random.default_rng(0).normal(size=(2, 4, 8))

    def compute_difference(trains_locally):
        """Both sites have one block in each class, with the same mean."""
        encoder, prototypes = create_encoder(8, 6, trains_locally=trains_locally), []
        for spread in (0.1, 1.0):
            model = SiteModel(encoder)
            rows = [means + sign * spread * deviations for sign in (-1, 0, 1)]
            model.add_samples(np.concatenate(rows), np.tile(np.arange(4), 3))
            model.apply_blend(create_blend(encoder, means, range(4)))
            prototypes.append(model.build_upload().get_prototypes())
        return np.abs(prototypes[0] - prototypes[1]).max()

    assert compute_difference(trains_locally=False) < 1e-4
    difference = compute_difference(trains_locally=True)
    assert difference < 1e-4


def test_device_that_boots_in_1970_publishes_one_mean_a_day(monkeypatch):
    def count_means(boot_time):
        model, generator = SiteModel(create_encoder(8)), np.random.default_rng(0)

        def publish_mean(now, count):
            monkeypatch.setattr("time.time", lambda: now)
            model.add_unlabelled_rows(10 + count + generator.normal(0, 0.1, (1024, 8)))
            return model.build_upload().unlabelled_mean

        assert publish_mean(START_TIME, 0)
        means = set()
        for count in (2, 4, 6):
            publish_mean(boot_time, count)
            means.add(publish_mean(START_TIME + 3 * DAY_SECONDS, count))
        return len(means)

    assert count_means(START_TIME + 3 * DAY_SECONDS) == 1
    mean_count = count_means(DAY_SECONDS)
    assert mean_count == 1


@pytest.mark.parametrize("first_time", [DAY_SECONDS, 2 * START_TIME])
def test_mean_changes_daily_after_one_that_had_a_wrong_time(monkeypatch, first_time):
    model, generator, means = SiteModel(create_encoder(8)), np.random.default_rng(0), []
    for hour in range(0, 72, 12):
        for now in first_time, START_TIME + 3600 * hour:
            monkeypatch.setattr("time.time", lambda now=now: now)
            model.add_unlabelled_rows(generator.normal(size=(1024 if means else 32768, 8)))
            means.append(model.build_upload().unlabelled_mean)
    assert [means.index(mean) for mean in means] == 5 * [0] + 4 * [5] + 3 * [9]


def test_samples_with_other_columns_after_resets_are_as_hidden_as_in_one_block():
    rows, encoder = np.random.default_rng(0).normal(size=(4, 512)), create_encoder(509)
    model, sums = SiteModel(encoder), []
    for index in range(4):
        model.add_samples(np.delete(rows, index, 0)[:, [*range(508), 508 + index]], [1] * 3)
        sums.append(3 * model.build_upload().get_prototypes()[0, :508])
        model = model.create_successor(encoder)
    error = np.std(sum(sums) / 3 - np.array(sums) - rows[:, :508])
    assert error > 0.9 * np.std(rows[:3] - rows[:3].mean(axis=0))


def test_noise_of_a_block_is_small_and_stays_through_restarts_and_resets():
    rows, encoder = np.random.default_rng(0).normal(size=(33, 64)), create_encoder(64)
    model, prototypes = SiteModel(encoder), []
    model.add_samples(rows[30:], [1] * 3)
    for step in 1, -1, 1:
        model = model.create_successor(encoder)
        model.add_samples(rows[:30][::step], [1] * 30)
        model = SiteModel.from_records(model.export_records())
        prototypes.append(model.build_upload().get_prototypes()[0])
    assert np.ptp(prototypes, axis=0).max() < 1e-6
    # The standard error of the mean is 0.18.
    assert 0.05 < np.std(prototypes[0] - rows[:30].mean(axis=0)) < 0.15


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="sample_leak_after_deletion: a new state directory has no record of earlier blocks",
)
def test_samples_that_are_added_again_after_deletions_of_the_state_cannot_be_isolated():
    rows, encoder, sums = np.random.default_rng(1).normal(size=(4, 8)), create_encoder(8), []
    for index in range(4):
        model = SiteModel(encoder)
        model.add_samples(np.delete(rows, index, 0), [1] * 3)
        sums.append(3 * model.build_upload().get_prototypes()[0])
    error = np.abs(sum(sums) / 3 - np.array(sums) - rows).max()
    with check_promise():
        assert error > 0.01
