"""Rooms in which a count must be right, or else have a status or an interval that says so."""

import copy
from functools import partial

import msgspec
import numpy as np
import pytest

from protoblend import SiteModel, create_encoder
from protoblend.evaluation import SyntheticFleet
from protoblend.simulation.fleets.scenarios import GENERATORS, SCENARIOS
from tests.support.toy_site import create_blend
from tests.unit.aggregation.fleets import compute_blends
from tests.unit.site.model.test_whole_days import Room


def compute_mae(counts, labels):
    return float(np.abs(counts - labels).mean())


def assert_marked(estimates, labels, is_selected=slice(None), min_coverage=0.9):
    """Assert that hardly a selected row is `ok`, and that the intervals cover `labels`."""
    is_covered = (estimates.low <= labels) & (labels <= estimates.high)
    assert np.mean(estimates.status[is_selected] == "ok") < 0.05
    assert np.mean(is_covered[is_selected]) >= min_coverage


def train_model(rows, labels):
    model = SiteModel(create_encoder(rows.shape[1]))
    model.add_samples(rows, labels)
    return model


def create_saturating_rows(labels, generator, offset_seed=1, empty_noise=0.2):
    """Return 64 features. `offset_seed` selects the offset of a day or a site.

    By default, as in recorded CSI, the empty room has a fifth of the noise of an occupied one.
    """
    first_person, crowd = np.random.default_rng(0).normal(0, 1, (2, 64))
    counts = np.asarray(labels)[:, None]
    activity = 1 - np.exp(-counts * generator.lognormal(0, 0.15, counts.shape) / 6)
    noise = np.where(counts > 0, 1, empty_noise) * generator.normal(0, 1, (len(counts), 64))
    offset = np.random.default_rng(offset_seed).normal(0, 0.5, 64)
    signal = 0.4 * (counts > 0) * (crowd + 0.5 * first_person) + 1.5 * activity * crowd
    return np.linspace(10, 20, 64) + signal + offset + noise


def create_unlabelled_model(draw_rows):
    """The blend has the class means 0 to 10 of `draw_rows`."""
    means = np.array([draw_rows(np.full(200, count)).mean(axis=0) for count in range(11)])
    model = SiteModel(create_encoder(means.shape[1]))
    model.apply_blend(create_blend(model.encoder, means, range(11)))
    return model


@pytest.mark.parametrize("count", [1, 2, 4])
@pytest.mark.parametrize("min_label", [0, 1])
@pytest.mark.parametrize(("feature_count", "drift"), [(4, 0), (32, 0), (8, 0.5)])
def test_people_who_keep_still_are_not_an_empty_room(feature_count, drift, min_label, count):
    generator = np.random.default_rng(1)
    origin, step = generator.uniform(10, 30, feature_count), generator.normal(0, 1, feature_count)
    offset = generator.normal(0, drift, feature_count)

    def create_rows(counts, deviations):
        noise = generator.normal(0, deviations, (len(counts), feature_count))
        return origin + np.outer(counts, step) + noise

    for deviation in (0.3 + 0.4 * count, 0.4):
        labels = np.tile(np.arange(min_label, 5).repeat(20), 3)
        model = train_model(create_rows(labels, 0.3 + 0.4 * labels[:, None]), labels)
        counts, low, high = model.count_rows(create_rows(np.full(600, count), deviation) + offset)
        assert np.mean((low <= count) & (count <= high)) > 0.8
        # With few features, noise or drift can hide a person, so only the interval must be right.
        if feature_count == 32:
            assert np.mean(counts == 0) < 0.1


@pytest.mark.parametrize("is_amplitude", [False, True])
@pytest.mark.parametrize("signs", [[-1, 1, -1, 1], [-1], [-1] * 4, [1] * 4, [-1] * 16])
def test_people_who_change_every_feature_like_a_gain_are_counted(signs, is_amplitude):
    generator = np.random.default_rng(0)
    steps = generator.uniform(0.8, 1.2, len(signs)) * signs
    counts = np.repeat(generator.choice(6, 130, p=[0.5, 0.2, 0.1, 0.1, 0.05, 0.05]), 20)
    rows = -60 + np.outer(counts, steps) + generator.normal(0, 0.5, (len(counts), len(signs)))
    rows = 10 ** ((rows + 90) / 20) if is_amplitude else rows
    (samples, rows), (labels, counts) = np.split(rows, [1800]), np.split(counts, [1800])
    means = np.array([samples[labels == count].mean(axis=0) for count in range(6)])
    nearest = np.linalg.norm(rows[:, None] - means, axis=2).argmin(axis=1)
    estimates = train_model(samples, labels).count_rows(rows)
    assert compute_mae(estimates.counts, counts) < compute_mae(nearest, counts) + 0.1


