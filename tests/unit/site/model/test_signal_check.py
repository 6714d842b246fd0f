"""A count is `ok` only if its row comes from a working sensor in the labelled room."""

import copy

import numpy as np
import pytest

from protoblend import CsiExtractor, SiteModel, create_encoder
from protoblend.simulation.csi import room as csi_room
from tests.support.promises import BrokenPromiseError, check_promise
from tests.support.toy_site import create_blend
from tests.unit.site.model.test_whole_days import Room
from tests.unit.site.model.test_wrong_counts import train_model

DETECTION_ROW_COUNT = 64


class LinearRoom:
    def __init__(self, feature_count, seed=0):
        self.rng = np.random.default_rng([feature_count, seed])
        self.base = self.rng.uniform(40, 60, feature_count)
        self.step = self.rng.choice([-1, 1], feature_count) * 4 / np.sqrt(feature_count)

    def draw_rows(self, counts):
        counts = np.asarray(counts)[:, None]
        noise = np.where(counts, 1, 0.4) * self.rng.normal(size=(len(counts), len(self.base)))
        return self.base + counts * self.step + noise

    def draw_counts(self, period_count=40):
        return self.rng.integers(1, 11, period_count).repeat(32)

    def train_model(self, convert_rows=np.asarray, has_times=True):
        labels = np.tile(np.arange(11), 3).repeat(10)
        model = SiteModel(create_encoder(len(self.base)), capacity=10)
        times = np.arange(len(labels)) if has_times else None
        model.add_samples(convert_rows(self.draw_rows(labels)), labels, times)
        model.add_unlabelled_rows(convert_rows(self.draw_rows(self.draw_counts())))
        return model


def compute_ok_share(estimates):
    return np.mean(estimates.status[DETECTION_ROW_COUNT:] == "ok")


def freeze_all_but_one_feature(rows, room):
    is_live = (np.arange(rows.shape[1]) == 0) & (rows.shape[1] > 1)
    return np.where(is_live, rows, rows[0])


FAULTS = {
    "dead": lambda rows, room: np.abs(room.rng.normal(0, 0.3, rows.shape)),
    "frozen": lambda rows, room: rows[:1].repeat(len(rows), axis=0),
    "frozen with jitter": lambda rows, room: room.rng.normal(rows[0], 1e-3, rows.shape),
    "partly frozen": freeze_all_but_one_feature,
    "looping": lambda rows, room: rows[np.arange(len(rows)) % 40],
    "scaled down": lambda rows, room: rows / 256,
    "scaled up": lambda rows, room: rows * 4,
    "moved": lambda rows, room: rows + room.rng.permutation(np.resize([60, -30], rows.shape[1])),
}


@pytest.mark.parametrize("feature_count", [1, 3, 8, 64])
def test_faulty_sensor_loses_ok_although_the_site_adapts_to_it(feature_count):
    room = LinearRoom(feature_count)
    model, rows = room.train_model(), room.draw_rows(room.draw_counts())
    assert compute_ok_share(copy.copy(model).count_rows(rows)) > 0.9
    for name, fault in FAULTS.items():
        assert compute_ok_share(copy.copy(model).count_rows(fault(rows, room))) == 0, name


@pytest.mark.xfail(strict=True, raises=BrokenPromiseError, reason="long_loop_keeps_ok")
def test_sensor_that_loops_over_129_rows_loses_ok():
    room = LinearRoom(16)
    model, rows = room.train_model(), room.draw_rows(room.draw_counts())
    short_loop, long_loop = (
        copy.copy(model).count_rows(np.tile(rows[:row_count], (3, 1))).status[-row_count:]
        for row_count in (128, 129)
    )
    assert "ok" not in short_loop
    with check_promise():
        assert "ok" not in long_loop


@pytest.mark.parametrize("generator", ["motion", "latent", "multipath"])
def test_device_in_another_room_loses_ok_before_the_next_adaptation(generator):
    room, counts = Room(generator, 0), np.arange(11).repeat(32)
    model = room.train_model(np.tile(np.arange(11), 3))
    model.capacity = 10
    model.add_unlabelled_rows(room.draw_rows(np.tile(counts, 3)))
    assert compute_ok_share(model.estimate_counts(room.draw_rows(counts))) > 0.1
    estimates = model.estimate_counts(Room(generator, 1).draw_rows(counts))
    # A quiet room can still be counted as empty.
    assert compute_ok_share(estimates) < 0.05
    assert np.abs(estimates.counts - counts)[estimates.status == "ok"].max(initial=0) <= 3


def test_dead_sensor_gets_the_whole_interval_and_ok_returns_after_its_repair():
    room = LinearRoom(32)
    model, counts = room.train_model(), room.draw_counts()
    estimates = model.count_rows(FAULTS["dead"](room.draw_rows(counts), room))
    assert (set(estimates.low), set(estimates.high)) == ({0}, {10})
    estimates = model.count_rows(room.draw_rows(counts))
    assert compute_ok_share(estimates) > 0.3
    assert np.abs(estimates.counts - counts)[estimates.status == "ok"].max() <= 3


