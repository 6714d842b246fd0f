"""No upload shows a measurement that a sensor repeats in several rows."""

import numpy as np
import pytest

from benchmarks.upload_privacy import QuadraticEncoder
from protoblend import SiteModel, create_encoder
from protoblend.site.model.shared_mean import update_shared_mean
from protoblend.site.model.unlabelled import UnlabelledRows
from tests.support.promises import BrokenPromiseError, check_promise
from tests.support.toy_site import create_blend

FEATURE_COUNT, LABEL = 32, 7
MEANS = np.random.default_rng(0).uniform(10, 40, FEATURE_COUNT)


def draw_rows(row_count, seed=1, deviation=1.0):
    return MEANS + np.random.default_rng(seed).normal(0, deviation, (row_count, FEATURE_COUNT))


def hold_rows(rows, run_length=None, live_count=1):
    """Repeat the first row of each run, except in the last `live_count` columns."""
    run_length, held = run_length or len(rows), rows.copy()
    held[:, :-live_count] = rows[::run_length, :-live_count].repeat(run_length, axis=0)
    return held


def create_model(ordinary_count=60, encoder=None, convert=np.asarray):
    model = SiteModel(encoder or create_encoder(FEATURE_COUNT))
    if ordinary_count:
        model.add_samples(convert(draw_rows(ordinary_count, 2)), np.arange(ordinary_count) % 4)
    return model


def publish_rows(model, rows):
    """Return the sample count and the prototype of `LABEL`, or 0 and None."""
    start = model.sample_store.added_count
    model.add_samples(rows, [LABEL] * len(rows), ids=range(start, start + len(rows)))
    upload = model.build_upload()
    if LABEL not in upload.classes:
        return 0, None
    return upload.sample_counts[-1], upload.get_prototypes()[-1].astype(np.float64)


def compute_error(estimate, row):
    return np.sqrt(np.square(estimate - row).mean())


@pytest.mark.parametrize("ordinary_count", [0, 60])
@pytest.mark.parametrize("convert", [np.asarray, np.round])
@pytest.mark.parametrize(("run_length", "live_count"), [(30, 1), (30, 6), (15, 1)])
def test_class_of_one_or_two_measurements_has_no_prototype(
    ordinary_count, convert, run_length, live_count
):
    rows = convert(hold_rows(draw_rows(30), run_length, live_count))
    assert publish_rows(create_model(ordinary_count, convert=convert), rows)[0] == 0


@pytest.mark.parametrize("change", ["jitter", "gain", "offset", "alternation"])
def test_held_measurement_is_recognized_after_a_change(change):
    rows, noise = hold_rows(draw_rows(12)), np.random.default_rng(3).normal(size=(12, 32))
    changed = {
        "jitter": rows + 1e-3 * noise,
        "gain": rows * (1 + 0.05 * noise[:, :1]),
        "offset": rows + noise[:, :1],
        "alternation": hold_rows(draw_rows(12), 6)[np.arange(12).reshape(2, 6).T.ravel()],
    }
    assert publish_rows(create_model(), changed[change].round(4))[0] == 0


@pytest.mark.parametrize("convert", [np.asarray, np.round])
@pytest.mark.parametrize("hold_length", [3, 300])
def test_difference_of_uploads_does_not_show_a_held_measurement(convert, hold_length):
    model, rows = create_model(0), convert(hold_rows(draw_rows(hold_length, deviation=3)))
    rows[:, -1] = 20 + np.arange(hold_length) % 3
    count, prototype = publish_rows(model, convert(draw_rows(6, 4, deviation=3)))
    new_count, new_prototype = publish_rows(model, rows)
    assert (count, new_count) == (6, 9)
    assert compute_error((3 * new_prototype - 2 * prototype)[:-1], rows[0, :-1]) > 3 * 0.6


@pytest.mark.parametrize("live_count", [16, 28])
def test_growing_hold_of_some_features_does_not_show_them(live_count):
    model, rows = create_model(), hold_rows(draw_rows(90), live_count=live_count)
    counts, prototypes = zip(*(publish_rows(model, x) for x in np.split(rows, 10)), strict=True)
    assert counts[-1] == 90
    assert compute_error(np.mean(prototypes, axis=0)[:-live_count], rows[0, :-live_count]) > 0.4


