"""Which labelled rows are new samples, repeats, corrections or a faulty sensor's."""

import numpy as np
import pytest

from protoblend import SiteModel, create_encoder
from protoblend.site.model import samples
from tests.support.promises import BrokenPromiseError, check_promise

LABELS = np.repeat(np.arange(4), 30)
TIMES = 1_800_000_000.25 + np.arange(120)


def draw_rows(feature_count=16, seed=0):
    noise = np.random.default_rng(seed).normal(0, 1, (len(LABELS), feature_count))
    return np.rint(-60 + np.outer(LABELS, np.linspace(-8, 8, feature_count)) + noise)


@pytest.mark.parametrize(("feature_count", "max_added_count"), [(3, 30), (16, 3)])
@pytest.mark.parametrize("batch_size", [2, 1000])
def test_stuck_sensor_evicts_no_sample(monkeypatch, feature_count, max_added_count, batch_size):
    monkeypatch.setattr(samples, "WINDOW_SIZE", 150)
    model, rows = SiteModel(create_encoder(feature_count)), draw_rows(feature_count)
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
    model = SiteModel(create_encoder(16))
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
    model, rows = SiteModel(create_encoder(16)), draw_rows()
    model.add_samples(rows, np.where(LABELS == 3, 9, LABELS), times)
    assert [model.add_samples(rows, LABELS, later_times) for _ in range(2)] == [30, 0]
    assert np.array_equal(model.get_samples()[1], LABELS)


@pytest.mark.parametrize(("times", "later_times"), [(TIMES, None), (None, TIMES)])
def test_evicted_coarse_row_enters_no_second_block(monkeypatch, times, later_times):
    monkeypatch.setattr(samples, "WINDOW_SIZE", 30)
    model = SiteModel(create_encoder(16))
    assert model.add_samples(draw_rows(), LABELS, times) == 120
    assert model.add_samples(draw_rows(), LABELS, later_times) == 0


def test_repeat_without_times_keeps_the_labels_of_equal_rows():
    model, rows = SiteModel(create_encoder(2)), np.random.default_rng(0).integers(0, 3, (120, 2))
    assert [model.add_samples(rows, LABELS, times) for times in (TIMES, None)] == [120, 0]


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="shifted_replay_adds_samples: coarse rows with other times are other samples",
)
def test_coarse_recording_that_is_read_again_in_another_time_zone_adds_no_sample():
    model, rows = SiteModel(create_encoder(16)), draw_rows()
    assert [model.add_samples(rows, LABELS, TIMES) for _ in range(2)] == [120, 0]
    added_count = model.add_samples(rows, LABELS, TIMES + 3600)
    with check_promise():
        assert added_count == 0


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="shifted_replay_adds_samples: coarse rows with other times correct no sample",
)
@pytest.mark.parametrize("feature_count", [3, 16])
def test_shifted_replay_corrects_the_first_samples(feature_count):
    model, rows = SiteModel(create_encoder(feature_count)), draw_rows(feature_count)
    model.add_samples(rows, LABELS, TIMES)
    model.add_samples(rows, LABELS + 4, TIMES + 3600)
    with check_promise():
        assert np.array_equal(model.get_samples()[1:], [LABELS + 4, TIMES])


@pytest.mark.parametrize("batch_size", [1, 7, 120])
def test_late_label_keeps_samples_of_a_constant_empty_room(batch_size):
    model, rows = SiteModel(create_encoder(16)), draw_rows()
    model.add_samples(rows[30:], LABELS[30:], TIMES[30:] - 1000)
    labels = np.tile(np.repeat([1, 0], 20), 3)
    for batch in np.split(np.arange(120), range(batch_size, 120, batch_size)):
        model.add_samples(rows[0 * batch], labels[batch], TIMES[batch])
    assert model.get_samples()[1][90:].tolist() == [1, 1, 1, 0, 0, 0]
    assert model.predict(rows[:1]).tolist() == [0]


