"""A withdrawal voids each blend that may contain the site, and keeps those of other room types."""

import random

import msgspec
import numpy as np
import pytest

from protoblend import SiteModel, create_encoder
from protoblend.aggregation import PreparedRound
from tests.support.agent_rows import draw_features
from tests.support.promises import BrokenPromiseError, check_promise
from tests.unit.control.state.test_machine import create_enrollment, create_state
from tests.unit.control.state.test_withdrawals import (
    ACTIONS,
    change_site,
    close_round,
    commit_upload,
)

LABELS = np.repeat(np.arange(8), 12)
ENCODER = create_encoder(8)
BUSES = {f"bus-{index}": ("bus", 10) for index in range(4)}
HOTELS = {f"hotel-{index}": ("hotel_room", 40) for index in range(4)}


def create_tags(room_type):
    return {"room_type": room_type} if room_type else {}


class Fleet:
    """The state machine and the kernel, with labelled peers and the unlabelled site `new`."""

    def __init__(self, peers, room_type="bus", **settings):
        """`peers` has each site's room type and the baseline of its features."""
        self.state, self.uploads = create_state(**settings), {}
        self.model, self.tags = SiteModel(ENCODER), create_tags(room_type)
        for seed, (site_id, (peer_type, baseline)) in enumerate(peers.items()):
            self.state.apply(create_enrollment(site_id))
            peer = SiteModel(ENCODER)
            peer.add_samples(baseline + draw_features(LABELS, seed, 8), LABELS)
            self.uploads[site_id] = peer.build_upload(create_tags(peer_type))

    def compute_round(self, site_ids):
        number, uploads = self.state.round, {key: self.uploads[key] for key in site_ids}
        for site_id, upload in uploads.items():
            commit_upload(self.state, site_id, upload.tags.get("room_type"))
        close_round(self.state)
        uploads["new"] = self.model.build_upload(self.tags)
        return PreparedRound(self.state.unsealed_rounds[number].record, uploads, "")

    def run_round(self, site_ids=()):
        """Apply the blend of `new`, and return its peers."""
        prepared = self.compute_round(site_ids)
        self.model.apply_blend(prepared.compute_blends(["new"])[0])
        return {peer.site_id for item in prepared.explain_blend("new") for peer in item.peers}


@pytest.mark.parametrize("action", ACTIONS)
def test_only_a_withdrawal_in_its_room_type_stops_a_site_whose_peers_are_offline(action):
    fleet = Fleet(BUSES | HOTELS)
    fleet.run_round(BUSES | HOTELS)
    assert len(fleet.model._state.history.fleet_deviations)
    for site_id in ("hotel-0", "hotel-1"):
        change_site(fleet.state, action, site_id)
        fleet.run_round(["hotel-1", "hotel-2", "hotel-3"][site_id == "hotel-1" :])
        assert fleet.model.can_predict
    assert not len(fleet.model._state.history.fleet_deviations)
    change_site(fleet.state, action, "bus-0")
    fleet.run_round()
    assert not fleet.model.can_predict


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="unrelated_withdrawal_stops_counts: a blend is voided by room type, not by its peers",
)
def test_the_withdrawal_of_a_site_that_was_never_a_peer_stops_no_count():
    fleet = Fleet(BUSES)
    assert "bus-0" not in fleet.run_round(["bus-1", "bus-2", "bus-3"])
    fleet.compute_round(["bus-0"])
    fleet.run_round()
    assert fleet.model.can_predict
    change_site(fleet.state, "revoke", "bus-0")
    fleet.run_round()
    with check_promise():
        assert fleet.model.can_predict


def test_a_kept_blend_is_still_voided_after_peers_of_another_type_have_joined_it():
    fleet = Fleet(BUSES | HOTELS)
    fleet.run_round(BUSES | HOTELS)
    change_site(fleet.state, "revoke", "hotel-0")
    [blend] = fleet.compute_round(["bus-2", "bus-3"]).compute_blends(["new"])
    # The blend differs enough not to be deferred.
    blend = msgspec.structs.replace(blend, prototypes=(blend.get_prototypes() + 1).tobytes())
    fleet.model.apply_blend(msgspec.structs.replace(blend, has_other_room_types=True))
    fleet.run_round()
    assert fleet.model.can_predict
    change_site(fleet.state, "revoke", "bus-0")
    fleet.run_round()
    assert not fleet.model.can_predict


def test_a_restarted_site_keeps_its_blend_after_a_withdrawal_in_another_room_type(tmp_path):
    fleet = Fleet(BUSES | HOTELS)
    fleet.run_round(BUSES | HOTELS)
    fleet.model.save(tmp_path / "model.npz")
    fleet.model = SiteModel.load(tmp_path / "model.npz")
    change_site(fleet.state, "rotate", "hotel-0")
    fleet.run_round()
    assert fleet.model.can_predict


@pytest.mark.parametrize("strategy", ["fedapa", "fedproto"])
def test_a_strategy_that_mixes_room_types_is_voided_by_every_withdrawal(strategy):
    fleet = Fleet(BUSES | HOTELS, strategy=strategy)
    fleet.run_round(BUSES | HOTELS)
    assert fleet.model.can_predict
    change_site(fleet.state, "revoke", "hotel-0")
    fleet.run_round()
    assert not fleet.model.can_predict


def test_every_withdrawal_changes_the_digest_that_sites_of_0_3_1_compare():
    fleet = Fleet(BUSES | HOTELS)
    [first] = fleet.compute_round(BUSES | HOTELS).compute_blends(["new"])
    change_site(fleet.state, "revoke", "hotel-0")
    [second] = fleet.compute_round(BUSES).compute_blends(["new"])
    assert first.settings_digest != second.settings_digest
    assert first.room_type_digest == second.room_type_digest != ""
    assert b"hotel" not in msgspec.msgpack.encode(second)


def withdraw_random_peers(seed):
    """Return the number of voided blends. Wrong and missing tags give peers of other types."""
    generator = random.Random(seed)
    room_types = ["bus", "bus", "Bus", "hotel_room", "tram", None]
    peers = {f"site-{index}": (generator.choice(room_types), 10) for index in range(10)}
    fleet, held_ids, voided_count = Fleet(peers, generator.choice(room_types)), set(), 0
    fleet.model.add_unlabelled_rows(10 + draw_features(np.tile(LABELS, 4), 99, 8))
    for _ in range(12):
        for _ in range(2):
            held_ids |= fleet.run_round(generator.sample(sorted(peers), generator.randint(2, 6)))
        change_site(fleet.state, "rotate", site_id := generator.choice(sorted(peers)))
        fleet.run_round()
        if site_id in held_ids:
            assert not fleet.model.can_predict
            voided_count += 1
        if not fleet.model.can_predict:
            held_ids = set()
    return voided_count


def test_no_site_keeps_a_blend_with_a_withdrawn_peer():
    assert sum(map(withdraw_random_peers, range(12))) > 12
