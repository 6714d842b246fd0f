"""Rooms in which a count must be right, or else have a status or an interval that says so."""

import msgspec
import numpy as np
import pytest

from protoblend import SiteModel, create_encoder
from protoblend.evaluation import SyntheticFleet
from protoblend.simulation.fleets.scenarios import GENERATORS, SCENARIOS
from tests.support.promises import BrokenPromiseError, check_promise
from tests.support.toy_site import create_blend
from tests.unit.aggregation.fleets import compute_blends
from tests.unit.site.model.test_whole_days import Room


def compute_mae(counts, labels):
    return float(np.abs(counts - labels).mean())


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


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="still_people_count_as_empty: quiet rows are taken for the empty room, however far "
    "from its labels",
)
def test_people_who_keep_still_are_not_an_empty_room():
    generator = np.random.default_rng(1)
    origin, step = generator.uniform(10, 30, 32), generator.normal(0, 1, 32)

    def create_rows(counts, deviations):
        return origin + np.outer(counts, step) + generator.normal(0, deviations, (len(counts), 32))

    def compute_empty_share(deviation):
        labels = np.tile(np.arange(5).repeat(20), 3)
        model = train_model(create_rows(labels, 0.3 + 0.4 * labels[:, None]), labels)
        estimates = model.count_rows(create_rows(np.full(600, 2), deviation))
        return np.mean((estimates.counts == 0) & (estimates.status == "ok"))

    assert compute_empty_share(1.1) < 0.1
    empty_share = compute_empty_share(0.4)
    with check_promise():
        assert empty_share < 0.1


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="attenuation_is_taken_for_gain: a gain error of 6% of each level is assumed, whatever "
    "the labels show",
)
def test_people_who_lower_every_decibel_feature_are_counted():
    def compute_excess_mae(signs):
        """Return the model's error minus that of the nearest class mean."""
        generator = np.random.default_rng(0)
        steps = generator.uniform(0.8, 1.2, 4) * signs
        counts = np.repeat(generator.choice(6, 130, p=[0.5, 0.2, 0.1, 0.1, 0.05, 0.05]), 20)
        rows = -60 + np.outer(counts, steps) + generator.normal(0, 0.5, (len(counts), 4))
        (samples, rows), (labels, counts) = np.split(rows, [1800]), np.split(counts, [1800])
        means = np.array([samples[labels == count].mean(axis=0) for count in range(6)])
        nearest = np.linalg.norm(rows[:, None] - means, axis=2).argmin(axis=1)
        estimates = train_model(samples, labels).count_rows(rows)
        return compute_mae(estimates.counts, counts) - compute_mae(nearest, counts)

    assert compute_excess_mae([-1, 1, -1, 1]) < 0.25
    excess_mae = compute_excess_mae(-1)
    with check_promise():
        assert excess_mae < 0.25


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="empty_room_degrades_counts: without a label of the empty room, its rows shift the "
    "labelled classes",
)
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
    with check_promise():
        assert mae < unadapted_mae + 0.2


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="vacant_room_counts_as_occupied: without labels, the offset of a noisy vacant room is "
    "taken for people",
)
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
    with check_promise():
        assert missed_share < 0.3


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="full_room_is_undercounted: without labels, adapting moves a full room toward the "
    "middle of the range",
)
def test_adapting_does_not_raise_the_error_of_a_full_room_without_labels():
    counts, losses = np.repeat([9, 8, 10, 9, 10, 8], 50), []
    for index in range(4):
        room = Room("motion", index)
        model, rows = room.create_unlabelled_model(), room.draw_rows(counts)
        unadapted_mae = compute_mae(model.predict(rows), counts)
        model.add_unlabelled_rows(room.draw_rows(np.tile(counts, 2)))
        losses.append(compute_mae(model.predict(rows), counts) - unadapted_mae)
    with check_promise():
        assert np.mean(losses) < 0.2


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="fuller_room_is_not_marked: many rows beyond the highest label get a low count and "
    "the status ok",
)
def test_rows_beyond_the_highest_label_are_marked():
    missed_shares = []
    for index in range(4):
        room = Room("motion", index)
        estimates = room.train_model(np.arange(6)).count_rows(room.draw_rows([10] * 200))
        missed_shares.append(np.mean((estimates.status == "ok") & (estimates.high < 10)))
    with check_promise():
        assert np.mean(missed_shares) < 0.2


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="move_goes_unnoticed: after an empty night, the rows of another room are not reported "
    "as a move",
)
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
    with check_promise():
        assert model.is_moved


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="trained_encoder_error_grows: labelled sites train their encoders, and an unlabelled "
    "one cannot follow",
)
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
    with check_promise():
        assert growth < 0.5
