"""Which log entries wait for a majority of the nodes before they are applied."""

import contextlib
from unittest.mock import AsyncMock, Mock

import pytest

from protoblend.commit_log import commands
from protoblend.commit_log.interface import LogPage
from protoblend.protocol.errors import UnavailableError
from protoblend.replication.follower import LogFollower
from tests.support.promises import BrokenPromiseError, check_promise
from tests.support.site_tables import MemoryCluster

AUDIT = commands.AuditRecord(0.0, "admin", "sites revoke", "bus")
REVOCATION = commands.ChangeSites(audit=AUDIT, site_ids=["bus"], action="revoke")


def create_follower(command):
    cluster = MemoryCluster()
    cluster.enroll_sites(["bus"])
    page = LogPage(entries={1: commands.encode_command(command)}, last_index=1, head_index=1)
    log = Mock(read_linearizable=AsyncMock(return_value=page))
    quorum = Mock(published_index=0, publish_index=AsyncMock(), witness_index=AsyncMock())
    follower = LogFollower(log, Mock(), lambda: 0, AsyncMock(), quorum)
    follower.current_state = cluster.state
    return follower


@pytest.mark.parametrize(
    ("command", "expected_call_count"),
    [
        (REVOCATION, 1),
        (commands.CloseRound(round=1, closed_at=600.0, is_scheduled=True), 1),
        (commands.ConfirmRound(round=1, confirmed_at=0.0), 0),
        (commands.SealRound(round=1, epoch=0, manifest_digest=bytes(32)), 0),
    ],
)
async def test_maintenance_waits_for_no_round_trip(command, expected_call_count):
    follower = create_follower(command)
    await follower.read_to_head()
    assert follower.applied_index == 1
    assert follower.quorum.publish_index.await_count == expected_call_count
    assert follower.quorum.witness_index.await_count == expected_call_count


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="revocation_without_witnesses: a change is applied although no majority recorded it",
)
async def test_a_revocation_is_not_applied_without_witnesses():
    follower = create_follower(REVOCATION)
    follower.quorum.witness_index.side_effect = UnavailableError("the disks stall")
    with contextlib.suppress(UnavailableError):
        await follower.read_to_head()
    assert follower.quorum.witness_index.await_count
    with check_promise():
        assert follower.applied_index == 0