def test_unlabelled_empty_rows_do_not_raise_the_error_of_occupied_ones():
    fleet, maes = SyntheticFleet(GENERATORS["multipath"], SCENARIOS["many_samples"], seed=3), []
    for site in map(fleet.load_site, range(0, 60, 3)):
        is_train_empty, is_test_empty = site.train_labels == 0, site.test_labels == 0
        empty_rows = np.r_[site.train_features[is_train_empty], site.test_features[is_test_empty]][
            :460
        ]
        rows, labels = site.test_features[~is_test_empty], site.test_labels[~is_test_empty]
        indices = np.flatnonzero(~is_train_empty)[-100:]
        if len(empty_rows) < 270 or min(len(indices), len(labels)) < 60:
            continue
        model = train_model(site.train_features[indices], site.train_labels[indices])
        unadapted_mae = compute_mae(model.predict(rows), labels)
        counted_rows = np.r_[empty_rows, rows[: len(empty_rows) // 9]]
        model.add_unlabelled_rows(np.random.default_rng(0).permutation(counted_rows))
        maes.append((unadapted_mae, compute_mae(model.predict(rows), labels)))
    assert len(maes) >= 3
    unadapted_mae, mae = np.mean(maes, axis=0)
    assert mae < unadapted_mae + 0.2


def test_interval_of_a_vacant_room_without_labels_includes_zero():
    def compute_missed_share(offset_scale):
        generator = np.random.default_rng(0)
        model = create_unlabelled_model(lambda counts: create_saturating_rows(counts, generator))
        days = [create_saturating_rows(np.zeros(300), generator, seed, 1.0) for seed in (2, 12, 22)]
        offset = offset_scale * np.random.default_rng(2).normal(size=64)
        model.add_unlabelled_rows(np.concatenate(days[:2]) + offset)
        return np.mean(model.count_rows(days[2] + offset).low > 0)

    assert compute_missed_share(0) < 0.3
    missed_share = compute_missed_share(2)
    assert missed_share < 0.3


def test_vacant_room_without_labels_has_the_rows_of_an_occupied_room_with_another_offset():
    """A site does not know its offset from its peers, so no rule gets both histories right."""
    generator, likeliest_counts = np.random.default_rng(0), []
    draw_rows = partial(create_saturating_rows, generator=np.random.default_rng(1))
    means = np.array([draw_rows(np.full(2000, count)).mean(axis=0) for count in range(11)])
    for offset in 4 * generator.normal(size=(4, 64)):
        model = create_unlabelled_model(partial(create_saturating_rows, generator=generator))
        rows = create_saturating_rows(np.zeros(900), generator, 2, 1.0) + offset
        # A steady count with its one of `offsets` has the same mean row. Offsets are normal, so the
        # smallest is the likeliest.
        offsets = rows.mean(axis=0) - means
        likeliest_counts.append(np.linalg.norm(offsets, axis=1).argmin())
        model.add_unlabelled_rows(rows[:600])
        estimates = model.count_rows(rows[600:])
        assert set(estimates.status) <= {"uncalibrated", "out_of_range"}
        assert estimates.low.max() == 0
        assert estimates.high.min() >= likeliest_counts[-1]
    assert max(likeliest_counts) > 3


def test_interval_of_a_full_room_without_labels_covers_a_crowd_that_is_quiet_at_times():
    generator = np.random.default_rng(0)
    model = create_unlabelled_model(lambda counts: create_saturating_rows(counts, generator))
    counts = np.tile(np.repeat([8, 10], 64), 8)
    rows = create_saturating_rows(counts, generator)
    rows[counts == 8] = 0.35 * rows[counts == 8] + 0.65 * rows[counts == 8].mean(axis=0)
    model.add_unlabelled_rows(rows[:512])
    assert np.mean(model.count_rows(rows[512:]).high >= 8) > 0.8


@pytest.mark.parametrize("index", range(4))
def test_full_room_without_labels_is_marked(index):
    """Without labels, a weak signal of many people looks like a strong signal of a few."""
    counts, room = np.repeat([9, 8, 10, 9, 10, 8], 50), Room("motion", index)
    model, rows = room.create_unlabelled_model(), room.draw_rows(counts)
    model.add_unlabelled_rows(room.draw_rows(np.tile(counts, 2)))
    assert_marked(model.count_rows(rows), counts, min_coverage=0.7)


def test_rows_beyond_the_highest_label_are_marked():
    missed_shares = []
    for index in range(4):
        room = Room("motion", index)
        estimates = room.train_model(np.arange(6)).count_rows(room.draw_rows([10] * 200))
        missed_shares.append(np.mean((estimates.status == "ok") & (estimates.high < 10)))
    assert np.mean(missed_shares) < 0.2


@pytest.mark.parametrize("generator", ["motion", "multipath"])
def test_steady_count_far_beyond_the_labels_is_no_move(generator):
    for index in range(4):
        room = Room(generator, index)
        model = room.train_model(np.arange(4))
        model.add_unlabelled_rows(room.draw_rows([20] * 512, 0.0))
        assert not model.is_moved, f"site {index}"


@pytest.mark.parametrize("seed", range(3))
def test_counts_after_a_move_to_a_similar_room_are_right_or_marked(seed):
    """`test_move_to_another_room_is_noticed` has this offset as the drift of an unmoved site."""
    generator = np.random.default_rng(seed)
    labels, counts = np.arange(11).repeat(10), generator.integers(0, 11, 32).repeat(16)
    model = train_model(create_saturating_rows(labels, generator), labels)
    estimates = model.count_rows(create_saturating_rows(counts, generator, offset_seed=2))
    assert np.abs(estimates.counts - counts)[estimates.status == "ok"].max(initial=0) <= 1
    assert np.mean((estimates.low <= counts) & (counts <= estimates.high)) > 0.9
    assert not model.is_moved


def test_mostly_empty_room_without_its_label_is_no_move():
    moved_count = 0
    for index in range(8):
        site = GENERATORS["multipath"](SCENARIOS["mostly_empty"], 5, index)
        model = train_model(site.train.features, site.train.labels)
        model.add_unlabelled_rows(site.test.features)
        moved_count += model.is_moved
    assert moved_count == 0


def test_move_to_another_room_is_noticed():
    generator = np.random.default_rng(102)
    labels, counts = np.arange(11).repeat(10), generator.integers(1, 11, 1024).repeat(8)
    model = train_model(create_saturating_rows(labels, generator), labels)
    model.add_unlabelled_rows(create_saturating_rows(counts, generator, 2))
    night_rows = create_saturating_rows(np.zeros(8192), generator, 2)
    model.add_unlabelled_rows(night_rows + generator.normal(0, 1, 64))
    assert not model.is_moved
    model.add_unlabelled_rows(
        create_saturating_rows(counts, generator, 2) + generator.normal(0, 3, 64)
    )
    assert model.is_moved


def test_error_of_an_unlabelled_site_does_not_grow_while_its_peers_train():
    generator = np.random.default_rng(0)
    offsets = generator.uniform(8, 12, 8)
    steps = 0.6 * generator.uniform(0.1, 1, 8) * generator.choice([-1, 1], 8)
    labels, counts = np.tile(np.arange(11), 12), np.repeat([0, 3, 8, 1, 10, 5], 60)

    def create_rows(counts):
        return offsets + np.outer(counts, steps) + generator.normal(0, 0.1, (len(counts), 8))

    def compute_error_growth(trains_locally):
        encoder = create_encoder(8, 6, trains_locally=trains_locally)
        models, maes = {f"bus-{index}": SiteModel(encoder) for index in range(4)}, []
        *labelled, unlabelled = models.values()
        for model in labelled:
            model.add_samples(create_rows(labels), labels)
        unlabelled.add_unlabelled_rows(create_rows(counts))
        for round_number in range(1, 16):
            uploads = {
                name: model.build_upload({"room_type": "bus"}) for name, model in models.items()
            }
            for name, blend in compute_blends(uploads).items():
                models[name].apply_blend(msgspec.structs.replace(blend, round=round_number))
            maes.append(compute_mae(unlabelled.estimate_counts(create_rows(counts)).counts, counts))
        return maes[-1] - maes[0]

    assert compute_error_growth(False) < 0.5
    growth = compute_error_growth(True)
    assert growth < 0.5


def test_single_feature_without_a_signal_gets_a_wide_interval():
    for seed in range(40):
        generator, model = np.random.default_rng(seed), SiteModel(create_encoder(1))
        model.apply_blend(create_blend(model.encoder, 1e-7 * np.arange(21)[:, None]))
        _, low, high = model.count_rows(generator.normal(size=(300, 1)), in_order=False)
        assert np.mean(high - low) > 10, f"seed {seed}"


@pytest.mark.parametrize("index", [80, 93])
def test_empty_room_is_not_a_still_crowd_at_a_site_with_only_high_labels(index):
    site = GENERATORS["motion"](SCENARIOS["mostly_empty"], 401, index)
    assert site.train.labels.min() > 10
    model = train_model(site.train.features, site.train.labels)
    model.add_unlabelled_rows(np.vstack([site.history.features, site.test.features[:150]]))
    assert model.estimate_counts(site.test.features).counts[site.test.labels == 0].mean() < 0.15


@pytest.mark.parametrize("count", [1, 2, 3])
@pytest.mark.parametrize("drift", [0, 0.3])
def test_steady_people_are_not_the_unlabelled_empty_room(drift, count):
    labels, counts = np.arange(1, 11).repeat(30), np.full(600, count)
    for seed in range(4):
        generator = np.random.default_rng(seed)
        step, offset = generator.normal(size=(2, 16))
        samples, rows = (
            -60 + np.outer(part, step) + generator.normal(0, 0.3, (len(part), 16))
            for part in (labels, counts)
        )
        estimates = train_model(samples, labels).count_rows(rows + drift * offset)
        assert compute_mae(estimates.counts, counts) < 0.1, f"seed {seed}"


@pytest.mark.parametrize("count", [0, 2, 7])
@pytest.mark.parametrize("gain_db", [-3, -1, 3])
def test_change_of_gain_is_not_counted_where_the_labels_tell_it_from_people(gain_db, count):
    labels, counts = np.arange(11).repeat(30), np.full(600, count)
    for seed in range(4):
        generator = np.random.default_rng(seed)
        levels, step = generator.normal(-60, 3, 16), generator.normal(-1, 0.3, 16)
        samples, rows = (
            levels + np.outer(part, step) + generator.normal(0, 0.3, (len(part), 16))
            for part in (labels, counts)
        )
        estimates = train_model(samples, labels).count_rows(rows + gain_db)
        assert compute_mae(estimates.counts, counts) < 0.3, f"seed {seed}"


@pytest.mark.parametrize("feature_count", [64, 256, 512])
@pytest.mark.parametrize(("class_count", "sample_count"), [(2, 10), (2, 30), (3, 10), (3, 30)])
def test_sampling_noise_of_the_labels_does_not_tell_gain_from_people(
    feature_count, class_count, sample_count
):
    labels = np.arange(class_count).repeat(sample_count)
    counts = np.tile(np.arange(class_count), 3).repeat(50)
    for seed in range(3):
        generator = np.random.default_rng(seed)
        levels = generator.normal(-60, 3, feature_count)
        step = generator.normal(-1, 0.05, feature_count)
        samples, rows = (
            levels + np.outer(part, step) + generator.normal(0, 1, (len(part), feature_count))
            for part in (labels, counts)
        )
        estimates = train_model(samples, labels).count_rows(rows)
        assert compute_mae(estimates.counts, counts) < 0.15, f"seed {seed}"


@pytest.mark.parametrize("earlier_row_count", [0, 20_000])
def test_change_of_gain_is_marked_where_the_labels_barely_separate_counts(earlier_row_count):
    """After many earlier rows, no adaptation falls within the counted ones."""
    generator = np.random.default_rng(0)
    labels, counts = np.arange(11).repeat(30), np.full(400, 2)
    earlier_counts = (np.arange(earlier_row_count // 100) % 11).repeat(100)
    levels, step = generator.normal(-60, 3, 16), generator.normal(-0.3, 0.06, 16)
    samples, rows, earlier_rows = (
        levels + np.outer(part, step) + generator.normal(0, 0.3, (len(part), 16))
        for part in (labels, counts, earlier_counts)
    )
    model = train_model(samples, labels)
    model.add_unlabelled_rows(earlier_rows)
    estimates = copy.copy(model).count_rows(rows)
    assert compute_mae(estimates.counts, counts) < 0.3
    assert np.mean(estimates.status == "ok") > 0.7
    assert_marked(model.count_rows(rows - 1), counts)


@pytest.mark.parametrize(("count", "gain_db"), [(0, -3), (5, 3), (2, 0)])
@pytest.mark.parametrize(
    ("feature_count", "sample_count", "step_deviation"), [(64, 30, 0.2), (256, 5, 0.13)]
)
def test_interval_covers_a_change_of_gain_that_looks_like_people(
    feature_count, sample_count, step_deviation, count, gain_db
):
    labels, missed_shares, widths = np.arange(6).repeat(sample_count), [], []
    for seed in range(4):
        generator = np.random.default_rng(seed)
        levels = generator.normal(-60, 3, feature_count)
        step = generator.normal(-1, step_deviation, feature_count)
        samples, rows = (
            levels + np.outer(part, step) + generator.normal(0, 1, (len(part), feature_count))
            for part in (labels, np.full(800, count))
        )
        model = train_model(samples, labels)
        model.add_unlabelled_rows(rows[:512] + gain_db)
        _, low, high = model.count_rows(rows[512:] + gain_db)
        missed_shares.append(np.mean((count < low) | (count > high)))
        widths.append(np.mean(high - low))
    assert np.mean(missed_shares) < 0.2
    assert np.mean(widths) < (4.5 if gain_db else 2.5)
