"""Reads of the commit log while etcd's members report different Raft terms."""

from unittest.mock import AsyncMock, Mock

import msgspec
import pytest

from protoblend.commit_log.etcd_log import EtcdLog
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
