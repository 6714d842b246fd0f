"""No series of uploads reveals a sample, or more than one unlabelled mean a day."""

import itertools
import os
import subprocess
import sys
from collections import defaultdict

import numpy as np
import pytest

from benchmarks.upload_privacy import (
    HISTORIES,
    History,
    create_model,
    list_rows,
    measure_error,
    measure_identification,
)
from benchmarks.upload_privacy import ProjectionEncoder as LinearEncoder
from protoblend import SiteModel, create_encoder
from protoblend.site.model.shared_mean import DAY_SECONDS
from protoblend.site.samples import store as samples
from protoblend.site.state.backups import restore_backup, write_backup
from protoblend.site.state.store import SiteStore
from tests.support.promises import BrokenPromiseError, check_promise
from tests.support.samples import Observer
from tests.support.toy_site import create_blend

START_TIME = 1_800_000_000


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=BrokenPromiseError, reason=reason)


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

    assert compute_recovery_error([6] * 4) > 0.5
    error = compute_recovery_error([6, 5, 4, 3])
    assert error > 0.5


def test_blend_changes_no_prototype_of_a_training_site():
    rows, encoder = (
        np.random.default_rng(0).normal(size=(12, 8)),
        create_encoder(8, 6, trains_locally=True),
    )
    model = SiteModel(encoder)
    model.add_samples(rows, np.tile(np.arange(4), 3))
    expected = model.build_upload().prototypes
    model.apply_blend(create_blend(encoder, rows[:4], range(4)))
    assert model.build_upload().prototypes == expected


def create_observer(seed, row_count=24):
    """Return it with a model. Its estimator needs far more features than there are blocks."""
    rows = np.random.default_rng(seed).normal(size=(row_count, 1024))
    return Observer(rows), SiteModel(create_encoder(1024))


@pytest.mark.parametrize("window_size", [15, 2048])
@pytest.mark.parametrize("event", ["correction", "reset"])
def test_corrections_and_resets_reveal_no_more_than_one_block(monkeypatch, event, window_size):
    monkeypatch.setattr(samples, "WINDOW_SIZE", window_size)
    (observer, model), random = create_observer(0), np.random.default_rng(1)
    for step in range(25):
        if event == "reset" and step % 3 == 0:
            model = SiteModel.from_records(model.create_successor(model.encoder).export_records())
        rows = observer.rows[random.integers(16) :][:9]
        model.set_labels(rows, np.full(9, random.integers(-(event == "correction"), 2)))
        observer.observe_upload(model)
    assert len(observer.sums) > 20
    # The exact mean of a block has the error 0.82, with a standard error of 0.03.
    assert observer.compute_min_error() > 0.75


DELETED_SECRET = expect_failure("deleted_states_average_mask: a wiped device has another secret")


@pytest.mark.parametrize("keeps_secret", [True, pytest.param(False, marks=DELETED_SECRET)])
def test_repeated_deletions_do_not_average_the_mask_out(keeps_secret):
    observer, model = create_observer(0, 7)
    for secret, indices in enumerate(2 * [*itertools.combinations(range(7), 3)]):
        model = create_model(model.encoder, 0 if keeps_secret else secret)
        model.add_samples(observer.rows[list(indices)], [1] * 3)
        observer.observe_upload(model)
    # The weights need no secret. An exact mean leaves the error 0.
    assert observer.compute_min_error() > 0.2
    with check_promise():
        assert observer.compute_min_error() > 0.4


def compute_recovery_errors(rows, encoder, repeat_count=1, decode=lambda row: row):
    """Publish each three of the four `rows` from a new state, and solve for the rows."""
    sums = np.zeros(rows.shape)
    for secret, index in enumerate(repeat_count * [*range(4)]):
        model = create_model(encoder, secret)
        model.add_samples(np.delete(rows, index, 0), [1] * 3)
        sums[index] += 3 * decode(model.build_upload().get_prototypes()[0]) / repeat_count
    return sums.sum(axis=0) / 3 - sums - rows


def test_deletions_do_not_reveal_what_correlated_features_have_in_common():
    random, errors = np.random.default_rng(0), []
    for _ in range(20):
        rows = random.normal(0, 0.95, (4, 1)) + random.normal(0, 0.3, (4, 100))
        errors.append(compute_recovery_errors(rows, create_encoder(100)).mean(1))
    assert np.sqrt(np.square(errors).mean()) > 0.35


