"""The status reports a removed node whose keys no rotation has replaced."""

import pytest

from protoblend.commit_log import commands
from protoblend.commit_log.initial_state import create_initial_state
from protoblend.commit_log.voters import Membership, Voter
from protoblend.node.state.views.status import _has_removal_without_rotation
from protoblend.protocol.admin import NodeAddress
from protoblend.protocol.rounds import RoundSettings
from tests.support.promises import BrokenPromiseError, check_promise

EARLY_ROTATION_XFAIL = pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="early_rotation_hides_removal: the audit log has a removal's request, not its end",
)


@pytest.mark.parametrize("is_rotated", [False, pytest.param(True, marks=EARLY_ROTATION_XFAIL)])
def test_a_removal_needs_a_rotation_after_it_has_finished(is_rotated):
    voters = {
        name: Voter(NodeAddress(name=name, host="127.0.0.1", port=1, peer_port=2), name)
        for name in "abc"
    }
    state = create_initial_state(RoundSettings(), Membership(voters=voters), 0, None)
    state.feature_level = commands.FEATURE_LEVEL_0_3_1
    audit = commands.AuditRecord(1, "admin", "nodes remove", "c")
    state.apply(commands.RemoveVoter(epoch=0, name="c", audit=audit))
    if is_rotated:
        audit = commands.AuditRecord(2, "admin", "secrets rotate nodes", "c")
        state.apply(commands.RecordAudit(audit=audit))
    for disk_id in "ab":
        state.apply(commands.ConfirmBackfill(epoch=1, disk_id=disk_id))
    assert state.membership.removed_names == ("c",)
    with check_promise():
        assert _has_removal_without_rotation(state)
