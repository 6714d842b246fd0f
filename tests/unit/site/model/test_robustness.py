"""Faulty columns, faulty blends, corrections, capacity, intervals and moved devices."""

import copy

import msgspec
import numpy as np
import pytest

from protoblend.protocol.blends import FleetDeviations
from protoblend.protocol.uploads import GAIN_TAG, MODE_TAG
from protoblend.site.encoder import create_encoder
from protoblend.site.model import SiteModel
from tests.support.agent_rows import draw_features
from tests.support.toy_site import ALL_CLASSES, FEATURE_COUNT, ToySite, create_blend

ENCODER = create_encoder(FEATURE_COUNT)
PEER_MEANS, UNLIKE_MEANS = ToySite(seed=99).means, ToySite(cohort=1).means
JITTER = np.random.default_rng(0).normal(0, 0.01, 600)
# The values of one more column in 200 samples and 400 later rows.
COLUMNS = {
    "clock": 1.8e9 + 30 * np.arange(600),
    "wrapping counter": np.arange(600) % 256,
    "identifier": np.repeat([17, 18], [200, 400]),
    "null subcarrier": np.repeat([14_000, 15_000], [200, 400]),
    "noisy null subcarrier": np.repeat([14_000, 15_000], [200, 400]) + JITTER,
}


@pytest.mark.parametrize("adapts", [False, True])
@pytest.mark.parametrize("name", COLUMNS)
def test_column_that_is_no_signal_decides_no_count(name, adapts):
    features, labels = ToySite().draw(600)
    # A labelling visit goes through the counts in order, so a clock predicts its labels.
    order = np.append(np.argsort(labels[:200]), np.arange(200, 600))
    features, labels, maes = features[order], labels[order], []
    for rows in (features, np.column_stack([features, COLUMNS[name]])):
        model = SiteModel(create_encoder(rows.shape[1]))
        model.add_samples(rows[:200], labels[:200])
        if adapts:
            model.add_unlabelled_rows(rows[200:])
        maes.append(np.abs(model.predict(rows[200:]) - labels[200:]).mean())
    assert maes[1] < maes[0] + 0.05


@pytest.mark.parametrize("scale", [1e15, 1e37, np.nan])
@pytest.mark.parametrize("sample_count", [0, 60])
def test_no_blend_breaks_a_site(scale, sample_count):
    site = ToySite()
    model = site.train(sample_count)
    model.add_unlabelled_rows(site.draw(200)[0])
    mae = site.compute_mae(model)
    blend = create_blend(ENCODER, PEER_MEANS)
    prototypes = (scale * blend.get_prototypes()).tobytes()
    deviations = FleetDeviations(True, np.full(FEATURE_COUNT, scale, "<f4").tobytes(), b"\x7f" * 48)
    model.apply_blend(
        msgspec.structs.replace(blend, prototypes=prototypes, fleet_deviations=deviations)
    )
    assert site.compute_mae(model) <= mae + 0.01
    model = SiteModel.from_records(model.export_records())
    model.apply_blend(create_blend(ENCODER, site.means, round=2))
    assert site.compute_mae(model) < 0.5


@pytest.mark.parametrize(("room_type", "digest"), [("bus", "a"), ("classroom", "b")])
def test_corrected_tags_or_settings_void_a_better_supported_blend(room_type, digest):
    site, model = ToySite(), SiteModel(ENCODER)
    for tag, blend, settings_digest in (
        ("classroom", create_blend(ENCODER, UNLIKE_MEANS, support=500.0), "a"),
        (room_type, create_blend(ENCODER, site.means, round=2, support=20.0), digest),
    ):
        model.build_upload({"room_type": tag})
        model.apply_blend(msgspec.structs.replace(blend, settings_digest=settings_digest))
    assert site.compute_mae(model) < 0.5


@pytest.mark.parametrize(
    ("room_type", "digest", "is_kept"),
    [("classroom", "a", True), ("bus", "a", False), ("classroom", "b", False)],
)
def test_empty_blend_voids_an_earlier_one_only_after_a_correction(room_type, digest, is_kept):
    model = SiteModel(ENCODER)
    blend = msgspec.structs.replace(create_blend(ENCODER, UNLIKE_MEANS), settings_digest="a")
    model.build_upload({"room_type": "classroom"})
    model.apply_blend(blend)
    model.build_upload({"room_type": room_type})
    model.apply_blend(
        msgspec.structs.replace(
            blend, round=2, classes=(), prototypes=b"", support=(), settings_digest=digest
        )
    )
    assert model.can_predict == is_kept


