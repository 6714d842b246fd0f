"""Adaptation to unlabelled rows, through the site model."""

import copy

import numpy as np
import pytest

from protoblend.site.encoder import create_encoder
from protoblend.site.model.estimator import SiteModel
from tests.support.toy_site import ALL_CLASSES, FEATURE_COUNT, ToySite, create_blend

ENCODER = create_encoder(FEATURE_COUNT)


def apply_drift(site):
    site.means += 2 * np.random.default_rng(1).normal(size=FEATURE_COUNT)
    site.means += site.means[11] - site.means[9]


@pytest.mark.parametrize("mode", ["sharing", "none"])
def test_unlabelled_rows_undo_drift(mode):
    site = ToySite()
    model = site.train(150, mode=mode)
    model.apply_blend(create_blend(ENCODER, ToySite(seed=99).means))
    fresh_mae = site.compute_mae(model)
    apply_drift(site)
    assert site.compute_mae(model) > 1.5 * fresh_mae
    model.add_unlabelled_rows(site.draw(300)[0])
    assert site.compute_mae(model) < 1.1 * fresh_mae


def test_unlabelled_rows_fit_a_first_blend_to_a_site_without_labels():
    site, model = ToySite(), SiteModel(ENCODER)
    model.apply_blend(create_blend(ENCODER, site.means))
    fresh_mae = site.compute_mae(model)
    apply_drift(site)
    assert site.compute_mae(model) > 1.5 * fresh_mae
    model.add_unlabelled_rows(site.draw(300)[0])
    assert site.compute_mae(model) < 1.1 * fresh_mae


@pytest.mark.parametrize("seed_count", [1, 6])
def test_unlabelled_rows_locate_counts_that_were_never_labelled(seed_count):
    maes = np.zeros(2)
    for site in (ToySite(seed=seed) for seed in range(seed_count)):
        model = site.train(60, ALL_CLASSES[:9])
        errors = site.rng.normal(size=site.means.shape) / 2
        model.apply_blend(create_blend(ENCODER, site.means + errors))
        maes[0] += site.compute_mae(model, ALL_CLASSES[9:])
        model.add_unlabelled_rows(site.draw(500)[0])
        maes[1] += site.compute_mae(model, ALL_CLASSES[9:])
    assert maes[1] < 0.8 * maes[0]


def test_unlabelled_rows_never_reach_a_prototype():
    site = ToySite()
    model = site.train(60)
    model.apply_blend(create_blend(ENCODER, ToySite(seed=99).means))
    reference = copy.copy(model)
    apply_drift(site)
    model.add_unlabelled_rows(site.draw(300)[0])
    assert site.compute_mae(model) < site.compute_mae(reference)
    features, labels = site.draw(10)
    for item in (model, reference):
        item.add_samples(features, labels)
    assert model.build_upload().prototypes == reference.build_upload().prototypes


@pytest.mark.parametrize("kind", ["one_count", "stuck_sensor", "noise", "glitches", "stale"])
def test_misleading_rows_do_no_harm(kind):
    site = ToySite()
    model = site.train(150)
    mae, rows = site.compute_mae(model), site.draw(400)[0]
    rows = {
        "one_count": site.draw(400, ALL_CLASSES[:1])[0],
        "stuck_sensor": rows[0] + 1e-3 * rows,
        "noise": site.rng.normal(size=rows.shape),
        "glitches": rows * np.resize([1, 1, 1, 100, 1e30], (400, 1)),
        "stale": rows + 3 * (site.means[20] - site.means[10]),
    }[kind]
    model.add_unlabelled_rows(rows)
    assert site.compute_mae(model) < mae + (0.06 if kind == "noise" else 0.04)


def test_counts_do_not_depend_on_the_order_of_the_rows():
    site = ToySite()
    model, rows = site.train(60), site.draw(320)[0]
    other = copy.copy(model)
    model.add_unlabelled_rows(rows)
    other.add_unlabelled_rows(rows[::-1])
    assert np.array_equal(model.predict(rows), other.predict(rows))


def test_restored_model_keeps_its_adaptation(tmp_path):
    site = ToySite()
    model = site.train(60)
    apply_drift(site)
    for row_count in (200, 50):
        model.add_unlabelled_rows(site.draw(row_count)[0])
    model.save(tmp_path / "model")
    restored = SiteModel.load(tmp_path / "model")
    assert site.compute_mae(restored) == site.compute_mae(model)
    assert restored.count_rows_until_adaptation() == 6