@pytest.mark.parametrize("feature_count", [1, 2, 3])
def test_narrow_sensor_is_stuck_if_its_samples_never_repeat(feature_count):
    room = LinearRoom(feature_count)
    estimates = room.train_model().count_rows(room.draw_rows([8]).repeat(100, axis=0))
    assert set(estimates.status[3:]) == {"stuck"}


@pytest.mark.parametrize("sample_count", [60, 3000])
@pytest.mark.parametrize("feature_count", [1, 2, 3])
def test_narrow_sensor_may_rest_at_the_limit_of_its_samples(feature_count, sample_count):
    """The samples have no times, so all those of the empty room are one."""
    rng, labels = np.random.default_rng(0), (np.arange(sample_count) // 5 + 1) % 5

    def draw_rows(counts):
        return (counts[:, None] * rng.lognormal(0, 0.1, (len(counts), feature_count))).round(6)

    model, counts = train_model(draw_rows(labels), labels), np.repeat([2, 0, 4, 0], 100)
    estimates = model.count_rows(draw_rows(counts))
    assert not estimates.counts[counts == 0].any()
    assert set(estimates.status[counts == 0]) == {"ok"}
    frozen_rows = draw_rows(np.array([2])).repeat(100, axis=0)
    assert set(model.count_rows(frozen_rows).status[3:]) == {"stuck"}


def test_coarse_sensor_may_repeat_rows_as_its_samples_do():
    def quantize_rows(rows):
        return np.rint(rows / 2)

    room = LinearRoom(1)
    model, counts = room.train_model(quantize_rows), np.append(room.draw_counts(), [0] * 64)
    estimates = model.count_rows(quantize_rows(room.draw_rows(counts)))
    assert compute_ok_share(estimates) > 0.8
    assert "stuck" not in estimates.status
    untimed_model = room.train_model(quantize_rows, has_times=False)
    assert "stuck" not in untimed_model.count_rows(quantize_rows(room.draw_rows(counts))).status
    frozen_rows = quantize_rows(room.draw_rows([8])).repeat(200, axis=0)
    assert compute_ok_share(model.count_rows(frozen_rows)) == 0


def test_empty_room_of_raw_csi_is_neither_frozen_nor_a_misfit():
    def extract_features(day, periods):
        extractor = CsiExtractor()
        channels = csi_room.Room(1, day, 25).generate_channels(periods, (1, 56), 20)
        return np.array([row.features for x in channels for row in extractor.add_amplitudes(*x)])

    counts = np.tile([4, 0, 2, 6, 1, 3, 5], 2)
    samples = extract_features(0, [csi_room.Period(30, count) for count in counts])
    # A row has the label of its window's center, so some empty samples show motion.
    labels, rows = (
        counts.repeat(15)[2:][: len(samples)],
        extract_features(1, [csi_room.Period(300)]),
    )
    for step in (1, 4, 7):
        model = SiteModel(create_encoder(samples.shape[1]), capacity=6)
        model.add_samples(samples[::step], labels[::step])
        assert compute_ok_share(model.count_rows(rows)) > 0.95, step


@pytest.mark.parametrize("feature_count", [3, 12])
def test_slowly_refreshed_features_are_frozen_only_after_a_long_run(feature_count):
    room = LinearRoom(feature_count)
    model, rows = room.train_model(), room.draw_rows(room.draw_counts())
    is_slow = np.arange(feature_count) < feature_count // 3
    slow_rows = np.where(is_slow, rows[::32].repeat(32, axis=0), rows)
    assert compute_ok_share(copy.copy(model).count_rows(slow_rows)) > 0.9
    assert compute_ok_share(model.count_rows(np.where(is_slow, rows[0], rows))) == 0


def test_constant_feature_that_is_unrelated_to_the_count_is_no_fault():
    room = LinearRoom(3)
    room.step[0] = 0
    model, rows = room.train_model(), room.draw_rows(room.draw_counts())
    rows[:, 0] = room.base[0]
    assert compute_ok_share(model.count_rows(rows)) > 0.9


def test_integer_sensor_may_rest_at_one_level_in_an_empty_room():
    room = LinearRoom(3)
    model, rows = room.train_model(np.rint), np.rint(room.base)[None].repeat(400, axis=0)
    assert compute_ok_share(copy.copy(model).count_rows(rows)) == 0
    rows[np.cumsum(room.rng.integers(10, 25, 40)).clip(max=399), 0] += 1
    assert compute_ok_share(model.count_rows(rows)) > 0.9


@pytest.mark.xfail(
    strict=True, raises=BrokenPromiseError, reason="dead_motion_sensor_is_empty_room"
)
def test_dead_sensor_loses_ok_if_its_features_are_near_0_in_an_empty_room():
    room = LinearRoom(8)
    room.base, room.step = np.full(8, 0.1), np.abs(room.step)
    model = room.train_model(np.abs)
    ok_share = compute_ok_share(model.count_rows(np.abs(room.rng.normal(0, 0.02, (300, 8)))))
    with check_promise():
        assert ok_share == 0


@pytest.mark.xfail(strict=True, raises=BrokenPromiseError, reason="noisy_frozen_sensor_is_ok")
def test_frozen_sensor_loses_ok_although_it_adds_some_noise():
    room = LinearRoom(8)
    rows = room.rng.normal(room.draw_rows([6]), 0.05, (300, 8))
    ok_share = compute_ok_share(room.train_model().count_rows(rows))
    with check_promise():
        assert ok_share == 0


@pytest.mark.xfail(strict=True, raises=BrokenPromiseError, reason="resting_integers_are_uncertain")
def test_sensor_of_two_integers_may_rest_in_an_empty_room():
    room = LinearRoom(2)
    model, rows = room.train_model(np.rint), np.rint(room.base)[None].repeat(400, axis=0)
    assert compute_ok_share(copy.copy(model).count_rows(np.rint(room.draw_rows([0] * 400)))) > 0.9
    rows[100::100, 0] += 1
    ok_share = compute_ok_share(model.count_rows(rows))
    with check_promise():
        assert ok_share > 0.9


@pytest.mark.xfail(strict=True, raises=BrokenPromiseError, reason="ambient_column_loses_ok")
def test_column_that_is_unrelated_to_the_count_may_leave_its_labelled_range():
    room = LinearRoom(8)
    room.step[0] = 0
    model, rows = room.train_model(), room.draw_rows(room.draw_counts())
    assert compute_ok_share(copy.copy(model).count_rows(rows)) > 0.9
    rows[:, 0] += 30
    ok_share = compute_ok_share(model.count_rows(rows))
    with check_promise():
        assert ok_share > 0.9


@pytest.mark.xfail(strict=True, raises=BrokenPromiseError, reason="rescaled_feature_keeps_ok")
def test_rescaled_sensor_of_one_feature_has_no_ok_count_that_is_far_off():
    room = LinearRoom(1)
    model, counts = room.train_model(), room.draw_counts()
    rows = room.draw_rows(counts)
    estimates = [copy.copy(model).count_rows(scale * rows) for scale in (1, 0.7)]
    shares = [np.mean((x.status == "ok") & (np.abs(x.counts - counts) > 3)) for x in estimates]
    assert shares[0] < 0.01
    with check_promise():
        assert shares[1] < 0.01


@pytest.mark.parametrize("name", ["looping", "partly frozen", "moved"])
def test_statuses_depend_neither_on_batches_nor_on_restarts(name):
    room = LinearRoom(16)
    model, rows = room.train_model(), room.draw_rows(room.draw_counts(10))
    rows[100:200] = FAULTS[name](rows[100:200], room)
    expected, statuses = copy.copy(model).count_rows(rows).status, []
    for batch in np.split(rows, 16):
        statuses.extend(model.count_rows(batch).status)
        model = SiteModel.from_records(model.export_records())
    assert statuses == expected.tolist()
    assert "ok" in expected[250:]
    assert "ok" not in expected[170:200]


@pytest.mark.parametrize("classes", [(0, 10), (0, 8)])
def test_counts_between_distant_labels_are_not_wrongly_ok(classes):
    errors = []
    for room in (Room("multipath", index) for index in range(3)):
        model = room.train_model(np.tile(classes, 20))
        model.capacity = classes[-1]
        model.add_unlabelled_rows(room.draw_rows(room.rng.choice(classes, 32).repeat(32)))
        counts = np.arange(classes[-1] + 1).repeat(32)
        estimates = model.count_rows(room.draw_rows(counts))
        errors.extend(np.abs(estimates.counts - counts)[estimates.status == "ok"])
    assert len(errors) > 64
    assert max(errors) <= 3


def test_room_for_over_20_people_may_be_fuller_than_the_highest_class():
    rng = np.random.default_rng(0)
    direction = rng.normal(0, 6, 16)

    def draw_rows(counts):
        signal = np.outer(1 - np.exp(-counts / 14), direction)
        return 30 + signal + rng.normal(0, 0.7, signal.shape)

    labels = np.tile(np.arange(0, 21, 2), 4).repeat(15)
    model = train_model(draw_rows(labels), labels)
    model.capacity = 32
    model.add_unlabelled_rows(draw_rows(np.tile([0, 12, 20, 28, 30], 8).repeat(32)))
    estimates = model.count_rows(draw_rows(np.full(300, 28)))
    assert "ok" not in estimates.status
    assert np.mean(estimates.high == 32) > 0.9


def test_blend_changes_no_status_in_shadow_mode():
    room = LinearRoom(32)
    curvature = room.rng.normal(0, 0.05, 32)

    def draw_rows(counts):
        return room.draw_rows(counts) + np.outer(np.square(counts), curvature)

    labels, model = np.arange(3).repeat(15), SiteModel(create_encoder(32), mode="shadow")
    model.add_samples(draw_rows(labels), labels)
    rows, blended = draw_rows(room.rng.integers(7, 11, 24).repeat(32)), copy.copy(model)
    means = np.array([draw_rows(np.full(200, count)).mean(axis=0) for count in range(11)])
    blended.apply_blend(create_blend(model.encoder, means, range(11)))
    statuses = model.count_rows(rows).status
    assert "moved" in statuses
    assert blended.count_rows(rows).status.tolist() == statuses.tolist()