def test_custom_encoder_does_not_show_held_features():
    encoder = QuadraticEncoder(np.random.default_rng(0).normal(size=(2 * FEATURE_COUNT, 128)))
    rows = hold_rows(draw_rows(60), live_count=16)
    prototype = publish_rows(create_model(encoder=encoder), rows)[1]
    assert compute_error((prototype @ np.linalg.pinv(encoder.weights))[:16], rows[0, :16]) > 0.5


@pytest.mark.parametrize("run_length", [3, 5, 12])
def test_sensor_that_holds_every_measurement_shares(run_length):
    rows = hold_rows(draw_rows(600), run_length)
    count, prototype = publish_rows(create_model(0), rows)
    assert count >= 3 * 600 // run_length
    assert compute_error(prototype, rows.mean(axis=0)) < 0.2


def create_ordinary_rows(noise):
    return {
        "integers": (MEANS + noise).round(),
        "quiet integers": (MEANS + 0.4 * noise).round(),
        "three integers": (MEANS + noise).round()[:, :3],
        "sparse counts": (noise > 1.5) * np.arange(1, 33),
        "common factor": MEANS + noise[:, :1] + 0.05 * noise,
        "only a common factor": MEANS + noise[:, :1],
        "proportional columns": MEANS * (5 + noise[:, :1]),
        "zero padding": (MEANS + noise) * (np.arange(32) < 2),
        "saturation": np.where(np.arange(32) < 2, MEANS + noise, 255),
        "settings": np.c_[np.tile([6, 20, -92, 1, 7], (len(noise), 1)), noise[:, 0]],
    }


NOISE = np.random.default_rng(5).normal(size=(150, FEATURE_COUNT))
ORDINARY_ROWS = create_ordinary_rows(NOISE)


@pytest.mark.parametrize("name", ORDINARY_ROWS)
@pytest.mark.parametrize("row_count", [12, 150])
def test_ordinary_rows_are_published(name, row_count):
    rows = ORDINARY_ROWS[name][:row_count]
    count, prototype = publish_rows(SiteModel(create_encoder(rows.shape[1])), rows)
    # The last block may be open.
    assert count > row_count - 3
    assert compute_error(prototype, rows.mean(axis=0)) < 1.5 * np.sqrt(rows.var(0).mean() / count)


def draw_quiet_rows(row_count, feature_count=FEATURE_COUNT):
    """Return integers of which about 5% differ from their usual value."""
    noise = np.random.default_rng(6).normal(0, 0.25, (row_count, feature_count))
    return (20 + np.arange(feature_count) + noise).round()


@pytest.mark.parametrize("feature_count", [16, 52])
def test_quiet_integers_that_seldom_change_are_published(feature_count):
    rows = draw_quiet_rows(60, feature_count)
    count, prototype = publish_rows(SiteModel(create_encoder(feature_count)), rows)
    assert count > 50
    assert compute_error(prototype, rows.mean(axis=0)) < 0.1


def test_hold_in_a_quiet_class_is_published_in_one_block():
    model = create_model(0)
    count = publish_rows(model, draw_quiet_rows(90))[0]
    rows = hold_rows(draw_rows(30)).round()
    rows[:, -1] = np.arange(30)
    assert 80 < count < publish_rows(model, rows)[0] <= 90 + 2 + 3


@pytest.mark.parametrize("change", ["missing values", "one new value per row"])
def test_hold_with_changes_in_varying_features_is_not_quiet(change):
    rows = hold_rows(draw_rows(FEATURE_COUNT)).astype(np.float32)
    if change == "missing values":
        np.fill_diagonal(rows, 0)
    else:
        rows += np.tril(np.ones_like(rows))
    assert publish_rows(create_model(), rows)[0] < FEATURE_COUNT / 2


def test_hold_with_jitter_near_the_tolerance_is_not_quiet():
    rows = hold_rows(draw_rows(90)) + np.random.default_rng(3).normal(0, 0.005, (90, FEATURE_COUNT))
    assert publish_rows(create_model(300), rows)[0] == 0


