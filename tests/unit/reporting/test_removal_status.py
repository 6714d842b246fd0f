"""The status reports a removed node whose keys no rotation has replaced."""

import pytest

from protoblend.control.state import commands
from protoblend.control.state.initial_state import create_initial_state
from protoblend.control.state.key_record import format_exclusions
from protoblend.control.state.registry import Refusal
from protoblend.protocol.admin import KeyEpoch, NodeAddress, Versions
from protoblend.protocol.rounds import RoundSettings
from protoblend.replication.voters import Membership, Voter
from protoblend.reporting.status import _has_removal_without_rotation


def rotate_keys(state, names):
    detail = "a, certificate 1" + ("" if names is None else format_exclusions(names))
    audit = commands.AuditRecord(2, "admin", "secrets rotate nodes", detail)
    if state.feature_level < commands.RecordKeys.feature_level:
        state.apply(commands.RecordAudit(audit=audit))
    else:
        state.apply(commands.RecordKeys(refused_node_names=names or [], audit=audit))


def remove_node(state, name):
    audit = commands.AuditRecord(1, "admin", "nodes remove", name)
    state.apply(commands.RemoveVoter(epoch=state.membership.epoch, name=name, audit=audit))


def finish_removal(state):
    for disk_id in "ab":
        state.apply(commands.ConfirmBackfill(epoch=state.membership.epoch, disk_id=disk_id))


@pytest.fixture(params=[commands.FEATURE_LEVEL_0_3_1, commands.FEATURE_LEVEL_0_4_0])
def state(request):
    """The removal of node `c` is unfinished."""
    voters = {
        name: Voter(NodeAddress(name=name, host="127.0.0.1", port=1, peer_port=2), name)
        for name in ("a", "b", "c", "cd")
    }
    state = create_initial_state(RoundSettings(), Membership(voters=voters), 0, None)
    state.feature_level = request.param
    remove_node(state, "c")
    return state


@pytest.mark.parametrize("rotation_end", ["never", "before", "after"])
def test_a_removal_needs_a_rotation_that_starts_after_it_has_finished(state, rotation_end):
    if rotation_end == "before":
        rotate_keys(state, [])
    finish_removal(state)
    if rotation_end == "after":
        rotate_keys(state, [])
    assert state.membership.removed_names == ("c",)
    assert _has_removal_without_rotation(state)
    rotate_keys(state, ["c"])
    assert not _has_removal_without_rotation(state)


@pytest.mark.parametrize(
    ("names", "expected"), [(["c"], True), (["cd"], True), (["c", "cd", "e"], False)]
)
def test_a_rotation_must_exclude_every_removed_node(state, names, expected):
    finish_removal(state)
    remove_node(state, "cd")
    finish_removal(state)
    rotate_keys(state, names)
    assert _has_removal_without_rotation(state) == expected


@pytest.mark.parametrize(("names", "expected"), [(None, True), ([], True), (["c"], False)])
def test_an_upgrade_keeps_only_the_removals_that_a_rotation_has_listed(state, names, expected):
    """An audit entry of release 0.3.0 has no list."""
    rotate_keys(state, names)
    finish_removal(state)
    assert _has_removal_without_rotation(state) == expected
    state.raise_versions(Versions(commands.FEATURE_LEVEL_0_4_0))
    state.audit_log.clear()
    assert _has_removal_without_rotation(state) == expected


def test_each_start_time_is_reserved_once(state):
    state.raise_versions(Versions(commands.FEATURE_LEVEL_0_4_0))
    outcomes = [state.apply(commands.RecordKeys(start_time=time)) for time in (7, 7, 6, 8)]
    assert [isinstance(outcome, Refusal) for outcome in outcomes] == [False, True, True, False]
    assert state.get_key_record().epoch == KeyEpoch(8)
