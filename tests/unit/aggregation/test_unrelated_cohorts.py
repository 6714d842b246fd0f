"""Similar sites learn from each other, whichever other sites share their space."""

import pytest

from benchmarks.kernel import FLEET_KINDS, generate_uploads
from protoblend.aggregation import aggregate
from tests.support.linear_sites import BUS_TAGS, HOTEL_TAGS, create_cohort, create_linear_upload
from tests.unit.aggregation.fleets import compute_blends, generate_fleet, prepare_round


def check_bus_blends(buses, other_uploads):
    """The buses get the same classes with and without `other_uploads`."""
    expected, actual = (
        [blend.classes for blend in prepare_round(uploads).compute_blends(list(buses))]
        for uploads in (buses, buses | other_uploads)
    )
    assert all(expected)
    assert actual == expected


def test_uniform_majority_leaves_another_cohort_its_peers():
    buses = create_cohort("bus", range(0, 40, 2), range(8), BUS_TAGS, noise=0.1)
    buses |= create_cohort("bus", range(1, 40, 2), range(4), BUS_TAGS, noise=0.1)
    check_bus_blends(buses, create_cohort("hotel", range(60), range(4), HOTEL_TAGS, noise=0.02))


def test_uniform_majority_with_the_same_signal_leaves_a_cohort_its_blends():
    buses = create_cohort("bus", range(40), range(4), BUS_TAGS, noise=0.1)
    check_bus_blends(buses, create_cohort("bus", range(100, 160), range(4), BUS_TAGS, noise=0.02))


@pytest.mark.parametrize("bus_count", [2, 3, 20])
@pytest.mark.parametrize("hotel_noise", [0, 0.02, 1, 5])
def test_cohort_gets_no_peer_from_a_majority_of_any_spread(bus_count, hotel_noise):
    buses = create_cohort("bus", range(bus_count), range(4), BUS_TAGS, noise=0.1)
    hotels = create_cohort("hotel", range(60), range(8), HOTEL_TAGS, noise=hotel_noise)
    explanations = prepare_round(buses | hotels).explain_blend("bus-0")
    peer_ids = {peer.site_id for item in explanations for peer in item.peers}
    assert set() < peer_ids < set(buses)


@pytest.mark.parametrize("has_tags", [True, False])
def test_several_one_of_a_kind_sites_are_not_taken_for_a_cohort(has_tags):
    uploads = create_cohort("hotel", range(40), range(4), HOTEL_TAGS if has_tags else {})
    names = [f"room {index}" for index in range(10)]
    for name in names:
        uploads[name] = create_linear_upload(
            name, 0, range(4), {"room_type": name} if has_tags else {}
        )
    assert {blend.classes for blend in prepare_round(uploads).compute_blends(names)} == {()}


@pytest.mark.parametrize("has_mean", [True, False])
@pytest.mark.parametrize("classes", [range(11), range(3, 11)])
@pytest.mark.parametrize("tags", [{}, BUS_TAGS, BUS_TAGS | {"hardware": "ap2"}])
def test_two_isolated_sites_are_not_taken_for_a_cohort(tags, classes, has_mean):
    uploads = create_cohort("hotel", range(12), range(4), HOTEL_TAGS, has_mean=has_mean)
    uploads |= create_cohort("bus", [0], range(4), BUS_TAGS, offset=30, has_mean=has_mean)
    for offset in (-40, 35):
        uploads |= create_cohort("suite", [0], classes, tags, offset=offset, has_mean=has_mean)
        blends = prepare_round(uploads).compute_blends(["bus-0", "suite-0"])
        assert [blend.classes for blend in blends] == [(), ()]


def test_one_room_type_on_unrelated_hardware_is_not_taken_for_a_cohort():
    uploads = create_cohort("hotel", range(40), range(4), HOTEL_TAGS, dimension=64)
    names = [f"ap{index}" for index in range(7)]
    for name in names:
        uploads[name] = create_linear_upload(
            name, 0, range(4), BUS_TAGS | {"hardware": name}, dimension=64
        )
    assert {blend.classes for blend in prepare_round(uploads).compute_blends(names)} == {()}


def test_limit_of_two_distant_similar_sites_admits_no_unlike_site():
    uploads = create_cohort("hotel", range(40), range(4), HOTEL_TAGS)
    uploads |= create_cohort("bus", [0], range(4), BUS_TAGS, offset=100)
    uploads |= create_cohort("bus", [1], range(4), BUS_TAGS, offset=110)
    uploads |= create_cohort("suite", [0], range(8), {}, offset=89)
    explanations = prepare_round(uploads).explain_blend("bus-0")
    assert {peer.site_id for item in explanations for peer in item.peers} == {"bus-1"}


def test_cohort_whose_noise_hides_its_curve_keeps_its_peers():
    buses = create_cohort("bus", range(20), range(4), BUS_TAGS, noise=3)
    check_bus_blends(buses, create_cohort("hotel", range(60), range(4), HOTEL_TAGS, offset=50))


def test_identical_uploads_leave_another_cohort_its_peers():
    upload = create_linear_upload("hotel", 0, range(4), HOTEL_TAGS)
    hotels = {f"hotel-{index}": upload for index in range(20)}
    check_bus_blends(create_cohort("bus", range(20), range(4), BUS_TAGS), hotels)


def test_small_distant_cohort_keeps_its_peers_in_a_large_space():
    options = {"noise": 0.1, "dimension": 64}
    tags = BUS_TAGS | {"hardware": "ap2"}
    buses = create_cohort("bus", range(20), range(4), tags, offset=-60, **options)
    check_bus_blends(buses, create_cohort("hotel", range(492), range(4), HOTEL_TAGS, **options))


def test_unlabelled_uploads_of_another_dimension_leave_a_tags_only_site_its_peers():
    buses = create_cohort("bus", range(3), range(4), BUS_TAGS, has_mean=False)
    buses |= create_cohort("bus", [9], [], BUS_TAGS, has_mean=False)
    shop_tags = {"room_type": "shop", "hardware": "ap2"}
    check_bus_blends(buses, create_cohort("shop", range(3), [], shop_tags, dimension=8))


def test_search_by_cells_fills_the_classes_of_many_small_cohorts():
    prototypes, sample_counts = generate_fleet(4000, 32, cohort_count=400)
    exact, searched = (
        aggregate(prototypes, sample_counts, parameters=parameters, thread_count=1).support > 0
        for parameters in ({}, {"all_pairs_limit": 0, "candidate_count": 128})
    )
    assert searched[exact].mean() > 0.995


def test_search_by_cells_links_noisy_sites_that_are_not_remote():
    uploads = generate_uploads(4000, False, FLEET_KINDS["small-cohorts"], seed=0, dimension=64)
    exact, searched = (
        sum(len(blend.classes) for blend in compute_blends(uploads, parameters=parameters).values())
        for parameters in ({}, {"all_pairs_limit": 0, "candidate_count": 128})
    )
    assert searched > 0.97 * exact, searched / exact