@pytest.mark.parametrize("ordinary_count", [0, 60])
def test_site_warns_if_every_class_is_withheld(caplog, ordinary_count):
    publish_rows(create_model(ordinary_count), hold_rows(draw_rows(30)))
    assert ("shares no prototype" in caplog.text) == (not ordinary_count)


def create_constant_model(convert=np.asarray, live_count=2, encoder=None, count_range=(0, 4, 8)):
    """Return a model with one value in all but its last `live_count` columns, and its samples."""
    labels = np.repeat(count_range, 30)
    rows = hold_rows(draw_rows(len(labels), deviation=3) + labels[:, None], live_count=live_count)
    model, rows = create_model(0, encoder), convert(rows)
    model.add_samples(rows, labels, ids=range(len(rows)))
    return model, rows, labels


@pytest.mark.parametrize("convert", [np.asarray, np.round])
@pytest.mark.parametrize("live_count", [1, 2, 6])
def test_sensor_with_mostly_constant_columns_shares(convert, live_count):
    model, rows, labels = create_constant_model(convert, live_count)
    upload = model.build_upload()
    assert upload.classes == (0, 4, 8)
    assert min(upload.sample_counts) > 24
    means = np.array([rows[labels == label].mean(axis=0) for label in upload.classes])
    assert compute_error(upload.get_prototypes()[:, -live_count:], means[:, -live_count:]) < 1
    assert compute_error(upload.get_prototypes()[:, :-live_count], rows[0, :-live_count]) < 1


@pytest.mark.parametrize("class_count", [2, 5, 11])
@pytest.mark.parametrize("seed", range(5))
def test_hold_in_every_class_is_withheld_if_no_column_separates_them(class_count, seed):
    model = create_model(0)
    model.add_samples(hold_rows(draw_rows(66, seed), live_count=2), np.arange(66) % class_count)
    assert not model.build_upload().classes


@pytest.mark.parametrize("is_glitch", [False, True])
def test_constant_columns_are_a_hold_if_they_vary_in_unlabelled_rows(is_glitch):
    model, rows, _ = create_constant_model()
    unlabelled_rows, step = rows[np.arange(600) % len(rows)], 50 if is_glitch else 1
    unlabelled_rows[::step] = draw_rows(600, 7)[::step]
    model.add_unlabelled_rows(unlabelled_rows)
    assert bool(model.build_upload().classes) == is_glitch


@pytest.mark.parametrize("ordinary_count", [0, 60])
@pytest.mark.parametrize("change", ["none", "glitches", "two holds", "integers"])
def test_stalled_sensor_has_no_unlabelled_mean(caplog, ordinary_count, change):
    model, rows = create_model(ordinary_count), draw_rows(600, deviation=3)
    rows = hold_rows(rows, 300 if change == "two holds" else None, live_count=4)
    if change == "glitches":
        rows[::50] = draw_rows(12, 7)
    model.add_unlabelled_rows(rows.round() if change == "integers" else rows)
    assert model.build_upload().get_unlabelled_mean() is None
    assert "no new unlabelled mean" in caplog.text


def test_samples_expose_a_stall_with_a_changing_gain():
    model, gains = create_model(), np.random.default_rng(3).normal(1, 0.05, (600, 1))
    model.add_unlabelled_rows(hold_rows(draw_rows(600)) * gains)
    assert model.build_upload().get_unlabelled_mean() is None


def test_unlabelled_mean_omits_a_long_hold():
    model, rows = create_model(0), draw_rows(512)
    rows[:192] = hold_rows(rows[:192])
    model.add_unlabelled_rows(rows)
    upload = model.build_upload()
    assert upload.unlabelled_count == 320
    assert compute_error(upload.get_unlabelled_mean(), rows[192:].mean(axis=0)) < 0.05


@pytest.mark.parametrize(
    "name",
    [*sorted(ORDINARY_ROWS.keys() - {"three integers", "sparse counts"}), "short holds", "quiet"],
)
def test_unlabelled_mean_has_all_ordinary_rows(name):
    """The two other kinds have repeated or flat rows, which no mean has."""
    rows = create_ordinary_rows(np.random.default_rng(5).normal(size=(512, FEATURE_COUNT))) | {
        "short holds": hold_rows(draw_rows(512), 32),
        "quiet": draw_quiet_rows(600),
    }
    model = SiteModel(create_encoder(rows[name].shape[1]))
    model.add_unlabelled_rows(rows[name])
    assert model.build_upload().unlabelled_count == 512