def test_counts_stay_within_the_capacity_and_the_known_range():
    site = ToySite()
    rows, model = site.draw(300)[0], site.train(100, ALL_CLASSES[:9])
    assert np.max(model.estimate_counts(rows)) == 8
    model.capacity = 5
    assert np.max(model.estimate_counts(rows)) == 5
    with pytest.raises(ValueError, match="capacity is 0"):
        model.capacity = 0


@pytest.mark.timeout(20)
@pytest.mark.parametrize("capacity", [5.5, np.nan, np.inf, np.int64(0), "5"])
def test_a_capacity_of_another_type_is_refused_at_once(capacity):
    model = ToySite().train(10, ALL_CLASSES[:2])
    with pytest.raises(ValueError, match="expected an integer of 1 or more"):
        model.capacity = capacity


def test_interval_covers_most_rows_and_is_narrow():
    site = ToySite()
    site.means /= 1.5
    model, (rows, labels) = site.train(200), site.draw(500)
    model.add_unlabelled_rows(rows)
    low, high = model.predict_interval(rows)
    assert np.mean((low <= labels) & (labels <= high)) > 0.75
    assert np.mean(high - low) < 4


def test_moved_device_stops_publishing_but_a_gain_change_does_not():
    site, other_site = ToySite(), ToySite(seed=5)
    site.means += 10
    model = site.train(100)
    model.add_unlabelled_rows(1.26 * site.draw(512)[0])
    assert not model.is_moved
    model.add_unlabelled_rows(10 + 3 * other_site.means[0] + other_site.draw(512)[0])
    upload = model.build_upload()
    assert (model.is_moved, upload.tags[MODE_TAG], upload.classes) == (True, "moved", ())


def test_adaptation_survives_an_unlabelled_empty_room():
    site = ToySite()
    model = site.train(150, ALL_CLASSES[1:])
    mae = site.compute_mae(model, ALL_CLASSES[1:])
    model.add_unlabelled_rows(site.draw(512, np.append(ALL_CLASSES[1:], np.zeros(180, int)))[0])
    assert site.compute_mae(model, ALL_CLASSES[1:]) < mae + 0.04


def test_site_falls_back_when_its_latest_samples_reject_the_blend():
    site, model = ToySite(), SiteModel(ENCODER)
    model.add_samples(*site.draw(140, ALL_CLASSES[:6]))
    model.add_samples(*site.draw(60, [3, 4, 5, 8, 8]))
    rows = site.draw(200)[0]
    local_counts = model.predict(rows)
    # The peers agree up to 5 people, but take 8 for about 20.
    classes = np.append(ALL_CLASSES[:6], np.rint(np.linspace(6, 8, 15)).astype(int))
    model.apply_blend(create_blend(ENCODER, site.means[classes]))
    tags = model.build_upload().tags
    assert (tags[MODE_TAG], float(tags[GAIN_TAG]) < 0) == ("fallback", True)
    assert np.array_equal(model.predict(rows), local_counts)


@pytest.mark.parametrize("adapts", [False, True])
def test_unordered_classes_in_one_recording_each_are_not_taken_for_session_effects(adapts):
    site, model = ToySite(), SiteModel(ENCODER)
    site.means = site.rng.normal(0, 2, site.means.shape)
    features, labels = site.draw(400)
    model.add_samples(features[np.argsort(labels)], np.sort(labels))
    if adapts:
        model.add_unlabelled_rows(site.draw(300)[0])
    assert site.compute_mae(model) < 0.1


def test_blend_that_repeats_the_sites_own_samples_is_no_evidence():
    site = ToySite()
    model = site.train(200)
    mae, upload = site.compute_mae(model), model.build_upload()
    means = np.zeros_like(site.means)
    means[list(upload.classes)] = upload.get_prototypes()
    model.apply_blend(create_blend(ENCODER, means, upload.classes))
    assert site.compute_mae(model) < mae + 0.01


