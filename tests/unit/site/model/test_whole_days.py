"""Steady occupancy, empty nights, bursts and counts beyond the range, on generated sites."""

import copy

import numpy as np
import pytest

from protoblend.protocol.uploads import ERROR_TAG, MODE_TAG, STATUS_TAG
from protoblend.simulation.fleets.fleet import Scenario
from protoblend.simulation.fleets.scenarios import GENERATORS, SCENARIOS
from protoblend.site.encoder import create_encoder
from protoblend.site.model import SiteModel
from tests.support.toy_site import ALL_CLASSES, create_blend

HOUR = 1200
SITE_COUNT = 4


class Room:
    def __init__(self, generator, index):
        self.site = GENERATORS[generator](Scenario(max(SITE_COUNT, index + 1), (1, 1), 1), 7, index)
        self.rng = np.random.default_rng(index)
        self.encoder = create_encoder(self.site.test.features.shape[1])

    def draw_rows(self, counts, time=1.0):
        return self.site.draw_features(np.asarray(counts, int), time)

    def train_model(self, classes=ALL_CLASSES[:11]):
        model, labels = SiteModel(self.encoder), np.repeat(classes, 10)
        model.add_samples(self.draw_rows(labels, 0.0), labels)
        return model

    def create_unlabelled_model(self):
        """The peers have the site's curve of 0 to 10, with another strength and offset."""
        means = np.array([self.draw_rows([count] * 200, 0.0).mean(axis=0) for count in range(11)])
        means = means[0] + 1.15 * (means - means[0])
        means += 0.3 * means.std(axis=0) * self.rng.normal(size=means.shape[1])
        model = SiteModel(self.encoder)
        model.apply_blend(create_blend(self.encoder, means, range(11)))
        return model


@pytest.fixture(params=GENERATORS)
def rooms(request):
    return [Room(request.param, index) for index in range(SITE_COUNT)]


def compute_mae(estimates, counts):
    return np.abs(estimates.counts - counts)[counts > 0].mean()


def compute_coverage(estimates, counts):
    return np.mean((estimates.low <= counts) & (counts <= estimates.high))


@pytest.mark.parametrize("day_counts", [(1, 2), (9, 10)])
def test_steady_occupancy_is_not_taken_for_drift(rooms, day_counts):
    counts, losses = np.repeat([0, *day_counts], [12 * HOUR, 4 * HOUR, 4 * HOUR]), []
    for room in rooms[:2]:
        model, rows = room.train_model(), room.draw_rows(counts)
        unadapted_mae = compute_mae(model.estimate_counts(rows), counts)
        estimates = model.count_rows(rows)
        losses.append(compute_mae(estimates, counts) - unadapted_mae)
        assert estimates.counts[counts == 0].mean() < 0.15
    assert np.mean(losses) < 0.15


def test_bursts_of_noise_do_not_make_the_other_rows_an_empty_room(rooms):
    losses = []
    for room in rooms:
        counts = np.repeat(room.rng.integers(3, 11, 60), 30)
        model, rows = room.train_model(), room.draw_rows(counts)
        means = np.array([rows[counts == count].mean(axis=0) for count in counts[::30]])
        is_burst = room.rng.random((len(rows), 1)) < 0.02
        noisy_rows = rows + 2 * is_burst * (rows - np.repeat(means, 30, axis=0))
        clean, noisy = (copy.copy(model).count_rows(item) for item in (rows, noisy_rows))
        losses.append(compute_mae(noisy, counts) - compute_mae(clean, counts))
        assert np.mean(noisy.counts == 0) < 0.01
    assert np.mean(losses) < 0.1


def test_vacant_site_without_labels_counts_zero_and_says_that_it_is_uncalibrated(rooms):
    for room in rooms:
        model = room.create_unlabelled_model()
        model.add_unlabelled_rows(room.draw_rows([0] * HOUR))
        estimates = model.count_rows(room.draw_rows([0] * HOUR))
        assert estimates.counts.mean() < 0.3
        assert set(estimates.status) == {model.build_upload().tags[STATUS_TAG]} == {"uncalibrated"}


def test_interval_of_a_crowded_site_without_labels_covers_its_counts(rooms):
    counts, coverages = np.repeat([9, 8, 10, 9, 10, 8], 200), []
    for room in rooms:
        model = room.create_unlabelled_model()
        model.add_unlabelled_rows(room.draw_rows(counts))
        coverages.append(compute_coverage(model.count_rows(room.draw_rows(counts)), counts))
    assert np.mean(coverages) > 0.7


def test_empty_night_keeps_the_adaptation_and_is_no_move(rooms):
    losses = []
    for room in rooms:
        counts = np.repeat(room.rng.integers(1, 11, 120), 100)
        model, rows = room.train_model(ALL_CLASSES[1:11]), room.draw_rows(counts[:2000])
        model.add_unlabelled_rows(room.draw_rows(counts))
        evening_mae = compute_mae(model.estimate_counts(rows), counts[:2000])
        model.add_unlabelled_rows(room.draw_rows([0] * 12 * HOUR))
        losses.append(compute_mae(model.estimate_counts(rows), counts[:2000]) - evening_mae)
        assert model.build_upload().tags[MODE_TAG] == "sharing"
    assert np.mean(losses) < 0.1


