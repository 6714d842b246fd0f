"""Reads against scripted etcd members, of which the nearest answers with an old revision."""

import asyncio

import msgspec
import pytest

from protoblend.control.etcd import client as etcd_client
from protoblend.control.etcd import log as etcd_log
from protoblend.control.log.interface import Checkpoint
from protoblend.protocol.errors import UnavailableError
from tests.support.cluster import wait_until

# The key and the value that each revision wrote.
WRITES = {
    2: (b"checkpoint", (0).to_bytes(8) + b"old"),
    3: (b"entries/a/0", b"upload"),
    4: (b"entries/b/0", b"close"),
    5: (b"checkpoint", (4).to_bytes(8) + b"new"),
}


class ScriptedClient(etcd_client.EtcdClient):
    """`members` gives each member's revision, "down" or "paused"."""

    def __init__(self, members):
        super().__init__(None, lambda: list(map(str, range(len(members)))))
        self.members = members
        self.called_urls = []

    async def call_member(self, url, path, request, response_type):
        self.called_urls.append(url)
        revision = self.members[int(url)]
        await asyncio.sleep(60 if revision == "paused" else 0)
        if revision == "down":
            raise UnavailableError(f"etcd at {url}: refused")
        items = {}
        for index in range(2, revision + 1):
            key = b"protoblend/1/c/" + WRITES[index][0]
            value = etcd_log._append_checksum(key, WRITES[index][1])
            items[key] = {"key": key, "mod_revision": index, "value": value}
        result = {"kvs": list(items.values())[: request.get("limit")], "count": len(items)}
        header = {"member_id": int(url), "revision": revision}
        return msgspec.convert(result | {"header": header}, response_type)


def create_log(*members):
    client = ScriptedClient(members)
    return etcd_log.EtcdLog(client, "c", "a", lambda: len(members)), client


@pytest.mark.parametrize(
    "members", [(3, 5, 5), (3, "down", 5), (3, "paused", 5), (3, 3, "down", "paused", 5)]
)
async def test_a_stale_minority_decides_no_linearizable_answer(members):
    log, _ = create_log(*members)
    assert await log.read_linearizable(3) == ({4: b"close"}, 5, 5)
    assert await log.get_checkpoint() == Checkpoint(4, b"new")
    assert await log.list_writers() == {"a", "b"}


@pytest.mark.parametrize("members", [(3, "down", "paused"), (3, 3, "down", "down", "down")])
async def test_no_member_counts_twice(monkeypatch, members):
    monkeypatch.setattr(etcd_client, "_TIMEOUT_SECONDS", 0.5)
    with pytest.raises(UnavailableError, match="a majority of aggregators did not answer"):
        await create_log(*members)[0].read_linearizable(3)


async def test_a_paused_member_delays_only_the_first_read():
    log, client = create_log(5, "paused", 5)
    await log.read_linearizable(3)
    client.called_urls.clear()
    await log.read_linearizable(5)
    assert "1" not in client.called_urls[:2]


async def test_history_is_read_from_a_member_that_refuses_transactions_above_its_quota(monkeypatch):
    monkeypatch.setitem(WRITES, 6, (b"entries/a/0", b"overwrite"))
    log, client = create_log(6)

    async def call_full_member(url, path, request, response_type):
        if path == "kv/txn":
            raise UnavailableError(f"etcd at {url}: etcdserver: mvcc: database space exceeded")
        history = ScriptedClient([request.get("revision", 6)])
        return await history.call_member(url, path, request, response_type)

    client.call_member = call_full_member
    assert await log.read(2) == ({3: b"upload", 4: b"close", 6: b"overwrite"}, 6, 6)


async def test_an_entry_that_an_overlapping_read_returned_is_not_read_from_history(monkeypatch):
    monkeypatch.setitem(WRITES, 6, (b"entries/b/0", b"seal"))
    log, client = create_log(4)
    call_member, is_answered = client.call_member, asyncio.Event()

    async def call_slow_member(*arguments):
        client.call_member = call_member
        await is_answered.wait()
        return await call_member(*arguments)

    client.call_member = call_slow_member
    slow_read = asyncio.create_task(log.read_linearizable(3))
    await wait_until(lambda: client.call_member == call_member, interval_seconds=0)
    assert await log.read_linearizable(3) == ({4: b"close"}, 4, 4)
    client.members = [6]
    is_answered.set()
    assert await slow_read == ({4: b"close", 6: b"seal"}, 6, 6)