@pytest.mark.parametrize(
    "wrong_label_count",
    [
        3,
        *(
            pytest.param(
                count,
                marks=pytest.mark.xfail(
                    strict=True,
                    raises=BrokenPromiseError,
                    reason="dead_rule_drops_empty_room: over a fifth of the labels 0 are wrong",
                ),
            )
            for count in (20, 50)
        ),
    ],
)
def test_wrong_labels_keep_the_samples_of_an_all_zero_empty_room(wrong_label_count):
    model, labels = SiteModel(create_encoder(8)), np.tile(np.arange(4), 60)
    rows = np.random.default_rng(0).poisson(100 * labels[:, None], (240, 8))
    labels[1::4][:wrong_label_count] = 0
    model.add_samples(rows, labels, TIMES[0] + np.arange(240))
    estimates = model.estimate_counts(rows[:1])
    with check_promise():
        assert (estimates.counts.tolist(), estimates.status.tolist()) == ([0], ["ok"])


@pytest.mark.parametrize("baseline", [0.5, 1, 3, 10, -60])
def test_dead_sensor_is_no_empty_room(baseline):
    model, labels = SiteModel(create_encoder(8)), np.tile(np.arange(4), 30)
    rows = np.random.default_rng(0).normal(baseline + labels[:, None], 0.05, (120, 8))
    model.add_samples(rows, labels, TIMES)
    expected = model.build_upload().prototypes
    model.add_samples(np.zeros((9, 8)), 9 * [0], TIMES[:9] + 1000)
    assert model.build_upload().prototypes == expected


