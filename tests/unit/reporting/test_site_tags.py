import pytest

from protoblend.protocol.admin import Cohort
from protoblend.reporting.site_tags import get_cohort


@pytest.mark.parametrize(
    ("tags", "expected"),
    [
        ({}, ("Caf\u00e9", "AX200")),
        ({"room_type": "cafe\u0301", "hardware": "ax200"}, ("Caf\u00e9", "AX200")),
        ({"room_type": "bus", "hardware": ""}, ("bus", "AX200")),
    ],
)
def test_tag_overrides_enrolled_value_unless_only_its_spelling_differs(tags, expected):
    assert get_cohort(tags, Cohort("Caf\u00e9", "AX200")) == expected
