"""Sites that have labelled only their empty room must not hide the holders of other classes."""

from collections import Counter
from functools import partial

import numpy as np
import pytest

from benchmarks.accuracy.small_cohorts import score_fleet
from protoblend.protocol.rounds import NEWEST_ALGORITHM_VERSION
from protoblend.protocol.uploads import create_upload
from tests.support.linear_sites import (
    BUS_TAGS,
    HOTEL_TAGS,
    compute_max_error,
    create_cohort,
    create_linear_upload,
)
from tests.support.promises import BrokenPromiseError, check_promise
from tests.unit.aggregation.fleets import compute_blends, prepare_round

CLASSES = tuple(range(11))


def create_buses(seed, has_mean):
    """Return each bus's gain and the uploads. Three hold CLASSES, 10 none, and 30 class 0."""
    gains, uploads = np.random.default_rng(seed).uniform(-2, 2, 43), {}
    for index, classes in enumerate([CLASSES] * 3 + [()] * 10 + [(0,)] * 30):
        options = {"offset": gains[index], "noise": 0.1, "has_mean": has_mean}
        uploads |= create_cohort("bus", [index], classes, BUS_TAGS, **options)
    return gains, uploads


@pytest.mark.parametrize("has_mean", [True, False])
@pytest.mark.parametrize("seed", range(4))
def test_sites_without_occupied_labels_get_the_classes_of_their_type(seed, has_mean):
    gains, uploads = create_buses(seed, has_mean)
    blends = list(compute_blends(uploads).values())
    assert {blend.classes for blend in blends[3:]} == {CLASSES}
    true_rows = create_linear_upload("bus", 0, CLASSES, {}, noise=0).get_prototypes()
    for blend, gain in zip(blends[13:], gains[13:], strict=True):
        assert np.abs(blend.get_prototypes() - true_rows - gain).mean() < 1


@pytest.mark.parametrize("has_mean", [True, False])
def test_single_blend_and_its_explanation_match_the_batch(has_mean):
    uploads = create_buses(0, has_mean)[1]
    prepared = prepare_round(uploads)
    for site_id, blend in compute_blends(uploads).items():
        assert prepared.compute_blends([site_id]) == [blend]
        explanations = prepared.explain_blend(site_id)
        assert (
            tuple(label for label, item in enumerate(explanations) if item.peers) == blend.classes
        )


@pytest.mark.parametrize("has_mean", [True, False])
def test_type_with_only_empty_rooms_gets_no_class_of_another_type(has_mean):
    buses = create_cohort("bus", range(10), [0], BUS_TAGS, has_mean=has_mean)
    buses |= create_cohort("bus", [10], [], BUS_TAGS, has_mean=has_mean)
    hotels = create_cohort("hotel", range(10), CLASSES, HOTEL_TAGS, has_mean=has_mean)
    blends = prepare_round(buses | hotels).compute_blends(list(buses))
    assert {blend.classes for blend in blends} == {(0,)}


@pytest.mark.parametrize("has_mean", [True, False])
@pytest.mark.parametrize("offset", [0.1, 7])
@pytest.mark.parametrize(
    ("bus_tags", "hotel_tags"),
    [({}, {}), ({"hardware": "ap1"},) * 2, (BUS_TAGS, BUS_TAGS | {"hardware": "ap2"})],
)
def test_holder_past_the_cutoff_needs_the_room_type_and_hardware(
    bus_tags, hotel_tags, offset, has_mean
):
    options = {"has_mean": has_mean, "dimension": 256}
    buses = create_cohort("bus", range(8), [0], bus_tags, **options)
    hotels = create_cohort("hotel", range(3), range(5), hotel_tags, offset=offset, **options)
    blends = prepare_round(buses | hotels).compute_blends(list(buses))
    assert {blend.classes for blend in blends} == {(0,)}