def test_sensor_with_proven_settings_has_an_unlabelled_mean():
    model, rows, _ = create_constant_model()
    unlabelled_rows = np.tile(rows[0], (512, 1))
    unlabelled_rows[:, -2:] = draw_rows(512)[:, -2:]
    model.add_unlabelled_rows(unlabelled_rows)
    assert model.build_upload().unlabelled_count == 512


def draw_visited_rows(live_count=2):
    """Return rows with one value in all but the last `live_count` columns, which people change."""
    counts = np.resize([0, 4, 8, 1, 6], 16).repeat(32)
    return hold_rows(draw_rows(len(counts)) + counts[:, None], live_count=live_count)


def count_mean_rows(rows, model=None):
    model = model or create_model(0)
    model.add_unlabelled_rows(rows)
    return model.build_upload().unlabelled_count or 0


@pytest.mark.parametrize("live_count", [1, 6])
def test_sensor_with_settings_needs_no_labels_for_its_unlabelled_mean(live_count):
    assert count_mean_rows(draw_visited_rows(live_count)) == 512


@pytest.mark.parametrize("evidence", ["samples", "live run", "drift"])
def test_stall_has_no_unlabelled_mean_although_its_live_column_changes(evidence):
    rows = draw_visited_rows()
    if evidence == "live run":
        rows[:16] = draw_rows(16, 7)
    elif evidence == "drift":
        rows[:, -2:] = draw_rows(512)[:, -2:] + np.linspace(0, 10, 512)[:, None]
    assert not count_mean_rows(rows, create_model(60 * (evidence == "samples")))


def test_stall_after_the_first_day_is_not_taken_for_settings():
    encoder, empty = create_encoder(FEATURE_COUNT), UnlabelledRows.create_empty(FEATURE_COUNT)
    store = create_model(0).sample_store
    live, stalled = (empty.add_rows(x.astype("f4")) for x in (draw_rows(256), draw_visited_rows()))
    mean = update_shared_mean(None, live, store, encoder, 1e9)
    assert update_shared_mean(mean, stalled, store, encoder, 1e9 + 2 * 86400) is mean


def test_unlabelled_mean_has_the_rows_to_which_a_very_quiet_room_returns():
    rows = hold_rows(draw_rows(512, deviation=3), live_count=3).round()
    rows[192:256] = draw_rows(64, 7, 3).round()
    assert count_mean_rows(rows) > 448


@pytest.mark.xfail(strict=True, raises=BrokenPromiseError, reason="settings_look_like_stall")
def test_sensor_with_settings_has_an_unlabelled_mean_before_the_count_changes():
    row_count = count_mean_rows(hold_rows(draw_rows(512), live_count=2))
    with check_promise():
        assert row_count


@pytest.mark.xfail(strict=True, raises=BrokenPromiseError, reason="stall_looks_like_settings")
@pytest.mark.parametrize("case", ["live column", "gain", "partial"])
def test_unlabelled_mean_shows_no_stalled_measurement(case):
    model, gains = create_model(0), np.random.default_rng(3).normal(1, 0.05, (512, 1))
    rows = {
        "live column": draw_visited_rows(),
        "gain": hold_rows(draw_rows(512)) * gains,
        "partial": hold_rows(draw_rows(512), live_count=8),
    }[case]
    model.add_unlabelled_rows(rows)
    mean = model.build_upload().get_unlabelled_mean()
    with check_promise():
        assert mean is None or compute_error(mean[:24], draw_rows(1)[0, :24]) > 0.4


@pytest.mark.xfail(strict=True, raises=BrokenPromiseError, reason="stall_looks_like_settings")
def test_stalled_sensor_whose_live_column_drifts_between_single_runs_shares_nothing():
    model, labels = create_model(0), np.repeat([0, 4, 8], 30)
    rows = hold_rows(draw_rows(len(labels)))
    rows[:, -1] += np.repeat([0, 3, 6], 30)
    model.add_samples(rows, labels, 1e9 + 3600.0 * labels + np.arange(len(labels)))
    classes = model.build_upload().classes
    with check_promise():
        assert not classes


