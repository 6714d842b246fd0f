import copy

import numpy as np
import pytest

from protoblend.site.encoder import create_encoder
from protoblend.site.model.estimator import SiteModel
from protoblend.site.samples import store as samples
from tests.support.samples import compute_max_leverage, select_published

SAMPLE_COUNT = 150
# With one-hot features, a prototype shows the weight of every sample in it.
ONE_HOT = np.eye(SAMPLE_COUNT)


def count_recoverable_samples(prototypes):
    """Count the samples that equal some linear combination of `prototypes`."""
    _, singular_values, basis = np.linalg.svd(np.array(prototypes), full_matrices=False)
    return np.sum(np.square(basis[singular_values > 1e-5]).sum(axis=0) > 1 - 1e-4)


def test_changing_three_samples_between_uploads_is_not_enough():
    # Each of these means differs from the one before in at least three samples.
    members = [[0, 1, 2], [0, 1, 2, 3, 4, 5, 6], [3, 4, 5]]
    assert count_recoverable_samples([ONE_HOT[rows].mean(axis=0) for rows in members]) == 1


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.usefixtures("disable_noise")
def test_no_combination_of_uploads_isolates_a_sample(seed, tmp_path, monkeypatch):
    monkeypatch.setattr(samples, "WINDOW_SIZE", 40)
    rng = np.random.default_rng(seed)
    labels = rng.choice(3, SAMPLE_COUNT, p=[0.7, 0.2, 0.1])
    model, position, saved_position, prototypes = SiteModel(create_encoder(SAMPLE_COUNT)), 0, 0, []
    model.save(tmp_path / "model")
    restore_count = 0
    while position < SAMPLE_COUNT:
        rows = np.arange(position, min(position + rng.integers(1, 6), SAMPLE_COUNT))
        model.add_samples(ONE_HOT[rows], labels[rows], rows)
        position = rows[-1] + 1
        prototypes += list(model.build_upload().get_prototypes())
        if (event := rng.random()) < 0.3:
            model.save(tmp_path / "model")
            saved_position = position
        elif event < 0.5:
            # After a crash the site reads its input again, from a little before the last save.
            model, position = SiteModel.load(tmp_path / "model"), max(saved_position - 2, 0)
            restore_count += 1
    assert restore_count > 0
    assert not model.build_upload().get_prototypes()[:, :10][0].any(), "nothing was evicted"
    assert count_recoverable_samples(prototypes) == 0


def test_class_is_published_in_blocks_of_three():
    model, counts = SiteModel(create_encoder(1)), []
    for value in range(7):
        model.add_samples([[value]], [4])
        counts.append(model.build_upload().sample_counts)
    assert counts == [(), (), (3,), (3,), (3,), (6,), (6,)]
    assert abs(model.build_upload().get_prototypes().item() - 2.5) < 1


@pytest.mark.parametrize("times", [None, np.arange(5)])
def test_sample_that_is_added_again_changes_nothing(times):
    model, labels = SiteModel(create_encoder(SAMPLE_COUNT)), [2, 2, 2, 2, 7]
    assert model.add_samples(ONE_HOT[:5], labels, times) == 5
    records = dict(model.export_records())
    for later_times in (None, np.arange(5), 100 + np.arange(5)):
        assert model.add_samples(ONE_HOT[:5], labels, later_times) == 0
    assert dict(model.export_records()) == records
    assert model.build_upload().sample_counts == (3,)


def test_evicted_sample_is_still_recognized_after_a_restart(monkeypatch):
    monkeypatch.setattr(samples, "WINDOW_SIZE", 30)
    model = SiteModel(create_encoder(SAMPLE_COUNT))
    model.add_samples(ONE_HOT, np.zeros(SAMPLE_COUNT))
    assert len(model.get_samples()[1]) <= 30
    restored = SiteModel.from_records(model.export_records())
    assert restored.add_samples(ONE_HOT, np.zeros(SAMPLE_COUNT)) == 0