def test_site_with_only_a_hardware_tag_does_not_prefer_a_labelled_minority():
    tags = {"hardware": "ap1"}
    uploads = create_cohort("bus", range(8), [0], tags)
    uploads |= create_cohort("bus", [8], [], tags, has_mean=False)
    uploads |= create_cohort("hotel", range(3), range(5), tags, offset=7)
    assert compute_blends(uploads)["bus-8"].classes == (0,)


def test_equal_tags_do_not_overrule_an_unlike_curve():
    uploads = create_cohort("hotel", range(3), CLASSES, BUS_TAGS)
    uploads |= create_cohort("bus", [2], range(3), BUS_TAGS, offset=2)
    uploads |= create_cohort("bus", range(10, 40), [0], BUS_TAGS, offset=2)
    assert compute_blends(uploads)["bus-2"].classes == (0,)


def test_site_with_occupied_labels_and_another_gain_keeps_its_peers():
    uploads = create_cohort("bus", range(2), CLASSES, BUS_TAGS)
    uploads |= create_cohort("bus", [2], range(3), BUS_TAGS, offset=2)
    uploads |= create_cohort("bus", [3], CLASSES, BUS_TAGS, offset=-2)
    assert compute_blends(uploads)["bus-2"].classes == CLASSES
    uploads |= create_cohort("bus", range(10, 40), [0], BUS_TAGS, offset=2)
    blend = compute_blends(uploads)["bus-2"]
    assert blend.classes == CLASSES
    true_rows = create_linear_upload("bus", 0, CLASSES, {}, noise=0, offset=2).get_prototypes()
    assert np.abs(blend.get_prototypes() - true_rows).max() < 1
    explanations = prepare_round(uploads).explain_blend("bus-2")
    assert "bus-2" not in {peer.site_id for item in explanations for peer in item.peers}


def test_two_partly_labelled_sites_with_another_gain_keep_their_peers():
    uploads = create_cohort("bus", range(2), CLASSES, BUS_TAGS)
    uploads |= create_cohort("bus", [2, 4], range(3), BUS_TAGS, offset=2)
    uploads |= create_cohort("bus", [3], CLASSES, BUS_TAGS, offset=-2)
    assert compute_blends(uploads)["bus-2"].classes == CLASSES
    uploads |= create_cohort("bus", range(10, 40), [0], BUS_TAGS, offset=2)
    classes = compute_blends(uploads)["bus-2"].classes
    assert classes == CLASSES


def test_offset_of_a_sole_holder_shrinks_beside_empty_rooms():
    """A holder whose class 0 alone has another gain sends the same bytes, so some offset stays."""
    gains, uploads = np.random.default_rng(3).uniform(-2, 2, 9), {}
    for index, gain in enumerate(gains):
        uploads |= create_cohort("bus", [index], [0] if index else CLASSES, BUS_TAGS, offset=gain)
    blend = compute_blends(uploads)["bus-8"]
    assert blend.classes == CLASSES
    expected = create_linear_upload("bus", 0, CLASSES, {}, noise=0, offset=gains[8])
    errors = blend.get_prototypes() - expected.get_prototypes()
    assert np.abs(errors[0]).max() < 0.3
    assert abs(errors[1:].mean()) < 0.7 * abs(gains[0] - gains[8])
    # The site can tell that one peer supplied these classes.
    assert max(blend.support[1:]) <= 30 < blend.support[0]


def compute_error_beside_holders(holder_classes, scale, has_mean=True):
    """Return the largest error of 20 sites with only class 0. `scale` multiplies one holder."""
    generator, uploads = np.random.default_rng(1), {}
    level, step = generator.normal(size=(2, 16))
    true_rows = -60 + 3 * level + np.outer(CLASSES, step)
    for index, classes in enumerate([[0]] * 20 + [list(CLASSES), *holder_classes]):
        rows = generator.normal(true_rows, 0.05) + generator.normal(0 if index < 20 else -2, 0.2)
        rows *= scale if index == 20 else 1
        mean = {"unlabelled_mean": rows[2], "unlabelled_count": 300} if has_mean else {}
        uploads[f"bus-{index}"] = create_upload(
            "default", classes, [30] * len(classes), rows[classes], BUS_TAGS, **mean
        )
    return max(
        np.abs(blend.get_prototypes() - true_rows[list(blend.classes)]).max()
        for blend in prepare_round(uploads).compute_blends(list(uploads)[:20])
    )