@pytest.mark.parametrize("labels", [[0, 4, 8], [0, 9, 2, 5, 9, 0, 5, 2], [*range(6), 4, 3, 2, 1]])
@pytest.mark.parametrize("is_shuffled", [False, True])
def test_stalled_sensor_whose_live_column_drifts_shares_nothing(labels, is_shuffled):
    labels = np.repeat(labels, 30)
    rows, times = hold_rows(draw_rows(len(labels))), 1e9 + np.arange(len(labels))
    rows[:, -1] += np.linspace(0, 10, len(labels))
    order = np.random.default_rng(0).permutation(len(labels)) if is_shuffled else slice(None)
    model = create_model(0)
    model.add_samples(rows[order], labels[order], times[order])
    assert not model.build_upload().classes


@pytest.mark.xfail(strict=True, raises=BrokenPromiseError, reason="stall_looks_like_settings")
def test_stalled_sensor_whose_live_column_follows_the_count_does_not_show_its_measurement():
    model, rows, _ = create_constant_model(live_count=1)
    prototypes = model.build_upload().get_prototypes()
    with check_promise():
        assert all(compute_error(row[:-1], rows[0, :-1]) > 3 * 0.4 for row in prototypes)


def test_hold_of_the_live_columns_of_such_a_sensor_is_withheld():
    model, rows, _ = create_constant_model(live_count=6)
    held = hold_rows(rows[:30])
    held[:, -6:-1] += 0.5
    assert publish_rows(model, held)[0] == 0


def test_site_without_labels_counts_with_the_blend_of_such_sensors():
    peer, rows, labels = create_constant_model(live_count=6, count_range=range(11))
    model = create_model(0)
    model.add_unlabelled_rows(rows)
    model.apply_blend(create_blend(model.encoder, peer.build_upload().get_prototypes(), range(11)))
    assert np.abs(model.predict(rows) - labels).mean() < 1.2


def test_sensor_with_mostly_constant_columns_shares_through_a_narrower_encoder():
    model = create_constant_model(encoder=create_encoder(FEATURE_COUNT, 16))[0]
    assert model.build_upload().classes == (0, 4, 8)


@pytest.mark.xfail(
    strict=True, raises=BrokenPromiseError, reason="narrow_hold_looks_like_quiet_room"
)
def test_upload_does_not_show_a_held_measurement_of_seven_integers():
    rows = hold_rows(draw_rows(30, deviation=0.6)[:, :8]).round()
    model = SiteModel(create_encoder(8))
    model.add_samples(draw_rows(60, 2, deviation=0.6)[:, :8].round(), np.arange(60) % 4)
    count, prototype = publish_rows(model, rows)
    with check_promise():
        assert count == 0 or compute_error(prototype[:7], rows[0, :7]) > 0.6 * 0.4


def test_only_block_of_a_site_may_have_two_proportional_rows():
    rows = np.array([[1, 1], [1, 3], [2, 2]]) @ NOISE[:2]
    assert publish_rows(create_model(0), rows)[0] == 3


@pytest.mark.parametrize("deviation", [0, 0.01])
def test_quiet_class_beside_noisy_ones_keeps_its_precision(deviation):
    rows = np.abs(draw_rows(30, deviation=deviation) - MEANS)
    rows[:, -1] = draw_rows(30)[:, -1]
    count, prototype = publish_rows(create_model(), rows)
    assert count == 30
    assert compute_error(prototype[:-1], rows.mean(axis=0)[:-1]) <= deviation


@pytest.mark.parametrize("sign", [1, -1])
@pytest.mark.parametrize("step", [1, 2])
def test_largest_float_does_not_stop_uploads(sign, step):
    rows, model = draw_rows(1200), create_model(0)
    rows[::step, :16] = sign * np.finfo(np.float32).max
    model.add_unlabelled_rows(rows)
    count, prototype = publish_rows(model, rows[:15])
    assert count == 15
    assert compute_error(prototype[16:], MEANS[16:]) < 1