@pytest.mark.usefixtures("disable_noise")
@pytest.mark.parametrize("window_size", [20, 2048])
@pytest.mark.parametrize("seed", range(3))
def test_no_combination_of_uploads_isolates_a_sample_across_resets(seed, window_size, monkeypatch):
    monkeypatch.setattr(samples, "WINDOW_SIZE", window_size)
    rng = np.random.default_rng(seed)
    labels, encoder = rng.choice(2, 40), create_encoder(SAMPLE_COUNT)
    model, prototypes = SiteModel(encoder), []
    for start in rng.integers(15, size=8):
        for rows in np.array_split(np.arange(start, start + 25), 6):
            # Some labels differ from those before the reset.
            model.add_samples(ONE_HOT[rows], labels[rows] ^ (rng.random(len(rows)) < 0.1))
            prototypes += list(model.build_upload().get_prototypes())
        model = SiteModel.from_records(model.create_successor(encoder).export_records())
    assert len(prototypes) > 20
    assert count_recoverable_samples(prototypes) == 0


@pytest.mark.usefixtures("disable_noise")
@pytest.mark.parametrize("seed", range(3))
def test_no_sequence_of_corrections_isolates_a_sample(seed, monkeypatch):
    monkeypatch.setattr(samples, "WINDOW_SIZE", 40)
    rng, model, prototypes = (
        np.random.default_rng(seed),
        SiteModel(create_encoder(SAMPLE_COUNT)),
        [],
    )
    for start in rng.integers(70, size=60):
        rows = ONE_HOT[start : start + rng.integers(1, 12)]
        model.set_labels(rows, np.full(len(rows), rng.integers(-1, 3)))
        prototypes += list(model.build_upload().get_prototypes())
    assert len(prototypes) > 40
    assert count_recoverable_samples(prototypes) == 0


@pytest.mark.usefixtures("disable_noise")
def test_samples_added_again_after_a_reset_are_published_in_their_previous_blocks():
    model = SiteModel(create_encoder(SAMPLE_COUNT))
    model.add_samples(ONE_HOT[:7], np.zeros(7))
    model = model.create_successor(model.encoder)
    assert model.add_samples(ONE_HOT[8:0:-1], np.zeros(8)) == len(model.get_samples()[1]) == 8
    assert model.build_upload().get_prototypes()[0].nonzero()[0].tolist() == [3, 4, 5, 6, 7, 8]
    model = model.select_features(range(20))
    assert model.build_upload().get_prototypes()[0].nonzero()[0].tolist() == [3, 4, 5, 6, 7, 8]


@pytest.mark.usefixtures("disable_noise")
def test_block_whose_labels_differ_after_a_correction_is_not_published():
    model = SiteModel(create_encoder(SAMPLE_COUNT))
    model.add_samples(ONE_HOT[:8], [1, 1, 1, 1, 1, 1, 4, 4])
    assert model.add_samples(ONE_HOT[:1], [4]) == 1
    upload = model.build_upload()
    assert (upload.classes, upload.sample_counts) == ((1,), (3,))
    assert not upload.get_prototypes()[0, :3].any()


@pytest.mark.usefixtures("disable_noise")
@pytest.mark.parametrize("window_size", [20, 2048])
@pytest.mark.parametrize("key", ["values", "times", "ids"])
@pytest.mark.parametrize("seed", range(2))
def test_no_sequence_of_calls_splits_a_block(seed, key, window_size, monkeypatch):
    """Corrections, withdrawals, resets, restarts and removed columns, with 30 coarse columns."""
    monkeypatch.setattr(samples, "WINDOW_SIZE", window_size)
    random, rows = np.random.default_rng(seed), np.eye(30, 32) / (3 if key == "values" else 1)
    model, prototypes = SiteModel(create_encoder(32)), []
    for step in range(120):
        indices = (random.integers(30) + np.arange(random.integers(1, 12))) % 30
        labels = np.where(random.random(len(indices)) < 0.1, -1, random.integers(2))
        options = {key: indices} if key != "values" else {}
        model.set_labels(rows[indices, : model.encoder.feature_count], labels, **options)
        prototypes += list(model.build_upload().get_prototypes()[:, :30])
        if random.random() < 0.1:
            model = model.create_successor(model.encoder)
        if random.random() < 0.3:
            model = SiteModel.from_records(model.export_records())
        if step == 60:
            model = model.select_features(range(31), zip(range(30), rows.astype("f4"), strict=True))
        if step == 60 and key == "ids":
            # Only samples in the window are recognized by their identifier with other columns.
            break
    assert len(prototypes) > 20
    assert compute_max_leverage(prototypes) < 1 / 3 + 1e-3


