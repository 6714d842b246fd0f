"""What feature level 4 changes in the state machine, and that level 3 is as before."""

import pytest

from protoblend.aggregation.spaces import _compute_settings_digest
from protoblend.control.state import commands
from protoblend.control.state.sites import SiteRecord
from protoblend.protocol.admin import Versions
from tests.unit.control.state.test_machine import create_address, create_close, create_state
from tests.unit.control.state.test_registry import ADMIN
from tests.unit.control.state.test_withdrawals import change_site, close_round, create_fleet


def finish_backfill(state):
    epoch = state.membership.epoch
    for voter in state.membership.next_voters.values():
        state.apply(commands.ConfirmBackfill(epoch=epoch, disk_id=voter.disk_id))


@pytest.mark.parametrize(
    ("command", "expected_names"),
    [
        (commands.AdmitDisk(epoch=1, address=create_address("a"), disk_id="new"), "abce"),
        (commands.RemoveVoter(epoch=1, name="e"), "abc"),
    ],
)
@pytest.mark.parametrize("feature_level", [3, 4])
def test_a_superseded_removal_resumes(command, expected_names, feature_level):
    state = create_state("abcde")
    state.feature_level = feature_level
    assert state.apply(commands.RemoveVoter(epoch=0, name="d")) is None
    assert state.apply(command) is None
    while state.membership.next_voters:
        finish_backfill(state)
    assert state.membership.voters.keys() == {*expected_names, *"d" * (feature_level == 3)}


def test_a_superseded_removal_is_cancelled_if_too_few_aggregators_would_remain():
    state = create_state()
    state.apply(commands.RemoveVoter(epoch=0, name="c"))
    assert state.apply(commands.RemoveVoter(epoch=1, name="b")) is None
    while state.membership.next_voters:
        finish_backfill(state)
    assert (state.membership.voters.keys(), state.membership.removed_names) == ({*"ac"}, ("b",))
    assert "must remain" in state.apply(commands.RemoveVoter(epoch=3, name="c")).reason


@pytest.mark.parametrize("action", ["revoke", "delete", "rotate"])
@pytest.mark.parametrize(("feature_level", "expected_count"), [(3, 1), (4, 2)])
@pytest.mark.parametrize("version", [1, 2])
def test_a_withdrawal_voids_the_blends_of_a_pinned_algorithm_version(
    action, feature_level, expected_count, version
):
    state = create_fleet(algorithm_version=version)
    state.feature_level = feature_level
    close_round(state, "st")
    change_site(state, action)
    for _ in range(3):
        close_round(state, "t")
    records = [state.unsealed_rounds[number].record for number in (1, 3, 4)]
    before, *after = map(_compute_settings_digest, records)
    assert after[0] == after[1]
    assert len({before, *after}) == expected_count
    assert (before == "") == (version == 1)


@pytest.mark.parametrize("has_used_level_3", [False, True])
def test_an_admin_that_was_removed_at_level_2_may_know_that_level_s_tokens(has_used_level_3):
    def change_operators(action, detail, key_count):
        fields = {"operators": {"admin": ADMIN}, "site_key_count": key_count}
        audit = commands.AuditRecord(0.0, "admin", action, detail)
        revision = state.operators_revision
        state.apply(commands.ChangeOperators(previous_revision=revision, audit=audit, **fields))

    state = create_state()
    state.feature_level = 2
    state.sites.update({"old": SiteRecord(1), "new": SiteRecord(1, key_index=1)})
    for name, role in (("ana", "admin"), ("bo", "viewer")):
        change_operators("operators add", f"{name} ({role})", 1)
        change_operators("operators remove", name, 1)
    if has_used_level_3:
        state.apply(commands.RaiseVersions(epoch=0, versions=Versions(3)))
        change_operators("operators add", "cy (admin)", 1)
        change_operators("operators remove", "cy", 2)
        change_operators("secrets rotate sites", "", 3)
    state.apply(commands.RaiseVersions(epoch=0, versions=Versions(4)))
    assert [name for name in ("ana", "bo", "cy") if state.is_token_known_to("old", name)] == ["ana"]
    assert not state.is_token_known_to("new", "ana")


@pytest.mark.parametrize(
    ("confirmed_at", "expected"), [(601, 1200), (1100, 1200), (1190, 1800), (1300, 1800)]
)
def test_a_round_whose_opening_was_committed_late_skips_the_missed_intervals(
    confirmed_at, expected
):
    state = create_state()
    state.apply(create_close(1, 600, is_scheduled=True))
    for number, time in ((1, 9000), (2, confirmed_at), (2, 9000)):
        state.apply(commands.ConfirmRound(round=number, confirmed_at=time))
    assert (state.round, state.open_round.record.closes_at) == (2, expected)


def test_a_joining_node_cannot_supersede_its_own_removal():
    state, address = create_state("abc"), create_address("d")
    assert state.apply(commands.AdmitDisk(epoch=0, address=address, disk_id="first")) is None
    assert state.apply(commands.RemoveVoter(epoch=1, name="d")) is None
    assert (
        "removed" in state.apply(commands.AdmitDisk(epoch=2, address=address, disk_id="2")).reason
    )
    finish_backfill(state)
    assert (state.membership.all_voters.keys(), state.membership.removed_names) == (
        {*"abc"},
        ("d",),
    )
