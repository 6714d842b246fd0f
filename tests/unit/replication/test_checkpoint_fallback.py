"""A starting node whose newest checkpoint is unavailable."""

from unittest.mock import AsyncMock, Mock

from protoblend.protocol.errors import UnavailableError
from protoblend.replication import follower as follower_module
from protoblend.replication import replica as replica_module
from protoblend.storage.segments import SegmentStore


async def test_a_starting_node_falls_back_to_the_initial_checkpoint(tmp_path, monkeypatch):
    state = Mock()
    monkeypatch.setattr(replica_module, "find_newest_checkpoint", lambda store: (0, b"initial"))
    monkeypatch.setattr(follower_module, "decode_state", {b"initial": state}.get)
    replicator = Mock(
        replica=replica_module.Replica("a", SegmentStore(tmp_path), 0, lambda: "a"),
        read_payload=AsyncMock(side_effect=UnavailableError("checkpoint 29 is damaged")),
    )
    log = Mock(get_checkpoint=AsyncMock(return_value=Mock(log_index=29)))
    follower = follower_module.LogFollower(log, replicator, lambda: 0, AsyncMock())
    await follower._load_checkpoint()
    assert (follower.current_state, follower.applied_index) == (state, 0)