@pytest.mark.usefixtures("disable_noise")
@pytest.mark.parametrize("seed", range(5))
def test_blocks_do_not_depend_on_how_calls_split_corrections(seed):
    """A site restores an older state, and reads the same labels again in other batches."""
    random, prototypes = np.random.default_rng(seed), []
    indices = np.arange(200) // 2 + random.integers(5, size=200)
    labels = random.choice([-1, 0, 1], 200, p=[0.1, 0.8, 0.1])
    for call_count in 1, 7, 70, 200:
        model = SiteModel(create_encoder(SAMPLE_COUNT))
        for batch in np.array_split(np.arange(200), call_count):
            model.set_labels(ONE_HOT[indices[batch]], labels[batch])
            prototypes += list(model.build_upload().get_prototypes())
            model = SiteModel.from_records(model.export_records())
    assert 0.3 < compute_max_leverage(prototypes) < 1 / 3 + 1e-3


def test_withdrawn_sample_returns_to_a_block_that_the_same_call_completes():
    model = SiteModel(create_encoder(SAMPLE_COUNT))
    model.add_samples(ONE_HOT[:2], [1, 1])
    model.set_labels(ONE_HOT[:1], [-1])
    model.add_samples(ONE_HOT[[2, 0, 3, 4, 5]], 5 * [1])
    assert model.build_upload().sample_counts == (6,)


def test_identifiers_that_name_other_rows_after_a_reset_form_new_blocks():
    model = SiteModel(create_encoder(SAMPLE_COUNT))
    model.add_samples(ONE_HOT[:6], [1, 2] * 3, ids=range(6))
    model = model.create_successor(model.encoder)
    model.add_samples(ONE_HOT[6:12], [1, 1, 1, 2, 2, 2], ids=range(6))
    assert model.build_upload().sample_counts == (3, 3)


@pytest.mark.parametrize("call_count", [1, 3])
def test_label_that_is_corrected_back_holds_and_is_published(call_count):
    model, labels = SiteModel(create_encoder(SAMPLE_COUNT)), np.repeat([3, 9, 3], 3)
    for indices in np.split(np.arange(9), call_count):
        assert model.add_samples(ONE_HOT[indices % 3], labels[indices]) == 3
        assert model.get_samples()[1].tolist() == 3 * [labels[indices[-1]]]
        assert model.build_upload().classes == (labels[indices[-1]],)
    assert model.add_samples(ONE_HOT[:3], [3, 3, 3]) == 0


@pytest.mark.parametrize("window_size", [20, 2048])
@pytest.mark.parametrize("key", ["values", "times", "ids"])
@pytest.mark.parametrize("has_corrections", [False, True])
def test_samples_follow_the_reference_model(monkeypatch, has_corrections, key, window_size):
    """Each key is at most one sample, with its latest label. Only corrections withhold any."""
    monkeypatch.setattr(samples, "WINDOW_SIZE", window_size)
    random, model, labels = np.random.default_rng(0), SiteModel(create_encoder(3)), {}
    rows = random.normal(0, 1, (80, 3)).round(6 if key == "values" else 0)
    for _ in range(60):
        indices = random.integers(80, size=random.integers(1, 12))
        new = dict(zip(indices.tolist(), random.integers(3, size=len(indices)), strict=True))
        new = new if has_corrections else {index: index % 3 for index in new}
        # Only times make the samples' order known to this test.
        times = indices + 1000 * (key != "times") * random.integers(9)
        options = {"ids": indices} if key == "ids" else {}
        arguments = rows[indices], [new[index] for index in indices], times
        expected_count = len(new.items() - labels.items())
        assert [model.add_samples(*arguments, **options) for _ in range(2)] == [expected_count, 0]
        labels |= new
        restarted = SiteModel.from_records(model.export_records())
        assert model.build_upload().prototypes == restarted.build_upload().prototypes
        model = restarted if random.random() < 0.3 else model
        features, retained_labels, retained_times = model.get_samples()
        retained = retained_times.astype(int) % 1000
        assert len(set(retained)) == len(retained) >= min(len(labels), window_size - 6)
        assert retained_labels.tolist() == [labels[index] for index in retained]
        assert np.array_equal(features, rows[retained].astype(np.float32))
        if not has_corrections:
            waiting = ~np.isin(retained_times, select_published(model)["time"])
            for label in range(3):
                assert (
                    len(np.unique(features[waiting & (retained_labels == label)] + 0, axis=0)) < 3
                )


