"""The status reports a removed node whose keys no rotation has replaced."""

import pytest

from protoblend.commit_log import commands
from protoblend.commit_log.initial_state import create_initial_state
from protoblend.commit_log.voters import Membership, Voter
from protoblend.node.state.views.status import _has_removal_without_rotation, format_exclusions
from protoblend.protocol.admin import NodeAddress
from protoblend.protocol.rounds import RoundSettings
from tests.support.promises import BrokenPromiseError, check_promise


def rotate_keys(state, exclusions):
    audit = commands.AuditRecord(
        2, "admin", "secrets rotate nodes", f"a, certificate 1{exclusions}"
    )
    state.apply(commands.RecordAudit(audit=audit))


def remove_node(state, name):
    audit = commands.AuditRecord(1, "admin", "nodes remove", name)
    state.apply(commands.RemoveVoter(epoch=state.membership.epoch, name=name, audit=audit))


def finish_removal(state):
    for disk_id in "ab":
        state.apply(commands.ConfirmBackfill(epoch=state.membership.epoch, disk_id=disk_id))


@pytest.fixture
def state():
    """The removal of node `c` is unfinished."""
    voters = {
        name: Voter(NodeAddress(name=name, host="127.0.0.1", port=1, peer_port=2), name)
        for name in ("a", "b", "c", "cd")
    }
    state = create_initial_state(RoundSettings(), Membership(voters=voters), 0, None)
    remove_node(state, "c")
    return state


@pytest.mark.parametrize("rotation_end", ["never", "before", "after"])
def test_a_removal_needs_a_rotation_that_starts_after_it_has_finished(state, rotation_end):
    if rotation_end == "before":
        rotate_keys(state, format_exclusions([]))
    finish_removal(state)
    if rotation_end == "after":
        rotate_keys(state, format_exclusions([]))
    assert state.membership.removed_names == ("c",)
    assert _has_removal_without_rotation(state)
    rotate_keys(state, format_exclusions(["c"]))
    assert not _has_removal_without_rotation(state)


@pytest.mark.parametrize(
    ("names", "expected"), [(["c"], True), (["cd"], True), (["c", "cd", "e"], False)]
)
def test_a_rotation_must_exclude_every_removed_node(state, names, expected):
    finish_removal(state)
    remove_node(state, "cd")
    finish_removal(state)
    rotate_keys(state, format_exclusions(names))
    assert _has_removal_without_rotation(state) == expected


def test_a_rotation_of_release_0_3_0_covers_earlier_removals(state):
    finish_removal(state)
    rotate_keys(state, "")
    assert not _has_removal_without_rotation(state)


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="early_rotation_hides_removal: a rotation of 0.3.0 does not list the skipped nodes",
)
def test_a_rotation_of_release_0_3_0_does_not_cover_an_unfinished_removal(state):
    rotate_keys(state, "")
    finish_removal(state)
    assert state.membership.removed_names == ("c",)
    with check_promise():
        assert _has_removal_without_rotation(state)
