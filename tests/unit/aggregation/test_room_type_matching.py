"""A site without occupied labels learns from its own room type, however spelled, and no other."""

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


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="room_types_need_a_mean: room types are ignored unless some upload has an unlabelled "
    "mean",
)
def test_room_types_apply_without_any_unlabelled_mean():
    uploads = create_cohort("hotel", range(40), CLASSES, HOTEL_TAGS, has_mean=False)
    uploads |= create_cohort("bus", [0], [0], BUS_TAGS, has_mean=False)
    with_mean = uploads | create_cohort("hotel", [99], [], HOTEL_TAGS)
    assert compute_blends(with_mean)["bus-0"].classes == ()
    blend = compute_blends(uploads)["bus-0"]
    with check_promise():
        assert blend.classes == ()


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="room_type_case_gets_no_blend: tags are matched and counted by their exact spelling",
)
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
    with check_promise():
        assert classes == CLASSES


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="similar_room_type: a name within one character of a labelled type is taken for that "
    "type",
)
def test_ship_does_not_learn_from_shops():
    assert compute_new_site_classes(["shop"] * 4, "ferry") == ()
    classes = compute_new_site_classes(["shop"] * 4, "ship")
    with check_promise():
        assert classes == ()


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="misspelled_short_type_gets_no_blend: a short name with two wrong characters is taken "
    "for a new type",
)
def test_short_name_with_two_wrong_characters_finds_the_sites_with_its_signal():
    assert compute_new_site_classes(["bus"] * 40, "buss") == CLASSES
    classes = compute_new_site_classes(["bus"] * 40, "busss")
    with check_promise():
        assert classes == CLASSES


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="other_types_join_small_cohort: up to three sites of other types join the few of a "
    "site's own",
)
def test_unlabelled_bus_in_a_small_fleet_learns_only_from_buses():
    uploads = create_cohort("bus", range(2), CLASSES, BUS_TAGS, noise=1.0)
    uploads |= create_cohort("hotel", range(9), CLASSES, HOTEL_TAGS, noise=1.0)
    uploads |= create_cohort("bus", [50], [], BUS_TAGS, noise=1.0)
    explanations = prepare_round(uploads).explain_blend("bus-50")
    peer_ids = {peer.site_id for item in explanations for peer in item.peers}
    assert peer_ids >= {"bus-0", "bus-1"}
    with check_promise():
        assert peer_ids == {"bus-0", "bus-1"}


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="explain_blames_distance_for_room_type: the reason names a distance within which "
    "there are holders",
)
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
    with check_promise():
        assert limit is None or distance > float(limit[1])


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="misspelled_type_gets_no_blend: the check of a near name's mean refuses some sites of "
    "that type",
)
def test_every_bus_with_one_wrong_character_gets_a_blend():
    uploads = create_cohort("bus", range(20), CLASSES, BUS_TAGS, noise=0.3)
    uploads |= create_cohort("hotel", range(20), CLASSES, HOTEL_TAGS, noise=0.3)

    def count_empty_blends(room_type):
        fleets = (
            uploads | {"new": create_bus(seed, [], room_type, noise=0.3)} for seed in range(50, 70)
        )
        return sum(not compute_blends(fleet)["new"].classes for fleet in fleets)

    assert count_empty_blends("bus") == 0
    empty_count = count_empty_blends("buss")
    with check_promise():
        assert empty_count == 0


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="unlike_sites_do_not_abstain: in a small fleet, the distances of unlike sites set the "
    "limit",
)
def test_six_unlike_sites_get_nothing_from_each_other():
    uploads = {
        name: create_linear_upload(name, 0, CLASSES, BUS_TAGS | {"room_type": name})
        for name in ("bus", "hotel_room", "shop", "classroom", "office", "ferry")
    }
    blends = compute_blends(uploads)
    with check_promise():
        assert {blend.classes for blend in blends.values()} == {()}
