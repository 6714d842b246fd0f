"""The compute process learns whether the state is confirmed, and loads no round otherwise."""

from unittest.mock import AsyncMock, MagicMock, Mock

import pytest

from protoblend.node.state.conditions import ConditionPublisher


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
