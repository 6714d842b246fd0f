"""The status `ok` is given to right counts, and to most of those."""

import numpy as np
import pytest

from protoblend.simulation.fleets.scenarios import GENERATORS, SCENARIOS
from tests.support.toy_site import create_blend
from tests.unit.site.model.test_unlabelled_empty_room import create_rows
from tests.unit.site.model.test_whole_days import Room
from tests.unit.site.model.test_wrong_counts import assert_marked, train_model


def test_clear_counts_within_the_labels_are_ok():
    labels, counts = np.arange(11).repeat(10), np.tile(np.arange(11), 2).repeat(30)
    estimates = train_model(create_rows(labels, 0, 32), labels).count_rows(
        create_rows(counts, 0, 32)
    )
    assert np.mean(estimates.status == "ok") > 0.95


@pytest.mark.parametrize("count", [1, 2, 3])
def test_count_below_the_labels_is_uncertain(count):
    labels = np.arange(4, 11).repeat(10)
    model = train_model(create_rows(labels, 0, 32), labels)
    estimates = model.count_rows(create_rows(np.full(200, count), 0, 32))
    assert set(estimates.status) == {"uncertain"}
    assert_marked(estimates, count)


@pytest.mark.parametrize(("max_label", "max_far_share"), [(10, 0.01), (5, 0.02)])
def test_few_ok_counts_of_a_noisy_room_are_far_off(max_label, max_far_share):
    """The room holds up to 10 people."""
    errors, statuses = [], []
    for room in (Room("motion", index) for index in range(6)):
        counts = room.rng.integers(11, size=40).repeat(16)
        estimates = room.train_model(np.arange(max_label + 1)).count_rows(room.draw_rows(counts))
        errors.append(np.abs(estimates.counts - counts))
        statuses.append(estimates.status)
    is_far, is_ok = np.hstack(errors) > 3, np.hstack(statuses) == "ok"
    assert is_far.mean() > 0.03
    assert is_ok.mean() > 0.1
    assert is_far[is_ok].mean() <= max_far_share


def test_clear_room_that_stays_at_its_highest_label_is_ok():
    labels = np.arange(3).repeat(20)
    model = train_model(create_rows(labels, 0, 32), labels)
    assert set(model.count_rows(create_rows(np.full(600, 2), 0, 32)).status) == {"ok"}


def test_noisy_room_that_stays_near_its_highest_label_is_ok_only_if_that_is_the_capacity():
    room, ok_shares = Room("multipath", 6), []
    rows = room.draw_rows(room.rng.integers(4, 6, size=40).repeat(16))
    for capacity in (None, 5):
        model = room.train_model(np.arange(6))
        model.capacity = capacity
        model.add_unlabelled_rows(rows)
        ok_shares.append(np.mean(model.count_rows(rows).status == "ok"))
    assert ok_shares[0] == 0
    assert ok_shares[1] > 0.5


@pytest.mark.parametrize(("max_label", "min_count", "max_count"), [(5, 0, 10), (4, 3, 9)])
def test_far_counts_of_a_room_that_is_fuller_than_its_labels_are_not_ok(
    max_label, min_count, max_count
):
    """Adapting moves the curve under the rows, so even an interval of one count can be far off."""
    for room in (Room("multipath", index) for index in range(6, 18)):
        counts = room.rng.integers(min_count, max_count + 1, size=30).repeat(16)
        model = room.train_model(np.arange(max_label + 1))
        model.add_unlabelled_rows(room.draw_rows(counts))
        estimates = model.count_rows(room.draw_rows(counts), adapts=False)
        assert np.abs(estimates.counts - counts)[estimates.status == "ok"].max(initial=0) <= 3


def test_few_long_periods_do_not_make_far_counts_ok():
    """Each site has about 100 samples, from three or four periods."""
    errors, statuses = [], []
    sites = (GENERATORS["motion"](SCENARIOS["correlated"], 402, index) for index in range(60))
    for site in (site for site in sites if site.test.labels.max() <= 10):
        model = train_model(site.train.features, site.train.labels)
        model.add_unlabelled_rows(site.test.features)
        estimates = model.count_rows(site.test.features, adapts=False)
        errors.append(np.abs(estimates.counts - site.test.labels))
        statuses.append(estimates.status)
    is_ok = np.hstack(statuses) == "ok"
    assert is_ok.mean() > 0.1
    assert np.mean(np.hstack(errors)[is_ok] > 3) <= 0.01


def test_shuffled_samples_support_few_more_counts():
    room, labels = Room("motion", 0), np.arange(11).repeat(4)
    samples, rows = room.draw_rows(labels, 0.0), room.draw_rows(np.arange(11).repeat(30))
    ordered_share, shuffled_share = (
        np.mean(train_model(samples[order], labels[order]).count_rows(rows).status == "ok")
        for order in (slice(None), room.rng.permutation(len(labels)))
    )
    assert shuffled_share < ordered_share + 0.1


def test_blend_makes_more_counts_ok_and_few_of_them_are_far_off():
    ok_shares, errors = [], []
    for room in (Room("motion", index) for index in range(6)):
        means = np.array([room.draw_rows([count] * 200).mean(axis=0) for count in range(6)])
        model, counts = room.train_model(np.arange(6)), room.rng.integers(1, 6, 40).repeat(16)
        model.add_unlabelled_rows(rows := room.draw_rows(counts))
        alone = model.estimate_counts(rows)
        model.apply_blend(create_blend(room.encoder, means, range(6)))
        shared = model.estimate_counts(rows)
        ok_shares.append([np.mean(item.status == "ok") for item in (alone, shared)])
        errors.append(np.abs(shared.counts - counts)[shared.status == "ok"])
    alone_share, shared_share = np.mean(ok_shares, axis=0)
    assert shared_share > alone_share + 0.1
    assert np.mean(np.hstack(errors) > 3) <= 0.01
