"""The sample of unlabelled rows, sensor faults, and the mean that a site uploads."""

import numpy as np
import pytest

from protoblend.protocol.uploads import MODE_TAG
from protoblend.site.encoder import create_encoder
from protoblend.site.model import SiteModel
from protoblend.site.model.shared_mean import DAY_SECONDS
from protoblend.site.model.unlabelled import MAX_ROW_COUNT, MAX_SPAN, RUN_LENGTH, UnlabelledRows
from tests.support.toy_site import FEATURE_COUNT, ToySite


def collect_sample(stream, batch_size):
    unlabelled = UnlabelledRows.create_empty(1)
    for start in range(0, len(stream), batch_size):
        unlabelled = unlabelled.add_rows(stream[start : start + batch_size, None])
        assert len(unlabelled.sample) <= MAX_ROW_COUNT
        # Four sampled runs, and the incomplete one whose mean is still to be taken.
        assert len(unlabelled.pending) < 5 * RUN_LENGTH
        assert len(unlabelled.means) < 96
    return unlabelled.sample["features"][:, 0]


@pytest.mark.parametrize(("row_count", "min_span"), [(700, 420), (3000, 1350), (20_000, 7500)])
def test_sample_is_bounded_spans_the_recent_rows_and_ignores_batch_size(row_count, min_span):
    stream = np.arange(row_count, dtype=np.float32)
    sample = collect_sample(stream, row_count)
    assert np.array_equal(sample, collect_sample(stream, 37))
    assert len(sample) >= MAX_ROW_COUNT
    assert np.ptp(sample) > min_span
    assert sample[-1] > 2 / 3 * row_count


@pytest.mark.parametrize("row_count", [700, 3000, 20_000])
def test_sample_of_a_varying_count_spans_most_of_the_stream(row_count):
    for seed in range(10):
        rng = np.random.default_rng(seed)
        counts = np.repeat(rng.integers(0, 21, row_count // 100), 100)
        stream = rng.normal(counts, 0.1).astype(np.float32)
        sample = UnlabelledRows.create_empty(1).add_rows(stream[:, None]).sample
        assert np.ptp(sample["index"]) > 0.6 * min(row_count, MAX_SPAN), f"seed {seed}"


def test_steady_rows_evict_few_others_until_those_expire():
    rng = np.random.default_rng(0)
    day = np.repeat(rng.integers(1, 21, 100), 100) + rng.normal(0, 0.1, 10_000)
    for night_length, min_share, max_share in (100_000, 0.5, 0.9), (MAX_SPAN + 1024, 0, 0):
        stream = np.append(day, rng.normal(0, 0.05, night_length)).astype(np.float32)
        assert min_share <= np.mean(collect_sample(stream, 5000) > 0.5) <= max_share


def test_block_means_have_little_noise_and_ignore_glitches_and_batch_size():
    stream = np.random.default_rng(0).normal(5, 1, (20_000, 8)).astype(np.float32)
    stream[::10] *= 1e6
    whole, parts = UnlabelledRows.create_empty(8).add_rows(stream), UnlabelledRows.create_empty(8)
    for batch in np.array_split(stream, 541):
        parts = parts.add_rows(batch)
    assert whole.means.tobytes() == parts.means.tobytes()
    assert whole.block_means.shape == (32, 8)
    assert np.sqrt(np.square(whole.block_means - 5).mean()) < 0.15


def test_stuck_and_dead_rows_are_reported_for_any_batch_size():
    site = ToySite()
    model, rows = site.train(60), site.draw(3)[0]
    rows = np.vstack([rows[[0, 1, 1, 1, 1, 1, 2]], np.zeros((4, FEATURE_COUNT))])
    expected = [False] * 4 + [True, True, False] + [True] * 4
    assert model.find_sensor_faults(rows).tolist() == expected
    for row, is_faulty in zip(rows, expected, strict=True):
        assert model.find_sensor_faults([row]).tolist() == [is_faulty]
        model.add_unlabelled_rows([row])
    assert model.build_upload().tags[MODE_TAG] == "stuck"


def test_flat_row_at_a_class_mean_is_no_fault():
    labels, model = np.arange(40) % 4, SiteModel(create_encoder(8))
    model.add_samples(labels[:, None] + np.random.default_rng(0).normal(0, 0.1, (40, 8)), labels)
    assert model.find_sensor_faults([[2] * 8, [99] * 8]).tolist() == [False, True]


def test_unlabelled_mean_needs_256_rows_and_then_changes_at_most_daily(monkeypatch):
    site, model = ToySite(), SiteModel(create_encoder(FEATURE_COUNT))

    def build_mean(row_count, day):
        monkeypatch.setattr("time.time", lambda: 1e9 + day * DAY_SECONDS)
        model.add_unlabelled_rows(site.draw(row_count)[0])
        return model.build_upload().unlabelled_mean

    assert not build_mean(255, 0)
    first = build_mean(1, 0)
    assert np.frombuffer(first, "<f4") == pytest.approx(site.means.mean(axis=0), abs=0.6)
    assert build_mean(100, 0.1) == first
    second = build_mean(200, 0.5)
    model = SiteModel.from_records(model.export_records())
    assert build_mean(2000, 1.4) == second != first
    assert build_mean(0, 1.6) != second
    model.shares_unlabelled_mean = False
    assert not build_mean(0, 1.6)


@pytest.mark.usefixtures("disable_noise")
def test_unlabelled_mean_minus_prototypes_isolates_no_sample():
    rows, model = np.eye(256), SiteModel(create_encoder(256))
    model.add_samples(rows, np.zeros(256))
    model.add_unlabelled_rows(rows)
    upload = model.build_upload()
    mean, prototype = upload.get_unlabelled_mean(), upload.get_prototypes()[0]
    assert prototype[-1] == 0
    # The best combination leaves more of the other rows than of the withheld one.
    remainder = mean - mean[:-1].mean() * prototype / prototype[0]
    assert np.linalg.norm(remainder[:-1]) > 2 * remainder[-1]
