"""Which log entries wait for a majority of the nodes before they are applied."""

from unittest.mock import AsyncMock, Mock

import pytest

from protoblend.commit_log import commands
from protoblend.commit_log.interface import LogPage
from protoblend.replication.follower import LogFollower
from tests.support.site_tables import MemoryCluster

AUDIT = commands.AuditRecord(0.0, "admin", "sites revoke", "bus")


@pytest.mark.parametrize(
    ("command", "expected_call_count"),
    [
        (commands.ChangeSites(audit=AUDIT, site_ids=["bus"], action="revoke"), 1),
        (commands.ConfirmRound(round=1, confirmed_at=0.0), 0),
        (commands.SealRound(round=1, epoch=0, manifest_digest=bytes(32)), 0),
    ],
)
async def test_maintenance_waits_for_no_round_trip(command, expected_call_count):
    cluster = MemoryCluster()
    cluster.enroll_sites(["bus"])
    page = LogPage(entries={1: commands.encode_command(command)}, last_index=1, head_index=1)
    log = Mock(read_linearizable=AsyncMock(return_value=page))
    quorum = Mock(published_index=0, publish_index=AsyncMock(), witness_index=AsyncMock())
    follower = LogFollower(log, Mock(), lambda: 0, AsyncMock(), quorum)
    follower.current_state = cluster.state
    await follower.read_to_head()
    assert follower.applied_index == 1
    assert quorum.publish_index.await_count == expected_call_count
    assert quorum.witness_index.await_count == expected_call_count
