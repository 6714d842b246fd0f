"""Reads of the commit log while etcd's members report different Raft terms."""

from unittest.mock import AsyncMock, Mock

import msgspec
import pytest

from protoblend.commit_log.continuity import KeyValue
from protoblend.commit_log.etcd_log import EtcdLog
from protoblend.commit_log.interface import Checkpoint, CompactedError
from protoblend.protocol.errors import UnavailableError


async def test_a_member_that_kept_its_old_term_after_a_snapshot_gets_an_entry():
    async def call_members(member_count, path, request, response_type, validate):
        header = {"member_id": 1, "revision": 1, "raft_term": 3 if client.call.called else 2}
        validate(response := msgspec.convert({"header": header, "count": 1}, response_type))
        return [response]

    client = Mock(call=AsyncMock(), call_members=call_members)
    log = EtcdLog(client, "cluster", "node1", lambda: 3)
    await log.continuity.verify_term(3)
    with pytest.raises(UnavailableError, match="Raft term 2"):
        await log.read_linearizable(1)
    assert (await log.read_linearizable(1)).head_index == 1


async def test_no_filler_equals_the_undone_filler_that_it_replaces():
    client = Mock(call=AsyncMock())
    log = EtcdLog(client, "cluster", "node1", lambda: 3)
    values = set()
    for _ in range(2):
        await log.write_filler()
        values.add(client.call.call_args.args[1]["success"][0]["request_put"]["value"])
        await log.set_checkpoint(Checkpoint(1, b"digest"))
        values.add(client.call.call_args.args[1]["failure"][0]["request_put"]["value"])
    assert len(values) == 4


async def create_log_with_undone_revision(*, is_verified_during_read=False):
    """The log has read revision 35 in term 3. In term 4, etcd's head is revision 20."""

    async def call_members(member_count, path, request, response_type, validate):
        if is_verified_during_read:
            await log.continuity.verify_term(4)
        header = {"member_id": 1, "revision": 20, "raft_term": 4}
        validate(response := msgspec.convert({"header": header, "count": 1}, response_type))
        return [response]

    client = Mock(call=AsyncMock(return_value=Mock(kvs=[])), call_members=call_members)
    log = EtcdLog(client, "cluster", "node3", lambda: 3)
    assert await log.continuity.accept_items(3, [KeyValue(b"key", 35, b"value")], 34)
    return log


@pytest.mark.parametrize("read", [EtcdLog.read, EtcdLog.read_linearizable])
@pytest.mark.parametrize("detector", ["earlier-read", "earlier-witness", "concurrent-call"])
@pytest.mark.parametrize("after_index", [30, 35])
async def test_every_read_of_a_shorter_log_reports_the_undone_entry(read, detector, after_index):
    log = await create_log_with_undone_revision(
        is_verified_during_read=detector == "concurrent-call"
    )
    if detector == "earlier-read":
        with pytest.raises(CompactedError):
            await read(log, after_index)
    elif detector == "earlier-witness":
        await log.continuity.verify_term(4)
    with pytest.raises(CompactedError):
        await read(log, after_index)


async def test_a_member_behind_the_reloaded_state_is_refused():
    log = await create_log_with_undone_revision()
    await log.continuity.verify_term(4)
    with pytest.raises(UnavailableError, match="damaged or belongs to another cluster"):
        await log.read_linearizable(log.continuity.suspect_index + 1)
