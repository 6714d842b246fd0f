"""A blend moves a site's own count only as far as the evidence for each class goes."""

import copy

import numpy as np
import pytest

from protoblend import SiteModel, create_encoder
from protoblend.aggregation import PreparedRound
from protoblend.evaluation.metrics import HARM_THRESHOLD
from protoblend.protocol.rounds import RoundRecord
from protoblend.site.model.counting.curve_fit import CurveCounts
from protoblend.site.model.counting.trust import SampledCounts, estimate_trust
from protoblend.site.model.fit.labelled import BlendFit, SiteData
from protoblend.site.model.fit.sample_statistics import SampleSet
from protoblend.site.model.parameters import Parameters
from protoblend.site.model.state_fit import fit_state
from tests.support.toy_site import ALL_CLASSES, ToySite, create_blend
from tests.unit.site.model.test_whole_days import Room
from tests.unit.site.model.test_wrong_counts import compute_mae, train_model

# Typical of recorded rooms.
POOR_FIT = BlendFit(0.2, 19.0, 1.0)
# Typical of many like peers.
GOOD_FIT = BlendFit(2.0, 1.2, 1.0)


def create_counts(median, misfit=1.0, row_count=1):
    """A `median` above 5.5 is in the class beyond the site's own curve."""
    zeros = np.zeros(row_count)
    medians, misfits, posteriors = zeros + median, zeros + misfit, zeros[:, None] + (median > 5.5)
    return CurveCounts(medians, zeros, zeros, posteriors, zeros, misfits, np.rint(medians))


def move_median(local, shared, *, rows=(3.0, 3.0), blend_fit=POOR_FIT, misfit_ratio=1.0):
    """The site has 30 labels of 0 to 5. Its two curves count its unlabelled rows as `rows`."""
    labels = ALL_CLASSES[:6].repeat(5)
    samples = SampleSet(np.zeros((30, 1)), np.arange(30), labels)
    data = SiteData(samples, np.zeros((512, 1)), np.zeros((0, 1)), None, 20, Parameters())
    counts = [SampledCounts(*2 * [create_counts(median, row_count=512)]) for median in rows]
    trust = estimate_trust(data, blend_fit, np.full(21, 100.0), *counts, 0.0)
    return trust.move_medians(create_counts(local, misfit_ratio), create_counts(shared)).item()


@pytest.mark.parametrize("shared", [2.0, 4.0])
def test_small_disagreement_keeps_the_own_count(shared):
    assert abs(move_median(3.0, shared) - 3) < 0.05


@pytest.mark.parametrize("shared", [2.0, 4.0])
def test_blend_that_predicts_the_samples_moves_a_count_most_of_the_way(shared):
    assert abs(move_median(3.0, shared, blend_fit=GOOD_FIT) - shared) < 0.25


def test_large_disagreement_through_the_day_moves_most_of_the_way():
    assert 3.5 < move_median(1.0, 5.0, rows=(1.0, 5.0)) < 5
    assert 1 < move_median(5.0, 1.0, rows=(5.0, 1.0)) < 2.5


def test_large_disagreement_of_a_single_row_needs_a_blend_that_fits():
    assert move_median(1.0, 5.0) < 2.5
    assert move_median(1.0, 5.0, blend_fit=GOOD_FIT) > 4.5


def test_counts_above_the_labels_need_evidence_from_the_rows():
    assert round(move_median(5.0, 10.0)) == 5
    assert round(move_median(5.0, 10.0, rows=(6.0, 10.0))) == 10
    assert round(move_median(5.0, 10.0, misfit_ratio=2.0)) == 10


@pytest.mark.parametrize("shared", [5.0, 10.0, 20.0])
def test_rows_at_the_highest_label_do_not_show_a_fuller_room_whatever_the_blend_counts(shared):
    assert move_median(5.0, max(shared, 10.0), rows=(5.0, shared)) == 5