def test_repeated_deletions_do_not_reveal_integer_rows():
    rows = np.random.default_rng(0).normal(0, 10, (4, 64)).round()
    errors = compute_recovery_errors(rows, create_encoder(64), 25)
    assert errors.std() > 3.5


class ProjectionEncoder:
    space, feature_count, dimension = "projection", 8, 512
    weights = np.random.default_rng(0).normal(size=(8, 512))

    def encode(self, features):
        return features @ self.weights


def test_deletions_do_not_reveal_the_rows_of_a_wide_custom_embedding():
    rows, encoder = np.random.default_rng(1).normal(size=(4, 8)), ProjectionEncoder()
    inverse = np.linalg.pinv(encoder.weights)
    errors = compute_recovery_errors(rows, encoder, 1, lambda row: row @ inverse)
    assert errors.std() > 0.35


def test_many_roundings_after_resets_do_not_reveal_a_sample():
    random, model = np.random.default_rng(0), SiteModel(create_encoder(64))
    rows, sums = random.normal(size=(4, 64)), np.zeros((4, 64))
    for index in 25 * [*range(4)]:
        model = model.create_successor(model.encoder)
        model.add_samples(np.delete(rows, index, 0) + random.normal(0, 1e-4, (3, 64)), [1] * 3)
        sums[index] += 3 * model.build_upload().get_prototypes()[0] / 25
    assert np.std(sums.sum(axis=0) / 3 - sums - rows) > 0.35


@pytest.mark.parametrize(
    ("history", "signal_name", "min_error"),
    [
        (History("replay", repeat_count=10, is_in_runs=True), "32 integers", 0.45),
        (History("replay", repeat_count=10, held_count=2), "common factor of integers", 0.3),
        (History("replay", repeat_count=10, jitter=1e-3), "64 floats", 0.35),
        (HISTORIES["35 deletions, 7 rows"], "32 integers", 0.4),
    ],
)
def test_least_squares_over_all_uploads_reveals_no_sample(history, signal_name, min_error):
    assert measure_error(history, signal_name, range(2)) > min_error


@pytest.mark.parametrize(
    ("history_name", "signal_name"),
    [
        ("100 deletions, rerounded", "64 floats"),
        ("100 deletions, rerounded", "common factor"),
        ("100 deletions, rerounded", "8 floats in 512, quadratic"),
        ("35 deletions, 7 rows", "8 floats in 512"),
        ("35 deletions, 7 rows", "8 floats in 512, quadratic"),
    ],
)
def test_many_deletions_reveal_no_sample(history_name, signal_name):
    # A seed has one common factor for each row, and its error ranges from 0.15 to 1.2.
    seeds = range(8 if signal_name == "common factor" else 3)
    assert measure_error(HISTORIES[history_name], signal_name, seeds) > 0.35


@expect_failure("changed_rows_average_mask: a row that returns changed by 3% gets new noise")
def test_rows_that_return_changed_by_3_percent_are_not_revealed():
    assert measure_error(HISTORIES["100 resets, rerounded"], "64 floats", range(2)) > 0.35
    error = measure_error(HISTORIES["100 resets, changed by 3%"], "64 floats", range(2))
    with check_promise():
        assert error > 0.35


def test_deletions_reveal_no_common_factor_of_rows_in_many_blocks():
    assert measure_error(HISTORIES["35 deletions, 7 rows"], "common factor", range(8)) > 0.3


def test_many_deletions_reveal_no_common_factor_of_three_fixed_sets_of_rows():
    error = measure_error(HISTORIES["100 deletions, rerounded"], "common factor", range(3))
    assert error > 0.35


@pytest.mark.parametrize(
    ("values", "encoder"),
    [
        ([0, 1], create_encoder(3)),
        ([0.37, 1000.1], create_encoder(3)),
        ([1, 2, 3], create_encoder(2)),
        ([0.371, 0.742, 1.113], create_encoder(2)),
        ([-1.3, 0.1, 1.5], create_encoder(2)),
        ([1 / 255, 2 / 255, 3 / 255], create_encoder(2)),
        (range(1, 9), create_encoder(1)),
        ([1, 2, 3], LinearEncoder(np.random.default_rng(0).normal(size=(2, 16)))),
    ],
)
def test_uploads_tell_fewer_guessable_blocks_apart_than_their_exact_means(values, encoder):
    rate, exact_rate = measure_identification(list_rows(values, encoder.feature_count), encoder, 12)
    assert rate < exact_rate


