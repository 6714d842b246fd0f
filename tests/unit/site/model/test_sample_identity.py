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
        pytest.param(
            20,
            marks=pytest.mark.xfail(
                strict=True,
                raises=BrokenPromiseError,
                reason="dead_rule_drops_empty_room: 20 of 80 labels 0 are wrong",
            ),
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
