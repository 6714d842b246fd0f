"""The compute process learns whether the state is confirmed, and loads no round otherwise."""

from unittest.mock import AsyncMock, MagicMock, Mock

import pytest

from protoblend.node.state.conditions import ConditionPublisher, may_repair


@pytest.mark.parametrize(
    ("failure", "is_read_only", "is_confirmed"),
    [(None, False, True), ("replaying", False, False), ("no quorum", True, True)],
)
async def test_a_replay_of_the_log_is_not_confirmed(failure, is_read_only, is_confirmed):
    follower = Mock(
        failure=failure, is_read_only=is_read_only, current_state=None, round_signal=AsyncMock()
    )
    node = Mock(replication=MagicMock(follower=follower))
    node.replication.heartbeats.list_live_nodes.return_value = []
    node.rounds.clock.get_seconds_until_close.return_value = 1.0
    await ConditionPublisher(node).publish_conditions()
    assert node.rounds.compute.send_conditions.call_args.args[0].is_confirmed == is_confirmed


@pytest.mark.parametrize(
    ("unrepaired_keys", "is_delivering", "is_expected"),
    [(set(), True, False), (set(), False, True), ({"segment"}, True, True)],
)
def test_only_the_first_repair_waits_for_a_delivery(unrepaired_keys, is_delivering, is_expected):
    node = Mock()
    node.replication.follower.failure = None
    node.replication.role.get_waiting_reason.return_value = None
    node.replication.replicator.replica.unrepaired_keys = unrepaired_keys
    node.sites.lifecycle.should_defer_maintenance.return_value = is_delivering
    assert may_repair(node) == is_expected