@pytest.mark.parametrize(
    "rows",
    [
        list_rows([1, 2, 3], 2) @ [[1, 0, 1, 1], [0, 1, 1, -1]],
        list_rows(range(1, 9), 1) * np.arange(1, 33),
    ],
)
def test_derived_columns_tell_no_more_guessable_blocks_apart_than_their_exact_means(rows):
    rate, exact_rate = measure_identification(rows, create_encoder(rows.shape[1]), 24)
    assert rate < exact_rate


def test_32_proportional_columns_of_10_values_tell_no_more_blocks_apart_than_their_exact_means():
    rows = list_rows(range(1, 11), 1) * np.arange(1, 33)
    rate, exact_rate = measure_identification(rows, create_encoder(32), 60)
    assert rate < exact_rate


@expect_failure("combined_columns_identify_blocks: many columns show the plane of a block")
def test_16_combinations_of_2_features_tell_no_more_blocks_apart_than_their_exact_means():
    rows = list_rows([1, 2, 3], 2) @ np.random.default_rng(0).normal(size=(2, 16))
    rate, exact_rate = measure_identification(rows, create_encoder(16))
    assert rate < 0.55
    with check_promise():
        assert rate < exact_rate


def build_prototypes_in_process(home, **environment):
    """Return those of a new state, in a new process without a configured secret."""
    code = (
        "import protoblend; model = protoblend.SiteModel(protoblend.create_encoder(2));"
        "model.add_samples([[1, 2], [3, 5], [4, 9]], [1] * 3);"
        "print(model.build_upload().prototypes)"
    )
    defaults = {"HOME": str(home), "XDG_STATE_HOME": "", "PROTOBLEND_MASK_SECRET": ""}
    environment = os.environ | defaults | environment
    return subprocess.check_output([sys.executable, "-c", code], env=environment)


def test_device_keeps_its_own_secret_when_the_state_is_deleted(tmp_path):
    expected = build_prototypes_in_process(tmp_path)
    assert build_prototypes_in_process(tmp_path) == expected
    assert (tmp_path / ".local/state/protoblend/mask-secret").stat().st_mode & 0o077 == 0
    assert build_prototypes_in_process(tmp_path, XDG_STATE_HOME=str(tmp_path / "new")) != expected


def test_each_process_has_another_secret_if_none_can_be_saved(tmp_path):
    (home := tmp_path / "file").touch()
    assert build_prototypes_in_process(home) != build_prototypes_in_process(home)


def test_state_keeps_its_secret_through_restarts_resets_and_backups(tmp_path, monkeypatch):
    def build_prototypes(name, *, resets=False):
        with SiteStore(tmp_path / name) as store:
            store.set_encoder(create_encoder(40))
            if resets:
                store.reset(keeps_labels=False)
            store.model.add_samples(np.random.default_rng(0).normal(size=(9, 40)), [1] * 9)
            store.save()
            store.model.save(tmp_path / "model")
            return store.model.build_upload().prototypes

    expected = build_prototypes("old")
    monkeypatch.setenv("PROTOBLEND_MASK_SECRET", "another")
    assert SiteModel.load(tmp_path / "model").build_upload().prototypes == expected
    assert build_prototypes("old") == build_prototypes("old", resets=True) == expected
    write_backup(tmp_path / "old", tmp_path / "backup")
    restore_backup(tmp_path / "backup", tmp_path / "restored")
    assert build_prototypes("restored") == expected != build_prototypes("new")


def test_blocks_with_one_mean_have_noise_in_proportion_to_their_spread():
    for spread in 10, 1000:
        rows = 5000 + spread * np.random.default_rng(0).normal(size=(3, 256))
        model = SiteModel(create_encoder(256))
        model.add_samples(rows + 5000 - rows.mean(axis=0), [1] * 3)
        assert 0.3 < np.std(model.build_upload().get_prototypes() - 5000) / spread < 0.6


def test_weights_do_not_bias_the_mean_of_skewed_rows():
    random, errors = np.random.default_rng(0), []
    for _ in range(10):
        rows, model = np.tile([[0.0], [0.1], [1.0]], (600, 16)), SiteModel(create_encoder(16))
        # Without an offset for each block, they would be replays of one, whose noise must stay.
        rows += random.normal(size=(600, 16)).repeat(3, axis=0)
        model.add_samples(rows, [1] * len(rows))
        errors.append(model.build_upload().get_prototypes().mean() - rows.mean())
    # Without the correction for exterior angles, the mean falls by 0.04.
    assert abs(np.mean(errors)) < 0.01


