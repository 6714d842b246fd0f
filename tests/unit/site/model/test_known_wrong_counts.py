"""The open wrong counts of the README. test_wrong_counts.py asserts their statuses."""

import numpy as np
import pytest

from protoblend.evaluation.metrics import HARM_THRESHOLD
from protoblend.simulation.fleets.scenarios import GENERATORS, SCENARIOS
from tests.support.promises import BrokenPromiseError, check_promise
from tests.support.toy_site import create_blend
from tests.unit.site.model.test_whole_days import Room
from tests.unit.site.model.test_wrong_counts import (
    compute_mae,
    create_saturating_rows,
    create_unlabelled_model,
    train_model,
)


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=BrokenPromiseError, reason=reason)


@expect_failure("sharing_harms_some_sites")
def test_peers_in_another_room_harm_no_site_with_few_labels():
    losses = []
    for index in range(6):
        room, other = Room("motion", index), Room("motion", index + 6)
        means = np.array([other.draw_rows([count] * 200).mean(axis=0) for count in range(11)])
        labels, counts = np.array([1, 2, 4]).repeat(3), room.rng.integers(3, 5, 32).repeat(16)
        model, rows = train_model(room.draw_rows(labels, 0.0), labels), room.draw_rows(counts)
        model.add_unlabelled_rows(rows)
        alone_mae = compute_mae(model.estimate_counts(rows).counts, counts)
        model.apply_blend(create_blend(room.encoder, means, range(11)))
        losses.append(compute_mae(model.estimate_counts(rows).counts, counts) - alone_mae)
    with check_promise():
        assert max(losses) <= HARM_THRESHOLD


@expect_failure("drift_looks_like_fuller_room")
def test_blend_does_not_overcount_a_drifted_room_at_its_highest_label():
    room, labels = Room("motion", 2), np.arange(3).repeat(10)
    counts = np.tile([0, 2, 2], 8).repeat(40)
    model, rows = train_model(room.draw_rows(labels, 0.0), labels), room.draw_rows(counts)
    model.add_unlabelled_rows(rows)
    alone_mae = compute_mae(model.estimate_counts(rows).counts, counts)
    means = np.array([room.draw_rows([count] * 200, 0.0).mean(axis=0) for count in range(11)])
    model.apply_blend(create_blend(room.encoder, means, range(11)))
    with check_promise():
        assert compute_mae(model.estimate_counts(rows).counts, counts) <= alone_mae + HARM_THRESHOLD


@expect_failure("fitting_blend_harms_drifted_site")
def test_blend_that_predicts_the_samples_does_not_harm_a_drifted_site():
    room, labels = Room("motion", 2), np.arange(7).repeat(2)
    counts = np.random.default_rng(2).integers(0, 7, 30).repeat(12)
    means = np.array([room.draw_rows([count] * 200, 0.0).mean(axis=0) for count in range(11)])
    model, rows = train_model(room.draw_rows(labels, 0.0), labels), room.draw_rows(counts)
    model.add_unlabelled_rows(rows)
    alone_mae = compute_mae(model.predict(rows), counts)
    model.apply_blend(create_blend(room.encoder, means, range(11)))
    with check_promise():
        assert compute_mae(model.predict(rows), counts) <= alone_mae + HARM_THRESHOLD


@expect_failure("ok_counts_are_far_off")
def test_one_percent_of_the_ok_counts_are_far_off_in_a_room_that_is_fuller_than_its_labels():
    room = Room("motion", 46)
    labels = room.rng.choice(11, 6, replace=False).repeat(5)
    counts = room.rng.integers(1, 11, 24).repeat(32)
    assert counts.max() > labels.max() + 3
    estimates = train_model(room.draw_rows(labels, 0.0), labels).count_rows(room.draw_rows(counts))
    errors = np.abs(estimates.counts - counts)[estimates.status == "ok"]
    with check_promise():
        assert np.sum(errors > 3) <= 0.01 * len(errors)


@expect_failure("full_room_is_undercounted")
def test_full_room_without_labels_is_counted_within_two_people():
    counts, maes = np.repeat([9, 8, 10, 9, 10, 8], 50), []
    for room in (Room("motion", index) for index in range(4)):
        model = room.create_unlabelled_model()
        model.add_unlabelled_rows(room.draw_rows(np.tile(counts, 2)))
        maes.append(compute_mae(model.count_rows(room.draw_rows(counts)).counts, counts))
    with check_promise():
        assert max(maes) < 2


@expect_failure("two_labelled_counts_adapt_badly")
def test_adapting_does_not_raise_the_error_with_labels_of_two_counts():
    losses = []
    for room in (Room("motion", index) for index in range(6)):
        labels, counts = np.array([3, 5]).repeat(5), room.rng.integers(3, 6, 32).repeat(16)
        model, rows = train_model(room.draw_rows(labels, 0.0), labels), room.draw_rows(counts)
        unadapted_mae = compute_mae(model.predict(rows), counts)
        model.add_unlabelled_rows(rows)
        losses.append(compute_mae(model.predict(rows), counts) - unadapted_mae)
    with check_promise():
        assert max(losses) <= HARM_THRESHOLD


@expect_failure("undetected_empty_room_counts_as_crowd")
def test_empty_room_is_not_counted_as_a_crowd_with_only_high_labels():
    site = GENERATORS["motion"](SCENARIOS["mostly_empty"], 402, 172)
    model = train_model(site.train.features, site.train.labels)
    model.add_unlabelled_rows(site.history.features)
    counts = model.count_rows(site.test.features).counts[site.test.labels == 0]
    with check_promise():
        assert counts.mean() < 1


@expect_failure("gain_change_counts_as_people")
def test_change_of_gain_is_not_counted_where_the_labels_barely_separate_counts():
    rng, labels, counts = np.random.default_rng(0), np.arange(11).repeat(30), np.full(400, 2)
    levels, step = rng.normal(-60, 3, 16), rng.normal(-0.3, 0.06, 16)
    samples, rows = (
        levels + np.outer(part, step) + rng.normal(0, 0.3, (len(part), 16))
        for part in (labels, counts)
    )
    estimates = train_model(samples, labels).count_rows(rows - 1)
    with check_promise():
        assert compute_mae(estimates.counts, counts) < 1


@expect_failure("vacant_room_counts_as_occupied")
def test_vacant_room_without_labels_is_counted_as_empty():
    rng, mean_counts = np.random.default_rng(0), []
    for offset in 4 * rng.normal(size=(4, 64)):
        model = create_unlabelled_model(lambda counts: create_saturating_rows(counts, rng))
        rows = create_saturating_rows(np.zeros(900), rng, 2, 1.0) + offset
        model.add_unlabelled_rows(rows[:600])
        mean_counts.append(model.count_rows(rows[600:]).counts.mean())
    with check_promise():
        assert max(mean_counts) < 0.5


@expect_failure("similar_room_is_no_move")
def test_move_to_a_similar_room_loses_ok():
    rng, labels = np.random.default_rng(0), np.tile(np.arange(11), 3).repeat(10)
    model = train_model(create_saturating_rows(labels, rng), labels)
    model.capacity, counts = 10, rng.integers(0, 11, 32).repeat(16)
    estimates = model.count_rows(create_saturating_rows(counts, rng, offset_seed=2))
    with check_promise():
        assert "ok" not in estimates.status[64:]
