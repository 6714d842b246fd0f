"""A compute process's view of a scripted node, without the process."""

from types import SimpleNamespace
from unittest.mock import AsyncMock

from protoblend.rounds.compute_client import ComputeClient
from protoblend.rounds.messages import NodeConditions
from protoblend.rounds.state_copy import StateCopy


class SharedStateCopy(StateCopy):
    """Shares the follower's state. `reader` answers the calls to the state process."""

    current_state = property(lambda self: self._follower.current_state, lambda *_: None)

    def __init__(self, follower, reader):
        client = ComputeClient(None, follower, reader, None)
        channel = SimpleNamespace(call=lambda request, _: client._answer_call(request))
        super().__init__(channel, AsyncMock(side_effect=lambda _: {}))
        self._follower, self.conditions = follower, NodeConditions(is_confirmed=True)