def test_peers_that_double_their_labels_do_not_raise_the_error():
    room, counts = Room("motion", 0), np.arange(7).repeat(60)
    means = np.array([room.draw_rows([count] * 200).mean(axis=0) for count in range(11)])
    labels, rows = np.array([0, 2, 4]), room.draw_rows(counts)
    model = train_model(room.draw_rows(labels, 0.0), labels)
    model.add_unlabelled_rows(rows)
    own_error = compute_mae(model.predict(rows), counts)
    model.apply_blend(create_blend(room.encoder, means.repeat(2, axis=0), range(0, 21, 2)))
    assert compute_mae(model.predict(rows), counts) < own_error + 0.1


def test_better_fit_does_not_overrule_a_labelled_count():
    assert round(move_median(3.0, 4.0, misfit_ratio=2.0)) == 3


@pytest.mark.parametrize("index", range(3))
def test_class_with_little_support_moves_a_count_less(index):
    room, counts, moves = Room("motion", index), np.arange(11).repeat(30), []
    means = np.array([room.draw_rows([count] * 200).mean(axis=0) for count in range(11)])
    labels, rows = np.array([0, 2, 10]), room.draw_rows(counts)
    samples = room.draw_rows(labels, 0.0)
    for support in (0.5, 100.0):
        model = train_model(samples, labels)
        own_counts = model.predict(rows)
        model.apply_blend(create_blend(room.encoder, means, range(11), support=support))
        moves.append(compute_mae(model.predict(rows), own_counts))
    assert moves[0] < 0.7 * moves[1]


def test_class_of_one_peer_has_less_weight_than_that_of_many_with_fewer_samples():
    weights = []
    for peer_count, sample_count in (1, 300), (8, 20):
        sites = [ToySite(seed=0) for _ in range(peer_count + 1)]
        models = []
        for index, site in enumerate(sites):
            site.rng, labels = np.random.default_rng(index), ALL_CLASSES[:6]
            labels = labels.repeat(sample_count if index else 20)
            models.append(train_model(site.rng.normal(site.means[labels]), labels))
        target, uploads = models[0], {str(i): item.build_upload() for i, item in enumerate(models)}
        target.apply_blend(
            PreparedRound(RoundRecord(round=1), uploads, "").compute_blends(["0"])[0]
        )
        trust = fit_state(target._state).classifier.trust
        weights.append(np.diff(trust.cumulative_weights)[:6])
    assert (weights[0] > 0).all()
    assert (1 - weights[0] > 2 * (1 - weights[1])).all()


def test_counts_do_not_depend_on_how_calls_split_the_rows_with_a_blend():
    site, counts = ToySite(), np.arange(21).repeat(20)
    samples, labels = site.draw(40, ALL_CLASSES[:12])
    rows, results = site.means[counts] + site.rng.normal(size=(len(counts), 24)), []
    for batch_count in (1, 60):
        model = train_model(samples, labels)
        model.apply_blend(create_blend(model.encoder, site.means))
        results.append(np.hstack([*map(model.count_rows, np.split(rows, batch_count))]))
    np.testing.assert_array_equal(*results)


def test_fit_that_reuses_the_curve_without_the_blend_gives_the_same_counts():
    site = ToySite()
    model = site.train(40, ALL_CLASSES[:12])
    model.add_unlabelled_rows(site.draw(200)[0])
    model.apply_blend(create_blend(model.encoder, ToySite(seed=1).means, ALL_CLASSES[:15]))
    model.fit()
    model.apply_blend(create_blend(model.encoder, site.means, round=2))
    rows, _ = site.draw(300)
    expected = SiteModel.from_records(model.export_records()).estimate_counts(rows)
    np.testing.assert_array_equal(model.estimate_counts(rows), expected)


