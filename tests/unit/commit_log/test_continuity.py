"""Reads of the commit log while etcd's members report different Raft terms."""

from unittest.mock import AsyncMock, Mock

import msgspec
import pytest

from protoblend.commit_log.etcd_log import EtcdLog
from protoblend.commit_log.interface import Checkpoint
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
