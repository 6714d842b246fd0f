"""What each way to withdraw a site leaves in the records of closed rounds."""

import msgspec
import pytest

from protoblend.control.state import commands
from protoblend.control.state.initial_state import create_initial_state, reserve_first_round
from protoblend.control.state.snapshots import decode_state, encode_state
from protoblend.protocol.admin import Versions
from protoblend.protocol.room_types import compute_room_type_bucket
from tests.unit.control.state.test_machine import (
    create_close,
    create_commit,
    create_enrollment,
    create_state,
)

ACTIONS = ["revoke", "exclude", "delete", "rotate"]
ROOM_TYPES = ["bus", "classroom", "hotel_room", "shop_floor"]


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


def commit_upload(state, site_id, room_type):
    generation, bucket = state.sites[site_id].token_generation, compute_room_type_bucket(room_type)
    receipt = commands.NewReceipt(site_id, 1, generation, bytes(32), "x/4", 0, bucket)
    state.apply(commands.CommitReceipts(round=state.round, epoch=0, new=[receipt], unchanged=[]))


def list_voided_types(state):
    """Close the round, and return the room types whose earlier blends its record voids."""
    number = state.round
    close_round(state)
    record = decode_state(encode_state(state)).unsealed_rounds[number].record
    buckets = {name: compute_room_type_bucket(name) for name in ROOM_TYPES}
    return [name for name in buckets if record.get_first_valid_round(buckets[name]) == number]


@pytest.mark.parametrize("action", ACTIONS)
@pytest.mark.parametrize(
    ("uploaded_types", "expected_types"),
    [
        (["bus"], ["bus"]),
        (["Hotel Room", None, "hotel_room"], ["hotel_room"]),
        ([None], []),
        (["bus", "hotel_room"], ROOM_TYPES),
    ],
)
def test_a_withdrawal_voids_every_room_type_that_the_site_has_uploaded(
    action, uploaded_types, expected_types
):
    state = create_fleet()
    for room_type in uploaded_types:
        commit_upload(state, "s", room_type)
        close_round(state)
    state = decode_state(encode_state(state))
    change_site(state, action)
    assert list_voided_types(state) == expected_types
    assert state.first_valid_round == len(uploaded_types) + 1


def test_a_withdrawal_in_another_room_type_does_not_cover_a_later_one():
    state = create_fleet()
    commit_upload(state, "s", "bus")
    commit_upload(state, "t", "hotel_room")
    close_round(state)
    change_site(state, "revoke", "t")
    assert list_voided_types(state) == ["hotel_room"]
    change_site(state, "revoke", "s")
    assert list_voided_types(state) == ["bus"]


@pytest.mark.parametrize("room_type", [None, "bus"])
def test_after_a_restore_only_a_new_upload_shows_the_room_type(room_type):
    reserve_first_round(old_state := create_fleet(), 1_800_000_000_000)
    state = create_initial_state(old_state.settings, old_state.membership, 1.8e9, old_state)
    if room_type:
        commit_upload(state, "s", room_type)
    close_round(state)
    change_site(state, "revoke")
    assert list_voided_types(state) == ([room_type] if room_type else ROOM_TYPES)


def test_a_rotation_that_keeps_uploads_voids_nothing_until_a_withdrawal():
    state = create_fleet()
    commit_upload(state, "s", "bus")
    close_round(state)
    commit_upload(state, "s", "bus")
    token = commands.TokenRecord("s", 2, b"new verifier")
    state.apply(commands.IssueTokens(key_index=-1, tokens=[token], cohorts={}, keeps_uploads=True))
    assert close_round(state) == ((), msgspec.UNSET)
    assert (state.is_token_current("s", 1), state.withdrawn_token_hashes) == (False, b"verifier")
    change_site(state, "revoke")
    assert (list_voided_types(state), state.first_valid_round) == (["bus"], 3)


def test_level_4_records_nothing_that_its_nodes_would_drop():
    state = create_fleet()
    state.feature_level = 4
    close_round(state, "st")
    change_site(state, "revoke")
    assert (state.withdrawn_token_hashes, state.room_type_valid_rounds) == (b"", {})
