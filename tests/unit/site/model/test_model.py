import copy

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from protoblend.protocol.blends import PEERS_ONLY_TAG
from protoblend.protocol.uploads import GAIN_TAG, MODE_TAG
from protoblend.site.encoder import create_encoder
from protoblend.site.model.estimator import SiteModel
from tests.support.toy_site import ALL_CLASSES, FEATURE_COUNT, ToySite, create_blend

ENCODER = create_encoder(FEATURE_COUNT)
PEER_MEANS = ToySite(seed=99).means
LOW_CLASSES, HIGH_CLASSES = ALL_CLASSES[:9], ALL_CLASSES[14:]


def test_interpolates_unseen_classes_without_a_blend():
    site = ToySite()
    # A counter that knew only the even classes would be off by at least 1.
    assert site.compute_mae(site.train(300, ALL_CLASSES[::2]), ALL_CLASSES[1::2]) < 0.8


def test_blend_fills_unseen_classes_despite_the_peers_offset():
    site = ToySite()
    model = site.train(60, LOW_CLASSES)
    assert site.compute_mae(model, HIGH_CLASSES) > 3
    model.apply_blend(create_blend(ENCODER, PEER_MEANS + 50))
    assert site.compute_mae(model, HIGH_CLASSES) < 0.6


@pytest.mark.parametrize("means", [ToySite(cohort=1).means, 1e9 * ToySite(cohort=2).means])
def test_blend_of_unlike_sites_does_no_harm(means):
    site = ToySite()
    model = site.train(100)
    local_mae = site.compute_mae(model)
    model.apply_blend(create_blend(ENCODER, means))
    assert site.compute_mae(model) < local_mae + 0.03


@pytest.mark.parametrize("wrong_row", [PEER_MEANS[3], PEER_MEANS[17] + 2, 1e6 * PEER_MEANS[17]])
def test_one_wrong_class_does_not_spoil_the_blend(wrong_row):
    site, means = ToySite(), PEER_MEANS.copy()
    model = site.train(60, ALL_CLASSES[:14])
    reference = copy.copy(model)
    reference.apply_blend(create_blend(ENCODER, means))
    means[17] = wrong_row
    model.apply_blend(create_blend(ENCODER, means))
    assert site.compute_mae(model) < site.compute_mae(reference) + 0.02


def test_blend_that_repeats_the_sites_classes_at_higher_counts_does_no_harm():
    site = ToySite()
    features, labels = site.draw(150, ALL_CLASSES[:6])
    model = SiteModel(ENCODER)
    model.add_samples(features, labels)
    local_mae = site.compute_mae(model, ALL_CLASSES[:6])
    # The peers are right on the site's classes, but put all their other classes on top of them.
    model.apply_blend(create_blend(ENCODER, PEER_MEANS[ALL_CLASSES % 6]))
    assert site.compute_mae(model, ALL_CLASSES[:6]) < local_mae + 0.05


def test_shadow_mode_reports_the_gain_but_counts_without_the_blend():
    site = ToySite()
    model = site.train(40, mode="shadow")
    local_mae = site.compute_mae(model)
    model.apply_blend(create_blend(ENCODER, PEER_MEANS))
    tags = model.build_upload({"room_type": "bus"}).tags
    assert (tags[MODE_TAG], tags["room_type"]) == ("shadow", "bus")
    assert PEERS_ONLY_TAG in tags
    assert float(tags[GAIN_TAG]) > 0
    assert site.compute_mae(model) == local_mae
    model.mode = "sharing"
    assert site.compute_mae(model) < local_mae


def test_mode_none_shares_nothing():
    model = ToySite().train(100, mode="none")
    assert model.build_upload().classes == ()


def test_new_site_counts_with_its_first_blend():
    site, model = ToySite(), SiteModel(ENCODER)
    assert not model.can_predict
    assert model.build_upload({"room_type": "bus"}).classes == ()
    model.apply_blend(create_blend(ENCODER, site.means, ALL_CLASSES[::2]))
    assert model.can_predict
    assert site.compute_mae(model) < 0.6


def test_two_samples_adapt_a_blend_to_the_site():
    site = ToySite()
    model = site.train(2)
    model.apply_blend(create_blend(ENCODER, PEER_MEANS + 50))
    assert site.compute_mae(model) < 1.0


def test_samples_too_few_to_upload_still_count():
    site, model = ToySite(), SiteModel(ENCODER)
    model.add_samples(site.means[[0, 0, 12, 12]] + site.rng.normal(size=(4, 24)), [0, 0, 12, 12])
    assert model.build_upload().classes == ()
    empty_count, crowded_count = model.predict(site.means[[0, 12]])
    assert empty_count == 0
    # Four samples cannot tell 12 from the counts around it.
    assert 8 <= crowded_count <= 16