def test_peers_in_a_larger_room_rarely_raise_the_counts_of_a_fully_labelled_one():
    shares = []
    for margin in (Parameters().fuller_margin, 0.0):
        counts = []
        for room in (Room("motion", index) for index in range(6)):
            means = np.array([room.draw_rows([count] * 200).mean(axis=0) for count in range(11)])
            labels = np.tile(np.arange(6), 4).repeat(10)
            model = SiteModel(room.encoder, parameters=Parameters(fuller_margin=margin))
            model.add_samples(room.draw_rows(labels, 0.0), labels)
            model.apply_blend(create_blend(room.encoder, means, range(11)))
            rows = room.draw_rows(room.rng.integers(3, 6, size=40).repeat(16))
            model.add_unlabelled_rows(rows)
            counts.append(model.estimate_counts(rows).counts)
        shares.append(np.mean(np.hstack(counts) > 5))
    assert shares[0] < min(0.01, shares[1] / 2)


def test_rows_that_match_higher_classes_give_those_classes_the_full_weight():
    errors = []
    for margin in (Parameters().fuller_margin, 0.0):
        site, encoder = ToySite(), create_encoder(24)
        model = SiteModel(encoder, parameters=Parameters(fuller_margin=margin))
        model.add_samples(*site.draw(60, ALL_CLASSES[:9]))
        model.add_unlabelled_rows(site.draw(3000)[0])
        model.apply_blend(create_blend(encoder, ToySite(seed=99).means))
        errors.append(site.compute_mae(model))
    assert errors[0] < 1.05 * errors[1]


@pytest.mark.parametrize(("labelled_counts", "max_ratio"), [([3], 1.5), ([3, 4], 3)])
def test_labels_of_a_narrow_range_do_not_override_the_blend(labelled_counts, max_ratio):
    """Their slope is noise. The reference is the same site without labels."""
    maes, counts = [], np.tile([0, 6, 2, 10, 0, 4, 8, 1], 4).repeat(32)
    for room in (Room("latent", index) for index in range(4)):
        labels, rows = np.repeat(labelled_counts, 10), room.draw_rows(counts)
        unlabelled = room.create_unlabelled_model()
        labelled = copy.copy(unlabelled)
        labelled.add_samples(room.draw_rows(labels, 0.0), labels)
        for model in (unlabelled, labelled):
            model.add_unlabelled_rows(rows)
            maes.append(compute_mae(model.estimate_counts(rows).counts, counts))
    unlabelled_mae, labelled_mae = np.reshape(maes, (-1, 2)).mean(axis=0)
    assert labelled_mae < max_ratio * unlabelled_mae


def test_blend_that_fits_the_samples_gains_nearly_as_much_as_its_curve_alone():
    maes, labels, counts = [], np.arange(33) % 11, np.random.default_rng(0).integers(11, size=1000)
    for room in (Room("latent", index) for index in range(6)):
        model, rows = train_model(room.draw_rows(labels, 0.0), labels), room.draw_rows(counts, 0.0)
        own_counts = model.predict(rows)
        means = np.array([room.draw_rows([count] * 200, 0.0).mean(axis=0) for count in range(11)])
        model.apply_blend(create_blend(room.encoder, means, range(11)))
        medians = fit_state(model._state).classifier.main.estimate_counts(rows).medians
        estimates = own_counts, model.predict(rows), np.rint(medians)
        maes.append([compute_mae(item, counts) for item in estimates])
    alone_mae, shared_mae, curve_mae = np.mean(maes, axis=0)
    assert alone_mae - shared_mae > 0.8 * (alone_mae - curve_mae) > 0


def test_blend_that_predicts_the_samples_is_no_evidence_of_a_fuller_room():
    """The rooms drift, and stay within their labels. Each blend has its room's exact curve."""
    excesses, labels = [], np.arange(7).repeat(2)
    for room in (Room("motion", index) for index in range(12)):
        counts = room.rng.integers(0, 7, 30).repeat(12)
        means = np.array([room.draw_rows([count] * 200, 0.0).mean(axis=0) for count in range(11)])
        model, rows = train_model(room.draw_rows(labels, 0.0), labels), room.draw_rows(counts)
        model.add_unlabelled_rows(rows)
        model.apply_blend(create_blend(room.encoder, means, range(11)))
        excesses.append(np.maximum(model.predict(rows) - labels.max(), 0).mean())
    assert np.mean(excesses) < HARM_THRESHOLD