def test_class_of_a_corrected_sample_decides_its_eviction(monkeypatch):
    monkeypatch.setattr(samples, "WINDOW_SIZE", 60)
    model, rows = SiteModel(create_encoder(8)), np.random.default_rng(0).normal(size=(630, 8))
    model.add_samples(rows[:30], 30 * [3])
    model.set_labels(rows[:30], np.repeat([3, 18, -1, 18, 3, 18, -1, 3, -1, 3], 3))
    model.add_samples(rows[30:], 600 * [3])
    upload = model.build_upload()
    assert (upload.classes, upload.sample_counts) == ((3, 18), (51, 9))


@pytest.mark.parametrize("sample_count", [3, 6, 60])
@pytest.mark.parametrize("value", [9999.0, -1e30])
def test_corrupt_value_enters_no_prototype(sample_count, value):
    features = np.random.default_rng(0).normal(10, 1, (sample_count, 16))
    features[1, 5] = value
    model = SiteModel(create_encoder(16))
    model.add_samples(features, np.zeros(sample_count))
    upload = model.build_upload()
    assert sum(upload.sample_counts) == sample_count - 3
    assert (np.abs(upload.get_prototypes() - 10) < 3).all()


def test_window_is_bounded_keeps_a_rare_class_and_ignores_batch_size():
    features = np.arange(12_000.0)[:, None] + 0.0625
    labels = np.append([20] * 5, np.arange(11_995) % 3)
    whole, split = SiteModel(create_encoder(1)), SiteModel(create_encoder(1))
    whole.add_samples(features, labels)
    for start in range(0, len(labels), 701):
        split.add_samples(features[start : start + 701], labels[start : start + 701])
    assert dict(whole.export_records()) == dict(split.export_records())
    kept_features, kept_labels, _ = whole.get_samples()
    assert len(kept_labels) <= samples.WINDOW_SIZE
    assert (kept_labels == 20).sum() == 5
    assert np.median(kept_features) > 8000


@pytest.mark.parametrize("class_shares", [[1], [0.25] * 4, [0.8, 0.1, 0.05, 0.05]])
def test_full_window_keeps_the_newest_samples_and_some_old_ones(class_shares):
    generator, model = np.random.default_rng(0), SiteModel(create_encoder(8))
    labels = generator.choice(len(class_shares), 20_000, p=class_shares)
    features, times = generator.normal(size=(len(labels), 8)), np.arange(len(labels))
    model.add_samples(features[:-200], labels[:-200], times[:-200])
    restarted = SiteModel.from_records(model.export_records())
    for item in model, restarted:
        assert item.add_samples(features[-200:], labels[-200:], times[-200:]) == 200
    retained_times = model.get_samples()[2]
    assert np.isin(times[-200:], retained_times).all()
    assert np.array_equal(retained_times, restarted.get_samples()[2])
    assert (retained_times < len(labels) - samples.WINDOW_SIZE).sum() > 200


def test_set_labels_corrects_withdraws_and_restores():
    model = SiteModel(create_encoder(SAMPLE_COUNT))
    for labels, change_count, classes in (
        ([1, 1, 1, 2, 2, 2], 6, (1, 2)),
        ([4, 4, 4, 2, 2, 3], 4, (4,)),
        ([-1, -1, -1, -1, -1, -1], 6, ()),
        ([1, 1, 1, 2, 2, 2], 6, (1, 2)),
    ):
        records = dict(model.export_records())
        assert model.set_labels(ONE_HOT[:6], labels) == change_count
        # A store writes only the records whose keys are new.
        new_records = model.export_records()
        model = SiteModel.from_records(
            {key: records.get(key) or new_records[key] for key in new_records}
        )
        assert model.set_labels(ONE_HOT[:6], labels) == 0
        assert model.get_samples()[1].tolist() == [label for label in labels if label >= 0]
        assert (model.build_upload().classes, model.can_predict) == (classes, bool(classes))