def test_room_that_is_vacant_since_its_labels_has_not_moved(rooms):
    for room in rooms:
        model = room.train_model(ALL_CLASSES[3:11])
        model.add_unlabelled_rows(room.draw_rows([0] * 4 * HOUR))
        assert not model.is_moved


@pytest.mark.parametrize("respond", [np.sqrt, lambda n: n / 4, lambda n: 8 * n / (n + 12)])
def test_count_beyond_the_labels_stays_out_of_range_for_hours(respond):
    rng, model = np.random.default_rng(0), SiteModel(create_encoder(32))
    labels, counts = np.arange(210) % 21, np.repeat([5, 20, 40], [HOUR, HOUR, 6 * HOUR])
    rows = np.outer(respond(np.append(labels, counts)), rng.normal(size=32))
    rows += rng.normal(size=rows.shape)
    model.add_samples(rows[:210], labels)
    estimates = model.count_rows(rows[210:])
    assert np.mean(estimates.status[counts == 40] == "out_of_range") > 0.9
    assert np.mean(estimates.status[counts <= 20] == "ok") > 0.95


def test_interval_of_a_count_beyond_the_labels_reaches_the_capacity():
    room = Room("latent", 0)
    model = room.train_model(ALL_CLASSES[:6])
    model.capacity = 15
    counts, _, high = model.count_rows(room.draw_rows([12] * 100))
    assert (counts[-1], high[-1]) == (5, 15)


def test_filter_helps_ordered_rows_and_does_not_harm_shuffled_ones(rooms):
    gains = []
    for room in rooms:
        model, counts = room.train_model(), np.repeat(room.rng.integers(1, 11, 30), 100)
        rows = room.draw_rows(counts, 0.0)
        model.add_unlabelled_rows(room.draw_rows(counts, 0.0))
        separate_mae = np.abs(model.predict(rows) - counts).mean()
        for order in (np.arange(len(rows)), room.rng.permutation(len(rows))):
            mae = compute_mae(model.estimate_counts(rows[order]), counts[order])
            gains.append(1 - mae / separate_mae)
    assert np.mean(gains[::2]) > 0.1
    assert np.mean(gains[1::2]) > -0.02


@pytest.mark.parametrize("run_length", [100, 1000])
def test_counts_depend_on_no_split_save_upload_or_restart(tmp_path, run_length):
    room, counts = Room("motion", 0), np.repeat([0, 4, 5, 0, 9, 2], run_length)
    model, rows = room.train_model(), room.draw_rows(counts)
    expected, parts = copy.copy(model).count_rows(rows), []
    for batch in np.array_split(rows, 13):
        parts.append(model.count_rows(batch))
        model.build_upload()
        model.save(tmp_path / "model")
        model = SiteModel.from_records(SiteModel.load(tmp_path / "model").export_records())
    assert np.array_equal(np.hstack(parts), expected)


def test_only_fit_makes_a_few_new_samples_count(tmp_path):
    room = Room("latent", 0)
    model, rows = room.train_model(ALL_CLASSES), room.draw_rows(np.arange(2000) % 21)
    expected = model.predict(rows)
    model.add_samples(room.draw_rows([12] * 3), [15] * 3)
    model.save(tmp_path / "model")
    model.build_upload()
    assert np.array_equal(model.predict(rows), expected)
    model.fit()
    assert not np.array_equal(model.predict(rows), expected)
    assert np.array_equal(model.predict(rows), SiteModel.load(tmp_path / "model").predict(rows))


def test_upload_reports_the_error_and_stays_the_same_through_a_day():
    room = Room("motion", 0)
    model, uploads = room.train_model(), []
    model.shares_unlabelled_mean = False
    for count in (0, 0, 3, 10, 1, 0):
        model.add_unlabelled_rows(room.draw_rows([count] * 4 * HOUR))
        uploads.append(model.build_upload())
    assert uploads == uploads[:1] * 6
    assert uploads[0].tags[STATUS_TAG] == "ok"
    assert 0.3 < float(uploads[0].tags[ERROR_TAG]) < 3
    assert len(model.build_upload({str(index): "" for index in range(13)}).tags) == 16


def test_empty_room_without_a_label_is_found_however_the_curve_extrapolates():
    for index in range(12):
        site = GENERATORS["motion"](SCENARIOS["mostly_empty"], 7, index)
        model = SiteModel(create_encoder(site.test.features.shape[1]))
        model.add_samples(site.train.features, site.train.labels)
        counts = model.count_rows(site.test.features, in_order=False).counts
        assert counts[site.test.labels == 0].mean() < 0.15, f"site {index}"
