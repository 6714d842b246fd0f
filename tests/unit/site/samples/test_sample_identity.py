"""Which labelled rows are new samples, repeats, corrections or a faulty sensor's."""

import numpy as np
import pytest

from protoblend import SiteModel, create_encoder
from protoblend.site.samples import store as samples
from protoblend.site.samples.upgrade import upgrade_version_1
from tests.support.promises import BrokenPromiseError, check_promise
from tests.support.samples import select_published

LABELS = np.repeat(np.arange(4), 30)
TIMES = 1_800_000_000.25 + np.arange(120)


def create_model(feature_count):
    """Its noise is the same in every run."""
    return SiteModel(create_encoder(feature_count))


def upgrade_model(rows, labels, times):
    model = create_model(rows.shape[1])
    model.sample_store = upgrade_version_1(rows.astype(np.float32), labels, times)
    return model


def draw_rows(feature_count=16, seed=0):
    noise = np.random.default_rng(seed).normal(0, 1, (len(LABELS), feature_count))
    return np.rint(-60 + np.outer(LABELS, np.linspace(-8, 8, feature_count)) + noise)


@pytest.mark.parametrize(("feature_count", "max_added_count"), [(3, 30), (16, 3)])
@pytest.mark.parametrize("batch_size", [2, 1000])
def test_stuck_sensor_evicts_no_sample(monkeypatch, feature_count, max_added_count, batch_size):
    monkeypatch.setattr(samples, "WINDOW_SIZE", 150)
    model, rows = create_model(feature_count), draw_rows(feature_count)
    model.add_samples(rows[:-1], LABELS[:-1], TIMES[:-1])
    for _ in range(2):
        for batch in np.arange(1000).reshape(-1, batch_size):
            model.add_samples(rows[0 * batch], batch // 250, TIMES[-1] + batch)
        model.add_samples(rows[-1:], LABELS[-1:], TIMES[-1:] + 1000)
        model = SiteModel.from_records(model.export_records())
        features = model.get_samples()[0]
        assert len(features) == len(rows) + max_added_count
        assert np.array_equal(features[:119], rows[:119])


def test_dead_sensor_changes_no_prototype():
    model = create_model(16)
    model.add_samples(draw_rows(), LABELS, TIMES)
    expected = model.build_upload().prototypes
    for label in range(6):
        model.add_samples(np.full((3, 16), -label), 3 * [label], TIMES[:3] + 1000)
    assert model.build_upload().prototypes == expected
    assert np.array_equal(model.predict(draw_rows(seed=1)), LABELS)


@pytest.mark.parametrize(
    ("times", "later_times"),
    [(TIMES, None), (None, TIMES), (TIMES, TIMES // 1), (TIMES, TIMES // 60 * 60)],
)
def test_coarse_row_is_corrected_without_its_exact_time(times, later_times):
    model, rows = create_model(16), draw_rows()
    model.add_samples(rows, np.where(LABELS == 3, 9, LABELS), times)
    assert [model.add_samples(rows, LABELS, later_times) for _ in range(2)] == [30, 0]
    assert np.array_equal(model.get_samples()[1], LABELS)


@pytest.mark.parametrize(("times", "later_times"), [(TIMES, None), (None, TIMES)])
def test_evicted_coarse_row_enters_no_second_block(monkeypatch, times, later_times):
    monkeypatch.setattr(samples, "WINDOW_SIZE", 30)
    model = create_model(16)
    assert model.add_samples(draw_rows(), LABELS, times) == 120
    assert model.add_samples(draw_rows(), LABELS, later_times) == 0


def test_repeat_without_times_keeps_the_labels_of_equal_rows():
    model, rows = create_model(2), np.random.default_rng(0).integers(0, 3, (120, 2))
    assert [model.add_samples(rows, LABELS, times) for times in (TIMES, None)] == [120, 0]


def test_coarse_rows_at_other_times_are_new_samples_and_change_no_earlier_one():
    """A replay with shifted times has the bytes of a room that fills alike on two days."""
    model, rows = create_model(16), draw_rows()
    assert [model.add_samples(rows, LABELS, TIMES) for _ in range(2)] == [120, 0]
    assert model.add_samples(rows, LABELS + 4, TIMES + 3600) == 120
    assert np.array_equal(model.get_samples()[1], [*LABELS, *LABELS + 4])


@pytest.mark.parametrize("feature_count", [3, 16])
@pytest.mark.parametrize("ids", [np.arange(120), [f"visit-{index}" for index in range(120)]])
def test_shifted_replay_with_identifiers_corrects_the_first_samples(feature_count, ids):
    model, rows = create_model(feature_count), draw_rows(feature_count)
    assert model.add_samples(rows, LABELS, TIMES, ids=ids) == 120
    assert model.add_samples(rows, LABELS, TIMES + 3600, ids=ids) == 0
    model = SiteModel.from_records(model.select_features([0, 1]).export_records())
    assert model.add_samples(rows[:, :2], LABELS + 4, TIMES + 3600, ids=ids) == 120
    assert np.array_equal(model.get_samples()[1:], [LABELS + 4, TIMES])


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="shifted_replay_adds_samples: without ids, a room that fills alike gives the same input",
)
def test_shifted_replay_without_identifiers_adds_no_sample():
    model, rows = create_model(16), draw_rows().round()
    assert model.add_samples(rows, LABELS, TIMES) == 120
    with check_promise():
        assert model.add_samples(rows, LABELS, TIMES + 3600) == 0


@pytest.mark.parametrize(
    ("ids", "message"),
    [
        ([0, 7], "already names a row with other features"),
        ([7, 7], "already names a row with other features"),
        ([7], "ids must be 2 strings or integers"),
        ("ab", "ids must be 2 strings or integers"),
        ([7, None], r"ids\[1\] is None"),
    ],
)
def test_invalid_identifiers_change_nothing(ids, message):
    model, rows = create_model(16), draw_rows()
    model.add_samples(rows[:2], [0, 0], ids=[0, 1])
    with pytest.raises(ValueError, match=message):
        model.add_samples(rows[2:4], [1, 1], ids=ids)
    assert model.get_samples()[1].tolist() == [0, 0]


def test_frequent_wide_row_loses_no_label():
    model, times = create_model(16), np.arange(2000)
    assert model.add_samples(draw_rows()[times % 2], times % 3, TIMES[0] + times) == 2000


def test_sample_without_a_time_absorbs_only_one_later_row():
    model = create_model(2)
    model.add_samples([[1, 2]], [1])
    model.add_samples(3 * [[1, 2]], [1, 2, 3], TIMES[:3])
    assert model.get_samples()[1].tolist() == [1, 2, 3]


@pytest.mark.parametrize("batch_size", [1, 7, 120])
def test_late_label_keeps_samples_of_a_constant_empty_room(batch_size):
    model, rows = create_model(16), draw_rows()
    model.add_samples(rows[30:], LABELS[30:], TIMES[30:] - 1000)
    labels = np.tile(np.repeat([1, 0], 20), 3)
    for batch in np.split(np.arange(120), range(batch_size, 120, batch_size)):
        model.add_samples(rows[0 * batch], labels[batch], TIMES[batch])
    assert model.get_samples()[1][90:].tolist() == [1, 1, 1, 0, 0, 0]
    assert model.predict(rows[:1]).tolist() == [0]


@pytest.mark.parametrize("wrong_label_count", [3, 20, 50])
def test_wrong_labels_keep_the_samples_of_an_all_zero_empty_room(wrong_label_count):
    model, labels = create_model(8), np.tile(np.arange(4), 60)
    rows = np.random.default_rng(0).poisson(100 * labels[:, None], (240, 8))
    labels[1::4][:wrong_label_count] = 0
    model.add_samples(rows, labels, TIMES[0] + np.arange(240))
    estimates = model.estimate_counts(rows[:1])
    assert (estimates.counts.tolist(), estimates.status.tolist()) == ([0], ["ok"])


@pytest.mark.parametrize("baseline", [0.5, 1, 3, 10, -60])
def test_dead_sensor_is_no_empty_room(baseline):
    model, labels = create_model(8), np.tile(np.arange(4), 30)
    rows = np.random.default_rng(0).normal(baseline + labels[:, None], 0.05, (120, 8))
    model.add_samples(rows, labels, TIMES)
    expected = model.build_upload().prototypes
    model.add_samples(np.zeros((9, 8)), 9 * [0], TIMES[:9] + 1000)
    assert model.build_upload().prototypes == expected


@pytest.mark.parametrize("feature_count", [1, 2, 3, 6])
def test_random_coarse_rows_are_no_replay(feature_count):
    rows = np.random.default_rng(0).normal(-60, 2, (20_000, feature_count)).round()
    model, times = create_model(feature_count), np.arange(len(rows))
    assert model.add_samples(rows, times // 100 % 4, times) == len(rows)


@pytest.mark.parametrize("feature_count", [4, 16])
@pytest.mark.parametrize("factors", [(1, 1, 1), (0, 0, 1)])
@pytest.mark.parametrize("is_reset", [False, True])
def test_equal_rows_in_a_block_reveal_no_row(feature_count, factors, is_reset):
    model, readings = create_model(feature_count), draw_rows(feature_count)[:12]
    rows = np.concatenate([np.outer(factors, reading) for reading in readings])
    if is_reset:
        model.add_samples(rows, 36 * [0], TIMES[:36])
        model = model.create_successor(model.encoder)
    previous_sum = 0
    for count, reading in zip(range(3, 37, 3), readings, strict=True):
        model.add_samples(rows[:count], count * [0], TIMES[:count])
        upload = model.build_upload()
        row_sum = upload.get_prototypes()[0] * upload.sample_counts[0] if upload.classes else 0
        assert not np.allclose(row_sum - previous_sum, sum(factors) * reading, atol=0.01)
        previous_sum = row_sum
    if feature_count == 16 and all(factors):
        assert upload.sample_counts[0] >= 30


def test_samples_that_have_only_a_date_from_an_earlier_version_are_not_learned_again():
    rows, labels, times = draw_rows(3)[::10], LABELS[::10], TIMES[::10]
    model = upgrade_model(rows, labels, times // 86400 * 86400)
    assert [model.add_samples(rows, labels, times + n * 86400) for n in (0, 0, 2)] == [0, 0, 12]


@pytest.mark.parametrize("seed", range(8))
def test_blocks_of_a_replay_do_not_depend_on_how_calls_split_it(monkeypatch, seed):
    monkeypatch.setattr(samples, "WINDOW_SIZE", 60)
    random = np.random.default_rng(seed)
    indices = np.concatenate([np.arange(*np.sort(random.integers(120, size=2))) for _ in range(6)])
    indices = indices.repeat(1 + indices % 2)
    rows, times = draw_rows(3 + 13 * (seed % 2))[indices], np.arange(len(indices))
    records = []
    for batch_count in 1, 37, len(rows):
        model = create_model(rows.shape[1])
        for batch in np.array_split(times, batch_count):
            model.add_samples(rows[batch], LABELS[indices[batch]], batch)
        records.append(dict(model.export_records()))
    assert records[0] == records[1] == records[2]


def test_room_that_fills_alike_on_two_days_keeps_every_label():
    model, counts = create_model(2), np.array(20 * [0] + [1, 2, 3, 4] + 20 * [5])
    rows, labels = np.tile(counts[:, None], (2, 2)), np.append(counts, counts + 2 * (counts == 5))
    model.add_samples(rows, labels, TIMES[: len(rows)])
    assert np.array_equal(model.get_samples()[1], labels)


def test_new_rows_change_no_sample_with_a_complete_time_from_an_earlier_version():
    rows, labels = draw_rows(3)[::10], LABELS[::10]
    model = upgrade_model(rows, labels, TIMES[::10])
    model.add_samples(rows, labels + 1, TIMES[::10] + 7200)
    assert model.get_samples()[1].tolist() == [*labels, *labels + 1]


def test_three_rows_of_zeros_do_not_replace_the_empty_room():
    model, means = create_model(8), np.array([20, 36, 96, 156])[LABELS]
    rows = means[:, None] * np.random.default_rng(0).normal(1, 0.05, (120, 8))
    rows[:3] = 0
    model.add_samples(rows, LABELS, TIMES)
    assert not model.predict(rows[3:30]).any()


@pytest.mark.parametrize("start", range(3))
def test_readings_that_are_written_three_times_are_published(start):
    model = create_model(4)
    rows = np.unique(draw_rows(4)[:30], axis=0)[:12].repeat(3, axis=0)[start:]
    assert model.add_samples(rows, len(rows) * [0], TIMES[: len(rows)]) == len(rows)
    assert model.build_upload().sample_counts[0] > len(rows) - 6


def test_class_with_two_distinct_rows_has_no_prototype_and_evicts_no_other(monkeypatch):
    """Any mean of it would show its rows."""
    monkeypatch.setattr(samples, "WINDOW_SIZE", 200)
    model, rows = create_model(16), draw_rows()
    model.add_samples(rows[30:], LABELS[30:], TIMES[30:])
    model.add_samples(rows[np.arange(1000) % 2], 1000 * [0], np.arange(1000))
    assert np.bincount(model.get_samples()[1]).tolist() == [110, 30, 30, 30]
    assert np.unique(select_published(model)["label"]).tolist() == [1, 2, 3]


def test_rows_that_are_equal_without_a_counter_are_not_published():
    model, rows = create_model(5), draw_rows(4)[[0, 0, 0, 1, 2, 3]]
    model.add_samples(np.column_stack([rows, range(6)]), 6 * [0], TIMES[:6])
    assert model.select_features([0, 1, 2, 3]).build_upload().sample_counts == (3,)


def test_repeats_replace_old_samples_but_leave_a_prototype(monkeypatch):
    monkeypatch.setattr(samples, "WINDOW_SIZE", 120)
    model = create_model(4)
    model.add_samples(np.tile(draw_rows(4), (20, 1)), 2400 * [0], np.arange(2400))
    assert model.build_upload().sample_counts[0] > 110


@pytest.mark.parametrize("feature_count", [3, 4])
def test_prototypes_follow_levels_that_return_to_earlier_values(monkeypatch, feature_count):
    monkeypatch.setattr(samples, "WINDOW_SIZE", 300)
    model, offsets = create_model(feature_count), np.repeat([0, 9, 0], 3000)
    labels = np.arange(9000) // 25 % 3
    means = -60 - offsets - 3 * labels
    rows = np.random.default_rng(0).normal(means[:, None], 0.5, (9000, feature_count)).round()
    model.add_samples(rows - 4 * np.arange(feature_count), labels, np.arange(9000))
    prototypes = model.build_upload().get_prototypes() + 4 * np.arange(feature_count)
    assert np.allclose(prototypes.mean(axis=1), [-60, -63, -66], atol=0.3)


@pytest.mark.parametrize("later_row_count", [60, 600])
def test_evicted_rows_from_an_earlier_version_are_not_learned_again(monkeypatch, later_row_count):
    monkeypatch.setattr(samples, "WINDOW_SIZE", 120)
    rows, times = np.arange(2880).reshape(-1, 4), TIMES[0] + np.arange(720)
    labels, later = np.zeros(720, int), slice(120, 120 + later_row_count)
    model = upgrade_model(rows[:120], labels[:120], TIMES)
    model.add_samples(rows[later], labels[later], times[later])
    assert [model.add_samples(rows[:120], labels[:120], TIMES + n) for n in (0, 1000)] == [0, 120]


def test_prototypes_of_two_integer_features_are_the_class_means():
    model, labels = create_model(2), np.arange(2000) // 25 % 4
    rows = np.random.default_rng(0).normal(-60 - 1.5 * labels[:, None], 1, (2000, 2)).round()
    model.add_samples(rows, labels, np.arange(2000))
    counts = (-60 - model.build_upload().get_prototypes().mean(axis=1)) / 1.5
    assert np.allclose(counts, range(4), atol=0.2)


def test_classes_with_the_same_rows_both_have_a_prototype():
    model, rows = create_model(3), np.random.default_rng(0).integers(-52, -50, (60, 3))
    model.add_samples(rows, np.repeat([0, 1], 30), np.arange(60))
    classes = model.build_upload().classes
    assert classes == (0, 1)


@pytest.mark.parametrize("valid_count", [3, 7])
def test_one_run_of_narrow_zeros_does_not_replace_the_empty_room(valid_count):
    model, labels = create_model(4), np.array(valid_count * [0] + 20 * [1, 2, 3])
    means = -50 - 6 * np.arange(4) - 5 * labels[:, None]
    rows = np.random.default_rng(0).normal(means).round()
    model.add_samples(rows, labels, TIMES[: len(rows)])
    expected = model.build_upload().prototypes
    model.add_samples(np.zeros((120, 4)), 120 * [0], TIMES + 1000)
    assert model.build_upload().prototypes == expected
    assert np.abs(model.predict(rows) - labels).mean() < 0.1


def test_removing_a_counter_keeps_every_prototype():
    model, labels = create_model(5), np.repeat([0, 1, 2], 300)
    means = -50 - 6 * np.arange(4) - 2 * np.arange(3)[:, None]
    rows = np.random.default_rng(0).normal(means[labels], 0.4).round()
    model.add_samples(np.column_stack([rows, range(900)]), labels, np.arange(900))
    upload = model.select_features([0, 1, 2, 3]).build_upload()
    assert upload.classes == (0, 1, 2)
    # A person changes each feature by 2.
    assert np.sqrt(np.square(upload.get_prototypes() - means).mean()) < 0.12


class ProjectionEncoder:
    space, feature_count, dimension = "projection", 5, 256

    def encode(self, features):
        return features @ np.random.default_rng(0).normal(size=(5, 256))


@pytest.mark.parametrize("encoder", [create_encoder(5), ProjectionEncoder()])
def test_held_reading_changes_no_prototype(encoder):
    model = SiteModel(encoder)
    rows = np.random.default_rng(0).normal(-50 - 6 * np.arange(5), 2, (30, 5)).round()
    model.add_samples(rows, 30 * [2], TIMES[:30])
    expected = model.build_upload()
    assert expected.classes == (2,)
    for times in np.split(TIMES[30:57], 9):
        assert model.add_samples(3 * [rows[-1]], 3 * [2], times) == 3
        assert model.build_upload().prototypes == expected.prototypes


def test_repeats_of_four_rows_leave_their_prototype(monkeypatch):
    monkeypatch.setattr(samples, "WINDOW_SIZE", 200)
    model, means = create_model(4), np.array([-59.5, -63.5, -68, -72])
    deviations = np.repeat([1.5, 0.1], [120, 2000])[:, None]
    rows = np.random.default_rng(1).normal(means, deviations).round()
    model.add_samples(rows, len(rows) * [0], np.arange(len(rows)))
    upload = model.build_upload()
    assert upload.classes == (0,)
    assert np.allclose(upload.get_prototypes(), means, atol=0.2)


def test_rows_with_the_values_of_withdrawn_samples_are_published():
    model = create_model(2)
    rows = np.random.default_rng(0).normal([-60, -70], 1, (300, 2)).round()
    for label, start_time in (5, 0), (-1, 0), (2, 1000):
        model.set_labels(rows, 300 * [label], start_time + np.arange(300))
    assert model.build_upload().classes == (2,)
