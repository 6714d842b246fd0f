"""Feature levels and the pinned algorithm version, in the state machine and the upgrader."""

from types import SimpleNamespace

import msgspec
import pytest

from protoblend.control.membership.upgrades import Upgrader
from protoblend.control.state import commands
from protoblend.control.state.commands import NEWEST_VERSIONS
from protoblend.control.state.machine import STALE_EPOCH
from protoblend.control.state.snapshots import decode_state, encode_state
from protoblend.protocol.admin import Versions
from tests.unit.control.state.test_machine import create_address, create_close, create_state


def create_level_1_state():
    fields = msgspec.msgpack.decode(encode_state(create_state(algorithm_version=1)))
    del fields["has_algorithm_pin"]
    return decode_state(msgspec.msgpack.encode(fields | {"format_version": 1}))


def create_pin(prefix=commands.PIN_REQUEST_PREFIX):
    return commands.ChangeSettings(changes={}, request_id=prefix + commands.create_request_id())


def test_a_new_cluster_starts_at_the_newest_versions():
    state = create_state()
    assert Versions(state.feature_level, state.settings.algorithm_version) == NEWEST_VERSIONS
    assert not state.has_algorithm_pin
    assert msgspec.msgpack.decode(encode_state(state))["format_version"] == commands.FEATURE_LEVEL


def test_versions_rise_from_the_next_round_and_never_fall():
    state = create_level_1_state()
    assert state.apply(commands.RaiseVersions(epoch=1, versions=Versions(2, 7))) is STALE_EPOCH
    state.apply(commands.RaiseVersions(epoch=0, versions=Versions(2, 7)))
    state.apply(commands.RaiseVersions(epoch=0, versions=Versions(2, 5)))
    assert (state.feature_level, state.open_round.record.algorithm_version) == (2, 1)
    state.apply(create_close(1))
    # Versions from 3 on need the sketches in the receipts of feature level 3.
    assert state.open_round.record.algorithm_version == 2
    state.apply(commands.RaiseVersions(epoch=0, versions=Versions(3, 5)))
    state.apply(create_close(2))
    assert state.open_round.record.algorithm_version == 7


def test_a_pin_made_at_level_1_holds_until_it_is_released():
    state = create_level_1_state()
    state.apply(create_pin())
    state.apply(commands.RaiseVersions(epoch=0, versions=Versions(2, 7)))
    assert (state.feature_level, state.settings.algorithm_version) == (2, 1)
    state.apply(create_pin(commands.UNPIN_REQUEST_PREFIX))
    state.apply(commands.RaiseVersions(epoch=0, versions=Versions(2, 7)))
    assert state.settings.algorithm_version == 7


@pytest.mark.parametrize(
    ("live_versions", "silent_names", "writer_names", "expected_level"),
    [
        (
            {"b": NEWEST_VERSIONS, "c": NEWEST_VERSIONS},
            [],
            {"a", "removed"},
            NEWEST_VERSIONS.feature_level,
        ),
        ({"b": NEWEST_VERSIONS, "c": Versions(4)}, [], set(), 4),
        ({"b": NEWEST_VERSIONS}, [], set(), 4),
        ({"b": NEWEST_VERSIONS, "c": NEWEST_VERSIONS, "worker": Versions(4)}, [], set(), 4),
        ({"b": NEWEST_VERSIONS, "c": NEWEST_VERSIONS}, ["worker"], set(), 4),
        ({"b": NEWEST_VERSIONS, "c": NEWEST_VERSIONS}, [], {"worker"}, 4),
        # A node before 0.3.1 runs, or a majority may run one.
        ({"b": NEWEST_VERSIONS, "c": Versions(3)}, [], set(), 1),
        ({"b": NEWEST_VERSIONS, "worker": Versions(3)}, [], set(), 1),
        ({"worker": NEWEST_VERSIONS}, [], set(), 1),
    ],
)
async def test_the_level_rises_only_if_every_node_supports_it(
    live_versions, silent_names, writer_names, expected_level
):
    state = create_level_1_state()

    async def list_writers():
        return set(writer_names)

    async def submit(command):
        state.apply(command)

    follower = SimpleNamespace(
        state=state, log=SimpleNamespace(list_writers=list_writers), submit_or_raise=submit
    )
    heartbeats = SimpleNamespace(
        nodes=dict.fromkeys(silent_names),
        get_live_heartbeats=lambda: {
            name: SimpleNamespace(versions=versions) for name, versions in live_versions.items()
        },
    )
    own_heartbeat = SimpleNamespace(address=create_address("a"), versions=NEWEST_VERSIONS)
    upgrader = Upgrader(follower, heartbeats, lambda: own_heartbeat)
    state.apply(commands.RemoveWorker(name="removed"))
    await upgrader.raise_versions()
    assert state.feature_level == expected_level
