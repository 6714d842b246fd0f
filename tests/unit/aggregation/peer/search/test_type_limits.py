"""Room types keep a site from unlike peers, even if their signals are near its own."""

import numpy as np
import pytest

from tests.unit.aggregation.fleets import (
    build_uploads,
    format_site_id,
    generate_fleet,
    list_peers,
    prepare_round,
)

SITE_ID = format_site_id(0)


def prepare_fleet(groups, cohorts=(), wrong_tags=None, **record_fields):
    """Each group is (room type, site count, classes). Types not in `cohorts` have one signal.

    `wrong_tags` maps a site's index to the room type that it reports.
    """
    names = [name for name, site_count, _ in groups for _ in range(site_count)]
    classes = [labels for _, site_count, labels in groups for _ in range(site_count)]
    prototypes, _ = generate_fleet(len(names), 32, cohort_count=1)
    for seed, name in enumerate(cohorts):
        prototypes[np.array(names) == name] += 0.3 * np.random.default_rng(seed).normal(size=32)
    sample_counts = [30 * np.isin(np.arange(21), labels) for labels in classes]
    tags = [{"room_type": (wrong_tags or {}).get(site, name)} for site, name in enumerate(names)]
    means = dict(enumerate(prototypes[:, 1]))
    uploads = build_uploads(prototypes, sample_counts, "a", tags, means)
    return prepare_round(uploads, **record_fields)


def get_classes(prepared):
    return prepared.compute_blends([SITE_ID])[0].classes


@pytest.mark.parametrize("bus_count", [1, 3, 40])
@pytest.mark.parametrize("others", [[], [("shop", 40, [])], [("bus", 1, range(21))]])
def test_bus_without_labels_gets_no_blend_from_hotel_rooms(bus_count, others):
    groups = [("bus", bus_count, []), ("hotel_room", 40, range(3)), *others]
    assert get_classes(prepare_fleet(groups, ["shop"], algorithm_version=2))
    prepared = prepare_fleet(groups, ["shop"])
    assert get_classes(prepared) == ()
    assert "its room type" in prepared.explain_blend(SITE_ID)[0].unfilled_reason


def test_bus_that_labelled_only_its_empty_room_gets_no_blend_from_hotel_rooms():
    assert get_classes(prepare_fleet([("bus", 1, [0]), ("hotel_room", 9, range(3))])) == ()


def test_bus_in_a_small_fleet_keeps_the_labelled_buses_among_its_peers():
    prepared = prepare_fleet([("bus", 1, []), ("bus", 2, range(21)), ("hotel_room", 9, range(3))])
    assert get_classes(prepared) == tuple(range(21))
    assert len(list_peers(prepared, SITE_ID) - {1, 2}) <= 2
    for item in prepared.explain_blend(SITE_ID):
        assert sum(peer.weight for peer in item.peers if peer.site_id <= format_site_id(2)) > 0.4


@pytest.mark.parametrize("tram_count", [1, 5, 40])
@pytest.mark.parametrize("cohorts", [["shop", "tram"], ["hotel_room"]], ids=["own", "of-shops"])
@pytest.mark.parametrize("parameters", [{}, {"reference_count": 30}])
def test_new_kind_of_room_gets_no_blend_whatever_its_signal(tram_count, cohorts, parameters):
    groups = [("tram", tram_count, []), ("hotel_room", 40, range(3)), ("shop", 40, range(11))]
    prepared = prepare_fleet(groups, cohorts, parameters=parameters)
    blends = prepared.compute_blends([format_site_id(site) for site in range(tram_count)])
    assert {blend.classes for blend in blends} == {()}


def test_labelled_shops_with_the_signal_of_trams_do_not_become_their_peers():
    groups = [("tram", 40, []), ("tram", 3, range(11)), ("shop", 40, range(11))]
    wrong_tags = dict.fromkeys(range(40, 43), "shop")
    assert get_classes(prepare_fleet(groups, ["tram"], wrong_tags)) == ()


def test_hotel_rooms_that_are_tagged_as_buses_give_a_bus_no_blend():
    groups = [("bus", 40, []), ("hotel_room", 40, range(3)), ("shop", 40, range(11))]
    wrong_tags = dict.fromkeys(range(40, 44), "bus")
    assert get_classes(prepare_fleet(groups, ["bus", "shop"], wrong_tags)) == ()


@pytest.mark.parametrize("cohorts", [[], ["bus"]])
def test_buses_that_labelled_only_their_empty_rooms_admit_no_other_type(cohorts):
    groups = [("bus", 1, []), ("bus", 3, [0]), ("hotel_room", 9, range(3))]
    prepared = prepare_fleet(groups, cohorts)
    assert get_classes(prepared) == (0,)
    assert list_peers(prepared, SITE_ID) == {1, 2, 3}


@pytest.mark.parametrize("ship_count", [1, 40])
@pytest.mark.parametrize("others", [[], [("hotel_room", 40, range(3))]])
def test_version_3_takes_a_similar_name_for_a_misspelling_if_the_signal_is_typical(
    ship_count, others
):
    groups = [("ship", ship_count, []), ("shop", 40, range(11)), *others]
    assert get_classes(prepare_fleet(groups, ["hotel_room", "ship"], algorithm_version=3)) == ()
    assert get_classes(prepare_fleet(groups, ["hotel_room", "ship"])) == ()
    assert get_classes(prepare_fleet(groups, ["hotel_room"])) == ()
    prepared = prepare_fleet(groups, ["hotel_room"], algorithm_version=3)
    assert get_classes(prepared) == tuple(range(11))
    assert list_peers(prepared, SITE_ID) <= set(range(ship_count, ship_count + 40))


@pytest.mark.parametrize("name", ["Bus", "buss"])
@pytest.mark.parametrize("own_classes", [[], [0, 1, 2]])
def test_misspelled_tag_finds_peers_in_version_3_if_their_signal_is_alike(name, own_classes):
    groups = [(name, 1, own_classes), ("bus", 3, range(21)), ("hotel_room", 3, range(3))]
    assert get_classes(prepare_fleet(groups, algorithm_version=3)) == tuple(range(21))
    assert get_classes(prepare_fleet(groups, [name] * 100, algorithm_version=3)) == ()
    assert get_classes(prepare_fleet(groups)) == tuple(range(21) if name == "Bus" else own_classes)


@pytest.mark.parametrize(
    ("name", "own_classes", "max_class"),
    [("cabin", [0, 1, 2], 2), ("cabin", [2, 6], 8), ("bus", [0, 1, 2], 20)],
)
def test_without_peers_of_its_type_a_site_stays_near_its_highest_label(
    name, own_classes, max_class
):
    prepared = prepare_fleet([(name, 1, own_classes), ("bus", 6, range(21))])
    assert get_classes(prepared) == tuple(range(max_class + 1))
