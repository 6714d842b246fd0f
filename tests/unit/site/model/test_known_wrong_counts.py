"""The open wrong counts of the README. Other tests assert that each has an honest status."""

from functools import partial

import numpy as np
import pytest

from protoblend.evaluation.metrics import HARM_THRESHOLD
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


@expect_failure("vacant_room_counts_as_occupied")
def test_vacant_room_without_labels_is_counted_as_empty():
    generator, mean_counts = np.random.default_rng(0), []
    for offset in 4 * generator.normal(size=(4, 64)):
        model = create_unlabelled_model(partial(create_saturating_rows, generator=generator))
        rows = create_saturating_rows(np.zeros(900), generator, 2, 1.0) + offset
        model.add_unlabelled_rows(rows[:600])
        mean_counts.append(model.count_rows(rows[600:]).counts.mean())
    with check_promise():
        assert max(mean_counts) < 0.5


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


@expect_failure("similar_room_is_no_move")
def test_move_to_a_similar_room_is_reported():
    generator = np.random.default_rng(0)
    labels, counts = np.arange(11).repeat(10), generator.integers(0, 11, 64).repeat(16)
    model = train_model(create_saturating_rows(labels, generator), labels)
    model.add_unlabelled_rows(create_saturating_rows(counts, generator, offset_seed=2))
    with check_promise():
        assert model.is_moved
