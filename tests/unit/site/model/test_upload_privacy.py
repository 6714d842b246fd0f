"""No series of uploads reveals more than the means of blocks of three, and one mean a day."""

import numpy as np
import pytest

from protoblend import SiteModel, create_encoder
from protoblend.site.model.shared_mean import DAY_SECONDS
from tests.support.promises import BrokenPromiseError, check_promise
from tests.support.toy_site import create_blend

START_TIME = 1_800_000_000


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="sample_leak_after_reset: a row with another rounding counts as a new sample, and "
    "forms a new block",
)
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
    with check_promise():
        assert error > 0.01


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="trained_encoder_reveals_samples: with trains_locally, the prototypes depend on the "
    "single samples of a block",
)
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
    with check_promise():
        assert difference < 1e-4


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="boot_clock_changes_mean: the time of publication is lowered to a clock that is not "
    "yet set",
)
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
    with check_promise():
        assert mean_count == 1