@pytest.mark.parametrize("jitter", [0, 1e-3])
def test_bias_of_equal_blocks_falls_with_their_number(jitter):
    rows, model = np.tile([[0.0], [1.0], [10.0]], (600, 16)), SiteModel(create_encoder(16))
    rows += np.random.default_rng(0).normal(0, 10 * jitter, rows.shape)
    model.add_samples(rows, [1] * len(rows), np.arange(len(rows)))
    errors = model.build_upload().get_prototypes() - rows.mean(axis=0)
    # One such block is off by 0.5. A smaller bias would show replayed rows; see the journal.
    assert np.sqrt(np.square(errors).mean()) < 0.1 * rows.std()


@pytest.mark.parametrize("refusal", ["exception", "nan"])
def test_encoder_that_accepts_only_its_samples_still_gets_noise(refusal):
    class LookupEncoder:
        space, feature_count, dimension = "lookup", 2, 64

        def encode(self, features):
            keys = map(tuple, np.asarray(features).tolist())
            return np.reshape([table[key] for key in keys], (-1, 64))

    rows, embeddings = [(1, 3), (2, 1), (3, 3)], np.random.default_rng(0).normal(size=(3, 64))
    table = defaultdict((lambda: np.full(64, np.nan)) if refusal == "nan" else None)
    table.update(zip(rows, embeddings, strict=True))
    model = SiteModel(LookupEncoder())
    model.add_samples(rows, [1] * 3)
    assert 0.2 < np.std(model.build_upload().get_prototypes() - embeddings.mean(axis=0)) < 0.6
    assert model.build_upload() == model.build_upload()


@pytest.mark.parametrize(
    ("feature_count", "repeat_count"),
    [
        (32, 1),
        (5, 1),
        (32, 2),
    ],
)
def test_replays_of_integer_rows_with_other_times_do_not_reveal_a_sample(
    feature_count, repeat_count
):
    rows = np.random.default_rng(0).normal(0, 10, (4, feature_count)).round()
    model, total, sums = SiteModel(create_encoder(feature_count)), 0, np.zeros(rows.shape)
    # The first row of each block occurs `repeat_count` times.
    weights = np.array([np.insert([repeat_count, 1, 1], index, 0) for index in range(4)])
    for step in range(100):
        block = rows.repeat(weights[step % 4], axis=0)
        model.add_samples(block, [1] * len(block), 1000.5 * step + np.arange(len(block)))
        upload, previous_total = model.build_upload(), total
        total = upload.sample_counts[0] * upload.get_prototypes()[0].astype(np.float64)
        sums[step % 4] += (total - previous_total) / 25
    errors = np.linalg.solve(weights, sums) - rows
    assert (errors if repeat_count == 1 else errors[0]).std() > 3.5


@pytest.mark.parametrize(("feature_count", "zero_share"), [(2, 0), (8, 0.3), (8, 0.7)])
def test_noise_of_frequent_integer_rows_does_not_bias_the_prototype(feature_count, zero_share):
    random, model = np.random.default_rng(0), SiteModel(create_encoder(feature_count))
    rows = random.poisson(5, (1500, feature_count)) * (random.random((1500, 1)) >= zero_share)
    model.add_samples(rows, [1] * 1500, np.arange(1500))
    errors = model.build_upload().get_prototypes()[0] - model.get_samples()[0].mean(axis=0)
    assert np.sqrt(np.square(errors).mean()) < 0.15 * rows.std()