@pytest.mark.parametrize("classes", [list(CLASSES), [0, 3], [0, 1, 2, 3]])
def test_empty_rooms_do_not_confirm_a_holder_with_wrong_units(classes):
    assert compute_error_beside_holders([classes], 100) < 5


@pytest.mark.parametrize(
    ("has_mean", "holder_classes"), [(True, [[0, 3]]), (False, [[3, 4], [5, 6]])]
)
def test_wrong_class_of_the_nearest_holder_does_not_reach_empty_rooms(has_mean, holder_classes):
    create_sites = partial(create_cohort, "bus", tags=BUS_TAGS, has_mean=has_mean)
    empty_rooms = create_sites(range(10, 30), [0], offset=2)
    uploads = empty_rooms | create_sites([5], CLASSES, offset=0.6, faults=[(7, 9999)])
    for index, classes in enumerate(holder_classes):
        uploads |= create_sites([index], classes)
    blends = prepare_round(uploads).compute_blends(list(empty_rooms))
    assert compute_max_error("bus", blends, CLASSES) < 5


@pytest.mark.parametrize("scale", [10, 100])
def test_holder_with_wrong_units_is_removed_beside_holders_without_a_common_class(scale):
    assert compute_error_beside_holders([[3, 4], [5, 6]], 1, has_mean=False) < 5
    max_error = compute_error_beside_holders([[3, 4], [5, 6]], scale, has_mean=False)
    assert max_error < 5


def test_site_with_one_class_gets_no_wrong_class_of_a_distant_sole_holder():
    create_sites = partial(create_cohort, "bus", tags=BUS_TAGS, has_mean=False)
    uploads = create_sites(range(10, 30), [0], offset=2) | create_sites([0], [4], offset=2)
    uploads |= create_sites([1], CLASSES, faults=[(7, 9999)])
    classes = compute_blends(uploads)["bus-0"].classes
    assert 7 not in classes


def test_wrong_holder_of_one_class_does_not_reach_empty_rooms():
    create_sites = partial(create_cohort, "bus", tags=BUS_TAGS, has_mean=False)
    empty_rooms = create_sites(range(10, 30), [0])
    uploads = empty_rooms | create_sites([0], [2], offset=1000) | create_sites([1], [5])
    blends = prepare_round(uploads).compute_blends(list(empty_rooms))
    assert compute_max_error("bus", blends, CLASSES) < 5


def test_site_without_labels_gets_no_offset_of_one_of_two_holders():
    create_sites = partial(create_cohort, "bus", tags=BUS_TAGS)
    uploads = create_sites([0], []) | create_sites([2], CLASSES, offset=2)
    for index in range(10, 30):
        uploads |= create_sites([index], [0], offset=(index - 20) / 5)
    healthy_blend, faulty_blend = (
        compute_blends(uploads | create_sites([1], CLASSES, offset=offset))["bus-0"]
        for offset in (0, 1000)
    )
    assert compute_max_error("bus", [healthy_blend], CLASSES) < 5
    max_error = compute_max_error("bus", [faulty_blend], CLASSES)
    assert max_error < 5


def test_site_with_only_a_hardware_tag_gets_no_class_of_partly_labelled_other_rooms():
    create_sites = partial(create_cohort, tags={"hardware": "ap1"}, has_mean=False)
    uploads = create_sites("bus", range(8), [0]) | create_sites("bus", [8], [])
    uploads |= create_sites("hotel", [0], [0, 8, 9], offset=5)
    uploads |= create_sites("hotel", [1], [4, 8], offset=5)
    assert compute_blends(uploads)["bus-8"].classes == (0,)
    uploads |= create_sites("shop", [0], [4, 6, 8], offset=-5)
    classes = compute_blends(uploads)["bus-8"].classes
    assert classes == (0,)