def test_records_load_with_older_unlabelled_rows_or_none():
    model = SiteModel(create_encoder(SAMPLE_COUNT))
    model.add_unlabelled_rows(ONE_HOT[:40])
    older = {key: value for key, value in model.export_records().items() if "unlabelled/" in key}
    model.add_unlabelled_rows(ONE_HOT[40:])
    model.add_samples(ONE_HOT[:3], [2, 2, 2])
    newer = {k: value for k, value in model.export_records().items() if "unlabelled/" not in k}
    for records, row_count in (newer | older, 24), (newer, 32):
        restored = SiteModel.from_records(records)
        assert len(restored.get_samples()[1]) == 3
        assert restored.count_rows_until_adaptation() == row_count


def test_equal_coarse_rows_at_other_times_are_other_samples():
    model, labels, times = SiteModel(create_encoder(3)), np.repeat([0, 1], 30), np.arange(60)
    rows = np.random.default_rng(0).integers(-52, -50, (60, 3))
    assert [model.add_samples(rows, labels, times) for _ in range(2)] == [60, 0]
    assert np.array_equal(model.get_samples()[1], labels)
    assert min(model.build_upload().sample_counts) > 20
    model = model.select_features([0, 1])
    assert model.add_samples(rows[:, :2], labels, times) == 0
    assert model.add_samples(rows[:1, :2], [1], times[:1]) == 1
    assert model.get_samples()[1].tolist() == [1, *labels[1:]]


@pytest.mark.parametrize("feature_count", [2, 8])
def test_random_calls_leave_a_valid_store(monkeypatch, feature_count):
    """Few distinct rows, with exact, rounded and missing times, and withdrawals."""
    monkeypatch.setattr(samples, "WINDOW_SIZE", 25)
    random, model = np.random.default_rng(0), SiteModel(create_encoder(feature_count))
    rows, records = random.integers(3, size=(6, feature_count)), {}
    for _ in range(300):
        times = random.choice([np.nan, 0, 60, 61, *np.arange(60.5, 80)], 5)
        model.set_labels(rows[random.integers(6, size=5)], random.integers(-1, 3, 5), times)
        for key, value in model.export_records().items():
            assert records.setdefault(key, value) == value
        restarted = SiteModel.from_records(model.export_records())
        model = restarted if random.random() < 0.3 else model
        keys = model.sample_store.samples["key"]
        assert len(set(keys)) == len(keys) <= 25


@pytest.mark.parametrize("seed", range(8))
def test_restart_changes_no_block(monkeypatch, seed):
    """A sample without a time gets the key of one that was withdrawn, or added before a reset."""
    monkeypatch.setattr(samples, "WINDOW_SIZE", 12)
    random, rows = np.random.default_rng(seed), np.eye(4)
    model = restarted = SiteModel(create_encoder(4))
    for _ in range(40):
        labels, times = random.choice([-1, 0, 0, 1], 3), random.choice([np.nan, 1, 2], 3)
        arguments = rows[random.integers(4, size=3)], labels, times
        restarted = SiteModel.from_records(restarted.export_records())
        assert restarted.set_labels(*arguments) == model.set_labels(*arguments)
        assert dict(restarted.export_records()) == dict(model.export_records())
        if random.random() < 0.2:
            model = restarted = model.create_successor(model.encoder)


@pytest.mark.usefixtures("disable_noise")
def test_copies_of_a_model_add_samples_independently():
    model = SiteModel(create_encoder(SAMPLE_COUNT))
    model.add_samples(ONE_HOT[:2], [1, 1])
    other = copy.copy(model)
    for item, index in (model, 2), (other, 3):
        item.add_samples(ONE_HOT[[index]], [1])
        assert item.build_upload().get_prototypes()[0].nonzero()[0].tolist() == [0, 1, index]
