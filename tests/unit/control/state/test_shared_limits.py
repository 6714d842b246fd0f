"""Other sites cannot displace a space in use, and the reserved capacity is bounded."""

import itertools
import random

import pytest

from protoblend.control.state import commands
from protoblend.control.state.receipts import CREATED
from protoblend.control.state.sites import SiteRecord
from protoblend.control.state.snapshots import decode_state, encode_state
from protoblend.protocol.spaces import SpaceDefinition
from tests.unit.control.state.test_machine import create_close, create_commit, create_state


@pytest.mark.parametrize(
    ("feature_level", "expected_counts"),
    [(3, [[64], [64, 0], [64, 0, 0]]), (4, [[64], [64, 64], [64, 0, 64]])],
)
def test_new_spaces_do_not_displace_those_of_the_previous_round(feature_level, expected_counts):
    def count_accepted_uploads(prefix):
        names = [f"{prefix}{index}" for index in range(70)]
        commits = (create_commit(state.round, name, space=name) for name in names)
        return sum(state.apply(commit) == [CREATED] for commit in commits)

    state, counts = create_state(), []
    state.feature_level = feature_level
    for prefixes in ("a", "ba", "cba"):
        counts.append(list(map(count_accepted_uploads, prefixes)))
        # The second round is empty, as during an outage.
        for _ in range(2):
            state.apply(create_close(state.round))
        state = decode_state(encode_state(state))
    assert counts == expected_counts


@pytest.mark.parametrize(("feature_level", "reserved_count"), [(3, 0), (4, 2)])
def test_later_sites_get_two_definitions_from_a_bounded_reserve(feature_level, reserved_count):
    state = create_state()
    state.feature_level = feature_level
    state.sites.update({f"s{index}": SiteRecord(1) for index in range(145)})
    for site_id, index in itertools.product(state.sites, range(17)):
        definition = SpaceDefinition(f"{site_id}-{index}", "columns", "a")
        state.apply(commands.DefineSpace(site_id=site_id, definition=definition))
    owners = [site_id for _, site_id in state.space_definitions.entries.values()]
    assert list(map(owners.count, state.sites)) == [16] * 16 + [reserved_count] * 128 + [0]


@pytest.mark.parametrize("seed", range(3))
def test_reservations_refuse_no_space_and_stay_bounded(seed):
    generator, state = random.Random(seed), create_state()
    state.feature_level = 4
    names = [f"bus-{index}" for index in range(200)]
    assert state.apply(create_commit(state.round, "healthy", space="oldest")) == [CREATED]
    for _ in range(8):
        state.apply(create_close(state.round))
        outcomes = [
            state.apply(create_commit(state.round, name, space=name))
            for name in generator.sample(names, len(names))
        ]
        assert outcomes[:64] == [[CREATED]] * 64
        assert state.apply(create_commit(state.round, "healthy", space="oldest")) == [CREATED]
        assert state.open_round.upload_count <= 128
