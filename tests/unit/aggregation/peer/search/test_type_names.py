import pytest

from protoblend.aggregation.peer.search.type_names import SpellingIndex

INDEX = SpellingIndex(["bus", "hotel_room", "Bus", "classroom", "hall 2", "type_a", "0"])


@pytest.mark.parametrize(
    ("name", "expected"), [("BUS ", "bus"), ("Hotel\u00a0Room", "hotel_room"), ("buss", None)]
)
def test_equal_name_ignores_case_spaces_and_punctuation(name, expected):
    assert INDEX.find_equal_name(name) == expected


@pytest.mark.parametrize("name", ["clasroom", "classrooms", "calssroom", "Klass-room"])
def test_similar_name_has_one_error(name):
    assert INDEX.find_similar_name(name) == "classroom"


@pytest.mark.parametrize("name", ["clasrom", "classsrooms", "klasroom", "calssrooms"])
def test_long_name_may_have_a_second_error(name):
    assert INDEX.find_similar_name(name) == "classroom"


@pytest.mark.parametrize(
    "name", ["bar", "busses", "tram", "cloakroom", "hotel_lobby", "hall 3", "type_b", "1", ""]
)
def test_other_word_or_designator_is_not_similar(name):
    assert INDEX.find_similar_name(name) is None
