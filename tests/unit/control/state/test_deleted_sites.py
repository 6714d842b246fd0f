"""What a withdrawn site or admin leaves in the state, and repeated replacements of a space."""

import pytest

from protoblend.control.state import commands
from protoblend.control.state.snapshots import encode_state
from protoblend.protocol.admin import Cohort
from protoblend.protocol.spaces import SpaceDefinition
from tests.unit.control.state.test_machine import create_close, create_enrollment, create_state


def enroll_site(state, site_id, hardware=""):
    cohorts = {site_id: Cohort(hardware=hardware)}
    command = create_enrollment(site_id, state.get_next_generation(site_id), cohorts)
    assert state.apply(command) is None


def propose_value(state, site_id, value):
    definition = SpaceDefinition("lab", "columns", value)
    state.apply(commands.DefineSpace(site_id=site_id, definition=definition))
    return state.space_definitions.get_value(definition.key)


def create_defined_state():
    state = create_state()
    for site_id in ("first", "b", "c"):
        enroll_site(state, site_id)
    propose_value(state, "first", "old")
    return state


@pytest.mark.parametrize("is_shared", [False, True])
@pytest.mark.parametrize(
    "withdrawal",
    [
        commands.DeleteSites(site_ids=["first"]),
        commands.ChangeSites(action="revoke", site_ids=["first"]),
    ],
)
def test_a_later_device_replaces_only_an_unshared_definition(withdrawal, is_shared):
    state = create_defined_state()
    if is_shared:
        propose_value(state, "b", "old")
    state.apply(withdrawal)
    enroll_site(state, "first")
    assert propose_value(state, "first", "new") == ("old" if is_shared else "new")


def test_a_later_device_is_not_the_source_of_a_replacement():
    state = create_defined_state()
    state.apply(commands.ReplaceSpace(space="lab", site_id="b"))
    state.apply(commands.DeleteSites(site_ids=["b"]))
    enroll_site(state, "b")
    assert state.get_site_configuration("b").requested_definitions == ()


def test_a_repeated_replacement_keeps_the_proposal():
    state = create_defined_state()
    state.apply(commands.ReplaceSpace(space="lab", site_id="b"))
    assert propose_value(state, "b", "new") == "old"
    state.apply(commands.ReplaceSpace(space="lab", site_id="b"))
    state.apply(create_close(state.round))
    assert state.space_definitions.entries == {"lab/columns": ("new", "b")}


def test_a_site_that_is_chosen_again_after_another_gets_a_new_request():
    state = create_defined_state()
    state.apply(commands.ReplaceSpace(space="lab", site_id="b"))
    answered = state.get_site_configuration("b")
    propose_value(state, "b", "new")
    for site_id in "cb":
        state.apply(commands.ReplaceSpace(space="lab", site_id=site_id))
    configuration = state.get_site_configuration("b")
    assert configuration.requested_definitions
    assert configuration != answered


@pytest.mark.parametrize("feature_level", [5, 6])
def test_a_deleted_site_leaves_no_authorship_and_no_present_or_former_tag(feature_level):
    state = create_defined_state()
    state.feature_level = feature_level
    for site_id, tag in (("first", "secret-1"), ("b", "kept"), ("first", "secret-2"), ("c", "z")):
        enroll_site(state, site_id, tag)
    state.apply(commands.DeleteSites(site_ids=["first"]))
    state.raise_versions(commands.NEWEST_VERSIONS)
    assert b"secret-" not in encode_state(state)
    assert state.space_definitions.entries == {"lab/columns": ("old", "")}
    enroll_site(state, "d", "new")
    enroll_site(state, "e")
    assert [state.get_cohort(key).hardware for key in "bcde"] == ["kept", "z", "new", ""]


@pytest.mark.parametrize("feature_level", [5, 6])
def test_an_admin_that_got_a_snapshot_may_hold_the_token_of_admin(feature_level):
    state = create_state()
    state.feature_level = feature_level
    operators = dict.fromkeys(["admin", "ana", "bo"], commands.Operator("admin", 0.0, b"v", b"p"))
    state.apply(
        commands.ChangeOperators(previous_revision=0, operators=operators, site_key_count=1)
    )
    state.apply(commands.RecordKeyDisclosure(operator_names=["ana"]))
    state.raise_versions(commands.NEWEST_VERSIONS)
    stale = commands.ChangeOperators(previous_revision=1, operators=operators, site_key_count=1)
    assert state.apply(stale) is not None
    assert state.operators["admin"].known_to == ("ana",)