@pytest.mark.parametrize(
    ("feature_count", "step", "has_float_feature"),
    [
        (512, 1, False),
        (8, 0.1, False),
        (512, 1, True),
        (512, 100, False),
    ],
)
def test_upload_does_not_show_which_quantized_features_a_block_shares(
    feature_count, step, has_float_feature
):
    random, is_shared = np.random.default_rng(0), []
    for _ in range(2048 // feature_count):
        values = random.normal(size=(3, feature_count)).round()
        rows, model = step * values, SiteModel(create_encoder(feature_count))
        rows[:, 0] += has_float_feature * random.normal(size=3)
        model.add_samples(rows, [1] * 3)
        mean = model.build_upload().get_prototypes()[0] / step
        is_shared.extend((values == mean.round()).all(axis=0)[np.abs(mean - mean.round()) < 0.02])
    # That share is 0.26 for the exact mean.
    assert np.mean(is_shared) < 0.35


def test_noise_of_a_constant_feature_is_below_the_quantization_step():
    model = SiteModel(create_encoder(2))
    model.add_samples([[0.002, 10.125], [0.002, 20.5], [0.002, 30.75]], [1] * 3)
    assert 1e-6 < abs(model.build_upload().get_prototypes()[0, 0] - 0.002) < 0.001


def test_noise_of_a_constant_feature_has_the_step_that_another_class_shows():
    rows, model = np.random.default_rng(0).normal(size=(6, 128)), SiteModel(create_encoder(128))
    steps = np.repeat([1000, 0.001], 32)
    rows[:, :64] = steps * (rows[0, :64] + np.repeat([0, 1], 3)[:, None])
    model.add_samples(rows, np.repeat([0, 1], 3))
    errors = (model.build_upload().get_prototypes()[0] - rows[0])[:64] / steps
    assert 0.03 < errors[:32].std() < 0.25
    assert 0.03 < errors[32:].std() < 0.25


def test_features_that_are_always_zero_stay_zero():
    rows, model = np.random.default_rng(0).normal(20, 1, (30, 64)), SiteModel(create_encoder(64))
    rows[:, :12] = 0
    model.add_samples(rows, [1] * 30)
    assert not model.build_upload().get_prototypes()[0, :12].any()


def test_noise_cannot_be_projected_out_of_a_wide_embedding():
    rows, encoder = np.random.default_rng(0).normal(size=(3, 8)), create_encoder(8, 512)
    model = SiteModel(encoder)
    model.add_samples(rows, [1] * 3)
    assert np.std(encoder.decode(model.build_upload().get_prototypes()) - rows.mean(axis=0)) > 0.15


@pytest.mark.parametrize("decimal_count", [0, 4])
def test_same_samples_and_secret_give_the_same_prototype(tmp_path, decimal_count):
    def build_prototypes(model):
        model.add_samples(rows, [1] * 9, np.arange(9))
        return model.build_upload().prototypes

    rows = np.random.default_rng(0).normal(size=(9, 40)).round(decimal_count)
    expected = build_prototypes(SiteModel(create_encoder(40)))
    with SiteStore(tmp_path) as store:
        store.set_encoder(create_encoder(40))
        for _ in range(6):
            assert build_prototypes(store.model) == expected
            store.reset(keeps_labels=False)


def test_other_last_digits_change_few_values_of_a_prototype():
    rows, prototypes = np.random.default_rng(0).normal(size=(3, 1000)), []
    for decimal_count in 6, 4:
        model = SiteModel(create_encoder(1000))
        model.add_samples(rows.round(decimal_count), [1] * 3)
        prototypes.append(model.build_upload().get_prototypes())
    assert np.mean(prototypes[0] != prototypes[1]) < 0.01


def test_held_reading_is_as_hidden_as_one_row_of_a_block():
    rows, model = np.random.default_rng(0).normal(size=(3, 512)), SiteModel(create_encoder(512))
    model.add_samples(rows[[0, 0, 0, 1, 0, 0, 0, 1, 0, 0, 0, 2]], [1] * 12, ids=range(12))
    upload = model.build_upload()
    assert upload.sample_counts == (12,)
    assert np.std(upload.get_prototypes() - rows[0]) > 0.82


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


def test_noise_is_small_and_stays_through_restarts_and_new_samples(tmp_path):
    rows, model = np.random.default_rng(0).normal(size=(35, 64)), SiteModel(create_encoder(64))
    model.add_samples(rows[:30], [1] * 30)
    [prototype] = model.build_upload().get_prototypes()
    # The standard error of the mean is 0.18.
    assert 0.05 < np.std(prototype - rows[:30].mean(axis=0)) < 0.18
    model.add_samples(rows[30:], [1, 1, 2, 2, 2])
    model.save(tmp_path / "model")
    assert np.array_equal(
        SiteModel.load(tmp_path / "model").build_upload().get_prototypes()[0], prototype
    )


def test_samples_that_are_added_again_after_deletions_of_the_state_cannot_be_isolated():
    rows = np.random.default_rng(1).normal(size=(4, 8))
    assert np.abs(compute_recovery_errors(rows, create_encoder(8))).max() > 0.5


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
    assert 0.05 < np.std(prototypes[0] - rows[:30].mean(axis=0)) < 0.18
