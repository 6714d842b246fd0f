"""A site without occupied labels learns from its own room type and no other."""

import re

import pytest

from tests.support.linear_sites import BUS_TAGS, HOTEL_TAGS, create_cohort, create_linear_upload
from tests.support.promises import BrokenPromiseError, check_promise
from tests.unit.aggregation.fleets import compute_blends, prepare_round

CLASSES = (0, 1, 2, 3)


def create_bus(seed, classes, room_type, **options):
    return create_linear_upload(
        "bus", seed, classes, BUS_TAGS | {"room_type": room_type}, **options
    )


def compute_new_site_classes(peer_types, room_type, **options):
    """All sites have one signal. The new one has no labels."""
    uploads = {
        f"bus-{seed}": create_bus(seed, CLASSES, name) for seed, name in enumerate(peer_types)
    }
    return compute_blends(uploads | {"new": create_bus(50, [], room_type, **options)})[
        "new"
    ].classes


def test_room_types_apply_without_any_unlabelled_mean():
    uploads = create_cohort("hotel", range(40), CLASSES, HOTEL_TAGS, has_mean=False)
    uploads |= create_cohort("bus", [0], [0], BUS_TAGS, has_mean=False)
    with_mean = uploads | create_cohort("hotel", [99], [], HOTEL_TAGS)
    assert compute_blends(with_mean)["bus-0"].classes == ()
    blend = compute_blends(uploads)["bus-0"]
    assert blend.classes == ()


@pytest.mark.parametrize(
    ("peer_types", "room_type", "options"),
    [
        (["city_bus"] * 20, "City_Bus", {"has_mean": False}),
        (["city_bus"] * 20, "city-bus", {"offset": 1}),
        (["city_bus", "City_Bus", "city-bus"], "city_bus", {}),
    ],
    ids=["tags_only", "distant_mean", "mixed_peers"],
)
def test_room_type_matches_in_any_case_and_punctuation(peer_types, room_type, options):
    one_spelling = ["city_bus"] * len(peer_types)
    assert compute_new_site_classes(one_spelling, "city_bus", **options) == CLASSES
    classes = compute_new_site_classes(peer_types, room_type, **options)
    assert classes == CLASSES


def test_empty_room_alone_does_not_refute_a_tag():
    uploads = create_cohort("hotel", range(40), CLASSES, HOTEL_TAGS)
    uploads |= create_cohort("bus", range(5), CLASSES, BUS_TAGS, offset=3)
    uploads["new"] = create_bus(50, [0], "bus", has_mean=False)
    assert compute_blends(uploads)["new"].classes == ()


def test_ship_does_not_learn_from_shops():
    assert compute_new_site_classes(["shop"] * 4, "ferry") == ()
    classes = compute_new_site_classes(["shop"] * 4, "ship")
    assert classes == ()


@pytest.mark.parametrize("room_type", ["buss", "busss", "bux"])
@pytest.mark.parametrize("has_mean", [True, False])
def test_misspelled_type_gets_no_blend_and_a_reason_that_names_it(room_type, has_mean):
    uploads = create_cohort("bus", range(40), CLASSES, BUS_TAGS)
    prepared = prepare_round(uploads | {"new": create_bus(50, [], room_type, has_mean=has_mean)})
    assert prepared.compute_blends(["new"])[0].classes == ()
    assert f"room type {room_type!r}" in prepared.explain_blend("new")[1].unfilled_reason


@pytest.mark.parametrize(
    ("name", "other_name", "is_same"),
    [
        ("Büro", "BÜRO", True),
        ("büro", "bu\N{COMBINING DIAERESIS}ro", True),
        ("city_bus", "City\N{EN DASH}Bus ", True),
        ("hall 2", "Hall2", True),
        ("hall 1.2", "hall 12", False),
        ("hall_a", "hall_b", False),
    ],
)
def test_only_case_and_punctuation_are_ignored(name, other_name, is_same):
    assert compute_new_site_classes([name] * 4, other_name) == CLASSES * is_same