def test_feature_units_and_offsets_do_not_matter():
    site = ToySite()
    features, labels = site.draw(150)
    test_features, test_labels = site.draw(1000)
    maes = []
    for scales in (1.0, 1e-20, 1e20, np.geomspace(1e-2, 1e2, FEATURE_COUNT)):
        model = SiteModel(ENCODER)
        model.add_samples((features + 100) * scales, labels)
        maes.append(np.abs(model.predict((test_features + 100) * scales) - test_labels).mean())
    assert maes[1:3] == pytest.approx([maes[0]] * 2, abs=0.005)
    assert maes[3] < 1.3 * maes[0]


def test_one_glitch_does_not_move_the_counter():
    site = ToySite()
    model = site.train(200)
    mae = site.compute_mae(model)
    model.add_samples(np.full((1, FEATURE_COUNT), 1e9), [5], [1.0])
    assert site.compute_mae(model) == mae


def test_counter_follows_drift():
    site = ToySite()
    model = site.train(800)
    site.means += 1.5 * (site.means[12] - site.means[10])
    stale_mae = site.compute_mae(model)
    model.add_samples(*site.draw(200))
    assert site.compute_mae(model) < 0.4 * stale_mae


def test_copy_is_independent():
    site = ToySite()
    model = site.train(60, LOW_CLASSES)
    mae = site.compute_mae(model)
    other = copy.copy(model)
    other.apply_blend(create_blend(ENCODER, PEER_MEANS))
    other.add_samples(*site.draw(50))
    assert site.compute_mae(other) < site.compute_mae(model) == mae


@pytest.mark.parametrize(
    ("features", "labels", "times", "message"),
    [
        (np.ones((2, 3)), [0, 1], None, r"features has shape \(2, 3\)"),
        (np.full((2, 24), np.nan), [0, 1], None, r"features\[0\]\[0\] is nan"),
        (np.full((2, 24), 1e60), [0, 1], None, r"features\[0\]\[0\] is 1e\+60"),
        (np.ones((2, 24)), [0], None, r"labels has shape \(1,\)"),
        (np.ones((2, 24)), [0, 21], None, r"labels\[1\] is 21"),
        (np.ones((2, 24)), [0, 1.5], None, r"labels\[1\] is 1.5"),
        (np.ones((2, 24)), [0, 1], [0, np.inf], r"times\[1\] is inf"),
    ],
)
def test_invalid_samples_are_refused_whole(features, labels, times, message):
    model = SiteModel(ENCODER)
    with pytest.raises(ValueError, match=message):
        model.add_samples(features, labels, times)
    assert not model.can_predict


def test_invalid_mode_and_too_many_tags_are_refused():
    with pytest.raises(ValueError, match="mode is 'off'"):
        SiteModel(ENCODER, mode="off")
    with pytest.raises(ValueError, match="tags has 14 entries; the limit is 13"):
        SiteModel(ENCODER).build_upload({str(index): "" for index in range(14)})


@pytest.mark.filterwarnings("error::RuntimeWarning")
@settings(derandomize=True, max_examples=150, deadline=None)
@given(
    feature_count=st.sampled_from([1, 2, 8, 40]),
    sample_count=st.sampled_from([0, 1, 2, 5, 9, 60]),
    class_count=st.sampled_from([1, 2, 21]),
    noise=st.sampled_from([0.0, 1e-7, 1.0]),
    scale=st.sampled_from([0.0, 1e-35, 1.0, 1e35]),
    row_scale=st.sampled_from([0.0, 1e-35, 1.0, 1e35]),
    blend_scale=st.sampled_from([0.0, 1e-35, 1.0, 1e35]),
    blend_class_count=st.sampled_from([0, 1, 2, 3, 21]),
    support=st.sampled_from([3.0, 1e9]),
    trains_locally=st.booleans(),
    seed=st.integers(0, 100),
)
def test_degenerate_data_give_valid_counts(
    feature_count,
    sample_count,
    class_count,
    noise,
    scale,
    row_scale,
    blend_scale,
    blend_class_count,
    support,
    trains_locally,
    seed,
):
    rng = np.random.default_rng(seed)
    encoder = create_encoder(feature_count, trains_locally=trains_locally)
    means, labels = (
        rng.normal(size=(21, feature_count)),
        rng.integers(class_count, size=sample_count),
    )
    model = SiteModel(encoder)
    features = scale * (means[labels] + noise * rng.normal(size=(sample_count, feature_count)))
    model.add_samples(features, labels, np.arange(sample_count))
    rows = means[rng.integers(class_count, size=40)] + noise * rng.normal(size=(40, feature_count))
    model.add_unlabelled_rows(row_scale * rows)
    assert np.isin(model.predict(row_scale * rows), ALL_CLASSES).all()
    for number in (1, 2, 3):
        classes = np.sort(rng.permutation(21)[:blend_class_count])
        model.apply_blend(create_blend(encoder, blend_scale * means, classes, number, support))
        assert np.isfinite(float(model.build_upload().tags.get(GAIN_TAG, 0)))
        assert np.isin(model.predict(scale * means), ALL_CLASSES).all()
        counts, low, high = model.count_rows(row_scale * np.roll(rows, number, axis=1))
        assert ((low >= 0) & (low <= counts) & (counts <= high) & (high <= 20)).all()
    assert model.predict([]).shape == (0,)
