"""Which log entries wait for a majority of the nodes before they are applied."""

from unittest.mock import AsyncMock, Mock

import pytest

from protoblend.commit_log import commands
from protoblend.commit_log.interface import LogPage
from protoblend.protocol.errors import UnavailableError
from protoblend.replication import log_quorum
from protoblend.replication.follower import LogFollower
from tests.support.log_quorum import Network
from tests.support.site_tables import MemoryCluster

AUDIT = commands.AuditRecord(0.0, "admin", "sites revoke", "bus")
REVOCATION = commands.ChangeSites(audit=AUDIT, site_ids=["bus"], action="revoke")
CLOSE = commands.CloseRound(round=1, closed_at=600.0, is_scheduled=True)


def create_follower(command, network):
    cluster = MemoryCluster()
    cluster.enroll_sites(["bus"])
    page = LogPage(entries={2: commands.encode_command(command)}, last_index=2, head_index=2)
    log = Mock(read_linearizable=AsyncMock(return_value=page))
    follower = LogFollower(log, Mock(), lambda: 0, AsyncMock(), network.nodes["a"])
    follower.current_state, follower.applied_index = cluster.state, 1
    return follower


@pytest.mark.parametrize(
    "command",
    [
        commands.CloseRound(round=0, closed_at=600.0, is_scheduled=True),
        commands.ConfirmRound(round=1, confirmed_at=0.0),
        commands.SealRound(round=1, epoch=0, manifest_digest=bytes(32)),
    ],
)
async def test_maintenance_waits_for_no_round_trip(command):
    follower = create_follower(command, network := Network())
    network.reachable_names = ""
    await follower.read_to_head()
    assert (follower.applied_index, network.witness_names) == (2, set())


@pytest.mark.parametrize("command", [REVOCATION, CLOSE])
async def test_a_change_is_not_applied_without_witnesses(command, monkeypatch):
    follower = create_follower(command, network := Network())
    network.failing_names = "bc"
    with monkeypatch.context() as patch:
        patch.setattr(log_quorum, "_TIMEOUT_SECONDS", 0.2)
        with pytest.raises(UnavailableError, match="b, c"):
            await follower.read_to_head()
    state = await follower.synchronize_blends(is_lazy=False)
    assert (follower.applied_index, state.round, state.has_token("bus")) == (1, 1, True)
    network.failing_names = "c"
    await follower.read_to_head()
    assert follower.applied_index == follower.quorum.published_index == 2