def test_unlabelled_bus_in_a_small_fleet_learns_only_from_buses():
    uploads = create_cohort("bus", range(2), CLASSES, BUS_TAGS, noise=1.0)
    uploads |= create_cohort("hotel", range(9), CLASSES, HOTEL_TAGS, noise=1.0)
    uploads |= create_cohort("bus", [50], [], BUS_TAGS, noise=1.0)
    explanations = prepare_round(uploads).explain_blend("bus-50")
    peer_ids = {peer.site_id for item in explanations for peer in item.peers}
    assert peer_ids >= {"bus-0", "bus-1"}
    assert peer_ids == {"bus-0", "bus-1"}


def test_other_type_with_the_same_curve_joins_a_few_of_the_own_type():
    uploads = {f"bus-{seed}": create_bus(seed, CLASSES, "bus") for seed in range(3)}
    uploads |= {f"coach-{seed}": create_bus(seed, CLASSES, "coach") for seed in range(3, 7)}
    explanations = prepare_round(uploads | {"new": create_bus(50, [], "bus")}).explain_blend("new")
    assert {peer.site_id.split("-")[0] for peer in explanations[1].peers} == {"bus", "coach"}


def test_explanation_does_not_blame_the_distance_for_the_room_type():
    uploads = create_cohort("hotel", range(20), CLASSES, HOTEL_TAGS)
    # Both have the same prototype, so the explanation of `twin` has the distances of `bus`.
    for site_id, tags in ("bus", BUS_TAGS), ("twin", HOTEL_TAGS):
        uploads[site_id] = create_linear_upload("hotel", 77, [0], tags, has_mean=False)
    prepared = prepare_round(uploads)
    bus_class, twin_class = (prepared.explain_blend(site_id)[1] for site_id in ("bus", "twin"))
    assert bus_class.unfilled_reason
    distance = min(peer.distance for peer in twin_class.peers)
    limit = re.search(r"none is within distance ([0-9.e+]+)$", bus_class.unfilled_reason)
    assert limit is None or distance > float(limit[1])
    assert "other room types" in bus_class.unfilled_reason


def test_six_unlike_sites_get_nothing_from_each_other():
    uploads = {
        name: create_linear_upload(name, 0, CLASSES, BUS_TAGS | {"room_type": name})
        for name in ("bus", "hotel_room", "shop", "classroom", "office", "ferry")
    }
    blends = compute_blends(uploads)
    assert {blend.classes for blend in blends.values()} == {()}


def test_six_similar_sites_of_different_types_learn_from_each_other():
    uploads = {f"bus-{seed}": create_bus(seed, CLASSES, f"line {seed}") for seed in range(6)}
    assert {blend.classes for blend in compute_blends(uploads).values()} == {CLASSES}


def test_site_whose_mean_refutes_its_tag_gets_one_type_and_affects_no_other_site():
    """A bus that resembles hotel rooms and a wrongly tagged hotel room send the same bytes."""
    uploads = create_cohort("bus", range(20), CLASSES, BUS_TAGS)
    uploads |= create_cohort("hotel", range(20), CLASSES, HOTEL_TAGS)
    prepared = prepare_round(uploads | {"new": create_linear_upload("hotel", 50, [], BUS_TAGS)})

    def list_peer_types(site_id):
        explanations = prepared.explain_blend(site_id)
        return {peer.site_id.split("-")[0] for item in explanations for peer in item.peers}

    assert list_peer_types("new") == {"hotel"}
    assert all(list_peer_types(site_id) == {site_id.split("-")[0]} for site_id in uploads)


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="right_tag_is_overruled: a mean that is near only another type counts as a wrong tag",
)
def test_bus_with_the_mean_of_hotel_rooms_does_not_learn_from_them():
    uploads = create_cohort("bus", range(20), CLASSES, BUS_TAGS)
    uploads |= create_cohort("hotel", range(20), CLASSES, HOTEL_TAGS)
    uploads["new"] = create_linear_upload("hotel", 50, [], BUS_TAGS)
    peers = prepare_round(uploads).explain_blend("new")[1].peers
    with check_promise():
        assert not any(peer.site_id.startswith("hotel") for peer in peers)
