"""What each way to withdraw a site leaves in the records of closed rounds."""

import msgspec
import pytest

from protoblend.admin.backup.registry_merge import copy_registry, may_lack_withdrawals
from protoblend.commit_log import commands
from protoblend.commit_log.initial_state import create_initial_state, reserve_first_round
from protoblend.commit_log.snapshots import decode_state, encode_state
from protoblend.protocol.admin import Versions
from tests.unit.commit_log.test_state import (
    create_close,
    create_commit,
    create_enrollment,
    create_state,
)

ACTIONS = ["revoke", "exclude", "delete", "rotate"]


def create_fleet(**settings):
    state = create_state(**settings)
    for site_id in "st":
        state.apply(create_enrollment(site_id))
    return state


def change_site(state, action, site_id="s"):
    if action == "rotate":
        command = create_enrollment(site_id, state.get_next_generation(site_id))
    elif action == "delete":
        command = commands.DeleteSites(site_ids=[site_id])
    else:
        command = commands.ChangeSites(action=action, site_ids=[site_id])
    assert state.apply(command) is None


def close_round(state, site_ids=""):
    """Upload for `site_ids`, and return the closed round's exclusions and first valid round."""
    number = state.round
    for site_id in site_ids:
        state.apply(create_commit(number, site_id))
    state.apply(create_close(number))
    record = decode_state(encode_state(state)).unsealed_rounds[number].record
    return record.excluded_sites, record.first_valid_round


@pytest.mark.parametrize("action", ACTIONS)
def test_a_withdrawal_covers_the_open_round_and_voids_earlier_blends_once(action):
    state = create_fleet()
    assert close_round(state, "st") == ((), msgspec.UNSET)
    state.apply(create_commit(2, "s"))
    change_site(state, action)
    assert close_round(state, "t") == (("s",), 2)
    assert close_round(state, "t") == ((), 2)


@pytest.mark.parametrize("action", ACTIONS)
def test_a_site_that_is_in_no_valid_blend_voids_none(action):
    state = create_fleet()
    close_round(state, "st")
    change_site(state, "revoke", "t")
    close_round(state)
    change_site(state, action)
    assert close_round(state) == ((), 2)


def test_an_exclusion_covers_later_uploads_until_the_round_after_the_inclusion():
    state = create_fleet()
    change_site(state, "exclude")
    assert close_round(state, "st") == (("s",), msgspec.UNSET)
    for action in ("exclude", "rotate", "include"):
        change_site(state, action)
    assert close_round(state, "st") == (("s",), msgspec.UNSET)
    assert close_round(state, "st") == ((), msgspec.UNSET)


def test_level_2_keeps_its_records_and_the_upgrade_voids_their_blends():
    state = create_fleet(algorithm_version=2)
    state.feature_level = 2
    state.apply(create_commit(1, "s"))
    change_site(state, "revoke")
    change_site(state, "exclude", "t")
    assert close_round(state, "t") == ((), msgspec.UNSET)
    state.apply(commands.RaiseVersions(epoch=0, versions=Versions(3)))
    assert close_round(state) == (("t",), 2)


def test_a_restore_voids_earlier_blends():
    old_state = create_fleet()
    state = create_initial_state(old_state.settings, old_state.membership, 1.8e9, old_state)
    assert close_round(state) == ((), 1_800_000_000_000)


@pytest.mark.parametrize("action", ACTIONS)
def test_blends_that_a_restore_keeps_are_voided_by_the_next_withdrawal(action):
    old_state = create_fleet()
    close_round(old_state, "st")
    reserve_first_round(old_state, 1_800_000_000_000)
    state = create_initial_state(old_state.settings, old_state.membership, 1.8e9, old_state)
    assert close_round(state) == ((), msgspec.UNSET)
    change_site(state, action)
    assert close_round(state) == ((), 1_800_000_000_001)


@pytest.mark.parametrize("action", ACTIONS)
def test_restore_finds_a_withdrawal_after_the_backup(action):
    registry = copy_registry(state := create_fleet())
    state.apply(create_enrollment("u"))
    assert not may_lack_withdrawals(registry, state)
    change_site(state, action)
    assert may_lack_withdrawals(registry, state)
