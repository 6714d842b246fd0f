"""A site learns from its own room type and hardware, however few labelled sites they have."""

import functools
import itertools

import numpy as np
import pytest

from protoblend.protocol.uploads import create_upload
from tests.support.linear_sites import BUS_TAGS, HOTEL_TAGS, create_cohort
from tests.support.promises import BrokenPromiseError, check_promise
from tests.unit.aggregation.fleets import compute_blends, prepare_round

CLASSES = tuple(range(6))
# In few dimensions, some independent curves are similar.
create_sites = functools.partial(create_cohort, dimension=64)


def create_fleet(labelled_count, *, has_tags=True, noise=0.05):
    """Return 3 room types on 4 kinds of hardware. Site 9 of each cohort has no labels."""
    uploads = {}
    for room_type, hardware in itertools.product(["bus", "hotel", "shop"], "abcd"):
        tags = {"room_type": room_type, "hardware": hardware} if has_tags else {}
        for seeds, classes in (range(labelled_count), CLASSES), ([9], []):
            uploads |= create_sites(f"{room_type}.{hardware}", seeds, classes, tags, noise=noise)
    return uploads


def list_peer_cohorts(prepared, site_id):
    explanations = prepared.explain_blend(site_id)
    return {peer.site_id.split("-")[0] for item in explanations for peer in item.peers}


@pytest.mark.parametrize("labelled_count", [2, 3])
@pytest.mark.parametrize("has_tags", [True, False])
def test_small_cohort_learns_only_from_itself(labelled_count, has_tags):
    uploads = create_fleet(labelled_count, has_tags=has_tags)
    prepared = prepare_round(uploads)
    for site_id in uploads:
        assert list_peer_cohorts(prepared, site_id) == {site_id.split("-")[0]}
    assert {blend.classes for blend in prepared.compute_blends(list(uploads))} == {CLASSES}


@pytest.mark.parametrize("labelled_count", [2, 3])
def test_tags_separate_small_cohorts_without_a_large_gap(labelled_count):
    """Other cohorts are about 8 times as far as a site's own."""
    uploads = create_fleet(labelled_count, noise=1.1)
    prepared = prepare_round(uploads)
    for site_id in (site_id for site_id, upload in uploads.items() if upload.classes):
        assert list_peer_cohorts(prepared, site_id) == {site_id.split("-")[0]}


@pytest.mark.parametrize("labelled_count", [1, 2])
def test_sole_site_of_a_cohort_gets_no_unlike_curve(labelled_count):
    sole_site = create_sites("sole", [0], CLASSES, BUS_TAGS)
    assert compute_blends(create_fleet(labelled_count) | sole_site)["sole-0"].classes == ()


def test_sole_site_of_a_cohort_still_gets_the_classes_that_it_lacks():
    uploads = create_fleet(1) | create_sites("sole", [0], CLASSES[:3], BUS_TAGS)
    assert compute_blends(uploads)["sole-0"].classes == CLASSES


def test_sole_sites_of_cohorts_with_similar_curves_learn_from_each_other():
    uploads = {}
    for index in range(6):
        tags = BUS_TAGS | {"hardware": str(index)}
        uploads |= create_cohort("bus", [index], CLASSES[: 3 + 3 * (index > 0)], tags)
    assert compute_blends(uploads)["bus-0"].classes == CLASSES


def test_pairs_of_sensors_in_one_room_keep_the_other_rooms_as_peers():
    uploads = {}
    for room in range(6):
        classes = CLASSES if room else CLASSES[:3]
        uploads |= create_cohort(
            "bus", [2 * room, 2 * room + 1], classes, {}, offset=room % 3 * 0.5
        )
    assert compute_blends(uploads)["bus-0"].classes == CLASSES


def test_wrong_hardware_tag_keeps_a_site_with_its_similar_peers():
    uploads = create_fleet(2)
    uploads |= create_sites("bus.a", [5], CLASSES, {"room_type": "bus", "hardware": "b"})
    prepared = prepare_round(uploads)
    assert list_peer_cohorts(prepared, "bus.a-5") == {"bus.a"}
    assert list_peer_cohorts(prepared, "bus.b-0") == {"bus.b"}


def list_bus_peer_types(peer_classes, tags=BUS_TAGS):
    """The bus has two classes and no mean, and hotel rooms have the same signal at those counts."""
    rng, uploads = np.random.default_rng(0), {}
    curve = np.outer(range(11), rng.normal(size=16))
    sites = [("bus-new", [1, 2], tags)]
    sites += [(f"bus-{index}", peer_classes, BUS_TAGS) for index in range(12)]
    sites += [(f"hotel-{index}", [*CLASSES], HOTEL_TAGS) for index in range(12)]
    for site_id, classes, site_tags in sites:
        rows = rng.normal(curve[classes], 0.3)
        uploads[site_id] = create_upload("default", classes, [30] * len(classes), rows, site_tags)
    return list_peer_cohorts(prepare_round(uploads), "bus-new")


def test_bus_with_few_labels_and_no_mean_gets_no_hotel_peer():
    assert list_bus_peer_types([*range(11)]) == {"bus"}


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="bus_without_mean_gets_hotel_peers: no two buses are well labelled",
)
def test_bus_without_a_mean_gets_no_hotel_peer_beside_buses_with_few_labels():
    peer_types = list_bus_peer_types([1, 2])
    with check_promise():
        assert peer_types == {"bus"}


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="small_cohorts_learn_from_unlike_hardware: one labelled site cannot serve a cold start",
)
def test_site_without_labels_gets_no_other_hardware_beside_one_labelled_site():
    cohorts = list_peer_cohorts(prepare_round(create_fleet(1)), "bus.a-9")
    with check_promise():
        assert cohorts <= {"bus.a"}


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="untagged_small_cohorts_mix: only a large gap separates cohorts without tags",
)
def test_small_cohorts_without_tags_or_a_large_gap_stay_separate():
    prepared = prepare_round(create_fleet(2, has_tags=False, noise=1.1))
    cohorts = set().union(*(list_peer_cohorts(prepared, f"bus.{x}-0") for x in "abcd"))
    assert cohorts
    with check_promise():
        assert {cohort.split(".")[0] for cohort in cohorts} == {"bus"}