@pytest.mark.parametrize("values", [[0, 5], [0.1, 0.2, 0, 5.1, 5, 4.9]])
def test_row_at_a_labelled_mean_gets_its_label_when_there_is_little_noise(values):
    model = SiteModel(create_encoder(1))
    model.add_samples(np.array(values)[:, None], np.rint(values))
    assert model.predict([[0], [5]]).tolist() == [0, 5]


@pytest.mark.parametrize(("sample_count", "row_count"), [(6, 0), (30, 0), (30, 600), (0, 600)])
def test_site_that_has_seen_only_an_empty_room_counts_a_strong_signal(sample_count, row_count):
    labels, model = np.arange(80) % 8, SiteModel(ENCODER)
    model.add_samples(draw_features([0] * sample_count, 0, FEATURE_COUNT), [0] * sample_count)
    model.add_unlabelled_rows(draw_features([0] * row_count, 1, FEATURE_COUNT))
    model.apply_blend(create_blend(ENCODER, draw_features(range(8), 2, FEATURE_COUNT), range(8)))
    assert np.array_equal(model.predict(draw_features(labels, 3, FEATURE_COUNT)), labels)


def test_adaptation_leaves_an_exact_blend_of_a_strong_signal_alone():
    labels, model = np.tile(np.repeat([0, 3, 1, 4, 2], 4), 60), SiteModel(ENCODER)
    means = np.array([draw_features([c] * 60, c, FEATURE_COUNT).mean(axis=0) for c in range(5)])
    model.apply_blend(create_blend(ENCODER, means, range(5)))
    assert np.array_equal(model.count_rows(draw_features(labels, 9, FEATURE_COUNT)).counts, labels)


@pytest.mark.parametrize("mode", ["sharing", "shadow", "none"])
@pytest.mark.parametrize("first_digest", ["", "a"])
def test_withdrawal_voids_earlier_blends_in_every_mode(mode, first_digest):
    model, blend = SiteModel(ENCODER), create_blend(ENCODER, UNLIKE_MEANS)
    model.apply_blend(msgspec.structs.replace(blend, settings_digest=first_digest))
    model.mode, empty_blend = mode, create_blend(ENCODER, UNLIKE_MEANS, [], round=2)
    model.apply_blend(msgspec.structs.replace(empty_blend, settings_digest="b"))
    model.mode = "sharing"
    assert not model.can_predict


@pytest.mark.parametrize(
    "labels",
    [np.arange(1536) % 4, np.repeat(range(4), [1000, 3, 3, 3])],
    ids=["periodic", "mostly-empty"],
)
def test_no_labelled_class_is_taken_for_outliers(labels):
    features, expected = draw_features(labels, 1), [0, 3, 1, 2]
    model = SiteModel(create_encoder(features.shape[1]))
    model.add_samples(features, labels)
    assert model.predict(draw_features(expected, 2)).tolist() == expected


@pytest.mark.parametrize("class_count", [2, 4, 10])
@pytest.mark.parametrize(("dimension", "sample_count"), [(64, 12), (256, 30)])
def test_blend_of_an_identical_room_helps_and_a_copy_of_the_samples_costs_little(
    class_count, dimension, sample_count
):
    classes, errors = np.arange(class_count), []
    for rng in map(np.random.default_rng, range(16)):
        means = np.outer(classes, rng.normal(0, 2 / dimension**0.5, dimension))
        labels, counts = classes.repeat(sample_count), classes.repeat(200)
        model = SiteModel(create_encoder(dimension))
        model.add_samples(rng.normal(means[labels]), labels)
        rows, copied_means = rng.normal(means[counts]), model.build_upload().get_prototypes()
        models = [model, copy.copy(model), copy.copy(model)]
        models[1].apply_blend(create_blend(model.encoder, means, classes))
        models[2].apply_blend(create_blend(model.encoder, copied_means, classes, 1, sample_count))
        errors.append([np.abs(item.predict(rows) - counts).mean() for item in models])
    alone_error, identical_error, copy_error = np.mean(errors, axis=0)
    assert identical_error < 0.99 * min(alone_error, copy_error)
    # Other seeds and masks give ratios of up to 1.045, and of up to 1.147 for one room.
    assert copy_error < 1.05 * alone_error
    assert all(row[2] < 1.15 * row[0] for row in errors)