@pytest.mark.parametrize("feature_count", [1, 2, 3, 6])
def test_random_coarse_rows_are_no_replay(feature_count):
    rows = np.random.default_rng(0).normal(-60, 2, (20_000, feature_count)).round()
    model, times = SiteModel(create_encoder(feature_count)), np.arange(len(rows))
    assert model.add_samples(rows, times // 100 % 4, times) == len(rows)


@pytest.mark.parametrize("feature_count", [4, 16])
@pytest.mark.parametrize("factors", [(1, 1, 1), (0, 0, 1)])
@pytest.mark.parametrize("is_reset", [False, True])
def test_equal_rows_in_a_block_reveal_no_row(feature_count, factors, is_reset):
    model, readings = SiteModel(create_encoder(feature_count)), draw_rows(feature_count)[:12]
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
        assert upload.sample_counts == (12,)


def test_samples_that_have_only_a_date_from_an_earlier_version_are_not_learned_again():
    rows, labels = draw_rows(3)[::10].astype(np.float32), LABELS[::10]
    window = samples.SampleWindow.import_samples(rows, labels, TIMES[::10] // 86400 * 86400)
    counts = [window.set_labels(rows, labels, TIMES[::10] + n * 86400, 0)[1] for n in (0, 2)]
    assert counts == [0, 12]


@pytest.mark.parametrize("seed", range(8))
def test_blocks_of_a_replay_do_not_depend_on_how_calls_split_it(monkeypatch, seed):
    monkeypatch.setattr(samples, "WINDOW_SIZE", 60)
    random = np.random.default_rng(seed)
    indices = np.concatenate([np.arange(*np.sort(random.integers(120, size=2))) for _ in range(6)])
    indices = indices.repeat(1 + indices % 2)
    rows, times = draw_rows(3 + 13 * (seed % 2))[indices], np.arange(len(indices))
    records = []
    for batch_count in 1, 37, len(rows):
        model = SiteModel(create_encoder(rows.shape[1]))
        for batch in np.array_split(times, batch_count):
            model.add_samples(rows[batch], LABELS[indices[batch]], batch)
        records.append(dict(model.export_records()))
    assert records[0] == records[1] == records[2]


def test_room_that_fills_alike_on_two_days_keeps_every_label():
    model, counts = SiteModel(create_encoder(2)), np.array(20 * [0] + [1, 2, 3, 4] + 20 * [5])
    rows, labels = np.tile(counts[:, None], (2, 2)), np.append(counts, counts + 2 * (counts == 5))
    model.add_samples(rows, labels, TIMES[: len(rows)])
    assert np.array_equal(model.get_samples()[1], labels)


def test_new_rows_change_no_sample_with_a_complete_time_from_an_earlier_version():
    rows, labels = draw_rows(3)[::10].astype(np.float32), LABELS[::10]
    window = samples.SampleWindow.import_samples(rows, labels, TIMES[::10])
    window, _ = window.set_labels(rows, labels + 1, TIMES[::10] + 7200, 0)
    assert window.select_current()["label"].tolist() == [*labels, *labels + 1]


def test_three_rows_of_zeros_do_not_replace_the_empty_room():
    model, means = SiteModel(create_encoder(8)), np.array([20, 36, 96, 156])[LABELS]
    rows = means[:, None] * np.random.default_rng(0).normal(1, 0.05, (120, 8))
    rows[:3] = 0
    model.add_samples(rows, LABELS, TIMES)
    assert not model.predict(rows[3:30]).any()


@pytest.mark.parametrize("feature_count", [4, 16])
@pytest.mark.parametrize("seed", range(3))
def test_values_of_a_row_are_in_at_most_one_published_block(monkeypatch, feature_count, seed):
    monkeypatch.setattr(samples, "WINDOW_SIZE", 60)
    random, model = np.random.default_rng(seed), SiteModel(create_encoder(feature_count))
    indices = random.integers(60, size=120).repeat(random.integers(1, 4, 120))
    rows, weights = draw_rows(feature_count)[indices], []
    value_indices = np.unique(rows, axis=0, return_inverse=True)[1].ravel()
    for batch in np.array_split(np.arange(len(rows)), 60):
        model.add_samples(rows[batch], batch // 20 % 2, batch)
        model = SiteModel.from_records(model.export_records())
        published = model.sample_window.select_published()
        for label in range(2):
            times = published["time"][published["label"] == label].astype(int)
            weights.append(np.bincount(value_indices[times], minlength=60))
        assert (weights[-2] + weights[-1]).max() <= 1
    # The three values of a block have equal weights in every prototype.
    columns = np.transpose(weights)[np.any(weights, axis=0)]
    assert len(columns) >= 30
    assert not (np.unique(columns, axis=0, return_counts=True)[1] % 3).any()
    assert not model.list_corrections()


@pytest.mark.parametrize("start", range(3))
def test_readings_that_are_written_three_times_are_published_once(start):
    model = SiteModel(create_encoder(4))
    rows = np.unique(draw_rows(4)[:30], axis=0)[:12].repeat(3, axis=0)[start:]
    for _ in range(2):
        assert model.add_samples(rows, len(rows) * [0], TIMES[: len(rows)]) == len(rows)
        assert model.build_upload().sample_counts == (12,)
        model = model.create_successor(model.encoder)


def test_rows_that_are_equal_without_a_counter_are_not_published():
    model, rows = SiteModel(create_encoder(5)), draw_rows(4)[[0, 0, 0, 1, 2, 3]]
    model.add_samples(np.column_stack([rows, range(6)]), 6 * [0], TIMES[:6])
    assert model.select_features([0, 1, 2, 3]).build_upload().sample_counts == (3,)


def test_repeats_replace_old_samples_but_leave_a_prototype(monkeypatch):
    monkeypatch.setattr(samples, "WINDOW_SIZE", 120)
    model = SiteModel(create_encoder(4))
    model.add_samples(np.tile(draw_rows(4), (20, 1)), 2400 * [0], np.arange(2400))
    assert model.build_upload().sample_counts == (69,)


@pytest.mark.parametrize("feature_count", [3, 4])
def test_prototypes_follow_levels_that_return_to_earlier_values(monkeypatch, feature_count):
    monkeypatch.setattr(samples, "WINDOW_SIZE", 300)
    model, offsets = SiteModel(create_encoder(feature_count)), np.repeat([0, 9, 0], 3000)
    labels = np.arange(9000) // 25 % 3
    means = -60 - offsets - 3 * labels
    rows = np.random.default_rng(0).normal(means[:, None], 0.5, (9000, feature_count)).round()
    model.add_samples(rows - 4 * np.arange(feature_count), labels, np.arange(9000))
    prototypes = model.build_upload().get_prototypes() + 4 * np.arange(feature_count)
    assert np.allclose(prototypes.mean(axis=1), [-60, -63, -66], atol=0.3)


def test_repeats_of_a_block_after_a_reset_have_the_same_noise():
    model, rows = SiteModel(create_encoder(16)), draw_rows()
    model.add_samples(rows[3:6], 3 * [0], TIMES[3:6])
    model = model.create_successor(model.encoder)
    model.add_samples(rows[:3], 3 * [0], TIMES[:3])
    expected = model.build_upload().get_prototypes()
    assert not np.allclose(expected, rows[:3].mean(axis=0))
    model.add_samples(rows[:1], [1], TIMES[:1])
    assert not model.build_upload().classes
    model.add_samples(rows[2::-1], 3 * [0], TIMES[:3] + 1000)
    assert np.array_equal(model.build_upload().get_prototypes(), expected)


@pytest.mark.parametrize("later_row_count", [0, 600])
def test_evicted_rows_from_an_earlier_version_are_not_learned_again(monkeypatch, later_row_count):
    monkeypatch.setattr(samples, "WINDOW_SIZE", 30)
    rows, times = np.arange(2880, dtype=np.float32).reshape(-1, 4), TIMES[0] + np.arange(720)
    labels, later = np.zeros(720, int), slice(120, 120 + later_row_count)
    window = samples.SampleWindow.import_samples(rows[:120], labels[:120], TIMES)
    window, _ = window.set_labels(rows[later], labels[later], times[later], 0)
    counts = [window.set_labels(rows[:120], labels[:120], TIMES + n, 0)[1] for n in (0, 1000)]
    assert counts == [0, 120]


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="distinct_rows_bias_prototypes: a prototype weighs rare and frequent rows equally",
)
def test_prototypes_of_two_integer_features_are_the_class_means():
    model, labels = SiteModel(create_encoder(2)), np.arange(2000) // 25 % 4
    rows = np.random.default_rng(0).normal(-60 - 1.5 * labels[:, None], 1, (2000, 2)).round()
    model.add_samples(rows, labels, np.arange(2000))
    counts = (-60 - model.build_upload().get_prototypes().mean(axis=1)) / 1.5
    with check_promise():
        assert np.allclose(counts, range(4), atol=0.2)


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="distinct_rows_bias_prototypes: a block is published in only one class",
)
def test_classes_with_the_same_rows_both_have_a_prototype():
    model, rows = SiteModel(create_encoder(3)), np.random.default_rng(0).integers(-52, -50, (60, 3))
    model.add_samples(rows, np.repeat([0, 1], 30), np.arange(60))
    classes = model.build_upload().classes
    with check_promise():
        assert classes == (0, 1)


@pytest.mark.parametrize("valid_count", [3, 7])
def test_one_run_of_narrow_zeros_does_not_replace_the_empty_room(valid_count):
    model, labels = SiteModel(create_encoder(4)), np.array(valid_count * [0] + 20 * [1, 2, 3])
    means = -50 - 6 * np.arange(4) - 5 * labels[:, None]
    rows = np.random.default_rng(0).normal(means).round()
    model.add_samples(rows, labels, TIMES[: len(rows)])
    expected = model.build_upload().prototypes
    model.add_samples(np.zeros((120, 4)), 120 * [0], TIMES + 1000)
    assert model.build_upload().prototypes == expected
    assert np.abs(model.predict(rows) - labels).mean() < 0.1


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="ignored_counter_withholds_blocks: a block with a repeated row is not published",
)
def test_removing_a_counter_keeps_every_prototype():
    model, labels = SiteModel(create_encoder(5)), np.repeat([0, 1, 2], 300)
    means = -50 - 6 * np.arange(4) - 2 * np.arange(3)[:, None]
    rows = np.random.default_rng(0).normal(means[labels], 0.4).round()
    model.add_samples(np.column_stack([rows, range(900)]), labels, np.arange(900))
    upload = model.select_features([0, 1, 2, 3]).build_upload()
    with check_promise():
        assert upload.classes == (0, 1, 2)
        assert np.allclose(upload.get_prototypes(), means, atol=0.15)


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


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="repeats_evict_prototype: the retained rows complete no logged block",
)
def test_repeats_of_four_rows_leave_their_prototype(monkeypatch):
    monkeypatch.setattr(samples, "WINDOW_SIZE", 200)
    model, means = SiteModel(create_encoder(4)), np.array([-59.5, -63.5, -68, -72])
    deviations = np.repeat([1.5, 0.1], [120, 2000])[:, None]
    rows = np.random.default_rng(1).normal(means, deviations).round()
    model.add_samples(rows, len(rows) * [0], np.arange(len(rows)))
    upload = model.build_upload()
    with check_promise():
        assert upload.classes == (0,)
        assert np.allclose(upload.get_prototypes(), means, atol=0.2)


def test_rows_with_the_values_of_withdrawn_samples_are_published():
    model = SiteModel(create_encoder(2))
    rows = np.random.default_rng(0).normal([-60, -70], 1, (300, 2)).round()
    for label, start_time in (5, 0), (-1, 0), (2, 1000):
        model.set_labels(rows, 300 * [label], start_time + np.arange(300))
    assert model.build_upload().classes == (2,)