def test_faulty_holder_causes_no_gross_error_in_random_small_cohorts():
    totals = Counter()
    for seed in range(40):
        totals.update(score_fleet(seed, NEWEST_ALGORITHM_VERSION))
    assert totals["faulty fleets: blends with a gross error"] == 0
    healthy_count = totals["healthy fleets: classes in other blends"]
    assert totals["faulty fleets: classes in other blends"] > 0.95 * healthy_count


def test_faulty_holder_causes_no_gross_error_in_random_small_cohorts_without_tags():
    scores = [score_fleet(seed, NEWEST_ALGORITHM_VERSION, has_tags=False) for seed in range(20)]
    assert not any(score["faulty fleets: blends with a gross error"] for score in scores)


@pytest.mark.parametrize("counts", [(0,), (0, 1), (1, 2)])
@pytest.mark.parametrize("has_tags", [True, False])
def test_faulty_holder_causes_no_gross_error_with_few_holders_of_class_0(has_tags, counts):
    for seed in range(40):
        score = score_fleet(seed, NEWEST_ALGORITHM_VERSION, has_tags, counts)
        assert not score["faulty fleets: blends with a gross error"], seed


@pytest.mark.parametrize("has_mean", [True, False])
def test_distant_group_with_the_same_tags_keeps_its_peers(has_mean):
    create_sites = partial(create_cohort, "bus", tags=BUS_TAGS, has_mean=has_mean)
    distant = create_sites(range(30, 34), CLASSES, offset=1000) | create_sites(
        [34], [0], offset=1000
    )
    uploads = create_sites(range(20), CLASSES) | distant
    assert {blend.classes for blend in compute_blends(uploads).values()} == {CLASSES}


@pytest.mark.parametrize(
    "signal",
    [np.arange(21) ** 1.5, 20 / (1 + np.exp((6 - np.arange(21)) / 1.5))],
    ids=["convex", "sigmoid"],
)
def test_curve_with_a_slow_start_keeps_its_high_classes(signal):
    """Most holders have only the lowest counts, whose steps are far smaller than the later ones."""
    rng = np.random.default_rng(0)
    curve = np.outer(signal, rng.normal(size=16))
    class_counts = [1] * 4 + [3] * 8 + [21] * 3
    uploads = {
        f"bus-{index}": create_upload(
            "default", range(count), [30] * count, rng.normal(curve[:count], 0.05), BUS_TAGS
        )
        for index, count in enumerate(class_counts)
    }
    assert compute_blends(uploads)["bus-0"].classes == tuple(range(21))


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="sole_holder_offset_stays: the alignment removes only a share of a peer's offset",
)
def test_offset_of_a_sole_holder_is_removed_beside_empty_rooms():
    gains, uploads = np.random.default_rng(3).uniform(-2, 2, 9), {}
    for index, gain in enumerate(gains):
        uploads |= create_cohort("bus", [index], [0] if index else CLASSES, BUS_TAGS, offset=gain)
    blend = compute_blends(uploads)["bus-8"]
    assert blend.classes == CLASSES
    expected = create_linear_upload("bus", 0, CLASSES, {}, noise=0, offset=gains[8])
    with check_promise():
        assert abs((blend.get_prototypes() - expected.get_prototypes())[1:].mean()) < 0.3


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="wrong_lowest_class_of_sole_holder_passes: a saturating signal can take any first step",
)
@pytest.mark.parametrize("seed", [61, 97])
def test_wrong_lowest_class_of_a_sole_holder_causes_no_gross_error(seed):
    score = score_fleet(seed, NEWEST_ALGORITHM_VERSION, empty_counts=(0, 1))
    assert score["healthy fleets: blends with a gross error"] == 0
    with check_promise():
        assert score["faulty fleets: blends with a gross error"] == 0
