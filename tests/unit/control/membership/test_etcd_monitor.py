"""The member's health checks, defragmentation and the NOSPACE alarm, against a scripted etcd."""

from unittest.mock import AsyncMock

import msgspec
import pytest

from protoblend.control.etcd.exits import find_exit_message
from protoblend.control.etcd.members import MemberStatus
from protoblend.control.log.interface import Checkpoint
from protoblend.control.membership import etcd_monitor as monitor_module
from protoblend.protocol.errors import UnavailableError
from tests.support.scripted import Clock


@pytest.fixture
def clock(monkeypatch):
    monkeypatch.setattr(monitor_module, "time", clock := Clock())
    return clock


def create_monitor(**status):
    """Return a monitor, and one mock for its member, log and checkpointer."""
    etcd = AsyncMock()
    etcd.get_own_status.return_value = msgspec.convert(
        {"header": {"member_id": 1}, **status}, MemberStatus
    )
    etcd.store_checkpoint.return_value = Checkpoint(9, b"")
    return monitor_module.MemberMonitor(etcd, etcd, etcd), etcd


async def test_an_election_is_not_reported_but_a_longer_silence_is(clock):
    monitor, etcd = create_monitor()
    assert monitor.get_failure()
    await monitor.check_member()
    etcd.verify_own_vote.side_effect = UnavailableError("no leader")
    for seconds, is_reported in ((2, False), (2, True)):
        clock.seconds += seconds
        await monitor.check_member()
        assert bool(monitor.get_failure()) == is_reported


@pytest.mark.parametrize(
    ("size_mib", "used_mib", "is_expected"), [(100, 1, False), (400, 200, False), (400, 50, True)]
)
async def test_only_a_large_and_mostly_empty_database_is_defragmented(
    size_mib, used_mib, is_expected
):
    monitor, etcd = create_monitor(dbSize=size_mib << 20, dbSizeInUse=used_mib << 20)
    await monitor.check_member()
    assert etcd.defragment_own_member.called == is_expected


async def test_the_log_is_compacted_only_after_its_checkpoint_is_on_a_quorum(clock):
    monitor, etcd = create_monitor(errors=["memberID:5 alarm:NOSPACE "])
    etcd.store_checkpoint.side_effect = [UnavailableError("no quorum"), Checkpoint(9, b"")]
    with pytest.raises(UnavailableError):
        await monitor.check_member()
    assert "NOSPACE" in monitor.get_failure()
    assert not etcd.compact.called
    clock.seconds += 3
    await monitor.check_member()
    steps = ["compact", "defragment_own_member", "clear_space_alarms", "write_checkpoint"]
    assert [call[0] for call in etcd.mock_calls[-4:]] == steps
    etcd.compact.assert_awaited_once_with(9)


def test_the_exit_message_is_the_first_fatal_one_without_its_stack():
    lines = [
        '{"level":"error","msg":"failed to reach the peer"}',
        '{"level":"fatal","msg":"discovery failed","error":"wal: crc mismatch","stacktrace":"x"}',
        "goroutine 1 [running]:",
    ]
    assert find_exit_message(lines) == "discovery failed: wal: crc mismatch"
